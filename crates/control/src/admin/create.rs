//! Creates partitions: the part that `init`, `add-partition` and `up` share.
//!
//! A partition is first *planned*: it has a placement of version 0, which fixes its nodes' ids. One
//! node, the founder, is then told to create it, and dials the others. Its first leader raises the
//! version. Only a planned partition is ever created, so a command that was interrupted can be run
//! again, and a partition whose disks were all lost stays down.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use shardroot_wire::pb::{
    ClusterMap, CreateRequest, Description, Expected, Host, Placement, Seat, StoreId,
};
use tonic::Code;

use super::desk::Counts;
use super::fleet::{self, ACTING, ASKING, Fleet, Patience, Report, STARTING};
use super::number::Number;
use super::succession::seq_of;
use super::topology::Machine;
use super::{seeding, zones};
use crate::{generations, map};

/// A plan for `machines` to hold a partition.
pub fn plan(fleet: &Fleet, partition: u32, machines: &[Machine]) -> Placement {
    let host =
        |it: &Machine| Host { id: fleet.draw(), addr: it.addr.clone(), zone: it.zone.clone() };
    let hosts = machines.iter().map(host).collect();
    Placement { partition, hosts, ..Placement::default() }
}

/// What sets a recreation or a restore apart from those before it, and from any that it has missed.
pub struct Recreation {
    pub generation: u64,
    succeeds: Vec<u64>,
    birth: u64,
}

impl Recreation {
    /// How far past a number that is ahead of the clock the next may be.
    const LONGEST_STEP: u64 = 1 << 20;

    /// One that comes after the `known` placements and these `other` generations.
    pub fn after(fleet: &Fleet, known: &[&Placement], others: &[u64]) -> Self {
        let now = fleet.wall().duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_secs();
        let last = known.iter().map(|it| &it.generation).chain(others).max();
        let generation = Self::number(last.copied().unwrap_or(0), now, fleet.random());
        let succeeds = generations::named(known.iter().copied(), others.iter().copied());
        Self { generation, succeeds, birth: fleet.draw() }
    }

    /// The clock only makes it likely that a command with an old map takes a higher number than one
    /// that it has missed, which spares a stop for clients that knew that. Which of two may serve is for
    /// [`generations`] to say.
    fn number(last: u64, now: u64, random: u64) -> u64 {
        let step = if now < last { 1 + random % Self::LONGEST_STEP } else { 1 };
        now.max(last + step)
    }

    /// `plan`, as a part of it.
    pub fn of(&self, plan: Placement) -> Placement {
        let Self { generation, birth, .. } = *self;
        Placement { generation, birth, succeeds: self.succeeds.clone(), ..plan }
    }
}

/// Whether `placement` is on exactly `machines`, but for the three that a standby region adds.
pub fn is_on(placement: &Placement, machines: &[Machine]) -> bool {
    (placement.hosts.len() == machines.len() || (placement.hosts.len(), machines.len()) == (6, 3))
        && machines.iter().all(|it| placement.hosts.iter().any(|host| host.addr == it.addr))
}

/// Waits for every machine to answer, and checks that each is the node that it is taken for. It gives
/// those that are [opening](check_opened) their stores a while.
pub async fn meet(
    fleet: &Fleet,
    cluster: &str,
    machines: &[Machine],
    within: Duration,
) -> Result<Vec<Description>> {
    meet_until(fleet, cluster, machines, within, |_| true).await
}

/// As [`meet`], but that while is also for the nodes to be `ready`.
pub async fn meet_until(
    fleet: &Fleet,
    cluster: &str,
    machines: &[Machine],
    within: Duration,
    ready: impl Fn(&[Description]) -> bool,
) -> Result<Vec<Description>> {
    let mut answered = None;
    loop {
        let nodes = meet_once(fleet, cluster, machines, within).await?;
        let waited = answered.get_or_insert_with(|| fleet.stopwatch()).elapsed();
        if (check_opened(&nodes).is_ok() && ready(&nodes)) || waited > within.min(STARTING) {
            return Ok(nodes);
        }
        fleet.sleep(Duration::from_millis(200)).await;
    }
}

