//! Busy logs have padding past their entries.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Barrier};
use std::time::Duration;

use shardroot_sim::{CallKind, Fault, Rig, Survival};
use shardroot_store::disk::PAGE;
use shardroot_store::env::Env;
use shardroot_store::format::Name;
use shardroot_store::{Cause, Commit, CommitError, Options, Store};

use crate::{on_commit_log, on_log, put_in, roomy_options, strike_once};

/// The shards that commits go to. The ledger keeps its markers in a few after them.
const SHARDS: u32 = 3;

/// A store whose logs all have padding.
fn busy_with(options: Options) -> Rig {
    let rig = Rig::opened(1, options);
    let shards = rig.ledger().free_shards();
    (0..8).for_each(|_| _ = rig.commit(put_in(0..shards)).unwrap().unwrap());
    rig
}

fn busy() -> Rig {
    let rig = busy_with(roomy_options(SHARDS + 2, 1 << 20));
    assert!(padded_logs(&rig) >= SHARDS as usize);
    rig
}

fn logs(rig: &Rig) -> impl Iterator<Item = Vec<u8>> {
    let disk = rig.disk();
    let names = disk.names().into_iter().filter(|name| matches!(name, Name::Log { .. }));
    names.map(move |name| disk.read(name.path()).unwrap())
}

fn padded_logs(rig: &Rig) -> usize {
    logs(rig).filter(|log| (log.len() as u64).is_multiple_of(PAGE) && log.ends_with(&[0])).count()
}

fn logs_with(rig: &Rig, text: &str) -> usize {
    logs(rig).filter(|log| memchr::memmem::find(log, text.as_bytes()).is_some()).count()
}

fn marked(text: &str) -> Commit {
    (0..SHARDS).fold(Commit::new(), |commit, shard| commit.put(shard, "marked", text.to_owned()))
}

/// Kills the process between a commit's appends and its record, with the appends on the disk.
fn tear_a_commit(rig: &mut Rig) {
    let _ = strike_once(&rig.process, Fault::Kill, |call| on_commit_log(call, CallKind::Write));
    assert_eq!(rig.commit(marked("phantom")), None);
    rig.kill();
    rig.disk().sync_everything();
    assert_eq!(logs_with(rig, "phantom"), SHARDS as usize);
    assert!(padded_logs(rig) >= SHARDS as usize);
}

#[test]
fn a_store_at_rest_has_no_padding_even_after_a_power_loss() {
    for closes in [false, true] {
        let mut rig = busy();
        if closes {
            rig.close().unwrap();
        } else {
            rig.world.run_for(Duration::from_secs(10));
        }
        rig.power_loss(Survival::Nothing);
        assert_eq!(padded_logs(&rig), 0);
        rig.recover();
        assert_eq!(rig.store().head().seq, 8);
    }
}

#[test]
fn a_checkpoint_cuts_off_no_part_that_came_after_its_start() {
    let rig = busy();
    let checkpoint = |rig: &Rig| rig.store().checkpoint().unwrap();
    for round in 0..40 {
        // These are appended at any point of the checkpoint, or after it.
        for delay in 0..8 {
            let commit = marked(&format!("({round} {delay})"));
            rig.submit_later(Duration::from_micros(delay * 700), commit, |_| ());
        }
        checkpoint(&rig);
        rig.world.run_for(Duration::from_millis(20));
    }
    checkpoint(&rig);
    rig.disk().power_loss(Survival::Nothing);
    for (round, delay) in (0..40).flat_map(|round| (0..8).map(move |delay| (round, delay))) {
        assert_eq!(logs_with(&rig, &format!("({round} {delay})")), SHARDS as usize);
    }
}

#[test]
fn padding_is_no_dropped_tail_and_goes_without_a_sync() {
    let mut rig = busy();
    rig.kill();
    let ((), calls) = rig.process.clone().trace(|| rig.open().unwrap());
    assert!(!calls.iter().any(|call| on_log(call, CallKind::Sync)));
    assert_eq!((rig.store().recovery().dropped_bytes, padded_logs(&rig)), (0, 0));
}

#[test]
fn a_commit_that_was_torn_inside_padding_leaves_no_trace() {
    let mut rig = busy();
    tear_a_commit(&mut rig);
    rig.recover();
    assert!(rig.store().recovery().dropped_bytes > 0);
    rig.power_loss(Survival::Nothing);
    assert_eq!(logs_with(&rig, "phantom"), 0);
}

#[test]
fn torn_bytes_that_are_blank_only_in_the_cache_do_not_pass_for_padding() {
    // After a failed sync, a second one skips the blanks.
    for fault in [Fault::Kill, Fault::Fail] {
        let mut rig = busy();
        tear_a_commit(&mut rig);
        let struck = strike_once(&rig.process, fault, |call| on_log(call, CallKind::Sync));
        assert!(rig.open().is_err() && struck());
        rig.kill();
        rig.recover();
        rig.power_loss(Survival::Nothing);
        assert_eq!(logs_with(&rig, "phantom"), 0, "{fault:?}");
    }
}

