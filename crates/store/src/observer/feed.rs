//! The change feed: every commit, in order, from the commit log's history.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::batches::Stored;
use super::pin::look_again;
use super::source::{Source, unreadable};
use super::status::{FRESH_FOR, is_recent};
use super::{Cursor, Observer, Sieve, Snapshot, Stale, Status};
use crate::format::batch::Batch;
use crate::format::record::{Place, Position, Record};
use crate::log::{Reader, batch_of};
use crate::{Info, Op, Result, Seq, ShardId};
pub use shardroot_types::Change;

/// What a decoded operation takes beyond its keys and value.
pub(super) const OP_OVERHEAD: usize = 128;
/// [`Feed::advance`] reads about this much at most, if it finds less to give than it was asked for.
const STEP_BYTES: u64 = 4 << 20;

/// Reads the commits after a [`Cursor`]. It pins nothing: one that falls out of the node's history
/// fails with [`TooOld`](crate::Error::TooOld). One that starts beyond the store's root fails with
/// [`Invalid`](crate::Error::Invalid), once the observer's lag can no longer explain that.
pub struct Feed {
    upstream: Upstream,
    sieve: Sieve,
    cursor: Cursor,
    status: Status,
    track: Option<Track>,
    /// The cursor has a line that has not been found in the store yet.
    is_unproven: bool,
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
    /// Where that record starts, if the cursor may be in it.
    start: Option<Place>,
    /// The line of the last record that the cursor was moved into.
    line: u64,
}

impl Feed {
    pub(super) fn of_observer(observer: Observer, from: Cursor, sieve: Sieve) -> Result<Self> {
        let (info, status) = (observer.info(), observer.poll()?);
        Self::new(Upstream::Observer(observer), info, status, from, sieve)
    }

    pub(super) fn of_snapshot(
        snapshot: Snapshot,
        from: Cursor,
        shards: &[ShardId],
    ) -> Result<Self> {
        let (info, status, sieve) = (snapshot.info(), snapshot.status(), Sieve::of_shards(shards));
        Self::new(Upstream::Snapshot(snapshot), info, status, from, sieve)
    }

    fn new(
        upstream: Upstream,
        info: Info,
        status: Status,
        from: Cursor,
        sieve: Sieve,
    ) -> Result<Self> {
        sieve.check(info.shards)?;
        let (cursor, opened) = (from.within(info)?, upstream.now());
        let mut feed = Self {
            upstream,
            sieve,
            cursor,
            status,
            track: None,
            is_unproven: from.line != 0,
            opened,
            recent: VecDeque::new(),
        };
        // A cursor that is too old is refused now, and not at the first read.
        feed.step(|track, cursor, head, _| {
            (cursor < head).then(|| track.record_after(cursor, head)).transpose()?;
            Ok(((), cursor))
        })?;
        Ok(feed)
    }

    /// The next commits, until they pass `max_bytes`. It never waits, and gives none only when it
    /// has caught up. With a filter, commits keep only the operations that pass it, and those
    /// left with none are dropped.
    pub fn next(&mut self, max_bytes: usize) -> Result<Vec<Change>> {
        self.read(max_bytes, u64::MAX)
    }

    /// As [`next`](Self::next), but it reads only a few megabytes of history. So with a filter
    /// it may give none, and not have [caught up](Self::is_caught_up).
    pub fn advance(&mut self, max_bytes: usize) -> Result<Vec<Change>> {
        self.read(max_bytes, STEP_BYTES)
    }

    /// Whether the cursor is at the latest root that the last call knew of.
    pub fn is_caught_up(&self) -> bool {
        self.cursor.seq >= self.status.head.seq
    }

    fn read(&mut self, max_bytes: usize, most_read: u64) -> Result<Vec<Change>> {
        self.step(|track, mut cursor, head, sieve| {
            let (mut changes, mut bytes, mut read) = (Vec::new(), 0, 0);
            while cursor < head && bytes <= max_bytes && read <= most_read {
                let stored = track.record_after(cursor, head)?;
                // So one cursor's line serves for each of these commits.
                if !changes.is_empty()
                    && most_read < u64::MAX
                    && stored.record.summary.line != track.line
                {
                    break;
                }
                track.line = stored.record.summary.line;
                read += stored.memory();
                if !stored.record.parts.iter().any(|part| sieve.has_shard(part.shard)) {
                    cursor = stored.record.header.seq;
                    continue;
                }
                let seen = (cursor + 1).saturating_sub(stored.record.summary.first_seq()) as usize;
                for change in &stored.changes(track.source.files())?[seen..] {
                    if let Some(kept) = sieve.sift(change) {
                        let size = |op: &Op| OP_OVERHEAD + op.lengths().iter().sum::<usize>();
                        bytes += kept.ops.iter().map(size).sum::<usize>();
                        changes.push(kept);
                    }
                    cursor = change.seq;
                    if bytes > max_bytes {
                        break;
                    }
                }
            }
            Ok((changes, cursor))
        })
    }

