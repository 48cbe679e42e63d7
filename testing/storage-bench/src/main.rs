//! Measures a store whose data is far larger than its memory. See `docs/internals/development.md`.
//!
//! Each phase prints JSON lines, and goes on from whatever the directory already holds.

#![allow(clippy::disallowed_methods, reason = "a benchmark uses real time, threads and files")]

#[path = "../../../crates/cli/src/allocator.rs"]
mod allocator;
mod corners;
mod counts;
mod meter;
mod reads;
mod steady;
mod traffic;
mod writes;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Parser, ValueEnum};
use shardroot_store::disk::OsDisk;
use shardroot_store::env::{Env, memory_limit, resident_bytes};
use shardroot_store::{Options, Store};

use crate::traffic::{Habits, Traffic};

#[global_allocator]
static ALLOCATOR: allocator::BySize = allocator::BySize;

#[derive(Clone, Parser)]
struct Args {
    /// The store, which is made if it is missing.
    #[arg(long)]
    dir: PathBuf,
    /// The store's memory budget.
    #[arg(long, default_value = "64MiB")]
    memory: ByteSize,
    /// The memory that `capped.sh` has left. The store cannot see that, and decides by it whether to
    /// use the page cache.
    #[arg(long, env = "CAPPED_MEMORY")]
    machine: Option<ByteSize>,
    /// The shard count. 32 for 14 GB is about 4,096 for 2 TB.
    #[arg(long, default_value_t = 32)]
    shards: u32,
    /// Bytes of keys and values that are live in the steady state.
    #[arg(long, default_value = "14GB")]
    live: ByteSize,
    /// Small tables give a small store the counts of a large one.
    #[arg(long, default_value = "64MiB")]
    largest_table: ByteSize,
    #[command(flatten)]
    habits: Habits,
    /// Values are pieces of this file, and so compress as it does. Every run on a store needs the same.
    #[arg(long, value_name = "FILE")]
    text: Option<PathBuf>,
    /// Reads for each commit in `steady`.
    #[arg(long, default_value_t = 5.0)]
    reads: f64,
    /// Of those reads, the share that may be of any live key. The rest are of the latest 0.1%.
    #[arg(long, default_value_t = 0.1)]
    cold: f64,
    /// Commits a second in `steady`, `turns` and `counts`.
    #[arg(long, default_value_t = 25_000)]
    rate: u32,
    /// The length of `steady` and `turns`.
    #[arg(long, default_value = "30min", value_parser = humantime::parse_duration)]
    length: Duration,
    /// Added before that length, while the caches fill. It is reported, but not in the total.
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// Added to every sync.
    #[arg(long, default_value = "1ms", value_parser = humantime::parse_duration)]
    fsync_delay: Duration,
    /// In `restart`, a writer commits at `--rate` for up to this long, and not flat out for 5 s.
    #[arg(long, value_parser = humantime::parse_duration)]
    life: Option<Duration>,
    /// Does nothing but commit until it is killed, for `restart`.
    #[arg(long, hide = true)]
    victim: bool,
    /// What to do, in order.
    #[arg(required = true)]
    phases: Vec<Phase>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Phase {
    /// Commit as much as is live, as fast as the store takes it.
    Write,
    /// Commit and read at a fixed rate, with waits counted from when each was due.
    Steady,
    /// Point reads and scans, spread over all the data and then over a few keys.
    Read,
    /// Commit at a fixed rate, and count what each kind of cold read costs meanwhile.
    Turns,
    /// Read a queue behind a million deletes, a hot counter, and keys among many range deletes.
    Corners,
    /// Kill a writer, and time the reopen up to its first saved commit.
    Restart,
    /// Move everything into one run of tables for each shard.
    Compact,
    /// Time an open, a checkpoint, an observer, a backup and the start of a rebuild.
    Counts,
}

impl Args {
    fn open(&self) -> Result<Store> {
        let options = Options {
            shards: Some(self.shards),
            memory: self.memory.0,
            largest_table: self.largest_table.0,
            resident: Some(resident_bytes),
            history: Some(self.live.0 / 50),
            ..Options::creating()
        };
        let machine = self.machine.map_or_else(memory_limit, |it| it.0);
        let disk = OsDisk::new(&self.dir).with_sync_delay(self.fsync_delay).with_memory(machine);
        Ok(Store::open_in(Env::os_with(Arc::new(disk)), options)?)
    }

    /// The store, which stays `open` for the next phase.
    fn keep<'a>(&self, open: &'a mut Option<Store>) -> Result<&'a Store> {
        let store = open.take().map_or_else(|| self.open(), Ok)?;
        Ok(open.insert(store))
    }
}

fn main() -> Result<()> {
    allocator::share_arena();
    let args = Args::parse();
    allocator::fit(args.memory.0);
    args.text.as_deref().map(traffic::cut_values_from).transpose()?;
    let traffic = Traffic::new(args.shards, args.live.0, args.habits);
    if args.victim {
        return writes::until_killed(&args.open()?, &traffic, &args);
    }
    let mut open = None;
    for phase in &args.phases {
        match phase {
            Phase::Write => {
                writes::flat_out(args.keep(&mut open)?, &traffic, &args, traffic.window)?
            }
            Phase::Steady => steady::run(args.keep(&mut open)?, &traffic, &args)?,
            Phase::Read => reads::all(args.keep(&mut open)?, &traffic)?,
            Phase::Turns => reads::in_turns(args.keep(&mut open)?, &traffic, &args)?,
            Phase::Compact => drop(args.keep(&mut open)?.compact(None)?),
            Phase::Corners => corners::all(&args)?,
            Phase::Restart => close(&mut open).and_then(|()| writes::restart(&traffic, &args))?,
            Phase::Counts => close(&mut open).and_then(|()| counts::all(&traffic, &args))?,
        }
    }
    Ok(())
}

fn close(open: &mut Option<Store>) -> Result<()> {
    Ok(open.take().map_or(Ok(()), |store| store.close())?)
}
