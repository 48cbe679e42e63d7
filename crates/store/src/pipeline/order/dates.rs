//! Keeps the feed's dates from going back, so that a date parts the commits in two.
//!
//! A batch also has what the clock said. Restores and ages by date go by that, since they must see
//! that a clock went back.

use crate::Seq;
use crate::catalog::{Overview, PATIENCE_MICROS};
use crate::format::batch::Summary;
use crate::log::Reader;
use crate::shared::Shared;

/// Of the last batch with commits.
#[derive(Default)]
pub(crate) struct LastDate {
    date: u64,
    /// See [`Summary::rising_after`].
    rising_after: Seq,
}

impl LastDate {
    /// As the record of the last commit in `overview` has it. Without that record, the timeline does.
    pub fn read(shared: &Shared, overview: &Overview) -> Self {
        let (seq, latest) =
            (overview.position.head.seq, overview.timeline.latest(&overview.position));
        let mut reader = Reader::new(shared.files.clone(), &shared.published().manifest.overview);
        let found = if seq == 0 { Ok(None) } else { reader.find(|it| it.seq >= seq) };
        let recorded = found.ok().flatten().map(|(record, _)| Self::of(&record.summary));
        recorded.unwrap_or(Self { date: latest, rising_after: seq })
    }

    fn of(summary: &Summary) -> Self {
        Self {
            date: summary.date(),
            rising_after: summary.rising_after.unwrap_or(summary.head.seq),
        }
    }

    /// Hears of the next batch.
    pub fn follow(&mut self, summary: &Summary) {
        if summary.commits > 0 {
            *self = Self::of(summary);
        }
    }

    /// Dates a new batch. A date far ahead is given up once the timeline has found it wrong, or one
    /// bad reading would stop the dates for years.
    pub fn apply(&self, shared: &Shared, summary: &mut Summary) {
        let far = summary.time.saturating_add(PATIENCE_MICROS);
        let is_believed = || {
            let overview = &shared.ledger.lock().catalog.overview;
            overview.timeline.latest(&overview.position) > summary.time
        };
        if self.date <= far || is_believed() {
            summary.keep_date(self.date);
        }
        // The last batch may have been rolled back.
        let after = if summary.date() < self.date { Seq::MAX } else { self.rising_after };
        summary.rising_after = Some(after.min(summary.base_seq()));
    }
}
