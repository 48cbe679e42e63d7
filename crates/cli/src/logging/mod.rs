//! Logs, on standard error.

mod repeats;
mod spool;

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write, stderr};
use std::sync::OnceLock;
use std::{panic, thread};

use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

use spool::Spool;

/// A node's. Other commands write for themselves, and so lose nothing to a slow reader.
static SPOOL: OnceLock<Spool> = OnceLock::new();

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
    pub fn start(&self, service: bool) -> io::Result<()> {
        let filter = self.log.as_deref().unwrap_or(if service { "info" } else { "warn" });
        let writer =
            if service { BoxMakeWriter::new(start_spool()?) } else { BoxMakeWriter::new(stderr) };
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
        // It would report a failed write to the same place, and panic when that failed too.
        let logs = logs.log_internal_errors(false);
        match self.log_format {
            Format::Text => logs.with_ansi(stderr().is_terminal()).init(),
            Format::Json => logs.json().flatten_event(true).init(),
        }
        Ok(())
    }
}

/// Ends the log, with `last_words` if the process has any.
pub fn finish(last_words: &str) {
    match SPOOL.get() {
        Some(spool) => {
            spool.sum_up_repeats();
            spool.finish(last_words);
        }
        None => _ = stderr().write_all(last_words.as_bytes()),
    }
}

fn start_spool() -> io::Result<&'static Spool> {
    // A write past the limit on a file's size would kill the process, and one from the background
    // to a terminal may stop it.
    for signal in [libc::SIGXFSZ, libc::SIGTTOU] {
        #[expect(unsafe_code, reason = "only libc can ignore a signal")]
        // SAFETY: no handler is installed, so no code runs when the signal comes.
        unsafe {
            libc::signal(signal, libc::SIG_IGN)
        };
    }
    let spool = SPOOL.get_or_init(Spool::default);
    thread::Builder::new().name("log".into()).spawn(|| spool.drain(stderr()))?;
    // The usual hook would wait for the destination, and leave a broken node running meanwhile.
    panic::set_hook(Box::new(|panic| {
        let trace =
            Some(Backtrace::capture()).filter(|it| it.status() == BacktraceStatus::Captured);
        let trace = trace.map(|it| it.to_string()).unwrap_or_default();
        let thread = thread::current();
        spool.finish(&format!("thread '{}' {panic}\n{trace}", thread.name().unwrap_or_default()));
    }));
    Ok(spool)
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
