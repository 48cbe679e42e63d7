//! How far a feed has come, for each of its positions.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use shardroot_types::{Bytes, Error, Group, Result, Seq};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Passed, key};
use crate::records::{self, Site};
use crate::{Position, Positions};

/// Where a feed of the pool, or of one group, resumes. Its text has about 90 bytes for each partition,
/// and 40 more for each range that has been moved away from its neighbours.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolCursor {
    /// Positions begin with a snapshot, and get another after a reset.
    pub(super) dumps: bool,
    is_of_group: bool,
    /// Each of its positions is in exactly one. No two have the same leg.
    legs: Vec<(Leg, Positions)>,
    /// The rest stands behind the record, where the cursors of 0.4.0 have nothing.
    #[serde(skip)]
    pub(super) cluster: u64,
    #[serde(skip)]
    passed: Passed,
    /// A hash of the lanes that it follows. The cursors of 0.6.0 have none.
    #[serde(skip)]
    lanes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Leg {
    /// Nothing has been given.
    New,
    /// What has been given leads nowhere. A reset is due.
    Lost,
    At(FeedPlace),
    Sealed {
        seal: FeedPlace,
        id: u64,
        target: Site,
    },
}

/// The positions were `site`'s at `seq`, and their commits up to that have been given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FeedPlace {
    pub site: Site,
    pub seq: Seq,
    /// It is 0 in the pool's feed, except at a seal, so that a store's ranges share a leg.
    pub copy: u32,
    pub revived: Seq,
}

impl PoolCursor {
    /// The start of a feed of `group` or the pool: `after` a cursor of such a feed, or else at the
    /// present. A cursor remembers `snapshot`. One that had none, or had that of other lanes, gets it
    /// after a reset.
    pub fn new(group: Option<&Group>, after: Option<Self>, snapshot: bool) -> Result<Self> {
        group.map_or(Ok(()), Group::check).map_err(Error::Invalid)?;
        let own = group.map_or_else(Positions::all, |it| Position::of(&it.name).into());
        let lanes = group.map(|it| hash_of(&it.lanes));
        let Some(after) = after else {
            let (legs, passed) = (vec![(Leg::New, own)], Passed::default());
            return Ok(Self {
                dumps: snapshot,
                is_of_group: group.is_some(),
                legs,
                cluster: 0,
                passed,
                lanes,
            });
        };
        if Positions::from_iter(after.legs.iter().map(|it| &it.1)) != own {
            let whose = match (after.is_of_group, group) {
                (false, _) => "the whole pool",
                (true, None) => "one group",
                (true, Some(_)) => "another group",
            };
            return Err(Error::Invalid(format!("that cursor is from a feed of {whose}")));
        }
        // One of 0.6.0 does not say of which lanes it had a snapshot.
        let has_snapshot = after.dumps && after.lanes == lanes;
        if (snapshot || after.dumps) && !has_snapshot {
            return Ok(Self { dumps: true, legs: vec![(Leg::Lost, own)], lanes, ..after });
        }
        Ok(Self { lanes, ..after })
    }

    /// Whether a feed that goes on from here first gives the keys of some groups.
    pub fn awaits_snapshot(&self) -> bool {
        self.dumps && self.legs().any(|leg| matches!(leg, Leg::New | Leg::Lost))
    }

    /// The nonce of the cluster that it is of, or 0 if that is not known.
    pub fn cluster(&self) -> u64 {
        self.cluster
    }

    /// What the stores that it follows must have passed.
    pub fn passed(&self) -> &Passed {
        &self.passed
    }

    pub(super) fn set_passed(&mut self, all: &Passed) {
        self.passed = self.sites().map(|site| (site, all.of(site))).collect();
    }

    /// Those that it has a place at, in the order of the legs.
    fn sites(&self) -> impl Iterator<Item = Site> {
        let mut seen = BTreeSet::new();
        self.legs().filter_map(move |leg| match leg {
            Leg::At(at) | Leg::Sealed { seal: at, .. } => {
                seen.insert(key(at.site)).then_some(at.site)
            }
            Leg::New | Leg::Lost => None,
        })
    }

    /// Whether every commit that is saved from now on comes after it.
    pub fn has_begun(&self) -> bool {
        self.dumps || self.legs().all(|leg| *leg != Leg::New)
    }

    /// The positions whose owner it has yet to find.
    pub fn unplaced(&self) -> Positions {
        [self.of(Leg::New), self.of(Leg::Lost)].iter().collect()
    }

    pub(super) fn legs(&self) -> impl Iterator<Item = &Leg> {
        self.legs.iter().map(|it| &it.0)
    }

    pub(super) fn of(&self, leg: Leg) -> Positions {
        self.legs.iter().filter(|it| it.0 == leg).map(|it| &it.1).collect()
    }

    /// Puts back `positions` that were taken.
    pub(super) fn add(&mut self, mut leg: Leg, positions: Positions) {
        if let (Leg::At(place), false) = (&mut leg, self.is_of_group) {
            place.copy = 0;
        }
        match self.legs.iter_mut().find(|it| it.0 == leg) {
            Some((_, own)) => own.add(&positions),
            None if positions.is_empty() => {}
            None => self.legs.push((leg, positions)),
        }
    }

