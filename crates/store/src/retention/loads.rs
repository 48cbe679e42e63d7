//! Keys that were moved here from another store, and so are older than their versions say.
//!
//! A floor cannot expire them, since older versions around them must stay. So the store lists the
//! commits that loaded them and the ranges that they lie in, and retention deletes them one by one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::pass::{PAGE_BYTES, PAGE_KEYS, gap};
use super::{Retention, pattern};
use crate::catalog::Ages;
use crate::shared::Shared;
use crate::tree::{Lookup, Reach};
use crate::{Commit, Expect, Item, Result, Scan, Seq, ShardId};

/// The lists lie in the manifest, so the earliest loads are forgotten beyond these. Their keys
/// then count their age from the load, which only delays them.
const MOST_COMMITS: usize = 1 << 16;
const MOST_RANGES: usize = 1 << 16;
const MOST_RANGE_BYTES: usize = 4 << 20;

/// A shard with its first and last key, and the first commit of a stretch that named them.
type Range = (ShardId, [Bytes; 2], Seq);

/// What [`Op::Backdate`](crate::Op::Backdate)s have said.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loads {
    /// The age in microseconds that each commit's keys came with.
    ages: BTreeMap<Seq, u64>,
    /// The last commit of each range's stretch. Every commit of `ages` in the stretch named it.
    ranges: BTreeMap<Range, Seq>,
}

impl Loads {
    pub fn add(&mut self, seq: Seq, shard: ShardId, keys: [&[u8]; 2], age_micros: u64) {
        let previous = self.ages.range(..seq).next_back().map_or(seq, |(&seq, _)| seq);
        let age = self.ages.entry(seq).or_insert(age_micros);
        *age = age_micros.min(*age);
        if self.ages.len() > MOST_COMMITS {
            self.ages.pop_first();
        }
        let range = (shard, keys.map(Bytes::copy_from_slice), seq);
        match self.ranges.range_mut((shard, range.1.clone(), 0)..=range.clone()).next_back() {
            Some((_, through)) if *through >= previous => *through = seq,
            _ => {
                self.ranges.insert(range, seq);
                // Only now and then, since it visits them all.
                if self.ranges.len().is_multiple_of(256) {
                    self.trim();
                }
            }
        }
    }

    /// Drops the earliest ranges if they are over a limit, and an eighth more.
    fn trim(&mut self) {
        let size = |(_, [first, last], _): &Range| first.len() + last.len();
        let mut bytes: usize = self.ranges.keys().map(size).sum();
        if self.ranges.len() <= MOST_RANGES && bytes <= MOST_RANGE_BYTES {
            return;
        }
        let mut by_age =
            Vec::from_iter(self.ranges.iter().map(|(range, &seq)| (seq, range.clone())));
        by_age.sort_unstable();
        for (_, range) in by_age {
            if self.ranges.len() > MOST_RANGES / 8 * 7 || bytes > MOST_RANGE_BYTES / 8 * 7 {
                self.ranges.remove(&range);
                bytes -= size(&range);
            }
        }
    }

    /// Whether the commit `version` named a range that has `key`.
    fn has(&self, shard: ShardId, key: &[u8], version: Seq) -> bool {
        let start = |first: Bytes| (shard, [first, Bytes::new()], 0);
        let begun = self.ranges.range(start(Bytes::new())..start([key, b"\0"].concat().into()));
        begun.rev().any(|((_, [_, last], from), through)| {
            (from..=through).contains(&&version) && key <= last
        })
    }
}

/// How old keys are, as retention sees it.
#[derive(Clone)]
pub struct KeyAges {
    pub(crate) commits: Ages,
    pub(crate) loads: Arc<Loads>,
}

impl KeyAges {
    /// The least age of the commit `version`. A key that it moved here may be older.
    pub fn of(&self, version: Seq) -> Duration {
        self.commits.of(version)
    }

    /// The least age of an entry of `shard`, with any that it had before it was moved here.
    pub fn of_entry(&self, shard: ShardId, item: &Item) -> Duration {
        let earlier = self.loads.ages.get(&item.version);
        let earlier = earlier.filter(|_| self.loads.has(shard, &item.key, item.version));
        self.of(item.version) + Duration::from_micros(earlier.copied().unwrap_or(0))
    }
}

/// One rule, and how far it has been carried out on loaded keys.
pub(super) struct LoadPasses {
    rule: Retention,
    loads: Arc<Loads>,
    /// The commits whose keys have come of age.
    due: BTreeSet<Seq>,
    /// What the running pass has yet to read.
    scans: Vec<Scan>,
    next_pass: Duration,
}

impl LoadPasses {
    pub fn new(rule: Retention, loads: Arc<Loads>) -> Self {
        Self { rule, loads, due: BTreeSet::new(), scans: Vec::new(), next_pass: Duration::ZERO }
    }

    /// New loads need not wait for the next pass, since some of their keys may be due already.
    pub fn set_loads(&mut self, loads: Arc<Loads>) {
        self.due.retain(|seq| loads.ages.contains_key(seq));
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
        if self.is_running() || now < self.next_pass || self.loads.ages.is_empty() {
            return;
        }
        self.next_pass = now + gap(&self.rule);
        // The keys of earlier commits are due by their versions alone.
        let later = commits.seq_older_than(self.rule.after) + 1;
        let prefix = pattern::prefix(&self.rule.pattern);
        let (mut new, mut ranges) = (BTreeSet::new(), BTreeSet::new());
        for ((shard, keys @ [first, last], from), &through) in &self.loads.ranges {
            if through < later || last < prefix || (first > prefix && !first.starts_with(prefix)) {
                continue;
            }
            for (&seq, &earlier) in self.loads.ages.range(later.max(*from)..=through) {
                let age = commits.of(seq) + Duration::from_micros(earlier);
                if age >= self.rule.after && !self.due.contains(&seq) {
                    new.insert(seq);
                    ranges.insert((*shard, keys));
                }
            }
        }
        self.due.append(&mut new);
        self.scans.extend(ranges.into_iter().map(|(shard, [first, last])| {
            let range = Scan::range(shard, first.clone(), [last, &b"\0"[..]].concat());
            Scan { limit: PAGE_KEYS, max_bytes: PAGE_BYTES, ..range }
        }));
    }

    /// Reads one page, and adds the deletes that it calls for. The caller must save them, or else
    /// start over. Their conditions spare a key that is written meanwhile.
    pub fn step(&mut self, shared: &Shared, commit: &mut Commit) {
        let Some(scan) = self.scans.pop() else { return };
        if let Err(error) = self.delete_page(shared, scan, commit) {
            tracing::warn!(%error, "retention passed over loaded keys, and will try again");
            shared.report(&error);
            self.scans.clear();
            self.due.clear();
        }
    }

    fn delete_page(&mut self, shared: &Shared, scan: Scan, commit: &mut Commit) -> Result<()> {
        let (shard, head) = (scan.shard, shared.visible.load().seq);
        let Lookup::Found(page) =
            shared.tree(shard).scan(&shared.forest, &scan, head, Reach::Disk)?
        else {
            self.scans.push(scan);
            return Ok(());
        };
        self.scans.extend(page.cursor.map(|cursor| scan.resume(cursor)));
        for item in page.entries {
            if self.due.contains(&item.version)
                && pattern::matched(&self.rule.pattern, &item.key).is_some()
                && self.loads.has(shard, &item.key, item.version)
            {
                let unchanged = std::mem::take(commit).when(
                    shard,
                    item.key.clone(),
                    Expect::Version(item.version),
                );
                *commit = unchanged.delete(shard, item.key);
            }
        }
        Ok(())
    }
}
