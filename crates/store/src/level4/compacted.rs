//! While a partition can log no order to compact, each copy is asked by a call. A replica then leaves
//! the empty file `compacted`, so that as a leader it lets no empty node replay the deleted values.

use crate::disk::Mode;
use crate::format::{Dir, Name};
use crate::shared::Part;
use crate::{Error, Result, Store};

impl Store {
    /// Has [`was_compacted`](Self::was_compacted) cover that file. It reads the disk.
    #[doc(hidden)]
    pub fn recall_compactions(&self) -> Result<()> {
        let has_mark = self.has_compaction_mark()?;
        self.core.debts.lock().has_unlogged |= has_mark;
        Ok(())
    }

    /// Runs a `compaction`, and leaves the file if that `has_work` which no order can have asked for.
    pub(crate) fn marking_unlogged(
        &self,
        has_work: bool,
        compaction: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        if !(has_work && self.is_replica() && self.levels().may_have_old_peers()) {
            return compaction();
        }
        self.core.debts.lock().has_unlogged = true;
        compaction()?;
        // Only now may a full disk have room for it.
        let core = self.core.enter().ok_or_else(Error::closed)?;
        if !self.has_compaction_mark()? {
            core.files.open(Name::Compacted, Mode::Create)?;
        }
        core.files.sync_dir(Dir::Top)
    }

    fn has_compaction_mark(&self) -> Result<bool> {
        Ok(self.core.files.list(Dir::Top)?.contains(&Name::Compacted))
    }
}
