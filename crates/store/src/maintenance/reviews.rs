//! Decides which shard to survey for garbage next, and what to do about the result.
//!
//! Flushes and merges follow new bytes, so by themselves they would never free a shard that was
//! emptied by one small delete. Every change therefore leads to one review: within half a minute
//! under load, unless a flush is on its way, and at once when the store is idle. A shard with no
//! change gets none, unless the disk has become much tighter since some of its garbage was left.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use crate::space::GARBAGE_WHEN_IDLE;
use crate::space::Level;
use crate::tree::{Survey, TableMeta, Unreviewed};
use crate::{Map, ShardId};

/// How long a change waits for its review while commits go on.
pub(super) const DELAY: Duration = Duration::from_secs(30);

/// It is above [`GARBAGE_WHEN_IDLE`], since ordinary merges are about to do the same for less.
const GARBAGE_UNDER_LOAD: f64 = 0.42;
/// On a tight disk the share falls, but no further than this. Less would cost too many writes.
const LEAST_GARBAGE: f64 = 1.0 / 32.0;
/// Or else to this, about the least that a survey can see, before deletes take the last room.
const LEAST_WHEN_DESPERATE: f64 = 1.0 / 512.0;

/// A log that has grown by this share of itself since its last turn is on its way to a flush.
const FILLING: f64 = 1.0 / 8.0;

/// Whether a review under load should wait for another [`DELAY`]. It should if the shard's tables are
/// too little of it to hold what is acted on, and its log is filling. The log's garbage then goes with
/// its flush, and finding it would take an index of the whole log. Any other log may never be flushed.
pub(super) fn can_wait(table_bytes: u64, log_bytes: u64, grown: u64) -> bool {
    table_bytes as f64 <= GARBAGE_UNDER_LOAD * (table_bytes + log_bytes) as f64
        && grown as f64 > FILLING * log_bytes as f64
}

/// How much waste a shard may keep, as shares of its bytes and of its files.
#[derive(Clone, Copy)]
pub(super) struct Tolerance {
    bytes: f64,
    files: f64,
}

impl Tolerance {
    pub fn of(level: Level) -> Self {
        let least = if level.is_desperate() { LEAST_WHEN_DESPERATE } else { LEAST_GARBAGE };
        let [bytes, files] = level.affordable_garbage().map(|share| share.clamp(least, 1.0));
        Self { bytes, files }
    }

    /// How much of a shard of `bytes` a survey may miss, which is small beside what is acted on.
    pub fn unnoticed(self, bytes: u64) -> u64 {
        (bytes as f64 * (self.bytes / 2.0).min(0.1)) as u64
    }

    /// It rises by one each time that a tolerance halves, from 0 where neither has any effect.
    fn strictness(self) -> u8 {
        let bytes = (self.bytes / GARBAGE_WHEN_IDLE).min(1.0);
        (-bytes.log2()).ceil() as u8 + (-self.files.log2()).ceil() as u8
    }
}

/// What a review found.
#[derive(Clone, Copy)]
pub(super) struct Findings {
    /// `None` if the shard needed no survey, or it failed.
    pub survey: Option<Survey>,
    /// The share of the shard's files that a merge of all its runs would save.
    pub spare_files: f64,
    pub tolerance: Tolerance,
    /// No more garbage than this is worth a write.
    pub least: u64,
}

#[derive(Default)]
pub(super) struct Reviews {
    shards: Map<ShardId, Shard>,
    /// Changed shards, and when they are due under load.
    changed: VecDeque<(Duration, ShardId)>,
    /// Shards that are due now. Each keeps whatever place it has among the `changed`.
    resumed: BTreeSet<ShardId>,
    /// Shards that wait for their time even in an idle store.
    deferred: VecDeque<(Duration, ShardId)>,
    is_in_use: bool,
    /// Shards that were reviewed, by how strictly. They may have been left with waste.
    spared: BTreeSet<(u8, ShardId)>,
}

#[derive(Default)]
struct Shard {
    /// What was flushed since the last survey.
    flushed: Unreviewed,
    /// Bytes that its log has grown by since its last turn.
    grown: u64,
    is_queued: bool,
    /// The last review found garbage, and waits to see what a flush or a merge does about it.
    is_suspect: bool,
    /// A review has asked for a flush. Others may come before that ends, and cannot see what it frees.
    awaits_flush: bool,
    /// The share of garbage that was tolerated when it asked. The review after that flush is as strict,
    /// or it would depend on whether other shards had made room first.
    tolerated: Option<f64>,
    /// The last survey found garbage.
    has_garbage: bool,
    /// Its place in [`Reviews::spared`], if it is there.
    strictness: u8,
}

/// What a review calls for.
pub(super) enum Remedy {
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

    /// Notes that a shard's log has grown.
    pub fn grew(&mut self, shard: ShardId, bytes: u64) {
        self.shards.entry(shard).or_default().grown += bytes;
    }

    /// What a shard's log has grown by since the last call.
    pub fn take_growth(&mut self, shard: ShardId) -> u64 {
        std::mem::take(&mut self.shards.entry(shard).or_default().grown)
    }

    /// Has a shard reviewed at `due`. Only the store's first commit makes it sooner.
    pub fn defer(&mut self, shard: ShardId, due: Duration) {
        self.deferred.push_back((due, shard));
    }

