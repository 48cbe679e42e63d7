//! What an image says: a catalog, and the blobs that hold its shards.

use std::collections::BTreeSet;

use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;

use crate::catalog::{Catalog, Clients, Info, LogFile, Overview, Pages, ShardState, Traces};
use crate::format::batch::Stamp;
use crate::format::{self, Name, VERSION, Versioned, entry};
use crate::observer::Snapshot;
use crate::roots::HashTree;
use crate::table::TableMeta;
use crate::{Error, Head, Result, Root, Seq, ShardId, limits, watermark};

/// A store's state at one saved record, without the bytes of its tables and logs.
#[derive(Clone)]
pub struct Image {
    pub(super) catalog: Catalog,
}

/// One of a shard's tables, or all of its log that no table holds yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blob {
    /// Its shard.
    pub shard: ShardId,
    /// Names its contents: within a shard, equal ids mean equal bytes on any replica.
    pub id: Root,
    /// Its length.
    pub len: u64,
    /// What it is.
    pub kind: BlobKind,
    /// Its file, or its first, in the store that the image was taken of.
    pub file: Name,
}

/// What a [`Blob`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlobKind {
    /// A table. Its id is the BLAKE3 of its bytes.
    Table,
    /// Log entries. Its id is the BLAKE3 of the shard's roots before and after them.
    Log,
}

impl Image {
    pub(super) fn new(mut catalog: Catalog) -> Self {
        // The salt is the directory's secret, and no other directory has a use for it.
        catalog.overview.salt = 0;
        Self { catalog }
    }

    /// The image of `snapshot`, with what is known now of how old its commits are, and when they were saved.
    pub(super) fn of(snapshot: &Snapshot) -> Self {
        let (mut catalog, seq) = (snapshot.catalog().clone(), snapshot.head().seq);
        let said = watermark::stamp(snapshot.files()).ok().flatten().filter(|it| it.0 >= seq);
        let now = snapshot.env().clock.wall_micros();
        catalog.overview.stalls.see(Stamp { seq, time: said.map_or(now, |it| it.1.min(now)) });
        catalog.overview.ages = snapshot.commit_ages();
        // A store that is restored from it gives the later `seq`s to new commits.
        catalog.overview.ages.cut(seq);
        Self::new(catalog)
    }

    /// The image of the store that `info` names, before its first commit.
    pub fn empty(info: Info) -> Self {
        let mut overview = Overview { info, ..Overview::default() };
        overview.position.head.root = HashTree::new(info.shards).root();
        Self::new(Catalog::new(overview))
    }

    /// The image of a lone store that has only these `shards` of it, and so another root.
    pub fn only(&self, shards: std::ops::Range<ShardId>) -> Self {
        let overview = self.catalog.overview.clone();
        let mut catalog =
            Catalog::new(Overview { replicated: false, last_returned: None, ..overview });
        for (shard, state) in self.catalog.written().filter(|it| shards.contains(&it.0)) {
            *catalog.shard_mut(shard) = state.clone();
        }
        catalog.overview.position.head.root = catalog.hash_tree().root();
        Self::new(catalog)
    }

    /// Which store it is of.
    pub fn info(&self) -> Info {
        self.catalog.overview.info
    }

    /// What its partition's clock said at its root, or 0 if that had not started.
    pub fn clock_at_root(&self) -> u64 {
        self.catalog.overview.elapsed
    }

    /// What its partition's clock said when it was made, or 0 if that had not started, and how
    /// old its commits were.
    pub fn times(&self) -> (u64, crate::catalog::Ages) {
        let overview = &self.catalog.overview;
        (overview.clock(&overview.ages), overview.ages.clone())
    }

    /// Its root.
    pub fn head(&self) -> Head {
        self.catalog.position().head
    }

    /// The index of its last record.
    pub fn index(&self) -> u64 {
        self.catalog.position().index
    }

    /// The shards that were asked to compact after the record with that `index`.
    pub fn compacted_since(&self, index: u64) -> impl Iterator<Item = ShardId> {
        let written = self.catalog.written();
        written.filter(move |(_, it)| it.compaction.index > index).map(|(shard, _)| shard)
    }

    /// The index of its last order to compact, and how many shards still owe one.
    pub fn compactions(&self) -> (u64, usize) {
        let orders = self.catalog.written().map(|(_, it)| it.compaction);
        orders.fold((0, 0), |(last, owed), it| (it.index.max(last), owed + usize::from(it.is_owed)))
    }