/// Refuses to judge a node whose store is closed, unless an open one speaks for its partition: its
/// founder, or one that knows the members. So a node may be fetching a copy, which can take hours.
pub fn check_opened(nodes: &[Description]) -> Result<()> {
    let seated = || nodes.iter().filter_map(|node| Some((node, node.seat.as_ref()?)));
    for (closed, seat) in seated().filter(|(node, _)| node.head.is_none()) {
        let speaks = |(node, its): (&Description, &Seat)| {
            (its.partition, its.generation) == (seat.partition, seat.generation)
                && node.head.is_some()
                && (its.founder || !node.members.is_empty())
        };
        ensure!(
            seated().any(speaks),
            "{} has not opened its store ({}), so what it holds is not known: run this again once it has",
            closed.addr,
            closed.detail
        );
    }
    Ok(())
}

async fn meet_once(
    fleet: &Fleet,
    cluster: &str,
    machines: &[Machine],
    within: Duration,
) -> Result<Vec<Description>> {
    let started = fleet.stopwatch();
    let has_waited = std::sync::Once::new();
    let meet_one = async |machine: &Machine| loop {
        let why = match fleet.describe(&machine.addr, ASKING).await {
            Ok(node) if node.cluster.is_empty() => node.detail,
            Ok(node) if node.cluster != cluster => {
                format!("it was started with --cluster {}, not {cluster}", node.cluster)
            }
            Ok(node) if node.addr != machine.addr => {
                format!("it calls itself {}: use that, or change its --advertise", node.addr)
            }
            Ok(node) if let Some(why) = zones::objection(machine, &node) => why,
            Ok(node) if node.seat.is_none() && node.is_old() => {
                format!("it runs release {}: upgrade it before it joins", node.release)
            }
            // An earlier command may have left it making its store.
            Ok(node) if !node.unreadable.is_empty() && started.elapsed() < within.min(ASKING) => {
                fleet.sleep(Duration::from_millis(100)).await;
                continue;
            }
            Ok(node) if !node.unreadable.is_empty() => {
                format!("it holds a store that it cannot read: {}", node.unreadable)
            }
            Ok(node) => return Ok(node),
            Err(status) if status.code() == Code::Unavailable && started.elapsed() < within => {
                if started.elapsed() > ASKING {
                    has_waited.call_once(|| {
                        tracing::warn!("waiting for {machine}: {}", status.message())
                    });
                }
                fleet.sleep(Duration::from_millis(100)).await;
                continue;
            }
            Err(status) => status.message().to_owned(),
        };
        return Err(format!("{machine}: {why}"));
    };
    let answers = futures_util::future::join_all(machines.iter().map(meet_one)).await;
    let failures: Vec<_> = answers.iter().filter_map(|it| it.as_ref().err().cloned()).collect();
    if !failures.is_empty() {
        bail!(
            "nothing was changed, since not every node runs `shardroot serve --cluster {cluster}` and is ready:{}",
            fleet::list(&failures)
        );
    }
    Ok(answers.into_iter().flatten().collect())
}

/// The placement that an earlier run of a command gave to `machines`, which have answered as `nodes`.
/// Its plan may have reached only its founder, so their maps are added to `map` first.
pub async fn earlier_run(
    fleet: &Fleet,
    map: &mut ClusterMap,
    machines: &[Machine],
    nodes: &[Description],
) -> Option<Placement> {
    let seats = || nodes.iter().flat_map(|node| &node.seat);
    fleet.learn_from(seats().map(|seat| seat.addr.as_str()), map).await;
    let is_begun =
        |it: &Placement| seats().any(|seat| it.hosts.iter().any(|host| host.id == seat.id));
    map.placements
        .iter()
        .find(|it| is_on(it, machines) && (it.version == 0 || is_begun(it)))
        .cloned()
}

/// Refuses a plan that has another partition's node.
pub fn check_unplaced(map: &ClusterMap, plan: &Placement) -> Result<()> {
    for (other, host) in plan.hosts.iter().filter_map(|host| fleet::find(map, &host.addr).ok()) {
        let (addr, name) = (&host.addr, map::name(other.partition));
        ensure!(other.partition == plan.partition, "{addr} is a node of {name}: use another");
    }
    Ok(())
}

/// Checks that `machines` are blank nodes that no partition has, and gives them ids.
pub async fn recruit(fleet: &Fleet, map: &ClusterMap, machines: &[Machine]) -> Result<Vec<Host>> {
    if let Some((other, host)) = machines.iter().find_map(|it| fleet::find(map, &it.addr).ok()) {
        bail!("{} is a node of {}: use another", host.addr, map::name(other.partition));
    }
    let name = map.cluster.clone().unwrap_or_default().name;
    let nodes = meet(fleet, &name, machines, ASKING).await?;
    for node in &nodes {
        check_not_restoring(node)?;
        let is_blank = node.seat.is_none() && node.head.is_none();
        ensure!(is_blank, "{} holds a store: start it on an empty directory", node.addr);
    }
    let machines = zones::as_told(machines, &nodes);
    zones::check_joining(map, &machines)?;
    Ok(plan(fleet, 0, &machines).hosts)
}

