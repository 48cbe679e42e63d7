//! The store's rules, and what is due under one that it does not keep, such as a group's.

use std::ops::Range;
use std::time::Duration;

use crate::retention::{Passes, Retention, Saved, gap, pattern};
use crate::shared::Part;
use crate::tree::{Found, Oldest};
use crate::{Bytes, Error, Op, Result, Seq, ShardId, Store};

/// Enough for a version of each of 512 shards, and so for 32 long searches.
const SLOTS: usize = 512;

impl Store {
    /// The retention rules, by pattern. It may read the disk.
    pub fn retention(&self) -> Result<Vec<Retention>> {
        let core = self.core.enter().ok_or_else(Error::closed)?;
        Ok(core.rules_at(self.head().seq)?.rules())
    }

    /// Reads a page of `shard` from `start` on, for the first key of `pattern` with one of these `versions`.
    /// It may find one with a lower. It gives where it stopped, and whether that is such a key, or else
    /// nothing if there is none.
    pub fn seek_due(
        &self,
        (shard, start): (ShardId, &[u8]),
        pattern: &[u8],
        versions: Range<Seq>,
    ) -> Result<Option<(Bytes, bool)>> {
        let shared = self.core.enter().ok_or_else(Error::closed)?;
        let mut search =
            Oldest::new(pattern::prefix(pattern), versions.start, versions.end - 1).in_order(start);
        let is_of_the_kind = |key: &[u8]| pattern::matched(pattern, key).is_some();
        let bounds = (versions.end, shared.visible.load().seq);
        let found =
            shared.tree(shard).seek_oldest(&shared.forest, &mut search, &is_of_the_kind, bounds);
        let found = found.inspect_err(|error| {
            tracing::warn!(shard, %error, "retention passed over a shard, and will try again");
            shared.report(error);
        });
        let is_due = match found? {
            Some(Found::NoneBelow(_)) => return Ok(None),
            found => found.is_some(),
        };
        Ok(search.stop().map(|key| (Bytes::copy_from_slice(key), is_due)))
    }
}

/// Searches some shards for one rule's keys. It commits nothing.
///
/// Once it is made, no key of the kind may be put there with an earlier version.
pub struct Sweep {
    passes: Passes,
    found: Vec<Op>,
    /// Ages are not asked for before this.
    next_look: Duration,
}

impl Sweep {
    /// One that has seen nothing yet.
    pub fn new(rule: Retention, shards: Range<ShardId>) -> Self {
        Self {
            passes: Passes::new(rule, shards, SLOTS),
            found: Vec::new(),
            next_look: Duration::ZERO,
        }
    }

    /// The least time from the start of one of a `rule`'s passes to the next.
    pub fn gap(rule: &Retention) -> Duration {
        gap(rule)
    }

    /// Its rule.
    pub fn rule(&self) -> &Retention {
        self.passes.rule()
    }

    /// Goes on for as many as `pages`, which it counts down. `seq_older_than` is asked when a pass starts.
    ///
    /// At the end of a pass it gives one operation for each shard that has a key due, and these delete
    /// just what they would in all of its shards. The caller must save them, or else make a new sweep.
    pub fn advance(
        &mut self,
        store: &Store,
        seq_older_than: impl FnOnce(Duration) -> Seq,
        pages: &mut usize,
    ) -> Result<Vec<Op>> {
        let shared = store.core.enter().ok_or_else(Error::closed)?;
        if !self.passes.is_running() && shared.now() >= self.next_look {
            self.passes.start_if_due(seq_older_than, shared.now());
            self.next_look = shared.now() + gap(self.rule());
        }
        if self.passes.is_running() {
            let saved = Saved::of(&shared.ledger.lock());
            while self.passes.is_running() && *pages > 0 {
                *pages -= 1;
                self.found.extend(self.passes.step(&shared, &saved));
            }
        }
        if self.passes.is_running() {
            return Ok(Vec::new());
        }
        let mut found = std::mem::take(&mut self.found);
        if self.passes.is_incomplete() && !found.is_empty() {
            found = self.passes.operations();
        }
        Ok(found)
    }
}
