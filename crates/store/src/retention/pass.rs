//! Finds the shards in which one rule has keys to delete.
//!
//! A pass goes round the shards, and searches each for a key that is due. Where keys keep expiring
//! it meets one at once. A search that meets none has seen the oldest key of the kind, so that
//! shard is left alone until that key is due.
//!
//! A shard is written only once a due key has been seen in it. To show that there is none may take
//! all its keys, so a long search is set aside, and goes on between the steps of later passes. Those
//! look only for the versions that have come of age since, which lie in the shard's newer runs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::search::Search;
use super::{Retention, pattern};
use crate::catalog::Catalog;
use crate::ledger::Ledger;
use crate::shared::Shared;
use crate::tree::Found;
use crate::{Bytes, Error, Op, Scan, Seq, ShardId};

/// A rule has this many passes in the length of its age, and at most one a second.
const PASSES_PER_AGE: u32 = 64;
const SHORTEST_GAP: Duration = Duration::from_secs(1);

/// A search reads this many pages before another has its turn.
const PAGES_PER_TURN: u32 = 8;
/// One may be reading all of the shard, which must not hold up the one for its later versions.
const LONG_SEARCHES_PER_SHARD: usize = 2;
/// A search takes about as much memory as this many versions.
const SLOTS_PER_SEARCH: usize = 16;

/// The least time from the start of one of a rule's passes to the next.
pub(crate) fn gap(rule: &Retention) -> Duration {
    (rule.after / PASSES_PER_AGE).max(SHORTEST_GAP)
}

/// Deletes the keys of `pattern` that are older than `before_seq`. A plain prefix is a range, whose tables
/// can go unread.
fn operation(shard: ShardId, pattern: Bytes, before_seq: Seq) -> Op {
    if pattern::prefix(&pattern) != pattern {
        return Op::Expire { shard, pattern, before_seq };
    }
    let Scan { start, end, .. } = Scan::prefix(shard, pattern);
    Op::DeleteRange { shard, start, end, before_seq: Some(before_seq) }
}

/// When each shard last changed, as of the last saved commit.
pub(crate) struct Saved {
    pub head: Seq,
    returned: Catalog,
    unreturned: BTreeMap<ShardId, Seq>,
}

impl Saved {
    pub fn of(ledger: &Ledger) -> Self {
        let unreturned = ledger.unreturned_changes().collect();
        Self { head: ledger.saved().head.seq, returned: ledger.catalog.clone(), unreturned }
    }

    fn last_seq(&self, shard: ShardId) -> Seq {
        self.unreturned
            .get(&shard)
            .map_or_else(|| self.returned.shard(shard).last_seq(), |&seq| seq)
    }
}

/// One rule, and how far it has been carried out.
pub(crate) struct Passes {
    rule: Retention,
    shards: Range<ShardId>,
    /// For each group of neighbouring shards: no key of the kind has a version below this, unless
    /// a long search is still looking for it. A group is one shard, unless the rules are too many for that.
    oldest: Vec<Seq>,
    /// The same for those shards of its present group that the pass has left.
    oldest_so_far: Seq,
    /// The latest pass deletes versions below this.
    before_seq: Seq,
    /// The shard that it has come to, or the one past its last once it has ended.
    shard: ShardId,
    search: Option<Search>,
    /// The searches that were set aside, by their shard and the `before_seq` that they answer for.
    long: BTreeMap<(ShardId, Seq), Search>,
    /// The first of those from here on has the next turn.
    turn: (ShardId, Seq),
    /// They and the pass take steps alternately.
    is_long_next: bool,
    slots: usize,
    /// It has passed over some shard.
    is_incomplete: bool,
    next_pass: Duration,
}

impl Passes {
    /// It remembers at most about so many `slots` of versions, and as much again of searches.
    pub fn new(rule: Retention, shards: Range<ShardId>, slots: usize) -> Self {
        Self {
            rule,
            oldest: vec![1; slots.clamp(1, shards.len())],
            oldest_so_far: Seq::MAX,
            before_seq: 1,
            shard: shards.end,
            shards,
            search: None,
            long: BTreeMap::new(),
            turn: (0, 0),
            is_long_next: false,
            slots,
            is_incomplete: false,
            next_pass: Duration::ZERO,
        }
    }

    pub fn rule(&self) -> &Retention {
        &self.rule
    }

    /// Whether it may go on, for `rule` and within `slots`.
    pub fn serves(&self, rule: &Retention, slots: usize) -> bool {
        self.rule == *rule && self.oldest.len() <= slots.max(1)
    }

    pub fn is_running(&self) -> bool {
        self.is_in_pass() || !self.long.is_empty()
    }

    /// Whether the pass, at its pace so far, will not have ended when the next is due.
    pub fn is_late(&self, now: Duration) -> bool {
        let left = gap(&self.rule)
            .mul_f64(f64::from(self.shards.end - self.shard) / self.shards.len() as f64);
        self.is_in_pass() && now + left > self.next_pass + SHORTEST_GAP
    }

    fn is_in_pass(&self) -> bool {
        self.shard < self.shards.end
    }

    /// Whether the latest pass could not read some shard.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// The latest pass's operation, for every shard.
    pub fn operations(&self) -> Vec<Op> {
        self.shards.clone().map(|shard| self.operation(shard)).collect()
    }

    /// Forgets what it has found, since some operations were not saved.
    pub fn start_over(&mut self) {
        *self = Self::new(self.rule.clone(), self.shards.clone(), self.slots);
    }

