//! A cluster's backups: the map that its nodes saved, and a root to restore for each partition.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use prost::Message;
use rayon::prelude::*;
use shardroot_backup::{
    Error, Extracted, Found, Lease, Moment, Place, Restart, Target, Work, extract,
};
use shardroot_groups::records::{Site, State, Survey};
use shardroot_groups::{LEAPS_OF_A_RESTART, Observed, Positions, letters_gone};
use shardroot_store::format::Label;
use shardroot_store::observer::Snapshot;
use shardroot_store::{DEEDS_SHARD, Info, ShardId};
use shardroot_wire::pb::{ClusterMap, Description, Head, Placement, Seat};

use super::desk::{Folder, Scratch};
use crate::map;

/// What a cluster's nodes keep under their `--backup-to`.
pub struct Archive {
    scratch: Scratch,
    pub from: String,
    pub map: ClusterMap,
    /// Where its catalogue was, which `map` leaves out. It has no backups.
    pub catalogue: Option<Placement>,
    /// By partition, the restores and recreations that were noted, of which `map` may not know.
    pub restarts: BTreeMap<u32, Vec<Restart>>,
}

impl Archive {
    pub fn open(from: &str, scratch: Scratch) -> Result<Self> {
        Self::open_if_mapped(from, scratch)?.with_context(|| {
            format!(
                "{from} has no cluster's map: give what the nodes had as --backup-to. For a node \
                 that was in no cluster, use `shardroot restore --from {from}/partition-0`"
            )
        })
    }

    /// `None` if no schedule has saved a map there.
    ///
    /// Each partition saves its own copy of the map, which is the latest on its own nodes, and may
    /// be the only one to know of a later partition. So every place is asked.
    pub fn open_if_mapped(from: &str, scratch: Scratch) -> Result<Option<Self>> {
        let numbers = Place::partitions_under(from)?;
        let copies =
            numbers.par_iter().map(|&number| Ok(saved_map(from, number)?.zip(Some(number))));
        let mut copies = copies.collect::<Result<Vec<_>>>()?.into_iter().flatten();
        let Some((mut map, first)) = copies.next() else { return Ok(None) };
        let (own, foreign): (Vec<_>, Vec<_>) =
            copies.partition(|(it, _)| it.cluster == map.cluster);
        own.into_iter().for_each(|(copy, _)| map::learn(&mut map, copy));
        for &number in &numbers {
            if map::placement(&map, number).is_none() {
                let unnamed = unnamed_partition(from, number, &map);
                let unnamed = unnamed.with_context(|| {
                    format!(
                        "no map names {from}/partition-{number}: to go without it, move it away"
                    )
                })?;
                map::merge(&mut map, unnamed);
            }
        }
        let catalogue = map.placements.pop_if(|last| last.partition == map::CATALOGUE);
        let count = map.placements.last().map_or(0, |last| last.partition + 1);
        // Past the end, a larger cluster that used this prefix before may have left its places.
        if let Some((_, number)) = foreign.iter().find(|(_, number)| *number < count) {
            bail!("partitions {first} and {number} in {from} are of two clusters");
        }
        ensure!(
            map.placements.len() == count as usize,
            "the map in {from} lacks some of its {count} partitions"
        );
        let cluster = map.cluster.as_ref().map_or(0, |it| it.nonce);
        let noted = |&number: &u32| {
            let place = Place::of_partition(from, number)?;
            Ok((number, place.map_or(Ok(Vec::new()), |place| Restart::all(&place, cluster))?))
        };
        let restarts = numbers.par_iter().map(noted).collect::<Result<_>>()?;
        Ok(Some(Self { scratch, from: from.into(), map, catalogue, restarts }))
    }

    /// What its backups' labels have for their cluster.
    pub fn nonce(&self) -> Option<u64> {
        self.map.cluster.as_ref().map(|cluster| cluster.nonce)
    }

