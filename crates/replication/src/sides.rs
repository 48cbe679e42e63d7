//! Which of a partition's histories may serve, once forced recoveries have made several.
//!
//! A *side* is the history of one [era](crate::era). A recovery ends only the sides that it names,
//! which are those that its survivor had heard of. The order of two eras says nothing about which
//! recovery came first. So while two sides are known and neither has been ended, they are *disputed*,
//! and nobody serves until an operator forces a recovery that names both.
//!
//! What a node has heard merges in any order. It travels in hellos, in the map and in the catalogue.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardroot_store::Bytes;

use crate::NodeId;

/// What a forced recovery writes in its entry. Every later membership repeats it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The node that it was forced on.
    survivor: NodeId,
    /// The eras that it names. One that comes with a node is ended only until it removes that node:
    /// that is a survivor, and an operator who replaces it may have gone on without its recovery.
    ended: BTreeMap<u64, Option<NodeId>>,
    /// It also ends the sides below this era that have no lineage, since its log's past may have any.
    floor: u64,
}

/// One history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Side {
    pub era: u64,
    /// `None` for a partition's first history, and for a recovery that was forced at level 4.
    pub lineage: Option<Lineage>,
    /// The nodes that it has replaced.
    pub removed: BTreeSet<NodeId>,
}

/// The histories of a partition that no known recovery has ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sides(BTreeMap<u64, Side>);

impl Lineage {
    /// Names what `other` does. If the two differ on an era, one of them knew whom that had removed.
    fn name_all(&mut self, other: &Self) {
        for (&era, &node) in &other.ended {
            self.ended.entry(era).or_insert(node).take_if(|held| Some(*held) != node);
        }
    }
}

impl Side {
    /// The same, once no side that it names can go on, whichever nodes that removes.
    pub fn fenced(mut self) -> Self {
        self.lineage.iter_mut().flat_map(|it| it.ended.values_mut()).for_each(|node| *node = None);
        self
    }

    pub fn ends(&self, other: &Self) -> bool {
        let is_named = self.lineage.as_ref().and_then(|lineage| lineage.ended.get(&other.era));
        (other.lineage.is_none() && other.era < self.floor())
            || is_named.is_some_and(|node| node.is_none_or(|it| !other.removed.contains(&it)))
    }

    /// Sides with no lineage have only their numbers to go by.
    fn floor(&self) -> u64 {
        self.lineage.as_ref().map_or(self.era, |lineage| lineage.floor)
    }
}

impl From<Side> for Sides {
    fn from(side: Side) -> Self {
        let mut sides = Self::default();
        sides.0.extend((side != Side::default()).then_some((side.era, side)));
        sides
    }
}

impl Sides {
    /// Adds what `other` knows.
    pub fn merge(&mut self, other: Self) {
        for side in other.0.into_values() {
            let known = self.0.entry(side.era).or_insert(Side { era: side.era, ..Side::default() });
            match (&mut known.lineage, side.lineage) {
                (Some(known), Some(news)) => known.name_all(&news),
                (known, news) => *known = known.take().or(news),
            }
            known.removed.extend(side.removed);
        }
        // A side that is ended ends no other. Its heir may know only its era, and would not name those.
        for (era, side) in std::mem::take(&mut self.0).into_iter().rev() {
            if !self.0.values().any(|later| later.ends(&side)) {
                self.0.insert(era, side);
            }
        }
    }

    /// Whether no recovery is known to have come after all the others.
    pub fn are_disputed(&self) -> bool {
        self.0.len() > 1
    }

    /// The lowest era that may serve. If they are disputed no log has it, so whoever enters it stops.
    pub fn open_era(&self) -> u64 {
        // Whether a recovery with no lineage stands is for the map to say.
        let latest = if self.have_a_lineage() { self.latest_era() } else { 0 };
        latest.saturating_add(self.are_disputed().into())
    }

    /// The node that the recovery of `era` was forced on, if that stands and has a lineage.
    pub fn survivor_of(&self, era: u64) -> Option<NodeId> {
        Some(self.0.get(&era)?.lineage.as_ref()?.survivor)
    }

