//! What a node needs to carry out its groups' [timers](shardroot_types::timers).

use std::time::Duration;

use crate::{Bar, NewTimer, Read, Result, Scan, Store};

impl Store {
    /// The partition's clock, unless no timer has started it. A timer that was read before this call
    /// is due if its deadline is no later. The clock may go back, so the other order proves nothing.
    pub fn clock(&self) -> Option<u64> {
        self.core.clock.now()
    }

    /// What the leader's is likely to say. It may be ahead, so only reads may wait by it.
    pub fn leaders_clock(&self) -> Option<u64> {
        self.core.clock.leaders()
    }

    /// The least and the most that the leader's says, if this copy has that `staleness`.
    pub fn leaders_clock_when_stale(&self, staleness: Duration) -> Option<[u64; 2]> {
        self.core.clock.leaders_when_stale(staleness.as_micros().try_into().unwrap_or(u64::MAX))
    }

    /// Whether `reads` must wait for the [`Bar`] of its deed. If not, they may yet fail for it.
    pub fn is_barred(&self, reads: &[Read]) -> Result<bool> {
        for read in reads {
            // Only a scan's start is looked at, so that little is held.
            let read = match read.clone() {
                Read::Scan(it) => Read::Scan(Scan {
                    limit: it.limit.min(4096),
                    max_bytes: it.max_bytes.min(1 << 20),
                    ..it
                }),
                get => get,
            };
            match self.read(&[read]) {
                Err(error) if Bar::has_caused(&error) => return Ok(true),
                found => found?,
            };
        }
        Ok(false)
    }

    /// Gives `take` the timers that saved commits have set since the last call, or none if they were
    /// too many to keep. Only one thread may call this.
    pub fn take_new_timers(&self, take: impl FnOnce(Option<Vec<NewTimer>>)) {
        self.core.new_timers.hand_over(self.head().seq, take);
    }

    /// On the partition's clock, no timer that has yet to be taken so is due before this.
    pub fn earliest_new_timer(&self) -> u64 {
        self.core.new_timers.earliest()
    }

    /// Tells this open of the store from every other.
    pub fn opening(&self) -> u64 {
        self.core.table_seed
    }
}
