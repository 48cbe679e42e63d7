//! Packs a data block that will stay for long: its numbers as differences, and the rest with zstd.
//!
//! ```text
//! packed = count:varint prefix_length:varint heads_length:varint head* zstd(tail*)
//! head   = (step * 4 + is_own_version * 2 + has_same_stem):varint
//!          (shared:varint suffix_length:varint digit_count:u8)?  version_step:varint?  value_length:varint
//! tail   = suffix? value
//! ```
//!
//! A key is a *stem* and then a number of up to 18 digits. A conversation's keys have one stem, and
//! an appended key's number is its version. To a general compressor, an entry's digits, version and
//! place in its block are all noise, and take as much as the text of a short message does.

use parking_lot::Mutex;
use zstd::bulk::{Compressor, Decompressor};

use super::block::{Block, shared_prefix};
use crate::format::entry::{put_bytes, put_varint, take_bytes, take_varint};

/// A larger block is one large value, which gains nothing from columns.
pub(super) const LARGEST: usize = 64 << 10;

/// A difference of two such numbers leaves room for the flags.
const DIGITS: usize = 18;
const SAME_STEM: u64 = 1;
const OWN_VERSION: u64 = 2;

/// Higher levels save 2% of chat, and take a fifth longer to read:
/// journal/storage/packed-blocks.md.
const LEVEL: i32 = 1;

/// Each takes 100 kB, which is too much for every thread that ever reads to keep one.
static UNPACKERS: Mutex<Vec<Unpacker>> = Mutex::new(Vec::new());
const IDLE_UNPACKERS: usize = 16;

/// What packs the blocks of one table.
pub(super) struct Packer {
    zstd: Compressor<'static>,
    heads: Vec<u8>,
    tails: Vec<u8>,
}

#[derive(Default)]
struct Unpacker {
    zstd: Decompressor<'static>,
    tails: Vec<u8>,
}

/// The entry that the next is told from.
#[derive(Default)]
struct Last {
    key: Vec<u8>,
    stem: usize,
    number: u64,
    /// With its mark of a delete.
    version: u64,
}

fn step(from: u64, to: u64) -> u64 {
    let difference = to.wrapping_sub(from) as i64;
    (difference << 1 ^ difference >> 63) as u64
}

fn after(from: u64, step: u64) -> u64 {
    from.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg())
}

impl Packer {
    pub fn new() -> Self {
        let zstd = Compressor::new(LEVEL).expect("the level is valid");
        Self { zstd, heads: Vec::new(), tails: Vec::new() }
    }

    /// Appends the packed form of a data `block` that was just built.
    pub fn pack(&mut self, block: &Block, out: &mut Vec<u8>) {
        let Self { zstd, heads, tails } = self;
        heads.clear();
        tails.clear();
        let (mut last, mut key) = (Last::default(), block.prefix().to_vec());
        for at in 0..block.len() {
            let (suffix, mut value) = block.entry(at);
            let version = take_varint(&mut value).expect("a record starts with its version");
            key.truncate(block.prefix().len());
            key.extend_from_slice(suffix);
            let count = key.iter().rev().take(DIGITS).take_while(|it| it.is_ascii_digit()).count();
            let (stem, digits) = key.split_at(key.len() - count);
            let start = if digits.is_empty() { last.number } else { 0 };
            let number = digits.iter().fold(start, |sum, digit| 10 * sum + u64::from(digit - b'0'));

            let is_same = key.len() == last.key.len() && *stem == last.key[..last.stem];
            let is_own = version == 2 * number;
            let step_of_key =
                if is_same { number - last.number } else { step(last.number, number) };
            let flags = u64::from(is_own) * OWN_VERSION + u64::from(is_same) * SAME_STEM;
            put_varint(heads, step_of_key << 2 | flags);
            if !is_same {
                let shared = shared_prefix(stem, &last.key);
                put_varint(heads, shared as u64);
                put_varint(heads, (stem.len() - shared) as u64);
                heads.push(count as u8);
                tails.extend_from_slice(&stem[shared..]);
            }
            if !is_own {
                put_varint(heads, step(last.version, version));
            }
            put_varint(heads, value.len() as u64);
            tails.extend_from_slice(value);
            (last.stem, last.number, last.version) = (stem.len(), number, version);
            key.clone_into(&mut last.key);
        }
        put_varint(out, block.len() as u64);
        put_varint(out, block.prefix().len() as u64);
        put_bytes(out, heads);
        let start = out.len();
        out.resize(start + zstd::zstd_safe::compress_bound(tails.len()), 0);
        let len = zstd.compress_to_buffer(tails, &mut out[start..]);
        out.truncate(start + len.expect("there is room for any input"));
    }
}

/// The block of `len` bytes that was `packed`, unless that is malformed.
pub(super) fn unpack(packed: &[u8], len: usize) -> Option<Vec<u8>> {
    let spare = UNPACKERS.lock().pop();
    let mut unpacker = spare.unwrap_or_default();
    let block = (len <= LARGEST).then(|| unpacker.unpack(packed, len)).flatten();
    let mut idle = UNPACKERS.lock();
    if idle.len() < IDLE_UNPACKERS {
        idle.push(unpacker);
    }
    block
}

