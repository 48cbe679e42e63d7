//! A second region, 80 ms away, and the operator's orders about it.

use std::collections::BTreeSet;

use shardroot_replication::{Regions, Request};

use crate::{Catalogue, Cluster, ms};

/// The names of the first region and of the second.
const NAMES: [&str; 2] = ["home", "west"];

impl Cluster {
    /// Gives the partition three standbys on new machines, and gives those once they follow.
    pub fn add_standbys(&mut self) -> [usize; 3] {
        let is_west = self.regions.active == NAMES[1];
        let nodes = [(); 3].map(|()| self.add_node());
        self.network.west.extend(nodes.iter().filter(|_| !is_west));
        nodes.into_iter().for_each(|node| self.start(node));
        self.order(is_west, true);
        self.nodes.iter().for_each(|node| node.config.process.note_regions(self.regions.clone()));
        let new = Vec::from(nodes.map(|node| self.nodes[node].config.me.clone()));
        let is_recorded = (0..20).any(|_| {
            self.wait_for("a leader", |cluster| cluster.leader().is_some());
            let request = Request::AddStandbys { new: new.clone(), order: self.regions.clone() };
            let leader = self.leader().expect("there is one");
            self.request(leader, request).inspect_err(|_| self.run_for(ms(500))).is_ok()
        });
        assert!(is_recorded, "the partition takes no standbys");
        self.await_health();
        nodes
    }

    /// Says which region is to be active, and whether the other stands by. Each node hears of that
    /// within a second, or when it next starts.
    pub fn order(&mut self, is_west_active: bool, has_standby: bool) {
        let [active, other] = [is_west_active, !is_west_active].map(|it| NAMES[usize::from(it)]);
        let (serial, standby) = (self.regions.serial + 1, has_standby.then(|| other.into()));
        self.regions = Regions { serial, active: active.into(), standby };
        for node in 0..self.nodes.len() {
            let (order, delay) =
                (self.regions.clone(), ms(self.rng.u64(..1000) >> self.rng.u8(..8)));
            self.agenda.after(delay, move |it| it.nodes[node].config.process.note_regions(order));
        }
    }

    /// Orders a switch to the region that stands by.
    pub fn switch(&mut self) {
        self.order(self.regions.active != NAMES[1], true);
    }

    /// Whether `node` is in the region that was last ordered to be active.
    pub fn is_in_active_region(&self, node: usize) -> bool {
        self.network.west.contains(&node) == (self.regions.active == NAMES[1])
    }

    /// Cuts the region of `node` off from the other, and from the catalogue. Gives the cuts.
    pub fn cut_region(&mut self, node: usize) -> BTreeSet<(usize, usize)> {
        let west = &self.network.west;
        let (near, far): (Vec<_>, Vec<_>) =
            (0..self.nodes.len()).partition(|it| west.contains(it) == west.contains(&node));
        let mut cuts = BTreeSet::from_iter(near.iter().map(|&one| (one, Catalogue::PLACE)));
        for &one in &near {
            cuts.extend(far.iter().flat_map(|&other| [(one, other), (other, one)]));
        }
        self.network.cuts.extend(&cuts);
        cuts
    }
}
