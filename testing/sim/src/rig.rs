//! One store in a world of its own, with a ledger that hears every answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use shardroot_store::format::Name;
use shardroot_store::format::sectors::{PAYLOAD, SECTOR};
use shardroot_store::{Commit, Options, Outcome, Result, Store, Stream};

use crate::{Call, Ledger, Machine, Process, SimDisk, Survival, Ticket, Workload, World};

/// No answer, and no return to health, may take longer.
const PATIENCE: Duration = Duration::from_secs(60);

/// Carry limits that give the plain protocol, both kinds of part in one shard, and copies of all.
pub const CARRY_LIMITS: [u64; 3] = [0, 150, 1 << 20];

/// Options so small that a few dozen commits roll the commit log, checkpoint, flush and merge.
pub fn tiny_options(shards: u32, carry_limit: u64) -> Options {
    Options {
        shards: Some(shards),
        memory: 64 << 10,
        history: Some(0),
        carry_limit,
        checkpoint_bytes: 48 << 10,
        segment_bytes: 32 << 10,
        descriptors: Some(64),
        ..Options::creating()
    }
}

/// A disk at some instant, and what had been promised by then.
pub struct Scene {
    /// A copy of the disk, with its unsynced work.
    pub disk: SimDisk,
    /// A copy of the ledger.
    pub ledger: Ledger,
    /// The call that was about to be made.
    pub before: Call,
}

/// Hears a commit's outcome, just after the ledger does.
pub trait Listener: FnOnce(&Outcome) + Send + 'static {}

impl<F: FnOnce(&Outcome) + Send + 'static> Listener for F {}

/// A store under test. After a crash or a close, [`open`](Self::open) starts it in a new process.
pub struct Rig {
    /// What the store is opened with.
    pub options: Options,
    /// Where [`burst`](Self::burst) gets its commits.
    pub load: Workload,
    /// The process that has the store open, or will open it next.
    pub process: Process,
    /// The machine.
    pub machine: Machine,
    open: Option<(Stream, Store)>,
    ledger: Arc<Mutex<Ledger>>,
    in_flight: Arc<AtomicUsize>,
    /// The world.
    pub world: World,
}

impl Rig {
    /// A rig with an empty disk.
    pub fn new(seed: u64, options: Options) -> Self {
        let ledger = Ledger::new(options.shards.unwrap_or(Options::DEFAULT_SHARDS));
        Self::with(seed, options, SimDisk::new(seed), ledger)
    }

    /// A rig with a new store open.
    pub fn opened(seed: u64, options: Options) -> Self {
        let mut rig = Self::new(seed, options);
        rig.open().expect("a new store opens");
        rig
    }

    /// A rig that carries on from `disk`, whose story `ledger` tells.
    pub fn with(seed: u64, options: Options, disk: SimDisk, ledger: Ledger) -> Self {
        let world = World::new(seed);
        let machine = world.machine_with(disk);
        Self {
            options,
            load: Workload::new(world.rng().u64(..), ledger.free_shards()),
            process: machine.process(),
            machine,
            open: None,
            ledger: Arc::new(Mutex::new(ledger)),
            in_flight: Arc::default(),
            world,
        }
    }

    /// A separate rig, as this one would be if its process were killed now.
    pub fn fork(&self) -> Self {
        let seed = self.world.rng().u64(..);
        Self::with(seed, self.options.clone(), self.disk().copy(), self.ledger().clone())
    }

    /// The disk.
    pub fn disk(&self) -> SimDisk {
        self.machine.disk()
    }

    /// The ledger.
    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    /// The open store.
    pub fn store(&self) -> &Store {
        &self.open.as_ref().expect("the store is open").1
    }

    /// Whether the store is open, in a live process.
    pub fn is_up(&self) -> bool {
        self.open.is_some() && self.process.is_alive()
    }

    /// Opens the store. After an error, the next try is in a new process.
    pub fn open(&mut self) -> Result<()> {
        let opened = Store::open_in(self.process.env(), self.options.clone());
        let store = opened.inspect_err(|_| self.kill())?;
        if self.process.is_alive() {
            self.ledger().saw_head(store.head());
        }
        self.open = Some((store.stream(), store));
        Ok(())
    }

    /// Closes the store, and ends its process.
    pub fn close(&mut self) -> Result<()> {
        let closed = self.store().close();
        self.kill();
        closed
    }

    /// Kills the process.
    pub fn kill(&mut self) {
        self.process.kill();
        self.open = None;
        self.in_flight = Arc::default();
        self.process = self.machine.process();
    }

    /// Cuts the power.
    pub fn power_loss(&mut self, survival: Survival) {
        self.machine.power_loss(survival);
        self.kill();
    }

    /// Enters `commit` in the ledger, and sends it down the store's one stream.
    pub fn submit(&self, commit: Commit) -> Ticket {
        self.submit_then(commit, |_| ())
    }

    /// As [`submit`](Self::submit), and calls `then` at the moment of the answer.
    pub fn submit_then(&self, commit: Commit, then: impl Listener) -> Ticket {
        let (ticket, commit) = self.ledger().enter(commit);
        self.send(ticket, commit, then);
        ticket
    }

