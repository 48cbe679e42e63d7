//! Ways in which other storage engines have failed their users, each tried on this one.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rayon::prelude::*;
use shardroot_sim::{CARRY_LIMITS, Call, CallKind, Fault, Rig, Survival, tiny_options};
use shardroot_store::env::Pool;
use shardroot_store::format::{Dir, Name};
use shardroot_store::{Commit, CommitError, Expect, Options};

use crate::{Context, on_commit_log, on_log, put_in, roomy_options, strike_once};

fn bytes_in(rig: &Rig, dir: Dir) -> u64 {
    let names = rig.disk().names().into_iter().filter(|name| name.dir() == dir);
    names.filter_map(|name| rig.disk().size(name.path())).sum()
}

#[test]
fn a_later_sync_does_not_succeed_over_a_hole() {
    for carry_limit in CARRY_LIMITS {
        for is_target in [on_log, on_commit_log] {
            let mut rig = Rig::opened(1, roomy_options(7, carry_limit));
            rig.save(10);
            let struck =
                strike_once(&rig.process, Fault::Fail, move |call| is_target(call, CallKind::Sync));
            rig.burst(10);
            rig.world.run_for(Duration::from_secs(20));
            assert!(struck());
            rig.await_health();
            rig.store().checkpoint().unwrap();
            rig.power_loss(Survival::Nothing);
            rig.recover();
        }
    }
}

#[test]
fn saved_batches_do_not_land_behind_a_half_written_one() {
    for carry_limit in [0, CARRY_LIMITS[2]] {
        let cuts = (0..400).chain((400..4096).step_by(37)).collect::<Vec<_>>();
        cuts.into_par_iter().for_each(|cut| {
            for is_target in [on_log, on_commit_log] {
                let _context = Context(format!("carry limit {carry_limit}, cut at {cut}"));
                let mut rig = Rig::opened(1, tiny_options(5, carry_limit));
                rig.save(1);
                let struck = strike_once(&rig.process, Fault::Torn(cut), move |call| {
                    is_target(call, CallKind::Write)
                });
                rig.commit(put_in(0..3).put(0, "long", vec![b'<'; 300]));
                assert!(struck());
                rig.await_health();
                rig.power_loss(Survival::Everything);
                rig.recover();
            }
        });
    }
}

#[test]
fn a_disk_that_moves_one_byte_a_call_changes_nothing() {
    let mut rig = Rig::new(1, tiny_options(4, CARRY_LIMITS[1]));
    for _ in 0..2 {
        rig.process.set_hook(|_| Fault::Short(1));
        rig.recover();
        rig.save(4);
        rig.store().compact(None).unwrap();
        rig.save(2);
        rig.power_loss(Survival::Nothing);
    }
    rig.recover();
}

#[test]
fn any_subset_of_unsynced_sectors_and_names_opens() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = Rig::opened(1, tiny_options(9, carry_limit));
        rig.load.long_value_bytes = 9000;
        rig.save(5);
        (0..40).for_each(|_| {
            let commit = rig.load.puts();
            rig.submit(commit);
        });
        let struck =
            strike_once(&rig.process, Fault::Kill, |call| on_commit_log(call, CallKind::Sync));
        rig.drain();
        assert!(struck());
        let forks: Vec<_> = (0..200).map(|_| rig.fork()).collect();
        forks.into_par_iter().for_each(|mut rig| {
            rig.power_loss(Survival::Random);
            rig.recover();
        });
    }
}

#[test]
fn a_renamed_file_does_not_vanish() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = Rig::opened(1, tiny_options(6, carry_limit));
        for _ in 0..5 {
            rig.save(25);
            rig.store().compact(None).unwrap();
            let is_manifest = |name: &Name| matches!(name, Name::Manifest(_));
            let newest = rig.disk().names().into_iter().rfind(is_manifest).unwrap();
            rig.power_loss(Survival::Nothing);
            assert!(rig.disk().names().into_iter().rfind(is_manifest) >= Some(newest));
            rig.recover();
        }
    }
}

/// Writes shard 0 once, then about 12 MiB of records to the others, never idle.
fn long_load(carry_limit: u64, mut each_step: impl FnMut(&Rig)) -> Rig {
    let options = Options { memory: 256 << 20, ..tiny_options(6, carry_limit) };
    let rig = Rig::opened(1, options);
    rig.commit(put_in([0])).unwrap().unwrap();
    for number in 0..3000 {
        rig.commit(put_in([1 + number % 3])).unwrap().unwrap();
        each_step(&rig);
    }
    rig
}

#[test]
fn a_cold_shard_does_not_pin_the_commit_log() {
    for carry_limit in [0, CARRY_LIMITS[2]] {
        let mut most = 0;
        long_load(carry_limit, |rig| most = most.max(bytes_in(rig, Dir::Commits))).audit();
        assert!(most <= 1 << 20, "the commit log grew to {most} bytes");
    }
}

