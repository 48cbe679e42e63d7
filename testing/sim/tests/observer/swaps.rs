//! The directory is swapped under an observer that outlives it.

use std::sync::Arc;

use parking_lot::Mutex;
use shardroot_sim::{Call, CallKind, Fault, Process, SimDisk, Survival};
use shardroot_store::format::{Dir, Name};
use shardroot_store::observer::{Cursor, Stale};
use shardroot_store::{Commit, Error, Head, Options, Store};

use crate::stage::{SECOND, Seat, Stage, everything, fresh, keeping_history, stale, tiny};

/// Puts `disk` in the directory's place, and runs a node there that takes a course of its own.
fn take_over(stage: &mut Stage, disk: SimDisk, commits: u64) -> (Store, Process) {
    take_over_with(stage, disk, commits, |_| false)
}

/// That node's calls find no room where `is_full` says so.
fn take_over_with(
    stage: &mut Stage,
    disk: SimDisk,
    commits: u64,
    is_full: impl Fn(&Call) -> bool + Send + Sync + 'static,
) -> (Store, Process) {
    stage.kill();
    stage.machine.swap_disk(disk);
    let process = stage.machine.process();
    process.set_hook(move |call| if is_full(call) { Fault::Full } else { Fault::None });
    let store = Store::open_in(process.env(), stage.options.clone()).unwrap();
    for _ in 0..commits {
        store.commit(Commit::new().put(0, "other", "course")).unwrap();
    }
    (store, process)
}

#[test]
fn an_older_copy_leaves_the_root_as_it_was_and_stale() {
    for options in [tiny(150), keeping_history(150)] {
        let mut stage = Stage::new(1, options);
        stage.save(5);
        stage.close().unwrap();
        let older = stage.disk().copy();
        stage.open().unwrap();
        let (head, mut seat) = (stage.save(5), stage.seat());
        let mut feed = seat.observer.feed(Cursor::after(head.seq), &[]).unwrap();
        stage.close().unwrap();
        assert_eq!(stage.read_all(&mut seat), fresh(head));

        let original = stage.disk();
        stage.machine.swap_disk(older.copy());
        assert_eq!(stage.poll(&mut seat), stale(head, Stale::Replaced));
        let (store, process) = take_over(&mut stage, older, 0);
        // Past the shown `seq`, and on until history has let go of it.
        for _ in 0..60 {
            store.commit(Commit::new().put(0, "other", "course")).unwrap();
            stage.world.run_for(SECOND);
            assert_eq!(stage.poll(&mut seat), stale(head, Stale::Replaced));
        }
        store.close().unwrap();
        process.kill();
        assert_eq!(stage.poll(&mut seat), stale(head, Stale::Replaced));
        let error = seat.observer.get(0, b"other").unwrap_err();
        assert!(error.to_string().contains("replaced"), "{error}");
        assert!(matches!(feed.next(1 << 20), Err(Error::Unavailable(_))));

        stage.machine.swap_disk(original);
        stage.recover();
        let head = stage.save(1);
        assert_eq!(stage.read_all(&mut seat), fresh(head));
        assert_eq!(feed.next(1 << 20).unwrap()[0].seq, head.seq);
        stage.audit();
    }
}

/// The copy has the same manifest, and by the next poll its node is at the same `seq` or past it.
#[test]
fn a_copy_that_went_its_own_way_between_two_polls_is_noticed() {
    for commits in 0..6 {
        let mut stage = Stage::new(2, keeping_history(150));
        stage.save(2);
        let older = stage.disk().copy();
        let (head, mut seat) = (stage.save(3), stage.seat());
        let _node = take_over(&mut stage, older, commits);
        assert_eq!(stage.poll(&mut seat), stale(head, Stale::Replaced), "after {commits} commits");
    }
}

#[test]
fn an_older_copy_with_the_same_manifest_and_no_node_is_not_taken_for_damage() {
    let mut stage = Stage::new(2, keeping_history(150));
    stage.save(2);
    let older = stage.disk().copy();
    let (head, mut seat) = (stage.save(3), stage.seat());
    stage.kill();
    assert_eq!(stage.poll(&mut seat), stale(head, Stale::NoNode));
    stage.machine.swap_disk(older);
    assert_eq!(stage.poll(&mut seat), stale(head, Stale::Replaced));
    assert!(matches!(seat.observer.read(&everything()), Err(Error::Unavailable(_))));
}

