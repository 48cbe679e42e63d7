//! `watch` at the edges: a directory that may be behind, nothing to print, and the start of history.

use std::fs;

use rustix::process::Signal;
use tempfile::TempDir;

use crate::support::{Node, eventually, shardroot};

/// A directory whose node was killed, and the `seq` that it shows.
fn crashed() -> (TempDir, u64) {
    let dir = tempfile::tempdir().unwrap();
    let mut node = Node::start(&dir, &[]);
    node.call(["put", "--shard", "1", "key", "value"]).run().success();
    node.process.stop(Signal::KILL);
    let seq = shardroot(["observe"]).dir(&dir).run().last()["seq"].as_u64().unwrap();
    (dir, seq)
}

#[test]
fn a_watch_with_nothing_to_print_says_that_the_directory_is_stale() {
    let (dir, seq) = crashed();
    let ran = shardroot(["watch", "--no-follow", "--from", &seq.to_string()]).dir(&dir).run();
    assert!(ran.stderr.contains("stale"), "{}", ran.stderr);
    assert!(ran.success().lines().is_empty());
}

#[test]
fn a_watch_since_a_date_that_the_directory_has_not_reached_prints_nothing_earlier() {
    let (dir, _) = crashed();
    let mut watch =
        shardroot(["watch", "--since=2200-01-01T00:00:00Z", "--until=2"]).dir(&dir).spawn();
    eventually("the watch has opened the directory", || {
        let mut open = fs::read_dir(format!("/proc/{}/fd", watch.pid())).ok()?.flatten();
        open.find(|fd| {
            fs::read_link(fd.path()).is_ok_and(|file| file.starts_with(dir.path().join("commits")))
        })
    });
    let node = Node::start(&dir, &[]);
    node.call(["put", "--shard", "1", "key", "later"]).run().success();
    assert!(watch.wait().success());
    assert!(watch.last_lines().is_empty());
}

#[test]
fn a_watch_with_nothing_to_print_refuses_another_stores_cursor() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let nodes = dirs.each_ref().map(|dir| Node::start(dir, &[]));
    for node in &nodes {
        node.call(["put", "--shard", "1", "key", "value"]).run().success();
    }
    let line = nodes[0].call(["watch", "--no-follow", "--from=0"]).run().success().last();
    let watch = ["watch", "--no-follow", "--from", line["cursor"].as_str().unwrap()];
    nodes[0].call(watch).run().success();
    nodes[1].call(watch).run().fails_with("another store");
}

#[test]
fn a_watch_since_the_last_commit_that_history_has_lost_gives_the_later_ones() {
    let dir = tempfile::tempdir().unwrap();
    let node = Node::start(&dir, &[]);
    for _ in 0..3 {
        node.call(["put", "--shard", "1", "key", "value"]).run().success();
    }
    let last = node.call(["watch", "--no-follow", "--from=0"]).run().success().last();
    node.call(["compact", "--purge"]).run().success();
    node.call(["put", "--shard", "1", "key", "later"]).run().success();
    let since = ["watch", "--no-follow", "--since", last["time"].as_str().unwrap()];
    let lines = node.call(since).run().success().lines();
    assert_eq!((lines.len(), &lines[0]["seq"]), (1, &4.into()));
}

#[test]
fn a_watch_since_a_date_refuses_a_shard_out_of_range_at_once() {
    let dir = tempfile::tempdir().unwrap();
    let node = Node::start(&dir, &[]);
    node.call(["put", "--shard", "1", "key", "value"]).run().success();
    let watch = ["watch", "--no-follow", "--since=2200-01-01T00:00:00Z", "--shard=1,70000"];
    node.call(watch).run().fails_with("70000");
    shardroot(watch).dir(&dir).run().fails_with("70000");
}
