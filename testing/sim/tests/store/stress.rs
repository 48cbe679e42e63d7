//! Everything at once on real threads and a real directory: committers with conditions, counters
//! and retries, readers, an observer, compactions, checkpoints and disk errors, while the store is
//! closed and opened under them. Seeds draw the work, but runs do not replay.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use shardroot_sim::{CARRY_LIMITS, Ledger, Rng, Workload, tiny_options};
use shardroot_store::disk::{Disk, File, Lock, Mode, OsDisk, Space};
use shardroot_store::env::Env;
use shardroot_store::observer::Observer;
use shardroot_store::{CommitError, Error, Options, Reads, Result, Store};

use crate::Context;

const SHARDS: u32 = 9;
const COMMITTERS: u64 = 6;

/// A disk or a file whose writes and syncs fail once in `odds` calls, or never if that is 0.
struct Flaky<T> {
    inner: T,
    odds: Arc<AtomicU64>,
}

struct Scene {
    seed: u64,
    store: RwLock<Store>,
    ledger: Arc<Mutex<Ledger>>,
    is_done: AtomicBool,
}

impl<T> Flaky<T> {
    fn risk(&self) -> io::Result<&T> {
        match self.odds.load(SeqCst) {
            odds @ 1.. if fastrand::u64(..odds) == 0 => Err(io::Error::other("a planted error")),
            _ => Ok(&self.inner),
        }
    }
}

/// Passes each call on to `inner`, or to what `risk` gives.
macro_rules! forward {
    ($($(#[$via:ident])? fn $name:ident($($arg:ident: $kind:ty),*) -> $out:ty;)*) => {$(
        fn $name(&self, $($arg: $kind),*) -> $out {
            $(self.$via()?;)?
            self.inner.$name($($arg),*)
        }
    )*};
}

impl Disk for Flaky<OsDisk> {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Flaky { inner: self.inner.open(path, mode)?, odds: self.odds.clone() }))
    }

    forward! {
        fn location() -> &Path;
        fn create_dir(path: &Path) -> io::Result<()>;
        fn list(path: &Path) -> io::Result<Vec<String>>;
        fn size(path: &Path) -> io::Result<u64>;
        fn space() -> io::Result<Space>;
        #[risk] fn rename(from: &Path, to: &Path) -> io::Result<()>;
        #[risk] fn remove(path: &Path) -> io::Result<()>;
        #[risk] fn sync_dir(path: &Path) -> io::Result<()>;
    }
}

impl File for Flaky<Box<dyn File>> {
    forward! {
        fn read_at(buffer: &mut [u8], offset: u64) -> io::Result<usize>;
        fn size() -> io::Result<u64>;
        fn uncache() -> ();
        fn try_lock(lock: Lock, range: Range<u64>) -> io::Result<bool>;
        fn exclusive_lock_start(range: Range<u64>) -> io::Result<Option<u64>>;
        #[risk] fn write_at(bytes: &[u8], offset: u64) -> io::Result<usize>;
        #[risk] fn sync() -> io::Result<()>;
        #[risk] fn set_size(size: u64) -> io::Result<()>;
        #[risk] fn punch(range: Range<u64>) -> io::Result<()>;
        #[risk] fn allocate(size: u64) -> io::Result<()>;
    }
}

/// A disk error or a closed store may fail a call. Nothing else may.
fn excused<T>(result: Result<T>) -> Option<T> {
    let is_excused = |error: &Error| matches!(error, Error::Io { .. } | Error::Unavailable(_));
    result.inspect_err(|error| assert!(is_excused(error), "{error}")).ok()
}

impl Scene {
    fn store(&self) -> Store {
        self.store.read().clone()
    }

    fn load(&self, role: u64) -> Workload {
        Workload::new(self.seed << 8 | role, self.ledger.lock().free_shards())
    }

    /// Does `step` until the run ends, with a pause of up to `micros` after each.
    fn repeat(&self, micros: u64, mut step: impl FnMut()) {
        while !self.is_done.load(SeqCst) {
            step();
            std::thread::sleep(Duration::from_micros(fastrand::u64(..micros)));
        }
    }

