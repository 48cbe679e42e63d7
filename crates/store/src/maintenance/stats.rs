//! What an operator wants to know of tables, memory and background work.

use std::cmp::Reverse;
use std::time::Duration;

use super::Maintenance;
use crate::{Map, ShardId};

/// How many shards each ranking lists.
const RANKED: usize = 10;

/// A shard's write rate is averaged over about this long.
const RATE_WINDOW: Duration = Duration::from_secs(30);

/// The state of a store's tables and of the work on them. Counters start at 0 when it is opened.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct StorageStats {
    /// Table files.
    pub tables: u64,
    /// Their bytes.
    pub table_bytes: u64,
    /// Bytes of shard logs that are not yet in tables.
    pub log_bytes: u64,
    /// Memory that those logs and their indexes take.
    pub log_memory: u64,
    /// Memory that cached blocks take.
    pub cache_memory: u64,
    /// Blocks that reads fetched from tables, because they were not cached.
    pub block_reads: u64,
    /// Logs turned into tables.
    pub flushes: u64,
    /// Bytes that flushes wrote.
    pub flushed_bytes: u64,
    /// Merges finished.
    pub merges: u64,
    /// Bytes that merges wrote.
    pub merged_bytes: u64,
    /// Bytes of tables that range deletes dropped whole.
    pub expired_bytes: u64,
    /// Flushes and merge steps that failed. Each is tried again.
    pub failures: u64,
    /// Bytes that the merges which are due or begun have yet to read.
    pub debt_bytes: u64,
    /// The most runs in a shard.
    pub deepest: u64,
    /// From 0, when commits run freely, to 1, when background work has slowed them to a crawl.
    pub pressure: f64,
    /// How long it has held commits back in all.
    pub held: Duration,
    /// The ten shards with the most bytes, largest first.
    pub largest: Vec<ShardStats>,
    /// The ten shards that are written fastest, fastest first.
    pub busiest: Vec<ShardStats>,
}

/// One shard in a ranking.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct ShardStats {
    /// The shard.
    pub shard: ShardId,
    /// Bytes in its tables and logs.
    pub bytes: u64,
    /// Its sorted runs.
    pub runs: u64,
    /// About how fast its log has grown over the last half minute.
    pub bytes_per_second: u64,
}

/// The planner's counters.
#[derive(Clone, Default)]
pub(super) struct Tally {
    pub flushes: u64,
    pub flushed_bytes: u64,
    pub merges: u64,
    pub merged_bytes: u64,
    pub expired_bytes: u64,
    pub failures: u64,
    pub debt_bytes: u64,
    /// Each shard's bytes a second, and when that was so.
    rates: Map<ShardId, (f32, Duration)>,
}

impl Tally {
    pub fn grew(&mut self, shard: ShardId, bytes: u64, now: Duration) {
        if bytes > 0 {
            let rate = self.rate(shard, now) + bytes as f32 / RATE_WINDOW.as_secs_f32();
            self.rates.insert(shard, (rate, now));
        }
    }

    fn rate(&self, shard: ShardId, now: Duration) -> f32 {
        let Some(&(rate, then)) = self.rates.get(&shard) else { return 0.0 };
        rate * (-now.saturating_sub(then).div_duration_f32(RATE_WINDOW)).exp()
    }
}

impl Maintenance {
    pub fn stats(&self) -> StorageStats {
        let (shared, forest) = (&self.shared, &self.shared.forest);
        let (tally, now) = (self.tally.lock().clone(), shared.now());
        let mut stats = StorageStats {
            log_memory: forest.log_memory(),
            cache_memory: forest.cache_memory(),
            block_reads: forest.block_reads(),
            flushes: tally.flushes,
            flushed_bytes: tally.flushed_bytes,
            merges: tally.merges,
            merged_bytes: tally.merged_bytes,
            expired_bytes: tally.expired_bytes,
            failures: tally.failures,
            debt_bytes: tally.debt_bytes,
            pressure: shared.governor.pressure(),
            held: shared.governor.held(),
            ..StorageStats::default()
        };

        let catalog = shared.ledger.lock().catalog.clone();
        let mut shards = Vec::new();
        for (shard, state) in catalog.written() {
            let (table_bytes, runs) = (state.tables.bytes(), state.tables.depth() as u64);
            let log_bytes: u64 = state.log_bytes();
            stats.tables += state.tables.count();
            stats.table_bytes += table_bytes;
            stats.log_bytes += log_bytes;
            stats.deepest = stats.deepest.max(runs);
            let bytes_per_second = tally.rate(shard, now) as u64;
            shards.push(ShardStats {
                shard,
                bytes: table_bytes + log_bytes,
                runs,
                bytes_per_second,
            });
        }
        let mut ranking = |measure: fn(&ShardStats) -> u64| {
            shards.sort_unstable_by_key(|it| (Reverse(measure(it)), it.shard));
            shards.iter().take(RANKED).filter(|it| measure(it) > 0).copied().collect()
        };
        stats.largest = ranking(|shard| shard.bytes);
        stats.busiest = ranking(|shard| shard.bytes_per_second);
        stats
    }
}
