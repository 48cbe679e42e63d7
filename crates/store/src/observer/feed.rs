//! The change feed: every commit, in order, from the commit log's history.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};

use super::pin::look_again;
use super::source::Source;
use super::status::{FRESH_FOR, is_recent};
use super::{Cursor, Observer, Snapshot, Stale, Status};
use crate::disk::Files;
use crate::format::batch::Batch;
use crate::format::entry::{self, LoggedOp};
use crate::format::record::{Position, Record};
use crate::log::{Reader, batch_of};
use crate::{Error, Info, Op, Result, Seq, ShardId};

/// What a decoded operation takes beyond its keys and value.
const OP_OVERHEAD: usize = 128;

/// One commit, as it was applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// Its `seq`.
    pub seq: Seq,
    /// The leader's wall time when its batch was made, in microseconds since 1970.
    pub wall_micros: u64,
    /// Its operations, in its own order. `add` and `append` have become puts.
    pub ops: Vec<Op>,
}

/// Reads the commits after a [`Cursor`]. It pins nothing: one that falls out of the node's history
/// fails with [`Error::TooOld`]. One that starts beyond the store's root fails with
/// [`Error::Invalid`], once the observer's lag can no longer explain that.
pub struct Feed {
    upstream: Upstream,
    /// Sorted. Empty for all.
    shards: Vec<ShardId>,
    cursor: Cursor,
    status: Status,
    track: Option<Track>,
    /// When it was made, on the monotonic clock.
    opened: Duration,
    /// The `seq`s of recent roots, oldest first, each with the last time that it was current.
    recent: VecDeque<(Seq, Duration)>,
}

#[derive(Clone)]
enum Upstream {
    Observer(Observer),
    Snapshot(Snapshot),
}

/// The way along one source's commit log.
struct Track {
    source: Arc<Source>,
    reader: Reader,
    /// The last record read, once there is one. The cursor is in it or just after it.
    at: Option<Position>,
    current: Option<Arc<Stored>>,
}

/// A record, with its commits decoded by the first feed that wants them.
struct Stored {
    record: Record,
    copies: Bytes,
    changes: OnceLock<Vec<Change>>,
}

/// Recent records by index, shared by an observer's feeds.
pub(super) struct Batches(Cache<u64, Arc<Stored>, ByMemory, FixedState>);

#[derive(Clone)]
struct ByMemory;

impl Weighter<u64, Arc<Stored>> for ByMemory {
    fn weight(&self, _: &u64, stored: &Arc<Stored>) -> u64 {
        let Record { extent, summary, parts, .. } = &stored.record;
        let entries: u64 = parts.iter().map(|part| u64::from(part.len)).sum();
        extent.len + entries + (summary.op_shards.len() * OP_OVERHEAD) as u64
    }
}

impl Batches {
    pub fn new(memory: u64) -> Self {
        Self(Cache::with(64, memory, ByMemory, FixedState::default(), DefaultLifecycle::default()))
    }
}

impl Feed {
    pub(super) fn of_observer(
        observer: Observer,
        from: Cursor,
        shards: &[ShardId],
    ) -> Result<Self> {
        let (info, status) = (observer.info(), observer.poll()?);
        Self::new(Upstream::Observer(observer), info, status, from, shards)
    }

    pub(super) fn of_snapshot(
        snapshot: Snapshot,
        from: Cursor,
        shards: &[ShardId],
    ) -> Result<Self> {
        let (info, status) = (snapshot.info(), snapshot.status());
        Self::new(Upstream::Snapshot(snapshot), info, status, from, shards)
    }

    fn new(
        upstream: Upstream,
        info: Info,
        status: Status,
        from: Cursor,
        shards: &[ShardId],
    ) -> Result<Self> {
        shards.iter().try_for_each(|&shard| super::get(shard, b"").validate(info.shards))?;
        let mut shards = shards.to_vec();
        shards.sort_unstable();
        let (cursor, opened) = (from.within(info)?, upstream.now());
        let mut feed =
            Self { upstream, shards, cursor, status, track: None, opened, recent: VecDeque::new() };
        // A cursor that is too old is refused now, and not at the first read.
        feed.step(|track, cursor, head, _| {
            (cursor < head).then(|| track.record_after(cursor, head)).transpose()?;
            Ok(((), cursor))
        })?;
        Ok(feed)
    }

