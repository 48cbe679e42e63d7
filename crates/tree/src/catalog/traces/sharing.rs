//! Keeps once what several copies have alike.
//!
//! No record says in which groups a name was used, so each move hands over all of its source's traces. A store
//! that takes many pieces of one range would have them as often. Here its copies' pages share a *run* instead.
//!
//! Each copy has just the traces that it would have without this, so no answer depends on it. Files and images
//! have each page whole, and equal runs are found again as they are read.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use super::{PAGE_TRACES, Run, Trace, TracePage, Traces, merged};
use crate::catalog::Pages;

/// So many new traces are looked for in each run, before all are.
const PROBES: usize = 64;
/// Fewer are not worth a page.
const FEWEST_SHARED: usize = 64;
/// Each new name is looked for in all of its copy's pages, so one that has this many gets no more for sharing.
const MOST_PAGES: usize = 32;

impl Traces {
    /// Those that `pages` have.
    pub fn from_pages(mut pages: Pages<TracePage>) -> Self {
        let mut seen = HashMap::<_, Vec<Run>>::new();
        for page in pages.iter_mut().flatten() {
            let run = &page.traces;
            let alike = seen.entry((run.len(), run.first().map(|it| it.hash))).or_default();
            match alike.iter().find(|it| *it == run) {
                Some(same) if Arc::ptr_eq(same, run) => {}
                Some(same) => Arc::make_mut(page).traces = same.clone(),
                None => alike.push(run.clone()),
            }
        }
        let mut traces = Self { pages, ..Self::default() };
        traces.recount();
        traces
    }

    /// Call it after any change of the pages.
    pub(super) fn recount(&mut self) {
        self.firsts = self.runs().into_iter().map(|places| places[0]).collect();
    }

    /// For each run, the places of its pages.
    pub(super) fn runs(&self) -> Vec<Vec<usize>> {
        let (mut runs, mut known) = (Vec::<Vec<_>>::new(), HashMap::new());
        for (at, page) in self.pages.iter().enumerate() {
            let Some(page) = page else { continue };
            let run = *known.entry(Arc::as_ptr(&page.traces)).or_insert(runs.len());
            runs.resize_with(runs.len().max(run + 1), Vec::new);
            runs[run].push(at);
        }
        runs
    }

    /// Gives `copy` those of `new` that others have too, and leaves the rest. They are sorted, and it has none.
    pub(super) fn share(&mut self, copy: Option<u32>, new: &mut Vec<Trace>) {
        for places in self.runs() {
            let run = self.page(places[0]).traces.clone();
            let is_common = |trace: &Trace| run.binary_search(trace).is_ok();
            if !new.iter().step_by(new.len() / PROBES + 1).any(is_common) {
                continue;
            }
            let mut holders = self.holders(&places);
            holders.insert(copy);
            let takes_more = |places: &Vec<usize>| {
                self.page(places[0]).traces.len() < PAGE_TRACES && self.holders(places) == holders
            };
            let joint = self.runs().into_iter().find(takes_more);
            let (common, others): (Vec<_>, Vec<_>) = new.iter().copied().partition(is_common);
            let has_place = |holder: &Option<u32>| self.of(*holder).count() < MOST_PAGES;
            if joint.is_none() && (common.len() < FEWEST_SHARED || !holders.iter().all(has_place)) {
                continue;
            }
            *new = others;
            let rest = run.iter().copied().filter(|it| common.binary_search(it).is_err());
            self.set(&places, Arc::new(rest.collect()));
            match joint {
                Some(places) => self.set(&places, merged(&self.page(places[0]).traces, &common)),
                None => self.add_pages(holders, &Arc::new(common)),
            }
        }
    }

    fn holders(&self, places: &[usize]) -> BTreeSet<Option<u32>> {
        places.iter().map(|&at| self.page(at).copy).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn each_copy_has_just_what_it_was_given() {
        let mut random = fastrand::Rng::with_seed(1777);
        let (mut traces, mut model) = (Traces::default(), BTreeMap::<_, u64>::new());
        let mut has_shared = false;
        for _ in 0..600 {
            let number = random.u32(..6);
            let copy = Some(number);
            if random.u8(..12) == 0 {
                traces.forget(number);
                model.retain(|(own, _), _| *own != copy);
            } else {
                let (first, highest) = (random.u64(..1000), random.u64(1..4));
                let names = (first..first + random.u64(1..600)).step_by(random.usize(1..3));
                let new = Vec::from_iter(names.map(|hash| Trace { hash, highest }));
                for it in &new {
                    let known = model.entry((copy, it.hash)).or_default();
                    *known = highest.max(*known);
                }
                traces.add(copy, new);
            }
            if random.u8(..8) == 0 {
                let bytes = postcard::to_stdvec(&traces.pages).unwrap();
                let read = Traces::from_pages(postcard::from_bytes(&bytes).unwrap());
                assert!(read.count() <= traces.count());
                traces = read;
            }
            let mut found = BTreeMap::new();
            for page in traces.pages.iter().flatten() {
                assert!(page.traces.is_sorted_by(|left, right| left.hash < right.hash));
                for it in page.traces.iter() {
                    let known = found.entry((page.copy, it.hash)).or_default();
                    *known = it.highest.max(*known);
                }
            }
            assert!(found == model);
            has_shared |= traces.count() < model.len();
        }
        assert!(has_shared);
    }
}
