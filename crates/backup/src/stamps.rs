//! Says whether a root that was made in the second before a time had been saved by then.
//!
//! An image lists only longer waits. For these, each record in history carries its writer's latest
//! stamp. A writer stamps a batch of its own before it gives a receipt, so that stamp is exact. Any
//! other, as after a crash or from a follower, may be late.

use shardroot_store::Seq;
use shardroot_store::catalog::Stalls;
use shardroot_store::format::batch::Summary;
use shardroot_store::image::Image;

use crate::error::if_whole;
use crate::history::read_run;
use crate::record::{History, Numbers, Record};
use crate::{Place, Result};

/// Reads the stamps in a place for one time.
pub struct Stamps<'a> {
    pub place: &'a Place,
    pub numbers: &'a Numbers,
    pub time: u64,
}

/// The last root that is known to have been saved by the time.
pub struct Saved {
    pub seq: Seq,
    /// The root that was asked about may have been saved as well.
    pub is_in_doubt: bool,
}

impl Stamps<'_> {
    /// What had been saved of the root at `made`, which `image` of `record` dates by the time.
    /// `later` are the backups after it, newest first.
    pub fn saved(
        &self,
        (record, image): (&Record, &Image),
        later: &[Record],
        made: Seq,
    ) -> Result<Saved> {
        let sure = |seq| Ok(Saved { seq, is_in_doubt: false });
        let (mut known, line) = if made == record.head.seq {
            (image.in_doubt_after(self.time).unwrap_or(made), record.writer_line)
        } else {
            // If this history lacks that batch, the root is an earlier backup's, or is in none.
            let has_it = self.history(record).is_some_and(|it| it.base_seq < made);
            let first = self.summaries(record, made).take(has_it.into()).next().transpose()?;
            match first {
                Some(batch) if Stalls::may_omit(batch.time, self.time) => {
                    (batch.saved.seq, batch.line)
                }
                _ => return sure(made),
            }
        };
        if known >= made {
            return sure(made);
        }
        let onward = later.iter().rev().take_while(|it| it.continues(record));
        let (mut last, mut line, mut is_same_run) = (made, line, true);
        for batch in [record].into_iter().chain(onward).flat_map(|it| self.summaries(it, made + 1))
        {
            let Some(batch) = if_whole(batch)?.filter(|it| it.base_seq() == last) else {
                break;
            };
            // A run numbers its later lines in turn, and the next run draws its own.
            is_same_run &= batch.line.wrapping_sub(line) <= 1;
            (last, line) = (batch.head.seq, batch.line);
            if batch.saved.time <= self.time {
                known = known.max(batch.saved.seq.min(made));
            }
            if batch.saved.seq >= made {
                return Ok(Saved { seq: known, is_in_doubt: known < made && !is_same_run });
            }
        }
        Ok(Saved { seq: known, is_in_doubt: true })
    }

    fn history<'a>(&self, record: &'a Record) -> Option<&'a History> {
        record.usable_history(&self.numbers.kept)
    }

    /// Those in the history of `record`, from the batch that has `seq`. It reads one run at a time.
    fn summaries(&self, record: &Record, seq: Seq) -> impl Iterator<Item = Result<Summary>> {
        let runs = self.history(record).into_iter().flat_map(|it| &it.runs);
        runs.filter(move |(last, _)| *last >= seq).flat_map(move |(_, chunk)| {
            match read_run(self.place, chunk, record.info.shards) {
                Ok(run) => {
                    let all = run.into_iter().map(|(batch, _)| batch.summary);
                    all.filter(|it| it.head.seq >= seq).map(Ok).collect()
                }
                Err(error) => vec![Err(error)],
            }
        })
    }
}