/// `machine` with its id, if an earlier run has had it seated in `placement`. A leader does that before
/// its entry is saved, and the next leader may lack that entry.
pub async fn seated_early(
    fleet: &Fleet,
    map: &ClusterMap,
    placement: &Placement,
    machine: &Machine,
) -> Option<Host> {
    let Description { seat, members, .. } = fleet.describe(&machine.addr, ASKING).await.ok()?;
    let Seat { cluster, partition, generation, id, .. } = seat?;
    let votes = members.iter().any(|it| it.voter && it.host.as_ref().is_some_and(|it| it.id == id));
    let is_its = (&cluster, partition, generation)
        == (&map.cluster, placement.partition, placement.generation);
    (is_its && !votes).then(|| Host { id, addr: machine.addr.clone(), zone: machine.zone.clone() })
}

fn check_not_restoring(node: &Description) -> Result<()> {
    ensure!(
        !node.restoring,
        "nothing was changed, since {} has an unfinished restore: let that end or run it again, or \
         empty its directory",
        node.addr
    );
    Ok(())
}

/// The node to create a partition from: the one that an earlier try chose, or the one that holds
/// a store, or the first.
pub fn founder<'a>(placement: &Placement, nodes: &'a [Description]) -> Result<&'a Description> {
    nodes.iter().try_for_each(check_not_restoring)?;
    let planned = |id| placement.hosts.iter().any(|host| host.id == id);
    for (node, seat) in nodes.iter().filter_map(|node| Some((node, node.seat.as_ref()?))) {
        if !planned(seat.id) {
            let (addr, partition) = (&node.addr, seat.partition);
            bail!(
                "{addr} already has a copy of partition {partition}: use a node with an empty directory"
            );
        }
    }
    let founds =
        |node: &&Description| node.seat.as_ref().map_or(node.head.is_some(), |it| it.founder);
    if !nodes.iter().flat_map(|node| &node.seat).any(|seat| seat.founder) {
        check_opened(nodes)?;
    }
    match nodes.iter().filter(founds).collect::<Vec<_>>()[..] {
        // One that has finished its copy goes on by itself.
        [] if let Some(heir) = nodes.iter().find(|node| node.last_index > 0) => Ok(heir),
        // A blank node would found an empty store in place of the one that the others were copying.
        [] if nodes.iter().any(|node| node.seat.is_some()) => bail!(
            "the node that partition {} was being created from has lost its store: empty all of \
             that partition's directories, restore its backup if it has one, and run this again",
            placement.partition
        ),
        [] => Ok(&nodes[0]),
        [one] => Ok(one),
        [one, other, ..] => {
            bail!(
                "{} holds a store at seq {}, and {} one at seq {}, but a partition starts from one \
                 store: decide which, and move the other away",
                one.addr,
                seq_of(one),
                other.addr,
                seq_of(other)
            )
        }
    }
}

/// The shard count of the store that `node` serves or holds.
pub fn shards_of(node: &Description) -> Option<u32> {
    store_of(node).map(|store| store.shards)
}

fn store_of(node: &Description) -> Option<StoreId> {
    let seated = node.seat.as_ref().and_then(|seat| seat.store);
    seated.or(node.seed.and_then(|seed| seed.store))
}

/// How many shards partitions get.
#[derive(Clone, Copy)]
pub struct Shards {
    /// What the operator asked for, which a seed must have too.
    pub asked: Option<u32>,
    /// What the cluster's other partitions have.
    pub usual: Option<u32>,
    /// They are for groups.
    pub are_pooled: bool,
}

