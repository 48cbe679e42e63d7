//! Tells a gap in the commit log that the store made from a segment that was lost.
//!
//! Segments expire oldest first, and each removal is durable before the next. So the store leaves a
//! gap only behind segments that a reader pins, or that an image has replaced, and it marks that first.

use super::reader::{list_segments, missing, unbroken_end};
use crate::Result;
use crate::disk::{Files, Mode};
use crate::format::manifest::Manifest;
use crate::format::{Dir, Name};

/// Says that segment `number` is about to go, and that earlier ones stay. Only `verify` reads the
/// mark, so a full disk must not keep the segment for want of it.
pub(crate) fn mark_gap(files: &Files, number: u64) -> Result<()> {
    let marked = match last_mark(files)? {
        Some(old) if old >= number => Ok(()),
        Some(old) => files.rename(Name::Gap(old), Name::Gap(number)),
        None => files.open(Name::Gap(number), Mode::Create).map(drop),
    };
    match marked {
        Err(error) if error.is_disk_full() => Ok(()),
        marked => marked.and_then(|()| files.sync_dir(Dir::Commits)),
    }
}

/// Fails if history starts where it does because a segment was lost.
pub(crate) fn check_gap(files: &Files) -> Result<()> {
    let listed = list_segments(files)?;
    let before = &listed[..listed.len() - unbroken_end(&listed).len()];
    let Some(lost) = before.last().map(|name| name.segment_number() + 1) else { return Ok(()) };
    if last_mark(files)? >= Some(lost) {
        return Ok(());
    }
    // Earlier releases made no marks. Their gaps last as long as a pinned manifest needs what is before.
    for generation in Manifest::generations(files)?.into_iter().rev().skip(1) {
        if Manifest::read(files, generation).is_ok_and(|it| it.synced().end.segment < lost) {
            return Ok(());
        }
    }
    Err(missing(lost))
}

fn last_mark(files: &Files) -> Result<Option<u64>> {
    let number = |name| if let Name::Gap(number) = name { Some(number) } else { None };
    Ok(files.list(Dir::Commits)?.into_iter().filter_map(number).max())
}
