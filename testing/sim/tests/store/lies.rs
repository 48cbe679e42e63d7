//! A file system that says it has done what it has not.

use std::sync::atomic::{AtomicBool, Ordering};

use rayon::prelude::*;
use shardroot_sim::{CARRY_LIMITS, CallKind, Fault, Rig, Survival, tiny_options};
use shardroot_store::CommitError;

use crate::{Context, on_commit_log, put_in, roomy_options, strike_once};

#[test]
fn nothing_rests_on_a_sync_during_which_the_file_system_failed() {
    let life = |rig: &mut Rig| {
        for _ in 0..2 {
            for shard in 0..4 {
                rig.commit(put_in([shard, (shard + 1) % 4]));
                rig.reconnect();
            }
            drop(rig.store().compact(None));
        }
    };
    for carry_limit in CARRY_LIMITS {
        let fresh = || Rig::opened(1, tiny_options(6, carry_limit));
        let mut rig = fresh();
        let ((), mut syncs) = rig.process.clone().trace(|| life(&mut rig));
        syncs.retain(|call| matches!(call.kind, CallKind::Sync | CallKind::SyncDir));
        syncs.par_iter().for_each(|sync| {
            let _context = Context(format!("carry limit {carry_limit}, {sync}"));
            let (mut rig, number) = (fresh(), sync.number);
            let has_struck = strike_once(&rig.process, Fault::Lie, move |it| it.number == number);
            life(&mut rig);
            assert!(has_struck());
            rig.power_loss(Survival::Nothing);
            rig.recover();
        });
    }
}

/// A later write fails too, and so hides a lie in any sync but the last. For a replica that writes
/// no mark, the last is its record's.
#[test]
fn a_commit_is_not_called_saved_if_its_file_system_failed_during_any_of_its_syncs() {
    let fresh = || {
        let rig = Rig::opened(1, roomy_options(6, 0));
        assert!(matches!(rig.commit(put_in([1, 2])), Some(Ok(_))));
        rig
    };
    let rig = fresh();
    let (_, mut syncs) = rig.process.trace(|| rig.commit(put_in([1, 2])));
    syncs.retain(|call| call.kind == CallKind::Sync);
    assert!(!syncs.is_empty());
    for sync in syncs {
        let (rig, number) = (fresh(), sync.number);
        let has_struck = strike_once(&rig.process, Fault::Lie, move |it| it.number == number);
        assert!(!matches!(rig.commit(put_in([1, 2])), Some(Ok(_))), "{sync} was believed");
        assert!(has_struck());
    }
}

#[test]
fn a_directory_is_not_synced_if_its_file_system_failed_meanwhile() {
    let mut rig = Rig::opened(1, roomy_options(6, 0));
    rig.save(3);
    let is_named = AtomicBool::new(false);
    let has_struck = strike_once(&rig.process, Fault::Lie, move |call| {
        is_named.fetch_or(call.kind == CallKind::Rename, Ordering::Relaxed)
            && call.kind == CallKind::SyncDir
    });
    assert!(rig.store().checkpoint().is_err());
    assert!(has_struck());
}

#[test]
fn a_refused_record_is_gone_from_a_cache_that_the_punch_left_alone() {
    for (carry_limit, is_pinned) in
        CARRY_LIMITS.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut rig = Rig::opened(1, roomy_options(6, carry_limit));
        rig.save(2);
        if is_pinned {
            rig.disk().pin_cache();
        }
        let (before, has_failed) = (rig.store().head(), AtomicBool::new(false));
        rig.process.set_hook(move |call| match call.kind {
            CallKind::Punch => Fault::Lie,
            _ if on_commit_log(call, CallKind::Sync)
                && !has_failed.swap(true, Ordering::Relaxed) =>
            {
                Fault::Fail
            }
            _ => Fault::None,
        });
        assert!(matches!(rig.commit(put_in([1, 2])), Some(Err(CommitError::Refused(..)))));
        rig.kill();
        rig.recover();
        assert_eq!(rig.store().head(), before);
    }
}
