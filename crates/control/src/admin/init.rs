//! Creates a cluster from a topology.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, bail, ensure};
use shardroot_store::Level;
use shardroot_wire::pb::{ClusterId, ClusterMap, Description, Placement};

use super::catalogue;
use super::create::{self, Noting, Shards};
use super::fleet::{Fleet, Patience};
use super::seeding::{self, Overrides};
use super::topology::Topology;
use crate::map::CATALOGUE;

/// Creates the cluster, or whatever part of it an earlier run did not.
pub async fn init(
    fleet: &Fleet,
    topology: &Topology,
    overrides: &Overrides,
    patience: Patience,
) -> Result<ClusterMap> {
    let machines = topology.partitions.concat();
    let nodes = create::meet(fleet, &topology.cluster, &machines, patience.timeout.0).await?;
    let witnesses = catalogue::check(fleet, topology, patience).await?;
    init_as(
        fleet,
        topology,
        &nodes,
        &witnesses,
        (plan(fleet, topology), BTreeMap::new()),
        (overrides, &Noting::default()),
        patience,
    )
    .await
}

/// The same, from what `nodes` were seen to hold, with the map `planned` unless an earlier run has given out its own.
/// Only `witnesses` may still know of that. The partitions in `pooled` hold groups whatever the topology
/// says, in that many shards.
pub async fn init_as(
    fleet: &Fleet,
    topology: &Topology,
    nodes: &[Description],
    witnesses: &[Description],
    (planned, pooled): (ClusterMap, BTreeMap<u32, u32>),
    (overrides, noting): (&Overrides, &Noting),
    patience: Patience,
) -> Result<ClusterMap> {
    let earlier = existing(fleet, &[nodes, witnesses].concat()).await?;
    let mut map = earlier.clone().unwrap_or(planned);

    let (mut founders, mut losses) = (Vec::new(), Vec::new());
    let has_witnesses = !topology.catalogue.is_empty()
        || topology.partitions.iter().filter(|machines| !machines.is_empty()).count() > 1;
    let mut rest = nodes;
    for (number, machines) in (0..).zip(&topology.partitions) {
        let nodes = rest.split_off(..machines.len()).expect("every machine has answered");
        // A restore has no machines for one that was retired.
        if machines.is_empty() {
            continue;
        }
        let placement = map.placements.iter_mut().find(|it| it.partition == number);
        let Some(placement) = placement.filter(|it| create::is_on(it, machines)) else {
            bail!(
                "cluster \"{}\" exists, and its partition {number} is not as in this topology: \
                 change a cluster with `cluster add-partition` and `cluster replace`",
                topology.cluster
            );
        };
        if placement.version > 0 {
            check_alive(placement, nodes)?;
            continue;
        }
        let founder = create::founder(placement, nodes)?;
        let numbered = (number as usize) < topology.listed || topology.partitions.len() == 1;
        ensure!(
            numbered || founder.seat.is_some() || founder.seed.is_none_or(|it| it.seq == 0),
            "{} holds a store: list it in a [[partition]] to say which number that has",
            founder.addr
        );
        losses.extend(seeding::keep_to(placement, founder));
        placement.unwitnessed = placement.generation == 0 && has_witnesses;
        founders.push((number, founder));
    }
    losses.extend(seeding::check_cluster(&founders, overrides)?);
    overrides.consent.accept(&losses)?;
    let shards = Shards {
        asked: topology.shards,
        usual: nodes.iter().find_map(create::shards_of),
        are_pooled: topology.groups,
    };
    shards.check(nodes)?;
    // The next run must know what this one has seen, even if no more founders take their seats.
    if earlier.is_some_and(|earlier| earlier != map) {
        fleet.spread(&map).await;
    }
    let shards = |number| match pooled.get(&number) {
        Some(&count) => Shards { usual: Some(count), are_pooled: true, ..shards },
        None => shards,
    };
    create::create(fleet, &mut map, &founders, shards, (overrides.renumber, noting), patience)
        .await?;
    if !topology.catalogue.is_empty() {
        catalogue::add(fleet, &mut map, &topology.catalogue, false, patience).await?;
    }
    create::await_witnesses(fleet, &mut map, patience).await?;
    if topology.groups {
        super::pool::found(fleet, &map, patience).await?;
    }
    Ok(map)
}

/// The map that `topology` would give, with no partition created yet.
pub fn plan(fleet: &Fleet, topology: &Topology) -> ClusterMap {
    let numbered = (0..).zip(&topology.partitions);
    ClusterMap {
        regions: None,
        cluster: Some(ClusterId { name: topology.cluster.clone(), nonce: fleet.draw() }),
        placements: numbered
            .map(|(number, machines)| create::plan(fleet, number, machines))
            .collect(),
        level: Level::HIGHEST.number(),
    }
}

/// Adds to a `planned` map the catalogue that would follow its partitions, for a dry run to show.
pub fn with_catalogue(fleet: &Fleet, mut planned: ClusterMap, topology: &Topology) -> ClusterMap {
    let catalogue = create::plan(fleet, CATALOGUE, &topology.catalogue);
    planned.placements.extend(Some(catalogue).filter(|it| !it.hosts.is_empty()));
    planned
}

/// The map of the cluster that some of `nodes` are already in.
pub async fn existing(fleet: &Fleet, nodes: &[Description]) -> Result<Option<ClusterMap>> {
    let mut seated = nodes.iter().filter_map(|node| Some((&node.addr, node.seat.as_ref()?)));
    let Some((first, seat)) = seated.next() else { return Ok(None) };
    if let Some((other, _)) = seated.find(|(_, other)| other.cluster != seat.cluster) {
        bail!("{first} and {other} are in two clusters of one name: empty the directory of one");
    }
    let mut map = fleet.map_of(first).await.map_err(|why| anyhow!("{first}: {why}"))?;
    // A partition that an interrupted run created may be known only to a few nodes.
    let others = nodes.iter().filter(|node| node.seat.is_some() && node.addr != *first);
    fleet.learn_from(others.map(|node| node.addr.as_str()), &mut map).await;
    Ok(Some(map))
}

fn check_alive(placement: &Placement, nodes: &[Description]) -> Result<()> {
    ensure!(
        nodes.iter().any(|node| node.seat.is_some()),
        "partition {0} was created before, but none of its nodes has it now. Check that their \
         volumes are mounted. If it is lost, restore a backup on one of them and run \
         `cluster add-partition --recreate {0}`",
        placement.partition
    );
    Ok(())
}
