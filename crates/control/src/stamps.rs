//! Ranks the forced recoveries that a stored map has from below level 5, by the clocks of their leaders.
//!
//! No placement gets such stamps now, but one keeps those that it has.

use std::collections::BTreeSet;

use shardroot_replication::{VoterList, era};
use shardroot_wire::pb::{ClusterMap, Placement, Seat};

use crate::map;

/// The one of two placements of a generation that stands. An abandoned recovery's gives way, though
/// its rank is `high`.
pub(crate) fn rank_by_clocks(high: Placement, low: Placement) -> Placement {
    let mut abandoned = BTreeSet::from_iter(high.abandoned.iter().chain(&low.abandoned).copied());
    abandoned.extend(is_abandoned(&high, &low).then_some(high.era));
    let rival = match high.era == low.era {
        true => high.rival.max(low.rival),
        false => high.rival.max(if is_disputed(&high, &low) { low.era } else { 0 }),
    };
    let kept = if abandoned.contains(&high.era) { low } else { Placement { rival, ..high } };
    Placement { abandoned: Vec::from_iter(abandoned), ..kept }
}

/// Whether an operator has gone on with `other` in place of `recovery`: that has gained no node of
/// its own, and its leader was replaced afterward.
fn is_abandoned(recovery: &Placement, other: &Placement) -> bool {
    let left = |id| other.departures.iter().find(|it| it.node == id).map(|it| it.micros);
    let is_known = |id| left(id).is_some() || other.hosts.iter().any(|it| it.id == id);
    recovery.era > other.era
        && recovery.written.is_some_and(|it| left(it.node) > Some(it.micros))
        && recovery.hosts.iter().all(|host| is_known(host.id))
}

/// Whether `other` is of a recovery that the clocks call the earlier, though it has replaced the leader
/// of `recovery`, which has neither heard of it nor replaced a node of it.
fn is_disputed(recovery: &Placement, other: &Placement) -> bool {
    let has_left = |side: &Placement, id| side.departures.iter().any(|it| it.node == id);
    other.era > 0
        && !recovery.earlier.contains(&other.era)
        && recovery.written.is_some_and(|it| has_left(other, it.node))
        && !other.hosts.iter().any(|host| has_left(recovery, host.id))
}

/// The lowest era that may serve by these rules.
pub fn open_era(placement: &Placement) -> u64 {
    placement.era.saturating_add((placement.rival > 0).into())
}

/// Whether the partition of `own` has gone on without the recovery that `theirs` has it in.
pub(crate) fn has_abandoned([own, theirs]: [&Placement; 2]) -> bool {
    own.abandoned.contains(&theirs.era) || is_abandoned(theirs, own)
}

/// Why the node in `seat` must never serve again, if its recovery of `era` was abandoned.
pub fn why_abandoned(seat: &Seat, era: u64, held: &Placement) -> Option<String> {
    let has_left = held.hosts.iter().all(|host| host.id != seat.id);
    (held.abandoned.contains(&era) && has_left).then(|| {
        "this node was replaced after its forced recovery, and may hold saved commits that its \
         partition lacks: copy out what you need, then empty its directory"
            .into()
    })
}

