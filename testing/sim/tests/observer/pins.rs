//! Long readers, stuck readers and hostile ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use shardroot_sim::{CARRY_LIMITS, CallKind, Fault, Survival};
use shardroot_store::audit;
use shardroot_store::disk::{File, Lock, Mode};
use shardroot_store::format::{Dir, Name};
use shardroot_store::observer::{Cursor, ObserverOptions, Snapshot};
use shardroot_store::{Commit, Error, Item, Options, Result, Scan};

use crate::stage::{SECOND, SHARDS, Stage, everything, fresh, keeping_history, tiny};

fn shard_files(stage: &Stage) -> BTreeSet<Name> {
    stage.disk().names().into_iter().filter(|name| name.shard().is_some()).collect()
}

#[test]
fn a_snapshot_survives_compaction_and_restarts_and_then_its_files_go() {
    for carry_limit in CARRY_LIMITS {
        let mut stage = Stage::new(1, tiny(carry_limit));
        stage.churn();
        // Logs that the pinned manifest does not name.
        stage.save(4);
        let snapshot = stage.seat().observer.snapshot().unwrap();
        let held = shard_files(&stage);
        for round in 0..3 {
            stage.churn();
            stage.world.run_for(600 * SECOND);
            if round == 1 {
                stage.kill();
                stage.recover();
            }
        }
        stage.check_snapshot(&snapshot);
        drop(snapshot);
        stage.world.run_for(60 * SECOND);
        let logs = |names: &BTreeSet<Name>| {
            names.iter().filter(|name| matches!(name, Name::Log { .. })).count()
        };
        assert!(logs(&held) > 0);
        assert_eq!(
            logs(&(&held & &shard_files(&stage))),
            0,
            "an idle node removes what a pin let go"
        );
    }
}

/// With history kept, nothing but the pin's own check shows that its manifest went meanwhile.
#[test]
fn a_pin_that_comes_too_late_for_its_manifest_takes_the_next() {
    let stage = Arc::new(Mutex::new(Stage::new(7, keeping_history(150))));
    stage.lock().churn();
    let mut seat = stage.lock().seat();
    stage.lock().read_all(&mut seat);
    let late = Mutex::new(Some(stage.clone()));
    seat.process.set_hook(move |call| {
        late.lock()
            .take_if(|_| call.kind == CallKind::Lock)
            .inspect(|stage| _ = stage.lock().churn());
        Fault::None
    });
    let snapshot = seat.observer.snapshot().unwrap();
    assert_eq!(snapshot.head().seq, 24);
    stage.lock().churn();
    stage.lock().check_snapshot(&snapshot);
}

/// The snapshot needs the commit log's copies, and the node that repairs the logs must keep them.
#[test]
fn a_snapshot_of_a_crashed_directory_survives_its_repair() {
    let mut stage = Stage::new(2, tiny(1 << 20));
    stage.save(8);
    stage.power_loss(Survival::Nothing);
    let snapshot =
        Snapshot::durable(stage.machine.process().read_only_env(), ObserverOptions::default())
            .unwrap();
    stage.recover();
    stage.churn();
    stage.churn();
    for (shard, state) in snapshot.catalog().written() {
        for log in &state.logs {
            let whole = snapshot.read_log(shard, log).unwrap();
            assert_eq!(
                snapshot.read_file(log.extent(shard).file, 3, log.len - 3).unwrap(),
                whole[3..]
            );
        }
    }
    stage.check_snapshot(&snapshot);
}

#[test]
fn a_snapshot_holds_nothing_that_was_written_after_its_root() {
    const CAP: u64 = 256 << 10;
    for carry_limit in CARRY_LIMITS {
        let mut stage = Stage::new(3, Options { pin_cap: Some(CAP), ..tiny(carry_limit) });
        stage.churn();
        stage.save(10);
        let snapshot = stage.seat().observer.snapshot().unwrap();
        // Ten times the cap in commit records alone.
        for round in 0..54 {
            stage.churn();
            if round == 27 {
                stage.kill();
                stage.recover();
            }
        }
        assert_eq!(stage.store().stats().pins, 1);
        for (shard, state) in snapshot.catalog().written() {
            // This reads the commit log's copies, which history has long since left behind.
            state.logs.iter().for_each(|log| {
                drop(snapshot.read_file(log.extent(shard).file, 1, log.len - 1).unwrap())
            });
        }
        stage.check_snapshot(&snapshot);
        assert!(matches!(snapshot.feed(Cursor::after(12), &[]), Err(Error::TooOld { .. })));
        assert_eq!(audit::verify(&snapshot, |_| ()).unwrap().damage, []);
    }
}

#[test]
fn stuck_readers_cannot_fill_the_disk_and_get_an_error_when_they_wake() {
    const CAP: u64 = 256 << 10;
    let mut stage = Stage::new(3, Options { pin_cap: Some(CAP), ..tiny(150) });
    stage.churn();
    let mut seat = stage.seat();
    let snapshot = seat.observer.snapshot().unwrap();
    stage.check_snapshot(&snapshot);
    let (before, mut snapshots, mut locks) = (stage.disk().used(), Vec::new(), Vec::new());
    for round in 0..60 {
        // First ordinary readers, then one that never says which root it needs.
        match round {
            0..30 => snapshots.push(seat.observer.snapshot().unwrap()),
            _ => locks.push(lock_all(&stage, |name| matches!(name, Name::Manifest(_)))),
        }
        stage.churn();
        let used: u64 =
            stage.disk().names().iter().filter_map(|name| stage.disk().size(name.path())).sum();
        assert!(used < before + 3 * CAP, "{used} from {before}");
    }
    let error = snapshot.read(&everything()).unwrap_err();
    assert!(matches!(&error, Error::Unavailable(why) if why.contains("pin_cap")), "{error}");
    assert!(matches!(
        snapshot.items(Scan::all(0)).collect::<Vec<_>>()[..],
        [Err(Error::Unavailable(_))]
    ));
    assert_eq!(stage.read_all(&mut seat), fresh(stage.latest()));
    stage.audit();
}