    /// The root to restore for each of `partitions`: its newest, or that of a time. One with no
    /// backup, or with no commit by that time, is left out. `nodes` are to get them.
    /// It also says, of each partition that may lose saved commits so, why.
    pub fn roots(
        &self,
        partitions: &[u32],
        at: Option<Moment>,
        nodes: &[Description],
    ) -> Result<(BTreeMap<u32, Found>, Vec<String>)> {
        let root = |&number: &u32| {
            self.root(number, at, nodes).with_context(|| format!("partition {number}"))
        };
        let all: Vec<_> = partitions.par_iter().map(root).collect::<Result<_>>()?;
        let (mut roots, mut losses) = (BTreeMap::new(), Vec::new());
        for (&number, (found, loss)) in partitions.iter().zip(all) {
            roots.extend(found.map(|found| (number, found)));
            losses.extend(loss.map(|why| format!("partition {number} {why}")));
        }
        Ok((roots, losses))
    }

    /// Fails if any of the `retired` partitions may still have held groups `at` that time.
    pub fn check_empty(&self, retired: &[u32], at: Option<Moment>) -> Result<()> {
        for &number in retired.iter().filter(|_| at.is_some()) {
            let last = map::placement(&self.map, number).and_then(|it| it.retired);
            let Some(found) = self.root(number, at, &[])?.0 else { continue };
            // Only the store and epoch that were retired count to that `seq`.
            ensure!(
                Some(found.head.seq) >= last && Some(found.info) == self.last_store(number)?,
                "partition {number} was retired after that time: give a topology with all {} partitions",
                self.map.placements.len()
            );
        }
        Ok(())
    }

    /// The store of partition `number`, as its last backup has it.
    pub fn last_store(&self, number: u32) -> Result<Option<Info>> {
        Ok(self.last_backup(number)?.map(|it| it.info))
    }

    fn last_backup(&self, number: u32) -> Result<Option<Found>> {
        let Some(place) = Place::of_partition(&self.from, number)? else { return Ok(None) };
        Ok(Target::last_left(&place)?.map_or(Ok(None), |last| last.find(&place))?)
    }

    /// The highest `seq` that a pool may have reached. A last backup that cannot be read must not stop
    /// the restore of an earlier one.
    ///
    /// A restart is noted before its partition serves. The last backup may be from before its own one's
    /// leap, and has no later one's. So each of those counts for all that it can have drawn.
    pub fn highest_seq(&self) -> u64 {
        let of = |it: &Placement| {
            let last = self.last_backup(it.partition).unwrap_or_else(|why| {
                tracing::warn!("appends may sort below those of partition {}: {why}", it.partition);
                None
            });
            let last = last.filter(|it| it.info.is_pooled());
            let backed_up = last.map_or(u64::MAX, |it| it.label.map_or(0, |it| it.generation));
            let noted = self.restarts.get(&it.partition).into_iter().flatten();
            let since = noted.map(|it| it.generation).filter(|it| *it >= backed_up);
            (last.map_or(0, |it| it.head.seq).max(it.backed_up_seq), Vec::from_iter(since))
        };
        let (seqs, since): (Vec<_>, Vec<_>) = self.map.placements.par_iter().map(of).unzip();
        let restarts = BTreeSet::from_iter(since.concat()).len() as u64;
        seqs.into_iter().max().unwrap_or(0) + restarts * LEAPS_OF_A_RESTART
    }

