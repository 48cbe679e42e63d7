//! RocksDB in this process, with the shard as a key prefix.
//!
//! Several threads write unsynced batches. One more calls `SyncWAL`, and then answers every commit
//! that was written before the call. Unlike Shardroot's, its readers can see unsynced data.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rocksdb::{
    BlockBasedOptions, Cache, DB, DBCompressionType, DataBlockIndexType, Options, ReadOptions,
    SliceTransform, WriteBatch,
};
use shardroot_load::{Readers, Reply};
use shardroot_store::{Answer, Bytes, Item, Page, Read, Scan};

use super::grouped::{Grouped, answer};
use super::{Tuning, flat_key, found, puts};

/// The shard, the conversation and the kind of key: what a scan stays within.
const PREFIX_BYTES: usize = 2 + 17;

/// What flushes and compaction may write for each commit. Much less would stall commits in a minute.
const BACKGROUND_BYTES: f64 = 1400.0;

/// What to tune for. Shardroot gets one configuration for both.
#[derive(Clone, Copy)]
pub enum Use<'a> {
    Commits { rate: f64, tuning: &'a Tuning },
    Reads { cache_bytes: usize },
}

pub fn open(dir: &Path, tuned_for: Use) -> Result<Arc<DB>> {
    let mut options = Options::default();
    options.create_if_missing(true);
    options.increase_parallelism(std::thread::available_parallelism()?.get().div_ceil(2) as i32);
    let unordered = matches!(tuned_for, Use::Commits { tuning, .. } if tuning.unordered);
    options.set_unordered_write(unordered);
    options.set_enable_pipelined_write(!unordered);
    options.set_allow_concurrent_memtable_write(true);
    options.set_write_buffer_size(128 << 20);
    options.set_max_write_buffer_number(6);
    options.set_max_bytes_for_level_base(512 << 20);
    options.set_max_subcompactions(4);
    options.set_recycle_log_file_num(8);
    options.set_compression_type(DBCompressionType::None);
    if let Use::Commits { rate, tuning } = tuned_for {
        // Few, small and steady background writes keep the log's syncs from queueing behind them.
        options.set_write_buffer_size(64 << 20);
        options.set_max_write_buffer_number(12);
        options.set_level_zero_file_num_compaction_trigger(16);
        options.set_level_zero_slowdown_writes_trigger(40);
        options.set_level_zero_stop_writes_trigger(72);
        options.set_max_bytes_for_level_base(1 << 30);
        options.set_target_file_size_base(16 << 20);
        options.set_bytes_per_sync(256 << 10);
        if rate.is_finite() {
            let each = tuning.background_bytes.unwrap_or(BACKGROUND_BYTES);
            options.set_ratelimiter((rate.max(100_000.0) * each) as i64, 1_000, 10);
        }
        options = options.get_options_from_string(&tuning.options)?;
    }

    if let Use::Reads { cache_bytes } = tuned_for {
        let mut tables = BlockBasedOptions::default();
        tables.set_block_cache(&Cache::new_hyper_clock_cache(cache_bytes, 0));
        tables.set_bloom_filter(10.0, false);
        tables.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);
        options.set_block_based_table_factory(&tables);
        options.set_prefix_extractor(SliceTransform::create_fixed_prefix(PREFIX_BYTES));
    }
    Ok(Arc::new(DB::open(&options, dir)?))
}

pub fn start(db: Arc<DB>, (writers, group): (usize, usize), readers: usize) -> Grouped {
    let reader = db.clone();
    let read_all = move |reads: &[Read]| {
        reads.iter().map(|it| read(&reader, it).map_err(|error| error.to_string())).collect()
    };
    let mut grouped = Grouped::new(group, Readers::new(readers, read_all), Vec::new());

    let (written, unsynced) = crossbeam_channel::unbounded::<Vec<Reply>>();
    for _ in 0..writers {
        let (db, written) = (db.clone(), written.clone());
        grouped.add_writer(move |commits, replies| {
            let mut batch = WriteBatch::with_capacity_bytes(512 * commits.len());
            commits.iter().flat_map(puts).for_each(|(key, value)| batch.put(key, value));
            match db.write(batch) {
                Ok(()) => written.send(replies).expect("the syncer outlives the writers"),
                Err(error) => answer(replies, Err(error.into())),
            }
        });
    }
    grouped.spawn(move || {
        for first in &unsynced {
            let covered: Vec<_> = std::iter::once(first).chain(unsynced.try_iter()).collect();
            let synced = db.flush_wal(true).map_err(Into::into);
            answer(covered.into_iter().flatten(), synced);
        }
    });
    grouped
}

fn read(db: &DB, read: &Read) -> Result<Answer, rocksdb::Error> {
    match read {
        Read::Get { shard, key } => db.get(flat_key(*shard, key)).map(found),
        Read::Scan(scan) => latest(db, scan).map(Answer::Page),
    }
}

/// The last entries under the prefix `scan.start`.
fn latest(db: &DB, scan: &Scan) -> Result<Page, rocksdb::Error> {
    let prefix = flat_key(scan.shard, &scan.start);
    assert!(scan.reverse && prefix.len() == PREFIX_BYTES, "not a scan of the latest messages");
    let mut options = ReadOptions::default();
    options.set_prefix_same_as_start(true);
    let mut cursor = db.raw_iterator_opt(options);
    cursor.seek_for_prev([&prefix[..], &[u8::MAX]].concat());

    let mut entries = Vec::with_capacity(scan.limit);
    while entries.len() < scan.limit
        && let Some((key, value)) = cursor.item().filter(|(key, _)| key.starts_with(&prefix))
    {
        let (key, value) = (Bytes::copy_from_slice(&key[2..]), Bytes::copy_from_slice(value));
        entries.push(Item { key, value, version: 0 });
        cursor.prev();
    }
    cursor.status().map(|()| Page { entries, cursor: None })
}
