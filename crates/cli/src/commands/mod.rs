//! One file per command. Each has an `Args`, and a `run` that takes them.

mod completions;

use anyhow::Result;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    // Running nodes.

    // Writing and reading.

    // Observing.

    // Keeping data safe.

    // Measuring, and the shell.
    /// Print a shell's completion script
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, out: Output) -> Result<()> {
        match self {
            // Running nodes.

            // Writing and reading.

            // Observing.

            // Keeping data safe.

            // Measuring, and the shell.
            Self::Completions(args) => completions::run(args, out),
        }
    }

    /// Whether the command runs a node, whose logs are wanted by default.
    pub fn is_service(&self) -> bool {
        false
    }
}
