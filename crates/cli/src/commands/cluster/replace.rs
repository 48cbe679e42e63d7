//! `shardroot cluster replace`

use anyhow::{Result, ensure};
use shardroot_control::admin::create;
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::replace::{Replacement, replace};
use shardroot_control::admin::topology::parse_address;

use crate::admin::Seeds;
use crate::output::Output;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
A new disk at the same address needs no command: start the node on an empty directory.")]
pub struct Args {
    /// The node to take out. It may be dead
    #[arg(value_name = "OLD")]
    old: String,
    /// A blank node to put in its place
    #[arg(value_name = "NEW", value_parser = parse_address)]
    new: String,
    /// The new node's zone [default: the old node's]
    #[arg(long)]
    zone: Option<String>,
    /// Your word that these former nodes of the catalogue stay off until they are wiped. It asks for
    /// that before it removes the next
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    off: Vec<String>,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    ensure!(
        args.old != args.new,
        "to give a node a new disk, start it on an empty directory: it rejoins by itself"
    );
    let placement = {
        let Args { old, new, zone, off, patience, seeds } = args;
        block_on(async {
            let (fleet, map) = seeds.connect().await?;
            replace(&fleet, map, &Replacement { old, new, zone, off, patience }).await
        })?
    };
    out.line_as(&create::placement_json(&placement), || create::placement_text(&placement))
}
