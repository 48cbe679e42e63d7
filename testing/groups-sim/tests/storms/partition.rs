//! One store on a simulated machine, with one backup.

use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use shardroot_groups::fleet::{Ask, Call, Reply};
use shardroot_groups::records::{Site, Survey};
use shardroot_groups::{Fault, Host, Result};
use shardroot_sim::{Machine, Process, SimDisk, Survival, World};
use shardroot_store::observer::Origin;
use shardroot_store::{Commit, Info, Options, Read, Seq, Store, image};

/// What the keys that fill a disk begin with.
pub const FILLER: &str = "filler/";
const ROOMY: u64 = 16 << 30;

pub struct Partition {
    pub number: u32,
    pub store: Store,
    pub is_full: bool,
    /// With one, every call fails so.
    pub fault: Option<Fault>,
    host: Host,
    pub process: Process,
    machine: Machine,
    options: Options,
    pub backup: (SimDisk, Origin, Seq),
}

impl Partition {
    pub fn new(world: &World, number: u32, shards: u32, history: u64) -> Self {
        let options = Options {
            memory: 16 << 20,
            segment_bytes: 128 << 10,
            checkpoint_bytes: 256 << 10,
            history: Some(history),
            identity: Some(Info { id: number.into(), epoch: 1, shards }.pooled()),
            ..Options::creating()
        };
        let machine = world.machine();
        let process = machine.process();
        let store = Store::open_in(process.env(), options.clone()).unwrap();
        let backup = (machine.disk().copy(), store.info().into(), 0);
        Self {
            number,
            store,
            is_full: false,
            fault: None,
            host: Host::default(),
            process,
            machine,
            options,
            backup,
        }
    }

    pub fn site(&self) -> Site {
        Site { partition: self.number, origin: self.store.info().into() }
    }

    pub fn survey(&self) -> Survey {
        Survey::of(self.site(), &self.store.read(&[Read::Scan(Survey::scan())]).unwrap()).unwrap()
    }

    /// Answers `call`. With `crash_after`, the power fails that long into a commit.
    pub fn answer(&mut self, call: Call, crash_after: Option<Duration>) -> Result<(Origin, Reply)> {
        let (origin, world) = (self.site().origin, self.machine.world().clone());
        if let Some(fault) = self.fault.clone() {
            return Err(fault);
        }
        if call.origin.is_some_and(|meant| meant != origin) {
            return Err(Fault::Changed("it has been recovered".into()));
        }
        let reply = match call.ask {
            Ask::Commit { conditions, ops, carry } => {
                let (mut saving, mut reply) =
                    (pin!(Host::commit(&self.store, (conditions, ops, carry))), None);
                world.run_until(crash_after.unwrap_or(Duration::from_secs(60)), || {
                    reply = reply.take().or_else(|| saving.as_mut().now_or_never());
                    reply.is_some()
                });
                crash_after.inspect(|_| self.crash());
                reply.unwrap_or(Err(Fault::Unavailable("it crashed".into())))?
            }
            ask => match self.host.answer(&self.store, ask)? {
                Reply::Secured(_) if self.backup.1 != origin => Reply::Secured(0),
                Reply::Secured(seq) => Reply::Secured(seq.min(self.backup.2)),
                reply => reply,
            },
        };
        Ok((origin, reply))
    }

    pub fn crash(&mut self) {
        self.machine.power_loss(Survival::Random);
        self.fill(false);
        self.open();
    }

    pub fn fill(&mut self, is_full: bool) {
        self.is_full = is_full;
        self.machine.disk().set_free(if is_full { 0 } else { ROOMY });
        // The store gives back what it can, and has room in files that it made ahead.
        let mut rng = fastrand::Rng::with_seed(self.store.head().seq);
        let mut noise = || Vec::from_iter((0..20_000).map(|_| rng.u8(..)));
        let mut filler = || Commit::new().append(1, FILLER, noise());
        while is_full && self.store.commit(filler()).is_ok() {}
    }

    pub fn jump_wall_clock(&self, micros: i64) {
        self.machine.jump_wall_clock(micros);
    }

    pub fn back_up(&mut self) {
        self.backup = self.saved();
    }

    pub fn saved(&self) -> (SimDisk, Origin, Seq) {
        (self.machine.disk().copy(), self.site().origin, self.store.head().seq)
    }

    /// It stays in its epoch, as when a follower with this `disk` is elected.
    pub fn go_back_to(&mut self, disk: SimDisk) {
        self.machine.swap_disk(disk);
        self.crash();
    }

    pub fn restore(&mut self) {
        self.go_back_to(self.backup.0.copy());
        self.store.close().unwrap();
        image::start_epoch(&self.process.env()).unwrap();
        self.open();
    }

    /// It starts again on a machine that has stayed up.
    pub fn open(&mut self) {
        self.process.kill();
        (self.process, self.host) = (self.machine.process(), Host::default());
        self.store = Store::open_in(self.process.env(), self.options.clone()).unwrap();
    }
}

impl Drop for Partition {
    fn drop(&mut self) {
        self.process.kill();
    }
}
