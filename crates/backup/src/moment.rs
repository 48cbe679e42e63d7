//! Finds the root of a moment in time. It refuses a moment that no backup covers, or at which it is
//! not known what had been saved, or for which it has only a copy that was rejected.

use std::time::SystemTime;

use shardroot_store::Seq;

use crate::encoding::micros;
use crate::error::if_whole;
use crate::fork::Forks;
use crate::pack::{Needs, Stock};
use crate::record::{Numbers, Record};
use crate::stamps::{Saved, Stamps};
use crate::{Covered, Error, Place, Result, Target, descent};

/// A time to restore.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// The time.
    pub time: SystemTime,
    /// Without it, a time at which commits were in flight is refused.
    pub in_flight: Option<InFlight>,
}

/// What to do with commits that were made by a time, and are not known to have been saved until
/// after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InFlight {
    /// Restore them, though they may have been saved later.
    Keep,
    /// Leave them out, though their callers may have had receipts by then.
    Drop,
}

impl From<SystemTime> for Moment {
    fn from(time: SystemTime) -> Self {
        Self { time, in_flight: None }
    }
}

impl Target {
    /// A root that the store had saved by a time, to within a second. It may also be early by 2% of
    /// the time to the next backup. Fails if no backup has the commits of that time.
    pub fn at(place: &Place, moment: impl Into<Moment>) -> Result<Self> {
        let why =
            "that time is before the store's first commit: check the date, and its offset from UTC";
        Self::at_if_begun(place, moment)?.ok_or_else(|| Error::Invalid(why.into()))
    }

    /// As [`at`](Self::at), but `None` if that is before the store's first commit and backup.
    pub fn at_if_begun(place: &Place, moment: impl Into<Moment>) -> Result<Option<Self>> {
        let Moment { time, in_flight } = moment.into();
        let (numbers, time) = (Numbers::list(place)?, micros(time));
        numbers.expect_some(place)?;
        let forks = Forks::list(place)?;
        forks.expect_settled(place)?;
        let stock = Stock::list(place)?;
        let mut search = Search { place, numbers, stock, forks, time, met_doubt: false };
        if let Some(in_flight) = in_flight {
            return search.run(in_flight);
        }
        let dropped = search.run(InFlight::Drop);
        if !search.met_doubt {
            return dropped;
        }
        let kept = search.run(InFlight::Keep)?;
        let seq = |target: Option<Self>| target.and_then(|it| it.seq).unwrap_or(0);
        let without = match dropped {
            Ok(dropped) if seq(dropped) == seq(kept) => return Ok(kept),
            Ok(dropped) => format!(
                "--in-flight drop for seq {}, which may lack commits that were saved by then",
                seq(dropped)
            ),
            Err(Error::Invalid(_)) => "give an earlier time".into(),
            Err(error) => return Err(error),
        };
        Err(Error::Invalid(format!(
            "commits were in flight at that time, as in a stall or a crash, and it is not known \
             whether they had been saved: add --in-flight keep for seq {}, which may have commits \
             that were saved later, or {without}",
            seq(kept)
        )))
    }

    /// The last backup of a line, if `time` is between that and the start of the next line.
    pub fn last_of_ended_line(place: &Place, time: SystemTime) -> Result<Option<Self>> {
        let (forks, time) = (Forks::list(place)?, micros(time));
        forks.expect_settled(place)?;
        let records = from_before(place, &Numbers::list(place)?, time)?;
        let [.., next, last] = &records[..] else { return Ok(None) };
        let is_between = !next.continues(last)
            && (last.time..next.start(true).time).contains(&time)
            && !forks.may_have_displaced(place, last, next.number)?;
        Ok(is_between.then_some(Self { backup: Some(last.number), seq: None }))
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

struct Search<'a> {
    place: &'a Place,
    numbers: Numbers,
    stock: Stock,
    forks: Forks,
    time: u64,
    /// Some backup had commits in flight at that time.
    met_doubt: bool,
}

impl Search<'_> {
    /// The root that `record` gives for the time. The `later` backups, newest first, may know more of
    /// when its last commits were saved.
    fn seq_in(&mut self, record: &Record, later: &[Record], in_flight: InFlight) -> Result<Seq> {
        let image = record.contents(self.place, &self.stock)?.image;
        let made = image.seq_at(self.time);
        let mut saved = image.saved_by(self.time, made);
        if saved < made && in_flight == InFlight::Keep {
            return Ok(made);
        }
        if let Some(next) = later.last().filter(|next| saved < made && next.continues(record)) {
            let image = next.contents(self.place, &self.stock)?.image;
            saved = saved.max(image.saved_by(self.time, made));
        }
        let stamps = Stamps { place: self.place, numbers: &self.numbers, time: self.time };
        let Saved { seq, is_in_doubt } = stamps.saved((record, &image), later, saved)?;
        self.met_doubt |= saved < made || is_in_doubt;
        Ok(if is_in_doubt && in_flight == InFlight::Keep { made } else { seq })
    }

