//! The customer's load on a forged store of 2 TB, with every answer checked. As root:
//!
//!     cargo bench -p shardroot --bench large -- [--copies 3] [--ids counted] [--help]
//!
//! The store takes a few gigabytes of disk, since its tables share their blocks.
//! `docs/internals/development.md` says what that does not prove.

mod chores;
mod forge;
mod judge;
mod model;
mod nodes;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/cli/fleet/rig.rs"]
mod rig;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/cli/support.rs"]
mod support;
mod template;
mod traffic;
mod trial;
mod volume;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use serde_json::json;
use shardroot_cli::args::Size;
use shardroot_store::tree::TableSet;

use self::forge::Forged;
use self::judge::Truth;
use self::model::{Expiry, Ids};
use self::nodes::{NodeArgs, Nodes};
use self::trial::Trial;
use self::volume::Volume;

/// The first line of results begins with this.
const FORGED: &str = "its tables share a few gigabytes of blocks, the largest shard is mostly \
    padding, and its roots and ages are invented. It proves nothing of a real disk's latency, of \
    fragmentation, or of merging the largest shard";

#[derive(Parser)]
#[command(about = "The customer's load on a forged store, with every answer checked")]
struct Args {
    /// How messages are numbered
    #[arg(long, default_value = "rising")]
    ids: Ids,
    /// The bytes of each copy's tables. The last shard has a tenth
    #[arg(long, default_value = "2TB")]
    size: Size,
    /// The store's shards
    #[arg(long, default_value = "4096", value_parser = clap::value_parser!(u32).range(32..))]
    shards: u32,
    /// Keep the forged tables in this file, so that later runs start from them in seconds
    #[arg(long, value_name = "FILE")]
    keep: Option<PathBuf>,
    /// Set no retention rule
    #[arg(long)]
    no_expiry: bool,
    #[command(flatten)]
    trial: Trial,
    #[command(flatten)]
    nodes: NodeArgs,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

#[expect(unsafe_code, reason = "the volume changes the whole process")]
fn main() -> Result<()> {
    if std::env::args().any(|it| it == "--bench") {
        let args = Args::parse();
        // A node with 2 TB on a disk of 3 has this much to spare, and merges accordingly.
        let spare = (1 << 40) + if args.trial.may_copy() { args.size.0 } else { 0 };
        // SAFETY: no thread has been started.
        return run(&args, Some(unsafe { Volume::enter(spare, args.keep.as_deref()) }?));
    }
    // Under `cargo test`, a store is small enough to be copied. Arguments there ask for other tests.
    let tiny = "large --size 64MB --shards 64 --cores 0 --memory 16MiB --rate 300 --warmup 1s \
                --duration 2s --reads 5 --recent 0.5 --crash";
    let cases = ["--copies 1 --ids counted", "--copies 3 --ids rising"];
    cases.iter().filter(|_| std::env::args().len() == 1).try_for_each(|case| {
        run(&Args::parse_from(tiny.split_whitespace().chain(case.split(' '))), None)
    })
}

fn run(args: &Args, volume: Option<Volume>) -> Result<()> {
    ensure!(
        args.size.0 >= 1_000_000 * u64::from(args.shards),
        "--size must be 1 MB a shard at least"
    );
    let (started, scratch) = (Instant::now(), tempfile::tempdir()?);
    let mut nodes = Nodes::found(&args.nodes, args.shards)?;
    let dir = volume.as_ref().map_or(scratch.path().into(), Volume::forged);
    let forge = Forged::in_dir(&dir, args.ids, args.shards, args.size.0)?;
    let expiry = Expiry::over(args.trial.length(), forge.model);
    forge.install(&dir, &nodes.dirs(), expiry)?;
    let shards = forge.shards;
    for store in nodes.dirs() {
        match &volume {
            Some(volume) => volume.chill(&store)?,
            // A store this small can show that every forged hash is true.
            None => drop(support::shardroot(["verify"]).dir(store).run().success()),
        }
    }
    let truth = Truth {
        model: forge.model,
        turns: forge.turns,
        expiry: (!args.no_expiry).then_some(expiry),
        forged: Instant::now(),
    };
    let sizes = Vec::from_iter(shards.iter().map(TableSet::bytes));
    let largest = sizes[sizes.len() - 1];
    let sum = |of: fn(&TableSet) -> u64| shards.iter().map(of).sum::<u64>();
    let line = json!({
        "forged_store": FORGED,
        "copies": args.nodes.copies,
        "ids": format!("{:?}", args.ids).to_lowercase(),
        "bytes": sum(TableSet::bytes),
        "keys": sum(|it| it.totals().records),
        "tables": sum(TableSet::count),
        "runs": sum(|it| it.depth() as u64),
        "smallest_shard_bytes": sizes.iter().min(),
        "largest_shard_bytes": largest,
        "padding_bytes": largest - largest / forge.padding,
        "real_bytes": volume.as_ref().map(Volume::real_bytes),
        "forging_s": started.elapsed().as_secs(),
        "start_s": nodes.start().as_secs_f64(),
    });
    println!("{line}");
    let result = args.trial.run(&truth, &sizes, &mut nodes, volume.as_ref());
    nodes.kill();
    // To remove the files one by one can take minutes, so an image that is not kept goes first.
    if args.keep.is_some() {
        drop(nodes);
    }
    drop(volume);
    result
}
