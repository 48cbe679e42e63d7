//! A command that is run again finishes the plan that it began, and no other.

use std::time::{Duration, SystemTime};

use prost::Message;
use shardroot_backup::{Lease, Place};
use shardroot_server::cluster::seat_of;
use shardroot_wire::pb::CreateRequest;

use super::backups::{covers, put_and_back_up, restore, two_backed_up};
use super::recreation::{recreate, seed, two_of};
use super::rig::Rig;
use super::slips::{ask, map_of};
use crate::support::{Call, Signal, eventually, shardroot};

/// Runs `command` until it has created only partition 0, and gives the second node an empty disk.
fn fail_half_way(rig: &mut Rig, command: Call) {
    rig.fail_to_found(1, command, 1);
    rig.destroy(1);
    rig.start(1);
}

#[test]
fn init_does_not_start_a_partition_empty_that_was_planned_with_a_store() {
    let (old, mut new) = (two_of(2), Rig::blank(2, &[]));
    (0..2).for_each(|machine| seed(&new, machine, &old.path(machine)));
    let first = new.init(2, 1);
    fail_half_way(&mut new, first);
    new.init(2, 1).run().fails_with("would start empty");
    seed(&new, 1, &old.path(1));
    new.init(2, 1).run().success();
    assert_eq!(new.get(0, 1), "one");
}

#[test]
fn a_lone_partition_saves_nothing_that_a_later_init_could_not_know_of() {
    let mut rig = Rig::blank(2, &[]);
    shardroot(["apply", "--create", "--shards=8"]).dir(rig.path(1)).input("").run().success();
    let first = rig.init(2, 1);
    fail_half_way(&mut rig, first);
    let create = CreateRequest { map: Some(map_of(&rig, 0)), partition: 1, ..Default::default() };
    rig.kill(0);
    // As a command does that dies at that moment.
    ask(&rig, 1, async |mut node| {
        while seat_of(&rig.path(1)).is_none() {
            tokio::time::timeout(Duration::from_secs(1), node.create(create.clone())).await.ok();
        }
    });
    eventually("it says why it waits", || {
        let put = rig.put(1, 1, "unknown to all").args(["--timeout=300ms"]).run();
        assert!(!put.status.success(), "it has saved a commit");
        (put.stderr + &put.stdout).contains("a node of partition 0").then_some(())
    });
    rig.start(0);
    rig.put(1, 1, "one").run().success();
    rig.destroy(1);
    rig.start(1);
    rig.init(2, 1).run().fails_with("was created before");
}

#[test]
fn a_restore_is_not_finished_to_another_time_than_it_began_with() {
    let (all, old) = two_backed_up();
    let time = SystemTime::now() + Duration::from_secs(1);
    (0..2).for_each(|machine| covers(&old, machine, time + Duration::from_secs(1)));
    put_and_back_up(&old, 0, 0, "a mistake", all.path());
    drop(old);
    let at = format!("--at={}", humantime::format_rfc3339_micros(time));
    for (first, second) in [(None, Some(&at)), (Some(&at), None)] {
        // A restore needs an empty directory, so the obstacle must come after it.
        let mut new = Rig::blank(2, &["--shards=16"]);
        restore(&new, 2, 1, all.path()).args(first).run().fails_with("shards");
        (0..2).for_each(|machine| new.kill(machine));
        new.flags.clear();
        new.start_all(0..2);
        let command = restore(&new, 2, 1, all.path()).args(first);
        fail_half_way(&mut new, command);
        restore(&new, 2, 1, all.path()).args(second).run().fails_with("an earlier run");
        restore(&new, 2, 1, all.path()).args(first).run().success();
        assert_eq!(new.get(0, 0), first.map_or("a mistake", |_| "zero"));
    }
}

