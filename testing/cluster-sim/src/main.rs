//! Runs seeded faults on a partition, on a lone node that grows into one, and on one whose first
//! machines have been replaced.

use std::process::ExitCode;

use shardroot_cluster_sim::{growth_storm, storm, succession_storm};
use shardroot_sim::{Tally, storm_command};

fn main() -> ExitCode {
    storm_command(|seed, verbose| {
        if verbose {
            tracing_subscriber::fmt()
                .without_time()
                .with_ansi(false)
                .with_target(false)
                .with_max_level(tracing::Level::DEBUG)
                .init();
        }
        let mut counts = storm(seed);
        for (what, count) in growth_storm(seed).into_iter().chain(succession_storm(seed)) {
            *counts.entry(what).or_default() += count;
        }
        Tally { counts, ..Tally::default() }
    })
}
