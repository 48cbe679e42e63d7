//! The partition's clock, by which [timers](shardroot_types::timers) fall due.
//!
//! Each batch has the time at which it was ordered, and a copy counts on from the last that it has
//! heard of, by its monotonic clock. So since any batch in its log it has counted no more than has
//! really passed, and no timer of that batch is early. For that it must go *back* when a new leader
//! has lost time. Between batches, a copy tells what it has counted to those whose logs it holds.
//!
//! It stands at 0 until the first timer, and costs nothing until then.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Seq;
use crate::format::batch::Summary;

const STOPPED: i64 = i64::MIN;
/// The most that news may be taken to have been held up, in microseconds. Fresh news comes sooner.
const MOST_DELAY: u64 = 500_000;
/// Two machines' clocks differ by less than one part in so many.
const DRIFT: u64 = 1000;

pub(crate) struct Clock {
    machine: Arc<dyn crate::env::Clock>,
    /// What it has more than the machine's clock.
    offset: AtomicI64,
    /// How much earlier news of this term has shown that the last was held up.
    delay: AtomicU64,
    /// The same with no bound, which a copy that lags far behind needs.
    lag: AtomicU64,
    /// The time that the last news had.
    heard: AtomicU64,
    last: Mutex<Last>,
}

/// What it last went by.
struct Last {
    /// The last commit that was ordered. There is none while a batch is being drafted.
    seq: Option<Seq>,
    /// That one's [line](crate::catalog::Lines), or 0 if it is not known.
    line: u64,
    term: u64,
    heard_at: u64,
}

/// The time of a batch that is being drafted.
#[derive(Clone, Copy, Default)]
pub(crate) struct Moment {
    pub time: u64,
    at: u64,
}

/// One copy's reading of the clock, and the last commit in its log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Time {
    micros: u64,
    seq: Seq,
    line: u64,
}

impl Last {
    /// What tells its log from any other.
    fn end(&self, saved: (Seq, u64)) -> Option<(Seq, u64)> {
        let end = self.seq.map(|seq| if seq == saved.0 { saved } else { (seq, self.line) });
        end.filter(|(_, line)| *line != 0)
    }
}

impl Clock {
    /// One that has `time` now, and whose log ends at `seq` in `line`.
    pub fn new(machine: Arc<dyn crate::env::Clock>, time: u64, (seq, line): (Seq, u64)) -> Self {
        let last = Mutex::new(Last { seq: Some(seq), line, term: 0, heard_at: 0 });
        let (delay, lag, heard) = (0.into(), 0.into(), time.into());
        let clock = Self { machine, offset: STOPPED.into(), delay, lag, heard, last };
        clock.set(time, clock.ticks());
        clock
    }

    /// The time, unless it has not started.
    pub fn now(&self) -> Option<u64> {
        let offset = Some(self.offset.load(SeqCst)).filter(|it| *it != STOPPED)?;
        Some(self.ticks().saturating_add_signed(offset))
    }

    /// Whether it has started.
    pub fn runs(&self) -> bool {
        self.offset.load(SeqCst) != STOPPED
    }

    /// The least and the most that the leader's has, if this copy lacks no commit from before `staleness`.
    pub fn leaders_when_stale(&self, staleness: u64) -> Option<[u64; 2]> {
        let most = self.leaders()?.max(self.heard.load(SeqCst).saturating_add(staleness));
        let lag = self.lag.load(SeqCst);
        Some([most.min(self.now()? + lag), most])
    }

    /// What the leader's is likely to have. It may be ahead, so nothing may be deleted by it.
    pub fn leaders(&self) -> Option<u64> {
        self.now().map(|now| now + self.delay.load(SeqCst))
    }

    /// Gives the time of the next batch. It takes no other copy's word until [`end`](Self::end).
    pub fn begin(&self) -> Moment {
        self.last.lock().seq = None;
        self.forget_delay();
        let (offset, at) = (self.offset.load(SeqCst), self.ticks());
        Moment { time: at.saturating_add_signed(offset).max(1), at }
    }

