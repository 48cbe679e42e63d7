//! A storm on two faults at once, which leave a voter that has not restarted, or two sound disks.

use std::collections::BTreeMap;

use shardroot_replication::{Input, Request};

use super::{Blow, Storm, aimed_storm};
use crate::{Arbiter, Cluster, ms};

const BLOWS: [(&str, Blow); 3] = [
    ("losses of one of two voters", Storm::lose_one_of_two),
    ("losses of one of two voters", Storm::lose_one_of_two),
    ("power losses after which a machine does not boot", Storm::leave_one_dark),
];

/// As [`storm`](super::storm), with faults that outlast a demotion or need an operator's word.
pub fn double_storm(seed: u64, arbiter: Arbiter) -> BTreeMap<&'static str, u64> {
    aimed_storm(seed, arbiter, &BLOWS)
}

impl Cluster {
    fn take_away(&mut self, node: usize) {
        match self.rng.u8(..3) {
            0 => self.kill(node),
            1 => self.pause(node),
            _ => self.network.isolate(node),
        }
    }

    fn bring_back(&mut self, node: usize) {
        self.network.rejoin(node);
        self.resume(node);
        self.start(node);
    }

    fn votes(&self, node: usize) -> bool {
        let members = self.status().map(|status| status.members).unwrap_or_default();
        members.iter().any(|it| it.voter && it.member.id == node as u64 + 1)
    }
}

impl Storm {
    /// The members of a partition that is whole, in any order.
    fn shuffled_members(&mut self) -> [usize; 3] {
        self.make_whole();
        let mut members = self.cluster.member_nodes();
        self.cluster.rng.shuffle(&mut members);
        members.try_into().expect("it is whole")
    }

    /// Half of the time the survivor's disk then goes back, and meets only the voter that was lost.
    fn lose_one_of_two(&mut self, _: usize) {
        let [learner, lost, survivor] = self.shuffled_members();
        let cluster = &mut self.cluster;
        cluster.take_away(learner);
        cluster.run_for(cluster.timing.demotion + ms(1000));
        cluster.take_away(lost);
        let old = cluster.nodes[survivor].machine.disk().copy();
        cluster.bring_back(learner);
        let patience = cluster.timing.demotion.mul_f64(0.4 + cluster.rng.f64());
        if cluster.run_until(patience, |it| it.votes(learner)) {
            cluster.count("reliefs");
            let span = ms(cluster.rng.u64(..1000) >> cluster.rng.u8(..8));
            cluster.run_for(span);
        }
        if self.cluster.rng.bool() && self.may_lose(survivor) {
            self.cluster.count("reliefs that a disk forgets");
            self.isolate(learner);
            old.power_loss(self.survival());
            self.cluster.swap_disk(survivor, old);
            self.cluster.start(survivor);
            self.cluster.bring_back(lost);
        } else {
            self.later(move |cluster| cluster.bring_back(lost));
        }
    }

    /// The operator's word is true when it is given.
    fn leave_one_dark(&mut self, _: usize) {
        let [dark, running @ ..] = self.shuffled_members();
        for node in running.into_iter().chain([dark]) {
            let survival = self.survival();
            self.cluster.power_loss(node, survival);
        }
        running.iter().for_each(|&node| self.cluster.start(node));
        self.cluster.run_for(ms(700));
        for node in running {
            self.cluster.deliver(node, Input::Request(Request::ConfirmDisks, Box::new(drop)));
        }
        let patience = ms(self.cluster.rng.u64(..1000) >> self.cluster.rng.u8(..3));
        if self.cluster.run_until(patience, |it| it.leader().is_some()) {
            self.cluster.count("quorums confirmed");
        }
        self.start_later(dark);
    }
}
