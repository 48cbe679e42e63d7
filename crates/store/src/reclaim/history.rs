//! History: the commit log before the manifest, kept for the change feed, backups and peers.
//!
//! It expires a segment at a time. A record's uncarried parts lie only in shard logs, so those
//! parts count toward history, and stay after their flush for as long as the record does.

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::{Reclaimer, Retained};
use crate::format::Name;
use crate::format::manifest::Manifest;
use crate::format::record::Place;
use crate::log::Reader;
use crate::stats::Held;
use crate::{Error, Result, Seq};

/// History with a stated age has at least this many segments in that time, however little is written.
const SEGMENTS_PER_AGE: u32 = 4;

/// What history would be if it began with some segment.
#[derive(Clone, Copy)]
pub(super) struct Start {
    /// Its first record.
    index: u64,
    /// That record's last commit.
    pub seq: Seq,
    /// The last commit before that record.
    base_seq: Seq,
}

/// How much history may be kept before the manifest in force.
struct Allowance {
    bytes: u64,
    /// The commits up to this one are too old, unless it is 0.
    old_seq: Seq,
}

impl Allowance {
    /// Whether the records that end with commit `seq` are too old.
    fn is_past(&self, seq: Seq) -> bool {
        self.old_seq > 0 && seq <= self.old_seq
    }
}

impl Reclaimer {
    /// Drops the oldest segments while history is over `cap` bytes or too old. What moves have
    /// logged does not count, up to `for_moves`.
    pub(super) fn expire_history(
        self: &Arc<Self>,
        retained: &mut Retained,
        cap: u64,
        for_moves: u64,
    ) -> Result<Held> {
        let manifest = &self.shared.published().manifest;
        let current = manifest.synced();
        let allowed = self.allowance(cap, current.end);
        let deadline = self.shared.options.history_age;
        let is_busy = !self.shared.is_idle() && !self.shared.is_closing();
        let first_index = || self.shared.first_index.load(Ordering::SeqCst);

        let mut kept = self.shared.segments.within(0..current.end.segment);
        let mut kept_bytes = current.end.offset;
        for &name in &kept {
            kept_bytes += self.size_of(retained, name)?;
        }
        // Segments that are due to expire, but that a reader pins. They remain readable as history
        // until a later segment is removed. After that gap they are kept only for their readers.
        let mut overdue = VecDeque::new();
        let (copied, read_by_movers) = (LazyCell::new(|| self.copied()), self.read_by_movers());
        let needed_by_followers = self.needed_by_followers();
        while let Some(&name) = kept.front() {
            let next = self.start_of(retained, manifest, name.segment_number() + 1)?;
            let excess = (kept_bytes + self.history_logs(retained)).saturating_sub(allowed.bytes);
            let is_excused = |next: Start| {
                let later = copied.iter().filter(|(last, _)| *last > next.base_seq);
                excess <= later.map(|(_, bytes)| bytes).sum::<u64>().min(for_moves)
            };
            let fits = excess == 0 || next.is_some_and(is_excused);
            // An expiry that failed half way is finished, since its shard logs are about to go.
            let is_wanted =
                |next: Start| !allowed.is_past(next.base_seq) && next.index > first_index();
            let is_purged = name.segment_number() < retained.purged_below;
            // Its reader may have read nearly all of its own segment, so only the later ones count.
            let later_bytes = kept_bytes - self.size_of(retained, name)?;
            let is_unread = |next: Start| {
                (next.base_seq > read_by_movers || (next.index > needed_by_followers && !is_purged))
                    && next.index > first_index()
                    && later_bytes + self.logs_from(retained, next.index) <= self.most_unread()
            };
            if (fits && !is_purged && next.is_none_or(is_wanted)) || next.is_some_and(is_unread) {
                break;
            }
            if let Some(age) = deadline.filter(|_| !is_purged && next.is_some_and(is_wanted)) {
                self.cut_short.call_once(|| {
                    tracing::warn!(?age, cap, "history ends at its size in bytes, before its age");
                });
            }
            kept.pop_front();
            kept_bytes = later_bytes;
            self.start_of(retained, manifest, name.segment_number())?;
            // One with a bad inode cannot be removed, and is passed in the same way.
            if retained.is_segment_pinned(name)
                || self.shared.files.size(name).is_err_and(|it| it.is_unreadable())
            {
                overdue.push_back(name);
                continue;
            }
            self.shared.first_index.fetch_max(next.map_or(0, |next| next.index), Ordering::SeqCst);
            // A reused segment keeps its old records until new ones cover them.
            let must_go = is_purged || retained.purges > 0 || (fits && deadline.is_some());
            self.shared.segments.expire(name, cap > 0 && is_busy && !must_go)?;
            retained.starts.remove(&name.segment_number());
            retained.sizes = retained.sizes.split_off(&(name.segment_number() + 1));
            overdue.drain(..).for_each(|name| retained.keep_for_readers(name));
        }

        // Only commits fill a segment, so without them the last one would never expire. Nor can a
        // low disk wait for that, since a few records may hold large logs.
        let logs = self.history_logs(retained);
        let is_over = kept_bytes + logs > allowed.bytes || allowed.is_past(current.head.seq);
        let cannot_wait = self.shared.is_idle() || self.shared.space.level().is_low();
        // Once it has ended it waits for a checkpoint, and ending more would only take room.
        let is_open = self.shared.ledger.lock().saved().end.segment == current.end.segment;
        if kept.is_empty()
            && is_open
            && logs > 0
            && is_over
            && cannot_wait
            && !self.shared.is_closing()
        {
            self.end_segment()?;
        }
        if let Some(age) = deadline.filter(|_| !self.shared.is_closing()) {
            self.end_old_segment(retained, manifest, age / SEGMENTS_PER_AGE)?;
        }
        Ok(Held { history_bytes: kept_bytes + logs, pinned_bytes: size_of_all(&overdue), pins: 0 })
    }

