//! Has the engine grow one real shard, and keeps its tables as they were at many moments.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use shardroot_cli::runtime;
use shardroot_store::disk::{Files, OsDisk};
use shardroot_store::layout::Layout;
use shardroot_store::tree::{TableMeta, TableSet};
use shardroot_store::{Options, Store};

use crate::model::Model;

/// How to grow a shard.
pub struct Growth {
    /// The bytes of tables at which to keep a moment, in rising order.
    pub sizes: Vec<u64>,
    /// Its log is flushed at this size.
    pub log_bytes: u64,
    pub largest_table: u64,
}

/// A shard at one moment.
#[derive(Clone)]
pub struct Moment {
    pub turns: u64,
    pub tables: TableSet,
    dir: PathBuf,
}

impl Moment {
    pub fn file(&self, table: &TableMeta) -> PathBuf {
        self.dir.join(table.id.to_string())
    }
}

pub fn files(dir: &Path) -> Arc<Files> {
    Arc::new(Files::new(Arc::new(OsDisk::new(dir)), 16))
}

impl Growth {
    /// Gives a moment for each size, and leaves their tables in `dir`.
    pub fn run(&self, model: Model, dir: &Path) -> Result<Vec<Moment>> {
        let live = dir.join("live");
        let (memory, largest_table) = (8 * self.log_bytes, self.largest_table);
        let (shards, history) = (Some(1), Some(0));
        let store = Store::open(
            &live,
            Options { shards, memory, history, largest_table, ..Options::creating() },
        )?;
        let (mut commits, mut moments, mut kept) = (model.commits(), Vec::new(), BTreeSet::new());
        // A turn takes about 2 kB of log, so a log overshoots by a sixteenth at most.
        let at_once = (self.log_bytes / 32_000).max(1) as usize;
        while moments.len() < self.sizes.len() {
            let flushes = store.storage_stats().flushes;
            while store.storage_stats().flushes == flushes {
                if store.storage_stats().log_memory > self.log_bytes {
                    sleep(Duration::from_millis(20));
                }
                let sent = commits.by_ref().take(at_once).map(|it| store.commit_async(it));
                runtime::block_on(try_join_all(sent))?;
            }
            let moment = at_rest(&store, dir)?;
            while self.sizes.get(moments.len()).is_some_and(|&size| size <= moment.tables.bytes()) {
                for table in moment.tables.tables().filter(|it| kept.insert(it.id)) {
                    fs::hard_link(live.join(table.name(0).path()), moment.file(table))?;
                }
                moments.push(moment.clone());
            }
        }
        store.close()?;
        fs::remove_dir_all(live)?;
        Ok(moments)
    }
}

/// At the real rate, a shard's merges end long before its next flush.
fn at_rest(store: &Store, dir: &Path) -> Result<Moment> {
    while store.storage_stats().debt_bytes > 0 {
        sleep(Duration::from_millis(1));
    }
    store.checkpoint()?;
    let state = Layout::open(&files(store.env().disk.location()))?.catalog.shard(0).clone();
    // Its ids are ahead of this store's `seq`, but a forged store's has passed them all.
    let tables = TableSet { numbers: Default::default(), ..state.tables };
    Ok(Moment { turns: state.flushed_seq, tables, dir: dir.into() })
}
