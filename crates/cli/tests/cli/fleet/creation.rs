//! A partition is created once, on request, and found from any node.

use std::fs;

use futures_util::TryStreamExt;
use serde_json::json;
use shardroot_wire::pb::RelayRequest;
use shardroot_wire::pb::cluster_client::ClusterClient;

use super::rig::{Rig, copy_dir, faults, reports};
use crate::support::{Cluster, Signal, eventually, shardroot};

#[test]
fn any_node_leads_a_client_to_any_partition_while_others_are_down() {
    let mut rig = Rig::blank(9, &[]);
    let placed = rig.init(3, 3).run().success().lines();
    assert_eq!(placed[2]["nodes"][1], json!({"addr": rig.addr(7), "zone": "z1"}));
    assert_eq!(rig.init(3, 3).run().success().lines(), placed);

    (0..3).for_each(|machine| rig.kill(machine));
    rig.signal(8, Signal::STOP);
    rig.put(3, 2, "two").run().success();
    rig.put(7, 1, "one").run().success();
    assert_eq!((rig.get(6, 1), rig.get(4, 2)), (json!("one"), json!("two")));

    let status = rig.call(&["cluster", "status", "--check"]).run().fails_with("problems").last();
    let problems = faults(&status);
    assert_eq!(
        *problems[0],
        json!({"severity": "critical", "partition": 0, "message": "no leader"})
    );
    assert_eq!(problems[4]["severity"], "degraded");
    assert!(problems.len() == 5 && reports(&status, &rig.addr(8)), "{status}");

    let only = |partition| rig.call_at(3, &["cluster", "status", "--partition", partition]).run();
    let status = only("2").success().last();
    assert!(faults(&status).len() == 1 && status["partitions"][0]["partition"] == 2, "{status}");
    only("3").fails_with("no partition 3");
}

#[test]
fn a_large_cluster_is_surveyed_through_relays_and_dead_ones_hide_nothing() {
    let mut rig = Rig::blank(12, &["--shards=8"]);
    rig.init(12, 1).run().success();
    rig.kill(1);
    rig.signal(2, Signal::STOP);

    let relayed = |partitions| {
        shardroot_server::runtime().unwrap().block_on(async {
            let mut node = ClusterClient::new(shardroot_wire::dial(&rig.addr(0), None).unwrap());
            let answers = node.relay(RelayRequest { partitions }).await?.into_inner();
            answers.map_ok(|it| it.addr).try_collect::<Vec<_>>().await
        })
    };
    assert_eq!(relayed(vec![1, 2, 3, 99]).unwrap(), [rig.addr(3)]);
    assert!(relayed((0..33).collect()).unwrap_err().message().contains("at most 32"));

    // The second group now has no node that could relay.
    rig.kill(10);
    rig.signal(11, Signal::STOP);
    let status = rig.call_at(0, &["cluster", "status"]).run().success().last();
    let partitions = status["partitions"].as_array().unwrap();
    let down = partitions.iter().filter(|it| it["nodes"][0]["role"] == "down");
    assert_eq!(down.map(|it| &it["partition"]).collect::<Vec<_>>(), [1, 2, 10, 11]);
    assert_eq!(partitions.len(), 12);
}

#[test]
fn observers_are_fresh_as_soon_as_the_nodes_say_that_they_can_serve() {
    let home = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(&home, 1, 3, &[]);
    for node in &cluster.nodes {
        let observed = shardroot(["observe"]).dir(node["dir"].as_str().unwrap()).run().last();
        assert_eq!(observed["stale"], false, "{observed}");
    }
}

#[test]
fn emptied_nodes_never_start_a_partition_afresh() {
    let mut rig = Rig::blank(6, &[]);
    rig.init(2, 3).run().success();
    rig.put(0, 0, "kept").run().success();
    (0..3).for_each(|machine| rig.destroy(machine));
    rig.start_all(0..3);
    rig.init(2, 3).run().fails_with("partition 0 was created before");
    rig.put(3, 0, "new").args(["--timeout", "1s"]).run().fails_with("is blank");
    rig.status_when("status says why", |status| reports(status, "is blank"));
}