    /// The next commits, until they pass `max_bytes`. It never waits, and gives none only when it
    /// has caught up. With a shard filter, commits keep only those shards' operations, and those
    /// left with none are dropped.
    pub fn next(&mut self, max_bytes: usize) -> Result<Vec<Change>> {
        self.step(|track, mut cursor, head, shards| {
            let (mut changes, mut bytes) = (Vec::new(), 0);
            let wanted = |shard| shards.is_empty() || shards.binary_search(&shard).is_ok();
            while cursor < head && bytes <= max_bytes {
                let stored = track.record_after(cursor, head)?;
                if !stored.record.parts.iter().any(|part| wanted(part.shard)) {
                    cursor = stored.record.header.seq;
                    continue;
                }
                let seen = (cursor - stored.record.summary.base_seq()) as usize;
                for change in &stored.changes(track.source.files())?[seen..] {
                    let ops: Vec<Op> =
                        change.ops.iter().filter(|op| wanted(op.shard())).cloned().collect();
                    bytes += ops
                        .iter()
                        .map(|op| OP_OVERHEAD + op.lengths().iter().sum::<usize>())
                        .sum::<usize>();
                    changes.extend((!ops.is_empty()).then(|| Change { ops, ..*change }));
                    cursor = change.seq;
                    if bytes > max_bytes {
                        break;
                    }
                }
            }
            Ok((changes, cursor))
        })
    }

    /// The whole batch that the next commit is in, and its record. It ignores the shard filter.
    pub fn next_batch(&mut self) -> Result<Option<(Record, Batch)>> {
        self.step(|track, cursor, head, _| {
            if cursor >= head {
                return Ok((None, cursor));
            }
            let stored = track.record_after(cursor, head)?;
            let batch = batch_of(track.source.files(), &stored.record, &stored.copies)?;
            Ok((Some((stored.record.clone(), batch)), stored.record.header.seq))
        })
    }

    /// Where to resume. It also moves past commits that the filter dropped.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// The latest root that the last call knew of. The feed has caught up once its cursor is there.
    pub fn status(&self) -> Status {
        self.status
    }

    /// Why a consumer that has every commit up to `seq` may be over a second behind the node now.
    /// [`status`](Self::status) speaks only of the latest root, which a slow consumer is far from.
    pub fn staleness_at(&mut self, seq: Seq) -> Option<Stale> {
        // The node may have returned nothing since the last look. An error shows at the next read.
        if !self.is_current(seq) && seq >= self.status.head.seq {
            drop(self.sight());
        }
        (!self.is_current(seq)).then(|| self.status.stale.unwrap_or(Stale::Behind))
    }

    fn is_current(&mut self, seq: Seq) -> bool {
        let now = self.upstream.now();
        while self.recent.pop_front_if(|(_, as_of)| !is_recent(*as_of, now)).is_some() {}
        self.recent.front().is_some_and(|&(oldest, _)| oldest <= seq)
    }

    /// Calls `read` with the cursor's `seq`, the head's and the filter, and moves the cursor to
    /// where it got. After an error, the cursor has not moved.
    fn step<T>(
        &mut self,
        read: impl Fn(&mut Track, Seq, Seq, &[ShardId]) -> Result<(T, Seq)>,
    ) -> Result<T> {
        // By then, a fresh root covers all that was returned before the feed was made.
        let lag_is_over = self.upstream.now() > self.opened + FRESH_FOR;
        self.upstream.clone().look_again(|| {
            let (source, tip) = self.sight()?;
            if lag_is_over && self.status.stale.is_none() {
                self.cursor.check_reached(tip.head.seq)?;
            }
            let kept = self.track.take().filter(|track| Arc::ptr_eq(&track.source, &source));
            let mut track = kept.unwrap_or_else(|| Track {
                reader: source.reader(),
                source,
                at: None,
                current: None,
            });
            if track.at.is_none() && tip.head.seq == self.cursor.seq {
                track.at = Some(tip);
            }
            let (found, cursor) = read(&mut track, self.cursor.seq, tip.head.seq, &self.shards)?;
            if cursor != self.cursor.seq {
                // This fails if the records may have come from a directory that was swapped in.
                self.sight()?;
            }
            (self.cursor.seq, self.track) = (cursor, Some(track));
            Ok(found)
        })
    }

