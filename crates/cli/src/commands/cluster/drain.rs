//! `shardroot cluster drain`

use anyhow::Result;
use serde_json::json;
use shardroot_control::admin::drain::{Drain, drain};
use shardroot_control::admin::number::Number;

use crate::admin::{Seeds, fleet};
use crate::args::Span;
use crate::output::Output;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
Every other drain in the partition is refused until this node has restarted, or for ten minutes.
A node that is in no partition, such as a spare, can always be stopped.")]
pub struct Args {
    /// The node that is to be stopped
    #[arg(value_name = "HOST:PORT")]
    node: String,
    /// While stopping it is unsafe, keep trying for this long. For rolling restarts
    #[arg(long, value_name = "DURATION")]
    wait: Option<Span>,
    /// The node will not be restarted after all: let others be drained
    #[arg(long)]
    cancel: bool,
    /// The node is to be emptied and started on the last release: refuse unless that is safe
    #[arg(long, conflicts_with = "cancel")]
    to_downgrade: bool,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let Args { wait, cancel, to_downgrade, .. } = args;
    let partition = block_on(async {
        let asked = Drain { node: args.node.clone(), wait, cancel, to_downgrade };
        drain(&fleet(&args.seeds.tls)?, &args.seeds.addr, &asked).await
    })?;
    let result =
        json!({"node": args.node, "partition": partition.map(Number), "drained": !args.cancel});
    let state = match (args.cancel, args.to_downgrade) {
        (true, _) => "is not drained",
        (_, true) => "can be stopped and emptied now",
        _ => "can be stopped now",
    };
    out.line_as(&result, || format!("{} {state}", args.node))
}
