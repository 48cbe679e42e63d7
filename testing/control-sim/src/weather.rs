//! Faults that may cost time, and never a right answer. Each ends by itself.

use std::time::Duration;

use shardroot_world::stage::{self, Machine, State, Step};

use crate::fleet::{CLIENTS, DESK, Fleet};
use crate::story::{chance, now, pick, secs, some_time};

/// The most faults at a time.
const AT_ONCE: usize = 3;

#[derive(Debug)]
enum Fault {
    Down,
    /// Its node is to crash just before one of its next syncs.
    Doomed,
    Paused,
    CutFrom(Vec<Machine>),
    Slow,
    /// Its time of day is ahead by so many seconds.
    Clock(i64),
}

pub struct Weather {
    /// The mean time between faults. With none, the storm has only its episodes.
    pub gap: Option<Duration>,
    pub has_wild_clocks: bool,
    /// No fault begins.
    pub is_calm: bool,
    /// The two sides of a cut that an episode has made.
    pub split: [Vec<Machine>; 2],
    /// With the time at which each ends.
    faults: Vec<(Duration, Machine, Fault)>,
    next: Duration,
}

impl Weather {
    pub fn draw() -> Self {
        let gap = pick(&[None, Some(secs(1)), Some(secs(3)), Some(secs(8))]);
        let (split, faults, next) = Default::default();
        Self { gap, has_wild_clocks: chance(0.3), is_calm: true, split, faults, next }
    }

    /// Ends the faults that are due, and may begin one.
    pub fn tick(&mut self, fleet: &mut Fleet) {
        for (_, machine, fault) in self.faults.iter_mut().filter(|it| matches!(it.2, Fault::Doomed))
        {
            if fleet
                .node(*machine)
                .process
                .is_some_and(|it| it.wait(Duration::ZERO) == State::Paused)
            {
                tell!("node {} crashes at a sync", machine.0);
                fleet.kill(*machine);
                *fault = Fault::Down;
            }
        }
        self.end_until(now(), fleet);
        if let Some(gap) = self.gap.filter(|_| !self.is_calm && now() >= self.next) {
            self.next = now() + gap.mul_f64(2.0 * fastrand::f64());
            let machine = pick(&Vec::from_iter(fleet.nodes.keys().copied()));
            self.strike(machine, fleet);
        }
    }

    /// Brings some fault on a machine, unless it has one.
    pub fn strike(&mut self, machine: Machine, fleet: &mut Fleet) {
        let is_spared =
            self.faults.len() >= AT_ONCE || self.faults.iter().any(|it| it.1 == machine);
        let node = fleet.node(machine);
        let Some(process) = node.process.filter(|_| !is_spared && !node.is_off) else { return };
        let all = fleet.nodes.keys().copied().chain(CLIENTS).chain([DESK]);
        let others = Vec::from_iter(all.filter(|it| *it != machine));
        let fault = match fastrand::u32(..if self.has_wild_clocks { 11 } else { 8 }) {
            0 | 1 => {
                fleet.kill(machine);
                Fault::Down
            }
            2 => {
                fleet.stop(machine);
                Fault::Down
            }
            3 => {
                process.pause_before(Step::Sync, fastrand::u32(..30));
                Fault::Doomed
            }
            4 => {
                process.pause(true);
                Fault::Paused
            }
            5 => Fault::CutFrom(others),
            6 => Fault::CutFrom(others.into_iter().filter(|_| chance(0.4)).collect()),
            7 => {
                machine.delay(some_time(0.4));
                Fault::Slow
            }
            _ => {
                let step = pick(&[-1, 1]) * pick(&[3, 90, 7200, 40 * 86_400]);
                machine.set_clock(step * 1_000_000, fastrand::i64(-10_000..10_000));
                Fault::Clock(step)
            }
        };
        let length = some_time(if matches!(fault, Fault::Clock(_)) { 60.0 } else { 15.0 });
        tell!(
            "node {} is {} for {length:.1?}",
            machine.0,
            format!("{fault:?}").replace("Machine", "")
        );
        self.faults.push((now() + length, machine, fault));
        self.recut(fleet);
    }

    /// Ends all faults, and begins no more.
    pub fn calm(&mut self, fleet: &mut Fleet) {
        self.is_calm = true;
        self.end_until(Duration::MAX, fleet);
    }

    fn end_until(&mut self, time: Duration, fleet: &mut Fleet) {
        for (_, machine, fault) in Vec::from_iter(self.faults.extract_if(.., |it| it.0 <= time)) {
            match fault {
                Fault::Down => fleet.start(machine),
                Fault::Doomed | Fault::Paused => {
                    let node = fleet.node(machine);
                    node.process.into_iter().for_each(|it| it.pause(node.is_off));
                }
                Fault::CutFrom(_) => self.recut(fleet),
                Fault::Slow => machine.delay(Duration::ZERO),
                Fault::Clock(step) => machine.set_clock(-step * 1_000_000, 0),
            }
        }
    }

    /// Tells the network who cannot reach whom.
    pub fn recut(&self, fleet: &Fleet) {
        let all = Vec::from_iter(fleet.nodes.keys().copied().chain(CLIENTS).chain([DESK]));
        let off = fleet.nodes.iter().filter(|it| it.1.is_off).map(|it| (*it.0, &all));
        let struck = self.faults.iter().filter_map(|(_, machine, fault)| match fault {
            Fault::CutFrom(others) => Some((*machine, others)),
            _ => None,
        });
        let split = self.split[0].iter().map(|it| (*it, &self.split[1]));
        let cuts = off.chain(struck).chain(split);
        stage::cut(
            cuts.flat_map(|(one, others)| others.iter().map(move |it| [one, *it])).collect(),
        );
    }
}
