//! A shard's state: its tables, floors, rules and log files.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;

use super::loads::Loads;
use crate::legacy::{Absent, Upgrade, Versioned, take, v1, v3, v4_shards, v4_tables};
use crate::table::{self, Bands, Location, Span};
use crate::tree::{self, expiry};
use crate::{Root, Seq, ShardId, catalog};

/// A shard.
#[derive(Deserialize)]
pub struct ShardState {
    pub(crate) root: Root,
    pub(crate) flushed_seq: Seq,
    pub(crate) flushed_root: Root,
    pub(crate) tables: TableSet,
    pub(crate) logs: Vec<LogFile>,
}

impl Versioned for catalog::ShardPage {
    type V1 = BTreeMap<ShardId, v1::ShardState>;
    type V2 = BTreeMap<ShardId, ShardState>;

    fn take_v3(bytes: &[u8]) -> Option<(Self, &[u8])> {
        take(bytes, v4_shards::ShardPage::<v3::TableSet>::upgrade)
    }

    fn take_v4(bytes: &[u8]) -> Option<(Self, &[u8])> {
        take(bytes, v4_shards::ShardPage::<v4_shards::TableSet>::upgrade)
    }
}

impl Upgrade<catalog::ShardPage> for BTreeMap<ShardId, ShardState> {
    fn upgrade(self) -> catalog::ShardPage {
        Upgrade::<BTreeMap<_, _>>::upgrade(self).into()
    }
}

impl Upgrade<catalog::ShardState> for ShardState {
    fn upgrade(self) -> catalog::ShardState {
        catalog::ShardState {
            root: self.root,
            flushed_seq: self.flushed_seq,
            flushed_root: self.flushed_root,
            tables: self.tables.upgrade(),
            logs: self.logs.upgrade(),
            compaction: <_>::default(),
        }
    }
}

/// One file of a shard's log.
#[derive(Deserialize)]
pub struct LogFile {
    first_seq: Seq,
    len: u64,
    last_seq: Seq,
    root: Root,
    carried_end: u64,
    uncarried_index: u64,
}

impl Upgrade<catalog::LogFile> for LogFile {
    fn upgrade(self) -> catalog::LogFile {
        let Self { first_seq, len, last_seq, root, carried_end, uncarried_index } = self;
        catalog::LogFile { first_seq, len, last_seq, root, carried_end, uncarried_index }
    }
}

/// A shard's tables.
#[derive(Deserialize)]
pub struct TableSet {
    /// Each run's `seq` and tables.
    pub(crate) runs: Vec<(Seq, Vec<TableMeta>)>,
    pub(crate) settled: Seq,
    pub(crate) expiry: Option<Expiry>,
}

/// A long list, which lies apart from its shard's page.
impl Versioned for tree::TableSet {
    type V1 = Absent;
    type V2 = TableSet;

    fn take_v3(bytes: &[u8]) -> Option<(Self, &[u8])> {
        take(bytes, v3::TableSet::upgrade)
    }

    fn take_v4(bytes: &[u8]) -> Option<(Self, &[u8])> {
        take(bytes, v4_shards::TableSet::upgrade)
    }
}

impl Upgrade<tree::TableSet> for TableSet {
    fn upgrade(self) -> tree::TableSet {
        let runs = self.runs.into_iter().map(|(seq, tables)| tree::Run::new(seq, tables.upgrade()));
        let runs = runs.map(|run| v4_tables::Run::from(&run));
        let expiry = expiry::Expiry(self.expiry.map(|it| Arc::new(it.upgrade())));
        v4_shards::TableSet { runs: runs.collect(), settled: self.settled, expiry, numbers: None }
            .upgrade()
    }
}

/// Floors, rules and loads.
#[derive(Deserialize)]
pub struct Expiry {
    /// Each pattern's `below` and `since`.
    floors: BTreeMap<Bytes, (Seq, Seq)>,
    rules: BTreeMap<Bytes, u64>,
    loads: Loads,
}

impl Upgrade<expiry::Contents> for Expiry {
    fn upgrade(self) -> expiry::Contents {
        let floor = |(pattern, (below, since))| (pattern, expiry::Floor { below, since });
        expiry::Contents {
            floors: self.floors.into_iter().map(floor).collect(),
            rules: self.rules,
            loads: Arc::new(self.loads.upgrade()),
        }
    }
}

/// What a manifest says of one table.
#[derive(Deserialize)]
pub struct TableMeta {
    pub(crate) id: u64,
    pub(crate) size: u64,
    pub(crate) hash: Root,
    pub(crate) span: Span,
    pub(crate) clipped: bool,
    pub(crate) horizon: Seq,
    pub(crate) ahead: Seq,
    pub(crate) records: u64,
    pub(crate) tombstones: u64,
    pub(crate) strays: u64,
    pub(crate) bands: Bands,
    #[expect(dead_code, reason = "it said which marks the filters have, which no read now uses")]
    pub(crate) is_sparse: bool,
    pub(crate) has_ranges: bool,
    pub(crate) largest: u32,
    pub(crate) salt: u32,
    pub(crate) top: Location,
}

impl Upgrade<table::TableMeta> for TableMeta {
    fn upgrade(self) -> table::TableMeta {
        table::TableMeta {
            id: self.id,
            size: self.size,
            hash: self.hash,
            span: self.span,
            clipped: self.clipped,
            horizon: self.horizon,
            ahead: self.ahead,
            records: self.records,
            tombstones: self.tombstones,
            strays: self.strays,
            bands: self.bands,
            outline: None,
            has_ranges: self.has_ranges,
            largest: self.largest,
            salt: self.salt,
            top: self.top,
            lowest: 0,
            pins: Default::default(),
        }
    }
}
