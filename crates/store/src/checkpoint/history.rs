//! History: the commit log before the manifest, kept for the change feed, backups and peers.
//!
//! It expires a segment at a time. A record's uncarried parts lie only in shard logs, so those
//! files count toward history, and stay after their flush for as long as the record does.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::reclaim::{Held, Reclaimer};
use crate::core::Core;
use crate::format::Name;
use crate::format::manifest::Manifest;
use crate::format::record::Place;
use crate::log::Reader;
use crate::{Error, Result, Seq};

const HOUR_MICROS: u64 = 3_600_000_000;

/// What history would be if it began with some segment.
#[derive(Clone, Copy)]
pub(super) struct Start {
    /// Its first record.
    index: u64,
    /// That record's last commit.
    pub seq: Seq,
    /// Every record before that one was made by this time.
    time: u64,
}

impl Core {
    /// Drops the oldest segments while history is over `cap` bytes or too old.
    pub(super) fn expire_history(
        self: &Arc<Self>,
        reclaimer: &mut Reclaimer,
        cap: u64,
    ) -> Result<Held> {
        let published = self.checkpointer.published();
        let current = published.manifest.overview.position;
        let oldest_time = match self.options.history {
            Some(_) => 0,
            None => self.env.clock.wall_micros().saturating_sub(HOUR_MICROS),
        };
        // Until recovery's trees have been relocated, they read copies in these segments.
        let relocating = self.checkpointer.relocations.lock().is_some();
        let (covered, later): (Vec<Name>, Vec<Name>) = self
            .segments
            .all()
            .iter()
            .partition(|name| name.segment_number() < current.end.segment);
        // Counting the log after the manifest too makes segments expire as new ones fill, so each
        // can be reused, and not a checkpoint's worth at once.
        let last = self.ledger.lock().saved().end.segment;
        let filled = later.into_iter().filter(|name| name.segment_number() < last);
        let reuse = cap > 0 && !self.is_idle() && !self.is_closing();
        let cap = cap.saturating_sub(filled.map(Name::segment_size).sum());
        let mut segment_bytes =
            current.end.offset + covered.iter().copied().map(Name::segment_size).sum::<u64>();
        let held = |reclaimer: &Reclaimer, segment_bytes| {
            let logs = reclaimer.history_logs(self.first_index.load(Ordering::SeqCst));
            Held { history_bytes: segment_bytes + logs, ..Held::default() }
        };

        // Past their time, but pinned. They stay history until a later one goes and cuts them off.
        let mut overdue: Vec<Name> = Vec::new();
        let with_overdue = |held: Held, overdue: &[Name]| Held {
            pinned_bytes: overdue.iter().copied().map(Name::segment_size).sum(),
            ..held
        };
        for name in covered {
            let (number, held) = (name.segment_number(), held(reclaimer, segment_bytes));
            let next = self.start_of(reclaimer, &published.manifest, number + 1)?;
            // An expiry that failed half way is finished, since its shard logs are about to go.
            let is_wanted = |next: Start| {
                next.time >= oldest_time && next.index > self.first_index.load(Ordering::SeqCst)
            };
            if relocating || (held.history_bytes <= cap && next.is_none_or(is_wanted)) {
                return Ok(with_overdue(held, &overdue));
            }
            segment_bytes -= name.segment_size();
            self.start_of(reclaimer, &published.manifest, number)?;
            if reclaimer.is_segment_pinned(name) {
                overdue.push(name);
                continue;
            }
            self.first_index.fetch_max(next.map_or(0, |next| next.index), Ordering::SeqCst);
            self.segments.expire(name, reuse)?;
            reclaimer.starts.remove(&number);
            overdue.drain(..).for_each(|name| reclaimer.keep_for_readers(name));
        }

        // Only commits fill a segment, so without them the last one would never expire.
        let held = held(reclaimer, segment_bytes);
        let logs = held.history_bytes - segment_bytes;
        if self.is_idle()
            && !self.is_closing()
            && logs > 0
            && (held.history_bytes > cap || current.time < oldest_time)
        {
            self.end_segment()?;
        }
        Ok(with_overdue(held, &overdue))
    }

    /// Moves the log on to its next segment, so that the present one becomes history at the next
    /// checkpoint. It does nothing while a batch is on its way.
    pub fn end_segment(self: &Arc<Self>) -> Result<()> {
        let mut writer = self.pipeline.writer.lock();
        let index = self.ledger.lock().catalog.position().index;
        if let Some(place) = writer.end_segment(index)? {
            self.ledger.lock().move_end(place);
            self.prepare_segments(place.segment);
        }
        Ok(())
    }

    /// Blanks the old records that reused segments still have past the end of the log.
    pub fn blank_spares(&self) -> Result<()> {
        let saved_index = self.ledger.lock().saved().index;
        self.pipeline.writer.lock().blank_spares(saved_index)
    }

    /// `None` if the segment's first record cannot be read.
    fn start_of(
        &self,
        reclaimer: &mut Reclaimer,
        manifest: &Manifest,
        segment: u64,
    ) -> Result<Option<Start>> {
        let (place, current) = (Place { segment, offset: 0 }, manifest.overview.position);
        if place == current.end {
            return Ok(Some(Start {
                index: current.index + 1,
                seq: current.head.seq + 1,
                time: current.time,
            }));
        }
        if let Some(&start) = reclaimer.starts.get(&segment) {
            return Ok(Some(start));
        }
        let first = match Reader::new(self.files.clone(), &manifest.overview).at(place) {
            Err(Error::Damaged { .. }) => None,
            first => first?,
        };
        let start = first.map(|(record, _)| Start {
            index: record.header.index,
            seq: record.header.seq,
            time: record.summary.time,
        });
        reclaimer.starts.extend(start.map(|start| (segment, start)));
        Ok(start)
    }
}
