//! The caller of an independent commit, who may leave before it has an answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use shardroot_wire::Age;

/// How many of a client's callers have left.
pub(crate) type Departures = Arc<AtomicU64>;

pub(crate) struct Caller {
    has_left: AtomicBool,
    /// It leaves by itself once it has waited that long, and its commit is about to be sent.
    patience: Option<(Age, Duration)>,
    departures: Departures,
    /// Their count when this one came.
    pub departures_before: u64,
}

impl Caller {
    pub fn new(departures: &Departures) -> Arc<Self> {
        let (departures, departures_before) = (departures.clone(), departures.load(SeqCst));
        Arc::new(Self { has_left: false.into(), departures, departures_before, patience: None })
    }

    /// One whose commit is never sent after `limit`. No timer could see to that after a pause.
    pub fn leaving_after(limit: Duration) -> Arc<Self> {
        let (has_left, departures, departures_before) = Default::default();
        let patience = Some((Age::zero(), limit));
        Arc::new(Self { has_left, departures, departures_before, patience })
    }

    /// Ask it just before each attempt is sent.
    pub fn still_waits(&self) -> bool {
        if self.patience.is_some_and(|(age, limit)| age.is_over(limit)) {
            self.leave();
        }
        !self.has_left()
    }

    /// Whoever sees the new count also sees who has left.
    pub fn leave(&self) {
        self.has_left.store(true, SeqCst);
        self.departures.fetch_add(1, SeqCst);
    }

    pub fn has_left(&self) -> bool {
        self.has_left.load(SeqCst)
    }

    pub fn departures(&self) -> u64 {
        self.departures.load(SeqCst)
    }
}
