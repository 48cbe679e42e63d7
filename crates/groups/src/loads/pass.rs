//! Finds the keys of a group's loads that one rule has come to.
//!
//! A floor cannot expire those, since keys of lower versions may be younger. So each is deleted by
//! name, if it still has its version.

use std::collections::VecDeque;
use std::time::Duration;

use shardroot_store::timers::spell;
use shardroot_store::{Bytes, Commit, Expect, Item, Result, Retention, Scan, Seq, Store, matched};

use super::{BIAS, Span, birth_in, scan};
use crate::keys::{self, Copy};
use crate::records;

/// The most keys that it reads at a time. One commit deletes a few times as many.
const PAGE: usize = 256;
/// How often it looks for loads that have come of age, in the time of the rule.
const PASSES_PER_AGE: u32 = 64;

/// One rule's way through one group's loads. It keeps nothing that cannot be read again.
pub(crate) struct Pass {
    pub rule: Retention,
    /// It has dealt with the loads that have neither a higher version nor a later birth.
    done: (Seq, u64),
    /// What `done` becomes when the present round ends, and the loads that it has yet to read.
    round: Option<((Seq, u64), Scan)>,
    load: Option<Load>,
    /// On its copy's clock, no round begins before this.
    next: u64,
}

/// A load that is due.
struct Load {
    key: Bytes,
    version: Seq,
    unread: VecDeque<Scan>,
    /// Some of its keys do not match the rule, and keep their age.
    is_needed: bool,
}

impl Pass {
    pub fn new(rule: Retention) -> Self {
        Self { rule, done: (0, 0), round: None, load: None, next: 0 }
    }

    /// Says that there may be new loads, which may be due already.
    pub fn hurry(&mut self) {
        self.next = 0;
    }

    /// Goes on for as many as `pages`, which it counts down. Its commit must be saved, or else it must
    /// be made anew. `clock` reads that of `copy`.
    pub fn advance(
        &mut self,
        store: &Store,
        (copy, group): (Copy, &[u8]),
        clock: impl Fn() -> u64,
        pages: &mut usize,
    ) -> Result<Commit> {
        let mut commit = Commit::new();
        while *pages > 0 && commit.ops.len() < 4 * PAGE {
            if let Some(load) = &mut self.load {
                *pages -= 1;
                commit = load.read_on(store, &self.rule.pattern, commit)?;
                if let Some(Load { key, .. }) =
                    self.load.take_if(|it| it.unread.is_empty()).filter(|it| !it.is_needed)
                {
                    commit = commit.delete(copy.first_shard, key);
                }
            } else if let Some((goal, rest)) = self.round.take() {
                *pages -= 1;
                let mut page = store.scan(rest.clone().limit(1))?;
                let Some(found) = page.entries.pop() else {
                    self.done = goal;
                    continue;
                };
                self.round = Some((goal, rest.resume([&found.key[..], b"\0"].concat().into())));
                let is_new =
                    found.version > self.done.0 || birth_in(&found.key) > Some(self.done.1);
                // A later one may have been made by a clock that has gone back since.
                if is_new && found.version <= goal.0 {
                    self.load = Some(Load::of(copy, group, found)?);
                }
            } else {
                let (seq, now) = (store.head().seq, clock());
                if now < self.next {
                    break;
                }
                let micros = |span: Duration| u64::try_from(span.as_micros()).unwrap_or(u64::MAX);
                self.next =
                    now.saturating_add(micros(self.rule.after / PASSES_PER_AGE).max(250_000));
                let Some(last) = (now + BIAS).checked_sub(micros(self.rule.after)) else { break };
                let all = scan(copy, group);
                let end = Some([&all.start[..], &spell(last + 1)].concat().into());
                self.round = Some(((seq, last), Scan { end, ..all }));
            }
        }
        Ok(commit)
    }
}

impl Load {
    fn of(copy: Copy, group: &[u8], Item { key, value, version }: Item) -> Result<Self> {
        let scan = |Span(first, last)| {
            let (start, end) = ([group, &first].concat(), [group, &last, b"\0"].concat());
            let stem = keys::split(&start).map_or(&[][..], |(_, stored)| stored.stem);
            Scan::range(copy.shard_of(keys::hash(stem)), start, end).limit(PAGE)
        };
        let unread = records::decode::<Vec<Span>>(&value)?.into_iter().map(scan).collect();
        Ok(Self { key, version, unread, is_needed: false })
    }

    /// Adds the deletes of its keys in the next page that match `pattern`.
    fn read_on(&mut self, store: &Store, pattern: &[u8], mut commit: Commit) -> Result<Commit> {
        let Some(scan) = self.unread.pop_front() else { return Ok(commit) };
        let page = store.scan(Scan { max_bytes: 1 << 20, ..scan.clone() })?;
        for Item { key, version, .. } in
            page.entries.into_iter().filter(|it| it.version == self.version)
        {
            if matched(pattern, &key[keys::prefix_len(&key)..]).is_some() {
                let key = Bytes::copy_from_slice(&key);
                commit = commit.when(scan.shard, key.clone(), Expect::Version(version));
                commit = commit.delete(scan.shard, key);
            } else {
                self.is_needed = true;
            }
        }
        page.cursor
            .into_iter()
            .for_each(|cursor| self.unread.push_front(scan.clone().resume(cursor)));
        Ok(commit)
    }
}
