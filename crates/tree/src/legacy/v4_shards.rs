//! A shard's tables in format 4, which listed the [numbers](crate::tree::Numbers) of 128 prefixes.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::Upgrade;
use super::v4_tables::Run;
use crate::commit::Number;
use crate::tree::{self, Expiry, Inherited};
use crate::{Root, Seq, ShardId, catalog};

/// A page of shards in format 3 or 4, whose `Tables` differ.
pub type ShardPage<Tables> = BTreeMap<ShardId, ShardState<Tables>>;

#[derive(Deserialize)]
pub struct ShardState<Tables> {
    root: Root,
    flushed_seq: Seq,
    flushed_root: Root,
    tables: Tables,
    logs: Vec<catalog::LogFile>,
}

#[derive(Deserialize)]
pub struct TableSet {
    pub(super) runs: Vec<Run>,
    pub(super) settled: Seq,
    pub(super) expiry: Expiry,
    pub(super) numbers: Option<Numbers>,
}

#[derive(Default, Deserialize)]
pub struct Numbers {
    highest: Vec<(u64, Number)>,
    floors: [Number; 2],
    forgotten: Seq,
}

impl<Tables: Upgrade<tree::TableSet>> Upgrade<catalog::ShardPage> for ShardPage<Tables> {
    fn upgrade(self) -> catalog::ShardPage {
        Upgrade::<BTreeMap<_, _>>::upgrade(self).into()
    }
}

impl<Tables: Upgrade<tree::TableSet>> Upgrade<catalog::ShardState> for ShardState<Tables> {
    fn upgrade(self) -> catalog::ShardState {
        let Self { root, flushed_seq, flushed_root, tables, logs } = self;
        let (tables, compaction) = (tables.upgrade(), <_>::default());
        catalog::ShardState { root, flushed_seq, flushed_root, tables, logs, compaction }
    }
}

impl Upgrade<tree::TableSet> for TableSet {
    fn upgrade(self) -> tree::TableSet {
        let Self { runs, settled, expiry, numbers } = self;
        let Numbers { highest, floors, forgotten } = numbers.unwrap_or_default();
        let keys = tree::TableSet { runs: runs.upgrade(), settled, expiry, ..Default::default() };
        Inherited { highest, floors, forgotten, is_unlearned: true }.beside(keys)
    }
}
