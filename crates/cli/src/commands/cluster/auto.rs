//! `shardroot cluster auto`

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use shardroot_control::admin::controller::Controller;
use shardroot_control::admin::fleet::Patience;
use shardroot_wire::pb::AutoSettings;

use crate::admin::Seeds;
use crate::args::Span;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "It prints all settings. Those that are not given stay as they are.")]
pub struct Args {
    /// Replace missing nodes with spares [at first: on]
    #[arg(long)]
    replace: Option<Switch>,
    /// Move and split ranges to even out size and load [at first: on]
    #[arg(long)]
    balance: Option<Switch>,
    /// How long a node must be missing [at first: 10m]
    #[arg(long, value_name = "DURATION")]
    replace_after: Option<Span>,
    /// The time over which load is judged, and for which a range stays after a move [at first: 1d]
    #[arg(long, value_name = "DURATION")]
    window: Option<Span>,
    /// How long a move's source keeps its copy, at least [at first: 5m]
    #[arg(long, value_name = "DURATION")]
    linger: Option<Span>,
    /// The most that a move copies each second [at first: 32MB]
    #[arg(long, value_name = "SIZE", value_parser = super::move_range::rate)]
    move_rate: Option<u64>,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Switch {
    On,
    Off,
}

/// The settings as they are printed.
#[derive(Serialize)]
pub struct Line {
    replace: bool,
    balance: bool,
    replace_after: String,
    window: String,
    linger: String,
    move_rate: u64,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let micros = |Span(span)| span.as_micros().try_into().unwrap_or(u64::MAX);
    let request = AutoSettings {
        replace: args.replace.map(|it| it == Switch::On),
        balance: args.balance.map(|it| it == Switch::On),
        replace_after_micros: args.replace_after.map(micros),
        window_micros: args.window.map(micros),
        linger_micros: args.linger.map(micros),
        move_rate: args.move_rate,
    };
    crate::runtime::block_on(async {
        let (fleet, map) = args.seeds.connect().await?;
        let mut controller = Controller::new(&fleet, &map, args.patience)?;
        let settings = controller.call(async |mut node| node.configure(request).await).await?;
        // A round that read the old settings may still be under way.
        if request != AutoSettings::default() {
            controller.overview(true).await?;
        }
        out.line(&Line::from(settings))
    })
}

impl From<AutoSettings> for Line {
    fn from(settings: AutoSettings) -> Self {
        let span = |micros| Span(Duration::from_micros(micros)).to_string();
        Self {
            replace: settings.replace(),
            balance: settings.balance(),
            replace_after: span(settings.replace_after_micros()),
            window: span(settings.window_micros()),
            linger: span(settings.linger_micros()),
            move_rate: settings.move_rate(),
        }
    }
}
