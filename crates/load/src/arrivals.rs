//! The times at which requests are due.

use std::time::Duration;

use rand::prelude::*;
use rand_distr::Exp1;

/// A burst fills the first twentieth of every second, at eight times the mean rate.
const BURST_LENGTH: f64 = 0.05;
const BURST_SHARE: f64 = 8.0 * BURST_LENGTH;

/// A Poisson process.
pub(crate) struct Arrivals {
    rng: SmallRng,
    rate: f64,
    bursts: bool,
    /// The next arrival, in seconds, were the rate steady.
    steady: f64,
}

impl Arrivals {
    pub fn new(seed: u64, rate: f64, bursts: bool) -> Self {
        let mut arrivals = Self { rng: SmallRng::seed_from_u64(seed), rate, bursts, steady: 0.0 };
        arrivals.advance();
        arrivals
    }

    /// When the next request is due.
    pub fn due(&self) -> Duration {
        let seconds = if self.bursts { squeeze(self.steady) } else { self.steady };
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }

    pub fn advance(&mut self) {
        self.steady += self.rng.sample::<f64, _>(Exp1) / self.rate;
    }

    /// How many requests are due before `end`, which is no later than any burst's start.
    pub fn left_before(&self, end: Duration) -> u64 {
        ((end.as_secs_f64() - self.steady) * self.rate).ceil() as u64
    }
}

/// Moves a share of each second's arrivals into its burst, and spreads out the others.
fn squeeze(steady: f64) -> f64 {
    let within = match steady.fract() {
        part if part < BURST_SHARE => part / BURST_SHARE * BURST_LENGTH,
        part => BURST_LENGTH + (part - BURST_SHARE) / (1.0 - BURST_SHARE) * (1.0 - BURST_LENGTH),
    };
    steady.trunc() + within
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_keep_the_mean_and_run_at_eight_times_it() {
        let mut arrivals = Arrivals::new(1, 10_000.0, true);
        let (mut all, mut in_bursts) = (0, 0);
        while arrivals.due().as_secs() < 20 {
            all += 1;
            in_bursts += u32::from(arrivals.due().subsec_millis() < 50);
            arrivals.advance();
        }
        assert!((198_000..202_000).contains(&all), "{all}");
        // Twenty bursts last one second in all.
        assert!((79_000..81_000).contains(&in_bursts), "{in_bursts}");
    }
}
