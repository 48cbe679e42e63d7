//! Finds the root of a moment in time, and refuses a moment that no backup covers.

use std::time::SystemTime;

use crate::latest::OBSERVER_LAG;
use crate::pack::Stock;
use crate::record::{self, Numbers, Record};
use crate::{Error, Lease, Place, Result, Target};

impl Target {
    /// A root that the store had reached at `time`. It is never too late, and too early by about a
    /// second or 2% of the time to the next backup. Fails if no backup has the commits of that time.
    pub fn at(place: &Place, time: SystemTime) -> Result<Self> {
        let (numbers, time) = (Numbers::list(place)?, record::micros(time));
        numbers.expect_some(place)?;
        let stock = Stock::list(place)?;
        let seq_at =
            |record: &Record| Ok::<_, Error>(record.contents(place, &stock)?.image.seq_at(time));
        let mut records = from_before(place, &numbers, time)?;
        let (newest, now) = (records[0].info, record::micros(SystemTime::now()));
        // A backup's root may be hours older than its record, so its image decides.
        let (mut before, mut after) = (None, None);
        while let Some(record) = records.pop() {
            let seq = seq_at(&record)?;
            if seq < record.head.seq {
                after = Some((record, seq));
                break;
            }
            // A date that is later than now, or than a later backup's, came from a clock that was ahead.
            let later = records.iter().map(|later| later.time).chain([now]);
            let was_current =
                later.min().is_some_and(|it| (time..=it).contains(&record.current_at));
            if was_current && before.as_ref().is_none_or(|it| record.continues(it)) {
                return Ok(Self::of(&record, seq, newest));
            }
            if before.as_ref().is_some_and(|it| !record.continues(it) && time < record.time) {
                // Its line began at an unknown time, and until then the earlier one went on.
                return Err(uncovered(before.as_ref(), Some(&record)));
            }
            before = Some(record);
        }
        let Some((after, seq)) = after else {
            // An idle store makes no backups, but a node's schedule notes that the last still holds.
            let covered = Lease::read(place)?.1.and_then(|lease| lease.covered);
            let held = |last: &&Record| {
                covered.is_some_and(|it| {
                    (it.info, it.head) == (last.info, last.head)
                        && (time + OBSERVER_LAG..=now).contains(&it.until)
                })
            };
            let last =
                before.as_ref().filter(held).ok_or_else(|| uncovered(before.as_ref(), None))?;
            return Ok(Self::of(last, last.head.seq, newest));
        };
        match before {
            Some(before) if !after.continues(&before) => {
                Err(uncovered(Some(&before), Some(&after)))
            }
            // Its root was reached by then, however coarse the later backup's dates are.
            Some(before) if before.head.seq >= seq => {
                Ok(Self::of(&before, before.head.seq, newest))
            }
            _ if seq == 0 => Err(Error::Invalid(
                "that time is before the store's first commit: check the date, which is in UTC"
                    .into(),
            )),
            _ if seq >= after.first_seq(&numbers.kept) => Ok(Self::of(&after, seq, newest)),
            before => Err(uncovered(before.as_ref(), Some(&after))),
        }
    }

    fn of(record: &Record, seq: u64, newest: shardroot_store::Info) -> Self {
        if record.info != newest {
            tracing::warn!(
                "that time is in backup {}, of an earlier epoch: the store has since been \
                 restored or recovered, and may have dropped these commits",
                record.number
            );
        }
        Self { backup: Some(record.number), seq: Some(seq) }
    }
}

/// The records back to one that ended before `time`, newest first. One that is dated before its
/// predecessor was made under a wrong clock, and does not count as that one.
fn from_before(place: &Place, numbers: &Numbers, time: u64) -> Result<Vec<Record>> {
    let mut records: Vec<Record> = Vec::new();
    for &number in numbers.kept.iter().rev() {
        let record = Record::read(place, number);
        let is_sound = |last: &Record| !record.as_ref().is_ok_and(|it| it.time > last.time);
        if records.last().is_some_and(|last| last.time < time && is_sound(last)) {
            break;
        }
        records.push(record?);
    }
    Ok(records)
}

fn uncovered(before: Option<&Record>, after: Option<&Record>) -> Error {
    let ways = [
        before.map(|it| format!("--backup {} from before it", it.number)),
        after.map(|it| format!("--backup {} from after it", it.number)),
    ];
    let ways = ways.into_iter().flatten().collect::<Vec<_>>().join(", or ");
    let first = if after.is_none() { "make a new backup first, or " } else { "" };
    Error::Invalid(format!("no backup has the commits of that time: {first}restore {ways}"))
}
