//! A commit's log entries, encoded before it has a `seq`.
//!
//! The order stage is serial, and following a commit's many small allocations from another core
//! was most of its work. So a commit that reads nothing is encoded on its caller's thread, into
//! one buffer, and ordering only stamps it.

use std::ops::Range;

use crate::commit::number_ahead;
use crate::format::batch::put_op_order;
use crate::format::entry::{self, LoggedOp};
use crate::prefetch::prefetch;
use crate::retention::micros;
use crate::{Op, Seq, ShardId};

/// Before each entry: its shard and its length.
const LABEL: usize = 8;
/// Room for an operation's tag, lengths and shard.
const OP_ROOM: usize = 16;

pub(super) struct Encoded {
    /// The order of the operations, then the labelled entries.
    bytes: Vec<u8>,
    entries_at: u32,
    pub only_deletes: bool,
    /// The highest number that any key of its puts ends in, or 0.
    pub highest_number: Seq,
}

impl Encoded {
    /// Whether `op` can be encoded with no `seq` and no read.
    pub fn is_early(op: &Op) -> bool {
        !matches!(op, Op::Add { .. } | Op::Append { .. })
    }

    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Encodes operations whose `add`s and `append`s have become puts.
    pub fn new(ops: &[Op]) -> Self {
        let room = ops.iter().map(|op| LABEL + entry::HEADER + OP_ROOM + op.bytes()).sum();
        let mut bytes = Vec::with_capacity(room);
        put_op_order(&mut bytes, ops.iter().map(Op::shard));
        let entries_at = bytes.len() as u32;
        let mut by_shard: Vec<&Op> = ops.iter().collect();
        by_shard.sort_by_key(|op| op.shard());
        for run in by_shard.chunk_by(|a, b| a.shard() == b.shard()) {
            let start = bytes.len();
            bytes.extend_from_slice(&[0; LABEL]);
            entry::begin(&mut bytes, 0);
            run.iter().for_each(|op| encode(op, &mut bytes));
            let label =
                [run[0].shard(), (bytes.len() - start - LABEL) as u32].map(u32::to_le_bytes);
            bytes[start..start + LABEL].copy_from_slice(label.as_flattened());
        }
        let only_deletes = !ops.iter().any(|op| matches!(op, Op::Put { .. }));
        let number = |op: &Op| if let Op::Put { key, .. } = op { number_ahead(key, 0) } else { 0 };
        let highest_number = ops.iter().map(number).max().unwrap_or(0);
        Self { bytes, entries_at, only_deletes, highest_number }
    }

    pub fn prefetch(&self) {
        // The processor follows a longer one by itself.
        prefetch(&self.bytes[..self.bytes.len().min(1 << 10)]);
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.len() == self.entries_at as usize
    }

    /// Its share of [`Summary::op_shards`](crate::format::batch::Summary::op_shards).
    pub fn op_order(&self) -> &[u8] {
        &self.bytes[..self.entries_at as usize]
    }

    /// The shards that it has entries for.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        let first = self.label(self.entries_at as usize);
        std::iter::successors(first, |(_, entry)| self.label(entry.end)).map(|(shard, _)| shard)
    }

    /// The shard that the label at `at` names, and where its entry lies.
    fn label(&self, at: usize) -> Option<(ShardId, Range<usize>)> {
        let label = self.bytes[at..].first_chunk::<LABEL>()?;
        let [shard, len] = [0, 1].map(|half| u32::from_le_bytes(label.as_chunks().0[half]));
        Some((shard, at + LABEL..at + LABEL + len as usize))
    }

    /// Gives the entries their `seq` and checksum, and tells `each` where they lie.
    pub fn stamp(&mut self, seq: Seq, mut each: impl FnMut(ShardId, Range<u32>)) {
        let mut at = self.entries_at as usize;
        while let Some((shard, Range { start, end })) = self.label(at) {
            at = end;
            entry::set_seq(&mut self.bytes[start..at], seq);
            entry::finish(&mut self.bytes[start..at], shard);
            each(shard, start as u32..at as u32);
        }
    }

    /// An entry that [`stamp`](Self::stamp) told of.
    pub fn entry(&self, range: &Range<u32>) -> &[u8] {
        &self.bytes[range.start as usize..range.end as usize]
    }
}

fn encode(op: &Op, out: &mut Vec<u8>) {
    match op {
        Op::Put { key, value, .. } => LoggedOp::Put { key, value }.encode(out),
        Op::Delete { key, .. } => LoggedOp::Delete { key }.encode(out),
        Op::DeleteRange { start, end, before_seq, .. } => {
            LoggedOp::DeleteRange {
                start,
                end: end.as_deref(),
                before_seq: before_seq.unwrap_or(Seq::MAX),
            }
            .encode(out);
        }
        Op::Expire { pattern, before_seq, .. } => {
            LoggedOp::Expire { pattern, before_seq: *before_seq }.encode(out);
        }
        Op::SetRetention { pattern, after } => {
            LoggedOp::SetRetention { pattern, after_micros: micros(*after) }.encode(out);
        }
        Op::Backdate { of_shard, first, last, age } => {
            let (of_shard, age_micros) = (*of_shard, age.as_micros() as u64);
            LoggedOp::Backdate { of_shard, first, last, age_micros }.encode(out);
        }
        Op::Add { .. } | Op::Append { .. } => unreachable!("resolve turns these into puts"),
    }
}
