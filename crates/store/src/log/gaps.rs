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
    // Asked first, since the open that makes those files marks an earlier release's gap.
    let has_marks = has_marks(files);
    match unmarked_gap(files)? {
        Some(lost) if has_marks || !is_behind_a_pin(files, lost)? => Err(missing(lost)),
        _ => Ok(()),
    }
}

/// Logs an unmarked gap that an open finds. One that an earlier release may have left for a pin
/// stays as long as the pin does, so it is marked. The open has already made the ballast, but not `runs`.
pub(super) fn adopt_gap(files: &Files, had_ballast: bool) -> Result<()> {
    let Some(gap) = unmarked_gap(files)? else { return Ok(()) };
    if !had_ballast && !is_there(files, Name::Runs) && is_behind_a_pin(files, gap)? {
        tracing::warn!(segment = gap, "this segment was lost, or an earlier release dropped it");
        return mark_gap(files, gap);
    }
    tracing::error!(error = %missing(gap), "history before this segment is lost");
    Ok(())
}

/// Whether a release that marks its gaps has written here. No earlier one makes these files.
fn has_marks(files: &Files) -> bool {
    is_there(files, Name::Runs) || is_there(files, Name::Ballast)
}

/// One with a bad inode is there too.
fn is_there(files: &Files, name: Name) -> bool {
    !matches!(files.size(name), Ok(None))
}

/// The first segment of the last gap, unless a mark covers it.
fn unmarked_gap(files: &Files) -> Result<Option<u64>> {
    let listed = list_segments(files)?;
    let before = &listed[..listed.len() - unbroken_end(&listed).len()];
    let Some(gap) = before.last().map(|name| name.segment_number() + 1) else { return Ok(None) };
    Ok((last_mark(files)? < Some(gap)).then_some(gap))
}

/// Whether an older manifest needs a segment before `gap`.
fn is_behind_a_pin(files: &Files, gap: u64) -> Result<bool> {
    let mut older = Manifest::generations(files)?.into_iter().rev().skip(1);
    Ok(older.any(|it| Manifest::read(files, it).is_ok_and(|it| it.synced().end.segment < gap)))
}

fn last_mark(files: &Files) -> Result<Option<u64>> {
    let number = |name| if let Name::Gap(number) = name { Some(number) } else { None };
    Ok(files.list(Dir::Commits)?.into_iter().filter_map(number).max())
}
