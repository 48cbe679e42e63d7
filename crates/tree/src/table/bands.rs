//! Finds a key's table from its id, with no filter.
//!
//! Where [ids](super::forms) rise with time, each run's ids lie above those of all older runs. So a
//! table notes that *band* for each shape of key. The bands of different runs are disjoint, and a
//! key lies in one.
//!
//! Any other key is a *stray*: a counter, a late edit, an import. Only strays need a filter, and
//! theirs is small enough to stay in memory. Keys that follow no such plan are all strays.
//!
//! That filter also has [marks](Mark) of prefixes, with which a scan passes over a table that has
//! nothing for it: one that is later than its range, or so small that most conversations are not in it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use xorf::{Filter, Xor8};

use super::forms::{Digits, Forms, Id, Prefix, SHAPES, Shape, digits, learn};
use super::{Span, TableMeta, key_hash};
use crate::Map;
use crate::prefetch::prefetch;

/// A table's bands. It says nothing of a shape that has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bands {
    /// The kinds of prefix that its shapes are of.
    pub forms: Forms,
    list: Arc<[Band]>,
}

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

/// What a new table must know of its shard.
#[derive(Default)]
pub struct Backdrop {
    /// The shapes of its keys.
    pub forms: Forms,
    /// The highest id of each shape in older runs.
    highest: Map<Shape, Digits>,
}

/// The bands of the table that is being written.
pub(super) struct Builder<'a> {
    backdrop: &'a Backdrop,
    is_sparse: bool,
    bands: Vec<Band>,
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
    pub(super) fn prefetch(&self) {
        prefetch(&*self.list);
    }

    /// Where `key` lies. `known` is its id by the default forms, which most tables have.
    pub(super) fn fit(&self, key: &[u8], known: Option<&Id>) -> Fit {
        let fit = |id: &Id| Some(self.of(id.prefix.shape)?.fit(id));
        let found = match self.forms == Forms::default() {
            true => known.and_then(fit),
            false => self.forms.id(key).as_ref().and_then(fit),
        };
        found.unwrap_or(Fit::Stray)
    }

    /// `None` if marks cannot rule `span` out.
    pub(super) fn marks(&self, span: &Span, is_sparse: bool) -> Option<Marks> {
        let shared = span.prefix();
        let Prefix { len, shape } = self.forms.owner(shared)?;
        let (after, prefix) = (self.of(shape)?.after?, &shared[..len]);
        let is_earlier =
            span.end.key()?.strip_prefix(prefix).is_some_and(|end| digits(end) <= after);
        let second = if is_earlier { Mark::Other } else { is_sparse.then_some(Mark::Id)? };
        Some(Marks([Mark::Other, second].map(|mark| mark.of(prefix))))
    }

    fn of(&self, shape: Shape) -> Option<&Band> {
        self.list.iter().find(|band| band.shape == shape)
    }
}

impl Backdrop {
    /// For a table with these `forms`, over the `older` ones.
    pub fn new<'t>(forms: Forms, older: impl Iterator<Item = &'t TableMeta>) -> Self {
        let mut highest = Map::<Shape, Digits>::default();
        for band in older.flat_map(|table| table.bands.list.iter()) {
            let last = highest.entry(band.shape).or_default();
            *last = band.last.max(*last);
        }
        Self { forms, highest }
    }

    /// Takes other forms, if they suit keys like those of `sample` far better.
    pub fn learn(&mut self, sample: &[&[u8]]) {
        self.forms = learn(sample, self.forms, |shape| self.highest.get(&shape).copied());
    }
}

impl<'a> Builder<'a> {
    pub fn new(backdrop: &'a Backdrop, is_sparse: bool) -> Self {
        Self { backdrop, is_sparse, bands: Vec::new() }
    }

    /// Takes in `key`, and says where it will lie in the finished bands. It sets the key's
    /// `prefixes`, and adds their `marks`.
    pub fn add(&mut self, key: &[u8], prefixes: &mut Vec<Prefix>, marks: &mut Vec<u64>) -> Fit {
        let Backdrop { forms, highest } = self.backdrop;
        let id = forms.split(key, prefixes);
        let fit = id.map_or(Fit::Stray, |id| self.widen(id));
        let within = id.filter(|_| fit == Fit::Within).map(|id| id.prefix);
        for &prefix in &*prefixes {
            let mark = match within == Some(prefix) {
                true => self.is_sparse.then_some(Mark::Id),
                false => highest.contains_key(&prefix.shape).then_some(Mark::Other),
            };
            marks.extend(mark.map(|mark| mark.of(&key[..prefix.len])));
        }
        fit
    }

    fn widen(&mut self, id @ Id { prefix: Prefix { shape, .. }, digits }: Id) -> Fit {
        let known = self.bands.iter().position(|band| band.shape == shape);
        let is_formed = || self.backdrop.forms.shapes().any(|formed| formed == shape);
        if known.is_none() && (self.bands.len() < SHAPES || is_formed()) {
            let after = self.backdrop.highest.get(&shape).copied();
            self.bands.push(Band { shape, after, last: digits });
        }
        self.bands.iter_mut().find(|band| band.shape == shape).map_or(Fit::Stray, |band| {
            band.last = band.last.max(digits);
            band.fit(&id)
        })
    }

    pub fn finish(self) -> Bands {
        Bands { forms: self.backdrop.forms, list: self.bands.into() }
    }
}
