//! Finds the root of a moment in time, and refuses a moment that no backup covers.

use std::time::SystemTime;

use crate::pack::{Needs, Stock};
use crate::record::{self, Numbers, Record};
use crate::{Covered, Error, Place, Result, Target};

impl Target {
    /// A root that the store had reached at `time`. It is never too late, and too early by about a
    /// second or 2% of the time to the next backup. Fails if no backup has the commits of that time.
    pub fn at(place: &Place, time: SystemTime) -> Result<Self> {
        let why =
            "that time is before the store's first commit: check the date, and its offset from UTC";
        Self::at_if_begun(place, time)?.ok_or_else(|| Error::Invalid(why.into()))
    }

    /// As [`at`](Self::at), but `None` if that is before the store's first commit and backup.
    pub fn at_if_begun(place: &Place, time: SystemTime) -> Result<Option<Self>> {
        let (numbers, time) = (Numbers::list(place)?, record::micros(time));
        numbers.expect_some(place)?;
        let stock = Stock::list(place)?;
        let seq_at =
            |record: &Record| Ok::<_, Error>(record.contents(place, &stock)?.image.seq_at(time));
        let mut records = from_before(place, &numbers, time)?;
        let (newest, now) = (records[0].info, record::micros(SystemTime::now()));
        // A backup's root may be hours older than its record, so its image decides.
        let (mut before, mut after) = (None::<Record>, None);
        while let Some(record) = records.pop() {
            let seq = seq_at(&record)?;
            if before.as_ref().is_none_or(|it| !record.continues(it)) {
                // Until its line began, the earlier one went on, whether or not that is still kept.
                let start = record.start(before.is_some());
                if seq <= start.seq && time < start.time {
                    let idle_until = record.trailer.map_or(0, |it| it.earlier_until);
                    let idle = before.as_ref().filter(|_| time <= idle_until);
                    let idle = idle.ok_or_else(|| uncovered(before.as_ref(), Some(&record)))?;
                    return Ok(Some(Self::of(idle, idle.head.seq, newest)));
                }
                before = None;
            }
            // An empty store's backup has no commit to say since when there was a store. Its own date
            // may be from a clock that was ahead, so later backups decide.
            if record.head.seq == 0 && record.line <= 1 && before.is_none() && time < record.time {
                if records.is_empty() {
                    return Ok(None);
                }
                continue;
            }
            if seq < record.head.seq {
                after = Some((record, seq));
                break;
            }
            // A date that is later than now, or than a later backup's, came from a clock that was ahead.
            let later = records.iter().map(|later| later.time).chain([now]);
            let was_current =
                later.min().is_some_and(|it| (time..=it).contains(&record.current_at));
            if was_current {
                return Ok(Some(Self::of(&record, seq, newest)));
            }
            before = Some(record);
        }
        let Some((after, seq)) = after else {
            let last = before.expect("there is a record, and none is after that time");
            return match time <= Covered::known_for(place, &last)? {
                true => Ok(Some(Self::of(&last, last.head.seq, newest))),
                false => Err(uncovered(Some(&last), None)),
            };
        };
        match before {
            // Its root was reached by then, however coarse the later backup's dates are.
            Some(before) if before.head.seq >= seq => {
                Ok(Some(Self::of(&before, before.head.seq, newest)))
            }
            _ if seq == 0 => Ok(None),
            _ if seq >= after.first_seq(&numbers.kept) => Ok(Some(Self::of(&after, seq, newest))),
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
        // That list is as long as the store is large, and says nothing of times.
        records.push(Record { needs: Needs::default(), ..record? });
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
