//! One seeded run: a store with odd settings lives several lives, each under load and faults.

mod command;
mod ring;
mod watcher;
mod weather;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use shardroot_store::env::Pool;
use shardroot_store::format::Name;
use shardroot_store::{Commit, CommitError, Error, Identity, Options, Read, Result, Store};

use crate::{CARRY_LIMITS, Call, CallKind, Fault, Listener, Rig, Survival, Ticket, tiny_options};
pub use command::storm_command;
use watcher::Watcher;
use weather::{Weather, survival};

/// What happened in some storms, to show that they reached what they are meant to test.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// How often each thing happened.
    pub counts: BTreeMap<&'static str, u64>,
    /// A hash of every disk call. The same seed gives the same one.
    pub fingerprint: u64,
}

struct Storm {
    watcher: Option<Watcher>,
    /// Since the observer was last fresh, the store has been compacted or has had small limits.
    may_give_up_root: bool,
    /// It may also once a later commit has deleted something.
    had_short_history: bool,
    rig: Rig,
    rng: Rng,
    tally: Arc<Mutex<Tally>>,
    sends_born: bool,
    uses_ring: bool,
    verbose: bool,
}

/// Runs the storm that `seed` names, and panics if the store breaks a promise. With `verbose`, it
/// prints each disk call and answer.
pub fn storm(seed: u64, verbose: bool) -> Tally {
    run(seed, Kind::Plain, verbose)
}

/// As [`storm`], but identities have `born`, and commits are repeated whatever their answers were.
pub fn born_storm(seed: u64, verbose: bool) -> Tally {
    run(seed, Kind::Born, verbose)
}

/// As [`storm`], but reads are suspended on a ring while the store goes on.
pub fn ring_storm(seed: u64, verbose: bool) -> Tally {
    run(seed, Kind::Ring, verbose)
}

#[derive(PartialEq)]
enum Kind {
    Plain,
    Born,
    Ring,
}

fn run(seed: u64, kind: Kind, verbose: bool) -> Tally {
    let (sends_born, uses_ring) = (kind == Kind::Born, kind == Kind::Ring);
    let mut rng = Rng::with_seed(seed);
    // A batch is written on several cores only if it has hundreds of shards.
    let shards = if rng.u8(..200) == 0 { 450 } else { rng.u32(3..14) };
    let mut rig = Rig::new(rng.u64(..), options(shards, &mut rng));
    rig.load.long_value_bytes = 200 << rng.u8(..7);
    rig.load.keys = 3 << rng.u8(..5);
    let mut storm = Storm {
        watcher: None,
        may_give_up_root: false,
        had_short_history: false,
        rig,
        rng,
        tally: Arc::default(),
        sends_born,
        uses_ring,
        verbose,
    };
    for _ in 0..storm.rng.u8(2..8) {
        storm.live_one_life();
    }
    storm.last_life();
    storm.tally.lock().clone()
}

fn options(shards: u32, rng: &mut Rng) -> Options {
    let scale = rng.u8(..9);
    Options {
        memory: (4 << 10) << scale,
        // As a replica does, in about half of the storms.
        defers_log_syncs: scale.is_multiple_of(2),
        history: rng.bool().then(|| rng.u64(..200_000)),
        carry_cap: 500 << rng.u8(..12),
        checkpoint_bytes: (16 << 10) << rng.u8(..6),
        idle_checkpoint: Duration::from_millis(2 << rng.u8(..11)),
        segment_bytes: (4 << 10) << rng.u8(..6),
        pin_cap: rng.bool().then(|| rng.u64(..200_000)),
        descriptors: Some(8 << rng.u8(..4)),
        ..tiny_options(shards, CARRY_LIMITS[rng.usize(..3)])
    }
}

impl Tally {
    /// Adds `other` to this one.
    pub fn merged(mut self, other: Tally) -> Tally {
        other.counts.into_iter().for_each(|(what, n)| *self.counts.entry(what).or_default() += n);
        self.fingerprint ^= other.fingerprint;
        self
    }

    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn call(&mut self, call: &Call, fault: Fault) {
        let mut hasher = DefaultHasher::new();
        (self.fingerprint, call).hash(&mut hasher);
        self.fingerprint = hasher.finish();
        if matches!(fault, Fault::Full) {
            self.count("calls that found no room");
        }
        self.count(match (fault, call.kind, call.name()) {
            (Fault::Kill, ..) => "crashes inside a job",
            (Fault::Short(_) | Fault::None, CallKind::Remove, Some(name)) => match name {
                Name::Log { .. } => "logs removed",
                Name::Table { .. } => "tables removed",
                Name::Segment { .. } => "commit-log files removed",
                _ => "other files removed",
            },
            (Fault::Short(_) | Fault::None, ..) => "other disk calls",
            (_, CallKind::Sync | CallKind::SyncDir | CallKind::WriteBack, _) => "failed syncs",
            _ => "other failed calls",
        });
    }
}

