//! Crash at, and fail, every disk call of a store's life: its creation, each shard's first write,
//! checkpoints, flushes, compaction, the removal of files, closing, and recovery itself.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rayon::prelude::*;
use shardroot_sim::{CARRY_LIMITS, Call, CallKind, Fault, Rig, Scene, Survival, tiny_options};
use shardroot_store::format::{Dir, Name};
use shardroot_store::{Commit, Error, Options, Result};

use crate::{Context, roomy_options};

/// `None` is a kill, which leaves the page cache as it was.
const CRASHES: [Option<Survival>; 5] = [
    None,
    Some(Survival::Nothing),
    Some(Survival::Random),
    Some(Survival::Random),
    Some(Survival::Random),
];

fn options(carry_limit: u64) -> Options {
    tiny_options(6, carry_limit)
}

/// Goes through every kind of work. It carries on after errors, and gives the first.
fn life(rig: &mut Rig) -> Result<()> {
    rig.open()?;
    let mut results = Vec::new();
    for round in 0..3 {
        rig.burst(9);
        for millis in 1..5 {
            let commit = rig.load.puts();
            rig.submit_later(Duration::from_millis(millis), commit, |_| ());
        }
        results.push(match round {
            0 => rig.store().checkpoint(),
            _ => rig.store().compact(None).map(drop),
        });
        rig.drain();
        rig.reconnect();
    }
    rig.burst(8);
    rig.drain();
    results.into_iter().collect()
}

/// The scene before each call with which `action` changes the disk.
fn scenes(rig: &mut Rig, action: impl FnOnce(&mut Rig)) -> Vec<Scene> {
    let (scenes, camera) = (Arc::new(Mutex::new(Vec::new())), rig.camera());
    let film = scenes.clone();
    rig.process.set_hook(move |call| {
        film.lock().extend(call.kind.changes_disk().then(|| camera(call)));
        Fault::None
    });
    action(rig);
    rig.process.clear_hook();
    std::mem::take(&mut scenes.lock())
}

fn scenes_of_a_life(carry_limit: u64) -> Vec<Scene> {
    scenes(&mut Rig::new(1, options(carry_limit)), |rig| {
        life(rig).unwrap();
        rig.close().unwrap();
    })
}

fn crashed(scene: &Scene, carry_limit: u64, crash: Option<Survival>) -> (Rig, Context) {
    let Scene { disk, ledger, before } = scene;
    let mut rig = Rig::with(before.number, options(carry_limit), disk.copy(), ledger.clone());
    if let Some(survival) = crash {
        rig.power_loss(survival);
    }
    let at = format!("call {}, {before}", before.number);
    (rig, Context(format!("carry limit {carry_limit}, crash {crash:?} before {at}")))
}

/// Recovery must be right, must leave a store that works, and must itself be durable.
fn must_recover(rig: &mut Rig) {
    rig.recover();
    let mut untouched = rig.fork();
    untouched.power_loss(Survival::Nothing);
    untouched.recover();
    rig.save(2);
    rig.power_loss(Survival::Random);
    rig.recover();
}

#[test]
fn crash_at_every_call() {
    for carry_limit in CARRY_LIMITS {
        let scenes = scenes_of_a_life(carry_limit);
        println!("limit {carry_limit}: {} calls change the disk", scenes.len());
        let removed = scenes.iter().filter(|scene| scene.before.kind == CallKind::Remove);
        let dirs: BTreeSet<_> = removed.filter_map(|it| Some(it.before.name()?.dir())).collect();
        assert!(dirs.is_superset(&[Dir::Manifests, Dir::Logs, Dir::Tables].into()), "{dirs:?}");
        scenes.par_iter().for_each(|scene| {
            for crash in CRASHES {
                let (mut rig, _context) = crashed(scene, carry_limit, crash);
                must_recover(&mut rig);
            }
        });
    }
}

/// A random power loss seldom keeps the removal of both twins and undoes both renames before it.
#[test]
fn a_power_loss_may_keep_only_the_removal_of_a_manifest() {
    let mut removals = 0;
    for scene in scenes_of_a_life(0).iter().filter(|it| it.before.kind == CallKind::Remove) {
        let Some(old @ Name::Manifest(_)) = scene.before.name() else { continue };
        let (mut rig, _context) = crashed(scene, 0, Some(Survival::Nothing));
        for twin in rig.disk().names().into_iter().filter(|it| old.twins().contains(it)) {
            rig.disk().remove(twin.path());
        }
        must_recover(&mut rig);
        removals += 1;
    }
    assert!(removals >= 3, "only {removals} manifests were removed");
}

#[test]
fn crash_at_and_fail_every_change_of_a_life_with_moves() {
    let fresh = || {
        let mut rig = Rig::new(1, options(150));
        rig.load.start_moves();
        rig
    };
    let scenes = scenes(&mut fresh(), |rig| {
        life(rig).unwrap();
        rig.burst(60);
        rig.audit();
        assert!(rig.store().head().seq > rig.ledger().next_ticket() as u64, "nothing skipped");
    });
    scenes.par_iter().for_each(|scene| {
        CRASHES.into_iter().for_each(|crash| must_recover(&mut crashed(scene, 150, crash).0));
    });
    fail_calls(|call| call.kind.changes_disk(), fresh, life);
}

