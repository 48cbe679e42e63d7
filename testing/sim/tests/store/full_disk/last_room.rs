//! The last of a disk's room is enough to dig the store out, whatever is asked of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use shardroot_sim::{CallKind, Fault, Rig, SimDisk, Survival};
use shardroot_store::disk::Mode;
use shardroot_store::format::Name;
use shardroot_store::{Cause, Commit, CommitError, LogEntry, Op, Options, Outcome, ShardId, Store};

const DISK: u64 = 32 << 20;
const SECOND: Duration = Duration::from_secs(1);

fn opened(shards: u32, disk: u64) -> Rig {
    let options = Options { shards: Some(shards), descriptors: Some(4096), ..Options::creating() };
    let mut rig = Rig::new(1, options);
    rig.disk().set_capacity(disk);
    rig.open().unwrap();
    rig
}

fn put(rig: &Rig, at: u32, bytes: usize) -> Outcome {
    let mut value = vec![0; bytes];
    rig.world.rng().fill(&mut value);
    rig.store().commit(Commit::new().put(at % rig.store().shards(), format!("k{at}"), value))
}

fn empty(store: &Store, shards: impl Iterator<Item = ShardId>) -> Outcome {
    let all = |shard| Op::DeleteRange { shard, start: "".into(), end: None, before_seq: None };
    store.commit(Commit { ops: shards.map(all).collect(), ..Commit::new() })
}

fn is_refused(outcome: &Outcome) -> bool {
    matches!(outcome, Err(CommitError::Refused(Cause::DiskFull, _)))
}

/// Puts until that is refused, also after a rest.
fn fill(rig: &Rig, bytes: usize) {
    let mut keys = 0..;
    while put(rig, keys.next().unwrap(), bytes).is_ok() {
        keys.by_ref().find(|&at| put(rig, at, bytes).is_err());
        rig.settle();
    }
}

/// Another program takes all that is free.
fn take_the_rest(disk: &SimDisk) {
    let held = disk.size("filler").unwrap_or(0);
    disk.write("filler", &vec![1; (held + DISK - disk.used()) as usize]);
}

/// The same on a disk of any size, with no bytes written.
fn allocate_the_rest(rig: &Rig, disk: u64) {
    let filler = rig.machine.process().env().disk.open("filler".as_ref(), Mode::Create).unwrap();
    filler.allocate(disk - rig.disk().used()).unwrap();
}

/// Only puts come, one a second, until a few in a row are saved.
fn puts_resume(rig: &Rig) -> bool {
    (0..90).any(|_| {
        rig.world.run_for(SECOND);
        (0..20).all(|at| put(rig, at, 10_000).is_ok())
    })
}

#[test]
fn deletes_of_many_shards_stop_short_of_the_room_that_frees_their_space() {
    const SHARDS: u32 = 600;
    let rig = opened(SHARDS, DISK);
    (0..SHARDS).for_each(|at| _ = put(&rig, at, 30_000).unwrap());
    rig.store().purge(None).unwrap();
    rig.settle();
    take_the_rest(&rig.disk());
    // A block for each of these is nearly all of the reserve.
    let outcome = empty(rig.store(), 0..500);
    assert!(is_refused(&outcome), "{outcome:?}");
    for shard in 0..SHARDS {
        let is_saved = |_| {
            let outcome = empty(rig.store(), shard..shard + 1);
            outcome.inspect_err(|_| rig.world.run_for(SECOND)).is_ok()
        };
        assert!((0..10).any(is_saved), "shard {shard} cannot be emptied");
    }
    assert!(puts_resume(&rig));
    assert_eq!(rig.store().storage_stats().failures, 0);
}

#[test]
fn small_deletes_in_many_shards_leave_room_for_those_that_free_space() {
    // The first disk is too small for a reserve with a block for each shard.
    for (shards, disk, bytes) in [(600, DISK, 30_000), (4096, 2 << 30, 100)] {
        let rig = opened(shards, disk);
        (0..shards).for_each(|at| _ = put(&rig, at, bytes).unwrap());
        rig.store().purge(None).unwrap();
        rig.settle();
        allocate_the_rest(&rig, disk);
        let is_saved = |commit: &dyn Fn() -> Outcome| {
            (0..10).any(|_| commit().inspect_err(|_| rig.world.run_for(SECOND)).is_ok())
        };
        for shard in 0..shards {
            let delete = || rig.store().commit(Commit::new().delete(shard, "absent"));
            assert!(is_saved(&delete), "shard {shard} of {shards} takes no delete");
        }
        assert!(is_saved(&|| empty(rig.store(), 0..8)));
    }
}

