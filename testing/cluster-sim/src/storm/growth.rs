//! A storm that strikes while a lone node grows to three.

use shardroot_replication::{Request, Status};

use super::{Blow, Storm};
use crate::{Cluster, ms};

/// What an operator does meanwhile.
pub(super) const BLOWS: [(&str, Blow); 5] = [
    ("growths asked for", Storm::grow),
    ("growths asked for", Storm::grow),
    ("growths on a failing disk", Storm::grow_on_a_failing_disk),
    ("reservations asked for", |storm, node| {
        storm.tell_leader(Request::Reserve { node: node as u64 + 1, token: 0 });
    }),
    ("growths given up", Storm::give_up),
];

impl Storm {
    /// Starts a growth, also after one was given up.
    fn grow(&mut self, _: usize) {
        let is_alone = self.cluster.status().is_some_and(|it| it.members.len() == 1);
        if !self.cluster.enrol() && is_alone {
            self.cluster.count("growths begun again");
            let new = [(); 2].map(|()| self.cluster.add_node());
            new.into_iter().for_each(|node| self.start_later(node));
            let members = new.map(|node| self.cluster.nodes[node].config.me.clone());
            self.tell_leader(Request::Grow(members.into()));
        }
    }

    fn grow_on_a_failing_disk(&mut self, node: usize) {
        self.failing_disk(0);
        self.grow(node);
    }

    /// Asks soon after the start of a growth, since it is too late once a second node votes.
    fn give_up(&mut self, node: usize) {
        self.grow(node);
        let span = ms(self.cluster.rng.u64(..300) >> self.cluster.rng.u8(..5));
        self.cluster.run_for(span);
        self.tell_leader(Request::AbandonGrowth);
    }

    /// Lets node 0 lose its disk like any other, once that disk says that others vote, or they
    /// have replaced it.
    pub(super) fn note_growth(&mut self) {
        let is_saved = |it: &Status| it.membership_index <= it.saved_index;
        let others_vote = |it: Status| it.members.iter().filter(|it| it.voter).count() > 1;
        let has_grown = self.cluster.nodes[0].status().filter(is_saved).is_some_and(others_vote);
        let is_replaced = self.cluster.status().filter(is_saved).is_some()
            && !self.cluster.member_nodes().contains(&0);
        self.cluster.nodes[0].is_sole &= !(has_grown || is_replaced);
    }

    /// Asks again until the partition has its members, as an operator would.
    pub(super) fn finish_growth(&mut self) {
        // Each file may still have a failed write-back to report, and a checkpoint stops at the first.
        let files = self.cluster.nodes[0].machine.disk().names().len();
        let has_begun =
            (0..=files).any(|_| self.cluster.nodes[0].lone.is_none() || self.cluster.enrol());
        assert!(has_begun, "a lone store on a sound disk cannot be enrolled");
        let mut tries = 0;
        while self.cluster.nodes[0].is_sole {
            tries += 1;
            assert!(tries <= 5, "node 0 does not grow: {:?}", self.cluster.nodes[0].status());
            self.grow(0);
            self.cluster.wait_for("a growth to end, or be given up", |cluster: &Cluster| {
                let voters = |it: &Status| it.members.iter().filter(|it| it.voter).count();
                let has_ended = |it: Status| it.members.len() == 1 || voters(&it) == 3;
                cluster.status().is_some_and(has_ended)
            });
            self.cluster.run_for(super::LONGEST_FAULT);
            self.note_growth();
        }
    }
}
