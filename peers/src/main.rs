//! Shardroot beside RocksDB, PostgreSQL, Valkey and etcd, on the same requests. `peers/run` starts it.

mod compare;
mod peers;
mod plot;
mod reads;
mod report;
mod summary;
mod system;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use shardroot_load::{Control, LoadArgs};

use crate::peers::Peer;

/// Also replaces `malloc`, so RocksDB has the same allocator as Shardroot.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARDS: u32 = 4096;
/// The delay that `slow_sync.c` adds.
const SYNC_DELAY: Duration = Duration::from_millis(1);

#[derive(Parser)]
enum Command {
    /// Run the systems in turn, print a table, and draw latency against load
    Compare(compare::Args),
    /// Run one load on one peer, with the flags and the last line of `shardroot bench`
    Bench(Bench),
    /// Time one library's reads, cold and cached
    Reads(reads::Args),
    /// Print the table and draw the plot of a folder's `trials.jsonl`, which may join several runs
    Report { dir: PathBuf },
}

#[derive(clap::Args)]
struct Bench {
    peer: Peer,
    /// Where to make a directory for its data, which is removed at the end
    #[arg(long, default_value = "target/peers")]
    dir: PathBuf,
    #[arg(long, default_value = "0", value_parser = LoadArgs::duration)]
    warmup: Duration,
    #[command(flatten)]
    tuning: peers::Tuning,
    #[command(flatten)]
    load: LoadArgs,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Compare(args) => compare::run(args),
        Command::Reads(args) => reads::run(args),
        Command::Report { dir } => report::write(&dir),
        Command::Bench(Bench { peer, dir, warmup, tuning, load }) => {
            let rate = if load.peak { f64::INFINITY } else { load.rate };
            std::fs::create_dir_all(&dir)?;
            let dir = tempfile::tempdir_in(dir)?;
            let target = peer.start(dir.path(), &tuning, rate)?;
            let report = load.run(&*target, SHARDS, Control { warmup, ..Control::default() });
            println!("{}", serde_json::to_string(&report)?);
            Ok(())
        }
    }
}
