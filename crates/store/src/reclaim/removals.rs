//! Removes the files that nothing needs any more.
//!
//! A checkpoint frees thousands at once, and a disk that discards their blocks keeps records
//! waiting meanwhile. So under load they are spread over the time until the next checkpoint.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::{Garbage, Reclaimer};
use crate::Result;
use crate::env::Pool;
use crate::shared::{Part, Shared};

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
    fn remove_next(&mut self, shared: &Shared) -> Result<u64> {
        let Some(mut file) = self.files.pop_front() else { return Ok(0) };
        let cost = cost_of(&file);
        let removed = shared.files.remove(file.name);
        file.uncount(&shared.space);
        if let Err(error) = removed {
            self.files.push_back(file);
            self.files.iter_mut().for_each(|file| file.uncount(&shared.space));
            return Err(error);
        }
        self.cost -= cost;
        Ok(cost)
    }
}

impl Reclaimer {
    /// Has `dead` removed within `spread`. With none, all that waits is gone when this returns.
    pub(super) fn remove(self: &Arc<Self>, mut dead: Vec<Garbage>, spread: Duration) -> Result<()> {
        let mut removals = self.removals.lock();
        let hurry = spread.is_zero() || removals.files.len() > MOST_WAITING;
        if !dead.is_empty() {
            removals.deadline = removals.deadline.max(self.shared.now() + spread);
        }
        removals.cost += dead.iter().map(cost_of).sum::<u64>();
        dead.iter_mut().for_each(|file| _ = file.count(&self.shared.space));
        removals.files.extend(dead);
        if hurry {
            while removals.remove_next(&self.shared)? > 0 {}
        } else if !removals.files.is_empty() && !std::mem::replace(&mut removals.is_running, true) {
            self.remove_after(Duration::ZERO);
        }
        Ok(())
    }

    fn remove_after(self: &Arc<Self>, pause: Duration) {
        self.spawn_after(pause, Pool::Checkpoint, |this| this.remove_next_share());
    }

    /// Removes a file, and comes back once that file's share of the time has passed.
    fn remove_next_share(self: &Arc<Self>) {
        let (mut removals, started) = (self.removals.lock(), self.shared.now());
        if self.shared.space.level().is_low() {
            removals.deadline = started;
        }
        let (time, all) = (removals.deadline.saturating_sub(started), removals.cost);
        match removals.remove_next(&self.shared) {
            Ok(0) => removals.is_running = false,
            Ok(cost) => {
                let until = started + time.mul_f64(cost as f64 / all as f64);
                let (now, can_wait) = (self.shared.now(), removals.files.len() < MOST_GIVING_WAY);
                let given = if can_wait {
                    self.shared.governor.congestion.left(now)
                } else {
                    Duration::ZERO
                };
                self.remove_after(until.saturating_sub(now).max(given.min(time)));
            }
            Err(error) => {
                tracing::warn!(%error, "could not remove a dead file, and will try again");
                removals.is_running = false;
            }
        }
    }
}
