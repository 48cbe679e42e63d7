//! Counts time that has surely passed, whatever the wall clock says.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::env::Clock;

/// How far the two clocks may disagree about a pause that is counted.
const TOLERANCE_MICROS: u64 = 1_000_000;

/// Elapsed time that can be saved, and taken up again by another process. It may run behind real
/// time, and never ahead of it, so it is what decides whether something is old enough to delete.
///
/// Within a process it follows the monotonic clock. The pause between a saved reading and the next
/// counts only if both are from one boot of one machine, and its monotonic and wall clocks agree on
/// the length. After a reboot, a long pause cannot be told from a clock that is ahead.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stopwatch {
    /// Microseconds counted, from an arbitrary start.
    pub(crate) elapsed: u64,
    /// What the clocks said at the last reading.
    pub(crate) monotonic: u64,
    pub(crate) wall: u64,
    /// This process took that reading.
    #[serde(skip)]
    pub(crate) is_running: bool,
    /// How much of the pause before that reading it left out, and a process that ran all along has counted.
    #[serde(skip)]
    pub(crate) slack: u64,
}

impl Stopwatch {
    /// The reading now. If the last was a saved one, no more than `most` of the pause counts.
    #[must_use]
    pub fn resume(self, clock: &dyn Clock, most: Duration) -> Self {
        // Two machines' clocks can agree on a pause that never was, if both booted with one date.
        // So each boot counts from a point of its own, which is almost surely centuries from another's.
        let uptime = clock.monotonic().as_micros() as u64;
        let monotonic = (clock.boot() >> 1) + uptime;
        let wall = clock.wall_micros();
        let ticked = monotonic.saturating_sub(self.monotonic);
        let passed = match self.is_running {
            true => ticked,
            false => self.agreed_pause(monotonic, wall).min(most).as_micros() as u64,
        };
        let in_this_boot =
            monotonic.checked_sub(self.monotonic).map_or(uptime, |it| it.min(uptime));
        let (elapsed, slack) =
            (self.elapsed.saturating_add(passed), in_this_boot.saturating_sub(passed));
        Self { elapsed, monotonic, wall, is_running: true, slack }
    }

    /// The time from this reading until the clocks said so, if they agree on it, and otherwise none.
    fn agreed_pause(self, monotonic: u64, wall: u64) -> Duration {
        let ticked = monotonic.saturating_sub(self.monotonic);
        let dated =
            wall.checked_sub(self.wall).filter(|it| it.abs_diff(ticked) <= TOLERANCE_MICROS);
        Duration::from_micros(dated.map_or(0, |dated| dated.min(ticked)))
    }

    /// The time counted since `earlier`, a reading that this one was resumed from.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.elapsed.saturating_sub(earlier.elapsed))
    }

    /// This reading, for [`surely_since`](Self::surely_since) in a process that cannot resume it.
    #[must_use]
    pub fn at_most(self) -> Self {
        Self { elapsed: self.elapsed.saturating_add(self.slack), slack: 0, ..self }
    }

    /// Time that has passed since an `earlier` reading of the same store's, taken [`at_most`](Self::at_most).
    /// A replica's count leaps when it adopts its leader's ages, so the clocks must allow it too.
    /// A quiet store's count stands still for its readers after a clock has stepped, so a pause on
    /// which the clocks agree counts by itself.
    pub fn surely_since(self, earlier: Self) -> Duration {
        let dated = self.wall.saturating_sub(earlier.wall);
        let ticked = self.monotonic.checked_sub(earlier.monotonic).unwrap_or(u64::MAX);
        let counted = self.since(earlier).min(Duration::from_micros(dated.min(ticked)));
        counted.max(earlier.agreed_pause(self.monotonic, self.wall))
    }

    /// The same reading, from which no pause counts.
    pub(super) fn detached(self) -> Self {
        Self { monotonic: u64::MAX, is_running: false, ..self }
    }

    /// The same reading, counted from another start.
    pub(super) fn set_to(self, elapsed: u64) -> Self {
        Self { elapsed, ..self }
    }

    pub(super) fn micros(self) -> u64 {
        self.elapsed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Machines with no time service, which all boot with one date.
    struct Machine {
        boot: u64,
        uptime: Duration,
    }

    impl Clock for Machine {
        fn monotonic(&self) -> Duration {
            self.uptime
        }

        fn boot(&self) -> u64 {
            self.boot
        }

        fn wall_micros(&self) -> u64 {
            (Duration::from_hours(500_000) + self.uptime).as_micros() as u64
        }
    }

    #[test]
    fn time_passes_between_two_readers_of_a_count_that_was_saved_in_another_boot() {
        let read = |saved: Stopwatch, boot, seconds| {
            let machine = Machine { boot, uptime: Duration::from_secs(seconds) };
            Stopwatch { is_running: false, ..saved }.resume(&machine, Duration::MAX)
        };
        let saved = read(Stopwatch::default(), 1 << 60, 10);
        let first = read(saved, 1 << 61, 20).at_most();
        assert_eq!(read(saved, 1 << 61, 50).surely_since(first), Duration::from_secs(30));
        assert_eq!(read(saved, 1 << 62, 50).surely_since(first), Duration::ZERO);
    }

    #[test]
    fn a_pause_counts_only_within_one_boot_of_one_machine() {
        let [first, other] = [0x9e37_79b9_7f4a_7c15, u64::MAX];
        let (start, pause) = (Duration::from_secs(60), Duration::from_hours(1000));
        for (from, to) in [(first, first), (other, other), (first, other), (other, first)] {
            let running =
                Stopwatch::default().resume(&Machine { boot: from, uptime: start }, Duration::MAX);
            let saved = Stopwatch { is_running: false, ..running };
            let later = saved.resume(&Machine { boot: to, uptime: start + pause }, Duration::MAX);
            assert_eq!(later.since(saved), if from == to { pause } else { Duration::ZERO });
        }
    }
}
