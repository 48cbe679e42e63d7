//! What a destination fetches, and what it will not take.

use std::time::Duration;

use shardroot_sim::{CallKind, Fault, Survival, World};
use shardroot_store::disk::Files;
use shardroot_store::format::{Dir, Name};
use shardroot_store::image::{self, BlobKind, Image, Piece, Request, Source, Staging, Steps};
use shardroot_store::{Commit, Error, Options, Store};

use crate::support::{History, Replica, SHARDS, assert_holds, observe};

/// Each commit puts one new key of 1,000 incompressible bytes.
fn growing(world: &World, commits: u64) -> History {
    let mut rng = world.rng();
    History::of(world, commits, |seq| {
        let value: Vec<u8> = std::iter::repeat_with(|| rng.u8(..)).take(1000).collect();
        Commit::new().put(seq as u32 % SHARDS, format!("{seq:05}"), value)
    })
}

#[test]
fn a_replica_in_any_state_catches_up_and_goes_on() {
    for seed in 0..225 {
        let world = World::new(seed);
        let (history, mut rng) = (History::random(&world, seed, 90), world.rng());
        let ahead = rng.u64(60..=70);
        let behind = ahead - (rng.u64(0..=ahead) >> rng.u32(0..5));
        let mut peer = Replica::new(&world, &history, 4096);
        let mut ours = Replica::new(&world, &history, [0, 4096][rng.usize(0..2)]);
        ours.leader_returned = if seed < 150 { 0 } else { ahead };
        // Little memory, so that both flush as they go, and at different times.
        for replica in [&mut peer, &mut ours] {
            replica.close();
            replica.options.memory = 1 << rng.u32(12..20);
            replica.open();
        }
        peer.wander(&world, &history, ahead);
        ours.wander(&world, &history, behind);
        ours.receive(&world, &history, behind + rng.u64(0..=20));
        if rng.bool() {
            ours.close()
        } else {
            ours.lose_power(Survival::Random)
        }

        let observer = observe(&ours.process);
        let pinned = observer.snapshot().unwrap();
        image::copy(&peer.source(), &ours.process.env(), &[]).unwrap();
        assert_holds(&pinned, history.at(pinned.head().seq));
        assert_holds(&observer.snapshot().unwrap(), history.at(ahead));
        ours.open();
        ours.assert_holds(history.at(ahead));
        assert_eq!((ours.log().bounds().last_index, ours.log().term(ahead)), (ahead, Some(1)));
        ours.wander(&world, &history, 90);
        ours.store().compact(None).unwrap();
        ours.assert_holds(history.at(90));
        assert_holds(&observer.snapshot().unwrap(), history.at(90));
        assert_holds(&pinned, history.at(pinned.head().seq));
    }
}

#[test]
fn only_what_is_newer_is_fetched_however_each_side_compacted() {
    let world = World::new(1);
    let history = growing(&world, 640);
    let (mut peer, mut ours) =
        (Replica::new(&world, &history, 0), Replica::new(&world, &history, 0));
    let mut catch_up = |peer: &Replica, seq| {
        peer.follow(&world, &history, seq);
        ours.close();
        let fetched = image::copy(&peer.source(), &ours.process.env(), &[]).unwrap();
        ours.open();
        ours.assert_holds(history.at(seq));
        fetched
    };
    assert!(catch_up(&peer, 600) > 600_000);
    let entry = 16 + 1 + (1 + 5) + (2 + 1000);
    assert_eq!(catch_up(&peer, 603), 3 * entry, "the tails of three logs");
    peer.store().compact(None).unwrap();
    assert_eq!(catch_up(&peer, 603), 0, "equal roots, different files");
    assert_eq!(catch_up(&peer, 610), 7 * entry, "a log on top of tables that we do not have");

    // Both have tables now, and the peer flushes what we lack into newer ones.
    ours.store().compact(None).unwrap();
    peer.close();
    peer.options.memory = 4096;
    peer.open();
    peer.follow(&world, &history, 640);
    world.run_for(std::time::Duration::from_secs(30));
    let source = peer.source();
    let tables = source.image().blobs().filter(|blob| blob.kind == BlobKind::Table).count();
    assert!(tables > SHARDS as usize, "{tables} tables");
    ours.close();
    let fetched = image::copy(&source, &ours.process.env(), &[]).unwrap();
    assert!((30_000..60_000).contains(&fetched), "{fetched}");
    ours.open();
    ours.assert_holds(history.at(640));
}

