//! Finds a key's table from its id, with no filter.
//!
//! Where [ids](super::forms) rise with time, each run's ids lie above those of all older runs. So a
//! table notes that *band* for each shape of key. The bands of different runs are disjoint, and a
//! key lies in one.
//!
//! Ids that count within their owner are found by the [directory](super::directory). Any other key
//! is a *stray*: a counter, a late edit, an import. Only strays need a filter, and theirs is small
//! enough to stay in memory. Keys that follow no plan are all strays.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::TableMeta;
use super::forms::{Digits, Forms, Id, SHAPES, Shape, learn};
use super::shapes::ShapeSet;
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
    /// The table has it in a stretch, as a stray, or not at all.
    Outside,
}

/// What a new table must know of its shard.
#[derive(Default)]
pub struct Backdrop {
    /// The shapes of its keys.
    pub forms: Forms,
    /// The highest id of each shape in older runs.
    highest: Map<Shape, Digits>,
    shapes: ShapeSet,
}

/// The bands of the table that is being written.
pub(super) struct Builder<'a> {
    backdrop: &'a Backdrop,
    bands: Vec<Band>,
}

impl Band {
    fn fit(&self, id: &Digits) -> Fit {
        match &self.after {
            _ if *id > self.last => Fit::Above,
            Some(after) if id > after => Fit::Within,
            _ => Fit::Outside,
        }
    }
}

impl Bands {
    pub(super) fn prefetch(&self) {
        prefetch(&*self.list);
    }

    /// Where a key lies whose `id` is by these forms.
    pub(super) fn fit(&self, id: &Id) -> Fit {
        self.of(id.prefix.shape).map_or(Fit::Outside, |band| band.fit(&id.digits))
    }

    /// The shapes that have one.
    pub(super) fn shapes(&self) -> impl Iterator<Item = Shape> {
        self.list.iter().map(|band| band.shape)
    }

    /// What the band of `shape` lies above.
    pub(super) fn after(&self, shape: Shape) -> Option<Digits> {
        self.of(shape)?.after
    }

    /// The highest id of `shape`.
    pub(super) fn last(&self, shape: Shape) -> Option<Digits> {
        Some(self.of(shape)?.last)
    }

    /// Bands that take in these and the `others`, if their forms are the same.
    pub(super) fn with(&self, others: &Self) -> Option<Self> {
        let mut list = self.list.to_vec();
        for &other in &*others.list {
            match list.iter_mut().find(|band| band.shape == other.shape) {
                Some(it) => {
                    (it.after, it.last) = (it.after.min(other.after), it.last.max(other.last))
                }
                None => list.push(other),
            }
        }
        (self.forms == others.forms).then(|| Self { forms: self.forms, list: list.into() })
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
        let mut shapes = ShapeSet::default();
        highest.keys().for_each(|&shape| shapes.add(shape));
        Self { forms, highest, shapes }
    }

    /// Whether older runs have ids of that `shape`.
    pub(super) fn has(&self, shape: Shape) -> bool {
        self.shapes.has(shape)
    }

    /// Those shapes, in an order that does not vary.
    pub(super) fn shapes(&self) -> impl Iterator<Item = Shape> {
        BTreeSet::from_iter(self.highest.keys().copied()).into_iter()
    }

    /// Takes other forms, if they suit keys like those of `sample` far better.
    pub fn learn(&mut self, sample: &[&[u8]]) {
        self.forms = learn(sample, self.forms, |shape| self.highest.get(&shape).copied());
    }
}

impl<'a> Builder<'a> {
    pub fn new(backdrop: &'a Backdrop) -> Self {
        Self { backdrop, bands: Vec::new() }
    }

    /// Takes in what follows a prefix of that `shape`, and says where it will lie in the finished
    /// bands, unless its shape gets none. If it is more than an id, the rest is kept out of them.
    pub fn add(&mut self, shape: Shape, id: Digits, is_id_alone: bool) -> Option<Fit> {
        let at = self.bands.iter().position(|band| band.shape == shape).or_else(|| {
            let is_formed = || self.backdrop.forms.shapes().any(|formed| formed == shape);
            (self.bands.len() < SHAPES || is_formed()).then(|| {
                let after = self.backdrop.highest.get(&shape).copied();
                self.bands.push(Band { shape, after, last: id });
                self.bands.len() - 1
            })
        })?;
        let mut highest = id;
        if !is_id_alone {
            let rest = highest.iter_mut().skip_while(|byte| byte.is_ascii_alphanumeric());
            rest.for_each(|byte| *byte = u8::MAX);
        }
        let band = &mut self.bands[at];
        band.last = band.last.max(highest);
        Some(band.fit(&id))
    }

    pub fn finish(self) -> Bands {
        Bands { forms: self.backdrop.forms, list: self.bands.into() }
    }
}
