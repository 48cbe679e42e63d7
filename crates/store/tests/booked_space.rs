//! Under lasting load, logs have space booked past their ends. An idle store keeps none of it.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use shardroot_store::env::raise_descriptor_limit;
use shardroot_store::{Commit, Options, Store};

const SHARDS: u32 = 800;
/// The shards that are under load.
const BUSY: u32 = 400;
/// Enough for their logs, and not for all.
const DESCRIPTORS: usize = 800;

/// How many logs take much more space than their length.
fn booked_logs(dir: &Path) -> usize {
    let logs = fs::read_dir(dir.join("logs")).unwrap().map(|log| log.unwrap().metadata().unwrap());
    logs.filter(|log| log.blocks() * 512 > log.len() + (64 << 10)).count()
}

#[expect(clippy::disallowed_methods, reason = "only a real file system books space")]
fn repeat_until(is_done: impl Fn() -> bool, mut step: impl FnMut()) {
    let started = Instant::now();
    while !is_done() {
        assert!(started.elapsed() < Duration::from_secs(120), "it never happened");
        step();
        sleep(Duration::from_millis(20));
    }
}

/// A store in `dir` whose logs are all booked, and how many commits that took.
fn loaded(dir: &Path) -> (Store, u32) {
    raise_descriptor_limit();
    let (shards, descriptors) = (Some(SHARDS), Some(DESCRIPTORS));
    let options = Options { shards, descriptors, checkpoint_bytes: 1 << 20, ..Options::creating() };
    let store = Store::open(dir, options).unwrap();
    let mut commits = 0;
    let commit = || {
        put_in(&store, 0..BUSY, commits);
        commits += 1;
    };
    repeat_until(|| booked_logs(dir) == BUSY as usize, commit);
    (store, commits)
}

fn put_in(store: &Store, shards: Range<u32>, key: u32) {
    let put = |commit: Commit, shard| commit.put(shard, key.to_string(), "value");
    store.commit(shards.fold(Commit::new(), put)).unwrap();
}

fn assert_whole(dir: &Path, commits: u32) {
    let store = Store::open(dir, Options::default()).unwrap();
    for (shard, key) in (0..BUSY).flat_map(|shard| (0..commits).map(move |key| (shard, key))) {
        assert!(store.get(shard, key.to_string()).unwrap().is_some(), "{shard} lacks {key}");
    }
}

#[test]
fn booked_space_comes_back_at_rest_and_takes_no_data_with_it() {
    let dir = tempfile::tempdir().unwrap();
    let (store, commits) = loaded(dir.path());
    // Some of the booked logs lose their descriptors to these.
    put_in(&store, BUSY..SHARDS, 0);
    repeat_until(|| booked_logs(dir.path()) == 0, || ());
    store.close().unwrap();
    assert_whole(dir.path(), commits);
}

#[test]
fn booked_space_comes_back_at_a_close_under_load() {
    let dir = tempfile::tempdir().unwrap();
    let (store, commits) = loaded(dir.path());
    store.close().unwrap();
    assert_eq!(booked_logs(dir.path()), 0);
    assert_whole(dir.path(), commits);
}

#[test]
fn booked_space_comes_back_at_rest_after_a_crash() {
    let dir = tempfile::tempdir().unwrap();
    let (store, commits) = loaded(dir.path());
    // So that no checkpoint is under way, to go on beside the next store.
    store.checkpoint().unwrap();
    store.abandon();
    let store = Store::open(dir.path(), Options::default()).unwrap();
    repeat_until(|| booked_logs(dir.path()) == 0, || ());
    store.close().unwrap();
    assert_whole(dir.path(), commits);
}
