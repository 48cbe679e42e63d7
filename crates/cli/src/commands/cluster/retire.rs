//! `shardroot cluster retire`

use anyhow::Result;
use serde::Serialize;
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::retire::{Retirement, retire};

use crate::admin::Seeds;
use crate::output::Output;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
This returns once the partition serves no group, and goes on if it is interrupted. Leave the nodes \
running: they stop by themselves when their copies have been dropped and their history has expired.")]
pub struct Args {
    /// A pooled partition
    #[arg(long, value_name = "P")]
    partition: u32,
    /// Keep it after all, unless its last copy has been dropped
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

#[derive(Serialize)]
struct Line {
    partition: u32,
    state: &'static str,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let state = {
        let Args { partition, cancel, patience, seeds } = args;
        block_on(async {
            let (fleet, map) = seeds.connect().await?;
            retire(&fleet, map, &Retirement { partition, cancel, patience }).await
        })?
    };
    out.line(&Line { partition: args.partition, state })
}
