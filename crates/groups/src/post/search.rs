//! Finds letters in a store or a snapshot.

use std::ops::RangeInclusive;

use bytes::Bytes;
use shardroot_types::{Commit, DEEDS_SHARD, Expect, Item, Op, Page, Result, Scan, Seq};

use super::{
    Delivered, Filed, Finder, MARK, NAMED_MARK, Outbox, SETBACKS, STUB, STUBS_LAST, Wanted, id_of,
    names_in,
};
use crate::keys::{self, Copy};
use crate::records::{Saved, Site};
use crate::{Ages, Position, Positions, records};

/// How many stubs or outboxes it reads at a time.
const PAGE: usize = 1024;

/// The letters that an outbox keeps though they have arrived.
pub struct Kept {
    /// The id of the last.
    pub last: Seq,
    /// Where their receiver was.
    pub site: Site,
    /// The `seq` by which they had come there.
    pub seq: Seq,
    /// That of the last.
    pub(super) course: u64,
}

/// Those, and what deletes them, at the version of their record.
pub type Release = Saved<(Kept, Vec<Op>)>;

impl From<Delivered> for Kept {
    fn from(Delivered { site, last, course, .. }: Delivered) -> Self {
        Self { last: last.id, site, seq: last.seq, course }
    }
}

/// What says whether kept letters need a round, if their sender has no reason to doubt them.
#[derive(Clone, Copy)]
pub struct Standing {
    /// Where their receiver was.
    pub(super) site: Site,
    /// The `seq` that must be secured there before any can go.
    pub(super) first: Seq,
}

/// The letters of one copy, through a function that scans its store.
pub struct Letters<S> {
    pub(super) copy: Copy,
    pub(super) scan: S,
}

impl<S: Fn(Scan) -> Result<Page>> Letters<S> {
    /// It reads nothing yet.
    pub fn new(copy: Copy, scan: S) -> Self {
        Self { copy, scan }
    }

    /// The outboxes at `positions` that may have letters, waiting or kept. One may come twice.
    pub fn outboxes(&self, positions: &Positions) -> impl Iterator<Item = Result<Outbox>> {
        self.find(Finder::new(Wanted::All, positions.clone()))
    }

    /// Those of `sender`.
    pub fn outboxes_of(&self, sender: &[u8]) -> Result<Vec<Outbox>> {
        let own = Finder::new(Wanted::From(Bytes::copy_from_slice(sender)), Positions::all());
        let mut all = self.find(own).collect::<Result<Vec<_>>>()?;
        all.sort_unstable();
        all.dedup();
        Ok(all)
    }