#[test]
fn an_observer_between_reads_holds_no_file_of_any_shard() {
    let mut stage = Stage::new(4, tiny(150));
    stage.churn();
    stage.save(3);
    let open_before = stage.disk().open_files();
    let mut seat = stage.seat();
    stage.read_all(&mut seat);
    assert!(stage.disk().open_files() <= open_before + 1, "only its place in the commit log");
    let manifests = |stage: &Stage| {
        stage.disk().names().into_iter().filter(|name| matches!(name, Name::Manifest(_))).count()
    };
    stage.churn();
    stage.settle();
    assert_eq!(manifests(&stage), 1);
}

/// Takes a shared lock on all of each chosen file.
fn lock_all(stage: &Stage, chosen: fn(&Name) -> bool) -> Vec<Box<dyn File>> {
    let disk = stage.machine.process().read_only_env().disk;
    let names = stage.disk().names().into_iter().filter(chosen);
    let files: Vec<_> = names.map(|name| disk.open(&name.path(), Mode::Read).unwrap()).collect();
    for file in &files {
        // The second gets in where a live node has unlocked the watermark's start.
        for range in [0..i64::MAX as u64, 0..1] {
            file.try_lock(Lock::Shared, range).unwrap();
        }
    }
    files
}

#[test]
fn a_readers_locks_stall_neither_the_node_nor_its_restart() {
    let mut stage = Stage::new(5, tiny(150));
    let mut seat = stage.seat();
    let mut held = Vec::new();
    // Only its owner can open the writer's lock.
    let lock_everything = |stage: &Stage| lock_all(stage, |&name| name != Name::Lock);
    for _ in 0..3 {
        held.push(lock_everything(&stage));
        let head = stage.churn();
        assert_eq!(stage.read_all(&mut seat), fresh(head));
        stage.kill();
        held.push(lock_everything(&stage));
        assert!(
            stage.poll(&mut seat).stale.is_some(),
            "a reader's lock must not pass for a node's"
        );
        stage.recover();
        let head = stage.save(1);
        assert_eq!(stage.read_all(&mut seat), fresh(head));
    }
    stage.audit();
}

#[test]
fn items_page_through_a_shard_in_either_direction() {
    let stage = Stage::new(6, Options { memory: 64 << 20, ..tiny(150) });
    let key = |number: u32| format!("{number:05}");
    stage.commit((0..20_000).fold(Commit::new(), |commit, number| commit.put(1, key(number), "v")));
    let snapshot = stage.seat().observer.snapshot().unwrap();
    let keys = |scan| {
        let items: Vec<Item> = snapshot.items(scan).collect::<Result<_>>().unwrap();
        items.into_iter().map(|item| item.key).collect::<Vec<_>>()
    };
    assert!(keys(Scan::all(1)) == (0..20_000).map(key).collect::<Vec<_>>());
    assert!(
        keys(Scan::all(1).reverse().limit(9000))
            == (11_000..20_000).rev().map(key).collect::<Vec<_>>()
    );
    assert!(keys(Scan::all(0)).is_empty());
    assert!(snapshot.items(Scan::all(SHARDS)).next().unwrap().is_err());
}

#[test]
fn a_reader_that_locks_every_new_watermark_does_not_keep_the_store_from_opening() {
    let mut stage = Stage::new(1, tiny(150));
    let head = stage.save(1);
    stage.close().unwrap();
    let (disk, held) = (stage.machine.process().read_only_env().disk, Mutex::new(Vec::new()));
    stage.process.set_hook(move |_| {
        for name in [Name::Watermark, Name::Draft(Dir::Top)] {
            let Ok(file) = disk.open(&name.path(), Mode::Read) else { continue };
            file.try_lock(Lock::Shared, 0..i64::MAX as u64).unwrap();
            held.lock().push(file);
        }
        Fault::None
    });
    stage.open().unwrap();
    stage.process.clear_hook();
    stage.world.run_for(SECOND);
    assert_eq!(stage.seat().observer.poll().unwrap(), fresh(head));
}

#[test]
fn ages_reach_a_reader_that_is_always_ahead_of_the_checkpoint() {
    let mut stage = Stage::new(1, keeping_history(150));
    let observer = stage.seat().observer;
    observer.snapshot().unwrap();
    let old = stage.save(1).seq;
    for _ in 0..3 {
        stage.world.run_for(SECOND);
        stage.save(1);
        observer.snapshot().unwrap();
    }
    // The reader gets to a later root before it sees the manifest, as beside a busy node.
    let camera = stage.machine.disk();
    let generations =
        move || camera.names().into_iter().filter(|it| matches!(it, Name::Manifest(_))).max();
    let before = generations();
    while generations() == before {
        observer.snapshot().unwrap();
        stage.burst(1);
    }
    let ages = observer.snapshot().unwrap().catalog().overview.ages.clone();
    assert!(ages.seq_older_than(2 * SECOND) >= old);
}
