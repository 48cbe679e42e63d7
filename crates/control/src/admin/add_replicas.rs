//! Gives a lone node two more copies, or gives that up.

use std::net::SocketAddr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use shardroot_wire::pb::{
    AbandonGrowthRequest, ClusterId, ClusterMap, GrowRequest, Host, Placement,
};

use super::desk::Counts;
use super::fleet::{self, ACTING, ASKING, Fleet, Patience, Report};
use super::topology::{Machine, check_partition};
use super::{create, zones};
use crate::map;

pub struct Growth {
    pub nodes: Vec<Machine>,
    pub addr: String,
    pub zone: Option<String>,
    pub abandon: bool,
    pub patience: Patience,
}

pub async fn change(fleet: &Fleet, args: &Growth) -> Result<Placement> {
    let at_lone = |why: &str| anyhow!("{}: {why}", args.addr);
    let node = fleet.describe(&args.addr, ASKING).await.map_err(|it| at_lone(it.message()))?;
    let (mut map, name) = if node.cluster.is_empty() && !args.abandon {
        (new_cluster(fleet, args).await?, &args.addr)
    } else {
        (fleet.map_of(&args.addr).await.map_err(|why| at_lone(&why))?, &node.addr)
    };
    let (placement, lone) = fleet::find(&map, name)?;
    if args.zone.as_ref().is_some_and(|zone| *zone != lone.zone) {
        bail!("{name} is in zone \"{}\": leave --zone out", lone.zone);
    }
    let placement = match args.abandon {
        true => abandon(fleet, placement, args.patience).await?,
        false => {
            if start(fleet, &map, placement, args).await? == Started::ByAnother {
                // That run may have drawn a cluster of its own.
                map = fleet.map_of(&args.addr).await.map_err(|why| at_lone(&why))?;
            }
            finish(fleet, fleet::find(&map, name)?.0, args).await?
        }
    };
    map::merge(&mut map, [placement.clone()]);
    fleet.spread(&map).await;
    Ok(placement)
}

/// The map of a cluster that has only the lone node, under the name that the new nodes expect.
async fn new_cluster(fleet: &Fleet, args: &Growth) -> Result<ClusterMap> {
    let is_local = |addr: &str| {
        addr.starts_with("localhost:")
            || addr.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback())
    };
    ensure!(
        !is_local(&args.addr) || args.nodes.iter().all(|node| is_local(&node.addr)),
        "the new nodes cannot reach {}: give --addr as other machines would",
        args.addr
    );
    let first = &args.nodes[0].addr;
    let node = fleet.describe(first, ASKING).await.map_err(|status| {
        anyhow!("nothing was changed, since {first} does not answer: {}", status.message())
    })?;
    ensure!(!node.cluster.is_empty(), "{first}: {}", node.detail);
    let zone = args.zone.clone().unwrap_or_else(|| args.addr.clone());
    let lone = Machine { addr: args.addr.clone(), zone, line: None };
    Ok(ClusterMap {
        cluster: Some(ClusterId { name: node.cluster, nonce: fleet.draw() }),
        placements: vec![create::plan(fleet, 0, &[lone])],
        ..ClusterMap::default()
    })
}

#[derive(PartialEq)]
enum Started {
    InThisMap,
    ByAnother,
}

async fn start(
    fleet: &Fleet,
    map: &ClusterMap,
    placement: &Placement,
    args: &Growth,
) -> Result<Started> {
    let hosts = Vec::from_iter(fleet.survey(placement, ASKING).await.into_iter().map(|it| it.host));
    let has_all =
        |hosts: &[Host]| args.nodes.iter().all(|node| hosts.iter().any(|it| it.addr == node.addr));
    if let [lone] = &hosts[..] {
        if let Err(refusal) = begin(fleet, map, placement, lone, args).await {
            // An earlier run's growth may have been enrolling. The node names it before it leads.
            let members =
                fleet.describe(&lone.addr, ASKING).await.into_iter().flat_map(|it| it.members);
            if !has_all(&Vec::from_iter(members.flat_map(|it| it.host))) {
                return Err(refusal);
            }
            return Ok(Started::ByAnother);
        }
    } else if !has_all(&hosts) {
        bail!(
            "{} is not alone. Swap a node with `cluster replace`, or give up a growth with \
             --abandon. It is in {}",
            args.addr,
            create::placement_text(&Placement { hosts, ..placement.clone() })
        );
    }
    Ok(Started::InThisMap)
}

async fn finish(fleet: &Fleet, placement: &Placement, args: &Growth) -> Result<Placement> {
    let spinner = fleet.bar("copying", Counts::Nothing);
    let all_vote = |reports: &[Report]| {
        let waiting = reports.iter().find(|report| !report.serves());
        spinner.say(waiting.map(Report::to_string).unwrap_or_default());
        let voters = fleet::leader(reports)
            .filter(|(_, leader)| !leader.changing)
            .map(|(_, leader)| leader.members.iter().filter(|it| it.voter).count());
        waiting.is_none() && voters == Some(3)
    };
    let grown = create::settled(fleet, placement, args.patience, all_vote).await;
    grown.context(
        "the growth goes on by itself: run this again to wait, or give it up with --abandon",
    )
}

async fn begin(
    fleet: &Fleet,
    map: &ClusterMap,
    placement: &Placement,
    lone: &Host,
    args: &Growth,
) -> Result<()> {
    let machines = [&[Machine::from(lone)], &args.nodes[..]].concat();
    let machines =
        zones::as_told(&machines, fleet.describe(&lone.addr, ASKING).await.ok().as_slice());
    check_partition(&machines, 3).map_err(|why| anyhow!(why))?;
    let new = create::recruit(fleet, map, &args.nodes).await?;
    let request = &GrowRequest { cluster: map.cluster.clone(), lone: Some(lone.clone()), new };
    let ask = async |_: &[Report]| {
        let grow = fleet
            .call(&lone.addr, ACTING, |mut node| async move { node.grow(request.clone()).await });
        fleet::retry_if_unavailable(grow.await.map(drop))
    };
    let begun = fleet.until(placement, args.patience, ask).await;
    begun.context("the growth may still begin: run this again, or give it up with --abandon")
}

async fn abandon(fleet: &Fleet, placement: &Placement, patience: Patience) -> Result<Placement> {
    let ask = async |reports: &[Report]| match fleet::leader(reports) {
        None => Ok(Err("it has no leader".to_owned())),
        // A node that is still enrolling names no other member, so only its answer tells.
        Some((leader, _)) => {
            let call = fleet.call(&leader.addr, ACTING, |mut node| async move {
                node.abandon_growth(AbandonGrowthRequest {}).await
            });
            fleet::retry_if_unavailable(call.await.map(drop))
        }
    };
    fleet.until(placement, patience, ask).await?;
    create::settled(fleet, placement, patience, |reports| reports.len() == 1).await
}
