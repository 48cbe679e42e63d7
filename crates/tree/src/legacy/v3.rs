//! Format 3 differs only in a shard's tables, which had no [`Numbers`](crate::tree::Numbers).

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;

use super::Upgrade;
use crate::tree::{self, Expiry, Run};
use crate::{Root, Seq, ShardId, catalog};

pub type ShardPage = BTreeMap<ShardId, ShardState>;

#[derive(Deserialize)]
pub struct ShardState {
    root: Root,
    flushed_seq: Seq,
    flushed_root: Root,
    tables: TableSet,
    logs: Vec<catalog::LogFile>,
}

#[derive(Deserialize)]
pub struct TableSet {
    runs: Arc<[Run]>,
    settled: Seq,
    expiry: Expiry,
}

impl Upgrade<catalog::ShardPage> for ShardPage {
    fn upgrade(self) -> catalog::ShardPage {
        Upgrade::<BTreeMap<_, _>>::upgrade(self).into()
    }
}

impl Upgrade<catalog::ShardState> for ShardState {
    fn upgrade(self) -> catalog::ShardState {
        let Self { root, flushed_seq, flushed_root, tables, logs } = self;
        catalog::ShardState { root, flushed_seq, flushed_root, tables: tables.upgrade(), logs }
    }
}

impl Upgrade<tree::TableSet> for TableSet {
    fn upgrade(self) -> tree::TableSet {
        let Self { runs, settled, expiry } = self;
        tree::TableSet { runs, settled, expiry, numbers: Default::default() }
    }
}
