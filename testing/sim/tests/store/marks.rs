//! A lone store never opens at an earlier root because its commit log has lost its end.

use shardroot_sim::{CARRY_LIMITS, CallKind, Fault, Rig, SimDisk, Survival};
use shardroot_store::disk::Files;
use shardroot_store::format::{Dir, Name};
use shardroot_store::image::Salvage;
use shardroot_store::{Commit, Error};

use crate::{put_in, roomy_options};

fn commit_log(rig: &Rig) -> Vec<(Name, Vec<u8>)> {
    let segments = rig.disk().names().into_iter().filter(|name| name.dir() == Dir::Commits);
    segments.map(|name| (name, rig.disk().read(name.path()).unwrap())).collect()
}

/// Cuts the power, and has the disk show the `old` commit log from then on.
fn assert_refused_with(rig: &mut Rig, old: &[(Name, Vec<u8>)]) {
    rig.power_loss(Survival::Nothing);
    let files = Files::new(rig.process.env().disk, 1);
    old.iter().for_each(|(name, bytes)| files.write_whole(*name, bytes).unwrap());
    let names = rig.disk().names();
    let opened = rig.open().map(drop);
    assert!(matches!(opened, Err(Error::Damaged { .. })), "it stepped back: {opened:?}");
    assert_eq!(rig.disk().names(), names);
}

#[test]
fn a_log_that_has_lost_its_end_is_refused_until_a_salvage() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = Rig::opened(1, roomy_options(4, carry_limit));
        rig.store().commit(put_in([1])).unwrap();
        let old = commit_log(&rig);
        rig.store().commit(put_in([1, 2])).unwrap();
        rig.store().commit(put_in([3])).unwrap();
        assert_refused_with(&mut rig, &old);

        let salvage = Salvage::begin(&rig.process.env()).unwrap();
        assert_eq!((salvage.head().seq, salvage.highest_seen()), (1, 3));
        salvage.accept_loss().unwrap();
        rig.open().unwrap();
        assert_eq!(rig.store().commit(put_in([1])).unwrap().seq, 2);
    }
}

#[test]
fn a_root_that_a_reopened_store_has_reported_is_as_safe() {
    let mut rig = Rig::opened(1, roomy_options(4, 0));
    let old = commit_log(&rig);
    rig.store().commit(put_in([1])).unwrap();
    rig.kill();
    // As if it had died between the record and the mark.
    let files = Files::new(rig.process.env().disk, 1);
    files.remove(Name::Mark { shard: 1, id: 1 }).unwrap();
    files.sync_dir(Dir::Logs).unwrap();
    rig.open().unwrap();
    assert_eq!(rig.store().commit(Commit::new()).unwrap().seq, 1);
    assert_refused_with(&mut rig, &old);
}

#[test]
fn a_mark_that_fails_refuses_its_commit_and_keeps_the_one_before() {
    for (shard, loses_log) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut rig = Rig::opened(1, roomy_options(4, 0));
        let old = commit_log(&rig);
        rig.store().commit(put_in([1])).unwrap();
        let once = std::sync::Once::new();
        rig.process.set_hook(move |call| {
            let mut fault = Fault::None;
            if call.kind == CallKind::Sync && matches!(call.name(), Some(Name::Mark { .. })) {
                once.call_once(|| fault = Fault::Fail);
            }
            fault
        });
        assert_eq!(rig.store().commit(put_in([shard])).unwrap_err().kind(), "refused");
        if loses_log {
            assert_refused_with(&mut rig, &old);
        } else {
            rig.kill();
            rig.open().unwrap();
            assert_eq!(rig.store().commit(put_in([shard])).unwrap().seq, 2);
        }
    }
}

#[test]
fn a_mark_that_cannot_be_read_keeps_the_store_closed_until_it_can() {
    let mut rig = Rig::opened(1, roomy_options(4, 0));
    rig.store().commit(put_in([1])).unwrap();
    rig.kill();
    rig.process.set_hook(|call| match (call.kind, call.name()) {
        (CallKind::Read, Some(Name::Mark { .. })) => Fault::Fail,
        _ => Fault::None,
    });
    assert!(rig.open().is_err_and(|error| error.is_unreadable()));
    rig.process.clear_hook();
    rig.open().unwrap();
}

/// Makes `disk` as a crash before its last record's sync would have left it, but for that record.
pub fn unmark(disk: &SimDisk) {
    let marks = disk.names().into_iter().filter(|name| matches!(name, Name::Mark { .. }));
    marks.for_each(|name| disk.remove(name.path()));
}
