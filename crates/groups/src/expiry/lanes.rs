//! Carries out one of the pool's rules lane by lane, in a copy that has groups which it must spare.
//!
//! It visits only the lanes that have a key due, so a spared group costs the others nothing for each
//! group that has none.

use std::ops::Range;
use std::time::Duration;

use shardroot_store::{Bytes, Commit, Op, Retention, Scan, Seq, ShardId, Store, Sweep};

use super::{EACH_LANE, group_of, past};
use crate::keys::{self, Copy};

/// The most lanes of one group that share a commit.
const LANES: usize = 256;

/// One rule's way through one copy. It keeps nothing that cannot be read again.
pub(super) struct Lanes {
    /// As the pool has it.
    pub rule: Retention,
    /// The latest pass answers for the keys of these versions. Earlier passes have dealt with lower ones.
    versions: Range<Seq>,
    /// The next must answer for those from this on too.
    owed: Option<Seq>,
    /// Where the pass goes on, unless it has ended.
    at: Option<(ShardId, Bytes)>,
    next_pass: Duration,
}

/// What a slice of work may yet read: pages with nothing due, and due keys.
pub(super) type Budget<'a> = (&'a mut usize, &'a mut usize);

impl Lanes {
    pub fn new(rule: Retention) -> Self {
        Self { rule, versions: 1..1, owed: None, at: None, next_pass: Duration::ZERO }
    }

    /// Says that a commit of the latest pass may not have been saved.
    pub fn repeat(&mut self) {
        self.owed.get_or_insert(self.versions.start);
    }

    /// Says that it may have spared groups which it now must not.
    pub fn start_over(&mut self) {
        self.owed = Some(1);
    }

    /// Goes on within its budget, and gives commits of one group each. `spares` is asked of stored groups.
    pub fn advance(
        &mut self,
        (store, copy): (&Store, Copy),
        seq_older_than: impl FnOnce(Duration) -> Seq,
        spares: impl Fn(&[u8]) -> bool,
        (pages, seeks): Budget<'_>,
    ) -> Vec<Commit> {
        let now = store.env().clock.monotonic();
        if self.at.is_none() && now >= self.next_pass {
            self.next_pass = now + Sweep::gap(&self.rule);
            let (owed, end) = (self.owed.take(), seq_older_than(self.rule.after) + 1);
            if owed.is_some() || end > self.versions.end {
                self.versions = owed.unwrap_or(self.versions.end).min(end)..end;
                self.at = Some((copy.first_shard, Bytes::new()));
            }
        }
        let pattern = [&copy.key(b"*"), EACH_LANE, &self.rule.pattern].concat();
        let (mut commits, mut last) = (Vec::<Commit>::new(), Bytes::new());
        // A long search for one rule must not hold up another, so each takes a step at least.
        while let Some((shard, start)) = self.at.take() {
            let found = store.seek_due((shard, &start), &pattern, self.versions.clone());
            let found = found.unwrap_or_else(|_| {
                self.repeat();
                None
            });
            let spent = if let Some((_, true)) = found { &mut *seeks } else { &mut *pages };
            *spent = spent.saturating_sub(1);
            self.at = match found {
                None => copy.all_shards().find(|it| *it > shard).map(|it| (it, Bytes::new())),
                Some((key, false)) => Some((shard, key)),
                Some((key, true)) if spares(&group_of(&key)) => {
                    Some((shard, past(&group_of(&key))))
                }
                Some((key, true)) => {
                    let (group, lane) = (group_of(&key), key.slice(..keys::prefix_len(&key)));
                    let pattern = [&lane[..], &self.rule.pattern].concat().into();
                    // Feeds show a rule's deletes as this, and never as a range.
                    let op = Op::Expire { shard, pattern, before_seq: self.versions.end };
                    match commits.last_mut().filter(|it| last == group && it.ops.len() < LANES) {
                        Some(commit) => commit.ops.push(op),
                        None => commits.push(Commit::new().op(op)),
                    }
                    last = group;
                    Scan::prefix(shard, lane).end.map(|end| (shard, end))
                }
            };
            if *pages == 0 || *seeks == 0 {
                break;
            }
        }
        commits
    }
}