    /// Whether a compaction on request may have removed values that it has, by the time of `later`.
    pub fn is_compacted_in(&self, later: &Catalog) -> bool {
        let order = |shard| self.catalog.shard(shard).compaction;
        let mut orders = later.written().map(|(shard, it)| (shard, it.compaction.index));
        let name = |blob: Blob| order(blob.shard).is_owed.then_some((blob.shard, blob.id));
        let kept = BTreeSet::from_iter(blobs_of(later).filter_map(name));
        orders.any(|(shard, index)| ![0, order(shard).index].contains(&index))
            || self.blobs().filter_map(name).any(|it| !kept.contains(&it))
    }

    /// The term of its last record.
    pub fn term(&self) -> u64 {
        self.catalog.position().term
    }

    /// The latest replication note, with the index of its record.
    pub fn note(&self) -> Option<(u64, Bytes)> {
        self.catalog.overview.note.clone()
    }

    /// A root that the store had reached by a time. See [`Timeline`](crate::catalog::Timeline).
    pub fn seq_at(&self, wall_micros: u64) -> Seq {
        self.catalog.seq_at(wall_micros)
    }

    /// The last root up to `made` that is known to have been saved by a time. See
    /// [`Stalls`](crate::catalog::Stalls).
    pub fn saved_by(&self, wall_micros: u64, made: Seq) -> Seq {
        self.catalog.overview.stalls.saved_by(wall_micros, made)
    }

    /// See [`Stalls::in_doubt_after`](crate::catalog::Stalls::in_doubt_after).
    pub fn in_doubt_after(&self, wall_micros: u64) -> Option<Seq> {
        self.catalog.overview.stalls.in_doubt_after(wall_micros)
    }

    /// How old its commits are at least, for [`adopt_ages`](crate::ReplicaLog::adopt_ages).
    pub fn ages(&self, clock: &dyn crate::env::Clock) -> Bytes {
        self.catalog.overview.ages.export(clock)
    }

    /// Whether it is of the store that `own` describes, or of one that a forced recovery made of it
    /// with nothing lost. Two logs with one term at one index agree up to there.
    pub(super) fn continues(&self, own: &Overview) -> bool {
        let (info, at) = (self.info(), own.position);
        let term = self.catalog.overview.terms.iter().rfind(|&&(first, _)| first <= at.index);
        let holds = at.index <= self.index() && term.is_some_and(|&(_, term)| term == at.term);
        let recovered = own.info.epoch < info.epoch && (at.index == 0 || holds);
        own.info == info || (recovered && Info { epoch: info.epoch, ..own.info } == info)
    }

    /// Whether it has every number that `snapshot`, of the same root, lists after its last commit.
    pub fn has_used_numbers_of(&self, snapshot: &Snapshot) -> bool {
        let mut listed = snapshot.catalog().clients.listed_after(self.head().seq);
        listed.all(|(name, it)| self.catalog.clients.highest(name) >= Some(it.highest))
    }

    /// Every blob, by shard.
    pub fn blobs(&self) -> impl Iterator<Item = Blob> {
        blobs_of(&self.catalog)
    }

    /// The bytes in the tables that its store has written since `earlier`, an image of the same
    /// directory. Table ids only rise, so `earlier` is given as its [`last_table`](Self::last_table).
    pub fn bytes_written_after(&self, earlier: u64) -> u64 {
        self.tables().filter(|table| table.id > earlier).map(|table| table.size).sum()
    }

    /// The bytes in its logs that came after `seq`, taking each file's to have come evenly.
    pub fn bytes_logged_after(&self, seq: Seq) -> u64 {
        let logs = self.catalog.written().flat_map(|(_, state)| &state.logs);
        let later = |log: &LogFile| {
            let span = log.last_seq.saturating_sub(log.first_seq) + 1;
            let share = log.last_seq.saturating_sub(seq).min(span) as f64 / span as f64;
            (log.len as f64 * share) as u64
        };
        logs.map(later).sum()
    }

    /// The highest id among its tables, or 0.
    pub fn last_table(&self) -> u64 {
        self.tables().map(|table| table.id).max().unwrap_or(0)
    }

    fn tables(&self) -> impl Iterator<Item = &TableMeta> {
        self.catalog.written().flat_map(|(_, state)| state.tables.tables())
    }

