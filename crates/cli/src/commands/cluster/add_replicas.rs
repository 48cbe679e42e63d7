//! `shardroot cluster add-replicas`

use anyhow::Result;
use shardroot_control::admin::add_replicas::{Growth, change};
use shardroot_control::admin::create;
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::topology::{Machine, parse_address, parse_machine};

use crate::admin::fleet;
use crate::args::TlsArgs;
use crate::output::Output;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
First run `shardroot serve --cluster NAME --dir DIR --listen HOST:PORT` on the new machines.
The growth goes on if this command is interrupted, and running it again waits again.")]
pub struct Args {
    /// Two blank nodes, each in a zone of its own
    #[arg(value_name = "ZONE=HOST:PORT", num_args = 2, value_parser = parse_machine)]
    #[arg(required_unless_present = "abandon")]
    nodes: Vec<Machine>,
    /// The lone node. If it is in no cluster, this becomes its name, which the others must reach
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    addr: String,
    /// The zone of a lone node that is in no cluster [default: its address]
    #[arg(long)]
    zone: Option<String>,
    /// Give up a growth that is under way, and go on with the one node
    #[arg(long, conflicts_with_all = ["nodes", "zone"])]
    abandon: bool,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    tls: TlsArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let Args { nodes, addr, zone, abandon, patience, tls } = args;
    let placement =
        block_on(change(&fleet(&tls)?, &Growth { nodes, addr, zone, abandon, patience }))?;
    out.line_as(&create::placement_json(&placement), || create::placement_text(&placement))
}
