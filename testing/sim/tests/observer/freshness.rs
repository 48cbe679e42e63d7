//! Which root an observer shows, and when it calls that fresh.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_sim::{CARRY_LIMITS, Call, CallKind, Fault, Model, Survival, World};
use shardroot_store::format::Name;
use shardroot_store::observer::{Observer, ObserverOptions, Snapshot, Stale};
use shardroot_store::{Commit, Error, Head, Scan, Store};

use crate::stage::{SECOND, SHARDS, Stage, fresh, stale, tiny};

fn is_record_sync(call: &Call) -> bool {
    call.kind == CallKind::Sync && matches!(call.name(), Some(Name::Segment { .. }))
}

/// Kills the node just after a record is synced, so that it is durable and was never returned.
fn crash_before_returning(stage: &mut Stage) {
    let disk = stage.disk();
    stage.process.set_hook(move |call| {
        if !is_record_sync(call) {
            return Fault::None;
        }
        disk.sync_everything();
        Fault::Kill
    });
    stage.send(Commit::new().put(0, "unreturned", "x"));
    stage.drain();
    assert!(!stage.is_up());
    stage.kill();
}

#[test]
fn a_directory_with_no_store_is_an_error() {
    let world = World::new(1);
    let env = world.machine().process().read_only_env();
    assert!(matches!(Observer::open_in(env, ObserverOptions::default()), Err(Error::NoStore(_))));
}

#[test]
fn a_shard_is_empty_until_its_first_write() {
    let stage = Stage::new(1, tiny(150));
    let mut seat = stage.seat();
    assert_eq!(stage.read_all(&mut seat), fresh(Model::new(SHARDS).head()));
    let head = stage.commit(Commit::new().put(3, "first", "write"));
    assert_eq!(stage.read_all(&mut seat), fresh(head));
    assert_eq!(seat.observer.get(3, b"first").unwrap().value.unwrap().value, "write");
    assert_eq!(seat.observer.scan(Scan::all(4)).unwrap().value.entries, []);
    assert!(matches!(seat.observer.get(SHARDS, b"k"), Err(Error::Invalid(_))));
    stage.audit();
}

#[test]
fn an_idle_node_keeps_its_observers_fresh_and_writes_nothing() {
    let mut stage = Stage::new(2, tiny(150));
    let head = stage.save(20);
    stage.settle();
    let mut seat = stage.seat();
    let ((), calls) = stage.process.trace(|| {
        for _ in 0..1000 {
            stage.world.run_for(Duration::from_millis(61));
            assert_eq!(stage.poll(&mut seat), fresh(head));
        }
    });
    assert!(!calls.iter().any(|call| call.kind.changes_disk()));
}

#[test]
fn a_paused_node_makes_its_observers_stale_within_a_second() {
    let mut stage = Stage::new(3, tiny(150));
    let (head, mut seat) = (stage.save(3), stage.seat());
    stage.process.pause();
    stage.world.run_for(SECOND);
    assert_eq!(stage.read_all(&mut seat), stale(head, Stale::Silent));
    stage.process.resume();
    stage.world.run_for(SECOND / 4);
    assert_eq!(stage.poll(&mut seat), fresh(head));
}

/// The observer looks at the moment when the record is whole in the page cache, and again and
/// again while the node deals with the sync's outcome.
#[test]
fn a_record_stays_hidden_while_it_is_unsynced_and_for_good_if_its_sync_fails() {
    for (carry_limit, fault) in CARRY_LIMITS
        .into_iter()
        .flat_map(|limit| [Fault::None, Fault::Fail, Fault::FailAfter].map(|fault| (limit, fault)))
    {
        let mut stage = Stage::new(4, tiny(carry_limit));
        let (before, mut seat) = (stage.save(3), stage.seat());
        let (syncs, seen) = (AtomicUsize::new(0), Arc::new(Mutex::new(Vec::new())));
        let (observer, sightings) = (seat.observer.clone(), seen.clone());
        stage.process.set_hook(move |call| {
            let is_first = is_record_sync(call) && syncs.fetch_add(1, Ordering::Relaxed) == 0;
            if is_first || (fault != Fault::None && syncs.load(Ordering::Relaxed) > 0) {
                sightings.lock().push(observer.get(0, b"doubtful").unwrap());
            }
            if is_first { fault } else { Fault::None }
        });
        stage.send(Commit::new().put(0, "doubtful", "x"));
        stage.drain();
        stage.process.clear_hook();
        assert!(!seen.lock().is_empty());
        assert!(seen.lock().iter().all(|seen| seen.value.is_none() && seen.status.head == before));

        // The next record takes the failed one's place.
        stage.world.run_for(2 * SECOND);
        stage.reconnect();
        let after = stage.save(1);
        assert_eq!(stage.read_all(&mut seat), fresh(after));
        assert_eq!(
            seat.observer.get(0, b"doubtful").unwrap().value.is_some(),
            fault == Fault::None
        );
        stage.audit();
    }
}

