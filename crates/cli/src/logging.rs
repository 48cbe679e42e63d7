//! Logs, on standard error.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

#[derive(clap::Args)]
#[command(next_help_heading = "Output")]
pub struct LogArgs {
    /// What to log: error, warn, info, debug, or a filter such as `warn,shardroot_store=debug`
    /// [default: info for a node, otherwise warn]
    #[arg(long, global = true, env = "SHARDROOT_LOG", value_name = "FILTER", value_parser = filter)]
    log: Option<String>,
    /// How to write logs
    #[arg(
        long,
        global = true,
        env = "SHARDROOT_LOG_FORMAT",
        default_value = "text",
        value_name = "FORMAT"
    )]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl LogArgs {
    pub fn start(&self, service: bool) {
        let filter = self.log.as_deref().unwrap_or(if service { "info" } else { "warn" });
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
        match self.log_format {
            Format::Text => logs.with_ansi(stderr().is_terminal()).init(),
            Format::Json => logs.json().flatten_event(true).init(),
        }
    }
}

/// A filter would take a misspelled level for a module's name, and log nothing, not even errors.
fn filter(text: &str) -> Result<String, &'static str> {
    let has_level = |part: &str| part.contains('=') || part.parse::<LevelFilter>().is_ok();
    match text.split(',').all(has_level) && EnvFilter::try_new(text).is_ok() {
        true => Ok(text.into()),
        false => {
            Err("give error, warn, info or debug, or a filter like warn,shardroot_store=debug")
        }
    }
}
