//! Brings a pool to a stated size, from nodes that know their own zones.
//!
//! It only chooses nodes, and leaves each change to [`init`], [`add_partition`] and [`spares`]. What an
//! interrupted run chose is in the map, so the next run finishes that before it chooses more.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures_util::{StreamExt, stream};
use shardroot_wire::pb::{ClusterMap, Description, Placement, Spare};

use super::add_partition::{self, Addition};
use super::fleet::{self, ASKING, Fleet, Patience};
use super::judges::Judges;
use super::replace::{Replacement, replace};
use super::topology::{Machine, Topology, check_partition};
use super::{create, init, pool, spares, zones};
use crate::map::{self, CATALOGUE};
use crate::regions::are_one_zone;

const COPIES: usize = 3;

pub struct Growth {
    pub cluster: String,
    pub catalogue: Vec<String>,
    pub nodes: Vec<String>,
    /// Retired partitions count, since their nodes are still among `nodes`.
    pub partitions: usize,
    pub shards: Option<u32>,
    pub may_create: bool,
    pub patience: Patience,
}

/// Gives the map and the spares that there are afterward.
pub async fn grow(fleet: &Fleet, args: &Growth) -> Result<(ClusterMap, Vec<Spare>)> {
    let patience = args.patience;
    if args.may_create {
        found(fleet, args).await?;
    }
    let mut map = ask_for_map(fleet, args).await?;
    let name = map.cluster.clone().unwrap_or_default().name;
    ensure!(name == args.cluster, "that catalogue is of cluster \"{name}\", not {}", args.cluster);
    // Only they are sure to have the plan of an interrupted run.
    Judges::of_numbers(&map).hear(fleet, &mut map).await;
    let is_unfinished = |it: &&Placement| it.generation == 0 && (it.version == 0 || it.unwitnessed);
    if let Some(begun) = map::live(&map).last().filter(is_unfinished) {
        let nodes = begun.hosts.iter().map(Machine::from).collect();
        add(fleet, &mut map, nodes, args).await?;
    }
    create::await_witnesses(fleet, &mut map, patience).await?;
    pool::found(fleet, &map, patience).await?;

    let enrolled = spares::change(fleet, &map, <_>::default(), patience).await?;
    bring_catalogue_back(fleet, &mut map, &enrolled, args).await?;
    let is_enrolled = |addr: &str| enrolled.iter().any(|spare| spare.addr == addr);
    let strangers =
        args.nodes.iter().filter(|it| fleet::find(&map, it).is_err() && !is_enrolled(it));
    let (answers, silent) = await_answers(fleet, strangers.cloned().collect(), patience).await;
    // One that was retired or replaced keeps its seat until someone empties its directory.
    let (blank, used): (Vec<_>, Vec<_>) = answers.iter().partition(|it| is_blank(it));
    for Description { addr, .. } in used {
        tracing::warn!("{addr} holds no copy now, and can be a spare once its directory is empty");
    }
    let mut free = blank.into_iter().map(machine).collect::<Result<Vec<_>>>()?;
    let unused =
        enrolled.iter().filter(|it| it.replaces.is_none() && args.nodes.contains(&it.addr));
    free.extend(unused.map(|it| Machine {
        addr: it.addr.clone(),
        zone: it.zone.clone(),
        line: None,
    }));
    zones::check_joining(&map, &free)?;

    while let number = map::partitions(&map).len()
        && number < args.partitions
    {
        ensure!(
            map.with_standby().is_none(),
            "a partition needs nodes in both regions: add it with `cluster add-partition`"
        );
        let nodes = choose(&mut free, number)?;
        let taken = nodes.iter().map(|it| it.addr.clone()).filter(|addr| is_enrolled(addr));
        spares::change(fleet, &map, (Vec::new(), taken.collect()), patience).await?;
        add(fleet, &mut map, nodes, args).await?;
    }
    free.retain(|it| !is_enrolled(&it.addr));
    let spares = spares::change(fleet, &map, (free, Vec::new()), patience).await?;
    ensure!(
        silent.is_empty(),
        "the pool has its partitions, but these nodes did not answer, and are no spares yet:{}",
        fleet::list(&silent)
    );
    Ok((map, spares))
}

/// Spares may have taken the place of every node that the catalogue began with.
async fn ask_for_map(fleet: &Fleet, args: &Growth) -> Result<ClusterMap> {
    if let Ok(map) = fleet.map_from(&args.catalogue, ASKING).await {
        return Ok(map);
    }
    let map = fleet.map_from(&[&args.catalogue[..], &args.nodes].concat(), ASKING).await;
    map.map_err(|error| anyhow!("{error:#}\nIf they are blank and the pool is new, give --create"))
}

/// Gives each blank node of `args.catalogue` the place of the spare that stood in for it. It cannot be
/// a spare itself, since it may be too small for a partition.
async fn bring_catalogue_back(
    fleet: &Fleet,
    map: &mut ClusterMap,
    spares: &[Spare],
    args: &Growth,
) -> Result<()> {
    for addr in args.catalogue.iter().filter(|addr| spares.iter().all(|it| it.addr != **addr)) {
        if fleet::find(map, addr).is_ok() {
            continue;
        }
        let Some(node) = fleet.describe(addr, ASKING).await.ok().filter(is_blank) else { continue };
        let stand_in = map::placement(map, CATALOGUE)
            .into_iter()
            .flat_map(|it| &it.hosts)
            .find(|it| args.nodes.contains(&it.addr) && are_one_zone(&it.zone, &node.zone));
        if let Some(old) = stand_in.map(|it| it.addr.clone()) {
            // It has just answered blank, so its former self has been wiped.
            let (new, off, patience) = (addr.clone(), vec![addr.clone()], args.patience);
            let replacement = Replacement { old, new, zone: None, off, patience };
            let placement = replace(fleet, map.clone(), &replacement).await?;
            map::merge(map, [placement]);
        }
    }
    Ok(())
}

