//! How old each commit is, by time that this copy of the store has seen pass.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Stopwatch;
use super::points::{Points, SECOND, SPACING};
use crate::env::{Clock, Env};
use crate::format::Name;
use crate::format::manifest::Manifest;
use crate::{Seq, format};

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
    /// See [`uncounted`](Self::uncounted).
    pub(crate) uncounted: Seq,
}

impl Ages {
    /// For a store in which the commits up to `seq` have no ages that can be trusted.
    pub(crate) fn starting_at(seq: Seq) -> Self {
        let mut points = Points::default();
        points.push(0, seq);
        Self { stopwatch: Stopwatch::default(), points, uncounted: seq }
    }

    /// The commits up to this one count as new since an upgrade. Release 0.1.0 kept only dates,
    /// which cannot tell a jump of the clock from a pause.
    pub fn uncounted(&self) -> Seq {
        self.uncounted
    }

    /// The time that this copy had seen pass at its last reading.
    pub fn stopwatch(&self) -> Stopwatch {
        self.stopwatch
    }

    /// Lets time pass, and notes that the commits up to `seq` exist. Only
    /// [`Manifest::ages_now`] counts the pause since ages were saved.
    pub fn advance(&mut self, clock: &dyn Clock, seq: Seq) {
        self.stopwatch = self.stopwatch.resume(clock, Duration::ZERO);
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

    /// Its ages now, in a form that another copy of the same history can adopt.
    pub fn export(&self, clock: &dyn Clock) -> Bytes {
        let now = self.stopwatch.resume(clock, Duration::ZERO).micros();
        let (mut ages, mut bytes) = (List::new(), Vec::new());
        for &(time, seq) in self.points.all().iter().rev() {
            let age = now.saturating_sub(time);
            if ages.last().is_none_or(|&(younger, _)| age - younger > age / (2 * SPACING)) {
                ages.push((age, seq));
            }
        }
        format::serialize(&(ages, self.uncounted), &mut bytes);
        bytes.into()
    }

    /// Raises the ages of the commits that it knows to those `exported`, and says whether that adds
    /// much. A copy that replays commits sees them long after they were made.
    pub fn adopt(&mut self, exported: &[u8]) -> bool {
        let Ok((mut theirs, uncounted)) = postcard::from_bytes::<(List, Seq)>(exported) else {
            return false;
        };
        // A later commit's age holds for the earlier ones too.
        let known = self.points.last().1;
        self.uncounted = self.uncounted.max(uncounted.min(known));
        theirs.iter_mut().for_each(|(_, seq)| *seq = known.min(*seq));
        let adds = |&(age, seq): &(u64, Seq)| {
            seq > 0 && self.micros_of(seq) < (age - age / SPACING).saturating_sub(SECOND)
        };
        if !theirs.iter().any(adds) {
            return false;
        }
        let now = self.stopwatch.micros();
        theirs.extend(self.points.all().iter().map(|&(time, seq)| (now.saturating_sub(time), seq)));
        theirs.sort_unstable_by(|left, right| right.cmp(left));
        let now = now.max(theirs[0].0);
        (self.stopwatch, self.points) = (self.stopwatch.set_to(now), Points::default());
        for (age, seq) in theirs {
            if seq > self.points.last().1 {
                self.points.push(now - age, seq);
            }
        }
        true
    }

    /// Makes the commits up to `seq` no older than the next, or new if there is none.
    pub(crate) fn forget_through(&mut self, seq: Seq) {
        let old = std::mem::take(&mut self.points);
        old.all().iter().filter(|it| it.1 > seq).for_each(|it| self.points.push(it.0, it.1));
        if self.points.last().1 < old.last().1 {
            self.points.push(self.stopwatch.micros(), old.last().1);
        }
    }

    /// Says that these are another machine's, so that the pause since their last reading does not count.
    pub fn detach(&mut self) {
        self.stopwatch = self.stopwatch.detached();
    }

    /// Forgets the commits after `seq`.
    pub fn cut(&mut self, seq: Seq) {
        self.uncounted = self.uncounted.min(seq);
        let kept = self.points.all().partition_point(|point| point.1 < seq);
        if let Some(&(time, _)) = self.points.all().get(kept) {
            self.points.truncate(kept);
            self.points.push(time, seq);
        }
    }

    /// What they were at least, `span` before their last reading.
    pub fn earlier_by(mut self, span: Duration) -> Self {
        let span = u64::try_from(span.as_micros()).unwrap_or(u64::MAX);
        self.stopwatch.elapsed = self.stopwatch.elapsed.saturating_sub(span);
        self
    }

    /// The least age that commit `seq` had at the last [`advance`](Self::advance).
    pub fn of(&self, seq: Seq) -> Duration {
        Duration::from_micros(self.micros_of(seq))
    }

    fn micros_of(&self, seq: Seq) -> u64 {
        let points = self.points.all();
        let noted = points.get(points.partition_point(|point| point.1 < seq));
        noted.map_or(0, |point| self.stopwatch.micros().saturating_sub(point.0))
    }

    /// A `seq` whose commits were all at least `age` old when this was last brought up to date.
    pub fn seq_older_than(&self, age: Duration) -> Seq {
        let age = u64::try_from(age.as_micros()).unwrap_or(u64::MAX);
        self.stopwatch.micros().checked_sub(age).map_or(0, |time| self.points.seq_by(time))
    }
}

impl Manifest {
    /// Its ages, with the pause since it was written.
    ///
    /// Clones of one running machine have one boot, and yet clocks of their own. So it counts only
    /// on the machine that wrote the file, and for no longer than that has been unchanged.
    pub fn ages_now(&self, env: &Env) -> Ages {
        let here = env.disk.unchanged_for(&Name::Manifest(self.generation).path());
        let ages = self.overview.ages.clone();
        Ages { stopwatch: ages.stopwatch.resume(&*env.clock, here), ..ages }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct At(u64);

    impl Clock for At {
        fn monotonic(&self) -> Duration {
            Duration::from_secs(self.0)
        }

        fn wall_micros(&self) -> u64 {
            0
        }
    }

    #[test]
    fn a_copy_that_replays_commits_counts_them_as_its_peer_does() {
        let mut peer = Ages::starting_at(101);
        peer.advance(&At(50), 101);
        let (exported, ages) = (peer.export(&At(60)), [10, 11].map(Duration::from_secs));
        for mut copy in [Ages::starting_at(20), Ages::default()] {
            copy.advance(&At(0), 101);
            assert!(copy.adopt(&exported) && !copy.adopt(&exported));
            assert_eq!(
                (copy.uncounted(), ages.map(|age| copy.seq_older_than(age))),
                (101, [101, 0])
            );
        }
    }
}