    /// Starts a pass if it is time for one, and more commits have come of age since the last.
    pub fn start_if_due(&mut self, seq_older_than: impl FnOnce(Duration) -> Seq, now: Duration) {
        if self.is_in_pass() || now < self.next_pass {
            return;
        }
        let before_seq = seq_older_than(self.rule.after) + 1;
        if std::mem::take(&mut self.is_incomplete) || before_seq > self.before_seq {
            (self.before_seq, self.shard) = (before_seq, self.shards.start);
            self.next_pass = now + gap(&self.rule);
        }
    }

    /// Reads at most one page, and gives a shard's operation if it needs one. The caller must save
    /// that, or else start over.
    pub fn step(&mut self, shared: &Shared, saved: &Saved) -> Option<Op> {
        self.is_long_next = !self.is_long_next;
        let pass_waits = !self.is_in_pass() || self.long.len() > self.slots / SLOTS_PER_SEARCH;
        let shard = match !self.long.is_empty() && (pass_waits || self.is_long_next) {
            true => self.step_long(shared),
            false => self.step_pass(shared, saved),
        }?;
        // The operation deletes whatever they would find.
        self.long.extract_if(searches_of(shard), |_, _| true).for_each(drop);
        Some(self.operation(shard))
    }

    /// Goes on with the pass, and gives a shard in which it has met a due key.
    fn step_pass(&mut self, shared: &Shared, saved: &Saved) -> Option<ShardId> {
        let mut search = self.search.take().or_else(|| self.next_search(saved))?;
        let shard = search.shard;
        match search.step(shared, self.before_seq) {
            Ok(Some(Found::Due)) => {
                self.leave_shard(self.before_seq);
                return Some(shard);
            }
            Ok(Some(Found::NoneBelow(oldest))) => self.leave_shard(oldest),
            Ok(None) if search.pages < PAGES_PER_TURN => self.search = Some(search),
            Ok(None) => {
                let key = (shard, self.before_seq);
                if self.long.get(&key).is_none_or(|begun| search.from < begun.from) {
                    self.long.insert(key, search);
                }
                self.leave_shard(self.before_seq);
            }
            Err(error) => {
                self.give_up(shared, &search, &error);
                self.leave_shard(search.from);
            }
        }
        None
    }

    /// Moves on to the next shard that may have a due key, if there is one.
    fn next_search(&mut self, saved: &Saved) -> Option<Search> {
        loop {
            let (shard, known) = (self.shard, *self.oldest.get(self.group(self.shard))?);
            if known > saved.last_seq(shard) {
                self.leave_shard(known.max(saved.head + 1));
            } else if known >= self.before_seq {
                self.leave_shard(known);
            } else if self.long.range(searches_of(shard)).count() >= LONG_SEARCHES_PER_SHARD {
                self.is_incomplete = true;
                self.leave_shard(known);
            } else {
                return Some(Search::new(shard, &self.rule.pattern, known, saved.head));
            }
        }
    }

    /// Goes on with a long search, and gives its shard if it has met a due key.
    fn step_long(&mut self, shared: &Shared) -> Option<ShardId> {
        let turn @ (shard, seq) = *self.long.range(self.turn..).chain(&self.long).next()?.0;
        let mut search = self.long.remove(&turn)?;
        match search.step(shared, self.before_seq) {
            Ok(Some(Found::Due)) => {
                self.learn(shard, 1..self.before_seq);
                return Some(shard);
            }
            Ok(Some(Found::NoneBelow(oldest))) => self.learn(shard, search.from..oldest),
            Ok(None) => {
                self.turn = (shard, seq + Seq::from(search.pages.is_multiple_of(PAGES_PER_TURN)));
                self.long.insert(turn, search);
            }
            Err(error) => self.give_up(shared, &search, &error),
        }
        None
    }

    /// Notes that no key of the kind in `shard` has any of these `versions`.
    fn learn(&mut self, shard: ShardId, versions: Range<Seq>) {
        let group = self.group(shard);
        if self.oldest.len() == self.shards.len() && versions.contains(&self.oldest[group]) {
            self.oldest[group] = versions.end;
        }
    }

    /// Leaves what `search` was to find to the next pass.
    fn give_up(&mut self, shared: &Shared, search: &Search, error: &Error) {
        let (shard, group) = (search.shard, self.group(search.shard));
        tracing::warn!(shard, %error, "retention passed over a shard, and will try again");
        shared.report(error);
        self.is_incomplete = true;
        self.oldest[group] = self.oldest[group].min(search.from);
        if group == self.group(self.shard) {
            self.oldest_so_far = self.oldest_so_far.min(search.from);
        }
    }

    /// The shard past the last is past the last group too.
    fn group(&self, shard: ShardId) -> usize {
        (shard - self.shards.start) as usize * self.oldest.len() / self.shards.len()
    }

    /// Moves on from a shard that will have no key of the kind below `oldest`.
    fn leave_shard(&mut self, oldest: Seq) {
        let group = self.group(self.shard);
        self.oldest_so_far = self.oldest_so_far.min(oldest);
        self.shard += 1;
        if self.group(self.shard) != group {
            self.oldest[group] = std::mem::replace(&mut self.oldest_so_far, Seq::MAX);
        }
    }

    fn operation(&self, shard: ShardId) -> Op {
        operation(shard, self.rule.pattern.clone(), self.before_seq)
    }
}

fn searches_of(shard: ShardId) -> Range<(ShardId, Seq)> {
    (shard, 0)..(shard + 1, 0)
}
