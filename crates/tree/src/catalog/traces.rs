//! What stays of a dropped client that does not send `since`: a hash of its name, and the highest
//! number that it saved.
//!
//! Such a client's first commit looks just like a retry of a dropped one's, so only a record of
//! every dropped name lets new ones run. A trace takes 16 bytes. Two names with one hash share a
//! trace, which can make a new commit *unknown* but never runs an old one again.
//!
//! No trace can be dropped, so a store whose traces have used their share of memory takes no new name.
//! A *tenant*, whose names are confined to one group, must leave as much room as it has taken.

mod sharing;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Pages;
use crate::{Scope, Seq};

/// A page takes new traces until it has this many. Larger pages mean fewer to search for each new
/// name, and more to write at each checkpoint.
const PAGE_TRACES: usize = 1 << 19;
/// A move that misses more additions than this between two rounds is given all traces again.
const ADDITIONS_KEPT: usize = 1 << 17;

/// Traces may take one such part of the memory budget, and always one page.
const PARTS_OF_BUDGET: u64 = 4;

/// In a tenant's trace, these bits of the hash are its group's. So its traces lie side by side.
const TENANT_BITS: u64 = 0xffff << 48;

/// Sorted, and no hash is there twice. The pages of several copies may [share](sharing) one.
type Run = Arc<Vec<Trace>>;

/// The traces of all dropped names. A name that came back after its run was shared is in two pages of its copy.
#[derive(Clone, Default)]
pub struct Traces {
    /// Of those that a copy has alone, only the last grows, so the others are seldom written again.
    pages: Pages<TracePage>,
    /// The place of each run's first page.
    firsts: Vec<usize>,
    /// What copies have gained after `watched_from`, and when. It is only in memory.
    additions: Arc<VecDeque<(Seq, u32, Vec<Trace>)>>,
    /// `None` while the table is as it was read.
    watched_from: Option<Seq>,
}

/// Some traces of one copy's clients.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TracePage {
    /// `None` for the clients that have no [`Scope`].
    pub(crate) copy: Option<u32>,
    pub(crate) traces: Run,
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
        let hash = xxh3_64(name);
        Self { hash: tenant_of(name).map_or(hash, |it| it | (hash & !TENANT_BITS)), highest }
    }
}

fn tenant_of(name: &[u8]) -> Option<u64> {
    Scope::group_of(name).map(|group| u64::from_le_bytes(group) & TENANT_BITS)
}

impl Traces {
    /// Each is stored whole.
    pub fn pages(&self) -> &Pages<TracePage> {
        &self.pages
    }

    /// Whether a dropped client may have saved `number` under `name`.
    pub(super) fn covers(&self, name: &[u8], number: u64) -> bool {
        let (copy, name) = Scope::split(name);
        let has = |hash| {
            self.of(copy).any(|page| find(page, hash).is_some_and(|at| number <= page[at].highest))
        };
        // A follower of 0.4.0 hashes a tenant's name like any other.
        has(Trace::new(name, 0).hash) || (tenant_of(name).is_some() && has(xxh3_64(name)))
    }

    /// Whether `name` has a trace already, or a memory `budget` has room for more.
    pub fn have_room_for(&self, name: &[u8], budget: u64) -> bool {
        let most = (budget / PARTS_OF_BUDGET) as usize / size_of::<Trace>();
        let own = tenant_of(Scope::split(name).1).map_or(0, |tenant| self.count_of(tenant));
        self.count() + own < most.max(PAGE_TRACES) || self.covers(name, 0)
    }

    /// How many take memory.
    pub(super) fn count(&self) -> usize {
        self.firsts.iter().map(|&at| self.page(at).traces.len()).sum()
    }

    fn count_of(&self, tenant: u64) -> usize {
        let in_page = |page: &TracePage| {
            page.traces.partition_point(|it| it.hash & TENANT_BITS <= tenant)
                - page.traces.partition_point(|it| it.hash < tenant)
        };
        self.firsts.iter().map(|&at| in_page(self.page(at))).sum()
    }

    pub(super) fn of(&self, copy: Option<u32>) -> impl Iterator<Item = &[Trace]> {
        self.pages.iter().flatten().filter(move |page| page.copy == copy).map(|it| &it.traces[..])
    }

    /// Other pages keep their places, so that none is written again.
    pub(super) fn forget(&mut self, copy: u32) {
        self.pages.iter_mut().for_each(|page| drop(page.take_if(|it| it.copy == Some(copy))));
        self.recount();
    }

    /// At least those that `copy` has gained after the start of `seqs`. They end at the present.
    pub(super) fn added(&self, copy: u32, seqs: Range<Seq>) -> Vec<&[Trace]> {
        if seqs.start < self.watched_from.unwrap_or(seqs.end) {
            return self.of(Some(copy)).collect();
        }
        let new = self.additions.iter().filter(|it| it.0 > seqs.start && it.1 == copy);
        new.map(|it| &it.2[..]).collect()
    }

    pub(super) fn watch_from(&mut self, seq: Seq) {
        self.watched_from.get_or_insert(seq);
    }

