//! What the manifest knows of a table's or a run's keys, so that most reads pass it by untouched.

use serde::{Deserialize, Serialize};

use super::bands::{Bands, Fit};
use super::directory::{Entry, number};
use super::forms::{Digits, Forms, Id, Prefix, digits};
use super::shapes::Shapes;
use super::{Location, Span, Step, TableMeta, key_hash};
use crate::Seq;

/// What a table of format 3 adds to its bands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// It has no length if no owner is listed.
    pub(super) directory: Location,
    /// Whether any entry of the directory has a stretch.
    pub(super) has_stretches: bool,
    /// The shapes that an id outside their band follows.
    pub(super) unbanded: Shapes,
    /// The shapes of prefixes that have keys of which the bands and the directory say nothing.
    pub(super) untracked: Shapes,
    /// Its range deletes hide no version from this one on.
    pub(crate) deletes_below: Seq,
}

/// The bands and outlines of a run's tables, as if they were one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sketch {
    pub(super) bands: Bands,
    pub(super) unbanded: Shapes,
    untracked: Shapes,
}

/// A key that a point read looks for, with what each table would otherwise work out anew.
pub struct Sought<'a> {
    pub(super) key: &'a [u8],
    pub(crate) hash: u64,
    forms: Forms,
    parts: Option<Parts>,
}

/// A key's id, the hash of its owner, and its id's number.
#[derive(Clone, Copy)]
struct Parts(Id, u64, Option<u64>);

/// What a table's bands and directory say of a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Clue {
    Absent,
    /// It is here if it is anywhere, or nearly so. No filter has it.
    Likely,
    /// If it is here, its partition's filter has it.
    Filtered,
}

/// A scan that keeps to one owner's keys.
pub struct OwnerScan {
    forms: Forms,
    prefix: Prefix,
    pub(crate) hash: u64,
    start: Digits,
    /// `None` if it goes on to the owner's last key.
    end: Option<Digits>,
}

/// No key of a scan's owner has a higher id.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct HighestId(Digits);

impl Sketch {
    /// `None` if any of `tables` is of an earlier format, or they differ in their forms.
    pub fn of(tables: &[TableMeta]) -> Option<Self> {
        let mut sketches = tables.iter().map(|table| {
            let Outline { unbanded, untracked, .. } = table.outline?;
            Some(Self { bands: table.bands.clone(), unbanded, untracked })
        });
        let first = sketches.next()??;
        sketches.try_fold(first, |all, next| {
            let next = next?;
            let bands = all.bands.with(&next.bands)?;
            let unbanded = all.unbanded.with(&next.unbanded, bands.shapes());
            let untracked = all.untracked.with(&next.untracked, bands.shapes());
            Some(Self { bands, unbanded, untracked })
        })
    }

    /// Prefetches what its fields point to.
    pub fn prefetch(&self) {
        self.bands.prefetch();
    }

    /// False if the run does not have the key.
    pub fn may_have(&self, sought: &Sought<'_>) -> bool {
        sought.parts(self.bands.forms).is_none_or(|Parts(id, ..)| {
            self.unbanded.may_have(id.prefix.shape) || self.bands.fit(&id) == Fit::Within
        })
    }
}

impl Parts {
    fn of(key: &[u8], forms: Forms) -> Option<Self> {
        let id = forms.id(key)?;
        let (owner, rest) = key.split_at(id.prefix.len);
        Some(Self(id, key_hash(owner), number(rest)))
    }
}

impl<'a> Sought<'a> {
    /// `hash` is the key's [`key_hash`], and most tables have these `forms`.
    pub fn new(key: &'a [u8], hash: u64, forms: Forms) -> Self {
        debug_assert_eq!(hash, key_hash(key));
        Self { key, hash, forms, parts: Parts::of(key, forms) }
    }

    fn parts(&self, forms: Forms) -> Option<Parts> {
        if forms == self.forms { self.parts } else { Parts::of(self.key, forms) }
    }

    pub(super) fn id(&self, forms: Forms) -> Option<Id> {
        self.parts(forms).map(|Parts(id, ..)| id)
    }

    pub(super) fn has_id(&self, table: &TableMeta) -> bool {
        self.parts(table.bands.forms).is_some()
    }

    /// The hash of its owner in most tables.
    pub fn owner(&self) -> Option<u64> {
        self.parts.map(|Parts(_, owner, _)| owner)
    }

    /// `entry` looks an owner up in the table's directory.
    pub(super) fn clue(
        &self,
        table: &TableMeta,
        entry: impl FnOnce(u64) -> Step<Option<Entry>>,
    ) -> Step<Clue> {
        let filtered = if table.strays == 0 { Clue::Absent } else { Clue::Filtered };
        let Some(Parts(id, owner, number)) = self.parts(table.bands.forms) else {
            return Ok(filtered);
        };
        let shape = id.prefix.shape;
        Ok(match (table.bands.fit(&id), &table.outline) {
            (Fit::Above, _) => Clue::Absent,
            (Fit::Within, _) => Clue::Likely,
            (_, Some(outline)) if !outline.unbanded.may_have(shape) => Clue::Absent,
            (_, Some(outline)) if outline.has_stretches => {
                match entry(owner)?.unwrap_or_default() {
                    entry if number.is_some_and(|it| entry.may_count(it)) => Clue::Likely,
                    entry if entry.has_strays || outline.untracked.may_have(shape) => filtered,
                    _ => Clue::Absent,
                }
            }
            _ => filtered,
        })
    }
}

impl HighestId {
    /// For a run of which nothing is known.
    pub const ANY: Self = Self([u8::MAX; _]);
}

impl OwnerScan {
    /// `None` if the keys of `span` have no one owner under these `forms`.
    pub fn of(span: &Span, forms: Forms) -> Option<Self> {
        let prefix = forms.owner(span.prefix())?;
        let (owner, start) = span.start.key()?.split_at(prefix.len);
        let end = span.end.key()?.strip_prefix(owner).map(digits);
        Some(Self { forms, prefix, hash: key_hash(owner), start: digits(start), end })
    }

    /// Whether it leaves out the owner's keys from some id on.
    pub fn has_end(&self) -> bool {
        self.end.is_some()
    }

    /// The length of its owner.
    pub fn name_len(&self) -> usize {
        self.prefix.len
    }

    /// The id of one of its keys.
    pub fn id(&self, key: &[u8]) -> HighestId {
        HighestId(digits(&key[self.prefix.len..]))
    }

    /// `None` if the run with this `sketch` has no key for it.
    pub fn highest(&self, sketch: Option<&Sketch>) -> Option<HighestId> {
        let Some(sketch) = sketch.filter(|it| self.is_tracked(&it.bands, it.untracked)) else {
            return Some(HighestId::ANY);
        };
        let last = sketch.bands.last(self.prefix.shape).filter(|&last| last >= self.start)?;
        let may_reach =
            sketch.unbanded.may_have(self.prefix.shape) || !self.ends_below(&sketch.bands);
        may_reach.then_some(HighestId(last))
    }

    /// Whether the directory and the bands speak for all its keys.
    pub(super) fn is_tracked(&self, bands: &Bands, untracked: Shapes) -> bool {
        bands.forms == self.forms && !untracked.may_have(self.prefix.shape)
    }

    /// Whether all its keys come before the band of their shape.
    pub(super) fn ends_below(&self, bands: &Bands) -> bool {
        self.end.zip(bands.after(self.prefix.shape)).is_some_and(|(end, after)| end <= after)
    }
}