impl Storm {
    fn note(&self, what: &'static str) {
        self.tally.lock().count(what);
        if self.verbose {
            println!("== {what}");
        }
    }

    fn set_weather(&mut self, weather: Option<Weather>) {
        let (machine, tally, verbose) =
            (self.rig.machine.clone(), self.tally.clone(), self.verbose);
        let weather = weather.map(Mutex::new);
        self.rig.process.set_hook(move |call| {
            let fault = weather.as_ref().map_or(Fault::None, |it| it.lock().strike(&machine, call));
            tally.lock().call(call, fault);
            if verbose {
                println!("{:>12?} {:>5} {call} {fault:?}", machine.world().now(), call.number);
            }
            fault
        });
    }

    fn start_faults(&mut self) {
        let weather = Weather::draw(self.rng.fork());
        self.set_weather(Some(weather));
    }

    fn stop_faults(&mut self) {
        self.set_weather(None);
        self.make_room();
    }

    fn make_room(&self) {
        self.rig.disk().set_free(16 << 30);
        self.rig.disk().set_inodes(0);
    }

    /// Leaves the disk with little or nothing free, of its bytes or of its inodes.
    fn take_room(&mut self) {
        self.note("tight disks");
        let disk = self.rig.disk();
        match self.rng.u8(..4) {
            0 => disk.set_inodes(disk.used_inodes() + self.rng.u64(..16)),
            1 => disk.set_free(self.rng.u64(..=disk.used())),
            _ => disk.set_free(self.rng.u64(..8) * 4096),
        }
    }

    fn recover(&mut self) {
        self.stop_faults();
        self.rig.disk().forget_errors();
        self.rig.recover();
    }

    /// Faults may fail a call, but no byte was damaged.
    fn tolerate<T>(&self, result: Result<T>) -> Option<T> {
        match result {
            _ if !self.rig.process.is_alive() => None,
            Err(Error::Io { .. } | Error::Unavailable(_)) => None,
            result => Some(result.unwrap_or_else(|error| panic!("a false alarm: {error}"))),
        }
    }

    fn live_one_life(&mut self) {
        self.start();
        if self.rig.is_up() {
            self.resend_recent();
        }
        for _ in 0..self.rng.u8(..40) >> self.rng.u8(..3) {
            if self.rig.is_up() {
                self.act();
            }
        }
        self.end();
        if self.rng.bool() {
            self.observe();
        }
    }

    fn start(&mut self) {
        if self.rng.u8(..3) == 0 {
            self.rig.options = options(self.rig.options.shards.unwrap(), &mut self.rng);
        }
        self.note_limits();
        if self.verbose {
            println!("{:?}", self.rig.options);
        }
        self.rig.process.set_cores(1 << self.rng.u8(..4));
        for pool in [Pool::Commit, Pool::Wait, Pool::Checkpoint, Pool::Background] {
            self.rig.process.set_job_delay(pool, Duration::from_micros(20 << self.rng.u8(..7)));
        }
        // An audit loads every shard, so some lives start without one and meet their shards cold.
        if self.rng.u8(..3) == 0 {
            self.recover();
            self.start_faults();
        } else {
            self.start_faults();
            if let Err(error) = self.rig.open() {
                assert!(matches!(error, Error::Io { .. }), "{error}");
                self.note("failed opens");
            }
        }
    }

    fn act(&mut self) {
        match self.rng.u8(..46) {
            0 if self.rng.u8(..4) == 0 => self.flood(),
            0..20 => (0..self.rng.u8(1..12)).for_each(|_| self.submit()),
            20..26 if self.uses_ring => self.read_on_ring(),
            20..26 => self.read(),
            26..29 => {
                self.rig.drain();
                self.rig.reconnect();
            }
            29..31 => self
                .rig
                .world
                .run_for(Duration::from_millis(self.rng.u64(..4000) >> self.rng.u8(..8))),
            31..33 => self.resend_recent(),
            33 => {
                self.drizzle();
                self.tolerate(self.rig.store().checkpoint());
            }
            // Compaction returns the last root with an empty commit, and the ledger must hear of it.
            34 | 35 if self.rig.commit(Commit::new()).is_some_and(|outcome| outcome.is_ok()) => {
                self.drizzle();
                self.may_give_up_root = true;
                self.tolerate(self.rig.store().compact(None));
            }
            36 => self.take_room(),
            37 => self.rig.machine.jump_wall_clock(self.rng.i64(-1 << 33..1 << 33)),
            40.. => self.observe(),
            38 => self.rig.disk().evict(),
            _ => self.make_room(),
        }
    }

    fn listener(&self, ticket: Ticket) -> impl Listener + use<> {
        let (tally, verbose) = (self.tally.clone(), self.verbose);
        move |outcome| {
            tally.lock().count(outcome.as_ref().map_or_else(CommitError::kind, |_| "saved"));
            if verbose {
                println!("== commit {ticket}: {outcome:?}");
            }
        }
    }