    /// Whether any of them has replaced the node `id`.
    pub fn have_removed(&self, id: NodeId) -> bool {
        self.0.values().any(|side| side.removed.contains(&id))
    }

    /// Whether these are one side that has replaced the survivor of `era`, and has not heard of that
    /// recovery, but of every history before it. Nothing else stands among the sides that are `known`.
    pub(crate) fn have_passed_over(&self, era: u64, known: &Self) -> bool {
        let mut all = known.clone();
        all.merge(self.clone());
        let [other] = Vec::from_iter(self.0.values())[..] else { return false };
        let Some(own) = all.0.get(&era).and_then(|side| side.lineage.as_ref()) else {
            return false;
        };
        let is_named = |era| other.lineage.as_ref().is_some_and(|it| it.ended.contains_key(era));
        other.era != era
            && all.0.len() == 2
            && all.has(other.era)
            && other.removed.contains(&own.survivor)
            && own.ended.keys().all(|earlier| *earlier == other.era || is_named(earlier))
    }

    pub(crate) fn latest_era(&self) -> u64 {
        self.0.keys().last().copied().unwrap_or(0)
    }

    pub(crate) fn has(&self, era: u64) -> bool {
        self.0.contains_key(&era)
    }

    pub(crate) fn have_a_lineage(&self) -> bool {
        self.0.values().any(|side| side.lineage.is_some())
    }

    /// The lineage of a recovery that is forced on `survivor`, from a log of the side `own`. It ends
    /// all these sides, and the eras that are only known to have `begun`. Its survivor's removal is no
    /// news to it if any has made that, or it `was_told` of it.
    pub(crate) fn succeed(
        &self,
        own: &Side,
        (survivor, was_told): (NodeId, bool),
        begun: [u64; 2],
    ) -> Lineage {
        let sides = || [own].into_iter().chain(self.0.values());
        let is_removed = was_told || sides().any(|side| side.removed.contains(&survivor));
        let unless_removed = Some(survivor).filter(|_| !is_removed);
        let floor = sides().map(Side::floor).max().unwrap_or(0);
        let mut lineage = Lineage { survivor, ended: BTreeMap::new(), floor };
        sides().flat_map(|side| &side.lineage).for_each(|earlier| lineage.name_all(earlier));
        lineage.ended.extend(sides().map(|side| (side.era, unless_removed)));
        for era in begun {
            lineage.ended.entry(era).or_insert(unless_removed);
        }
        lineage
    }

    /// Their bytes, which are none for a partition that has had no recovery and no replacement.
    pub fn encode(&self) -> Bytes {
        if self.0.is_empty() {
            return Bytes::new();
        }
        postcard::to_stdvec(self).expect("sides always serialize").into()
    }

    /// The other way. Bytes that cannot be read say nothing.
    pub fn decode(bytes: &[u8]) -> Self {
        let mut sides = Self::default();
        sides.merge(postcard::from_bytes(bytes).unwrap_or_default());
        sides
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first(removed: &[NodeId]) -> Side {
        Side { removed: removed.iter().copied().collect(), ..Side::default() }
    }

    fn merged<'a>(sides: impl IntoIterator<Item = &'a Side>) -> Sides {
        let mut all = Sides::default();
        sides.into_iter().for_each(|side| all.merge(side.clone().into()));
        all
    }

    /// A recovery of `era` on `survivor`, whose log is of the first of the sides that it `knows`.
    fn forced(era: u64, survivor: NodeId, knows: &[&Side]) -> Side {
        let lineage = merged(knows.iter().copied()).succeed(knows[0], (survivor, false), [0; 2]);
        Side { era, lineage: Some(lineage), removed: knows[0].removed.clone() }
    }