    /// Whether `roots`, which are of all partitions, lack a complete copy of some of a pool's positions.
    pub fn lacks_positions(&self, roots: &[(u32, Found)]) -> Result<bool> {
        // A copy that was sealed for a partition which is left out may be long out of date.
        let is_left_behind = |state: &State| matches!(state, State::Sealed(to) if roots.iter().all(|it| it.0 != to.target.partition));
        let complete = |&(partition, found): &(u32, Found)| {
            let (deeds, _dir) = self.deeds(partition, &found)?;
            let entries = deeds.items(Survey::scan()).collect::<Result<Vec<_>, _>>()?;
            let site = Site { partition, origin: found.info.into() };
            let parts = Survey::new(site, found.head.seq, &entries)?.parts;
            Ok(parts
                .iter()
                .filter(|it| it.tenure().is_some() && !is_left_behind(&it.value.state))
                .map(|it| &it.value.positions)
                .collect())
        };
        let pooled = roots.par_iter().filter(|(_, found)| found.info.is_pooled());
        let held = pooled.map(complete).collect::<Result<Vec<Positions>>>()?;
        let held: Positions = held.iter().collect();
        // A pool that was not founded yet has none, but only all of its partitions can show that.
        let is_pool = roots.iter().any(|(_, found)| found.info.is_pooled());
        let may_be_founded =
            !held.is_empty() || (is_pool && roots.len() < self.map.placements.len());
        Ok(may_be_founded && !held.covers(&Positions::all()))
    }

    /// The losses of letters between these `roots`.
    pub fn lost_letters(&self, roots: &[(u32, Found)]) -> Result<Vec<String>> {
        let start = |&(partition, found): &(u32, Found)| {
            let (deeds, _dir) = self.deeds(partition, &found)?;
            Ok((partition, (found.head.seq, letters_gone(|scan| deeds.items(scan).collect())?)))
        };
        let pooled = roots.par_iter().filter(|(_, found)| found.info.is_pooled());
        Ok(super::letters::lost_among(&pooled.map(start).collect::<Result<_>>()?))
    }

    fn deeds(&self, partition: u32, found: &Found) -> Result<(Snapshot, Folder)> {
        let place = Place::of_partition(&self.from, partition)?;
        let place = place.with_context(|| format!("{} has changed meanwhile", self.from))?;
        let (deeds, dir) = read_shards(&place, found, DEEDS_SHARD..DEEDS_SHARD + 1, self.scratch)?;
        Ok((deeds.snapshot, dir))
    }

    /// The root `head` of partition `number`, if its backups still cover that.
    pub fn covering(&self, number: u32, head: &Head) -> Result<Option<Found>> {
        let Some(place) = Place::of_partition(&self.from, number)? else { return Ok(None) };
        let found = match (Target { backup: None, seq: Some(head.seq) }).find(&place) {
            Err(Error::Invalid(_)) => None,
            found => found?,
        };
        Ok(found.filter(|found| *head == found.head.into()))
    }

    fn root(
        &self,
        number: u32,
        at: Option<Moment>,
        nodes: &[Description],
    ) -> Result<(Option<Found>, Option<String>)> {
        let empty = || {
            let when = at.map_or("", |_| " with a commit by that time");
            Ok((None, Some(format!("has no backup in {}{when}, and starts empty", self.from))))
        };
        let Some(place) = Place::of_partition(&self.from, number)? else { return empty() };
        let Some(last) = Target::last_left(&place)? else { return empty() };
        let placement = map::placement(&self.map, number);
        // A retired partition's last root stands for all later times.
        if let Some(last_seq) = placement.and_then(|it| it.retired)
            && let Ok(Some(found)) = Target::default().find(&place)
            && found.head.seq >= last_seq
            && at.is_none_or(|at| at.time >= found.made)
        {
            return Ok((Some(found), None));
        }
        let target =
            at.map_or(Ok(Some(Target::default())), |it| target_at(&place, it, self.scratch))?;
        let Some(target) = target else { return empty() };
        let (found, missing) = match target.find(&place) {
            // Any damage but a missing newest record shows again.
            Err(Error::Damaged { object, detail }) if at.is_none() => {
                (last.find(&place)?, Some(format!("goes without {object}: {detail}")))
            }
            found => (found?, None),
        };
        let Some(found) = found else { return empty() };
        let served = placement.filter(|it| it.version > 0);
        // The later generation may be an earlier run's, with nothing but this root.
        let is_restored = |placement: &Placement| {
            let is_member = |seat: &Seat| placement.hosts.iter().any(|host| host.id == seat.id);
            let mut members = nodes.iter().filter(|node| node.seat.as_ref().is_some_and(is_member));
            members.any(|node| node.head == Some(found.head.into()))
        };
        let mut restarts = self.restarts.get(&number).into_iter().flatten();
        let is_undone = restarts.any(|it| it.has_undone(&found));
        let is_outdated = |generation| {
            is_undone || served.is_some_and(|it| it.generation > generation && !is_restored(it))
        };
        found.label.map_or(Ok(()), |label| check_label(&place, label, self.nonce(), number))?;
        match found.label {
            Some(label) if at.is_none() && is_outdated(label.generation) => {
                let why = format!(
                    "was recreated or restored after its newest backup, number {}, and goes back to that",
                    found.backup
                );
                Ok((Some(found), Some(why)))
            }
            Some(_) => Ok((Some(found), missing)),
            None => bail!(
                "backup {} in {place} names no partition: use `restore` and `cluster init`",
                found.backup
            ),
        }
    }
}

