//! Tells a record with one flipped bit from a torn one, and flips the bit back.
//!
//! Nothing vouches for a crashed store's last records, so damage there would pass for a tear, and
//! drop a saved commit. A record that is made whole again is safe to keep even if it was not saved.

use bytes::Bytes;

use crate::format::record::{ALIGN, Header, Place, Record};
use crate::format::{Extent, checksum, entry};

/// CRC-32C's, with its lowest power in the highest bit.
const POLYNOMIAL: u32 = 0x82f6_3b78;

/// What a disk writes whole.
const SECTOR: usize = 512;

/// The header that `bytes` are, or are one bit away from.
pub(super) fn header(mut bytes: [u8; Header::SIZE], salt: u64, place: Place) -> Option<Header> {
    Header::decode(&bytes, salt, place).or_else(|| {
        (0..8 * Header::SIZE).find_map(|bit| {
            flip(&mut bytes, bit);
            let header = Header::decode(&bytes, salt, place);
            flip(&mut bytes, bit);
            header
        })
    })
}

/// The record that `body` is, or is one bit away from, with its carried copies.
///
/// By chance, one flip in 2^32 gives a torn body the right checksum, and a long body has millions of
/// bits. So it must also bear no mark of a tear: its copies pass their own checks, and the rest parses.
/// For a flip past the first block of that rest, it also names its shards in order and has no blank sector.
pub(super) fn record(
    header: Header,
    extent: Extent,
    mut body: Vec<u8>,
    shards: u32,
) -> Option<(Record, Bytes)> {
    let difference = checksum(&body) ^ header.body_checksum;
    let bit = if difference == 0 { 0 } else { bit_of(difference, body.len())? };
    if difference != 0 {
        flip(&mut body, bit);
    }
    let body = Bytes::from(body);
    let (record, copies) = Record::decode(header, extent, &body, shards)?;
    let later_sectors =
        body[..body.len() - copies.len()].get(SECTOR - Header::SIZE..).unwrap_or_default();
    let looks_torn = later_sectors.as_chunks().0.contains(&[0; SECTOR])
        || !record.parts.is_sorted_by(|a, b| a.shard < b.shard);
    let is_far = (ALIGN as usize..body.len() - copies.len()).contains(&(bit / 8));
    let mut rest = &copies[..];
    let are_sound = record.parts.iter().filter(|part| part.carried).all(|part| {
        let entries = rest.split_off(..part.len as usize).expect("decode checked the lengths");
        entry::check(entries, part.shard, record.summary.base_seq()).is_ok()
    });
    (are_sound && !(is_far && looks_torn)).then_some((record, copies))
}

/// The bit of `len` bytes whose flip changes their checksum by `difference`. A CRC is linear, so
/// that depends only on how far the bit is from the end.
fn bit_of(difference: u32, len: usize) -> Option<usize> {
    let mut effect = 1;
    (0..8 * len).rev().find(|_| {
        effect = (effect >> 1) ^ ((effect & 1) * POLYNOMIAL);
        effect == difference
    })
}

fn flip(bytes: &mut [u8], bit: usize) {
    bytes[bit / 8] ^= 1 << (bit % 8);
}
