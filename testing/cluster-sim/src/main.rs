//! Runs seeded faults on a partition, on a lone node that grows into one, on one whose first
//! machines have been replaced, on one whose disks hang, on one whose members change, on
//! one whose nodes are drained, on one whose clock runs, on one whose nodes are sick,
//! on one that has two faults at once, on one that is upgraded, and on one that has standbys.

use std::process::ExitCode;

use shardroot_cluster_sim::{
    Arbiter, born_storm, double_storm, growth_storm, hang_storm, member_storm, region_storm,
    sick_storm, stop_storm, storm, succession_storm, takeover_storm, timed_storm, upgrade_storm,
};
use shardroot_sim::{Tally, storm_command};

/// A storm spends a sixth of its time in the C library's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
        // Every third seed has no catalogue.
        let arbiter = if seed % 3 == 2 { Arbiter::Operator } else { Arbiter::Catalogue };
        let mut counts = storm(seed, arbiter);
        let others = [
            growth_storm,
            succession_storm,
            hang_storm,
            member_storm,
            born_storm,
            stop_storm,
            double_storm,
            timed_storm,
            sick_storm,
            upgrade_storm,
            |seed, _| region_storm(seed),
            |seed, _| takeover_storm(seed),
        ];
        for (what, count) in others.into_iter().flat_map(|storm| storm(seed, arbiter)) {
            *counts.entry(what).or_default() += count;
        }
        Tally { counts, ..Tally::default() }
    })
}
