//! `shardroot cluster`

mod up;

use anyhow::Result;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a whole cluster on this machine until it is stopped
    Up(up::Args),
}

pub fn run(command: Command, out: Output) -> Result<()> {
    match command {
        Command::Up(args) => up::run(args, out),
    }
}
