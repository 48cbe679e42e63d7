//! Decides what background work runs, and how much of it at once.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::compact::{Compaction, Progress};
use super::flushes::Flushes;
use super::merges::Merges;
use super::pace::{Rest, pressure};
use super::policy::Budget;
use super::reviews::{self, Reviews, Verdict};
use super::stats::Tally;
use crate::tree::{Merge, Status, Survey, TableSet, Unreviewed};
use crate::{Error, Seq, ShardId};

/// A log whose commits are not returned within this gives up its turn.
const LONGEST_CLOSING: Duration = Duration::from_secs(10);

/// Merges get one more worker for each such time that the next of them has waited.
const WAIT_PER_WORKER: Duration = Duration::from_millis(500);

/// A merge that is on time rests this many times as long as it works, so that it takes a steady
/// share of the disk and not all of it in bursts. The rest is gone once four workers have joined.
const MERGE_REST: f64 = 2.0;

/// Merges give way to a congested disk until they are this late, which is short of [`TOO_LATE_MS`].
const MOST_GIVEN_WAY: Duration = Duration::from_secs(7);

/// Commits slow down as merges fall behind: by a shard's runs, and by seconds of waiting.
const TOO_DEEP: Range<u64> = 26..52;
const TOO_LATE_MS: Range<u64> = 10_000..40_000;

/// Under load, a review is followed by this many times its length of rest.
const REVIEW_REST: u32 = 30;

pub(super) struct Planner {
    pub budget: Budget,
    pub flushes: Flushes,
    pub merges: Merges,
    pub reviews: Reviews,
    pub tally: Tally,
    pub compactions: Vec<Compaction>,
    /// Until it has heard of the shards that the store was opened with: when it must.
    pub adopt_at: Option<Duration>,
    /// Logs that are chosen for a flush, and wait for their last commits to be returned.
    pub closing: Vec<Closing>,
    /// Logs that can be flushed, and up to where.
    pub closed: VecDeque<(ShardId, Seq)>,
    next_review: Duration,
    running: Workers,
    most: Workers,
}

#[derive(Default)]
struct Workers {
    flushes: usize,
    merges: usize,
    reviews: usize,
}

pub(super) struct Closing {
    pub shard: ShardId,
    /// Whether later commits go to a new file.
    pub is_closed: bool,
    since: Duration,
}

pub(super) enum Job {
    Flush(ShardId, Seq),
    Merge(ShardId, Merge, Rest),
    Review(ShardId, Unreviewed),
}

impl Planner {
    pub fn new(memory: u64, cores: usize, width: usize, now: Duration) -> Self {
        let budget = Budget(memory);
        // A flush spends much of its time waiting for its sync. Each needs a few megabytes of
        // buffers, and a deep merge twice that, which a small budget cannot spare for many.
        let affordable = |each: u64| width.min((memory / each).max(4) as usize);
        let most = Workers {
            flushes: (2 * cores).clamp(8, 32).min(affordable(16 << 20)),
            merges: (cores / 2).clamp(2, 16).min(affordable(32 << 20)),
            reviews: cores.min(4),
        };
        Self {
            budget,
            flushes: Flushes::default(),
            merges: Merges::new(budget),
            reviews: Reviews::default(),
            tally: Tally::default(),
            compactions: Vec::new(),
            adopt_at: Some(now + reviews::DELAY),
            closing: Vec::new(),
            closed: VecDeque::new(),
            next_review: now,
            running: Workers::default(),
            most,
        }
    }

    /// Whether there is something to do that no commit and no job's end will bring up.
    pub fn is_due(&self, now: Duration, is_idle: bool) -> bool {
        let times = [self.adopt_at, self.flushes.next_retry(), self.merges.next_retry()];
        times.into_iter().flatten().any(|due| due <= now)
            || !self.closing.is_empty()
            || self.reviews.is_due(now, is_idle)
            || self.merges.lateness(now).is_some()
    }

    /// Hears of a shard that the store was opened with. Its last changes may have had no review.
    pub fn adopt(
        &mut self,
        shard: ShardId,
        (tables, flushed): (TableSet, Seq),
        weight: u64,
        review_at: Option<Duration>,
        now: Duration,
    ) {
        self.flushes.weigh(shard, weight, self.budget);
        let upper = &tables.runs()[..tables.depth().saturating_sub(1)];
        self.reviews.flushed(shard, upper.iter().flat_map(|run| run.tables.iter()));
        if weight > 0 || !upper.is_empty() {
            match review_at {
                Some(due) => self.reviews.defer(shard, due),
                None => self.reviews.changed(shard, now),
            }
        }
        if flushed > 0 {
            self.merges.set_tables(shard, tables, flushed, now);
        }
    }

    /// Hears of a change to a shard's log.
    pub fn noticed(&mut self, shard: ShardId, status: Status, now: Duration) {
        if status.is_changed {
            self.reviews.changed(shard, now);
        }
        let grown = self.flushes.weigh(shard, status.weight, self.budget);
        self.tally.grew(shard, grown, now);
    }

