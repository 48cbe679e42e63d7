//! A storm in which disks hang for longer than a node waits for them.
//!
//! Such a node goes on answering, and votes without its disk. It may forget that vote, while any
//! other fault strikes its peers.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Blow, LONGEST_FAULT, Storm, aimed_storm};
use crate::{Arbiter, Cluster, ms};

/// A node takes its disk for hung after 5 s, and a leader demotes it after 10 s at most.
const LONGEST_HANG: Duration = ms(16_000);

const BLOWS: [(&str, Blow); 5] = [
    ("hung disks", Storm::hang),
    ("hung disks", Storm::hang),
    ("disks that hang in an election", Storm::hang_in_election),
    ("restarts beside a hung disk", Storm::restart_beside_a_hang),
    ("votes forgotten with a hung disk", Storm::forget_vote),
];

/// As [`storm`](super::storm), with disks that hang.
pub fn hang_storm(seed: u64, arbiter: Arbiter) -> BTreeMap<&'static str, u64> {
    aimed_storm(seed, arbiter, &BLOWS)
}

impl Cluster {
    /// Stops the jobs of an open store, and not its replica.
    fn hang(&mut self, node: usize) {
        if self.nodes[node].status().is_some() {
            self.nodes[node].process.pause();
        }
    }
}

impl Storm {
    pub(super) fn outlast_hangs(&mut self) {
        self.cluster.run_for(self.hangs_end.saturating_sub(self.cluster.world.now()));
    }

    /// The disk comes back, or its machine is reset.
    fn end_hang(&mut self, node: usize, delay: Duration) {
        self.hangs_end = self.hangs_end.max(self.cluster.world.now() + delay);
        let process = self.cluster.nodes[node].process.clone();
        let survival = self.cluster.rng.bool().then(|| self.survival());
        self.cluster.agenda.after(delay, move |cluster| match survival {
            _ if !process.is_alive() => {}
            None => cluster.resume(node),
            Some(survival) => {
                cluster.power_loss(node, survival);
                cluster.start(node);
            }
        });
    }

    fn hang(&mut self, node: usize) {
        self.cluster.hang(node);
        let span = ms(self.cluster.rng.u64(4000..LONGEST_HANG.as_millis() as u64));
        self.end_hang(node, span);
    }

    /// No leader is left to demote the node, whatever the members and their disks are by now.
    fn hang_in_election(&mut self, node: usize) {
        self.hang(node);
        for other in (0..self.cluster.nodes.len()).filter(|&other| other != node) {
            if self.cluster.rng.u8(..3) > 0 {
                self.power_loss(other);
            }
        }
    }

    /// Waits until the partition is whole. Then hangs one disk, and restarts one or both of the other
    /// members. They must elect a leader all the same. Gives the three, the hung one first.
    fn elect_beside_a_hang(&mut self) -> [usize; 3] {
        self.make_whole();
        let mut members = self.cluster.member_nodes();
        self.cluster.rng.shuffle(&mut members);
        let [hung, first, second] = members[..] else { unreachable!("it is healthy") };
        self.cluster.hang(hung);
        let span = ms(self.cluster.rng.u64(..400) >> self.cluster.rng.u8(..8));
        self.cluster.run_for(span);
        self.power_loss(first);
        let are_both_down = self.cluster.rng.bool();
        if are_both_down {
            self.kill(second);
        }
        let is_back = |it: &Cluster| [first, second].iter().all(|&n| it.nodes[n].store().is_some());
        self.cluster.wait_for("the restarts", is_back);
        let end = |node| self.cluster.durable_end(node);
        // For all that the others know, it then has the only copy of a commit.
        let is_needed = are_both_down && end(hung) > end(first).max(end(second));
        if is_needed {
            self.cluster.count("hung disks that had the longest log");
            self.end_hang(hung, LONGEST_FAULT);
            self.outlast_hangs();
        }
        let is_led = |it: &Cluster| it.leader().is_some_and(|it| is_needed || it != hung);
        if self.cluster.wait_for("a leader beside a hung disk", is_led) > ms(4000) {
            self.cluster.count("elections that waited out a hung disk");
        }
        [hung, first, second]
    }

    fn restart_beside_a_hang(&mut self, _: usize) {
        let [hung, ..] = self.elect_beside_a_hang();
        let floor = self.cluster.history.floor();
        self.cluster.wait_for("a commit beside a hung disk", |it| it.history.floor() > floor);
        self.end_hang(hung, Duration::ZERO);
    }

    /// The hung node forgets the term that it has just voted in, and so may one of the others.
    fn forget_vote(&mut self, node: usize) {
        let [hung, forgetful, witness] = self.elect_beside_a_hang();
        let span = ms(self.cluster.rng.u64(..200) >> self.cluster.rng.u8(..8));
        self.cluster.run_for(span);
        self.power_loss(hung);
        self.old_disk(forgetful);
        if self.cluster.rng.bool() { self.isolate(witness) } else { self.blackout(node) }
    }
}
