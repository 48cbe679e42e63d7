//! Finds where the bytes of some shards lie, by picking keys at even steps.

use super::survey::op_bytes;
use super::{Forest, Tree};
use crate::format::entry::LoggedOp;
use crate::table::LastBlock;
use crate::{Result, Seq};

/// Keys that each stand for the same number of bytes.
pub struct Sample {
    /// A large one may be there many times.
    pub keys: Vec<Vec<u8>>,
    step: u64,
    /// The bytes before the next pick.
    gap: u64,
}

impl Sample {
    /// One that picks every `step`th byte.
    pub fn every(step: u64) -> Self {
        Self { keys: Vec::new(), step, gap: step / 2 }
    }

    /// Goes on through the tables and the log of `tree`. It may wait for the disk.
    pub fn add(&mut self, tree: &Tree, forest: &Forest) -> Result<()> {
        let (view, _turn) = tree.passing_view(forest)?;
        let mut last = LastBlock::default();
        for table in view.tables.key_tables() {
            for offset in self.picks(table.size) {
                let key = view.reader.sample_after(table, offset, &mut last)?.map(|it| it.0);
                self.keys.extend(key.filter(|key| table.span.contains(key)));
            }
        }
        let log = view.memtable.read().log.slice(0..=Seq::MAX);
        for logged in log.all_ops() {
            if let LoggedOp::Put { key, .. } = logged.op {
                let picks = self.picks(op_bytes(logged.op));
                self.keys.extend(picks.map(|_| key.to_vec()));
            }
        }
        Ok(())
    }

    /// The offsets to pick in the next `bytes`.
    fn picks(&mut self, bytes: u64) -> impl Iterator<Item = u64> + use<> {
        let (first, step) = (self.gap, self.step);
        let count = bytes.saturating_sub(first).div_ceil(step);
        self.gap = first + count * step - bytes;
        (0..count).map(move |at| first + at * step)
    }
}
