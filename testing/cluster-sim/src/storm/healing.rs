//! Faults that a node heals by fetching from a peer.

use shardroot_replication::{Input, Request};
use shardroot_store::format::Name;

use super::{CAPACITY, Storm};
use crate::{SHARDS, ms};

impl Storm {
    /// Damages the manifest in force, or its newest pages.
    pub(super) fn wreck(&mut self, node: usize) {
        if !self.may_lose(node) || self.cluster.nodes[node].is_wrecked {
            return;
        }
        let (disk, in_pages) = (self.cluster.nodes[node].machine.disk(), self.cluster.rng.bool());
        let is_aim = |name: &Name| match name {
            Name::Manifest(_) => !in_pages,
            Name::Pages(_) => in_pages && disk.size(name.path()) > Some(0),
            _ => false,
        };
        if let Some(file) = disk.names().into_iter().filter(is_aim).max() {
            self.cluster.kill(node);
            self.cluster.damage_file(node, file);
            self.start_later(node);
        }
    }

    /// No leader is left to repair the node, and none is chosen without its vote.
    pub(super) fn wreck_in_blackout(&mut self, node: usize) {
        self.blackout(node);
        self.wreck(node);
    }

    /// One follower falls behind just as the other is repaired, and then the leader forgets.
    pub(super) fn lose_in_repair(&mut self, node: usize) {
        let Some(leader) = self.cluster.leader() else { return };
        let mut followers = self.cluster.member_nodes();
        followers.retain(|&other| other != leader);
        self.cluster.rng.shuffle(&mut followers);
        let [repaired, laggard, ..] = followers[..] else { return };
        self.starve(laggard);
        self.squeeze(repaired);
        self.blackout(node);
        if self.cluster.rng.bool() { self.empty_disk(leader) } else { self.old_disk(leader) }
    }

    /// Has a node fetch all of its shards again with no room for a second copy, and has its
    /// power or its disk fail while it does.
    pub(super) fn squeeze(&mut self, node: usize) {
        for shard in 0..SHARDS {
            self.cluster.deliver(node, Input::Request(Request::Repair(shard), Box::new(drop)));
        }
        self.cluster.run_until(ms(500), |cluster| cluster.nodes[node].status().is_none());
        let disk = self.cluster.nodes[node].machine.disk();
        disk.set_free(self.cluster.rng.u64(..100_000));
        let dismantled = |_: &_| disk.size(Name::Dismantled.path()).is_some();
        if self.cluster.run_until(ms(300), dismantled) {
            let span = ms(self.cluster.rng.u64(..20) >> self.cluster.rng.u8(..5));
            self.cluster.run_for(span);
            if self.cluster.rng.u8(..3) == 0 {
                self.failing_disk(node)
            } else {
                self.power_loss(node)
            }
        }
        self.later(move |_| disk.set_capacity(CAPACITY));
    }
}
