//! Lets the next open know that the end of the commit log may be blank only in the page cache.
//!
//! After a crash, an open blanks the tail whatever it looks like. But a writer that opens a cleanly
//! closed store, writes a record and fails to void it leaves a store that still looks clean. So the
//! `watermark` file is one byte long, all hole, from before a voiding until that is durable. This
//! needs no space and no sync: only a power loss can lose it, and then the cache is gone too.

use crate::Result;
use crate::disk::{Files, Mode};
use crate::format::Name;

impl Files {
    /// Runs `void`, which must durably blank all that any unfinished voiding touched.
    pub(crate) fn voiding(&self, void: impl FnOnce() -> Result<()>) -> Result<()> {
        let mark = self.open(Name::Watermark, Mode::Create)?;
        mark.set_size(1)?;
        void()?;
        mark.set_size(0)
    }

    /// Whether a voiding was begun, and is not known to be durable.
    pub(crate) fn is_voiding(&self) -> Result<bool> {
        Ok(self.size(Name::Watermark)? > Some(0))
    }
}
