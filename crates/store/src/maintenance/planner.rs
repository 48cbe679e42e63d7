//! Decides what background work runs, and how much of it at once.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::compact::{Compaction, Progress};
use super::flushes::Flushes;
use super::merges::Merges;
use super::policy::Budget;
use super::reviews::{self, Findings, Remedy, Reviews, Tolerance};
use super::stats::Tally;
use crate::governor::{Behind, ramp};
use crate::shared::Shared;
use crate::space::{Booking, Level, NoRoom, Room, SpaceGuard};
use crate::tree::{Merge, Status, TableSet, Unreviewed};
use crate::{Error, Seq, ShardId};

/// A log whose commits do not reach the catalog within this gives up its turn.
const LONGEST_CLOSING: Duration = Duration::from_secs(10);

/// Merges get one more worker for each such time that the next of them has waited.
const WAIT_PER_WORKER: Duration = Duration::from_millis(500);

/// Merges fall behind by a shard's runs, and by their wait. They speed up through the first range of
/// each, and then commits slow down through the second.
const DEEP: Range<u64> = 18..26;
const LATE_MS: Range<u64> = 0..8_000;
const TOO_DEEP: Range<u64> = 26..52;
const TOO_LATE_MS: Range<u64> = 10_000..40_000;

/// The least lag of flushes and merges while a caller waits for a compaction.
const COMPACTION_LAG: f64 = 0.5;

/// Under load, a review is followed by this many times its length of rest.
const REVIEW_REST: u32 = 30;

/// Puts wait this long at most for reclaiming to lift the disk above the floor.
const LONGEST_SHORTAGE: Duration = Duration::from_secs(10);

/// While commits come to a low disk, work that has failed is tried again this often.
const RETRY_FOR_ROOM: Duration = Duration::from_secs(1);

