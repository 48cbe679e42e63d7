//! The highest number that was ever put under each prefix, of those that were [ahead](super::ahead).
//!
//! An append goes after it even when its key is gone, so no number is used twice. Prefixes are kept
//! as hashes, since an erased key must leave no name behind.
//!
//! It is bounded. A prefix that is crowded out leaves its number in a *floor*, which holds for every
//! prefix that is still known to be ahead. Appends under all others keep their commit's `seq`,
//! which a pool first takes past the small counts that were crowded out.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Seq;
use crate::commit::{LAST_NUMBER, Number, split_number};

/// Prefixes that a shard keeps apart: those that last had such a put.
const MOST: usize = 128;

/// Numbers below this count things. Higher ones are times or random, and have a floor of their own,
/// so that they do not carry the counts off.
const COUNTS: Number = 1_000_000_000_000;

/// A `seq` may leap past a count below this. It is far less than the leap of a revival, which must
/// pass every `seq` that was lost, and less than any time in seconds.
const SMALL_COUNTS: Number = 1_000_000_000;

/// Most shards have none, and pay nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbers(Option<Arc<Contents>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Contents {
    /// By prefix, the last to have had a put at the end.
    highest: Vec<(u64, Number)>,
    floors: [Number; 2],
    /// The highest of the [`SMALL_COUNTS`] that was crowded out.
    forgotten: Seq,
}

fn kind(number: Number) -> usize {
    usize::from(number >= COUNTS)
}

impl Numbers {
    /// Takes in a put of commit `seq`.
    pub(super) fn put(&mut self, key: &[u8], seq: Seq) {
        if let Some((prefix, number)) = split_number(key).filter(|it| it.1 > seq.into()) {
            self.change().raise(xxh3_64(prefix), number);
        }
    }

    pub(super) fn extend(&mut self, later: &Numbers) {
        if let Some(later) = &later.0 {
            let own = self.change();
            own.floors = [0, 1].map(|kind| own.floors[kind].max(later.floors[kind]));
            own.forgotten = own.forgotten.max(later.forgotten);
            later.highest.iter().for_each(|&(hash, number)| own.raise(hash, number));
        }
    }

    /// Forgets those that the store's saved `seq` has reached.
    pub(super) fn pass(&mut self, seq: Seq) {
        let is_ahead = |number: Number| number > seq.into();
        let has_any = self.all().any(is_ahead);
        match has_any {
            true => self.change().highest.retain(|&(_, number)| is_ahead(number)),
            false => self.0 = None,
        }
    }

    /// The number of `prefix`, unless that was crowded out.
    pub(super) fn of(&self, prefix: &[u8]) -> Option<Number> {
        let (all, hash) = (self.0.as_ref()?, xxh3_64(prefix));
        all.highest.iter().rfind(|it| it.0 == hash).map(|it| it.1)
    }

    /// The most that a prefix may have reached, if it is known to have reached `number`.
    pub(super) fn bound(&self, number: Number) -> Number {
        self.0.as_ref().map_or(number, |all| number.max(all.floors[kind(number)]))
    }

    pub(super) fn forgotten(&self) -> Seq {
        self.0.as_ref().map_or(0, |all| all.forgotten)
    }

    pub(super) fn reach(&self, seq: Seq) -> bool {
        self.all().any(|number| number >= seq.into())
    }

    /// The highest that counts things, or 0.
    pub(super) fn highest_count(&self) -> Seq {
        self.all().filter(|&number| number < COUNTS).max().unwrap_or(0) as Seq
    }

    /// How many prefixes it has.
    pub fn count(&self) -> usize {
        self.0.as_ref().map_or(0, |all| all.highest.len())
    }

    pub(super) fn memory(&self) -> usize {
        self.count() * size_of::<(u64, Number)>()
    }

    fn all(&self) -> impl Iterator<Item = Number> {
        self.0.iter().flat_map(|all| all.highest.iter().map(|it| it.1).chain(all.floors))
    }

    fn change(&mut self) -> &mut Contents {
        Arc::make_mut(self.0.get_or_insert_default())
    }
}

impl Contents {
    fn raise(&mut self, hash: u64, mut number: Number) {
        if let Some(at) = self.highest.iter().rposition(|it| it.0 == hash) {
            number = number.max(self.highest.remove(at).1);
        } else if self.highest.len() >= MOST {
            let (_, old) = self.highest.remove(0);
            if old < SMALL_COUNTS {
                self.forgotten = self.forgotten.max(old as Seq);
            }
            // One prefix must not use up the numbers of the others.
            if old < LAST_NUMBER / 2 {
                self.floors[kind(old)] = old.max(self.floors[kind(old)]);
            }
        }
        self.highest.push((hash, number));
    }
}
