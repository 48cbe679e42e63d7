//! The command line of a simulation: it runs many seeded storms, or replays one.

use std::panic::{RefUnwindSafe, catch_unwind};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::Parser;
use rayon::prelude::*;

use super::Tally;

/// Runs seeded storms of crashes and faults, on every core (or RAYON_NUM_THREADS).
#[derive(Parser)]
struct Args {
    /// How many seeds to run
    #[arg(long, default_value_t = 100_000)]
    runs: u64,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Run this seed alone, and print all that happens
    #[arg(long, value_name = "SEED", conflicts_with_all = ["runs", "from"])]
    replay: Option<u64>,
}

/// More failures than this say nothing new.
const MOST_FAILURES: u64 = 10;

/// The `main` of a program whose storms are `storm(seed, verbose)`, and panic if they fail.
pub fn storm_command(storm: impl Fn(u64, bool) -> Tally + Sync + RefUnwindSafe) -> ExitCode {
    let args = Args::parse();
    if let Some(seed) = args.replay {
        storm(seed, true);
        return ExitCode::SUCCESS;
    }
    let (start, passed, failed) = (Instant::now(), AtomicU64::new(0), AtomicU64::new(0));
    let run = |seed| {
        let Ok(tally) = catch_unwind(|| storm(seed, false)) else {
            eprintln!("seed {seed} failed; see it with --replay {seed}");
            failed.fetch_add(1, Ordering::Relaxed);
            return None;
        };
        let count = passed.fetch_add(1, Ordering::Relaxed) + 1;
        if count.is_multiple_of(10_000) {
            eprintln!("{count} of {} after {:.0?}", args.runs, start.elapsed());
        }
        Some(tally)
    };
    let tally = (args.from..args.from + args.runs)
        .into_par_iter()
        .take_any_while(|_| failed.load(Ordering::Relaxed) < MOST_FAILURES)
        .filter_map(run)
        .reduce(Tally::default, Tally::merged);
    tally.counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    let (passed, failed) = (passed.into_inner(), failed.into_inner());
    println!("{passed} runs passed and {failed} failed in {:.0?}", start.elapsed());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
