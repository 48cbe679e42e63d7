//! Gives a cluster its catalogue: the part that `init`, `restore`, `up` and `add-catalogue` share.

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use shardroot_wire::pb::{ClusterMap, DescribeRequest, Description, Host, Placement};
use tonic::Status;

use super::create::{self, Recreation, Shards};
use super::fleet::{self, ASKING, Fleet, Patience, Report, STARTING};
use super::health::{Problem, Severity};
use super::judges::Judges;
use super::number::Number;
use super::topology::{Machine, Topology, check_partition};
use super::{census, zones};
use crate::generations;
use crate::map::{self, CATALOGUE};

/// Unless its first node was started with `--shards`.
const SHARDS: Shards = Shards { asked: None, usual: Some(16), are_pooled: false };

/// Checks, before anything is created, that any nodes which `topology` has for a catalogue are ready.
pub async fn check(
    fleet: &Fleet,
    topology: &Topology,
    patience: Patience,
) -> Result<Vec<Description>> {
    meet(fleet, &topology.cluster, &topology.catalogue, patience).await
}

async fn meet(
    fleet: &Fleet,
    cluster: &str,
    machines: &[Machine],
    patience: Patience,
) -> Result<Vec<Description>> {
    let nodes = create::meet(fleet, cluster, machines, patience.timeout.0).await?;
    if let Some(node) = nodes.iter().find(|node| node.seed.is_some_and(|seed| seed.seq > 0)) {
        bail!("{} holds a store: start the catalogue's nodes on empty directories", node.addr);
    }
    check_partition(&zones::as_told(machines, &nodes), machines.len())
        .map_err(|why| anyhow!("in the catalogue, {why}"))?;
    Ok(nodes)
}

/// Creates the catalogue on `machines`, unless an earlier run has, and waits until it has the voters
/// of every partition that has a leader. With `recreate` it takes the place of one that is lost.
pub async fn add(
    fleet: &Fleet,
    map: &mut ClusterMap,
    machines: &[Machine],
    recreate: bool,
    patience: Patience,
) -> Result<()> {
    let nodes =
        meet(fleet, &map.cluster.clone().unwrap_or_default().name, machines, patience).await?;
    let machines = &zones::as_told(machines, &nodes)[..];
    zones::check_joining(map, machines)?;
    if map::placement(map, CATALOGUE).is_none() {
        await_lone_starts(fleet, map).await?;
    }
    let known = map.clone();
    let create = async |judges: &Judges| {
        judges.hear(fleet, map).await;
        let plan = match create::earlier_run(fleet, map, machines, &nodes).await {
            Some(earlier) if earlier.partition == CATALOGUE => earlier,
            _ => plan(fleet, map, machines, recreate).await?,
        };
        if plan.version > 0 {
            create::settled(fleet, &plan, patience, |all| all.iter().all(Report::serves)).await?;
            fleet.spread(map).await;
            return Ok(());
        }
        create::check_unplaced(map, &plan)?;
        let founder = create::founder(&plan, &nodes)?;
        map::merge(map, [plan]);
        create::create(
            fleet,
            map,
            &[(CATALOGUE, founder)],
            |_| SHARDS,
            (false, &Default::default()),
            patience,
        )
        .await
    };
    Judges::while_recreating(fleet, &known, (CATALOGUE, machines), create).await?;
    await_lists(fleet, map, patience).await
}

/// Gives lone nodes that are starting the time to serve. One that first heard of a catalogue, which has
/// no list of it, would ask to be confirmed.
async fn await_lone_starts(fleet: &Fleet, map: &ClusterMap) -> Result<()> {
    let is_lone = |it: &&Placement| it.hosts.len() == 1 && it.version > 0;
    let (lone, began) =
        (Vec::from_iter(map::live(map).filter(is_lone).cloned()), fleet.stopwatch());
    let is_starting = |report: &Report| report.answer.is_ok() && !report.serves();
    while census::take(fleet, &lone).await?.iter().flatten().any(is_starting)
        && began.elapsed() < STARTING
    {
        fleet.sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

/// Even the first has a generation, so that it supersedes one that `map` has missed.
async fn plan(
    fleet: &Fleet,
    map: &ClusterMap,
    machines: &[Machine],
    recreate: bool,
) -> Result<Placement> {
    let old = map::placement(map, CATALOGUE);
    if let Some(old) = old {
        ensure!(
            recreate
                && (generations::dispute(old).is_some()
                    || fleet::leader(&fleet.survey(old, ASKING).await).is_none()),
            "the cluster already has {}. Swap its nodes with `cluster replace`. If it is lost, stop \
             them, and run `cluster add-catalogue --recreate`",
            create::placement_text(old)
        );
    }
    // After a restore only the partitions name the catalogues that were there before.
    let known = old.map_or_else(|| Vec::from_iter(&map.placements), |old| vec![old]);
    Ok(Recreation::after(fleet, &known, &[]).of(create::plan(fleet, CATALOGUE, machines)))
}

/// The partitions whose voters the catalogue has no list of, by the word of the leader among its
/// `reports`. If it has none, that is a problem of its own.
pub async fn problems(fleet: &Fleet, reports: &[Report]) -> Vec<Problem> {
    let Some((leader, _)) = fleet::leader(reports) else { return Vec::new() };
    let problem = |partition, message| Problem {
        severity: Severity::Degraded,
        partition: Number(partition),
        message,
    };
    let why =
        "the catalogue has no list of its voters yet, so it could not heal a lost disk by itself";
    match unlisted(fleet, leader).await {
        Ok(numbers) => numbers.into_iter().map(|it| problem(it, why.into())).collect(),
        Err(status) => {
            vec![problem(CATALOGUE, format!("its lists cannot be read: {}", status.message()))]
        }
    }
}

/// The numbers of those partitions, by the word of any of its nodes that serves.
pub async fn unlisted(fleet: &Fleet, host: &Host) -> Result<Vec<u32>, Status> {
    let request = DescribeRequest { with_lists: true, ..<_>::default() };
    let call =
        fleet.call(&host.addr, ASKING, |mut node| async move { node.describe(request).await });
    Ok(call.await?.unlisted_partitions)
}

async fn await_lists(fleet: &Fleet, map: &ClusterMap, patience: Patience) -> Result<()> {
    let began = fleet.stopwatch();
    loop {
        let surveys = census::take(fleet, map::partitions(map)).await?;
        let mut leaders = surveys.iter().filter_map(|reports| fleet::leader(reports));
        let Some((_, late)) = leaders.find(|(_, it)| !it.unlisted.is_empty()) else {
            return Ok(());
        };
        ensure!(
            began.elapsed() < patience.timeout.0,
            "the catalogue was created, but {} cannot list its voters: {}",
            late.addr,
            late.unlisted
        );
        fleet.sleep(Duration::from_millis(100)).await;
    }
}