#[test]
fn init_changes_nothing_until_every_node_is_right() {
    let mut rig = Rig::blank(2, &[]);
    rig.init(1, 3).args(["--timeout", "1s"]).run().fails_with(&format!("{} (line 6)", rig.addr(2)));
    let stranger = rig.serve(2).dir(rig.path(2)).args(["--cluster", "other"]).spawn();
    rig.init(1, 3).run().fails_with("--cluster other, not test");
    assert!(!rig.path(0).exists());
    drop(stranger);
    rig.start(2);
    rig.init(1, 3).run().success();
    rig.init(3, 1).run().fails_with("is not as in this topology");
}

#[test]
fn a_directory_serves_only_as_the_node_that_it_belongs_to() {
    let mut rig = Rig::three(&[]);
    rig.kill(0);
    let owner = format!("belongs to node {} of cluster \"test\"", rig.addr(0));
    rig.serve(3).dir(rig.path(0)).args(["--cluster", "test"]).run().fails_with(&owner);
    rig.serve(0).dir(rig.path(0)).args(["--cluster", "other"]).run().fails_with(&owner);
    rig.serve(0).dir(rig.path(0)).run().fails_with("--cluster test");

    // A node of another cluster of the same name, at the address that its peers dial.
    fs::remove_dir_all(rig.path(0)).unwrap();
    [1, 2].into_iter().for_each(|machine| rig.kill(machine));
    rig.start(0);
    rig.init(1, 1).run().success();
    rig.put(0, 0, "stranger").run().success();
    rig.start_all([1, 2]);
    eventually("status names the stranger", || {
        let status = rig.call_at(1, &["cluster", "status"]).run().lines().pop()?;
        reports(&status, "another node answers there").then_some(())
    });
    assert_eq!(rig.get(0, 0), "stranger");
}

#[test]
fn with_tls_a_node_rejoins_and_only_an_admin_creates() {
    let mut rig = Rig::blank(0, &[]);
    let host = rig.addr(0).split(':').next().unwrap().to_owned();
    let made =
        shardroot(["certs", "--hosts", &host]).dir(rig.path("certs")).run().success().lines();
    let role = |role| crate::certs::flags(&made, role);
    let start_as = |rig: &mut Rig, machine, role: Vec<&str>| {
        rig.flags = role.into_iter().map(String::from).collect();
        rig.start(machine);
    };
    (0..3).for_each(|machine| start_as(&mut rig, machine, role("peer")));
    rig.init(1, 3).args(role("write")).run().fails_with("admin role");
    rig.init(1, 3).args(role("admin")).run().success();
    rig.put(1, 0, "kept").args(role("write")).run().success();

    rig.destroy(0);
    start_as(&mut rig, 0, role("peer"));
    eventually("the emptied node has rejoined", || {
        let status = rig.call_at(0, &["cluster", "status", "--check"]).args(role("admin")).run();
        status.status.success().then_some(())
    });
}

#[test]
fn a_restored_backup_seeds_a_new_partition() {
    let mut rig = Rig::three(&[]);
    let [leader, ..] = rig.roles();
    rig.put(0, 0, "from the backup").run().success();
    shardroot(["backup", "--to"]).args([rig.path("backup")]).dir(rig.path(leader)).run().success();
    shardroot(["restore", "--from"]).args([rig.path("backup")]).dir(rig.path(4)).run().success();
    rig.start_all(3..6);

    let nodes = [3, 4, 5].map(|machine| format!("z{machine}={}", rig.addr(machine)));
    rig.call(&["cluster", "add-partition"]).args(&nodes).run().fails_with("data of partition 0");
    for _ in 0..2 {
        let added =
            rig.call(&["cluster", "add-partition", "--renumber"]).args(&nodes).run().success();
        assert_eq!(added.last()["partition"], 1);
    }
    rig.destroy(4);
    assert_eq!(rig.get(0, 1), "from the backup");
}