    /// Says that the log now ends at `seq`, and gives the batch's [`Summary::elapsed`]. That has a `line`
    /// if it has commits.
    pub fn end(&self, moment: Moment, (seq, line): (Seq, Option<u64>), is_needed: bool) -> u64 {
        let mut last = self.last.lock();
        let runs = is_needed || self.offset.load(SeqCst) != STOPPED;
        let elapsed = if runs { moment.time } else { 0 };
        self.set(elapsed, moment.at);
        (last.seq, last.line) = (Some(seq), line.unwrap_or(last.line));
        elapsed
    }

    /// Takes in a leader's batch of `term`.
    pub fn follow(&self, summary: &Summary, term: u64) {
        let mut last = self.last.lock();
        if summary.commits > 0 {
            self.go_by(&mut last, summary.elapsed);
            last.line = summary.line;
        }
        last.seq = Some(summary.head.seq);
        if std::mem::replace(&mut last.term, term) != term {
            self.forget_delay();
        }
    }

    /// Says that the batches after `seq` are gone. It had counted no more than was right for the others.
    /// That commit's `line` is needed only if it is not saved.
    pub fn rewind(&self, seq: Seq, line: Option<u64>) {
        let mut last = self.last.lock();
        (last.seq, last.line) = (Some(seq), line.unwrap_or(0));
    }

    /// Its time, for a copy with the same log. `saved` is the last saved commit and its line.
    pub fn tell(&self, saved: (Seq, u64)) -> Option<Time> {
        let last = self.last.lock();
        let (seq, line) = last.end(saved)?;
        Some(Time { micros: self.now()?, seq, line })
    }

    /// Takes what another copy has [told](Self::tell). A follower goes by its leader. Any other
    /// reading only makes up for time that was lost.
    pub fn hear(&self, Time { micros, seq, line }: Time, is_leaders: bool, saved: (Seq, u64)) {
        let mut last = self.last.lock();
        let is_news = self.now().is_some_and(|now| is_leaders || micros > now);
        // A longer log of the same line has every batch of this one. A leader's is on its way.
        let covers =
            |own: (Seq, u64)| own == (seq, line) || (!is_leaders && own.1 == line && own.0 < seq);
        if is_news && last.end(saved).is_some_and(covers) {
            self.go_by(&mut last, micros);
        }
    }

    fn go_by(&self, last: &mut Last, time: u64) {
        let (expected, at) = (self.leaders().unwrap_or(0), self.ticks());
        let drift = at.saturating_sub(std::mem::replace(&mut last.heard_at, at)).div_ceil(DRIFT);
        self.delay.store(expected.saturating_sub(time + drift).min(MOST_DELAY), SeqCst);
        let unbounded = self.now().map_or(0, |now| now + self.lag.load(SeqCst));
        // In this order, so that no reader adds the new lag to the old time.
        self.lag.store(0, SeqCst);
        self.set(time, at);
        self.lag.store(unbounded.saturating_sub(time + drift), SeqCst);
        self.heard.store(time, SeqCst);
    }

    fn forget_delay(&self) {
        self.delay.store(0, SeqCst);
        self.lag.store(0, SeqCst);
    }

    fn set(&self, time: u64, at: u64) {
        let offset = time.checked_signed_diff(at).filter(|_| time > 0);
        self.offset.store(offset.unwrap_or(STOPPED), SeqCst);
    }

    fn ticks(&self) -> u64 {
        self.machine.monotonic().as_micros() as u64
    }
}

#[test]
fn a_copy_whose_last_batch_came_late_takes_the_time_of_the_leader_that_could_not_save_it() {
    let machine = crate::env::Env::os(".").clock;
    let [leader, follower, stranger] = [(); 3].map(|()| Clock::new(machine.clone(), 1, (5, 7)));
    for seq in [6, 7] {
        leader.end(Moment { time: 60_000_000, ..leader.begin() }, (seq, Some(8)), true);
    }
    leader.end(leader.begin(), (7, None), false);
    for (copy, line) in [(&follower, 8), (&stranger, 9)] {
        copy.end(copy.begin(), (6, Some(line)), true);
        copy.hear(leader.tell((5, 7)).unwrap(), false, (5, 7));
    }
    assert!(follower.now() >= Some(60_000_000) && stranger.now() < Some(60_000_000));
}
