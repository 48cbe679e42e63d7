//! Each command cut off at each of its requests, and other commands run between any two.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use object_store::memory::InMemory;
use shardroot_backup::{Place, Scope, State, Target, Work, backup, check, list, prune, restore};
use shardroot_store::Commit;
use shardroot_store::observer::Observer;

use crate::faulty::{hooked, plain, with_reset};
use crate::support::{Subject, assert_holds, keep, noise};

/// A store at seq 20, with backups at 5, 10 and 15. Compaction has left packs that only the older
/// ones need.
fn scene(seed: u64) -> (Subject, Arc<InMemory>) {
    let (mut subject, objects) = (Subject::new(seed, 4), Arc::default());
    for round in 0..4 {
        subject.work(3);
        subject.store.compact(None).unwrap();
        subject.work(2);
        if round < 3 {
            subject.backup(&plain(&objects));
        }
    }
    (subject, objects)
}

/// Every backup that a listing calls complete is whole, and the newest is at `seq`.
#[track_caller]
fn assert_sound(subject: &Subject, place: &Place, seq: u64) {
    let listed = list(place).unwrap();
    assert!(!listed.iter().any(|it| matches!(it.state, State::Damaged(_))), "{listed:?}");
    assert_eq!(check(place, &Work::default()).unwrap().damage, []);
    assert_eq!(subject.try_restore(place, None).unwrap(), seq);
}

/// Calls `run` with a copy of `objects`, a place there whose `nth` request first runs `meddle`, and
/// does so for each `nth` that `run` reaches.
fn at_each_request(
    objects: &InMemory,
    meddle: impl Fn(&Place) + Clone + Send + Sync + 'static,
    run: impl Fn(&Place, &Place),
) {
    for nth in 0.. {
        let (copy, reached) = (Arc::new(objects.fork()), Arc::new(AtomicBool::new(false)));
        let (other, meddle, flag) = (plain(&copy), meddle.clone(), reached.clone());
        let place = hooked(&copy, move |number| {
            if number == nth {
                flag.store(true, Ordering::SeqCst);
                meddle(&other);
            }
            true
        });
        run(&place, &plain(&copy));
        if !reached.load(Ordering::SeqCst) {
            return assert!(nth > 5);
        }
    }
}

#[test]
fn an_interrupted_backup_never_looks_complete() {
    let (subject, objects) = scene(1);
    let mut incomplete = 0;
    for nth in 0.. {
        let copy = Arc::new(objects.fork());
        if subject.try_backup(&hooked(&copy, move |it| it < nth), Scope::default()).is_ok() {
            break;
        }
        let place = plain(&copy);
        let last = list(&place).unwrap().pop().unwrap();
        incomplete += u32::from(matches!(last.state, State::Incomplete { .. }));
        assert!(last.number == 3 || matches!(last.state, State::Incomplete { .. }));
        assert_sound(&subject, &place, 15);
        assert_eq!(subject.backup(&place).number, 4);
        assert_sound(&subject, &place, 20);
    }
    assert!(incomplete >= 3);
}

#[test]
fn a_backup_and_a_restore_resume_without_copying_again() {
    let (mut subject, objects) = (Subject::new(2, 6), Arc::default());
    (0..6).for_each(|shard| {
        subject.commit(Commit::new().put(shard, "k", noise(shard.into(), 3 << 20)))
    });
    subject.store.compact(None).unwrap();
    let (scope, one_job) = (
        Scope { skip_history: true, full: false, take_over: false },
        Work { jobs: 1, ..Work::default() },
    );
    backup(subject.snapshot(), &hooked(&objects, |it| it < 7), scope, &one_job).unwrap_err();
    let copied = subject.try_backup(&plain(&objects), scope).unwrap().bytes_copied;
    assert!((6 << 20..7 << 20).contains(&copied), "two of six tables, not {copied} bytes");

    let dir = subject.path("copy");
    restore(&hooked(&objects, |it| it < 9), Target::default(), &dir, &one_job).unwrap_err();
    restore(&hooked(&objects, |it| it < 7), Target::default(), &dir, &one_job).unwrap();
    assert_holds(&dir, &subject.model);
}

#[test]
fn an_interrupted_restore_is_no_store_and_can_be_run_again_for_any_root() {
    let (subject, objects) = scene(3);
    for nth in 0.. {
        let (dir, work) = (tempfile::tempdir().unwrap(), Work::default());
        let at = |seq| Target { seq: Some(seq), backup: None };
        if restore(&hooked(&objects, move |it| it < nth), at(13), dir.path(), &work).is_ok() {
            return assert!(nth > 5);
        }
        assert!(Observer::open(dir.path()).is_err());
        let seq = [3, 13, 15][nth % 3];
        restore(&plain(&objects), at(seq), dir.path(), &work).unwrap();
        assert_holds(dir.path(), &subject.roots[&seq]);
    }
}

