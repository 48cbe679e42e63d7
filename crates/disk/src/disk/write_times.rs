//! Stands in for inotify's reports of writes to the commit log, by the times that they leave.
//!
//! A write during the store's own leaves no new time, nor before Linux 6.13 does one in the same tick.

use std::collections::BTreeMap;
use std::os::fd::BorrowedFd;

use rustix::fs::{AtFlags, StatxFlags, statx};

use crate::names::Name;

/// Each look asks about this many segments, the newest that the store has opened.
pub(super) const MOST: usize = 8;

#[derive(Default)]
pub(super) struct WriteTimes(BTreeMap<Name, (i64, u32)>);

impl WriteTimes {
    /// Notes when `segment` was last written, and says whether that is news.
    pub fn note(&mut self, top: BorrowedFd<'_>, segment: Name) -> bool {
        let found = statx(top, segment.path(), AtFlags::empty(), StatxFlags::MTIME);
        let Ok(time) = found.map(|it| (it.stx_mtime.tv_sec, it.stx_mtime.tv_nsec)) else {
            return false;
        };
        let is_news = self.0.insert(segment, time).is_some_and(|known| known != time);
        if self.0.len() > MOST {
            self.0.pop_first();
        }
        is_news
    }

    /// The segments that have been written since they were noted.
    pub fn written(&mut self, top: BorrowedFd<'_>) -> Vec<Name> {
        let mut segments = Vec::from_iter(self.0.keys().copied());
        segments.retain(|&segment| self.note(top, segment));
        segments
    }
}
