//! One look's counts. A stream's messages are still encoded, and decoding them all a second time would
//! cost a busy node a tenth of its work. So beyond each caller's first few, a random sample stands in.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;
use std::net::SocketAddr;

use prost::Message;
use shardroot_store::{Bytes, ShardId};
use shardroot_wire::decode;
use shardroot_wire::pb::{self, op, read};

use crate::net::Who;

/// So many bytes of each caller's messages are all counted.
const EXACT_BYTES: usize = 64 << 10;
/// So is a message of this size, which is rare and matters.
const LARGE: usize = 1 << 20;
/// One of so many other messages is.
const SAMPLE: u64 = 16;
/// The most names of each kind that are counted apart, and that each ranking gives.
const MOST_NAMES: usize = 1 << 16;
const RANKED: usize = 100;

/// A caller's request.
#[derive(Clone, Copy)]
pub(crate) enum Asked<'a> {
    Commit(&'a pb::Commit),
    Reads(Option<&'a pb::Group>, &'a [pb::Read]),
    /// An encoded [`pb::CommitBatch`].
    CommitBatch(&'a Bytes),
    /// An encoded [`pb::ReadBatch`].
    ReadBatch(&'a Bytes),
}

#[derive(Default)]
pub(super) struct Tally {
    /// Each caller's name, and the bytes of its messages so far.
    known: HashMap<SocketAddr, (String, usize)>,
    callers: Table<SocketAddr>,
    groups: Table<Bytes>,
    shards: Table<ShardId>,
    total: Counts,
}

struct Table<K>(HashMap<K, Counts>);

/// Commits, reads and bytes.
type Counts = [u64; 3];

impl Tally {
    pub fn note(&mut self, who: &Who, asked: Asked<'_>) {
        let caller = who.addr();
        if self.known.len() < MOST_NAMES {
            self.known.entry(caller).or_insert_with(|| (who.name(), 0));
        }
        match asked {
            Asked::Commit(commit) => self.count_commit(caller, commit, 1),
            Asked::Reads(group, reads) => self.count_reads(caller, group, reads, 1),
            Asked::CommitBatch(message) => {
                if let Some((batch, times)) = self.sample::<pb::CommitBatch>(caller, message) {
                    batch.commits.iter().for_each(|it| self.count_commit(caller, it, times));
                }
            }
            Asked::ReadBatch(message) => {
                if let Some((batch, times)) = self.sample::<pb::ReadBatch>(caller, message) {
                    for query in &batch.queries {
                        self.count_reads(caller, query.group.as_ref(), &query.reads, times);
                    }
                }
            }
        }
    }

    /// Decodes `message` if it is drawn, and says how many it stands for.
    fn sample<T: Message + Default + 'static>(
        &mut self,
        caller: SocketAddr,
        message: &Bytes,
    ) -> Option<(T, u64)> {
        let (_, sent) = self.known.get_mut(&caller)?;
        let times = if *sent < EXACT_BYTES || message.len() >= LARGE { 1 } else { SAMPLE };
        *sent += message.len();
        (fastrand::u64(..times) == 0).then(|| Some((decode(message.clone()).ok()?, times)))?
    }

    fn count_commit(&mut self, caller: SocketAddr, commit: &pb::Commit, times: u64) {
        let mut parts = Vec::from_iter(commit.conditions.iter().map(|it| (it.shard, 0)));
        parts.extend(commit.ops.iter().map(|it| (shard_of(it), it.encoded_len() as u64 * times)));
        let bytes = |parts: &[(ShardId, u64)]| parts.iter().map(|(_, bytes)| bytes).sum();
        self.count(caller, commit.group.as_ref(), [times, 0, bytes(&parts)]);
        if commit.group.is_none() {
            parts.sort_unstable();
            for same in parts.chunk_by(|left, right| left.0 == right.0) {
                self.shards.add(same[0].0, [times, 0, bytes(same)]);
            }
        }
    }

    fn count_reads(
        &mut self,
        caller: SocketAddr,
        group: Option<&pb::Group>,
        reads: &[pb::Read],
        times: u64,
    ) {
        self.count(caller, group, [0, reads.len() as u64 * times, 0]);
        for read in reads.iter().filter(|_| group.is_none()).flat_map(|it| &it.kind) {
            let (read::Kind::Get(pb::Get { shard, .. }) | read::Kind::Scan(pb::Scan { shard, .. })) =
                read;
            self.shards.add(*shard, [0, times, 0]);
        }
    }

    fn count(&mut self, caller: SocketAddr, group: Option<&pb::Group>, counts: Counts) {
        add(&mut self.total, counts);
        if self.known.contains_key(&caller) {
            self.callers.add(caller, counts);
        }
        if let Some(pb::Group { name, .. }) = group {
            // A copy does not hold on to the whole message. A longer name is invalid.
            self.groups.add(Bytes::copy_from_slice(&name[..name.len().min(64)]), counts);
        }
    }

    pub fn into_report(self) -> pb::TopResponse {
        pb::TopResponse {
            callers: self.callers.ranked(|it| self.known[it].0.clone().into()),
            groups: self.groups.ranked(Bytes::clone),
            shards: self.shards.ranked(|it| it.to_string().into()),
            total: Some(taker(Bytes::new(), self.total)),
        }
    }
}

impl<K> Default for Table<K> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<K: Hash + Ord> Table<K> {
    /// Whatever is busy comes early, so a full table turns only new names away.
    fn add(&mut self, key: K, counts: Counts) {
        if self.0.len() < MOST_NAMES || self.0.contains_key(&key) {
            add(self.0.entry(key).or_default(), counts);
        }
    }

    fn ranked(&self, name: impl Fn(&K) -> Bytes) -> Vec<pb::Taker> {
        let (mut all, mut first) = (Vec::from_iter(&self.0), BTreeSet::new());
        for by in 0..Counts::default().len() {
            if all.len() > RANKED {
                all.select_nth_unstable_by_key(RANKED, |(_, counts)| Reverse(counts[by]));
            }
            first.extend(all.iter().take(RANKED).filter(|(_, counts)| counts[by] > 0).copied());
        }
        first.into_iter().map(|(key, counts)| taker(name(key), *counts)).collect()
    }
}

fn add(sum: &mut Counts, more: Counts) {
    sum.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
}

fn taker(name: Bytes, [commits, reads, bytes]: Counts) -> pb::Taker {
    pb::Taker { name, commits, reads, bytes }
}

/// The shard that an operation is logged in.
fn shard_of(op: &pb::Op) -> ShardId {
    match &op.kind {
        Some(
            op::Kind::Put(pb::Put { shard, .. })
            | op::Kind::PutAt(pb::PutAt { shard, .. })
            | op::Kind::Delete(pb::Delete { shard, .. })
            | op::Kind::DeleteRange(pb::DeleteRange { shard, .. })
            | op::Kind::Add(pb::Add { shard, .. })
            | op::Kind::Append(pb::Append { shard, .. })
            | op::Kind::Expire(pb::Expire { shard, .. }),
        ) => *shard,
        _ => 0,
    }
}
