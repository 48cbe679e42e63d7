//! A storm on a partition that has standbys, and is switched between its regions.

use std::collections::BTreeMap;

use super::{BLOWS as USUAL, Blow, CAPACITY, LONGEST_FAULT, Storm, brew};
use crate::{Arbiter, ms};

const BLOWS: [(&str, Blow); 5] = [
    ("switches of regions", Storm::switch),
    ("switches of regions", Storm::switch),
    ("regions cut off", Storm::cut_region),
    ("power losses of a region", Storm::region_loses_power),
    ("regions removed and added", Storm::renew_standbys),
];

/// As [`storm`](super::storm), in two regions.
pub fn region_storm(seed: u64) -> BTreeMap<&'static str, u64> {
    let mut storm = Storm::new(brew(seed, Arbiter::Catalogue, false, |_| {}));
    storm.add_standbys();
    let mut rng = storm.cluster.world.rng();
    let usual = rng.choose_multiple(USUAL, 4);
    for _ in 0..rng.u8(4..14) {
        storm.copy_disks();
        storm.cluster.run_for(ms(rng.u64(..4000) >> rng.u8(..5)));
        let any = rng.usize(..storm.cluster.nodes.len());
        let node = storm.cluster.leader().filter(|_| rng.u8(..3) == 0).unwrap_or(any);
        let blows = if rng.bool() { &BLOWS[..] } else { &usual };
        let blow = rng.choice(blows).expect("there are some");
        let members = storm.cluster.status().into_iter().flat_map(|status| status.members);
        if members.filter(|it| it.standby).any(|it| it.voter) {
            storm.cluster.count("blows in the middle of a switch");
        }
        storm.strike(*blow, node);
    }
    std::mem::take(&mut storm.end().counts)
}

impl Storm {
    fn add_standbys(&mut self) {
        for node in self.cluster.add_standbys() {
            self.cluster.nodes[node].machine.disk().set_capacity(CAPACITY);
        }
    }

    fn switch(&mut self, _: usize) {
        self.cluster.switch();
    }

    /// Half of the cuts outlast a voter's demotion.
    fn cut_region(&mut self, node: usize) {
        let cuts = self.cluster.cut_region(node);
        if self.cluster.rng.bool() {
            self.cluster.run_for(self.cluster.timing.demotion + LONGEST_FAULT);
        }
        self.later(move |cluster| cluster.network.cuts.retain(|cut| !cuts.contains(cut)));
    }

    fn region_loses_power(&mut self, node: usize) {
        let west = self.cluster.network.west.clone();
        let is_near = |other: &usize| west.contains(other) == west.contains(&node);
        (0..self.cluster.nodes.len()).filter(is_near).for_each(|other| self.power_loss(other));
    }

    /// The nodes that were dropped go on running.
    fn renew_standbys(&mut self, _: usize) {
        if self.cluster.nodes.len() <= 9 {
            let leader = self.make_whole();
            let is_west = self.cluster.network.west.contains(&leader);
            self.cluster.order(is_west, false);
            self.cluster.await_health();
            self.add_standbys();
        }
    }
}
