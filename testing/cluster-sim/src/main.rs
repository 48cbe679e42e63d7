//! Runs a partition through seeded faults, and then a lone node that grows into one.

use std::process::ExitCode;

use shardroot_cluster_sim::{growth_storm, storm};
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
        for (what, count) in growth_storm(seed) {
            *counts.entry(what).or_default() += count;
        }
        Tally { counts, ..Tally::default() }
    })
}
