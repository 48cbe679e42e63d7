//! What a store holds as of one saved record: every shard's root and files, and the receipts
//! that retries need. A manifest is a saved catalog.
//!
//! A catalog is made of copy-on-write pages. A clone is a snapshot, and the pages that two
//! snapshots do not share are exactly those that changed, so nothing needs to visit every shard.

mod ages;
mod clients;
mod handover;
mod landmarks;
mod lines;
mod page;
mod points;
mod receipts;
mod rule_changes;
mod shard;
mod stalls;
mod stopwatch;
mod timeline;
mod traces;

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardroot_types::Levels;

pub use ages::Ages;
pub use clients::{Client, Clients, Forgotten};
pub use handover::{Handover, Unsaved};
pub use landmarks::{Landmark, Landmarks};
pub use lines::{Lineage, Lines};
pub use page::ShardPage;
pub use points::Points;
pub use rule_changes::RuleChanges;
pub use shard::{Compaction, LogFile, ShardState};
pub use stalls::Stalls;
pub use stopwatch::Stopwatch;
pub use timeline::PATIENCE_MICROS;
pub use timeline::Timeline;
pub use traces::{Trace, TracePage, Traces};

use self::page::PAGE_SHARDS;
use crate::format::record::{Position, Record};
use crate::prefetch::prefetch;
use crate::retention::RULES_SHARD;
use crate::roots::HashTree;
use crate::{Head, Seq, ShardId};
pub use shardroot_types::Info;

/// How many changes of term are remembered. Entries before those cannot be sent to a peer.
pub const TERMS_KEPT: usize = 1024;

/// Shared pages; `None` is an empty one.
pub type Pages<T> = Vec<Option<Arc<T>>>;

/// A store's state as of one record.
#[derive(Clone)]
pub struct Catalog {
    /// What is not per shard or per client.
    pub overview: Overview,
    /// What each client has saved.
    pub clients: Clients,
    /// Only shards that were written are in a page.
    pub shards: Pages<ShardPage>,
}

/// The small part of a [`Catalog`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overview {
    /// Which store this is.
    pub info: Info,
    /// It is one copy of a partition, so others may have gone on without it.
    pub replicated: bool,
    /// Mixed into the records' checksums. It belongs to this directory, and no client learns it.
    pub salt: u64,
    /// The last record that the catalog covers.
    pub position: Position,
    /// The latest note in any record, with that record's index.
    pub note: Option<(u64, Bytes)>,
    /// Each recent term's first index, and the term.
    pub terms: Vec<(u64, u64)>,
    /// Which clients may have been forgotten.
    pub forgotten: Forgotten,
    /// Maps dates to `seq`s.
    pub timeline: Timeline,
    /// When commits were saved long after their dates.
    pub stalls: Stalls,
    /// Maps ages to `seq`s. It belongs to this copy, and does not come from the records.
    pub ages: Ages,
    /// The changes to retention rules that are not yet flushed.
    pub rules: RuleChanges,
    /// Which run of a writer made each recent commit.
    pub lines: Lines,
    /// The last root known to have been returned, unless that is the root of `position`.
    pub last_returned: Option<Head>,
    /// The roots at which those runs ended.
    pub landmarks: Landmarks,
    /// The [`elapsed`](crate::format::batch::Summary::elapsed) of the last batch with commits.
    pub elapsed: u64,
}

impl Overview {
    /// Its partition's levels. A lone store has no peer to wait for.
    pub fn levels(&self) -> Levels {
        let noted = self.note.as_ref().map(|(_, note)| crate::format::note::levels(note));
        if self.replicated { noted.unwrap_or(Levels::LOWEST) } else { Levels::HIGHEST }
    }

    /// The partition's clock by `ages`, which are this copy's, or 0 if it has not started.
    pub fn clock(&self, ages: &Ages) -> u64 {
        let since = ages.of(self.position.head.seq).as_micros() as u64;
        if self.elapsed == 0 { 0 } else { self.elapsed.saturating_add(since) }
    }

    /// The last root that is known to have been returned.
    pub fn returned(&self) -> Head {
        self.last_returned.unwrap_or(self.position.head)
    }

    /// Notes that `head`, one of the roots up to its own, was returned.
    pub fn note_returned(&mut self, head: Head) {
        assert!(head.seq <= self.position.head.seq, "only a saved root is returned");
        if head.seq > self.returned().seq {
            self.last_returned = (head.seq < self.position.head.seq).then_some(head);
        }
    }
}