#[test]
fn lone_nodes_form_a_cluster_and_one_that_was_away_learns_of_growth() {
    let mut rig = Rig::blank(3, &[]);
    rig.init(2, 1).run().success();
    rig.put(0, 1, "one").run().success();
    rig.kill(1);
    rig.call(&["cluster", "add-partition", &format!("z2={}", rig.addr(2))]).run().success();
    rig.put(0, 2, "two").run().success();
    rig.start(1);
    eventually("gossip brings the map", || {
        let status = rig.call_at(1, &["cluster", "status"]).run().lines().pop()?;
        (status["partitions"].as_array()?.len() == 3).then_some(())
    });
    assert_eq!((rig.get(1, 2), rig.get(2, 1)), (json!("two"), json!("one")));
    rig.call(&["cluster", "drain", &rig.addr(1)]).run().fails_with("the only copy");
}

#[test]
fn a_lost_partition_gets_new_nodes_and_its_old_ones_never_serve_again() {
    let mut rig = Rig::blank(3, &[]);
    rig.init(2, 1).run().success();
    rig.put(0, 1, "old").run().success();
    let recreate = ["cluster", "add-partition", "--recreate", "1", &format!("z2={}", rig.addr(2))];
    rig.call(&recreate).run().fails_with("is not lost");
    // After a clean stop, it would say that it can serve as soon as its store is open.
    assert!(rig.take(1).stop(Signal::TERM).success());
    rig.call(&recreate).run().fails_with("would start empty");
    rig.call(&recreate).args(["--accept-data-loss"]).run().success();
    rig.put(0, 1, "new").run().success();
    // Several times, since gossip alone sometimes brings the news before the store is open.
    for copy in (0..5).map(|number| rig.path(format!("copy-{number}"))) {
        copy_dir(&rig.path(1), &copy);
        let old = rig.serve(1).dir(copy).args(["--cluster", "test"]).run();
        assert_eq!(old.left_over_with("created again").stdout, "", "it said that it can serve");
    }
    assert_eq!(rig.get(0, 1), "new");
}

#[test]
fn a_partition_recreated_from_an_old_copy_is_a_new_epoch() {
    let mut rig = Rig::blank(2, &[]);
    rig.init(2, 1).run().success();
    rig.put(0, 1, "kept").run().success();
    rig.kill(1);
    copy_dir(&rig.path(1), &rig.path(2));
    std::fs::remove_file(rig.path(2).join("member")).unwrap();
    rig.start_all(1..3);
    rig.put(0, 1, "lost").run().success();
    let watcher = shardroot(["watch", "--from", "1"]).dir(rig.path(1)).spawn();
    let cursor = watcher.line()["cursor"].as_str().unwrap().to_owned();
    rig.kill(1);

    let new = format!("z2={}", rig.addr(2));
    let recreate = ["cluster", "add-partition", "--recreate", "1", &new];
    rig.call(&recreate).run().fails_with("had not stopped cleanly");
    rig.call(&recreate).args(["--accept-data-loss"]).run().success();
    assert_eq!(rig.get(0, 1), "kept");
    (0..3).for_each(|_| drop(rig.put(0, 1, "new").run().success()));
    let watch = ["watch", "--no-follow", "--partition=1", "--from", &cursor];
    rig.call(&watch).run().fails_with("another epoch");

    let watch = |from: &str| rig.call(&["watch", "--no-follow", "--partition=1", "--from", from]);
    watch("2").run().fails_with("names no epoch");
    shardroot(["watch", "--from=2"]).dir(rig.path(2)).run().fails_with("names no epoch");
    let dump = rig.call(&["dump", "--cursor", "--partition=1"]).run().success().lines();
    rig.put(0, 1, "after the dump").run().success();
    assert_eq!(watch(dump[0]["cursor"].as_str().unwrap()).run().success().last()["seq"], 5);
    let since = ["watch", "--no-follow", "--partition=1", "--since=2999-01-01T00:00:00Z"];
    rig.call(&since).run().success();
}

