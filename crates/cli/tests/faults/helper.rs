//! The same faults, while a helper process has the logs mapped.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use shardroot_store::disk::Files;
use shardroot_store::env::Env;
use shardroot_store::format::manifest::Manifest;
use shardroot_store::layout::Layout;

use crate::load::{Load, SHARDS};
use crate::mounts::Mount;
use crate::support::{self, Node, Signal, eventually};

fn maps_logs(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/maps")).is_ok_and(|maps| maps.contains("/logs/"))
}

fn threads(pid: u32) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().map(|task| task.path())
}

fn children(pid: u32) -> Vec<u32> {
    let lists: String =
        threads(pid).flat_map(|it| fs::read_to_string(it.join("children"))).collect();
    lists.split_whitespace().map(|pid| pid.parse().unwrap()).collect()
}

/// Whether a thread of the node, or its helper, is in a wait that nothing can interrupt.
fn waits_for_disk(pid: u32) -> bool {
    let helpers = children(pid).into_iter().map(|pid| format!("/proc/{pid}").into());
    let mut stats = threads(pid).chain(helpers).flat_map(|it| fs::read_to_string(it.join("stat")));
    stats.any(|stat| stat.contains(") D "))
}

/// Starts a node, and loads it until its helper has logs mapped.
fn busy_node(dir: &Path, load: &mut Load) -> (Node, u32) {
    busy_node_with(dir, load, &[])
}

fn busy_node_with(dir: &Path, load: &mut Load, flags: &[&str]) -> (Node, u32) {
    let node = Node::start(dir, &[&["--shards", SHARDS], flags].concat());
    let helper = eventually("a helper maps logs", || {
        assert_eq!(load.send(&node, 500), [""; 0]);
        children(node.process.pid()).into_iter().find(|&pid| maps_logs(pid))
    });
    assert!(!maps_logs(node.process.pid()));
    (node, helper)
}

#[test]
fn a_sync_by_the_node_covers_what_its_helper_copied() {
    let Some(mount) = Mount::ext4() else { return };
    let (dir, mut load) = (mount.path().join("store"), Load::new(5));
    for is_checkpointed in [true, false] {
        let (mut node, _) = busy_node(&dir, &mut load);
        assert_eq!(load.send(&node, 500), [""; 0]);
        // After the checkpoint that closes the store, no record's copy is used.
        if is_checkpointed {
            node.process.stop(Signal::TERM);
            mount.cut_power();
        } else {
            support::signal(node.process.pid(), Signal::STOP);
            mount.cut_power();
            node.process.stop(Signal::KILL);
        }
        mount.restart();
        load.audit(&dir);
    }
}

#[test]
fn power_loss_amid_copies_loses_nothing_and_leaves_no_trace() {
    let Some(mount) = Mount::ext4() else { return };
    let (dir, mut load) = (mount.path().join("store"), Load::new(8));
    for _ in 0..4 {
        let (mut node, _) = busy_node(&dir, &mut load);
        load.run_until_fault(node.call(["apply", "--in-flight", "400"]).spawn(), |client| {
            support::signal(node.process.pid(), Signal::STOP);
            mount.cut_power();
            node.process.stop(Signal::KILL);
            client.stop(Signal::KILL);
        });
        mount.restart();
        load.audit(&dir);
    }
}

/// Recovery reads the later parts from the records, so only a checkpoint makes a mapped write count.
#[test]
fn a_checkpoint_under_load_covers_the_logs_that_are_still_mapped() {
    let Some(mount) = Mount::ext4() else { return };
    let (dir, mut load) = (mount.path().join("store"), Load::new(9));
    let covered = || {
        let files = Files::new(Env::os(&dir).disk, 0);
        let newest = Layout::newest_generation(&files).and_then(|it| Manifest::read(&files, it));
        newest.map_or(0, |manifest| manifest.overview.position.head.seq)
    };
    for loses_power in [true, false, true] {
        // So short a history calls for several checkpoints a second.
        let (mut node, _) = busy_node_with(&dir, &mut load, &["--history", "2s"]);
        assert_eq!(load.send(&node, 500), [""; 0]);
        let copied = node.call(["status"]).run().success().last()["seq"].as_u64().unwrap();
        eventually("a checkpoint covers those copies", || {
            assert_eq!(load.send(&node, 500), [""; 0]);
            (covered() >= copied).then_some(())
        });
        load.run_until_fault(node.call(["apply", "--in-flight", "400"]).spawn(), |client| {
            support::signal(node.process.pid(), Signal::STOP);
            if loses_power {
                mount.cut_power();
            }
            node.process.stop(Signal::KILL);
            client.stop(Signal::KILL);
        });
        if loses_power {
            mount.restart();
        }
        load.audit(&dir);
    }
}

