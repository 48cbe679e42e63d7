//! `add-partition` gives a number out once, and to the right data.

use std::fs;

use shardroot_wire::pb::{ClusterMap, Host, Placement};

use super::growth::add_replicas;
use super::rig::{Rig, copy_dir};
use super::slips::{map_of, share};
use crate::support::{Call, Signal, eventually, shardroot};

/// Two lone partitions with a key each, and blank machines after them.
pub fn two_of(machines: usize) -> Rig {
    let rig = Rig::blank(machines, &["--shards=8"]);
    rig.init(2, 1).run().success();
    rig.put(0, 0, "zero").run().success();
    rig.put(0, 1, "one").run().success();
    rig
}

/// Restores a new backup of the store of `from` on a machine of `rig`.
pub fn seed(rig: &Rig, machine: usize, from: &std::path::Path) {
    let place = tempfile::tempdir().unwrap();
    eventually("the directory has the commit", || {
        let backup = shardroot(["backup", "--allow-stale", "--to"]).args([place.path()]).dir(from);
        backup.run().lines().pop().filter(|made| made["seq"] != 0)
    });
    shardroot(["restore", "--from"]).args([place.path()]).dir(rig.path(machine)).run().success();
}

pub fn recreate(rig: &Rig, machines: &[usize]) -> Call {
    let nodes = machines.iter().map(|&it| format!("z{it}={}", rig.addr(it)));
    rig.call_at(0, &["cluster", "add-partition", "--recreate", "1"]).args(nodes)
}

#[test]
fn a_lone_node_is_not_moved_from_a_copy_that_was_made_while_it_ran() {
    let mut rig = two_of(3);
    let copy = |rig: &Rig| {
        fs::remove_dir_all(rig.path(2)).ok();
        copy_dir(&rig.path(1), &rig.path(2));
        fs::remove_file(rig.path(2).join("member")).unwrap();
    };
    rig.signal(1, Signal::STOP);
    copy(&rig);
    rig.signal(1, Signal::CONT);
    rig.put(0, 1, "since the copy").run().success();
    recreate(&rig, &[2]).run().fails_with("It is at seq 2, and these nodes at 1");
    rig.take(1).stop(Signal::TERM);
    recreate(&rig, &[2]).run().fails_with("had not stopped cleanly");
    rig.kill(2);
    copy(&rig);
    rig.start(2);
    recreate(&rig, &[2]).run().success();
    assert_eq!(rig.get(0, 1), "since the copy");
}

#[test]
fn a_node_whose_growth_was_abandoned_moves_as_a_lone_one_does() {
    let mut rig = two_of(2);
    rig.flags.push("--fsync-delay=1h".into());
    rig.start_all([3, 5]);
    rig.flags.pop();
    let mut growth = add_replicas(&rig, 1, [3, 5]).spawn();
    rig.status_when("it has begun to grow", |it| it["partitions"][1]["nodes"][2].is_object());
    growth.stop(Signal::KILL);
    rig.call_at(1, &["cluster", "add-replicas", "--abandon"]).run().success();
    [3, 5].into_iter().for_each(|machine| rig.kill(machine));
    let copy = |rig: &Rig, to: usize| {
        copy_dir(&rig.path(1), &rig.path(to));
        fs::remove_file(rig.path(to).join("member")).unwrap();
    };
    rig.signal(1, Signal::STOP);
    copy(&rig, 2);
    rig.signal(1, Signal::CONT);
    rig.put(0, 1, "since the first copy").run().success();
    // Its log then ends in an election's entry.
    rig.take(1).stop(Signal::TERM);
    rig.start(1);
    rig.confirm(1);
    rig.get(1, 1);
    rig.take(1).stop(Signal::TERM);
    copy(&rig, 4);
    rig.start_all([2, 4]);
    recreate(&rig, &[2]).run().fails_with("is one copy of a partition");
    recreate(&rig, &[4]).run().success();
    assert_eq!(rig.get(0, 1), "since the first copy");
    rig.put(0, 1, "moved").run().success();
    rig.kill(4);
    rig.start(4);
    assert_eq!(rig.get(0, 1), "moved");
}

#[test]
fn a_partition_is_not_recreated_from_another_s_store() {
    let (mut rig, staging) = (two_of(4), two_of(2));
    rig.kill(1);
    seed(&rig, 2, &staging.path(1));
    recreate(&rig, &[2]).run().fails_with("the data of another cluster");
    // The backups of release 0.1.0 have no label.
    seed(&rig, 3, &rig.path(0));
    fs::remove_file(rig.path(3).join("label")).unwrap();
    recreate(&rig, &[3]).run().fails_with("the data of partition 0");
}

