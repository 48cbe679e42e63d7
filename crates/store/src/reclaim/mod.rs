//! Gives back the space that nothing needs: old manifests, expired history and replaced files.

mod followers;
mod history;
mod last_returned;
mod moves;
mod purge;
mod relocation;
mod removals;
mod retained;
mod stretches;

use std::sync::atomic::Ordering;
use std::sync::{Arc, Once};
use std::time::Duration;

use parking_lot::Mutex;

pub(crate) use relocation::Relocations;
pub(crate) use retained::Retained;

use self::removals::Removals;
use self::stretches::Stretches;
use crate::disk::STEP_BYTES;
use crate::env::Pool;
use crate::format::Name;
use crate::format::manifest::Manifest;
use crate::format::record::Place;
use crate::garbage::Garbage;
use crate::governor::{Backlog, Retry};
use crate::shared::{Part, Published, Shared};
use crate::{Result, Seq};

/// Giving a log's booked space back may wait for the disk, and a checkpoint for the run that does
/// it. So more logs than this are left to jobs of their own, of which there are this many.
const FEW_BOOKINGS: usize = 64;
const CANCELLERS: usize = 16;

pub(crate) struct Reclaimer {
    shared: Arc<Shared>,
    /// Locked before any of the others.
    retained: Mutex<Retained>,
    removals: Mutex<Removals>,
    relocations: Mutex<Relocations>,
    stretches: Mutex<Stretches>,
    schedule: Mutex<Schedule>,
    movers: Mutex<moves::Movers>,
    followers: Mutex<followers::Followers>,
    /// For the warning that history is shorter than its stated age.
    cut_short: Once,
}

#[derive(Default)]
struct Schedule {
    retry: Retry,
    last_roll: Duration,
    /// How many jobs are giving booked space back.
    cancellers: usize,
}

impl Part for Reclaimer {
    fn shared(&self) -> &Shared {
        &self.shared
    }
}

impl Reclaimer {
    pub fn new(shared: Arc<Shared>, retained: Retained, relocations: Relocations) -> Arc<Self> {
        let (retained, relocations) = (Mutex::new(retained), Mutex::new(relocations));
        let schedule = Mutex::new(Schedule { last_roll: shared.now(), ..Schedule::default() });
        let (removals, stretches, movers, followers) = Default::default();
        Arc::new(Self {
            shared,
            retained,
            removals,
            relocations,
            stretches,
            schedule,
            movers,
            followers,
            cut_short: Once::new(),
        })
    }

    /// Hears of a manifest before it is written, since a publish that fails may still take effect.
    pub fn add_manifest(&self, manifest: &Manifest) {
        self.retained.lock().add_manifest(manifest);
    }

    /// Puts a durable manifest in force, which names none of `retired`.
    pub fn publish(&self, published: Published, retired: Vec<Garbage>) {
        let synced = published.manifest.synced();
        // Held to the end, so that no segment expires while a tree still points into it.
        let mut retained = self.retained.lock();
        retained.published(&published.manifest, retired);
        *self.shared.published.lock() = Arc::new(published);
        self.relocations.lock().advance(&self.shared, &synced);
    }

    /// Whether a run that failed has waited long enough, if the last one did.
    pub fn may_run(&self, now: Duration) -> bool {
        Some(now) >= self.schedule.lock().retry.due
    }

    /// Has the spare segments made, now that the log has moved on from the one that ends at `end`.
    pub fn prepare_segments(self: &Arc<Self>, end: Place) {
        let now = self.shared.now();
        let took = now.saturating_sub(std::mem::replace(&mut self.schedule.lock().last_roll, now));
        let rate = (end.offset as f64 / took.as_secs_f64().max(0.001)) as u64;
        self.spawn(Pool::Checkpoint, move |this| {
            // The segment in use lasts about this long, and then a record needs the new one. So
            // the zeros are unpaced by a third of that time, and the rest is left a hole at two thirds.
            let in_use = this.shared.segments.name(end.segment + 1).map_or(0, Name::segment_size);
            let (life, pacer) =
                (in_use as f64 / rate.max(1) as f64, this.shared.pacer(Backlog::Replay));
            let has_time = || {
                let thirds = 3.0 * (this.shared.now() - now).as_secs_f64() / life.max(0.001);
                pacer.lag.set(thirds.min(1.0));
                pacer.step(STEP_BYTES);
                thirds < 2.0
            };
            // Without it, the record that needs the segment makes a plain one.
            if !this.shared.space.look().is_short()
                && let Err(error) = this.shared.segments.prepare(end.segment + 1, rate, has_time)
            {
                tracing::warn!(%error, "could not prepare the next commit-log segment");
            }
            // The oldest segment may expire now, and be the next spare.
            if !this.retained.is_locked() {
                this.run(false);
            }
        });
    }

