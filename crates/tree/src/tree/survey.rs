//! Estimates how much of a shard's disk holds versions that nobody can read any more.
//!
//! Counting tombstones says little: one range delete may free everything or nothing, and an
//! overwrite leaves no tombstone at all. So the survey picks bytes of the shard at even steps, and
//! asks of each whether the version that it belongs to is still the current one.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::atomic::{AtomicBool, Ordering};

use super::log::Place;
use super::memtable::indexed;
use super::output::Ticker;
use super::read::View;
use super::{Forest, Tree};
use crate::format::entry::LoggedOp;
use crate::table::{Access, LastBlock, Step, TableMeta, key_hash};
use crate::{Result, Seq};

/// Samples in a round. One round is enough to clear a shard that has next to no garbage.
const ROUND: u64 = 16;
const ROUNDS: u64 = 6;
/// A survey that must not miss less than a tenth of the shard takes up to this many times as many.
const FINEST: u64 = 6;

/// What a stretch of a shard's history could have turned into garbage.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unreviewed {
    /// Puts and deletes. Each ends at most one version.
    pub ops: u64,
    /// The largest key and value among them.
    pub largest: u64,
    /// Whether there was a range delete or an expiry, which can end any number.
    pub has_ranges: bool,
}

/// What a survey found.
#[derive(Clone, Copy, Debug, Default)]
pub struct Survey {
    /// Bytes of tables and unflushed log.
    pub bytes: u64,
    /// About how many of them a flush and a merge of everything would free.
    pub garbage: u64,
    /// Whether there is any unflushed log.
    pub has_log: bool,
}

impl Unreviewed {
    /// History that could have ended any version.
    pub const ANYTHING: Self = Self { ops: 0, largest: 0, has_ranges: true };

    /// Allows for the history that was flushed into `table`.
    pub fn add(&mut self, table: &TableMeta) {
        self.join(Self {
            ops: table.records,
            largest: table.largest.into(),
            has_ranges: table.has_ranges,
        });
    }

    /// Adds what `other` found.
    pub fn join(&mut self, other: Self) {
        self.ops += other.ops;
        self.largest = self.largest.max(other.largest);
        self.has_ranges |= other.has_ranges;
    }
}

impl Tree {
    /// Surveys the shard, unless its log and the `flushed` history cannot have turned `enough`
    /// bytes of it into garbage. `enough` is given the shard's size, and `pause` paces the work.
    /// It finds nothing once it is `cancelled`.
    pub fn survey(
        &self,
        forest: &Forest,
        flushed: Unreviewed,
        enough: impl Fn(u64) -> u64,
        pause: &dyn Fn(),
        cancelled: &AtomicBool,
    ) -> Result<Option<Survey>> {
        self.state.read().memtable.write().is_changed = false;
        let (view, _turn) = self.passing_view(forest)?;
        let log = view.memtable.read().log.slice(0..=Seq::MAX);
        let (mut changes, mut log_bytes) = (flushed, 0);
        let ticker = Ticker::new(pause);
        for logged in log.all_ops() {
            ticker.tick();
            let size = op_bytes(logged.op);
            log_bytes += size;
            let has_ranges =
                matches!(logged.op, LoggedOp::DeleteRange { .. } | LoggedOp::Expire { .. });
            changes.join(Unreviewed { ops: 1, largest: size, has_ranges });
        }
        let key_bytes = view.tables.totals().bytes;
        let bytes = key_bytes + log_bytes;
        let largest = view.tables.key_tables().map(|table| table.largest.into()).max().unwrap_or(0);
        let most =
            if changes.has_ranges { bytes } else { changes.ops * changes.largest.max(largest) };
        if most.min(bytes) < enough(bytes).max(1) {
            return Ok(None);
        }

        // The first read would index the whole log at once.
        let quick = (self.shard, Access::Memory);
        while indexed(&view.memtable, forest, quick, log.last_seq()).is_err() {
            pause();
        }
        let (mut dead, mut taken) = (0, 0);
        let mut sampler = Sampler::new(&view, log.last_seq());
        let first = ROUND * (bytes / 10 / enough(bytes).max(1)).clamp(1, FINEST);
        for until in [first, first * ROUNDS] {
            // The same shard gives the same picks, so a simulation repeats itself.
            let step = bytes.div_ceil(ROUND);
            let jitter =
                |at: u64| key_hash([bytes, at].map(u64::to_le_bytes).as_flattened()) % step;
            let pick = |at| (at % ROUND * step + jitter(at)) % bytes;
            let mut picks = Vec::from_iter((taken..until).map(pick));
            picks.sort_unstable();
            let mut ops = log.ops(Place::default()).peekable();
            let mut passed = 0;
            for pick in picks {
                if cancelled.load(Ordering::Relaxed) {
                    return Ok(None);
                }
                let is_live = match pick.checked_sub(key_bytes) {
                    None => sampler.is_live_at(pick)?,
                    Some(offset) => {
                        while let Some(early) = ops.next_if(|it| passed + op_bytes(it.op) <= offset)
                        {
                            ticker.tick();
                            passed += op_bytes(early.op);
                        }
                        match ops.peek().map(|logged| (logged.op, logged.moment.seq)) {
                            Some((LoggedOp::Put { key, version, .. }, seq)) => {
                                sampler.is_current(key, version.unwrap_or(seq))?
                            }
                            _ => false,
                        }
                    }
                };
                dead += u64::from(!is_live);
                pause();
            }
            taken = until;
            if dead == 0 {
                break;
            }
        }
        Ok(Some(Survey { bytes, garbage: bytes * dead / taken, has_log: log.last_seq() > 0 }))
    }
}

pub(super) fn op_bytes(op: LoggedOp<'_>) -> u64 {
    (match op {
        LoggedOp::Put { key, value, .. } => key.len() + value.len(),
        LoggedOp::Delete { key } | LoggedOp::DeleteRange { start: key, .. } => key.len(),
        LoggedOp::Expire { pattern, .. } | LoggedOp::SetRetention { pattern, .. } => pattern.len(),
        LoggedOp::Backdate { first, last, .. } => first.len() + last.len(),
    }) as u64
}

/// Judges picks as of one `seq`. Hundreds may fall in one value of megabytes, so it must get them in
/// order, and then reads that value for the first alone.
struct Sampler<'a> {
    view: &'a View<'a>,
    at: Seq,
    last: LastBlock,
    /// The current version of each key that it has looked up.
    versions: BTreeMap<Vec<u8>, Option<Seq>>,
}

impl<'a> Sampler<'a> {
    fn new(view: &'a View<'a>, at: Seq) -> Self {
        Self { view, at, last: LastBlock::default(), versions: BTreeMap::new() }
    }

    /// Whether byte `offset` of all the tables belongs to a version that is current.
    fn is_live_at(&mut self, mut offset: u64) -> Step<bool> {
        for table in self.view.tables.key_tables() {
            let Some(beyond) = offset.checked_sub(table.size) else {
                return match self.view.reader.sample_after(table, offset, &mut self.last)? {
                    Some((key, seq)) => {
                        Ok(table.span.contains(&key) && self.is_current(&key, seq)?)
                    }
                    None => Ok(!table.has_ranges),
                };
            };
            offset = beyond;
        }
        Ok(true)
    }

    fn is_current(&mut self, key: &[u8], seq: Seq) -> Step<bool> {
        let version = match self.versions.entry(key.to_vec()) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => *new.insert(self.view.get(key, self.at)?.map(|it| it.version)),
        };
        Ok(version == Some(seq))
    }
}
