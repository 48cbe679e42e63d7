//! Real processes on real file systems: `kill -9`, power loss and a full disk, under load.
//!
//! Tests that mount a file system need root, and say so when they are skipped.

mod helper;
mod load;
mod mounts;
mod observers;
mod strace;
#[path = "../cli/support.rs"]
pub mod support;
mod unsafe_disks;

use std::path::Path;

use load::{Load, SHARDS};
use mounts::Mount;
use support::{Node, Signal, shardroot};

/// Little memory, so that flushes and checkpoints run during the load. Each life takes the next
/// carry limit.
fn flags(life: usize) -> [&'static str; 6] {
    ["--shards", SHARDS, "--memory", "4MiB", "--carry-limit", ["0", "200", "1MiB"][life % 3]]
}

fn writer(dir: &Path, life: usize) -> support::Running {
    shardroot(["apply", "--create", "--in-flight", "400"]).dir(dir).args(flags(life)).spawn()
}

#[test]
fn kill_9_of_a_writer_loses_nothing_that_was_returned() {
    kill_writers(tempfile::tempdir().unwrap().path());
}

#[test]
fn a_file_system_that_cannot_punch_holes_recovers_too() {
    let Some(mount) = Mount::ramfs() else { return };
    kill_writers(&mount.path());
}

#[test]
fn status_names_what_the_file_system_does_not_give() {
    for (mount, unmet) in [
        (Mount::ext4(), None),
        (Mount::ext4_with("^has_journal"), Some("no journal")),
        (Mount::ext4_with("fast_commit"), Some("fast_commit")),
        (Mount::tmpfs("64m"), Some("in memory")),
    ] {
        let Some(mount) = mount else { return };
        let node = Node::start(mount.path(), &["--accept-power-loss"]);
        let of_node = node.call(["status"]).run().success().last()["nodes"][0].take();
        let of_directory = shardroot(["status"]).dir(mount.path()).run().success().last();
        for status in [of_node, of_directory] {
            let said = status["unmet_assumptions"][0].as_str();
            assert_eq!(said.is_some(), unmet.is_some(), "{status}");
            assert!(said.unwrap_or_default().contains(unmet.unwrap_or_default()), "{status}");
        }
    }
}

fn kill_writers(dir: &Path) {
    let mut load = Load::new(1);
    for life in 0..6 {
        load.run_until_fault(writer(dir, life), |writer| _ = writer.stop(Signal::KILL));
        load.audit(dir);
    }
}

#[test]
fn kill_9_of_a_node_loses_nothing_that_a_client_heard() {
    let (dir, mut load) = (tempfile::tempdir().unwrap(), Load::new(2));
    for life in 0..3 {
        let mut node = Node::start(dir.path(), &flags(life));
        load.run_until_fault(node.call(["apply", "--in-flight", "400"]).spawn(), |client| {
            node.process.stop(Signal::KILL);
            client.stop(Signal::KILL);
        });
        load.audit(dir.path());
    }
}

#[test]
fn power_loss_on_ext4_loses_nothing_that_was_returned() {
    let Some(mount) = Mount::ext4() else { return };
    let (dir, mut load) = (mount.path().join("store"), Load::new(3));
    for life in 0..6 {
        let canary = mount.path().join(format!("canary-{life}"));
        load.run_until_fault(writer(&dir, life), |writer| {
            // A machine with no power sees no errors either.
            support::signal(writer.pid(), Signal::STOP);
            std::fs::write(&canary, "never synced").unwrap();
            mount.cut_power();
            writer.stop(Signal::KILL);
        });
        mount.restart();
        let survived = std::fs::read(&canary).is_ok_and(|bytes| bytes == b"never synced");
        assert!(!survived, "the power loss dropped nothing, so it proves nothing");
        load.audit(&dir);
    }
}

#[test]
fn a_full_disk_refuses_commits_and_all_else_goes_on() {
    let Some(mount) = Mount::tmpfs("48m") else { return };
    let (dir, mut load) = (mount.path().join("store"), Load::new(4));
    for life in 0..3 {
        let mut node = Node::start(&dir, &flags(life));
        assert_eq!(load.send(&node, 200), [""; 0]);

        // Something else takes every last block.
        let filler = mount.fill();
        let refusals = support::eventually("commits are refused", || {
            Some(load.send(&node, 200)).filter(|errors| !errors.is_empty())
        });
        assert!(refusals.iter().all(|message| message.contains("disk_full")), "{refusals:?}");
        node.call(["scan", "--shard", "0"]).run().success();

        node.process.stop(Signal::KILL);
        let mut node = Node::start(&dir, &flags(life));
        load.delete_shard(&node, life as u32);

        drop(filler);
        support::eventually("commits resume", || load.send(&node, 50).is_empty().then_some(()));
        node.process.stop(Signal::KILL);
        load.audit(&dir);
    }
}

#[test]
fn a_store_that_was_just_copied_keeps_what_it_saves_through_a_power_loss() {
    let Some(mount) = Mount::ext4() else { return };
    let (old, dir) = (tempfile::tempdir().unwrap(), mount.path().join("store"));
    let put =
        |shard| format!(r#"{{"ops":[{{"op":"put","shard":{shard},"key":"k","value":"v"}}]}}"#);
    shardroot(["apply", "--create"]).dir(old.path()).input(put(1)).run().success();
    let copied = std::process::Command::new("cp").arg("-a").args([old.path(), &dir]).status();
    assert!(copied.unwrap().success());
    let mut node = Node::start(&dir, &[]);
    node.call(["apply"]).input(put(2)).run().success();
    node.process.stop(Signal::KILL);
    mount.cut_power();
    mount.restart();
    let node = Node::start(&dir, &[]);
    for shard in ["1", "2"] {
        node.call(["get", "--shard", shard, "k"]).run().success();
    }
}
