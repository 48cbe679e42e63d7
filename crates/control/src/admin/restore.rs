//! Restores a whole cluster onto blank nodes.
//!
//! One node of each partition restores its backup, and only when all have are the partitions
//! created, as `init` does it. So no partition serves beside one that turns out to be unusable, and
//! the nodes' directories are all the state that a second run needs.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use shardroot_backup::Found;
use shardroot_wire::pb::{
    ClusterMap, Description, Intent, Placement, RestoreRequest, Role, Seat, StoreId,
};

use super::archive::Archive;
use super::consent::Consent;
use super::desk::{Bar, Counts};
use super::fleet::{self, ACTING, ASKING, Fleet, Patience, Report};
use super::seeding::Overrides;
use super::topology::{Machine, Topology, check_partition, place};
use super::{catalogue, create, init, zones};
use crate::{map, regions};

/// How often nodes are asked to restore, if they keep coming back without what they had.
const ROUNDS: usize = 3;

/// A restore of `archive` onto the machines of `topology`.
pub struct Restore<'a> {
    pub fleet: &'a Fleet,
    pub archive: &'a Archive,
    pub topology: &'a Topology,
    pub at: Option<shardroot_backup::Moment>,
    /// The most bytes a second for each node to read, or 0.
    pub rate: u64,
    /// It may let a partition with no backup start empty.
    pub consent: &'a Consent,
    /// The operator says that the old cluster is gone, so this one may have its name.
    pub take_over: bool,
    pub noting: &'a create::Noting,
    pub patience: Patience,
}

/// The root that each partition is to start from, or none for an empty one.
type Roots = BTreeMap<u32, Option<Found>>;

