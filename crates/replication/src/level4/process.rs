//! Lets a simulation stand a replica of this release in for one of 0.5.0.

use shardroot_store::Level;

use crate::Process;

impl Process {
    /// One that tells its peers that it speaks only level 4, and so never raises a floor.
    pub fn of_last_release(random: u64) -> Self {
        let mut process = Self::new(random, Level::FOUR);
        process.highest = Level::FOUR;
        process
    }
}