#[test]
fn a_restore_that_was_killed_as_it_moved_the_store_up_can_be_run_again() {
    let (subject, objects) = scene(4);
    let (place, dir) = (plain(&objects), subject.path("copy"));
    let parts = ["manifests", "watermark", "reserve", "tables", "logs", "commits"];
    restore(&place, Target::default(), &dir, &Work::default()).unwrap();
    for unmoved in 1..=parts.len() {
        std::fs::create_dir(dir.join("restoring")).unwrap();
        for part in &parts[..unmoved] {
            std::fs::rename(dir.join(part), dir.join("restoring").join(part)).unwrap();
        }
        assert!(Observer::open(&dir).is_err());
        assert!(shardroot_store::Store::open(&dir, shardroot_store::Options::creating()).is_err());
        restore(&place, Target::default(), &dir, &Work::default()).unwrap();
        assert_holds(&dir, &subject.roots[&15]);
    }
}

#[test]
fn an_interrupted_prune_leaves_only_whole_backups() {
    let (subject, objects) = scene(5);
    let freed = prune(&plain(&objects), keep(1), true).unwrap().bytes_freed;
    for nth in 0.. {
        let copy = Arc::new(objects.fork());
        if let Ok(pruned) = prune(&hooked(&copy, move |it| it < nth), keep(1), false) {
            return assert!(nth > 6 && pruned.bytes_freed == freed);
        }
        assert_sound(&subject, &plain(&copy), 15);
        prune(&plain(&copy), keep(1), false).unwrap();
        assert_eq!(prune(&plain(&copy), keep(1), true).unwrap().bytes_freed, 0);
    }
}

#[test]
fn a_prune_at_any_point_of_a_backup_or_check_does_no_harm() {
    let (subject, objects) = scene(6);
    let meddle = |place: &Place| drop(prune(place, keep(1), false).unwrap());
    at_each_request(&objects, meddle, |place, after| {
        subject.backup(place);
        assert_sound(&subject, after, 20);
    });
    at_each_request(&objects, meddle, |place, _| {
        assert_eq!(check(place, &Work::default()).unwrap().damage, []);
    });
}

#[test]
fn a_backup_at_any_point_of_a_prune_is_not_harmed() {
    let (subject, objects) = scene(7);
    let snapshot = subject.snapshot();
    let meddle = move |place: &Place| {
        backup(snapshot.clone(), place, Scope::default(), &Work::default()).unwrap();
    };
    at_each_request(&objects, meddle, |place, after| {
        prune(place, keep(1), false).unwrap();
        subject.backup(after);
        assert_sound(&subject, after, 20);
    });
}

#[test]
fn a_backup_that_others_and_a_prune_overtake_does_not_publish() {
    let (mut subject, objects) = scene(8);
    let slow = subject.snapshot();
    let later = [(); 2].map(|()| {
        subject.work(2);
        subject.store.compact(None).unwrap();
        subject.snapshot()
    });
    // Whether its record was there when the others began, if they did.
    let came_first = Arc::new(parking_lot::Mutex::new(None));
    let seen = came_first.clone();
    let meddle = move |place: &Place| {
        *seen.lock() = Some(Target::default().find(place).unwrap().unwrap().head.seq == 20);
        let full = Scope { full: true, skip_history: false, take_over: false };
        later.iter().for_each(|it| _ = backup(it.clone(), place, full, &Work::default()).unwrap());
        prune(place, keep(1), false).unwrap();
    };
    at_each_request(&objects, meddle, |place, after| {
        let published = backup(slow.clone(), place, Scope::default(), &Work::default()).is_ok();
        let came_first = came_first.lock().take();
        assert_eq!(published, came_first != Some(false));
        assert_sound(&subject, after, if came_first.is_none() { 20 } else { 24 });
    });
}

#[test]
fn a_prune_at_any_point_of_another_is_not_taken_for_damage() {
    let (subject, objects) = scene(9);
    let meddle = |place: &Place| drop(prune(place, keep(1), false).unwrap());
    at_each_request(&objects, meddle, |place, after| {
        prune(place, keep(2), false).unwrap();
        assert_sound(&subject, after, 15);
    });
}

#[test]
fn a_request_whose_connection_is_reset_is_made_again() {
    let (subject, objects) = scene(10);
    std::thread::scope(|scope| {
        // They are more than a backup and a prune make, and each waits before its second try.
        for nth in 0..30 {
            let (place, snapshot) =
                (with_reset(&Arc::new(objects.fork()), nth), subject.snapshot());
            scope.spawn(move || {
                backup(snapshot, &place, Scope::default(), &Work::default()).unwrap();
                assert_eq!(prune(&place, keep(1), false).unwrap().kept, [4]);
            });
        }
    });
}
