//! Finds a key's table from its id, with no filter.
//!
//! A key's *id* is what follows its last separator, if that starts with a digit. Where ids rise with
//! time, each run's ids lie above those of all older runs. So a table notes that *band* for each
//! [shape](super::ceilings) of key. The bands of different runs are disjoint, and a key lies in one.
//!
//! Any other key is a *stray*: a counter, a late edit, an import. Only strays need a filter, and
//! theirs is small enough to stay in memory. Keys that follow no such plan are all strays.
//!
//! That filter also has [marks](Mark) of prefixes, with which a scan passes over a table that has
//! nothing for it: one that is later than its range, or so small that most conversations are not in it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use xorf::{Filter, Xor8};

use super::ceilings::{SHAPES, SUFFIX_BYTES, Shape, shapes};
use super::{Span, TableMeta, key_hash};
use crate::Map;

/// An id, cut or filled with zeros to one length. That never reverses the order of two ids.
type Digits = [u8; SUFFIX_BYTES];

/// A key's id, and the shape of what comes before it.
#[derive(Clone, Copy)]
pub(crate) struct Id {
    shape: Shape,
    digits: Digits,
}

/// A table's bands. It says nothing of a shape that has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bands(Arc<[Band]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Band {
    shape: Shape,
    /// The highest id in older runs when the table was written, if they had any.
    after: Option<Digits>,
    /// The highest id in the table.
    last: Digits,
}

/// Where a key lies among a table's bands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fit {
    /// Above its band, so the table does not have it.
    Above,
    /// In its band, so it is here if anywhere but among the strays of newer runs.
    Within,
    /// The table has it as a stray or not at all.
    Stray,
}

/// What a filter notes of a prefix whose shape has ids in older runs.
#[derive(Clone, Copy)]
enum Mark {
    /// An id within the band follows it. Only a sparse table notes this.
    Id = 1,
    /// Anything else follows it.
    Other = 2,
}

/// The marks of which a filter has at least one, if its partition has any key of some span.
pub(super) struct Marks([u64; 2]);

/// The highest id of each shape in some tables.
#[derive(Default)]
pub(crate) struct HighestIds(Map<Shape, Digits>);

/// The bands of the table that is being written.
pub(super) struct Builder<'a> {
    older: &'a HighestIds,
    is_sparse: bool,
    bands: Vec<Band>,
}

impl Id {
    pub fn of(key: &[u8]) -> Option<Self> {
        Self::after(key, shapes(key).last()?)
    }

    fn after(key: &[u8], (len, shape): (usize, Shape)) -> Option<Self> {
        key.get(len)?.is_ascii_digit().then(|| Self { shape, digits: digits(&key[len..]) })
    }
}

fn digits(id: &[u8]) -> Digits {
    let (mut digits, len) = (Digits::default(), id.len().min(SUFFIX_BYTES));
    digits[..len].copy_from_slice(&id[..len]);
    digits
}

impl Mark {
    fn of(self, prefix: &[u8]) -> u64 {
        key_hash(prefix) ^ self as u64
    }
}

impl Marks {
    pub fn are_in(&self, filter: &Xor8) -> bool {
        self.0.iter().any(|mark| filter.contains(mark))
    }
}

impl Band {
    fn fit(&self, id: &Id) -> Fit {
        match self.after {
            _ if id.digits > self.last => Fit::Above,
            Some(after) if id.digits > after => Fit::Within,
            _ => Fit::Stray,
        }
    }
}

impl Bands {
    pub(super) fn fit(&self, id: Option<&Id>) -> Fit {
        id.and_then(|id| Some(self.of(id.shape)?.fit(id))).unwrap_or(Fit::Stray)
    }

    /// `None` if marks cannot rule `span` out.
    pub(super) fn marks(&self, span: &Span, is_sparse: bool) -> Option<Marks> {
        let shared = span.prefix();
        let (len, shape) = shapes(shared).last()?;
        let (after, prefix) = (self.of(shape)?.after?, &shared[..len]);
        let is_earlier =
            span.end.key()?.strip_prefix(prefix).is_some_and(|end| digits(end) <= after);
        let second = if is_earlier { Mark::Other } else { is_sparse.then_some(Mark::Id)? };
        Some(Marks([Mark::Other, second].map(|mark| mark.of(prefix))))
    }

    fn of(&self, shape: Shape) -> Option<&Band> {
        self.0.iter().find(|band| band.shape == shape)
    }
}

impl HighestIds {
    pub fn of<'t>(tables: impl Iterator<Item = &'t TableMeta>) -> Self {
        let mut highest = Self::default();
        for band in tables.flat_map(|table| table.bands.0.iter()) {
            let last = highest.0.entry(band.shape).or_default();
            *last = band.last.max(*last);
        }
        highest
    }
}

impl<'a> Builder<'a> {
    /// For a table that lies over runs with these ids.
    pub fn new(older: &'a HighestIds, is_sparse: bool) -> Self {
        Self { older, is_sparse, bands: Vec::new() }
    }

    /// Takes in `key`, adds its `marks`, and says where it will lie in the finished bands.
    pub fn add(&mut self, key: &[u8], marks: &mut Vec<u64>) -> Fit {
        let (mut prefixes, mut fit) = (shapes(key).peekable(), Fit::Stray);
        while let Some(prefix @ (len, shape)) = prefixes.next() {
            if prefixes.peek().is_none() {
                fit = Id::after(key, prefix).map_or(Fit::Stray, |id| self.widen(id));
            }
            let mark = match fit {
                Fit::Within => self.is_sparse.then_some(Mark::Id),
                _ => self.older.0.contains_key(&shape).then_some(Mark::Other),
            };
            marks.extend(mark.map(|mark| mark.of(&key[..len])));
        }
        fit
    }

    fn widen(&mut self, id @ Id { shape, digits }: Id) -> Fit {
        let known = self.bands.iter().position(|band| band.shape == shape);
        if known.is_none() && self.bands.len() < SHAPES {
            self.bands.push(Band { shape, after: self.older.0.get(&shape).copied(), last: digits });
        }
        self.bands.iter_mut().find(|band| band.shape == shape).map_or(Fit::Stray, |band| {
            band.last = band.last.max(digits);
            band.fit(&id)
        })
    }

    pub fn finish(self) -> Bands {
        Bands(self.bands.into())
    }
}
