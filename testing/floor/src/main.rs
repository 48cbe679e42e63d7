//! The least that three copies must do to save a commit: pass its bytes on, write them, sync them
//! and say so. Its waits are those of the machines, so they are the limit for the product's.
//!
//! There are no shards, roots, indexes, elections or reads. Commits have one size and no frames, so
//! a count of bytes names a commit, and every answer is the count that is saved.

mod copy;
mod load;
mod record;
mod wire;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Be one copy, until the connection that feeds it ends
    Copy(copy::Args),
    /// Send commits at Poisson times, and print their waits as `shardroot bench` does
    Load(load::Args),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Copy(args) => copy::run(&args),
        Command::Load(args) => load::run(&args),
    }
}
