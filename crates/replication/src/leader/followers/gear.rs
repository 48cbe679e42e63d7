//! How fast a node may catch up: as fast as the commits allow.
//!
//! A partition is open to a second fault until its third copy is whole, and the two that feed that
//! copy also carry every commit. No fixed rate suits both a busy partition and one with room to
//! spare, so the leader watches how long its batches wait. Each heartbeat it shifts up one gear,
//! or halves the gear if a batch was slow.

use std::collections::VecDeque;
use std::time::Duration;

/// In this gear a node catches up at its full rate, and in a lower one at that share of it.
pub const TOP_GEAR: u32 = 16;
/// The lowest gear, in which every catch-up starts.
pub const FIRST_GEAR: u32 = 4;

/// A batch is slow if it waits this long, and half as long again as is usual.
const SLOW: Duration = Duration::from_millis(10);

/// Each heartbeat moves the usual wait towards the latest one by this factor, however far apart they
/// are. The usual wait thus tracks the median, and one long stall hardly changes it.
const DRIFT: f64 = 1.05;

pub(super) struct Gearbox {
    gear: u32,
    /// Each unsaved batch's index, and when it was proposed.
    unsaved: VecDeque<(u64, Duration)>,
    /// The longest wait in this heartbeat.
    longest: Duration,
    /// What that usually is while no node catches up.
    usual: Duration,
}

impl Default for Gearbox {
    fn default() -> Self {
        Self {
            gear: FIRST_GEAR,
            unsaved: VecDeque::new(),
            longest: Duration::ZERO,
            usual: SLOW / 2,
        }
    }
}

impl Gearbox {
    pub fn gear(&self) -> u32 {
        self.gear
    }

    pub fn proposed(&mut self, index: u64, now: Duration) {
        self.unsaved.push_back((index, now));
    }

    pub fn saved(&mut self, index: u64, now: Duration) {
        if let Some(&(_, proposed)) = self.unsaved.front() {
            self.longest = self.longest.max(now - proposed);
        }
        while self.unsaved.pop_front_if(|(unsaved, _)| *unsaved <= index).is_some() {}
    }

    /// Ends a heartbeat.
    pub fn shift(&mut self, is_feeding: bool) {
        let longest = std::mem::take(&mut self.longest);
        if !is_feeding && !longest.is_zero() {
            self.usual = self.usual.mul_f64(if longest > self.usual { DRIFT } else { 1.0 / DRIFT });
        }
        let may_rise = is_feeding && longest <= SLOW.max(self.usual * 3 / 2);
        self.gear =
            if may_rise { self.gear + 1 } else { self.gear / 2 }.clamp(FIRST_GEAR, TOP_GEAR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean gear over 100 heartbeats, if a batch waits so many milliseconds in each gear.
    fn mean_gear(gearbox: &mut Gearbox, is_feeding: bool, wait: impl Fn(u32) -> u32) -> u32 {
        let mut sum = 0;
        for index in 0..100 {
            gearbox.proposed(index, Duration::ZERO);
            gearbox.saved(index, Duration::from_millis(wait(gearbox.gear).into()));
            gearbox.shift(is_feeding);
            sum += gearbox.gear;
        }
        (sum + 50) / 100
    }

    #[test]
    fn the_gear_settles_below_the_one_that_slows_commits() {
        let gearbox = &mut Gearbox::default();
        assert_eq!(mean_gear(gearbox, false, |_| 4), FIRST_GEAR);
        assert!(mean_gear(gearbox, true, |_| 4) >= TOP_GEAR - 1);
        assert_eq!(mean_gear(gearbox, true, |gear| gear), 8);
        // However long that lasts, it does not become usual.
        assert_eq!(mean_gear(gearbox, true, |_| 30), FIRST_GEAR);
        assert_eq!(mean_gear(gearbox, true, |_| 30), FIRST_GEAR);
    }

    #[test]
    fn commits_that_are_slow_anyway_hold_nobody_back() {
        let gearbox = &mut Gearbox::default();
        mean_gear(gearbox, false, |_| 80);
        assert!(mean_gear(gearbox, true, |_| 100) >= TOP_GEAR - 1);
        assert_eq!(mean_gear(gearbox, true, |_| 150), FIRST_GEAR);
    }
}
