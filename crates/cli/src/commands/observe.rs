//! `observe`: the root that a directory's node last returned, and whether that is current.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use serde::Serialize;
use shardroot_store::observer::{Observer, POLL_INTERVAL};

use crate::json::HeadLine;
use crate::output::Output;

/// How often an unchanged status is printed again, so that silence means trouble.
const REPEAT: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// A store's directory. It is only read
    #[arg(long)]
    dir: PathBuf,
    /// Keep going: a line at each change, and ten a second when there is none
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    freshen: crate::args::Freshen,
}

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    head: HeadLine,
    /// When following: when the poll began, in seconds since 1970.
    #[serde(skip_serializing_if = "Option::is_none")]
    at: Option<f64>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    args.freshen.run(&args.dir)?;
    let observer = Observer::open(args.dir)?;
    let mut shown = None;
    loop {
        let asked = SystemTime::now().duration_since(UNIX_EPOCH)?;
        let status = observer.poll()?;
        if shown.is_none_or(|(last, at): (_, Instant)| last != status || at.elapsed() >= REPEAT) {
            let at = args.follow.then(|| asked.as_millis() as f64 / 1000.0);
            out.line(&Line { head: status.into(), at })?;
            shown = Some((status, Instant::now()));
        }
        if !args.follow {
            return Ok(());
        }
        thread::sleep(POLL_INTERVAL);
    }
}
