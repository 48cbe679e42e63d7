//! The `shardroot` command line. Each command has one file in `commands`; the other modules are
//! what they share.

mod admin;
pub mod allocator;
pub mod args;
mod commands;
mod config;
mod gateway;
mod groups;
pub mod json;
mod local_cluster;
mod logging;
pub mod output;
pub mod progress;
pub mod remote;
pub mod runtime;
mod scratch;
mod task;
mod text;
mod writer;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};

use crate::commands::Command;
use crate::commands::serve::LeftOver;
pub use crate::local_cluster::Cores;
use crate::output::{Output, ReaderGone};

/// A storage engine that commits thousands of shards as one state.
#[derive(Parser)]
#[command(name = "shardroot", version, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print JSON Lines even on a terminal
    #[arg(long, global = true, help_heading = "Output")]
    json: bool,
    /// Write even where a power loss can take saved commits and finished backups: on ext4 with no
    /// journal or with fast_commit, or under nobarrier [env: SHARDROOT_ACCEPT_POWER_LOSS=1]
    #[arg(long, global = true, alias = "allow-fast-commit", help_heading = "Unsafe disks")]
    accept_power_loss: bool,
    #[command(flatten)]
    logging: logging::LogArgs,
}

/// Runs the command that the process's arguments name.
pub fn main() -> ExitCode {
    let (code, last_words) = match run() {
        Ok(()) => (ExitCode::SUCCESS, String::new()),
        // What a shell reports for SIGPIPE: `shardroot dump | head` needs no message.
        Err(error) if error.is::<ReaderGone>() => (ExitCode::from(141), String::new()),
        Err(error) => {
            let status = if error.is::<LeftOver>() { LeftOver::STATUS } else { 1 };
            (ExitCode::from(status), format!("error: {}\n", output::explain(&error)))
        }
    };
    logging::finish(&last_words);
    code
}

/// Clap waives a flag's `requires` when a third flag conflicts with the required one. The flag would
/// then be ignored.
fn check_needs(matches: &clap::ArgMatches) -> Result<(), clap::Error> {
    let Some((command, flags)) = matches.subcommand() else { return Ok(()) };
    let has = |flag: &str| {
        flags.try_contains_id(flag).is_ok()
            && flags.value_source(flag) == Some(clap::parser::ValueSource::CommandLine)
    };
    let (flag, needed) = match command {
        _ if has("lane") && !has("group") => ("--lane", "--group"),
        "watch" if has("snapshot") && !has("group") && !has("groups") => {
            ("--snapshot", "--group or --groups")
        }
        "certs" if (has("read") || has("write")) && !has("name") => ("a grant", "--name"),
        _ => return check_needs(flags),
    };
    let kind = clap::error::ErrorKind::MissingRequiredArgument;
    Err(clap::Error::raw(kind, format!("{flag} needs {needed}\n")))
}

fn run() -> Result<()> {
    let matches = Cli::command().get_matches();
    check_needs(&matches).unwrap_or_else(|error| error.exit());
    let mut cli = Cli::from_arg_matches(&matches)?;
    if let Command::Serve(serve) = &cli.command
        && let Some(file) = &serve.config
    {
        cli = Cli::from_arg_matches(&config::apply(Cli::command(), file)?.get_matches())?;
    }
    if cli.accept_power_loss {
        shardroot_store::disk::accept_power_loss();
    }
    shardroot_store::env::raise_descriptor_limit();
    cli.logging.start(matches!(cli.command, Command::Serve(_) | Command::Gateway(_)))?;
    cli.command.run(Output::new(cli.json))
}
