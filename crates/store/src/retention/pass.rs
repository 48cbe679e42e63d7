//! Finds the shards in which one rule has keys to delete.
//!
//! A pass goes round the shards, and searches each for a key that is due. Where keys keep expiring
//! it meets one at once. A search that meets none has seen the oldest key of the kind, so that
//! shard is left alone until that key is due.

use std::time::Duration;

use super::{Retention, pattern};
use crate::catalog::Catalog;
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

/// One rule, and how far it has been carried out.
pub(super) struct Passes {
    rule: Retention,
    /// For each shard: no key of the kind has a version below this.
    oldest: Vec<Seq>,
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
    pub fn new(rule: Retention, shards: u32, commits: u64) -> Self {
        Self {
            rule,
            oldest: vec![1; shards as usize],
            before_seq: 1,
            shard: shards,
            search: None,
            is_incomplete: false,
            next_pass: Duration::ZERO,
            commits_at_end: commits,
        }
    }

    pub fn is_running(&self) -> bool {
        (self.shard as usize) < self.oldest.len()
    }

    /// Starts a pass if it is time for one, and more commits have come of age since the last.
    pub fn start_if_due(&mut self, shared: &Shared) {
        if self.is_running() || shared.now() < self.next_pass {
            return;
        }
        let before_seq = shared.seq_older_than(self.rule.after) + 1;
        if std::mem::take(&mut self.is_incomplete) || before_seq > self.before_seq {
            (self.before_seq, self.shard) = (before_seq, 0);
            self.next_pass = shared.now() + gap(&self.rule);
        }
    }

    /// Reads at most one page, and gives a shard's operation if it needs one. The caller must save
    /// that, or else start over. `commits` counts those that callers have made.
    pub fn step(&mut self, shared: &Shared, catalog: &Catalog, commits: u64) -> Option<Op> {
        while self.is_running() && !self.may_be_due(catalog) {
            self.leave_shard(commits);
        }
        if !self.is_running() {
            return None;
        }
        let shard = self.shard;
        let is_due = match self.search_page(shared, commits > self.commits_at_end) {
            Ok(verdict) => verdict?,
            Err(error) => {
                tracing::warn!(shard, %error, "retention passed over a shard, and will try again");
                shared.report(&error);
                self.is_incomplete = true;
                false
            }
        };
        self.leave_shard(commits);
        is_due.then(|| {
            self.oldest[shard as usize] = self.before_seq;
            self.operation(shard)
        })
    }

    fn may_be_due(&self, catalog: &Catalog) -> bool {
        let oldest = self.oldest[self.shard as usize];
        oldest < self.before_seq && oldest <= catalog.shard(self.shard).last_seq()
    }

    fn leave_shard(&mut self, commits: u64) {
        (self.shard, self.search) = (self.shard + 1, None);
        if !self.is_running() {
            self.commits_at_end = commits;
        }
    }

    /// Whether the shard needs its operation, or `None` if the search must go on.
    fn search_page(&mut self, shared: &Shared, is_under_load: bool) -> Result<Option<bool>> {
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
            _ if search.oldest < self.before_seq => Some(true),
            None => {
                self.oldest[self.shard as usize] = search.oldest;
                Some(false)
            }
            Some(cursor) => {
                search.scan.start = cursor;
                (is_under_load && search.pages >= PAGES_UNDER_LOAD).then_some(true)
            }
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