#[test]
fn of_two_recreations_at_once_only_one_succeeds() {
    let mut rig = two_of(4);
    (2..4).for_each(|machine| seed(&rig, machine, &rig.path(1)));
    rig.kill(1);
    // Both wait for partition 0, and so read its map before either has changed it.
    rig.signal(0, Signal::STOP);
    let mut commands = [2, 3].map(|machine| recreate(&rig, &[machine]).spawn());
    std::thread::sleep(std::time::Duration::from_millis(300));
    rig.signal(0, Signal::CONT);
    assert_eq!(commands.iter_mut().map(|it| it.wait()).filter(|it| it.success()).count(), 1);
    assert_eq!(rig.get(0, 1), "one");
}

#[test]
fn a_recreation_that_was_only_planned_is_no_licence_to_start_empty() {
    let mut rig = two_of(4);
    rig.kill(1);
    let hosts = vec![Host { id: 7, addr: rig.addr(2), zone: "z2".into() }];
    let plan = Placement { partition: 1, generation: 5, hosts, ..Placement::default() };
    share(&rig, 0, ClusterMap { placements: vec![plan], ..map_of(&rig, 0) });
    recreate(&rig, &[2]).run().fails_with("would start empty");
    recreate(&rig, &[3]).run().fails_with("another command has planned");
    rig.kill(2);
    recreate(&rig, &[3]).run().fails_with("would start empty");
}

#[test]
fn a_second_recreation_beside_an_old_node_does_not_pass_for_a_rerun() {
    let mut rig = two_of(5);
    rig.kill(1);
    let again = |rig: &Rig| recreate(rig, &[2, 3, 4]).args(["--accept-data-loss", "--timeout=5s"]);
    again(&rig).run().success();
    rig.put(0, 1, "new").run().success();
    seed(&rig, 9, &rig.path(4));
    (2..4).for_each(|machine| rig.destroy(machine));
    fs::rename(rig.path(9), rig.path(2)).unwrap();
    rig.start_all(2..4);
    again(&rig).run().fails_with("still hold partition 1");
}

#[test]
fn an_old_node_that_cannot_say_how_much_it_has_stops_a_recreation_and_a_recovery() {
    let mut rig = Rig::blank(7, &["--shards=8"]);
    rig.init(2, 3).run().success();
    rig.put(0, 1, "one").run().success();
    seed(&rig, 6, &rig.path(3));
    (3..6).for_each(|machine| rig.kill(machine));
    rig.start(4);
    rig.flags.push("--fsync-delay=1000s".into());
    rig.start(3);
    let force = ["cluster", "force-recover", "--partition=1", "--accept-data-loss"];
    let commands = [recreate(&rig, &[6]), rig.call_at(0, &force)];
    let ended = commands.map(|it| std::thread::spawn(|| it.run())).map(|it| it.join());
    // It would not stop in time by itself.
    rig.kill(3);
    ended.into_iter().for_each(|ran| drop(ran.unwrap().fails_with("has opened its store")));
}

#[test]
fn a_new_partition_has_as_many_shards_as_the_others() {
    let mut rig = two_of(2);
    rig.flags.clear();
    rig.start(2);
    rig.call(&["cluster", "add-partition", &format!("z={}", rig.addr(2))]).run().success();
    assert_eq!(rig.call(&["status", "--partition=2"]).run().success().last()["shards"], 8);
}

#[test]
fn a_node_that_has_lost_its_map_gives_out_no_live_number() {
    let mut rig = Rig::blank(4, &["--shards=8"]);
    rig.init(3, 1).run().success();
    (0..3).for_each(|machine| rig.kill(machine));
    // One has no spare either, as under release 0.2.0.
    fs::remove_file(rig.path(1).join("map.spare")).ok();
    for machine in [1, 0] {
        fs::write(rig.path(machine).join("map"), "damaged").unwrap();
        rig.start(machine);
        let put = || rig.put(machine, machine as u32, "it serves");
        if machine == 0 {
            put().run().success();
        } else {
            eventually("it waits, since it may have been superseded", || {
                let put = put().args(["--timeout=300ms"]).run();
                assert!(!put.status.success(), "it has saved a commit");
                (put.stderr + &put.stdout).contains("its map are damaged").then_some(())
            });
        }
        let add = ["cluster", "add-partition", &format!("z={}", rig.addr(3)), "--timeout=5s"];
        let added = rig.call_at(machine, &add).run().lines();
        assert!(added.iter().all(|it| it["partition"] == 3), "{added:?}");
        rig.kill(machine);
    }
}

