//! Real threads on the simulated disk. A simulation runs each job whole, so only these tests see
//! two jobs overlap. Their faults are seeded, but they do not replay.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_sim::{
    CARRY_LIMITS, CallKind, Fault, Ledger, Rig, Rng, Scene, Survival, Workload, tiny_options,
};
use shardroot_store::env::Env;
use shardroot_store::{Error, Options, Store};

use crate::Context;

/// Slows and fails some calls, and keeps the scene before others. The ledger is copied before the
/// disk, so the copy holds no promise that the disk's copy is too old for.
fn meddle(rig: &Rig, ledger: &Arc<Mutex<Ledger>>, errors: bool) -> Arc<Mutex<Vec<Scene>>> {
    let scenes = Arc::new(Mutex::new(Vec::new()));
    let (rng, disk, ledger, film) =
        (Mutex::new(rig.world.rng()), rig.disk(), ledger.clone(), scenes.clone());
    rig.process.set_hook(move |call| {
        let mut rng = rng.lock().fork();
        if call.kind.changes_disk() && rng.u8(..150) == 0 {
            let ledger = ledger.lock();
            film.lock().push(Scene {
                disk: disk.copy(),
                ledger: ledger.clone(),
                before: call.clone(),
            });
        }
        if rng.u8(..4) == 0 {
            std::thread::sleep(Duration::from_micros(rng.u64(..300)));
        }
        let can_fail =
            errors && matches!(call.kind, CallKind::Write | CallKind::Sync | CallKind::SyncDir);
        if can_fail && rng.u8(..120) == 0 { Fault::Fail } else { Fault::None }
    });
    scenes
}

fn write(store: &Store, ledger: &Arc<Mutex<Ledger>>, load: &mut Workload, rng: &mut Rng) {
    for _ in 0..30 {
        let (stream, (sender, answers)) = (store.stream(), mpsc::channel());
        let count = rng.usize(1..20);
        for _ in 0..count {
            let (ticket, commit) = ledger.lock().enter(load.commit(store.head().seq));
            let (ledger, sender) = (ledger.clone(), sender.clone());
            stream.submit(commit, move |outcome| {
                ledger.lock().answer(ticket, outcome);
                sender.send(()).unwrap();
            });
            std::thread::sleep(Duration::from_micros(rng.u64(..100)));
        }
        (0..count).for_each(|_| answers.recv_timeout(Duration::from_secs(60)).expect("an answer"));
    }
}

fn read(store: &Store, ledger: &Mutex<Ledger>, load: &mut Workload) {
    let (reads, floor) = (vec![load.read(), load.read()], ledger.lock().shown());
    match store.read(&reads) {
        Ok(found) => ledger.lock().saw_since(floor, reads, found),
        Err(error) => assert!(matches!(error, Error::Io { .. }), "{error}"),
    }
    std::thread::sleep(Duration::from_micros(200));
}

fn run(seed: u64) {
    let _context = Context(format!("seed {seed}"));
    let idle_checkpoint = Duration::from_millis(2);
    let options = Options { idle_checkpoint, ..tiny_options(9, CARRY_LIMITS[seed as usize % 3]) };
    let (mut rig, ledger) = (Rig::new(seed, options.clone()), Arc::new(Mutex::new(Ledger::new(9))));
    let store = Store::open_in(Env::os_with(rig.process.env().disk), options.clone()).unwrap();
    let scenes = meddle(&rig, &ledger, seed % 2 == 1);
    let (mut reads, mut rng) = (rig.load.clone(), rig.world.rng());
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| write(&store, &ledger, &mut rig.load, &mut rng));
        let reader = scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                read(&store, &ledger, &mut reads);
            }
        });
        while !writer.is_finished() && !reader.is_finished() {
            std::thread::sleep(Duration::from_millis(15));
            if let Err(error) = store.compact(None) {
                assert!(matches!(error, Error::Io { .. } | Error::Unavailable(_)), "{error}");
            }
        }
        is_done.store(true, Ordering::Relaxed);
    });
    rig.process.clear_hook();
    ledger.lock().audit(&store).unwrap();
    drop(store);
    for Scene { disk, ledger, before } in std::mem::take(&mut *scenes.lock()) {
        let _context = Context(format!("a power loss before {before}"));
        let mut crashed = Rig::with(seed, options.clone(), disk, ledger);
        crashed.power_loss(Survival::Random);
        crashed.recover();
    }
}

#[test]
fn overlapping_jobs_keep_the_promises() {
    crate::run_seeds("THREADED_RUNS", 24, 6, run);
}