    /// Hears that the store has taken a commit. It must come to rest soon after its last one.
    pub fn note_use(&mut self, now: Duration) {
        if !std::mem::replace(&mut self.is_in_use, true) {
            for (_, shard) in std::mem::take(&mut self.deferred) {
                self.changed(shard, now);
            }
        }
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

    /// A flush has ended. If any review asked for it, the next one is due now.
    pub fn flush_ended(&mut self, shard: ShardId) {
        if self.shards.get_mut(&shard).is_some_and(|it| std::mem::take(&mut it.awaits_flush)) {
            self.suspect(shard);
        }
        self.resume(shard);
    }

    /// A flush or a merge has ended. If a review was waiting for it, the next one is due now.
    pub fn resume(&mut self, shard: ShardId) {
        if self.shards.get(&shard).is_some_and(|state| state.is_suspect) {
            self.resumed.insert(shard);
        }
    }

    /// Queues the shards whose last review allowed more waste than `tolerance` does.
    pub fn tighten(&mut self, tolerance: Tolerance, now: Duration) {
        let strictness = tolerance.strictness();
        while let Some(&(_, shard)) = self.spared.first().filter(|(was, _)| *was < strictness) {
            self.spared.pop_first();
            let state = self.shards.entry(shard).or_default();
            // A coarser survey may have missed what now counts.
            if state.has_garbage || tolerance.bytes < LEAST_GARBAGE {
                state.flushed.join(Unreviewed::ANYTHING);
            }
            self.changed(shard, now);
        }
    }

    pub fn is_due(&self, now: Duration, is_idle: bool) -> bool {
        !self.resumed.is_empty()
            || self.changed.front().is_some_and(|&(due, _)| is_idle || due <= now)
            || self.deferred.front().is_some_and(|&(due, _)| due <= now)
    }

    /// Takes a shard that is due, with what it has flushed since its last survey.
    pub fn next(&mut self, now: Duration, is_idle: bool) -> Option<(ShardId, Unreviewed)> {
        let shard = self.resumed.pop_first().or_else(|| {
            let (_, shard) = self.changed.pop_front_if(|(due, _)| is_idle || *due <= now)?;
            self.shards.entry(shard).or_default().is_queued = false;
            Some(shard)
        });
        let shard =
            shard.or_else(|| Some(self.deferred.pop_front_if(|(due, _)| *due <= now)?.1))?;
        Some((shard, std::mem::take(&mut self.shards.entry(shard).or_default().flushed)))
    }

    /// Gives back what [`next`](Self::next) took, for a shard that was not surveyed.
    pub fn give_back(&mut self, shard: ShardId, flushed: Unreviewed) {
        self.shards.entry(shard).or_default().flushed.join(flushed);
    }

    /// Judges what a shard's review found.
    pub fn judge(
        &mut self,
        shard: ShardId,
        Findings { survey, spare_files, tolerance, least }: Findings,
        is_idle: bool,
    ) -> Remedy {
        let state = self.shards.entry(shard).or_default();
        let was_suspect = std::mem::take(&mut state.is_suspect);
        let share = if is_idle { GARBAGE_WHEN_IDLE } else { GARBAGE_UNDER_LOAD };
        let earlier = if state.awaits_flush { state.tolerated } else { state.tolerated.take() };
        let share = share.min(tolerance.bytes).min(earlier.unwrap_or(1.0));
        state.has_garbage = survey.map_or(state.has_garbage, |survey| survey.garbage > 0);
        self.spared.remove(&(state.strictness, shard));
        state.strictness = tolerance.strictness();
        self.spared.insert((state.strictness, shard));
        let is_worth_it =
            |survey: &Survey| survey.garbage > least.max((share * survey.bytes as f64) as u64);
        match survey.filter(is_worth_it) {
            None if spare_files > tolerance.files => Remedy::Merge,
            None => Remedy::Leave,
            Some(survey) if survey.has_log && !was_suspect => {
                (state.awaits_flush, state.tolerated) = (true, Some(tolerance.bytes));
                Remedy::Flush
            }
            Some(_) => Remedy::Merge,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_review_follows_the_flush_that_it_asked_for_whatever_came_between() {
        let (mut reviews, tolerance) = (Reviews::default(), Tolerance { bytes: 1.0, files: 1.0 });
        let survey = Some(Survey { bytes: 100, garbage: 90, has_log: true });
        let findings = Findings { survey, spare_files: 0.0, tolerance, least: 0 };
        assert!(matches!(reviews.judge(1, findings, true), Remedy::Flush));
        reviews.suspect(1);
        assert!(matches!(reviews.judge(1, findings, true), Remedy::Merge));
        reviews.flush_ended(1);
        assert!(reviews.next(Duration::ZERO, false).is_some_and(|(_, flushed)| flushed.has_ranges));
    }

    #[test]
    fn the_review_after_a_flush_is_as_strict_as_the_one_that_asked_for_it() {
        let mut reviews = Reviews::default();
        let findings = |bytes, has_log| Findings {
            survey: Some(Survey { bytes: 100, garbage: 10, has_log }),
            spare_files: 0.0,
            tolerance: Tolerance { bytes, files: 1.0 },
            least: 0,
        };
        assert!(matches!(reviews.judge(1, findings(0.05, true), true), Remedy::Flush));
        reviews.flush_ended(1);
        assert!(matches!(reviews.judge(1, findings(0.15, false), true), Remedy::Merge));
        assert!(matches!(reviews.judge(1, findings(0.15, false), true), Remedy::Leave));
    }

    #[test]
    fn reviews_that_were_resumed_do_not_multiply() {
        let mut reviews = Reviews::default();
        reviews.changed(1, Duration::ZERO);
        reviews.suspect(1);
        for _ in 0..5 {
            reviews.resume(1);
            assert!(reviews.next(Duration::ZERO, false).is_some());
            reviews.changed(1, Duration::ZERO);
        }
        assert_eq!(std::iter::from_fn(|| reviews.next(DELAY, false)).count(), 1);
    }
}
