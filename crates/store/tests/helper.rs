//! A busy store has a helper process copy its parts, with no set-up by the program that it is in.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use shardroot_store::{Commit, Options, Outcome, Store};
use tempfile::TempDir;

const SHARDS: u32 = 16;

struct Busy {
    store: Store,
    dir: TempDir,
    commits: u32,
}

#[expect(clippy::disallowed_methods, reason = "the helper is a real process")]
fn eventually<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(started.elapsed() < Duration::from_secs(120), "it never happened");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// The lines of a process's mappings that name a file in `dir`.
fn mappings(pid: &str, dir: &Path) -> Vec<String> {
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
    maps.lines().filter(|line| line.contains(dir.to_str().unwrap())).map(Into::into).collect()
}

impl Busy {
    /// A store whose helper has all the logs mapped.
    fn new() -> (Self, String) {
        let dir = tempfile::tempdir().unwrap();
        let options = Options { shards: Some(SHARDS), ..Options::creating() };
        let mut busy = Self { store: Store::open(dir.path(), options).unwrap(), dir, commits: 0 };
        let helper = busy.await_helper();
        assert_eq!(mappings("self", busy.dir.path()), [""; 0]);
        (busy, helper)
    }

    fn await_helper(&mut self) -> String {
        eventually(|| {
            self.commit().unwrap();
            let tasks = fs::read_dir("/proc/self/task").unwrap().flatten();
            let lists = tasks.flat_map(|task| fs::read_to_string(task.path().join("children")));
            let children: String = lists.collect();
            let is_ours = |pid: &&str| mappings(pid, self.dir.path()).len() == SHARDS as usize;
            children.split_whitespace().find(is_ours).map(Into::into)
        })
    }

    fn commit(&mut self) -> Outcome {
        let key = self.commits.to_string();
        let put = |commit: Commit, shard| commit.put(shard, key.clone(), "value");
        self.store.commit((0..SHARDS).fold(Commit::new(), put)).inspect(|_| self.commits += 1)
    }

    /// Shard 0's log, and the length of its entries. The next few parts fit in the same page.
    fn log_with_room(&mut self) -> (PathBuf, u64) {
        eventually(|| {
            self.commit().unwrap();
            let logs = fs::read_dir(self.dir.path().join("logs")).unwrap().flatten();
            let log = logs.map(|log| log.path()).min().unwrap();
            let bytes = fs::read(&log).unwrap();
            let len = bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1;
            (len < bytes.len() && (100..3000).contains(&(len % 4096))).then_some((log, len as u64))
        })
    }

    /// With its checkpoint made, all that a closed store has is in its logs.
    fn assert_whole(self) {
        self.store.close().unwrap();
        let store = Store::open(self.dir.path(), Options::default()).unwrap();
        for (shard, key) in (0..SHARDS).flat_map(|it| (0..self.commits).map(move |key| (it, key))) {
            assert_eq!(store.get(shard, key.to_string()).unwrap().unwrap().value, "value");
        }
    }
}

fn cut(log: &Path, len: u64) {
    fs::OpenOptions::new().write(true).open(log).unwrap().set_len(len).unwrap();
}

#[test]
fn what_the_helper_copies_is_saved_through_many_windows() {
    let (mut busy, _) = Busy::new();
    let filler = |commit: Commit, shard| commit.put(shard, "filler", vec![1; 700]);
    for _ in 0..200 {
        busy.store.commit((0..SHARDS).fold(Commit::new(), filler)).unwrap();
        busy.commit().unwrap();
    }
    busy.assert_whole();
}

#[test]
fn a_helper_that_is_killed_or_paused_costs_no_commit() {
    for signal in [Signal::KILL, Signal::STOP] {
        let (mut busy, helper) = Busy::new();
        // It may have ended by itself, if this test has been held up.
        _ = kill_process(Pid::from_raw(helper.parse().unwrap()).unwrap(), signal);
        (0..20).for_each(|_| _ = busy.commit().unwrap());
        assert!(!Path::new("/proc").join(helper).exists(), "it could write over later parts");
        busy.assert_whole();
    }
}

#[test]
fn a_helper_ends_when_its_store_is_idle_or_closed() {
    let (mut busy, helper) = Busy::new();
    eventually(|| (!Path::new("/proc").join(&helper).exists()).then_some(()));
    let helper = busy.await_helper();
    busy.store.close().unwrap();
    assert_eq!(mappings(&helper, busy.dir.path()), [""; 0]);
}

#[test]
fn a_log_that_has_been_flushed_is_mapped_no_more() {
    let (mut busy, helper) = Busy::new();
    let before = mappings(&helper, busy.dir.path());
    let log = before[0].rsplit('/').next().unwrap();
    let shard = log[..5].parse().unwrap();
    busy.store.compact(Some(shard)).unwrap();
    // The other shards' parts take the word to the helper, and the new log is too short to map.
    (0..2).for_each(|_| _ = busy.commit().unwrap());
    assert!(!mappings(&helper, busy.dir.path()).concat().contains(log));
}

#[test]
fn nothing_is_saved_into_a_mapped_log_that_has_lost_any_of_its_entries() {
    for kept in [|_| 0, |len| len / 4096 * 4096, |len| len - 1] {
        let (mut busy, _) = Busy::new();
        let (log, len) = busy.log_with_room();
        cut(&log, kept(len));
        busy.commit().unwrap_err();
        let why = busy.store.check_directory().unwrap_err().to_string();
        assert!(why.contains("was shortened"), "{why}");
    }
}

#[test]
fn a_cut_that_takes_only_padding_loses_nothing() {
    // A try does not count if the helper had idled out, or a low disk had a log flushed.
    let (busy, checkpoint) = eventually(|| {
        let (mut busy, _) = Busy::new();
        let (log, len) = busy.log_with_room();
        cut(&log, len);
        busy.commit().unwrap();
        let is_past_the_end = fs::metadata(&log).is_ok_and(|log| log.len() == len);
        let checkpoint = busy.store.checkpoint();
        (is_past_the_end && busy.store.storage_stats().flushes == 0).then_some((busy, checkpoint))
    });
    let why = checkpoint.unwrap_err().to_string();
    assert!(why.contains("was shortened"), "{why}");
    busy.store.abandon();
    let store = Store::open(busy.dir.path(), Options::default()).unwrap();
    assert!(store.get(0, (busy.commits - 1).to_string()).unwrap().is_some());
}
