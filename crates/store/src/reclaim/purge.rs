//! Erasure: compaction, and then the end of all history up to now.
//!
//! A value lies in its shard's tables and logs, in its record's segment, and in any later segment
//! that was made by reusing that one. So a purge stops reuse, blanks the spares, and moves the log
//! on to one of them. All that is before that segment can then go.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::Reclaimer;
use crate::format::{Dir, purge_mark};
use crate::shared::Part;
use crate::{Compacted, Error, Result, ShardId, Store};

/// How long the log gets to leave its segment. Under load it fills one, and otherwise it pauses.
const ROLL_WAIT: Duration = Duration::from_secs(30);
/// How long readers get to let go of their pins. One that follows the node does so at once.
const PIN_WAIT: Duration = Duration::from_secs(2);
const ROLL_POLL: Duration = Duration::from_millis(2);
const PIN_POLL: Duration = Duration::from_millis(100);

/// While one exists, no expired segment is reused.
struct Purging<'a>(&'a Reclaimer);

impl<'a> Purging<'a> {
    fn begin(reclaimer: &'a Reclaimer) -> Self {
        reclaimer.retained.lock().purges += 1;
        Self(reclaimer)
    }
}

impl Drop for Purging<'_> {
    fn drop(&mut self) {
        self.0.retained.lock().purges -= 1;
    }
}

impl Store {
    /// Whether a [`purge`](Self::purge) is running. A reader that can should let go of its pin meanwhile.
    pub fn is_purging(&self) -> bool {
        self.core.reclaimer.retained.lock().purges > 0
    }

    /// As [`compact`](Self::compact), and then ends all shards' history, so that no file of this
    /// directory has what was deleted before the call. If `held_by` names anything, end that and
    /// purge again.
    ///
    /// Feeds that are behind get `too_old`, and so does the next backup's history. Backups that
    /// were made keep what they have.
    pub fn purge(&self, shard: Option<ShardId>) -> Result<Compacted> {
        let core = &self.core;
        let _purging = Purging::begin(&core.reclaimer);
        let compacted = self.compact(shard)?;
        self.forget_deleted_loads(shard)?;
        core.checkpointer.renew_pages();
        // No guard is held while this waits, since closing waits for them.
        let open = || core.reclaimer.enter().ok_or_else(Error::closed);
        let first_clean = open()?.blank_ahead()?;
        if !core.poll(ROLL_WAIT, ROLL_POLL, || open()?.reach_segment(first_clean))? {
            let why = "the commit log has neither paused nor filled its segment: purge again";
            return Err(Error::Unavailable(why.into()));
        }
        self.checkpoint()?;
        let generation = core.published().manifest.generation;
        core.reclaimer.end_own_pin_before(generation);
        let mut held_by = Vec::new();
        core.poll(PIN_WAIT, PIN_POLL, || {
            held_by = open()?.remove_before(first_clean, generation)?;
            Ok(held_by.is_empty())
        })?;
        let first_index = open()?.shared.first_index.load(Ordering::SeqCst);
        core.pipeline.state.lock().recent.purge(first_index);
        if held_by.is_empty() {
            let shared = &open()?.shared;
            purge_mark::write(&shared.files, (shared.env.random)())?;
        }
        Ok(Compacted { held_by, ..compacted })
    }
}

impl Reclaimer {
    /// Gives the first segment that has no bytes from before this call.
    fn blank_ahead(&self) -> Result<u64> {
        self.shared.segments.drop_reusable()?;
        self.blank_spares()?;
        let end = self.shared.writer.lock().last().end;
        Ok(end.segment + u64::from(end.offset > 0))
    }

    /// Whether the next checkpoint will need no segment before `number`.
    fn reach_segment(self: &Arc<Self>, number: u64) -> Result<bool> {
        let is_there = || self.shared.ledger.lock().catalog.position().end.segment >= number;
        if !is_there() {
            self.end_segment()?;
        }
        Ok(is_there())
    }

    /// Removes what neither manifest `generation` nor history from `segment` on needs. It names
    /// whatever keeps some of that.
    fn remove_before(self: &Arc<Self>, segment: u64, generation: u64) -> Result<Vec<String>> {
        let mut retained = self.retained.lock();
        retained.purged_below = retained.purged_below.max(segment);
        drop(retained);
        // Counted first, so that the files of any pin that is not counted are removed below.
        let pins = self.retained.lock().manifests.range(..generation).count();
        self.try_reclaim(true)?;
        let files = &self.shared.files;
        [Dir::Commits, Dir::Logs, Dir::Tables].into_iter().try_for_each(|it| files.sync_dir(it))?;

        let segments = self.shared.segments.within(0..segment).len();
        let staged = files.list(Dir::Staging)?.len();
        let holders = [
            (pins, "readers: pinned snapshots, such as a dump's or a backup's, until they finish"),
            (segments, "history: segments of the commit log that are still in use"),
            (staged, "staging: files of an unfinished fetch, in the directory `staging`"),
        ];
        let held = holders.into_iter().filter(|&(count, _)| count > 0);
        Ok(held.map(|(count, what)| format!("{what} ({count})")).collect())
    }
}
