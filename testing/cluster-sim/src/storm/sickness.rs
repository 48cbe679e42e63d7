//! A storm on nodes that run badly, while leadership is also drawn to one zone.

use std::collections::BTreeMap;

use shardroot_replication::HomeZone;

use super::{Blow, Storm, aimed_storm};
use crate::{Arbiter, Sickness, ms};

const BLOWS: [(&str, Blow); 3] = [
    ("sick leaders", Storm::sicken_leader),
    ("sick nodes", Storm::sicken),
    ("changes of the leaders' zone", Storm::move_home),
];

/// As [`storm`](super::storm), while nodes are paused, starved, stalled, lossy and out of clients' reach.
pub fn sick_storm(seed: u64, arbiter: Arbiter) -> BTreeMap<&'static str, u64> {
    aimed_storm(seed, arbiter, &BLOWS)
}

impl Storm {
    fn sicken(&mut self, node: usize) {
        let rng = &mut self.cluster.rng;
        let (sickness, span) = (rng.choice(Sickness::CURABLE).expect("some"), ms(rng.u64(..6000)));
        self.cluster.sicken(node, sickness, span);
        self.hangs_end = self.hangs_end.max(self.cluster.world.now() + span);
    }

    fn sicken_leader(&mut self, node: usize) {
        let leader = self.cluster.leader().unwrap_or(node);
        self.sicken(leader);
        let has_heir = |it: &crate::Cluster| it.leader().is_some_and(|it| it != leader);
        if self.cluster.rng.bool() && self.cluster.run_until(ms(3000), has_heir) {
            self.cluster.count("sick leaders that gave way");
        }
    }

    /// Only the processes that run now hear of it, so nodes come to disagree.
    fn move_home(&mut self, node: usize) {
        let zone = self.cluster.nodes[node].config.me.zone.clone();
        let home = HomeZone { zone, after: ms(self.cluster.rng.u64(..2000)) };
        self.cluster
            .nodes
            .iter()
            .for_each(|it| it.config.process.note_home_zone(Some(home.clone())));
    }
}
