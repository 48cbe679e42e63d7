//! put, get, scan, delete, dump, status and compact.

use serde_json::{Value, json};
use tempfile::tempdir;

use crate::support::{Call, Node, Signal, shardroot};

fn session(call: impl Fn(&str) -> Call) {
    let run = |command: &str| call(command).run().success().last();
    assert_eq!(run("put --shard 2 b -1")["seq"], 1);
    call("put --shard 2 a").input(*b"\xff\n").run().success();
    run("put --shard 1 z last --if-absent");
    run("put --shard 2 c secret");
    let refused = call("put --shard 1 z again --if-absent").run().fails_with("conflict");
    assert_eq!(refused.last()["error"], "conflict");
    call("delete --shard 2 c --if-version 3").run().fails_with("conflict");
    let root = run("delete --shard 2 c --if-version 4")["root"].clone();
    call("get --shard 4096 a").run().fails_with("out of range");

    let found = run("get --shard 2 b");
    assert_eq!(
        [&found["value"], &found["version"], &found["root"]],
        [&json!("-1"), &json!(1), &root]
    );
    assert_eq!(run("get --shard 2 c").get("value"), Some(&Value::Null));
    let page = run("scan --shard 2 --reverse --limit 1");
    assert_eq!([&page["entries"][0]["key"], &page["cursor"]], ["b", "a"]);
    assert_eq!(run("scan --shard 2 --reverse --cursor a")["entries"][0]["value_base64"], "/wo=");

    let status = run("status");
    assert_eq!(
        [&status["seq"], &status["root"], &status["shards"]],
        [&json!(5), &root, &json!(4096)]
    );
    let dump = call("dump").run().success().lines();
    assert_eq!(dump[0]["root"], root);
    let entries = [
        json!({"shard": 1, "key": "z", "value": "last"}),
        json!({"shard": 2, "key": "a", "value_base64": "/wo="}),
        json!({"shard": 2, "key": "b", "value": "-1"}),
    ];
    assert_eq!(dump[1..], entries);

    let compacted = run("compact --shard 2");
    assert_eq!(compacted["shards"], 1);
    assert!(compacted["held_by"].to_string().contains("history"), "{compacted}");
    assert_eq!(call("dump").run().success().lines(), dump);
}

#[test]
fn on_a_directory() {
    let dir = tempdir().unwrap();
    shardroot(["apply", "--create"]).dir(&dir).run().success();
    session(|command| shardroot(command.split(' ')).dir(&dir));
}

#[test]
fn through_a_node() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &[]);
    session(|command| node.call(command.split(' ')));
    let status = node.call(["status"]).run().success().last();
    let only = &status["nodes"][0];
    assert_eq!([&only["addr"], &only["role"]], [&node.addr, "leader"]);
    assert!(only["root"] == status["root"] && only["free_bytes"].as_u64() > Some(0), "{only}");
}

#[test]
fn a_crashed_nodes_directory_is_stale() {
    let dir = tempdir().unwrap();
    let mut node = Node::start(&dir, &[]);
    node.call(["put", "--shard=0", "k", "v"]).run().success();
    node.process.stop(Signal::KILL);
    for command in [&["status"][..], &["get", "--shard=0", "k"], &["dump", "--allow-stale"]] {
        assert_eq!(shardroot(command).dir(&dir).run().success().lines()[0]["stale"], true);
    }
    let refused = shardroot(["dump"]).dir(&dir).run().fails_with("--allow-stale").lines();
    assert_eq!(Vec::from_iter(refused.iter().map(|line| &line["error"])), ["incomplete"]);
}

#[test]
fn a_missing_store_is_an_error_and_stays_missing() {
    let parent = tempdir().unwrap();
    let commands =
        "serve --listen=127.0.0.1:0,apply,bench,status,dump,get --shard=0 k,put --shard=0 k v";
    for dir in [parent.path(), &parent.path().join("absent")] {
        for command in commands.split(',') {
            shardroot(command.split(' ')).dir(dir).run().fails_with("no store at");
        }
    }
    assert_eq!(parent.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_stopped_node_is_named() {
    let dir = tempdir().unwrap();
    // On the usual loopback address, another test's node may take the port once it is free.
    let mut node =
        Node::from(shardroot(["serve", "--create", "--listen", "127.0.0.2:0"]).dir(&dir));
    node.process.stop(Signal::TERM);
    node.call(["status"]).run().fails_with(&node.addr);
}

#[test]
fn a_delete_of_a_prefix_spares_keys_from_its_before_seq_on() {
    let dir = tempdir().unwrap();
    let apply = |line: Value| {
        shardroot(["apply", "--create"]).dir(&dir).input(line.to_string()).run().success().last()
    };
    for key in ["l", "m/old", "m/new"] {
        apply(json!({"ops": [{"op": "put", "shard": 0, "key": key, "value": ""}]}));
    }
    apply(json!({"ops": [{"op": "delete_range", "shard": 0, "prefix": "m/", "before_seq": 3}]}));
    let left = apply(json!({"scan": {"shard": 0}}));
    let keys = left["entries"].as_array().unwrap().iter().map(|it| &it["key"]);
    assert_eq!(Vec::from_iter(keys), ["l", "m/new"]);
}

#[test]
fn a_guard_that_is_null_is_a_mistake_and_no_wider_request() {
    let dir = tempdir().unwrap();
    let apply = |line: Value| shardroot(["apply", "--create"]).dir(&dir).input(line.to_string());
    let put = json!({"op": "put", "shard": 0, "key": "k", "value": "v"});
    apply(json!({"ops": [put]})).run().success();
    let range =
        json!({"op": "delete_range", "shard": 0, "start": "", "end": null, "before_seq": null});
    for (field, line) in [
        ("before_seq", json!({"ops": [range]})),
        ("if", json!({"if": null, "ops": [put]})),
        ("id", json!({"id": null, "ops": [put]})),
        ("prefix", json!({"scan": {"shard": 0, "prefix": null}})),
        ("prefix_base64", json!({"scan": {"shard": 0, "prefix_base64": null}})),
    ] {
        let said = apply(line).run().last();
        assert_eq!(said["error"], "invalid", "{field}: {said}");
        assert!(said["message"].as_str().unwrap().contains(&format!("{field}: ")), "{said}");
    }
    let first_page = apply(json!({"scan": {"shard": 0, "cursor": null}})).run().success().last();
    assert_eq!(first_page["entries"][0]["version"], 1);
}

#[test]
fn half_of_a_surrogate_pair_makes_its_line_invalid_and_no_other() {
    let dir = tempdir().unwrap();
    let line = json!({"ops": [{"op": "put", "shard": 0, "key": "u/?", "value": "v"}]});
    let mut units = vec![0xfeff];
    for unit in [0xd83d, 0xfffd] {
        let text = format!("{line}\n");
        units.extend(text.encode_utf16().map(|it| if it == u16::from(b'?') { unit } else { it }));
    }
    let input: Vec<u8> = units.into_iter().flat_map(u16::to_le_bytes).collect();
    let results = shardroot(["apply", "--create"]).dir(&dir).input(input).run().lines();
    assert_eq!([&results[0]["error"], &results[1]["seq"]], [&json!("invalid"), &json!(1)]);
}