#[test]
fn a_node_whose_map_is_missing_takes_the_spare() {
    let mut rig = two_of(2);
    (0..2).for_each(|machine| rig.kill(machine));
    fs::remove_file(rig.path(0).join("map")).unwrap();
    rig.start(0);
    rig.put(0, 0, "it serves").run().success();
    assert_eq!(map_of(&rig, 0).placements.len(), 2);
}

#[test]
fn a_node_with_no_whole_map_serves_only_once_it_is_given_one() {
    let mut rig = two_of(3);
    seed(&rig, 2, &rig.path(1));
    rig.kill(1);
    recreate(&rig, &[2]).run().success();
    rig.put(0, 1, "new").run().success();
    rig.kill(2);
    // The old node is in no map, so only the new one is ever called.
    for machine in [1, 2] {
        for name in ["map", "map.spare"] {
            fs::write(rig.path(machine).join(name), "damaged").unwrap();
        }
        rig.start(machine);
    }
    eventually("the old node says why it waits", || {
        let get = ["get", "--timeout=300ms", "--partition=1", "--shard=1", "k"];
        let get = rig.call_at(1, &get).run();
        assert!(!get.status.success(), "it serves old data");
        get.stderr.contains("both copies of its map are damaged").then_some(())
    });
    rig.status_when("the new node has been given a map", |status| status["healthy"] == true);
    assert_eq!(rig.get(2, 1), "new");
    rig.take(1).stop(Signal::TERM);
}

#[test]
fn a_recreation_that_creates_nothing_leaves_the_old_node_able_to_serve() {
    let mut rig = two_of(4);
    seed(&rig, 2, &rig.path(1));
    rig.kill(1);
    recreate(&rig, &[2]).args(["--shards=16"]).run().fails_with("nothing was changed");
    rig.fail_to_found(2, recreate(&rig, &[2]), 1);
    assert_eq!(map_of(&rig, 0).placements[1].generation, 0);
    rig.start(1);
    assert_eq!(rig.get(0, 1), "one");
    // Nor is its claim in another's way.
    recreate(&rig, &[3]).run().fails_with("is not lost");
}

#[test]
fn a_recreation_by_an_old_map_does_not_repeat_a_generation() {
    let mut rig = two_of(3);
    seed(&rig, 2, &rig.path(1));
    rig.kill(1);
    let began = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    recreate(&rig, &[2]).run().success();
    assert!(map_of(&rig, 0).placements[1].generation >= began, "no earlier one can have had it");
}

#[test]
fn a_survivor_s_last_commit_before_a_crash_stops_a_recreation() {
    let mut rig = Rig::blank(4, &["--shards=8"]);
    rig.init(1, 3).run().success();
    rig.put(0, 0, "in the backup").run().success();
    let [leader, ..] = rig.roles();
    seed(&rig, 3, &rig.path(leader));
    rig.put(leader, 0, "only in the logs").run().success();
    (0..3).for_each(|machine| rig.kill(machine));
    rig.start(leader);
    let recreate = ["cluster", "add-partition", "--recreate=0", &format!("z={}", rig.addr(3))];
    rig.call_at(leader, &recreate).run().fails_with("at seq 2, and these nodes only at 1");
}

#[test]
fn a_survivor_of_a_later_epoch_stops_a_recreation_from_a_higher_seq() {
    for is_forced in [false, true] {
        let mut rig = Rig::blank(7, &["--shards=8"]);
        let recreate = |rig: &Rig, seed: usize, machines: &[usize]| {
            let nodes = machines.iter().map(|&it| format!("z{it}={}", rig.addr(it)));
            rig.call_at(seed, &["cluster", "add-partition", "--recreate=0"]).args(nodes)
        };
        rig.init(1, 3).run().success();
        rig.put(0, 0, "kept").run().success();
        seed(&rig, 3, &rig.path(0));
        rig.kill(0);
        (0..2).for_each(|_| drop(rig.put(1, 0, "given up").run().success()));
        let last = rig.put(1, 0, "given up").run().success().last();
        eventually("it shows all", || {
            let shown = shardroot(["observe"]).dir(rig.path(1)).run().lines().pop();
            shown.filter(|it| it["seq"] == last["seq"])
        });
        seed(&rig, 6, &rig.path(1));
        (1..3).for_each(|machine| rig.destroy(machine));
        rig.start(0);
        if is_forced {
            let force = ["cluster", "force-recover", "--partition=0", "--accept-data-loss"];
            rig.call_at(0, &force).run().success();
            for (old, new) in [(1, 4), (2, 5)] {
                rig.call_at(0, &["cluster", "replace", &rig.addr(old), &rig.addr(new)])
                    .run()
                    .success();
            }
        } else {
            recreate(&rig, 0, &[3, 4, 5]).run().success();
        }
        let survivor = if is_forced { 0 } else { 3 };
        rig.put(survivor, 0, "new").run().success();
        [4, 5, survivor].into_iter().for_each(|machine| rig.kill(machine));
        rig.start(survivor);
        recreate(&rig, survivor, &[6]).run().fails_with("may have other commits");
    }
}

