//! Point reads and latest-50 scans of the two libraries.
//!
//! Each loads the same standard commits and compacts them. Cold reads follow a reopen with none of
//! its files in the page cache. Cached reads follow a warm-up, with room for everything in its own
//! cache. The generator's threads make the reads, one at a time each, and check every answer.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rustix::fs::{Advice, fadvise};
use shardroot_load::{
    Control, Generator, Length, Library, Mix, Pace, Phase, Plan, Report, Target, Workload,
};
use shardroot_store::{Options, Store};

use crate::SHARDS;
use crate::peers::rocks;
use crate::summary::ReadTrial;
use crate::system::System;

pub const SYSTEMS: [System; 2] = [System::Shardroot, System::Rocksdb];
const MESSAGES_PER_CONVERSATION: u64 = 100;
/// Several times what a commit takes up.
const MEMORY_PER_COMMIT: u64 = 2048;
/// A cold pass is over in a fraction of a second, so the median of several counts.
const COLD_PASSES: usize = 15;
const CACHED_TIME: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    system: System,
    /// An empty directory for its data
    #[arg(long)]
    dir: PathBuf,
    /// Commits to load first
    #[arg(long, default_value_t = 1_000_000)]
    commits: u64,
    /// Threads that read
    #[arg(long, default_value_t = 8)]
    threads: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run(args: Args) -> Result<()> {
    let conversations = args.commits / MESSAGES_PER_CONVERSATION;
    let mut generator = Generator::new(&Plan {
        lanes: args.threads,
        conversations: conversations as usize,
        ..Plan::new(Workload::Standard, SHARDS, args.seed)
    });
    let mut run = |target: &dyn Target, in_flight, length, mix| {
        let phase = Phase { pace: Pace::InFlight(in_flight), length, mix };
        let report = generator.run(target, phase, Control::default());
        let fault = report.first_wrong.as_ref().or(report.first_error.as_ref());
        ensure!(fault.is_none(), "{}: {fault:?}", args.system);
        Ok(report)
    };
    args.with_open(true, |target| {
        run(target, 4096, Length::Requests(args.commits), Mix::COMMITS).map(drop)
    })?;

    // So few cold reads that most of them find nothing cached by an earlier one.
    let (gets, scans) =
        (Mix { scans: 0.0, ..Mix::READS }, Mix { scans: 1.0, scan_limit: 50, ..Mix::READS });
    for (name, mix, cold) in
        [("get", gets, args.commits / 50), ("latest 50", scans, conversations / 4)]
    {
        let mut colds = Vec::new();
        for _ in 0..COLD_PASSES {
            evict(&args.dir)?;
            args.with_open(false, |target| {
                colds.push(run(target, args.threads, Length::Requests(cold), mix)?);
                Ok(())
            })?;
        }
        colds.sort_by(|left, right| left.reads_per_s.total_cmp(&right.reads_per_s));
        args.print(format!("{name}, cold"), &colds[COLD_PASSES / 2])?;

        args.with_open(false, |target| {
            run(target, args.threads, Length::Requests(100 * cold), mix)?;
            let cached = run(target, args.threads, Length::Time(CACHED_TIME), mix)?;
            args.print(format!("{name}, cached"), &cached)
        })?;
    }
    Ok(())
}

impl Args {
    fn print(&self, kind: String, report: &Report) -> Result<()> {
        let (reads_per_s, p99_ms) = (report.reads_per_s, report.read_p99_ms);
        let trial = ReadTrial { system: self.system, kind, reads_per_s, p99_ms };
        println!("{}", serde_json::to_string(&trial)?);
        Ok(())
    }

    fn with_open(&self, compact: bool, work: impl FnOnce(&dyn Target) -> Result<()>) -> Result<()> {
        let memory = (self.commits * MEMORY_PER_COMMIT).max(1 << 30);
        match self.system {
            System::Shardroot => {
                let store = Store::open(&self.dir, Options { memory, ..Options::creating() })?;
                work(&Library::new(store.clone(), 0))?;
                if compact {
                    store.compact(None)?;
                }
                Ok(store.close()?)
            }
            System::Rocksdb => {
                let db =
                    rocks::open(&self.dir, rocks::Use::Reads { cache_bytes: memory as usize })?;
                work(&rocks::start(db.clone(), (16, 64), 0))?;
                if compact {
                    db.compact_range::<&[u8], &[u8]>(None, None);
                }
                Ok(())
            }
            other => bail!("{other} is not a library"),
        }
    }
}

/// Drops every file under `path` from the page cache.
fn evict(path: &Path) -> Result<()> {
    if path.is_dir() {
        return path.read_dir()?.try_for_each(|entry| evict(&entry?.path()));
    }
    let file = File::open(path)?;
    file.sync_data()?;
    Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
}
