//! `shardroot cluster drain`

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use shardroot_wire::pb::DrainRequest;

use crate::admin::fleet::{self, ACTING, ASKING, Patience, Report, Seeds};
use crate::admin::number::Number;
use crate::admin::{create, upgrade};
use crate::args::Span;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
Every other drain in the partition is refused until this node has restarted, or for ten minutes.")]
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
    let partition = crate::runtime::block_on(drain(&args))?;
    let result =
        json!({"node": args.node, "partition": Number(partition), "drained": !args.cancel});
    let state = match (args.cancel, args.to_downgrade) {
        (true, _) => "is not drained",
        (_, true) => "can be stopped and emptied now",
        _ => "can be stopped now",
    };
    out.line_as(&result, || format!("{} {state}", args.node))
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
    let request = DrainRequest { id: host.id, token: create::draw(), cancel: args.cancel };
    let began = Instant::now();
    let ask = async |request: DrainRequest, reports: &[Report]| {
        let Some((leader, _)) = fleet::leader(reports) else {
            return Ok(Err("it has no leader, so stopping a node is unsafe".to_owned()));
        };
        let call =
            fleet.call(&leader.addr, ACTING, |mut node| async move { node.drain(request).await });
        match call.await {
            Err(refusal) if args.wait.is_some_and(|wait| began.elapsed() < wait.0) => {
                Ok(Err(refusal.message().to_owned()))
            }
            answer => fleet::retry_if_unavailable(answer),
        }
    };
    // Even with no --wait, long enough to see an election through.
    let timeout = args.wait.unwrap_or(Span(Duration::from_secs(2)));
    let patience = Patience { timeout };
    fleet.until(placement, patience, async |it| ask(request, it).await).await?;
    // Only now can no other node be drained, and then upgraded or emptied.
    let way_back = async |it: &[Report]| upgrade::check_way_back(placement.partition, host, it);
    let after_handover = Patience { timeout: Span(timeout.0.max(ASKING)) };
    if args.to_downgrade
        && let Err(refusal) = fleet.until(placement, after_handover, way_back).await
    {
        let request = DrainRequest { cancel: true, ..request };
        fleet.until(placement, patience, async |it| ask(request, it).await).await.ok();
        return Err(refusal);
    }
    Ok(placement.partition)
}
