//! A commit's log entries, encoded before it has a `seq`.
//!
//! The order stage is serial, and following a commit's many small allocations from another core
//! would be most of its work. So every commit is encoded on its caller's thread, into one buffer.
//! Ordering only stamps it, once any `add`, `append` or blank in it has been [resolved](super::resolve).

use std::collections::BTreeMap;
use std::ops::Range;

use shardroot_tree::retention::micros;
use shardroot_types::Ahead;

use shardroot_types::numbers::Effect;

use super::blanks::Blanks;
use crate::commit::{Number, number_ahead};
use crate::format::batch::{put_op_order, take_op_order};
use crate::format::entry::{self, LoggedOp};
use crate::prefetch::prefetch;
use crate::{Op, Seq, ShardId};

/// Before each entry: its shard, and its length with [`HOLES`].
const LABEL: usize = 8;
/// Set in the length of an entry that has an `add` or an `append`.
const HOLES: u32 = 1 << 31;
/// Room for an operation's tag, lengths and shard.
const OP_ROOM: usize = 16;

/// These come before a put that has blanks, or stands for an `add` or an `append`. No log has them.
const BLANKS: u8 = 0xfd;
const ADD: u8 = 0xfe;
const APPEND: u8 = 0xff;

#[derive(Default)]
pub(super) struct Encoded {
    /// The order of the operations, then the labelled entries.
    bytes: Vec<u8>,
    entries_at: u32,
    /// It has an `add` or an `append`, so it cannot be logged as it is.
    pub has_holes: bool,
    /// So has the entry that is being written.
    is_entry_holed: bool,
    pub has_blanks: bool,
    /// It has taken the time from the partition's clock.
    pub is_timed: bool,
    pub has_puts: bool,
    /// It makes, replaces or removes a retention rule.
    pub has_rules: bool,
    /// It backdates keys.
    pub has_loads: bool,
    /// The highest number that any key of its puts ends in, or 0. With a marker it is `Seq::MAX`.
    pub highest_number: Seq,
    /// The highest version that it puts a key at. Its `seq` must be above this.
    pub highest_version: Seq,
    pub ahead: Ahead,
}

/// A commit's operations on one shard.
pub(super) struct Entry<'a> {
    pub shard: ShardId,
    pub has_holes: bool,
    /// With its label.
    bytes: &'a [u8],
}

