//! What a move does to the history at its two ends, and what its check finds.

use std::time::Duration;

use shardroot_groups::fleet::{Ask, Call, Reply};
use shardroot_groups::records::Stage;
use shardroot_groups::{Fault, Host, Positions, Seat};
use shardroot_store::format::Name;
use shardroot_store::{Commit, Scan, Seq};

use crate::partition::{FILLER, Partition};
use crate::storm::{Storm, Weather};

/// Stores with 512 KiB of history each, and the first tenant's partition and seat.
fn scene() -> (Storm, usize, Seat) {
    let mut storm = Storm::new(1, Weather { restores: false, loses_catalogue: false });
    storm.partitions = (0..3).map(|it| Partition::new(&storm.world, it, 16, 512 << 10)).collect();
    storm.found();
    let (site, seat) = storm.routes[0][0].clone();
    (storm, site.partition as usize, seat)
}

/// Writes 3 MB.
fn fill(storm: &mut Storm, at: usize, seat: &Seat) {
    for key in 0..300 {
        let commit = Commit::new().put(0, key.to_string(), vec![1; 10_000]);
        let saved = storm.tenants[0].send(&storm.partitions[at].store, seat, commit.clone());
        storm.tenants[0].apply(&commit, saved.unwrap().seq, storm.world.now());
    }
}

fn can_read(partition: &mut Partition, seat: &Seat, after: Seq) -> bool {
    let ask = Ask::Changes { after, copy: seat.copy, positions: Positions::all() };
    partition.answer(Call { origin: None, ask }, None).is_ok()
}

#[test]
fn a_move_pushes_nothing_out_of_its_targets_history() {
    let (mut storm, from, seat) = scene();
    fill(&mut storm, from, &seat);
    let (to, position) = ((from + 1) % 3, storm.tenants[0].position.into());
    let cursor = storm.partitions[to].store.head().seq;
    storm.finish(async move |pool| {
        pool.start(&position, to as u32, Default::default()).await.unwrap();
        pool.carry_on(to as u32).await.unwrap();
    });
    storm.partitions[to].crash();
    storm.world.run_for(Duration::from_secs(30));
    assert!(can_read(&mut storm.partitions[to], &seat, cursor));

    let moved = storm.routes[0].last().unwrap().1.clone();
    fill(&mut storm, to, &moved);
    storm.world.run_for(Duration::from_secs(30));
    assert!(!can_read(&mut storm.partitions[to], &seat, cursor), "callers' bytes still count");
}

#[test]
fn a_mover_that_goes_on_where_it_was_keeps_its_feed() {
    let (storm, at, seat) = scene();
    let before = storm.partitions[at].store.head().seq;
    let commit = Commit::new().put(0, "key", "value");
    let saved = storm.tenants[0].send(&storm.partitions[at].store, &seat, commit).unwrap();
    let (source, host) = (&storm.partitions[at], Host::default());
    let opens_a_feed = |after| {
        let ask = Ask::Changes { after, copy: seat.copy, positions: Positions::all() };
        let (reply, calls) = source.process.trace(|| host.answer(&source.store, ask));
        assert!(matches!(reply, Ok(Reply::Changes { reached, .. }) if reached == saved.seq));
        calls.iter().any(|call| matches!(call.name(), Some(Name::Manifest { .. })))
    };
    assert_eq!([before, saved.seq, before].map(opens_a_feed), [true, false, true]);
}

#[test]
fn a_purge_waits_ten_seconds_for_a_mover() {
    let (mut storm, at, seat) = scene();
    let cursor = storm.partitions[at].store.head().seq;
    assert!(can_read(&mut storm.partitions[at], &seat, cursor));
    fill(&mut storm, at, &seat);
    let source = &mut storm.partitions[at];
    assert!(!source.store.purge(None).unwrap().held_by.is_empty());
    assert!(can_read(source, &seat, cursor));
    storm.world.run_for(Duration::from_secs(10));
    assert!(source.store.purge(None).unwrap().held_by.is_empty());
    assert!(!can_read(source, &seat, cursor));
}

/// The megabytes that a mover may fall behind, on a disk of 200 with so many `free`.
fn lag_allowed(free: u64) -> u64 {
    let (mut storm, at, seat) = scene();
    let (mut rng, store) = (fastrand::Rng::with_seed(1), storm.partitions[at].store.clone());
    let mut noise = || Vec::from_iter((0..125_000).flat_map(|_| rng.u64(..).to_le_bytes()));
    let disk = storm.partitions[at].process.machine().disk();
    disk.set_capacity(200_000_000);
    while disk.used() < (200 - free) * 1_000_000 {
        store.commit(Commit::new().append(1, FILLER, noise())).unwrap();
    }
    let (after, source) = (store.head().seq, &mut storm.partitions[at]);
    for lag in 0..50 {
        let ask = Ask::Changes { after, copy: seat.copy, positions: Positions::all() };
        if let Err(fault) = source.answer(Call { origin: None, ask }, None) {
            assert!(matches!(&fault, Fault::Refused(why) if why.contains("behind")), "{fault}");
            return lag;
        }
        for value in noise().chunks(10_000) {
            let commit = Commit::new().put(0, "key", value.to_vec());
            storm.tenants[0].send(&store, &seat, commit).unwrap();
        }
        storm.world.run_for(Duration::from_secs(1));
    }
    panic!("history is kept without bound");
}

#[test]
fn a_mover_holds_a_tenth_of_its_sources_disk_and_little_of_a_low_one() {
    let lags = [200, 24].map(lag_allowed);
    assert!(matches!(lags, [9..=22, 3..=9]), "{lags:?}");
}

#[test]
fn a_copy_with_one_wrong_version_is_not_taken() {
    let (mut storm, from, seat) = scene();
    fill(&mut storm, from, &seat);
    let (to, position) = ((from as u32 + 1) % 3, storm.tenants[0].position.into());
    storm.command(async move |pool| {
        pool.start(&position, to, Default::default()).await.unwrap();
        pool.carry_on(to).await.ok();
    });
    storm.catch(|_, call| matches!(call.ask, Ask::Digest { .. }));
    let (store, survey) =
        (storm.partitions[to as usize].store.clone(), &storm.surveys()[to as usize]);
    let (part, booked) = survey.incoming().unwrap();
    for shard in part.value.copy.all_shards() {
        if let Some(item) = store.scan(Scan::all(shard)).unwrap().entries.pop() {
            store.commit(Commit::new().put(shard, item.key, item.value)).unwrap();
        }
    }
    let id = booked.id;
    storm.seen.expects_a_wrong_copy = true;
    storm.command(async move |pool| {
        pool.carry_on(to).await.unwrap();
        let stage = pool.stage(to, id).await.unwrap().unwrap().value;
        assert_eq!(stage, Stage::Cancelled("the copy differs from its source".into()));
        pool.hints().await.ok();
    });
    storm.catch(|partition, _| partition == shardroot_groups::CATALOGUE);
}
