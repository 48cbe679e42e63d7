//! A batch while it is being put together.

use std::iter::successors;
use std::ops::Range;

use bytes::Bytes;

use super::Pipeline;
use super::encoded::{Asked, Encoded};
use crate::catalog::Handover;
use crate::catalog::RuleChanges;
use crate::clock::Moment;
use crate::format::Digest;
use crate::format::batch::{Batch, ClientCommits, Identified, Part, Summary};
use crate::{Head, Identity, Seq, ShardId};

/// Entries stay in their commits' buffers until the end, when they are copied out by shard.
#[derive(Default)]
pub(super) struct Draft {
    base_seq: Seq,
    /// See [`Summary::skipped`].
    skipped: u64,
    commits: Vec<Encoded>,
    size: usize,
    entries: Vec<Drafted>,
    /// For each shard, its last entry that its tree has not been shown.
    unshown: Vec<Option<u32>>,
    op_shards: Vec<u8>,
    clients: Vec<ClientCommits>,
    pub handovers: Vec<Handover>,
    rules: RuleChanges,
    /// When it is ordered, and whether any of its commits has needed that.
    pub moment: Moment,
    pub is_timed: bool,
    /// The bytes that its commits have beyond what their callers sent.
    pub added: usize,
}

struct Drafted {
    shard: ShardId,
    commit: u32,
    range: Range<u32>,
    /// The shard's unshown entry before this one.
    previous: Option<u32>,
}

impl Draft {
    pub fn new(shards: u32) -> Self {
        Self { unshown: vec![None; shards as usize], ..Self::default() }
    }

    pub fn begin(&mut self, base_seq: Seq, moment: Moment) {
        (self.base_seq, self.skipped, self.size) = (base_seq, 0, 0);
        (self.moment, self.is_timed, self.added) = (moment, false, 0);
        self.commits.clear();
        self.entries.clear();
    }

    /// The `seq` of the last commit so far.
    pub fn seq(&self) -> Seq {
        self.base_seq + self.skipped + self.commits.len() as u64
    }

    /// The bytes of its entries.
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn is_empty(&self) -> bool {
        self.commits.is_empty()
    }

    /// The `seq` that `encoded` would get, unless it must wait for the next batch.
    pub fn seq_for(&self, encoded: &Encoded) -> Option<Seq> {
        let last = self.seq().max(encoded.highest_version);
        (last == self.seq() || self.is_empty()).then_some(last + 1)
    }

    /// Adds a commit, and gives its `seq`.
    pub fn add(&mut self, mut encoded: Encoded) -> Seq {
        let seq = self.seq_for(&encoded).expect("only a batch's first commit skips");
        self.skipped += seq - 1 - self.seq();
        self.is_timed |= encoded.is_timed;
        let commit = self.commits.len() as u32;
        self.op_shards.extend_from_slice(encoded.op_order());
        encoded.stamp(seq, |shard, range| {
            self.size += range.len();
            let previous = self.unshown[shard as usize].replace(self.entries.len() as u32);
            self.entries.push(Drafted { shard, commit, range, previous });
        });
        if encoded.has_rules || encoded.has_loads {
            for (_, op) in encoded.ops() {
                if let Asked::Logged(op) = op {
                    self.rules.take(op, seq);
                }
            }
        }
        self.commits.push(encoded);
        seq
    }

    /// Gives the last commit its identity. `slot` is where this batch lists the client, if it does.
    pub fn identify(
        &mut self,
        id: &Identity,
        digest: Digest,
        name: &Bytes,
        slot: Option<usize>,
    ) -> usize {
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
        // A `since` from a history that was given up may lie past this commit, and proves nothing.
        let is_dated = id.since.is_some_and(|since| since < self.seq());
        let client = &mut self.clients[slot];
        client.transient &= is_dated;
        client.settled_below = client.settled_below.max(id.settled_below.min(id.number));
        let place = self.commits.len() as u32 - 1;
        let ahead = self.commits[place as usize].ahead;
        client.commits.push(Identified { number: id.number, place, digest, ahead });
        slot
    }

    /// Adds listings of numbers that were used, behind those of its commits.
    pub fn list(&mut self, used: Vec<ClientCommits>) {
        self.clients.extend(used);
    }

    /// Ends a draft that has no commits, and gives its listings, if it has any.
    pub fn take_listings(&mut self) -> Option<Vec<ClientCommits>> {
        (!self.clients.is_empty()).then(|| std::mem::take(&mut self.clients))
    }

    /// Puts the shard's entries so far into its tree, so that the next commit's reads see them.
    pub fn show(&mut self, pipeline: &Pipeline, shard: ShardId) {
        let entry = |at: u32| &self.entries[at as usize];
        let last = self.unshown[shard as usize].take().map(entry);
        let newest_first: Vec<_> = successors(last, |later| later.previous.map(entry)).collect();
        newest_first
            .iter()
            .rev()
            .for_each(|drafted| pipeline.show(shard, drafted.of(&self.commits)));
    }

    /// Ends the batch. Its root is not yet known.
    pub fn finish(&mut self, time: u64) -> Batch {
        self.entries
            .sort_unstable_by_key(|entry| u64::from(entry.shard) << 32 | u64::from(entry.commit));
        let mut data = Vec::with_capacity(self.size);
        let mut parts = Vec::with_capacity(self.entries.len());
        for run in self.entries.chunk_by(|a, b| a.shard == b.shard) {
            let (shard, first) = (run[0].shard, data.len());
            run.iter().for_each(|entry| data.extend_from_slice(entry.of(&self.commits)));
            parts.push(Part { shard, range: first..data.len() });
            self.unshown[shard as usize] = None;
        }
        let summary = Summary {
            head: Head { seq: self.seq(), ..Head::default() },
            commits: self.commits.len() as u32,
            skipped: self.skipped,
            time,
            rules: std::mem::take(&mut self.rules),
            clients: std::mem::take(&mut self.clients),
            handovers: std::mem::take(&mut self.handovers),
            op_shards: std::mem::take(&mut self.op_shards).into(),
            ..Summary::default()
        };
        self.commits.clear();
        Batch { summary, parts, data: data.into() }
    }
}

impl Drafted {
    fn of<'a>(&self, commits: &'a [Encoded]) -> &'a [u8] {
        commits[self.commit as usize].entry(&self.range)
    }
}
