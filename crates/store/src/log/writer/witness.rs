//! Notices a copy that is written over the commit log in place, which changes no name and no length.
//!
//! A record that is saved after that would lie behind a hole. So each append first reads back one
//! sector of the last saved record. A later record would not do: a failed sync may have lost it.

use std::collections::VecDeque;

use crate::Result;
use crate::disk::{Files, Handle, Mode};
use crate::format::record::{Place, Position};
use crate::format::sectors::{SECTOR, has_unwritten, stamped_for};
use crate::log::Segments;

type Sector = [u8; SECTOR];

/// One sector of each record from the last saved one on, with the record's index.
pub(super) struct Witnesses(VecDeque<(u64, Place, Sector)>);

impl Witnesses {
    /// Starts from the end of the `last` record, if that can be read.
    pub fn new(files: &Files, segments: &Segments, last: &Position) -> Self {
        let witness = last.end.offset.checked_sub(SECTOR as u64).and_then(|offset| {
            let place = Place { offset, ..last.end };
            Some((last.index, place, read(&open(files, segments, place)?, place)?))
        });
        Self(witness.into_iter().collect())
    }

    pub fn add(&mut self, index: u64, place: Place, record: &[u8]) {
        self.0.push_back((index, place, record.as_chunks().0[0]));
    }

    pub fn forget_after(&mut self, last_index: u64) {
        self.0.retain(|&(index, ..)| index <= last_index);
    }

    /// Fails, and counts as a disturbance, if the record at `saved_index` has been written over.
    pub fn check(
        &mut self,
        files: &Files,
        segments: &Segments,
        in_use: &Handle,
        saved_index: u64,
    ) -> Result<()> {
        let saved = self.0.partition_point(|&(index, ..)| index <= saved_index);
        let Some(earlier) = saved.checked_sub(1) else { return Ok(()) };
        self.0.drain(..earlier);
        let (_, place, ref written) = self.0[0];
        let is_in_use = in_use.name().segment_number() == place.segment;
        let other = if is_in_use { None } else { open(files, segments, place) };
        match other.as_ref().or(is_in_use.then_some(in_use)) {
            Some(file) if read(file, place).is_some_and(|it| is_replaced(written, &it, place)) => {
                Err(files.disturbed(file.name(), "overwritten"))
            }
            _ => Ok(()),
        }
    }
}

/// A flipped bit or a garbled sector is damage, which has its own repairs. A copy of a commit log
/// leaves a sector that is blank or stamped.
fn is_replaced(written: &Sector, found: &Sector, place: Place) -> bool {
    let flipped = written.iter().zip(found).map(|(ours, theirs)| (ours ^ theirs).count_ones());
    written != found
        && flipped.sum::<u32>() > 1
        && (has_unwritten(found, place) || stamped_for(found, place.offset).is_some())
}

/// A segment that has expired or cannot be read says nothing.
fn open(files: &Files, segments: &Segments, place: Place) -> Option<Handle> {
    files.open(segments.name(place.segment)?, Mode::Read).ok()
}

fn read(segment: &Handle, place: Place) -> Option<Sector> {
    let mut sector = [0; SECTOR];
    (segment.read_some(&mut sector, place.offset).ok()? == SECTOR).then_some(sector)
}
