//! The changes to records that steps are made of.

use bytes::Bytes;
use serde::Serialize;
use shardroot_types::numbers::PrefixId;
use shardroot_types::timers::index;
use shardroot_types::{Commit, DEEDS_SHARD, Expect, Level, Op, Scan, Seq};

use crate::Positions;
use crate::keys::Copy;
use crate::records::{
    COPIES, DROPPED, Move, PARTS, Part, RETIREMENT, Saved, Stage, State, Survey, encode,
};

/// A pool's first stores start with so many ranges each.
const FIRST_RANGES: u32 = 64;

pub(crate) trait Edits: Sized {
    /// Requires that `key` is as it was `seen`.
    fn unchanged<T>(self, key: impl Into<Bytes>, seen: Option<&Saved<T>>) -> Self;

    fn record(self, key: impl Into<Bytes>, record: &impl Serialize) -> Self;

    /// Puts the `new` parts that have any positions in the place of `old`, if that is unchanged.
    fn replace(self, old: &Saved<Part>, new: impl IntoIterator<Item = Part>) -> Self;

    /// Takes `positions` and their keys from `part`, and notes that those are still in files.
    fn erase(self, part: &Saved<Part>, positions: &Positions) -> Self;

    /// Removes what a `copy` has beside its positions, as its last part is erased.
    fn end(self, copy: Copy) -> Self;

    /// Removes the incoming `part` of `booked` for good.
    fn cancel(self, part: &Saved<Part>, booked: &Move, why: &str) -> Self;

    /// Has the commit's `seq` pass `seq`. Give each `token` no lower one than before.
    fn past(self, token: u64, seq: Seq) -> Self;

    /// Makes empty deeds for `positions`, on a quarter of the store's `shards` at most. They are `since` a
    /// revival and a level.
    fn start(
        self,
        survey: &Survey,
        shards: u32,
        positions: &Positions,
        since: (Seq, Level),
    ) -> Option<Self>;
}

impl Edits for Commit {
    fn unchanged<T>(self, key: impl Into<Bytes>, seen: Option<&Saved<T>>) -> Self {
        self.when(DEEDS_SHARD, key, seen.map_or(Expect::Absent, |it| Expect::Version(it.version)))
    }

    fn record(self, key: impl Into<Bytes>, record: &impl Serialize) -> Self {
        self.put(DEEDS_SHARD, key, encode(record))
    }

    fn replace(self, old: &Saved<Part>, new: impl IntoIterator<Item = Part>) -> Self {
        let key = old.value.key();
        let commit = self.unchanged(key.clone(), Some(old)).delete(DEEDS_SHARD, key);
        let new = new.into_iter().filter(|part| !part.positions.is_empty());
        new.fold(commit, |commit, part| commit.record(part.key(), &part))
    }

    fn erase(mut self, part: &Saved<Part>, positions: &Positions) -> Self {
        let copy = &part.value.copy;
        for shard in copy.all_shards() {
            for Scan { start, end, .. } in positions.intervals().map(|it| copy.span(shard, it)) {
                self.ops.push(Op::DeleteRange { shard, start, end, before_seq: None });
            }
        }
        let key = [DROPPED.as_bytes(), &part.value.key()[PARTS.len()..]].concat();
        let rest =
            Part { positions: part.value.positions.without(positions), ..part.value.clone() };
        self.replace(part, [rest]).record(key, copy)
    }

    fn end(mut self, copy: Copy) -> Self {
        self.ops.extend(copy.all_shards().map(|shard| PrefixId::drop_aliases(shard, copy.number)));
        self.ops.extend(crate::timers::end(copy));
        self.delete(DEEDS_SHARD, crate::post::index::listed(copy))
    }

    fn cancel(self, part: &Saved<Part>, booked: &Move, why: &str) -> Self {
        // Its copy has no other part.
        let all = Positions::from_iter(Some(part.value.positions.hull()));
        let commit = self.erase(part, &all).delete(DEEDS_SHARD, Stage::numbers_key(booked.id));
        commit.end(part.value.copy).record(Stage::key(booked.id), &Stage::Cancelled(why.into()))
    }

    fn past(self, token: u64, seq: Seq) -> Self {
        let key = Bytes::from(format!("k/{token:016x}"));
        self.put_at(DEEDS_SHARD, key.clone(), "", seq.max(1)).delete(DEEDS_SHARD, key)
    }

    fn start(
        self,
        survey: &Survey,
        shards: u32,
        positions: &Positions,
        (revived, level): (Seq, Level),
    ) -> Option<Self> {
        let mut commit = self.when(DEEDS_SHARD, RETIREMENT, Expect::Absent);
        let room = new_copy(survey, shards, &[], (shards / 4).max(1))?;
        let (ranges, mut copy) = (positions.split(room.shards.min(FIRST_RANGES)), room);
        copy.shards /= ranges.len() as u32;
        for positions in ranges {
            let origin = survey.site.origin;
            let part = Part { copy, positions, origin, state: State::Owned, revived };
            commit = commit.record(part.key(), &part);
            if level >= Level::SIX {
                commit = commit.put(DEEDS_SHARD, index::indexed(copy.number), "");
                commit.ops.push(crate::post::list(copy));
            }
            (copy.number, copy.first_shard) = (copy.number + 1, copy.all_shards().end);
        }
        Some(commit.unchanged(COPIES, survey.copies.as_ref()).record(COPIES, &(copy.number - 1)))
    }
}

/// A copy with a number that the store has never used, on up to `wanted` of its `shards`. It takes no
/// more than half of the longest free and sound run, so that later ones get some too.
pub(crate) fn new_copy(survey: &Survey, shards: u32, damaged: &[u32], wanted: u32) -> Option<Copy> {
    let used = survey.parts.iter().map(|part| part.value.copy.all_shards());
    let used = used.chain(damaged.iter().map(|&shard| shard..shard + 1));
    let (used, all) = (rangemap::RangeSet::from_iter(used), DEEDS_SHARD + 1..shards);
    let run = used.gaps(&all).max_by_key(ExactSizeIterator::len)?;
    let number = survey.copies.as_ref().map_or(0, |it| it.value) + 1;
    Some(Copy { number, first_shard: run.start, shards: wanted.min(run.len().div_ceil(2) as u32) })
}
