//! A batch while it is being put together.

use std::iter::successors;
use std::ops::Range;

use bytes::Bytes;

use crate::core::Core;
use crate::format::batch::{Batch, ClientCommits, Part, Summary, put_op_order};
use crate::format::entry::{self, LoggedOp};
use crate::{Head, Identity, Op, Seq, ShardId, appended_key};

/// Entries are encoded in commit order into one buffer, and sorted by shard at the end. The
/// buffers are reused, so a commit costs no allocation.
#[derive(Default)]
pub(super) struct Draft {
    base_seq: Seq,
    commits: u32,
    bytes: Vec<u8>,
    entries: Vec<Drafted>,
    /// For each shard, its last entry that its tree has not been shown.
    unshown: Vec<Option<u32>>,
    op_shards: Vec<u8>,
    clients: Vec<ClientCommits>,
    by_shard: Vec<(ShardId, usize)>,
}

struct Drafted {
    shard: ShardId,
    range: Range<u32>,
    /// The shard's unshown entry before this one.
    previous: Option<u32>,
}

impl Draft {
    pub fn new(shards: u32) -> Self {
        Self { unshown: vec![None; shards as usize], ..Self::default() }
    }

    pub fn begin(&mut self, base_seq: Seq) {
        (self.base_seq, self.commits) = (base_seq, 0);
        self.bytes.clear();
        self.bytes.shrink_to(8 << 20);
        self.entries.clear();
    }

    /// The `seq` of the last commit so far.
    pub fn seq(&self) -> Seq {
        self.base_seq + u64::from(self.commits)
    }

    pub fn is_empty(&self) -> bool {
        self.commits == 0
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Adds a commit whose `add`s have become puts, and gives its `seq`.
    pub fn add(&mut self, ops: &[Op]) -> Seq {
        self.commits += 1;
        let seq = self.seq();
        put_op_order(&mut self.op_shards, ops.iter().map(Op::shard));
        self.by_shard.clear();
        self.by_shard.extend(ops.iter().map(Op::shard).zip(0..));
        self.by_shard.sort_unstable();
        for run in self.by_shard.chunk_by(|a, b| a.0 == b.0) {
            let (shard, start) = (run[0].0, self.bytes.len());
            entry::begin(&mut self.bytes, seq);
            run.iter().for_each(|&(_, at)| encode(&ops[at], seq, &mut self.bytes));
            entry::finish(&mut self.bytes[start..], shard);
            let previous = self.unshown[shard as usize].replace(self.entries.len() as u32);
            self.entries.push(Drafted {
                shard,
                range: start as u32..self.bytes.len() as u32,
                previous,
            });
        }
        seq
    }

    /// Gives the last commit its identity. `slot` is where this batch lists the client, if it does.
    pub fn identify(&mut self, id: &Identity, name: &Bytes, slot: Option<usize>) -> usize {
        let slot = slot.unwrap_or_else(|| {
            let client = ClientCommits {
                name: name.clone(),
                transient: true,
                settled_below: 0,
                commits: Vec::new(),
            };
            self.clients.push(client);
            self.clients.len() - 1
        });
        let client = &mut self.clients[slot];
        client.transient &= id.since.is_some();
        client.settled_below = client.settled_below.max(id.settled_below.min(id.number));
        client.commits.push((id.number, self.commits - 1));
        slot
    }

    /// Puts the shard's entries so far into its tree, so that the next commit's reads see them.
    pub fn show(&mut self, core: &Core, shard: ShardId) {
        let entry = |at: u32| &self.entries[at as usize];
        let last = self.unshown[shard as usize].take().map(entry);
        let newest_first: Vec<_> = successors(last, |later| later.previous.map(entry)).collect();
        newest_first.iter().rev().for_each(|drafted| core.show(shard, drafted.of(&self.bytes)));
    }

    /// Ends the batch. Its root is not yet known.
    pub fn finish(&mut self, time: u64) -> Batch {
        self.entries.sort_unstable_by_key(|entry| {
            u64::from(entry.shard) << 32 | u64::from(entry.range.start)
        });
        let mut data = Vec::with_capacity(self.bytes.len());
        let mut parts = Vec::with_capacity(self.entries.len());
        for run in self.entries.chunk_by(|a, b| a.shard == b.shard) {
            let (shard, first) = (run[0].shard, data.len());
            run.iter().for_each(|entry| data.extend_from_slice(entry.of(&self.bytes)));
            parts.push(Part { shard, range: first..data.len() });
            self.unshown[shard as usize] = None;
        }
        let summary = Summary {
            head: Head { seq: self.seq(), ..Head::default() },
            commits: self.commits,
            time,
            returned_seq: 0,
            clients: std::mem::take(&mut self.clients),
            op_shards: std::mem::take(&mut self.op_shards).into(),
        };
        Batch { summary, parts, data: data.into() }
    }
}

impl Drafted {
    fn of<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.range.start as usize..self.range.end as usize]
    }
}

fn encode(op: &Op, seq: Seq, out: &mut Vec<u8>) {
    match op {
        Op::Put { key, value, .. } => LoggedOp::Put { key, value }.encode(out),
        Op::Append { prefix, value, .. } => {
            LoggedOp::Put { key: &appended_key(prefix, seq), value }.encode(out)
        }
        Op::Delete { key, .. } => LoggedOp::Delete { key }.encode(out),
        Op::DeleteRange { start, end, before_seq, .. } => {
            LoggedOp::DeleteRange {
                start,
                end: end.as_deref(),
                before_seq: before_seq.unwrap_or(Seq::MAX),
            }
            .encode(out);
        }
        Op::Add { .. } => unreachable!("resolve turns every add into a put"),
    }
}