/// Whether the `new` list is that of a removed node, whose recovery nobody may have gone on from.
/// Only the map can tell.
pub(crate) fn may_be_abandoned(
    map: &ClusterMap,
    partition: u32,
    [old, new]: [&VoterList; 2],
) -> bool {
    old.has_removed_any(new)
        && !new.has_lineage()
        && map::placement(map, partition).is_some_and(|it| it.era < era(new.term()))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use shardroot_wire::pb::{Host, Stamp};

    use super::*;

    fn hosts(ids: [u64; 3]) -> Vec<Host> {
        ids.map(|id| Host { id, addr: id.to_string(), ..<_>::default() }).into()
    }

    static CLOCK: AtomicU64 = AtomicU64::new(1 << 50);

    /// Adds the times to a placement with which the leader in `seat` replaces `held`.
    fn stamped(new: Placement, seat: &Seat, held: Option<&Placement>, micros: u64) -> Placement {
        let held = held.cloned().unwrap_or_default();
        let left = held.hosts.iter().filter(|old| new.hosts.iter().all(|it| it.id != old.id));
        let left = left.map(|it| Stamp { node: it.id, micros });
        let ended = [held.era, held.rival].into_iter().filter(|&it| it > 0 && new.era > held.era);
        Placement {
            written: (new.era > 0).then_some(Stamp { node: seat.id, micros }),
            departures: left.chain(held.departures).collect(),
            earlier: ended.chain(held.earlier).collect(),
            ..new
        }
    }

    /// What a leader published at level 4.
    fn published(seat: &Seat, era: u64, hosts: Vec<Host>, held: Option<Placement>) -> Placement {
        let version = held.as_ref().map_or(0, |held| held.version) + 1;
        let new = Placement { era, version, hosts, ..Placement::default() };
        merged(
            [stamped(new, seat, held.as_ref(), CLOCK.fetch_add(1_000_000, Relaxed))]
                .into_iter()
                .chain(held),
        )
    }

    /// Node 1's recovery with `ids`, and a lower era that replaced node 1 `after` microseconds later.
    fn rivals(ids: [u64; 3], after: i64) -> [Placement; 2] {
        let seat = |id| Seat { id, ..Seat::default() };
        let first = Some(published(&seat(2), 0, hosts([1, 2, 3]), None));
        let recovery = published(&seat(1), 7, hosts(ids), first.clone());
        let mut other = published(&seat(2), 0, hosts([2, 3, 4]), first);
        other.departures[0].micros = recovery.written.unwrap().micros.saturating_add_signed(after);
        [recovery, other]
    }

    fn merged(placements: impl IntoIterator<Item = Placement>) -> Placement {
        let mut map = ClusterMap::default();
        map::merge(&mut map, placements);
        map.placements.remove(0)
    }

    #[test]
    fn a_recovery_whose_survivor_was_then_replaced_gives_way_for_good() {
        let [recovery, other] = rivals([1, 2, 3], 1);
        let kept = merged([recovery.clone(), other.clone()]);
        assert_eq!(kept, Placement { abandoned: vec![7], ..other.clone() });
        assert_eq!(kept, merged([other.clone(), recovery.clone()]));
        let stops = |id| why_abandoned(&Seat { id, ..Seat::default() }, 7, &kept).is_some();
        assert!(stops(1) && !stops(2));
        let next = Placement { version: other.version + 1, departures: Vec::new(), ..other };
        assert_eq!(merged([kept, next.clone(), recovery]).version, next.version);
    }

    #[test]
    fn the_era_of_an_abandoned_recovery_is_over() {
        let map = ClusterMap { placements: vec![merged(rivals([1, 2, 3], 1))], ..<_>::default() };
        let callers = [(0, 7), (0, 0), (0, 8), (1, 7)];
        assert_eq!(callers.map(|it| map::is_over(&map, 0, it)), [true, false, false, false]);
    }

    #[test]
    fn a_recovery_stands_if_it_came_after_the_removal_or_has_gained_a_node() {
        for both in [rivals([1, 2, 3], -1), rivals([1, 2, 5], 1)] {
            assert_eq!(merged(both.clone()), both[0]);
        }
    }

    #[test]
    fn two_recoveries_whose_order_is_in_dispute_are_both_over_until_a_third() {
        let [recovery, other] = rivals([1, 2, 3], -1);
        let other = Placement { era: 5, ..other };
        let disputed = merged([recovery.clone(), other.clone()]);
        assert_eq!(disputed, merged([other.clone(), recovery.clone()]));
        assert_eq!(disputed, merged([recovery.clone(), disputed.clone()]));
        let map = |it: &Placement| ClusterMap { placements: vec![it.clone()], ..<_>::default() };
        assert!([5, 7].iter().all(|&era| map::is_over(&map(&disputed), 0, (0, era))));
        assert_ne!(map::digest(&map(&disputed)), map::digest(&map(&recovery)));
        for (id, side) in [(1, &recovery), (2, &other)] {
            let seat = Seat { id, ..Seat::default() };
            let third = published(&seat, 9, side.hosts.clone(), Some(disputed.clone()));
            let all = merged([third, disputed.clone(), recovery.clone(), other.clone()]);
            assert!(!map::is_over(&map(&all), 0, (0, 9)));
        }
    }

    #[test]
    fn a_recovery_is_not_disputed_by_one_that_it_knew_of_or_whose_node_it_replaced() {
        let [recovery, other] = rivals([1, 2, 3], -1);
        let (seat, other) = (Seat { id: 1, ..Seat::default() }, Placement { era: 5, ..other });
        let known = Placement { era: 5, ..recovery.clone() };
        for (ids, held) in [([1, 2, 3], known), ([1, 3, 6], recovery)] {
            let later = published(&seat, 7, hosts(ids), Some(held));
            assert_eq!(merged([later.clone(), other.clone()]), later);
        }
    }
}
