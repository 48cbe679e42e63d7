//! Keeps the latest page of each prefix that is scanned, so that the next scan is a copy.
//!
//! Nearly every such scan follows a write, so a page cannot just be dropped when it changes. It
//! follows its shard's log instead. Reads do that as far as their own `seq`, and a flush does it
//! before the log goes. So commits do nothing for pages, no page shows what is not saved, and
//! flushes and merges leave them as they are. See journal/reads/latest-pages.md.

mod kept;
mod shelf;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use self::kept::Kept;
pub use self::kept::{LentItem, LentPage};
use self::shelf::{Edition, Shelf};
use super::log::Log;
use super::{Forest, Lookup, Reach, Tree};
use crate::prefetch::prefetch;
use crate::table::key_hash;
use crate::{Page, Result, Scan, Seq};

/// The largest `limit` of a scan that leaves a page.
const MOST_ENTRIES: usize = 128;
/// How long a read waits for a shard's pages. Whoever has them may have lost its core.
const PATIENCE: Duration = Duration::from_micros(50);
/// A read that finds the pages over their share looks at about so many, to drop some.
const SWEPT: usize = 64;

/// A shard's pages, once it has had any.
#[derive(Default)]
pub(super) struct Pages(OnceLock<Arc<Mutex<Shelf>>>);

/// What all shards' pages share.
pub(super) struct Shelves {
    bytes: Arc<AtomicU64>,
    share: AtomicU64,
    /// In the order that they are swept.
    all: Mutex<VecDeque<Weak<Mutex<Shelf>>>>,
}

impl Shelves {
    pub fn new(share: u64) -> Self {
        Self { bytes: Arc::default(), share: share.into(), all: Mutex::default() }
    }

    pub fn memory(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// Drops pages down to `share`, or allows growth up to it, unless that is within `slack`.
    pub fn resize(&self, share: u64, slack: u64) {
        if self.share.load(Relaxed).abs_diff(share) > slack {
            self.share.store(share, Relaxed);
        }
        // Pages also grow as they follow their logs.
        if self.memory() > self.share.load(Relaxed) + slack {
            self.make_room(16 * SWEPT);
        }
    }

    /// Sweeps about so many `pages` at most, and says whether they are then within their share.
    fn make_room(&self, mut pages: usize) -> bool {
        let fits = || self.memory() < self.share.load(Relaxed);
        while !fits() && pages > 0 {
            let Some(next) = self.all.lock().pop_front() else { break };
            let Some(shelf) = next.upgrade() else { continue };
            self.all.lock().push_back(next);
            pages = pages.saturating_sub(1 + shelf.try_lock().map_or(0, |mut it| it.sweep()));
        }
        fits()
    }
}

impl Pages {
    fn lock(&self) -> Option<MutexGuard<'_, Shelf>> {
        self.0.get()?.try_lock_for(PATIENCE)
    }

    pub fn prefetch(&self) {
        self.0.get().inspect(|&shelf| prefetch(&**shelf));
    }
}

/// If all of a scan's keys begin with its start, this gives what follows that in its end. There is
/// nothing if it takes them all.
fn within_start(scan: &Scan) -> Option<Option<&[u8]>> {
    let ((last, stem), end) = (scan.start.split_last()?, scan.end.as_deref()?);
    match end.strip_prefix(stem)? {
        [next] if last.checked_add(1) == Some(*next) => Some(None),
        [same, rest @ ..] if same == last => Some(Some(rest)),
        _ => None,
    }
}

impl Tree {
    /// Lends `take` the answer to `scan` as of `at`, if a kept page has it. Every entry up to `at`
    /// must have been appended. `take` runs under the pages' lock.
    pub fn peek_page<T>(
        &self,
        forest: &Forest,
        scan: &Scan,
        at: Seq,
        take: impl FnOnce(LentPage<'_>) -> Option<T>,
    ) -> Option<T> {
        let (end, hash) = (within_start(scan)?, key_hash(&scan.start));
        let mut shelf = self.pages.lock().filter(|shelf| shelf.has(hash))?;
        self.with_log(forest, at, |log| shelf.follow(log, at))?.then_some(())?;
        take(shelf.find(&scan.start, hash)?.lend(scan, end, at)?)
    }

    /// As [`scan`](Self::scan), for a caller who may well ask again. Every entry up to `at` must
    /// have been appended.
    pub fn scan_latest(
        &self,
        forest: &Forest,
        scan: &Scan,
        at: Seq,
        reach: Reach,
    ) -> Result<Lookup<Page>> {
        if let Some(page) = self.peek_page(forest, scan, at, |page| Some(page.to_page())) {
            return Ok(Lookup::Found(page));
        } else if within_start(scan) != Some(None) || !(1..=MOST_ENTRIES).contains(&scan.limit) {
            return self.scan(forest, scan, at, reach);
        }
        // One more, since a page needs the entry at its cursor too.
        let longer = Scan { limit: scan.limit + 1, ..scan.clone() };
        let rollbacks = self.rollbacks.load(Relaxed);
        self.scan(forest, &longer, at, reach)?.and_then(|mut page| {
            self.keep_page(forest, &longer, &page, (at, rollbacks));
            if page.entries.len() > scan.limit {
                page.cursor = page.entries.pop().map(|next| next.key);
            }
            Ok(Lookup::Found(page))
        })
    }

    fn keep_page(&self, forest: &Forest, scan: &Scan, page: &Page, (at, rollbacks): (Seq, u64)) {
        let shelves = forest.shelves();
        if !(scan.reverse || page.cursor.is_none()) || !shelves.make_room(SWEPT) {
            return;
        }
        self.pages.0.get_or_init(|| {
            let shelf = Arc::new(Mutex::new(Shelf::new(shelves.bytes.clone())));
            shelves.all.lock().push_back(Arc::downgrade(&shelf));
            shelf
        });
        let Some(mut shelf) = self.pages.lock() else { return };
        self.with_log(forest, at, |(log, edition)| {
            // A rollback that finds nothing to forget here may give later `seq`s again.
            let at = at.min(log.last_seq().max(edition.flushed));
            let kept = Kept::of(scan, key_hash(&scan.start), page, at);
            if let Some(kept) = kept.filter(|_| edition.rollbacks == rollbacks) {
                shelf.keep(kept, (log, edition), at);
            }
        });
    }

    /// Has the pages follow the log that a flush up to `seq` will take, with a `pause` between slices.
    pub(super) fn pass_pages(&self, forest: &Forest, seq: Seq, pause: impl Fn()) {
        let Some(shelf) = self.pages.0.get() else { return };
        loop {
            let mut shelf = shelf.lock();
            match self.with_log(forest, seq, |log| shelf.follow(log, seq)) {
                Some(true) => return shelf.pass(seq),
                Some(false) => MutexGuard::unlock_fair(shelf),
                None => return,
            }
            pause();
        }
    }

    /// Lends `work` the log, if that is in memory and has all that follows `at`.
    fn with_log<T>(
        &self,
        forest: &Forest,
        at: Seq,
        work: impl FnOnce((&Log, Edition)) -> T,
    ) -> Option<T> {
        let state = Some(self.state.read()).filter(|it| it.cold.is_none() && it.flushed <= at)?;
        let edition = Edition { flushed: state.flushed, rollbacks: self.rollbacks.load(Relaxed) };
        let memtable = state.memtable(forest, self.shard).clone();
        drop(state);
        Some(work((&memtable.read().log, edition)))
    }
}
