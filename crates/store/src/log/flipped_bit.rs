//! Tells a record with one flipped bit from a torn one, and flips the bit back.
//!
//! A record that is made whole again is safe to keep even if it was not saved.

use bytes::Bytes;

use super::batch_of;
use super::changes_of;
use crate::disk::Files;
use crate::format::record::{ALIGN, Header, Place, Record};
use crate::format::{Extent, checksum, entry};
use crate::{Error, Result};

/// CRC-32C's, with its lowest power in the highest bit.
const POLYNOMIAL: u32 = 0x82f6_3b78;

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
/// For a flip past the first block of that rest, it must also agree with the shards' entries.
pub(super) fn record(
    files: &Files,
    header: Header,
    extent: Extent,
    mut body: Vec<u8>,
    shards: u32,
) -> Result<Option<(Record, Bytes)>> {
    let difference = checksum(&body) ^ header.body_checksum;
    let mut flipped_byte = 0;
    if difference != 0 {
        let Some(bit) = bit_of(difference, body.len()) else { return Ok(None) };
        flip(&mut body, bit);
        flipped_byte = bit / 8;
    }
    let body = Bytes::from(body);
    let Some((record, copies)) = Record::decode(header, extent, &body, shards) else {
        return Ok(None);
    };
    let mut rest = &copies[..];
    let are_sound = record.parts.iter().filter(|part| part.carried).all(|part| {
        let entries = rest.split_off(..part.len as usize).expect("decode checked the lengths");
        entry::check(entries, part.shard, record.summary.base_seq()).is_ok()
    });
    let is_far = (ALIGN as usize..body.len() - copies.len()).contains(&flipped_byte);
    let is_whole = are_sound && (!is_far || agrees_with_entries(files, &record, &copies)?);
    Ok(is_whole.then_some((record, copies)))
}

/// Whether the record's lists are in order, and name just the operations that its parts hold. A blank
/// sector is no mark of a tear by itself, since there is a zero for each operation on shard 0.
fn agrees_with_entries(files: &Files, record: &Record, copies: &[u8]) -> Result<bool> {
    let mut clients = record.summary.clients.iter();
    let is_in_order = record.parts.is_sorted_by(|a, b| a.shard < b.shard)
        && clients.all(|client| client.commits.is_sorted_by(|a, b| a.place < b.place));
    if !is_in_order {
        return Ok(false);
    }
    match batch_of(files, record, copies) {
        Ok(batch) => Ok(changes_of(&batch).is_some()),
        Err(error @ Error::Damaged { .. }) if !error.is_unreadable() => Ok(false),
        Err(error) => Err(error),
    }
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
