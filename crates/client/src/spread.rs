//! Which replica a read goes to, when any may answer.
//!
//! Each shard has its usual replica, so that three caches hold three different thirds of the data.
//! One that is slow, or has a backlog, loses its shards to the others for as long as that lasts.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use crate::ShardId;

/// Streams to spread reads over: one for each of a partition's replicas.
pub(crate) const REPLICAS: usize = 3;
/// A replica is slow if it takes twice as long as the quickest, and this much more.
const WAIT_SLACK: Duration = Duration::from_millis(10);
/// The same for the cost of its unanswered reads: about 150 gets.
const BACKLOG_SLACK: usize = 32 << 10;
/// One read in this many is timed.
const TIME_EVERY: usize = 16;
/// One in this many goes to its usual replica even if that was slow, to see whether it still is.
const PROBE_EVERY: usize = 16 * TIME_EVERY;

#[derive(Default)]
pub(crate) struct Spread {
    reads: AtomicUsize,
    /// How long each replica has lately taken, in microseconds.
    waits: [AtomicU64; REPLICAS],
}

impl Spread {
    /// The replica for a read of `shard`, and whether to [`note`](Self::note) how long it takes.
    pub fn choose(&self, shard: ShardId, backlogs: [usize; REPLICAS]) -> (usize, bool) {
        let count = self.reads.fetch_add(1, Relaxed);
        let waits = self.waits.each_ref().map(|wait| wait.load(Relaxed));
        let quickest = waits.into_iter().min().unwrap_or(0);
        let is_quick = |&at: &usize| {
            Duration::from_micros(waits[at]) <= slow_beside(quickest)
                || count.is_multiple_of(PROBE_EVERY)
        };
        // The second choice differs by shard too, so that two replicas share a third's load.
        let (usual, step) = (shard as usize % REPLICAS, 1 + shard as usize / REPLICAS % 2);
        let quick = (0..REPLICAS).map(|rank| (usual + rank * step) % REPLICAS).filter(is_quick);
        let least = quick.clone().map(|at| backlogs[at]).min().unwrap_or(0);
        let chosen = quick.into_iter().find(|&at| backlogs[at] <= 2 * least + BACKLOG_SLACK);
        (chosen.unwrap_or(usual), count.is_multiple_of(TIME_EVERY))
    }

    /// The best replica other than `replica`, and the wait that is slow beside that one's.
    pub fn stand_in(&self, replica: usize, backlogs: [usize; REPLICAS]) -> (usize, Duration) {
        let wait = |at: usize| self.waits[at].load(Relaxed);
        // One that has just stopped still seems quick, but its backlog shows it.
        let others = (1..REPLICAS).map(|step| (replica + step) % REPLICAS);
        let best = others.min_by_key(|&at| (backlogs[at] / BACKLOG_SLACK, wait(at)));
        best.map(|at| (at, slow_beside(wait(at)))).expect("there are several replicas")
    }

    pub fn note(&self, replica: usize, wait: Duration) {
        let lately = &self.waits[replica];
        lately.store((3 * lately.load(Relaxed) + wait.as_micros() as u64) / 4, Relaxed);
    }
}

fn slow_beside(micros: u64) -> Duration {
    2 * Duration::from_micros(micros) + WAIT_SLACK
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 6,000 reads each replica gets, if they take so many milliseconds.
    fn shares(spread: &Spread, millis: [u64; REPLICAS]) -> [usize; REPLICAS] {
        let mut shares = [0; REPLICAS];
        for shard in 0..6000 {
            let (replica, is_timed) = spread.choose(shard, [0; REPLICAS]);
            shares[replica] += 1;
            if is_timed {
                spread.note(replica, Duration::from_millis(millis[replica]));
            }
        }
        shares
    }

    #[test]
    fn a_slow_replica_gets_under_one_read_in_a_hundred_until_it_recovers() {
        let spread = Spread::default();
        assert_eq!(shares(&spread, [1, 4, 4]), [2000; 3]);
        let [first, second, slow] = shares(&spread, [1, 4, 100]);
        assert!(slow < 60 && first.abs_diff(second) < 60, "{first} {second} {slow}");
        let [.., early] = shares(&spread, [1, 4, 4]);
        let [.., late] = shares(&spread, [1, 4, 4]);
        assert!(early < late);
        assert_eq!(shares(&spread, [1, 4, 4]), [2000; 3]);
    }
}
