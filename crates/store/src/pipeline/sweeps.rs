//! Finds what the range deletes and expiries of a held group end.
//!
//! All commits wait for the order stage, so it reads only a short range unaided. A [`Scout`] goes through
//! a longer one on another thread, and leaves a [`Plan`] of the stretches that have anything to end.

use std::sync::{Arc, OnceLock, Weak};

use shardroot_tree::retention::pattern;
use shardroot_types::preserved;

use super::encoded::{Asked, Encoded};
use super::resolve::Stop;
use crate::format::entry::LoggedOp;
use crate::{Bytes, Item, Page, Scan, Seq, limits};

/// The keys and the bytes in the first page of a range. Later ones have more keys.
pub(super) const PAGE: (usize, usize) = (256, 1 << 20);
/// A stretch ends once so many keys in a row stay, or so many bytes.
const GAP: (usize, usize) = (32, 64 << 10);
/// Once a plan's stretches have so many bytes that stay, any key that stays ends one.
const MOST_PASSED: usize = limits::READ_BYTES / 2;

/// What a range delete or an expiry ends.
pub(super) struct Sweep {
    /// The keys that it may cover.
    pub scan: Scan,
    /// Its start or its pattern.
    pub key: Bytes,
    is_pattern: bool,
    before_seq: Seq,
}

/// What a scout has found.
pub(super) enum Plan {
    /// For each sweep, stretches that have all that it ends.
    Read(Vec<Vec<Scan>>),
    /// With the sweep of that number, the commit passes this many bytes.
    TooLarge(usize, usize),
}

/// Where a scout leaves its plan. After a failure it stays empty.
#[derive(Clone, Default)]
pub(super) struct Planned {
    plan: Arc<OnceLock<Plan>>,
    /// It ends with a rollback, which can bring back keys that the scout has not seen.
    history: Weak<()>,
}

/// The work that makes one commit's [`Plan`].
pub(super) struct Scout {
    sweeps: Vec<Sweep>,
    /// The trees have every commit up to this one.
    ordered: Seq,
    /// No earlier commit of its stream, which could make it smaller, is yet to be ordered.
    is_next: bool,
    pub planned: Planned,
}

impl Sweep {
    /// Those among `ops` that are about the lanes of the stored `group`.
    pub fn all(ops: &Encoded, group: &[u8]) -> Vec<Self> {
        let sweeps = ops.ops().filter_map(|(shard, op)| {
            let (scan, key, is_pattern, before_seq) = match op {
                Asked::Logged(LoggedOp::DeleteRange { start, end, before_seq }) => {
                    let [first, end] = [Some(start), end].map(|it| it.map(Bytes::copy_from_slice));
                    (Scan { start: first?, end, ..Scan::all(shard) }, start, false, before_seq)
                }
                Asked::Logged(LoggedOp::Expire { pattern, before_seq }) => {
                    let prefix = pattern::prefix(pattern);
                    (Scan::prefix(shard, prefix.to_vec()), pattern, prefix != pattern, before_seq)
                }
                _ => return None,
            };
            key.strip_prefix(group)?.strip_prefix(b"/")?;
            Some(Self { scan, key: Bytes::copy_from_slice(key), is_pattern, before_seq })
        });
        sweeps.collect()
    }

    pub fn ends(&self, item: &Item) -> bool {
        item.version < self.before_seq
            && (!self.is_pattern || pattern::matched(&self.key, &item.key).is_some())
    }
}

/// Gives `each` the keys of `scan`, for as long as it says to go on, and says whether that was all.
pub(super) fn walk(
    scan: &Scan,
    mut read: impl FnMut(&Scan) -> Result<Page, Stop>,
    mut each: impl FnMut(&Item) -> Result<bool, Stop>,
) -> Result<bool, Stop> {
    let mut next = Some(Scan { limit: PAGE.0, max_bytes: PAGE.1, ..scan.clone() });
    while let Some(scan) = next {
        let page = read(&scan)?;
        for item in &page.entries {
            if !each(item)? {
                return Ok(false);
            }
        }
        next = page.cursor.map(|it| scan.limit(16 * PAGE.0).resume(it));
    }
    Ok(true)
}

impl Planned {
    pub fn get(&self) -> Option<&Plan> {
        self.plan.get().filter(|_| self.history.strong_count() > 0)
    }
}

impl Scout {
    /// One for `sweeps`, unless there are none. Its plan holds while `history` lives.
    pub fn new(sweeps: Vec<Sweep>, ordered: Seq, is_next: bool, history: Weak<()>) -> Option<Self> {
        let planned = || Planned { plan: Arc::default(), history };
        (!sweeps.is_empty()).then(|| Self { sweeps, ordered, is_next, planned: planned() })
    }

    /// Makes the plan, or says that this takes more than `most` bytes. The order stage meets any error again.
    pub fn run(&self, read: impl Fn(&Scan) -> Result<Page, Stop>, most: usize) -> bool {
        let (mut plan, mut seen, mut passed) = (Vec::new(), 0, 0);
        for (nth, sweep) in self.sweeps.iter().enumerate() {
            let (mut stretches, mut gap) = (Vec::<Scan>::new(), (0, 0));
            let (own, mut ended) = (|| sweep.scan.clone(), 0);
            let walked = walk(&sweep.scan, &read, |item @ Item { key, value, .. }| {
                seen += key.len() + value.len();
                if sweep.ends(item) {
                    ended += preserved::size(key, value);
                    let (keys, bytes) = std::mem::take(&mut gap);
                    let is_near = keys < GAP.0 && bytes < GAP.1 && passed + bytes <= MOST_PASSED;
                    match stretches.last_mut().filter(|_| is_near) {
                        Some(last) => (last.end, passed) = (sweep.scan.end.clone(), passed + bytes),
                        None => {
                            stretches.push(Scan { start: Bytes::copy_from_slice(key), ..own() })
                        }
                    }
                } else {
                    if let Some(last) = stretches.last_mut().filter(|_| gap.0 == 0) {
                        last.end = Some(Bytes::copy_from_slice(key));
                    }
                    gap = (gap.0 + 1, gap.1 + key.len() + value.len());
                }
                Ok(seen <= most.min(limits::COMMIT_READ_BYTES) && ended <= limits::COMMIT_BYTES)
            });
            match walked {
                Err(_) => return true,
                // A key that is written from now on may be old enough too.
                Ok(true) if sweep.before_seq > self.ordered + 1 => plan.push(vec![own()]),
                Ok(true) => plan.push(stretches),
                Ok(false) if seen > limits::COMMIT_READ_BYTES => {
                    return self.refuse(nth, limits::COMMIT_READ_BYTES);
                }
                Ok(false) if seen > most => return false,
                Ok(false) => return self.refuse(nth, limits::COMMIT_BYTES),
            }
        }
        let _ = self.planned.plan.set(Plan::Read(plan));
        true
    }

    fn refuse(&self, nth: usize, limit: usize) -> bool {
        if self.is_next {
            let _ = self.planned.plan.set(Plan::TooLarge(nth, limit));
        }
        true
    }
}
