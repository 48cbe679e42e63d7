//! A shard log's entries: one for each commit that changed the shard.
//!
//! ```text
//! entry = checksum:u32  length:u32  seq:u64  ops[length]
//! op    = 1 key value | 2 key | 3 start end before_seq | 4 start before_seq
//!       | 5 pattern before_seq | 6 pattern after_micros | 7 first last of_shard age_micros
//!       | 8 key value version
//! ```
//!
//! Keys and values are a varint length, then bytes. An entry says nothing of its batch, so a
//! shard's log has the same bytes on every replica, and `ops` is what its root hashes.

use std::time::Duration;

use bytes::Bytes;

use super::checksum;
use crate::{Op, Root, Seq, ShardId, roots};

/// Bytes before an entry's operations.
pub const HEADER: usize = 16;

/// At most this many zeros follow the entries of a log file that is in use. They end at a multiple
/// of [`PAGE`](crate::disk::PAGE).
pub const MOST_PADDING: u64 = 64 << 10;

/// An operation as it is logged: `add` and `append` have become puts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are those of `Op`")]
pub enum LoggedOp<'a> {
    /// See [`Op::Put`], or with a `version`, [`Op::PutAt`].
    Put { key: &'a [u8], value: &'a [u8], version: Option<Seq> },
    /// See [`Op::Delete`].
    Delete { key: &'a [u8] },
    /// See [`Op::DeleteRange`]. With no bound on versions, `before_seq` is `Seq::MAX`.
    DeleteRange { start: &'a [u8], end: Option<&'a [u8]>, before_seq: Seq },
    /// See [`Op::Expire`].
    Expire { pattern: &'a [u8], before_seq: Seq },
    /// See [`Op::SetRetention`]. An age of 0 removes the rule.
    SetRetention { pattern: &'a [u8], after_micros: u64 },
    /// See [`Op::Backdate`].
    Backdate { of_shard: ShardId, first: &'a [u8], last: &'a [u8], age_micros: u64 },
}

/// One commit's operations on one shard.
#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    /// The commit.
    pub seq: Seq,
    /// The encoded operations.
    pub ops: &'a [u8],
}

impl<'a> LoggedOp<'a> {
    /// A put whose version is its commit's `seq`.
    pub fn put(key: &'a [u8], value: &'a [u8]) -> Self {
        Self::Put { key, value, version: None }
    }

    /// Appends the encoded operation to `out`.
    pub fn encode(self, out: &mut Vec<u8>) {
        match self {
            LoggedOp::Put { key, value, version } => {
                out.push(if version.is_some() { 8 } else { 1 });
                put_bytes(out, key);
                put_bytes(out, value);
                if let Some(version) = version {
                    put_varint(out, version);
                }
            }
            LoggedOp::Delete { key } => {
                out.push(2);
                put_bytes(out, key);
            }
            LoggedOp::DeleteRange { start, end, before_seq } => {
                out.push(if end.is_some() { 3 } else { 4 });
                put_bytes(out, start);
                if let Some(end) = end {
                    put_bytes(out, end);
                }
                put_varint(out, before_seq);
            }
            LoggedOp::Expire { pattern, before_seq } => {
                out.push(5);
                put_bytes(out, pattern);
                put_varint(out, before_seq);
            }
            LoggedOp::SetRetention { pattern, after_micros } => {
                out.push(6);
                put_bytes(out, pattern);
                put_varint(out, after_micros);
            }
            LoggedOp::Backdate { of_shard, first, last, age_micros } => {
                out.push(7);
                put_bytes(out, first);
                put_bytes(out, last);
                put_varint(out, of_shard.into());
                put_varint(out, age_micros);
            }
        }
    }

    /// Takes one operation off the front of `input`, or gives `None` if there is no whole one.
    #[inline(always)]
    pub fn decode(input: &mut &'a [u8]) -> Option<Self> {
        let tag = *input.split_off_first()?;
        let key = take_bytes(input)?;
        Some(match tag {
            1 => LoggedOp::put(key, take_bytes(input)?),
            2 => LoggedOp::Delete { key },
            3 | 4 => {
                let end = if tag == 3 { Some(take_bytes(input)?) } else { None };
                LoggedOp::DeleteRange { start: key, end, before_seq: take_varint(input)? }
            }
            5 => LoggedOp::Expire { pattern: key, before_seq: take_varint(input)? },
            6 => LoggedOp::SetRetention { pattern: key, after_micros: take_varint(input)? },
            7 => LoggedOp::Backdate {
                first: key,
                last: take_bytes(input)?,
                of_shard: take_varint(input)?.try_into().ok()?,
                age_micros: take_varint(input)?,
            },
            8 => {
                LoggedOp::Put { key, value: take_bytes(input)?, version: Some(take_varint(input)?) }
            }
            _ => return None,
        })
    }

    /// The same operation as a caller would write it.
    pub fn to_op(self, shard: ShardId) -> Op {
        let own = Bytes::copy_from_slice;
        match self {
            LoggedOp::Put { key, value, version: None } => {
                Op::Put { shard, key: own(key), value: own(value) }
            }
            LoggedOp::Put { key, value, version: Some(version) } => {
                Op::PutAt { shard, key: own(key), value: own(value), version }
            }
            LoggedOp::Delete { key } => Op::Delete { shard, key: own(key) },
            LoggedOp::DeleteRange { start, end, before_seq } => Op::DeleteRange {
                shard,
                start: own(start),
                end: end.map(own),
                before_seq: (before_seq != Seq::MAX).then_some(before_seq),
            },
            LoggedOp::Expire { pattern, before_seq } => {
                Op::Expire { shard, pattern: own(pattern), before_seq }
            }
            LoggedOp::SetRetention { pattern, after_micros } => Op::SetRetention {
                pattern: own(pattern),
                after: (after_micros > 0).then(|| Duration::from_micros(after_micros)),
            },
            LoggedOp::Backdate { of_shard, first, last, age_micros } => {
                let age = Duration::from_micros(age_micros);
                Op::Backdate { of_shard, first: own(first), last: own(last), age }
            }
        }
    }
}

impl<'a> Entry<'a> {
    /// The operations, in order.
    pub fn decoded(self) -> impl Iterator<Item = LoggedOp<'a>> {
        let mut input = self.ops;
        std::iter::from_fn(move || LoggedOp::decode(&mut input))
    }

    /// The entry's length in the log.
    pub fn size(self) -> usize {
        HEADER + self.ops.len()
    }
}