#[test]
fn a_part_that_cannot_be_written_is_refused_with_the_reason() {
    for (fault, cause) in [(Fault::Fail, Cause::DiskError), (Fault::Full, Cause::DiskFull)] {
        let rig = busy();
        rig.process.set_hook(move |call| {
            let is_last = call.name().and_then(Name::shard) == Some(SHARDS - 1);
            if is_last && call.kind == CallKind::Write { fault } else { Fault::None }
        });
        let outcome = rig.commit(marked("phantom")).unwrap();
        assert!(matches!(outcome, Err(CommitError::Refused(it, _)) if it == cause), "{outcome:?}");
        assert_eq!(logs_with(&rig, "phantom"), 0);
    }
}

#[test]
fn parts_whose_write_back_failed_are_written_again() {
    let mut rig = busy();
    rig.commit(marked("kept")).unwrap().unwrap();
    let struck = strike_once(&rig.process, Fault::Fail, |call| on_log(call, CallKind::Sync));
    assert!(rig.store().checkpoint().is_err() && struck());
    rig.disk().evict();
    rig.store().checkpoint().unwrap();
    rig.power_loss(Survival::Nothing);
    assert_eq!(logs_with(&rig, "kept"), SHARDS as usize);
}

#[test]
fn padding_takes_at_most_an_eighth_more_blocks_however_many_logs_are_busy() {
    const BUSY: u32 = 2000;
    let options = Options { descriptors: Some(8192), ..roomy_options(BUSY + 2, 1 << 20) };
    let rig = Rig::opened(1, options);
    let put = |commit: Commit, shard| commit.put(shard, "key", vec![1; 150]);
    (0..8).for_each(|_| _ = rig.commit((0..BUSY).fold(Commit::new(), put)).unwrap().unwrap());
    assert!(padded_logs(&rig) >= BUSY as usize);
    let mut most_padding = 0;
    for _ in 0..8 {
        // Some logs grow long enough for steps of many pages.
        (0..150)
            .for_each(|_| _ = rig.commit((0..SHARDS).fold(Commit::new(), put)).unwrap().unwrap());
        for log in logs(&rig) {
            let used = log.iter().rposition(|&byte| byte != 0).unwrap() + 1;
            assert!(log.len() <= (used + used / 8).next_multiple_of(PAGE as usize), "{used}");
            most_padding = most_padding.max(log.len() - used);
        }
    }
    assert!(most_padding > PAGE as usize);
}

#[test]
fn a_checkpoint_does_not_cut_off_a_refused_commit_as_padding() {
    let mut rig = Rig::opened(1, roomy_options(SHARDS + 2, 1 << 20));
    rig.commit(put_in(0..SHARDS)).unwrap().unwrap();
    // The rollback cannot note its cuts, and the checkpoint cannot make its own durable.
    rig.process.set_hook(|call| match call.name() {
        Some(Name::Log { shard: 0, .. }) if call.kind == CallKind::Write => Fault::FailAfter,
        Some(Name::Log { .. }) if call.kind == CallKind::Sync => Fault::Kill,
        Some(Name::Watermark) if call.kind.changes_disk() => Fault::Fail,
        _ => Fault::None,
    });
    assert!(rig.commit(Commit::new().put(0, "marked", "phantom")).unwrap().is_err());
    rig.disk().sync_everything();
    assert_eq!(logs_with(&rig, "phantom"), 1);
    assert!(rig.store().checkpoint().is_err());
    rig.kill();
    rig.recover();
    rig.power_loss(Survival::Nothing);
    assert_eq!(logs_with(&rig, "phantom"), 0);
}

/// On real threads: the rollback is held at its first shard while a checkpoint comes to the second.
#[test]
fn nor_does_a_checkpoint_that_overtakes_the_rollback() {
    let mut rig = Rig::new(1, roomy_options(SHARDS + 2, 1 << 20));
    // Its clock stands still, so no other checkpoint comes.
    let Env { clock, disk, .. } = rig.process.env();
    let store = Store::open_in(Env { clock, ..Env::os_with(disk) }, rig.options.clone()).unwrap();
    store.commit(put_in([1])).unwrap();
    let (has_failed, door) = (AtomicBool::new(false), Arc::new(Barrier::new(2)));
    let held = door.clone();
    rig.process.set_hook(move |call| match call.name() {
        Some(Name::Log { shard: 1, .. }) if call.kind == CallKind::Write => {
            has_failed.store(true, SeqCst);
            Fault::FailAfter
        }
        Some(Name::Watermark) if call.kind.changes_disk() && has_failed.swap(false, SeqCst) => {
            held.wait();
            held.wait();
            Fault::Kill
        }
        Some(Name::Log { shard: 1, .. }) if call.kind == CallKind::Sync => Fault::Kill,
        _ => Fault::None,
    });
    store.submit(Commit::new().put(0, "first", "").put(1, "marked", "phantom"), drop);
    door.wait();
    rig.disk().sync_everything();
    assert_eq!(logs_with(&rig, "phantom"), 1);
    assert!(store.checkpoint().is_err());
    door.wait();
    store.abandon();

    rig.process = rig.machine.process();
    let store = Store::open_in(rig.process.env(), rig.options.clone()).unwrap();
    rig.disk().power_loss(Survival::Nothing);
    assert_eq!(logs_with(&rig, "phantom"), 0);
    store.abandon();
}
