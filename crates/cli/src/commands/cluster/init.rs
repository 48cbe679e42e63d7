//! `shardroot cluster init`

use std::path::PathBuf;

use anyhow::{Result, ensure};
use shardroot_control::admin::create;
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::init::{init, plan, with_catalogue};
use shardroot_control::admin::seeding::Overrides;
use shardroot_control::admin::topology::Topology;

use crate::admin::{fleet, read_topology};
use crate::args::TlsArgs;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
First run `shardroot serve --cluster NAME --dir DIR --listen HOST:PORT` on every machine.
A node whose directory holds a store, such as a restored backup, seeds its partition.

A topology file:

    cluster = \"prod\"
    replicas = 3     # or 1, for partitions of one lone node
    shards = 4096
    catalogue = [\"db1:7401\", \"db2:7401\", \"db3:7401\"]   # optional: three more small nodes

    [zones]
    east  = [\"db1:7400\", \"db4:7400\"]
    west  = [\"db2:7400\", \"db5:7400\"]
    north = [\"db3:7400\", \"db6:7400\"]

    [[partition]]    # optional: these are numbered from 0, and the rest are placed for you
    nodes = [\"db1:7400\", \"db2:7400\", \"db3:7400\"]")]
pub struct Args {
    /// The topology, in TOML
    #[arg(value_name = "FILE")]
    topology: PathBuf,
    /// Check the file and print the placement, without calling any node
    #[arg(long)]
    dry_run: bool,
    /// Make the partitions a pool that holds groups. The topology must have a catalogue
    // See `cluster up --groups` for why it is off, and journal/groups/moves.md.
    #[arg(long)]
    groups: bool,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    tls: TlsArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let topology = Topology { groups: args.groups, ..read_topology(&args.topology)? };
    ensure!(
        !args.groups || !topology.catalogue.is_empty(),
        "--groups needs a catalogue: add `catalogue = [ADDR, ADDR, ADDR]` to the topology"
    );
    let map = if args.dry_run {
        let fleet = fleet(&TlsArgs::default())?;
        with_catalogue(&fleet, plan(&fleet, &topology), &topology)
    } else {
        crate::runtime::block_on(init(
            &fleet(&args.tls)?,
            &topology,
            &args.overrides,
            args.patience,
        ))?
    };
    for placement in &map.placements {
        out.line_as(&create::placement_json(placement), || create::placement_text(placement))?;
    }
    Ok(())
}
