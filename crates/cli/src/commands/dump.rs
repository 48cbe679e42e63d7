//! `shardroot dump`

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use serde::Serialize;
use shardroot_store::observer::{Cursor, Observer, Selection, give_way};
use shardroot_store::{Item, ShardId};

use crate::args::{Place, Remote, Target};
use crate::json::{Field, HeadLine};
use crate::output::Output;
use crate::{progress, runtime};

/// About how much of a shard's tables one thread reads at a time.
const PART_BYTES: u64 = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// Only these shards
    #[arg(long, value_name = "N", value_delimiter = ',')]
    shard: Vec<ShardId>,
    /// Only keys that begin with this; it may be given more than once
    #[arg(long)]
    prefix: Vec<OsString>,
    /// Give each key's `age_s`, which `load` keeps [default: with --shard or --prefix]
    #[arg(long)]
    ages: bool,
    /// Dump a directory even if its node may have saved more since
    #[arg(long)]
    allow_stale: bool,
    /// Give in the first line the `cursor` from which `watch` goes on
    #[arg(long)]
    cursor: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Serialize)]
struct FirstLine {
    #[serde(flatten)]
    head: HeadLine,
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<String>,
}

#[derive(Serialize)]
struct Entry<'a> {
    shard: ShardId,
    #[serde(flatten)]
    key: Field<'a>,
    #[serde(flatten)]
    value: Field<'a>,
    #[serde(skip_serializing_if = "Option::is_none")]
    age_s: Option<u64>,
}

impl Args {
    fn selection(&self) -> Selection {
        let prefixes = self.prefix.iter().map(|prefix| prefix.clone().into_vec().into());
        Selection { shards: self.shard.clone(), prefixes: prefixes.collect() }
    }

    /// A whole dump has none unless asked, so that two of one root are the same.
    fn has_ages(&self) -> bool {
        self.ages || self.selection() != Selection::default()
    }
}

pub fn run(args: Args, out: Output) -> Result<()> {
    match args.target.place() {
        Place::Dir(dir) => dump_dir(dir, &args, out),
        Place::Remote(remote) => runtime::block_on(dump_cluster(remote, &args, out)),
    }
}

fn dump_dir(dir: &Path, args: &Args, out: Output) -> Result<()> {
    give_way();
    let snapshot = Observer::open(dir)?.snapshot()?;
    if let Some(stale) = snapshot.status().stale.filter(|_| !args.allow_stale) {
        let seq = snapshot.head().seq;
        bail!("the directory is stale: {stale}. To dump it at seq {seq}, add --allow-stale");
    }
    let ranges = snapshot.select(&args.selection())?;
    let ages = args.has_ages().then(|| snapshot.ages()).transpose()?;
    let cursor = args.cursor.then(|| Cursor::at(snapshot.info(), snapshot.head().seq).to_string());
    out.line(&FirstLine { head: snapshot.status().into(), cursor })?;
    let bar = progress::beside_results(progress::items("ranges", ranges.len() as u64));
    let scans = bar.wrap_iter(ranges.into_iter()).flat_map(|range| match args.prefix.is_empty() {
        true => snapshot.split(range.shard, PART_BYTES),
        false => vec![range],
    });
    out.in_parallel(scans, |scan, lines| {
        let shard = scan.shard;
        snapshot.items(scan).try_for_each(|item| {
            let item = item?;
            lines.push(&Entry::new(
                shard,
                &item,
                ages.as_ref().map(|ages| ages.of_entry(shard, &item)),
            ))
        })
    })
}

async fn dump_cluster(remote: &Remote, args: &Args, out: Output) -> Result<()> {
    let client = remote.connect().await?;
    let mut dump = match args.has_ages() {
        true => client.dump_with_ages(&args.selection()).await?,
        false => client.dump().await?,
    };
    let cursor = client.cursor(dump.head.seq).filter(|_| args.cursor).map(|it| it.to_string());
    out.line(&FirstLine { head: HeadLine::new(dump.head), cursor })?;
    let _spinner = progress::beside_results(progress::spinner("dump"));
    let mut lines = out.lines();
    while let Some((shard, item)) = dump.next().await? {
        lines.push(&Entry::new(shard, &item, dump.age()))?;
    }
    lines.flush()
}

impl<'a> Entry<'a> {
    fn new(shard: ShardId, item: &'a Item, age: Option<Duration>) -> Self {
        let age_s = age.map(|age| age.as_secs());
        Self { shard, key: Field::Key(&item.key), value: Field::Value(&item.value), age_s }
    }
}
