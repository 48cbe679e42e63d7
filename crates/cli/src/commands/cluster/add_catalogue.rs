//! `shardroot cluster add-catalogue`

use anyhow::{Result, anyhow};
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::off::Off;
use shardroot_control::admin::topology::{Machine, check_partition, parse_machine};
use shardroot_control::admin::{catalogue, create};
use shardroot_control::map::{self, CATALOGUE};

use crate::admin::Seeds;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
The catalogue lists each partition's voters, so that none of them has to wait for `cluster confirm`.
Its nodes are small, and may share machines with others.")]
pub struct Args {
    /// Three blank nodes in three zones
    #[arg(value_name = "ZONE=HOST:PORT", required = true, value_parser = parse_machine)]
    nodes: Vec<Machine>,
    /// Take the place of a catalogue that is lost. The partitions' leaders fill the new one
    #[arg(long)]
    recreate: bool,
    #[command(flatten)]
    off: Off,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    check_partition(&args.nodes, 3).map_err(|why| anyhow!(why))?;
    let map = crate::runtime::block_on(async {
        let (fleet, mut map) = args.seeds.connect().await?;
        if let Some(old) = map::placement(&map, CATALOGUE).filter(|_| args.recreate) {
            args.off.check(&fleet, &old.hosts).await?;
        }
        catalogue::add(&fleet, &mut map, &args.nodes, args.recreate, args.patience).await?;
        anyhow::Ok(map)
    })?;
    let placement = map::placement(&map, CATALOGUE).expect("it was just created");
    out.line_as(&create::placement_json(placement), || create::placement_text(placement))
}
