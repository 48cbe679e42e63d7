//! Asks Linux how its cache of files stands.

#![expect(clippy::disallowed_methods, reason = "these are the kernel's own files")]

use std::fs;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The kernel prints all its counters for each look, so an answer is kept this long.
const KEPT: Duration = Duration::from_millis(100);

/// The kernel's cache of files, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct PageCache {
    /// How much of it the kernel has looked at for memory to take, since it started.
    pub scanned: u64,
    /// How much of it has yet to be written.
    pub dirty: u64,
    /// With this much dirty, the kernel starts to write it all.
    pub most_dirty: u64,
}

impl PageCache {
    pub(super) fn now() -> Option<Self> {
        static LAST: Mutex<Option<(Instant, Option<PageCache>)>> = Mutex::new(None);
        let mut last = LAST.lock();
        last.take_if(|(at, _)| at.elapsed() > KEPT);
        last.get_or_insert_with(|| (Instant::now(), Self::look())).1
    }

    fn look() -> Option<Self> {
        let counters = fs::read_to_string("/proc/vmstat").ok()?;
        let bytes = |name| {
            let pages = counters.lines().find_map(|line| line.strip_prefix(name))?;
            Some(pages.parse::<u64>().ok()? * rustix::param::page_size() as u64)
        };
        // A control group has a threshold of its own, which it does not show. By default that is a
        // tenth of what its processes leave of its limit.
        let in_group = crate::env::unified_group_limit().map_or(u64::MAX, |limit| limit / 20);
        Some(Self {
            scanned: bytes("pgscan_file ")?,
            dirty: bytes("nr_dirty ")?,
            most_dirty: bytes("nr_dirty_background_threshold ")?.min(in_group),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_says_how_much_may_be_dirty() {
        assert!(PageCache::now().is_some_and(|cache| cache.most_dirty > 0));
    }
}