    pub(super) fn add_at(&mut self, seq: Seq, copy: Option<u32>, new: Vec<Trace>) {
        if let Some(copy) = copy.filter(|_| !new.is_empty()) {
            let additions = Arc::make_mut(&mut self.additions);
            additions.push_back((seq, copy, new.clone()));
            let mut kept: usize = additions.iter().map(|it| it.2.len()).sum();
            while let Some((seq, _, old)) = additions.pop_front_if(|_| kept > ADDITIONS_KEPT) {
                (kept, self.watched_from) = (kept - old.len(), Some(seq));
            }
        }
        self.add(copy, new);
    }

    fn add(&mut self, copy: Option<u32>, mut new: Vec<Trace>) {
        new.sort_unstable_by(|left, right| right.cmp(left));
        new.dedup_by_key(|trace| trace.hash);
        new.reverse();
        let has = |page: &[Trace], new: &Trace| {
            find(page, new.hash).is_some_and(|at| page[at].highest >= new.highest)
        };
        self.of(copy).for_each(|page| new.retain(|it| !has(page, it)));
        if new.is_empty() {
            return;
        }
        // A name that came back keeps its place, so that only new names take more memory.
        for at in self.unshared(copy) {
            let page = self.pages[at].as_mut().expect("it was just listed");
            new.retain(|trace| {
                let Some(at) = find(&page.traces, trace.hash) else { return true };
                Arc::make_mut(&mut Arc::make_mut(page).traces)[at].highest = trace.highest;
                false
            });
        }
        self.share(copy, &mut new);
        let is_open = |&at: &usize| self.page(at).traces.len() < PAGE_TRACES;
        match self.unshared(copy).into_iter().rfind(is_open) {
            _ if new.is_empty() => {}
            Some(at) => self.set(&[at], merged(&self.page(at).traces, &new)),
            None => self.add_pages([copy], &Arc::new(new)),
        }
        self.recount();
    }

    /// The places of the pages whose runs `copy` has alone.
    fn unshared(&self, copy: Option<u32>) -> Vec<usize> {
        let is_own = |places: &Vec<usize>| places.len() == 1 && self.page(places[0]).copy == copy;
        self.runs().into_iter().filter(is_own).flatten().collect()
    }

    fn page(&self, at: usize) -> &TracePage {
        self.pages[at].as_ref().expect("only places with a page are listed")
    }

    /// Gives the pages at `places` another run. With an empty one they go.
    fn set(&mut self, places: &[usize], run: Run) {
        for &at in places {
            let page = TracePage { copy: self.page(at).copy, traces: run.clone() };
            self.pages[at] = (!run.is_empty()).then(|| Arc::new(page));
        }
    }

    fn add_pages(&mut self, copies: impl IntoIterator<Item = Option<u32>>, run: &Run) {
        for copy in copies {
            let place = match self.pages.iter().position(Option::is_none) {
                Some(at) => &mut self.pages[at],
                None => self.pages.push_mut(None),
            };
            *place = Some(Arc::new(TracePage { copy, traces: run.clone() }));
        }
    }
}

/// Of two traces with one hash, it has the higher.
fn merged(old: &[Trace], new: &[Trace]) -> Run {
    let mut traces = [old, new].concat();
    // This sort finds the two ordered halves, and merges them.
    traces.sort();
    traces.dedup_by(|later, kept| {
        let is_same = later.hash == kept.hash;
        if is_same {
            kept.highest = later.highest;
        }
        is_same
    });
    Arc::new(traces)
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
    fn a_tenant_leaves_as_much_room_for_names_as_it_takes() {
        let name = |group: u8, number: usize| {
            let scope = Some(Scope { copy: 1, digest: [0; 8], group: [group; 8] });
            let given = crate::Identity::new(number.to_string(), 1);
            let mut id = crate::Identity { scope, is_confined: true, ..given };
            id.enter_scope();
            id.client
        };
        let (mut traces, mut taken) = (Traces::default(), 0);
        while traces.have_room_for(&name(1, taken), 0) {
            let trace = |number| Trace::new(Scope::split(&name(1, number)).1, 1);
            traces.add(Some(1), (taken..taken + PAGE_TRACES / 8).map(trace).collect());
            taken += PAGE_TRACES / 8;
        }
        assert!(traces.have_room_for(&name(2, 0), 0) && traces.have_room_for(&name(1, 0), 0));
        assert_eq!(taken, PAGE_TRACES / 2);
    }

    #[test]
    fn full_pages_are_searched_and_stay_shared_until_one_of_their_names_returns() {
        let mut traces = Traces::default();
        traces.add(None, names(0..PAGE_TRACES, 3));
        let before = traces.clone();
        traces.add(None, names(PAGE_TRACES..PAGE_TRACES + 10, 3));
        let first = |traces: &Traces| traces.pages[0].clone().unwrap();
        assert!(Arc::ptr_eq(&first(&traces), &first(&before)));

        traces.add(None, names(PAGE_TRACES - 5..PAGE_TRACES + 20, 7));
        let sizes: Vec<_> = traces.of(None).map(<[_]>::len).collect();
        assert_eq!(sizes, [PAGE_TRACES, 20]);
        for (name, highest) in [(0, 3), (PAGE_TRACES - 1, 7), (PAGE_TRACES + 19, 7)] {
            let covers = |number| traces.covers(&name.to_le_bytes(), number);
            assert!(covers(highest) && !covers(highest + 1));
        }
        assert!(!traces.covers(b"new", 0));
    }
}
