//! A batch: the commits that share one global root. It is the same on every replica, and is what
//! a leader sends to its followers.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardroot_types::Ahead;

use super::entry::{self, put_varint, take_varint};
use super::{BATCH_VERSION, Digest, TIMED, UNNAMED, Versioned};
use crate::catalog::Handover;
use crate::catalog::RuleChanges;
use crate::{Head, Receipt, Seq, ShardId};

/// All of a batch but its operations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The last `seq`, and the global root after it.
    pub head: Head,
    /// How many commits it has. They end at `head.seq`.
    pub commits: u32,
    /// How many `seq`s it leaves out before its first commit. No commit ever has them.
    pub skipped: u64,
    /// The run of a writer that made it, or 0 before format 3. See [`Lines`](crate::catalog::Lines).
    pub line: u64,
    /// What the leader's wall clock said, in microseconds since 1970.
    pub time: u64,
    /// An earlier batch's date that is after `time`, which this one keeps, or 0.
    pub kept_date: u64,
    /// The last root that had been returned when the batch was made.
    pub returned_seq: Seq,
    /// What its leader had seen saved by then.
    pub saved: Stamp,
    /// No date goes back among the commits after this one. `None` if an earlier release made it.
    pub rising_after: Option<Seq>,
    /// What its commits did to the retention rules.
    pub rules: RuleChanges,
    /// The identities of its commits.
    pub clients: Vec<ClientCommits>,
    /// What its commits took over of the clients of other stores. These apply after `clients`.
    pub handovers: Vec<Handover>,
    /// Varints: for each commit its count of operations, then each one's shard. The shard logs
    /// alone do not say how a commit's operations were interleaved. With no commits, it may instead
    /// have the two ends of what the batch [`compacts`](Self::compacts).
    pub op_shards: Bytes,
    /// The partition's [clock](shardroot_types::timers) when its commits were ordered, or 0 until the
    /// first timer starts that. From format 5 on it is stored after the other fields.
    #[serde(skip)]
    pub elapsed: u64,
}

/// Says that the commits up to `seq` had been saved by a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The last of them.
    pub seq: Seq,
    /// In microseconds since 1970, on the clock of the node that saw it.
    pub time: u64,
}

/// One client's commits in a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientCommits {
    /// The client.
    pub name: Bytes,
    /// It sends `since`, so it can be forgotten without risk.
    pub transient: bool,
    /// See [`Identity::settled_below`](crate::Identity::settled_below).
    pub settled_below: u64,
    /// Its commits, with rising numbers.
    pub commits: Vec<Identified>,
}

/// One commit of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identified {
    /// See [`Identity::number`](crate::Identity::number).
    pub number: u64,
    /// Its place in the batch, from 0.
    pub place: u32,
    /// What it asked for.
    pub digest: Digest,
    /// See [`Receipt::ahead`].
    pub ahead: Ahead,
}

impl ClientCommits {
    /// Says only that the client has used `number`, for a commit that changed nothing. Such a
    /// listing has no commits, and the number in place of `settled_below`.
    pub fn used(name: Bytes, number: u64, transient: bool) -> Self {
        Self { name, transient, settled_below: number, commits: Vec::new() }
    }

    /// The last number that it says the client has used.
    pub fn highest(&self) -> u64 {
        self.commits.last().map_or(self.settled_below, |commit| commit.number)
    }
}

/// A batch's entries for one shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// The shard.
    pub shard: ShardId,
    /// Where the entries lie in [`Batch::data`].
    pub range: Range<usize>,
}

/// A batch with its operations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// Everything else about it.
    pub summary: Summary,
    /// One for each dirty shard, in shard order.
    pub parts: Vec<Part>,
    /// The parts' entries, end to end.
    pub data: Bytes,
}

impl Summary {
    /// Takes one off the front of `bytes`, which are in format `version`.
    pub(super) fn take(version: u32, bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (summary, mut rest) = Self::take_as(version, bytes)?;
        let elapsed = if version >= TIMED { take_varint(&mut rest)? } else { 0 };
        Some((Self { elapsed, ..summary }, rest))
    }

    /// The last `seq` before the batch.
    pub fn base_seq(&self) -> Seq {
        self.first_seq().saturating_sub(self.skipped).saturating_sub(1)
    }

    /// The `seq` of its first commit.
    pub fn first_seq(&self) -> Seq {
        self.head.seq.saturating_sub(self.commits.into()).saturating_add(1)
    }

    /// The receipt of one of its commits.
    pub fn receipt(&self, &Identified { place, ahead, .. }: &Identified) -> Receipt {
        let seq = self.first_seq().saturating_add(place.into());
        Receipt { seq, root: self.head.root, root_seq: self.head.seq, ahead }
    }