#[test]
fn crash_at_every_call_of_recovery() {
    for carry_limit in CARRY_LIMITS {
        scenes_of_a_life(carry_limit).par_iter().step_by(13).for_each(|scene| {
            for first in [None, Some(Survival::Random)] {
                let (mut rig, _context) = crashed(scene, carry_limit, first);
                for scene in scenes(&mut rig, Rig::recover) {
                    for second in [None, Some(Survival::Random)] {
                        let (mut rig, _context) = crashed(&scene, carry_limit, second);
                        rig.recover();
                    }
                }
            }
        });
    }
}

/// Each way to fail `call`, and whether the disk then stays broken.
fn failures(call: &Call) -> Vec<(Fault, bool)> {
    let mut failures = vec![(Fault::Fail, false), (Fault::Fail, true)];
    match call.kind {
        CallKind::Lock | CallKind::QueryLock => failures.clear(),
        CallKind::Write => failures.push((Fault::Torn(call.range.clone().count() / 2), false)),
        kind if kind.changes_disk() => failures.push((Fault::FailAfter, false)),
        _ => {}
    }
    failures
}

/// Runs `action` on a fresh rig for each way to fail each of its calls. The store must then be
/// right after a power loss, and must also come back by itself once the disk does.
fn fail_each_call(fresh: impl Fn() -> Rig + Sync, action: impl Fn(&mut Rig) -> Result<()> + Sync) {
    fail_calls(|_| true, fresh, action);
}

/// The same for only the `chosen` calls, which it gives.
fn fail_calls(
    chosen: impl Fn(&Call) -> bool,
    fresh: impl Fn() -> Rig + Sync,
    action: impl Fn(&mut Rig) -> Result<()> + Sync,
) -> Vec<Call> {
    let mut rig = fresh();
    let (result, mut calls) = rig.process.clone().trace(|| action(&mut rig));
    result.unwrap();
    calls.retain(chosen);
    calls.par_iter().for_each(|target| {
        for (fault, for_good) in failures(target) {
            let (mut rig, number) = (fresh(), target.number);
            let carry_limit = rig.options.carry_limit;
            let _context = Context(format!(
                "carry limit {carry_limit}, {fault:?} at call {number}, {target}, for good: {for_good}"
            ));
            rig.process.set_hook(move |call| {
                let is_struck = call.number == number || (for_good && call.number > number);
                if is_struck && !failures(call).is_empty() { fault } else { Fault::None }
            });
            if let Err(error) = action(&mut rig) {
                assert!(is_the_disks(&error), "{error}");
            }
            let mut crashed = rig.fork();
            crashed.power_loss(Survival::Random);
            crashed.recover();

            rig.process.clear_hook();
            if !rig.is_up() {
                rig.recover();
            }
            rig.await_health();
            rig.store().checkpoint().unwrap();
            rig.power_loss(Survival::Nothing);
            rig.recover();
        }
    });
    calls
}

fn is_the_disks(error: &Error) -> bool {
    match error {
        // `compact` passes on that its own commit failed, or that earlier ones are stuck.
        Error::Unavailable(why) => why.starts_with("disk_") || why.contains("not confirmed"),
        error => matches!(error, Error::Io { .. }),
    }
}

/// Only logs and tables of some size are sent to the disk ahead of their sync.
#[test]
fn fail_every_write_back() {
    let fresh = || Rig::opened(1, roomy_options(6, 1 << 20));
    let fill = |rig: &mut Rig| {
        let mut rng = rig.world.rng();
        for key in 0..12u8 {
            let value: Vec<u8> = std::iter::repeat_with(|| rng.u8(..)).take(200 << 10).collect();
            rig.commit(Commit::new().put(1, vec![key], value));
        }
        rig.store().checkpoint()
    };
    // Apart, since a table that is made from the page cache would hide a hole in the log.
    let to = |dir: Dir| {
        move |call: &Call| call.kind == CallKind::WriteBack && call.path.starts_with(dir.path())
    };
    assert!(!fail_calls(to(Dir::Logs), fresh, fill).is_empty());
    let compact = |rig: &mut Rig| fill(rig).and_then(|()| rig.store().compact(None).map(drop));
    assert!(!fail_calls(to(Dir::Tables), fresh, compact).is_empty());
}

#[test]
fn fail_every_call_once_and_for_good() {
    for carry_limit in CARRY_LIMITS {
        fail_each_call(|| Rig::new(1, options(carry_limit)), life);
    }
}

#[test]
fn fail_every_call_of_recovery_and_closing() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = Rig::opened(2, options(carry_limit));
        rig.burst(40);
        assert!(rig.in_flight() > 0);
        for survival in [Survival::Everything, Survival::Random] {
            let mut crashed = rig.fork();
            crashed.power_loss(survival);
            let (disk, ledger) = (crashed.disk(), crashed.ledger().clone());
            let fresh = || Rig::with(3, options(carry_limit), disk.copy(), ledger.clone());
            fail_each_call(fresh, |rig| {
                rig.open()?;
                rig.burst(3);
                rig.close()
            });
        }
    }
}
