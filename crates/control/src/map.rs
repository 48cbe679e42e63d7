//! The map of partitions. Every node has a copy, and no copy is special.
//!
//! Each placement has one writer, its partition's leader, so copies merge placement by placement
//! and agree whatever order they meet in.

use std::collections::BTreeMap;

use shardroot_replication::Sides;
use shardroot_wire::pb::{self, ClusterMap, Placement};

use crate::{generations, regions, stamps};

/// The catalogue's number among the placements. Clients never see it.
pub use shardroot_groups::CATALOGUE;

/// What messages call a partition.
pub fn name(partition: u32) -> String {
    if partition == CATALOGUE { "the catalogue".into() } else { format!("partition {partition}") }
}

/// The placements but the catalogue's.
pub fn partitions(map: &ClusterMap) -> &[Placement] {
    &map.placements[..map.placements.partition_point(|it| it.partition < CATALOGUE)]
}

/// The partitions that have not been retired. The first judges new numbers.
pub fn live(map: &ClusterMap) -> impl Iterator<Item = &Placement> {
    partitions(map).iter().filter(|placement| placement.retired.is_none())
}

/// The addresses of the nodes that are, or have been, the only copies of live partitions.
pub fn once_alone(map: &ClusterMap) -> impl Iterator<Item = &str> {
    live(map).filter_map(|placement| match &placement.hosts[..] {
        [host] => Some(host.addr.as_str()),
        _ => Some(placement.was_alone_at.as_str()).filter(|addr| !addr.is_empty()),
    })
}

/// The placements whose nodes can vouch that `partition` has been created: those that a rerun of its
/// command is sure to ask.
pub fn witnesses(map: &ClusterMap, partition: u32) -> impl Iterator<Item = &Placement> {
    let first = live(map).next().map_or(partition, |first| first.partition);
    let others = map.placements.iter().filter(move |it| it.partition != partition);
    others.filter(move |it| partition == first || it.partition == first)
}

/// What stays of a partition that held no group after `last`, so that its number is never used again.
pub fn retired(partition: u32, generation: u64, last: u64) -> Placement {
    Placement { partition, generation, version: 1, retired: Some(last), ..Placement::default() }
}

/// Adds to `map` all that is news in `other`, which is a copy of the same cluster's.
pub fn learn(map: &mut ClusterMap, other: ClusterMap) {
    if other.level() > map.level() {
        map.level = other.level().number();
    }
    if regions::serial(&other) > regions::serial(map) {
        map.regions = other.regions;
    }
    merge(map, other.placements);
}

/// Adds to `map` each of `others` that is later than what it has.
pub fn merge(map: &mut ClusterMap, others: impl IntoIterator<Item = Placement>) {
    let mut merged = BTreeMap::new();
    for placement in map.placements.drain(..).chain(others) {
        let kept = match merged.remove(&placement.partition) {
            Some(held) => later(held, placement),
            None => placement,
        };
        merged.insert(kept.partition, kept);
    }
    map.placements = merged.into_values().collect();
}

/// The one of two placements that stands, with what both know of the partition's histories.
fn later(held: Placement, placement: Placement) -> Placement {
    let is_later = match held.hosts == placement.hosts {
        true => (rank(&placement), progress(&placement)) > (rank(&held), progress(&held)),
        false => rank(&placement) > rank(&held),
    };
    let (high, low) = if is_later { (placement, held) } else { (held, placement) };
    let (succeeds, rivals) = generations::meet(&high, &low);
    if high.generation != low.generation {
        return Placement { rivals, ..high };
    }
    let sides = sides_of([&high, &low]).encode();
    let was_alone_at = (&high.was_alone_at).max(&low.was_alone_at).clone();
    Placement { sides, succeeds, rivals, was_alone_at, ..stamps::rank_by_clocks(high, low) }
}

/// The histories that none of `placements` knows a recovery to have ended.
pub fn sides_of<'a>(placements: impl IntoIterator<Item = &'a Placement>) -> Sides {
    let mut sides = Sides::default();
    placements.into_iter().for_each(|placement| sides.merge(Sides::decode(&placement.sides)));
    sides
}

/// Whether nodes that have heard of these encoded sides know, between them, of two that stand.
pub fn are_disputed<'a>(heard: impl Iterator<Item = &'a [u8]>) -> bool {
    let mut sides = Sides::default();
    heard.for_each(|bytes| sides.merge(Sides::decode(bytes)));
    sides.are_disputed()
}

/// The lowest era that may serve. After a dispute only a new recovery reaches it.
fn open_era(placement: &Placement) -> u64 {
    sides_of([placement]).open_era().max(stamps::open_era(placement))
}

/// The placements of `partition` in two maps, if those are of one cluster.
pub fn in_both([a, b]: [&ClusterMap; 2], partition: u32) -> Option<[&Placement; 2]> {
    Some([placement(a, partition)?, placement(b, partition)?]).filter(|_| a.cluster == b.cluster)
}

