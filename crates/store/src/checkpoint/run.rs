//! One checkpoint, from the first sync of a shard's log to the manifest being in force.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::mend::{Mender, Progress};
use super::{Checkpointer, Done, aside, sums};
use crate::catalog::Catalog;
use crate::env::Pool;
use crate::format::manifest::{Manifest, Unsynced, remove_twins};
use crate::format::{Dir, Name};
use crate::garbage::Garbage;
use crate::governor::{Backlog, Slice, lag_to_finish, requests_at_once};
use crate::log::Reader;
use crate::shared::{Part, Published};
use crate::{Error, Result};

/// To sync a log that has grown takes a commit of the file system's journal and a flush of the
/// device, which records wait behind. So this many logs are sent to the disk first, a few at a time,
/// and then synced at once, to share both. See journal/storage/checkpoint-rounds.md.
const ROUND: usize = 16;

/// A checkpoint that was given this long does not hurry its last work for the sake of its deadline.
const LEISURELY: Duration = Duration::from_secs(4);

pub(super) struct Run {
    checkpointer: Arc<Checkpointer>,
    base: Arc<Published>,
    catalog: Catalog,
    vouched: u64,
    closed: bool,
    version: u64,
    log_bytes: u64,
    retired: Vec<Garbage>,
    requests: Vec<Done>,
    /// The logs that it leaves to later checkpoints.
    unsynced: Unsynced,
    mender: Arc<Mender>,
    /// The logs that it has yet to sync. Those at the end are next.
    due: Vec<Progress>,
    /// Logs that have been sent, and wait for their round to fill.
    ready: Vec<Progress>,
    sends_first: bool,
    /// About how many steps those need. Logs grow meanwhile, so it may be too few.
    steps: usize,
    /// When it should end; `None` to hurry.
    deadline: Option<Duration>,
    /// How long it was given, or zero.
    time: Duration,
    /// If it stops at the last returned root: whether the one that goes on from there closes the store.
    then_closes: Option<bool>,
}

impl Run {
    /// Checkpoints the ledger's catalog, and then answers `requests`. It syncs its share of
    /// the logs, if they have that many `turns`.
    ///
    /// If that would pass the last returned root, and it `may_stop`, one is made at that root first.
    /// Observers can then read the root without any record.
    pub fn start(
        checkpointer: Arc<Checkpointer>,
        mut closed: bool,
        requests: Vec<Done>,
        deadline: Option<Duration>,
        mut turns: usize,
        may_stop: bool,
    ) {
        let shared = checkpointer.shared.clone();
        let base = shared.published();
        let may_stop = may_stop && !shared.space.level().is_low();
        let stop = may_stop.then(|| checkpointer.at_last_returned(&base)).flatten();
        let mut ledger = shared.ledger.lock();
        let mut catalog = ledger.snapshot(&*shared.env.clock);
        let (vouched, mut version, mut log_bytes) =
            (ledger.saved().index, ledger.version, ledger.log_bytes);
        let (mut retired, mut then_closes) = (Vec::new(), None);
        if let Some((mut earlier, bytes)) = stop {
            earlier.overview.ages = catalog.overview.ages;
            earlier.overview.ages.cut(earlier.position().head.seq);
            (catalog, version, log_bytes) = (earlier, base.version, base.log_bytes + bytes);
            (turns, then_closes) = (1, Some(std::mem::take(&mut closed)));
        } else {
            retired = std::mem::take(&mut ledger.retired);
            ledger.retired_bytes = 0;
        }
        drop(ledger);

        let mut unsynced = base.manifest.unsynced.clone();
        unsynced.advance(&base.catalog, &catalog);
        let mender = Arc::new(Mender::new(shared.clone(), &catalog, unsynced.take_due(turns)));
        let due = mender.starts();
        let sends_first = due.len() >= ROUND && shared.files.disk().may_have_journal();
        let run = Self {
            checkpointer,
            base,
            catalog,
            vouched,
            closed,
            version,
            log_bytes,
            retired,
            requests,
            unsynced,
            steps: mender.steps() as usize + if sends_first { due.len() / ROUND } else { 0 },
            due,
            ready: Vec::new(),
            sends_first,
            mender,
            deadline,
            time: deadline.unwrap_or_default().saturating_sub(shared.now()),
            then_closes,
        };
        run.sync_group();
    }