impl Restore<'_> {
    /// The roots of `partitions`. It calls no node, and goes by what `nodes` have said.
    pub fn roots(&self, partitions: &[u32], nodes: &[Description]) -> Result<BTreeMap<u32, Found>> {
        let (saved, given) = (self.archive.map.placements.len(), self.topology.partitions.len());
        ensure!(
            saved == given,
            "the backups are of {} partitions, and this topology has {}: give it as many, \
             counting any that was still retiring",
            map::live(&self.archive.map).count(),
            self.topology.partitions.iter().filter(|it| !it.is_empty()).count()
        );
        let (retired, live): (Vec<u32>, Vec<u32>) =
            partitions.iter().partition(|it| self.topology.partitions[**it as usize].is_empty());
        self.archive.check_empty(&retired, self.at)?;
        let (roots, losses) = self.archive.roots(&live, self.at, nodes)?;
        ensure!(
            self.at.is_none() || !roots.is_empty() || partitions.len() < saved,
            "that time is before the cluster's first commit: check the date, and its offset from UTC"
        );
        self.consent.accept(&losses)?;
        self.check_fit(&roots).map(|()| roots)
    }

    /// Refuses a topology that cannot serve `roots`.
    fn check_fit(&self, roots: &BTreeMap<u32, Found>) -> Result<()> {
        for (number, found) in roots {
            ensure!(
                !found.info.is_pooled() || !self.topology.catalogue.is_empty(),
                "partition {number} holds groups, which need a catalogue: give the topology a \
                 `catalogue`"
            );
            let shards = found.info.shards;
            ensure!(
                self.topology.shards.is_none_or(|it| it == shards),
                "partition {number} has {shards} shards: leave `shards` out of the topology"
            );
        }
        Ok(())
    }

    /// Gives the new map, and the roots of the partitions that did not serve before. It blocks
    /// while it reads the backups.
    pub async fn run(&self) -> Result<(ClusterMap, BTreeMap<u32, Found>)> {
        let topology = self.topology;
        // Nodes that do not answer here may only be out of reach, as they are from a drill's network.
        ensure!(
            self.take_over || !self.is_same_cluster(),
            "nothing was changed: under the name \"{}\" this would replace that cluster, and its \
             backups would stop if it still runs. If it is gone, add --take-over. For a drill, give \
             the topology and the nodes another cluster name",
            topology.cluster
        );
        catalogue::check(self.fleet, topology, self.patience).await?;
        let witnesses = self.meet_catalogue().await?;
        let mut nodes = self.meet().await?;
        let mut roots = self.plan_roots(&nodes).await?;
        self.check_old_nodes_are_gone(&nodes, &roots).await?;
        self.check_catalogue(&witnesses, &nodes)?;
        let (pooled, mut checked) = (self.empty_and_pooled(&roots)?, Vec::new());
        // A restore may take hours, and a node that has finished may lose its disk meanwhile.
        for round in 0.. {
            let restores = self.lacking(&nodes, &mut roots)?;
            let heads = Vec::from_iter(roots.values().flatten().map(|found| found.head));
            if std::mem::replace(&mut checked, heads) != checked {
                self.check_positions(&roots)?;
            }
            if restores.is_empty() {
                break;
            }
            ensure!(
                round < ROUNDS,
                "{} does not keep what it has restored: check that its volume is mounted",
                restores[0].1
            );
            let bar = self.fleet.bar("restoring", Counts::Bytes);
            let restore = |(number, addr, found)| self.restore_one(number, addr, found, &*bar);
            try_join_all(restores.into_iter().map(restore)).await?;
            nodes = self.meet().await?;
        }
        let plan = self.plan();

        // The roots were checked for each partition, which the seeds' labels could only repeat.
        let overrides = &Overrides { renumber: true, consent: Consent::to_any() };
        let (fleet, patience) = (self.fleet, self.patience);
        let mut map = init::init_as(
            fleet,
            topology,
            &nodes,
            &[],
            (plan, pooled),
            (overrides, self.noting),
            patience,
        )
        .await?;
        let serves = |reports: &[Report]| reports.iter().all(Report::serves);
        let created =
            map::partitions(&map).iter().filter(|it| is_seated(self.group(&nodes, it.partition)));
        try_join_all(created.map(|it| create::settled(fleet, it, patience, serves))).await?;
        // From now on the same command is a new restore, which these nodes refuse once they have gone on.
        map.placements.iter_mut().for_each(|placement| placement.intent = None);
        // An old catalogue has the last order of regions.
        let mut known = map.clone();
        fleet.learn_from(topology.catalogue.iter().map(|it| &*it.addr), &mut known).await;
        map.regions = known.regions;
        regions::follow_restore(&mut map, fleet.random());
        fleet.spread(&map).await;
        let found = roots.into_iter().filter_map(|(number, found)| Some((number, found?)));
        Ok((map, found.collect()))
    }

    async fn meet(&self) -> Result<Vec<Description>> {
        let Topology { cluster, partitions, .. } = self.topology;
        // Once a restored partition has made a backup, only its leader tells it from an old one.
        let is_electing = |group: &[Description]| {
            let is_restored =
                |it: &Description| it.seat.as_ref().is_some_and(|it| it.generation > 0);
            group.iter().any(|it| is_restored(it) && !it.members.is_empty())
                && group.iter().all(|it| it.role() != Role::Leader)
        };
        let ready = |nodes: &[Description]| {
            !(0..partitions.len() as u32).any(|number| is_electing(self.group(nodes, number)))
        };
        let (machines, within) = (partitions.concat(), self.patience.timeout.0);
        let nodes = create::meet_until(self.fleet, cluster, &machines, within, ready).await?;
        create::check_opened(&nodes).map(|()| nodes)
    }

    /// Those of `nodes` that are to hold partition `number`.
    fn group<'a>(&self, nodes: &'a [Description], number: u32) -> &'a [Description] {
        let (before, rest) = self.topology.partitions.split_at(number as usize);
        &nodes[before.iter().map(Vec::len).sum()..][..rest[0].len()]
    }

    /// What each partition is to start from, but for those that an earlier run has started.
    async fn plan_roots(&self, nodes: &[Description]) -> Result<Roots> {
        // An earlier run that had begun to create partitions gave all of them one generation. Those
        // that serve may have gone on since.
        let resumed = init::existing(self.fleet, nodes).await?.filter(|map| {
            let generation = map.placements[0].generation;
            map::partitions(map).iter().all(|it| it.generation == generation && generation > 0)
                && map::partitions(map).iter().any(|it| it.version == 0 || it.intent.is_some())
        });
        let mut intents = resumed.iter().flat_map(|map| &map.placements).flat_map(|it| it.intent);
        if let Some(other) = intents.find(|it| it.at_micros != self.intent().at_micros) {
            let time = other.at_micros.map(|at| UNIX_EPOCH + Duration::from_micros(at));
            bail!(
                "nothing was changed, since these nodes may hold other data: an earlier run began \
                 to restore them {}. Run that again, or empty all of their directories",
                time.map_or("with no --at".into(), |it| {
                    format!("with --at {}", humantime::format_rfc3339_micros(it))
                })
            );
        }
        let is_started = |&number: &u32| {
            let group = self.group(nodes, number);
            resumed.is_some() && is_seated(group) && !is_orphaned(group)
        };
        let (started, wanted): (Vec<u32>, Vec<u32>) =
            (0..self.topology.partitions.len() as u32).partition(is_started);
        self.check_stores(&started, nodes)?;
        let mut roots = self.roots(&wanted, nodes)?;
        let live = wanted.into_iter().filter(|number| !self.group(nodes, *number).is_empty());
        Ok(live.map(|number| (number, roots.remove(&number))).collect())
    }

    /// The restores that are yet to be made, each with its partition and its node.
    fn lacking(
        &self,
        nodes: &[Description],
        roots: &mut Roots,
    ) -> Result<Vec<(u32, String, Found)>> {
        let mut restores = Vec::new();
        for (&number, found) in roots {
            let group = self.group(nodes, number);
            // A partition that has been created is an earlier drill's, which was finished.
            if self.takes_earlier_roots()
                && !is_seated(group)
                && !group.iter().flat_map(|node| node.seed).any(|seed| seed.chosen)
                && let Some(head) = group.iter().find_map(|node| node.head.as_ref())
                && let Some(newest) = found.filter(|found| found.head.seq > head.seq)
                && let Some(earlier) = self.archive.covering(number, head)?
            {
                tracing::warn!(
                    "partition {number} keeps seq {}, which an earlier run restored. For the newest \
                     backup, at seq {}, run this again on empty directories",
                    head.seq,
                    newest.head.seq
                );
                *found = Some(earlier);
            }
            if !holds(number, group, found.as_ref())? {
                let blank = group.iter().filter(|node| node.seat.is_none());
                let blank = blank.min_by_key(|node| !node.restoring);
                let blank = blank.with_context(|| other_data(&group[0].addr, number))?;
                restores.extend(found.map(|found| (number, blank.addr.clone(), found)));
            }
        }
        Ok(restores)
    }

    /// Refuses roots between which a range has moved, so that none has it, or that lose letters. If some
    /// partitions serve already, the run that created them has checked.
    fn check_positions(&self, roots: &Roots) -> Result<()> {
        let live = self.topology.partitions.iter().filter(|it| !it.is_empty()).count();
        let found = Vec::from_iter(roots.iter().filter_map(|(&number, it)| Some((number, (*it)?))));
        let mut losses = self.archive.lost_letters(&found)?;
        if roots.len() < live || !self.archive.lacks_positions(&found)? {
            return self.consent.accept(&losses);
        }
        let all = 0..self.topology.partitions.len() as u32;
        let rootless = all.filter(|number| found.iter().all(|it| it.0 != *number));
        let others = String::from_iter(rootless.map(|it| format!(", or were in partition {it}")));
        let loss = format!(
            "no partition would have a copy of some groups, as when they moved between those \
             partitions' roots{others}: run this on empty directories, with --at a time that the \
             backups of all cover"
        );
        losses.push(loss);
        self.consent.accept(&losses)
    }

    /// The shard count of each partition that starts empty, and is of the pool. One with no backup at
    /// all is, if all the others are.
    fn empty_and_pooled(&self, roots: &Roots) -> Result<BTreeMap<u32, u32>> {
        let stores = || roots.values().flatten().map(|found| found.info);
        let usual = stores().next().filter(|_| stores().all(|it| it.is_pooled()));
        let mut pooled = BTreeMap::new();
        for (&number, _) in roots.iter().filter(|(_, found)| found.is_none()) {
            let store = self.archive.last_store(number)?.or(usual);
            pooled.extend(store.filter(|it| it.is_pooled()).map(|it| (number, it.shards)));
        }
        Ok(pooled)
    }

    /// Beside a drill the original goes on making backups, so a second run finds later ones.
    fn takes_earlier_roots(&self) -> bool {
        !self.is_same_cluster() && self.at.is_none()
    }

    /// Refuses to finish a cluster whose `created` partitions came from other backups than these.
    fn check_stores(&self, created: &[u32], nodes: &[Description]) -> Result<()> {
        let roots = self.archive.roots(created, None, nodes)?.0;
        self.check_fit(&roots)?;
        for (number, found) in roots {
            let mut seats = self.group(nodes, number).iter().flat_map(|node| &node.seat);
            if let Some(seat) = seats.find(|seat| !is_store_of(seat.store, &found)) {
                bail!(other_data(&seat.addr, number));
            }
        }
        Ok(())
    }

    /// Under its old name it is the same cluster in a new generation, so it goes on in its places,
    /// and old nodes that hear of it stop. Under another it is a copy, which disturbs neither.
    fn is_same_cluster(&self) -> bool {
        self.archive.map.cluster.as_ref().is_some_and(|it| it.name == self.topology.cluster)
    }

    /// The new cluster's map, with no partition created yet.
    pub fn plan(&self) -> ClusterMap {
        let (mut map, old) = (init::plan(self.fleet, self.topology), &self.archive.map);
        if self.is_same_cluster() {
            map.cluster.clone_from(&old.cluster);
        }
        let noted = self.archive.restarts.values().flatten().map(|it| it.generation);
        let known = Vec::from_iter(old.placements.iter().chain(&self.archive.catalogue));
        let restore = create::Recreation::after(self.fleet, &known, &Vec::from_iter(noted));
        let backed_up_seq = self.archive.highest_seq();
        for plan in &mut map.placements {
            plan.backed_up_seq = backed_up_seq;
            *plan = restore.of(Placement { intent: Some(self.intent()), ..plan.clone() });
            let retired = map::placement(old, plan.partition).and_then(|old| old.retired);
            if let Some(last) = retired.filter(|_| plan.hosts.is_empty()) {
                *plan = map::retired(plan.partition, restore.generation, last);
            }
        }
        map
    }

    fn intent(&self) -> Intent {
        let micros = |at: SystemTime| at.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
        Intent {
            at_micros: self.at.map(|at| micros(at.time) as u64),
            seq: 0,
            restores: true,
            adds_catalogue: !self.topology.catalogue.is_empty(),
        }
    }

    /// Waits for any election among the catalogue's nodes.
    async fn meet_catalogue(&self) -> Result<Vec<Description>> {
        let Topology { cluster, catalogue, .. } = self.topology;
        let ready = |nodes: &[Description]| {
            let seated = nodes.iter().filter(|it| it.seat.is_some()).count();
            2 * seated <= nodes.len() || nodes.iter().any(|it| it.role() == Role::Leader)
        };
        create::meet_until(self.fleet, cluster, catalogue, self.patience.timeout.0, ready).await
    }

    /// A run makes the catalogue last. One that is there before the partitions must be the same cluster's,
    /// and serve on just the nodes that the topology gives it.
    fn check_catalogue(&self, witnesses: &[Description], nodes: &[Description]) -> Result<()> {
        let mut groups = (0..self.topology.partitions.len() as u32).map(|it| self.group(nodes, it));
        let leads_it = |node: &Description| {
            let is_own = |it: &Seat| {
                it.partition == map::CATALOGUE && it.cluster == self.archive.map.cluster
            };
            let hosts = node.members.iter().flat_map(|it| it.host.clone()).collect();
            node.role() == Role::Leader
                && node.seat.as_ref().is_some_and(is_own)
                && create::is_on(
                    &Placement { hosts, ..Placement::default() },
                    &self.topology.catalogue,
                )
        };
        let seated = witnesses.iter().filter(|it| it.seat.is_some());
        let seated = Vec::from_iter(seated.map(|it| it.addr.clone()));
        ensure!(
            seated.is_empty()
                || witnesses.iter().any(leads_it)
                || groups.all(|it| it.is_empty() || is_seated(it)),
            "nothing was changed, since the catalogue needs blank nodes, unless they are the old \
             catalogue and that has a leader. Start these on empty directories:{}",
            fleet::list(&seated)
        );
        Ok(())
    }

    /// The saved map may name nodes that an earlier run has restored, which are among `nodes`.
    async fn check_old_nodes_are_gone(&self, nodes: &[Description], roots: &Roots) -> Result<()> {
        let old = self.archive.map.placements.iter().chain(&self.archive.catalogue);
        let old = old.filter(|_| self.is_same_cluster());
        let reports = join_all(old.map(|it| self.fleet.survey(it, ASKING))).await;
        let answers = reports.iter().flatten().filter_map(|report| report.answer.as_ref().ok());
        let is_old = |node: &&Description| {
            let Some(seat) = &node.seat else { return false };
            if seat.partition == map::CATALOGUE {
                return self.topology.catalogue.iter().all(|it| it.addr != node.addr);
            }
            let is_restored = match roots.get(&seat.partition) {
                None => true,
                Some(found) => {
                    let backed_up = found.and_then(|it| it.label).map_or(0, |it| it.generation);
                    let is_led = || {
                        nodes.iter().any(|it| {
                            it.role() == Role::Leader
                                && it.seat.as_ref().is_some_and(|it| it.partition == seat.partition)
                        })
                    };
                    seat.generation > backed_up || (seat.generation > 0 && is_led())
                }
            };
            !(is_restored && nodes.iter().any(|it| it.addr == node.addr))
        };
        let alive: Vec<_> = answers.filter(is_old).map(|it| it.addr.clone()).collect();
        ensure!(
            alive.is_empty(),
            "nodes of cluster \"{}\" still run, and may hold more than its backups. Stop them, or \
             restore a copy under another name:{}",
            self.topology.cluster,
            fleet::list(&alive)
        );
        Ok(())
    }

    async fn restore_one(
        &self,
        partition: u32,
        addr: String,
        found: Found,
        bar: &dyn Bar,
    ) -> Result<()> {
        let request = &RestoreRequest {
            from: self.archive.from.clone(),
            partition,
            backup: found.backup,
            head: Some(found.head.into()),
            rate: self.rate,
            or_earlier: self.takes_earlier_roots(),
        };
        let (mut shown, mut heard) = ((0, 0), self.fleet.stopwatch());
        let failed = || format!("{addr} could not restore partition {partition}");
        loop {
            let call = self
                .fleet
                .call(&addr, ACTING, |mut node| async move { node.restore(request.clone()).await });
            match fleet::retry_if_unavailable(call.await).with_context(failed)? {
                Ok(progress) if progress.finished => return Ok(()),
                Ok(progress) => {
                    let done = progress.bytes_done.saturating_sub(shown.0);
                    bar.add(done, progress.bytes.saturating_sub(shown.1));
                    (shown, heard) =
                        ((progress.bytes_done, progress.bytes), self.fleet.stopwatch());
                }
                Err(why) if heard.elapsed() > self.patience.timeout.0 => {
                    bail!("{}: {why}; run the command again once it is back", failed())
                }
                Err(_) => self.fleet.sleep(Duration::from_millis(200)).await,
            }
        }
    }
}

