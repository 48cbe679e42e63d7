//! `shardroot completions`

use anyhow::Result;
use clap::CommandFactory;

use crate::Cli;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The shell to complete for
    shell: clap_complete::Shell,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut Cli::command(), "shardroot", &mut script);
    out.raw(&script)
}
