//! Keeps a place to one line of history.
//!
//! A restore takes the newest backup, so whatever may add one decides what a restore gives. A copy
//! of a store has the store's id and may well continue from its last backup, so roots alone cannot
//! tell it from the original. Each record therefore names its owner. Only the owner adds a backup,
//! and only one that continues the last, unless the operator has another take the place over. An
//! owner that does not continue it shows a [fork](crate::fork).
//!
//! A partition inherits the place of the directory that it was founded on: see [`origin_of`](crate::origin_of).

use std::cmp::Ordering;

use shardroot_store::Info;
use shardroot_store::catalog::Lineage;
use shardroot_store::disk::Files;
use shardroot_store::format::{Label, purge_mark};
use shardroot_store::image::Image;
use shardroot_store::observer::Snapshot;

use crate::encoding::short_hash;
use crate::fork::Dispute;
use crate::hardware::Hardware;
use crate::owner::{Owner, Volume};
use crate::record::{Record, Start};
use crate::{Error, Place, Result, descent, history};

const ANOTHER_COPY: &str = "holds the backups of another copy of this store";
const UNKNOWN_FOUNDER: &str = "holds the backups of another copy of this store, which may be the one \
     that this partition was founded on under release 0.3.0 or earlier";
/// The epoch of a store that was never restored or recovered.
const FIRST_EPOCH: u64 = 1;

impl Owner {
    /// Whether the partition that made `last` was founded on what seems to be this directory, or on
    /// what this one's own partition was. One of the two founders is then a clone of the other.
    fn is_founder_s_twin(&self, epoch: u64, last: &Record) -> bool {
        let stranger = last.owner.filter(|earlier| self.generation_against(earlier).is_none());
        stranger.and_then(|earlier| earlier.seat()).is_some_and(|Label { origin, .. }| {
            let origins = origin.zip(self.seat().and_then(|ours| ours.origin));
            self.is_origin(origin, epoch)
                || origins.is_some_and(|(theirs, ours)| {
                    theirs.directory == ours.directory
                        && !Volume::from(ours).is_other_than(theirs.into())
                })
        })
    }

    /// Why this owner, whose store is in `epoch`, may not add a backup after `last`.
    fn objection(&self, epoch: u64, last: &Record) -> Option<&'static str> {
        let same_epoch = epoch == last.info.epoch;
        let Some(earlier) = last.owner else {
            return (!same_epoch).then_some("holds the backups of another epoch of this store");
        };
        let is_same_directory = same_epoch && self.has_directory_of(&earlier);
        if let Some((generation, ours)) = self.generation_against(&earlier).zip(self.seat()) {
            // Within a generation, only a forced recovery changes the epoch, and it raises it.
            return match generation.then(epoch.cmp(&last.info.epoch)) {
                Ordering::Less => Some("has a backup from after this partition was recovered"),
                // A lone node's directory can be copied with its seat, and then be written.
                Ordering::Equal if !self.replicated && !is_same_directory => {
                    let is_founder = self.is_origin(ours.origin, epoch);
                    (!(is_founder && earlier.replicated)).then_some(ANOTHER_COPY)
                }
                _ => None,
            };
        }
        match (self.seat(), earlier.seat()) {
            _ if is_same_directory => None,
            (Some(_), Some(_)) => Some("holds the backups of another partition or cluster"),
            (Some(ours), None) if earlier.is_origin(ours.origin, last.info.epoch) => None,
            // A replica is never written but by its partition.
            _ if self.replicated && earlier.replicated && same_epoch => None,
            (Some(Label { origin: None, .. }), None) if same_epoch => Some(UNKNOWN_FOUNDER),
            _ => Some(ANOTHER_COPY),
        }
    }
}