#[test]
fn a_seed_from_before_the_partition_does_not_outrank_a_survivor_by_its_seq() {
    let mut rig = Rig::blank(4, &["--shards=8"]);
    let put = |dir| shardroot(["put", "--create", "--shards=8", "--shard=1", "k", "v"]).dir(dir);
    put(rig.path("lone")).run().success();
    seed(&rig, 0, &rig.path("lone"));
    (0..3).for_each(|_| drop(put(rig.path("lone")).run().success()));
    seed(&rig, 3, &rig.path("lone"));
    rig.init(1, 3).run().success();
    rig.put(0, 0, "since the rollback").run().success();
    (0..3).for_each(|machine| rig.kill(machine));
    rig.start(0);
    let recreate = ["cluster", "add-partition", "--recreate=0", &format!("z={}", rig.addr(3))];
    rig.call_at(0, &recreate).run().fails_with("may have other commits");
}

#[test]
fn nothing_goes_on_without_silent_nodes_that_no_lease_stops_unless_each_is_named_as_off() {
    let mut rig = Rig::three(&[]);
    rig.start(3);
    let new = format!("z={}", rig.addr(3));
    rig.call(&["cluster", "add-partition", &new]).run().success();
    (1..4).for_each(|machine| rig.kill(machine));
    rig.start(4);
    let run = |args: &[&str], off: &[usize]| {
        let off = off.iter().map(|&machine| format!("--off={}", rig.addr(machine)));
        shardroot(args).args(["--accept-data-loss", "--addr", &rig.addr(0)]).args(off).run()
    };
    rig.status_when("its last node waits", |status| {
        let nodes = status["partitions"][0]["nodes"].as_array().unwrap();
        nodes.iter().any(|node| node["role"] == "recovering")
    });
    let force = ["cluster", "force-recover", "--partition=0"];
    run(&force, &[]).fails_with("cut off");
    run(&force, &[1]).fails_with(&format!("--off {}", rig.addr(2)));
    run(&force, &[1, 2]).success();
    let recreate = ["cluster", "add-partition", "--recreate=1", &format!("z={}", rig.addr(4))];
    run(&recreate, &[]).fails_with(&format!("--off {}", rig.addr(3)));
    run(&recreate, &[3]).success();
}

#[test]
fn a_store_with_no_label_seeds_a_lost_partition_only_on_the_operators_word() {
    let (mut rig, staging) = (two_of(3), two_of(2));
    rig.kill(1);
    seed(&rig, 2, &staging.path(1));
    fs::remove_file(rig.path(2).join("label")).unwrap();
    recreate(&rig, &[2]).run().fails_with("no label");
    recreate(&rig, &[2]).args(["--renumber"]).run().success();
}

#[test]
fn a_store_from_before_the_last_recreation_is_a_loss() {
    let mut rig = two_of(4);
    [2, 3].into_iter().for_each(|machine| seed(&rig, machine, &rig.path(1)));
    rig.destroy(1);
    recreate(&rig, &[2]).run().success();
    rig.destroy(2);
    recreate(&rig, &[3]).run().fails_with("was last recreated or restored");
    recreate(&rig, &[3]).args(["--accept-data-loss"]).run().success();
}

#[test]
fn the_own_directory_of_a_recreated_node_that_crashed_is_no_copy() {
    let mut rig = two_of(3);
    seed(&rig, 2, &rig.path(1));
    rig.destroy(1);
    recreate(&rig, &[2]).run().success();
    rig.put(0, 1, "later").run().success();
    rig.kill(2);
    fs::remove_file(rig.path(2).join("member")).unwrap();
    fs::rename(rig.path(2), rig.path(3)).unwrap();
    rig.start(3);
    recreate(&rig, &[3]).run().success();
    assert_eq!(rig.get(0, 1), "later");
}