    /// The eras that stand, which must not depend on the order of the news.
    fn standing(sides: &[&Side]) -> Vec<u64> {
        let (mut sides, all) = (sides.to_vec(), merged(sides.iter().copied()));
        for turn in 0..2 * sides.len() {
            if turn == sides.len() {
                sides.reverse()
            } else {
                sides.rotate_left(1)
            }
            assert_eq!(merged(sides.iter().copied()), all);
        }
        assert_eq!(Sides::decode(&all.encode()), all);
        all.0.into_keys().collect()
    }

    #[test]
    fn two_recoveries_that_never_met_are_disputed_until_a_third_names_both() {
        let (a, b) = (forced(9, 1, &[&first(&[])]), forced(5, 2, &[&first(&[])]));
        assert_eq!(standing(&[&a, &first(&[3])]), [9]);
        assert_eq!(standing(&[&a, &b]), [5, 9]);
        assert_eq!(merged([&a, &b]).open_era(), 10);
        assert_eq!(standing(&[&a, &b, &forced(20, 1, &[&a])]), [5, 20]);
        assert_eq!(standing(&[&a, &b, &first(&[]), &forced(20, 2, &[&b, &a])]), [20]);
    }

    #[test]
    fn a_side_that_has_replaced_the_survivor_is_ended_only_by_one_that_knew_it() {
        let (a, went_on) = (forced(9, 1, &[&first(&[])]), first(&[1]));
        assert_eq!(standing(&[&a, &first(&[]), &went_on]), [0, 9]);
        assert_eq!(standing(&[&a, &a.clone().fenced(), &went_on]), [9]);
        assert_eq!(standing(&[&forced(20, 4, &[&a]), &went_on]), [0, 20]);
        assert_eq!(standing(&[&a, &went_on, &forced(20, 1, &[&a, &went_on])]), [20]);
        assert_eq!(standing(&[&a, &went_on, &forced(20, 2, &[&went_on, &a])]), [20]);
    }

    #[test]
    fn a_side_has_passed_a_recovery_over_only_if_it_knew_all_before_that_and_replaced_its_survivor()
    {
        let (a, went_on) = (forced(9, 1, &[&first(&[])]), first(&[1]));
        let b = Side { removed: [1].into(), ..forced(5, 2, &[&first(&[])]) };
        let passes = |theirs: &[&Side], own: &Side| {
            merged(theirs.iter().copied()).have_passed_over(own.era, &merged([own]))
        };
        assert!(passes(&[&b], &a) && passes(&[&went_on], &a));
        assert!(!passes(&[&forced(5, 2, &[&first(&[])])], &a), "it is still a member there");
        assert!(!passes(&[&b, &a], &a), "they have stopped already");
        assert!(!passes(&[&went_on], &a.clone().fenced()), "that side cannot go on");
        assert!(!passes(&[&b], &forced(20, 1, &[&a])), "its first recovery may have commits");
    }

    #[test]
    fn a_recovery_that_knew_only_the_era_of_another_does_not_end_what_that_one_did() {
        let a = forced(5, 1, &[&first(&[])]);
        let b = forced(9, 2, &[&first(&[]), &a]);
        let lineage = Some(Sides::default().succeed(&first(&[]), (3, false), [9, 0]));
        let mut sides = merged([&Side { era: 20, lineage, ..Side::default() }, &a]);
        sides.merge(b.into());
        assert!(sides.has(5) && !sides.has(9));
    }

    #[test]
    fn recoveries_of_level_4_go_by_their_numbers_and_end_no_other() {
        let [earlier, later, latest] = [50, 60, 70].map(|era| Side { era, ..Side::default() });
        assert_eq!(standing(&[&first(&[1]), &earlier, &later]), [60]);
        let heir = forced(80, 1, &[&later]);
        assert_eq!(standing(&[&first(&[]), &earlier, &later, &heir]), [80]);
        assert_eq!(standing(&[&latest, &heir]), [70, 80]);
        assert_eq!(standing(&[&forced(9, 1, &[&first(&[])]), &heir]), [9, 80]);
        assert_eq!(standing(&[&forced(9, 1, &[&first(&[])]), &later]), [9, 60]);
    }
}
