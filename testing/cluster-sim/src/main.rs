//! Runs many seeded storms, or replays one.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use rayon::prelude::*;
use shardroot_cluster_sim::storm;

/// Runs a partition through seeded faults, on every core (or RAYON_NUM_THREADS).
#[derive(Parser)]
struct Arguments {
    /// How many seeds to run
    #[arg(long, default_value_t = 100_000)]
    runs: u64,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Run this seed alone, and print what each node does
    #[arg(long, value_name = "SEED", conflicts_with_all = ["runs", "from"])]
    replay: Option<u64>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(seed) = arguments.replay {
        tracing_subscriber::fmt()
            .without_time()
            .with_ansi(false)
            .with_target(false)
            .with_max_level(tracing::Level::DEBUG)
            .init();
        storm(seed);
        return ExitCode::SUCCESS;
    }
    let start = Instant::now();
    let run = |seed| {
        std::panic::catch_unwind(|| storm(seed)).map_err(|_| eprintln!("seed {seed} failed")).ok()
    };
    let results: Vec<_> =
        (arguments.from..arguments.from + arguments.runs).into_par_iter().map(run).collect();
    let mut counts = BTreeMap::new();
    for (what, count) in results.iter().flatten().flatten() {
        *counts.entry(*what).or_insert(0) += count;
    }
    counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    let failed = results.iter().filter(|it| it.is_none()).count();
    println!(
        "{} runs passed and {failed} failed in {:.0?}",
        results.len() - failed,
        start.elapsed()
    );
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
