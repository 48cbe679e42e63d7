//! A storm on an upgrade, in which the rise of the levels races elections, old disks and nodes that go back.

use std::collections::BTreeMap;

use shardroot_replication::Request;
use shardroot_sim::SimDisk;
use shardroot_store::Levels;

use super::{BLOWS, Blow, CAPACITY, LONGEST_FAULT, Storm, brew};
use crate::{Arbiter, Cluster, Release, ms};

/// As [`storm`](super::storm), on a partition of the last release whose nodes are upgraded one by one.
pub fn upgrade_storm(seed: u64, arbiter: Arbiter) -> BTreeMap<&'static str, u64> {
    let mut storm = Storm::new(brew(seed, arbiter, false, Cluster::begin_on_last_release));
    let mut rng = storm.cluster.world.rng();
    let firsts = Vec::from_iter(storm.cluster.nodes.iter().map(|it| it.machine.disk().copy()));
    let (others, may_stray) = (rng.choose_multiple(BLOWS, 4), rng.bool());
    let mut trials = rng.u8(1..4);
    while let Some(node) = rng.choice(storm.old_nodes()) {
        storm.copy_disks();
        storm.cluster.upgrade(node);
        // The last upgrade is what the rest must race.
        storm.await_proposal();
        let (any, leader) = (rng.usize(..3), storm.cluster.leader().unwrap_or(node));
        let is_last = storm.old_nodes().is_empty();
        match if is_last && may_stray && rng.bool() { 3 } else { rng.u8(..6) } {
            0 => storm.strike(("leaders cut off in an upgrade", Storm::isolate), leader),
            1 => storm.strike(("old disks in an upgrade", Storm::old_disk), any),
            2 => storm.strike(("power losses in an upgrade", Storm::catastrophe), any),
            3 | 4 if trials > 0 => {
                trials -= 1;
                match may_stray {
                    true => storm.stray(any, rng.bool().then(|| firsts[any].copy())),
                    false => storm.downgrade(any),
                }
            }
            _ => {}
        }
        for _ in 0..rng.u8(..3) {
            storm.cluster.run_for(ms(rng.u64(..3000) >> rng.u8(..8)));
            let blow: (_, Blow) = others[rng.usize(..others.len())];
            storm.strike(blow, rng.usize(..storm.cluster.nodes.len()));
        }
    }
    storm.make_whole();
    storm.cluster.wait_for("the levels to rise", |cluster| {
        let levels = |node: usize| cluster.nodes[node].store().map(|store| store.levels());
        let members = cluster.member_nodes();
        members.len() == 3 && members.into_iter().all(|it| levels(it) == Some(Levels::HIGHEST))
    });
    std::mem::take(&mut storm.end().counts)
}

impl Storm {
    fn old_nodes(&self) -> Vec<usize> {
        let nodes = self.cluster.nodes.iter().enumerate();
        nodes.filter(|(_, it)| it.release == Release::Last).map(|(place, _)| place).collect()
    }

    /// Half of the time, until a log has the new floor. Otherwise for a moment.
    fn await_proposal(&mut self) {
        let has_it = |cluster: &Cluster| {
            let mut statuses = cluster.nodes.iter().flat_map(|node| &node.announced);
            statuses.any(|status| status.levels > cluster.upgrade.saved)
        };
        let limit = ms(if self.cluster.rng.bool() { 1500 } else { self.cluster.rng.u64(..200) });
        if self.cluster.run_until(limit, has_it) {
            self.cluster.count("rises that are struck before they are saved");
        }
    }

    /// As the manual says. Another operator, who drains nothing, may upgrade the last old voter just then.
    fn downgrade(&mut self, node: usize) {
        self.cluster.run_for(2 * LONGEST_FAULT);
        let Some(leader) = self.cluster.leader() else { return };
        let (id, token) = (self.cluster.nodes[node].config.me.id, self.cluster.rng.u64(..));
        if self.cluster.request(leader, Request::Reserve { node: id, token }).is_err() {
            return;
        }
        let members = self.cluster.member_nodes();
        let mut old = self.old_nodes();
        old.retain(|other| *other != node && members.contains(other));
        if old.is_empty() || !self.may_lose(node) {
            return self.tell_leader(Request::CancelReservation(id));
        }
        if self.cluster.rng.bool() {
            self.cluster.count("last old voters upgraded beside a drain");
            old.into_iter().for_each(|other| self.cluster.upgrade(other));
            self.cluster.run_for(LONGEST_FAULT);
        }
        assert!(
            self.cluster.upgrade.saved.may_have_old_peers(),
            "the drain has not held the floor"
        );
        self.cluster.count("nodes taken back");
        self.old_disks.remove(&node);
        self.cluster.take_back(node);
        self.start_later(node);
    }

    /// With no leave: the machine returns to the last release, empty or with its `first` disk.
    fn stray(&mut self, node: usize, first: Option<SimDisk>) {
        if !self.may_lose(node) {
            return;
        }
        let has_risen = self.cluster.nodes.iter().flat_map(|it| &it.announced);
        if has_risen.map(|status| status.levels).any(|it| !it.may_have_old_peers()) {
            self.cluster.count("nodes that go back below the floor");
        }
        self.cluster.upgrade.has_strayed = true;
        self.old_disks.remove(&node);
        self.cluster.take_back(node);
        if let Some(disk) = first {
            disk.power_loss(self.survival());
            disk.set_capacity(CAPACITY);
            self.cluster.swap_disk(node, disk);
        }
        self.cluster.start(node);
        let span = ms(self.cluster.rng.u64(..3000));
        self.cluster.run_for(span);
    }
}