#[test]
fn retention_does_not_fill_a_disk_that_has_less_than_a_block_for_each_shard() {
    let rig = opened(2000, DISK);
    (0..2000).for_each(|at| _ = put(&rig, at, 7000).unwrap());
    rig.store().purge(None).unwrap();
    rig.settle();
    let disk = rig.disk();
    disk.write("filler", &vec![1; (DISK - disk.used() - DISK / 16) as usize]);
    let most = Arc::new(AtomicU64::new(0));
    let seen = most.clone();
    rig.process.set_hook(move |_| {
        seen.fetch_max(disk.used(), Relaxed);
        Fault::None
    });
    rig.store().commit(Commit::new().set_retention("k", 60 * SECOND)).unwrap();
    rig.world.run_for(200 * SECOND);
    assert!(puts_resume(&rig));
    assert!(most.load(Relaxed) < DISK);
}

#[test]
fn puts_resume_when_the_delete_that_emptied_a_full_store_was_never_returned() {
    let mut rig = opened(8, DISK);
    fill(&rig, 20_000);
    empty(rig.store(), 0..8).unwrap();
    rig.power_loss(Survival::Nothing);
    rig.open().unwrap();
    assert!(puts_resume(&rig));
}

#[test]
fn a_program_that_keeps_writing_does_not_get_the_reserve_before_a_delete_does() {
    let rig = opened(8, DISK);
    (0..200).for_each(|at| _ = put(&rig, at, 20_000).unwrap());
    rig.store().purge(None).unwrap();
    rig.settle();
    for _ in 0..30 {
        take_the_rest(&rig.disk());
        assert!(is_refused(&put(&rig, 0, 10)));
        rig.world.run_for(SECOND / 10);
    }
    take_the_rest(&rig.disk());
    empty(rig.store(), 0..8).unwrap();
}

/// The other program writes ten times a second, for three seconds.
fn keep_full(rig: &Rig) {
    for _ in 0..30 {
        rig.world.run_for(SECOND / 10);
        rig.disk().set_free(0);
    }
}

#[test]
fn nor_when_the_disk_fills_before_a_flush_a_checkpoint_or_a_restart() {
    for restarts in [false, true] {
        let mut rig = opened(8, DISK);
        (0..200).for_each(|at| _ = put(&rig, at, 20_000).unwrap());
        rig.disk().set_free(0);
        (0..20).for_each(|_| keep_full(&rig));
        if restarts {
            rig.kill();
            rig.open().unwrap();
            keep_full(&rig);
        }
        empty(rig.store(), 0..8).unwrap();
        assert!(puts_resume(&rig));
    }
}

#[test]
fn nor_does_one_delete_hand_it_the_room_of_the_next() {
    let rig = opened(8, 16 * DISK);
    (0..200).for_each(|at| _ = put(&rig, at, 20_000).unwrap());
    rig.store().purge(None).unwrap();
    rig.settle();
    for shard in 0..8 {
        keep_full(&rig);
        empty(rig.store(), shard..shard + 1).unwrap();
    }
}

#[test]
fn puts_that_reach_a_quota_leave_the_reserve_to_deletes() {
    const QUOTA: u64 = 80 << 20;
    let rig = opened(8, 16 << 30);
    let disk = rig.disk();
    rig.process.set_hook(move |call| {
        let grows = matches!(call.kind, CallKind::Write | CallKind::Allocate);
        if grows && disk.used() + (call.range.end - call.range.start) > QUOTA {
            Fault::Full
        } else {
            Fault::None
        }
    });
    (0..).find(|&at| put(&rig, at, 100_000).is_err());
    assert!(rig.disk().used() < QUOTA - (8 << 20), "the puts took the reserve");
    empty(rig.store(), 0..8).unwrap();
    assert!(puts_resume(&rig));
    assert!(rig.disk().size(Name::Reserve.path()).is_some());
}

#[test]
fn a_checkpoint_that_fails_leaves_no_pages() {
    let rig = opened(8, DISK);
    rig.process.set_hook(|call| match (call.kind, call.name()) {
        (CallKind::Sync, Some(Name::Pages(_))) => Fault::Full,
        _ => Fault::None,
    });
    put(&rig, 0, 10).unwrap();
    rig.world.run_for(60 * SECOND);
    assert!(!rig.disk().names().iter().any(|name| matches!(name, Name::Pages(_))));
}