#[test]
fn a_recreation_is_finished_though_only_its_founder_has_heard_of_it() {
    let mut rig = two_of(2);
    seed(&rig, 2, &rig.path(1));
    rig.kill(1);
    rig.start_all(3..5);
    // Its store takes long enough to open that the command can be ended, and begun again, meanwhile.
    rig.flags.push("--fsync-delay=200ms".into());
    rig.start(2);
    let manifests = || {
        let files = rig.path(2).join("manifests").read_dir().unwrap();
        Vec::from_iter(files.map(|it| it.unwrap().file_name()))
    };
    let (before, mut first) = (manifests(), recreate(&rig, &[2, 3, 4]).spawn());
    eventually("the founder has begun", || (manifests() != before).then_some(()));
    first.stop(Signal::KILL);
    recreate(&rig, &[2, 3, 4]).run().success();
    assert_eq!(rig.get(0, 1), "one");
}

#[test]
fn a_node_with_an_unfinished_restore_is_not_taken_for_blank() {
    let (all, old) = two_backed_up();
    drop(old);
    let new = Rig::blank(6, &[]);
    std::fs::create_dir_all(new.path(1).join("restoring")).unwrap();
    new.init(2, 3).args(["--timeout=1s"]).run().fails_with("has an unfinished restore");
    assert!(!new.path(0).exists());
    restore(&new, 2, 3, all.path()).run().success();
    assert_eq!(new.get(1, 0), "zero");
}

#[test]
fn a_plan_that_is_moved_to_other_machines_still_needs_its_store() {
    let (old, mut new) = (two_of(2), Rig::blank(2, &[]));
    (0..2).for_each(|machine| seed(&new, machine, &old.path(machine)));
    let first = new.init(2, 1);
    fail_half_way(&mut new, first);
    new.start(2);
    recreate(&new, &[2]).run().fails_with("would start empty");
    seed(&new, 2, &old.path(1));
    recreate(&new, &[2]).args(["--renumber"]).run().success();
}

#[test]
fn a_restore_can_be_run_again_before_its_partitions_have_backed_up() {
    let (all, old) = two_backed_up();
    drop(old);
    let mut new = Rig::blank(2, &[]);
    restore(&new, 2, 1, all.path()).run().success();
    // As a new node does when it takes the lease.
    let place = Place::of_partition(all.path().to_str().unwrap(), 0).unwrap().unwrap();
    let (number, lease) = Lease::read(&place).unwrap();
    let map = map_of(&new, 0).encode_to_vec();
    assert!(Lease { map, ..lease.unwrap() }.succeed(&place, number).unwrap());
    restore(&new, 2, 1, all.path()).run().success();
    new.destroy(0);
    new.start(0);
    restore(&new, 2, 1, all.path()).run().fails_with("after its newest backup");
}

#[test]
fn a_rerun_that_plans_from_more_raises_what_the_next_must_have() {
    let (old, mut new) = (two_of(2), Rig::blank(2, &[]));
    [(0, 0), (1, 1), (9, 1)].into_iter().for_each(|(to, from)| seed(&new, to, &old.path(from)));
    new.fail_to_found(1, new.init(2, 1), 1);
    shardroot(["put", "--shard=1", "k", "later"]).dir(new.path(1)).run().success();
    let second = new.init(2, 1);
    fail_half_way(&mut new, second);
    std::fs::rename(new.path(9), new.path(1)).unwrap();
    new.init(2, 1).run().fails_with("planned it from a store at seq 2");
}

#[test]
fn an_init_that_a_later_node_would_refuse_creates_nothing() {
    let rig = Rig::blank(2, &["--shards=16"]);
    shardroot(["apply", "--create", "--shards=8"]).dir(rig.path(1)).input("").run().success();
    rig.init(2, 1).run().fails_with("shards");
    assert_eq!(seat_of(&rig.path(0)), None);
}

#[test]
fn the_first_partition_saves_nothing_until_another_knows_of_it() {
    for replicas in [1, 3] {
        let mut rig = Rig::blank(2 * replicas, &[]);
        rig.fail_to_found(replicas, rig.init(2, replicas), 1);
        eventually("it says why it waits", || {
            let put = rig.put(0, 0, "unknown to all").args(["--timeout=1s"]).run();
            assert!(!put.status.success(), "it has saved a commit");
            (put.stderr + &put.stdout).contains("this partition is new").then_some(())
        });
        rig.init(2, replicas).run().success();
        (0..2 * replicas).for_each(|machine| rig.kill(machine));
        rig.start_all(0..replicas);
        rig.put(0, 0, "zero").run().success();
    }
}
