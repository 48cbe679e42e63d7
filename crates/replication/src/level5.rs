//! What a replica needs only while a peer may run release 0.6.0.

use shardroot_store::Level;

use crate::Process;

const _: () = Level::FIVE.assert_spoken();

impl Process {
    /// One that tells its peers that it speaks only level 5, and so never raises a floor. It lets a
    /// simulation stand a replica of this release in for one of the last.
    pub fn of_last_release(random: u64) -> Self {
        let mut process = Self::new(random, Level::FIVE);
        process.highest = Level::FIVE;
        process
    }
}