#[test]
fn a_restored_cluster_gets_each_partition_its_own_data_or_is_not_created() {
    let mut rig = Rig::blank(2, &["--shards=8"]);
    rig.init(2, 1).run().success();
    let place = |rig: &Rig, partition| rig.path(format!("backups-{partition}"));
    for (partition, value) in [(0, "zero"), (1, "one")] {
        rig.put(1, partition, value).run().success();
        assert!(rig.take(partition as usize).stop(Signal::TERM).success());
        let backup = shardroot(["backup", "--to"]).args([place(&rig, partition)]);
        backup.dir(rig.path(partition)).run().success();
    }
    let restore = |rig: &mut Rig, backups: &[u32]| {
        (0..2).for_each(|machine| drop(fs::remove_dir_all(rig.path(machine))));
        for (machine, &partition) in backups.iter().enumerate() {
            let restore = shardroot(["restore", "--from"]).args([place(rig, partition)]);
            assert_eq!(
                restore.dir(rig.path(machine)).run().success().last()["partition"],
                partition
            );
        }
    };
    for (backups, labelled, why) in [
        (&[1, 0][..], true, "holds the data of partition 1"),
        (&[0, 0], false, "copies of one store"),
        (&[0], true, "partition 1 would start empty"),
    ] {
        restore(&mut rig, backups);
        if !labelled {
            (0..2).for_each(|machine| fs::remove_file(rig.path(machine).join("label")).unwrap());
        }
        rig.start_all(0..2);
        rig.init(2, 1).run().fails_with(why);
        (0..2).for_each(|machine| rig.kill(machine));
    }
    restore(&mut rig, &[0, 1]);
    rig.start_all(0..2);
    rig.init(2, 1).run().success();
    assert_eq!((rig.get(0, 0), rig.get(0, 1)), (json!("zero"), json!("one")));
}

#[test]
fn an_old_node_cannot_claim_an_emptied_machine_of_the_new_partition() {
    let mut rig = Rig::blank(7, &[]);
    rig.init(2, 3).run().success();
    // Machine 3 sleeps through it all. The other two are wiped and used again.
    rig.signal(3, Signal::STOP);
    [4, 5].into_iter().for_each(|machine| rig.destroy(machine));
    rig.start_all(4..6);
    let new = [4, 5, 6].map(|machine| format!("z{machine}={}", rig.addr(machine)));
    let recreate = ["cluster", "add-partition", "--recreate", "1", "--accept-data-loss"];
    rig.call_at(0, &recreate).args(&new).run().success();
    rig.put(0, 1, "new").run().success();

    // Only the old node can now call machine 4.
    [5, 6].into_iter().for_each(|machine| rig.signal(machine, Signal::STOP));
    rig.destroy(4);
    rig.start(4);
    rig.signal(3, Signal::CONT);
    eventually("the old node stops", || std::net::TcpStream::connect(rig.addr(3)).err());
    assert!(!rig.path(4).join("member").exists(), "it took a seat in the old partition");
    [5, 6].into_iter().for_each(|machine| rig.signal(machine, Signal::CONT));
    assert_eq!(rig.get(4, 1), "new");
}

#[test]
fn keys_move_between_partitions_that_were_split_from_one_store() {
    let rig = Rig::blank(2, &[]);
    let put = ["put", "--create", "--shards=8", "--shard=1", "k", "of both"];
    shardroot(put).dir(rig.path(0)).run().success();
    copy_dir(&rig.path(0), &rig.path(1));
    rig.init(2, 1).args(["--renumber"]).run().success();
    rig.put(0, 0, "moved").run().success();
    let dump = rig.call(&["dump", "--ages", "--partition=0"]).run().success().stdout;
    let load = |partition| rig.call(&["load", "--overwrite", partition]).input(dump.clone()).run();
    load("--partition=0").fails_with("--same-store");
    load("--partition=1").success();
    assert_eq!(rig.get(0, 1), "moved");
}
