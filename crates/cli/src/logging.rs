//! Logs, on standard error.

use std::io::{IsTerminal, stderr};

use anyhow::{Context, Result};
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
#[command(next_help_heading = "Output")]
pub struct LogArgs {
    /// What to log: error, warn, info, debug, or a filter such as `warn,shardroot_store=debug`
    /// [default: info for a node, otherwise warn]
    #[arg(long, global = true, env = "SHARDROOT_LOG", value_name = "FILTER")]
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
    pub fn start(&self, service: bool) -> Result<()> {
        let filter = self.log.as_deref().unwrap_or(if service { "info" } else { "warn" });
        let filter = EnvFilter::try_new(filter)
            .with_context(|| format!("--log {filter} is no filter; try `info` or `debug`"))?;
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
        match self.log_format {
            Format::Text => logs.with_ansi(stderr().is_terminal()).init(),
            Format::Json => logs.json().flatten_event(true).init(),
        }
        Ok(())
    }
}
