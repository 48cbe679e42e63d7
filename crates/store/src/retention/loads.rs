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
use crate::{Commit, Expect, Result, Scan, Seq, ShardId};

/// The lists lie in the manifest, so the earliest loads are forgotten beyond these. Their keys
/// then count their age from the load, which only delays them.
const MOST_COMMITS: usize = 1 << 16;
const MOST_RANGES: usize = 1 << 14;

/// What [`Op::Backdate`](crate::Op::Backdate)s have said.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loads {
    /// The age in microseconds that each commit's keys came with.
    ages: BTreeMap<Seq, u64>,
    /// A shard with its first and last key, and the first and last commit that named them.
    ranges: BTreeMap<(ShardId, [Bytes; 2]), (Seq, Seq)>,
}

impl Loads {
    pub fn add(&mut self, seq: Seq, shard: ShardId, keys: [&[u8]; 2], age_micros: u64) {
        let age = self.ages.entry(seq).or_insert(age_micros);
        *age = age_micros.min(*age);
        self.ranges.entry((shard, keys.map(Bytes::copy_from_slice))).or_insert((seq, seq)).1 = seq;
        if self.ages.len() > MOST_COMMITS {
            self.ages.pop_first();
        }
        if self.ranges.len() > MOST_RANGES {
            // An eighth goes at once, so that this search is rare.
            let mut by_age =
                Vec::from_iter(self.ranges.iter().map(|(range, seqs)| (seqs.1, range.clone())));
            by_age.sort_unstable();
            by_age[..MOST_RANGES / 8].iter().for_each(|(_, range)| _ = self.ranges.remove(range));
        }
    }
}

/// How old keys are, as retention sees it.
#[derive(Clone)]
pub struct KeyAges {
    pub(crate) commits: Ages,
    pub(crate) loads: Arc<Loads>,
}

impl KeyAges {
    /// The least age of a key that has this version, with any that it had before it was moved here.
    pub fn of(&self, version: Seq) -> Duration {
        let earlier = self.loads.ages.get(&version).copied().unwrap_or(0);
        self.commits.of(version) + Duration::from_micros(earlier)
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

    /// Starts a pass over the ranges of the commits that have come of age since the last.
    pub fn start_if_due(&mut self, shared: &Shared) {
        if self.is_running() || shared.now() < self.next_pass || self.loads.ages.is_empty() {
            return;
        }
        self.next_pass = shared.now() + gap(&self.rule);
        let commits = shared.ledger.lock().catalog.age(&*shared.env.clock).clone();
        // The keys of earlier commits are due by their versions alone.
        let later = self.loads.ages.range(commits.seq_older_than(self.rule.after) + 1..);
        let ages = KeyAges { commits, loads: self.loads.clone() };
        let is_new = |&seq: &Seq| ages.of(seq) >= self.rule.after && self.due.insert(seq);
        let new: BTreeSet<Seq> = later.map(|(&seq, _)| seq).filter(is_new).collect();
        for ((shard, [first, last]), &(from, through)) in &self.loads.ranges {
            if new.range(from..=through).next().is_some() {
                let range = Scan::range(*shard, first.clone(), [last, &b"\0"[..]].concat());
                self.scans.push(Scan { limit: PAGE_KEYS, max_bytes: PAGE_BYTES, ..range });
            }
        }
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
