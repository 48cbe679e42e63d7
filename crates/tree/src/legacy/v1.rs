//! Format 1, which release 0.1.0 wrote, where it differs from format 2.

use bytes::Bytes;
use serde::Deserialize;

use super::Upgrade;
use super::v2::{self, LogFile, PageRef, Position};
use crate::catalog::Points;
use crate::format::Digest;
use crate::table::{Location, Span};
use crate::{Info, Root, Seq};

/// A manifest.
#[derive(Deserialize)]
pub struct Manifest {
    generation: u64,
    closed: bool,
    vouched: u64,
    next_table: u64,
    overview: Overview,
    shard_pages: Vec<Option<PageRef>>,
    client_pages: Vec<Option<PageRef>>,
}

impl Upgrade<v2::Manifest> for Manifest {
    fn upgrade(self) -> v2::Manifest {
        v2::Manifest {
            generation: self.generation,
            closed: self.closed,
            vouched: self.vouched,
            next_table: self.next_table,
            overview: self.overview.upgrade(),
            unsynced: Vec::new(),
            shard_pages: self.shard_pages,
            client_pages: self.client_pages,
            trace_pages: Vec::new(),
            directories: Vec::new(),
        }
    }
}

/// An overview, which had dates and no ages.
#[derive(Deserialize)]
pub struct Overview {
    info: Info,
    replicated: bool,
    salt: u64,
    position: Position,
    note: Option<(u64, Bytes)>,
    terms: Vec<(u64, u64)>,
    forgotten: v2::Forgotten,
    timeline: Points,
}

impl Upgrade<v2::Overview> for Overview {
    fn upgrade(self) -> v2::Overview {
        let Self { info, replicated, salt, position, note, terms, forgotten, timeline } = self;
        let ages = v2::Ages {
            elapsed: v2::Ages::FROM_DATES,
            monotonic: 0,
            wall: 0,
            points: Points::default(),
        };
        let timeline = v2::Timeline { points: timeline, behind_since: None };
        v2::Overview { info, replicated, salt, position, note, terms, forgotten, timeline, ages }
    }
}

/// A client, whose receipts had no digests.
#[derive(Deserialize)]
pub struct Client {
    transient: bool,
    first: u64,
    highest: u64,
    last_seq: Seq,
    floor: u64,
    receipts: Vec<(u64, v2::Receipt)>,
}

impl Upgrade<v2::Client> for Client {
    fn upgrade(self) -> v2::Client {
        let Self { transient, first, highest, last_seq, floor, receipts } = self;
        let undigested = |(number, receipt)| (number, receipt, Digest::UNKNOWN);
        let receipts = receipts.into_iter().map(undigested).collect();
        v2::Client { transient, first, highest, last_seq, floor, receipts }
    }
}

/// A shard, which had no floors or rules.
#[derive(Deserialize)]
pub struct ShardState {
    root: Root,
    flushed_seq: Seq,
    flushed_root: Root,
    runs: Vec<(Seq, Vec<TableMeta>)>,
    settled: Seq,
    logs: Vec<LogFile>,
}

impl Upgrade<v2::ShardState> for ShardState {
    fn upgrade(self) -> v2::ShardState {
        let Self { root, flushed_seq, flushed_root, runs, settled, logs } = self;
        let runs = runs.into_iter().map(|(seq, tables)| (seq, tables.upgrade())).collect();
        let tables = v2::TableSet { runs, settled, expiry: None };
        v2::ShardState { root, flushed_seq, flushed_root, tables, logs }
    }
}

/// A table, which had no bands and did not say if a key was ahead.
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

impl Upgrade<v2::TableMeta> for TableMeta {
    fn upgrade(self) -> v2::TableMeta {
        v2::TableMeta {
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
        }
    }
}
