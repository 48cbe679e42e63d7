//! A batch while it is being put together.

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
    /// Each entry's shard, and its start and end in `bytes`.
    entries: Vec<(ShardId, u32, u32)>,
    /// The trees have the entries before this offset in `bytes`.
    shown: u32,
    op_shards: Vec<u8>,
    clients: Vec<ClientCommits>,
    by_shard: Vec<(ShardId, usize)>,
}

impl Draft {
    pub fn begin(&mut self, base_seq: Seq) {
        (self.base_seq, self.commits, self.shown) = (base_seq, 0, 0);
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
            self.entries.push((shard, start as u32, self.bytes.len() as u32));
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

    /// Puts the entries so far into their trees, so that the next commit's reads see them.
    pub fn show(&mut self, core: &Core) {
        let unshown = self.entries.partition_point(|&(_, start, _)| start < self.shown);
        for &(shard, start, end) in &self.entries[unshown..] {
            core.tree(shard).append(&core.forest, &self.bytes[span(start, end)]);
        }
        self.shown = self.bytes.len() as u32;
    }

    /// Ends the batch, with every entry in its tree. Its root is not yet known.
    pub fn finish(&mut self, core: &Core, time: u64) -> Batch {
        self.entries
            .sort_unstable_by_key(|&(shard, start, _)| u64::from(shard) << 32 | u64::from(start));
        let mut data = Vec::with_capacity(self.bytes.len());
        let mut parts = Vec::with_capacity(self.entries.len());
        for run in self.entries.chunk_by(|a, b| a.0 == b.0) {
            let (shard, first) = (run[0].0, data.len());
            let mut unshown = first;
            for &(_, start, end) in run {
                data.extend_from_slice(&self.bytes[span(start, end)]);
                if start < self.shown {
                    unshown = data.len();
                }
            }
            if unshown < data.len() {
                core.tree(shard).append(&core.forest, &data[unshown..]);
            }
            parts.push(Part { shard, range: first..data.len() });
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

fn span(start: u32, end: u32) -> Range<usize> {
    start as usize..end as usize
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
