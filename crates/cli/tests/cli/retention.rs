//! `retention`, on running nodes.

use std::io::Write;

use serde_json::{Value, json};
use tempfile::tempdir;

use crate::support::{Call, Cluster, Node, Signal, eventually, shardroot};

const CHAT: &str = r#"{"ops":[{"op":"append","shard":5,"prefix":"c/9/m/","value":"hi"},{"op":"put","shard":5,"key":"c/9/members/ann","value":""}]}"#;
const SET: [&str; 4] = ["retention", "set", "--keys=c/*/m/", "--after=1s"];

fn keys(dump: Call) -> Vec<Value> {
    dump.run().success().lines()[1..].iter().map(|line| line["key"].clone()).collect()
}

fn await_expiry(dump: impl Fn() -> Call) {
    eventually("the message expires", || (keys(dump()) == ["c/9/members/ann"]).then_some(()));
}

#[test]
fn rules_are_set_listed_and_removed() {
    let dir = tempdir().unwrap();
    let run = |args: &str| shardroot(["retention"]).args(args.split(' ')).dir(&dir).run();
    run("set --create --keys=c/*/m/ --after=30d").success();
    run("set --keys=outbox/ --after=1h").success();
    run("set --keys=outbox/ --after=2h").success();
    run("set --keys=c/*m/ --after=1h").fails_with("whole part");
    run("set --keys=c/ --after=0").fails_with("above zero");
    run("remove --keys=c/").fails_with("no rule");
    let rules =
        [json!({"keys": "c/*/m/", "after": "30days"}), json!({"keys": "outbox/", "after": "2h"})];
    assert_eq!(run("list").success().lines(), rules);
    run("remove --keys=c/*/m/").success();
    assert_eq!(run("list").success().lines(), rules[1..]);
}

#[test]
fn a_whole_dump_has_ages_once_its_keys_expire() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &[]);
    node.call(["apply"]).input(CHAT).run().success();
    let have_ages = |flags: &[&str]| {
        let dumps = [node.call(["dump"]), shardroot(["dump"]).dir(&dir)];
        dumps.map(|it| it.args(flags).run().lines().get(1).map(|it| it["age_s"].is_u64()))
    };
    eventually("neither has", || (have_ages(&[]) == [Some(false); 2]).then_some(()));
    node.call(["retention", "set", "--keys=c/", "--after=1h"]).run().success();
    eventually("both have", || (have_ages(&[]) == [Some(true); 2]).then_some(()));
    eventually("unless told", || (have_ages(&["--no-ages"]) == [Some(false); 2]).then_some(()));
}

#[test]
fn a_rule_outlives_its_leader_and_reaches_an_emptied_copy() {
    let dir = tempdir().unwrap();
    let cluster = Cluster::start(&dir, 1, 3, &["--shards=8", "--history=0"]);
    cluster.call(SET).run().success();
    cluster.call(["compact"]).run().success();
    let status = cluster.call(["status"]).run().success().last();
    let nodes = status["nodes"].as_array().unwrap();
    let leader = &nodes.iter().find(|node| node["role"] == "leader").unwrap()["addr"];
    let leader = cluster.nodes.iter().position(|node| node["addr"] == *leader).unwrap();
    cluster.signal(leader, Signal::KILL);
    cluster.call(["apply"]).input(CHAT).run().success();
    await_expiry(|| cluster.call(["dump"]));

    let emptied = cluster.nodes[leader]["dir"].as_str().unwrap();
    std::fs::remove_dir_all(emptied).and_then(|()| std::fs::create_dir(emptied)).unwrap();
    let returned = cluster.call(["apply"]).input(r#"{"ops":[]}"#).run().success().last();
    let mut restarted = cluster.restart(leader);
    assert_eq!(restarted.line()["root"], returned["root"]);
    let dump = || shardroot(["dump", "--allow-stale"]).dir(emptied);
    await_expiry(dump);
    cluster.call(["compact"]).run().success();
    let copy = tempdir().unwrap();
    let (backups, restored) = (copy.path().join("backups"), copy.path().join("restored"));
    shardroot(["backup", "--to"]).args([&backups]).dir(emptied).run().success();
    restarted.stop(Signal::TERM);
    shardroot(["restore", "--from"]).args([&backups]).dir(&restored).run().success();

    let node = Node::start(&restored, &[]);
    assert_eq!(node.call(["retention", "list"]).run().success().last()["keys"], "c/*/m/");
    node.call(["apply"]).input(CHAT).run().success();
    await_expiry(|| node.call(["dump"]));
}

#[test]
fn the_feed_of_an_expiry_rebuilds_the_same_root() {
    let (dir, mirror) = (tempdir().unwrap(), tempdir().unwrap());
    let node = Node::start(&dir, &["--shards=8"]);
    node.call(SET).run().success();
    node.call(["apply"]).input(CHAT).run().success();
    await_expiry(|| node.call(["dump"]));
    let mixed = r#"{"ops":[{"op":"put","shard":1,"key":"a","value":""},{"op":"expire","shard":1,"keys":"*","before_seq":2},{"op":"delete","shard":1,"key":"b"}]}"#;
    let last = node.call(["apply"]).input(mixed).run().success().last();

    let feed = node.call(["watch", "--from=0", "--no-follow"]).run().success().lines();
    let commits: String =
        feed.iter().map(|line| format!("{}\n", json!({"ops": line["ops"]}))).collect();
    let apply = shardroot(["apply", "--create", "--shards=8"]).dir(&mirror).input(commits);
    assert_eq!(apply.run().success().last()["root"], last["root"]);
}

#[test]
fn a_command_on_a_stopped_node_s_directory_keeps_to_that_node_s_history() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &["--shards=8", "--history=2s"]);
    node.call(["put", "--shard=1", "k", "v"]).run().success();
    drop(node);
    // The default is an hour, which a test cannot wait for, so this node's limit is the lower one.
    let mut writer = shardroot(["apply"]).dir(&dir).spawn();
    let mut stdin = writer.stdin();
    writeln!(stdin, r#"{{"ops":[{{"op":"put","shard":1,"key":"k","value":"w"}}]}}"#).unwrap();
    eventually("history expires", || {
        let feed = shardroot(["watch", "--from=0", "--no-follow"]).dir(&dir).run();
        (!feed.status.success()).then_some(())
    });
}
