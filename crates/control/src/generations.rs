//! Which of two recreations of a partition stands.
//!
//! As with [forced recoveries](shardroot_replication::Sides), one ends only those that it names. The
//! map keeps the higher generation, so the other's nodes exit. But a number cannot show that it came
//! later, so unless it names the other it serves nothing either, until an operator says to keep it.
//!
//! Nor does an equal number show that two placements are of one recreation. Each has its own `birth`.

use std::collections::BTreeSet;

use shardroot_wire::pb::Placement;

use super::map::CATALOGUE;

/// Why `placement` may not serve, if it has [`rivals`], and the way out.
pub fn dispute(placement: &Placement) -> Option<&'static str> {
    rivals(placement).next()?;
    Some(if placement.partition == CATALOGUE {
        "the catalogue was created twice, by commands that knew nothing of each other, so either may \
         be out of date. Run `cluster add-catalogue --recreate` on blank nodes"
    } else if has_twin(placement) {
        "this partition was created again twice in one generation, by commands that knew nothing of \
         each other. Stop the nodes of both, and run `cluster add-partition --recreate` from a copy of \
         the one to go on from"
    } else {
        "this partition was created again twice, by commands that knew nothing of each other, and \
         either may have gone on last. To go on from these nodes, run `cluster force-recover --keep \
         NODE`. To go on from the others, stop these, and recreate it from a copy of theirs"
    })
}

/// Whether an operator can give up the [`rivals`] of `placement`, and go on from its nodes. Nothing
/// would stop a twin, and a catalogue's leaders can fill a new one with no loss.
pub fn can_be_kept(placement: &Placement) -> bool {
    placement.partition != CATALOGUE && !has_twin(placement)
}

/// Whether another recreation has served in the same generation.
pub(crate) fn has_twin(placement: &Placement) -> bool {
    placement.rivals.contains(&placement.generation)
}

/// Whether two births are of different recreations.
pub(crate) fn differ(births: [u64; 2]) -> bool {
    births[0] != births[1] && !births.contains(&0)
}

/// The recreations that have served, and that `placement` has heard of and does not name.
pub fn rivals(placement: &Placement) -> impl Iterator<Item = u64> {
    placement.rivals.iter().copied().filter(|rival| !placement.succeeds.contains(rival))
}

/// What other placements call its recreation. A bare generation stands for all that have had it.
fn name_of(placement: &Placement) -> u64 {
    if placement.birth == 0 { placement.generation } else { placement.birth }
}

/// The `succeeds` of a recreation whose command knows of `placements`, and of these `others`.
pub fn named<'a>(
    placements: impl IntoIterator<Item = &'a Placement>,
    others: impl IntoIterator<Item = u64>,
) -> Vec<u64> {
    let placements = Vec::from_iter(placements);
    let is_news = |other: &u64| placements.iter().all(|it| it.generation != *other);
    let earlier = placements.iter().flat_map(|it| it.succeeds.iter().chain(&it.rivals)).copied();
    let own = placements.iter().copied().map(name_of);
    sorted(earlier.chain(own).chain(others.into_iter().filter(is_news)).chain([0]))
}

/// The `succeeds` and the `rivals` of the placement that ranks `high`, once it has met one that is `low`.
pub(crate) fn meet(high: &Placement, low: &Placement) -> (Vec<u64>, Vec<u64>) {
    let is_same = high.generation == low.generation;
    let succeeds =
        sorted(high.succeeds.iter().chain(low.succeeds.iter().filter(|_| is_same)).copied());
    let other = match is_same {
        true => differ([high.birth, low.birth]).then_some(low.generation),
        false => (!succeeds.contains(&low.generation)).then_some(name_of(low)),
    };
    // Those of level 4 name none, and go by their numbers.
    let has_served = low.version > 0 && !low.succeeds.is_empty();
    let all = rivals(high).chain(rivals(low)).chain(other.filter(|_| has_served));
    let rivals = sorted(all.filter(|rival| !succeeds.is_empty() && !succeeds.contains(rival)));
    (succeeds, rivals)
}

/// Whether two placements are of recreations that know nothing of each other.
pub fn are_unrelated(mut both: [&Placement; 2]) -> bool {
    both.sort_by_key(|placement| placement.generation);
    let [low, high] = both;
    meet(high, low).1.iter().any(|rival| [low.generation, name_of(low)].contains(rival))
}

fn sorted(generations: impl Iterator<Item = u64>) -> Vec<u64> {
    Vec::from_iter(BTreeSet::from_iter(generations))
}

#[cfg(test)]
mod tests {
    use shardroot_wire::pb::{ClusterMap, Host};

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
    fn two_that_took_one_number_are_disputed_until_a_third_names_it() {
        let born = |birth| Placement {
            birth,
            hosts: vec![Host { id: birth, ..Host::default() }],
            ..after(&Placement::default(), 5)
        };
        let (a, b) = (born(1), born(2));
        assert_eq!(dispute(&merged(&[&a, &Placement { version: 2, ..a.clone() }])), None);
        assert_eq!(dispute(&merged(&[&a, &Placement { version: 0, ..b.clone() }])), None);
        let both = merged(&[&a, &b, &Placement { version: 2, ..a.clone() }]);
        assert!(dispute(&both).is_some() && !can_be_kept(&both) && are_unrelated([&a, &b]));
        assert_eq!(dispute(&merged(&[&a, &b, &after(&both, 6)])), None);
    }

    /// Commands with old maps draw few numbers, and the news then meets in any order.
    #[test]
    fn no_recreation_serves_beside_one_that_it_had_not_heard_of() {
        for seed in 0..3000 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut all = vec![(Placement { version: 1, ..Placement::default() }, BTreeSet::new())];
            for id in 1..rng.u64(2..6) {
                let (lost, knew) = rng.choice(&all).unwrap();
                let (birth, hosts) = (1000 + id, vec![Host { id, ..Host::default() }]);
                let new = after(lost, lost.generation + rng.u64(1..4));
                let knows = knew.iter().copied().chain([lost.birth, birth]).collect();
                all.push((Placement { birth, hosts, ..new }, knows));
            }
            rng.shuffle(&mut all);
            let mut map = ClusterMap::default();
            map::merge(&mut map, all.iter().map(|it| it.0.clone()));
            let stands = &map.placements[0];
            let knows = &all.iter().find(|it| it.0.birth == stands.birth).unwrap().1;
            let knew_all = all.iter().all(|it| knows.contains(&it.0.birth));
            assert_eq!(dispute(stands).is_none(), knew_all, "seed {seed}");
            assert_eq!(dispute(&merged(&[stands, &after(stands, 99)])), None, "seed {seed}");
        }
    }

    #[test]
    fn two_catalogues_that_never_met_are_disputed_too() {
        let first = Placement { partition: CATALOGUE, ..after(&Placement::default(), 5) };
        let both = merged(&[&first, &Placement { generation: 9, ..first.clone() }]);
        assert!(dispute(&both).is_some_and(|it| it.contains("add-catalogue --recreate")));
        assert!(!can_be_kept(&both));
    }

    #[test]
    fn one_that_was_only_planned_or_is_of_level_4_disputes_none() {
        let b = after(&Placement::default(), 9);
        let planned = Placement { version: 0, ..after(&Placement::default(), 5) };
        let old = Placement { generation: 6, version: 1, ..Placement::default() };
        assert_eq!(merged(&[&planned, &old, &b]), b);
    }
}
