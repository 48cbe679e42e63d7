//! A fault at each disk call of a catch-up, and an observer's look between any two.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use shardroot_sim::{Fault, SimDisk, Survival, World};
use shardroot_store::format::{Dir, Name};
use shardroot_store::image::{self, Source};
use shardroot_store::observer::Cursor;
use shardroot_store::{Commit, Error, Scan, Seq, audit};

use crate::support::{History, Replica, assert_holds, observe};

const BEHIND: Seq = 20;
/// Durable at the destination, and not known to be committed.
const RECEIVED: Seq = 24;
const AHEAD: Seq = 40;

/// A peer, and the disk of a closed replica that is behind it. Each has tables and logs.
fn scene(world: &World, history: &History) -> (Replica, SimDisk) {
    let [peer, mut ours] = [(); 2].map(|()| Replica::new(world, history, 4096));
    ours.follow(world, history, 10);
    ours.store().compact(Some(0)).unwrap();
    ours.follow(world, history, BEHIND);
    ours.receive(world, history, RECEIVED);
    ours.close();
    peer.follow(world, history, 30);
    (0..3).for_each(|shard| drop(peer.store().compact(Some(shard)).unwrap()));
    peer.follow(world, history, AHEAD);
    (peer, ours.machine.disk())
}

/// Runs a copy with `fault` at its `nth` call that changes the disk. False if it has fewer.
fn copy_with_fault(source: &Source, ours: &Replica, nth: usize, fault: Fault) -> bool {
    let calls = AtomicUsize::new(0);
    ours.process.set_hook(move |call| {
        match call.kind.changes_disk() && calls.fetch_add(1, Ordering::SeqCst) == nth {
            true => fault,
            false => Fault::None,
        }
    });
    let copied = image::copy(source, &ours.process.env(), &[]);
    ours.process.clear_hook();
    copied.is_err()
}

#[test]
fn a_fault_at_any_step_leaves_the_old_store_or_the_new() {
    let world = World::new(1);
    let history = History::random(&world, 1, 50);
    let (peer, disk) = scene(&world, &history);
    let source = peer.source();
    let faults = [Fault::Kill, Fault::Fail, Fault::FailAfter, Fault::Full];
    let losses = [None, Some(Survival::Nothing), Some(Survival::Random)];
    let mut outcomes = [0; 2];
    for (fault, loss) in faults.into_iter().flat_map(|fault| losses.map(|loss| (fault, loss))) {
        for nth in 0.. {
            let mut ours = Replica::on(world.machine_with(disk.copy()), 4096);
            if !copy_with_fault(&source, &ours, nth, fault) {
                assert!(nth > 30 || fault == Fault::Full, "{fault:?} was ignored at call {nth}");
                break;
            }
            ours.process.kill();
            ours.process = ours.machine.process();
            loss.into_iter().for_each(|survival| ours.lose_power(survival));
            let seen = observe(&ours.process).snapshot().unwrap();
            assert_holds(&seen, history.at(seen.head().seq));

            ours.open();
            let last = ours.log().bounds().last_index;
            assert!(last == AHEAD || (last, seen.head().seq) == (RECEIVED, BEHIND), "{last}");
            outcomes[usize::from(last == AHEAD)] += 1;
            if last == RECEIVED {
                ours.follow(&world, &history, RECEIVED);
                ours.assert_holds(history.at(RECEIVED));
                ours.close();
                image::copy(&source, &ours.process.env(), &[]).unwrap();
                ours.open();
            }
            // What was only in the page cache must not undo later commits.
            ours.follow(&world, &history, 50);
            ours.lose_power(Survival::Nothing);
            ours.open();
            ours.follow(&world, &history, 50);
            ours.assert_holds(history.at(50));
        }
    }
    assert!(outcomes.iter().all(|&count| count > 50), "{outcomes:?}");
}

#[test]
fn an_empty_directory_has_no_store_until_it_has_the_whole_one() {
    let world = World::new(2);
    let history = History::random(&world, 2, AHEAD);
    let (peer, _) = scene(&world, &history);
    let source = peer.source();
    for nth in 0.. {
        let mut ours = Replica::on(world.machine(), 0);
        if !copy_with_fault(&source, &ours, nth, Fault::Kill) {
            return assert!(nth > 30);
        }
        ours.lose_power(Survival::Random);
        match shardroot_store::Store::open_replica(ours.process.env(), ours.options.clone(), |_| ())
        {
            Ok((store, _)) => store.close().unwrap(),
            Err(Error::NoStore(_)) => drop(image::copy(&source, &ours.process.env(), &[]).unwrap()),
            Err(error) => panic!("call {nth}: {error}"),
        }
        ours.open();
        ours.assert_holds(history.at(AHEAD));
    }
}

