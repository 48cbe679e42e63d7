//! Keys that were moved here from another store, and so are older than their versions say.
//!
//! A floor cannot expire them, since older versions around them must stay. So the store lists the
//! commits that loaded them and the ranges that they lie in. A key is backdated only if its own
//! commit named a range that has it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalog::Ages;
use crate::{Error, Item, Page, Result, Scan, Seq, ShardId};

/// The list lies in memory and in the manifest, so a leader takes no more loads once it has this many
/// [bytes](Loads::bytes).
pub const MOST_BYTES: usize = 16 << 20;

/// A shard, with a first and a last key.
pub type Range = (ShardId, [Bytes; 2]);

/// Ranges, each with the last commit that named it, and its new ends.
type Narrowings = Vec<(Range, Seq, Option<[Bytes; 2]>)>;

/// What [`Op::Backdate`](crate::Op::Backdate)s have said.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loads {
    /// Each commit in order, with the age in microseconds that its keys came with.
    pub(crate) ages: VecDeque<(Seq, u64)>,
    /// The ranges of keys that those commits named.
    pub ranges: BTreeMap<Range, Named>,
}

/// The commits that have named a range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    pub(crate) from: Seq,
    pub(crate) through: Seq,
    pub(crate) skips: Skips,
}

/// A bit for each load from the first that did not name a range to the last that did, which is set
/// if that one did not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Skips {
    pub(crate) count: usize,
    pub(crate) bits: Vec<u8>,
}

impl Skips {
    pub fn push(&mut self, is_skipped: bool) {
        if is_skipped || self.count > 0 {
            self.bits.resize(self.count / 8 + 1, 0);
            self.bits[self.count / 8] |= u8::from(is_skipped) << (self.count % 8);
            self.count += 1;
        }
    }

    /// Whether the load so many `back` from the last was skipped.
    pub fn has(&self, back: usize) -> bool {
        let is_set =
            |at: usize| self.bits.get(at / 8).is_some_and(|bits| bits >> (at % 8) & 1 == 1);
        self.count.checked_sub(back + 1).is_some_and(is_set)
    }
}

/// What a range with these ends counts as.
pub fn range_bytes([first, last]: [&[u8]; 2]) -> usize {
    first.len() + last.len() + 32
}

/// A scan of the range, with both its ends.
pub fn scan_of((shard, [first, last]): &Range) -> Scan {
    Scan::range(*shard, first.clone(), [last, &b"\0"[..]].concat())
}

impl Loads {
    /// Notes that commit `seq` gave the keys from `keys[0]` to `keys[1]` an age.
    pub fn add(&mut self, seq: Seq, shard: ShardId, keys: [&[u8]; 2], age_micros: u64) {
        match self.ages.back_mut() {
            Some((last, age)) if *last == seq => *age = age_micros.min(*age),
            _ => self.ages.push_back((seq, age_micros)),
        }
        self.name((shard, keys.map(Bytes::copy_from_slice)), seq);
    }

    /// Notes that `seq` named `range`, as no later commit has.
    fn name(&mut self, range: Range, seq: Seq) {
        let new = Named { from: seq, through: seq, skips: Skips::default() };
        let named = self.ranges.entry(range).or_insert(new);
        let place = |seq| self.ages.partition_point(|load| load.0 <= seq);
        if named.through < seq {
            (place(named.through) + 1..place(seq)).for_each(|_| named.skips.push(true));
            named.skips.push(false);
            named.through = seq;
        }
    }

    /// This, where the loads up to `seq` count only for the ranges that they were first or last to name.
    pub(crate) fn with_only_ends_through(&self, seq: Seq) -> Self {
        let mut kept = Self { ages: self.ages.clone(), ranges: BTreeMap::new() };
        for (range, named) in &self.ranges {
            let stays = |load: &Seq| *load > seq || [named.from, named.through].contains(load);
            let loads = self.commits(named, 0).map(|(load, _)| load).filter(stays);
            loads.for_each(|load| kept.name(range.clone(), load));
        }
        kept
    }

    /// A little more than it takes in a manifest.
    pub fn bytes(&self) -> usize {
        let size = |((_, [first, last]), named): (&Range, &Named)| {
            range_bytes([first, last]) + named.skips.bits.len()
        };
        self.ranges.iter().map(size).sum::<usize>() + self.ages.len() * size_of::<(Seq, u64)>()
    }

    /// The age that the keys of commit `seq` came with, if it was a load.
    pub fn age(&self, seq: Seq) -> Option<Duration> {
        let at = self.ages.binary_search_by_key(&seq, |load| load.0).ok()?;
        Some(Duration::from_micros(self.ages[at].1))
    }

    /// The loads from `first` on that named a range, with their ages.
    pub fn commits(&self, named: &Named, first: Seq) -> impl Iterator<Item = (Seq, Duration)> {
        let start = self.ages.partition_point(|load| load.0 < first.max(named.from));
        let end = self.ages.partition_point(|load| load.0 <= named.through);
        let places = (start..end).filter(move |at| !named.skips.has(end - 1 - at));
        places.map(|at| (self.ages[at].0, Duration::from_micros(self.ages[at].1)))
    }