    /// The records back to one whose commits were all made by the time, newest first. A record's own
    /// date may be from another clock than theirs, so it only says where to start looking.
    fn records(&self) -> Result<Vec<Record>> {
        let mut records = from_before(self.place, &self.numbers, self.time)?;
        while let Some(oldest) = records.last()
            && let Some(&number) = self.numbers.kept.range(..oldest.number).next_back()
            && oldest.contents(self.place, &self.stock)?.image.seq_at(self.time) < oldest.head.seq
        {
            records.push(Record { needs: Needs::default(), ..Record::read(self.place, number)? });
        }
        Ok(records)
    }

    /// Whether the `later` backups, newest first, show a commit after `record`'s that was saved by the time.
    fn is_passed(&mut self, record: &Record, later: &[Record]) -> Result<bool> {
        let Some(next) =
            later.iter().rposition(|it| it.head != record.head || !it.continues(record))
        else {
            return Ok(false);
        };
        if !later[next].continues(record) {
            return Ok(false);
        }
        let met_doubt = self.met_doubt;
        // The damage of a later backup must not bar this one.
        let seq = if_whole(self.seq_in(&later[next], &later[..next], InFlight::Drop))?;
        self.met_doubt = met_doubt;
        Ok(seq.is_some_and(|seq| seq > record.head.seq))
    }

    fn run(&mut self, in_flight: InFlight) -> Result<Option<Target>> {
        let records = self.records()?;
        let target = self.by_the_clock(records.clone(), in_flight)?;
        let Some(Target { backup: Some(number), seq: Some(seq) }) = target else {
            return Ok(target);
        };
        let mut onward = records.iter().rev().skip_while(|it| it.number < number);
        let found = onward.next().expect("the target is in one of the records");
        // A restore or a recovery ends a line. A copy that takes over may have run beside it.
        for rival in onward.filter(|it| it.line == it.number) {
            let may_have = rival.info == found.info
                || self.forks.may_have_displaced(self.place, found, rival.number)?;
            if may_have && !self.agrees(rival, (found, seq), in_flight)? {
                return Err(Error::Invalid(format!(
                    "another copy of the store took the place over with backup {}, and is not known \
                     to have had the same root at that time: restore that copy by --seq, or the \
                     one that it displaced by --backup {number} --seq {seq}",
                    rival.number
                )));
            }
        }
        Ok(target)
    }

    /// Whether the store of `rival` was also, at that time, at the root that `found` has for `seq`.
    fn agrees(
        &mut self,
        rival: &Record,
        (found, seq): (&Record, Seq),
        in_flight: InFlight,
    ) -> Result<bool> {
        if self.seq_in(rival, &[], in_flight)? > seq {
            return Ok(false);
        }
        let image = |record: &Record| record.contents(self.place, &self.stock).map(|it| it.image);
        if descent::leads_to((found, &image(found)?), &image(rival)?) {
            return Ok(true);
        }
        let root = |record: &Record| -> Result<_> {
            match (Target { backup: Some(record.number), seq: Some(seq) }).find(self.place) {
                Err(Error::Invalid(_)) => Ok(None),
                root => Ok(root?.map(|it| it.head)),
            }
        };
        Ok(root(rival)?.zip(root(found)?).is_some_and(|(theirs, ours)| theirs == ours))
    }

    /// The root of whichever line the place was following at that time. `records` are newest first.
    fn by_the_clock(
        &mut self,
        mut records: Vec<Record>,
        in_flight: InFlight,
    ) -> Result<Option<Target>> {
        let Self { place, time, .. } = *self;
        let (newest, now) = (records[0].info, micros(SystemTime::now()));
        // A backup's root may be hours older than its record, so its image decides.
        let (mut before, mut after) = (None::<Record>, None);
        while let Some(record) = records.pop() {
            let seq = self.seq_in(&record, &records, in_flight)?;
            if before.as_ref().is_none_or(|it| !record.continues(it)) {
                // Until its line began, the earlier one went on, whether or not that is still kept.
                let start = record.start(before.is_some());
                if seq <= start.seq && time < start.time {
                    let idle_until = record.trailer.map_or(0, |it| it.earlier_until);
                    let idle = before.as_ref().filter(|_| time <= idle_until);
                    let idle = idle.ok_or_else(|| uncovered(before.as_ref(), Some(&record)))?;
                    return Ok(Some(Target::of(idle, idle.head.seq, newest)));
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
            // So did one that the dates of later commits belie.
            if was_current && !self.is_passed(&record, &records)? {
                return Ok(Some(Target::of(&record, seq, newest)));
            }
            before = Some(record);
        }
        let Some((after, seq)) = after else {
            let last = before.expect("there is a record, and none is after that time");
            return match time <= Covered::known_for(place, &last)? {
                true => Ok(Some(Target::of(&last, last.head.seq, newest))),
                false => Err(uncovered(Some(&last), None)),
            };
        };
        match before {
            // Its root was reached by then, however coarse the later backup's dates are.
            Some(before) if before.head.seq >= seq => {
                Ok(Some(Target::of(&before, before.head.seq, newest)))
            }
            _ if seq == 0 => Ok(None),
            _ if seq >= after.first_seq(&self.numbers.kept) => {
                Ok(Some(Target::of(&after, seq, newest)))
            }
            before => Err(uncovered(before.as_ref(), Some(&after))),
        }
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
