//! What a node says about itself.

use std::time::Duration;

use procfs::WithCurrentSystemInfo;
use procfs::process::Process;
use shardroot_store::{ShardStats, Store};
use shardroot_wire::{PROTOCOL_VERSION, pb};

use super::admit::id_text;
use super::{Service, blocking};

impl Service {
    pub fn info(&self) -> pb::NodeInfo {
        let standing = self.standing();
        let mut info = pb::NodeInfo {
            version: PROTOCOL_VERSION,
            cluster: standing.cluster,
            partition: standing.partition,
            generation: standing.generation,
            role: standing.role.into(),
            standbys: standing.standbys as u32,
            lag_ms: standing.lag_ms(self.replica.staleness()),
            term: standing.term,
            addr: standing.addr.to_string(),
            leader: standing.leader.unwrap_or_default().to_string(),
            members: standing.members.to_vec(),
            detail: standing.detail.unwrap_or_default().to_string(),
            // So all of them together ask a thousand times a second at most.
            poll_ms: self.metrics.connections.get() as u32,
            map_digest: self.replica.map_digest(),
            ..Default::default()
        };
        if let Some(store) = self.replica.store() {
            let about = store.info();
            (info.store_id, info.epoch, info.shards) = (id_text(&about), about.epoch, about.shards);
            (info.head, info.fence) = (Some(store.head().into()), store.fence());
        }
        info
    }

    pub async fn stats(&self) -> Option<pb::Stats> {
        let store = self.replica.store()?;
        let connections = self.metrics.connections.get() as u64;
        let gather = move || {
            let mut stats = pb::Stats { connections, ..of_store(&store) };
            if let Err(error) = add_process(&mut stats) {
                tracing::debug!(%error, "cannot read the process's counters");
            }
            // A crash must not forget damage that this has shown.
            while !stats.damage.is_empty() && store.is_noting_damage() {
                std::thread::sleep(Duration::from_millis(5));
            }
            Ok(stats)
        };
        blocking(gather).await.ok()
    }
}

fn of_store(store: &Store) -> pb::Stats {
    let (stats, storage) = (store.stats(), store.storage_stats());
    let rank = |&ShardStats { shard, bytes, bytes_per_second, .. }| pb::ShardStats {
        shard,
        bytes,
        bytes_per_second,
    };
    pb::Stats {
        returned_seq: stats.returned_seq,
        queued: stats.queued,
        records: stats.records,
        record_bytes: stats.record_bytes,
        syncs: stats.syncs,
        sync_micros: stats.sync_time.as_micros() as u64,
        sync_latency_micros: stats.sync_latency.as_micros() as u64,
        checkpoints: stats.checkpoints,
        replay_bytes: stats.replay_bytes,
        history_bytes: stats.history_bytes,
        pins: stats.pins,
        pinned_bytes: stats.pinned_bytes,
        disk_bytes: stats.space.total,
        free_bytes: stats.space.free,
        saved: stats.saved,
        conflicts: stats.conflicts,
        refused: stats.refused,
        table_bytes: storage.table_bytes,
        log_bytes: storage.log_bytes,
        debt_bytes: storage.debt_bytes,
        pressure: storage.pressure,
        held_micros: storage.held.as_micros() as u64,
        flushed_bytes: storage.flushed_bytes,
        merged_bytes: storage.merged_bytes,
        maintenance_failures: storage.failures,
        block_reads: storage.block_reads,
        largest: storage.largest.iter().map(rank).collect(),
        busiest: storage.busiest.iter().map(rank).collect(),
        damage: store.damage().iter().map(ToString::to_string).collect(),
        unmet_assumptions: store.env().disk.unmet_assumptions(),
        ..Default::default()
    }
}

fn add_process(stats: &mut pb::Stats) -> procfs::ProcResult<()> {
    let process = Process::myself()?;
    let stat = process.stat()?;
    stats.cpu_micros = (stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second();
    stats.resident_bytes = stat.rss_bytes().get();
    stats.written_bytes = process.io()?.write_bytes;
    Ok(())
}
