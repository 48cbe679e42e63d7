//! The store's own work never fills the disk, and a full store digs itself out.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use shardroot_sim::{CallKind, Fault, Rig, Survival};
use shardroot_store::format::Name;
use shardroot_store::{Cause, Commit, CommitError, Op, Options, Seq, appended_key};

use crate::Context;

/// On a smaller disk, tables are so small that rounding them up to blocks takes a tenth of it.
const DISK: u64 = 24 << 20;
const VALUE: u64 = 2000;
const KEYS_PER_COMMIT: u64 = 8;

/// A store with default settings on a small disk, and the version that each key should have.
struct Tight {
    rig: Rig,
    shards: u64,
    versions: Vec<Option<Seq>>,
    /// The most that was ever in use.
    peak_bytes: Arc<AtomicU64>,
}

fn key(number: u64) -> String {
    format!("k{number:07}")
}

impl Tight {
    fn new(shards: u32, memory: u64, carry_limit: u64, inodes: u64) -> Self {
        // The rig needs three shards, and the keys go to as many as were asked for.
        let options =
            Options { shards: Some(shards.max(3)), memory, carry_limit, ..Options::creating() };
        let mut rig = Rig::new(1, Options { descriptors: Some(1024), ..options });
        rig.disk().set_capacity(DISK);
        rig.disk().set_inodes(inodes);
        rig.open().unwrap();
        let peak_bytes = Arc::new(AtomicU64::new(0));
        let (disk, peak) = (rig.disk(), peak_bytes.clone());
        rig.process.set_hook(move |_| {
            peak.fetch_max(disk.used(), Ordering::Relaxed);
            Fault::None
        });
        Self { rig, shards: shards.into(), versions: Vec::new(), peak_bytes }
    }

    /// A value that does not compress.
    fn value(&self) -> Vec<u8> {
        let mut value = vec![0; VALUE as usize];
        self.rig.world.rng().fill(&mut value);
        value
    }

    fn shard(&self, number: u64) -> u32 {
        (number % self.shards) as u32
    }

    fn put(&mut self, numbers: &[u64]) -> Result<(), CommitError> {
        let put = |commit: Commit, &at: &u64| commit.put(self.shard(at), key(at), self.value());
        let seq = self.rig.store().commit(numbers.iter().fold(Commit::new(), put))?.seq;
        for &number in numbers {
            self.versions.resize(self.versions.len().max(number as usize + 1), None);
            self.versions[number as usize] = Some(seq);
        }
        Ok(())
    }

    fn add_keys(&mut self) -> Result<(), CommitError> {
        let first = self.versions.len() as u64;
        self.put(&Vec::from_iter(first..first + KEYS_PER_COMMIT))
    }

    fn live_bytes(&self) -> u64 {
        self.versions.iter().flatten().count() as u64 * VALUE
    }

    fn fill_to(&mut self, bytes: u64) {
        while self.live_bytes() < bytes {
            self.add_keys().unwrap();
        }
    }

    /// Adds keys until that is refused, also after a rest.
    fn fill(&mut self) {
        while self.add_keys().is_ok() {
            while self.add_keys().is_ok() {}
            self.rig.settle();
        }
        assert!(matches!(self.add_keys(), Err(CommitError::Refused(Cause::DiskFull, _))));
    }

    /// Deletes one key in `every`, from all shards alike.
    fn delete(&mut self, every: u64) {
        let mut rng = self.rig.world.rng();
        let numbers = (0..self.versions.len() as u64).filter(|_| rng.u64(..every) == 0);
        for numbers in Vec::from_iter(numbers).chunks(32) {
            let delete = |commit: Commit, &at: &u64| commit.delete(self.shard(at), key(at));
            self.rig.store().commit(numbers.iter().fold(Commit::new(), delete)).unwrap();
            numbers.iter().for_each(|&number| self.versions[number as usize] = None);
        }
    }

    /// Overwrites random keys with `bytes` in all, as fast as the store takes them.
    fn overwrite(&mut self, bytes: u64) {
        let (mut rng, keys) = (self.rig.world.rng(), self.versions.len() as u64);
        for _ in 0..bytes / VALUE / KEYS_PER_COMMIT {
            self.put(&[(); KEYS_PER_COMMIT as usize].map(|()| rng.u64(..keys))).unwrap();
        }
    }

    /// Requires that the disk never filled, and that a power loss leaves every key as it should be.
    fn check(mut self) {
        assert!(self.peak_bytes.load(Ordering::Relaxed) < DISK, "the disk filled");
        self.rig.power_loss(Survival::Random);
        self.rig.open().unwrap();
        for (number, &version) in (0..).zip(&self.versions) {
            let found = self.rig.store().get(self.shard(number), key(number).as_bytes()).unwrap();
            assert_eq!(found.map(|found| found.version), version, "key {number}");
        }
    }
}

