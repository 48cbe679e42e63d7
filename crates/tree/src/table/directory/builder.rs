//! Sorts a new table's keys into its bands, its directory's stretches, and its filters' strays.

use super::{Entry, number};
use crate::table::bands::{self, Backdrop, Bands, Fit};
use crate::table::forms::{Prefix, digits};
use crate::table::key_hash;
use crate::table::outline::Outline;
use crate::table::ribbon::Ribbon;
use crate::table::shapes::ShapeSet;

/// So long a stretch takes less memory than as many strays, and is worth a look into older runs,
/// which costs a block.
const LONG: u64 = 4;

/// Given an owner and one of its keys, says true only if older runs have no live key of the owner
/// from that one on.
pub type IsAboveOlder<'a> = &'a dyn Fn(&[u8], &[u8]) -> bool;

pub(in crate::table) struct Builder<'a> {
    backdrop: &'a Backdrop,
    is_above_older: IsAboveOlder<'a>,
    bands: bands::Builder<'a>,
    /// See [`Outline`].
    unbanded: ShapeSet,
    untracked: ShapeSet,
    has_stretches: bool,
    /// The owners of the last key.
    open: Vec<Owner>,
    /// Closed ones, for the sake of their buffers.
    spare: Vec<Owner>,
    entries: Vec<(u64, Entry)>,
    most_entries: usize,
    /// The hashes for the partition's filter.
    pub strays: Vec<u64>,
    /// The keys of short stretches, and the strays of finished partitions.
    count: u64,
}

#[derive(Default)]
struct Owner {
    /// Its first key, of which it is `len` bytes.
    lowest: Vec<u8>,
    len: usize,
    has_strays: bool,
    stretch: Stretch,
    /// The hashes of the stretch's keys in this partition, which are strays if another takes its place.
    hashes: Vec<u64>,
}

#[derive(Clone, Copy, Default)]
struct Stretch {
    first: u64,
    last: u64,
    keys: u64,
}

impl Stretch {
    /// Two in three of its numbers must be there, or gets of the others would read the table in vain.
    fn takes(self, number: u64) -> bool {
        self.keys > 0 && number > self.last && number - self.first <= self.keys * 3 / 2
    }
}

impl Owner {
    /// Takes a key that is in no band. The last stretch is the one kept, as late edits come before it.
    fn add(&mut self, hash: u64, number: Option<u64>, strays: &mut Vec<u64>) {
        // A finished partition has left some of its keys out of the filter.
        let must_stay = self.stretch.keys > self.hashes.len() as u64;
        match number {
            Some(last) if self.stretch.takes(last) => {
                self.stretch = Stretch { last, keys: self.stretch.keys + 1, ..self.stretch };
            }
            Some(first) if !must_stay => {
                self.give_up_stretch(strays);
                self.stretch = Stretch { first, last: first, keys: 1 };
            }
            _ => {
                self.has_strays = true;
                return strays.push(hash);
            }
        }
        self.hashes.push(hash);
    }

    fn give_up_stretch(&mut self, strays: &mut Vec<u64>) {
        self.has_strays |= self.stretch.keys > 0;
        self.stretch = Stretch::default();
        strays.append(&mut self.hashes);
    }

    /// Keeps its stretch for good, unless that is one key, which costs less as a stray.
    fn settle(&mut self, strays: &mut Vec<u64>) {
        if self.stretch.keys == 1 {
            self.give_up_stretch(strays);
        }
        self.hashes.clear();
    }
}

impl<'a> Builder<'a> {
    /// Owners beyond `most_entries` are not listed.
    pub fn new(
        backdrop: &'a Backdrop,
        is_above_older: IsAboveOlder<'a>,
        most_entries: usize,
    ) -> Self {
        let (unbanded, untracked, has_stretches, open, spare, entries, strays, count) =
            Default::default();
        let bands = bands::Builder::new(backdrop);
        Self {
            backdrop,
            is_above_older,
            bands,
            unbanded,
            untracked,
            has_stretches,
            open,
            spare,
            entries,
            most_entries,
            strays,
            count,
        }
    }

