//! Makes a position's records those of an earlier `seq`, when its group gets its dump of then.
//!
//! A record does not say what its commit wrote. So it ends only if the group is empty, and comes back only if
//! the dump has the whole group too. If any other load may change whether a commit is there, its record is put
//! in doubt.
//!
//! A later restore may go forward again. So each that goes leaves a *span* for one more life of a record:
//! the own key `jKEY-FROM-`, with its value. It counted from the `seq` `FROM` until that key's version.

use bytes::Bytes;
use shardroot_types::once::{self, LIFE};
use shardroot_types::{Commit, Item, Page, Result, Scan, Seq};

use crate::keys::{self, Copy};
use crate::{Covers, Position, Reload, timers};

const RECORD: u8 = b'i';
const SPAN: u8 = b'j';
/// The most keys that one commit deals with.
const PAGE: usize = 4096;

/// A walk that does so. The record of a commit that was not saved stands.
pub struct TakeBack {
    copy: Copy,
    /// What the position's own keys begin with.
    stem: Bytes,
    /// What is left to read, the last first.
    scans: Vec<Scan>,
    load: Reload,
    /// The dump is of another history, so its `seq` says nothing of this one's commits.
    is_foreign: bool,
}

impl TakeBack {
    /// That of the group at `position`, whose `load` is about to put its first key. Its store is at `head`.
    pub fn new(copy: Copy, position: Position, load: Reload, head: Seq) -> Self {
        let own = |rest: &[u8]| copy.own_key(position, &[], rest);
        // Only a record's timer shows where both are.
        let records =
            (load.is_empty || load.overwrites).then(|| timers::queue(copy, (position, &[])));
        let all = [own(&[SPAN])].into_iter().chain(records);
        let scans = all.map(|it| Scan::prefix(copy.first_shard, it).limit(PAGE)).collect();
        Self { copy, stem: own(&[]), scans, load, is_foreign: load.seq > head }
    }

    /// Whether the group is to be just what it was at the dump.
    fn is_exact(&self) -> bool {
        self.load.is_empty && self.load.covers == Covers::Group && !self.is_foreign
    }

    /// The next commit to save, through a function that scans its store.
    pub fn next(&mut self, scan: impl Fn(Scan) -> Result<Page>) -> Result<Option<Commit>> {
        let shard = self.copy.first_shard;
        let get = |key: &Bytes| Ok(scan(Scan::prefix(shard, key.clone()))?.entries.pop());
        while let Some(range) = self.scans.pop() {
            let Page { entries, cursor } = scan(range.clone())?;
            self.scans.extend(cursor.map(|it| range.resume(it)));
            let mut commit = Commit::new();
            for item in entries {
                commit = match self.kind(&item.key) {
                    SPAN => self.bring_back(commit, item, get)?,
                    _ => self.end_record(commit, item, get)?,
                };
            }
            if !commit.ops.is_empty() {
                return Ok(Some(commit));
            }
        }
        Ok(None)
    }

    /// Ends the record that `timer` is for, or puts it in doubt, unless its commit is sure to stay.
    fn end_record(
        &self,
        mut commit: Commit,
        timer: Item,
        get: impl Fn(&Bytes) -> Result<Option<Item>>,
    ) -> Result<Commit> {
        let key = Bytes::from([&timer.key[..keys::group_len(&timer.key)], &timer.value].concat());
        let Some(record) = get(&key)?.filter(|_| self.kind(&key) == RECORD) else {
            return Ok(commit);
        };
        if record.version > self.load.seen {
            return Ok(commit);
        }
        let is_later = record.version > self.load.seq;
        if !is_later && !self.is_foreign && (self.is_exact() || !self.load.is_empty) {
            return Ok(commit);
        }
        let is_gone = is_later && self.load.is_empty && once::has_stubs(&record.value);
        let (shard, doubted) = (self.copy.first_shard, once::in_doubt(&record.value));
        match once::with_its_seq(&record.value, record.version) {
            Some(saved) => commit = self.leave_span(commit, &record, saved.into()),
            None if is_gone && record.value == doubted => {
                commit = self.leave_span(commit, &record, record.value.clone());
            }
            None => return Ok(commit),
        }
        Ok(match is_gone {
            // Its timer would cut the next record's life short.
            true => commit.delete(shard, key).delete(shard, timer.key),
            false => commit.put(shard, key, doubted),
        })
    }

    fn leave_span(&self, commit: Commit, of: &Item, value: Bytes) -> Commit {
        let from = format!("-{:016x}-", of.version);
        let key = [&self.stem[..], &[SPAN], &of.key[self.stem.len()..], from.as_bytes()].concat();
        self.put_timed(commit, key.into(), value)
    }

    /// Puts back what `span` has, if that counted at the `seq` of the dump.
    fn bring_back(
        &self,
        commit: Commit,
        span: Item,
        get: impl Fn(&Bytes) -> Result<Option<Item>>,
    ) -> Result<Commit> {
        let (own, from) =
            span.key[self.stem.len() + 1..].split_last_chunk::<18>().expect("it is a span");
        let key = Bytes::from([&self.stem, own].concat());
        let counted =
            keys::hex(&from[1..17]).is_some_and(|it| (it..span.version).contains(&self.load.seq));
        Ok(match self.is_exact() {
            _ if !(counted || self.is_foreign) || get(&key)?.is_some() => commit,
            true => self.put_timed(commit, key, span.value),
            false => self.put_timed(commit, key, once::in_doubt(&span.value).into()),
        })
    }

    fn put_timed(&self, commit: Commit, key: Bytes, value: Bytes) -> Commit {
        let timer = timers::set(self.copy, &key, None, LIFE, commit.ops.len() + 1);
        commit.put(self.copy.first_shard, key, value).op(timer)
    }

    fn kind(&self, key: &[u8]) -> u8 {
        key[self.stem.len()]
    }
}
