//! Deletes the [loaded](super::loads) keys that one rule finds due, one by one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::loads::{Loads, scan_of};
use super::pass::gap;
use super::{Retention, pattern};
use crate::catalog::Ages;
use crate::shared::Shared;
use crate::tree::{Lookup, Reach};
use crate::{Commit, Expect, Result, Scan, Seq};

const PAGE_KEYS: usize = 128;
const PAGE_BYTES: usize = 64 << 10;

/// One rule, and how far it has been carried out on loaded keys.
pub(super) struct LoadPasses {
    rule: Retention,
    loads: Arc<Loads>,
    /// The commits whose keys have come of age.
    due: BTreeSet<Seq>,
    /// What the running pass has yet to read.
    scans: Vec<Scan>,
    /// It could not read some range.
    is_incomplete: bool,
    next_pass: Duration,
}

impl LoadPasses {
    pub fn new(rule: Retention, loads: Arc<Loads>) -> Self {
        let (due, scans) = Default::default();
        Self { rule, loads, due, scans, is_incomplete: false, next_pass: Duration::ZERO }
    }

    /// New loads need not wait for the next pass, since some of their keys may be due already.
    pub fn set_loads(&mut self, loads: Arc<Loads>) {
        self.due.retain(|seq| loads.age(*seq).is_some());
        (self.loads, self.next_pass) = (loads, Duration::ZERO);
    }

    pub fn is_running(&self) -> bool {
        !self.scans.is_empty()
    }

    /// Forgets what it has found, since some deletes were not saved.
    pub fn start_over(&mut self) {
        *self = Self::new(self.rule.clone(), self.loads.clone());
    }

    /// Starts a pass over the ranges of the commits that have come of age since the last.
    pub fn start_if_due(&mut self, commits: &Ages, now: Duration) {
        if self.is_running() || now < self.next_pass {
            return;
        }
        self.next_pass = now + gap(&self.rule);
        if std::mem::take(&mut self.is_incomplete) {
            self.due.clear();
        }
        // The keys of earlier commits are due by their versions alone.
        let later = commits.seq_older_than(self.rule.after) + 1;
        let prefix = pattern::prefix(&self.rule.pattern);
        let mut new = BTreeSet::new();
        for (range @ (_, [first, last]), named) in &self.loads.ranges {
            if last < prefix || (first > prefix && !first.starts_with(prefix)) {
                continue;
            }
            let mut is_due = false;
            for (seq, earlier) in self.loads.commits(named, later) {
                if !self.due.contains(&seq) && commits.of(seq) + earlier >= self.rule.after {
                    new.insert(seq);
                    is_due = true;
                }
            }
            let page = || Scan { limit: PAGE_KEYS, max_bytes: PAGE_BYTES, ..scan_of(range) };
            self.scans.extend(is_due.then(page));
        }
        self.due.append(&mut new);
    }

    /// Reads one page, and adds the deletes that it calls for. The caller must save them, or else
    /// start over. Their conditions spare a key that is written meanwhile. It gives the size of
    /// the values that those read.
    pub fn step(&mut self, shared: &Shared, commit: &mut Commit) -> usize {
        let Some(scan) = self.scans.pop() else { return 0 };
        self.delete_page(shared, scan, commit).unwrap_or_else(|error| {
            tracing::warn!(%error, "retention passed over loaded keys, and will try again");
            shared.report(&error);
            self.is_incomplete = true;
            0
        })
    }

    fn delete_page(&mut self, shared: &Shared, scan: Scan, commit: &mut Commit) -> Result<usize> {
        let (shard, head) = (scan.shard, shared.visible.load().seq);
        let Lookup::Found(page) =
            shared.tree(shard).scan(&shared.forest, &scan, head, Reach::Disk)?
        else {
            self.scans.push(scan);
            return Ok(0);
        };
        self.scans.extend(page.cursor.map(|cursor| scan.resume(cursor)));
        let mut read = 0;
        for item in page.entries {
            if self.due.contains(&item.version)
                && pattern::matched(&self.rule.pattern, &item.key).is_some()
                && self.loads.has(shard, &item.key, item.version)
            {
                read += item.value.len();
                let unchanged = std::mem::take(commit).when(
                    shard,
                    item.key.clone(),
                    Expect::Version(item.version),
                );
                *commit = unchanged.delete(shard, item.key);
            }
        }
        Ok(read)
    }
}
