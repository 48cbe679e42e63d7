//! `shardroot dump`

use anyhow::{Result, bail};
use serde::Serialize;
use shardroot_store::observer::Observer;
use shardroot_store::{Item, Scan, ShardId};

use crate::args::{Place, Target};
use crate::json::{Field, HeadLine};
use crate::output::Output;
use crate::{progress, runtime};

#[derive(clap::Args)]
pub struct Args {
    /// Dump a directory even if its node may have saved more since
    #[arg(long)]
    allow_stale: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Serialize)]
struct Entry<'a> {
    shard: ShardId,
    #[serde(flatten)]
    key: Field<'a>,
    #[serde(flatten)]
    value: Field<'a>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let mut lines = out.lines();
    match args.target.place() {
        Place::Dir(dir) => {
            let snapshot = Observer::open(dir)?.snapshot()?;
            if let Some(stale) = snapshot.status().stale.filter(|_| !args.allow_stale) {
                let seq = snapshot.head().seq;
                bail!(
                    "the directory is stale: {stale}. To dump it at seq {seq}, add --allow-stale"
                );
            }
            lines.push(&HeadLine::from(snapshot.status()))?;
            lines.flush()?;
            let shards = snapshot.written_shards();
            let bar = progress::beside_results(progress::items("shards", shards.len() as u64));
            for shard in bar.wrap_iter(shards.into_iter()) {
                for item in snapshot.items(Scan::all(shard)) {
                    lines.push(&Entry::new(shard, &item?))?;
                }
            }
        }
        Place::Remote(remote) => runtime::block_on(async {
            let mut dump = remote.connect().await?.dump().await?;
            lines.push(&HeadLine::new(dump.head))?;
            lines.flush()?;
            let _spinner = progress::beside_results(progress::spinner("dump"));
            while let Some((shard, item)) = dump.next().await? {
                lines.push(&Entry::new(shard, &item))?;
            }
            anyhow::Ok(())
        })?,
    }
    lines.flush()
}

impl<'a> Entry<'a> {
    fn new(shard: ShardId, item: &'a Item) -> Self {
        Self { shard, key: Field("key", &item.key), value: Field("value", &item.value) }
    }
}