    /// Bytes of flushed shard logs that history needs.
    fn history_logs(&self, retained: &Retained) -> u64 {
        self.logs_from(retained, self.shared.first_index.load(Ordering::SeqCst))
    }

    /// The same, if it began with the record at `index`.
    fn logs_from(&self, retained: &Retained, index: u64) -> u64 {
        let stretches = self.stretches.lock();
        retained.garbage.iter().map(|file| stretches.needed_bytes(file, index)).sum()
    }

    fn size_of(&self, retained: &mut Retained, segment: Name) -> Result<u64> {
        if let Some(&size) = retained.sizes.get(&segment.segment_number()) {
            return Ok(size);
        }
        let size = self.shared.segments.weight(segment)?;
        retained.sizes.insert(segment.segment_number(), size);
        Ok(size)
    }

    /// The segments filled since `checkpoint` count against `cap` too. So old ones expire as new
    /// ones fill, and each can be reused, where a checkpoint's worth at once could not.
    fn allowance(&self, cap: u64, checkpoint: Place) -> Allowance {
        let filled = size_of_all(
            &self.shared.segments.within(checkpoint.segment..self.shared.segments.in_use()),
        );
        Allowance {
            bytes: cap.saturating_sub(filled.saturating_sub(checkpoint.offset)),
            old_seq: self
                .shared
                .options
                .history_age()
                .map_or(0, |age| self.shared.seq_older_than(age)),
        }
    }

    /// Moves the log on to its next segment, so that the present one becomes history at the next
    /// checkpoint. It does nothing while a batch is on its way.
    pub fn end_segment(self: &Arc<Self>) -> Result<()> {
        let mut writer = self.shared.writer.lock();
        let index = self.shared.ledger.lock().saved().index;
        let end = writer.last().end;
        if let Some(place) = writer.end_segment(index)? {
            self.shared.ledger.lock().move_end(place);
            self.prepare_segments(end);
        }
        Ok(())
    }

    /// Ends the segment in use if its first record is `age` old, so that later ones do not keep it.
    fn end_old_segment(
        self: &Arc<Self>,
        retained: &mut Retained,
        manifest: &Manifest,
        age: Duration,
    ) -> Result<()> {
        let segment = manifest.overview.position.end.segment;
        if self.shared.ledger.lock().saved().end.segment == segment
            && let Some(start) = self.start_of(retained, manifest, segment)?
            && start.seq <= self.shared.seq_older_than(age)
        {
            self.end_segment()?;
        }
        Ok(())
    }

    /// Blanks the old records that reused segments still have past the end of the log.
    pub fn blank_spares(&self) -> Result<()> {
        let saved_index = self.shared.ledger.lock().saved().index;
        self.shared.writer.lock().blank_spares(saved_index)
    }

    /// `None` if the segment's first record cannot be read.
    fn start_of(
        &self,
        retained: &mut Retained,
        manifest: &Manifest,
        segment: u64,
    ) -> Result<Option<Start>> {
        let (place, current) = (Place { segment, offset: 0 }, manifest.overview.position);
        if place == current.end {
            return Ok(Some(Start {
                index: current.index + 1,
                seq: current.head.seq + 1,
                base_seq: current.head.seq,
            }));
        }
        if let Some(&start) = retained.starts.get(&segment) {
            return Ok(Some(start));
        }
        let first = match Reader::new(self.shared.files.clone(), &manifest.overview).at(place) {
            Err(Error::Damaged { .. }) => None,
            first => first?,
        };
        let start = first.map(|(record, _)| Start {
            index: record.header.index,
            seq: record.header.seq,
            base_seq: record.summary.base_seq(),
        });
        retained.starts.extend(start.map(|start| (segment, start)));
        Ok(start)
    }
}

fn size_of_all(segments: &VecDeque<Name>) -> u64 {
    segments.iter().copied().map(Name::segment_size).sum()
}