/// The topology to restore `archive` onto: the one that is `given`, or that of its map.
pub fn fit(given: Option<Topology>, archive: &Archive) -> Result<Topology> {
    let mut topology = given.map_or_else(|| topology_of(archive), Ok)?;
    if topology.partitions.len() == map::live(&archive.map).count() {
        for gone in archive.map.placements.iter().filter(|it| it.retired.is_some()) {
            topology.partitions.insert(gone.partition as usize, Vec::new());
        }
    }
    // The backups say which data has which number.
    Ok(Topology { listed: topology.partitions.len(), ..topology })
}

/// The `saved` map's topology, in the zones that its machines are in now. A scheduler may have put
/// them anywhere. The same nodes always give the same partitions, so a second run finds the first's.
pub async fn rezone(fleet: &Fleet, saved: Topology, patience: Patience) -> Result<Topology> {
    let machines = saved.partitions.iter().flatten().chain(&saved.catalogue);
    let machines = Vec::from_iter(machines.map(|it| Machine::anywhere(&it.addr)));
    let nodes = create::meet(fleet, &saved.cluster, &machines, patience.timeout.0).await?;
    let catalogue = zones::as_told(&saved.catalogue, &nodes);
    let mut partitions =
        Vec::from_iter(saved.partitions.iter().map(|it| zones::as_told(it, &nodes)));
    let unfit = |why| {
        anyhow!(
            "the saved map will not do, since its nodes are now in other zones ({why}): give a topology"
        )
    };
    let named = partitions.iter().flatten().chain(&catalogue).map(|it| &*it.zone);
    let known = saved.partitions.iter().flatten().chain(&saved.catalogue).map(|it| &*it.zone);
    zones::check_spelling(known, named).map_err(unfit)?;
    if partitions.iter().any(|crew| check_partition(crew, crew.len()).is_err()) {
        let crews = Vec::from_iter(partitions.iter_mut().filter(|crew| crew.len() > 1));
        let mut free = Vec::from_iter(crews.iter().flat_map(|crew| crew.iter().cloned()));
        free.sort_by(|one, other| one.addr.cmp(&other.addr));
        crews.into_iter().zip(place(free, 3).map_err(unfit)?).for_each(|(crew, new)| *crew = new);
    }
    partitions.iter().try_for_each(|crew| check_partition(crew, crew.len())).map_err(unfit)?;
    Ok(Topology { partitions, catalogue, ..saved })
}

