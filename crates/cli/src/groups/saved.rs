//! Finds a group in its cluster's backups.

use std::ops::Range;

use anyhow::{Context, Result};
use rayon::prelude::*;
use shardroot_backup::{Moment, Place, Target, Work, extract};
use shardroot_groups::Observed;
use shardroot_groups::records::{Part, Saved, State};
use shardroot_store::observer::Snapshot;
use shardroot_store::{DEEDS_SHARD, Group, Head, ShardId};
use tempfile::TempDir;

/// A group's shards, as one partition's backup has them.
pub struct Extract {
    pub snapshot: Snapshot,
    pub part: Saved<Part>,
    pub partition: Option<u32>,
    pub head: Head,
    _dir: TempDir,
}

/// The latest complete copy of `group` that any partition under `from` had saved by `at`.
pub fn find(from: &str, at: Option<Moment>, group: &Group) -> Result<Extract> {
    group.check().map_err(anyhow::Error::msg)?;
    let mut partitions = Vec::from_iter(Place::partitions_under(from)?.into_iter().map(Some));
    partitions.extend(partitions.is_empty().then_some(None));
    let look = |partition| Ok(look(&open(from, partition)?, at, group)?.zip(Some(partition)));
    let found = partitions.into_par_iter().map(look).collect::<Result<Vec<_>>>()?;
    let latest = found.into_iter().flatten().max_by_key(|((part, ..), _)| part.tenure());
    let ((part, target, head), partition) = latest.with_context(|| {
        format!("no backup under {from} has that group's range: give a pool's --backup-to")
    })?;
    if part.value.state != State::Owned {
        tracing::warn!("this is the group as it was when it moved: no backup has a later copy");
    }
    let (snapshot, _dir) = read(&open(from, partition)?, target, part.value.copy.all_shards())?;
    Ok(Extract { snapshot, part, partition, head, _dir })
}

fn open(from: &str, partition: Option<u32>) -> Result<Place> {
    let Some(partition) = partition else { return Ok(Place::open(from)?) };
    Place::of_partition(from, partition)?.with_context(|| format!("{from} has changed meanwhile"))
}

fn look(
    place: &Place,
    at: Option<Moment>,
    group: &Group,
) -> Result<Option<(Saved<Part>, Target, Head)>> {
    let observe = |target| {
        let (deeds, dir) = read(place, target, DEEDS_SHARD..DEEDS_SHARD + 1)?;
        anyhow::Ok((Observed::new(deeds, true)?, dir))
    };
    let Some(newest) = Target::default().find(place)?.filter(|it| it.info.is_pooled()) else {
        return Ok(None);
    };
    // A retired partition has made its last backup, and no later time needs one.
    if at.is_some_and(|at| at.time >= newest.made) && observe(Target::default())?.0.is_retired() {
        return Ok(None);
    }
    let wanted = at.map_or(Ok(Some(Target::default())), |at| Target::at_if_begun(place, at))?;
    let Some(found) = wanted.map_or(Ok(None), |it| it.find(place))? else { return Ok(None) };
    // A backup that ends meanwhile must not change the root.
    let target = Target { backup: Some(found.backup), seq: Some(found.head.seq) };
    Ok(observe(target)?.0.part(group).ok().map(|it| (it.clone(), target, found.head)))
}

fn read(place: &Place, target: Target, shards: Range<ShardId>) -> Result<(Snapshot, TempDir)> {
    let mut private = tempfile::Builder::new();
    private.permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700));
    let dir = private.tempdir().context("cannot make a temporary folder: set TMPDIR")?;
    Ok((extract(place, target, shards, dir.path(), &Work::default())?, dir))
}