    fn submit(&mut self) {
        let (near, ticket) = (self.rig.store().head().seq, self.rig.ledger().next_ticket());
        let mut commit = self.rig.load.commit(near);
        if self.rng.u8(..50) == 0 {
            commit = (0..self.rig.load.shards).fold(commit, |it, shard| it.put(shard, "all", "<"));
        }
        commit.id = self.rng.bool().then(|| Identity {
            fence: Some(self.rig.store().fence()),
            born: self.sends_born.then(|| self.rig.store().fence()),
            ..Identity::new(format!("client-{}", self.rng.u8(..3)), ticket as u64 + 1)
        });
        if self.rng.u8(..5) == 0 {
            self.rig.submit_later(Duration::ZERO, commit, self.listener(ticket));
        } else {
            self.rig.submit_then(commit, self.listener(ticket));
        }
        self.rig.world.run_for(Duration::from_micros(self.rng.u64(..600) >> self.rng.u8(..6)));
    }

    /// Has some commits arrive during the next blocking call.
    fn drizzle(&mut self) {
        let span = 500 << self.rng.u8(..6);
        for _ in 0..self.rng.u8(..30) {
            let (delay, commit) =
                (Duration::from_micros(self.rng.u64(..span)), self.rig.load.puts());
            let listener = self.listener(self.rig.ledger().next_ticket());
            self.rig.submit_later(delay, commit, listener);
        }
    }

    /// Only with hundreds waiting does the store put several batches in its pipeline at once.
    fn flood(&mut self) {
        self.note("floods");
        for _ in 0..self.rng.u8(2..5) {
            for _ in 0..260 {
                let shard = self.rng.u32(..self.rig.load.shards);
                let listener = self.listener(self.rig.ledger().next_ticket());
                self.rig.submit_then(Commit::new().put(shard, "flood", ""), listener);
            }
            (0..self.rng.u8(1..6)).for_each(|_| _ = self.rig.world.step());
        }
    }

    /// Retries open questions under the new fence, and replays settled ones as a network might.
    fn resend_recent(&mut self) {
        self.rig.drain();
        self.rig.reconnect();
        let end = self.rig.ledger().next_ticket();
        for ticket in end.saturating_sub(self.rng.usize(..20))..end {
            let Some(mut commit) = self.rig.ledger().resend(ticket) else { continue };
            let has_ops = !commit.ops.is_empty();
            let (id, fence) =
                (commit.id.as_mut().expect("it can be resent"), self.rig.store().fence());
            let was_saved = self.rig.ledger().outcome(ticket).map(Result::is_ok);
            if self.sends_born || was_saved != Some(false) || (has_ops && ticket % 2 == 0) {
                id.fence = Some(fence);
            }
            if self.sends_born && was_saved.is_none() && self.rng.bool() {
                id.born = Some(fence);
            } else if was_saved == Some(false) && id.born.is_some_and(|born| born != fence) {
                self.note("unsaved commits repeated under a later fence");
            }
            self.note("retries");
            self.rig.send(ticket, commit, self.listener(ticket));
        }
    }

    fn read(&mut self) {
        let reads: Vec<_> = (0..self.rng.u8(1..4)).map(|_| self.rig.load.read()).collect();
        // As a node does, try the quicker ways first. Any of them may give up, but none be wrong.
        let store = self.rig.store();
        let ways = [Store::read_cached, Store::read_light, |it: &Store, reads: &[Read]| {
            it.read(reads).map(Some)
        }];
        for (way, kind) in ways.into_iter().zip(["cached reads", "light reads", "reads"]) {
            if let Some(found) = self.tolerate(way(store, &reads)).flatten() {
                self.note(kind);
                self.rig.ledger().saw(reads.clone(), found);
            }
        }
    }

    fn end(&mut self) {
        if self.rig.is_up() && self.rng.u8(..3) == 0 {
            self.note("returns to health");
            self.stop_faults();
            self.rig.await_health();
            self.rig.audit();
            self.rig
                .world
                .run_for(Duration::from_millis(self.rng.u64(..8000) >> self.rng.u8(..12)));
        }
        if self.rig.is_up() && self.rng.u8(..4) == 0 {
            self.note("closes");
            self.drizzle();
            self.tolerate(self.rig.store().close());
        }
        if self.rng.bool() {
            self.note("kills");
            self.rig.kill();
            for _ in 0..self.rng.u8(..16).saturating_sub(10) {
                self.rig.disk().fail_write_back();
            }
        } else {
            self.note("power losses");
            self.rig.power_loss(survival(&mut self.rng));
        }
    }

    /// With no more faults, all must be well, go quiet, and still be there after a power loss.
    fn last_life(&mut self) {
        self.recover();
        self.rig.await_health();
        match self.rng.u8(..4) {
            0 => self.rig.settle(),
            1 => self.rig.store().checkpoint().expect("a healthy store checkpoints"),
            _ => {}
        }
        self.note("power losses");
        self.rig.power_loss(Survival::Nothing);
        self.recover();
    }
}
