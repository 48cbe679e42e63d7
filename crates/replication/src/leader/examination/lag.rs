//! How long one voter takes to write what the other two already have.

use std::time::Duration;

use crate::probes::{Harm, SLOW};

#[derive(Default)]
pub(super) struct Lag {
    /// A committed entry that it lacks, and since when.
    behind: Option<(u64, Duration)>,
    pub harm: Harm,
}

impl Lag {
    /// Its disk has the log up to `durable`. A slow wait that ends now does harm if it `counts`.
    pub fn watch(&mut self, committed: u64, durable: u64, now: Duration, counts: bool) {
        if let Some((_, since)) = self.behind.take_if(|(index, _)| durable >= *index)
            && now >= since + SLOW
        {
            self.harm.add(since, now, counts);
        }
        if self.behind.is_none() && committed > durable {
            self.behind = Some((committed, now));
        }
    }
}
