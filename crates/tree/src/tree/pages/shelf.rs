//! One shard's kept pages, and how far they have followed its log.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hashbrown::HashTable;

use super::kept::Kept;
use crate::Seq;
use crate::format::entry::LoggedOp;
use crate::prefetch::prefetch;
use crate::retention::pattern;
use crate::table::{Edge, key_hash};
use crate::tree::log::{Log, Logged, Place};

/// The operations that are followed under one hold of the locks: some tens of microseconds.
const SLICE: usize = if cfg!(test) { 48 } else { 1024 };
/// The misses of so many operations overlap.
const TOGETHER: usize = 32;

/// Tells a shard's logs apart. Each flush and each rollback gives it a new one.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Edition {
    pub flushed: Seq,
    pub rollbacks: u64,
}

pub(super) struct Shelf {
    /// By the hashes of their prefixes. A page takes the place of another with the same.
    pages: HashTable<Kept>,
    /// The prefixes in order, for operations on ranges.
    prefixes: BTreeSet<Box<[u8]>>,
    /// The length and the last byte that some prefixes have, and how many do.
    shapes: Vec<(Shape, u32)>,
    /// Every page has taken in the entries up to this. The next lies at `next` in that `edition`.
    through: Seq,
    next: Place,
    edition: Edition,
    /// The bytes of all shards' pages.
    account: Arc<AtomicU64>,
}

type Shape = (u8, u8);

fn shape(prefix: &[u8]) -> Shape {
    (prefix.len() as u8, prefix[prefix.len() - 1])
}

impl Shelf {
    pub fn new(account: Arc<AtomicU64>) -> Self {
        let (pages, prefixes, shapes, next, edition) = Default::default();
        Self { pages, prefixes, shapes, through: 0, next, edition, account }
    }

    pub fn find(&mut self, prefix: &[u8], hash: u64) -> Option<&mut Kept> {
        self.pages.find_mut(hash, |it| it.hash == hash).filter(|it| it.prefix() == prefix)
    }

    pub fn has(&self, hash: u64) -> bool {
        self.pages.find(hash, |it| it.hash == hash).inspect(|it| it.prefetch_front(0)).is_some()
    }

    /// Adds a `page` that is right as of `at`, which `log` must reach back to.
    pub fn keep(&mut self, mut page: Kept, (log, edition): (&Log, Edition), at: Seq) {
        self.turn_to(log, edition);
        if self.pages.is_empty() {
            (self.through, self.next) = (at, log.seek(at));
        } else if at < self.through {
            let mut passed = log.ops(log.seek(at)).take_while(|it| it.moment.seq <= self.through);
            let is_met = passed.by_ref().take(SLICE).all(|it| page.apply(it.op, it.moment));
            if !is_met || passed.next().is_some() {
                return;
            }
        }
        self.remove(page.hash);
        self.account.fetch_add(page.memory() as u64, Relaxed);
        self.prefixes.insert(page.prefix().into());
        match self.shapes.iter_mut().find(|it| it.0 == shape(page.prefix())) {
            Some((_, count)) => *count += 1,
            None => self.shapes.push((shape(page.prefix()), 1)),
        }
        self.pages.insert_unique(page.hash, page, |it| it.hash);
    }

    /// Follows a slice of `log`, and says whether the pages have all of it up to `at`.
    pub fn follow(&mut self, (log, edition): (&Log, Edition), at: Seq) -> bool {
        self.turn_to(log, edition);
        if self.pages.is_empty() || at.min(log.last_seq()) <= self.through {
            return true;
        }
        log.prefetch_ops(self.next);
        let (mut due, mut is_done) = (Vec::with_capacity(TOGETHER), true);
        for (count, logged) in log.ops(self.next).take_while(|it| it.moment.seq <= at).enumerate() {
            if count >= SLICE && logged.moment.seq > self.through {
                is_done = false;
                break;
            }
            (self.through, self.next) = (logged.moment.seq, logged.next);
            self.concerned(logged.op, |hash| due.push((hash, logged)));
            if due.len() >= TOGETHER {
                self.apply(&mut due);
            }
        }
        self.apply(&mut due);
        is_done
    }