#[test]
fn pieces_come_in_any_order_and_a_second_try_keeps_whole_files() {
    let world = World::new(2);
    let history = growing(&world, 120);
    let (peer, mut ours) = (Replica::new(&world, &history, 0), Replica::on(world.machine(), 0));
    peer.follow(&world, &history, 60);
    peer.store().compact(None).unwrap();
    peer.follow(&world, &history, 120);
    let source = peer.source();
    let begin = |ours: &Replica| {
        let image = Image::decode(&source.image().encode()).unwrap();
        Staging::begin(&ours.process.env(), image, &[]).unwrap()
    };
    let put = |staging: &Staging, request: &Request| {
        let bytes = source.read(&Request::decode(&request.encode()).unwrap()).unwrap();
        staging.put(request, &bytes).unwrap();
    };

    let first = begin(&ours);
    let all = first.requests(3000);
    all[..all.len() / 2].iter().for_each(|request| put(&first, request));
    assert!(matches!(first.install(), Err(Error::Invalid(_))));
    let second = begin(&ours);
    let mut rest = [second.requests(3000), second.requests(1700)].concat();
    assert!(second.requests(3000).len() < all.len() * 2 / 3);
    world.rng().shuffle(&mut rest);
    rest.iter().for_each(|request| put(&second, request));
    second.install().unwrap();
    ours.open();
    ours.assert_holds(history.at(120));
    assert!(ours.machine.disk().names().iter().all(|name| name.dir() != Dir::Staging));
}

#[test]
fn wrong_bytes_are_named_and_asked_for_again() {
    let world = World::new(3);
    let history = growing(&world, 24);
    let (peer, mut ours) = (Replica::new(&world, &history, 0), Replica::on(world.machine(), 0));
    peer.follow(&world, &history, 12);
    peer.store().compact(None).unwrap();
    peer.follow(&world, &history, 24);
    let source = peer.source();
    let staging = Staging::begin(&ours.process.env(), source.image().clone(), &[]).unwrap();
    let pieces: Vec<Piece> = staging.lacking().collect();
    assert_eq!(pieces.len(), 2 * SHARDS as usize);
    for piece in pieces {
        let request = Request(vec![piece]);
        let good = source.read(&request).unwrap();
        let mut bad = good.clone();
        bad[world.rng().usize(..good.len())] ^= 4;
        let error = staging.put(&request, &bad).unwrap_err();
        assert!(matches!(error, Error::Damaged { shard, .. } if shard == Some(piece.shard)));
        assert_eq!(staging.lacking().next(), Some(piece));
        assert!(matches!(staging.put(&request, &good[1..]), Err(Error::Invalid(_))));
        let beyond = Request(vec![Piece { offset: 1, ..piece }]);
        assert!(matches!(source.read(&beyond), Err(Error::Invalid(_))));
        assert!(matches!(staging.put(&beyond, &good), Err(Error::Invalid(_))));
        staging.put(&request, &good).unwrap();
    }
    staging.install().unwrap();
    ours.open();
    ours.assert_holds(history.at(24));

    let mut encoded = source.image().encode();
    encoded[40] ^= 1;
    assert!(Image::decode(&encoded).is_err());
}

#[test]
fn damage_to_any_file_is_repaired() {
    let world = World::new(4);
    let history = growing(&world, 60);
    let [peer, mut ours] = [(); 2].map(|()| Replica::new(&world, &history, 4096));
    for replica in [&peer, &ours] {
        replica.follow(&world, &history, 30);
        replica.store().compact(None).unwrap();
        replica.follow(&world, &history, 60);
    }
    ours.close();
    let (source, disk) = (peer.source(), ours.machine.disk());
    for name in disk.names().into_iter().filter(|name| name.dir() != Dir::Top) {
        for missing in [false, true] {
            let mut ours = Replica::on(world.machine_with(disk.copy()), 0);
            match missing {
                true => ours.machine.disk().remove(name.path()),
                false => ours.machine.disk().flip_bit(name.path(), 20, 1),
            }
            let fetched =
                image::copy(&source, &ours.process.env(), name.shard().as_slice()).unwrap();
            if matches!(name, Name::Table { .. } | Name::Log { .. }) {
                assert!((10_000..12_000).contains(&fetched), "one shard, not {fetched} bytes");
            }
            ours.open();
            ours.assert_holds(history.at(60));
        }
    }
}

#[test]
fn an_open_store_and_another_store_are_left_alone() {
    let world = World::new(5);
    let history = growing(&world, 10);
    let [peer, mut ours] = [(); 2].map(|()| Replica::new(&world, &history, 0));
    peer.follow(&world, &history, 5);
    ours.follow(&world, &history, 10);
    let copy = |from: &Replica, to: &Replica| image::copy(&from.source(), &to.process.env(), &[]);
    assert!(matches!(copy(&peer, &ours), Err(Error::Locked(_))));
    ours.close();
    let other = growing(&world, 20);
    let stranger = Replica::new(&world, &other, 0);
    stranger.follow(&world, &other, 20);
    assert!(matches!(copy(&stranger, &ours), Err(Error::Invalid(_))));
    ours.open();
    ours.assert_holds(history.at(10));
}