    /// The whole batch that the next commit is in, and its record. It ignores the filter.
    pub fn next_batch(&mut self) -> Result<Option<(Record, Batch)>> {
        self.step(|track, cursor, head, _| {
            if cursor >= head {
                return Ok((None, cursor));
            }
            let stored = track.record_after(cursor, head)?;
            track.line = stored.record.summary.line;
            let batch = batch_of(track.source.files(), &stored.record, &stored.copies)?;
            Ok((Some((stored.record.clone(), batch)), stored.record.header.seq))
        })
    }

    /// Its filter.
    pub fn sieve(&self) -> &Sieve {
        &self.sieve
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
        read: impl Fn(&mut Track, Seq, Seq, &Sieve) -> Result<(T, Seq)>,
    ) -> Result<T> {
        // By then, a fresh root covers all that was returned before the feed was made.
        let lag_is_over = self.upstream.now() > self.opened + FRESH_FOR;
        self.upstream.clone().look_again(|| {
            let (source, tip) = self.sight()?;
            let head = self.status.head.seq;
            if lag_is_over && self.status.stale.is_none() {
                self.cursor.check_reached(head)?;
            }
            if self.is_unproven && self.cursor.seq <= head {
                Track::new(source.clone()).check_line(self.cursor, head)?;
                self.is_unproven = false;
            }
            let kept = self.track.take().filter(|track| Arc::ptr_eq(&track.source, &source));
            let mut track = kept.unwrap_or_else(|| Track::new(source));
            if track.at.is_none() && tip.head.seq == self.cursor.seq {
                track.at = Some(tip);
            }
            let (found, cursor) = read(&mut track, self.cursor.seq, head, &self.sieve)?;
            if cursor != self.cursor.seq {
                // This fails if the records may have come from a directory that was swapped in.
                self.sight()?;
                self.cursor.line = track.line;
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
    fn new(source: Arc<Source>) -> Self {
        Self { reader: source.reader(), source, at: None, start: None, line: 0 }
    }

    /// Fails if the store, which is at `head`, has given the `seq` of `cursor` to another commit.
    fn check_line(mut self, cursor: Cursor, head: Seq) -> Result<()> {
        let overview = &self.source.overview;
        let (mut lines, mut at) = (overview.lines.clone(), overview.position.head);
        while at.seq < cursor.seq || !lines.may_have_passed(cursor.seq, cursor.line) {
            if at.seq >= head {
                return Err(cursor.rolled_back());
            }
            let stored = self.record_after(at.seq, head)?;
            lines.advance(at, stored.record.summary.line);
            at = stored.record.summary.head;
        }
        Ok(())
    }

    /// The record of the commit after `cursor`, which is below `head`.
    fn record_after(&mut self, cursor: Seq, head: Seq) -> Result<Arc<Stored>> {
        loop {
            let stored = self.next_record(cursor, head)?;
            if stored.record.header.seq > cursor {
                return Ok(stored);
            }
        }
    }

    /// The same, unless a record with no commits comes first.
    fn next_record(&mut self, cursor: Seq, head: Seq) -> Result<Arc<Stored>> {
        let batches = self.source.batches();
        let stored = match (self.at, self.start) {
            (Some(at), Some(start)) if at.head.seq > cursor => {
                let read = || {
                    self.reader
                        .at(start)?
                        .filter(|it| it.0.position() == at)
                        .ok_or_else(|| unreadable(cursor + 1))
                };
                return batches.get(at.index, read);
            }
            (Some(at), _) => batches.get(at.index + 1, || self.reader.next_saved(&at))?,
            (None, _) => {
                let found = self.source.record_of(cursor + 1, head)?;
                batches.get(found.0.header.index, || Ok(found))?
            }
        };
        (self.at, self.start) = (Some(stored.record.position()), Some(stored.record.start()));
        Ok(stored)
    }
}
