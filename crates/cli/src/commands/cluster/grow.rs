//! `shardroot cluster grow`

use anyhow::Result;
use shardroot_control::admin::create;
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::grow::{Growth, grow};
use shardroot_control::admin::topology::parse_address;
use shardroot_store::limits;

use crate::admin::fleet;
use crate::args::TlsArgs;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
Start every node with `shardroot serve --cluster NAME --zone ZONE`. This forms partitions of the blank
ones, in three zones each, and enrols the rest as spares. It never removes anything, so run it again
whenever the list or the number has changed. It prints each partition, and then each spare.")]
pub struct Args {
    /// Every node that may hold a partition, whether it has one already or not
    #[arg(value_name = "HOST:PORT", required = true, value_parser = parse_address)]
    nodes: Vec<String>,
    /// The nodes' --cluster
    #[arg(long, value_name = "NAME")]
    cluster: String,
    /// The catalogue's three nodes
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true, value_parser = parse_address)]
    catalogue: Vec<String>,
    /// How many partitions the pool is to have had. Those that were retired count
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    partitions: u32,
    /// Shards in each new store [default: as the other partitions have, or 4096]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(2..=i64::from(limits::SHARDS)))]
    shards: Option<u32>,
    /// Create the cluster if the nodes are blank
    // It gains no speed. Off, because nodes whose volumes are missing would start an empty pool. Turn
    // it on for the first run: journal/control/kubernetes.md.
    #[arg(long)]
    create: bool,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    tls: TlsArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let Args { nodes, cluster, catalogue, partitions, shards, create, patience, tls } = args;
    let partitions = partitions as usize;
    let growth =
        Growth { cluster, catalogue, nodes, partitions, shards, may_create: create, patience };
    let (map, spares) = crate::runtime::block_on(grow(&fleet(&tls)?, &growth))?;
    for placement in map.placements.iter().filter(|it| it.retired.is_none()) {
        out.line_as(&create::placement_json(placement), || create::placement_text(placement))?;
    }
    spares.iter().try_for_each(|spare| out.line(spare))
}