    /// The description in pages. A page keeps its bytes for as long as its shards or clients do not
    /// change, so a backup need only store those that differ.
    pub fn pages(&self) -> Vec<Vec<u8>> {
        let mut pages = vec![serialized(&self.catalog.overview)];
        pages.extend(encode_pages(&self.catalog.shards));
        pages.extend(encode_pages(self.catalog.clients.pages()));
        pages.extend(encode_pages(self.catalog.clients.traces.pages()));
        pages
    }

    /// Reads what [`pages`](Self::pages) gave in format `version`. `None` unless its shard roots
    /// make its global root.
    pub fn from_pages(version: u32, pages: &[impl AsRef<[u8]>]) -> Option<Self> {
        let (overview, pages) = pages.split_first()?;
        let overview = Overview::decode_as(version, overview.as_ref())?;
        let shards = Some(overview.info.shards).filter(|n| (1..=limits::SHARDS).contains(n))?;
        let mut catalog = Catalog::new(overview);
        let (shard_pages, pages) = pages.split_at_checked(catalog.shards.len())?;
        let (client_pages, trace_pages) = pages.split_at_checked(catalog.clients.pages().len())?;
        catalog.shards = decode_pages(version, shard_pages)?;
        catalog.drop_doubtful_loads(version);
        catalog.clients = Clients::from_pages(decode_pages(version, client_pages)?);
        catalog.clients.traces = Traces::from_pages(decode_pages(version, trace_pages)?);
        let sound = catalog.written().all(|(shard, state)| {
            let has_root = !state.logs.is_empty() || state.flushed_root == state.root;
            has_root && shard < shards && std::ptr::eq(catalog.shard(shard), state)
        });
        (sound && catalog.hash_tree().root() == catalog.position().head.root)
            .then_some(Self { catalog })
    }

    /// The description as one message.
    pub fn encode(&self) -> Vec<u8> {
        format::seal(&(VERSION, self.pages()))
    }

    /// Reads and checks what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let unsealed: Option<(u32, Vec<&[u8]>)> = format::unseal(bytes);
        unsealed.and_then(|(version, pages)| Self::from_pages(version, &pages)).ok_or_else(|| {
            Error::Invalid("the image is damaged, or from a newer release: ask again".into())
        })
    }
}

pub(super) fn blobs_of(catalog: &Catalog) -> impl Iterator<Item = Blob> {
    catalog.written().flat_map(|(shard, state)| shard_blobs(shard, state))
}

pub(super) fn shard_blobs(shard: ShardId, state: &ShardState) -> impl Iterator<Item = Blob> {
    let tables = state.tables.tables().map(move |table| Blob {
        shard,
        id: table.hash,
        len: table.size,
        kind: BlobKind::Table,
        file: Name::Table { shard, id: table.id },
    });
    tables.chain(log_blob(shard, state))
}

pub(super) fn log_blob(shard: ShardId, state: &ShardState) -> Option<Blob> {
    Some(Blob {
        shard,
        id: Root(blake3::hash([state.flushed_root.0, state.root.0].as_flattened()).into()),
        len: state.log_bytes(),
        kind: BlobKind::Log,
        file: state.logs.first()?.extent(shard).file,
    })
}

/// Checks that `bytes` are the whole log of a shard in `state`.
pub(super) fn check_log(shard: ShardId, state: &ShardState, bytes: &[u8]) -> Result<()> {
    let root = entry::advance(state.flushed_root, bytes);
    if root == state.root && entry::check(bytes, shard, state.flushed_seq).is_ok() {
        return Ok(());
    }
    let first_seq = state.logs.first().map_or(0, |log| log.first_seq);
    Err(Name::Log { shard, first_seq }.damaged("its entries do not lead to the shard's root"))
}

fn serialized(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    format::serialize(value, &mut bytes);
    bytes
}

fn encode_pages<T: Serialize>(pages: &Pages<T>) -> impl Iterator<Item = Vec<u8>> {
    pages.iter().map(|page| page.as_ref().map(serialized).unwrap_or_default())
}

fn decode_pages<T: Versioned>(version: u32, pages: &[impl AsRef<[u8]>]) -> Option<Pages<T>> {
    let decode = |bytes: &[u8]| match bytes {
        [] => Some(None),
        _ => T::decode_as(version, bytes).map(|page| Some(Arc::new(page))),
    };
    pages.iter().map(|page| decode(page.as_ref())).collect()
}
