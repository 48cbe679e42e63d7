//! A store on a simulated machine of its own, for tests of what time does to it.

use std::time::Duration;

use shardroot_sim::{Machine, Process, SimDisk, Survival, World};
use shardroot_store::observer::Observer;
use shardroot_store::{Options, Store};

pub const MINUTE: Duration = Duration::from_secs(60);
/// In microseconds, by which a wall clock jumps.
pub const YEAR: i64 = 365 * 86_400 * 1_000_000;

pub struct Node {
    pub store: Store,
    pub process: Process,
    pub machine: Machine,
    pub world: World,
    options: Options,
}

impl Node {
    pub fn new(options: Options) -> Self {
        Self::on(SimDisk::new(1), options, None)
    }

    pub fn on(disk: SimDisk, options: Options, crash: Option<Survival>) -> Self {
        let world = World::new(1);
        let machine = world.machine_with(disk);
        crash.into_iter().for_each(|survival| machine.power_loss(survival));
        let process = machine.process();
        let store = Store::open_in(process.env(), options.clone()).unwrap();
        Self { store, process, machine, world, options }
    }

    pub fn reopen(&mut self) {
        self.process = self.machine.process();
        self.store = Store::open_in(self.process.env(), self.options.clone()).unwrap();
    }

    pub fn observer(&self) -> Observer {
        Observer::open_in(self.machine.process().env(), Default::default()).unwrap()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.process.kill();
    }
}
