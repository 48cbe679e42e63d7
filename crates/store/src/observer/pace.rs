//! How long a job that takes turns leaves the disk free between them.
//!
//! There is no rate to choose. The job's speed follows the disk's, since it rests in proportion to
//! its steps; and the node's, since it rests less once it is no longer gaining on the commit log.
//! And a large store's job has a deadline, for which it drops its rests and takes several steps at once.

use std::time::Duration;

use crate::Seq;
use crate::format::Name;

/// A backup reads each record once, and its data again in a table or two. So a job that reads this
/// many times what the node logs is gaining on the node.
const LEAD: u64 = 3;
/// How far a job may fall behind the commit log, which grows a whole segment at a time.
const GRACE_BYTES: u64 = 256 << 20;
/// A quicker step did not reach the disk.
const CACHED: Duration = Duration::from_micros(100);
/// A step that takes this long, and four times the usual, has stalled. So have the node's syncs.
const STALL: Duration = Duration::from_millis(2);
/// A patient job rests this many times as long as each step.
const REST_PER_STEP: u32 = 3;
/// And this many times as long as each stall, so that it stalls the disk for well under 1% of the time.
const REST_PER_STALL: u32 = 200;
/// The longest rest, which sets the lowest speed.
const LONGEST_REST: Duration = Duration::from_millis(10);
/// Rests shrink by up to this factor as a job uses up its grace.
const MOST_HASTE: f64 = 32.0;
/// Stalls are forgotten this long after the last.
const MOST_OWED: Duration = Duration::from_secs(30);

/// A job reads at a rate that would take the whole store in this time, or in the second if it is patient.
const DEADLINE: Duration = Duration::from_mins(90);
const PATIENT_DEADLINE: Duration = Duration::from_hours(3);
/// It makes up for no more lost time than this, since a burst would stall the disk.
const LEEWAY: Duration = Duration::from_millis(50);

/// How a job stands to the node and to the disk.
pub(super) struct Pace {
    /// Nothing waits for the job, so it need only keep up.
    is_patient: bool,
    /// The node's `seq` at the last look, if it was live.
    node_seq: Option<Seq>,
    /// That differed from the look before.
    node_is_busy: bool,
    pub read: u64,
    /// The bytes a second that its deadline asks for, and when the next of them are due.
    least_rate: f64,
    due: Duration,
    /// Bytes of commit log that the node has made since the job began.
    logged: u64,
    last_segment: Option<Name>,
    /// About the median of the steps that reached the disk.
    usual_step: Duration,
    /// Rest that stalls have earned, and that is still to be taken.
    owed: Duration,
}

impl Pace {
    /// For a job in a store of `bytes`. Its clock starts at zero.
    pub fn new(is_patient: bool, bytes: u64) -> Self {
        let deadline = if is_patient { PATIENT_DEADLINE } else { DEADLINE };
        Self {
            is_patient,
            node_seq: None,
            node_is_busy: false,
            read: 0,
            least_rate: bytes.max(1) as f64 / deadline.as_secs_f64(),
            due: LEEWAY,
            logged: 0,
            last_segment: None,
            usual_step: STALL / 4,
            owed: Duration::ZERO,
        }
    }

    /// Takes in a look at the node: its `seq` if it is live, and its commit log.
    pub fn saw(&mut self, seq: Option<Seq>, segments: &[Name]) {
        (self.node_seq, self.node_is_busy) = (seq, seq != self.node_seq);
        let new = segments.iter().filter(|&&it| self.last_segment.is_some_and(|last| it > last));
        self.logged += new.map(|it| it.segment_size()).sum::<u64>();
        self.last_segment = self.last_segment.max(segments.last().copied());
    }

    /// Counts `bytes` that were read.
    pub fn count(&mut self, bytes: u64, now: Duration) {
        self.read += bytes;
        let paid = (bytes as f64 / self.least_rate).min(DEADLINE.as_secs_f64());
        let due = self.due.max(now.saturating_sub(LEEWAY)) + Duration::from_secs_f64(paid);
        self.due = due.min(now + DEADLINE);
    }

    /// How long the deadline lets the next step wait for its turn. `None` is for as long as that
    /// takes: once most steps stall, the disk has no more to give, and the commits come first.
    pub fn slack(&self, now: Duration) -> Option<Duration> {
        (self.usual_step < STALL).then(|| self.due.saturating_sub(now))
    }

    /// A job that falls far behind would lose its pin or its history, so it stops holding back.
    pub fn takes_turns(&self) -> bool {
        self.node_seq.is_some() && self.read >= LEAD * self.logged.saturating_sub(GRACE_BYTES)
    }

