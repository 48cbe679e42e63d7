//! Which of two recreations of a partition stands.
//!
//! As with [forced recoveries](shardroot_replication::Sides), one ends only those that it names. The
//! map keeps the higher generation, so the other's nodes exit. But a number cannot show that it came
//! later, so unless it names the other it serves nothing either, until an operator says to keep it.

use std::collections::BTreeSet;

use shardroot_wire::pb::Placement;

use super::map::CATALOGUE;

/// What the nodes of a generation with [`rivals`] say.
pub(super) const DISPUTE: &str = "this partition was created again twice, by commands that knew nothing of \
    each other, and either may have gone on last. To go on from these nodes, run `cluster force-recover \
    --keep NODE`. To go on from the others, stop these, and recreate it from a copy of theirs";

/// The generations that have served, and that `placement` has heard of and does not name.
pub fn rivals(placement: &Placement) -> impl Iterator<Item = u64> {
    placement.rivals.iter().copied().filter(|rival| !placement.succeeds.contains(rival))
}

/// The `succeeds` of a recreation whose command knows of `placements`, and of these `others`.
pub fn named<'a>(
    placements: impl IntoIterator<Item = &'a Placement>,
    others: impl IntoIterator<Item = u64>,
) -> Vec<u64> {
    let known = |it: &'a Placement| it.succeeds.iter().chain(&it.rivals).chain([&it.generation]);
    sorted(placements.into_iter().flat_map(known).copied().chain(others).chain([0]))
}

/// The `succeeds` and the `rivals` of the placement that ranks `high`, once it has met one that is `low`.
pub(super) fn meet(high: &Placement, low: &Placement) -> (Vec<u64>, Vec<u64>) {
    let is_same = high.generation == low.generation;
    let succeeds =
        sorted(high.succeeds.iter().chain(low.succeeds.iter().filter(|_| is_same)).copied());
    // Those of level 4 name none, and go by their numbers. A catalogue holds nothing of its own.
    let may_dispute = !succeeds.is_empty() && high.partition != CATALOGUE;
    let has_served = !is_same && low.version > 0 && !low.succeeds.is_empty();
    let all = rivals(high).chain(rivals(low)).chain(has_served.then_some(low.generation));
    let rivals = sorted(all.filter(|rival| may_dispute && !succeeds.contains(rival)));
    (succeeds, rivals)
}

/// Whether two placements are of recreations that know nothing of each other.
pub(crate) fn are_unrelated(mut both: [&Placement; 2]) -> bool {
    both.sort_by_key(|placement| placement.generation);
    meet(both[1], both[0]).1.contains(&both[0].generation)
}

fn sorted(generations: impl Iterator<Item = u64>) -> Vec<u64> {
    Vec::from_iter(BTreeSet::from_iter(generations))
}

#[cfg(test)]
mod tests {
    use shardroot_wire::pb::ClusterMap;

    use super::super::map;
    use super::*;

    fn after(lost: &Placement, generation: u64) -> Placement {
        Placement { generation, version: 1, succeeds: named([lost], []), ..Placement::default() }
    }

    /// What stands, which must not depend on the order of the news.
    fn merged(placements: &[&Placement]) -> Placement {
        let merge = |order: Vec<&&Placement>| {
            let mut map = ClusterMap::default();
            map::merge(&mut map, order.into_iter().map(|&it| it.clone()));
            map.placements.remove(0)
        };
        let forward = merge(placements.iter().collect());
        assert_eq!(forward, merge(placements.iter().rev().collect()));
        forward
    }

    #[test]
    fn a_recreation_ends_only_those_that_it_names() {
        let first = Placement { version: 1, ..Placement::default() };
        let (a, b) = (after(&first, 5), after(&first, 9));
        assert_eq!(merged(&[&first, &a, &after(&a, 7)]).rivals, [0; 0]);
        let disputed = merged(&[&first, &a, &b]);
        assert_eq!((disputed.generation, &disputed.rivals), (9, &vec![5]));
        assert!(are_unrelated([&b, &a]) && !are_unrelated([&a, &first]));
        assert_eq!(merged(&[&disputed, &after(&b, 20)]).rivals, [5]);
        assert_eq!(merged(&[&a, &b, &after(&disputed, 20)]).rivals, [0; 0]);
        let kept = Placement { succeeds: vec![0, 5], ..b.clone() };
        assert_eq!(merged(&[&disputed, &kept, &a]).rivals, [0; 0]);
    }

    #[test]
    fn one_that_was_only_planned_or_is_of_level_4_disputes_none() {
        let b = after(&Placement::default(), 9);
        let planned = Placement { version: 0, ..after(&Placement::default(), 5) };
        let old = Placement { generation: 6, version: 1, ..Placement::default() };
        assert_eq!(merged(&[&planned, &old, &b]), b);
    }
}
