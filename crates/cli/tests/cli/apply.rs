use std::io::Write;

use serde_json::{Value, json};
use tempfile::tempdir;

use crate::support::{Call, Node, Ran, Signal, shardroot, signal};

fn put(shard: u32, key: &str, value: &str) -> Value {
    json!({"ops": [{"op": "put", "shard": shard, "key": key, "value": value}]})
}

fn get(shard: u32, key: &str) -> Value {
    json!({"get": {"shard": shard, "key": key}})
}

fn lines(requests: impl IntoIterator<Item = Value>) -> String {
    requests.into_iter().map(|request| format!("{request}\n")).collect()
}

/// Applies `input` to a new directory, and through a new node.
fn both_ways(input: impl Into<Vec<u8>>) -> [Ran; 2] {
    let (input, dir) = (input.into(), tempdir().unwrap());
    let node = Node::start(dir.path().join("served"), &["--shards=32"]);
    let local = shardroot(["apply", "--create", "--shards=32"]).dir(dir.path().join("local"));
    [local, node.call(["apply"])].map(|call: Call| call.input(input.clone()).run())
}

#[test]
fn every_kind_of_request_gets_its_result() {
    let input = lines([
        json!({"ops": []}),
        json!({"at_us": 5, "ops": [
            {"op": "put", "shard": 17, "key": "a", "value": "hi"},
            {"op": "put", "shard": 17, "key": "b", "value": "gone"},
            {"op": "put", "shard": 17, "key": "c", "value": "gone"},
            {"op": "put", "shard": 3, "key_base64": "/w==", "value_base64": "/v8="},
            {"op": "delete", "shard": 17, "key": "b"},
            {"op": "delete_range", "shard": 17, "start": "c", "end": "d"}]}),
        get(17, "a"),
        get(17, "b"),
        json!({"if": [{"shard": 17, "key": "a", "version": 1}, {"shard": 17, "key": "b", "absent": true}],
            "ops": [{"op": "append", "shard": 17, "prefix": "m/", "value": "é"},
                    {"op": "add", "shard": 3, "key": "n", "by": -2}]}),
        json!({"scan": {"shard": 17, "reverse": true, "limit": 1}}),
        json!({"scan": {"shard": 17, "reverse": true, "cursor": "a"}}),
        json!({"reads": [get(3, "n"), {"scan": {"shard": 3, "start": "o"}}]}),
    ]);
    let [local, remote] = both_ways(input).map(|ran| ran.success().lines());
    assert_eq!(local, remote);
    let root = |line: usize| &local[line]["root"];
    let appended = json!({"key": "m/00000000000000000002", "value": "é", "version": 2});
    let binary = json!({"key_base64": "/w==", "value_base64": "/v8=", "version": 1});
    let expected = [
        json!({"seq": 0, "root": root(0), "root_seq": 0}),
        json!({"seq": 1, "root": root(1), "root_seq": 1}),
        json!({"value": "hi", "version": 1}),
        json!({"value": null}),
        json!({"seq": 2, "root": root(4), "root_seq": 2, "appended": ["m/00000000000000000002"]}),
        json!({"entries": [appended], "cursor": "a"}),
        json!({"entries": [{"key": "a", "value": "hi", "version": 1}]}),
        json!({"seq": 2, "root": root(4),
            "results": [{"value": "-2", "version": 2}, {"entries": [binary]}]}),
    ];
    assert_eq!(local, expected);
}

#[test]
fn commits_keep_their_order_and_reads_see_exactly_the_earlier_lines() {
    let request = |n: u32| if n % 100 < 98 { put(1, "k", &n.to_string()) } else { get(1, "k") };
    for ran in both_ways(lines((0..3000).map(request))) {
        let mut seq = 0;
        for (result, n) in ran.success().lines().iter().zip(0..) {
            if n % 100 < 98 {
                seq += 1;
                assert_eq!(result["seq"], seq);
            } else {
                assert_eq!(
                    *result,
                    json!({"value": (n / 100 * 100 + 97).to_string(), "version": seq})
                );
            }
        }
        assert_eq!(seq, 2940);
    }
}

#[test]
fn a_repeated_identity_applies_once() {
    let add = |n| json!({"id": {"client": "c", "n": n}, "ops": [{"op": "add", "shard": 0, "key": "n", "by": 1}]});
    for ran in both_ways(lines([add(1), add(1), add(2), add(1), get(0, "n")])) {
        let results = ran.success().lines();
        assert_eq!((&results[0], &results[0]), (&results[1], &results[3]));
        assert_eq!(results[4], json!({"value": "2", "version": 2}));
    }
}

