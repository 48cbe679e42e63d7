//! The caller of an independent commit, who may leave before it has an answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

/// How many of a client's callers have left.
pub(crate) type Departures = Arc<AtomicU64>;

pub(crate) struct Caller {
    has_left: AtomicBool,
    departures: Departures,
    /// Their count when this one came.
    pub departures_before: u64,
}

impl Caller {
    pub fn new(departures: &Departures) -> Arc<Self> {
        let (departures, departures_before) = (departures.clone(), departures.load(SeqCst));
        Arc::new(Self { has_left: false.into(), departures, departures_before })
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