impl Catalog {
    /// A catalog with no shard written and no client.
    pub fn new(overview: Overview) -> Self {
        let shards = vec![None; overview.info.shards.div_ceil(PAGE_SHARDS) as usize];
        Self { overview, clients: Clients::default(), shards }
    }

    /// The last record that it covers.
    pub fn position(&self) -> &Position {
        &self.overview.position
    }

    /// One shard's state.
    pub fn shard(&self, shard: ShardId) -> &ShardState {
        static UNWRITTEN: LazyLock<ShardState> = LazyLock::new(ShardState::default);
        let page = self.shards.get((shard / PAGE_SHARDS) as usize).and_then(Option::as_ref);
        page.and_then(|page| page.get(shard)).unwrap_or(&UNWRITTEN)
    }

    /// One shard's state, to change. Its page is copied if a snapshot shares it.
    pub fn shard_mut(&mut self, shard: ShardId) -> &mut ShardState {
        let page = self.shards[(shard / PAGE_SHARDS) as usize].get_or_insert_default();
        Arc::make_mut(page).get_or_insert(shard)
    }

    /// The shards that were ever written, in order.
    pub fn written(&self) -> impl Iterator<Item = (ShardId, &ShardState)> {
        self.shards.iter().flatten().flat_map(|page| page.iter())
    }

    /// The shards that differ from `earlier`, a snapshot that this catalog grew from.
    pub fn changed_since<'a>(
        &'a self,
        earlier: &'a Catalog,
    ) -> impl Iterator<Item = (ShardId, &'a ShardState)> {
        let pages = self.shards.iter().zip(&earlier.shards);
        let changed = pages.filter_map(|(page, old)| {
            page.as_ref().filter(|page| !old.as_ref().is_some_and(|old| Arc::ptr_eq(old, page)))
        });
        let states = changed.flat_map(|page| page.iter());
        states.filter(|&(shard, state)| state != earlier.shard(shard))
    }

    /// The hash tree over all shard roots. It hashes every written shard's path.
    pub fn hash_tree(&self) -> HashTree {
        let mut tree = HashTree::new(self.overview.info.shards);
        tree.update(self.written().map(|(shard, state)| (shard, state.root)));
        tree
    }

    /// A `seq` whose commits were all made by `wall_micros`. See [`Timeline`] for how close it is.
    pub fn seq_at(&self, wall_micros: u64) -> Seq {
        self.overview.timeline.seq_at(wall_micros, self.position())
    }

    /// Takes in the record that follows [`position`](Self::position). Its root counts as not
    /// returned, until that is [noted](Overview::note_returned).
    pub fn apply(&mut self, record: &Record) {
        let position = record.position();
        assert_eq!(position.index, self.position().index + 1, "records apply in order");
        record.parts.iter().for_each(|part| prefetch(self.shard(part.shard)));
        record.parts.iter().flat_map(|part| self.shard(part.shard).logs.last()).for_each(prefetch);
        for part in &record.parts {
            self.shard_mut(part.shard).apply(part, &position);
        }
        if let Some(shards) = record.summary.compacts() {
            let written = self.written().map(|(shard, _)| shard);
            for shard in Vec::from_iter(written.filter(|it| shards.contains(it))) {
                self.shard_mut(shard).compaction =
                    Compaction { index: position.index, is_owed: true };
            }
        }
        let mut rules = std::mem::take(&mut self.overview.rules);
        rules.follow(record, self.shard(RULES_SHARD));
        self.overview.rules = rules;
        let overview = &mut self.overview;
        self.clients.apply(&record.summary, &mut overview.forgotten);
        overview.timeline.advance(&overview.position, position.time);
        overview.stalls.follow(&record.summary);
        if record.summary.commits > 0 && record.summary.line != overview.lines.of(Seq::MAX) {
            overview.landmarks.push(overview.position.head.into());
            overview.lines.advance(overview.position.head, record.summary.line);
        }
        if let Some(note) = &record.note {
            overview.note = Some((position.index, note.clone()));
            overview.info.epoch = overview.info.epoch.max(record.epoch());
        }
        if position.term != overview.position.term {
            overview.terms.drain(..overview.terms.len().saturating_sub(TERMS_KEPT - 1));
            overview.terms.push((position.index, position.term));
        }
        if position.head.seq > overview.position.head.seq {
            overview.last_returned = Some(overview.returned());
            overview.elapsed = record.summary.elapsed;
        }
        overview.position = position;
    }
}
