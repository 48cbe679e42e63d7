//! Whether a store passed through its last backup, once its history can no longer say.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use shardroot_backup::{Error, Target, Work, check, restore};
use shardroot_sim::{CallKind, Fault, World};
use shardroot_store::catalog::Lineage;
use shardroot_store::env::Env;
use shardroot_store::format::Name;
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Options, Store};

use crate::lines::{back_up, copy, end_history, roll_back, scene};
use crate::moments::Scene;
use crate::support::assert_invalid;

#[test]
fn a_store_that_was_only_restarted_goes_on_in_its_place() {
    let (subject, place) = scene();
    let dir = subject.path("store");
    for run in 0..20 {
        let store = Store::open(&dir, Options::default()).unwrap();
        store.commit(Commit::new().put(0, "k", run.to_string())).unwrap();
        store.close().unwrap();
    }
    end_history(&dir);
    assert!(matches!(back_up(&dir, &place, false), Err(Error::Gap { .. })));
}

#[test]
fn a_machine_that_was_put_back_with_its_memory_is_told_by_its_shards_or_dates() {
    let put_in_one_line = |dir: &Path, shard, value| {
        let env = Env { random: Arc::new(|| 7), ..Env::os(dir) };
        let store = Store::open_in(env, Options::default()).unwrap();
        store.commit(Commit::new().put(shard, "k", value)).unwrap();
        store.close().unwrap();
    };
    for (lost_shard, pause) in [(1, Duration::ZERO), (0, Duration::from_millis(1100))] {
        let (subject, place) = scene();
        let [real, old] = ["store", "old"].map(|name| subject.path(name));
        copy(&real, &old);
        put_in_one_line(&real, lost_shard, "lost");
        back_up(&real, &place, false).unwrap();
        roll_back(&real, &old);
        for value in ["one", "two", "three"] {
            std::thread::sleep(pause);
            put_in_one_line(&real, 0, value);
        }
        end_history(&real);
        assert_invalid(back_up(&real, &place, false), "other commits up to seq 4");
    }
}

/// The first backup of a machine that went back to seq 1 with its clock, wrote its shard again and
/// purged. One that `keeps_line` stands for a machine whose memory went back too.
fn backup_after_a_rollback_with_no_sign(keeps_line: bool) -> shardroot_backup::Result<()> {
    let scene = Scene::new();
    let run = |line: u64, values: &[&'static str], purges: bool| {
        let store =
            Scene::open(Env { random: Arc::new(move || line), ..scene.machine.process().env() });
        for &value in values {
            store.commit(Commit::new().put(0, "k", value)).unwrap();
        }
        if purges {
            assert!(store.purge(None).unwrap().held_by.is_empty());
        }
        store.close().unwrap();
    };
    run(7, &["shared"], false);
    let (disk, then) = (scene.machine.disk().copy(), scene.machine.wall_micros());
    scene.after(60_000);
    run(7, &["lost"], false);
    scene.back_up();
    scene.machine.swap_disk(disk);
    scene.machine.jump_wall_clock(then as i64 - scene.machine.wall_micros() as i64);
    run(if keeps_line { 7 } else { 1 << 40 }, &["one", "two", "three"], true);
    scene.try_backup()
}

#[test]
fn a_disk_that_was_put_back_with_its_clock_is_told_by_its_line() {
    assert_invalid(backup_after_a_rollback_with_no_sign(false), "other commits up to seq 2");
}

#[test]
fn a_machine_that_was_put_back_with_its_memory_and_clock_is_refused() {
    assert_invalid(backup_after_a_rollback_with_no_sign(true), "other commits up to seq 2");
}

#[test]
fn a_copy_that_has_a_voided_record_is_not_taken_for_the_store_s_past() {
    let world = World::new(1);
    let (machine, other) = (world.machine(), world.machine());
    let process = machine.process();
    let options = Options { shards: Some(2), ..Options::creating() };
    let store = Store::open_in(process.env(), options).unwrap();
    let put = |value| store.commit(Commit::new().put(0, "k", value));
    put("first").unwrap();
    let (disk, copy, once) = (machine.disk(), other.clone(), std::sync::Once::new());
    process.set_hook(move |call| {
        let mut fault = Fault::None;
        if let (CallKind::Sync, Some(Name::Segment { .. })) = (call.kind, call.name()) {
            once.call_once(|| {
                copy.swap_disk(disk.copy());
                fault = Fault::Full;
            });
        }
        fault
    });
    put("voided").unwrap_err();
    world.run_for(Duration::from_secs(60));
    ["second", "third"].into_iter().for_each(|value| _ = put(value).unwrap());

    let copied = Store::open_in(other.process().env(), Options::default()).unwrap();
    assert_eq!(copied.commit(Commit::new()).unwrap().seq, 2);
    let [own, theirs] = [machine, other].map(|machine| {
        let observer = Observer::open_in(machine.process().env(), Default::default()).unwrap();
        observer.snapshot().unwrap().catalog().overview.lines.clone()
    });
    assert_eq!(own.lineage(copied.head(), theirs.of(2)), Lineage::Parted);
}

#[test]
fn backups_go_on_over_a_skip_and_restore_the_roots_on_both_sides() {
    let (subject, place) = scene();
    let dir = subject.path("store");
    let store = Store::open(&dir, Options::default()).unwrap();
    let skips = [1 << 36, 1 << 37].map(|at| store.commit(Commit::new().put_at(1, "k", "v", at)));
    store.close().unwrap();
    back_up(&dir, &place, false).unwrap();
    assert_eq!(check(&place, &Work::default()).unwrap().damage, []);
    let restore_to = |seq: u64| {
        let (target, dir) =
            (Target { seq: Some(seq), backup: None }, subject.path(&seq.to_string()));
        restore(&place, target, &dir, &Work::default()).map(|_| dir)
    };
    for saved in skips.map(Result::unwrap) {
        let restored = Store::open(restore_to(saved.seq).unwrap(), Options::default()).unwrap();
        assert_eq!(restored.head().root, saved.root);
        assert_eq!(restored.get(1, "k").unwrap().unwrap().version, saved.seq - 1);
    }
    assert_invalid(restore_to(99), "restore seq 3, which is before it");
}