#[test]
fn a_restart_after_long_load_reads_little() {
    for carry_limit in [0, CARRY_LIMITS[2]] {
        let mut rig = long_load(carry_limit, |_| ());
        rig.kill();
        let (opened, calls) = rig.process.clone().trace(|| rig.open());
        opened.unwrap();
        let reads = calls.iter().filter(|call| call.kind == CallKind::Read);
        let bytes: u64 = reads.map(|call| call.range.end - call.range.start).sum();
        assert!(bytes <= 1 << 20, "a restart read {bytes} bytes");
        rig.audit();
    }
}

/// Cuts the power, on a copy, before each call that `is_moment`.
fn crash_copies(
    rig: &Rig,
    is_moment: impl Fn(&Call) -> bool + Send + Sync + 'static,
) -> Arc<Mutex<usize>> {
    let (camera, options, count) = (rig.camera(), rig.options.clone(), Arc::new(Mutex::new(0)));
    let counter = count.clone();
    rig.process.set_hook(move |call| {
        if is_moment(call) {
            let (scene, _context) = (camera(call), Context(format!("before {call}")));
            let mut copy = Rig::with(1, options.clone(), scene.disk, scene.ledger);
            copy.power_loss(Survival::Nothing);
            copy.recover();
            *counter.lock() += 1;
        }
        Fault::None
    });
    count
}

#[test]
fn a_checkpoint_does_not_pass_shards_that_sync_slowly() {
    (0..12).into_par_iter().for_each(|seed| {
        let mut rig = Rig::opened(seed, tiny_options(12, CARRY_LIMITS[seed as usize % 3]));
        let slow = [Pool::Wait, Pool::Checkpoint][seed as usize % 2];
        rig.process.set_job_delay(slow, Duration::from_millis(3));
        let crashes = crash_copies(&rig, |call| {
            call.kind.changes_disk() && call.path.starts_with(Dir::Manifests.path())
                || call.kind == CallKind::Remove
        });
        for _ in 0..12 {
            rig.burst(20);
            rig.world.run_for(Duration::from_millis(10));
        }
        rig.store().checkpoint().unwrap();
        assert!(*crashes.lock() >= 10);
    });
}

#[test]
fn descriptors_stay_within_their_budget_over_many_restarts() {
    let options = Options { descriptors: Some(32), ..tiny_options(300, CARRY_LIMITS[1]) };
    let mut rig = Rig::new(1, options);
    let process = rig.machine.process();
    let disk = rig.disk();
    process.set_hook(move |call| {
        assert!(disk.open_files() <= 32, "{} files are open before {call}", disk.open_files());
        Fault::None
    });
    for _ in 0..12 {
        let store = shardroot_store::Store::open_in(process.env(), rig.options.clone()).unwrap();
        store.commit(put_in(0..150)).unwrap();
        for _ in 0..20 {
            store.commit(rig.load.commit(0)).ok();
            store.read(&[rig.load.read()]).unwrap();
        }
        drop(store);
        rig.world.run_for(Duration::from_secs(20));
        assert_eq!(rig.disk().open_files(), 0);
    }
}

#[test]
fn recovery_does_not_trust_bytes_that_are_only_cached() {
    for carry_limit in CARRY_LIMITS {
        for write_back_fails in [false, true] {
            let mut rig = Rig::opened(1, roomy_options(7, carry_limit));
            rig.save(3);
            let _ =
                strike_once(&rig.process, Fault::Kill, |call| on_commit_log(call, CallKind::Sync));
            rig.commit(put_in(0..5));
            rig.kill();
            if write_back_fails {
                (0..100).for_each(|_| drop(rig.disk().fail_write_back()));
            }
            rig.recover();
            assert_eq!(rig.store().head().seq, 4, "the whole record was in the cache");
            rig.power_loss(Survival::Nothing);
            rig.recover();
        }
    }
}

#[test]
fn no_reply_goes_out_before_its_sync() {
    (0..150).into_par_iter().for_each(|seed| {
        let mut rig = Rig::opened(seed, tiny_options(7, CARRY_LIMITS[seed as usize % 3]));
        rig.process.set_job_delay(Pool::Wait, Duration::from_millis(seed % 2));
        rig.burst(seed as usize / 3);
        let (machine, commit) = (rig.machine.clone(), rig.load.puts());
        // An empty commit also returns a root, and that root must be as safe.
        let commit = if seed % 5 == 0 { Commit::new() } else { commit };
        let ticket = rig.submit_then(commit, move |_| machine.power_loss(Survival::Nothing));
        rig.drain();
        assert!(matches!(rig.ledger().outcome(ticket), Some(Ok(_))));
        rig.kill();
        rig.recover();
    });
}

#[test]
fn a_refused_commit_is_not_seen_by_later_counters_and_conditions() {
    let rig = Rig::opened(1, roomy_options(4, CARRY_LIMITS[2]));
    let (store, count) = (rig.store(), || Commit::new().add(0, "count", 1));
    let claim = || count().when(1, "name", Expect::Absent).put(1, "name", "taken");
    store.commit(count()).unwrap();
    let struck = strike_once(&rig.process, Fault::Fail, |call| on_commit_log(call, CallKind::Sync));
    assert!(matches!(store.commit(claim()), Err(CommitError::Refused(..))) && struck());
    store.commit(claim()).unwrap();
    assert_eq!(store.get(0, "count").unwrap().unwrap().value, "2");
}
