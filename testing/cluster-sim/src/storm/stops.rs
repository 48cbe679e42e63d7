//! A storm on planned stops, with the requests that a server makes for them.

use std::collections::BTreeMap;

use shardroot_replication::Request;

use super::{Blow, Storm, aimed_storm};
use crate::Arbiter;

const BLOWS: [(&str, Blow); 2] =
    [("drains", Storm::drain), ("planned stops of a leader", Storm::stop_leader)];

/// As [`storm`](super::storm), while nodes are drained and restarted.
pub fn stop_storm(seed: u64, arbiter: Arbiter) -> BTreeMap<&'static str, u64> {
    aimed_storm(seed, arbiter, &BLOWS)
}

impl Storm {
    fn drain(&mut self, node: usize) {
        let Some(leader) = self.cluster.leader() else { return };
        let (id, token) = (self.cluster.nodes[node].config.me.id, self.cluster.rng.u64(..));
        if self.cluster.request(leader, Request::Reserve { node: id, token }).is_err() {
            return;
        }
        self.warm_up(leader, node);
        if self.cluster.request(leader, Request::Drain(id)).is_ok() {
            self.cluster.count("restarts after a drain");
            self.restart(node);
        } else {
            self.tell_leader(Request::CancelReservation(id));
        }
    }

    fn stop_leader(&mut self, _: usize) {
        let Some(leader) = self.cluster.leader() else { return };
        self.warm_up(leader, leader);
        if self.cluster.request(leader, Request::HandOver(None)).is_err() {
            self.cluster.count("stops with no handover");
            self.cluster.request(leader, Request::WindDown).ok();
        }
        self.restart(leader);
    }

    /// Half of the time a fault comes first. The stop goes on however the warm-up ends.
    fn warm_up(&mut self, leader: usize, leaving: usize) {
        let faults: [Blow; 4] = [Self::kill, Self::pause, Self::isolate, Self::slow_disk];
        let victim = self.cluster.rng.usize(..self.cluster.nodes.len());
        if let Some(fault) = faults.get(self.cluster.rng.usize(..2 * faults.len())) {
            fault(self, victim);
        }
        let request = Request::WarmUp(self.cluster.nodes[leaving].config.me.id);
        let is_done = self.cluster.request(leader, request).is_ok();
        self.cluster.count(if is_done { "warm-ups" } else { "warm-ups cut short" });
    }
}
