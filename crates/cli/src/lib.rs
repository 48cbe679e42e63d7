//! The `shardroot` command line. Each command has one file in `commands`; the other modules are
//! what they share.

pub mod args;
mod commands;
pub mod json;
mod logging;
pub mod output;
pub mod progress;
pub mod runtime;

use std::process::ExitCode;

use clap::Parser;

use crate::output::{Output, ReaderGone};

/// A storage engine that commits thousands of shards as one state.
#[derive(Parser)]
#[command(name = "shardroot", version, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    /// Print JSON Lines even on a terminal
    #[arg(long, global = true, help_heading = "Output")]
    json: bool,
    #[command(flatten)]
    logging: logging::LogArgs,
}

/// Runs the command that the process's arguments name.
pub fn main() -> ExitCode {
    let cli = Cli::parse();
    shardroot_store::env::raise_descriptor_limit();
    let started = cli.logging.start(cli.command.is_service());
    match started.and_then(|()| cli.command.run(Output::new(cli.json))) {
        Ok(()) => ExitCode::SUCCESS,
        // What a shell reports for SIGPIPE: `shardroot dump | head` needs no message.
        Err(error) if error.is::<ReaderGone>() => ExitCode::from(141),
        Err(error) => {
            eprintln!("error: {}", output::explain(&error));
            ExitCode::FAILURE
        }
    }
}
