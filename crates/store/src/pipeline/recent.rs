//! The end of the replicated log, and its terms, in memory.

use std::collections::VecDeque;

use super::State;
use crate::LogEntry;
use crate::catalog::Overview;
use crate::format::record::{Position, Record};

/// Saved entries stay in memory up to this size, for followers that are a little behind.
const RECENT_BYTES: usize = 8 << 20;

/// The log as replication has been told of it, which the pipeline may not have caught up with.
pub(crate) struct Recent {
    pub last_index: u64,
    /// The last entries.
    pub entries: VecDeque<LogEntry>,
    bytes: usize,
    /// Each term's first index, and the term.
    pub terms: Vec<(u64, u64)>,
    /// Terms are known from this index on.
    pub known_from: u64,
    /// See [`Bounds::purged_below`](crate::Bounds::purged_below).
    pub purged_below: u64,
    /// The last saved record that was read from history. The next read usually follows it, and
    /// finding its place anew would take a read of every header before it in its segment.
    pub last_read: Option<Position>,
}

impl Recent {
    pub fn new<'a>(overview: &Overview, later: impl Iterator<Item = &'a Record>) -> Self {
        let terms = overview.terms.clone();
        let known_from = if terms.len() < crate::catalog::TERMS_KEPT { 0 } else { terms[0].0 };
        let mut recent = Self {
            last_index: overview.position.index,
            entries: VecDeque::new(),
            bytes: 0,
            terms,
            known_from,
            purged_below: 0,
            last_read: None,
        };
        later.for_each(|record| recent.extend_terms(record.header.term));
        recent
    }

    pub fn last_term(&self) -> u64 {
        self.terms.last().map_or(0, |&(_, term)| term)
    }

    pub fn push(&mut self, entry: LogEntry) {
        assert_eq!(entry.index, self.last_index + 1, "the log has no gaps");
        self.extend_terms(entry.term);
        self.bytes += entry.size();
        self.entries.push_back(entry);
    }

    /// Lets go of saved entries beyond the budget.
    pub fn trim(&mut self, saved_index: u64) {
        while self.bytes > RECENT_BYTES
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= saved_index)
        {
            self.bytes -= entry.size();
        }
    }

    /// Lets go of the entries before `index`, which have left the disk.
    pub fn purge(&mut self, index: u64) {
        self.purged_below = self.purged_below.max(index);
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.index < index) {
            self.bytes -= entry.size();
        }
    }

    fn extend_terms(&mut self, term: u64) {
        self.last_index += 1;
        if term != self.last_term() {
            self.terms.push((self.last_index, term));
        }
    }

    pub fn memory_index(&self) -> u64 {
        self.last_index + 1 - self.entries.len() as u64
    }
}

impl State {
    pub(crate) fn truncate(&mut self, last_index: u64) {
        assert!(last_index >= self.saved_index, "a saved entry is never replaced");
        let recent = &mut self.recent;
        recent.last_index = recent.last_index.min(last_index);
        while let Some(entry) = recent.entries.pop_back_if(|entry| entry.index > last_index) {
            recent.bytes -= entry.size();
        }
        recent.terms.retain(|&(first, _)| first <= last_index);
        self.appends.retain(|entry| entry.index <= last_index);
        self.truncate_to = Some(self.truncate_to.unwrap_or(u64::MAX).min(last_index));
    }
}