    /// Gives back booked space for as long as the store is idle. A low disk gets all of it, or it
    /// would be low again a moment later.
    fn cancel_bookings(self: &Arc<Self>) {
        let was_low = self.shared.space.look().is_low();
        if was_low || self.shared.logs.bookings() <= FEW_BOOKINGS {
            return self.cancel_while_due(was_low);
        } else if !self.shared.is_idle() {
            return;
        }
        let running = std::mem::replace(&mut self.schedule.lock().cancellers, CANCELLERS);
        for _ in running..CANCELLERS {
            self.spawn(Pool::Checkpoint, |this| {
                this.cancel_while_due(false);
                this.schedule.lock().cancellers -= 1;
            });
        }
    }

    fn cancel_while_due(&self, was_low: bool) {
        let is_due = || (was_low || self.shared.is_idle()) && !self.shared.is_closing();
        while is_due() && self.shared.logs.cancel_a_booking() {}
    }

    /// The files that this frees go soon, or at once in a `hurry` or on a low disk.
    pub fn run(self: &Arc<Self>, hurry: bool) {
        // First, since it may leave the disk no longer full, and so save the history and the pins.
        self.cancel_bookings();
        let result = self.try_reclaim(hurry);
        self.retained.lock().garbage.iter_mut().for_each(|held| held.uncount(&self.shared.space));
        self.schedule.lock().retry.ended(result.is_ok(), self.shared.now());
        if let Err(error) = result {
            tracing::warn!(%error, "could not reclaim space, and will try again");
        }
    }

    fn try_reclaim(self: &Arc<Self>, hurry: bool) -> Result<()> {
        let mut retained = self.retained.lock();
        let total = self.shared.files.space()?.total;
        let pin_cap = self.shared.options.pin_cap.unwrap_or(total / 10);
        let (history_cap, pin_cap, hurry) = match self.shared.space.is_full() {
            true => (0, pin_cap.min(self.shared.space.level().affordable_pins()), true),
            false => (
                self.shared
                    .space
                    .level()
                    .affordable_history(self.shared.options.history_bytes(total)),
                pin_cap,
                hurry || self.shared.space.level().is_low(),
            ),
        };
        if let Some(age) = self.shared.options.history_age() {
            retained.own_pin.outlive_history(self.shared.seq_older_than(age));
        }
        let for_moves = if history_cap > 0 {
            self.shared.space.level().affordable_history(total / 10)
        } else {
            0
        };
        let mut force = false;
        loop {
            let is_bare = self.review_own_pin(&mut retained);
            let manifest_bytes = retained.remove_manifests(&self.shared.files, force, is_bare)?;
            let mut held = self.expire_history(&mut retained, history_cap, for_moves)?;
            let first_index = self.shared.first_index.load(Ordering::SeqCst);
            let mut dead = retained.take_dead(&self.shared.files, first_index)?;
            let strays = self.shared.forest.take_strays();
            dead.extend(strays.into_iter().map(|table| Garbage::new(table, 0, 0)));
            dead.iter().for_each(|file| self.stretches.lock().forget(file.name));
            self.remove(dead, hurry)?;
            let own = retained.own_pin.held();
            let old = retained.manifests.range(..retained.current);
            held.pins = old.filter(|&(&generation, _)| Some(generation) != own).count();
            let pinned = retained.garbage.iter().filter(|file| retained.is_pinned(file));
            // Only what the end of the pins would free.
            let beyond_history =
                |file: &Garbage| file.size - self.stretches.lock().needed_bytes(file, first_index);
            held.pinned_bytes += manifest_bytes
                + pinned.filter(|file| !file.is_guess).map(beyond_history).sum::<u64>();
            self.shared.counters.hold(held);
            if own.is_some() {
                let is_large = held.pinned_bytes > history_cap;
                if is_large && retained.own_pin.outlive_history(Seq::MAX) {
                    continue;
                }
                // It ends long before it could cost a reader its pin.
                if held.pinned_bytes > pin_cap / 2
                    || (is_large && self.shared.space.level().is_low())
                {
                    retained.own_pin.end();
                    continue;
                }
            }
            force = held.pins > 0 && held.pinned_bytes > pin_cap;
            if !force {
                if retained.own_pin.ended().is_some_and(|it| retained.manifests.contains_key(&it)) {
                    // A reader has it still. A manifest that no longer names it keeps new ones out.
                    let (in_force, mut ledger) =
                        (self.shared.published(), self.shared.ledger.lock());
                    ledger.version = ledger.version.max(in_force.version + 1);
                }
                let is_free =
                    Vec::from_iter(retained.garbage.iter().map(|it| !retained.is_pinned(it)));
                let files = retained.garbage.iter_mut().zip(is_free);
                return self.trim_logs(
                    files.filter_map(|(file, is_free)| is_free.then_some(file)).collect(),
                );
            }
        }
    }
}
