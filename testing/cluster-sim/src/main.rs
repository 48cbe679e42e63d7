//! Runs a partition through seeded faults.

use std::process::ExitCode;

use shardroot_cluster_sim::storm;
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
        Tally { counts: storm(seed), ..Tally::default() }
    })
}
