//! Runs the store through seeded crashes and disk faults.

use shardroot_sim::{born_storm, ring_storm, storm, storm_command};

fn main() -> std::process::ExitCode {
    storm_command(|seed, verbose| {
        storm(seed, verbose).merged(born_storm(seed, verbose)).merged(ring_storm(seed, verbose))
    })
}
