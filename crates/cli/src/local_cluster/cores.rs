//! Shares the machine's cores among many nodes.
//!
//! A node sizes its thread pools by the cores that it may use. A thousand nodes that each saw 32
//! would run the system out of threads, so when nodes outnumber cores each is confined to two.

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const EACH: usize = 2;

/// Which cores each node of this machine gets.
pub struct Cores {
    all: CpuSet,
    /// The cores to hand out in turn. Empty if every node may use them all.
    turns: Vec<usize>,
}

impl Cores {
    /// Shares the cores that this thread may use.
    pub fn share_among(nodes: usize) -> Result<Self> {
        let all = sched_getaffinity(None)?;
        let crowded = nodes > all.count() as usize;
        Ok(Self {
            all,
            turns: (0..CpuSet::MAX_CPU).filter(|&it| crowded && all.is_set(it)).collect(),
        })
    }

    /// Runs `start` on the cores of node `index`, which its child process inherits.
    pub fn lend<T>(&self, index: usize, start: impl FnOnce() -> Result<T>) -> Result<T> {
        if self.turns.is_empty() {
            return start();
        }
        let mut own = CpuSet::new();
        (index..index + EACH).for_each(|turn| own.set(self.turns[turn % self.turns.len()]));
        sched_setaffinity(None, &own)?;
        let started = start();
        sched_setaffinity(None, &self.all)?;
        started
    }
}