#[test]
fn a_mistake_names_its_line_and_cause_and_changes_nothing() {
    let op = |op: Value| json!({"ops": [{"op": "put", "shard": 0, "key": "k", "value": "v"}, op]});
    let mistakes = [
        (json!({"opps": []}), "unknown field `opps`"),
        (json!({}), "exactly one of"),
        (json!([]), "JSON object"),
        (json!({"ops": [], "get": {"shard": 0, "key": "k"}}), "exactly one of"),
        (json!({"if": [{"shard": 0, "key": "k"}], "ops": []}), "if[0]: a condition has"),
        (json!({"get": {"shard": 32, "key": "k"}}), "shard 32 is out of range"),
        (op(json!({"op": "move", "shard": 0})), "unknown variant `move`"),
        (op(json!({"op": "put", "shard": 0, "key": "k"})), "ops[1]: missing field `value`"),
        (op(json!({"op": "put", "shard": -1, "key": "k", "value": ""})), "ops[1].shard: invalid"),
        (op(json!({"op": "delete", "shard": 0, "key": "k", "value": ""})), "takes no `value`"),
        (op(json!({"op": "delete", "shard": 0, "key_base64": "!"})), "not base64"),
        (op(json!({"op": "delete_range", "shard": 0, "start": ""})), "missing field `end`"),
        (op(json!({"op": "delete", "shard": 0, "key": "k".repeat(4097)})), "key too large"),
        (put(0, "k", &"v".repeat((8 << 20) + 1)), "value too large"),
    ];
    let raw: [(&[u8], _); 3] = [
        (b"{\"ops\":[", "ends early"),
        (b"{\"ops\":[],\"ops\":[]}", "duplicate field"),
        (b"{\"get\":{\"shard\":0,\"key\":\"\xe9\"}}", "not UTF-8"),
    ];
    let mistakes = mistakes.map(|(request, cause)| (request.to_string().into_bytes(), cause));
    let mistakes = [&mistakes[..], &raw.map(|(line, cause)| (line.to_vec(), cause))].concat();
    let input: Vec<_> =
        mistakes.iter().flat_map(|(line, _)| [&line[..], b"\n\n"].concat()).collect();
    for ran in both_ways([input, lines([put(1, "k", "v")]).into_bytes()].concat()) {
        let results = ran.fails_with("17 of 18 requests failed").lines();
        for (index, (_, cause)) in mistakes.iter().enumerate() {
            let (result, line) = (&results[index], format!("line {}: ", 2 * index + 1));
            let message = result["message"].as_str().unwrap();
            assert!(message.starts_with(&line) && message.contains(cause), "{cause}: {result}");
            assert_eq!(result["error"], "invalid");
        }
        assert_eq!(results[17]["seq"], 1);
    }
}

#[test]
fn a_conflict_names_its_condition_and_later_lines_go_on() {
    let guarded = json!({"if": [{"shard": 0, "key": "taken", "absent": true}], "ops": []});
    for ran in both_ways(lines([put(0, "taken", ""), guarded, put(0, "next", "")])) {
        let results = ran.fails_with("conflict").lines();
        assert_eq!((&results[1]["error"], &results[2]["seq"]), (&json!("conflict"), &json!(2)));
        assert!(results[1]["message"].as_str().unwrap().contains("taken"));
    }
}

#[test]
fn files_work_as_people_save_them() {
    let text = format!("\u{feff}{}\r\n \t\r\n\r\n  {}", put(0, "é", "ü"), get(0, "é"));
    let utf16: Vec<_> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for ran in [text.into_bytes(), utf16].into_iter().flat_map(both_ways) {
        assert_eq!(ran.success().lines()[1..], [json!({"value": "ü", "version": 1})]);
    }
}

#[test]
fn large_commits_wait_their_turn_and_a_large_scan_reaches_its_limit() {
    let value = "v".repeat(7 << 20);
    let puts = (0..12).map(|n| put(0, &format!("{n:02}"), &value));
    for ran in both_ways(lines(puts.chain([json!({"scan": {"shard": 0, "limit": 6}})]))) {
        let page = ran.success().last();
        assert_eq!((page["entries"].as_array().unwrap().len(), &page["cursor"]), (6, &json!("06")));
    }
}

#[test]
fn each_result_comes_before_the_next_line_and_a_signal_closes_cleanly() {
    let dir = tempdir().unwrap();
    let mut apply = shardroot(["apply", "--create"]).dir(&dir).spawn();
    let mut stdin = apply.stdin();
    for seq in 1..=3 {
        writeln!(stdin, "{}", put(0, "k", "v")).unwrap();
        assert_eq!(apply.line()["seq"], seq);
    }
    shardroot(["apply"]).dir(&dir).run().fails_with("another writer");
    assert_eq!(apply.stop(Signal::TERM).code(), Some(1));
    let status = shardroot(["status"]).dir(&dir).run().success().last();
    assert_eq!((&status["seq"], &status["stale"]), (&json!(3), &json!(false)));
}

