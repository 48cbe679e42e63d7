//! Finds a group in its cluster's backups.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use shardroot_backup::{Extracted, Found, Moment, Place, Target};
use shardroot_control::admin::archive::{Archive, check_label, read_shards, target_at};
use shardroot_control::admin::desk::Folder;
use shardroot_groups::records::{Part, Saved, State};
use shardroot_groups::{Calendar, Observed};
use shardroot_store::catalog::Ages;
use shardroot_store::observer::Snapshot;
use shardroot_store::{DEEDS_SHARD, Group, Head};

use crate::admin::scratch;

/// A group's shards, as one partition's backup has them.
pub struct Extract {
    pub snapshot: Snapshot,
    pub part: Saved<Part>,
    pub partition: Option<u32>,
    pub head: Head,
    pub calendar: Calendar,
    /// See [`Extracted`].
    pub clock: Option<u64>,
    pub clock_at_root: Option<u64>,
    pub ages: Ages,
    _dir: Folder,
}

/// A complete copy.
type Complete = (Saved<Part>, Calendar);

/// What one partition's backups say of a group at a time.
enum Sight {
    /// It has none, so it may have had anything.
    NoBackup,
    /// It had not begun, was plain, or was retired.
    NoGroups,
    /// Its root, and the complete copy that it had, if any.
    Root(Box<(Found, Option<Complete>)>),
}

/// The copy of `group` that counted `at` that time, or in the newest backups, under `from`.
///
/// One that served at a given time settles that. Any other may have a successor, so every partition
/// must then be accounted for.
pub fn find(from: &str, at: Option<Moment>, group: &Group) -> Result<Extract> {
    group.check().map_err(anyhow::Error::msg)?;
    let archive = Archive::open_if_mapped(from, scratch)?;
    let numbers = match &archive {
        Some(archive) => archive.map.placements.iter().map(|it| it.partition).collect(),
        None => Place::partitions_under(from)?,
    };
    let mut partitions = Vec::from_iter(numbers.into_iter().map(Some));
    partitions.extend(partitions.is_empty().then_some(None));
    let look = |partition| (partition, look(from, partition, at, group));
    let sights: Vec<_> = partitions.into_par_iter().map(look).collect();

    let (mut roots, mut lacking, mut failure) = (BTreeMap::new(), None, None);
    for (partition, sight) in sights {
        match (sight, partition) {
            (Ok(Sight::Root(root)), _) => drop(roots.insert(partition, *root)),
            (Ok(Sight::NoGroups), _) => {}
            (Ok(Sight::NoBackup), _) => lacking = lacking.or(partition),
            (Err(error), Some(it)) => {
                failure = failure.or(Some(error.context(format!("partition {it}"))))
            }
            (Err(error), None) => return Err(error),
        }
    }
    let place = |it| open(from, it)?.with_context(|| format!("{from} has changed meanwhile"));
    let mut cluster = archive.and_then(|it| it.nonce());
    for (number, label) in roots.iter().filter_map(|(it, (found, _))| it.zip(found.label)) {
        cluster = cluster.or(Some(label.cluster));
        check_label(&place(Some(number))?, label, cluster, number)?;
    }

    let copies = roots.iter().filter_map(|(&it, (found, part))| Some((it, found, part.as_ref()?)));
    let latest = copies.max_by_key(|(.., (part, _))| part.tenure());
    let serves = latest.is_some_and(|(_, found, (Saved { value, .. }, _))| {
        value.state == State::Owned && value.origin == found.info.into()
    });
    if let Some(failure) = failure.filter(|_| !serves || at.is_none()) {
        return Err(failure);
    }
    let (partition, found, (part, calendar)) = latest.with_context(|| {
        format!("no backup under {from} has that group's range: give a pool's --backup-to")
    })?;
    let target = match &part.value.state {
        State::Sealed(booked) => Some(booked.target.partition),
        _ => None,
    };
    let unseen = target.filter(|&it| partition.is_none() || !roots.contains_key(&Some(it)));
    // Whoever names one partition's place, and no time, asks for what that has.
    if let Some(unseen) = unseen.or(lacking).filter(|_| !serves)
        && (at.is_some() || partition.is_some())
    {
        bail!(
            "partition {unseen} may have had a later copy of that group, and {from} has no backup \
             that shows it. For the copy that was left behind, give --from {} and no --at",
            place(partition)?
        );
    }
    ensure!(
        at.is_none() || !matches!(part.value.state, State::Left(_)),
        "no backup under {from} has the copy of that group that served at that time"
    );
    if part.value.state != State::Owned {
        tracing::warn!("this is the group as it was when it moved: {from} has no later copy");
    }
    let (Extracted { snapshot, clock, clock_at_root, ages }, _dir) =
        read_shards(&place(partition)?, found, part.value.copy.all_shards(), scratch)?;
    // The backup that covers that time may be a later one.
    let ages = ages
        .earlier_by(at.and_then(|at| found.made.duration_since(at.time).ok()).unwrap_or_default());
    let (part, calendar, head) = (part.clone(), calendar.clone(), found.head);
    Ok(Extract { snapshot, part, partition, head, calendar, clock, clock_at_root, ages, _dir })
}

fn open(from: &str, partition: Option<u32>) -> Result<Option<Place>> {
    Ok(partition.map_or_else(|| Place::open(from).map(Some), |it| Place::of_partition(from, it))?)
}

fn look(from: &str, partition: Option<u32>, at: Option<Moment>, group: &Group) -> Result<Sight> {
    let Some(place) = open(from, partition)? else { return Ok(Sight::NoBackup) };
    let observe = |found: &Found| {
        let (deeds, dir) = read_shards(&place, found, DEEDS_SHARD..DEEDS_SHARD + 1, scratch)?;
        anyhow::Ok((Observed::new(deeds.snapshot, true)?, dir))
    };
    let Some(newest) = Target::default().find(&place)? else { return Ok(Sight::NoBackup) };
    // A retired partition has made its last backup, and no later time needs one.
    let is_later = at.is_some_and(|at| at.time >= newest.made);
    if is_later && newest.info.is_pooled() && observe(&newest)?.0.is_retired() {
        return Ok(Sight::NoGroups);
    }
    let found = match at {
        Some(at) => target_at(&place, at, scratch)?.map_or(Ok(None), |it| it.find(&place))?,
        None => Some(newest),
    };
    let Some(found) = found.filter(|it| it.info.is_pooled()) else { return Ok(Sight::NoGroups) };
    let (all, _dir) = observe(&found)?;
    let part = all.part(group).ok().map(|it| all.calendar(&it.value).map(|own| (it.clone(), own)));
    Ok(Sight::Root(Box::new((found, part.transpose()?))))
}