#[test]
fn a_lone_store_with_a_later_root_is_left_alone() {
    let world = World::new(5);
    let [theirs, ours] = [(); 2].map(|()| world.machine().process());
    let store = Store::open_in(theirs.env(), Options::creating()).unwrap();
    let [earlier, later] = ["a", "b"].map(|key| {
        store.commit(Commit::new().put(0, key, "v")).unwrap();
        Source::new(observe(&theirs).snapshot().unwrap())
    });
    image::copy(&later, &ours.env(), &[]).unwrap();
    assert!(matches!(image::copy(&earlier, &ours.env(), &[]), Err(Error::Unavailable(_))));
    assert_eq!(observe(&ours).poll().unwrap().head.seq, 2);
}

/// Its source may have lost the word that later roots were returned.
#[test]
fn a_replica_takes_an_earlier_root_and_goes_on_and_its_observer_does_not_go_back() {
    for seed in 0..40 {
        let world = World::new(seed);
        let history = History::random(&world, seed, 60);
        let [peer, mut ours] = [(); 2].map(|()| Replica::new(&world, &history, 4096));
        peer.wander(&world, &history, 10 + seed);
        ours.wander(&world, &history, 50);
        ours.close();
        let observer = observe(&ours.process);
        let shown = observer.poll().unwrap().head;
        image::copy(&peer.source(), &ours.process.env(), &[]).unwrap();
        ours.open();
        ours.assert_holds(history.at(10 + seed));
        assert_eq!(observer.poll().unwrap().head, shown);
        ours.wander(&world, &history, 60);
        ours.assert_holds(history.at(60));
    }
}

#[test]
fn a_new_epoch_is_a_clean_lone_store_that_keeps_its_receipts() {
    let world = World::new(6);
    let history = growing(&world, 10);
    let (peer, ours) = (Replica::new(&world, &history, 0), Replica::on(world.machine(), 0));
    peer.follow(&world, &history, 10);
    image::copy(&peer.source(), &ours.process.env(), &[]).unwrap();
    image::start_epoch(&ours.process.env()).unwrap();

    let snapshot = observe(&ours.process).snapshot().unwrap();
    assert_holds(&snapshot, history.at(10));
    assert_eq!(snapshot.status().stale, None);
    let (old, new) = (peer.store().info(), snapshot.info());
    assert!(old.id == new.id && old.epoch != new.epoch);
    let store = Store::open_in(ours.process.env(), Options::default()).unwrap();
    let put = || Commit::new().put(0, "k", "v");
    assert_eq!(store.commit(history.commits[6].clone()).unwrap().root, history.at(7).head().root);
    assert_eq!(store.commit(put().id("writer", 7)).unwrap_err().kind(), "invalid");
    assert_eq!(store.commit(put().id("writer", 11)).unwrap().seq, 11);
}

#[test]
fn a_list_of_progress_that_cannot_be_read_costs_only_bytes() {
    let world = World::new(1);
    let history = growing(&world, 12);
    let (peer, mut ours) = (Replica::new(&world, &history, 0), Replica::new(&world, &history, 0));
    peer.wander(&world, &history, 12);
    ours.close();
    let files = Files::new(ours.process.env().disk, 1);
    files.write_whole(Name::Progress, b"entries").unwrap();
    ours.process.set_hook(|call| match call.kind {
        CallKind::Read if *call.path == *Name::Progress.path() => Fault::Fail,
        _ => Fault::None,
    });
    image::copy(&peer.source(), &ours.process.env(), &[]).unwrap();
    ours.open();
    ours.assert_holds(history.at(12));
}

/// Simulated machines all have one boot, as clones of one running machine do.
#[test]
fn the_uptime_of_a_clone_does_not_age_the_commits_that_it_fetches() {
    let (world, head_start) = (World::new(1), Duration::from_hours(10));
    let mut ours = Replica::on(world.machine(), 4096);
    world.run_for(head_start);
    let history = growing(&world, 3);
    let mut peer = Replica::on(world.machine(), 4096);
    peer.machine.jump_wall_clock(-(head_start.as_micros() as i64));
    peer.seed(&history);
    peer.follow(&world, &history, 3);
    peer.store().checkpoint().unwrap();

    let source = peer.source();
    let staging = Staging::begin(&ours.process.env(), source.image().clone(), &[]).unwrap();
    let mut steps = Steps::new(staging, 1 << 20, false).unwrap();
    while let Some(requests) = steps.next_step().unwrap() {
        for request in requests {
            steps.staging().put(&request, &source.read(&request).unwrap()).unwrap();
        }
    }
    steps.install().unwrap();
    assert_eq!(ours.open().seq_older_than(Duration::from_secs(60)), 0);
}
