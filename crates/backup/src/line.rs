//! Keeps a place to one line of history.
//!
//! A restore takes the newest backup, so whatever may add one decides what a restore gives. A copy
//! of a store has the store's id and may well continue from its last backup, so roots alone cannot
//! tell it from the original. Each record therefore names its owner. Only the owner adds a backup,
//! and only one that continues the last, unless the operator has another take the place over.
//!
//! A partition inherits the place of the directory that it was founded on: see [`origin_of`].

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use shardroot_store::Info;
use shardroot_store::disk::Files;
use shardroot_store::format::Label;
use shardroot_store::image::Image;
use shardroot_store::observer::Snapshot;

use crate::record::{self, Record};
use crate::{Error, Place, Result, history};

/// Where a backup was taken.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    pub label: Option<Label>,
    /// The directory is a node's of that partition, and not a copy or a restore of one.
    seated: bool,
    replicated: bool,
    directory: Directory,
}

/// A directory's inode and time of birth. A rename keeps them, and a copy does not.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Directory(u64, Option<SystemTime>);

/// The [`Label::origin`] of a partition that is founded on the store in `dir`, which is in `epoch`.
///
/// All the partition's nodes carry it, so they can go on with that directory's backups even once it
/// is lost. A partition that is founded on a copy of the directory has another origin.
pub fn origin_of(dir: &Path, epoch: u64) -> shardroot_store::Result<u64> {
    Ok(Directory::of(dir)?.origin(epoch))
}

impl Directory {
    fn of(dir: &Path) -> shardroot_store::Result<Self> {
        let metadata = dir.metadata().map_err(failed(dir))?;
        Ok(Self(metadata.ino(), metadata.created().ok()))
    }

    /// The epoch tells the founder's store from one that is restored into its directory later.
    fn origin(self, epoch: u64) -> u64 {
        let hash = blake3::hash(&record::serialized(&(self, epoch)));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

fn failed(dir: &Path) -> impl FnOnce(std::io::Error) -> shardroot_store::Error {
    |source| shardroot_store::Error::Io { file: dir.into(), source: source.into() }
}

impl Owner {
    pub fn of(snapshot: &Snapshot) -> Result<Self> {
        let disk = &snapshot.env().disk;
        let dir = disk.location();
        Ok(Self {
            label: Label::read(&Files::new(disk.clone(), 0))?,
            seated: dir.join("member").try_exists().map_err(failed(dir))?,
            replicated: snapshot.catalog().overview.replicated,
            directory: Directory::of(dir)?,
        })
    }

    fn seat(&self) -> Option<Label> {
        self.label.filter(|_| self.seated)
    }

    /// Why this owner, whose store is in `epoch`, may not add a backup after `last`.
    fn objection(&self, epoch: u64, last: &Record) -> Option<&'static str> {
        let same_epoch = epoch == last.info.epoch;
        let Some(earlier) = last.owner else {
            return (!same_epoch).then_some("holds the backups of another epoch of this store");
        };
        match (self.seat(), earlier.seat()) {
            (Some(ours), Some(theirs))
                if (ours.cluster, ours.partition) == (theirs.cluster, theirs.partition) =>
            {
                // Within a generation, only a forced recovery changes the epoch, and it raises it.
                let left_behind = (ours.generation, epoch) < (theirs.generation, last.info.epoch);
                left_behind.then_some("has a backup from after this partition was recovered")
            }
            _ if self.directory == earlier.directory => None,
            (Some(_), Some(_)) => Some("holds the backups of another partition or cluster"),
            (Some(ours), None) if ours.origin == earlier.directory.origin(last.info.epoch) => None,
            // A replica is never written but by its partition.
            _ if self.replicated && earlier.replicated && same_epoch => None,
            _ => Some("holds the backups of another copy of this store"),
        }
    }
}

/// The line that a backup of `snapshot` belongs to, given the place's newest readable record and,
/// if it is whole, that record's image. `None` if it starts a new one.
pub fn continued(
    place: &Place,
    (last, image): (&Record, Option<&Image>),
    (snapshot, owner): (&Snapshot, &Owner),
    take_over: bool,
) -> Result<Option<u64>> {
    let (info, head) = (snapshot.info(), snapshot.head());
    check_store(place, last, info)?;
    let same_epoch = last.info == info;
    let diverged = || -> Result<bool> {
        Ok(match image {
            Some(image) if head.seq > last.head.seq => history::leaves(snapshot, image)?,
            _ => head.seq == last.head.seq && head != last.head,
        })
    };
    let break_in_history = if !same_epoch {
        None
    } else if head.seq < last.head.seq {
        let (theirs, ours) = (last.head.seq, head.seq);
        if snapshot.status().stale.is_some() && !take_over {
            // A node's schedule also backs up the saved commits that no observer is shown yet.
            return Err(Error::Invalid(format!(
                "{place} covers up to seq {theirs} already, and this directory is stale at {ours}"
            )));
        }
        Some(format!("has a backup at seq {theirs}, and this directory is only at {ours}"))
    } else {
        diverged()?
            .then(|| format!("has other commits up to seq {} than this store", last.head.seq))
    };
    let continues = same_epoch && break_in_history.is_none();
    let objection = break_in_history.or(owner.objection(info.epoch, last).map(String::from));
    match objection {
        Some(why) if !take_over => Err(refusal(place, &why)),
        _ => Ok(continues.then_some(last.line)),
    }
}

/// Refuses an `owner` that could not add a backup after `last`, however far it caught up.
pub fn admit(place: &Place, last: &Record, info: Info, owner: &Owner) -> Result<()> {
    check_store(place, last, info)?;
    owner.objection(info.epoch, last).map_or(Ok(()), |why| Err(refusal(place, why)))
}

fn check_store(place: &Place, last: &Record, info: Info) -> Result<()> {
    if last.info.id != info.id {
        return Err(Error::Invalid(format!(
            "{place} holds the backups of another store: give each store a place of its own"
        )));
    }
    Ok(())
}

fn refusal(place: &Place, why: &str) -> Error {
    Error::Invalid(format!(
        "{place} {why}: back up a current replica of the original, or use another place. If \
         this directory is the one that restores should give from now on, run `backup` with \
         --take-over once"
    ))
}