    /// Whether the commit `version` named a range that has `key`.
    pub fn has(&self, shard: ShardId, key: &[u8], version: Seq) -> bool {
        let start = |first: Bytes| (shard, [first, Bytes::new()]);
        let begun = self.ranges.range(start(Bytes::new())..start([key, b"\0"].concat().into()));
        begun.rev().any(|((_, [_, last]), named)| key <= last && self.is_among(named, version))
    }

    fn is_among(&self, named: &Named, version: Seq) -> bool {
        self.commits(named, version).next().is_some_and(|it| it.0 == version)
    }

    /// The shard of each range.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.ranges.keys().map(|range| range.0)
    }

    /// For each range of the chosen shards: the first and last loaded key that `read` finds in it, if any.
    pub fn narrowings(
        &self,
        read: impl Fn(Scan) -> Result<Page>,
        is_chosen: impl Fn(ShardId) -> bool,
    ) -> Result<Narrowings> {
        let narrowing = |(range, named): (&Range, &Named)| {
            let end = |mut scan: Scan| loop {
                let Page { entries, cursor } = read(scan.clone())?;
                match (entries.into_iter().find(|it| self.is_among(named, it.version)), cursor) {
                    (None, Some(cursor)) => {
                        scan = Scan { limit: 2 * scan.limit.min(512), ..scan.resume(cursor) }
                    }
                    (found, _) => return Ok::<_, Error>(found),
                }
            };
            let all = Scan { max_bytes: 1 << 20, ..scan_of(range).limit(1) };
            let Some(first) = end(all.clone())? else {
                return Ok((range.clone(), named.through, None));
            };
            let ends = end(all.reverse())?.map(|last| (first, last));
            let ends = ends.map(|ends| <[Item; 2]>::from(ends).map(|it| it.key.to_vec().into()));
            Ok((range.clone(), named.through, ends))
        };
        self.ranges.iter().filter(|(range, _)| is_chosen(range.0)).map(narrowing).collect()
    }

    /// Narrows the ranges that no commit has named since their `narrowings` were found, and forgets
    /// the commits that are left with no range.
    pub fn narrow(&mut self, narrowings: &Narrowings) {
        for (range, through, ends) in narrowings {
            if self.ranges.get(range).is_none_or(|named| named.through != *through) {
                continue;
            }
            let wide = self.ranges.remove(range);
            let Some(ends) = ends.clone().filter(|[first, last]| first <= last) else { continue };
            let narrow = (range.0, ends);
            let both = [wide, self.ranges.remove(&narrow)];
            let both = both.iter().flatten().flat_map(|named| self.commits(named, 0));
            let mut seqs = Vec::from_iter(both.map(|(seq, _)| seq));
            seqs.sort_unstable();
            seqs.into_iter().for_each(|seq| self.name(narrow.clone(), seq));
        }
        // Skips count places in the list of commits, so they are made again too.
        let old = std::mem::take(self);
        let mut kept = BTreeSet::new();
        old.ranges.values().for_each(|named| kept.extend(old.commits(named, 0).map(|it| it.0)));
        self.ages.extend(old.ages.iter().filter(|load| kept.contains(&load.0)));
        for (range, named) in &old.ranges {
            old.commits(named, 0).for_each(|(seq, _)| self.name(range.clone(), seq));
        }
    }
}

/// How old keys are, as retention sees it.
#[derive(Clone)]
pub struct KeyAges {
    /// The ages of commits.
    pub commits: Ages,
    /// The ages that loaded keys brought with them.
    pub loads: Arc<Loads>,
}

impl KeyAges {
    /// The least age of the commit `version`. A key that it moved here may be older.
    pub fn of(&self, version: Seq) -> Duration {
        self.commits.of(version)
    }

    /// The least age of an entry of `shard`, with any that it had before it was moved here.
    pub fn of_entry(&self, shard: ShardId, item: &Item) -> Duration {
        let earlier = self.loads.age(item.version);
        let earlier = earlier.filter(|_| self.loads.has(shard, &item.key, item.version));
        self.of(item.version) + earlier.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::checksum;

    #[test]
    fn a_load_of_many_shards_and_ages_is_kept_exactly() {
        let is_named =
            |seq: Seq, shard: ShardId| checksum(&[seq as u8, shard as u8]).is_multiple_of(4);
        let pairs = || (1..200).flat_map(|at| (0..4096).map(move |shard| (3 * at, shard)));
        let mut loads = Loads::default();
        for (seq, shard) in pairs().filter(|&(seq, shard)| is_named(seq, shard)) {
            loads.add(seq, shard, [b"a", b"m"], 1);
        }
        assert!(pairs().all(|(seq, shard)| loads.has(shard, b"c", seq) == is_named(seq, shard)));
        assert!(postcard::from_bytes(&postcard::to_stdvec(&loads).unwrap()) == Ok(loads));
    }
}
