//! Under lasting load, logs have space booked past their ends. An idle store keeps none of it.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{fs, io};

use shardroot_store::disk::{Disk, File, Mode, OsDisk, Space};
use shardroot_store::env::{Env, raise_descriptor_limit};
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

/// A disk that takes its time over giving space back, as one that discards does.
struct Gated {
    disk: OsDisk,
    waiting: AtomicUsize,
    is_open: AtomicBool,
}

impl Disk for Gated {
    fn unbook(&self, path: &Path) {
        self.waiting.fetch_add(1, SeqCst);
        repeat_until(|| self.is_open.load(SeqCst), || ());
        self.disk.unbook(path);
    }
    fn location(&self) -> &Path {
        self.disk.location()
    }
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>> {
        self.disk.open(path, mode)
    }
    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.disk.create_dir(path)
    }
    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        self.disk.list(path)
    }
    fn size(&self, path: &Path) -> io::Result<u64> {
        self.disk.size(path)
    }
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.disk.rename(from, to)
    }
    fn remove(&self, path: &Path) -> io::Result<()> {
        self.disk.remove(path)
    }
    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.disk.sync_dir(path)
    }
    fn space(&self) -> io::Result<Space> {
        self.disk.space()
    }
}

#[test]
fn many_logs_give_their_space_back_at_once_and_hold_up_no_checkpoint() {
    let dir = tempfile::tempdir().unwrap();
    let (store, commits) = loaded(dir.path());
    store.checkpoint().unwrap();
    store.abandon();
    let (waiting, is_open) = Default::default();
    let disk = Arc::new(Gated { disk: OsDisk::new(dir.path()), waiting, is_open });
    let env = Env { disk: disk.clone(), ..Env::os(dir.path()) };
    let store = Store::open_in(env, Options::default()).unwrap();
    repeat_until(|| disk.waiting.load(SeqCst) > 1, || ());
    put_in(&store, BUSY..BUSY + 1, 0);
    store.checkpoint().unwrap();
    disk.is_open.store(true, SeqCst);
    repeat_until(|| booked_logs(dir.path()) == 0, || ());
    store.close().unwrap();
    assert_whole(dir.path(), commits);
}
