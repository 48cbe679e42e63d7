//! A lone node grows to three.

use std::fs;

use super::rig::{Rig, copy_dir, reports};
use crate::support::{Call, Ran, Signal, eventually, shardroot};

pub fn add_replicas(rig: &Rig, lone: usize, new: [usize; 2]) -> Call {
    let new = new.map(|machine| format!("z{}={}", machine % 3, rig.addr(machine)));
    rig.call_at(lone, &["cluster", "add-replicas"]).args(new)
}

fn try_backup(rig: &Rig, machine: usize) -> Ran {
    // Commits can resume before a follower has the new leader's word that it is current.
    eventually("the directory is fresh", || {
        let backup = shardroot(["backup", "--to"]).args([rig.path("backups")]);
        Some(backup.dir(rig.path(machine)).run()).filter(|ran| !ran.stderr.contains("is stale"))
    })
}

fn backup(rig: &Rig, machine: usize) -> u64 {
    try_backup(rig, machine).success().last()["seq"].as_u64().unwrap()
}

/// A stopped node in no cluster, with one backup.
fn backed_up_alone() -> Rig {
    let mut rig = Rig::blank(0, &[]);
    rig.start_alone(0);
    rig.put(0, 0, "alone").run().success();
    backup(&rig, 0);
    rig.take(0).stop(Signal::TERM);
    rig
}

#[test]
fn new_copies_continue_the_backups_of_a_lost_first_node_and_a_grown_copy_does_not() {
    let mut rig = backed_up_alone();
    copy_dir(&rig.path(0), &rig.path(3));
    for first in [0, 3] {
        rig.start_alone(first);
        rig.start_all([first + 1, first + 2]);
        add_replicas(&rig, first, [first + 1, first + 2]).run().success();
        rig.put(first, 0, &format!("from {first}")).run().success();
    }
    for machine in 3..6 {
        try_backup(&rig, machine).fails_with("another copy of this store");
    }
    rig.destroy(0);
    backup(&rig, 1);
    backup(&rig, 2);
}

#[test]
fn a_seeded_partition_continues_the_backups_of_its_lost_seed() {
    let mut rig = backed_up_alone();
    rig.start_all(0..3);
    rig.init(1, 3).run().success();
    rig.healthy();
    rig.destroy(0);
    backup(&rig, 1);
}

#[test]
fn a_node_in_no_cluster_grows_under_its_clients_observers_feeds_and_backups() {
    let mut rig = Rig::blank(0, &[]);
    rig.start_alone(0);
    rig.call(&["cluster", "status"]).run().fails_with("in no cluster");
    let mut traffic = rig.traffic();
    let observer = shardroot(["observe", "--follow"]).dir(rig.path(0)).spawn();
    let feed = rig.call(&["watch", "--from", "0"]).spawn();
    backup(&rig, 0);

    rig.start_all(1..3);
    let placed = add_replicas(&rig, 0, [1, 2]).run().success().last();
    assert_eq!(placed["nodes"].as_array().unwrap().len(), 3);
    assert_eq!(add_replicas(&rig, 0, [1, 2]).run().success().last(), placed);
    traffic.flows();
    let seq = backup(&rig, 0);
    (1..=seq).for_each(|seq| assert_eq!(feed.line()["seq"], seq));
    eventually("the observer is fresh", || {
        let line = observer.line();
        assert_ne!(line["reason"], "replaced");
        (line["stale"] == false && line["seq"].as_u64() >= Some(seq)).then_some(())
    });

    // The client was given only this node's address. The node starts again as it always did.
    rig.kill(0);
    traffic.flows();
    assert!(backup(&rig, 1) > seq);
    rig.start_alone(0);
    rig.check(traffic);
}

#[test]
fn a_growth_outlives_its_command_and_its_node_and_can_be_given_up() {
    outlive_and_give_up(true);
}

#[test]
fn with_no_catalogue_that_node_must_be_confirmed() {
    outlive_and_give_up(false);
}

