//! How old each commit is, by time that this copy of the store has seen pass.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Stopwatch;
use super::points::{Points, SECOND, SPACING};
use crate::env::Clock;
use crate::{Seq, format};

/// Where the stopwatch of a store that had only dates starts. Every other stays far below, so the
/// points before this are those that rest on dates.
const END_OF_DATES: u64 = 1 << 62;

/// Ages in microseconds, each with the last `seq` that has it.
type List = Vec<(u64, Seq)>;

/// Maps an age to a `seq`. Whatever the store deletes for its age is judged by this, and never by
/// a date, so no setting of any wall clock makes a commit look older than it is.
///
/// Each copy of a partition keeps its own, from when it sees each commit, or from the age that its
/// leader gives one that it replays. So a change of leader loses no time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ages {
    pub(crate) stopwatch: Stopwatch,
    /// On the stopwatch's time.
    pub(crate) points: Points,
}

impl Ages {
    /// The ages of commits of which only `dates` are known. They all count as new, since dates cannot
    /// tell a small jump of the clock from a pause.
    ///
    /// Only [`seq_dated_before`](Self::seq_dated_before) believes the gaps between them. A store in use has dates a second apart, or as far as thinning left them. A wider gap may be a
    /// clock that was put right, so it counts as no time.
    pub fn dated(dates: &Points) -> Self {
        let (mut later, mut age, mut aged) = (dates.last().0, 0, Vec::new());
        for &(date, seq) in dates.all().iter().rev() {
            let gap = later.saturating_sub(date);
            if gap <= (2 * age / SPACING).max(10 * SECOND) {
                age += gap;
            }
            later = date;
            aged.push((END_OF_DATES.saturating_sub(age), seq));
        }
        let mut points = Points::default();
        aged.into_iter().rev().for_each(|(time, seq)| points.push(time, seq));
        Self { stopwatch: Stopwatch::default().set_to(END_OF_DATES), points }
    }

    /// Lets time pass, and notes that the commits up to `seq` exist.
    pub fn advance(&mut self, clock: &dyn Clock, seq: Seq) {
        self.stopwatch = self.stopwatch.resume(clock);
        let now = self.stopwatch.micros();
        if seq > self.points.last().1 {
            // The newest point moves on until it is a second past the one before it.
            if let [.., before, _] = self.points.all()
                && now < before.0.saturating_add(SECOND)
            {
                self.points.truncate(self.points.all().len() - 1);
            }
            self.points.push(now, seq);
        }
    }

    /// Its ages now, in a form that another copy of the same history can adopt. If some rest on dates,
    /// a second list has those, with the time counted since. Earlier releases read only the first.
    pub fn export(&self, clock: &dyn Clock) -> Bytes {
        let now = self.stopwatch.resume(clock).micros();
        let list = |most: u64| {
            let mut ages = List::new();
            for &(time, seq) in self.points.all().iter().rev() {
                let age = now.saturating_sub(time).min(most);
                if ages.last().is_none_or(|&(younger, _)| age - younger > age / (2 * SPACING)) {
                    ages.push((age, seq));
                }
            }
            ages
        };
        let (counted, mut bytes) = (now - self.start(), Vec::new());
        format::serialize(&list(counted), &mut bytes);
        if self.start() > 0 {
            format::serialize(&(counted, list(u64::MAX)), &mut bytes);
        }
        bytes.into()
    }

    /// Raises the ages of the commits that it knows to those `exported`, and says whether that adds
    /// much. A copy that replays commits sees them long after they were made.
    pub fn adopt(&mut self, exported: &[u8]) -> bool {
        let Ok((sure, rest)) = postcard::take_from_bytes::<List>(exported) else { return false };
        let (least_now, mut theirs) = match postcard::from_bytes::<(u64, List)>(rest) {
            Ok((counted, dated)) => (END_OF_DATES.saturating_add(counted), dated),
            Err(_) => (0, sure),
        };
        // A later commit's age holds for the earlier ones too.
        let known = self.points.last().1;
        theirs.iter_mut().for_each(|(_, seq)| *seq = known.min(*seq));
        let adds = |&(age, seq): &(u64, Seq)| {
            seq > 0 && self.dated_age(seq) < (age - age / SPACING).saturating_sub(SECOND)
        };
        if !theirs.iter().any(adds) {
            return false;
        }
        let now = self.stopwatch.micros();
        theirs.extend(self.points.all().iter().map(|&(time, seq)| (now.saturating_sub(time), seq)));
        theirs.sort_unstable_by(|left, right| right.cmp(left));
        let now = now.max(theirs[0].0).max(least_now);
        (self.stopwatch, self.points) = (self.stopwatch.set_to(now), Points::default());
        for (age, seq) in theirs {
            if seq > self.points.last().1 {
                self.points.push(now - age, seq);
            }
        }
        true
    }

    /// Says that these are another machine's, so that the pause since their last reading does not
    /// count. Clones of one running machine have one boot, and yet clocks of their own.
    pub fn detach(&mut self) {
        self.stopwatch = self.stopwatch.detached();
    }

