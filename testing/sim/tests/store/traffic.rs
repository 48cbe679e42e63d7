//! Dirty only: what a commit, a checkpoint and an idle store do to the disk.

use std::collections::BTreeSet;
use std::time::Duration;

use shardroot_sim::{CARRY_LIMITS, Call, CallKind, Rig, Survival};
use shardroot_store::format::{Dir, Name};
use shardroot_store::{Commit, Expect, Options, Scan, ShardId};

use crate::{on_commit_log, on_log, put_in, roomy_options};

const RECORD_AND_MARK: [&str; 4] = ["Write record", "Sync record", "Write mark 3", "Sync mark 3"];

/// The changes to the disk, as `Write shard 3` and the like.
fn changes(calls: &[Call]) -> Vec<String> {
    let describe = |call: &Call| match call.name() {
        Some(Name::Log { shard, .. }) => format!("{:?} shard {shard}", call.kind),
        Some(Name::Mark { shard, .. }) => format!("{:?} mark {shard}", call.kind),
        Some(Name::Segment { .. }) => format!("{:?} record", call.kind),
        _ => call.to_string(),
    };
    calls.iter().filter(|call| call.kind.changes_disk()).map(describe).collect()
}

fn shards_touched(calls: &[Call]) -> BTreeSet<ShardId> {
    calls.iter().filter_map(|call| call.name()?.shard()).collect()
}

/// A store in which `shards` were written, and which has nothing left to do.
fn quiet_store(count: u32, carry_limit: u64, shards: impl IntoIterator<Item = ShardId>) -> Rig {
    let rig = Rig::opened(1, roomy_options(count, carry_limit));
    rig.store().commit(put_in(shards)).unwrap();
    rig.settle();
    rig
}

#[test]
fn a_commit_that_changes_nothing_writes_nothing() {
    for carry_limit in CARRY_LIMITS {
        let rig = quiet_store(16, carry_limit, 0..4);
        let store = rig.store();
        let original = store.commit(put_in([1]).id("client", 1)).unwrap();
        rig.settle();
        let ((), calls) = rig.process.trace(|| {
            assert_eq!(store.commit(Commit::new()), Ok(original));
            let conflict = store.commit(put_in(0..9).when(2, "key", Expect::Absent));
            assert_eq!(conflict.unwrap_err().kind(), "conflict");
            assert_eq!(store.commit(put_in([1]).id("client", 1)), Ok(original));
            let same = Commit { skip_unchanged: true, ..put_in(0..4).delete(9, "absent") };
            assert_eq!(store.commit(same), Ok(original));
            rig.world.run_for(Duration::from_secs(60));
        });
        assert_eq!(changes(&calls), [""; 0]);
    }
}

#[test]
fn a_plain_commit_syncs_its_shards_and_then_one_record() {
    let rig = quiet_store(16, 0, 3..16);
    let (_, calls) = rig.process.trace(|| rig.store().commit(put_in([3, 7, 9])).unwrap());
    let mut changes = changes(&calls);
    assert_eq!(changes.split_off(6), RECORD_AND_MARK);
    changes.sort_by_key(|change| change.split(' ').next_back().map(str::to_owned));
    let expected = [3, 7, 9].map(|at| [format!("Write shard {at}"), format!("Sync shard {at}")]);
    assert_eq!(changes, expected.as_flattened());
}

#[test]
fn a_carried_commit_writes_its_shards_and_then_syncs_only_the_record() {
    let rig = quiet_store(16, CARRY_LIMITS[2], 3..16);
    let (_, calls) = rig.process.trace(|| rig.store().commit(put_in([3, 7, 9])).unwrap());
    let mut changes = changes(&calls);
    changes[..3].sort();
    let shards = ["Write shard 3", "Write shard 7", "Write shard 9"];
    assert_eq!(changes, [&shards[..], &RECORD_AND_MARK].concat());
}

/// A disk whose reads hang may still take writes.
#[test]
fn a_commit_reads_nothing_from_the_commit_log() {
    let rig = quiet_store(16, CARRY_LIMITS[2], 3..16);
    let (_, calls) = rig.process.trace(|| rig.store().commit(put_in([3])).unwrap());
    assert!(!calls.iter().any(|call| on_commit_log(call, CallKind::Read)));
}

#[test]
fn a_checkpoint_follows_within_ten_seconds_and_touches_only_dirty_shards() {
    for carry_limit in CARRY_LIMITS {
        let rig = quiet_store(16, carry_limit, 0..16);
        let ((), calls) = rig.process.trace(|| {
            rig.store().commit(put_in([3, 7])).unwrap();
            rig.world.run_for(Duration::from_secs(10));
        });
        assert_eq!(shards_touched(&calls), [3, 7].into());
        let publishes = |call: &Call| {
            call.kind == CallKind::Rename && matches!(call.name(), Some(Name::Manifest(_)))
        };
        assert!(calls.iter().any(publishes));
        let ((), later) = rig.process.trace(|| rig.world.run_for(Duration::from_secs(600)));
        assert_eq!(changes(&later), [""; 0]);
    }
}

