//! Keeps the feed's dates from going back, so that a date parts the commits in two.
//!
//! A batch also has what the clock said. Restores and ages by date go by that, since they must see
//! that a clock went back.

use crate::catalog::{Overview, PATIENCE_MICROS};
use crate::format::batch::Summary;
use crate::log::Reader;
use crate::shared::Shared;

/// The date of the last batch with commits.
#[derive(Default)]
pub(crate) struct LastDate(u64);

impl LastDate {
    /// As the record of the last commit in `overview` has it. Without that record, the timeline does.
    pub fn read(shared: &Shared, overview: &Overview) -> Self {
        let (seq, latest) =
            (overview.position.head.seq, overview.timeline.latest(&overview.position));
        let mut reader = Reader::new(shared.files.clone(), &shared.published().manifest.overview);
        let found = if seq == 0 { Ok(None) } else { reader.find(|it| it.seq >= seq) };
        Self(found.ok().flatten().map_or(latest, |(record, _)| record.summary.date()))
    }

    /// Hears of the next batch.
    pub fn follow(&mut self, summary: &Summary) {
        if summary.commits > 0 {
            self.0 = summary.date();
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
        if self.0 <= far || is_believed() {
            summary.keep_date(self.0);
        }
    }
}