    /// Sends bursts on streams, some commits twice, and each again until it is decided.
    fn commit(&self, client: u64) {
        let (mut load, mut number) = (self.load(client), 0);
        for _ in 0..12 {
            let enter = |_| {
                number += 1;
                let commit = load.commit(self.store().head().seq).id(client.to_string(), number);
                let mut ledger = self.ledger.lock();
                let (ticket, commit) = ledger.enter(commit);
                ledger.loosen(ticket);
                (ticket, commit)
            };
            let mut waiting: Vec<_> = (0..fastrand::usize(1..12)).map(enter).collect();
            while !waiting.is_empty() {
                let (stream, (sender, answers)) =
                    (self.store().stream(), std::sync::mpsc::channel());
                let twice = waiting.iter().filter(|_| fastrand::u8(..4) == 0);
                for (ticket, commit) in waiting.iter().chain(twice).cloned() {
                    let (ledger, sender) = (self.ledger.clone(), sender.clone());
                    stream.submit(commit, move |outcome| {
                        let is_decided = !matches!(outcome, Err(CommitError::Unknown(..)));
                        ledger.lock().answer(ticket, outcome);
                        sender.send(is_decided.then_some(ticket)).unwrap();
                    });
                }
                drop(sender);
                for ticket in answers.into_iter().flatten() {
                    waiting.retain(|(other, _)| *other != ticket);
                }
                std::thread::sleep(Duration::from_micros(fastrand::u64(..500)));
            }
        }
    }

    fn read(&self, role: u64) {
        let mut load = self.load(role);
        self.repeat(400, || {
            let (reads, floor) = (vec![load.read(), load.read()], self.ledger.lock().shown());
            if let Some(found) = excused(self.store().read(&reads)) {
                self.ledger.lock().saw_since(floor, reads, found);
            }
        });
    }

    fn observe(&self, dir: &Path) {
        let (mut load, observer, mut seen) = (self.load(99), Observer::open(dir).unwrap(), 0);
        let mut snapshot = None;
        self.repeat(2000, || {
            let reads = vec![load.read(), load.read()];
            if let Some(found) = excused(observer.read(&reads)) {
                let head = found.status.head;
                assert!(head.seq >= std::mem::replace(&mut seen, head.seq), "it went back");
                self.ledger.lock().observed(reads.clone(), Reads { head, answers: found.value });
            }
            if fastrand::u8(..8) == 0 {
                snapshot = excused(observer.snapshot());
            }
            if let Some(found) = snapshot.as_ref().and_then(|it| excused(it.read(&reads))) {
                self.ledger.lock().observed(reads, found);
            }
        });
    }
}

fn run(seed: u64) {
    let _context = Context(format!("seed {seed}"));
    let mut rng = Rng::with_seed(seed);
    let options = Options {
        idle_checkpoint: Duration::from_millis(2),
        descriptors: Some(rng.usize(8..100)),
        history: Some(rng.u64(..2) << 17),
        ..tiny_options(SHARDS, CARRY_LIMITS[seed as usize % 3])
    };
    let (dir, odds) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(0)));
    let env = Env::os_with(Arc::new(Flaky { inner: OsDisk::new(dir.path()), odds: odds.clone() }));
    let open = || loop {
        if let Some(store) = excused(Store::open_in(env.clone(), options.clone())) {
            return store;
        }
    };
    let (store, ledger) = (RwLock::new(open()), Arc::new(Mutex::new(Ledger::new(SHARDS))));
    let scene = &Scene { seed, store, ledger, is_done: AtomicBool::new(false) };
    let reopen = || {
        excused(scene.store().close());
        *scene.store.write() = open();
    };

    odds.store(if seed % 2 == 1 { rng.u64(30..300) } else { 0 }, SeqCst);
    std::thread::scope(|scope| {
        scope.spawn(|| scene.read(97));
        scope.spawn(|| scene.read(98));
        scope.spawn(|| scene.observe(dir.path()));
        scope.spawn(|| scene.repeat(30_000, || _ = excused(scene.store().compact(None))));
        scope.spawn(|| scene.repeat(10_000, || _ = excused(scene.store().checkpoint())));
        scope.spawn(|| scene.repeat(150_000, reopen));
        let committers = (0..COMMITTERS).map(|client| scope.spawn(move || scene.commit(client)));
        let ends: Vec<_> = Vec::from_iter(committers).into_iter().map(|it| it.join()).collect();
        scene.is_done.store(true, SeqCst);
        assert!(ends.iter().all(|end| end.is_ok()));
    });
    odds.store(0, SeqCst);
    reopen();
    assert!(scene.store().recovery().damaged.is_empty());
    scene.ledger.lock().audit(&scene.store()).unwrap();
    scene.store().close().unwrap();
}

#[test]
fn everything_at_once_keeps_the_promises() {
    crate::run_seeds("STRESS_RUNS", 6, 3, run);
}