#[test]
fn observers_see_the_old_root_and_then_the_new() {
    let world = World::new(3);
    let history = Arc::new(History::random(&world, 3, AHEAD));
    let (peer, disk) = scene(&world, &history);
    let mut ours = Replica::on(world.machine_with(disk), 0);
    let reader = ours.machine.process();
    let standing = observe(&reader);
    let pinned = standing.snapshot().unwrap();
    let (sender, seen) = std::sync::mpsc::channel();
    let models = history.clone();
    ours.process.set_hook(move |_| {
        assert_holds(&pinned, models.at(BEHIND));
        for snapshot in [standing.snapshot().unwrap(), observe(&reader).snapshot().unwrap()] {
            assert_holds(&snapshot, models.at(snapshot.head().seq));
            sender.send(snapshot.head().seq).unwrap();
        }
        Fault::None
    });
    image::copy(&peer.source(), &ours.process.env(), &[]).unwrap();
    ours.open();
    ours.process.clear_hook();
    let mut seen: Vec<Seq> = seen.try_iter().collect();
    seen.dedup();
    assert_eq!(seen, [BEHIND, AHEAD]);
}

#[test]
fn no_step_of_an_install_lets_a_feed_read_records_that_were_never_saved() {
    let world = World::new(3);
    let history = History::random(&world, 3, 50);
    let (peer, disk) = scene(&world, &history);
    let source = peer.source();
    let mut installed = 0;
    for nth in 0.. {
        let ours = Replica::on(world.machine_with(disk.copy()), 4096);
        if !copy_with_fault(&source, &ours, nth, Fault::Kill) {
            return assert!(installed > 3, "{installed}");
        }
        let observer = observe(&ours.machine.process());
        if observer.poll().unwrap().head.seq == AHEAD {
            installed += 1;
            let read = observer.feed(Cursor::after(BEHIND), &[]).and_then(|mut feed| feed.next(0));
            assert!(matches!(read, Err(Error::TooOld { oldest: AHEAD })), "call {nth}: {read:?}");
            let report = audit::verify(&observer.snapshot().unwrap(), |_| ()).unwrap();
            assert_eq!(report.damage, [], "call {nth}");
        }
    }
}

/// A repair may take a peer's image that is older than the directory, and so has shorter logs.
fn ahead_of_its_peer(world: &World) -> (History, Replica, Replica) {
    let history = History::of(world, 30, |seq| Commit::new().put(0, format!("k{seq}"), "v"));
    let [peer, mut ours] = [(); 2].map(|()| Replica::new(world, &history, 0));
    peer.follow(world, &history, 10);
    ours.follow(world, &history, 20);
    ours.close();
    (history, peer, ours)
}

#[test]
fn readers_name_no_damage_while_the_install_of_an_older_image_is_unfinished() {
    let world = World::new(1);
    let (_, peer, ours) = ahead_of_its_peer(&world);
    let mut feed = observe(&ours.process).feed(Cursor::after(14), &[]).unwrap();
    feed.next_batch().unwrap();
    ours.process.set_hook(|call| {
        let is_manifest = call.name() == Some(Name::Draft(Dir::Manifests));
        if is_manifest && call.kind.changes_disk() { Fault::Fail } else { Fault::None }
    });
    image::copy(&peer.source(), &ours.process.env(), &[0]).unwrap_err();
    ours.process.clear_hook();

    let found = observe(&ours.process).scan(Scan::all(0)).map(drop);
    assert!(matches!(found, Err(Error::Unavailable(_))), "{found:?}");
    let fed = feed.next_batch().map(drop);
    assert!(matches!(fed, Err(Error::TooOld { .. })), "{fed:?}");
}

#[test]
fn a_snapshot_names_no_damage_once_an_older_image_has_replaced_its_logs() {
    let world = World::new(1);
    let (history, peer, mut ours) = ahead_of_its_peer(&world);
    let pinned = observe(&ours.process).snapshot().unwrap();
    let assert_is_gone = || {
        for found in [pinned.scan(Scan::all(0)).map(drop), audit::verify(&pinned, drop).map(drop)] {
            assert!(matches!(found, Err(Error::Unavailable(_))), "{found:?}");
        }
    };
    image::copy(&peer.source(), &ours.process.env(), &[0]).unwrap();
    assert_is_gone();

    // The flush ends the short log, and the newest manifest then passes the snapshot's root.
    ours.open().compact(Some(0)).unwrap();
    ours.follow(&world, &history, 30);
    ours.close();
    assert_is_gone();
    assert_holds(&observe(&ours.process).snapshot().unwrap(), history.at(30));
}
