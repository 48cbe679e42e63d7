//! A store knows how its disk fares, and an idle one writes nothing to find out.

use std::time::Duration;

use shardroot_sim::{CallKind, Fault, Rig};
use shardroot_store::DiskHealth::{self, Dead, FailsCommits, FailsFlushes, Full, Sound};

use crate::{on_commit_log, put_in, roomy_options, strike_once};

fn idle() -> Rig {
    let rig = Rig::opened(1, roomy_options(4, 1 << 20));
    rig.commit(put_in([0])).unwrap().unwrap();
    assert_eq!(health_after(&rig, 60), Sound);
    rig
}

fn health_after(rig: &Rig, seconds: u64) -> DiskHealth {
    rig.world.run_for(Duration::from_secs(seconds));
    rig.store().disk_health()
}

#[test]
fn an_idle_store_writes_nothing_and_yet_notices_that_its_disk_has_died() {
    let rig = idle();
    let (health, calls) = rig.process.trace(|| health_after(&rig, 60));
    assert!(health == Sound && !calls.iter().any(|call| call.kind.changes_disk()));
    rig.disk().abort();
    assert_eq!(health_after(&rig, 2), Dead);
}

#[test]
fn a_failed_commit_counts_until_another_is_saved_and_for_a_while_at_least() {
    let rig = idle();
    for is_saved_at_once in [false, true] {
        rig.process.set_hook(|call| {
            if on_commit_log(call, CallKind::Write) { Fault::Fail } else { Fault::None }
        });
        assert!(rig.commit(put_in([0])).unwrap().is_err());
        assert_eq!(health_after(&rig, if is_saved_at_once { 0 } else { 60 }), FailsCommits);
        rig.process.clear_hook();
        rig.commit(put_in([0])).unwrap().unwrap();
        assert_eq!(health_after(&rig, 0), if is_saved_at_once { FailsCommits } else { Sound });
    }
    assert_eq!(health_after(&rig, 11), Sound);
}

#[test]
fn a_restart_forgets_no_failing_flush_and_a_mended_disk_leaves_no_trace() {
    restart_while_flushes_fail(true);
}

#[test]
fn nor_on_a_disk_that_passes_trials() {
    restart_while_flushes_fail(false);
}

fn restart_while_flushes_fail(fails_trials: bool) {
    let mut rig = idle();
    let fail_flushes = |rig: &Rig| {
        rig.process.set_hook(move |call| match call.kind {
            _ if call.path.ends_with("trial") && !fails_trials => Fault::None,
            CallKind::Write if call.path.starts_with("tables") => Fault::Fail,
            _ => Fault::None,
        })
    };
    fail_flushes(&rig);
    rig.store().compact(None).unwrap_err();
    assert_eq!(health_after(&rig, 3), FailsFlushes);
    rig.close().unwrap();
    rig.open().unwrap();
    fail_flushes(&rig);
    assert_eq!(health_after(&rig, 1), FailsFlushes);
    rig.process.clear_hook();
    assert_eq!(health_after(&rig, 3), Sound);
    assert!(!rig.disk().files().iter().any(|file| file.ends_with("trial")));
}

#[test]
fn a_full_disk_is_told_from_one_that_fails() {
    let rig = idle();
    rig.disk().set_free(0);
    let trial = rig.store().try_disk();
    assert_eq!(health_after(&rig, 2), Full);
    assert!(rig.store().has_tried_disk(trial));
    rig.disk().set_free(1 << 30);
    assert_eq!(health_after(&rig, 2), Sound);
}

#[test]
fn one_error_is_forgotten_with_no_further_commit_and_the_store_is_then_idle_again() {
    let rig = idle();
    let _ = strike_once(&rig.process, Fault::Fail, |call| on_commit_log(call, CallKind::Sync));
    assert!(rig.commit(put_in([0])).unwrap().is_err());
    assert_eq!([5, 10].map(|seconds| health_after(&rig, seconds)), [FailsCommits, Sound]);
    let (_, calls) = rig.process.trace(|| health_after(&rig, 60));
    assert!(!calls.iter().any(|call| call.kind.changes_disk()));
}
