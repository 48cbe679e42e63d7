//! Which zone a partition's leader belongs in. Each node works that out alike, from its map.

use std::collections::BTreeSet;
use std::time::Duration;

use shardroot_control::regions::are_one_zone;
use shardroot_groups::CATALOGUE;
use shardroot_replication::HomeZone;
use shardroot_wire::pb::ClusterMap;

use super::map;

/// How long a leader waits before it moves to the zone that an operator prefers.
const TO_PREFERRED: Duration = Duration::from_secs(5);
/// The same to even the zones out, which no caller waits for.
const TO_EVEN: Duration = Duration::from_secs(120);

/// The `preferred` zone, if `partition` has a node there. Otherwise the partitions take their zones
/// in turn, by their numbers, so that one which comes or goes moves no other's leader.
pub fn home(map: &ClusterMap, partition: u32, preferred: Option<&str>) -> Option<HomeZone> {
    let hosts = map::placement(map, partition)?.hosts.iter();
    let is_fit = |zone: &&str| !zone.is_empty() && !map.stands_by(zone);
    let zones: BTreeSet<&str> = hosts.map(|it| &*it.zone).filter(is_fit).collect();
    if let Some(&zone) =
        zones.iter().find(|it| preferred.is_some_and(|zone| are_one_zone(it, zone)))
    {
        return Some(HomeZone { zone: zone.into(), after: TO_PREFERRED });
    }
    let live = map.placements.iter().filter(|it| it.retired.is_none() && it.partition != CATALOGUE);
    if partition == CATALOGUE || live.count() < 2 {
        return None;
    }
    let zone = zones.iter().nth((partition as usize).checked_rem(zones.len())?)?;
    Some(HomeZone { zone: zone.to_string(), after: TO_EVEN })
}

#[cfg(test)]
mod tests {
    use shardroot_wire::pb::{Host, Placement};

    use super::*;

    fn homes(partitions: u32, zones: [&str; 3], preferred: Option<&str>) -> Vec<Option<String>> {
        let placement = |partition| {
            let mut hosts = zones.map(|zone| Host { zone: zone.into(), ..Host::default() });
            hosts.rotate_left(partition as usize % 2);
            Placement { partition, hosts: hosts.into(), ..Placement::default() }
        };
        let placements = (0..partitions).chain([CATALOGUE]).map(placement).collect();
        let map = ClusterMap { placements, ..ClusterMap::default() };
        (0..partitions).map(|it| home(&map, it, preferred).map(|home| home.zone)).collect()
    }

    #[test]
    fn partitions_take_the_zones_in_turn_unless_one_is_preferred() {
        let (zones, some) = (["a", "b", "c"], |zone: &str| Some(zone.to_owned()));
        assert_eq!(homes(4, zones, None), ["a", "b", "c", "a"].map(some));
        assert_eq!(homes(2, zones, Some("elsewhere")), ["a", "b"].map(some));
        assert_eq!(homes(2, zones, Some("c")), ["c", "c"].map(some));
        assert_eq!(homes(1, zones, Some("C")), [some("c")]);
        assert_eq!(homes(1, zones, None), [None]);
        assert_eq!(homes(2, [""; 3], None), [None, None]);
    }
}
