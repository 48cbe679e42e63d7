//! What the process and the store have used.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hdrhistogram::Histogram;
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use serde_json::{Value, json};
use shardroot_load::Usage;
use shardroot_store::{Seq, StorageStats, Store};

use crate::traffic::{COMMIT_BYTES, Traffic};

/// Counters at one instant.
pub struct Meter {
    at: Instant,
    seq: Seq,
    cpu: Duration,
    /// Time that the machine's host kept its cores from it.
    stolen_ticks: u64,
    /// Requests to read that the store's device has served.
    disk_reads: u64,
    /// Bytes that it has written, with the file system's own.
    written: u64,
    /// Bytes of pages made dirty, and not removed while they were. Where the cache uses large
    /// pages, far less reaches the disk.
    dirtied: u64,
    storage: StorageStats,
}

/// A distribution of waits.
#[derive(Clone)]
pub struct Waits(Histogram<u64>);

pub fn round(number: f64) -> f64 {
    (number * 100.0).round() / 100.0
}

impl Meter {
    pub fn now(store: &Store) -> Result<Self> {
        let usage = Usage::of(std::process::id()).context("/proc does not show this process")?;
        let (disk_reads, written) = disk_counts(store.env().disk.location())?;
        Ok(Self {
            at: Instant::now(),
            seq: store.head().seq,
            cpu: usage.cpu,
            stolen_ticks: KernelStats::current()?.total.steal.unwrap_or(0),
            disk_reads,
            written,
            dirtied: usage.written_bytes,
            storage: store.storage_stats(),
        })
    }

    /// The blocks that the store's cache has lacked since, and the requests that the disk has got.
    /// The second includes merges' and other processes'.
    pub fn reads_since(&self, store: &Store) -> Result<(u64, u64)> {
        let now = Self::now(store)?;
        Ok((now.storage.block_reads - self.storage.block_reads, now.disk_reads - self.disk_reads))
    }

    /// The same, for each of `reads`.
    pub fn reads_for_each(&self, store: &Store, reads: u64) -> Result<(Value, Value)> {
        let (blocks, requests) = self.reads_since(store)?;
        let each = |count: u64| round(count as f64 / reads as f64).into();
        Ok((each(blocks), each(requests)))
    }

    /// What has happened since, and how things stand.
    pub fn report(&self, store: &Store, traffic: &Traffic, dir: &Path) -> Result<Value> {
        let now = Self::now(store)?;
        let commits = (now.seq - self.seq) as f64;
        let per_byte = |bytes: u64| round(bytes as f64 / commits / traffic.commit_bytes() as f64);
        let cpu = now.cpu.saturating_sub(self.cpu).as_secs_f64();
        let stolen =
            (now.stolen_ticks - self.stolen_ticks) as f64 / procfs::ticks_per_second() as f64;
        let live = now.seq.min(traffic.window) * COMMIT_BYTES;
        let space = bytes_under(dir).saturating_sub(store.stats().history_bytes);
        let (status, storage) = (Process::myself()?.status()?, &now.storage);
        Ok(json!({
            "seq": now.seq,
            "commits_per_s": (commits / (now.at - self.at).as_secs_f64()) as u64,
            "cpu_us_per_commit": round(cpu * 1e6 / commits),
            "stolen_cores": round(stolen / (now.at - self.at).as_secs_f64()),
            "written": per_byte(now.written - self.written),
            "dirtied": per_byte(now.dirtied.saturating_sub(self.dirtied)),
            "written_by_flushes": per_byte(storage.flushed_bytes - self.storage.flushed_bytes),
            "written_by_merges": per_byte(storage.merged_bytes - self.storage.merged_bytes),
            "space": round(space as f64 / live as f64),
            "space_in_use": round((storage.table_bytes + storage.log_bytes) as f64 / live as f64),
            "rss_mib": status.vmrss.map(|kib| kib >> 10),
            "rss_peak_mib": status.vmhwm.map(|kib| kib >> 10),
            "logs_mib": storage.log_memory >> 20,
            "cache_mib": storage.cache_memory >> 20,
            "tables": storage.tables,
            "deepest": storage.deepest,
            "debt_mib": storage.debt_bytes >> 20,
            "held_s": round((storage.held - self.storage.held).as_secs_f64()),
        }))
    }
}

/// The requests to read that `dir`'s device has served, and the bytes that it has written.
fn disk_counts(dir: &Path) -> Result<(u64, u64)> {
    let id = dir.metadata()?.dev();
    let is_ours =
        |disk: &procfs::DiskStat| libc::makedev(disk.major as u32, disk.minor as u32) == id;
    let disk = procfs::diskstats()?.into_iter().find(is_ours);
    Ok(disk.map_or((0, 0), |disk| (disk.reads, disk.sectors_written * 512)))
}

/// Disk space in use. Files that go while it looks are left out.
fn bytes_under(dir: &Path) -> u64 {
    let size = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => bytes_under(&entry.path()),
        Ok(metadata) => metadata.blocks() * 512,
        Err(_) => 0,
    };
    std::fs::read_dir(dir).into_iter().flatten().flatten().map(size).sum()
}

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits are allowed"))
    }
}

impl Waits {
    pub fn record(&mut self, wait: Duration) {
        self.0.record(wait.as_nanos() as u64).expect("it grows to fit");
    }

    pub fn add(&mut self, other: &Waits) {
        self.0.add(&other.0).expect("it grows to fit");
    }

    pub fn len(&self) -> u64 {
        self.0.len()
    }

    /// The median, p99 and p99.9, in multiples of `unit`.
    pub fn quantiles(&self, unit: Duration) -> Value {
        let at = |share| round(self.0.value_at_quantile(share) as f64 / unit.as_nanos() as f64);
        json!([at(0.5), at(0.99), at(0.999)])
    }
}
