//! Samples the positions that commits go to, for the balancer.

use parking_lot::Mutex;
use shardroot_groups::{Position, Spread};

/// One commit in so many is looked at.
const EVERY: u8 = 16;
/// About so many positions are kept, however long nobody asks.
const KEPT: usize = 256;

#[derive(Default)]
pub(super) struct Meter(Mutex<Spread>);

impl Meter {
    pub fn count(&self, position: Position) {
        if fastrand::u8(..EVERY) == 0 {
            let mut spread = self.0.lock();
            spread.add(position, EVERY.into());
            spread.thin(KEPT, fastrand::u64(..));
        }
    }

    /// The commits since the last call.
    pub fn take(&self) -> Spread {
        std::mem::take(&mut self.0.lock())
    }
}
