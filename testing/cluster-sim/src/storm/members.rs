//! A storm on changes of members that the other storms rarely make.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Blow, Storm, aimed_storm};
use crate::{Arbiter, Cluster, ms};

const BLOWS: [(&str, Blow); 2] = [
    ("changes of members that are overwritten", Storm::overwrite_change),
    ("replacements beside a slow voter", Storm::replace_beside_a_slow_voter),
];

/// As [`storm`](super::storm), while members are replaced.
pub fn member_storm(seed: u64, arbiter: Arbiter) -> BTreeMap<&'static str, u64> {
    aimed_storm(seed, arbiter, &BLOWS)
}

impl Storm {
    fn overwrite_change(&mut self, node: usize) {
        let leader = self.make_whole();
        self.cluster.network.isolate(leader);
        self.replace(node);
        let span = ms(self.cluster.rng.u64(500..1500));
        self.cluster.run_for(span);
        self.cluster.network.rejoin(leader);
    }

    /// Some node loses power just as the new one has caught up.
    fn replace_beside_a_slow_voter(&mut self, node: usize) {
        let leader = self.make_whole();
        let followers = self.cluster.member_nodes().into_iter().filter(|&it| it != leader);
        let slow = self.cluster.rng.choice(Vec::from_iter(followers)).expect("there are two");
        self.cluster.network.late.insert(slow);
        self.cluster.run_for(ms(1500));
        let known = self.cluster.nodes.len();
        self.replace(node);
        let new = self.cluster.nodes.len() - 1;
        let is_ready = |it: &Cluster| it.nodes[new].status().is_some_and(|status| status.trusted);
        if self.cluster.run_until(ms(3000), is_ready) && new == known {
            self.cluster.count("new nodes that caught up beside a slow voter");
        }
        let span = Duration::from_micros(self.cluster.rng.u64(..8000));
        self.cluster.run_for(span);
        let any = self.cluster.rng.usize(..self.cluster.nodes.len());
        self.power_loss(any);
    }
}
