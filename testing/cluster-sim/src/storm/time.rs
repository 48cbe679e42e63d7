//! Storms on a partition whose clock runs.
//!
//! A clock's *lag* is how far it is behind the world's time. A timer that a commit sets cannot be early
//! so long as no copy that has the commit lags less than its leader did then.

use std::collections::BTreeMap;

use shardroot_store::{Blank, Commit, Fill, Op, Seq};

use super::{brew_with, weather};
use crate::{Arbiter, Cluster, ms};

/// The highest lag of any leader, by the first commit that it is known for.
type Lags = BTreeMap<Seq, i128>;

/// As [`storm`](super::storm), but every copy's clock is checked all along.
pub fn timed_storm(seed: u64, arbiter: Arbiter) -> BTreeMap<&'static str, u64> {
    let cluster = brew_with(
        seed,
        arbiter,
        false,
        |_| {},
        |cluster| {
            cluster.start_clock();
            cluster.check_clocks(Lags::new());
        },
    );
    std::mem::take(&mut weather(cluster, false).counts)
}

impl Cluster {
    /// Makes the partition's first commit, which starts its clock.
    pub fn start_clock(&mut self) {
        let (leader, blanks) = (self.await_health(), [Blank::of_value(0, Fill::Now)].into());
        let put = Op::PutWith { shard: 0, key: "time".into(), value: "".into(), blanks };
        let store = self.nodes[leader].store().expect("it leads").clone();
        store.submit(Commit::new().op(put), drop);
        self.wait_for("the first commit", |_| store.head().seq == 1);
        let time = store.get(0, "time").unwrap().expect("it was put");
        self.history.seed.push(Commit::new().put(0, "time", time.value));
    }

    /// How many microseconds the clock of `node` is behind the world's, if it runs.
    pub fn lag(&self, node: usize) -> Option<i128> {
        let time = self.nodes[node].store()?.clock()?;
        Some(self.world.now().as_micros() as i128 - i128::from(time))
    }

    fn check_clocks(&mut self, mut lags: Lags) {
        let highest = |lags: &Lags, seq| lags.range(..=seq).next_back().map(|it| *it.1);
        for node in 0..self.nodes.len() {
            let (Some(store), Some(lag)) = (self.nodes[node].store(), self.lag(node)) else {
                continue;
            };
            let seq = store.head().seq;
            // Each reading is rounded to a microsecond.
            let least = highest(&lags, seq).unwrap_or(i128::MIN + 9) - 9;
            assert!(lag >= least, "at seq {seq}, node {node} has gained {} us", least - lag);
            // A leader's lag never rises, so it was no lower when it ordered that commit.
            let leads = self.leader() == Some(node) && !self.nodes[node].paused;
            if leads
                && store.is_own_line(store.line_of(seq))
                && highest(&lags, Seq::MAX) < Some(lag)
            {
                let lost = highest(&lags, Seq::MAX).map_or(0, |before| lag - before);
                lags.entry(seq).or_insert(lag);
                if lost > 100_000 {
                    self.count("leaders that have lost time");
                }
            }
        }
        self.agenda.after(ms(7), move |cluster| cluster.check_clocks(lags));
    }
}
