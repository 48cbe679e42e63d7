//! Removes the files that nothing needs any more.
//!
//! A checkpoint frees thousands at once, and a disk that discards their blocks keeps records
//! waiting meanwhile. So under load they are spread over the time until the next checkpoint.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::Garbage;
use crate::Result;
use crate::core::Core;
use crate::env::Pool;
use crate::space::Room;

/// What removing a file costs whatever its size, in bytes.
const FILE_COST: u64 = 256 << 10;
/// With this many waiting, the caller waits too, which holds checkpoints and so commits back.
const MOST_WAITING: usize = 1 << 15;
/// With fewer than this, they give way to a congested disk until their time is up.
const MOST_GIVING_WAY: usize = MOST_WAITING / 4;

/// No name here is ever used again, so a file may go at any time, or be left to the next open.
#[derive(Default)]
pub(super) struct Removals {
    files: VecDeque<Garbage>,
    /// Of all of `files`.
    cost: u64,
    deadline: Duration,
    /// A job is working through them.
    is_running: bool,
}

fn cost_of(file: &Garbage) -> u64 {
    file.size + FILE_COST
}

impl Removals {
    /// Removes the first file, and gives its cost. One that fails goes to the back.
    fn remove_next(&mut self, core: &Core) -> Result<u64> {
        let Some(mut file) = self.files.pop_front() else { return Ok(0) };
        let cost = cost_of(&file);
        let removed = core.files.remove(file.name);
        core.uncount(&mut file);
        if let Err(error) = removed {
            self.files.push_back(file);
            self.files.iter_mut().for_each(|file| core.uncount(file));
            return Err(error);
        }
        self.cost -= cost;
        Ok(cost)
    }
}

impl Core {
    /// Has `dead` removed within `spread`. With none, all that waits is gone when this returns.
    pub(super) fn remove(self: &Arc<Self>, mut dead: Vec<Garbage>, spread: Duration) -> Result<()> {
        let mut removals = self.checkpointer.removals.lock();
        let hurry = spread.is_zero() || removals.files.len() > MOST_WAITING;
        if !dead.is_empty() {
            removals.deadline = removals.deadline.max(self.now() + spread);
        }
        removals.cost += dead.iter().map(cost_of).sum::<u64>();
        dead.iter_mut().for_each(|file| self.count(file));
        removals.files.extend(dead);
        if hurry {
            while removals.remove_next(self)? > 0 {}
        } else if !removals.files.is_empty() && !std::mem::replace(&mut removals.is_running, true) {
            self.remove_after(Duration::ZERO);
        }
        Ok(())
    }

    /// Counts the files that have just left the catalog as room that is on its way back.
    pub fn count_retired(&self) {
        let mut ledger = self.ledger.lock();
        let newest = ledger.retired.iter_mut().rev();
        newest.take_while(|file| file.counted == Room::NONE).for_each(|file| self.count(file));
    }

    fn count(&self, file: &mut Garbage) {
        if file.counted == Room::NONE {
            file.counted = Room::file(file.size);
            self.space.add_dead(file.counted);
        }
    }

    /// Stops counting on a file's room: it is back, or nobody should wait for it.
    pub(super) fn uncount(&self, file: &mut Garbage) {
        self.space.remove_dead(std::mem::take(&mut file.counted));
    }

    fn remove_after(self: &Arc<Self>, pause: Duration) {
        self.spawn_after(pause, Pool::Checkpoint, |core| core.remove_next_share());
    }

    /// Removes a file, and comes back once that file's share of the time has passed.
    fn remove_next_share(self: &Arc<Self>) {
        let (mut removals, started) = (self.checkpointer.removals.lock(), self.now());
        if self.space.level().is_low() {
            removals.deadline = started;
        }
        let (time, all) = (removals.deadline.saturating_sub(started), removals.cost);
        match removals.remove_next(self) {
            Ok(0) => removals.is_running = false,
            Ok(cost) => {
                let until = started + time.mul_f64(cost as f64 / all as f64);
                let (now, can_wait) = (self.now(), removals.files.len() < MOST_GIVING_WAY);
                let given = if can_wait { self.congestion.left(now) } else { Duration::ZERO };
                self.remove_after(until.saturating_sub(now).max(given.min(time)));
            }
            Err(error) => {
                tracing::warn!(%error, "could not remove a dead file, and will try again");
                removals.is_running = false;
            }
        }
    }
}