#[test]
fn a_swap_in_the_middle_of_a_read_never_mixes_two_copies() {
    for swap_at in 0.. {
        let mut stage = Stage::new(3, keeping_history(150));
        stage.churn();
        let older = stage.disk().copy();
        let (_, mut seat) = (stage.save(2), stage.seat());
        stage.save(2);
        stage.audit();
        let stage = Arc::new(Mutex::new(stage));
        let (weak, at) = (Arc::downgrade(&stage), seat.process.calls() + swap_at);
        let node = Arc::new(Mutex::new(None));
        let started = node.clone();
        seat.process.set_hook(move |call| {
            if call.number == at {
                *started.lock() =
                    Some(take_over(&mut weak.upgrade().unwrap().lock(), older.copy(), 4));
            }
            Fault::None
        });
        let found = seat.observer.read(&everything());
        seat.process.clear_hook();
        let stage = stage.lock();
        match found {
            Ok(found) => {
                stage.judge(&mut seat.last, found.status);
                let model = stage.ledger().model().clone();
                assert_eq!(found.status.head, model.head());
                assert!(everything().iter().map(|read| model.answer(read)).eq(found.value));
            }
            Err(error) => {
                assert!(error.to_string().contains("replaced"), "call {swap_at}: {error}")
            }
        }
        if node.lock().take().is_none() {
            break;
        }
    }
}

/// Runs `act` with a directory swap before each of its calls in turn. The original's node goes on,
/// and its last `seq` is one that the copy has for a commit that it never returned.
fn sweep_swaps<T>(prepare: impl Fn(&Stage, &Process) -> T, act: impl Fn(&Stage, T, Head)) {
    for swap_at in 0.. {
        let mut stage = Stage::new(5, keeping_history(150));
        stage.save(3);
        let mut fork = stage.fork();
        fork.open().unwrap();
        fork.store().commit(Commit::new().put(0, "other", "course")).unwrap();
        let copy = fork.disk().copy();

        let process = stage.machine.process();
        let prepared = prepare(&stage, &process);
        let head = stage.save(1);
        let (machine, at) = (stage.machine.clone(), process.calls() + swap_at);
        process.set_hook(move |call| {
            if call.number == at {
                machine.swap_disk(copy.copy());
            }
            Fault::None
        });
        act(&stage, prepared, head);
        if process.calls() <= at {
            break;
        }
    }
}

#[test]
fn one_directorys_word_never_vouches_for_anothers_records() {
    let poll = |stage: &Stage, process, _| _ = stage.poll(&mut Seat::open(process));
    sweep_swaps(|_, process| process.clone(), poll);
}

#[test]
fn a_feed_never_gives_a_commit_of_a_copy_that_was_swapped_in() {
    let feed = |_: &Stage, process: &Process| {
        Seat::open(process.clone()).observer.feed(Cursor::after(3), &[]).unwrap()
    };
    sweep_swaps(feed, |_, mut feed, head| match feed.next(usize::MAX) {
        Ok(changes) if changes.is_empty() => assert!(feed.status().stale.is_some()),
        Ok(changes) => assert!(changes[0].ops.len() > 1 && feed.status().head == head),
        Err(error) => assert!(error.to_string().contains("replaced"), "{error}"),
    });
}

#[test]
fn an_observer_outlives_its_directory_being_removed_file_by_file_and_put_back() {
    let mut stage = Stage::new(6, tiny(150));
    let (head, mut seat) = (stage.save(3), stage.seat());
    stage.close().unwrap();
    let (disk, whole) = (stage.disk(), stage.disk().copy());
    let mut reasons = Vec::new();
    for name in disk.names() {
        disk.remove(name.path());
        let status = seat.observer.poll().unwrap();
        assert_eq!(status.head, head);
        reasons.extend(status.stale);
        if status.stale == Some(Stale::Unreadable) {
            assert!(matches!(seat.observer.get(0, b"k"), Err(Error::Damaged { .. })));
        }
    }
    assert!(reasons.contains(&Stale::Unreadable) && reasons.ends_with(&[Stale::Replaced]));
    stage.machine.swap_disk(whole);
    assert_eq!(stage.read_all(&mut seat), fresh(head));
}

#[test]
fn an_empty_directory_or_another_store_is_never_taken_for_this_one() {
    let mut stage = Stage::new(4, Options { history: Some(0), ..tiny(0) });
    let mut seat = stage.seat();
    let head = stage.poll(&mut seat).head;
    stage.machine.swap_disk(SimDisk::new(5));
    assert_eq!(stage.poll(&mut seat), stale(head, Stale::Replaced));
    let _node = take_over(&mut stage, SimDisk::new(6), 3);
    assert_eq!(stage.poll(&mut seat), stale(head, Stale::Replaced));
}

#[test]
fn a_copy_is_noticed_though_its_history_has_passed_the_shown_root() {
    let mut stage = Stage::new(2, tiny(150));
    stage.save(2);
    let older = stage.disk().copy();
    let (head, mut seat) = (stage.save(3), stage.seat());
    let (store, _node) = take_over(&mut stage, older, 60);
    store.purge(None).unwrap();
    assert_eq!(stage.poll(&mut seat), stale(head, Stale::Replaced));
}