#[test]
fn a_cleanly_closed_store_is_fresh_and_a_crashed_one_is_not() {
    let mut stage = Stage::new(5, tiny(150));
    let (head, mut seat) = (stage.save(5), stage.seat());
    stage.close().unwrap();
    stage.world.run_for(60 * SECOND);
    assert_eq!(stage.read_all(&mut seat), fresh(head));
    assert_eq!(stage.read_all(&mut stage.seat()), fresh(head));

    // A whole run of the node falls between two polls.
    stage.open().unwrap();
    let proven = stage.save(2);
    stage.save(1);
    stage.kill();
    assert_eq!(stage.read_all(&mut seat), stale(proven, Stale::NoNode));
    stage.recover();
}

#[test]
fn a_closed_replica_is_stale_because_its_peers_may_go_on() {
    let world = World::new(9);
    let process = world.machine().process();
    let (store, _log) = Store::open_replica(process.env(), tiny(150), |_| ()).unwrap();
    let observer = Observer::open_in(process.read_only_env(), ObserverOptions::default()).unwrap();
    world.run_for(SECOND);
    assert_eq!(observer.poll().unwrap(), stale(store.head(), Stale::Unreturned));
    store.close().unwrap();
    assert_eq!(observer.poll().unwrap(), stale(store.head(), Stale::NoNode));
}

#[test]
fn a_root_that_survived_a_crash_unreturned_stays_hidden_until_a_commit_returns_it() {
    for carry_limit in CARRY_LIMITS {
        let mut stage = Stage::new(6, tiny(carry_limit));
        let (returned, mut seat) = (stage.save(4), stage.seat());
        crash_before_returning(&mut stage);
        assert_eq!(stage.read_all(&mut seat), stale(returned, Stale::NoNode));
        let env = stage.machine.process().read_only_env();
        let durable = Snapshot::durable(env.clone(), ObserverOptions::default()).unwrap();

        stage.recover();
        assert_eq!(stage.store().head(), durable.head());
        assert_eq!(durable.head().seq, returned.seq + 1);
        stage.check_snapshot(&durable);
        assert!(matches!(
            Snapshot::durable(env, ObserverOptions::default()),
            Err(Error::Locked(_))
        ));
        stage.world.run_for(30 * SECOND);
        assert_eq!(stage.read_all(&mut seat), stale(returned, Stale::Unreturned));

        // A close that leaves it unreturned is not clean.
        stage.close().unwrap();
        assert_eq!(stage.read_all(&mut stage.seat()), stale(returned, Stale::NoNode));
        stage.open().unwrap();
        let head = stage.commit(Commit::new());
        assert_eq!(stage.read_all(&mut seat), fresh(durable.head()));
        assert_eq!(head, durable.head());
        stage.audit();
    }
}

/// The log cannot prove that its last record was returned, but this observer saw that it was.
#[test]
fn an_observer_keeps_a_root_that_a_crash_left_without_proof() {
    let mut stage = Stage::new(7, tiny(150));
    let (head, mut seat) = (stage.save(4), stage.seat());
    stage.kill();
    assert_eq!(stage.poll(&mut stage.seat()).head.seq, head.seq - 1);
    assert_eq!(stage.read_all(&mut seat), stale(head, Stale::NoNode));
    stage.recover();
    assert_eq!(stage.read_all(&mut seat), stale(head, Stale::Unreturned));
    let head = stage.save(1);
    assert_eq!(stage.read_all(&mut seat), fresh(head));
    stage.audit();
}

/// Shard logs lose their unsynced tails, and only the commit log's copies have those bytes.
#[test]
fn a_directory_that_lost_power_reads_right_before_any_repair() {
    for (seed, survival) in (0..20).zip([Survival::Nothing, Survival::Random].into_iter().cycle()) {
        let mut stage = Stage::new(seed, tiny(CARRY_LIMITS[seed as usize % 3]));
        let head: Head = stage.save(5 + seed as usize);
        stage.power_loss(survival);
        let status = stage.read_all(&mut stage.seat());
        assert_eq!(status.stale, Some(Stale::NoNode));
        assert!(status.head.seq >= head.seq - 1);
        stage.recover();
    }
}

#[test]
fn freshness_is_judged_when_the_answer_is_given() {
    let stage = Arc::new(Mutex::new(Stage::new(8, tiny(150))));
    let head = stage.lock().save(5);
    let mut seat = stage.lock().seat();
    let slow_reads = |is_busy: bool| {
        let stage = Arc::downgrade(&stage);
        move |call: &Call| {
            if call.kind == CallKind::Read && call.name().is_some_and(|name| name.shard().is_some())
            {
                let stage = stage.upgrade().unwrap();
                let mut stage = stage.lock();
                if is_busy {
                    stage.commit(Commit::new().put(0, "k", "busy"));
                }
                stage.world.run_for(2 * SECOND);
                stage.reconnect();
            }
            Fault::None
        }
    };
    seat.process.set_hook(slow_reads(false));
    assert_eq!(seat.observer.get(0, b"k").unwrap().status, fresh(head));

    stage.lock().commit(Commit::new().put(0, "k", "v"));
    seat.process.set_hook(slow_reads(true));
    let status = seat.observer.get(0, b"k").unwrap().status;
    stage.lock().judge(&mut seat.last, status);
    assert_eq!(status.stale, Some(Stale::Behind));
}