    fn sight(&mut self) -> Result<(Arc<Source>, Position)> {
        match &self.upstream {
            Upstream::Observer(observer) => {
                let sight = observer.sight()?;
                self.status = observer.judge(&sight);
                if let Ok(as_of) = sight.as_of {
                    self.recent.pop_back_if(|(seq, _)| *seq == sight.head.seq);
                    // Of two roots that were current at one time, the earlier says more.
                    if self.recent.back().is_none_or(|&(_, last)| last < as_of) {
                        self.recent.push_back((sight.head.seq, as_of));
                    }
                    self.recent.pop_front_if(|(_, oldest)| *oldest + FRESH_FOR < as_of);
                } else {
                    self.recent.clear();
                }
                sight.source().cloned()
            }
            Upstream::Snapshot(snapshot) => {
                snapshot.checked(Ok((snapshot.source().clone(), *snapshot.catalog().position())))
            }
        }
    }
}

impl Upstream {
    fn look_again<T>(&self, look: impl FnMut() -> Result<T>) -> Result<T> {
        match self {
            Upstream::Observer(observer) => observer.look_again(look),
            Upstream::Snapshot(snapshot) => {
                look_again(snapshot.files(), look).or_else(|error| snapshot.checked(Err(error)))
            }
        }
    }

    fn now(&self) -> Duration {
        match self {
            Upstream::Observer(observer) => observer.now(),
            Upstream::Snapshot(snapshot) => snapshot.env().clock.monotonic(),
        }
    }
}

impl Track {
    /// The record of the commit after `cursor`, which is below `head`.
    fn record_after(&mut self, cursor: Seq, head: Seq) -> Result<Arc<Stored>> {
        loop {
            if let Some(current) =
                self.current.as_ref().filter(|current| current.record.header.seq > cursor)
            {
                return Ok(current.clone());
            }
            let stored = match self.at {
                Some(at) => {
                    let read = || self.reader.next_saved(&at).map(Stored::new);
                    self.source.batches().0.get_or_insert_with(&(at.index + 1), read)?
                }
                None => Stored::new(self.source.record_of(cursor + 1, head)?),
            };
            (self.at, self.current) = (Some(stored.record.position()), Some(stored));
        }
    }
}

impl Stored {
    fn new((record, copies): (Record, Bytes)) -> Arc<Self> {
        Arc::new(Self { record, copies, changes: OnceLock::new() })
    }

    fn changes(&self, files: &Files) -> Result<&[Change]> {
        if let Some(changes) = self.changes.get() {
            return Ok(changes);
        }
        let changes = changes_of(&batch_of(files, &self.record, &self.copies)?);
        let index = self.record.header.index;
        let damaged = || -> Error {
            self.record
                .extent
                .file
                .damaged(format!("record {index} disagrees with its shards' entries"))
        };
        let changes = changes.ok_or_else(damaged)?;
        Ok(self.changes.get_or_init(|| changes))
    }
}

/// Deals the shards' operations back out to their commits. `None` if they do not come out even.
pub fn changes_of(batch: &Batch) -> Option<Vec<Change>> {
    let mut queues: Vec<_> = (batch.parts.iter())
        .map(|part| {
            entry::entries(batch.entries(part))
                .flat_map(|entry| entry.decoded().map(move |op| (entry.seq, op)))
        })
        .collect();
    let mut take = |seq: Seq, shard: ShardId| -> Option<Op> {
        let part = batch.parts.binary_search_by_key(&shard, |part| part.shard).ok()?;
        let (found, op): (Seq, LoggedOp) = queues[part].next()?;
        (found == seq).then(|| op.to_op(shard))
    };
    let summary = &batch.summary;
    let change = |(shards, seq): (Vec<ShardId>, Seq)| {
        let ops = shards.into_iter().map(|shard| take(seq, shard)).collect::<Option<_>>()?;
        Some(Change { seq, wall_micros: summary.time, ops })
    };
    let changes: Vec<Change> =
        summary.op_order().zip(summary.base_seq() + 1..).map(change).collect::<Option<_>>()?;
    let even = changes.len() == summary.commits as usize
        && queues.iter_mut().all(|queue| queue.next().is_none());
    even.then_some(changes)
}
