//! The one budget for background work, which covers both the processor and the disk.
//!
//! Work runs in short slices, and pays for each afterwards. A slice's price is the time that its
//! share of the machine needs for it. All work pays into one clock, and rests until that clock has
//! caught up, so the total keeps to the share however many jobs run. Work that lags pays less and
//! rests less, which both widens the share and puts it ahead of the others.

use std::time::Duration;

/// The share of each core.
const CPU_SHARE: f64 = 0.2;
/// With so few cores it is half that, since commits alone take two thirds of them at a usual load.
const FEW_CORES: usize = 4;

/// The share of the disk: bytes a second for each core up to four, or one request in this time.
const BYTES_PER_CORE: f64 = 64e6;
const DISK_CORES: usize = 4;
const REQUEST: Duration = Duration::from_millis(2);

/// One slice that was far too long holds the others back for no more than this.
const LONGEST_DEBT: Duration = Duration::from_millis(50);

/// A deadline alone gives no more lag than this. Missing one only makes a backlog grow.
const MOST_LAG_FOR_TIME: f64 = 0.75;

/// What a stretch of background work has used.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Slice {
    pub began: Duration,
    pub cpu: Duration,
    /// Bytes written.
    pub bytes: u64,
    /// Syncs and removals.
    pub requests: usize,
}

pub(super) struct Background {
    cores: usize,
    /// When all the slices so far will have been paid for.
    paid_at: Duration,
}

/// The lag at which `requests` are made evenly over the time that is `left`.
pub(crate) fn lag_to_finish(requests: usize, left: Duration) -> f64 {
    let needed = REQUEST.as_secs_f64() * requests.max(1) as f64;
    (1.0 - left.as_secs_f64() / needed).clamp(0.0, MOST_LAG_FOR_TIME)
}

/// How many requests to make together at `lag`. A record's sync may queue behind them all.
pub(crate) fn requests_at_once(lag: f64) -> usize {
    (2.0 / (1.0 - lag)).round().min(64.0) as usize
}

impl Background {
    pub fn new(cores: usize) -> Self {
        Self { cores, paid_at: Duration::ZERO }
    }

    /// Pays for `slice`, and gives how long its job must rest.
    pub fn spend(&mut self, slice: Slice, lag: f64, now: Duration) -> Duration {
        let share = if self.cores <= FEW_CORES { CPU_SHARE / 2.0 } else { CPU_SHARE };
        let cpu = slice.cpu.as_secs_f64() / (share * self.cores as f64);
        let disk = slice.bytes as f64 / (BYTES_PER_CORE * self.cores.min(DISK_CORES) as f64)
            + slice.requests as f64 * REQUEST.as_secs_f64();
        let price = Duration::from_secs_f64(cpu.max(disk) * (1.0 - lag));
        self.paid_at = (self.paid_at.max(slice.began) + price).min(now + LONGEST_DEBT);
        self.paid_at.saturating_sub(now).mul_f64(1.0 - lag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many slices each job does in ten seconds on one core, at the lags given.
    fn slices_done<const JOBS: usize>(slice: Slice, lags: [f64; JOBS]) -> [u64; JOBS] {
        let (mut background, mut now) = (Background::new(1), Duration::ZERO);
        let (mut due, mut done) = ([now; JOBS], [0; JOBS]);
        while now < Duration::from_secs(10) {
            let job = (0..JOBS).min_by_key(|&job| due[job]).unwrap();
            let began = now.max(due[job]);
            now = began + slice.cpu;
            due[job] = now + background.spend(Slice { began, ..slice }, lags[job], now);
            done[job] += 1;
        }
        done
    }

    #[test]
    fn any_number_of_jobs_keep_to_one_share_which_lag_widens() {
        let slice = Slice { cpu: Duration::from_micros(500), ..Slice::default() };
        let percent = |done: &[u64]| (done.iter().sum::<u64>() + 100) / 200;
        assert_eq!(percent(&slices_done(slice, [0.0])), 10);
        assert_eq!(percent(&slices_done(slice, [0.0; 8])), 10);
        assert_eq!(percent(&slices_done(slice, [0.5; 8])), 20);
        assert_eq!(percent(&slices_done(slice, [1.0])), 100);
        let [calm, late] = slices_done(slice, [0.0, 0.5]);
        assert!(late > calm && calm > 500, "{calm} and {late}");
    }

    #[test]
    fn requests_are_spread_over_the_time_that_they_have() {
        let slice = Slice { requests: 1, ..Slice::default() };
        let [done] = slices_done(slice, [lag_to_finish(15_000, Duration::from_secs(10))]);
        assert!((15_000..15_100).contains(&done), "{done}");
    }
}
