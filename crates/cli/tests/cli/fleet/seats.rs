//! A directory with no seat or a damaged one, and a node that holds the only seat.

use std::collections::BTreeSet;
use std::fs;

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
    rig.start_alone(0);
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
