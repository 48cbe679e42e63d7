//! Does the planner's jobs. Each works with no lock held, and takes the planner's to report.

use std::cell::RefCell;
use std::sync::Arc;

use parking_lot::MutexGuard;

use super::Maintenance;
use super::compact::Progress;
use super::planner::{Job, Planner};
use super::policy::{Budget, SMALLEST_TABLE};
use super::reviews::{self, Findings, Tolerance};
use crate::governor::Backlog;
use crate::shared::Shared;
use crate::space::{Booking, NoRoom, Room};
use crate::tree::{Merge, Output, TableMeta, TableSet, Unreviewed};
use crate::{Error, Result, Seq, ShardId};

type Locked<'a> = MutexGuard<'a, Planner>;

impl Maintenance {
    pub(super) fn run_job(self: &Arc<Self>, mut job: Job) {
        let mut planner = match &mut job {
            Job::Flush(shard, seq, booking, _) => self.flush(*shard, *seq, booking),
            Job::Merge(shard, merge, _) => self.merge(*shard, merge.clone()),
            Job::Review(shard, flushed, _) => self.review(*shard, *flushed),
        };
        let written = match job {
            Job::Flush(shard, ..) | Job::Merge(shard, ..) => Some(shard),
            Job::Review(..) => None,
        };
        planner.job_ended(job);
        self.plan(planner);
        written.into_iter().for_each(|shard| self.fetch_guides(shard));
    }

