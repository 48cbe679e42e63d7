//! What a node adds to the map, and when the map says that it must not serve.

use shardroot_replication::Sides;
use shardroot_store::Level;
use shardroot_wire::pb::{self, ClusterMap, Placement, Seat};

use crate::{generations, map};

/// How many of the nodes that have left a partition its placement names.
const FORMER_NODES: usize = 3;
/// What a forced recovery adds to a placement's version. Clients know of no era, and may have heard
/// of changes that its survivors missed.
const ERA_LEAP: u64 = 1 << 10;

/// The placement that the node in `seat` should announce, if any. It is in an `era`, may be `leading`
/// some nodes, and has met those `sides`.
pub fn news(
    map: &ClusterMap,
    seat: &Seat,
    (era, leading): (u64, Option<Vec<pb::Host>>),
    sides: Sides,
) -> Option<Placement> {
    let held = map::placement(map, seat.partition).filter(|it| it.generation == seat.generation);
    let corrected = leading.and_then(|it| correction(seat, era, it, held.cloned()));
    let news = corrected.or(held.cloned()).map(|placement| {
        let mut known = map::sides_of(held);
        known.merge(sides);
        // Release 0.6.0 would drop it, and the digests would then never agree.
        let has_grown = seat.lone && placement.hosts.len() > 1 && map.level() >= Level::SIX;
        let own = if has_grown { seat.addr.clone() } else { String::new() };
        let was_alone_at = own.max(placement.was_alone_at);
        Placement { sides: known.encode(), was_alone_at, ..placement }
    });
    news.filter(|news| Some(news) != held)
}

/// Refuses the node in `seat` if the placement that is `held` has superseded it.
pub fn check_generation(seat: &Seat, held: Option<&Placement>) -> Result<(), String> {
    let later = held.filter(|held| held.generation > seat.generation);
    if later.is_some_and(|later| later.retired.is_some()) {
        let name = map::name(seat.partition);
        return Err(format!(
            "{name} has been retired: empty this directory, or turn the machine off"
        ));
    } else if later.is_some() {
        return Err(format!(
            "{} was created again on other nodes, so this copy must not serve: \
             save what you need of it, then empty the directory",
            map::name(seat.partition)
        ));
    }
    Ok(())
}

/// The placement that should follow `held`, if that is not what a leader of `era` knows to be true.
/// One whose era has ended knows nothing.
pub fn correction(
    seat: &Seat,
    era: u64,
    hosts: Vec<pb::Host>,
    held: Option<Placement>,
) -> Option<Placement> {
    let held = held.unwrap_or_default();
    if generations::has_twin(&held) {
        return None;
    } else if held.version > 0 && generations::differ([seat.birth, held.birth]) {
        let rivals = held.rivals.iter().copied().chain([held.generation]).collect();
        return Some(Placement { rivals, ..held });
    }
    let same = hosts.len() == held.hosts.len() && hosts.iter().all(|it| held.hosts.contains(it));
    let gone = held.hosts.iter().filter(|it| !hosts.contains(it)).map(|it| it.addr.clone());
    let former = gone.chain(held.former.iter().cloned()).take(FORMER_NODES).collect();
    let is_due = era > held.era || (era == held.era && (held.version == 0 || !same));
    is_due.then(|| Placement {
        partition: seat.partition,
        generation: seat.generation,
        era,
        version: held.version + if era > held.era { ERA_LEAP } else { 1 },
        hosts,
        former,
        intent: held.intent.filter(|intent| intent.restores && held.version == 0),
        unwitnessed: held.unwitnessed,
        backed_up_seq: held.backed_up_seq,
        was_alone_at: held.was_alone_at,
        succeeds: held.succeeds,
        birth: if seat.birth == 0 { held.birth } else { seat.birth },
        ..Placement::default()
    })
}

/// Vouches for the new partitions in `map` that the node in `seat` is a witness of.
pub fn bear_witness(map: &mut ClusterMap, seat: &Seat) {
    for at in 0..map.placements.len() {
        let Placement { partition, version, unwitnessed, .. } = map.placements[at];
        if unwitnessed
            && version > 0
            && map::witnesses(map, partition).any(|it| it.partition == seat.partition)
        {
            map.placements[at].unwitnessed = false;
        }
    }
}

/// Whether the node in `seat` has been replaced.
pub fn has_left(map: &ClusterMap, seat: &Seat) -> bool {
    let latest = map::placement(map, seat.partition).filter(|it| it.generation == seat.generation);
    latest.is_some_and(|it| it.former.contains(&seat.addr)) && map::host(map, seat).is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hosts(ids: [u64; 3]) -> Vec<pb::Host> {
        ids.map(|id| pb::Host { id, addr: id.to_string(), ..<_>::default() }).into()
    }

    #[test]
    fn a_leader_of_an_ended_era_neither_corrects_nor_outranks_a_recovery() {
        let seat = Seat::default();
        let recovered = correction(&seat, 7, hosts([1, 4, 5]), None).unwrap();
        assert_eq!(correction(&seat, 0, hosts([1, 2, 3]), Some(recovered.clone())), None);
        let lost = Placement { version: 9999, hosts: hosts([1, 2, 3]), ..<_>::default() };
        let mut map = ClusterMap::default();
        map::merge(&mut map, [recovered.clone(), lost]);
        assert_eq!(map.placements, [recovered]);
    }

    /// Bug 1930.
    #[test]
    fn the_map_keeps_where_a_partition_was_alone_once_all_nodes_can_hold_that() {
        let first = Seat { lone: true, id: 1, addr: "1".into(), ..Seat::default() };
        let lead = |map: &mut ClusterMap, seat: &Seat, hosts: Option<Vec<pb::Host>>| {
            let news = news(map, seat, (0, hosts), Sides::default());
            map::merge(map, news);
            Vec::from_iter(map::once_alone(map).map(str::to_owned))
        };
        let mut map = ClusterMap { level: Level::FIVE.number(), ..ClusterMap::default() };
        assert_eq!(lead(&mut map, &first, Some(hosts([1, 2, 3])[..1].into())), ["1"]);
        assert!(lead(&mut map, &first, Some(hosts([1, 2, 3]))).is_empty());
        map.level = Level::SIX.number();
        let mut unaware = map.clone();
        assert_eq!(lead(&mut map, &first, None), ["1"]);
        assert_ne!(map::digest(&map), map::digest(&unaware));
        assert!(lead(&mut unaware, &Seat::default(), Some(hosts([2, 3, 4]))).is_empty());
        map::learn(&mut unaware, map);
        assert_eq!(lead(&mut unaware, &Seat::default(), Some(hosts([3, 4, 5]))), ["1"]);
    }

    #[test]
    fn a_leader_disputes_another_recreation_of_its_generation_and_does_not_overwrite_it() {
        let seat = |birth| Seat { generation: 5, birth, ..Seat::default() };
        let plan = Placement { generation: 5, succeeds: vec![0], ..Placement::default() };
        let theirs = correction(&seat(1), 7, hosts([1, 2, 3]), Some(plan)).unwrap();
        let ours = correction(&seat(2), 0, hosts([4, 5, 6]), Some(theirs.clone())).unwrap();
        let mut map = ClusterMap::default();
        map::merge(&mut map, [theirs, ours]);
        assert!(map::is_over(&map, 0, (5, 7)));
        assert_eq!(correction(&seat(2), 9, hosts([4, 5, 6]), map.placements.pop()), None);
    }
}