#[test]
fn a_copy_is_noticed_though_its_first_run_made_no_checkpoint() {
    for was_closed in [false, true] {
        let mut stage = Stage::new(2, Options { checkpoint_bytes: 64 << 20, ..tiny(150) });
        stage.save(2);
        let mut older = stage.disk().copy();
        if was_closed {
            stage.close().unwrap();
            older = stage.disk().copy();
            stage.open().unwrap();
        }
        let (head, mut seat) = (stage.save(3), stage.seat());
        take_over(&mut stage, older, 5).1.kill();
        let disk = stage.disk();
        let (store, _node) = take_over(&mut stage, disk, 60);
        store.purge(None).unwrap();
        stage.world.run_for(SECOND);
        assert_eq!(stage.poll(&mut seat), stale(head, Stale::Replaced), "closed: {was_closed}");
    }
}

#[test]
fn a_copy_is_noticed_though_its_first_run_checkpointed_only_before_its_commits() {
    let mut stage = Stage::new(2, Options { checkpoint_bytes: 64 << 20, ..tiny(150) });
    stage.save(2);
    stage.close().unwrap();
    let older = stage.disk().copy();
    stage.open().unwrap();
    let (head, mut seat) = (stage.save(3), stage.seat());
    let (store, node) = take_over(&mut stage, older, 0);
    store.purge(None).unwrap();
    (0..5).for_each(|_| _ = store.commit(Commit::new().put(0, "other", "course")).unwrap());
    node.kill();
    let disk = stage.disk();
    let (store, _node) = take_over(&mut stage, disk, 60);
    store.purge(None).unwrap();
    stage.world.run_for(SECOND);
    assert_eq!(stage.poll(&mut seat), stale(head, Stale::Replaced));
}

#[test]
fn a_crash_before_the_first_checkpoint_is_not_taken_for_a_swap() {
    for joins_at in 0..3 {
        let mut stage = Stage::new(2, Options { checkpoint_bytes: 64 << 20, ..tiny(150) });
        stage.save(2);
        stage.close().unwrap();
        stage.open().unwrap();
        let early = (joins_at == 0).then(|| stage.seat());
        stage.save(3);
        if joins_at == 2 {
            stage.kill();
        }
        let mut seat = early.unwrap_or_else(|| stage.seat());
        stage.poll(&mut seat);
        let disk = stage.disk();
        let (store, _node) = take_over(&mut stage, disk, 60);
        store.purge(None).unwrap();
        stage.world.run_for(SECOND);
        let status = seat.observer.poll().unwrap();
        assert_eq!(status, fresh(store.head()), "joined at step {joins_at}");
    }
}

/// Swaps in an older copy, or else restarts. That node has no room for side files, and comes to an `end`.
fn poll_after_a_cramped_run(swaps: bool, end: &str) {
    let mut stage = Stage::new(2, Options { checkpoint_bytes: 64 << 20, ..tiny(150) });
    stage.save(2);
    let older = stage.disk().copy();
    let (head, seat) = (stage.save(3), stage.seat());
    let disk = if swaps { older } else { stage.disk() };
    let has_inodes = end != "has no inode, and loses power";
    let is_full = move |call: &Call| {
        let is_aside = call.name().is_some_and(|name| {
            name.dir() == Dir::Top && ![Name::Lock, Name::Watermark].contains(&name)
        });
        is_aside
            && (call.kind == CallKind::Rename || (call.kind == CallKind::Create && !has_inodes))
    };
    let (mut store, node) = take_over_with(&mut stage, disk, 5, is_full);
    if end != "runs on" {
        if end == "closes" {
            store.close().unwrap();
        }
        node.kill();
        let disk = stage.disk();
        disk.power_loss(Survival::Nothing);
        store = take_over(&mut stage, disk, 5).0;
    }
    store.purge(None).unwrap();
    stage.world.run_for(SECOND);
    let expected = if swaps { stale(head, Stale::Replaced) } else { fresh(store.head()) };
    assert_eq!(seat.observer.poll().unwrap(), expected, "it {end}");
}

#[test]
fn a_copy_is_told_from_a_restart_though_its_first_run_had_no_room() {
    for end in ["runs on", "closes", "loses power before a checkpoint"] {
        [true, false].into_iter().for_each(|swaps| poll_after_a_cramped_run(swaps, end));
    }
}

#[test]
fn a_copy_is_noticed_though_its_first_run_could_make_no_file_and_crashed() {
    poll_after_a_cramped_run(true, "has no inode, and loses power");
}
