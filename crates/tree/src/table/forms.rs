//! Says where a key's id starts, so that [bands](super::bands) and [ceilings](super::ceilings) can
//! follow ids that rise with time.
//!
//! By default an id is what follows the last separator, if that starts with a digit. Binary keys and
//! keys without separators need a *form* to say where theirs start. A flush [learns](learn) those
//! from its log, and each table notes the ones that it was written with. A form only picks a prefix
//! by that prefix's own bytes, so a poor one costs reads and never gives a wrong answer.

mod learn;

use serde::{Deserialize, Serialize};

pub use learn::{SAMPLE_KEYS, learn};

/// The most shapes that a partition or a table notes. It says nothing of later ones.
pub(super) const SHAPES: usize = 8;

/// How much of an id is kept: an appended `seq`, and a little more.
pub(super) const ID_BYTES: usize = 24;

/// Names a kind of prefix. `c/7/m/` and `c/81/m/` have one shape, and `c/7/name/` has another.
pub(super) type Shape = [u8; 2];

/// An id, cut or filled with zeros to one length. That never reverses the order of two ids.
pub(super) type Digits = [u8; ID_BYTES];

/// The start of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Prefix {
    pub len: usize,
    pub shape: Shape,
}

/// A key's id, and what comes before it.
#[derive(Clone, Copy)]
pub(super) struct Id {
    pub prefix: Prefix,
    pub digits: Digits,
}

/// A kind of prefix that ends a fixed number of bytes after the key's start, or after a separator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Form {
    /// The shape of what comes before those bytes, if anything does.
    after: Option<Shape>,
    len: u8,
    /// The first and the last of those bytes, where they tell kinds of key apart.
    first: Option<u8>,
    last: Option<u8>,
}

/// A table's forms. The first that fits a key decides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forms([Option<Form>; 3]);

fn is_separator(byte: &u8) -> bool {
    !byte.is_ascii_alphanumeric()
}

/// One step of FNV-1a.
fn mix(hash: u32, &byte: &u8) -> u32 {
    (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193)
}

/// Each prefix of `key` that ends with a separator. A word of letters counts toward the shape, and
/// any other word is taken for an id.
fn separated(key: &[u8]) -> impl Iterator<Item = Prefix> {
    let pieces = key.split_inclusive(is_separator).take(SHAPES);
    pieces.scan((0, 1), move |(len, hash), piece| {
        let (separator, word) = piece.split_last().filter(|(last, _)| is_separator(last))?;
        let label = if word.iter().all(u8::is_ascii_alphabetic) { word } else { &[] };
        (*len, *hash) = (*len + piece.len(), label.iter().chain([separator]).fold(*hash, mix));
        Some(Prefix { len: *len, shape: (*hash as u16).to_le_bytes() })
    })
}

pub(super) fn digits(id: &[u8]) -> Digits {
    let (mut digits, len) = (Digits::default(), id.len().min(ID_BYTES));
    digits[..len].copy_from_slice(&id[..len]);
    digits
}

impl Form {
    fn shape(self) -> Shape {
        let Self { after, len, first, last } = self;
        let [first, last] = [first, last].map(|it| it.map_or([0, 0], |byte| [1, byte]));
        let fields = [after.unwrap_or_default(), first, last, [len, 0]];
        (fields.as_flattened().iter().fold(2, mix) as u16).to_le_bytes()
    }

    fn prefix(self, key: &[u8]) -> Option<Prefix> {
        let start = match self.after {
            Some(shape) => separated(key).find(|prefix| prefix.shape == shape)?.len,
            None => 0,
        };
        let len = start + usize::from(self.len);
        let own = key.get(start..len)?;
        let fits =
            |wanted: Option<u8>, found: Option<&u8>| wanted.is_none_or(|it| Some(&it) == found);
        (fits(self.first, own.first()) && fits(self.last, own.last()))
            .then(|| Prefix { len, shape: self.shape() })
    }
}

impl Forms {
    /// The shapes that they give.
    pub(super) fn shapes(&self) -> impl Iterator<Item = Shape> {
        self.0.iter().flatten().map(|form| form.shape())
    }

    fn fitting(&self, key: &[u8]) -> impl Iterator<Item = Prefix> {
        self.0.iter().flatten().filter_map(|form| form.prefix(key))
    }

    /// The prefix of `key` that an id would follow.
    pub(super) fn owner(&self, key: &[u8]) -> Option<Prefix> {
        self.fitting(key).next().or_else(|| separated(key).last())
    }

    pub(super) fn id(&self, key: &[u8]) -> Option<Id> {
        let prefix = self.before_id(key, || separated(key).last())?;
        Some(Id { prefix, digits: digits(&key[prefix.len..]) })
    }

    /// Sets `prefixes` to the [`owner`](Self::owner) of each start of `key`, and gives the one that
    /// its id follows. They were those of a key that `shared` so many bytes with it, or else empty.
    pub(super) fn split(
        &self,
        key: &[u8],
        shared: usize,
        prefixes: &mut Vec<Prefix>,
    ) -> Option<Prefix> {
        let is_last = |it: &Prefix| it.len <= shared && !key[it.len..].iter().any(is_separator);
        if *self != Self::default() || !prefixes.last().is_some_and(is_last) {
            prefixes.clear();
            prefixes.extend(self.fitting(key));
            let unformed = prefixes.iter().map(|prefix| prefix.len).min().unwrap_or(key.len());
            prefixes.extend(separated(&key[..unformed]));
        }
        self.before_id(key, || prefixes.last().copied())
    }

    fn before_id(&self, key: &[u8], last_separated: impl Fn() -> Option<Prefix>) -> Option<Prefix> {
        let is_number = |prefix: &Prefix| key.get(prefix.len).is_some_and(u8::is_ascii_digit);
        self.fitting(key).next().or_else(|| last_separated().filter(is_number))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Forms that fit many of the keys of [`any_key`].
    pub fn any_forms() -> impl Strategy<Value = Forms> {
        let byte = || prop::option::of(prop::sample::select(BYTES));
        let form = (any_key(), any::<bool>(), 0..6u8, byte(), byte()).prop_map(
            |(key, is_anchored, len, first, last)| {
                let after = separated(&key).next().filter(|_| is_anchored).map(|it| it.shape);
                Form { after, len, first, last }
            },
        );
        prop::array::uniform3(prop::option::of(form)).prop_map(Forms)
    }

    const BYTES: &[u8] = b"\0//0011ab\xff";

    pub fn any_key() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop::sample::select(BYTES), 0..40)
    }
}
