//! What stays of a dropped client that does not send `since`: a hash of its name, and the highest
//! number that it saved.
//!
//! Such a client's first commit looks just like a retry of a dropped one's, so only a record of
//! every dropped name lets new ones run. A trace takes 16 bytes. Two names with one hash share a
//! trace, which can make a new commit *unknown* but never runs an old one again.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Pages;

/// A page takes new traces until it has this many. Larger pages mean fewer to search for each new
/// name, and more to write at each checkpoint.
const PAGE_TRACES: usize = 1 << 19;

/// The traces of all dropped names. No hash is in two pages.
#[derive(Clone, Default)]
pub struct Traces {
    /// Each is sorted. Only the last one grows, so the others are seldom written again.
    pub pages: Pages<Vec<Trace>>,
}

/// One dropped name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Trace {
    #[serde(with = "postcard::fixint::le")]
    pub(crate) hash: u64,
    pub(crate) highest: u64,
}

impl Trace {
    pub(super) fn new(name: &[u8], highest: u64) -> Self {
        Self { hash: xxh3_64(name), highest }
    }
}

impl Traces {
    /// Whether a dropped client may have saved `number` under `name`.
    pub(super) fn covers(&self, name: &[u8], number: u64) -> bool {
        let hash = xxh3_64(name);
        let mut pages = self.pages.iter().flatten();
        pages.any(|page| find(page, hash).is_some_and(|at| number <= page[at].highest))
    }

    pub(super) fn add(&mut self, mut new: Vec<Trace>) {
        new.sort_unstable_by(|left, right| right.cmp(left));
        new.dedup_by_key(|trace| trace.hash);
        // A name that came back keeps its place, so that only new names take more memory.
        for page in self.pages.iter_mut().flatten() {
            new.retain(|trace| {
                let Some(at) = find(page, trace.hash) else { return true };
                let old = &mut Arc::make_mut(page)[at];
                old.highest = old.highest.max(trace.highest);
                false
            });
        }
        if new.is_empty() {
            return;
        }
        let open = self.pages.pop_if(|last| last.as_ref().is_none_or(|it| it.len() < PAGE_TRACES));
        let mut page = [&open.flatten().unwrap_or_default()[..], &new].concat();
        // This sort finds the two ordered halves, and merges them.
        page.sort();
        self.pages.push(Some(Arc::new(page)));
    }
}

fn find(page: &[Trace], hash: u64) -> Option<usize> {
    page.binary_search_by_key(&hash, |trace| trace.hash).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(range: std::ops::Range<usize>, highest: u64) -> Vec<Trace> {
        range.map(|name| Trace::new(&name.to_le_bytes(), highest)).collect()
    }

    #[test]
    fn full_pages_are_searched_and_stay_shared_until_one_of_their_names_returns() {
        let mut traces = Traces::default();
        traces.add(names(0..PAGE_TRACES, 3));
        let before = traces.clone();
        traces.add(names(PAGE_TRACES..PAGE_TRACES + 10, 3));
        let first = |traces: &Traces| traces.pages[0].clone().unwrap();
        assert!(Arc::ptr_eq(&first(&traces), &first(&before)));

        traces.add(names(PAGE_TRACES - 5..PAGE_TRACES + 20, 7));
        let sizes: Vec<_> = traces.pages.iter().flatten().map(|page| page.len()).collect();
        assert_eq!(sizes, [PAGE_TRACES, 20]);
        for (name, highest) in [(0, 3), (PAGE_TRACES - 1, 7), (PAGE_TRACES + 19, 7)] {
            let covers = |number| traces.covers(&name.to_le_bytes(), number);
            assert!(covers(highest) && !covers(highest + 1));
        }
        assert!(!traces.covers(b"new", 0));
    }
}