    /// The date of its commits in the feed: its `time`, unless it keeps an earlier
    /// batch's later date.
    pub fn date(&self) -> u64 {
        self.time.max(self.kept_date)
    }

    /// Gives it `date`, if that is after its `time`.
    pub fn keep_date(&mut self, date: u64) {
        if date > self.time {
            self.kept_date = date;
        }
    }

    /// For each commit in turn, the shards of its operations, in the caller's order.
    pub fn op_order(&self) -> impl Iterator<Item = Vec<ShardId>> {
        let mut input = if self.commits > 0 { &self.op_shards[..] } else { &[] };
        std::iter::from_fn(move || take_op_order(&mut input))
    }

    /// The shards that every copy must compact, if this batch is such an order.
    pub fn compacts(&self) -> Option<Range<ShardId>> {
        let mut input = (self.commits == 0).then_some(&self.op_shards[..])?;
        let mut take = || take_varint(&mut input)?.try_into().ok();
        Some(take()?..take()?)
    }

    /// Makes it one. It must have no commits.
    pub fn order_compaction(&mut self, shards: Range<ShardId>) {
        assert_eq!(self.commits, 0, "an order is a batch of its own");
        let mut ends = Vec::new();
        [shards.start, shards.end].into_iter().for_each(|it| put_varint(&mut ends, it.into()));
        self.op_shards = ends.into();
    }
}

/// Appends one commit to what will be [`Summary::op_shards`].
pub fn put_op_order(out: &mut Vec<u8>, shards: impl ExactSizeIterator<Item = ShardId>) {
    put_varint(out, shards.len() as u64);
    shards.for_each(|shard| put_varint(out, shard.into()));
}

/// Takes what [`put_op_order`] wrote off the front of `input`.
pub fn take_op_order(input: &mut &[u8]) -> Option<Vec<ShardId>> {
    (0..take_varint(input)?).map(|_| take_varint(input)?.try_into().ok()).collect()
}

impl Batch {
    /// The entries of `part`.
    pub fn entries(&self, part: &Part) -> &[u8] {
        &self.data[part.range.clone()]
    }

    /// The bytes that travel between replicas, and that backups keep. They begin with a zero and the
    /// format's version. Earlier formats began with the `seq`, which is not 0 in a batch with commits.
    pub fn encode(&self) -> Bytes {
        let lengths: Vec<_> =
            self.parts.iter().map(|part| (part.shard, part.range.len())).collect();
        let mut out = Vec::with_capacity(self.data.len() + self.data.len() / 8 + 128);
        match (&self.summary, self.summary.elapsed) {
            (summary, 0) => super::serialize(&(0u8, BATCH_VERSION, summary, lengths), &mut out),
            (summary, elapsed) => {
                super::serialize(&(0u8, TIMED, summary, elapsed, lengths), &mut out);
            }
        }
        out.extend_from_slice(&self.data);
        out.into()
    }

    /// Reads only the root from what [`encode`](Self::encode) wrote.
    pub fn decode_head(bytes: &[u8]) -> Option<Head> {
        postcard::from_bytes(split_version(bytes)?.1).ok()
    }

    /// Whether what [`encode`](Self::encode) wrote has any commits.
    pub fn has_commits(bytes: &[u8]) -> bool {
        let start = split_version(bytes).and_then(|it| postcard::from_bytes(it.1).ok());
        start.is_some_and(|(_, commits): (Head, u32)| commits > 0)
    }

    /// Reads what [`encode`](Self::encode) wrote, and checks each entry of it.
    pub fn decode(bytes: &Bytes, shards: u32) -> Option<Batch> {
        let (version, rest) = split_version(bytes)?;
        let (summary, rest) = Summary::take(version, rest)?;
        let (lengths, data): (Vec<(ShardId, usize)>, _) = postcard::take_from_bytes(rest).ok()?;
        let mut parts: Vec<Part> = Vec::with_capacity(lengths.len());
        let mut end = 0usize;
        for (shard, len) in lengths {
            let range = end..end.checked_add(len)?;
            let last_seq =
                entry::check(data.get(range.clone())?, shard, summary.first_seq() - 1).ok()?;
            let in_order = parts.last().is_none_or(|last| last.shard < shard);
            if len == 0 || shard >= shards || last_seq > summary.head.seq || !in_order {
                return None;
            }
            end = range.end;
            parts.push(Part { shard, range });
        }
        (end == data.len()).then(|| Batch { summary, parts, data: bytes.slice_ref(data) })
    }
}

fn split_version(batch: &[u8]) -> Option<(u32, &[u8])> {
    match batch {
        [0, rest @ ..] => postcard::take_from_bytes(rest).ok(),
        _ => Some((UNNAMED, batch)),
    }
}