/// The line that a backup of `snapshot` belongs to, given the place's newest readable record and,
/// if it is whole, that record's image. `None` if it starts a new one. The inner error says how the
/// store has forked, or may have.
pub fn continued(
    place: &Place,
    (last, image): (&Record, Option<&Image>),
    (snapshot, owner, hardware): (&Snapshot, &Owner, Option<Hardware>),
    take_over: bool,
) -> Result<Result<Option<u64>, Dispute>> {
    let (info, head) = (snapshot.info(), snapshot.head());
    check_store(place, last, info, owner)?;
    let same_epoch = last.info == info;
    let to_owner = owner.objection(info.epoch, last);
    let is_twin = owner.is_founder_s_twin(info.epoch, last);
    let mut is_proven = true;
    let break_in_history = if !same_epoch {
        None
    } else if head.seq < last.head.seq {
        let (theirs, ours) = (last.head.seq, head.seq);
        if snapshot.status().stale.is_some() && !take_over {
            return Err(Error::Invalid(format!(
                "{place} covers up to seq {theirs} already, and this directory is stale at {ours}"
            )));
        }
        let why = format!("has a backup at seq {theirs}, and this directory is only at {ours}");
        // A replica catches up.
        if owner.replicated && !is_twin && !take_over {
            return Err(refusal(place, &why));
        }
        Some(why)
    } else {
        let seq = last.head.seq;
        match descent::lineage(snapshot, last, image)? {
            Lineage::Follows => None,
            Lineage::Parted => Some(format!("has other commits up to seq {seq} than this store")),
            Lineage::Unknown => {
                is_proven = false;
                let age = match last.writer_line {
                    0 => "an earlier release made that commit",
                    _ if last.landmark.is_some_and(|(_, is_sure)| !is_sure) => {
                        "its node was paused or had crashed when that backup was made"
                    }
                    _ => "it has had over 65,000 restarts or elections since",
                };
                Some(format!(
                    "ends at seq {seq}, which this store cannot show to be its own: its history no \
                     longer reaches that far, and {age}"
                ))
            }
        }
    };
    let continues = same_epoch && break_in_history.is_none();
    let objection = break_in_history.or(to_owner.map(String::from));
    // A partition that was restored or recreated is known by its label, on any machine.
    let doubt = hardware.zip(last.hardware).and_then(|(ours, earlier)| ours.doubt(&earlier));
    if let Some(doubt) = doubt.filter(|_| same_epoch && objection.is_none() && !take_over) {
        let why = format!("may hold the backups of another copy of this store, since {doubt}");
        return Ok(Err(Dispute { why, is_proven: false }));
    }
    match objection {
        Some(why) if !take_over && (to_owner.is_none() || is_twin) => {
            Ok(Err(Dispute { why, is_proven }))
        }
        Some(why) if !take_over => Err(refusal(place, &why)),
        _ => Ok(Ok(continues.then_some(last.line))),
    }
}

/// Tells the copies of a store apart, and one that was rebuilt from what it was before.
pub fn copy_of(snapshot: &Snapshot) -> u64 {
    short_hash(&snapshot.catalog().overview.salt.to_le_bytes())
}

/// The mark of its directory's last purge.
pub fn purge_of(snapshot: &Snapshot) -> Result<Option<u64>> {
    Ok(purge_mark::read(&Files::new(snapshot.env().disk.clone(), 0))?)
}

/// Refuses an `owner` that could neither add a backup after `last`, however far it caught up, nor fork.
pub fn admit(place: &Place, last: &Record, info: Info, owner: &Owner) -> Result<()> {
    check_store(place, last, info, owner)?;
    let objection = owner.objection(info.epoch, last);
    objection
        .filter(|_| !owner.is_founder_s_twin(info.epoch, last))
        .map_or(Ok(()), |why| Err(refusal(place, why)))
}

/// How the line that a backup of `snapshot` begins came about, after the place's `last`.
pub fn start(snapshot: &Snapshot, owner: &Owner, last: Option<&Record>, now: u64) -> Result<Start> {
    let info = snapshot.info();
    let shares_history = |last: &Record| {
        let generation = last.owner.and_then(|earlier| owner.generation_against(&earlier));
        last.info == info || generation == Some(Ordering::Equal)
    };
    let seq = match last {
        None if info.epoch == FIRST_EPOCH => return Ok(Start::default()),
        Some(last) if shares_history(last) => snapshot.head().seq,
        // A restore leaves no history, so all that there is came after it.
        _ => history::start(snapshot)?,
    };
    Ok(Start { seq, time: now })
}

/// A partition that is recreated empty has a new store, and goes on in its place all the same.
fn check_store(place: &Place, last: &Record, info: Info, owner: &Owner) -> Result<()> {
    let generation = last.owner.and_then(|earlier| owner.generation_against(&earlier));
    if last.info.id != info.id && generation.is_none_or(Ordering::is_eq) {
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