/// An operation as its commit asks for it.
#[derive(Clone, Copy)]
pub(super) enum Asked<'a> {
    Logged(LoggedOp<'a>),
    Add { key: &'a [u8], by: i64 },
    Append { prefix: &'a [u8], value: &'a [u8] },
    PutWith { key: &'a [u8], value: &'a [u8], blanks: Blanks<'a> },
}

impl Encoded {
    pub fn new(ops: &[Op]) -> Self {
        let room = ops.iter().map(|op| LABEL + entry::HEADER + OP_ROOM + op.bytes()).sum();
        let mut bytes = Vec::with_capacity(room);
        put_op_order(&mut bytes, ops.iter().map(Op::shard));
        let mut encoded = Self { entries_at: bytes.len() as u32, bytes, ..Self::default() };
        let mut by_shard: Vec<(ShardId, &Op)> = ops.iter().map(|op| (op.shard(), op)).collect();
        by_shard.sort_by_key(|&(shard, _)| shard);
        let mut blanks = Vec::new();
        for run in by_shard.chunk_by(|a, b| a.0 == b.0) {
            let start = encoded.begin_entry();
            run.iter().for_each(|(_, op)| encoded.push(Asked::of(op, &mut blanks)));
            encoded.end_entry(run[0].0, start);
        }
        encoded
    }

    /// One with the same order of operations, and no entries yet.
    pub fn blank(&self) -> Self {
        let mut bytes = Vec::with_capacity(self.bytes.capacity());
        bytes.extend_from_slice(self.op_order());
        let Self { entries_at, highest_version, .. } = *self;
        Self { bytes, entries_at, highest_version, ..Self::default() }
    }

    /// Adds an entry of `source`, all of whose logged operations this one is to have.
    pub fn copy(&mut self, source: &Self, entry: &Entry<'_>) {
        assert!(!entry.has_holes, "it can be logged as it is");
        self.bytes.extend_from_slice(entry.bytes);
        self.has_puts |= source.has_puts;
        self.has_rules |= source.has_rules;
        self.has_loads |= source.has_loads;
        self.highest_number = self.highest_number.max(source.highest_number);
        self.highest_version = self.highest_version.max(source.highest_version);
    }

    /// Starts the entry of a higher shard than the last, and gives where its operations start.
    pub fn begin_entry(&mut self) -> usize {
        self.bytes.extend_from_slice(&[0; LABEL]);
        entry::begin(&mut self.bytes, 0);
        self.bytes.len()
    }

    pub fn push(&mut self, asked: Asked<'_>) {
        let (hole, key, value) = match asked {
            Asked::Add { key, by } => (ADD, key, &by.to_le_bytes()[..]),
            Asked::Append { prefix, value } => (APPEND, prefix, value),
            Asked::PutWith { key, value, .. } => (BLANKS, key, value),
            Asked::Logged(op) => {
                if let LoggedOp::Put { key, version, .. } = op {
                    self.highest_version = self.highest_version.max(version.unwrap_or(0));
                    self.has_puts = true;
                    self.highest_number = self.highest_number.max(number_ahead(key, 0));
                }
                if matches!(op, LoggedOp::Delete { key } if Effect::of_delete(key).is_some()) {
                    self.highest_number = Seq::MAX;
                }
                self.has_rules |= matches!(op, LoggedOp::SetRetention { .. });
                self.has_loads |= matches!(op, LoggedOp::Backdate { .. });
                return op.encode(&mut self.bytes);
            }
        };
        (self.has_holes, self.is_entry_holed) = (true, true);
        self.bytes.push(hole);
        LoggedOp::put(key, value).encode(&mut self.bytes);
        if let Asked::PutWith { blanks, .. } = asked {
            self.has_blanks = true;
            entry::put_bytes(&mut self.bytes, blanks.0);
        }
    }

    /// The operations so far of the entry that began at `start`.
    pub fn ops_from(&self, start: usize) -> &[u8] {
        &self.bytes[start..]
    }

    /// Ends the entry that began at `start`. One that has no operations is left out.
    pub fn end_entry(&mut self, shard: ShardId, start: usize) {
        let (at, len) = (start - entry::HEADER - LABEL, self.bytes.len() - start);
        if len == 0 {
            return self.bytes.truncate(at);
        }
        let holes = if std::mem::take(&mut self.is_entry_holed) { HOLES } else { 0 };
        let label = [shard, (entry::HEADER + len) as u32 | holes].map(u32::to_le_bytes);
        self.bytes[at..at + LABEL].copy_from_slice(label.as_flattened());
    }

    /// Leaves in the order of operations only those whose shards `keep` accepts, in turn.
    pub fn retain_in_order(&mut self, mut keep: impl FnMut(ShardId) -> bool) {
        let mut shards = take_op_order(&mut self.op_order()).expect("it was encoded here");
        shards.retain(|&shard| keep(shard));
        let mut order = Vec::new();
        put_op_order(&mut order, shards.into_iter());
        let before = std::mem::replace(&mut self.entries_at, order.len() as u32);
        self.bytes.splice(..before as usize, order);
    }

    /// The same, with `puts` in `shard` as its last operations.
    pub fn with_puts(&self, shard: ShardId, puts: &[(Vec<u8>, Vec<u8>)]) -> Self {
        self.with_ops(shard, puts.iter().map(|(key, value)| LoggedOp::put(key, value)))
    }

    /// The same for any `ops`.
    pub fn with_ops<'a>(
        &'a self,
        shard: ShardId,
        ops: impl ExactSizeIterator<Item = LoggedOp<'a>>,
    ) -> Self {
        let mut order = take_op_order(&mut self.op_order()).expect("it was encoded here");
        order.extend(std::iter::repeat_n(shard, ops.len()));
        let mut bytes = Vec::new();
        put_op_order(&mut bytes, order.into_iter());
        let (entries_at, &Self { is_timed, ahead, .. }) = (bytes.len() as u32, self);
        let mut out = Self { bytes, entries_at, is_timed, ahead, ..Self::default() };
        self.entries().filter(|it| it.shard < shard).for_each(|it| out.copy(self, &it));
        let start = out.begin_entry();
        let own = self.entries().filter(|it| it.shard == shard).flat_map(|it| it.ops());
        own.chain(ops.map(Asked::Logged)).for_each(|op| out.push(op));
        out.end_entry(shard, start);
        self.entries().filter(|it| it.shard > shard).for_each(|it| out.copy(self, &it));
        out
    }

    /// Its operations in their commit's order. It has been resolved.
    pub fn in_order(&self) -> Vec<(ShardId, LoggedOp<'_>)> {
        let mut entries = BTreeMap::from_iter(self.entries().map(|it| (it.shard, it.ops())));
        let next = |shard| match entries.get_mut(&shard).and_then(Iterator::next) {
            Some(Asked::Logged(op)) => (shard, op),
            _ => unreachable!("it was resolved"),
        };
        let order = take_op_order(&mut self.op_order()).expect("it was encoded here");
        order.into_iter().map(next).collect()
    }

    /// The same commit, with other operations.
    pub fn rewritten(&self, mut ops: Vec<(ShardId, LoggedOp<'_>)>) -> Self {
        let mut bytes = Vec::with_capacity(self.bytes.len() + OP_ROOM * ops.len());
        put_op_order(&mut bytes, ops.iter().map(|it| it.0));
        let (entries_at, &Self { is_timed, ahead, .. }) = (bytes.len() as u32, self);
        let mut out = Self { bytes, entries_at, is_timed, ahead, ..Self::default() };
        ops.sort_by_key(|it| it.0);
        for run in ops.chunk_by(|a, b| a.0 == b.0) {
            let start = out.begin_entry();
            run.iter().for_each(|it| out.push(Asked::Logged(it.1)));
            out.end_entry(run[0].0, start);
        }
        out
    }

    /// The `numbers` of some appends, by their places in the commit. Each came with its shard, and its
    /// place among that shard's operations.
    pub fn by_place(&self, numbers: &BTreeMap<(ShardId, usize), Number>) -> BTreeMap<u32, Number> {
        let shards = take_op_order(&mut self.op_order()).expect("it was encoded here");
        let mut counts = BTreeMap::<ShardId, usize>::new();
        let number = |(place, shard)| {
            let nth = counts.entry(shard).and_modify(|it| *it += 1).or_default();
            Some((place, *numbers.get(&(shard, *nth))?))
        };
        (0..).zip(shards).filter_map(number).collect()
    }

    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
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

    /// Its entries, by shard.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let mut rest = &self.bytes[self.entries_at as usize..];
        std::iter::from_fn(move || Entry::take(&mut rest))
    }

    /// Its operations, by shard.
    pub fn ops(&self) -> impl Iterator<Item = (ShardId, Asked<'_>)> {
        self.entries().flat_map(Entry::ops_with_shard)
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.entries().map(|entry| entry.shard)
    }

    /// Each shard that it has an entry for, and that entry's size.
    pub fn sizes(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.entries().map(|entry| (entry.shard, (entry.bytes.len() - LABEL) as u64))
    }

    /// Gives the entries their `seq` and checksum, and tells `each` where they lie.
    pub fn stamp(&mut self, seq: Seq, mut each: impl FnMut(ShardId, Range<u32>)) {
        assert!(!self.has_holes, "it was resolved");
        let mut at = self.entries_at as usize;
        while let Some(Entry { shard, bytes, .. }) = Entry::take(&mut &self.bytes[at..]) {
            let start = at + LABEL;
            at += bytes.len();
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

impl<'a> Entry<'a> {
    fn take(input: &mut &'a [u8]) -> Option<Self> {
        let label = input.first_chunk::<LABEL>()?;
        let [shard, len] = [0, 1].map(|half| u32::from_le_bytes(label.as_chunks().0[half]));
        let bytes = input.split_off(..LABEL + (len & !HOLES) as usize)?;
        Some(Self { shard, has_holes: len & HOLES != 0, bytes })
    }

    pub fn ops(&self) -> impl Iterator<Item = Asked<'a>> + use<'a> {
        let mut ops = &self.bytes[LABEL + entry::HEADER..];
        std::iter::from_fn(move || Asked::decode(&mut ops))
    }

    pub fn ops_with_shard(self) -> impl Iterator<Item = (ShardId, Asked<'a>)> {
        self.ops().map(move |op| (self.shard, op))
    }
}

impl<'a> Asked<'a> {
    /// Its key, if it is a plain put or a delete.
    pub fn key_written(self) -> Option<&'a [u8]> {
        match self {
            Self::Logged(LoggedOp::Put { key, .. } | LoggedOp::Delete { key }) => Some(key),
            _ => None,
        }
    }

    fn of(op: &'a Op, buffer: &'a mut Vec<u8>) -> Self {
        Self::Logged(match *op {
            Op::DeleteAfter { .. } => unreachable!("a store takes it only as a group's timer"),
            Op::PutWith { ref key, ref value, ref blanks, .. } => {
                buffer.clear();
                Blanks::encode(blanks, buffer);
                return Self::PutWith { key, value, blanks: Blanks(buffer) };
            }
            Op::Add { ref key, by, .. } => return Self::Add { key, by },
            Op::Append { ref prefix, ref value, .. } => return Self::Append { prefix, value },
            Op::Put { ref key, ref value, .. } => LoggedOp::put(key, value),
            Op::PutAt { ref key, ref value, version, .. } => {
                LoggedOp::Put { key, value, version: Some(version) }
            }
            Op::Delete { ref key, .. } => LoggedOp::Delete { key },
            Op::DeleteRange { ref start, ref end, before_seq, .. } => {
                let (end, before_seq) = (end.as_deref(), before_seq.unwrap_or(Seq::MAX));
                LoggedOp::DeleteRange { start, end, before_seq }
            }
            Op::Expire { ref pattern, before_seq, .. } => LoggedOp::Expire { pattern, before_seq },
            Op::SetRetention { ref pattern, after } => {
                LoggedOp::SetRetention { pattern, after_micros: micros(after) }
            }
            Op::Backdate { of_shard, ref first, ref last, age } => {
                LoggedOp::Backdate { of_shard, first, last, age_micros: age.as_micros() as u64 }
            }
        })
    }

    fn decode(input: &mut &'a [u8]) -> Option<Self> {
        let (&tag, rest) = input.split_first()?;
        if let BLANKS | ADD | APPEND = tag {
            *input = rest;
        }
        Some(match (tag, LoggedOp::decode(input)?) {
            (ADD, LoggedOp::Put { key, value, .. }) => {
                Self::Add { key, by: i64::from_le_bytes(value.try_into().ok()?) }
            }
            (APPEND, LoggedOp::Put { key, value, .. }) => Self::Append { prefix: key, value },
            (BLANKS, LoggedOp::Put { key, value, .. }) => {
                Self::PutWith { key, value, blanks: Blanks(entry::take_bytes(input)?) }
            }
            (_, op) => Self::Logged(op),
        })
    }
}
