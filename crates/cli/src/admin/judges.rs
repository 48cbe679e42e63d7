//! Keeps two commands from giving out one partition's number at once.
//!
//! The nodes of one other partition judge. Each keeps the first plan that it hears of for a number
//! and a generation, so only one plan can reach most of them.

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use shardroot_server::cluster::map;
use shardroot_wire::pb::{ClusterMap, Host, Placement};

use super::create;
use super::fleet::Fleet;

/// How many partitions are tried as the judges of a recreation.
const CANDIDATES: usize = 3;

/// The nodes that judge. A lost partition can be recreated without any, since all may be down.
pub struct Judges(Vec<Host>);

impl Judges {
    /// Finds the judges of a new number, or of one that is `recreated`, and adds their news to `map`.
    pub async fn consult(fleet: &Fleet, map: &mut ClusterMap, recreated: Option<u32>) -> Self {
        let others = map.placements.iter().filter(|it| Some(it.partition) != recreated);
        let candidates = others.take(recreated.map_or(1, |_| CANDIDATES));
        for judges in Vec::from_iter(candidates.map(|it| Self(it.hosts.clone()))) {
            if judges.is_majority(judges.hear(fleet, map).await) || recreated.is_none() {
                return judges;
            }
        }
        Self(Vec::new())
    }

    /// The generation that follows `lost`. Before judges, two commands must arrive at the same one.
    pub fn generation_after(&self, lost: u64) -> u64 {
        if self.0.is_empty() { create::generation_after(lost) } else { lost + 1 }
    }

    /// Adds what they know to `map`, and gives how many answered.
    pub async fn hear(&self, fleet: &Fleet, map: &mut ClusterMap) -> usize {
        let copies = self.copies(fleet, map).await;
        let count = copies.len();
        map::merge(map, copies.into_iter().flat_map(|copy| copy.placements));
        count
    }

    /// Makes sure that nobody else is giving out the number of `plan`, which is in `map`.
    pub async fn claim(&self, fleet: &Fleet, map: &ClusterMap, plan: &Placement) -> Result<()> {
        join_all(self.0.iter().map(|judge| fleet.share(&judge.addr, map))).await;
        let copies = self.copies(fleet, map).await;
        let agree = copies.iter().filter(|copy| map::placement(copy, plan.partition) == Some(plan));
        ensure!(
            self.0.is_empty() || self.is_majority(agree.count()),
            "cannot reserve the number {}: most of {} must be up, and nobody else adding or \
             recreating that partition. See `cluster status`, and try again",
            plan.partition,
            Vec::from_iter(self.0.iter().map(|judge| judge.addr.as_str())).join(", ")
        );
        Ok(())
    }

    fn is_majority(&self, count: usize) -> bool {
        count * 2 > self.0.len()
    }

    async fn copies(&self, fleet: &Fleet, map: &ClusterMap) -> Vec<ClusterMap> {
        let copies = join_all(self.0.iter().map(|host| fleet.map_of(&host.addr))).await;
        copies.into_iter().flatten().filter(|copy| copy.cluster == map.cluster).collect()
    }
}