    /// Takes a group of logs one step on, and then pauses, so that the disk has room for records.
    fn sync_group(mut self) {
        let shared = self.checkpointer.shared.clone();
        let (began, lag) = (shared.now(), self.lag());
        let size = requests_at_once(shared.governor.lag(Backlog::Replay, lag, began));
        let is_round = self.ready.len() >= ROUND || self.due.is_empty();
        let group = match is_round {
            true => std::mem::take(&mut self.ready),
            false => self.due.split_off(self.due.len().saturating_sub(size)),
        };
        if group.is_empty() {
            let result = self.publish();
            return self.end(result);
        }
        let requests = if is_round { 1 } else { group.len() };
        self.steps = self.steps.saturating_sub(requests);
        // A checkpoint that hurries syncs many logs at once anyway.
        let (mender, sends_first) = (self.mender.clone(), self.sends_first && size < ROUND);
        let (count, work) = (group.len(), move |at| mender.step(group[at], sends_first));
        shared.env.fan_out(Pool::Checkpoint, shared.sync_width, count, work, move |results| {
            match results.into_iter().collect::<Result<Vec<_>>>() {
                Ok(stepped) => stepped.into_iter().flatten().for_each(|log| match log.is_ready {
                    true => self.ready.push(log),
                    false => self.due.push(log),
                }),
                Err(error) => return self.end(Err(error)),
            }
            let shared = self.checkpointer.shared.clone();
            let slice = Slice { began, requests, ..Slice::default() };
            let rest = shared.governor.rest(Backlog::Replay, lag, slice, shared.now());
            shared.env.spawn_after(rest, Pool::Checkpoint, move || self.sync_group());
        });
    }

    fn lag(&self) -> f64 {
        let shared = &self.checkpointer.shared;
        let is_awaited = !self.checkpointer.schedule.lock().requests.is_empty()
            || shared.needs_checkpoint_for_room()
            || shared.is_closing();
        let left = self.deadline.filter(|_| !is_awaited).map(|it| it.saturating_sub(shared.now()));
        left.map_or(1.0, |left| lag_to_finish(self.steps.max(self.due.len()), left))
    }

    /// The lag for the sums. They come when the time is up, and would take most of a core at once.
    fn last_lag(&self) -> f64 {
        Some(self.lag()).filter(|&lag| lag == 1.0 || self.time < LEISURELY).unwrap_or(0.0)
    }

    fn publish(&self) -> Result<Option<Manifest>> {
        let (shared, base) = (&self.checkpointer.shared, &self.base);
        let unchanged = self.then_closes.is_none() && base.is_final(self.version, self.vouched);
        let is_upgraded = !base.has_old_pages();
        if unchanged && if self.closed { base.manifest.closed } else { is_upgraded } {
            return Ok(None);
        }
        shared.space.make_way_for_checkpoint();
        shared.logs.sync_cuts()?;
        // A crash may have lost the name of a log that was left unsynced.
        let (mut new_logs, mut new_tables) = (!base.manifest.unsynced.is_empty(), false);
        for (shard, state) in self.catalog.changed_since(&base.catalog) {
            let old = base.catalog.shard(shard);
            new_logs |= state.logs.iter().any(|log| old.log(log.first_seq).is_none());
            new_tables |= state.tables != old.tables;
        }
        for (dir, changed) in [(Dir::Logs, new_logs), (Dir::Tables, new_tables)] {
            if changed {
                shared.files.sync_dir(dir)?;
            }
        }

        let spent =
            base.manifest.spent_files(&shared.files, shared.space.level().is_desperate())?;

        // A publish that fails may still take effect, so its number is never used again.
        let mut schedule = self.checkpointer.schedule.lock();
        let generation = schedule.next_generation;
        schedule.next_generation += 1;
        drop(schedule);
        let shares_pages = is_upgraded && base.version >= shared.ledger.lock().pages_outdated;
        let shared_with = shares_pages.then_some((&base.manifest, &base.catalog));
        let (mut manifest, pages) = Manifest::of(&self.catalog, generation, shared_with, spent);
        manifest.closed = self.closed || (unchanged && base.manifest.closed);
        manifest.kept = self.checkpointer.reclaimer.kept_for(&manifest, &base.manifest);
        manifest.log_sums = sums::of(shared, &self.catalog, base, || self.last_lag());
        manifest.unsynced = self.unsynced.clone();
        manifest.vouched = self.vouched.max(base.manifest.vouched);
        manifest.next_table = shared.next_table.load(Ordering::SeqCst);
        self.checkpointer.reclaimer.add_manifest(&manifest);
        manifest.publish(&shared.files, pages).inspect_err(|_| {
            // The next try needs their room. A manifest that has its name may be in force, though.
            if let Ok(None) = shared.files.size(Name::Manifest(generation)) {
                remove_twins(&shared.files, Name::Pages(generation)).ok();
            }
        })?;
        Ok(Some(manifest))
    }

