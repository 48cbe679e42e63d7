//! How much work a machine could do, to compare it with its peers'.
//!
//! It must depend little on the node's role, or leadership would go round and round. See
//! journal/replication/slow-processors.md.

use std::collections::VecDeque;
use std::hint::black_box;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A core's speed is the median of this many timings. The least of them is mostly luck.
const TIMINGS: usize = 15;

/// Each spell counts for this much of the one after it.
const FADE: f64 = 0.9;

/// Fewer spells than this say nothing.
const LEAST_SPELLS: usize = 5;

#[derive(Default)]
pub struct Power {
    /// What the test piece took in the last spells.
    timings: VecDeque<Duration>,
    /// The seconds for which its cores lately had work, and those of them that the host withheld.
    wanted: f64,
    stolen: f64,
}

impl Power {
    /// Takes note of one spell, and gives [`Cores::power`](shardroot_replication::Cores::power).
    pub fn measure(&mut self, wanted: f64, stolen: f64, cores: usize) -> u32 {
        self.add(wanted, stolen, time_the_piece(), cores)
    }

    fn add(&mut self, wanted: f64, stolen: f64, took: Duration, cores: usize) -> u32 {
        (self.wanted, self.stolen) = (FADE * self.wanted + wanted, FADE * self.stolen + stolen);
        self.timings.truncate(TIMINGS - 1);
        self.timings.push_front(took);
        let mut timings = Vec::from(self.timings.clone());
        timings.sort_unstable();
        let typical = timings[timings.len() / 2];
        // A clock that is too coarse for the piece gives it no time at all.
        if timings.len() < LEAST_SPELLS || self.wanted <= 0.0 || typical.is_zero() {
            return 0;
        }
        (cores as f64 * (1.0 - self.stolen / self.wanted) / typical.as_secs_f64()) as u32
    }
}

/// Sorts some numbers, in about 40 µs. Machines that were slow at a node's work were as slow at this,
/// and no slower than others at plain arithmetic.
fn time_the_piece() -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (began, mut rng) = (now(), fastrand::Rng::with_seed(black_box(0)));
    let mut numbers: [u64; 2048] = std::array::from_fn(|_| rng.u64(..));
    numbers.sort_unstable();
    black_box(&numbers);
    now() - began
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(spells: u32, wanted: f64, stolen: f64) -> u32 {
        let mut power = Power::default();
        (0..spells)
            .map(|_| power.add(wanted, stolen, Duration::from_micros(1999), 2))
            .last()
            .unwrap()
    }

    #[test]
    fn a_host_lessens_it_and_the_nodes_own_load_does_not() {
        assert_eq!([after(9, 0.3, 0.0), after(9, 0.1, 0.0)], [1000, 1000]);
        assert_eq!([after(9, 0.3, 0.15), after(9, 0.1, 0.05)], [500, 500]);
        assert_eq!([after(3, 0.3, 0.0), after(9, 0.0, 0.0)], [0, 0]);
    }
}
