//! Finds the shards in which one rule has keys to delete.
//!
//! A pass goes round the shards, and searches each for a key that is due. Where keys keep expiring
//! it meets one at once. A search that meets none has seen the oldest key of the kind, so that
//! shard is left alone until that key is due.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Retention, pattern};
use crate::catalog::{Ages, Catalog};
use crate::ledger::Ledger;
use crate::shared::Shared;
use crate::tree::{Lookup, Reach};
use crate::{Op, Result, Scan, Seq, ShardId};

/// A rule has this many passes in the length of its age, and at most one a second.
const PASSES_PER_AGE: u32 = 64;
const SHORTEST_GAP: Duration = Duration::from_secs(1);

pub(super) const PAGE_KEYS: usize = 128;
pub(super) const PAGE_BYTES: usize = 64 << 10;
/// In a store that takes commits anyway, a search gives up after this many pages, and the shard
/// gets its operation. That costs far less than reading on, even if it deletes nothing.
const PAGES_UNDER_LOAD: u32 = 8;

/// The least time from the start of one of a rule's passes to the next.
pub(super) fn gap(rule: &Retention) -> Duration {
    (rule.after / PASSES_PER_AGE).max(SHORTEST_GAP)
}

/// When each shard last changed, as of the last saved commit.
pub(super) struct Saved {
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
pub(super) struct Passes {
    rule: Retention,
    shards: u32,
    /// For each group of neighbouring shards: no key of the kind has a version below this. A group
    /// is one shard, unless the rules are too many for that.
    oldest: Vec<Seq>,
    /// The same for those shards of its present group that the pass has left.
    oldest_so_far: Seq,
    /// The latest pass deletes versions below this.
    before_seq: Seq,
    /// The shard that it has come to, or the shard count once it has ended.
    shard: ShardId,
    search: Option<Search>,
    /// It could not read some shard.
    is_incomplete: bool,
    next_pass: Duration,
    /// How many commits callers had made when the last pass ended.
    commits_at_end: u64,
}

struct Search {
    scan: Scan,
    pages: u32,
    oldest: Seq,
}

impl Passes {
    /// It remembers at most about so many `slots` of versions.
    pub fn new(rule: Retention, shards: u32, slots: usize, commits: u64) -> Self {
        Self {
            rule,
            shards,
            oldest: vec![1; slots.clamp(1, shards as usize)],
            oldest_so_far: Seq::MAX,
            before_seq: 1,
            shard: shards,
            search: None,
            is_incomplete: false,
            next_pass: Duration::ZERO,
            commits_at_end: commits,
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
        self.shard < self.shards
    }

    /// Forgets what it has found, since some operations were not saved.
    pub fn start_over(&mut self) {
        *self = Self::new(self.rule.clone(), self.shards, self.oldest.len(), self.commits_at_end);
    }

    /// Starts a pass if it is time for one, and more commits have come of age since the last.
    pub fn start_if_due(&mut self, ages: &Ages, now: Duration) {
        if self.is_running() || now < self.next_pass {
            return;
        }
        let before_seq = ages.seq_older_than(self.rule.after) + 1;
        if std::mem::take(&mut self.is_incomplete) || before_seq > self.before_seq {
            (self.before_seq, self.shard) = (before_seq, 0);
            self.next_pass = now + gap(&self.rule);
        }
    }

    /// Reads at most one page, and gives a shard's operation if it needs one. The caller must save
    /// that, or else start over. `commits` counts those that callers have made.
    pub fn step(&mut self, shared: &Shared, saved: &Saved, commits: u64) -> Option<Op> {
        let known = loop {
            let known = *self.oldest.get(self.group(self.shard))?;
            if known > saved.last_seq(self.shard) {
                self.leave_shard(known.max(saved.head + 1), commits);
            } else if known >= self.before_seq {
                self.leave_shard(known, commits);
            } else {
                break known;
            }
        };
        let shard = self.shard;
        let oldest = match self.search_page(shared, commits > self.commits_at_end) {
            Ok(oldest) => oldest?,
            Err(error) => {
                tracing::warn!(shard, %error, "retention passed over a shard, and will try again");
                shared.report(&error);
                self.is_incomplete = true;
                self.leave_shard(known, commits);
                return None;
            }
        };
        self.leave_shard(oldest.max(self.before_seq), commits);
        (oldest < self.before_seq).then(|| self.operation(shard))
    }

    /// The shard count itself is past the last group.
    fn group(&self, shard: ShardId) -> usize {
        shard as usize * self.oldest.len() / self.shards as usize
    }

    /// Moves on from a shard that will have no key of the kind below `oldest`.
    fn leave_shard(&mut self, oldest: Seq, commits: u64) {
        let group = self.group(self.shard);
        self.oldest_so_far = self.oldest_so_far.min(oldest);
        (self.shard, self.search) = (self.shard + 1, None);
        if self.group(self.shard) != group {
            self.oldest[group] = std::mem::replace(&mut self.oldest_so_far, Seq::MAX);
        }
        if !self.is_running() {
            self.commits_at_end = commits;
        }
    }

    /// A version that no key of the kind in the shard is below, or else one that shows the shard to
    /// need its operation. `None` if the search must go on.
    fn search_page(&mut self, shared: &Shared, is_under_load: bool) -> Result<Option<Seq>> {
        let (pattern, head) = (&self.rule.pattern, shared.visible.load().seq);
        let search = self.search.get_or_insert_with(|| {
            let range = Scan::prefix(self.shard, pattern.slice_ref(pattern::prefix(pattern)));
            let scan = Scan { limit: PAGE_KEYS, max_bytes: PAGE_BYTES, ..range };
            Search { scan, pages: 0, oldest: head + 1 }
        });
        let found =
            shared.tree(self.shard).scan(&shared.forest, &search.scan, head, Reach::Disk)?;
        let Lookup::Found(page) = found else { return Ok(None) };
        let of_the_kind =
            page.entries.iter().filter(|item| pattern::matched(pattern, &item.key).is_some());
        search.oldest = of_the_kind.map(|item| item.version).fold(search.oldest, Seq::min);
        search.pages += 1;
        Ok(match page.cursor {
            Some(cursor) if search.oldest >= self.before_seq => {
                search.scan.start = cursor;
                (is_under_load && search.pages >= PAGES_UNDER_LOAD).then_some(0)
            }
            _ => Some(search.oldest),
        })
    }

    /// A plain prefix is a range, whose tables can go unread.
    fn operation(&self, shard: ShardId) -> Op {
        let (pattern, before_seq) = (self.rule.pattern.clone(), self.before_seq);
        if pattern::prefix(&pattern) != pattern {
            return Op::Expire { shard, pattern, before_seq };
        }
        let Scan { start, end, .. } = Scan::prefix(shard, pattern);
        Op::DeleteRange { shard, start, end, before_seq: Some(before_seq) }
    }
}
