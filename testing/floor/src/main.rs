//! The least that three copies must do to save a commit: pass its bytes on, write them, sync them
//! and say so. Its waits are those of the machines, so they are the limit for the product's.
//!
//! There are no shards, roots, indexes or elections. Commits have one size and no frames, so a count
//! of bytes names a commit, and every answer is the count that is saved.
//!
//! With `--callers`, the copies also take commits and reads one at a time, from any number of
//! `clients`. A read waits for a barrier, and looks nothing up. `testing/production` runs that.

mod clients;
mod copy;
mod desk;
mod load;
mod record;
mod sockets;
mod wire;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Be one copy, until the connection that feeds it ends
    Copy(copy::Args),
    /// Send commits at Poisson times, and print their waits as `shardroot bench` does
    Load(load::Args),
    /// Be many clients, each of which sends its commits and reads one at a time
    Clients(clients::Args),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Copy(args) => copy::run(&args),
        Command::Load(args) => load::run(&args),
        Command::Clients(args) => clients::run(&args),
    }
}