fn take_len(input: &mut &[u8]) -> Option<usize> {
    Some(take_varint(input).filter(|&len| len <= LARGEST as u64)? as usize)
}

impl Unpacker {
    fn unpack(&mut self, mut packed: &[u8], len: usize) -> Option<Vec<u8>> {
        let (count, prefix) = (take_len(&mut packed)?, take_len(&mut packed)?);
        let mut heads = take_bytes(&mut packed)?;
        self.tails.clear();
        self.tails.reserve(len);
        self.zstd.decompress_to_buffer(packed, &mut self.tails).ok()?;

        let (mut tails, mut last) = (&self.tails[..], Last::default());
        let (mut block, mut starts) = (Vec::with_capacity(len), Vec::with_capacity(2 * count));
        for at in 0..count {
            last.advance(&mut heads, &mut tails)?;
            let (shared, suffix) = last.key.split_at_checked(prefix)?;
            if at == 0 {
                block.extend_from_slice(shared);
            }
            starts.extend_from_slice(&u16::try_from(block.len()).ok()?.to_le_bytes());
            put_bytes(&mut block, suffix);
            put_varint(&mut block, last.version);
            block.extend_from_slice(tails.split_off(..take_len(&mut heads)?)?);
        }
        block.extend_from_slice(&starts);
        block.extend_from_slice(&u16::try_from(count).ok()?.to_le_bytes());
        (block.len() == len).then_some(block)
    }
}

impl Last {
    /// Takes the next key and version.
    fn advance(&mut self, heads: &mut &[u8], tails: &mut &[u8]) -> Option<()> {
        let head = take_varint(heads)?;
        // The key's digits are those of this number.
        let mut shown = self.number;
        if head & SAME_STEM == 0 {
            self.key.truncate(take_len(heads)?);
            self.key.extend_from_slice(tails.split_off(..take_len(heads)?)?);
            self.stem = self.key.len();
            self.key.resize(self.stem + usize::from(*heads.split_off_first()?), b'0');
            (self.number, shown) = (after(self.number, head >> 2), 0);
        } else {
            self.number = self.number.wrapping_add(head >> 2);
        }
        let mut number = self.number;
        for digit in self.key[self.stem..].iter_mut().rev() {
            if number == shown {
                break;
            }
            *digit = b'0' + (number % 10) as u8;
            (number, shown) = (number / 10, shown / 10);
        }
        self.version = match head & OWN_VERSION {
            0 => after(self.version, take_varint(heads)?),
            _ => self.number.wrapping_mul(2),
        };
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::super::Record;
    use super::super::block::Builder;
    use super::*;

    fn block_of(entries: &BTreeMap<Vec<u8>, (u64, Option<Vec<u8>>)>) -> Block {
        let (mut builder, mut bytes) = (Builder::default(), Vec::new());
        for (key, (seq, value)) in entries {
            builder.add(key, |out| Record { seq: *seq, value: value.as_deref() }.encode(out));
        }
        builder.finish(&mut bytes);
        Block::parse(bytes.into()).unwrap()
    }

    fn packed(block: &Block) -> Vec<u8> {
        let mut packed = Vec::new();
        Packer::new().pack(block, &mut packed);
        packed
    }

    #[test]
    fn any_block_comes_back_whole_and_no_damage_panics() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let prefix = ["", "c/1", "c/81/m/000"][rng.usize(..3)];
            let entries = BTreeMap::from_iter((0..rng.usize(1..40)).map(|_| {
                let (number, width) = (rng.u64(..) >> rng.u32(1..64), rng.usize(..24));
                let stem = ["", "/", "9", "a/", "\0"][rng.usize(..5)];
                let key = match rng.u8(..8) {
                    0 => stem.repeat(width),
                    _ => format!("{stem}{number:0width$}"),
                };
                let seq = if rng.bool() { number } else { rng.u64(..) >> rng.u32(1..64) };
                let value = (rng.u8(..8) > 0).then(|| vec![rng.u8(..); rng.usize(..200)]);
                ([prefix, &key].concat().into(), (seq, value))
            }));
            let block = block_of(&entries);
            let (mut packed, len) = (packed(&block), block.bytes().len());
            assert_eq!(unpack(&packed, len).as_deref(), Some(&block.bytes()[..]));
            let at = rng.usize(..packed.len());
            packed[at] = rng.u8(..);
            assert!(unpack(&packed, len).is_none_or(|it| it.len() == len));
            assert_eq!(unpack(&packed[..at], len), None);
        }
    }

    #[test]
    fn an_appended_key_and_its_version_take_six_bytes() {
        let (mut rng, mut seq) = (fastrand::Rng::with_seed(1), 5_000_000_000);
        let entries = BTreeMap::from_iter((0..400).map(|at| {
            seq += rng.u64(1..20_000_000);
            (format!("c/{}/m/{seq:020}", at / 20).into(), (seq, Some(Vec::new())))
        }));
        assert!(packed(&block_of(&entries)).len() < 6 * entries.len());
    }
}