    /// Gives `positions`, which are unplaced, another leg.
    pub(super) fn place(&mut self, leg: Leg, positions: Positions) {
        debug_assert!(self.unplaced().covers(&positions));
        for (_, own) in self.legs.iter_mut().filter(|it| matches!(it.0, Leg::New | Leg::Lost)) {
            *own = own.without(&positions);
        }
        self.legs.retain(|it| !it.1.is_empty());
        self.add(leg, positions);
    }

    pub(super) fn take_at(&mut self, site: Site) -> Vec<(FeedPlace, Positions)> {
        self.take(|leg, own| match leg {
            Leg::At(place) if place.site == site => Some((place, std::mem::take(own))),
            _ => None,
        })
    }

    /// Each with its seal and its target.
    pub(super) fn take_sealed(&mut self, by: u64) -> Vec<(FeedPlace, Site, Positions)> {
        self.take(|leg, own| match leg {
            Leg::Sealed { seal, id, target } if id == by => {
                Some((seal, target, std::mem::take(own)))
            }
            _ => None,
        })
    }

    fn take<T>(&mut self, pick: impl Fn(Leg, &mut Positions) -> Option<T>) -> Vec<T> {
        let taken = self.legs.iter_mut().filter_map(|(leg, own)| pick(*leg, own)).collect();
        self.legs.retain(|it| !it.1.is_empty());
        taken
    }
}

/// Neither their order nor a repeat counts.
fn hash_of(lanes: &[Bytes]) -> u64 {
    BTreeSet::from_iter(lanes).into_iter().fold(0, |seed, lane| xxh3_64_with_seed(lane, seed))
}

fn checksum(record: &[u8]) -> [u8; 4] {
    (xxh3_64(record) as u32).to_le_bytes()
}

impl fmt::Display for PoolCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let passed = Vec::from_iter(self.sites().map(|site| self.passed.of(site)));
        let record = records::encode(&(self, self.cluster, passed, self.lanes));
        formatter
            .write_str(&BASE64_URL_SAFE_NO_PAD.encode([&record, &checksum(&record)[..]].concat()))
    }
}

impl FromStr for PoolCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        match bytes.split_last_chunk() {
            Some((record, sum)) if checksum(record) == *sum => records::decode(record)
                .or_else(|_| records::decode(record).map(|(a, b, c)| (a, b, c, None)))
                .map(|(cursor, cluster, passed, lanes): (Self, _, Vec<_>, _)| Self {
                    cluster,
                    lanes,
                    passed: cursor.sites().zip(passed).collect(),
                    ..cursor
                })
                .or_else(|_| records::decode(record)),
            _ => Err(Error::Invalid(
                "that is no cursor of a feed of groups: give one as it came, or none".into(),
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use shardroot_types::Origin;

    use super::*;

    #[test]
    fn a_cursor_gets_the_snapshot_that_is_asked_for_unless_it_has_had_one() {
        let site = Site { partition: 0, origin: Origin { id: 1, epoch: 1 } };
        for (had, asks) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut cursor = PoolCursor::new(None, None, had).unwrap();
            cursor
                .place(Leg::At(FeedPlace { site, seq: 7, copy: 0, revived: 0 }), Positions::all());
            let resumed = PoolCursor::new(None, Some(cursor), asks).unwrap();
            assert_eq!(resumed.of(Leg::Lost) == Positions::all(), asks && !had);
        }
    }

    #[test]
    fn a_snapshot_of_some_lanes_does_not_stand_for_that_of_others() {
        let site = Site { partition: 0, origin: Origin { id: 1, epoch: 1 } };
        let group = |lanes: &[&'static str]| Group {
            lanes: lanes.iter().map(|&it| it.into()).collect(),
            ..Group::new("g")
        };
        let placed = |snapshot| {
            let mut cursor = PoolCursor::new(Some(&group(&["a", "b"])), None, snapshot).unwrap();
            let place = FeedPlace { site, seq: 7, copy: 1, revived: 0 };
            cursor.place(Leg::At(place), cursor.unplaced());
            cursor
        };
        let restarts = |text: &str, lanes| {
            let resumed = PoolCursor::new(Some(&group(lanes)), Some(text.parse().unwrap()), false);
            !resumed.unwrap().of(Leg::Lost).is_empty()
        };
        let [copy, plain] = [true, false].map(|it| placed(it).to_string());
        for lanes in [&["a", "b", "c"][..], &["a"], &["ab"], &["a", "b", ""], &[]] {
            assert!(restarts(&copy, lanes) && !restarts(&plain, lanes), "{lanes:?}");
        }
        assert!(!restarts(&copy, &["b", "a", "b"]));

        // 0.6.0 wrote no lanes, and reads none.
        let record = records::encode(&(placed(true), 5u64, vec![Passed::default().of(site)]));
        let old = BASE64_URL_SAFE_NO_PAD.encode([&record, &checksum(&record)[..]].concat());
        assert!(restarts(&old, &["a", "b"]) && old.parse::<PoolCursor>().unwrap().cluster == 5);
    }
}
