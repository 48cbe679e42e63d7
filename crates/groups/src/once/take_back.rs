//! Makes a position's records and stubs those of an earlier `seq`, when its group gets its dump of then.
//!
//! A later restore may go forward again. So each that goes leaves a *span* for one more life of a record:
//! the own key `jKEY-FROM-`, with its value. It counted from the `seq` `FROM` until that key's version.

use bytes::Bytes;
use shardroot_types::once::{self, LIFE};
use shardroot_types::{Commit, Item, Page, Result, Scan, Seq};

use crate::keys::{self, Copy};
use crate::{Position, post, records, timers};

const RECORD: u8 = b'i';
const SPAN: u8 = b'j';
/// The most keys that one commit deals with.
const PAGE: usize = 4096;

/// What a load leaves of the commits that came after its dump.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Later {
    /// Nothing, since the group is empty. Their keys end.
    Go,
    /// Any part, since it overwrites. Their keys are put in doubt.
    MayStay,
    /// Every value. Their keys stand. Such a load stops at the first key that has another value, so it
    /// may bring nothing back.
    Stay,
    /// The same, once that load has saved its last key.
    Stayed,
}

/// A walk that does so. The record of a commit that was not saved stands.
pub struct TakeBack {
    copy: Copy,
    /// What the position's own keys begin with.
    stem: Bytes,
    /// What is left to read, the last first.
    scans: Vec<Scan>,
    after: Seq,
    later: Later,
    has_noted: bool,
}

impl TakeBack {
    /// That of the group at `position`, which gets its dump of `after`.
    pub fn new(copy: Copy, position: Position, after: Seq, later: Later) -> Self {
        let own = |rest: &[u8]| copy.own_key(position, &[], rest);
        let stubs = (later == Later::Go).then(|| own(&[post::STUB]));
        // Only a record's timer shows where both are.
        let only_adds = matches!(later, Later::Stay | Later::Stayed);
        let records = (!only_adds).then(|| timers::queue(copy, (position, &[])));
        let all = [own(&[SPAN])].into_iter().chain(records).chain(stubs);
        let scans = all.map(|it| Scan::prefix(copy.first_shard, it).limit(PAGE)).collect();
        Self { copy, stem: own(&[]), scans, after, later, has_noted: false }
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
                    post::STUB if item.version > self.after => {
                        self.leave_span(commit, &item, item.value.clone()).delete(shard, item.key)
                    }
                    post::STUB => commit,
                    _ => self.end_record(commit, item, get)?,
                };
            }
            if !commit.ops.is_empty() {
                return Ok(Some(commit));
            }
        }
        if std::mem::replace(&mut self.has_noted, true) {
            return Ok(None);
        }
        // It tells couriers which commits are gone, so it must not outlast a load that brings some back.
        let key = Bytes::from([&self.stem[..], &[post::RESTORED]].concat());
        let last = get(&key)?.map(|it| records::decode::<Seq>(&it.value)).transpose()?;
        Ok(match self.later {
            Later::Go => Some(Commit::new().put(shard, key, records::encode(&self.after))),
            Later::Stay => None,
            _ => last.filter(|it| *it < self.after).map(|_| Commit::new().delete(shard, key)),
        })
    }

    /// Ends the record that `timer` is for, if that is of a later commit.
    fn end_record(
        &self,
        mut commit: Commit,
        timer: Item,
        get: impl Fn(&Bytes) -> Result<Option<Item>>,
    ) -> Result<Commit> {
        let key = Bytes::from([&timer.key[..keys::group_len(&timer.key)], &timer.value].concat());
        let is_later = |it: &Item| self.kind(&key) == RECORD && it.version > self.after;
        let Some(record) = get(&key)?.filter(is_later) else { return Ok(commit) };
        let (shard, doubted) = (self.copy.first_shard, once::in_doubt(&record.value));
        match once::with_its_seq(&record.value, record.version) {
            Some(saved) => commit = self.leave_span(commit, &record, saved.into()),
            None if self.later == Later::Go && record.value == doubted => {
                commit = self.leave_span(commit, &record, record.value.clone());
            }
            None => return Ok(commit),
        }
        Ok(match self.later {
            // Its timer would cut the next record's life short.
            Later::Go => commit.delete(shard, key).delete(shard, timer.key),
            _ => commit.put(shard, key, doubted),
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
            keys::hex(&from[1..17]).is_some_and(|it| (it..span.version).contains(&self.after));
        Ok(match self.kind(&key) {
            _ if !counted || get(&key)?.is_some() => commit,
            RECORD if matches!(self.later, Later::Stay | Later::Stayed) => {
                self.put_timed(commit, key, once::in_doubt(&span.value).into())
            }
            RECORD => self.put_timed(commit, key, span.value),
            // A stub has no form for doubt, and one without its letter would drop that letter's replay.
            _ if self.later == Later::Stay => commit,
            _ => commit.put(self.copy.first_shard, key, span.value),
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
