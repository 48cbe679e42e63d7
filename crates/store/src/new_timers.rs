//! The timers that batches have set, until the node has taken note of them.
//!
//! Every copy hears of them, so a follower knows whose reads must wait, and a new leader what is due.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use shardroot_types::timers;

use crate::format::batch::Batch;
use crate::format::entry::{self, LoggedOp};
use crate::{Bytes, Seq, limits};

/// Beyond so many, the saved ones are forgotten, and must be searched for.
const MOST: usize = 1 << 17;

/// A timer that a commit has set. Later ones of the same batch and queue may be left out.
#[derive(Clone, Debug)]
pub struct NewTimer {
    /// What its key begins with.
    pub queue: Bytes,
    /// On the clock of its copy.
    pub deadline: u64,
    /// How many timers it stands for.
    pub count: usize,
    seq: Seq,
    /// On the partition's clock, it is not due before this.
    earliest: u64,
}

pub(crate) struct NewTimers {
    /// In order of their batches, and whether any is missing.
    waiting: Mutex<(VecDeque<NewTimer>, bool)>,
    earliest: AtomicU64,
}

impl Default for NewTimers {
    fn default() -> Self {
        Self { waiting: Mutex::default(), earliest: u64::MAX.into() }
    }
}

impl NewTimers {
    /// On the partition's clock, none of them is due before this.
    pub fn earliest(&self) -> u64 {
        self.earliest.load(SeqCst)
    }

    /// Notes those of the next `batch`. A mover's are found by the search that follows its take.
    pub fn note(&self, batch: &Batch, saved: Seq) {
        let earliest = batch.summary.elapsed + limits::TIMER.start().as_micros() as u64;
        let (seq, mut found) = (batch.summary.head.seq, Vec::<NewTimer>::new());
        for op in entry::entries(&batch.data).flat_map(entry::Entry::decoded) {
            let LoggedOp::Put { key, version: None, .. } = op else { continue };
            let Some((queue, deadline)) = timers::split(key) else { continue };
            match found.last_mut().filter(|last| last.queue == queue && last.deadline <= deadline) {
                Some(last) => last.count += 1,
                None => {
                    let queue = Bytes::copy_from_slice(queue);
                    found.push(NewTimer { queue, deadline, count: 1, seq, earliest });
                }
            }
        }
        if found.is_empty() {
            return;
        }
        let (waiting, has_gap) = &mut *self.waiting.lock();
        if waiting.len() > MOST {
            waiting.retain(|it| it.seq > saved);
            *has_gap = true;
        }
        waiting.extend(found);
        self.earliest.fetch_min(if *has_gap { 0 } else { earliest }, SeqCst);
    }

    /// Forgets those after `seq`, whose batches are gone.
    pub fn rewind(&self, seq: Seq) {
        self.waiting.lock().0.retain(|it| it.seq <= seq);
    }

    /// Gives `take` those up to `saved`, or none if some are missing. They count toward
    /// [`earliest`](Self::earliest) until it has returned. Only one thread may call this.
    pub fn hand_over(&self, saved: Seq, take: impl FnOnce(Option<Vec<NewTimer>>)) {
        let mut state = self.waiting.lock();
        let count = state.0.partition_point(|it| it.seq <= saved);
        let (taken, had_gap) = (state.0.drain(..count).collect(), std::mem::take(&mut state.1));
        drop(state);
        take((!had_gap).then_some(taken));
        let (waiting, has_gap) = &*self.waiting.lock();
        let earliest = waiting.iter().map(|it| it.earliest).min().unwrap_or(u64::MAX);
        self.earliest.store(if *has_gap { 0 } else { earliest }, SeqCst);
    }
}
