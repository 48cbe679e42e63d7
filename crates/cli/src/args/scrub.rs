//! How a node searches its store for damage.

use anyhow::{Result, ensure};
use shardroot_server::Scrub;

use super::{Size, Span};

/// The scrub's flags.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Scrub")]
pub struct ScrubArgs {
    /// The most to read each second in search of damage; 0 turns the scrub off [default: 16MiB,
    /// or more if a pass would not end within its period]
    #[arg(long, value_name = "SIZE", value_parser = Size::large)]
    scrub_rate: Option<Size>,
    /// The least time from the start of one scrub of the whole store to the next [default: 24h]
    #[arg(long, value_name = "DURATION")]
    scrub_period: Option<Span>,
}

impl ScrubArgs {
    /// The settings that they make.
    pub fn settings(&self) -> Result<Scrub> {
        let usual = Scrub::default();
        let rate = self.scrub_rate.map(|size| size.0);
        let period = self.scrub_period.map_or(usual.period, |span| span.0);
        ensure!(!period.is_zero(), "to turn the scrub off, give --scrub-rate 0");
        Ok(Scrub { rate, period })
    }
}