/// Starts an entry at the end of `log`. Encode its operations after it, then call [`finish`].
pub fn begin(log: &mut Vec<u8>, seq: Seq) {
    log.extend_from_slice(&[0; 8]);
    log.extend_from_slice(&seq.to_le_bytes());
}

/// Changes the `seq` of an entry that is not yet finished.
pub fn set_seq(entry: &mut [u8], seq: Seq) {
    entry[8..HEADER].copy_from_slice(&seq.to_le_bytes());
}

/// Fills in the length and checksum of `entry`, which starts where [`begin`] wrote.
pub fn finish(entry: &mut [u8], shard: ShardId) {
    let length = (entry.len() - HEADER) as u32;
    entry[4..8].copy_from_slice(&length.to_le_bytes());
    let sum = entry_checksum(entry, shard);
    entry[..4].copy_from_slice(&sum.to_le_bytes());
}

/// The entries in `log`, which was written by this process or has passed [`check`].
pub fn entries(mut log: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || {
        let (header, rest) = log.split_first_chunk::<HEADER>()?;
        let length = u32::from_le_bytes(*header[4..].first_chunk()?);
        let (ops, rest) = rest.split_at_checked(length as usize)?;
        log = rest;
        Some(Entry { seq: u64::from_le_bytes(*header.last_chunk()?), ops })
    })
}

/// The size that the first entry of `log` says it has, if that much of it is there.
pub fn first_size(log: &[u8]) -> Option<usize> {
    Some(HEADER + u32::from_le_bytes(*log.get(4..)?.first_chunk()?) as usize)
}

/// The shard root that the entries in `log` lead to from `root`.
pub fn advance(root: Root, log: &[u8]) -> Root {
    let mut roots = [root];
    advance_long(&mut roots, [log]);
    roots[0]
}

/// As [`advance_all`], in bounded memory.
pub fn advance_long<'a>(roots: &mut [Root], logs: impl IntoIterator<Item = &'a [u8]>) {
    /// Entries that are hashed together. Each takes over a hundred bytes meanwhile.
    const STEP: usize = 1024;
    let hashed = |log| entries(log).map(|entry| (entry.seq, entry.ops)).peekable();
    let mut rests = Vec::from_iter(logs.into_iter().map(hashed));
    let each = STEP.div_ceil(rests.len().max(1));
    while rests.iter_mut().any(|rest| rest.peek().is_some()) {
        roots::advance_all(roots, rests.iter_mut().map(|rest| rest.take(each)));
    }
}

/// Does [`advance`] to each of `roots` with its log. That is quicker than one at a time.
pub fn advance_all<'a>(roots: &mut [Root], logs: impl IntoIterator<Item = &'a [u8]>) {
    let hashed = |log| entries(log).map(|entry| (entry.seq, entry.ops));
    roots::advance_all(roots, logs.into_iter().map(hashed));
}

/// Checks that `log` is whole entries of `shard`, rising from above `after`. Gives the last `seq`,
/// or the offset of the first bad entry.
pub fn check(log: &[u8], shard: ShardId, mut after: Seq) -> Result<Seq, usize> {
    let mut offset = 0;
    for entry in entries(log) {
        let bytes = &log[offset..offset + entry.size()];
        let mut ops = entry.ops;
        while !ops.is_empty() {
            let op = LoggedOp::decode(&mut ops).ok_or(offset)?;
            if matches!(op, LoggedOp::Put { version: Some(version), .. } if version >= entry.seq) {
                return Err(offset);
            }
        }
        if entry.seq <= after || bytes[..4] != entry_checksum(bytes, shard).to_le_bytes() {
            return Err(offset);
        }
        after = entry.seq;
        offset += entry.size();
    }
    if offset == log.len() { Ok(after) } else { Err(offset) }
}

/// The shard is mixed in, so that an entry in another shard's file does not pass.
fn entry_checksum(entry: &[u8], shard: ShardId) -> u32 {
    checksum(&entry[4..]) ^ shard
}

/// Appends `value` as unsigned LEB128.
pub fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Takes an unsigned LEB128 number off the front of `input`.
pub fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Appends the length of `bytes`, then `bytes`.
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// Takes what [`put_bytes`] wrote off the front of `input`.
#[inline]
pub fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(take_varint(input)?).ok()?;
    input.split_off(..length)
}