/// Runs `test` on few large shards and on many small ones, with the data in tables and in logs.
fn in_every_shape(test: impl Fn(Tight)) {
    let shapes = [(1, 1 << 20, 1 << 20), (3, 1 << 30, 0), (96, 1 << 20, 0), (96, 1 << 30, 1 << 20)];
    for (shards, memory, carry_limit) in shapes {
        let _context = Context(format!("{shards} shards, memory {memory}, carry {carry_limit}"));
        test(Tight::new(shards, memory, carry_limit, 0));
    }
}

#[test]
fn two_thirds_of_a_disk_can_be_overwritten_for_ever() {
    in_every_shape(|mut tight| {
        tight.fill_to(DISK / 3 * 2);
        tight.overwrite(2 * DISK);
        assert_eq!(tight.rig.store().storage_stats().failures, 0);
        tight.check();
    });
}

#[test]
fn two_thirds_of_a_disk_can_expire_for_ever() {
    in_every_shape(|tight| {
        let (store, kept) = (tight.rig.store(), DISK / 3 * 2 / VALUE / KEYS_PER_COMMIT);
        let mut rng = tight.rig.world.rng();
        let mut last = (0, String::new(), 0);
        for round in 0..3 * kept {
            let mut commit = Commit::new();
            for _ in 0..KEYS_PER_COMMIT {
                last = (tight.shard(rng.u64(..)), format!("c/{}/", rng.u32(..)), 0);
                commit = commit.append(last.0, last.1.clone(), tight.value());
            }
            last.2 = store.commit(commit).unwrap().seq;
            if round % 16 == 0 {
                let before_seq = Some(last.2.saturating_sub(kept));
                let expire =
                    |shard| Op::DeleteRange { shard, start: "c/".into(), end: None, before_seq };
                let ops = (0..tight.shards as u32).map(expire).collect();
                store.commit(Commit { ops, ..Commit::new() }).unwrap();
            }
        }
        let newest = appended_key(last.1.as_bytes(), last.2);
        assert!(store.get(last.0, &newest).unwrap().is_some());
        tight.check();
    });
}

#[test]
fn compact_needs_no_second_copy_of_the_data() {
    in_every_shape(|mut tight| {
        tight.fill_to(DISK / 4 * 3);
        tight.delete(10);
        let compacted = tight.rig.store().compact(None).unwrap();
        assert!(compacted.bytes_after < tight.live_bytes() / 20 * 21, "{compacted:?}");
        tight.add_keys().unwrap();
        tight.check();
    });
}

#[test]
fn a_full_store_digs_itself_out_once_data_is_deleted() {
    for compacts in [false, true] {
        in_every_shape(|mut tight| {
            for _ in 0..2 {
                tight.fill();
                let full = tight.live_bytes();
                assert!(full > DISK / 4 * 3, "only {full} bytes fitted");
                tight.delete(8);
                match compacts {
                    true => drop(tight.rig.store().compact(None).unwrap()),
                    false => tight.rig.world.run_for(Duration::from_secs(5)),
                }
                // The first fill may have gone a quarter of the way under the floor, and rewritten
                // shards lie in more files. But puts must not be refused again while garbage is left.
                tight.fill_to(full - full / 12);
                while tight.add_keys().is_ok() {}
                let stats = tight.rig.store().storage_stats();
                let bytes = stats.table_bytes + stats.log_bytes;
                assert!(bytes < tight.live_bytes() / 20 * 21, "{bytes} for {}", tight.live_bytes());
            }
            tight.check();
        });
    }
}

#[test]
fn a_full_store_digs_itself_out_by_retention_when_only_puts_come() {
    const AGE: Duration = Duration::from_secs(3600);
    for crashes in [false, true] {
        in_every_shape(|mut tight| {
            tight.rig.store().commit(Commit::new().set_retention("k", AGE)).unwrap();
            tight.fill();
            let full = tight.live_bytes();
            tight.rig.world.run_for(AGE + AGE / 2);
            tight.versions.fill(None);
            if crashes {
                tight.rig.power_loss(Survival::Random);
                tight.rig.open().unwrap();
            }
            for _ in 0..10 {
                tight.add_keys().ok();
                tight.rig.world.run_for(Duration::from_secs(1));
            }
            tight.fill_to(full / 2);
            tight.check();
        });
    }
}

#[test]
fn work_that_has_failed_for_an_hour_is_tried_again_as_soon_as_commits_come_to_a_low_disk() {
    // Failures are half a minute apart by then, so each of these meets a different wait.
    for phase in [0, 10, 20] {
        let mut tight = Tight::new(1, 1 << 20, 1 << 20, 0);
        tight.fill_to(DISK / 2);
        tight.rig.settle();
        let is_failing = Arc::new(AtomicBool::new(true));
        let fails = is_failing.clone();
        tight.rig.process.set_hook(move |call| {
            let is_table =
                matches!((call.kind, call.name()), (CallKind::Write, Some(Name::Table { .. })));
            if is_table && fails.load(Ordering::Relaxed) { Fault::Full } else { Fault::None }
        });
        while tight.rig.store().storage_stats().failures == 0 {
            tight.add_keys().unwrap();
        }
        let disk = tight.rig.disk();
        disk.write("filler", &vec![1; (DISK - disk.used() - DISK / 16) as usize]);
        tight.rig.world.run_for(Duration::from_secs(3600 + phase));

        is_failing.store(false, Ordering::Relaxed);
        let before = tight.rig.store().storage_stats().flushed_bytes;
        tight.rig.store().commit(Commit::new().delete(0, "absent")).unwrap();
        tight.rig.world.run_for(Duration::from_secs(2));
        assert!(tight.rig.store().storage_stats().flushed_bytes > before, "phase {phase}");
        tight.check();
    }
}