impl Shards {
    /// Refuses what a founder among `nodes` would, before any partition is created or reserved.
    pub fn check(self, nodes: &[Description]) -> Result<()> {
        for node in nodes {
            let (store, addr) = (store_of(node), &node.addr);
            let count = store.map(|store| store.shards).or(node.shards);
            if let Some((count, asked)) = count.zip(self.asked.or(node.shards)) {
                ensure!(
                    count == asked,
                    "nothing was changed: {addr} has a store, or a --shards, of {count} shards, \
                     and not {asked}"
                );
            }
            let way_out =
                if node.seat.is_some() { "give other nodes" } else { "empty its directory" };
            ensure!(
                !self.are_pooled || store.is_none_or(seeding::is_pooled),
                "nothing was changed: {addr} holds a plain store, which cannot take groups: \
                 {way_out}, or leave --groups out"
            );
            ensure!(
                !self.are_pooled || count.or(self.asked) != Some(1),
                "nothing was changed: groups need a store of at least 2 shards"
            );
        }
        Ok(())
    }
}

/// Where a partition that takes another's place notes that in its backups, before it serves.
#[derive(clap::Args, Clone, Default)]
pub struct Noting {
    /// Go on if the backups are read-only or out of reach. Until the next one, a restore then gives
    /// the old history with no warning
    // It gains no speed. Off, because a second restore could bring undone commits back. Turn it on
    // when the destination takes no write: journal/bugs/1260-second-restore-outruns-a-far-buckets-lease.md.
    #[arg(long)]
    without_note: bool,
    /// If empty, each founder's own destination.
    #[arg(skip)]
    pub from: String,
}

/// Creates each listed partition from what its founder said that it holds, waits until all its
/// nodes serve, and tells every node of the cluster. A seed that may be a `twin` of another partition's
/// starts a new epoch, so that neither takes the other's cursors.
pub async fn create(
    fleet: &Fleet,
    map: &mut ClusterMap,
    founders: &[(u32, &Description)],
    shards_for: impl Fn(u32) -> Shards,
    (twin, noting): (bool, &Noting),
    patience: Patience,
) -> Result<()> {
    let bar = fleet.bar("creating partitions", Counts::Items(founders.len() as u64));
    // The first goes alone. Of two commands at once, only one gets that node, and the other has
    // then changed nothing.
    for group in <[_; 2]>::from(founders.split_at(founders.len().min(1))) {
        let creations = stream::iter(group).map(|&(partition, founder)| {
            let shards = shards_for(partition);
            // A later generation starts one anyway.
            let is_first = map::placement(map, partition).is_some_and(|it| it.generation == 0);
            let shared = founder.seed.and_then(|seed| seed.store).filter(|_| twin && is_first);
            let lost_epoch = shared.map(|store| store.epoch);
            let expected =
                Some(Expected { seed: founder.seed, usual_shards: shards.usual, lost_epoch });
            let map = Some(map.clone());
            let (shards, pooled) = (shards.asked, shards.are_pooled);
            let Noting { from: restored_from, without_note } = noting.clone();
            let request = CreateRequest {
                map,
                partition,
                shards,
                expected,
                pooled,
                restored_from,
                without_note,
            };
            create_one(fleet, &founder.addr, request, patience)
        });
        let placements = creations.buffer_unordered(64).inspect(|_| bar.add(1, 0));
        let created: Vec<_> = placements.try_collect().await?;
        map::merge(map, created);
    }
    fleet.spread(map).await;
    Ok(())
}

/// Waits until every partition that has been created has a witness, and tells all nodes so.
pub async fn await_witnesses(
    fleet: &Fleet,
    map: &mut ClusterMap,
    patience: Patience,
) -> Result<()> {
    let (began, mut has_news) = (fleet.stopwatch(), false);
    let waiting = |map: &ClusterMap| {
        map.placements.iter().find(|it| it.unwitnessed && it.version > 0).map(|it| it.partition)
    };
    while let Some(partition) = waiting(map) {
        ensure!(
            began.elapsed() < patience.timeout.0,
            "partition {partition} takes no commit until another's node knows of it, and none \
             answers: start them"
        );
        let hosts = map::witnesses(map, partition).flat_map(|it| &it.hosts).take(9);
        let addrs = Vec::from_iter(hosts.map(|host| host.addr.clone()));
        futures_util::future::join_all(addrs.iter().map(|addr| fleet.share(addr, map))).await;
        fleet.learn_from(addrs.iter().map(String::as_str), map).await;
        if waiting(map) == Some(partition) {
            fleet.sleep(Duration::from_millis(200)).await;
        }
        has_news = true;
    }
    if has_news {
        fleet.spread(map).await;
    }
    Ok(())
}

