//! What a cluster does with no operator.

use std::io::Write;

use serde_json::{Value, json};

use super::rig::{Rig, reports};
use crate::support::eventually;

fn lines(rig: &Rig, words: &str) -> Vec<Value> {
    rig.call(&Vec::from_iter(words.split(' '))).run().success().lines()
}

#[test]
fn a_spare_of_its_zone_replaces_a_dead_node_under_traffic() {
    let mut rig = Rig::three(&[]);
    rig.call(&["cluster", "auto"]).run().fails_with("needs a catalogue");
    rig.add_catalogue();
    rig.start_all([3, 4]);
    let add = |rig: &Rig, zone: &str, machine| {
        rig.call(&["cluster", "spare", "add", &format!("{zone}={}", rig.addr(machine))]).run()
    };
    add(&rig, "z0", 0).fails_with("is a node of partition 0");
    add(&rig, "z9", 3).fails_with("no node is in zone");
    assert_eq!(add(&rig, "z0", 3).success().last()["state"], "ready");
    rig.call(&["cluster", "auto", "--replace-after=0"]).run().fails_with("at least a second");
    let settings = &lines(&rig, "cluster auto --replace-after=3s")[0];
    assert_eq!((&settings["replace_after"], &settings["window"]), (&json!("3s"), &json!("1day")));

    let traffic = rig.traffic();
    rig.destroy(1);
    rig.status_when("it lacks a spare", |status| reports(status, "no spare of zone \\\"z1\\\""));
    add(&rig, "z1", 4).success();
    let status = rig.healthy();
    assert!(status["partitions"].to_string().contains(&rig.addr(4)), "{status}");
    let unused = [json!({"addr": rig.addr(3), "zone": "z0", "state": "ready", "replaces": null})];
    eventually("it is struck", || (lines(&rig, "cluster spare list") == unused).then_some(()));
    assert!(lines(&rig, &format!("cluster spare remove {}", rig.addr(3))).is_empty());
    rig.check(traffic);
}

/// That of one partition on the first machine, and a catalogue on the last three.
pub fn pool_topology(rig: &Rig, shards: u32) -> String {
    format!(
        "cluster = 'test'\nreplicas = 1\nshards = {shards}\ncatalogue = {:?}\n[zones]\nz0 = [{:?}]\n",
        [13, 14, 15].map(|machine| rig.addr(machine)),
        rig.addr(0)
    )
}

/// Of one partition, on the first of three machines.
fn form_a_pool(rig: &mut Rig) {
    rig.start_all([0, 1, 2, 13, 14, 15]);
    init_a_pool(rig, 16);
}

pub fn init_a_pool(rig: &Rig, shards: u32) {
    std::fs::write(rig.path("topology.toml"), pool_topology(rig, shards)).unwrap();
    let init = crate::support::shardroot(["cluster", "init", "--groups"]);
    init.args([rig.path("topology.toml")]).run().success();
}

#[test]
fn ranges_are_listed_after_a_partition_could_not_be_created() {
    let mut rig = Rig::blank(0, &[]);
    form_a_pool(&mut rig);
    let add = rig.call(&["cluster", "add-partition", "--groups", &format!("z1={}", rig.addr(1))]);
    rig.fail_to_found(1, add, 1);
    assert_eq!(lines(&rig, "ranges"), lines(&rig, "ranges --partition=0"));
}

#[test]
fn a_new_partition_fills_and_a_retired_one_leaves_the_cluster_and_its_restores() {
    let mut rig = Rig::blank(0, &[]);
    let backups = rig.path("backups");
    std::fs::create_dir(&backups).unwrap();
    let place = backups.to_str().unwrap();
    rig.flags = ["--history=2s", "--backup-every=1s", "--backup-to", place].map(Into::into).into();
    form_a_pool(&mut rig);
    let each = |request: Value| -> String {
        let named = |it| format!("{{\"group\":\"g{it}\",{}\n", &request.to_string()[1..]);
        (0..40).map(named).collect()
    };
    let put = json!({"ops": [{"op": "put", "key": "k", "value": "v"}]});
    // This client is idle for the whole of the retirement.
    let mut idler = rig.call(&["apply"]).spawn();
    let mut input = idler.stdin();
    let mut put_all = || {
        input.write_all(each(put.clone()).as_bytes()).unwrap();
        Vec::from_iter((0..40).map(|_| idler.line()))
    };
    let saved = put_all();
    let check = |rig: &Rig, saved: &[Value]| {
        let found =
            rig.call(&["apply"]).input(each(json!({"get": {"key": "k"}}))).run().success().lines();
        assert!(
            found.iter().map(|it| &it["version"]).eq(saved.iter().map(|it| &it["seq"])),
            "{found:?}"
        );
    };
    let retire = |rig: &Rig, flag| rig.call(&["cluster", "retire", flag]).run();
    retire(&rig, "--partition=0").fails_with("no other partition");
    retire(&rig, "--partition=5").fails_with("no partition 5");

    lines(&rig, "cluster auto --linger=0");
    lines(&rig, &format!("cluster add-partition --groups z1={}", rig.addr(1)));
    eventually("it has half of the ranges", || {
        let ranges = lines(&rig, "ranges --partition=1");
        (ranges.iter().filter(|range| range["state"] == "owned").count() == 2).then_some(())
    });
    assert_ne!(retire(&rig, "--partition=0").success().last()["state"], "kept");
    rig.status_when("it has left", |status| status["partitions"][0]["partition"] == 1);
    eventually("its node stops", || std::net::TcpStream::connect(rig.addr(0)).err());
    drop(rig.take(0));
    assert_eq!(retire(&rig, "--partition=0").success().last()["state"], "removed");
    check(&rig, &saved);
    let saved = put_all();
    assert!(saved.iter().all(|it| it["partition"] == 1 && it["seq"].is_u64()), "{saved:?}");

    let restore =
        || crate::support::shardroot(["cluster", "restore", "--take-over", "--from", place]);
    eventually("a backup has that map", || {
        let (plan, last) = (
            restore().args(["--dry-run"]).run().lines(),
            saved.iter().map(|it| it["seq"].as_u64()).max()?,
        );
        (plan.len() == 2 && plan[0]["seq"].as_u64() >= last).then_some(())
    });
    [1, 13, 14, 15].into_iter().for_each(|machine| rig.destroy(machine));
    rig.start_all([1, 13, 14, 15]);
    restore().run().success();
    let added = lines(&rig, &format!("cluster add-partition --groups z2={}", rig.addr(2)));
    assert_eq!(added[0]["partition"], 2);
    check(&rig, &saved);
    rig.healthy();
}

#[test]
fn apply_takes_a_plain_partitions_node_for_lines_with_groups() {
    let mut rig = Rig::blank(0, &[]);
    rig.start_all([0, 1, 13, 14, 15]);
    init_a_pool(&rig, 8);
    lines(&rig, &format!("cluster add-partition --plain --shards=8 z1={}", rig.addr(1)));
    let apply = |line: &str| rig.call_at(1, &["apply"]).input(line).run();
    apply(r#"{"group": "g", "ops": [{"op": "put", "key": "k", "value": "v"}]}"#).success();
    apply(r#"{"get": {"shard": 0, "key": "k"}}"#).fails_with("no partition was named");
}