    /// How long to leave the disk free after a step that `took` so long.
    pub fn rest_after(&mut self, took: Duration) -> Duration {
        if !self.node_is_busy || took < CACHED {
            return Duration::ZERO;
        }
        let usual = self.usual_step;
        self.usual_step = if took > usual { usual + usual / 64 } else { usual - usual / 64 };
        if took > STALL.max(4 * usual) {
            self.owed = MOST_OWED.min(self.owed + REST_PER_STALL * took);
        }
        let least = took.min(LONGEST_REST);
        let wanted = if self.is_patient { REST_PER_STEP * took + self.owed } else { least };
        // By degrees, so that a job which is behind settles at the node's speed. To catch up in
        // bursts would stall a slow disk again.
        let behind = (LEAD * self.logged).saturating_sub(self.read) as f64;
        let haste = MOST_HASTE.powf((behind / (LEAD * GRACE_BYTES) as f64).min(1.0));
        let rest = wanted.min(LONGEST_REST).div_f64(haste).max(least);
        self.owed = self.owed.saturating_sub(rest);
        rest
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const STEP: Duration = Duration::from_micros(300);

    fn segments(numbers: Range<u64>) -> Vec<Name> {
        numbers.map(|number| Name::Segment { number, size: GRACE_BYTES }).collect()
    }

    fn beside_a_busy_node(is_patient: bool) -> Pace {
        let mut pace = Pace::new(is_patient, 0);
        pace.saw(Some(0), &segments(1..10));
        pace
    }

    #[test]
    fn a_job_that_falls_behind_the_node_rests_less_and_then_not_at_all() {
        let mut pace = beside_a_busy_node(true);
        assert_eq!(pace.rest_after(STEP), REST_PER_STEP * STEP);
        assert_eq!(pace.rest_after(10 * STALL), LONGEST_REST);
        pace.saw(Some(1), &segments(1..11));
        let rests = [5, 3, 1].map(|fifths| {
            pace.read = LEAD * GRACE_BYTES / 5 * fifths;
            pace.rest_after(STEP).as_secs_f64() / LONGEST_REST.as_secs_f64()
        });
        assert_eq!(rests.map(|share| share.recip().round()), [1.0, 4.0, 16.0]);
        assert!(pace.takes_turns());
        pace.saw(Some(2), &segments(5..13));
        pace.read = 2 * LEAD * GRACE_BYTES - 1;
        assert!(!pace.takes_turns());
        pace.read += 1;
        assert!(pace.takes_turns());
    }

    /// The hours that 2 TB take one thread, on a disk whose steps take so long.
    fn hours(is_patient: bool, step: Duration) -> f64 {
        let (mut pace, mut now) = (Pace::new(is_patient, 2 << 40), Duration::ZERO);
        pace.saw(Some(0), &segments(1..10));
        for _ in 0..100_000 {
            now += step;
            now += pace.rest_after(step).min(pace.slack(now).unwrap_or(Duration::MAX));
            pace.count(256 << 10, now);
        }
        now.as_secs_f64() / pace.read as f64 * (2u64 << 40) as f64 / 3600.0
    }

    #[test]
    fn a_large_store_is_read_by_its_deadline_unless_the_disk_has_no_more_to_give() {
        let tenths = |is_patient, step| (hours(is_patient, step) * 10.0).round();
        assert_eq!([false, true].map(|it| tenths(it, 2 * STEP)), [15.0, 30.0]);
        let unrested = 3e-3 * f64::from(8 << 20) / 3600.0;
        assert!(hours(true, Duration::from_millis(3)) > 3.9 * unrested);
    }

    #[test]
    fn a_stall_slows_a_patient_job_for_a_while() {
        for (is_patient, slowed_for) in [(true, 1000), (false, 0)] {
            let mut pace = beside_a_busy_node(is_patient);
            let usual = pace.rest_after(STEP);
            let first = pace.rest_after(Duration::from_millis(5));
            let longer = std::iter::repeat_with(|| pace.rest_after(STEP));
            let longer: Duration = longer.take_while(|&rest| rest > usual).sum();
            assert_eq!((first + longer).as_millis() / 10 * 10, slowed_for);
        }
    }

    #[test]
    fn a_disk_that_is_always_slow_has_not_stalled_and_an_idle_node_needs_no_rest() {
        let (mut pace, slow) = (beside_a_busy_node(true), Duration::from_millis(3));
        let rests: Vec<_> = (0..2000).map(|_| pace.rest_after(slow)).collect();
        assert_eq!(rests.last(), Some(&(REST_PER_STEP * slow)));
        pace.saw(Some(0), &segments(1..10));
        assert_eq!(pace.rest_after(slow), Duration::ZERO);
    }
}
