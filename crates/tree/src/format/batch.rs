//! A batch: the commits that share one global root. It is the same on every replica, and is what
//! a leader sends to its followers.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Digest;
use super::entry::{self, put_varint, take_varint};
use crate::{Head, Receipt, Seq, ShardId, limits};

/// All of a batch but its operations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The last `seq`, and the global root after it.
    pub head: Head,
    /// How many commits it has. They end at `head.seq`.
    pub commits: u32,
    /// What the leader's wall clock said, in microseconds since 1970.
    pub time: u64,
    /// The last root that had been returned when the batch was made.
    pub returned_seq: Seq,
    /// The identities of its commits.
    pub clients: Vec<ClientCommits>,
    /// Varints: for each commit its count of operations, then each one's shard. The shard logs
    /// alone do not say how a commit's operations were interleaved. After those may come its
    /// [`date`](Self::date).
    pub op_shards: Bytes,
}

/// One client's commits in a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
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

/// What is stored after a client's name: `settled_below`, and its commits. Format 1 had a `bool`
/// for `transient` where the variant's tag is, so its records and batches read as the first two.
#[derive(Serialize, Deserialize)]
enum Listing<'a> {
    NamedV1(u64, Vec<(u64, u32)>),
    TransientV1(u64, Vec<(u64, u32)>),
    Named(u64, Cow<'a, [Identified]>),
    Transient(u64, Cow<'a, [Identified]>),
}

impl Serialize for ClientCommits {
    /// Commits without digests keep the bytes of format 1, since recovery writes a record again in
    /// its place, under the checksum that it had.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let listing = if self.commits.iter().all(|commit| commit.digest == Digest::UNKNOWN) {
            let kind = if self.transient { Listing::TransientV1 } else { Listing::NamedV1 };
            kind(self.settled_below, self.commits.iter().map(|it| (it.number, it.place)).collect())
        } else {
            let kind = if self.transient { Listing::Transient } else { Listing::Named };
            kind(self.settled_below, Cow::Borrowed(&self.commits))
        };
        (&self.name, listing).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ClientCommits {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (name, listing) = <(Bytes, Listing)>::deserialize(deserializer)?;
        let transient = matches!(listing, Listing::TransientV1(..) | Listing::Transient(..));
        let (settled_below, commits) = match listing {
            Listing::NamedV1(settled_below, old) | Listing::TransientV1(settled_below, old) => {
                let upgrade =
                    |(number, place)| Identified { number, place, digest: Digest::UNKNOWN };
                (settled_below, old.into_iter().map(upgrade).collect())
            }
            Listing::Named(settled_below, commits) | Listing::Transient(settled_below, commits) => {
                (settled_below, commits.into_owned())
            }
        };
        Ok(Self { name, transient, settled_below, commits })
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
    /// The `seq` before the batch's first commit.
    pub fn base_seq(&self) -> Seq {
        self.head.seq.saturating_sub(self.commits.into())
    }

    /// The receipt of the commit at `place` in the batch.
    pub fn receipt(&self, place: u32) -> Receipt {
        let seq = self.base_seq().saturating_add(u64::from(place) + 1);
        Receipt { seq, root: self.head.root, root_seq: self.head.seq }
    }

    /// The date of its commits in the feed: its `time`, unless it keeps an earlier
    /// batch's later date.
    pub fn date(&self) -> u64 {
        let before_last = self.op_shards.split_last().map_or(&[][..], |(_, before)| before);
        let start = before_last.iter().rposition(|byte| *byte < 0x80).map_or(0, |at| at + 1);
        let last = take_varint(&mut &self.op_shards[start..]);
        last.filter(|&number| number >= limits::SHARDS.into()).unwrap_or(self.time)
    }

    /// Gives it `date`, if that is after its `time`. No shard has so high a number, and a reader that
    /// takes it for a count of operations finds none, and so stops there.
    pub fn keep_date(&mut self, date: u64) {
        if date > self.time.max(limits::SHARDS.into()) {
            let mut op_shards = self.op_shards.to_vec();
            put_varint(&mut op_shards, date);
            self.op_shards = op_shards.into();
        }
    }

    /// For each commit in turn, the shards of its operations, in the caller's order.
    pub fn op_order(&self) -> impl Iterator<Item = Vec<ShardId>> {
        let mut input = &self.op_shards[..];
        std::iter::from_fn(move || take_op_order(&mut input))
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

    /// The bytes that travel between replicas.
    pub fn encode(&self) -> Bytes {
        let lengths: Vec<_> =
            self.parts.iter().map(|part| (part.shard, part.range.len())).collect();
        let mut out = Vec::with_capacity(self.data.len() + self.data.len() / 8 + 128);
        super::serialize(&(&self.summary, lengths), &mut out);
        out.extend_from_slice(&self.data);
        out.into()
    }

    /// Reads only the root from what [`encode`](Self::encode) wrote.
    pub fn decode_head(bytes: &[u8]) -> Option<Head> {
        postcard::from_bytes(bytes).ok()
    }

    /// Reads what [`encode`](Self::encode) wrote, and checks each entry of it.
    pub fn decode(bytes: &Bytes, shards: u32) -> Option<Batch> {
        let ((summary, lengths), data): ((Summary, Vec<(ShardId, usize)>), _) =
            postcard::take_from_bytes(bytes).ok()?;
        let mut parts: Vec<Part> = Vec::with_capacity(lengths.len());
        let mut end = 0usize;
        for (shard, len) in lengths {
            let range = end..end.checked_add(len)?;
            let last_seq =
                entry::check(data.get(range.clone())?, shard, summary.base_seq()).ok()?;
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