    /// Ends the owners that are longer than the `shared` start of the last key and the next.
    pub fn leave(&mut self, shared: Option<usize>) {
        while let Some(at) = self.open.iter().position(|owner| Some(owner.len) > shared) {
            let mut owner = self.open.swap_remove(at);
            owner.settle(&mut self.strays);
            let (Stretch { first, last, keys }, name) = (owner.stretch, &owner.lowest[..owner.len]);
            let stretch = if keys > 0 { Entry::of_stretch(first, last) } else { Entry::default() };
            let follows = keys >= LONG && (self.is_above_older)(name, &owner.lowest);
            let entry = Entry { has_strays: owner.has_strays, follows, ..stretch };
            self.entries.push((key_hash(name), entry));
            self.has_stretches |= keys > 0;
            self.count += if keys < LONG { keys } else { 0 };
            self.spare.push(owner);
        }
    }

    /// Takes in `key`, which has these `prefixes`. Its id follows the one that is its `own`.
    pub fn add(&mut self, key: &[u8], prefixes: &[Prefix], own: Option<Prefix>) {
        if own.is_none() {
            self.strays.push(key_hash(key));
        }
        for &prefix in prefixes {
            let (is_own, rest) = (own == Some(prefix), &key[prefix.len..]);
            // A key below a message, such as a reaction, is in a scan of the messages too.
            let is_below_id =
                || rest.first().is_some_and(u8::is_ascii_digit) && self.backdrop.has(prefix.shape);
            if !is_own && !is_below_id() {
                self.untracked.add(prefix.shape);
                continue;
            }
            let fit = self.bands.add(prefix.shape, digits(rest), is_own);
            let at = self.enter(key, prefix.len);
            if fit.is_none() || at.is_none() {
                self.untracked.add(prefix.shape);
            }
            if fit == Some(Fit::Within) {
                continue;
            }
            self.unbanded.add(prefix.shape);
            match at.map(|at| &mut self.open[at]) {
                Some(owner) if is_own => owner.add(key_hash(key), number(rest), &mut self.strays),
                Some(owner) => owner.has_strays = true,
                None => self.strays.extend(is_own.then(|| key_hash(key))),
            }
        }
    }

    /// The place in `open` of the first `len` bytes of `key`, unless the directory is full.
    fn enter(&mut self, key: &[u8], len: usize) -> Option<usize> {
        self.open.iter().position(|owner| owner.len == len).or_else(|| {
            (self.entries.len() < self.most_entries).then(|| {
                let Owner { mut lowest, hashes, .. } = self.spare.pop().unwrap_or_default();
                key.clone_into(&mut lowest);
                self.open.push(Owner { lowest, len, hashes, ..Owner::default() });
                self.open.len() - 1
            })
        })
    }

    /// Completes the partition's `strays`, which the caller then takes.
    pub fn end_partition(&mut self) {
        self.open.iter_mut().for_each(|owner| owner.settle(&mut self.strays));
        self.count += self.strays.len() as u64;
    }

    /// Appends the directory to `out`, unless it is empty. Also gives the count for [`TableMeta::strays`](crate::table::TableMeta::strays).
    pub fn finish(mut self, out: &mut Vec<u8>) -> (Bands, Outline, u64) {
        assert!(self.open.is_empty() && self.strays.is_empty(), "the last partition has ended");
        self.entries.sort_unstable_by_key(|&(hash, _)| hash);
        let pairs = self.entries.chunk_by(|left, right| left.0 == right.0).map(|alike| {
            let (hash, entry) = alike[0];
            (hash, if alike.len() == 1 { entry } else { Entry::UNKNOWN }.pack(hash))
        });
        if !self.entries.is_empty() {
            Ribbon::encode(&Vec::from_iter(pairs), out);
        }
        let (bands, has_stretches) = (self.bands.finish(), self.has_stretches);
        let [unbanded, untracked] = [self.unbanded, self.untracked]
            .map(|set| set.shrink(bands.shapes().chain(self.backdrop.shapes())));
        (bands, Outline { has_stretches, unbanded, untracked, ..Outline::default() }, self.count)
    }
}