#[test]
fn a_conflict_with_born_does_not_run_after_a_kill_and_a_saved_commit_keeps_its_receipt() {
    let dir = tempdir().unwrap();
    let mut node = Node::start(&dir, &["--shards=4"]);
    let born = node.call(["status"]).run().success().last()["fence"].clone();
    let named = |client: &str, conditions: Value| {
        let id = json!({"client": client, "n": 1, "born": born});
        json!({"id": id, "if": conditions, "ops": put(1, client, "paid")["ops"]})
    };
    let if_open = json!([{"shard": 1, "key": "open", "absent": false}]);
    let mut unborn = named("bob", if_open.clone());
    unborn["id"] = json!({"client": "bob", "n": 1});
    // That leaves its number free.
    assert_eq!(node.call(["apply"]).input(lines([unborn])).run().lines()[0]["error"], "invalid");
    let both = lines([named("ann", json!([])), named("bob", if_open)]);
    let first = node.call(["apply"]).input(both.clone()).run().lines();
    assert_eq!((&first[0]["seq"], &first[1]["error"]), (&json!(1), &json!("conflict")));

    node.process.stop(Signal::KILL);
    let node = Node::start(&dir, &[]);
    let again = node.call(["apply"]).input(lines([put(1, "open", "")]) + &both).run().lines();
    assert_eq!((&again[1], &again[2]["error"]), (&first[0], &json!("refused")));
}

/// A forgotten identity is unknown, and does not end its stream. An `add` waits for the disk.
#[test]
fn lines_keep_their_order_around_forgotten_identities() {
    let (dir, shards) = (tempdir().unwrap(), 512);
    let named = |n: u32| {
        let id = json!({"client": format!("user-{n}"), "n": 1, "since": n});
        json!({"id": id, "ops": put(n % shards, &format!("m/{n}"), "hello")["ops"]})
    };
    let create = shardroot(["apply", "--create", "--shards=512"]).dir(&dir);
    create.input(lines((0..40_000).map(named))).run().success();

    let add = |n| json!({"ops": [{"op": "add", "shard": n / 16 % shards, "key": "n", "by": 1}]});
    let line = |n: u32| match (n % 100, n % 16) {
        (0, _) => named(n / 100),
        (_, 1) => add(n),
        _ => put(0, "latest", &n.to_string()),
    };
    let results = shardroot(["apply"]).dir(&dir).input(lines((0..8000).map(line))).run().lines();
    assert!(results.iter().step_by(100).all(|result| result["error"] == "unknown"));
    let seqs = Vec::from_iter(results.iter().filter_map(|result| result["seq"].as_u64()));
    assert!(seqs.len() == 7920 && seqs.is_sorted(), "{} were saved", seqs.len());
}

/// Gives `apply` the lines of `first`, and then `count` of `line` while its node is paused, so that
/// it has every chance to fill its client's queue. Gives the `seq` of each of those.
fn seqs_across_a_pause(first: Vec<Value>, line: Value, count: usize) -> Vec<Value> {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &["--shards=32", "--fsync-delay=100ms"]);
    let mut apply = node.call(["apply"]).spawn();
    let mut input = apply.stdin();
    input.write_all(lines(first.clone()).as_bytes()).unwrap();
    assert!(first.iter().all(|_| apply.line()["error"].is_null()));

    signal(node.process.pid(), Signal::STOP);
    let text = format!("{line}\n").repeat(count);
    let writing = std::thread::spawn(move || input.write_all(text.as_bytes()).unwrap());
    std::thread::sleep(std::time::Duration::from_secs(2));
    signal(node.process.pid(), Signal::CONT);
    let seqs = (0..count).map(|_| apply.line()["seq"].take()).collect();
    writing.join().unwrap();
    seqs
}

#[test]
fn lines_with_many_conditions_wait_for_a_slow_node() {
    let absent = vec![json!({"shard": 1, "key": "a", "absent": true}); 300];
    let line = json!({"if": absent, "ops": put(0, "k", "v")["ops"]});
    assert!(seqs_across_a_pause(vec![line.clone()], line, 2500).into_iter().eq(2..=2501));
}

#[test]
fn wide_reads_after_narrow_ones_wait_for_a_slow_node() {
    let line = json!({"reads": vec![get(1, &"k".repeat(4000)); 20]});
    assert!(seqs_across_a_pause(vec![get(1, "k"); 100], line, 1000).iter().all(|seq| seq == 0));
}
