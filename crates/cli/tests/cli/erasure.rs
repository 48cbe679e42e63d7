//! Erasure, checked by searching every byte of the directories.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use serde_json::json;
use shardroot_store::observer::Observer;
use tempfile::tempdir;

use crate::support::{Call, Cluster, Node, Signal, eventually, shardroot};

/// It has no repeats, so compression leaves it as it is.
const SECRET: &str = "Zq7!xW3#vK9$jH5%gF1^dS";

fn holders(dir: &Path) -> Vec<PathBuf> {
    let paths = dir.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let search = |path: PathBuf| match std::fs::read(&path) {
        Ok(bytes) => {
            let has_it = String::from_utf8_lossy(&bytes).contains(SECRET);
            Vec::from_iter(has_it.then_some(path))
        }
        Err(_) if path.is_dir() => holders(&path),
        Err(_) => Vec::new(),
    };
    paths.flat_map(search).collect()
}

fn put(key: &str, value: &str) -> String {
    format!("{}\n", json!({"ops": [{"op": "put", "shard": 1, "key": key, "value": value}]}))
}

/// Leaves the secret in a table, in a log and in history, and deletes it.
fn plant(call: impl Fn(&[&str]) -> Call) {
    call(&["apply"]).input(put("old", SECRET) + &put("kept", "yes")).run().success();
    call(&["compact"]).run().success();
    call(&["apply"]).input(put("new", SECRET)).run().success();
    call(&["delete", "--shard=1", "old"]).run().success();
    call(&["apply"]).input(put("new", "replaced")).run().success();
}

#[test]
fn an_erased_group_leaves_every_copy_with_no_purge_and_another_groups_feed_misses_nothing() {
    let dir = tempdir().unwrap();
    let cluster = Cluster::start(&dir, 2, 3, &["--groups", "--shards=16", "--history=10s"]);
    let last = |words: &str| cluster.call(words.split(' ')).run().success().last();
    let feed = cluster.call(["watch", "--group=other", "--timeout=90s"]).spawn();
    feed.line();
    // A value that was preserved, one that has moved, and one that came since.
    last(&format!("put --group=eve held {SECRET}"));
    last("legal-hold set --group=eve --name=case --no-wait");
    last("delete --group=eve held");
    last(&format!("put --group=eve moved {SECRET}"));
    let away = 1 - last("locate --group=eve")["partition"].as_u64().unwrap();
    last(&format!("cluster move --group=eve --to={away} --linger=1s"));
    last(&format!("put --group=eve new {SECRET}"));
    last("legal-hold remove --group=eve --name=case");
    assert!(!holders(dir.path()).is_empty());

    last("erase --group=eve");
    eventually("no file has a value", || {
        let seq = last("put --group=other k v")["seq"].clone();
        let next = std::iter::repeat_with(|| feed.line()).find(|it| it.get("ops").is_some());
        assert_eq!(next.unwrap()["seq"], seq);
        holders(dir.path()).is_empty().then_some(())
    });
}

#[test]
fn a_purge_reaches_every_copy_or_names_the_one_that_is_down() {
    for carry_limit in ["--carry-limit=0", "--carry-limit=1MiB"] {
        let dir = tempdir().unwrap();
        let cluster = Cluster::start(&dir, 1, 3, &["--shards=4", carry_limit]);
        let copy = |index: usize| Path::new(cluster.nodes[index]["dir"].as_str().unwrap());
        plant(|args| cluster.call(args));
        cluster.call(["compact"]).run().success();
        assert!((0..3).all(|index| !holders(copy(index)).is_empty()), "history has it");

        cluster.signal(2, Signal::KILL);
        let lines = cluster.call(["compact", "--purge"]).run().fails_with("still held").lines();
        let held = lines.iter().filter(|line| line["held_by"] != json!([]));
        assert_eq!(Vec::from_iter(held.map(|line| &line["addr"])), [&cluster.nodes[2]["addr"]]);
        assert_eq!([0, 1, 2].map(|index| holders(copy(index)).is_empty()), [true, true, false]);

        let restarted = cluster.restart(2);
        restarted.line();
        assert_eq!(cluster.call(["compact", "--purge"]).run().success().lines().len(), 3);
        assert_eq!(holders(dir.path()), [] as [PathBuf; 0]);
        assert_eq!(cluster.call(["get", "--shard=1", "kept"]).run().last()["value"], "yes");
    }
}

#[test]
fn a_purge_names_a_pin_and_leaves_its_reader_alone() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &["--shards=4"]);
    node.call(["apply"]).input(put("key", SECRET)).run().success();
    let observer = Observer::open(dir.path()).unwrap();
    let pinned =
        eventually("it is shown", || observer.snapshot().ok().filter(|it| it.head().seq == 1));
    drop(observer);
    node.call(["delete", "--shard=1", "key"]).run().success();
    let refused = node.call(["compact", "--purge"]).run().fails_with("still held").last();
    assert!(refused["held_by"].to_string().contains("readers"), "{refused}");
    assert_eq!(pinned.get(1, b"key").unwrap().unwrap().value, SECRET);
    drop(pinned);
    node.call(["compact", "--purge"]).run().success();
    assert_eq!(holders(dir.path()), [] as [PathBuf; 0]);
}

#[test]
fn a_purge_under_load_clears_reused_segments() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &["--shards=4", "--history=4MiB", "--memory=32MiB"]);
    let secrets = put("key", &SECRET.repeat(1000)).repeat(1500);
    node.call(["apply", "--in-flight=8"]).input(secrets).run().success();
    node.call(["delete", "--shard=1", "key"]).run().success();
    let (mut load, is_over) = (node.call(["apply"]).spawn(), AtomicBool::new(false));
    let mut input = load.stdin();
    let purged = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                input.write_all(put("other", "traffic").as_bytes()).unwrap();
                std::thread::sleep(Duration::from_millis(2));
            }
        });
        let purged = node.call(["compact", "--purge"]).run();
        is_over.store(true, SeqCst);
        purged
    });
    purged.success();
    assert_eq!(holders(dir.path()), [] as [PathBuf; 0]);
}

#[test]
fn history_with_a_duration_lets_go_by_itself() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &["--shards=4", "--history=2s"]);
    plant(|args| node.call(args));
    node.call(["compact"]).run().success();
    eventually("it is gone", || holders(dir.path()).is_empty().then_some(()));
    let last = node.call(["put", "--shard=1", "later", "on"]).run().success().last();
    let from = format!("--from={}", last["seq"].as_u64().unwrap() - 1);
    let watch = || shardroot(["watch", "--no-follow", &from]).dir(&dir).run();
    eventually("history ends", || Some(watch()).filter(|ran| ran.stderr.contains("too_old")));
}
