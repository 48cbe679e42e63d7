//! A storm on a partition whose first machines have been replaced, and are still about.
//!
//! Some were emptied, and wait as spares. Others died and were never wiped. The log is kept from its
//! start and travels in small messages, so a node that is filled again obeys each old membership.

use std::collections::BTreeMap;

use super::{Blow, LONGEST_FAULT, Storm, brew};
use crate::{Arbiter, ms};

const BLOWS: [(&str, Blow); 9] = [
    ("replays cut short", Storm::cut_replay_short),
    ("replays cut short", Storm::cut_replay_short),
    ("old disks among former members", Storm::go_back),
    ("kills", Storm::kill),
    ("pauses", Storm::pause),
    ("power losses of all", Storm::blackout),
    ("isolations", Storm::isolate),
    ("replays of old messages", Storm::replay),
    ("handovers asked for", Storm::hand_over),
];

/// As [`storm`](super::storm), after two members have been replaced.
pub fn succession_storm(seed: u64, arbiter: Arbiter) -> BTreeMap<&'static str, u64> {
    let cluster = brew(seed, arbiter, false, |cluster| {
        (cluster.options.history, cluster.message_bytes) = (Some(32 << 20), 2 << 10);
    });
    let mut storm = Storm::new(cluster);
    let mut rng = storm.cluster.world.rng();
    for _ in 0..2 {
        let first = storm.cluster.member_nodes().into_iter().filter(|&node| node < 3);
        storm.retire(rng.choice(Vec::from_iter(first)).expect("one of the first three is left"));
    }
    for _ in 0..rng.u8(1..5) {
        storm.cluster.run_for(ms(rng.u64(..1500) >> rng.u8(..6)));
        let node = rng.usize(..storm.cluster.nodes.len());
        storm.strike(BLOWS[rng.usize(..BLOWS.len())], node);
    }
    if rng.bool() {
        storm.cluster.count("replays stranded among former members");
        storm.strand_replay();
    }
    if rng.bool() {
        storm.cluster.count("old disks stranded among former members");
        storm.strand_old_disk();
    }
    std::mem::take(&mut storm.end().counts)
}

impl Storm {
    /// Replaces `node`, dead or alive, and leaves it off.
    fn retire(&mut self, node: usize) {
        self.cluster.run_for(ms(300));
        let is_dead = self.cluster.rng.bool();
        if is_dead {
            self.cluster.kill(node);
            self.cluster.run_for(self.cluster.timing.demotion + ms(1200));
        }
        self.copy_disks();
        self.cluster.replace(node);
        if is_dead && self.cluster.rng.bool() {
            self.cluster.count("replaced machines that were never wiped");
        } else {
            self.cluster.count("emptied spares");
            self.cluster.make_spare(node);
        }
    }

    /// Waits until the partition is whole, and gives the one of its first nodes that is still a
    /// member, and the other members.
    fn veteran(&mut self) -> (usize, Vec<usize>) {
        self.cluster.run_for(LONGEST_FAULT);
        self.cluster.await_health();
        let mut members = self.cluster.member_nodes();
        members.sort();
        (members.remove(0), members)
    }

    fn cut_replay_short(&mut self, _: usize) {
        let (node, others) = self.veteran();
        let end = self.cluster.status().expect("it has a leader").membership_index;
        let index = self.cluster.rng.u64(1..=end);
        self.cluster.empty_disk(node);
        self.cluster.start(node);
        self.cluster.wait_for("a replay", |cluster| {
            cluster.nodes[node].status().is_some_and(|it| it.last_index >= index)
        });
        others.iter().for_each(|&other| self.cluster.network.isolate(other));
        self.cluster.run_for(ms(20));
        if self.cluster.rng.bool() {
            self.cluster.kill(node);
        }
        (0..3).for_each(|node| self.cluster.start(node));
        let span = ms(self.cluster.rng.u64(..8000));
        self.cluster.run_for(span);
        others.iter().for_each(|&other| self.cluster.network.rejoin(other));
    }

    /// As above, but the link is slow, so that the replay ends where it is cut. The node then forgets
    /// what its peers have told it, and meets only former members for seconds.
    fn strand_replay(&mut self) {
        let (node, others) = self.veteran();
        let end = self.cluster.status().expect("it has a leader").membership_index;
        let index = self.cluster.rng.u64(1..=end);
        self.cluster.empty_disk(node);
        self.cluster.start(node);
        self.cluster.network.rate = Some(100 << 10);
        self.cluster.wait_for("a replay", |cluster| {
            cluster.nodes[node].status().is_some_and(|it| it.saved_index >= index)
        });
        self.cluster.kill(node);
        self.cluster.network.rate = None;
        self.strand(&others);
    }

    fn strand_old_disk(&mut self) {
        let (node, others) = self.veteran();
        self.old_disk(node);
        self.strand(&others);
    }

    /// Cuts the `others` off for seconds, while the first three machines run.
    fn strand(&mut self, others: &[usize]) {
        others.iter().for_each(|&other| self.cluster.network.isolate(other));
        self.cluster.run_for(ms(500));
        (0..3).for_each(|node| self.cluster.start(node));
        let span = ms(self.cluster.rng.u64(4000..8000));
        self.cluster.run_for(span);
        others.iter().for_each(|&other| self.cluster.network.rejoin(other));
    }

    /// An old disk beside former members that are as old, or empty, looks like a whole partition.
    fn go_back(&mut self, _: usize) {
        let (node, others) = self.veteran();
        self.old_disk(node);
        others.into_iter().for_each(|other| self.isolate(other));
        (0..3).for_each(|node| self.cluster.start(node));
        self.cluster.run_for(LONGEST_FAULT + ms(500));
        self.cluster.await_health();
    }
}