    fn end(mut self, result: Result<Option<Manifest>>) {
        let (checkpointer, hurry) = (self.checkpointer.clone(), self.deadline.is_none());
        let (shared, reclaimer) = (&checkpointer.shared, &checkpointer.reclaimer);
        checkpointer.schedule.lock().has_none_aside &=
            !self.mender.has_set_aside.load(Ordering::SeqCst);
        let failure = match result {
            Ok(None) => None,
            Ok(Some(manifest)) => {
                let Run { catalog, version, log_bytes, retired, time, .. } = self;
                let published = Published { manifest, catalog, version, log_bytes };
                checkpointer.put_in_force(published, &self.base, retired, time);
                None
            }
            Err(error) => {
                tracing::warn!(%error, "a checkpoint failed, and will be tried again");
                if error.is_disk_full() {
                    shared.space.give_up_reserve();
                }
                shared.report(&error);
                self.retired.iter_mut().for_each(|file| file.uncount(&shared.space));
                shared.ledger.lock().retired.append(&mut self.retired);
                Some(error)
            }
        };
        // Even after a failure, which may be that of a log that has since been flushed.
        if let Some(closed) = self.then_closes {
            return Self::start(self.checkpointer, closed, self.requests, self.deadline, 1, false);
        }
        shared.governor.note_checkpoint(failure.is_none());
        shared
            .governor
            .note_disk_fails(Backlog::Replay, failure.as_ref().is_some_and(Error::is_disk_failure));
        reclaimer.run(hurry);
        let mut schedule = checkpointer.schedule.lock();
        (schedule.running, schedule.has_callers) = (false, false);
        schedule.obstacle = failure.clone().filter(Error::is_unreadable);
        schedule.checkpoints.ended(failure.is_none(), shared.now());
        let more = !schedule.requests.is_empty();
        drop(schedule);
        for done in self.requests {
            done(failure.clone().map_or(Ok(()), Err));
        }
        if shared.space.level().is_low() && !shared.is_closing() {
            checkpointer.on_room.get().iter().for_each(|listener| listener());
        }
        if more {
            checkpointer.tick();
        }
    }
}

impl Checkpointer {
    /// If the ledger's catalog has passed the last returned root, and `base` needs records to reach
    /// it: the catalog there, and the bytes of those records.
    fn at_last_returned(&self, base: &Published) -> Option<(Catalog, u64)> {
        let ledger = self.shared.ledger.lock();
        let root =
            ledger.catalog.overview.last_returned.filter(|it| it.seq == ledger.returned())?;
        drop(ledger);
        if base.manifest.synced().head.seq >= root.seq {
            return None;
        }
        let mut reader = Reader::new(self.shared.files.clone(), &base.manifest.overview);
        let (mut catalog, mut bytes) = (base.catalog.clone(), 0);
        while catalog.position().head.seq < root.seq {
            let (record, _) = reader.next_or_mended(catalog.position()).ok()??;
            catalog.apply(&record);
            bytes += record.extent.len;
        }
        catalog.overview.note_returned(root);
        (catalog.position().head == root).then_some((catalog, bytes))
    }

    /// Moves on from `base` to a manifest that is now durable. Its checkpoint was given `time`.
    fn put_in_force(
        self: &Arc<Self>,
        published: Published,
        base: &Published,
        mut retired: Vec<Garbage>,
        time: Duration,
    ) {
        let covered = base.manifest.synced().end.segment..published.manifest.synced().end.segment;
        self.shared.counters.checkpointed();
        self.shared.space.keep_for_checkpoint(&published.catalog, published.manifest.page_bytes());
        // A flushed log keeps its handle until now, since the checkpoint before this one may have
        // had to sync it, and through a new handle that would mean writing it again.
        for file in &mut retired {
            if let Name::Log { shard, first_seq } = file.name {
                file.is_only_cached = self.shared.logs.retire(shard, first_seq);
            }
        }
        if !self.schedule.lock().has_none_aside {
            let are_left = aside::remove_flushed(&self.shared.files, &published.catalog);
            self.schedule.lock().has_none_aside = matches!(are_left, Ok(false));
        }
        if published.manifest.closed || self.shared.space.level().is_low() {
            let marks =
                self.shared.marks.lock().take_covered(published.catalog.position().head.seq);
            // One that stays does no harm.
            marks.into_iter().for_each(|name| drop(self.shared.files.remove(name)));
        }
        self.reclaimer.publish(published, retired);
        self.shared.space.grow_reserve();
        self.report_backlog();
        let pieces = self.shared.segments.pieces(covered);
        self.uncache(time / pieces.len().max(1) as u32, pieces);
    }

    /// Drops `pieces` of the commit log from the page cache, `gap` apart. All at once, those of one
    /// checkpoint would take a core for a fifth of a second.
    fn uncache(self: &Arc<Self>, gap: Duration, mut pieces: VecDeque<(Name, u64)>) {
        while let Some(piece) = pieces.pop_front() {
            self.shared.segments.uncache(piece);
            if !gap.is_zero() && !self.shared.is_idle() {
                return self.spawn_after(gap, Pool::Checkpoint, move |it| it.uncache(gap, pieces));
            }
        }
    }
}

impl Published {
    /// Whether it leaves a checkpoint nothing to do, with the ledger at `version` and `saved_index`.
    pub(super) fn is_final(&self, version: u64, saved_index: u64) -> bool {
        version == self.version
            && saved_index <= self.manifest.vouched
            && self.manifest.unsynced.is_empty()
    }
}