    /// Forgets the commits after `seq`.
    pub fn cut(&mut self, seq: Seq) {
        let kept = self.points.all().partition_point(|point| point.1 < seq);
        if let Some(&(time, _)) = self.points.all().get(kept) {
            self.points.truncate(kept);
            self.points.push(time, seq);
        }
    }

    /// The least age that commit `seq` had at the last [`advance`](Self::advance).
    pub fn of(&self, seq: Seq) -> Duration {
        Duration::from_micros(self.dated_age(seq).min(self.stopwatch.micros() - self.start()))
    }

    /// The same in microseconds, if dates are believed.
    fn dated_age(&self, seq: Seq) -> u64 {
        let points = self.points.all();
        let noted = points.get(points.partition_point(|point| point.1 < seq));
        noted.map_or(0, |point| self.stopwatch.micros().saturating_sub(point.0))
    }

    /// A `seq` whose commits were all at least `age` old when this was last brought up to date.
    pub fn seq_older_than(&self, age: Duration) -> Seq {
        let counted = Duration::from_micros(self.stopwatch.micros() - self.start());
        if age <= counted { self.seq_dated_before(age) } else { 0 }
    }

    /// The same for a caller who asks by a date. Commits that have only dates go by those.
    pub fn seq_dated_before(&self, age: Duration) -> Seq {
        let age = u64::try_from(age.as_micros()).unwrap_or(u64::MAX);
        self.stopwatch.micros().checked_sub(age).map_or(0, |time| self.points.seq_by(time))
    }

    /// The time from which ages were counted.
    fn start(&self) -> u64 {
        if self.stopwatch.micros() >= END_OF_DATES { END_OF_DATES } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 86_400;

    /// A commit every five seconds, for `seconds`, dated by a clock that is `error` seconds off.
    fn dated(seconds: u64, error: impl Fn(u64) -> i64) -> Ages {
        let mut dates = Points::default();
        for at in (0..=seconds).step_by(5) {
            dates.push((20_000 * DAY + at).saturating_add_signed(error(at)) * SECOND, at + 1);
        }
        Ages::dated(&dates)
    }

    #[test]
    fn the_dates_of_a_store_in_use_give_its_ages() {
        let ages = dated(10 * DAY, |_| 0);
        for age in [60, 3600, DAY, 9 * DAY] {
            let early_by = 10 * DAY + 1 - age - ages.seq_dated_before(Duration::from_secs(age));
            assert!(early_by <= age / 50, "{early_by} s at {age}");
        }
    }

    /// The commits span 100 s, and the clock gains 4 s after each.
    fn jumped() -> Ages {
        dated(100, |at| (at / 5 * 4) as i64)
    }

    #[test]
    fn small_jumps_of_the_clock_make_no_commit_older() {
        let mut ages = jumped();
        assert_eq!(ages.seq_older_than(Duration::from_secs(120)), 0, "small jumps count as time");
        ages.stopwatch = ages.stopwatch.set_to(ages.stopwatch.micros() + 120 * SECOND);
        assert_eq!(ages.of(1), Duration::from_secs(120));
        let older = [120, 121].map(|age| ages.seq_older_than(Duration::from_secs(age)));
        assert_eq!(older, [101, 0]);
    }

    struct Stopped;

    impl Clock for Stopped {
        fn monotonic(&self) -> Duration {
            Duration::ZERO
        }

        fn wall_micros(&self) -> u64 {
            0
        }
    }

    #[test]
    fn a_copy_that_replays_commits_learns_their_dates_and_counts_them_as_its_peer_does() {
        let mut peer = dated(100, |_| 0);
        peer.stopwatch = peer.stopwatch.set_to(peer.stopwatch.micros() + 10 * SECOND);
        let (exported, [young, old]) = (peer.export(&Stopped), [10, 60].map(Duration::from_secs));
        assert_eq!(postcard::from_bytes(&exported), Ok(vec![(10 * SECOND, 101_u64)]));
        for mut copy in [dated(20, |_| 0), Ages::default()] {
            copy.advance(&Stopped, 101);
            assert!(copy.adopt(&exported) && !copy.adopt(&exported));
            assert_eq!(copy.seq_dated_before(old), 51);
            assert_eq!([young, old].map(|age| copy.seq_older_than(age)), [101, 0]);
        }
    }

    #[test]
    #[should_panic(expected = "small jumps count as time")]
    fn small_jumps_of_the_clock_make_no_answer_by_date_late() {
        let seq = jumped().seq_dated_before(Duration::from_secs(120));
        assert_eq!(seq, 0, "small jumps count as time");
    }

    #[test]
    fn dates_from_a_wrong_clock_make_no_commit_older() {
        for error in [-365 * DAY as i64, -(DAY as i64), -3600, 3600, 365 * DAY as i64] {
            // It was behind until an hour ago, or has been ahead since then.
            let is_wrong = |at| (at < DAY - 3600) == (error < 0);
            let ages = dated(DAY, |at| if is_wrong(at) { error } else { 0 });
            for age in [1800, 7200, DAY / 2, 30 * DAY] {
                let seq = ages.seq_dated_before(Duration::from_secs(age));
                assert!(seq <= (DAY + 1).saturating_sub(age), "{seq} at {age}, off by {error}");
            }
        }
    }
}
