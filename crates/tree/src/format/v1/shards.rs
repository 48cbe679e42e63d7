//! A shard's state in format 1, whose tables had no bands and did not say if a key was ahead.

use serde::Deserialize;

use crate::catalog::{self, LogFile};
use crate::table::{self, Location, Span};
use crate::{Root, Seq, tree};

#[derive(Deserialize)]
pub struct ShardState {
    root: Root,
    flushed_seq: Seq,
    flushed_root: Root,
    /// Each run's `seq` and tables.
    runs: Vec<(Seq, Vec<TableMeta>)>,
    settled: Seq,
    logs: Vec<LogFile>,
}

#[derive(Deserialize)]
struct TableMeta {
    id: u64,
    size: u64,
    hash: Root,
    span: Span,
    clipped: bool,
    horizon: Seq,
    records: u64,
    tombstones: u64,
    has_ranges: bool,
    largest: u32,
    salt: u32,
    top: Location,
}

impl ShardState {
    pub fn upgrade(self) -> catalog::ShardState {
        let Self { root, flushed_seq, flushed_root, runs, settled, logs } = self;
        let runs = runs.into_iter().map(|(seq, tables)| {
            tree::Run::new(seq, tables.into_iter().map(TableMeta::upgrade).collect())
        });
        let tables = tree::TableSet { runs: runs.collect(), settled, ..Default::default() };
        catalog::ShardState { root, flushed_seq, flushed_root, tables, logs }
    }
}

impl TableMeta {
    fn upgrade(self) -> table::TableMeta {
        table::TableMeta {
            id: self.id,
            size: self.size,
            hash: self.hash,
            span: self.span,
            clipped: self.clipped,
            horizon: self.horizon,
            ahead: Seq::MAX,
            records: self.records,
            tombstones: self.tombstones,
            strays: self.records,
            bands: Default::default(),
            is_sparse: false,
            has_ranges: self.has_ranges,
            largest: self.largest,
            salt: self.salt,
            top: self.top,
            pins: Default::default(),
        }
    }
}
