//! A machine: disks, clocks, and the processes that share them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::{Process, Timeline};
use crate::{SimDisk, Survival};

/// The wall clock when a world begins: the start of 2027.
const FIRST_WALL_MICROS: u64 = 1_798_761_600_000_000;

/// How long a machine has been up when its first process can start.
const BOOT_TIME: Duration = Duration::from_secs(5);

/// A simulated machine. Clones are handles to the same one.
#[derive(Clone)]
pub struct Machine {
    world: Timeline,
    state: Arc<Mutex<State>>,
}

struct State {
    disk: SimDisk,
    /// Disks that were swapped out or mounted on the side. Processes may have files open on them.
    others: Vec<SimDisk>,
    booted: Duration,
    wall_offset_micros: i64,
}

impl Machine {
    pub(super) fn new(world: Timeline, disk: SimDisk) -> Self {
        let state = State { disk, others: Vec::new(), booted: world.now(), wall_offset_micros: 0 };
        Self { world, state: Arc::new(Mutex::new(state)) }
    }

    /// The world that it is in.
    pub fn world(&self) -> &Timeline {
        &self.world
    }

    /// Starts a process.
    pub fn process(&self) -> Process {
        Process::start(self.clone())
    }

    /// The disk with the store's directory.
    pub fn disk(&self) -> SimDisk {
        self.state.lock().disk.clone()
    }

    /// Puts `disk` where the store's directory was. Open files stay on the old one.
    pub fn swap_disk(&self, disk: SimDisk) {
        let old = std::mem::replace(&mut self.state.lock().disk, disk);
        self.attach(old);
    }

    /// Kills every process, loses unsynced work, and starts the monotonic clock again.
    pub fn power_loss(&self, survival: Survival) {
        let processes = self.world.processes();
        let mine = |process: &&Process| Arc::ptr_eq(&process.machine().state, &self.state);
        processes.iter().filter(mine).for_each(Process::kill);
        self.disks().iter().for_each(|disk| disk.power_loss(survival));
        self.state.lock().booted = self.world.now();
    }

    /// Moves the wall clock, either way.
    pub fn jump_wall_clock(&self, micros: i64) {
        self.state.lock().wall_offset_micros += micros;
    }

    /// Time since it last started.
    pub fn monotonic(&self) -> Duration {
        self.world.now() + BOOT_TIME - self.state.lock().booted
    }

    /// What its wall clock says.
    pub fn wall_micros(&self) -> u64 {
        let exact = FIRST_WALL_MICROS + self.world.now().as_micros() as u64;
        exact.saturating_add_signed(self.state.lock().wall_offset_micros)
    }

    pub(super) fn attach(&self, disk: SimDisk) {
        self.state.lock().others.push(disk);
    }

    pub(super) fn disks(&self) -> Vec<SimDisk> {
        let state = self.state.lock();
        state.others.iter().chain([&state.disk]).cloned().collect()
    }
}