#[test]
fn deletes_of_a_few_keys_in_each_shard_get_their_own_room_back() {
    let rig = opened(4, DISK);
    let mut rng = rig.world.rng();
    let mut keys = Vec::new();
    while rig.disk().used() < DISK / 4 * 3 {
        let mut commit = Commit::new();
        for shard in (0..4).cycle().take(100) {
            keys.push((shard, Vec::from_iter(std::iter::repeat_with(|| rng.u8(..)).take(1000))));
            commit = commit.put(shard, keys[keys.len() - 1].1.clone(), "");
        }
        rig.store().commit(commit).unwrap();
    }
    rig.store().purge(None).unwrap();
    rig.settle();
    take_the_rest(&rig.disk());
    for (shard, key) in keys.into_iter().take(1500) {
        let is_saved = |_| {
            let outcome = rig.store().commit(Commit::new().delete(shard, key.clone()));
            outcome.inspect_err(|_| rig.world.run_for(SECOND)).is_ok()
        };
        assert!((0..60).any(is_saved), "deletes are refused for good");
    }
}

#[test]
fn a_leader_refuses_what_too_few_followers_have_room_for() {
    let replica = |capacity| {
        let rig = Rig::new(1, Options { shards: Some(4), ..Options::creating() });
        rig.disk().set_capacity(capacity);
        let opened = Store::open_replica(rig.process.env(), rig.options.clone(), drop);
        (opened.unwrap(), rig)
    };
    let [((store, log), rig), ((_full, full), filled), ((_small, small), _rig)] =
        [16 << 30, DISK, DISK].map(replica);
    take_the_rest(&filled.disk());
    assert!(full.headroom().takes_deletes() && !full.headroom().takes_puts());
    log.lead(1);
    let is_taken = |commit| {
        let last = log.bounds().last_index;
        store.forward(commit, drop);
        rig.world.run_for(SECOND / 20);
        log.commit(u64::MAX);
        log.confirm(u64::MAX);
        store.delivery().returned(store.head().seq);
        log.bounds().last_index > last
    };
    let put = || Commit::new().put(0, "key", vec![0; 1 << 20]);
    log.heed_room(vec![full.headroom(), full.headroom()], 1);
    assert!(!is_taken(put()) && is_taken(Commit::new().delete(0, "key")));
    log.heed_room(vec![full.headroom(), small.headroom()], 1);
    let taken = (0..100).take_while(|_| is_taken(put())).count() as u64;
    assert!((DISK / 4..DISK / 2).contains(&(taken << 20)), "{taken} puts were taken");
}

#[test]
fn a_follower_that_gets_no_entries_finds_out_that_its_quota_was_raised() {
    let rig = Rig::new(1, Options { shards: Some(4), ..Options::creating() });
    let open = || Store::open_replica(rig.process.env(), rig.options.clone(), drop).unwrap();
    open().0.close().unwrap();
    rig.disk().remove(Name::Reserve.path());
    let (_store, log) = open();
    rig.process
        .set_hook(|call| if call.kind == CallKind::Allocate { Fault::Full } else { Fault::None });
    log.append(vec![LogEntry { index: 1, term: 1, ..LogEntry::default() }]);
    rig.world.run_for(60 * SECOND);
    assert!(!log.headroom().takes_puts());
    rig.process.clear_hook();
    rig.world.run_for(3 * SECOND);
    assert!(log.headroom().takes_puts());
}

#[test]
fn a_store_that_opens_on_a_full_disk_with_a_smaller_reserve_takes_deletes_at_once() {
    let mut rig = opened(4096, 2 << 30);
    let all = (0..4096).fold(Commit::new(), |all, shard| all.put(shard, "key", ""));
    rig.store().commit(all).unwrap();
    rig.close().unwrap();
    rig.disk().truncate(Name::Reserve.path(), 16 << 20);
    allocate_the_rest(&rig, 2 << 30);
    rig.open().unwrap();
    empty(rig.store(), 0..8).unwrap();
}

#[test]
fn a_large_expiry_frees_its_room_soon_however_many_small_ones_came_before_it() {
    const MINUTE: Duration = Duration::from_secs(60);
    let rig = opened(8, 4 * DISK);
    for at in 0..40 {
        put(&rig, 1_000_000 + at, 1).unwrap();
        rig.world.run_for(MINUTE);
    }
    fill(&rig, 100_000);
    rig.store().commit(Commit::new().set_retention("k", 45 * MINUTE)).unwrap();
    // Each small expiry has a put taken for it, which frees nothing.
    while rig.store().get(0, b"k0").unwrap().is_some() {
        _ = put(&rig, 2_000_000, 5000);
        rig.world.run_for(SECOND);
    }
    assert!(puts_resume(&rig));
}
