//! Adds a partition, or makes a lost one again.

use anyhow::{Context, Result, bail, ensure};
use shardroot_wire::pb::{ClusterMap, Intent, Placement, Seat};

use super::create::{self, Noting, Shards};
use super::fleet::{Fleet, Patience, Report};
use super::judges::Judges;
use super::off::Off;
use super::seeding::{self, Overrides};
use super::topology::Machine;
use super::{census, letters, pool, regions, succession, zones};
use crate::map;

pub struct Addition {
    pub nodes: Vec<Machine>,
    pub shards: Option<u32>,
    pub recreate: Option<u32>,
    pub groups: bool,
    /// It is meant to hold no groups, though all other partitions do.
    pub plain: bool,
    pub overrides: Overrides,
    pub noting: Noting,
    pub off: Off,
    pub patience: Patience,
}

/// With `standbys`, if the cluster has a region for them.
pub async fn add(
    fleet: &Fleet,
    map: ClusterMap,
    args: &Addition,
    standbys: Vec<Machine>,
) -> Result<Placement> {
    let add = async |judges: &Judges| add_before(judges, fleet, map.clone(), args).await;
    zones::check_joining(&map, &[&args.nodes[..], &standbys].concat())?;
    regions::check_standbys(&map, [&args.nodes, &standbys], args.recreate)?;
    if args.groups {
        pool::check_catalogue(&map)?;
    }
    let placement = match args.recreate {
        Some(number) => Judges::while_recreating(fleet, &map, (number, &args.nodes), add).await,
        None => add(&Judges::of_numbers(&map)).await,
    }?;
    let placement = regions::equip(fleet, &map, placement, standbys, args.patience).await?;
    if args.groups && args.recreate.is_none() {
        let mut map = map.clone();
        map::merge(&mut map, [placement.clone()]);
        pool::found(fleet, &map, args.patience).await?;
    }
    Ok(placement)
}

async fn add_before(
    judges: &Judges,
    fleet: &Fleet,
    mut map: ClusterMap,
    args: &Addition,
) -> Result<Placement> {
    let cluster = map.cluster.clone().unwrap_or_default();
    let nodes = create::meet(fleet, &cluster.name, &args.nodes, args.patience.timeout.0).await?;
    judges.hear(fleet, &mut map).await;
    let earlier_run = create::earlier_run(fleet, &mut map, &args.nodes, &nodes).await;
    let earlier_run = earlier_run.filter(|it| it.partition != map::CATALOGUE);
    let mut losses = Vec::new();
    let mut plan = match (earlier_run, args.recreate) {
        (Some(placement), number) if number.is_none_or(|it| it == placement.partition) => placement,
        (_, Some(number)) => {
            let Some(lost) = map::live(&map).find(|it| it.partition == number) else {
                bail!("the cluster has no partition {number}: leave --recreate out to add one");
            };
            losses = succession::check(fleet, lost, &nodes, &args.overrides.consent).await?;
            let plan = succession::plan(fleet, lost, &args.nodes, &nodes);
            // One that was only planned was still to start from some store.
            let seq = lost.intent.filter(|_| lost.version == 0).map_or(0, |intent| intent.seq);
            Placement { intent: Some(Intent { seq, ..Intent::default() }), ..plan }
        }
        (_, None) => extend(fleet, &map, &args.nodes)?,
    };
    let number = plan.partition;
    if plan.version > 0 {
        // An earlier run of this command has left no store unused.
        let is_done = plan.generation > 0 && nodes.iter().all(|node| node.seed.is_none());
        ensure!(
            args.recreate.is_none() || is_done,
            "these nodes still hold partition {number}: try `cluster force-recover`, or empty their directories"
        );
        Shards { asked: args.shards, usual: None, are_pooled: args.groups }.check(&nodes)?;
        let serves = |reports: &[Report]| reports.iter().all(Report::serves);
        let placement = create::settled(fleet, &plan, args.patience, serves).await?;
        fleet.spread(&map).await;
        return Ok(placement);
    }
    create::check_unplaced(&map, &plan)?;
    let founder = create::founder(&plan, &nodes)?;
    let recreated = plan.generation > 0;
    if recreated && founder.seat.is_none() && losses.is_empty() {
        losses.extend(succession::if_empty(map::placement(&map, number), &nodes));
    }
    let merged = seeding::foreign_groups(founder).filter(|_| !recreated || args.overrides.renumber);
    losses.extend(seeding::keep_to(&mut plan, founder).into_iter().chain(merged));
    if recreated && !args.overrides.consent.is_to_any() {
        losses.extend(letters::lost_in_recreation(fleet, &map, number, founder).await);
    }
    args.overrides.consent.accept(&losses)?;
    let reports = census::take(fleet, map::partitions(&map)).await?;
    let answers = || reports.iter().flatten().flat_map(|report| &report.answer);
    let seats: Vec<Seat> = answers().flat_map(|node| node.seat.clone()).collect();
    seeding::check_number(number, founder, &args.overrides)?;
    seeding::check_store((cluster.nonce, number, recreated), founder, &seats, &args.overrides)?;
    let usual = seats.iter().min_by_key(|seat| seat.partition != number).and_then(|it| it.store);
    let shards = Shards {
        asked: args.shards,
        usual: usual.map(|store| store.shards),
        are_pooled: args.groups,
    };
    shards.check(&nodes)?;
    let stores = || seats.iter().filter_map(|seat| seat.store);
    let is_pool = stores().next().is_some() && stores().all(seeding::is_pooled);
    let is_blank = founder.seat.is_none() && founder.seed.is_none();
    ensure!(
        args.groups || args.plain || !is_pool || !is_blank || recreated,
        "nothing was changed: every partition of this cluster holds groups, so add --groups. For one \
         that holds none, and that can never be retired, add --plain"
    );

    if let Some(lost) = map::placement(&map, number).filter(|it| it.generation < plan.generation) {
        args.off.check(fleet, &lost.hosts).await?;
    }
    map::merge(&mut map, [plan.clone()]);
    // A recreation's plan stops the old nodes, so only a founder that is ready may spread it.
    if !recreated && args.recreate.is_none() {
        judges.reserve(fleet, &map, &plan).await?;
    }
    let start = (args.overrides.renumber, &args.noting);
    create::create(fleet, &mut map, &[(number, founder)], |_| shards, start, args.patience).await?;
    create::await_witnesses(fleet, &mut map, args.patience).await?;
    judges.hear(fleet, &mut map).await;
    let placement = map::placement(&map, number).expect("it was just created");
    ensure!(
        (placement.generation, placement.birth) == (plan.generation, plan.birth),
        "another command has recreated partition {number} meanwhile, so these nodes stop. It is now {}",
        create::placement_text(placement)
    );
    Ok(placement.clone())
}

/// A plan for the next number.
fn extend(fleet: &Fleet, map: &ClusterMap, machines: &[Machine]) -> Result<Placement> {
    let last = map::partitions(map).last().context("the map of that node has no partition")?;
    ensure!(
        map::partitions(map).len() == last.partition as usize + 1,
        "the map of that node lacks some partitions, as after damage to it: give another node as \
         --addr, or try again in a minute"
    );
    ensure!(
        last.version > 0,
        "an earlier command planned but did not finish {}. Run that again, or take its number \
         with --recreate {}",
        create::placement_text(last),
        last.partition
    );
    Ok(Placement { unwitnessed: true, ..create::plan(fleet, last.partition + 1, machines) })
}
