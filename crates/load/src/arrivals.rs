//! The times at which requests are due.

use std::f64::consts::TAU;
use std::time::Duration;

use rand::prelude::*;
use rand_distr::Exp1;

/// A burst fills the first twentieth of every second, at eight times the mean rate.
const BURST_LENGTH: f64 = 0.05;
const BURST_SHARE: f64 = 8.0 * BURST_LENGTH;
/// The seconds in which a swinging rate goes from its lowest to twice that, and back.
const SWING_PERIOD: f64 = 10.0;

/// How the rate moves about its mean.
#[derive(Clone, Copy, Default)]
pub(crate) enum Rhythm {
    #[default]
    Steady,
    Swing,
    Bursts,
    /// Bursts on a swing.
    Both,
}

impl Rhythm {
    /// The highest rate, as a multiple of the mean.
    pub fn peak(self) -> f64 {
        match self {
            Self::Steady => 1.0,
            Self::Swing => 1.5,
            Self::Bursts => BURST_SHARE / BURST_LENGTH,
            Self::Both => Self::Swing.peak() * Self::Bursts.peak(),
        }
    }
}

/// A Poisson process.
pub struct Arrivals {
    rng: SmallRng,
    rate: f64,
    rhythm: Rhythm,
    /// The next arrival, in seconds, were the rate steady.
    steady: f64,
    due: Duration,
}

impl Arrivals {
    /// One with a mean of `rate` a second.
    pub fn steady(seed: u64, rate: f64) -> Self {
        Self::new(seed, rate, Rhythm::Steady)
    }

    pub(crate) fn new(seed: u64, rate: f64, rhythm: Rhythm) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        let mut arrivals = Self { rng, rate, rhythm, steady: 0.0, due: Duration::ZERO };
        arrivals.advance();
        arrivals
    }

    /// When the next request is due.
    pub fn due(&self) -> Duration {
        self.due
    }

    /// Moves on to the next request.
    pub fn advance(&mut self) {
        self.steady += self.rng.sample::<f64, _>(Exp1) / self.rate;
        let seconds = match self.rhythm {
            Rhythm::Steady => self.steady,
            Rhythm::Swing => swing(self.steady),
            Rhythm::Bursts => squeeze(self.steady),
            Rhythm::Both => squeeze(swing(self.steady)),
        };
        self.due = Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX);
    }

    /// About how many requests are due before `end`, given that the next one is.
    pub fn left_before(&self, end: Duration) -> u64 {
        ((end.as_secs_f64() - self.steady) * self.rate).ceil().max(1.0) as u64
    }
}

/// Stretches the gaps between arrivals by a factor that goes from 4/3 to 2/3 and back.
fn swing(steady: f64) -> f64 {
    let turn = TAU / SWING_PERIOD;
    steady + (steady * turn).sin() / turn / 3.0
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
        let mut arrivals = Arrivals::new(1, 10_000.0, Rhythm::Bursts);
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

    #[test]
    fn a_swing_keeps_the_mean_and_is_twofold() {
        let mut arrivals = Arrivals::new(1, 40_000.0, Rhythm::Swing);
        let mut quarters = [0; 40];
        while let Some(count) = quarters.get_mut(arrivals.due().as_millis() as usize / 250) {
            *count += 1;
            arrivals.advance();
        }
        quarters.sort_unstable();
        assert!((396_000..404_000).contains(&quarters.iter().sum::<u32>()), "{quarters:?}");
        assert!(quarters[0].abs_diff(7500) < 300 && quarters[39].abs_diff(15_000) < 600);
    }
}
