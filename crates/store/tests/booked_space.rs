//! Under lasting load, logs have space booked past their ends. An idle store keeps none of it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use shardroot_store::{Commit, Options, Store};

const SHARDS: u32 = 400;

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

#[test]
fn booked_space_comes_back_at_rest_and_takes_no_data_with_it() {
    let dir = tempfile::tempdir().unwrap();
    let options =
        Options { shards: Some(SHARDS), checkpoint_bytes: 1 << 20, ..Options::creating() };
    let store = Store::open(dir.path(), options).unwrap();
    let mut commits = 0u32;
    let commit = || {
        let put = |commit: Commit, shard| commit.put(shard, commits.to_string(), "value");
        store.commit((0..SHARDS).fold(Commit::new(), put)).unwrap();
        commits += 1;
    };
    repeat_until(|| booked_logs(dir.path()) == SHARDS as usize, commit);
    repeat_until(|| booked_logs(dir.path()) == 0, || ());
    store.close().unwrap();

    let store = Store::open(dir.path(), Options::default()).unwrap();
    for (shard, key) in (0..SHARDS).flat_map(|shard| (0..commits).map(move |key| (shard, key))) {
        assert!(store.get(shard, key.to_string()).unwrap().is_some(), "{shard} lacks {key}");
    }
}
