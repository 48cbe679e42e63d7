//! Erasure: compaction, and then the end of all history up to now.
//!
//! A value lies in its shard's tables and logs, in its record's segment, and in any later segment
//! that was made by reusing that one. So a purge stops reuse, blanks the spares, and moves the log
//! on to one of them. All that is before that segment can then go.

use std::sync::Arc;

use super::Reclaimer;
use crate::format::Dir;
use crate::{Result, Seq};

/// While one exists, no expired segment is reused.
pub(crate) struct Purging<'a>(&'a Reclaimer);

impl Drop for Purging<'_> {
    fn drop(&mut self) {
        self.0.retained.lock().purges -= 1;
    }
}

impl Reclaimer {
    pub fn begin_purge(&self) -> Purging<'_> {
        self.retained.lock().purges += 1;
        Purging(self)
    }

    pub fn is_purging(&self) -> bool {
        self.retained.lock().purges > 0
    }

    /// Gives the first segment that has no bytes from before this call.
    pub fn blank_ahead(&self) -> Result<u64> {
        self.shared.segments.drop_reusable()?;
        self.blank_spares()?;
        let end = self.shared.writer.lock().last().end;
        Ok(end.segment + u64::from(end.offset > 0))
    }

    /// Whether the next checkpoint will need no segment before `number`.
    pub fn reach_segment(self: &Arc<Self>, number: u64) -> Result<bool> {
        let is_there = || self.shared.ledger.lock().catalog.position().end.segment >= number;
        if !is_there() {
            self.end_segment()?;
        }
        Ok(is_there())
    }

    /// Removes what neither manifest `generation` nor history from `segment` on needs. It names
    /// whatever keeps some of that.
    pub fn remove_before(self: &Arc<Self>, segment: u64, generation: u64) -> Result<Vec<String>> {
        let mut retained = self.retained.lock();
        retained.purged_below = retained.purged_below.max(segment);
        drop(retained);
        // Counted first, so that the files of any pin that is not counted are removed below.
        let pins = self.retained.lock().manifests.range(..generation).count();
        self.try_reclaim(true)?;
        let files = &self.shared.files;
        [Dir::Commits, Dir::Logs, Dir::Tables].into_iter().try_for_each(|it| files.sync_dir(it))?;

        self.holders(pins, self.shared.segments.within(0..segment).len())
    }

    /// Has the next checkpoint write a manifest, so that all present readers have an earlier one.
    pub fn renew_manifest(&self) {
        self.shared.ledger.lock().version += 1;
    }

    /// What would keep something from a purge that began with manifest `generation`. It ends no history.
    pub fn obstacles(self: &Arc<Self>, generation: u64) -> Result<Vec<String>> {
        self.try_reclaim(false)?;
        let retained = self.retained.lock();
        let earlier = retained.manifests.range(..generation);
        let pins = earlier.filter(|it| Some(*it.0) != retained.own_pin.held()).count();
        drop(retained);
        self.holders(pins, usize::from(self.read_by_movers() < Seq::MAX))
    }

    fn holders(&self, pins: usize, segments: usize) -> Result<Vec<String>> {
        let staged = self.shared.files.list(Dir::Staging)?.len();
        let holders = [
            (pins, "readers: pinned snapshots, such as a dump's or a backup's, until they finish"),
            (segments, "history: segments of the commit log that are still in use"),
            (staged, "staging: files of an unfinished fetch, in the directory `staging`"),
        ];
        let held = holders.into_iter().filter(|&(count, _)| count > 0);
        Ok(held.map(|(count, what)| format!("{what} ({count})")).collect())
    }
}