#[test]
fn a_node_answers_while_its_helper_waits_for_a_frozen_disk() {
    let Some(mount) = Mount::ext4() else { return };
    let (dir, mut load) = (mount.path().join("store"), Load::new(6));
    let (mut node, _) = busy_node(&dir, &mut load);
    let (frozen, pid) = (mount.freeze(), node.process.pid());
    let calls = [(); 5].map(|()| node.call(["status"]));
    std::thread::scope(|scope| {
        scope.spawn(move || {
            // Each call takes memory, and reading the mappings takes the lock that a fault holds.
            eventually("a write waits for the disk", || waits_for_disk(pid).then_some(()));
            for call in calls {
                call.run().success();
                assert!(!maps_logs(pid));
            }
            drop(frozen);
        });
        load.send(&node, 500);
    });
    eventually("commits resume", || load.send(&node, 50).is_empty().then_some(()));
    node.process.stop(Signal::KILL);
    load.audit(&dir);
}

#[test]
fn a_full_disk_refuses_commits_with_the_reason() {
    let Some(mount) = Mount::tmpfs("96m") else { return };
    let (dir, mut load) = (mount.path().join("store"), Load::new(7));
    let (mut node, _) = busy_node(&dir, &mut load);
    let filler = mount.fill();
    let refusals = eventually("commits are refused", || {
        Some(load.send(&node, 500)).filter(|errors| !errors.is_empty())
    });
    assert!(refusals.iter().all(|message| message.contains("disk_full")), "{refusals:?}");
    drop(filler);
    eventually("commits resume", || load.send(&node, 50).is_empty().then_some(()));
    node.process.stop(Signal::KILL);
    load.audit(&dir);
}

#[test]
#[expect(unsafe_code, reason = "rustix has no open-file-description locks")]
fn a_helper_dies_with_its_node_and_the_next_writer_waits_for_that() {
    let (dir, mut load) = (tempfile::tempdir().unwrap(), Load::new(8));
    let (mut node, helper) = busy_node(dir.path(), &mut load);
    let lock = fs::File::open(dir.path().join("lock")).unwrap();
    let inode = format!(":{} 1 1", lock.metadata().unwrap().ino());
    let locks = |kind: &str| {
        let all = fs::read_to_string("/proc/locks").unwrap();
        all.lines().filter(|line| line.contains(kind) && line.ends_with(&inode)).count()
    };
    // Paused, the node cannot end its helper, and the helper cannot see a hang-up.
    support::signal(node.process.pid(), Signal::STOP);
    if maps_logs(helper) {
        support::signal(helper, Signal::STOP);
        // A read of the machine's list can skip a line, and the helper may be dying already.
        let files = fs::read_dir(format!("/proc/{helper}/fdinfo")).into_iter().flatten().flatten();
        let held: String = files.flat_map(|file| fs::read_to_string(file.path())).collect();
        let has_lock = held.lines().any(|line| line.contains("READ") && line.ends_with(&inode));
        assert!(has_lock || !maps_logs(helper), "it can write, and holds no lock: {held}");
    }
    node.process.stop(Signal::KILL);
    eventually("the helper dies", || (locks("READ") == 0).then_some(()));

    // This stands for one that is slow to die.
    let (l_type, l_whence) = (libc::F_RDLCK as i16, libc::SEEK_SET as i16);
    let byte = libc::flock { l_type, l_whence, l_start: 1, l_len: 1, l_pid: 0 };
    // SAFETY: the descriptor is open, and the command takes a pointer to one `flock`.
    assert_eq!(unsafe { libc::fcntl(lock.as_raw_fd(), libc::F_OFD_SETLK, &raw const byte) }, 0);
    std::thread::scope(|scope| {
        let auditing = scope.spawn(|| load.audit(dir.path()));
        eventually("the next writer waits", || (locks("->") == 1).then_some(()));
        drop(lock);
        auditing.join().unwrap();
    });
}
