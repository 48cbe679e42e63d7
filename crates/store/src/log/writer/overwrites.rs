//! Tells whether a program that wrote to a segment has put a copy's blocks in place of records.
//!
//! A record that is saved after that would lie behind a hole. A copy leaves sectors that are
//! unwritten, or records of another chain. A flipped bit or a garbled sector is damage instead,
//! which has its own repairs, and so is a read that fails.

use super::Writer;
use crate::Result;
use crate::disk::{Files, Handle, Mode};
use crate::format::Name;
use crate::format::record::{ALIGN, Header, Place, Position};
use crate::format::sectors::{SECTOR, has_unwritten};
use crate::log::Segments;

/// What lies just before a place in a segment.
#[derive(Clone, Copy)]
enum Before {
    Nothing,
    Damage,
    Record { checksum: u32 },
}

/// Where the records start that this run has read or written. An earlier hole may be old damage,
/// and costs only history.
pub(super) struct Seen {
    after: Position,
    /// Whether the sector before them was written, at the open. Any older copy lacks that too.
    had_last_sector: bool,
}

impl Seen {
    pub fn after(after: Position, files: &Files, segments: &Segments) -> Self {
        // Opened for writing, a segment is watched under all of its names.
        let open = |name| files.open(name, Mode::Write).ok();
        let mut opened = segments.within(after.end.segment..u64::MAX).into_iter().map(open);
        let had_last_sector = opened
            .next()
            .flatten()
            .is_some_and(|it| has_sector_before(&it, after.end).unwrap_or(false));
        opened.for_each(drop);
        Self { after, had_last_sector }
    }
}

fn has_sector_before(segment: &Handle, end: Place) -> Result<bool> {
    let Some(offset) = end.offset.checked_sub(SECTOR as u64) else { return Ok(false) };
    Ok(!has_unwritten(&segment.read(offset, SECTOR)?, Place { offset, ..end }))
}

impl Writer {
    /// Fails, and counts as a disturbance, if records in `segment` have been written over.
    pub fn check_not_overwritten(&self, segment: Name) -> Result<()> {
        if self.is_overwritten(segment, &self.seen) {
            return Err(self.files.disturbed(segment, "overwritten"));
        }
        Ok(())
    }

    /// The first segment in which records have been written over, of those that follow `after`.
    pub fn overwritten_after(&self, after: Position) -> Option<Name> {
        let seen = Seen { after, had_last_sector: false };
        let mut segments = self.segments.within(after.end.segment..u64::MAX).into_iter();
        segments.find(|&segment| self.is_overwritten(segment, &seen))
    }

    fn is_overwritten(&self, segment: Name, seen: &Seen) -> bool {
        let start = Place { segment: segment.segment_number(), offset: 0 };
        let has_records = start.segment >= seen.after.end.segment
            && start < self.last.end
            && self.segments.name(start.segment) == Some(segment);
        has_records && self.is_chain_broken(segment, start, seen).unwrap_or(false)
    }

    fn is_chain_broken(&self, segment: Name, mut place: Place, seen: &Seen) -> Result<bool> {
        let file = self.files.open(segment, Mode::Read)?;
        let (size, mut before) = (file.size()?, Before::Nothing);
        if size < segment.segment_size() {
            // That is found by its length.
            return Ok(false);
        }
        let Seen { after, had_last_sector } = *seen;
        if place.segment == after.end.segment {
            if had_last_sector && !has_sector_before(&file, after.end)? {
                return Ok(true);
            }
            (place, before) = (after.end, Before::Record { checksum: after.checksum });
        }
        let is_unwritten =
            |place: Place, len| file.read(place.offset, len).map(|it| has_unwritten(&it, place));
        while place < self.last.end && place.offset < size {
            if let Some(header) = self.header(&file, place)? {
                let len = header.record_size();
                if matches!(before, Before::Record { checksum } if checksum != header.previous)
                    || (header.is_stamped && is_unwritten(place, len as usize)?)
                {
                    return Ok(true);
                }
                before = Before::Record { checksum: header.body_checksum };
                place.offset += len;
            } else if is_unwritten(place, ALIGN as usize)? {
                break;
            } else {
                (before, place.offset) = (Before::Damage, place.offset + ALIGN);
            }
        }
        Ok(match before {
            Before::Nothing => true,
            Before::Damage => false,
            Before::Record { checksum } => {
                self.last_checksum_in(place.segment)?.is_some_and(|last| last != checksum)
            }
        })
    }

    /// That of the record which ends segment `number`, by the word of what follows it.
    fn last_checksum_in(&self, number: u64) -> Result<Option<u32>> {
        let next = Place { segment: number + 1, offset: 0 };
        if self.last.end <= next {
            return Ok(Some(self.last.checksum));
        }
        let Some(name) = self.segments.name(next.segment) else { return Ok(None) };
        Ok(self.header(&self.files.open(name, Mode::Read)?, next)?.map(|header| header.previous))
    }

    fn header(&self, file: &Handle, place: Place) -> Result<Option<Header>> {
        Ok(Header::decode(&file.read(place.offset, Header::SIZE)?, self.salt, place))
    }
}
