//! Runs the store through seeded crashes and disk faults.

fn main() -> std::process::ExitCode {
    shardroot_sim::storm_command(shardroot_sim::storm)
}
