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
use crate::disk::Files;
use crate::env::Pool;

/// What removing a file costs whatever its size, in bytes.
const FILE_COST: u64 = 256 << 10;
/// A shorter pause is not worth a timer.
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);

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

impl Removals {
    /// Removes the first file, and gives its cost. One that fails goes to the back.
    fn remove_next(&mut self, files: &Files) -> Result<u64> {
        let Some(file) = self.files.pop_front() else { return Ok(0) };
        let cost = file.size + FILE_COST;
        match files.remove(file.name) {
            Ok(()) => self.cost -= cost,
            Err(error) => {
                self.files.push_back(file);
                return Err(error);
            }
        }
        Ok(cost)
    }

    /// Removes some files, and gives how long to pause before the next; `None` if none is left.
    fn step(&mut self, files: &Files, now: Duration) -> Result<Option<Duration>> {
        let for_each_byte = self.deadline.saturating_sub(now).as_secs_f64() / self.cost as f64;
        let mut pause = Duration::ZERO;
        while !self.files.is_empty() && pause < SHORTEST_PAUSE {
            pause += Duration::from_secs_f64(self.remove_next(files)? as f64 * for_each_byte);
        }
        Ok((!self.files.is_empty()).then_some(pause))
    }
}

impl Core {
    /// Has `dead` removed within `spread`. With none, all that waits is gone when this returns.
    pub(super) fn remove(self: &Arc<Self>, dead: Vec<Garbage>, spread: Duration) -> Result<()> {
        let mut removals = self.checkpointer.removals.lock();
        if !dead.is_empty() {
            removals.deadline = removals.deadline.max(self.now() + spread);
        }
        removals.cost += dead.iter().map(|file| file.size + FILE_COST).sum::<u64>();
        removals.files.extend(dead);
        if spread.is_zero() {
            while removals.remove_next(&self.files)? > 0 {}
        } else if !removals.files.is_empty() && !std::mem::replace(&mut removals.is_running, true) {
            self.remove_after(Duration::ZERO);
        }
        Ok(())
    }

    fn remove_after(self: &Arc<Self>, pause: Duration) {
        self.spawn_after(pause, Pool::Checkpoint, |core| {
            let (mut removals, started) = (core.checkpointer.removals.lock(), core.now());
            let pause = removals.step(&core.files, started).unwrap_or_else(|error| {
                tracing::warn!(%error, "could not remove a dead file, and will try again");
                None
            });
            match pause {
                Some(pause) => core.remove_after((started + pause).saturating_sub(core.now())),
                None => removals.is_running = false,
            }
        });
    }
}
