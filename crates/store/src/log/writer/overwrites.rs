//! Tells whether a program that wrote to a segment has put a copy's blocks in place of records.
//!
//! A record that is saved after that would lie behind a hole. A copy leaves sectors that are
//! unwritten, or records of another chain. A flipped bit or a garbled sector is damage instead,
//! which has its own repairs, and so is a read that fails.

use super::Writer;
use crate::Result;
use crate::disk::{Handle, Mode};
use crate::format::Name;
use crate::format::record::{ALIGN, Header, Place};
use crate::format::sectors::has_unwritten;

/// What lies just before a place in a segment.
#[derive(Clone, Copy)]
enum Before {
    Nothing,
    Damage,
    Record { checksum: u32 },
}

impl Writer {
    /// Fails, and counts as a disturbance, if records in `segment` have been written over.
    pub fn check_not_overwritten(&self, segment: Name) -> Result<()> {
        let start = Place { segment: segment.segment_number(), offset: 0 };
        let has_records =
            start < self.last.end && self.segments.name(start.segment) == Some(segment);
        if has_records && self.is_chain_broken(segment, start).unwrap_or(false) {
            return Err(self.files.disturbed(segment, "overwritten"));
        }
        Ok(())
    }

    fn is_chain_broken(&self, segment: Name, mut place: Place) -> Result<bool> {
        let file = self.files.open(segment, Mode::Read)?;
        let (size, mut before) = (file.size()?, Before::Nothing);
        if size < segment.segment_size() {
            // That is found by its length.
            return Ok(false);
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
