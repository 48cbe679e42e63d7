//! Finds the place in history that parts the commits dated up to some time from the later ones.
//!
//! Dates go back where a clock that was far ahead has been put right. Each record names the last
//! such place, so history falls into stretches in which they rise, and each is searched by halves.

use std::ops::Range;

use super::source::Source;
use crate::{Error, Result, Seq};

/// Where dates go back among the records of earlier releases, which do not say.
#[derive(Default)]
pub(super) struct OldDrops {
    read_through: Seq,
    after: Vec<Seq>,
}

impl Source {
    /// The last commit up to `head` that is dated at or before `date`. It fails if an earlier
    /// commit is dated later.
    pub fn seq_at(&self, date: u64, head: Seq) -> Result<Seq> {
        let mut start = self.history_start(head)?;
        loop {
            match self.seq_within(date, start..head) {
                // History has moved on under the search.
                Err(Error::TooOld { oldest }) if oldest > start => start = oldest,
                found => return found,
            }
        }
    }

    /// Like a stretch, `history` is the commits after its start and up to its end.
    fn seq_within(&self, date: u64, history: Range<Seq>) -> Result<Seq> {
        let (mut end, mut before_later, mut last_earlier) =
            (history.end, history.end, history.start);
        while end > history.start {
            let start = self.rising_after(end, &history)?.max(history.start);
            let found = self.bisect(date, start..end, history.end)?;
            if found < end {
                before_later = found;
            }
            if found > start {
                last_earlier = last_earlier.max(found);
            }
            end = start;
        }
        if before_later < last_earlier {
            return Err(Error::Invalid(format!(
                "dates went back over that time, so a clock was wrong: start --from {} to skip no \
                 commit that is dated later, or --from {} to get none that is dated earlier",
                self.cursor(before_later),
                self.cursor(last_earlier)
            )));
        }
        // History has no date for the commit before its first, so the timeline must vouch for that one.
        let reached = self.overview.timeline.seq_at(date, &self.overview.position);
        let is_dated = last_earlier > history.start || reached >= last_earlier;
        if is_dated { Ok(last_earlier) } else { Err(Error::TooOld { oldest: history.start }) }
    }

    fn cursor(&self, seq: Seq) -> super::Cursor {
        super::Cursor::at(self.overview.info, seq)
    }

    fn bisect(&self, date: u64, mut stretch: Range<Seq>, head: Seq) -> Result<Seq> {
        while !stretch.is_empty() {
            let (record, _) = self.record_of(stretch.end.midpoint(stretch.start + 1), head)?;
            match record.summary.date() <= date {
                true => stretch.start = record.header.seq,
                false => stretch.end = record.summary.base_seq(),
            }
        }
        Ok(stretch.start)
    }

    /// The start of the stretch that ends with commit `end`.
    fn rising_after(&self, end: Seq, history: &Range<Seq>) -> Result<Seq> {
        if let Some(start) = self.record_of(end, history.end)?.0.summary.rising_after {
            return Ok(start.min(end - 1));
        }
        let mut drops = self.old_drops.lock();
        if drops.read_through < end {
            let (mut last, _) = self.record_of(history.start + 1, history.end)?;
            let (mut reader, mut date, mut after) =
                (self.reader(), last.summary.date(), Vec::new());
            while last.header.seq < end {
                let seq = last.header.seq;
                (last, _) = match reader.skip_to(&last.position(), seq + 1) {
                    Ok(Some(next)) => next,
                    // This tells expiry from damage.
                    _ => self.record_of(seq + 1, history.end)?,
                };
                after.extend((last.summary.date() < date).then_some(seq));
                date = last.summary.date();
            }
            *drops = OldDrops { read_through: end, after };
        }
        Ok(drops.after.iter().copied().rfind(|&after| after < end).unwrap_or(0))
    }
}
