//! Tells a disk that hangs from one that is slow.
//!
//! Whoever asks does the judging, since the store's own threads may all be stuck in the disk.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;

use super::DiskHealth;
use crate::disk::Files;

/// How long a verdict stands.
const STEP: Duration = Duration::from_millis(50);
/// A longer gap means that the process was not running, which says nothing of its disk.
const LONGEST_STEP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Hangs {
    verdict: AtomicCell<DiskHealth>,
    /// When that was reached, in microseconds.
    judged: AtomicU64,
    /// How long some read, and some write, have been under way.
    waits: Mutex<[Duration; 2]>,
}

impl Hangs {
    pub fn judge(&self, files: &Files, now: Duration) -> DiskHealth {
        let step = || now.saturating_sub(Duration::from_micros(self.judged.load(Relaxed)));
        if step() >= STEP
            && let Some(mut waits) = self.waits.try_lock()
        {
            let step = step().min(LONGEST_STEP);
            self.judged.fetch_max(now.as_micros() as u64, Relaxed);
            for (wait, calls) in waits.iter_mut().zip([&files.reads, &files.writes]) {
                *wait = if calls.have_returned() { Duration::ZERO } else { *wait + step };
            }
            self.verdict.store(match waits.map(|wait| wait >= DiskHealth::HUNG) {
                [true, _] => DiskHealth::HangsReads,
                [_, true] => DiskHealth::HangsWrites,
                _ => DiskHealth::Sound,
            });
        }
        self.verdict.load()
    }
}
