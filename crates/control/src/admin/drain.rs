//! Readies a node for a restart.

use std::time::Duration;

use anyhow::{Result, ensure};
use shardroot_wire::pb::{ClusterMap, Description, DrainRequest};

use super::fleet::{self, ACTING, ASKING, Fleet, Patience, Report};
use super::span::Span;
use super::upgrade;

pub struct Drain {
    pub node: String,
    pub wait: Option<Span>,
    pub cancel: bool,
    pub to_downgrade: bool,
}

/// Gives the node's partition, unless it is in none and says so itself. So a rolling restart need not
/// know which nodes are spares, or whether the cluster has been created.
pub async fn drain(fleet: &Fleet, seeds: &[String], args: &Drain) -> Result<Option<u32>> {
    let map = fleet.map_from(seeds, ASKING).await;
    let is_member = map.as_ref().is_ok_and(|map| fleet::find(map, &args.node).is_ok());
    let is_off_duty = |node: Description| node.is_off_duty && node.addr == args.node;
    if !is_member && fleet.describe(&args.node, ASKING).await.is_ok_and(is_off_duty) {
        return Ok(None);
    }
    drain_member(fleet, map?, args).await.map(Some)
}

async fn drain_member(fleet: &Fleet, map: ClusterMap, args: &Drain) -> Result<u32> {
    let (placement, host) = fleet::find(&map, &args.node)?;
    ensure!(
        placement.hosts.len() > 1,
        "{} is the only copy of partition {}, which is down for as long as it is stopped",
        host.addr,
        placement.partition
    );
    let request = DrainRequest { id: host.id, token: fleet.draw(), cancel: args.cancel };
    let began = fleet.stopwatch();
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
