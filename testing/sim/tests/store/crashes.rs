//! Crashes and disk errors at the moments that matter most, each told as a story.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_sim::{CARRY_LIMITS, CallKind, Fault, Rig, Survival};
use shardroot_store::disk::{Files, Mode};
use shardroot_store::env::Pool;
use shardroot_store::format::{Dir, Name};
use shardroot_store::{Cause, Commit, CommitError, Options};

use crate::{on_commit_log, on_log, put_in, roomy_options, strike_once};

fn anywhere(rig: &Rig, text: &str) -> BTreeSet<Name> {
    let disk = rig.disk();
    let has_text = |name: &Name| {
        *name != Name::Reserve
            && memchr::memmem::find(&disk.read(name.path()).unwrap(), text.as_bytes()).is_some()
    };
    disk.names().into_iter().filter(has_text).collect()
}

#[test]
fn three_of_five_shards_synced_and_no_record_with_hundreds_in_flight() {
    for survival in [Survival::Nothing, Survival::Everything] {
        let mut rig = Rig::opened(1, roomy_options(7, 0));
        // Shard 4 is left unwritten, so the torn commit also makes a file.
        rig.commit(put_in(0..4)).unwrap().unwrap();
        let saved = rig.store().head();

        // The power goes when three of the five are synced, before the fourth is.
        let (machine, synced) = (rig.machine.clone(), Mutex::new(BTreeSet::new()));
        rig.process.set_hook(move |call| {
            assert!(
                !on_commit_log(call, CallKind::Write),
                "a record came before its shards' syncs"
            );
            let shard = call.name().and_then(Name::shard).filter(|&shard| shard < 5);
            if on_log(call, CallKind::Sync) && shard.is_some() {
                synced.lock().insert(shard);
                if synced.lock().len() == 4 {
                    machine.power_loss(survival);
                }
            }
            Fault::None
        });
        rig.submit((0..5).fold(put_in([]), |commit, shard| commit.put(shard, "torn", "phantom")));
        (0..300).for_each(|number| _ = rig.submit(put_in([number % 5])));
        rig.drain();
        assert_eq!((rig.is_up(), rig.in_flight()), (false, 301));
        let holders = anywhere(&rig, "phantom").len();
        assert!(holders >= if survival == Survival::Nothing { 2 } else { 4 }, "{holders}");

        rig.kill();
        rig.recover();
        assert_eq!(rig.store().head(), saved);
        assert_eq!(anywhere(&rig, "phantom"), BTreeSet::new());
        assert!(rig.disk().names().iter().all(|name| name.shard() != Some(4)));
    }
}

#[test]
fn a_record_whose_sync_failed_is_refused_and_never_comes_back() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = Rig::opened(1, roomy_options(7, carry_limit));
        rig.save(3);
        let saved = rig.store().head();
        // The record does reach the disk, so only voiding it keeps it from coming back.
        let _ =
            strike_once(&rig.process, Fault::FailAfter, |call| on_commit_log(call, CallKind::Sync));
        let machine = rig.machine.clone();
        rig.submit_then(put_in(0..3), move |outcome| {
            assert!(
                matches!(outcome, Err(CommitError::Refused(Cause::DiskError, _))),
                "{outcome:?}"
            );
            machine.power_loss(Survival::Nothing);
        });
        rig.drain();
        rig.kill();
        rig.recover();
        assert_eq!(rig.store().head(), saved);
    }
}

#[test]
fn a_record_that_cannot_be_voided_is_unknown_and_holds_back_later_commits() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = Rig::opened(1, roomy_options(7, carry_limit));
        rig.save(3);
        let saved = rig.store().head();
        rig.process.set_hook(|call| match on_commit_log(call, CallKind::Sync) {
            true => Fault::Torn(0),
            false => Fault::None,
        });
        assert_eq!(rig.commit(put_in(0..3)), None);
        rig.reconnect();
        assert!(!matches!(rig.commit(put_in(0..3)), Some(Ok(_))));
        assert_eq!(rig.store().head(), saved);
        rig.audit();

        rig.process.clear_hook();
        rig.await_health();
        rig.power_loss(Survival::Nothing);
        rig.recover();
    }
}

#[test]
fn after_a_checkpoint_no_carried_copy_is_needed() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = Rig::opened(1, roomy_options(7, carry_limit));
        rig.save(40);
        rig.store().checkpoint().unwrap();
        rig.power_loss(Survival::Nothing);

        // Spoil every copy: they all carry a commit's tag.
        let (disk, mut copies) = (rig.disk(), 0);
        for name in disk.names().into_iter().filter(|name| name.dir() == Dir::Commits) {
            for at in memchr::memmem::find_iter(&disk.read(name.path()).unwrap(), "#commit") {
                disk.flip_bit(name.path(), at as u64, 0);
                copies += 1;
            }
        }
        assert_eq!(copies > 0, carry_limit > 0);
        rig.recover();
        assert_eq!(rig.store().head().seq, 40);
    }
}

#[test]
fn a_write_back_error_that_nobody_heard_loses_nothing() {
    let mut rig = Rig::new(1, roomy_options(200, CARRY_LIMITS[2]));
    // With so few descriptors most logs are closed while dirty, and the kernel forgets their errors.
    rig.options.descriptors = Some(16);
    rig.open().unwrap();
    rig.save(100);
    let hit: BTreeSet<_> = (0..60).filter_map(|_| rig.disk().fail_write_back()).collect();
    assert!(hit.len() > 20);
    rig.world.run_for(Duration::from_secs(30));
    rig.store().checkpoint().unwrap();
    rig.power_loss(Survival::Nothing);
    rig.recover();
}