    /// Notes that they have followed all that a flush up to `seq` takes.
    pub fn pass(&mut self, seq: Seq) {
        self.through = self.through.max(seq);
    }

    /// Finds its place again in a new log, or drops the pages if they would miss anything.
    fn turn_to(&mut self, log: &Log, edition: Edition) {
        if edition != self.edition {
            if edition.rollbacks != self.edition.rollbacks || edition.flushed > self.through {
                *self = Self::new(self.account.clone());
            }
            (self.edition, self.next) = (edition, log.seek(self.through));
        }
    }

    /// Visits the hash of each page that `op` may change.
    fn concerned(&self, op: LoggedOp<'_>, mut visit: impl FnMut(u64)) {
        let after;
        let (start, end) = match op {
            LoggedOp::Put { key, .. } | LoggedOp::Delete { key } => (key, None),
            LoggedOp::DeleteRange { start, end, .. } => (start, Some(end)),
            LoggedOp::Expire { pattern, .. } => {
                after = Edge::after_prefix(pattern::prefix(pattern).to_vec());
                (pattern::prefix(pattern), Some(after.key().map(|key| &key[..])))
            }
            LoggedOp::SetRetention { .. } | LoggedOp::Backdate { .. } => return,
        };
        for &((len, last), _) in &self.shapes {
            let prefix = start.get(..len.into()).filter(|prefix| prefix.last() == Some(&last));
            prefix.map(key_hash).into_iter().for_each(&mut visit);
        }
        if let Some(end) = end {
            let later = self.prefixes.range::<[u8], _>((Bound::Excluded(start), Bound::Unbounded));
            let within = later.take_while(|prefix| end.is_none_or(|end| &prefix[..] < end));
            within.for_each(|prefix| visit(key_hash(prefix)));
        }
    }

    fn apply(&mut self, due: &mut Vec<(u64, Logged<'_>)>) {
        let likely = |hash: u64| self.pages.iter_hash(hash).next();
        due.retain(|&(hash, _)| likely(hash).inspect(|&page| prefetch(page)).is_some());
        for (hash, logged) in &*due {
            let len = if let LoggedOp::Put { value, .. } = logged.op { value.len() } else { 0 };
            likely(*hash).inspect(|page| page.prefetch_front(len + 32));
        }
        for (hash, Logged { op, moment, .. }) in due.drain(..) {
            let Some(page) = self.pages.find_mut(hash, |it| it.hash == hash) else { continue };
            let before = page.memory();
            let is_kept = page.apply(op, moment);
            if page.memory() != before {
                self.account.fetch_add((page.memory() as u64).wrapping_sub(before as u64), Relaxed);
            }
            if !is_kept {
                self.remove(hash);
            }
        }
    }

    /// Drops the pages that have not been read since the last sweep, and gives the number that it had.
    pub fn sweep(&mut self) -> usize {
        let (count, pages) = (self.pages.len(), self.pages.iter_mut());
        let unused = pages.filter_map(|it| (!std::mem::take(&mut it.is_used)).then_some(it.hash));
        Vec::from_iter(unused).into_iter().for_each(|hash| self.remove(hash));
        if self.pages.capacity() > 4 * self.pages.len() {
            self.pages.shrink_to_fit(|it| it.hash);
        }
        count
    }

    fn remove(&mut self, hash: u64) {
        let Ok(found) = self.pages.find_entry(hash, |it| it.hash == hash) else { return };
        let (page, _) = found.remove();
        self.account.fetch_sub(page.memory() as u64, Relaxed);
        self.prefixes.remove(page.prefix());
        self.shapes.retain_mut(|(of, count)| {
            *count -= u32::from(*of == shape(page.prefix()));
            *count > 0
        });
    }
}

impl Drop for Shelf {
    fn drop(&mut self) {
        self.account.fetch_sub(self.pages.iter().map(|it| it.memory() as u64).sum(), Relaxed);
    }
}
