//! Decides which shard to survey for garbage next, and what to do about the result.
//!
//! Flushes and merges follow new bytes, so by themselves they would never free a shard that was
//! emptied by one small delete. Every change therefore leads to one review: within half a minute
//! under load, and at once when the store is idle. A shard with no change gets none.

use std::collections::VecDeque;
use std::time::Duration;

use crate::tree::{Survey, TableMeta, Unreviewed};
use crate::{Map, ShardId};

/// How long a change waits for its review while commits go on.
pub(super) const DELAY: Duration = Duration::from_secs(30);

/// The share of garbage that is worth rewriting a shard for. Under load it is higher, since
/// ordinary merges are about to do the same for less.
const GARBAGE_WHEN_IDLE: f64 = 0.2;
const GARBAGE_UNDER_LOAD: f64 = 0.42;

#[derive(Default)]
pub(super) struct Reviews {
    shards: Map<ShardId, Shard>,
    /// Changed shards, and when they are due under load.
    changed: VecDeque<(Duration, ShardId)>,
    /// Shards that wait for their time even in an idle store.
    deferred: VecDeque<(Duration, ShardId)>,
}

#[derive(Default)]
struct Shard {
    /// What was flushed since the last survey.
    flushed: Unreviewed,
    is_queued: bool,
    /// The last review found garbage, and waits to see what a flush or a merge does about it.
    is_suspect: bool,
}

/// What a review calls for.
pub(super) enum Verdict {
    Leave,
    /// Flush the log, then review again: that alone may free the garbage.
    Flush,
    /// Merge all the runs.
    Merge,
}

impl Reviews {
    /// How many shards it has heard of, which is all that were ever written.
    pub fn shards(&self) -> usize {
        self.shards.len()
    }

    /// Notes that a shard has changed.
    pub fn changed(&mut self, shard: ShardId, now: Duration) {
        if !std::mem::replace(&mut self.shards.entry(shard).or_default().is_queued, true) {
            self.changed.push_back((now + DELAY, shard));
        }
    }

    /// Has a shard reviewed at `due`, and no sooner.
    pub fn defer(&mut self, shard: ShardId, due: Duration) {
        self.deferred.push_back((due, shard));
    }

    /// Notes that some of a shard's history has moved into `tables`.
    pub fn flushed<'a>(&mut self, shard: ShardId, tables: impl Iterator<Item = &'a TableMeta>) {
        let state = self.shards.entry(shard).or_default();
        tables.for_each(|table| state.flushed.add(table));
    }

    /// Has a shard surveyed again once its next flush or merge has ended.
    pub fn suspect(&mut self, shard: ShardId) {
        let state = self.shards.entry(shard).or_default();
        state.is_suspect = true;
        state.flushed.join(Unreviewed::ANYTHING);
    }

    /// A flush or a merge has ended. If a review was waiting for it, the next one is due now.
    pub fn resume(&mut self, shard: ShardId) {
        if self.shards.get(&shard).is_some_and(|state| state.is_suspect) {
            self.changed.push_front((Duration::ZERO, shard));
        }
    }

    pub fn is_due(&self, now: Duration, is_idle: bool) -> bool {
        self.changed.front().is_some_and(|&(due, _)| is_idle || due <= now)
            || self.deferred.front().is_some_and(|&(due, _)| due <= now)
    }

    /// Takes a shard that is due, with what it has flushed since its last survey.
    pub fn next(&mut self, now: Duration, is_idle: bool) -> Option<(ShardId, Unreviewed)> {
        let (_, shard) = (self.changed.pop_front_if(|(due, _)| is_idle || *due <= now))
            .or_else(|| self.deferred.pop_front_if(|(due, _)| *due <= now))?;
        let state = self.shards.entry(shard).or_default();
        state.is_queued = false;
        Some((shard, std::mem::take(&mut state.flushed)))
    }

    /// Gives back what [`next`](Self::next) took, for a shard that was not surveyed.
    pub fn give_back(&mut self, shard: ShardId, flushed: Unreviewed) {
        self.shards.entry(shard).or_default().flushed.join(flushed);
    }

    /// Judges a shard's `survey`, if it needed one.
    pub fn judge(
        &mut self,
        shard: ShardId,
        survey: Option<Survey>,
        least: u64,
        is_idle: bool,
    ) -> Verdict {
        let state = self.shards.entry(shard).or_default();
        let was_suspect = std::mem::take(&mut state.is_suspect);
        let share = if is_idle { GARBAGE_WHEN_IDLE } else { GARBAGE_UNDER_LOAD };
        let is_worth_it =
            |survey: &Survey| survey.garbage > least.max((share * survey.bytes as f64) as u64);
        match survey.filter(is_worth_it) {
            None => Verdict::Leave,
            Some(survey) if survey.has_log && !was_suspect => Verdict::Flush,
            Some(_) => Verdict::Merge,
        }
    }
}