#[test]
fn opening_reading_and_closing_a_clean_store_writes_nothing() {
    for (carry_limit, cut_power) in
        CARRY_LIMITS.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut rig = Rig::opened(1, roomy_options(16, carry_limit));
        rig.save(20);
        rig.close().unwrap();
        if cut_power {
            rig.power_loss(Survival::Nothing);
        }
        let ((), calls) = rig.process.clone().trace(|| {
            rig.recover();
            rig.store().commit(Commit::new()).unwrap();
            rig.world.run_for(Duration::from_secs(60));
            rig.close().unwrap();
        });
        // Opening a file that is already there changes nothing, whatever the mode.
        let is_lock_file = |call: &Call| {
            call.kind == CallKind::Create
                && matches!(call.name(), Some(Name::Lock | Name::Watermark))
        };
        let calls: Vec<_> = calls.into_iter().filter(|call| !is_lock_file(call)).collect();
        assert_eq!(changes(&calls), [""; 0]);
    }
}

#[test]
fn a_shard_that_was_never_written_has_no_file() {
    let mut rig = quiet_store(65_536, 0, [5, 65_535]);
    assert_eq!(rig.store().get(77, b"key").unwrap(), None);
    rig.store().commit(put_in([5]).when(78, "key", Expect::Absent)).unwrap();
    rig.store().compact(None).unwrap();
    rig.close().unwrap();
    let shards: BTreeSet<_> = rig.disk().names().into_iter().filter_map(Name::shard).collect();
    assert_eq!(shards, [5, 65_535].into());
}

/// The calls of one commit, and the calls and bytes of the checkpoint after it.
fn work(shards: u32, carry_limit: u64) -> (usize, usize, u64) {
    let rig = quiet_store(shards, carry_limit, (0..shards).step_by(shards.div_ceil(2048) as usize));
    let dirty = [0, shards / 4, shards / 2];
    rig.store().commit(put_in(dirty)).unwrap();
    rig.settle();
    let (_, commit) = rig.process.trace(|| rig.store().commit(put_in(dirty)).unwrap());
    let ((), checkpoint) = rig.process.trace(|| rig.store().checkpoint().unwrap());
    assert_eq!(shards_touched(&[&commit[..], &checkpoint].concat()), dirty.into());
    let lists_shards = |call: &Call| call.kind == CallKind::List && *call.path == *Dir::Logs.path();
    assert!(!checkpoint.iter().any(lists_shards));
    let writes = checkpoint.iter().filter(|call| call.kind == CallKind::Write);
    (commit.len(), checkpoint.len(), writes.map(|call| call.range.end - call.range.start).sum())
}

#[test]
fn work_does_not_grow_with_the_number_of_shards() {
    for carry_limit in [0, CARRY_LIMITS[2]] {
        for shards in [16, 4096, 65_536] {
            let (commit, checkpoint, bytes) = work(shards, carry_limit);
            println!(
                "limit {carry_limit}, {shards} shards: {commit}, {checkpoint} calls, {bytes} B"
            );
            // For its shards, its record and its mark.
            assert!(commit <= 3 * 3 + 5 + 3, "{commit} calls for a commit with {shards} shards");
            assert!(checkpoint <= 44, "{checkpoint} calls for a checkpoint with {shards} shards");
            // The manifest itself has a reference for each page of 64 shards, and all has a twin.
            assert!(
                bytes <= (24 << 10) + u64::from(shards),
                "{bytes} bytes for a checkpoint with {shards} shards"
            );
        }
    }
}

/// A checkpoint paces itself by the work that it found at its start, and then writes to each log's
/// present end.
#[test]
fn a_burst_during_a_checkpoint_does_not_drag_it_out() {
    let options = Options { shards: Some(4), ..Options::creating() };
    let mut rig = Rig::opened(1, options);
    let put = |rig: &mut Rig, key: u64, bytes| {
        rig.commit(Commit::new().put(1, key.to_string(), vec![0; bytes]));
    };
    for second in 0.. {
        put(&mut rig, second, 5 << 10);
        let (_, calls) = rig.process.clone().trace(|| rig.world.run_for(Duration::from_secs(1)));
        if calls.iter().any(|call| on_log(call, CallKind::WriteBack)) {
            break;
        }
        assert!(second < 200, "no checkpoint sent a log in steps");
    }
    (1000..1010).for_each(|key| put(&mut rig, key, 500 << 10));
    rig.world.run_for(Duration::from_secs(10));
    assert_eq!(rig.store().stats().replay_bytes, 0);
}

#[test]
fn a_put_does_not_flush_other_shards_for_the_memory_that_reads_have_taken() {
    let rig = Rig::opened(1, Options { memory: 8 << 20, ..roomy_options(64, 1 << 20) });
    let store = rig.store();
    for at in 0..2000 {
        let put = |commit: Commit, key| commit.put(at % 64, format!("{key}/{at}"), vec![7; 500]);
        store.commit((0..20).fold(Commit::new(), put)).unwrap();
    }
    rig.settle();
    (0..64).for_each(|shard| _ = store.scan(Scan::all(shard)).unwrap());
    let ((), calls) = rig.process.trace(|| {
        store.commit(put_in([0])).unwrap();
        rig.world.run_for(Duration::from_secs(60));
    });
    assert_eq!(shards_touched(&calls), [0].into());
}
