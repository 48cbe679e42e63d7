//! Copies a partition's counters into one block, if they lie scattered among messages.
//!
//! A store cannot know which keys will be written again, so a *counter* is any small key and value
//! with no id. Side by side, all of a shard's fit in a few cached blocks, and an `add` needs no disk.
//! They stay in the data blocks too, so scans and merges know nothing of the copies.

use super::Record;
use super::block::Builder;

const LARGEST_VALUE: usize = 32;

/// The copies must stand in for this many data blocks, and for this many times their own size.
const LEAST_BLOCKS: usize = 4;
const LEAST_GAIN: usize = 12;

/// A partition should end once they have this size. At twice that, no more are taken.
const FULL: usize = 16 << 10;

/// Those of the partition that is being written.
#[derive(Default)]
pub(super) struct Counters {
    copies: Builder,
    /// The finished data blocks that have any, and their bytes.
    blocks: usize,
    block_bytes: usize,
    is_in_block: bool,
}

impl Counters {
    /// Takes a key that has no id.
    pub fn add(&mut self, key: &[u8], record: Record<'_>) {
        if record.value.is_none_or(|it| it.len() <= LARGEST_VALUE) && self.copies.size() < 2 * FULL
        {
            self.copies.add(key, |out| record.encode(out));
            self.is_in_block = true;
        }
    }

    /// Hears that a data block of so many `bytes` has ended.
    pub fn end_block(&mut self, bytes: usize) {
        if std::mem::take(&mut self.is_in_block) {
            (self.blocks, self.block_bytes) = (self.blocks + 1, self.block_bytes + bytes);
        }
    }

    fn are_scattered(&self) -> bool {
        self.blocks >= LEAST_BLOCKS && self.block_bytes >= LEAST_GAIN * self.copies.size()
    }

    pub fn is_full(&self) -> bool {
        self.copies.size() >= FULL && self.are_scattered()
    }

    /// Appends their block to `out` if it is worth having, and starts anew.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        if self.are_scattered() {
            self.copies.finish(out);
        }
        *self = Self::default();
    }
}
