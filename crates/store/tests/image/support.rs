//! One history, and replicas that hold any prefix of it, each compacted in its own way.

use std::time::Duration;

use shardroot_sim::{Machine, Model, Process, Survival, Verdict, Workload, World};
use shardroot_store::format::batch::Batch;
use shardroot_store::image::Source;
use shardroot_store::observer::{Cursor, Observer, ObserverOptions, Snapshot};
use shardroot_store::{Commit, LogEntry, Options, ReplicaLog, Scan, Seq, Store, image};

pub const SHARDS: u32 = 6;

/// The commits of one partition, one to a batch.
pub struct History {
    /// The commits as they were sent, in order of `seq`.
    pub commits: Vec<Commit>,
    /// By `seq`.
    pub models: Vec<Model>,
    batches: Vec<Batch>,
    origin: Source,
}

pub struct Replica {
    pub machine: Machine,
    pub process: Process,
    pub options: Options,
    /// Entries may say that roots up to this one were returned, before the replica is told so.
    pub leader_returned: Seq,
    open: Option<(Store, ReplicaLog)>,
}

pub fn observe(process: &Process) -> Observer {
    Observer::open_in(process.read_only_env(), ObserverOptions::default()).unwrap()
}

#[track_caller]
pub fn assert_holds(snapshot: &Snapshot, model: &Model) {
    assert_eq!(snapshot.head(), model.head());
    for shard in 0..SHARDS {
        let all = Scan::all(shard);
        assert_eq!(snapshot.scan(all.clone()).unwrap(), model.scan(&all), "shard {shard}");
    }
}

impl History {
    pub fn random(world: &World, seed: u64, commits: u64) -> Self {
        let mut load = Workload::new(seed, SHARDS);
        Self::of(world, commits, |seq| load.commit(seq))
    }

    pub fn of(world: &World, commits: u64, mut next: impl FnMut(Seq) -> Commit) -> Self {
        let process = world.machine().process();
        let options = Options { shards: Some(SHARDS), ..Options::creating() };
        let store = Store::open_in(process.env(), options).unwrap();
        let origin = Source::new(observe(&process).snapshot().unwrap());
        let (mut models, mut sent) = (vec![Model::new(SHARDS)], Vec::new());
        while store.head().seq < commits {
            let (commit, mut model) = (next(store.head().seq), models.last().unwrap().clone());
            if let Verdict::Changed(seq) = model.apply(&commit) {
                let commit = commit.id("writer", seq);
                let receipt = store.commit(commit.clone()).unwrap();
                assert_eq!(receipt.root, model.head().root, "{commit:?}");
                models.push(model);
                sent.push(commit);
            }
        }
        store.close().unwrap();
        let mut feed = observe(&process).feed(Cursor::after(0), &[]).unwrap();
        let batches = std::iter::from_fn(|| feed.next_batch().unwrap()).map(|(_, batch)| batch);
        Self { commits: sent, models, batches: batches.collect(), origin }
    }

    pub fn at(&self, seq: Seq) -> &Model {
        &self.models[seq as usize]
    }
}

impl Replica {
    /// An open replica with no commits.
    pub fn new(world: &World, history: &History, carry_limit: u64) -> Self {
        let mut replica = Self::on(world.machine(), carry_limit);
        replica.seed(history);
        replica
    }

    /// Gives it the store as it was before any commit, and opens it.
    pub fn seed(&mut self, history: &History) {
        image::copy(&history.origin, &self.process.env(), &[]).unwrap();
        self.open();
    }

    /// A closed replica, with whatever the machine's disk has.
    pub fn on(machine: Machine, carry_limit: u64) -> Self {
        let options = Options { carry_limit, segment_bytes: 64 << 10, ..Options::default() };
        Self { process: machine.process(), machine, options, leader_returned: 0, open: None }
    }

    pub fn open(&mut self) -> &Store {
        let opened = Store::open_replica(self.process.env(), self.options.clone(), |_| ());
        &self.open.insert(opened.unwrap()).0
    }

    pub fn close(&mut self) {
        self.open.take().unwrap().0.close().unwrap();
    }

    pub fn lose_power(&mut self, survival: Survival) {
        self.machine.power_loss(survival);
        (self.open, self.process) = (None, self.machine.process());
    }

    pub fn store(&self) -> &Store {
        &self.open.as_ref().unwrap().0
    }

    pub fn log(&self) -> &ReplicaLog {
        &self.open.as_ref().unwrap().1
    }

    /// Makes the commits up to `seq` durable, and does not say that they are committed.
    pub fn receive(&self, world: &World, history: &History, seq: Seq) {
        let log = self.log();
        let held = log.bounds().last_index.min(seq);
        let entries =
            history.batches[held as usize..seq as usize].iter().cloned().map(|mut batch| {
                let known = batch.summary.returned_seq.min(self.leader_returned);
                batch.summary.returned_seq = known.max(log.returned());
                LogEntry {
                    index: batch.summary.head.seq,
                    term: 1,
                    note: None,
                    batch: batch.encode(),
                }
            });
        log.append(entries.collect());
        assert!(world.run_until(Duration::from_secs(60), || log.bounds().durable_index >= seq));
    }

    /// Saves and releases the commits up to `seq`.
    pub fn follow(&self, world: &World, history: &History, seq: Seq) {
        self.receive(world, history, seq);
        self.log().commit(seq);
        self.log().release(seq);
        assert!(world.run_until(Duration::from_secs(60), || self.log().returned() >= seq));
    }

    /// As [`follow`](Self::follow), and on the way compacts some shards at random.
    pub fn wander(&self, world: &World, history: &History, seq: Seq) {
        let mut rng = world.rng();
        while self.log().returned() < seq {
            self.follow(world, history, rng.u64(self.log().returned() + 1..=seq));
            match rng.u8(0..4) {
                0 => drop(self.store().compact(Some(rng.u32(0..SHARDS))).unwrap()),
                1 => self.store().checkpoint().unwrap(),
                _ => {}
            }
        }
    }

    pub fn source(&self) -> Source {
        Source::new(observe(&self.process).snapshot().unwrap())
    }

    /// Checks the open store, and an observer of it, against `model`.
    #[track_caller]
    pub fn assert_holds(&self, model: &Model) {
        assert_eq!(self.store().head(), model.head());
        for all in (0..SHARDS).map(Scan::all) {
            assert_eq!(self.store().scan(all.clone()).unwrap(), model.scan(&all));
        }
        assert_holds(&observe(&self.process).snapshot().unwrap(), model);
    }
}
