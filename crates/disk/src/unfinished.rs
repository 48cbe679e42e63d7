//! Lets the next open know that some bytes may be gone only from the page cache.
//!
//! A killed writer can leave a store that looks clean and is not so on the disk. So the length of the
//! `watermark` file, which is all hole, says what is unfinished. This needs no space and no sync: only
//! a power loss can lose it, and then the cache is gone too.

use crate::Result;
use crate::disk::{Files, Mode};

/// One bit of that length.
#[derive(Clone, Copy)]
pub enum Unfinished {
    /// The blanking of the end of the commit log.
    Voiding = 1,
    /// The cutting back or removal of shards' logs.
    Cuts = 2,
}

impl Files {
    /// Runs `void`, which must durably blank all that any unfinished voiding touched.
    pub fn voiding(&self, void: impl FnOnce() -> Result<()>) -> Result<()> {
        self.note(Unfinished::Voiding, true)?;
        void()?;
        self.note(Unfinished::Voiding, false)
    }

    /// Says that `work` has begun, or that all of it is durable.
    pub fn note(&self, work: Unfinished, is_unfinished: bool) -> Result<()> {
        let _turn = self.noting.lock();
        let old = self.size(self.watermark())?.unwrap_or(0);
        let new = if is_unfinished { old | work as u64 } else { old & !(work as u64) };
        if new == old { Ok(()) } else { self.open(self.watermark(), Mode::Create)?.set_size(new) }
    }

    /// Whether the directory is marked as being in the middle of `work`.
    pub fn is_unfinished(&self, work: Unfinished) -> Result<bool> {
        Ok(self.size(self.watermark())?.unwrap_or(0) & work as u64 != 0)
    }
}
