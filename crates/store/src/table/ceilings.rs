//! Bounds the last key under a prefix, without a block being read.
//!
//! No index can say that an old run has no later message of one conversation. But where ids rise
//! with time, as [`Op::Append`](crate::Op::Append)'s do, it has no later message of any. So a
//! partition notes the highest bytes that follow each *shape* of prefix. `c/7/m/` and `c/81/m/` have
//! one shape, and `c/7/name/` has another.
//!
//! A shape depends only on the prefix's bytes, so a ceiling holds whatever the keys mean. Keys that
//! follow no such plan only get ceilings that are too high to help.

use super::Edge;
use crate::format::entry::{put_bytes, take_bytes};

/// The most shapes that a partition or a table notes. It says nothing of later ones.
pub(super) const SHAPES: usize = 8;

/// How much of a suffix is kept: an appended `seq`, and a little more.
pub(super) const SUFFIX_BYTES: usize = 24;

pub(super) type Shape = [u8; 2];

/// The ceilings of the partition that is being written.
#[derive(Default)]
pub(super) struct Ceilings(Vec<Ceiling>);

struct Ceiling {
    shape: Shape,
    suffix: Vec<u8>,
    /// Whether the partition goes on beyond a prefix of this shape. If not, its bound says as much.
    is_useful: bool,
}

fn is_separator(byte: &u8) -> bool {
    !byte.is_ascii_alphanumeric()
}

/// The length and shape of each prefix of `key` that ends with a separator. A word of letters counts
/// toward the shape, and any other word is taken for an id.
pub(super) fn shapes(key: &[u8]) -> impl Iterator<Item = (usize, Shape)> {
    let mix = |hash: u32, &byte: &u8| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
    let pieces = key.split_inclusive(is_separator).take(SHAPES);
    pieces.scan((0, 1), move |(len, hash), piece| {
        let (separator, word) = piece.split_last().filter(|(last, _)| is_separator(last))?;
        let label = if word.iter().all(u8::is_ascii_alphabetic) { word } else { &[] };
        (*len, *hash) = (*len + piece.len(), label.iter().chain([separator]).fold(*hash, mix));
        Some((*len, (*hash as u16).to_le_bytes()))
    })
}

impl Ceilings {
    /// Takes in `key`. That is no work if the partition's `next` key will raise the same ceilings.
    pub fn add(&mut self, key: &[u8], next: Option<&[u8]>) {
        let Some(last) = key.iter().rposition(is_separator) else { return };
        if next.is_some_and(|next| next.starts_with(&key[..=last])) {
            return;
        }
        for (len, shape) in shapes(key) {
            let suffix = &key[len..key.len().min(len + SUFFIX_BYTES)];
            let is_useful = next.is_some_and(|next| !next.starts_with(&key[..len]));
            if let Some(noted) = self.0.iter_mut().find(|noted| noted.shape == shape) {
                noted.is_useful |= is_useful;
                if *noted.suffix < *suffix {
                    suffix.clone_into(&mut noted.suffix);
                }
            } else if self.0.len() < SHAPES {
                self.0.push(Ceiling { shape, suffix: suffix.to_vec(), is_useful });
            }
        }
    }

    /// Appends them to `out`, and starts anew.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        for Ceiling { shape, suffix, .. } in self.0.drain(..).filter(|noted| noted.is_useful) {
            out.extend_from_slice(&shape);
            put_bytes(out, &suffix);
        }
    }
}

/// An edge above every key that starts with `prefix`, in the partition that has these `ceilings`.
pub(super) fn ceiling(mut ceilings: &[u8], prefix: &[u8]) -> Option<Edge> {
    let (len, shape) = shapes(prefix).last()?;
    loop {
        let (noted, suffix) =
            (ceilings.split_off(..size_of::<Shape>())?, take_bytes(&mut ceilings)?);
        if noted == shape {
            return Some(Edge::after_prefix([&prefix[..len], suffix].concat()));
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn encode(keys: &[Vec<u8>]) -> Vec<u8> {
        let (mut ceilings, mut out) = (Ceilings::default(), Vec::new());
        for (at, key) in keys.iter().enumerate() {
            ceilings.add(key, keys.get(at + 1).map(Vec::as_slice));
        }
        ceilings.finish(&mut out);
        out
    }

    #[test]
    fn other_kinds_of_key_and_widths_of_id_leave_a_ceiling_low() {
        let keys = ["c/7/m/0012", "c/7/m/0031", "c/7/name", "c/81/m/0020", "c/81/read/zed"];
        let ceilings = encode(&keys.map(Vec::from));
        assert_eq!(ceiling(&ceilings, b"c/81/m/"), Some(Edge::before(b"c/81/m/0032")));
    }

    proptest! {
        #[test]
        fn no_key_is_above_its_prefixs_ceiling(
            keys in prop::collection::btree_set(
                prop::collection::vec(prop::sample::select(&b"\0//0011ab\xff"[..]), 0..40),
                0..60,
            ),
        ) {
            let keys = Vec::from_iter(keys);
            let ceilings = encode(&keys);
            for key in &keys {
                for edge in (0..=key.len()).filter_map(|len| ceiling(&ceilings, &key[..len])) {
                    prop_assert!(edge.is_above(key));
                }
            }
        }
    }
}