async fn create_one(
    fleet: &Fleet,
    founder: &str,
    request: CreateRequest,
    patience: Patience,
) -> Result<Placement> {
    let (request, partition) = (&request, request.partition);
    let plan =
        request.map.as_ref().and_then(|map| map::placement(map, partition)).expect("planned");
    let ask = async |reports: &[Report]| {
        // Only a founder seats the others, and one that has its seat already passes over this.
        let seats = reports.iter().flat_map(|it| &it.answer).flat_map(|node| &node.seat);
        let seated = seats.flat_map(|seat| seat.store).map(|store| store.epoch).max();
        let expected =
            request.expected.map(|it| Expected { lost_epoch: seated.max(it.lost_epoch), ..it });
        let request = CreateRequest { expected, ..request.clone() };
        let call =
            fleet.call(founder, ACTING, |mut node| async move { node.create(request).await });
        match call.await {
            // A node may say so only because it has just heard from a founder that is now lost.
            Err(status) if status.code() == Code::AlreadyExists => {
                let mut nodes = reports.iter().flat_map(|it| &it.answer);
                let exists = nodes.any(|node| !node.members.is_empty());
                Ok(exists.then_some(()).ok_or_else(|| status.message().to_owned()))
            }
            answer => fleet::retry_if_unavailable(answer.map(drop)).with_context(|| {
                format!("{founder} could not create {} in its --dir", map::name(partition))
            }),
        }
    };
    fleet.until(plan, patience, ask).await?;
    settled(fleet, plan, patience, |reports| reports.iter().all(Report::serves)).await
}

/// Waits until a partition is `done`, and its leader has put its nodes in the map.
pub async fn settled(
    fleet: &Fleet,
    placement: &Placement,
    patience: Patience,
    done: impl Fn(&[Report]) -> bool,
) -> Result<Placement> {
    let check = async |reports: &[Report]| {
        let Some((leader, node)) = fleet::leader(reports).filter(|_| done(reports)) else {
            return Ok(Err("not all of its nodes are ready".to_owned()));
        };
        let current = |it: &&Placement| {
            let listed = |report: &Report| it.hosts.contains(&report.host);
            it.era >= node.era
                && it.version > 0
                && it.hosts.len() == reports.len()
                && reports.iter().all(listed)
        };
        Ok(fleet.map_of(&leader.addr).await.and_then(|map| {
            let found = map::placement(&map, placement.partition).filter(current);
            found.cloned().ok_or_else(|| "its leader has not written the map".to_owned())
        }))
    };
    fleet.until(placement, patience, check).await
}

/// A placement, as commands print it.
pub fn placement_json(placement: &Placement) -> Value {
    let nodes = placement
        .hosts
        .iter()
        .map(|host| json!({"addr": host.addr, "zone": host.given_zone().unwrap_or_default()}));
    json!({"partition": Number(placement.partition), "nodes": nodes.collect::<Value>()})
}

/// The same for people, on one line.
pub fn placement_text(placement: &Placement) -> String {
    let nodes = placement
        .hosts
        .iter()
        .map(|host| format!("  {} ({})", host.addr, host.given_zone().unwrap_or("no zone")));
    format!("{}:{}", map::name(placement.partition), nodes.collect::<String>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recreations_after_one_whose_clock_was_fast_do_not_all_take_the_next_number() {
        let numbers = [0, 7, u64::MAX].map(|random| Recreation::number(5000, 1400, random));
        assert!(numbers.iter().all(|&it| it > 5000) && numbers.iter().any(|&it| it != numbers[0]));
        assert_eq!([1000, 1400].map(|last| Recreation::number(last, 1400, 7)), [1400, 1401]);
    }

    #[test]
    fn a_partition_whose_founder_lost_its_disk_is_not_founded_again() {
        let hosts = (1..=3).map(|id| Host { id, ..Host::default() }).collect();
        let plan = Placement { hosts, ..Placement::default() };
        let mut nodes = vec![Description::default(); 3];
        assert!(founder(&plan, &nodes).is_ok());
        nodes[1].seat = Some(Seat { id: 2, ..Seat::default() });
        assert!(founder(&plan, &nodes).is_err_and(|it| it.to_string().contains("not opened")));
        nodes[1].head = Some(Default::default());
        assert!(founder(&plan, &nodes).is_err_and(|it| it.to_string().contains("empty all")));
        nodes[1].last_index = 1;
        assert_eq!(founder(&plan, &nodes).unwrap(), &nodes[1], "it may have saved commits");
    }
}