fn is_blank(node: &Description) -> bool {
    node.seat.is_none() && node.head.is_none()
}

/// Creates partition 0 and the catalogue, unless the catalogue has been created.
async fn found(fleet: &Fleet, args: &Growth) -> Result<()> {
    let meet = async |addrs: &[String]| {
        let machines = Vec::from_iter(addrs.iter().map(|addr| Machine::anywhere(addr)));
        create::meet(fleet, &args.cluster, &machines, args.patience.timeout.0).await
    };
    let catalogue = meet(&args.catalogue).await?.iter().map(machine).collect::<Result<Vec<_>>>()?;
    let has_catalogue = |map| map::placement(map, CATALOGUE).is_some_and(|it| it.version > 0);
    if ask_for_map(fleet, args).await.as_ref().is_ok_and(has_catalogue) {
        return Ok(());
    }
    check_partition(&catalogue, COPIES).map_err(|why| anyhow!("in the catalogue, {why}"))?;
    let nodes = meet(&args.nodes).await?;
    let earlier = init::existing(fleet, &nodes).await?;
    let named = catalogue.iter().map(|it| &*it.zone).chain(nodes.iter().map(|it| &*it.zone));
    zones::check_spelling([], named).map_err(|why| anyhow!("nothing was changed, since {why}"))?;
    // A pool that has lost its catalogue must not be given an empty one unasked.
    ensure!(
        earlier.as_ref().is_none_or(|map| map::partitions(map).len() == 1),
        "cluster \"{}\" exists, but none of these nodes has its catalogue: check their volumes, or \
         see `cluster add-catalogue --recreate`",
        args.cluster
    );
    let first = match earlier.as_ref().and_then(|map| map::placement(map, 0)) {
        Some(begun) => begun.hosts.iter().map(Machine::from).collect(),
        None => choose(&mut nodes.iter().map(machine).collect::<Result<_>>()?, 0)?,
    };
    let (cluster, shards, partitions) = (args.cluster.clone(), args.shards, vec![first]);
    let topology = Topology { cluster, shards, partitions, listed: 0, catalogue, groups: true };
    init::init(fleet, &topology, &<_>::default(), args.patience).await.map(drop)
}

async fn add(
    fleet: &Fleet,
    map: &mut ClusterMap,
    nodes: Vec<Machine>,
    args: &Growth,
) -> Result<()> {
    let addition = Addition {
        nodes,
        shards: args.shards,
        recreate: None,
        groups: true,
        plain: false,
        overrides: <_>::default(),
        noting: <_>::default(),
        off: <_>::default(),
        patience: args.patience,
    };
    let placement = add_partition::add(fleet, map.clone(), &addition, Vec::new()).await?;
    map::merge(map, [placement]);
    Ok(())
}

/// What the nodes at `addrs` say of themselves, in that order, and which gave no answer in time.
async fn await_answers(
    fleet: &Fleet,
    addrs: Vec<String>,
    patience: Patience,
) -> (Vec<Description>, Vec<String>) {
    let began = fleet.stopwatch();
    let ask = async |addr: String| loop {
        match fleet.describe(&addr, ASKING).await {
            Err(_) if began.elapsed() < patience.timeout.0 => {
                fleet.sleep(Duration::from_millis(200)).await;
            }
            answer => return answer.map_err(|status| format!("{addr}: {}", status.message())),
        }
    };
    let answers: Vec<_> = stream::iter(addrs).map(ask).buffered(128).collect().await;
    let silent = answers.iter().filter_map(|it| it.as_ref().err().cloned()).collect();
    (answers.into_iter().flatten().collect(), silent)
}

fn machine(node: &Description) -> Result<Machine> {
    ensure!(!node.zone.is_empty(), "{} does not know its zone: start it with --zone", node.addr);
    Ok(Machine { addr: node.addr.clone(), zone: node.zone.clone(), line: None })
}

/// Takes the first free node of each of the three zones that have most of them.
fn choose(free: &mut Vec<Machine>, number: usize) -> Result<Vec<Machine>> {
    let mut zones = BTreeMap::<&str, Vec<&Machine>>::new();
    for node in &*free {
        // A pool that an earlier release made may have two spellings.
        let known = zones.keys().copied().find(|zone| are_one_zone(zone, &node.zone));
        zones.entry(known.unwrap_or(&node.zone)).or_default().push(node);
    }
    ensure!(
        zones.len() >= COPIES,
        "partition {number} needs a blank node in each of three zones, but they are only in {:?}: \
         start more nodes",
        Vec::from_iter(zones.keys())
    );
    let mut zones = Vec::from_iter(zones.into_values());
    zones.sort_by_key(|zone| std::cmp::Reverse(zone.len()));
    let mut chosen = Vec::from_iter(zones.iter().take(COPIES).map(|zone| zone[0].clone()));
    // The first node leads at first, so the zones take turns.
    chosen.rotate_left(number % COPIES);
    free.retain(|node| !chosen.contains(node));
    Ok(chosen)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_are_chosen_for_as_long_as_three_zones_have_nodes() {
        let node = |(n, zone): (usize, char)| Machine {
            addr: format!("h{n}:1"),
            zone: zone.into(),
            line: None,
        };
        let mut free = Vec::from_iter("abcdddccb".chars().enumerate().map(node));
        for number in 0..3 {
            assert_eq!(check_partition(&choose(&mut free, number).unwrap(), 3), Ok(()));
        }
        free.extend("aab".chars().enumerate().map(node));
        assert!(choose(&mut free, 3).unwrap_err().to_string().contains(r#"only in ["a", "b"]"#));
    }
}
