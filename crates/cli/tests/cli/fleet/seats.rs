//! A directory with no seat or a damaged one, and a node that holds the only seat.

use std::collections::BTreeSet;
use std::fs;
use std::thread::sleep;
use std::time::Duration;

use shardroot_server::cluster::seat_of;

use super::growth::add_replicas;
use super::rig::{Rig, copy_dir};
use crate::support::{Call, Signal, eventually};

#[test]
fn a_grown_node_serves_neither_an_old_directory_nor_a_new_one_with_the_command_that_it_had() {
    let mut rig = Rig::blank(0, &[]);
    rig.start_alone(0);
    rig.put(0, 0, "old").run().success();
    rig.take(0).stop(Signal::TERM);
    copy_dir(&rig.path(0), &rig.path("old"));
    rig.start_alone(0);
    rig.start_all(1..3);
    add_replicas(&rig, 0, [1, 2]).run().success();
    rig.put(0, 0, "new").run().success();
    rig.destroy(0);
    for dir in ["old", "empty"] {
        let _node = rig.serve(0).dir(rig.path(dir)).args(["--create"]).spawn();
        eventually("it stops serving", || {
            let get = rig.call_at(0, &["get", "--timeout=300ms", "--shard=1", "k"]).run();
            get.stderr.contains("is no copy of that").then_some(())
        });
    }
    rig.start(0);
    rig.healthy();
    assert_eq!(rig.get(0, 0), "new");
}

#[test]
fn a_node_that_missed_a_replacement_leaves_the_former_members_machine_alone() {
    let mut rig = Rig::three(&[]);
    rig.start_all(3..5);
    rig.kill(2);
    for (old, new) in [(2, 3), (1, 4)] {
        rig.call_at(0, &["cluster", "replace", &rig.addr(old), &rig.addr(new)]).run().success();
    }
    rig.destroy(1);
    fs::rename(rig.path(2), rig.path("old")).unwrap();
    // It calls all its old peers at once, and goes on until one says that it has been replaced.
    let come_back = |rig: &mut Rig| {
        copy_dir(&rig.path("old"), &rig.path(2));
        rig.start(2);
        eventually("it has called", || {
            let get = rig.call_at(2, &["get", "--timeout=300ms", "--shard=1", "k"]).run();
            get.status.success().then_some(())
        });
        sleep(Duration::from_secs(1));
        rig.destroy(2);
    };

    rig.start(1);
    come_back(&mut rig);
    assert_eq!(seat_of(&rig.path(1)), None);

    rig.kill(1);
    fs::remove_dir_all(rig.path(1)).ok();
    rig.start_alone(1);
    come_back(&mut rig);
    rig.call_at(1, &["put", "--timeout=10s", "--shard=1", "k", "v"]).run().success();
}

#[test]
fn peers_say_who_a_node_with_a_damaged_member_file_is() {
    let mut rig = Rig::three(&[]);
    rig.put(0, 0, "kept").run().success();
    (0..3).for_each(|machine| rig.kill(machine));
    let file = rig.path(2).join("member");
    let mut bytes = fs::read(&file).unwrap();
    bytes[40] ^= 1;
    fs::write(&file, bytes).unwrap();
    rig.start_all(0..3);
    rig.healthy();
    assert_eq!(rig.get(2, 0), "kept");
}

/// The files read as damaged for a while, and nobody is left to say who the nodes are.
#[test]
fn nodes_take_their_seats_once_their_member_files_can_be_read_again() {
    let mut rig = Rig::three(&[]);
    rig.put(0, 0, "kept").run().success();
    (0..3).for_each(|machine| rig.kill(machine));
    let files = [0, 1, 2].map(|machine| rig.path(machine).join("member"));
    let whole = files.each_ref().map(|file| fs::read(file).unwrap());
    files.iter().for_each(|file| fs::write(file, "").unwrap());
    rig.start_all(0..3);
    for machine in 0..3 {
        rig.call_at(machine, &["get", "--timeout=300ms", "--shard=1", "k"]).run();
    }
    files.iter().zip(whole).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    rig.healthy();
    assert_eq!(rig.get(2, 0), "kept");
}

#[test]
fn a_sole_voter_answers_the_commit_that_it_has_taken_before_it_stops() {
    let mut rig = Rig::blank(0, &[]);
    rig.start_alone(0);
    rig.flags.push("--fsync-delay=1h".into());
    rig.start_all(1..3);
    let _growth = add_replicas(&rig, 0, [1, 2]).spawn();
    rig.status_when("it has begun to grow", |it| it["partitions"][0]["nodes"][2].is_object());
    rig.call_at(0, &["cluster", "add-replicas", "--abandon"]).run().success();
    rig.take(0).stop(Signal::TERM);
    // Longer than a leader looks for an heir.
    rig.flags = vec!["--fsync-delay=1s".into()];
    rig.start_in_doubt(0);
    let mut put = rig.call_at(0, &["put", "--timeout=15s", "--shard=1", "k", "v"]).spawn();
    eventually("the commit is being written", || {
        fs::read_dir(rig.path(0).join("logs")).ok()?.next()?.ok()
    });
    rig.signal(0, Signal::TERM);
    assert!(put.wait().success());
}

#[test]
fn two_inits_at_once_make_one_cluster() {
    for _ in 0..3 {
        let rig = Rig::blank(4, &[]);
        let inits = [(); 2].map(|()| rig.init(4, 1));
        let ends = inits.map(Call::spawn).map(|mut init| init.wait());
        assert!(ends.iter().any(|end| end.success()));
        let clusters = (0..4).map(|machine| seat_of(&rig.path(machine)).unwrap().cluster.unwrap());
        assert_eq!(BTreeSet::from_iter(clusters.map(|it| it.nonce)).len(), 1);
    }
}

/// Of two commands at once, the one that does not get that partition must have changed nothing.
#[test]
fn an_init_seats_no_other_node_until_it_has_its_first_partition() {
    let mut rig = Rig::blank(0, &["--fsync-delay=1h"]);
    rig.start(0);
    rig.flags.clear();
    rig.start_all(1..4);
    let _init = rig.init(4, 1).spawn();
    eventually("the first is being created", || fs::read_dir(rig.path(0)).ok()?.next()?.ok());
    sleep(Duration::from_secs(2));
    assert_eq!([1, 2, 3].map(|machine| seat_of(&rig.path(machine))), [None, None, None]);
    rig.kill(0);
}