fn outlive_and_give_up(has_catalogue: bool) {
    let mut rig = Rig::blank(1, &[]);
    rig.init(1, 1).run().success();
    if has_catalogue {
        rig.add_catalogue();
    }
    let mut traffic = rig.traffic();
    rig.start(1);
    // This one takes days to copy a store.
    rig.flags.push("--fsync-delay=1h".into());
    rig.start(2);
    rig.flags.clear();
    let mut command = add_replicas(&rig, 0, [1, 2]).spawn();
    rig.status_when("one has its copy", |status| reports(status, "does not vote yet"));
    command.stop(Signal::KILL);
    rig.kill(2);
    rig.kill(0);
    rig.start(0);
    if !has_catalogue {
        rig.confirm(0);
    }
    traffic.flows();

    rig.start_all([4, 5]);
    add_replicas(&rig, 0, [4, 5]).run().fails_with("--abandon");
    let abandon = ["cluster", "add-replicas", "--abandon"];
    let placed = rig.call_at(0, &abandon).run().success().last();
    assert_eq!(placed["nodes"].as_array().unwrap().len(), 1);
    traffic.flows();
    add_replicas(&rig, 0, [1, 5]).run().fails_with("empty directory");
    rig.kill(1);
    add_replicas(&rig, 0, [4, 5]).run().success();
    rig.call_at(0, &abandon).run().fails_with("has voted");
    rig.check(traffic);
}

#[test]
fn a_refused_growth_leaves_a_node_in_no_cluster() {
    let mut rig = Rig::blank(0, &[]);
    rig.start_alone(0);
    rig.start_all([1, 2, 4]);
    rig.start_alone(5);
    add_replicas(&rig, 0, [1, 4]).run().fails_with("both in zone");
    add_replicas(&rig, 0, [1, 2]).args(["--zone=z2"]).run().fails_with("both in zone");
    add_replicas(&rig, 0, [1, 5]).run().fails_with("in no cluster");
    add_replicas(&rig, 0, [8, 1]).run().fails_with("nothing was changed");
    assert!(!rig.path(0).join("member").exists() && !rig.path(1).exists());
}

#[test]
fn a_copy_from_before_the_growth_stops_once_a_peer_calls() {
    let mut rig = Rig::blank(3, &[]);
    rig.init(1, 1).run().success();
    rig.take(0).stop(Signal::TERM);
    copy_dir(&rig.path(0), &rig.path("old"));
    rig.start(0);
    add_replicas(&rig, 0, [1, 2]).run().success();
    rig.put(0, 0, "new").run().success();
    rig.destroy(0);
    let serve = rig.serve(0).dir(rig.path("old")).args(["--cluster", "test"]);
    serve.run().left_over_with("has grown");
    fs::remove_dir_all(rig.path("old")).unwrap();
    rig.start(0);
    rig.healthy();
    assert_eq!(rig.get(0, 0), "new");
}

#[test]
fn with_no_catalogue_a_copy_of_a_lone_nodes_directory_waits_to_be_confirmed_once() {
    let mut rig = Rig::blank(1, &[]);
    rig.init(1, 1).run().success();
    rig.put(0, 0, "old").run().success();
    rig.kill(0);
    fs::rename(rig.path(0), rig.path("original")).unwrap();
    copy_dir(&rig.path("original"), &rig.path(0));
    rig.start(0);
    waits_as_a_copy(&rig);
    rig.confirm(0);
    rig.kill(0);
    rig.start(0);
    assert_eq!(rig.get(0, 0), "old");
}

#[test]
fn with_no_catalogue_files_from_before_a_growth_that_are_copied_back_wait_too() {
    let mut rig = Rig::blank(3, &[]);
    rig.init(1, 1).run().success();
    rig.put(0, 0, "old").run().success();
    rig.kill(0);
    copy_dir(&rig.path(0), &rig.path("copy"));
    rig.start(0);
    assert_eq!(rig.get(0, 0), "old");
    add_replicas(&rig, 0, [1, 2]).run().success();
    (0..3).for_each(|node| rig.kill(node));
    // The seat is written over, and so keeps the inode that it has by now.
    let mut find = std::process::Command::new("find");
    find.arg(rig.path(0)).args(["-mindepth", "1", "!", "-name", "member", "-delete"]);
    assert!(find.status().unwrap().success());
    copy_dir(&rig.path("copy/."), &rig.path(0));
    rig.start(0);
    waits_as_a_copy(&rig);
}

fn waits_as_a_copy(rig: &Rig) {
    eventually("it says why it waits", || {
        let get = rig.call_at(0, &["get", "--timeout=1s", "--shard=1", "k"]).run();
        assert!(!get.status.success(), "the original may have grown since");
        get.stderr.contains("its directory is a copy").then_some(())
    });
}
