//! `shardroot cluster drain`

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use shardroot_wire::pb::DrainRequest;

use crate::admin::fleet::{self, ACTING, Patience, Report, Seeds};
use crate::args::Span;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The node that is to be stopped
    #[arg(value_name = "HOST:PORT")]
    node: String,
    /// While stopping it is unsafe, keep trying for this long. For rolling restarts
    #[arg(long, value_name = "DURATION")]
    wait: Option<Span>,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let partition = crate::runtime::block_on(drain(&args))?;
    let result = json!({"node": args.node, "partition": partition, "drained": true});
    out.line_as(&result, || format!("{} can be stopped now", args.node))
}

async fn drain(args: &Args) -> Result<u32> {
    let (fleet, map) = args.seeds.connect().await?;
    let (placement, host) = fleet::find(&map, &args.node)?;
    ensure!(
        placement.hosts.len() > 1,
        "{} is the only copy of partition {}, which is down for as long as it is stopped",
        host.addr,
        placement.partition
    );
    let request = DrainRequest { id: host.id };
    let ask = async |reports: &[Report]| {
        let Some((leader, _)) = fleet::leader(reports) else {
            return Ok(Err("it has no leader, so stopping a node is unsafe".to_owned()));
        };
        let call =
            fleet.call(&leader.addr, ACTING, |mut node| async move { node.drain(request).await });
        match call.await {
            Err(refusal) if args.wait.is_some() => Ok(Err(refusal.message().to_owned())),
            answer => fleet::retry_if_unavailable(answer),
        }
    };
    // Even with no --wait, long enough to see an election through.
    let timeout = args.wait.unwrap_or(Span(Duration::from_secs(2)));
    fleet.until(placement, Patience { timeout }, ask).await?;
    Ok(placement.partition)
}