/// Found by a storm. Recovery checked a record, then read it a second time to write it back. In
/// between, the kernel evicted the page, whose write-back had failed, so recovery saved zeros.
#[test]
fn a_record_that_leaves_the_cache_while_recovery_adopts_it_is_kept() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = Rig::opened(1, roomy_options(7, carry_limit));
        rig.save(3);
        let _ = strike_once(&rig.process, Fault::Kill, |call| on_commit_log(call, CallKind::Sync));
        rig.commit(put_in(0..5));
        rig.kill();
        (0..100).for_each(|_| drop(rig.disk().fail_write_back()));
        let disk = rig.disk();
        rig.process.set_hook(move |call| {
            if call.kind == CallKind::SyncDir {
                disk.evict();
            }
            Fault::None
        });
        rig.recover();
        assert_eq!(rig.store().head().seq, 4);
        rig.power_loss(Survival::Nothing);
        rig.recover();
    }
}

/// Found by a storm. The writer died between blanking a record and syncing the blank. Recovery saw
/// nothing there, and removed the record's shard bytes. A power loss then brought the record back.
#[test]
fn a_record_that_was_voided_only_in_the_cache_does_not_come_back() {
    for (carry_limit, was_closed) in [(0, false), (0, true), (CARRY_LIMITS[2], true)] {
        let mut rig = Rig::opened(1, roomy_options(7, carry_limit));
        rig.save(3);
        if was_closed {
            rig.close().unwrap();
            rig.recover();
        }
        let syncs = Mutex::new([Fault::FailAfter, Fault::Kill].into_iter());
        rig.process.set_hook(move |call| match on_commit_log(call, CallKind::Sync) {
            true => syncs.lock().next().unwrap(),
            false => Fault::None,
        });
        assert_eq!(rig.commit(put_in(0..5)), None);
        rig.kill();
        rig.recover();
        assert_eq!(rig.store().head().seq, 3);
        rig.power_loss(Survival::Nothing);
        rig.recover();
        assert_eq!(rig.store().head().seq, 3);
    }
}

/// Found on real threads. Compaction blanked the end of the commit log and synced it, while a record
/// there waited for its own sync. Compaction heard the error, and the record's sync succeeded.
#[test]
fn no_other_sync_takes_an_error_that_a_record_is_owed() {
    let mut struck = 0;
    for seed in 0..40 {
        let mut rig = Rig::opened(seed, roomy_options(7, CARRY_LIMITS[2]));
        rig.save(3);
        for number in 0..100 {
            rig.submit_later(Duration::from_micros(number * 100), put_in([0]), |_| ());
        }
        let previous = Mutex::new(CallKind::Open);
        let has_struck = strike_once(&rig.process, Fault::Fail, move |call| {
            let previous = std::mem::replace(&mut *previous.lock(), call.kind);
            previous == CallKind::Punch && on_commit_log(call, CallKind::Sync)
        });
        let _ = rig.store().compact(None);
        struck += usize::from(has_struck());
        rig.drain();
        rig.power_loss(Survival::Nothing);
        rig.recover();
    }
    assert_eq!(struck, 40);
}

/// Found by a storm. A writer died after naming a new commit-log file and before syncing the name.
/// It had written no record, so the next one took the store for closed, and relied on that name.
#[test]
fn a_commit_log_file_that_a_dead_writer_named_is_not_relied_on() {
    let mut rig = Rig::new(1, Options { segment_bytes: 4096, ..roomy_options(7, 0) });
    // With no time to make spare files ahead, each record makes the next file itself.
    let open = |rig: &mut Rig| {
        rig.process.set_job_delay(Pool::Checkpoint, Duration::from_secs(1));
        rig.recover();
    };
    open(&mut rig);
    rig.save(5);
    rig.close().unwrap();
    open(&mut rig);
    let renamed = Mutex::new(false);
    let struck = strike_once(&rig.process, Fault::Kill, move |call| {
        std::mem::replace(&mut *renamed.lock(), on_commit_log(call, CallKind::Rename))
    });
    assert_eq!((rig.commit(put_in([0])), struck()), (None, true));
    rig.kill();
    open(&mut rig);
    rig.save(1);
    rig.power_loss(Survival::Nothing);
    rig.recover();
}

#[test]
fn a_write_back_that_failed_under_the_last_writer_fails_no_checkpoint() {
    let mut rig = Rig::opened(1, roomy_options(6, 1 << 20));
    rig.disk().sync_everything();
    rig.store().commit(put_in([1])).unwrap();
    // The kernel remembers the error for as long as it keeps the file in memory.
    let log = Name::Log { shard: 1, first_seq: 1 }.path();
    let _held = rig.machine.process().read_only_env().disk.open(&log, Mode::Read).unwrap();
    assert_eq!(rig.disk().fail_write_back(), Some(log));
    rig.kill();
    rig.open().unwrap();
    rig.store().commit(Commit::new()).unwrap();
    rig.store().checkpoint().unwrap();
    rig.power_loss(Survival::Nothing);
    rig.open().unwrap();
    assert!(rig.store().get(1, "key").unwrap().is_some());
}

#[test]
fn a_published_file_outlives_a_power_loss() {
    let mut rig = Rig::opened(1, roomy_options(6, 0));
    rig.close().unwrap();
    for bytes in [b"first", b"later"] {
        Files::new(rig.machine.process().env().disk, 1).publish(Name::Replica, bytes).unwrap();
        rig.machine.power_loss(Survival::Nothing);
        assert_eq!(rig.disk().read(Name::Replica.path()), Some(bytes.to_vec()));
    }
}
