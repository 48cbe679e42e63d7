//! One checkpoint, from the first sync of a shard's log to the manifest being in force.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::mend::{Mender, Progress};
use super::{Checkpointer, Done};
use crate::Result;
use crate::catalog::Catalog;
use crate::env::Pool;
use crate::format::manifest::Manifest;
use crate::format::{Dir, Name};
use crate::reclaim::Garbage;
use crate::shared::Published;

/// Shard logs are stepped in groups, and a record's sync may queue behind a whole one. So groups
/// are as small as they can be if one starts this often.
const GROUP_GAP: Duration = Duration::from_millis(4);
/// The smallest group once the disk has proved too slow for that.
const OVERDUE_GROUP: usize = 8;
/// The group when commits have stopped, or the checkpoint is in someone's way.
const HURRIED_GROUP: usize = 64;
/// A checkpoint of a few logs gains nothing by taking all its time.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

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
    mender: Arc<Mender>,
    /// The logs that are not yet durable. Those at the end are next.
    unsynced: Vec<Progress>,
    /// The steps that were counted, and those taken. Logs grow meanwhile, so these may be more.
    steps: u64,
    taken: u64,
    started: Duration,
    /// The time to spread the syncs over; zero to hurry.
    spread: Duration,
}

impl Run {
    /// Checkpoints all that has been returned, and then answers `requests`.
    pub fn start(
        checkpointer: Arc<Checkpointer>,
        closed: bool,
        requests: Vec<Done>,
        spread: Duration,
    ) {
        let shared = checkpointer.shared.clone();
        let base = shared.published();
        let mut ledger = shared.ledger.lock();
        ledger.catalog.age(&*shared.env.clock);
        let catalog = ledger.catalog.clone();
        let (vouched, version, log_bytes) =
            (ledger.saved().index, ledger.version, ledger.log_bytes);
        let retired = std::mem::take(&mut ledger.retired);
        ledger.retired_bytes = 0;
        drop(ledger);

        let mender = Arc::new(Mender::new(shared.clone(), &base.catalog, &catalog));
        let run = Self {
            started: shared.now(),
            checkpointer,
            base,
            catalog,
            vouched,
            closed,
            version,
            log_bytes,
            retired,
            requests,
            unsynced: mender.starts(),
            steps: mender.steps(),
            taken: 0,
            mender,
            spread,
        };
        run.sync_group();
    }

    /// Takes a group of logs one step on, and then pauses, so that the disk has room for records.
    fn sync_group(mut self) {
        let shared = self.checkpointer.shared.clone();
        let hurry = self.must_hurry();
        let size = if hurry { HURRIED_GROUP } else { self.paced_group() };
        let group = self.unsynced.split_off(self.unsynced.len().saturating_sub(size));
        if group.is_empty() {
            let result = self.publish();
            return self.end(result);
        }
        self.taken += group.len() as u64;
        let share = if hurry { 0.0 } else { (self.taken as f64 / self.steps as f64).min(1.0) };
        let (mender, until) = (self.mender.clone(), self.started + self.spread.mul_f64(share));
        let (count, work) = (group.len(), move |at| mender.step(group[at]));
        shared.env.fan_out(Pool::Checkpoint, shared.sync_width, count, work, move |results| {
            match results.into_iter().collect::<Result<Vec<_>>>() {
                Ok(stepped) => self.unsynced.extend(stepped.into_iter().flatten()),
                Err(error) => return self.end(Err(error)),
            }
            let shared = self.checkpointer.shared.clone();
            let pause = until.saturating_sub(shared.now()).min(LONGEST_PAUSE);
            let pause = if hurry {
                pause
            } else {
                pause.max(shared.governor.congestion.left(shared.now()))
            };
            shared.env.spawn_after(pause, Pool::Checkpoint, move || self.sync_group());
        });
    }

    fn must_hurry(&self) -> bool {
        let shared = &self.checkpointer.shared;
        let is_late = shared.replay_bytes() > 2 * shared.checkpoint_bytes()
            || shared.needs_checkpoint_for_room();
        let is_awaited = !self.checkpointer.schedule.lock().requests.is_empty();
        self.spread.is_zero() || is_late || is_awaited || shared.is_idle() || shared.is_closing()
    }

    fn paced_group(&self) -> usize {
        let size = (self.steps as f64 * GROUP_GAP.div_duration_f64(self.spread)).ceil() as usize;
        let is_overdue = self.checkpointer.shared.now() > self.started + self.spread;
        size.max(if is_overdue { OVERDUE_GROUP } else { 1 })
    }

    fn publish(&self) -> Result<Option<Manifest>> {
        let (shared, base) = (&self.checkpointer.shared, &self.base);
        let unchanged = self.version == base.version && self.vouched <= base.manifest.vouched;
        if unchanged && (base.manifest.closed || !self.closed) {
            return Ok(None);
        }
        shared.logs.sync_cuts()?;
        let (mut new_logs, mut new_tables) = (false, false);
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

        // A publish that fails may still take effect, so its number is never used again.
        let mut schedule = self.checkpointer.schedule.lock();
        let generation = schedule.next_generation;
        schedule.next_generation += 1;
        drop(schedule);
        let (mut manifest, pages) =
            Manifest::of(&self.catalog, generation, Some((&base.manifest, &base.catalog)));
        manifest.closed = self.closed;
        manifest.vouched = self.vouched.max(base.manifest.vouched);
        manifest.next_table = shared.next_table.load(Ordering::SeqCst);
        self.checkpointer.reclaimer.add_manifest(&manifest);
        manifest.publish(&shared.files, &pages)?;
        Ok(Some(manifest))
    }

    fn end(mut self, result: Result<Option<Manifest>>) {
        let (checkpointer, spread) = (self.checkpointer.clone(), self.spread);
        let (shared, reclaimer) = (&checkpointer.shared, &checkpointer.reclaimer);
        let failure = match result {
            Ok(None) => None,
            Ok(Some(manifest)) => {
                let Run { catalog, version, log_bytes, retired, .. } = self;
                let published = Published { manifest, catalog, version, log_bytes };
                checkpointer.put_in_force(published, &self.base, retired);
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
        reclaimer.run(spread);
        let mut schedule = checkpointer.schedule.lock();
        schedule.running = false;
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
    /// Moves on from `base` to a manifest that is now durable.
    fn put_in_force(&self, published: Published, base: &Published, retired: Vec<Garbage>) {
        let position = *published.catalog.position();
        self.shared.counters.checkpointed();
        self.shared.space.keep_for_checkpoint(published.manifest.page_bytes());
        // A flushed log keeps its handle until now, since the checkpoint before this one may have
        // had to sync it, and through a new handle that would mean writing it again.
        for file in &retired {
            if let Name::Log { shard, first_seq } = file.name {
                self.shared.logs.retire(shard, first_seq);
            }
        }
        self.shared.segments.uncache(base.catalog.position().end.segment..position.end.segment);
        self.reclaimer.publish(published, retired);
        self.shared.space.mend_reserve();
    }
}
