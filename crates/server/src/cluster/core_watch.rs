//! Tells a node that is starved or paused from one that is only busy.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use shardroot_replication::Cores;
use tokio::time::Instant;

use super::power::Power;
use crate::placement::machine::{Quotas, allowed, core_times};

/// How much of the past the process's own work is judged by. A pause is within one such spell.
const SPELL: Duration = Duration::from_millis(20);
/// The same for its cores, whose time the kernel counts in hundredths of a second.
const LONG_SPELL: Duration = Duration::from_millis(150);
/// A process that uses this much of a core is at work.
const AT_WORK: f64 = 0.6;
/// Its cores are full with no more than this share to spare, if its own work takes a third of them.
const FULL: f64 = 0.2;

#[derive(Default)]
pub struct CoreWatch {
    /// When the present spell began, and the process's CPU time then.
    spell: Option<(Instant, Duration)>,
    long_spell: Option<(Instant, Duration, Totals)>,
    room: Room,
    power: Power,
    cores: Cores,
}

/// What the kernel has counted of the cores that this process may use, in seconds.
#[derive(Clone, Copy, Default)]
struct Totals {
    /// That of programs at the usual priority, and of other virtual machines.
    taken: f64,
    /// The part of it that other virtual machines took.
    stolen: f64,
    /// Programs at a low priority give way, so theirs counts too.
    spare: f64,
    /// How often its control groups have used up their quotas.
    throttled: u64,
    /// How many whole cores those leave it now.
    usable: usize,
}

/// How the cores fared in the last long spell.
#[derive(Clone, Copy, Default)]
struct Room {
    /// In cores.
    spare: f64,
    crowding: u8,
    is_full: bool,
}

impl CoreWatch {
    /// What the process has had of its cores in the last spell.
    pub fn look(&mut self, now: Instant) -> Cores {
        if self.spell.is_some_and(|(began, _)| now < began + SPELL) {
            return self.cores;
        }
        let used = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        if self.long_spell.is_none_or(|(began, ..)| now >= began + LONG_SPELL) {
            let totals = Totals::read().unwrap_or_default();
            if let Some((began, then, before)) = self.long_spell.replace((now, used, totals)) {
                self.room = Room::of(before, totals, used - then, now - began);
                let (wanted, stolen) = (totals.taken - before.taken, totals.stolen - before.stolen);
                self.cores.power = self.power.measure(wanted, stolen, totals.usable);
            }
        }
        let own = self.spell.replace((now, used));
        let own = own.map_or(AT_WORK, |(began, then)| (used - then).div_duration_f64(now - began));
        self.cores = Cores { power: self.cores.power, ..self.room.cores(own) };
        self.cores
    }
}

impl Room {
    fn of(before: Totals, after: Totals, own: Duration, span: Duration) -> Self {
        let (taken, spare) = (after.taken - before.taken, after.spare - before.spare);
        if taken + spare <= 0.0 {
            // The kernel does not say, so only the process's own work can excuse it.
            return Self { spare: AT_WORK, ..Self::default() };
        }
        let crowding = (100.0 * (taken - own.as_secs_f64()) / (taken + spare)) as u8;
        let is_full = spare <= FULL * (taken + spare) && 3.0 * own.as_secs_f64() >= taken + spare;
        // A quota is used up by the process's own work, and an heir would have the same.
        let spare = if after.throttled > before.throttled { 0.0 } else { spare };
        Self { spare: spare / span.as_secs_f64(), crowding, is_full }
    }

    /// How a process stands that has just used `own` cores. Ticks are coarse, so a little spare time is none.
    fn cores(self, own: f64) -> Cores {
        let Self { spare, crowding, is_full } = self;
        Cores { is_busy: own >= AT_WORK || spare < 0.25, crowding, is_full, power: 0 }
    }
}

impl Totals {
    fn read() -> Option<Self> {
        let (allowed, quotas) = (allowed()?, Quotas::find());
        let seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
        let (throttled, usable) = (quotas.times_throttled(), quotas.usable(&allowed) as usize);
        let mut totals = Self { throttled, usable: usable.max(1), ..Self::default() };
        for core in core_times(&allowed)?.values() {
            totals.taken += seconds(core.user + core.system + core.steal.unwrap_or(0));
            totals.stolen += seconds(core.steal.unwrap_or(0));
            totals.spare += seconds(core.idle + core.nice + core.iowait.unwrap_or(0));
        }
        Some(totals)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a second on one core, in which the process used `own` of it and other programs `others`.
    fn cores_after(own: f64, others: f64, throttled: u64) -> Cores {
        let totals =
            Totals { taken: own + others, spare: 1.0 - own - others, throttled, ..<_>::default() };
        let (used, span) = (Duration::from_secs_f64(own), Duration::from_secs(1));
        Room::of(Totals::default(), totals, used, span).cores(own)
    }

    fn after(own: f64, others: f64, throttled: u64) -> (bool, u8) {
        let Cores { is_busy, crowding, .. } = cores_after(own, others, throttled);
        (is_busy, crowding)
    }

    #[test]
    fn only_its_own_work_fills_its_cores() {
        let loads = [(0.5, 0.4), (0.5, 0.2), (0.1, 0.9)];
        assert_eq!(
            loads.map(|(own, others)| cores_after(own, others, 0).is_full),
            [true, false, false]
        );
    }

    #[test]
    fn only_work_and_full_cores_excuse_a_wait() {
        let (overloaded, starved) = (after(1.0, 0.0, 0), after(0.25, 0.75, 0));
        let (paused, out_of_quota) = (after(0.0, 0.0, 0), after(0.25, 0.0, 1));
        assert_eq!([overloaded, starved], [(true, 0), (true, 75)]);
        assert_eq!([paused, out_of_quota], [(false, 0), (true, 0)]);
    }
}