#[test]
fn expiries_that_free_nothing_do_not_let_puts_fill_the_disk() {
    let mut tight = Tight::new(1, 1 << 20, 1 << 20, 0);
    tight.rig.store().commit(Commit::new().put(0, "brief", "")).unwrap();
    tight.fill();
    let store = tight.rig.store();
    store.commit(Commit::new().set_retention("brief", Duration::from_secs(1))).unwrap();
    let put_after_expiry = || {
        tight.rig.world.run_for(Duration::from_secs(5));
        let lasting = Vec::from_iter((0..8).flat_map(|_| tight.value()));
        store.commit(Commit::new().put(0, "brief", "").append(0, "lasting/", lasting))
    };
    let taken = (0..200).take_while(|_| put_after_expiry().is_ok()).count();
    assert_eq!(taken, 0);
    tight.check();
}

#[test]
fn garbage_that_a_roomy_disk_could_afford_is_freed_when_the_disk_gets_tight() {
    let mut tight = Tight::new(4, 1 << 20, 1 << 20, 0);
    tight.fill_to(DISK / 2);
    tight.delete(8);
    tight.rig.settle();
    let (disk, before) = (tight.rig.disk(), tight.rig.store().storage_stats().table_bytes);
    assert!(before > tight.live_bytes(), "the garbage was left");
    disk.write("filler", &vec![1; (DISK - disk.used() - DISK / 16) as usize]);
    tight.rig.settle();
    let stats = tight.rig.store().storage_stats();
    assert!(stats.table_bytes + stats.log_bytes < tight.live_bytes() / 20 * 21, "{stats:?}");
}

#[test]
fn a_store_that_something_else_left_no_room_digs_itself_out() {
    in_every_shape(|mut tight| {
        tight.fill_to(DISK / 2);
        tight.rig.settle();
        let disk = tight.rig.disk();
        disk.write("filler", &vec![1; (DISK - disk.used()) as usize]);
        assert!(tight.add_keys().is_err());
        tight.delete(2);
        tight.rig.world.run_for(Duration::from_secs(40));
        tight.fill_to(DISK / 3);
    });
}

#[test]
fn a_few_inodes_for_each_shard_are_enough_for_ever() {
    let mut tight = Tight::new(96, 1 << 20, 1 << 20, 400);
    tight.fill_to(DISK / 6);
    tight.overwrite(DISK);
    assert_eq!(tight.rig.store().storage_stats().failures, 0);
    tight.check();
}

#[test]
fn a_store_that_is_out_of_inodes_checkpoints_and_digs_itself_out() {
    let mut tight = Tight::new(4, 1 << 20, 1 << 20, 256);
    tight.fill();
    let full = tight.live_bytes();
    assert!(full < DISK / 2, "it was inodes that ran out");
    tight.rig.store().checkpoint().unwrap();
    tight.delete(2);
    tight.rig.world.run_for(Duration::from_secs(5));
    tight.fill_to(full - full / 4);
    tight.check();
}

#[test]
fn deletes_leave_a_checkpoint_its_room() {
    let mut tight = Tight::new(1, 1 << 20, 1 << 20, 0);
    tight.fill();
    let store = tight.rig.store();
    // Deletes of keys that never were free nothing, and these are more than the disk has room for.
    let mut rng = tight.rig.world.rng();
    for _ in 0..DISK / 8 / 1000 {
        let key = Vec::from_iter(std::iter::repeat_with(|| rng.u8(..)).take(1000));
        store.commit(Commit::new().delete(0, key)).unwrap();
    }
    store.checkpoint().unwrap();
    tight.check();
}

#[test]
fn a_checkpoint_that_keeps_failing_is_tried_less_and_less_often() {
    let mut tight = Tight::new(1, 1 << 20, 1 << 20, 0);
    let tries = Arc::new(AtomicU64::new(0));
    let counted = tries.clone();
    tight.rig.process.set_hook(move |call| match (call.kind, call.name()) {
        (CallKind::Write, Some(Name::Pages(_))) => {
            counted.fetch_add(1, Ordering::Relaxed);
            Fault::Fail
        }
        _ => Fault::None,
    });
    tight.add_keys().unwrap();
    tight.rig.world.run_for(Duration::from_secs(300));
    assert!((10..=20).contains(&tries.load(Ordering::Relaxed)), "{tries:?}");
}