    fn flush(&self, shard: ShardId, seq: Seq, booking: &mut Booking) -> Locked<'_> {
        let tree = self.shared.tree(shard);
        let cold_bytes = tree.cold_bytes();
        let flushed = self.write_tables(shard, false, Backlog::Logs, Some(booking), |output| {
            tree.flush(&self.shared.forest, seq, output)
        });
        let mut planner = self.planner.lock();
        match flushed {
            Ok(run) => {
                self.tally.lock().flushes += 1;
                self.tally.lock().flushed_bytes +=
                    run.tables.iter().map(|table| table.size).sum::<u64>();
                planner.reviews.flushed(shard, run.tables.iter());
                if run.has_expiry {
                    planner.reviews.give_back(shard, Unreviewed::ANYTHING);
                }
                let has_ranges = run.tables.iter().any(|table| table.has_ranges);
                self.install(&mut planner, shard, run.onto(&tree.tables().0), seq);
                // A crash has undone this flush before. Until a checkpoint, the next would too, and
                // so the log would grow with each.
                if cold_bytes > planner.budget.one_log() / 2 {
                    self.checkpointer.request(Box::new(drop));
                }
                if has_ranges {
                    self.drop_expired(&mut planner, shard);
                }
                planner.flush_ended(
                    shard,
                    tree.status(&self.shared.forest).weight,
                    self.shared.now(),
                );
            }
            Err(error) => {
                self.tally.lock().failures += 1;
                planner.flush_failed(shard, error, self.shared.now());
            }
        }
        planner
    }

    /// Drops the tables that range deletes have emptied. If this fails, a merge will.
    fn drop_expired(&self, planner: &mut Locked<'_>, shard: ShardId) {
        let tree = self.shared.tree(shard);
        let expired = MutexGuard::unlocked(planner, || {
            self.attempt(shard, || tree.expired(&self.shared.forest))
        });
        if let Some(ids) = expired.ok().filter(|ids| !ids.is_empty()) {
            let (old, flushed) = tree.tables();
            let new = old.expiring(&ids);
            self.tally.lock().expired_bytes += old.bytes() - new.bytes();
            self.install(planner, shard, new, flushed);
        }
    }

    fn merge(&self, shard: ShardId, mut merge: Merge) -> Locked<'_> {
        let tree = self.shared.tree(shard);
        let holds_most = merge.seals || merge.takes_oldest(&tree.tables().0);
        // Its booking is not spent: the inputs that it frees make that room good again.
        let step = self.write_tables(shard, holds_most, Backlog::Merges, None, |output| {
            tree.merge_step(&self.shared.forest, &merge, output)
        });
        let mut planner = self.planner.lock();
        let progress = match step {
            Ok(stretch) => {
                self.tally.lock().merged_bytes += stretch.written;
                let (tables, flushed) = tree.tables();
                if merge.accepts(&stretch, &tables) {
                    self.install(&mut planner, shard, merge.apply(stretch, &tables), flushed);
                } else {
                    MutexGuard::unlocked(&mut planner, || {
                        stretch.discard(&self.shared.forest, shard)
                    });
                }
                if merge.is_done() {
                    self.tally.lock().merges += 1;
                    planner.reviews.resume(shard);
                }
                planner.merges.stepped(shard, merge, self.shared.now());
                Progress::Merged
            }
            Err(error) => {
                self.tally.lock().failures += 1;
                let is_named = |table: &&TableMeta| matches!(&error, Error::Damaged { file, .. } if *file == table.name(shard).path());
                let damaged = tree.tables().0.tables().find(is_named).map(|table| table.id);
                planner.merges.fail(shard, &merge, damaged, self.shared.now());
                Progress::Failed(error)
            }
        };
        planner.advance_compactions(shard, progress, self.shared.now());
        planner
    }

    fn review(&self, shard: ShardId, flushed: Unreviewed) -> Locked<'_> {
        let (started, level) = (self.shared.now(), self.shared.space.level());
        let tolerance = Tolerance::of(level);
        // On a full disk, thousands of shards with little garbage each may be all there is to free.
        let least = if level.stays_short() {
            0
        } else {
            Budget(self.shared.options.memory).least_garbage()
        };
        let enough = |bytes: u64| least.max(tolerance.unnoticed(bytes));
        let pacer = self.shared.pacer(Backlog::Space);
        let survey = self.attempt(shard, || {
            let Shared { forest, closing, .. } = &*self.shared;
            self.shared.tree(shard).survey(forest, flushed, enough, &|| pacer.step(0), closing)
        });
        let has_garbage = matches!(survey, Ok(Some(survey)) if survey.garbage > least);
        let search = || self.shared.tree(shard).sweepable(&self.shared.forest, &|| pacer.step(0));
        let has_windows = self.planner.lock().merges.has_windows(shard);
        let expired =
            (has_garbage && has_windows).then(|| self.attempt(shard, search).unwrap_or(None));
        let (mut planner, now) = (self.planner.lock(), self.shared.now());
        if !matches!(survey, Ok(Some(_))) {
            planner.reviews.give_back(shard, flushed);
        }
        if matches!(survey, Err(Error::Io { .. })) {
            planner.reviews.defer(shard, now + reviews::DELAY);
        }
        let is_idle = self.shared.governor.is_idle(now);
        let tables = self.shared.tree(shard).tables().0;
        // The shard's log counts as one file, which no merge saves.
        let spare_files = tables.depth().saturating_sub(1) as f64 / (tables.count() + 1) as f64;
        let mut survey = survey.unwrap_or(None);
        if let Some(survey) = survey.as_mut().filter(|_| level.is_desperate()) {
            // However little a log or a newer run holds, it takes a block, which a merge saves.
            let files = (tables.depth() + usize::from(survey.has_log)).saturating_sub(1);
            survey.garbage += (Room::file(1) * files as u64).bytes;
        }
        let findings = Findings { survey, spare_files, tolerance, least };
        planner.reviewed(
            shard,
            findings,
            expired.flatten(),
            (started + pacer.rested(), now),
            is_idle,
        );
        planner
    }

    /// The tree goes first: once the catalog has the new set, the old files may be removed.
    pub(super) fn install(
        &self,
        planner: &mut Planner,
        shard: ShardId,
        tables: TableSet,
        flushed: Seq,
    ) {
        let tree = self.shared.tree(shard);
        if tree.tables() != (tables.clone(), flushed) {
            tree.install(&self.shared.forest, tables.clone(), flushed);
            self.shared.set_tables(shard, tables.clone(), flushed);
            planner.merges.set_tables(shard, tables, flushed, self.shared.now());
        }
    }

    /// The work is paced as `backlog` allows, and each table is taken from `booking`.
    pub(super) fn write_tables<T>(
        &self,
        shard: ShardId,
        holds_most: bool,
        backlog: Backlog,
        booking: Option<&mut Booking>,
        work: impl Fn(&Output<'_>) -> Result<T>,
    ) -> Result<T> {
        let budget = Budget(self.shared.options.memory);
        let level = self.shared.space.level();
        let usual = budget.table(self.shared.tree(shard).tables().0.bytes(), level);
        let usual = usual.min(self.shared.options.largest_table.max(SMALLEST_TABLE));
        // On a disk that is nearly full, small steps free space where one large one would fail.
        // But each table has a cost of its own, which must not outweigh the garbage.
        let room = level.for_tables().bytes / 2;
        let booking = RefCell::new(booking);
        let wrote = |size| {
            let is_over = self.shared.space.look().has_too_many_tables();
            booking.borrow_mut().iter_mut().for_each(|it| it.spend(Room::file(size)));
            if is_over { Err(NoRoom::AtAll.into()) } else { Ok(()) }
        };
        let pacer = self.shared.pacer(backlog);
        let output = Output {
            seed: self.shared.table_seed,
            pause: &|bytes| pacer.step(bytes),
            wrote: &wrote,
            next_id: &|| self.shared.new_table_id(),
            table_bytes: usual.min(room.max(usual / 64)),
            block_bytes: budget.block(holds_most),
            packs: holds_most,
            spare_bytes: level.spare().bytes / 2,
            cancelled: &self.shared.closing,
        };
        let written = self.attempt(shard, || work(&output));
        pacer.rest();
        written
    }

    /// Does `work` on a shard's tables, and reports its failure. If the tables changed meanwhile,
    /// a file may only have been replaced, so it is done again.
    fn attempt<T>(&self, shard: ShardId, work: impl Fn() -> Result<T>) -> Result<T> {
        loop {
            let before = self.shared.tree(shard).tables().0;
            match work() {
                Err(Error::Damaged { .. })
                    if before.has_more_than(&self.shared.tree(shard).tables().0) => {}
                Err(error) if !self.shared.is_closing() => {
                    tracing::warn!(shard, %error, "background work failed, and will be tried again");
                    self.shared.report(&error);
                    return Err(error);
                }
                result => return result,
            }
        }
    }
}