    /// From 0 to 1: how far merges are behind.
    pub fn merge_pressure(&self, now: Duration) -> f64 {
        let late_ms = self.merges.lateness(now).unwrap_or_default().as_millis() as u64;
        pressure(self.merges.deepest() as u64, TOO_DEEP).max(pressure(late_ms, TOO_LATE_MS))
    }

    /// Chooses logs to flush, until the rest weigh at most `limit`.
    pub fn choose_logs(&mut self, limit: u64, now: Duration) {
        while self.flushes.chosen < 4 * self.most.flushes
            && let Some(shard) = self.flushes.choose(limit, now)
        {
            self.closing.push(Closing { shard, is_closed: false, since: now });
        }
    }

    /// Keeps a log that cannot be flushed yet.
    pub fn keep_closing(&mut self, log: Closing, is_closed: bool, now: Duration) {
        if now < log.since + LONGEST_CLOSING {
            return self.closing.push(Closing { is_closed, ..log });
        }
        let message =
            format!("shard {}'s latest commits are not confirmed yet; try again", log.shard);
        self.flush_failed(log.shard, Error::Unavailable(message), now);
    }

    /// The next job to start, if there is one and room for it. Work that is on time gets few
    /// workers, so that commits do not feel it, and more as it falls behind: for flushes, as the
    /// logs grow through the range `late`.
    pub fn next_job(&mut self, late: Range<u64>, now: Duration, is_idle: bool) -> Option<Job> {
        let hurry = is_idle || !self.compactions.is_empty();
        let behind = pressure(self.flushes.backlog(), late);
        let flushers =
            if hurry { usize::MAX } else { 4 + (behind * self.most.flushes as f64) as usize };
        if self.running.flushes < flushers.min(self.most.flushes)
            && let Some((shard, seq)) = self.closed.pop_front()
        {
            self.running.flushes += 1;
            return Some(Job::Flush(shard, seq));
        }

        self.merges.retry(now);
        let lateness = self.merges.lateness(now).unwrap_or_default();
        let late = lateness.div_duration_f64(WAIT_PER_WORKER);
        let is_deep = self.merges.deepest() as u64 >= TOO_DEEP.start;
        let mergers = if hurry || is_deep { usize::MAX } else { 1 + late as usize };
        if self.running.merges < mergers.min(self.most.merges)
            && let Some((shard, merge)) = self.merges.next(now)
        {
            self.running.merges += 1;
            let rest = (!hurry && !is_deep).then(|| Rest {
                share: (MERGE_REST - late / 2.0).max(0.0),
                gives_way_until: now + MOST_GIVEN_WAY.saturating_sub(lateness),
            });
            return Some(Job::Merge(shard, merge, rest.unwrap_or_default()));
        }

        let reviewers =
            if is_idle { self.most.reviews } else { usize::from(now >= self.next_review) };
        if self.running.reviews >= reviewers {
            return None;
        }
        let (shard, flushed) = self.reviews.next(now, is_idle)?;
        self.running.reviews += 1;
        Some(Job::Review(shard, flushed))
    }

    pub fn job_ended(&mut self, job: &Job) {
        match job {
            Job::Flush(..) => self.running.flushes -= 1,
            Job::Merge(..) => self.running.merges -= 1,
            Job::Review(..) => self.running.reviews -= 1,
        }
    }

    /// A chosen log is flushed as far as it could be. What is left weighs `weight`.
    pub fn flush_ended(&mut self, shard: ShardId, weight: u64, now: Duration) {
        self.flushes.finish(shard, weight);
        self.flushes.weigh(shard, weight, self.budget);
        self.reviews.resume(shard);
        self.advance_compactions(shard, Progress::Flushed, now);
    }

    pub fn flush_failed(&mut self, shard: ShardId, error: Error, now: Duration) {
        self.flushes.fail(shard, matches!(error, Error::Damaged { .. }), now);
        self.advance_compactions(shard, Progress::Failed(error), now);
    }

    /// Acts on a review that began at `started`.
    pub fn reviewed(
        &mut self,
        shard: ShardId,
        survey: Option<Survey>,
        (started, now): (Duration, Duration),
        is_idle: bool,
    ) {
        self.next_review = now + (now - started) * REVIEW_REST;
        match self.reviews.judge(shard, survey, self.budget.least_garbage(), is_idle) {
            Verdict::Leave => {}
            Verdict::Flush => {
                self.reviews.suspect(shard);
                self.flushes.request(shard);
            }
            // That merge may have begun before the deletes, but starting over could go on for ever.
            Verdict::Merge if self.merges.is_merging_whole(shard) => self.reviews.suspect(shard),
            Verdict::Merge => self.merges.request(shard, 0, now),
        }
    }
}