fn topology_of(Archive { map, catalogue, .. }: &Archive) -> Result<Topology> {
    let machines = |Placement { partition, hosts, .. }: &Placement| {
        // A restore gives no standbys. A partition that never left the standby region has only those zones.
        let (standbys, voters): (Vec<_>, Vec<_>) =
            hosts.iter().map(Machine::from).partition(|it| map.stands_by(&it.zone));
        let machines = if voters.is_empty() { standbys } else { voters };
        // It may have been saved in the middle of a replacement.
        check_partition(&machines, if machines.len() == 1 { 1 } else { 3 }).map_err(|why| {
            anyhow!("the saved map will not do for partition {partition} ({why}): give a topology")
        })?;
        Ok(machines)
    };
    Ok(Topology {
        groups: false,
        cluster: map.cluster.clone().unwrap_or_default().name,
        shards: None,
        partitions: map::live(map).map(machines).collect::<Result<_>>()?,
        listed: map.placements.len(),
        catalogue: catalogue.iter().flat_map(|it| &it.hosts).map(Machine::from).collect(),
    })
}

fn is_seated(nodes: &[Description]) -> bool {
    nodes.iter().any(|node| node.seat.is_some())
}

/// Whether the node that seated some of `nodes` has lost its disk before any of them had a copy, and
/// no store has taken its place.
fn is_orphaned(nodes: &[Description]) -> bool {
    let founds = |it: &Description| it.seat.as_ref().map_or(it.head.is_some(), |seat| seat.founder);
    let is_empty =
        |it: &Description| it.seat.is_none() || (it.head.is_some() && it.last_index == 0);
    is_seated(nodes) && !nodes.iter().any(founds) && nodes.iter().all(is_empty)
}