pub(super) struct Planner {
    pub budget: Budget,
    /// The disk, as of this round of planning.
    pub level: Level,
    /// Since when not even the dead files' room would lift the disk above the floor.
    short_since: Option<Duration>,
    pub flushes: Flushes,
    pub merges: Merges,
    pub reviews: Reviews,
    pub tally: Arc<Mutex<Tally>>,
    pub compactions: Vec<Compaction>,
    /// Until it has heard of the shards that the store was opened with: when it must.
    pub adopt_at: Option<Duration>,
    /// Logs that are chosen for a flush, and wait for their last commits to be returned.
    pub closing: Vec<Closing>,
    /// Logs that can be flushed, and up to where.
    pub closed: VecDeque<(ShardId, Seq)>,
    next_review: Duration,
    next_retry_for_room: Duration,
    running: Workers,
    /// What the running merge steps hold for their largest entries, and the other jobs for theirs.
    entry_memory: u64,
    flush_memory: u64,
    review_memory: u64,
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

/// Each comes with the memory that its largest entries take.
pub(super) enum Job {
    Flush(ShardId, Seq, Booking, u64),
    Merge(ShardId, Merge, u64),
    Review(ShardId, Unreviewed, u64),
}

/// The room for up to `bytes` of keys, in tables of `table_bytes`. Their indexes and filters may
/// make them a little larger than they were.
pub(super) fn room_for(bytes: u64, table_bytes: u64) -> Room {
    Room { files: bytes / table_bytes + 1, ..Room::file(bytes + bytes / 8) }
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
            level: Level::default(),
            short_since: None,
            flushes: Flushes::default(),
            merges: Merges::new(budget),
            reviews: Reviews::default(),
            tally: Arc::default(),
            compactions: Vec::new(),
            adopt_at: Some(now + reviews::DELAY),
            closing: Vec::new(),
            closed: VecDeque::new(),
            next_review: now,
            next_retry_for_room: now,
            running: Workers::default(),
            entry_memory: 0,
            flush_memory: 0,
            review_memory: 0,
            most,
        }
    }

    /// Whether there is something to do that no commit and no job's end will bring up.
    pub fn is_due(&self, now: Duration, is_idle: bool) -> bool {
        let times = [self.adopt_at, self.flushes.next_retry(), self.merges.next_retry()];
        times.into_iter().flatten().any(|due| due <= now)
            || !self.closing.is_empty()
            || !self.closed.is_empty()
            || self.reviews.is_due(now, is_idle || self.level.is_low())
            || self.merges.has_waiting()
    }

    /// Whether any work is running, or would start if it had a worker and room.
    pub fn is_busy(&self, now: Duration) -> bool {
        let Workers { flushes, merges, reviews } = self.running;
        flushes + merges + reviews + self.flushes.chosen > 0
            || self.reviews.is_due(now, self.level.is_low())
            || self.merges.has_waiting()
    }

    pub fn is_flushing(&self) -> bool {
        self.running.flushes > 0
    }

    /// About what the tables and logs take on the disk.
    pub fn data(&self) -> Room {
        self.merges.room
            + Room { bytes: self.flushes.backlog(), files: self.reviews.shards() as u64 }
    }

    /// Takes in a new look at the disk.
    pub fn saw(&mut self, level: Level, now: Duration) {
        self.level = level;
        self.short_since = level.stays_short().then(|| self.short_since.unwrap_or(now));
        self.reviews.tighten(Tolerance::of(level), now);
    }

    /// Hears that commits are coming. On a low disk they may be the deletes that let work fit which
    /// has failed for hours, so it must not sit out the wait that those failures earned.
    pub fn in_use(&mut self, now: Duration) {
        if self.level.is_low() && now >= self.next_retry_for_room {
            self.next_retry_for_room = now + RETRY_FOR_ROOM;
            self.flushes.forgive_undamaged();
            self.merges.forgive_undamaged(now);
        }
    }

    /// Whether the disk has been short for so long that puts should no longer wait.
    pub fn is_long_short(&self, now: Duration) -> bool {
        self.short_since.is_some_and(|since| now >= since + LONGEST_SHORTAGE)
    }

    fn weigh(&mut self, shard: ShardId, weight: u64) -> u64 {
        self.flushes.weigh(shard, weight, self.budget.one_log().min(self.level.largest_log()))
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
        self.weigh(shard, weight);
        let upper = &tables.runs()[..tables.depth().saturating_sub(1)];
        self.reviews.flushed(shard, upper.iter().flat_map(|run| run.tables.iter()));
        // An expiry that was flushed is in no table.
        if tables.has_floors() {
            self.reviews.give_back(shard, Unreviewed::ANYTHING);
        }
        if weight > 0 || !upper.is_empty() || tables.has_floors() {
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
        let grown = self.weigh(shard, status.weight);
        if status.is_changed {
            self.reviews.changed(shard, now);
            self.reviews.grew(shard, grown);
        }
        self.tally.lock().grew(shard, grown, now);
    }

    pub fn merges_behind(&self, now: Duration) -> Behind {
        let late_ms = self.merges.lateness(now).unwrap_or_default().as_millis() as u64;
        let deepest = self.merges.deepest() as u64;
        Behind {
            lag: ramp(deepest, DEEP).max(ramp(late_ms, LATE_MS)).max(self.least_lag()),
            pressure: ramp(deepest, TOO_DEEP).max(ramp(late_ms, TOO_LATE_MS)),
        }
    }

    pub fn least_lag(&self) -> f64 {
        if self.compactions.is_empty() { 0.0 } else { COMPACTION_LAG }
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
    pub fn next_job(
        &mut self,
        shared: &Shared,
        late: Range<u64>,
        now: Duration,
        is_idle: bool,
    ) -> Option<Job> {
        let is_urgent = is_idle || self.level.is_low();
        let hurry = is_urgent || !self.compactions.is_empty();
        let flush = self.next_flush(shared, late, hurry, now);
        let flush_waits = flush.is_err();
        (flush.unwrap_or(None))
            .or_else(|| self.next_merge(&shared.space, flush_waits, hurry, now))
            .or_else(|| self.next_review(is_urgent, now))
    }

    /// An error says that the next flush waits for room.
    fn next_flush(
        &mut self,
        shared: &Shared,
        late: Range<u64>,
        hurry: bool,
        now: Duration,
    ) -> Result<Option<Job>, NoRoom> {
        let behind = ramp(self.flushes.backlog(), late);
        let flushers =
            if hurry { usize::MAX } else { 4 + (behind * self.most.flushes as f64) as usize };
        while self.running.flushes < flushers.min(self.most.flushes)
            && self.flush_memory < self.budget.largest_entries()
            && let Some(&(shard, seq)) = self.closed.front()
        {
            let need = room_for(self.flushes.weight(shard), self.budget.table(0, self.level));
            let booked = shared.space.book_up_to(need);
            if matches!(booked, Err(NoRoom::Yet)) {
                return Err(NoRoom::Yet);
            }
            self.closed.pop_front();
            match booked {
                Ok(booking) => {
                    self.running.flushes += 1;
                    let memory = shared.tree(shard).flush_memory();
                    self.flush_memory += memory;
                    return Ok(Some(Job::Flush(shard, seq, booking, memory)));
                }
                Err(why) => self.flush_failed(shard, why.into(), now),
            }
        }
        Ok(None)
    }

    /// No merge begins while a flush waits for room, since commits depend on that one.
    fn next_merge(
        &mut self,
        space: &SpaceGuard,
        flush_waits: bool,
        hurry: bool,
        now: Duration,
    ) -> Option<Job> {
        let (budget, level) = (self.budget, self.level);
        let book = |merge: &Merge, tables: &TableSet, frees_space: bool| {
            let table_bytes = budget.table(tables.bytes(), level);
            let need = room_for(merge.peak_bytes(tables, table_bytes), table_bytes);
            match (flush_waits, frees_space) {
                (true, _) => Err(NoRoom::Yet),
                (_, true) => space.book_up_to(need),
                (_, false) => space.book(need),
            }
        };
        self.merges.retry(now);
        let lateness = self.merges.lateness(now).unwrap_or_default();
        let late = lateness.div_duration_f64(WAIT_PER_WORKER);
        let is_deep = self.merges.deepest() as u64 >= TOO_DEEP.start;
        let mergers = if hurry || is_deep { usize::MAX } else { 1 + late as usize };
        while self.running.merges < mergers.min(self.most.merges)
            && self.entry_memory < budget.largest_entries()
            && !level.awaits_removals()
        {
            let (shard, merge) = self.merges.next(&book, now)?;
            let Some(merge) = merge else {
                self.advance_compactions(shard, Progress::Failed(NoRoom::AtAll.into()), now);
                continue;
            };
            self.running.merges += 1;
            let memory = self.merges.entry_memory(shard, &merge);
            self.entry_memory += memory;
            return Some(Job::Merge(shard, merge, memory));
        }
        None
    }

    fn next_review(&mut self, is_urgent: bool, now: Duration) -> Option<Job> {
        let reviewers =
            if is_urgent { self.most.reviews } else { usize::from(now >= self.next_review) };
        if self.running.reviews >= reviewers || self.review_memory >= self.budget.largest_entries()
        {
            return None;
        }
        let (shard, flushed) = loop {
            let (shard, flushed) = self.reviews.next(now, is_urgent)?;
            let (tables, log) = (self.merges.table_bytes(shard), self.flushes.weight(shard));
            let grown = self.reviews.take_growth(shard);
            if is_urgent || !reviews::can_wait(tables, log, grown) {
                break (shard, flushed);
            }
            self.reviews.give_back(shard, flushed);
            self.reviews.changed(shard, now);
        };
        self.running.reviews += 1;
        // A survey holds its last sample's block while it reads and decompresses another.
        let memory = 3 * self.merges.largest_entry(shard);
        self.review_memory += memory;
        Some(Job::Review(shard, flushed, memory))
    }

    /// It takes the job, so that a flush's booking ends here.
    pub fn job_ended(&mut self, job: Job) {
        match job {
            Job::Flush(.., memory) => {
                self.running.flushes -= 1;
                self.flush_memory -= memory;
            }
            Job::Merge(.., memory) => {
                self.running.merges -= 1;
                self.entry_memory -= memory;
            }
            Job::Review(.., memory) => {
                self.running.reviews -= 1;
                self.review_memory -= memory;
            }
        }
    }

    /// A chosen log is flushed as far as it could be. What is left weighs `weight`.
    pub fn flush_ended(&mut self, shard: ShardId, weight: u64, now: Duration) {
        self.flushes.finish(shard, weight);
        self.weigh(shard, weight);
        self.reviews.flush_ended(shard);
        self.advance_compactions(shard, Progress::Flushed, now);
    }

    pub fn flush_failed(&mut self, shard: ShardId, error: Error, now: Duration) {
        self.flushes.fail(shard, &error, now);
        self.advance_compactions(shard, Progress::Failed(error), now);
    }

    /// Acts on a review that began at `started`, and may have found `expired` runs.
    pub fn reviewed(
        &mut self,
        shard: ShardId,
        findings: Findings,
        expired: Option<RangeInclusive<Seq>>,
        (started, now): (Duration, Duration),
        is_idle: bool,
    ) {
        self.next_review = now + now.saturating_sub(started) * REVIEW_REST;
        let verdict = self.reviews.judge(shard, findings, is_idle);
        // A sweep frees space at far less cost, so the verdict waits to see what it leaves.
        if let Some(runs) = expired {
            self.reviews.suspect(shard);
            return self.merges.request_sweep(shard, runs, now);
        }
        match verdict {
            Remedy::Leave => {}
            Remedy::Flush => {
                self.reviews.suspect(shard);
                self.flushes.request(shard);
            }
            // That merge may have begun before the deletes, but starting over could go on for ever.
            Remedy::Merge if self.merges.is_merging_whole(shard) => self.reviews.suspect(shard),
            Remedy::Merge => self.merges.request(shard, 0, now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::maintenance::windows::tests::table;
    use crate::tree::{Run, TableMeta};

    #[test]
    fn reviews_of_large_values_take_turns() {
        for (largest, at_once) in [(1 << 10, 4), (8 << 20, 1)] {
            let now = Duration::ZERO;
            let mut planner = Planner::new(16 << 20, 4, 4, now);
            for shard in 0..4 {
                let run = Run::new(1, [TableMeta { largest, ..table(1, 9 << 20) }].into());
                let tables = TableSet { runs: [run].into(), ..TableSet::default() };
                planner.merges.set_tables(shard, tables, 1, now);
                planner.reviews.changed(shard, now);
            }
            for _ in 0..4 / at_once {
                let jobs = Vec::from_iter(std::iter::from_fn(|| planner.next_review(true, now)));
                assert_eq!(jobs.len(), at_once);
                jobs.into_iter().for_each(|job| planner.job_ended(job));
            }
        }
    }
}
