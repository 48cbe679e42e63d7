//! `observe`: the root that a directory's node last returned, and whether that is current.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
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
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let observer = Observer::open(args.dir)?;
    let mut shown = None;
    loop {
        let status = observer.poll()?;
        if shown.is_none_or(|(last, at): (_, Instant)| last != status || at.elapsed() >= REPEAT) {
            out.line(&HeadLine::from(status))?;
            shown = Some((status, Instant::now()));
        }
        if !args.follow {
            return Ok(());
        }
        thread::sleep(POLL_INTERVAL);
    }
}