/// Whether `nodes` have the root of partition `number` already. Any other data there is an error.
fn holds(number: u32, nodes: &[Description], found: Option<&Found>) -> Result<bool> {
    let used = Vec::from_iter(nodes.iter().filter(|it| it.seat.is_some() || it.head.is_some()));
    let is_orphaned = found.is_some() && is_orphaned(nodes);
    for node in &used {
        let (store, partition) = match (&node.seat, node.seed) {
            (Some(seat), _) => (seat.store, Some(seat.partition)),
            (None, seed) => seed.map_or((None, None), |seed| (seed.store, seed.partition)),
        };
        let is_the_root = |found: &Found| {
            // A copy that is still fetching from the one that was restored has no root to show.
            let has_root = |it: &&Description| it.head == Some(found.head.into());
            let is_past = node.head.as_ref().is_some_and(|head| head.seq > found.head.seq)
                || node.seed.is_some_and(|seed| seed.seq != found.head.seq);
            is_store_of(store, found)
                && partition == Some(number)
                && !is_past
                && (is_orphaned || used.iter().any(has_root))
        };
        let is_empty = || node.head.as_ref().is_none_or(|head| head.seq == 0);
        ensure!(found.map_or_else(is_empty, is_the_root), other_data(&node.addr, number));
    }
    Ok(!used.is_empty() && !is_orphaned)
}

fn is_store_of(store: Option<StoreId>, found: &Found) -> bool {
    store.is_some_and(|it| u128::from(it.id_high) << 64 | u128::from(it.id_low) == found.info.id)
}

fn other_data(addr: &str, number: u32) -> String {
    format!(
        "nothing was changed, since {addr} holds other data than partition {number} is to have. \
         If an earlier run has restored it, that had another --at, or has ended: see `cluster \
         status`. Otherwise use a node with an empty directory"
    )
}
