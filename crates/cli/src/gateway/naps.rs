//! Notices that the gateway has stood still, as under SIGSTOP or on a machine that was suspended.
//!
//! Requests wait in its sockets meanwhile, and nothing in one shows its age. A keyed commit that has
//! waited may come after its key's record has gone, and apply though a repeat was answered long ago.
//! So no connection that may be older than a nap brings one.

use std::time::Duration;

use parking_lot::Mutex;
use shardroot_wire::Age;

/// How often the naps must be counted, so that a quiet gateway is not taken for a sleeping one.
pub const PULSE: Duration = Duration::from_secs(1);
/// The shortest that counts. See [`TRY_LASTS`](shardroot_groups::once::TRY_LASTS).
pub const SHORTEST: Duration = Duration::from_secs(10);

/// The time since they were last counted, and their count.
pub struct Naps(Mutex<(Age, Count)>);

/// A connection has the count of the last moment at which it surely had not come.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Count(u64);

impl Count {
    /// One that the gateway never has.
    pub const UNKNOWN: Self = Self(u64::MAX);
}

impl Naps {
    pub fn new() -> Self {
        Self(Mutex::new((Age::zero(), Count::default())))
    }

    /// It includes one that has only just ended, whichever task wakes first.
    pub fn count(&self) -> Count {
        let mut state = self.0.lock();
        // In this order, a nap between the two steps is counted twice, and is never missed.
        let last = std::mem::replace(&mut state.0, Age::zero());
        state.1.0 += u64::from(last.is_over(SHORTEST));
        state.1
    }
}
