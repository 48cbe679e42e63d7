//! `restore`: rebuilds a store from its backups.

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::Result;
use serde_json::json;
use shardroot_backup::{Place, Target};

use super::backup::Pace;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// A folder, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// Where to build the store: a new or empty directory
    #[arg(long)]
    dir: PathBuf,
    /// Restore the root at this seq [default: the newest backup's]
    #[arg(long)]
    seq: Option<u64>,
    /// Restore a root saved by this time in UTC, such as "2027-01-04 13:30:00"
    #[arg(long, value_name = "TIME", conflicts_with_all = ["seq", "backup"])]
    #[arg(value_parser = parse_time)]
    at: Option<SystemTime>,
    /// Use only this backup, by its number in `backup list`
    #[arg(long, value_name = "NUMBER")]
    backup: Option<u64>,
    #[command(flatten)]
    pace: Pace,
}

pub(super) fn parse_time(text: &str) -> Result<SystemTime, &'static str> {
    humantime::parse_rfc3339_weak(text).map_err(|_| "write a time in UTC, like 2027-01-04T13:30:00")
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let place = Place::open(&args.from)?;
    let target = match args.at {
        Some(time) => Target::at(&place, time)?,
        None => Target { backup: args.backup, seq: args.seq },
    };
    let restored =
        shardroot_backup::restore(&place, target, &args.dir, &args.pace.work("restore"))?;
    if let Some(incomplete) = restored.incomplete {
        tracing::warn!(
            "backup {incomplete} is incomplete; this is from backup {}",
            restored.backup
        );
    }
    out.line(&json!({
        "seq": restored.head.seq,
        "root": restored.head.root.to_string(),
        "shards": restored.info.shards,
        "epoch": restored.info.epoch,
        "backup": restored.backup,
        "partition": restored.partition,
    }))
}
