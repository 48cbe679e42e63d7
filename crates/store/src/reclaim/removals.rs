//! Removes the files that nothing needs any more.
//!
//! A checkpoint frees thousands at once, and a disk that discards their blocks keeps records
//! waiting meanwhile. So under load they go one at a time, within the background budget. A log
//! that never reached the disk has no blocks, and goes first, before the kernel gives it some.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::{Garbage, Reclaimer};
use crate::Result;
use crate::env::Pool;
use crate::governor::{Backlog, lag_to_finish, ramp};
use crate::shared::{Part, Shared};

/// How long a dead file should wait at most.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// Files that have time in hand take up to this much of it each.
const LONGEST_GAP: Duration = Duration::from_millis(10);
/// The gap after a file that has no blocks.
const SHORTEST_GAP: Duration = Duration::from_micros(500);
/// With this many waiting, the caller waits too, which holds checkpoints and so commits back.
const MOST_WAITING: usize = 1 << 15;

/// No name here is ever used again, so a file may go at any time, or be left to the next open.
#[derive(Default)]
pub(super) struct Removals {
    /// Each with its deadline.
    files: VecDeque<(Duration, Garbage)>,
    /// A job is working through them.
    is_running: bool,
}

impl Removals {
    /// Removes the first file, and says whether there was one. One that fails goes to the back.
    fn remove_next(&mut self, shared: &Shared) -> Result<bool> {
        let Some((deadline, mut file)) = self.files.pop_front() else { return Ok(false) };
        let removed = shared.files.remove(file.name);
        file.uncount(&shared.space);
        if removed.is_err() {
            self.files.push_back((deadline, file));
            self.files.iter_mut().for_each(|(_, file)| file.uncount(&shared.space));
        }
        removed.map(|()| true)
    }
}

impl Reclaimer {
    /// Has `dead` removed soon. In a `hurry`, all that waits is gone when this returns.
    pub(super) fn remove(self: &Arc<Self>, dead: Vec<Garbage>, hurry: bool) -> Result<()> {
        let (mut removals, deadline) = (self.removals.lock(), self.shared.now() + LONGEST_WAIT);
        let hurry = hurry || removals.files.len() > MOST_WAITING;
        for mut file in dead {
            file.count(&self.shared.space);
            match file.is_only_cached {
                true => removals.files.push_front((deadline, file)),
                false => removals.files.push_back((deadline, file)),
            }
        }
        if hurry {
            while removals.remove_next(&self.shared)? {}
        } else if !removals.files.is_empty() && !std::mem::replace(&mut removals.is_running, true) {
            self.remove_after(Duration::ZERO);
        }
        Ok(())
    }

    /// Removes a file after `rest`, and then the next.
    fn remove_after(self: &Arc<Self>, rest: Duration) {
        self.spawn_after(rest, Pool::Checkpoint, |this| {
            let (mut removals, pacer) = (this.removals.lock(), this.shared.pacer(Backlog::Space));
            let next = removals.files.front().map(|(due, file)| (*due, file.is_only_cached));
            let (deadline, is_only_cached) = next.unwrap_or_default();
            let left = deadline.saturating_sub(this.shared.now());
            let crowding = ramp(removals.files.len() as u64, 0..MOST_WAITING as u64 / 2);
            pacer.lag.set(lag_to_finish(removals.files.len(), left).max(crowding));
            let gap = match this.shared.space.level().is_low() {
                true => Duration::ZERO,
                false => (left / removals.files.len().max(1) as u32).min(LONGEST_GAP),
            };
            match removals.remove_next(&this.shared) {
                Ok(true) if is_only_cached => return this.remove_after(SHORTEST_GAP),
                Ok(true) => return this.remove_after(pacer.end_slice(1).max(gap)),
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, "could not remove a dead file, and will try again")
                }
            }
            removals.is_running = false;
        });
    }
}
