//! A cluster's regions: one is active, and one may stand by.
//!
//! The operator's last order is part of the map, so it outlives the catalogue, and needs no quorum.
//! It only says what is wanted. Each partition's own log says who votes, so two orders that cross may
//! cost a second switch, and never a commit.

use std::collections::BTreeSet;

use shardroot_replication::ENOUGH_STANDBYS;
use shardroot_wire::pb::{ClusterMap, HostStatus, Regions};

use crate::map::{self, CATALOGUE};

/// What a cluster's first region is called.
pub const HOME: &str = "home";

/// Where a zone is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// In the region that takes commits.
    Active,
    /// In the other.
    Standby,
    /// No partition has a node there.
    Elsewhere,
}

/// Whether two names differ at most in letter case and spaces. Such a slip must not pass for two zones.
pub fn are_one_zone(one: &str, other: &str) -> bool {
    fn letters(name: &str) -> impl Iterator<Item = char> {
        name.chars().filter(|it| !it.is_whitespace()).flat_map(char::to_lowercase)
    }
    letters(one).eq(letters(other))
}

/// The number of the order in `map`, or 0 if it has none.
pub fn serial(map: &ClusterMap) -> u64 {
    map.regions.as_ref().map_or(0, |regions| regions.serial)
}

/// Makes `order` the one in `map`, unless that says the same. Chance decides between two that know
/// nothing of each other.
pub fn give(map: &mut ClusterMap, order: Regions, random: u64) {
    let last = serial(map);
    if map.regions != Some(Regions { serial: last, ..order.clone() }) {
        let serial = (last | u64::from(u32::MAX)).saturating_add(1) | random >> 32;
        map.regions = Some(Regions { serial, ..order });
    }
}

/// Makes the standby region the only one, if every partition has been restored there.
pub fn follow_restore(map: &mut ClusterMap, random: u64) {
    if let Some(order) = map.with_standby().filter(|_| active_zones(map).is_empty()) {
        let active = order.standby.clone();
        give(map, Regions { active, ..Regions::default() }, random);
    }
}

/// `order`, as a replica takes it.
pub fn for_replicas(order: &Regions) -> shardroot_replication::Regions {
    let standby = Some(order.standby.clone()).filter(|name| !name.is_empty());
    shardroot_replication::Regions { serial: order.serial, active: order.active.clone(), standby }
}

/// The zones in which partitions have nodes, outside the standby region.
pub fn active_zones(map: &ClusterMap) -> BTreeSet<&str> {
    let hosts = map::live(map).flat_map(|placement| &placement.hosts);
    hosts.map(|host| &*host.zone).filter(|zone| !map.stands_by(zone)).collect()
}

/// Where `zone` is.
pub fn place(map: &ClusterMap, zone: &str) -> Place {
    match zone {
        _ if map.stands_by(zone) => Place::Standby,
        _ if active_zones(map).contains(zone) => Place::Active,
        _ => Place::Elsewhere,
    }
}

/// Whether `partition` could go on without the active region, given its leader's word on its `members`.
/// The catalogue's nodes are no standbys, so two of them must vote elsewhere.
pub fn can_take_over(map: &ClusterMap, partition: u32, members: &[HostStatus]) -> bool {
    let is_of_use = |member: &&HostStatus| match (partition, &member.host) {
        (CATALOGUE, Some(host)) => member.voter && place(map, &host.zone) != Place::Active,
        _ => member.standby,
    };
    members.iter().filter(|member| member.healthy()).filter(is_of_use).count() >= ENOUGH_STANDBYS
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ordered(mut map: ClusterMap, active: &str, random: u64) -> ClusterMap {
        give(&mut map, Regions { active: active.into(), ..Regions::default() }, random);
        map
    }

    #[test]
    fn an_order_outranks_those_that_it_knew_of_and_copies_agree_on_two_that_cross() {
        let first = ordered(ClusterMap::default(), "a", u64::MAX);
        assert_eq!(ordered(first.clone(), "a", 7), first, "a rerun is no new order");
        let [b, c] = [("b", 0), ("c", 1 << 40)].map(|it| ordered(first.clone(), it.0, it.1));
        for ([mut held, news], stands) in [([&first, &b], &b), ([&b, &c], &c), ([&c, &b], &c)]
            .map(|(maps, stands)| (maps.map(Clone::clone), stands))
        {
            assert_ne!(map::digest(&held), map::digest(&news));
            map::learn(&mut held, news);
            assert_eq!(held, *stands);
        }
    }
}
