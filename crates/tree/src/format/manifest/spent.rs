//! Files of pages that are mostly dead.
//!
//! A file stays for as long as one page in it is current. A small page that never changes could so
//! keep a large one that has been replaced, and each checkpoint could add another such file.

use std::collections::{BTreeMap, BTreeSet};

use super::Manifest;
use crate::Result;
use crate::disk::Files;
use crate::format::Name;

/// Dead bytes that are not worth a write.
const SLACK: u64 = 1 << 20;

impl Manifest {
    /// The files whose current pages the next checkpoint should write again, so that they can go.
    /// There are none until the dead pages are twice the live ones, and each frees more than it costs.
    /// But on a disk that `is_desperate`, no page may die in a file that stays. And a file that is
    /// missing or has been shortened must never be named again.
    pub fn spent_files(&self, files: &Files, is_desperate: bool) -> Result<BTreeSet<u64>> {
        let mut used = BTreeMap::<u64, (u64, u64)>::new();
        for page in self.pages_and_lists() {
            let (live, end) = used.entry(page.generation).or_default();
            (*live, *end) = (*live + page.len, (page.offset + page.len).max(*end));
        }
        if is_desperate {
            return Ok(used.into_keys().collect());
        }
        let (mut spent, mut shortened, mut stored) = (BTreeSet::new(), BTreeSet::new(), 0);
        for (&generation, &(live, end)) in &used {
            let [first, twin] = Name::Pages(generation).twins().map(|it| files.removable_size(it));
            let size = first?.min(twin?).unwrap_or(0);
            stored += size;
            if size < end {
                shortened.insert(generation);
            } else if size > 2 * live {
                spent.insert(generation);
            }
        }
        Ok(if stored > 3 * self.page_bytes() + SLACK { &spent | &shortened } else { shortened })
    }
}