    /// As [`submit_then`](Self::submit_then), but outside the stream and after `delay`, so that it
    /// can arrive during a blocking call.
    pub fn submit_later(&self, delay: Duration, commit: Commit, then: impl Listener) {
        let (ticket, commit) = self.ledger().enter(commit);
        self.ledger().loosen(ticket);
        let (store, callback) = (self.store().clone(), self.callback(ticket, then));
        self.world.after(delay, move || store.submit(commit, callback));
    }

    /// Sends an attempt of a commit that the ledger already has.
    pub fn send(&self, ticket: Ticket, commit: Commit, then: impl Listener) {
        let (stream, _) = self.open.as_ref().expect("the store is open");
        stream.submit(commit, self.callback(ticket, then));
    }

    fn callback<L: Listener>(&self, ticket: Ticket, then: L) -> impl FnOnce(Outcome) + use<L> {
        let (ledger, process) = (self.ledger.clone(), self.process.clone());
        let in_flight = self.in_flight.clone();
        in_flight.fetch_add(1, Ordering::Relaxed);
        move |outcome| {
            if process.is_alive() {
                in_flight.fetch_sub(1, Ordering::Relaxed);
                ledger.lock().answer(ticket, outcome.clone());
                then(&outcome);
            }
        }
    }

    /// Starts a new stream, as a client does after an *unknown*. Nothing may be in flight.
    pub fn reconnect(&mut self) {
        let (stream, store) = self.open.as_mut().expect("the store is open");
        *stream = store.stream();
    }

    /// Commits that were sent and not yet answered.
    pub fn in_flight(&self) -> usize {
        self.in_flight.load(Ordering::Relaxed)
    }

    /// Waits until every commit is answered, or the process has died.
    pub fn drain(&self) {
        let drained = self.world.run_until(PATIENCE, || self.in_flight() == 0 || !self.is_up());
        assert!(drained, "{} commits were never answered", self.in_flight());
    }

    /// Sends one commit and waits for it. `None` for *unknown*.
    pub fn commit(&self, commit: Commit) -> Option<Outcome> {
        let ticket = self.submit(commit);
        self.drain();
        self.ledger().outcome(ticket).cloned()
    }

    /// Sends `count` commits of every kind, close enough together to keep the pipeline full.
    pub fn burst(&mut self, count: usize) {
        let mut rng = self.world.rng();
        for _ in 0..count {
            let near = self.ledger().shown();
            let commit = if rng.bool() { self.load.puts() } else { self.load.commit(near) };
            self.submit(commit);
            self.world.run_for(Duration::from_micros(rng.u64(..150)));
        }
    }

    /// Saves `count` commits of puts, a batch each.
    pub fn save(&mut self, count: usize) {
        for _ in 0..count {
            let commit = self.load.puts();
            let outcome = self.commit(commit);
            assert!(matches!(outcome, Some(Ok(_))), "a healthy store answered {outcome:?}");
        }
    }

    /// Requires that commits are soon saved again, with no restart.
    pub fn await_health(&mut self) {
        self.drain();
        let deadline = self.world.now() + PATIENCE;
        loop {
            self.reconnect();
            let commit = self.load.puts();
            match self.commit(commit) {
                Some(Ok(_)) => return,
                last => assert!(self.world.now() < deadline, "commits never resumed: {last:?}"),
            }
            self.world.run_for(Duration::from_millis(500));
        }
    }

    /// Lets background work finish, and requires that it does.
    pub fn settle(&self) {
        let is_quiet = |_| {
            let ((), calls) = self.process.trace(|| self.world.run_for(Duration::from_secs(11)));
            !calls.iter().any(|call| call.kind.changes_disk())
        };
        assert!((0..20).any(is_quiet), "an idle store keeps writing");
    }

    /// Waits for what is in flight, then checks the whole store against the ledger.
    pub fn audit(&self) {
        self.drain();
        self.ledger().audit(self.store()).unwrap_or_else(|error| panic!("a read failed: {error}"));
    }

    /// Opens the store, checks all of it, and checks that what it lacks left no trace.
    pub fn recover(&mut self) {
        self.open().unwrap_or_else(|error| panic!("the store does not open: {error}"));
        let (mut ledger, disk) = (self.ledger(), self.disk());
        ledger
            .audit_reopened(self.store())
            .unwrap_or_else(|error| panic!("a read failed: {error}"));
        for name in disk.names().into_iter().filter(|&name| name != Name::Reserve) {
            if let Some(shard) = name.shard() {
                let written = ledger.model().written_shards().any(|written| written == shard);
                assert!(written, "{name:?} is a trace of a commit that does not exist");
            }
            // Compression can make up a tag, and tables are made only from what logs held.
            if !matches!(name, Name::Table { .. }) {
                let mut bytes = disk.read(name.path()).expect("it was listed");
                if let Name::Segment { .. } = name {
                    // A stamp can lie within a tag.
                    bytes =
                        Vec::from_iter(bytes.chunks(SECTOR).map(|it| &it[..it.len().min(PAYLOAD)]))
                            .concat();
                }
                let stray = ledger.stray_in(&bytes);
                assert_eq!(stray, None, "{name:?} has a trace of a commit that does not exist");
            }
        }
    }

    /// Gives a function, for hooks, that captures the scene before a call.
    pub fn camera(&self) -> impl Fn(&Call) -> Scene + Send + Sync + use<> {
        let (machine, ledger) = (self.machine.clone(), self.ledger.clone());
        move |call| Scene {
            disk: machine.disk().copy(),
            ledger: ledger.lock().clone(),
            before: call.clone(),
        }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.process.kill();
    }
}
