//! Bounds the last key under a prefix, without a block being read.
//!
//! No index can say that an old run has no later message of one conversation. But where ids rise
//! with time, as [`Op::Append`](crate::Op::Append)'s do, it has no later message of any. So a
//! partition notes the highest bytes that follow each [shape](super::forms) of prefix.
//!
//! A shape depends only on the prefix's bytes, so a ceiling holds whatever the keys mean. Keys that
//! follow no such plan only get ceilings that are too high to help.

use super::Edge;
use super::forms::{Forms, ID_BYTES, Prefix, SHAPES, Shape};
use crate::format::entry::{put_bytes, take_bytes};

/// The ceilings of the partition that is being written.
pub(super) struct Ceilings {
    forms: Forms,
    noted: Vec<Ceiling>,
}

struct Ceiling {
    shape: Shape,
    suffix: Vec<u8>,
    /// Whether the partition goes on beyond a prefix of this shape. If not, its bound says as much.
    is_useful: bool,
}

impl Ceilings {
    /// The shapes of the `forms` are sure of a place.
    pub fn new(forms: Forms) -> Self {
        let noted = forms.shapes().map(|shape| Ceiling { shape, suffix: vec![], is_useful: false });
        Self { forms, noted: noted.collect() }
    }

    /// Takes in those of `key`'s `prefixes` that the partition's next key will not raise too. The two
    /// have `shared` bytes in common.
    pub fn add(&mut self, key: &[u8], prefixes: &[Prefix], shared: Option<usize>) {
        for &Prefix { len, shape } in prefixes.iter().filter(|it| Some(it.len) > shared) {
            let suffix = &key[len..key.len().min(len + ID_BYTES)];
            let is_useful = shared.is_some();
            if let Some(noted) = self.noted.iter_mut().find(|noted| noted.shape == shape) {
                noted.is_useful |= is_useful;
                if *noted.suffix < *suffix {
                    suffix.clone_into(&mut noted.suffix);
                }
            } else if self.noted.len() < SHAPES {
                self.noted.push(Ceiling { shape, suffix: suffix.to_vec(), is_useful });
            }
        }
    }

    /// Appends them to `out`, and starts anew.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        let Self { noted, .. } = std::mem::replace(self, Self::new(self.forms));
        for Ceiling { shape, suffix, .. } in noted.into_iter().filter(|noted| noted.is_useful) {
            out.extend_from_slice(&shape);
            put_bytes(out, &suffix);
        }
    }
}

/// An edge above every key that starts with `prefix`, in the partition that has these `ceilings`.
pub(super) fn ceiling(mut ceilings: &[u8], forms: Forms, prefix: &[u8]) -> Option<Edge> {
    let Prefix { len, shape } = forms.owner(prefix)?;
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

    use super::super::forms::tests::{any_forms, any_key};
    use super::super::shared_prefix;
    use super::*;

    fn encode(keys: &[Vec<u8>], forms: Forms) -> Vec<u8> {
        let (mut ceilings, mut out) = (Ceilings::new(forms), Vec::new());
        for (at, key) in keys.iter().enumerate() {
            let mut prefixes = Vec::new();
            forms.split(key, 0, &mut prefixes);
            ceilings.add(key, &prefixes, keys.get(at + 1).map(|next| shared_prefix(key, next)));
        }
        ceilings.finish(&mut out);
        out
    }

    #[test]
    fn other_kinds_of_key_and_widths_of_id_leave_a_ceiling_low() {
        let keys = ["c/7/m/0012", "c/7/m/0031", "c/7/name", "c/81/m/0020", "c/81/read/zed"];
        let ceilings = encode(&keys.map(Vec::from), Forms::default());
        assert_eq!(
            ceiling(&ceilings, Forms::default(), b"c/81/m/"),
            Some(Edge::before(b"c/81/m/0032"))
        );
    }

    proptest! {
        #[test]
        fn no_key_is_above_its_prefixs_ceiling(
            keys in prop::collection::btree_set(any_key(), 0..60),
            forms in any_forms(),
        ) {
            let keys = Vec::from_iter(keys);
            let ceilings = encode(&keys, forms);
            for key in &keys {
                for edge in (0..=key.len()).filter_map(|len| ceiling(&ceilings, forms, &key[..len])) {
                    prop_assert!(edge.is_above(key));
                }
            }
        }
    }
}
