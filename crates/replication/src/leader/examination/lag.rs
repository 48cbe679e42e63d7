//! How long one voter takes to write what the other two already have.

use std::time::Duration;

use crate::probes::{Harm, SLOW};

#[derive(Default)]
pub(super) struct Lag {
    /// A committed entry that it lacks, and since when.
    behind: Option<(u64, Duration)>,
    harm: Harm,
    /// The same, with the wait that is under way.
    so_far: Harm,
}

impl Lag {
    pub fn harm(&self) -> Duration {
        self.so_far.total
    }

    /// Its disk has the log up to `durable`. A slow wait that ends now does harm if it `counts`.
    pub fn watch(&mut self, committed: u64, durable: u64, now: Duration, counts: bool) {
        if let Some((_, since)) = self.behind.take_if(|(index, _)| durable >= *index)
            && now >= since + SLOW
        {
            self.harm.add(since, now, counts);
        }
        // Callers need not wait for the end of a stall that has already gone too far.
        self.so_far = self.harm;
        if let Some((_, since)) = self.behind.filter(|&(_, since)| now >= since + SLOW) {
            self.so_far.add(since, now, counts);
        }
        if self.behind.is_none() && committed > durable {
            self.behind = Some((committed, now));
        }
    }
}