/// Whether `partition` has gone on without the nodes of a generation and era.
pub fn is_over(map: &ClusterMap, partition: u32, own: (u64, u64)) -> bool {
    placement(map, partition).is_some_and(|it| {
        (it.generation, open_era(it)) > own
            || generations::rivals(it).next().is_some()
            || (it.generation == own.0 && it.abandoned.contains(&own.1))
    })
}

/// Finds a partition's placement.
pub fn placement(map: &ClusterMap, partition: u32) -> Option<&Placement> {
    map.placements.iter().find(|placement| placement.partition == partition)
}

/// Finds the node in `seat`.
pub fn host<'a>(map: &'a ClusterMap, seat: &pb::Seat) -> Option<&'a pb::Host> {
    placement(map, seat.partition)?.hosts.iter().find(|host| host.id == seat.id)
}

/// Orders one partition's placements. Plans tie, so a node keeps the first that it hears of: that
/// is how two operators who want one number find out.
fn rank(placement: &Placement) -> (u64, u64, u64, bool, Vec<u64>) {
    let ids = placement.hosts.iter().map(|host| host.id).filter(|_| placement.version > 0);
    let is_settled = !placement.unwitnessed || placement.version == 0;
    (placement.generation, placement.era, placement.version, is_settled, ids.collect())
}

/// Orders the copies of one placement. A later run of its command may have seen a store with more
/// commits, or have ended. Commands hand that on, and gossip need not.
fn progress(placement: &Placement) -> u64 {
    let ended = if placement.version > 0 { u64::MAX } else { 0 };
    placement.intent.map_or(ended, |intent| intent.seq)
}

/// Equal for two maps when neither has anything to learn from the other.
pub fn digest(map: &ClusterMap) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for placement in &map.placements {
        let (generation, era, version, is_settled, mut rest) = rank(placement);
        rest.extend((era > 0).then_some(era));
        rest.extend((!is_settled).then_some(0));
        rest.extend(placement.abandoned.iter().chain(&placement.succeeds).chain(&placement.rivals));
        rest.extend((!placement.rivals.is_empty()).then_some(placement.rivals.len() as u64));
        rest.extend((placement.rival > 0).then_some(placement.rival));
        for word in [placement.partition.into(), generation, version].into_iter().chain(rest) {
            hasher.update(&word.to_le_bytes());
        }
        hasher.update(&placement.sides).update(placement.was_alone_at.as_bytes());
    }
    hasher.update(&map.level().number().to_le_bytes());
    if let Some(regions) = &map.regions {
        hasher.update(&regions.serial.to_le_bytes());
    }
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The map as clients see it: the partitions that exist, and their addresses.
pub fn for_clients(mut map: ClusterMap) -> pb::PartitionMap {
    map.placements.truncate(partitions(&map).len());
    let version = map.placements.iter().map(|it| (it.generation << 20) + it.version).sum();
    let partition = |Placement { partition, generation, version, hosts, .. }| pb::Partition {
        id: partition,
        generation,
        version,
        members: hosts
            .into_iter()
            .map(|it| pb::Member {
                zone: it.given_zone().unwrap_or_default().into(),
                addr: it.addr,
            })
            .collect(),
    };
    let retired =
        map.placements.iter().filter_map(|it| Some((it.partition, it.retired?))).collect();
    map.placements.retain(|placement| placement.retired.is_none());
    let partitions = map.placements.into_iter().map(partition).collect();
    pb::PartitionMap { version, partitions, retired }
}

/// Drops the placements whose versions no partition can have reached, and no leader could pass.
pub fn without_runaways(mut map: ClusterMap) -> ClusterMap {
    map.placements.retain(|placement| placement.version <= u32::MAX.into());
    map
}

#[cfg(test)]
mod tests {
    use super::*;

    fn placed(partition: u32, generation: u64, version: u64, id: u64) -> Placement {
        let hosts = vec![pb::Host { id, ..<_>::default() }];
        Placement { partition, generation, version, hosts, ..Placement::default() }
    }

    fn merged(placements: impl IntoIterator<Item = Placement>) -> ClusterMap {
        let mut map = ClusterMap::default();
        merge(&mut map, placements);
        map
    }

    #[test]
    fn copies_agree_whatever_order_they_meet_in() {
        let mut all = [
            placed(1, 0, 9, 1),
            placed(0, 0, 0, 2),
            placed(1, 1, 0, 3),
            placed(0, 0, 2, 4),
            placed(0, 0, 2, 5),
        ];
        for _ in 0..all.len() {
            all.rotate_left(1);
            assert_eq!(merged(all.clone()).placements, [placed(0, 0, 2, 5), placed(1, 1, 0, 3)]);
        }
    }

    #[test]
    fn the_first_plan_for_a_number_stands_and_causes_no_gossip() {
        let (first, second) = (placed(4, 0, 0, 1), placed(4, 0, 0, 2));
        assert_eq!(merged([first.clone(), second.clone()]), merged([first.clone()]));
        assert_eq!(digest(&merged([first])), digest(&merged([second])));
    }
}
