//! Checks the commit log's history, which only feeds, backups and lagging peers would ever read.
//!
//! Each segment is walked on its own, so that they can be checked at once. Then their ends must
//! join up. A pin does not hold history, so a fault counts only in a segment that has not expired.

use super::verify::{Damage, Finding, damage_in};
use crate::Result;
use crate::format::Name;
use crate::format::record::{Header, Place, Position};
use crate::log::{batch_of, history_segments};
use crate::observer::{Snapshot, changes_of};

/// The records of one segment.
pub(super) struct Stretch {
    segment: Name,
    first: Header,
    last: Position,
}

/// The segments of history, up to the snapshot's own record.
pub(super) fn segments(snapshot: &Snapshot) -> Result<Vec<Name>> {
    let end = snapshot.catalog().position().end;
    let mut segments = history_segments(snapshot.files())?;
    segments.retain(|name| Place { segment: name.segment_number(), offset: 0 } < end);
    Ok(segments)
}

pub(super) fn check_segment(snapshot: &Snapshot, segment: Name) -> Result<Finding> {
    let found = walk(snapshot, segment);
    let is_sound = found.as_ref().is_ok_and(|found| found.damage.is_empty());
    if is_sound || is_history(snapshot, segment)? { found } else { Ok(Finding::default()) }
}

fn walk(snapshot: &Snapshot, segment: Name) -> Result<Finding> {
    let (mut reader, end) = (snapshot.reader(), snapshot.catalog().position().end);
    let mut found = Finding::default();
    let mut place = Place { segment: segment.segment_number(), offset: 0 };
    while place < end
        && let Some(header) = reader.header(place)?
    {
        let wrong = || {
            segment.damaged(format!(
                "record {} at byte {} fails its checks",
                header.index, place.offset
            ))
        };
        let (record, copies) = reader.at(place)?.ok_or_else(wrong)?;
        let stretch = found.stretch.take();
        if stretch.as_ref().is_some_and(|stretch| !follows(&header, &stretch.last)) {
            return Err(wrong());
        }
        // This also reads the shard logs that history alone still needs.
        let batch = batch_of(snapshot.files(), &record, &copies);
        let fault =
            damage_in(batch.and_then(|batch| changes_of(&batch).map(drop).ok_or_else(wrong)))?;
        found.damage.extend(
            fault.filter(|fault| found.damage.iter().all(|known| known.file != fault.file)),
        );
        found.stretch = Some(Stretch {
            segment,
            first: stretch.map_or(header, |stretch| stretch.first),
            last: record.position(),
        });
        place = record.position().end;
    }
    match found.stretch {
        Some(_) => Ok(found),
        None => Err(segment.damaged("its first record cannot be read")),
    }
}

/// Checks that each segment's records end where the next one's begin, and the last at the root.
pub(super) fn check_joins(snapshot: &Snapshot, mut stretches: Vec<Stretch>) -> Result<Vec<Damage>> {
    let mut damage = Vec::new();
    stretches.sort_by_key(|stretch| stretch.segment);
    let root = snapshot.catalog().position();
    for (at, Stretch { segment, last, .. }) in stretches.iter().enumerate() {
        let next = stretches
            .get(at + 1)
            .filter(|next| next.segment.segment_number() == last.end.segment + 1);
        let joins = match next {
            Some(next) => follows(&next.first, last),
            // The next segment has a fault of its own, unless this one is the last.
            None => {
                Place { segment: last.end.segment + 1, offset: 0 } < root.end
                    || last.index == root.index
            }
        };
        if !joins && is_history(snapshot, *segment)? {
            let (index, offset) = (last.index + 1, last.end.offset);
            let detail = format!("saved record {index} is not at byte {offset}");
            damage.push(segment.damaged(detail).try_into()?);
        }
    }
    Ok(damage)
}

fn follows(header: &Header, last: &Position) -> bool {
    (header.index, header.previous) == (last.index + 1, last.checksum)
}

fn is_history(snapshot: &Snapshot, segment: Name) -> Result<bool> {
    Ok(history_segments(snapshot.files())?.contains(&segment))
}
