//! How a record lies in sectors, so that a torn one can be told from a garbled one.
//!
//! ```text
//! sector = 504 bytes of the record  stamp
//! stamp  = segment:u32  (checksum of those four bytes XOR the sector's number in its file):u32
//! ```
//!
//! A sector reaches the disk whole or not at all, and a short write leaves its end as it was. So a
//! torn record has a sector that still ends as it did before: blank, or with the stamp of the file's
//! earlier number. Voiding is durable before a place is written again, so it is never this number's.
//!
//! Only the record's own checksums say whether it is whole. Stamps are looked at once it is not.

use super::record::Place;
use super::{Extent, checksum};
use crate::Result;
use crate::disk::Files;

/// Under a manifest of this format or later, all free space in the commit log is blank or stamped.
pub const SINCE: u32 = 3;

/// Bytes in a sector.
pub const SECTOR: usize = 512;

/// Bytes of a record in each.
pub const PAYLOAD: usize = SECTOR - size_of::<u64>();

/// In the offset of an [`Extent`]: both it and the length leave the stamps out.
const UNSTAMPED: u64 = 1 << 63;

/// Spreads `record` over `len` bytes of sectors, stamped for `place`. Each byte moves once.
pub fn stamp(record: &mut Vec<u8>, len: usize, place: Place) {
    let (used, base) = (record.len(), base_stamp(place.segment as u32));
    assert!(used <= len / SECTOR * PAYLOAD, "the record fits");
    record.resize(len, 0);
    for sector in (0..len / SECTOR).rev() {
        let (from, to) = (sector * PAYLOAD, sector * SECTOR);
        if from < used {
            record.copy_within(from..used.min(from + PAYLOAD), to);
        }
        let stamp = base ^ sector_mask(place.offset + to as u64);
        record[to + PAYLOAD..to + SECTOR].copy_from_slice(&stamp.to_le_bytes());
    }
}

/// The number of the segment that `sector` was stamped for, if it was at this `offset`.
pub fn stamped_for(sector: &[u8; SECTOR], offset: u64) -> Option<u32> {
    let stamp = end_of(sector) ^ sector_mask(offset);
    (stamp == base_stamp(stamp as u32)).then_some(stamp as u32)
}

/// Whether any of the sectors in `bytes`, which lie at `place`, is yet to be written in that segment.
pub fn has_unwritten(bytes: &[u8], place: Place) -> bool {
    let offsets = (place.offset..).step_by(SECTOR);
    bytes.as_chunks().0.iter().zip(offsets).any(|(sector, offset)| {
        let is_old = |number| number < place.segment as u32;
        end_of(sector) == 0 || stamped_for(sector, offset).is_some_and(is_old)
    })
}

/// The offset that an [`Extent`] has for the first byte of the stamped record at `offset`. The
/// record's other bytes follow without a gap. Such an extent must be read through this module.
pub fn without_stamps(offset: u64) -> u64 {
    UNSTAMPED | (offset / SECTOR as u64 * PAYLOAD as u64)
}

/// Where in its file the byte at an [`Extent`]'s `offset` lies.
pub fn file_offset(offset: u64) -> u64 {
    let in_file = |at: u64| at / PAYLOAD as u64 * SECTOR as u64 + at % PAYLOAD as u64;
    offset.checked_sub(UNSTAMPED).map_or(offset, in_file)
}

/// Reads `extent`, which may be part of a stamped record.
pub fn read(files: &Files, extent: Extent) -> Result<Vec<u8>> {
    read_with(extent, |stored| files.read(stored))
}

/// The same, with `read` to give a plain run of the file's bytes.
pub fn read_with(extent: Extent, read: impl FnOnce(Extent) -> Result<Vec<u8>>) -> Result<Vec<u8>> {
    let offset = file_offset(extent.offset);
    let stored_len = file_offset(extent.offset + extent.len) - offset;
    let mut bytes = read(Extent { offset, len: stored_len, ..extent })?;
    if stored_len > extent.len {
        let first_stamp = PAYLOAD - offset as usize % SECTOR;
        let sectors = (first_stamp + SECTOR - PAYLOAD..bytes.len()).step_by(SECTOR);
        for (from, to) in sectors.zip((first_stamp..).step_by(PAYLOAD)) {
            bytes.copy_within(from..(from + PAYLOAD).min(stored_len as usize), to);
        }
        bytes.truncate(extent.len as usize);
    }
    Ok(bytes)
}

fn base_stamp(segment: u32) -> u64 {
    u64::from(checksum(&segment.to_le_bytes())) << 32 | u64::from(segment)
}

fn sector_mask(offset: u64) -> u64 {
    (offset / SECTOR as u64) << 32
}

fn end_of(sector: &[u8; SECTOR]) -> u64 {
    u64::from_le_bytes(*sector.last_chunk().expect("a sector is longer than a stamp"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::Name;

    #[test]
    fn any_part_of_a_stamped_record_reads_back_and_the_rest_is_blank() {
        let place = Place { segment: 3, offset: 8192 };
        for used in [1, 503, 504, 505, 511, 512, 1008, 1010, 3000, 4032] {
            let mut record = Vec::from_iter((0..used).map(|at| (at % 251 + 1) as u8));
            let mut stored = record.clone();
            stamp(&mut stored, 4096, place);
            assert!(!has_unwritten(&stored, place));
            assert!(has_unwritten(&stored, Place { segment: 4, ..place }));
            record.resize(8 * PAYLOAD, 0);
            let ends = [0, 1, 503, 504, 505, 1008, 2000, 4031, 4032];
            for (start, end) in
                ends.iter().flat_map(|&start| ends.map(|end| (start, end.max(start))))
            {
                let offset = without_stamps(place.offset) + start;
                let found =
                    read_with(Extent { file: Name::Lock, offset, len: end - start }, |it| {
                        Ok(stored[(it.offset - place.offset) as usize..][..it.len as usize]
                            .to_vec())
                    });
                assert_eq!(found.unwrap(), record[start as usize..end as usize]);
            }
        }
    }
}