    fn find(&self, mut finder: Finder) -> impl Iterator<Item = Result<Outbox>> {
        let pages =
            std::iter::from_fn(move || (!finder.has_ended()).then(|| finder.next(self, PAGE)));
        pages.flat_map(|page| match page {
            Ok(found) => found.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    /// What replaces each named mark at `positions` that has the name `group` with a mark.
    pub fn unname(&self, positions: &Positions, group: &[u8]) -> Result<Vec<Commit>> {
        let (shard, mut start, mut commits) = (self.copy.first_shard, Bytes::new(), Vec::new());
        while let Some(named) = self.next_named(positions, &mut start)? {
            start = [&named[..], b"\0"].concat().into();
            let revived = named.rsplit(|byte| *byte == b'-').next().and_then(keys::hex);
            let Some(((_, to, from), revived)) = names_in(&named).zip(revived) else { continue };
            if to != group && from != group {
                continue;
            }
            let mark = Outbox::new(&from, &to).mark(self.copy, revived);
            let (mut commit, mut last) = (Commit::new(), 0);
            for key in [&named, &mark] {
                let found = self.get::<Seq>(key.clone())?;
                last = found.as_ref().map_or(0, |it| it.value).max(last);
                let as_read = found.map_or(Expect::Absent, |it| Expect::Version(it.version));
                commit = commit.when(shard, key.clone(), as_read);
            }
            commits.push(commit.delete(shard, named).put(shard, mark, records::encode(&last)));
        }
        Ok(commits)
    }

    /// What deletes the outdated stubs of the next of `positions` that has any, from `start` on. It gives up
    /// when it has no `seeks` left.
    pub fn next_old_stubs(
        &self,
        positions: &Positions,
        ages: &Ages,
        (start, seeks): (&mut Bytes, &mut usize),
    ) -> Result<Option<Op>> {
        let (shard, old) = (self.copy.first_shard, ages.seq_older_than(STUBS_LAST));
        while old > 0
            && let Some(key) = self.next_key(STUB..=STUB, positions, start, seeks)?
        {
            let all = Scan::prefix(shard, key.slice(..keys::group_len(&key) + 2));
            *start = all.end.clone().expect("the prefix is text");
            let mut rest = Some(Scan { limit: PAGE, ..all.clone() });
            while let Some(scan) = rest {
                let Page { entries, cursor } = (self.scan)(scan.clone())?;
                if entries.iter().any(|it| it.version <= old) {
                    let Scan { start, end, .. } = all;
                    return Ok(Some(Op::DeleteRange {
                        shard,
                        start,
                        end,
                        before_seq: Some(old + 1),
                    }));
                }
                rest = cursor.map(|it| scan.resume(it));
            }
        }
        Ok(None)
    }

    /// The first own key of one of these `kinds`, from `start` on, unless it has no `seeks` left. It takes two
    /// for each group.
    pub(super) fn next_key(
        &self,
        kinds: RangeInclusive<u8>,
        positions: &Positions,
        start: &mut Bytes,
        seeks: &mut usize,
    ) -> Result<Option<Bytes>> {
        for interval in positions.intervals() {
            let span = self.copy.span(self.copy.first_shard, interval);
            while Some(&*start) < span.end.as_ref() {
                let Some(left) = seeks.checked_sub(1) else { return Ok(None) };
                *seeks = left;
                let rest = Scan { start: span.start.clone().max(start.clone()), ..span.clone() };
                let Some(Item { key, .. }) = self.first(rest)? else {
                    *start = span.end.clone().expect("a span ends");
                    break;
                };
                if names_in(&key).is_some_and(|it| kinds.contains(&it.0)) {
                    return Ok(Some(key));
                }
                let group = &key[..keys::group_len(&key)];
                let first = [group, &[b'!', *kinds.start()]].concat();
                // Both `!` and `/` lie below `0`, and no byte of a name does.
                *start = if key < first { first } else { [group, b"0"].concat() }.into();
            }
        }
        Ok(None)
    }

    /// The id of the first letter in `outbox` that may not have arrived.
    pub fn first_waiting(&self, outbox: &Outbox) -> Result<Option<Seq>> {
        let last = self.delivered(outbox)?.map_or(0, |it| it.value.last.id);
        Ok(self.first(outbox.after(self.copy, last))?.as_ref().map(id_of))
    }

    /// Whether its receiver may have gone back since it was seen to have the kept letters of `outbox`.
    pub fn are_in_doubt(&self, outbox: &Outbox) -> Result<bool> {
        let setbacks = self.setbacks()?;
        Ok(self.delivered(outbox)?.is_some_and(|it| it.value.setbacks != setbacks))
    }

    fn setbacks(&self) -> Result<u64> {
        let mut setbacks = 0;
        for key in SETBACKS {
            let found = self.first(Scan::prefix(DEEDS_SHARD, key))?;
            setbacks ^= found.map_or(Ok(0), |it| records::decode::<u64>(&it.value))?;
        }
        Ok(setbacks)
    }

    /// That of each of `outboxes`. One with none needs a round in any case.
    pub fn standings(&self, outboxes: &[Outbox]) -> Result<Vec<Option<Standing>>> {
        let setbacks = self.setbacks()?;
        let standing = |outbox| {
            let record = self.delivered(outbox)?.map(|it| it.value);
            let sure = record.filter(|it| it.setbacks == setbacks);
            Ok(sure.map(|it| Standing { site: it.site, first: it.first.seq.min(it.last.seq) }))
        };
        outboxes.iter().map(standing).collect()
    }

    /// For each of `outboxes`, the id of a letter up to `last` that may not have arrived, or else what it keeps.
    pub fn progress(
        &self,
        outboxes: &[Outbox],
        last: Seq,
    ) -> Result<Vec<std::result::Result<Option<Kept>, Seq>>> {
        let setbacks = self.setbacks()?;
        let progress = |outbox: &Outbox| {
            // A round between these reads can only make it look again.
            let record = self.delivered(outbox)?.map(|it| it.value);
            let next = self.first(outbox.after(self.copy, record.map_or(0, |it| it.last.id)))?;
            let doubted = record.filter(|it| setbacks != it.setbacks).map(|it| it.last.id);
            let waiting = next.as_ref().map(id_of).filter(|id| *id <= last).or(doubted);
            Ok(waiting.map_or(Ok(record.map(Kept::from)), Err))
        };
        outboxes.iter().map(progress).collect()
    }

    /// Those of `outbox`, if there are any.
    pub fn kept(&self, outbox: &Outbox) -> Result<Option<Kept>> {
        Ok(self.delivered(outbox)?.map(|it| it.value.into()))
    }

    /// The same, with what deletes them, and their record unless more have come.
    pub fn release(&self, outbox: &Outbox) -> Result<Option<Release>> {
        // A later record comes with a later entry, so in this order none loses its own.
        let entry = self.item(outbox.entry(self.copy, Filed::Kept))?;
        let forget = |key, version: Seq| {
            let Scan { shard, start, end, .. } = Scan::prefix(self.copy.first_shard, key);
            Op::DeleteRange { shard, start, end, before_seq: Some(version + 1) }
        };
        Ok(self.delivered(outbox)?.map(|Saved { value, version }| {
            // They may be disowned before this is used.
            let both = [outbox, &outbox.disowned()];
            let mut ops = Vec::from(both.map(|it| it.release(self.copy, value.last.id)));
            ops.push(forget(outbox.record(self.copy), version));
            ops.extend(entry.map(|it| forget(it.key, it.version)));
            Saved { value: (value.into(), ops), version }
        }))
    }

    /// What has their shard compacted once those are deleted, since their receiver has been erased.
    pub fn condemn(&self, outbox: &Outbox) -> Result<Option<Commit>> {
        let (shard, key) = (self.copy.first_shard, outbox.record(self.copy));
        let entry = self.item(outbox.entry(self.copy, Filed::Kept))?;
        Ok(self.delivered(outbox)?.map(|Saved { value, version }| {
            let record = records::encode(&Delivered { erased: Some(value.last.id), ..value });
            let ops = entry.iter().map(|_| outbox.file(self.copy, Filed::Kept)).collect();
            let commit = Commit { ops, ..Commit::new() };
            commit.when(shard, key.clone(), Expect::Version(version)).put(shard, key, record)
        }))
    }

    /// Whether a copy of the `receiver` of `outbox` has every letter that this one counts as arrived.
    pub fn are_in(
        &self,
        outbox: &Outbox,
        receiver: &Letters<impl Fn(Scan) -> Result<Page>>,
    ) -> Result<bool> {
        let Some(Saved { value: record, .. }) = self.delivered(outbox)? else { return Ok(true) };
        let mark = receiver.get::<Seq>(outbox.mark(receiver.copy, record.course))?;
        Ok(mark.is_some_and(|it| it.value >= record.last.id))
    }

    /// The positions of the groups that have a mark at that of `receiver`.
    pub fn senders(&self, receiver: &[u8]) -> Result<Vec<Position>> {
        let marks = self.copy.own_key(Position::of(receiver), b"", &[MARK]);
        let (mut rest, mut all) = (Scan::prefix(self.copy.first_shard, marks.clone()), Vec::new());
        while let Some(Item { key, .. }) = self.first(rest.clone())? {
            rest.start = past_names(&key);
            all.extend(keys::hex(&key[marks.len()..rest.start.len() - 1]).map(Position));
        }
        let named = self.copy.own_key(Position::of(receiver), receiver, &[NAMED_MARK]);
        let mut rest = Scan::prefix(self.copy.first_shard, named);
        while let Some(Item { key, .. }) = self.first(rest.clone())? {
            rest.start = past_names(&key);
            all.extend(names_in(&key).map(|(.., sender)| Position::of(&sender)));
        }
        Ok(all)
    }

    pub(super) fn delivered(&self, outbox: &Outbox) -> Result<Option<Saved<Delivered>>> {
        self.get(outbox.record(self.copy))
    }

    fn get<T: serde::de::DeserializeOwned>(&self, key: Bytes) -> Result<Option<Saved<T>>> {
        self.item(key)?.map(|it| records::saved(&it.value, it.version)).transpose()
    }

    pub(super) fn item(&self, key: Bytes) -> Result<Option<Item>> {
        let found = self.first(Scan::prefix(self.copy.first_shard, key.clone()))?;
        Ok(found.filter(|it| it.key == key))
    }

    pub(super) fn first(&self, scan: Scan) -> Result<Option<Item>> {
        let mut rest = Scan { limit: 1, ..scan };
        loop {
            let Page { mut entries, cursor, .. } = (self.scan)(rest.clone())?;
            match (entries.pop(), cursor) {
                (None, Some(cursor)) => rest = rest.resume(cursor),
                (found, _) => return Ok(found),
            }
        }
    }
}

/// The bound above all keys that have the kind and the names of `key`.
pub(super) fn past_names(key: &[u8]) -> Bytes {
    let names = key.split(|byte| *byte == b'-').next().unwrap_or(key);
    [names, b"."].concat().into()
}
