//! How many files the reads that are suspended on rings may keep open, though the cache of
//! descriptors has dropped them. A read that is refused one takes a thread, at several times the cost.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

/// They may have this share of the cache's descriptors on top of those.
const OVERDRAFT: u64 = 8;
const LEAST_OVERDRAFT: u64 = 16;

/// The first time that they want more, a cache of this size gives them half of its own for good, up
/// to about as many as a node's rings have reads. Such a store has far more files than it could keep.
const LEAST_LENDER: u64 = 256;
const MOST_LENT: u64 = 1536;

pub(super) struct Allowance {
    reads: AtomicU64,
    /// The cache's descriptors, until it has been asked to lend.
    lender: Mutex<Option<u64>>,
}

impl Allowance {
    pub fn beside(cached: u64) -> Self {
        let allowance = Self { reads: 0.into(), lender: None.into() };
        allowance.reset(cached, drop);
        allowance
    }

    /// Starts afresh with so many descriptors for the cache, which `resize` gives it.
    pub fn reset(&self, cached: u64, resize: impl FnOnce(u64)) {
        let mut lender = self.lender.lock();
        *lender = Some(cached).filter(|&it| it >= LEAST_LENDER);
        self.reads.store((cached / OVERDRAFT).max(LEAST_OVERDRAFT), Relaxed);
        resize(cached);
    }

    pub fn reads(&self) -> u64 {
        self.reads.load(Relaxed)
    }

    /// Whether a read may open a file beside so many `others`. It may `resize` the cache for that.
    pub fn admits(&self, others: u64, resize: impl FnOnce(u64)) -> bool {
        if others >= self.reads()
            && let Some(cached) = self.lender.lock().take()
        {
            let lent = (cached / 2).min(MOST_LENT);
            resize(cached - lent);
            self.reads.fetch_add(lent, Relaxed);
        }
        others < self.reads()
    }
}
