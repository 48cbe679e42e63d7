//! Tells a gap in the commit log that the store made from a segment that was lost.
//!
//! Segments expire oldest first, and each removal is durable before the next. So the store leaves a
//! gap only behind segments that a reader pins, or that an image has replaced, and it marks that first.

use super::reader::{list_segments, missing, unbroken_end};
use crate::Result;
use crate::disk::{Files, Mode};
use crate::format::manifest::Manifest;
use crate::format::{Dir, Name};

/// The first format whose every writer marks its gaps.
const MARKS_GAPS: u32 = 3;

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

/// Fails if history starts where it does because a segment was lost. `generation` is the newest.
pub(crate) fn check_gap(files: &Files, generation: u64) -> Result<()> {
    // Asked first, since the upgrade marks a gap before it publishes its manifest.
    let is_upgraded = marks_gaps(files, Manifest::read(files, generation)?.version);
    match unmarked_gap(files)? {
        Some(lost) if is_upgraded || !is_behind_a_pin(files, lost)? => Err(missing(lost)),
        _ => Ok(()),
    }
}

/// Marks a gap that a store in format `version` may have left for a pin, which stays as long as the
/// pin does.
pub(crate) fn adopt_gap(files: &Files, version: u32) -> Result<()> {
    match unmarked_gap(files)? {
        Some(gap) if !marks_gaps(files, version) && is_behind_a_pin(files, gap)? => {
            tracing::warn!(
                segment = gap,
                "this segment was lost, or an earlier release dropped it"
            );
            mark_gap(files, gap)
        }
        _ => Ok(()),
    }
}

/// Of the two releases that wrote format 2, the one that kept a list of runs marked its gaps.
fn marks_gaps(files: &Files, version: u32) -> bool {
    version >= MARKS_GAPS || matches!(files.size(Name::Runs), Ok(Some(_)))
}

/// Logs a segment that is lost.
pub(super) fn log_gap(files: &Files) {
    if let Ok(Some(gap)) = unmarked_gap(files) {
        tracing::error!(error = %missing(gap), "history before this segment is lost");
    }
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
