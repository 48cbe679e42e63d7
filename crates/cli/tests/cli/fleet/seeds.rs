//! What a store must show before a partition starts from it, and what it becomes.

use std::fs;

use super::recreation::{recreate, seed, two_of};
use super::rig::{Rig, copy_dir};
use crate::support::{Signal, shardroot};

fn put_alone(rig: &Rig, machine: usize) {
    let put = shardroot(["put", "--create", "--shards=8", "--shard=1", "k", "alone"]);
    put.dir(rig.path(machine)).run().success();
}

#[test]
fn a_seed_that_was_written_to_alone_does_not_outrank_a_survivor() {
    let mut rig = Rig::blank(4, &["--shards=8"]);
    rig.init(1, 3).run().success();
    rig.put(0, 0, "in the backup").run().success();
    let [leader, ..] = rig.roles();
    seed(&rig, 3, &rig.path(leader));
    rig.put(leader, 0, "only in the logs").run().success();
    (0..3).for_each(|machine| rig.kill(machine));
    rig.start(leader);
    // At the survivor's seq, and then past it.
    for _ in 0..2 {
        put_alone(&rig, 3);
        let recreate = ["cluster", "add-partition", "--recreate=0", &format!("z={}", rig.addr(3))];
        rig.call_at(leader, &recreate).run().fails_with("may have other commits");
    }
}

#[test]
fn a_lone_node_that_stopped_at_a_root_which_nobody_was_given_can_be_moved() {
    let mut rig = two_of(3);
    let copy = |rig: &Rig| {
        fs::remove_dir_all(rig.path(2)).ok();
        copy_dir(&rig.path(1), &rig.path(2));
        fs::remove_file(rig.path(2).join("member")).unwrap();
    };
    for value in ["before one crash", "before another"] {
        rig.put(0, 1, value).run().success();
        rig.kill(1);
        copy(&rig);
        recreate(&rig, &[2]).run().fails_with("had not stopped cleanly");
        rig.start(1);
        assert_eq!(rig.get(0, 1), value);
        assert!(rig.take(1).stop(Signal::TERM).success());
        rig.start(1);
    }
    rig.take(1).stop(Signal::TERM);
    copy(&rig);
    recreate(&rig, &[2]).run().success();
    assert_eq!(rig.get(0, 1), "before another");
}

#[test]
fn partitions_that_are_split_from_one_store_share_no_epoch() {
    let mut rig = Rig::blank(0, &[]);
    put_alone(&rig, 0);
    (1..3).for_each(|machine| copy_dir(&rig.path(0), &rig.path(machine)));
    rig.start_all(0..3);
    rig.init(2, 1).args(["--renumber"]).run().success();
    let add = ["cluster", "add-partition", "--renumber", &format!("z={}", rig.addr(2))];
    rig.call_at(0, &add).run().success();
    let [a, b, c] = [0, 1, 2].map(|machine| {
        let seat = shardroot_server::cluster::seat_of(&rig.path(machine));
        seat.unwrap().store.unwrap().epoch
    });
    assert!(a != b && b != c && a != c, "{a}, {b} and {c}");
}

#[test]
fn a_survivor_that_has_lost_its_seat_stops_a_recreation_too() {
    let mut rig = two_of(3);
    seed(&rig, 2, &rig.path(1));
    rig.put(0, 1, "since the backup").run().success();
    rig.take(1).stop(Signal::TERM);
    fs::remove_file(rig.path(1).join("member")).unwrap();
    rig.start(1);
    recreate(&rig, &[2]).run().fails_with("at seq 2, and these nodes only at 1");
    recreate(&rig, &[1]).run().success();
    assert_eq!(rig.get(0, 1), "since the backup");
}

#[test]
fn init_names_every_partition_that_its_override_would_start_empty() {
    let (old, new) = (two_of(2), Rig::blank(3, &[]));
    seed(&new, 0, &old.path(0));
    new.init(3, 1).run().fails_with("partition 1 would").fails_with("partition 2 would");
}

#[test]
fn a_crashed_replica_with_no_seat_is_named_at_its_last_commit_and_can_be_gone_on_from() {
    let mut rig = Rig::blank(9, &["--shards=8"]);
    rig.init(2, 3).run().success();
    rig.put(0, 1, "in the backup").run().success();
    seed(&rig, 6, &rig.path(3));
    rig.put(0, 1, "only in the logs").run().success();
    let survivor = 3;
    rig.status_when("every copy has it", |status| {
        status["partitions"][1]["nodes"].as_array().unwrap().iter().all(|node| node["seq"] == 2)
    });
    (3..6).for_each(|machine| rig.kill(machine));
    fs::remove_file(rig.path(survivor).join("member")).unwrap();
    rig.start(survivor);
    recreate(&rig, &[6, 7, survivor]).run().fails_with("one at seq 2");
    recreate(&rig, &[6, 7, 8]).run().fails_with("`backup --durable`");

    rig.kill(survivor);
    fs::remove_dir_all(rig.path(6)).unwrap();
    let place = rig.path("new place");
    let backup = shardroot(["backup", "--durable", "--in-flight=keep", "--to"]);
    backup.args([&place]).dir(rig.path(survivor)).run().success();
    shardroot(["restore", "--from"]).args([&place]).dir(rig.path(6)).run().success();
    recreate(&rig, &[6, 7, 8]).run().success();
    assert_eq!(rig.get(0, 1), "only in the logs");
}
