//! `cluster up` and `demo`.

use std::path::Path;

use serde_json::json;
use tempfile::tempdir;

use crate::support::{Cluster, Signal, eventually, shardroot};

/// A busy machine gives an id to another process within seconds, so this looks for the node's words.
fn has_ended(cluster: &Cluster, index: usize) -> bool {
    let node = &cluster.nodes[index];
    let words = std::fs::read_to_string(format!("/proc/{}/cmdline", node["pid"]));
    !words.is_ok_and(|words| words.contains(node["dir"].as_str().unwrap()))
}

#[test]
fn a_cluster_keeps_its_partitions_apart_and_reuses_its_data() {
    let dir = tempdir().unwrap();
    let mut cluster = Cluster::start(&dir, 2, 3, &["--shards=8"]);
    let partitions: Vec<_> = cluster.nodes.iter().map(|node| &node["partition"]).collect();
    assert_eq!(partitions, [0, 0, 0, 1, 1, 1]);
    let saved = cluster.call(["put", "--partition=1", "--shard=7", "k", "v"]).run().success();
    assert_eq!(saved.last()["partition"], 1);
    let stray =
        ["put", "--addr", cluster.nodes[3]["addr"].as_str().unwrap(), "--shard=7", "k", "x"];
    shardroot(stray).run().fails_with("--partition");
    cluster.call(["status", "--partition=2"]).run().fails_with("partition 2");
    let up = |flag: &str| shardroot(["cluster", "up", flag]).dir(&dir).run();
    up("--partitions=2").fails_with("a cluster is running");
    assert!(!(0..6).any(|index| has_ended(&cluster, index)));
    assert!(cluster.process.stop(Signal::TERM).success());
    assert!((0..6).all(|index| has_ended(&cluster, index)));

    up("--partitions=3").fails_with("--partitions 2");
    up("--shards=9").fails_with("--shards 8");
    let again = Cluster::start(&dir, 2, 3, &[]);
    assert_eq!(again.addr, cluster.addr);
    let get = |partition| again.call(["get", partition, "--shard=7", "k"]).run().success().last();
    assert_eq!(
        [&get("--partition=0")["value"], &get("--partition=1")["value"]],
        [&json!(null), &json!("v")]
    );
}

#[test]
fn a_dead_node_stays_dead_until_its_argv_is_run_even_on_an_emptied_directory() {
    let dir = tempdir().unwrap();
    let cluster = Cluster::start(&dir, 1, 3, &["--shards=8"]);
    cluster.signal(0, Signal::KILL);
    let saved = cluster.call(["put", "--shard=0", "k", "v"]).run().success().last();
    let status = cluster.call(["status"]).run().success().last();
    let nodes = status["nodes"].as_array().unwrap();
    let down: Vec<_> =
        nodes.iter().filter(|it| it["role"] == "down").map(|it| &it["addr"]).collect();
    assert_eq!(down, [&cluster.nodes[0]["addr"]]);

    let emptied = Path::new(cluster.nodes[0]["dir"].as_str().unwrap());
    std::fs::remove_dir_all(emptied).and_then(|()| std::fs::create_dir(emptied)).unwrap();
    assert_eq!(cluster.restart(0).line()["root"], saved["root"]);
}

#[test]
fn nodes_do_not_outlive_a_killed_cluster_up() {
    let dir = tempdir().unwrap();
    let mut cluster = Cluster::start(&dir, 2, 1, &["--shards=8"]);
    cluster.process.stop(Signal::KILL);
    eventually("the nodes end", || (0..2).all(|index| has_ended(&cluster, index)).then_some(()));
}

#[test]
fn the_demo_passes_its_checks_and_cleans_up() {
    let dir = tempdir().unwrap();
    let report = shardroot(["demo", "--messages=2000"]).dir(&dir).run().success().last();
    assert_eq!([&report["nodes"], &report["seq"]], [3, 2000]);
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}
