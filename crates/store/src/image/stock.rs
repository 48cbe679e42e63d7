//! What a destination already has that may serve for an image: its own store, and whatever earlier
//! fetches have staged, for any image and from any peer.

use std::collections::{BTreeMap, BTreeSet};

use super::describe::{log_blob, shard_blobs};
use super::install::staged_name;
use super::progress::Entry;
use super::{Blob, BlobKind, Image};
use crate::catalog::{Catalog, ShardState};
use crate::disk::Files;
use crate::format::record::Position;
use crate::format::{Dir, Extent, Name};
use crate::layout::Layout;
use crate::{Result, Root, Seq, ShardId};

pub(super) struct Stock<'a> {
    own: Option<&'a Layout>,
    own_kinship: Kinship,
    damaged: &'a [ShardId],
    /// Every table, log and staged file in the directory.
    pub names: BTreeSet<Name>,
    /// The latest state that was staged of each shard, with its image's `seq`.
    staged: BTreeMap<ShardId, (Seq, ShardState)>,
}

/// One shard as of some root, with all of its tables at hand.
pub(super) struct Base<'a> {
    pub state: &'a ShardState,
    /// The root's `seq`.
    pub seq: Seq,
    pub kinship: Kinship,
    /// Where to read its log.
    pub log: Vec<Extent>,
    /// Whether an install can take its log as it is. It cannot if parts lie only in the commit log.
    pub is_log_whole: bool,
}

/// How far a base's history is known to be the image's.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Kinship {
    /// It holds something that the image does not, or it is too old to tell.
    Unknown,
    /// Neither was ever replicated. Only a check of the roots can tell a copy that went its own way.
    Likely,
    /// Both logs have the same term at the base's last index, so they agree up to there.
    Proven,
}

impl<'a> Stock<'a> {
    /// Takes stock for `image`. No file of the store's own `damaged` shards is used.
    pub fn take(
        files: &Files,
        own: Option<&'a Layout>,
        damaged: &'a [ShardId],
        progress: Vec<Entry>,
        image: &Image,
    ) -> Result<Self> {
        let mut names = BTreeSet::new();
        for dir in [Dir::Logs, Dir::Tables, Dir::Staging] {
            names.extend(files.list(dir)?);
        }
        let theirs = &image.catalog;
        let own_kinship =
            own.map_or(Kinship::Unknown, |own| kinship(own.catalog.position(), theirs));
        let mut stock = Self { own, own_kinship, damaged, names, staged: BTreeMap::new() };
        for Entry { store, position, shards } in progress {
            if store != image.info().id || kinship(&position, theirs) != Kinship::Proven {
                continue;
            }
            for (shard, state) in shards {
                let is_earlier = state.last_seq() <= theirs.shard(shard).last_seq();
                if is_earlier && stock.has_all(shard, &state) {
                    stock.staged.insert(shard, (position.head.seq, state));
                }
            }
        }
        Ok(stock)
    }

    /// The latest state of `shard` that can be built on.
    pub fn base(&self, shard: ShardId) -> Option<Base<'_>> {
        let bases = self.own_base(shard).into_iter().chain(self.staged_base(shard));
        bases.max_by_key(|base| (base.kinship == Kinship::Proven, base.seq))
    }

    /// The id of each table of `shard` that the store has and that may be kept, by its hash.
    pub fn own_tables(&self, shard: ShardId) -> BTreeMap<Root, u64> {
        let tables = self.own_state(shard).into_iter().flat_map(|state| state.tables.tables());
        let present = tables.filter(|table| self.names.contains(&table.name(shard)));
        present.map(|table| (table.hash, table.id)).collect()
    }

    pub fn is_staged(&self, blob: &Blob) -> bool {
        self.names.contains(&staged_name(blob))
    }

    /// The staged files that make up the bases.
    pub fn staged_in_bases(&self) -> impl Iterator<Item = Name> {
        let blobs = self.staged.iter().flat_map(|(&shard, (_, state))| shard_blobs(shard, state));
        blobs.map(|blob| staged_name(&blob))
    }

    /// Bytes in all its files. Those that an image does not use are free once that is installed.
    pub fn bytes(&self, files: &Files) -> Result<u64> {
        self.names.iter().map(|&name| Ok(files.removable_size(name)?.unwrap_or(0))).sum()
    }

    fn own_state(&self, shard: ShardId) -> Option<&ShardState> {
        Some(self.own?.catalog.shard(shard)).filter(|_| !self.damaged.contains(&shard))
    }

    fn own_base(&self, shard: ShardId) -> Option<Base<'_>> {
        let (own, state) = (self.own?, self.own_state(shard)?);
        let has_tables = self.own_tables(shard).len() == state.tables.tables().count();
        let has_logs = state.logs.iter().all(|log| self.names.contains(&log.extent(shard).file));
        has_tables.then(|| Base {
            state,
            // A shard that the store never wrote has everything to fetch, and so goes first.
            seq: if state.last_seq() == 0 { 0 } else { own.catalog.position().head.seq },
            kinship: self.own_kinship,
            log: own.extents(shard),
            is_log_whole: has_logs && own.copies.of(shard).next().is_none(),
        })
    }

    fn staged_base(&self, shard: ShardId) -> Option<Base<'_>> {
        let (seq, state) = self.staged.get(&shard)?;
        let extent = |log: Blob| Extent { file: staged_name(&log), offset: 0, len: log.len };
        let log = log_blob(shard, state).map(extent).into_iter().collect();
        Some(Base { state, seq: *seq, kinship: Kinship::Proven, log, is_log_whole: true })
    }

    fn has_all(&self, shard: ShardId, state: &ShardState) -> bool {
        let own = self.own_tables(shard);
        let is_own = |blob: &Blob| blob.kind == BlobKind::Table && own.contains_key(&blob.id);
        shard_blobs(shard, state).all(|blob| is_own(&blob) || self.is_staged(&blob))
    }
}

fn kinship(ours: &Position, theirs: &Catalog) -> Kinship {
    match theirs.overview.terms.iter().rfind(|&&(first, _)| first <= ours.index) {
        Some(&(_, term)) if term == ours.term && term > 0 => Kinship::Proven,
        None if ours.term == 0 => Kinship::Likely,
        _ => Kinship::Unknown,
    }
}