/// As [`Target::at_if_begun`]. A retired partition makes no backups, so its last root also stands
/// for the time until a restore brought it back.
pub fn target_at(place: &Place, at: Moment, scratch: Scratch) -> Result<Option<Target>> {
    let target = Target::at_if_begun(place, at);
    if matches!(target, Err(Error::Invalid(_)))
        && let Ok(Some(last)) = Target::last_of_ended_line(place, at.time)
        && let Some(found) = last.find(place)?.filter(|it| it.info.is_pooled())
    {
        let (deeds, _dir) = read_shards(place, &found, DEEDS_SHARD..DEEDS_SHARD + 1, scratch)?;
        if Observed::new(deeds.snapshot, true)?.is_retired() {
            return Ok(Some(last));
        }
    }
    Ok(target?)
}

/// Some `shards` of a root that was `found`, in a private temporary folder.
pub fn read_shards(
    place: &Place,
    found: &Found,
    shards: Range<ShardId>,
    scratch: Scratch,
) -> Result<(Extracted, Folder)> {
    // A backup that ends meanwhile must not change the root.
    let target = Target { backup: Some(found.backup), seq: Some(found.head.seq) };
    let dir = scratch()?;
    Ok((extract(place, target, shards, (*dir).as_ref(), &Work::default())?, dir))
}

/// Fails unless a backup in `place` with that `label` is of partition `number` of `cluster`.
pub fn check_label(place: &Place, label: Label, cluster: Option<u64>, number: u32) -> Result<()> {
    ensure!(
        Some(label.cluster) == cluster,
        "{place} holds the backups of another cluster: put this one's back"
    );
    ensure!(
        label.partition == number,
        "{place} holds the backups of partition {}: put this one's back",
        label.partition
    );
    Ok(())
}

/// A placement with no nodes, if the backups in a place that `map` lacks are of its cluster. The only
/// leases that named that partition may be damaged.
fn unnamed_partition(from: &str, partition: u32, map: &ClusterMap) -> Result<Option<Placement>> {
    let Some(place) = Place::of_partition(from, partition)? else { return Ok(None) };
    let nonce = map.cluster.as_ref().map(|cluster| cluster.nonce);
    let label = shardroot_backup::label(&place)?.filter(|label| Some(label.cluster) == nonce);
    Ok(label.map(|it| Placement { partition, generation: it.generation, ..Placement::default() }))
}

fn saved_map(from: &str, number: u32) -> Result<Option<ClusterMap>> {
    let Some(place) = Place::of_partition(from, number)? else { return Ok(None) };
    let Some(lease) = Lease::newest_whole(&place)? else { return Ok(None) };
    let map = ClusterMap::decode(&lease.map[..]).with_context(|| format!("the map in {place}"))?;
    Ok(Some(map).filter(|map| map.cluster.is_some()))
}
