//! Moving keys between stores: `dump` of a part, `load`, and `apply --stop-on-error`.

use serde_json::{Value, json};
use tempfile::tempdir;

use crate::support::{Call, Node, eventually, shardroot};

const DAY: u64 = 86_400;

fn entry(shard: u32, key: &str, days: u64) -> String {
    format!("{}\n", json!({"shard": shard, "key": key, "value": key, "age_s": days * DAY}))
}

fn column(dump: Call, name: &str) -> Vec<Value> {
    dump.run().success().lines()[1..].iter().map(|line| line[name].clone()).collect()
}

#[test]
fn a_conversation_keeps_its_order_and_ages_through_two_moves() {
    let dirs = [(); 3].map(|()| tempdir().unwrap());
    let [first, second] = [0, 1].map(|at| Node::start(&dirs[at], &["--shards=8"]));
    let [old, young] = ["c/9/m/00000000000000005000", "c/9/m/00000000000000006000"];
    let others = entry(3, "c/10/m/1", 1) + &entry(4, "c/9/m/1", 1) + &entry(3, "u/ann", 1);
    let input = entry(3, old, 40) + &entry(3, young, 20) + &entry(3, "c/9/title", 90) + &others;
    assert_eq!(first.call(["load"]).input(input).run().success().last()["loaded"], 6);

    let part = ["dump", "--shard=3", "--prefix=c/9/", "--prefix=c/9/m/"];
    assert_eq!(column(first.call(part), "key"), [old, young, "c/9/title"]);
    let moved = first.call(part).run().success().stdout;
    second.call(["put", "--shard=3", "c/9/m/0", "native"]).run().success();
    second.call(["load"]).input(moved.clone()).run().success();
    let again = second.call(["load"]).input(moved).run().success().last();
    assert_eq!([&again["loaded"], &again["unchanged"]], [0, 3]);

    // The ages must outlast a flush, and show in a directory too.
    second.call(["compact"]).run().success();
    let ages = column(shardroot(part).dir(&dirs[1]), "age_s");
    for (age, days) in ages[1..].iter().zip([40, 20, 90]) {
        assert!(
            (days * DAY / 100 * 93..days * DAY + 600).contains(&age.as_u64().unwrap()),
            "{ages:?}"
        );
    }
    let append = r#"{"ops":[{"op":"append","shard":3,"prefix":"c/9/m/","value":"new"}]}"#;
    second.call(["apply"]).input(append).run().success();
    second.call(["retention", "set", "--keys=c/*/m/", "--after=30d"]).run().success();
    let kept = ["native", young, "new", "c/9/title"];
    eventually("the old message expires", || {
        (column(second.call(part), "value") == kept).then_some(())
    });

    let feed = second.call(["watch", "--from=0", "--no-follow"]).run().success().lines();
    let commits: String =
        feed.iter().map(|line| format!("{}\n", json!({"ops": line["ops"]}))).collect();
    let mirrored =
        shardroot(["apply", "--create", "--shards=8"]).dir(&dirs[2]).input(commits).run();
    assert_eq!(mirrored.success().last()["root"], second.call(["status"]).run().last()["root"]);
}

#[test]
fn a_dump_gives_the_time_that_has_passed_and_only_when_asked() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &["--shards=8"]);
    node.call(["put", "--shard=1", "k", "v"]).run().success();
    let age = || column(node.call(["dump", "--ages"]), "age_s")[0].as_u64().unwrap();
    assert!(eventually("it has aged", || Some(age()).filter(|&age| age > 0)) < 90);
    assert_eq!(column(node.call(["dump"]), "age_s"), [Value::Null]);
    node.call(["dump", "--shard=8"]).run().fails_with("out of range");
    shardroot(["dump", "--shard=8"]).dir(&dir).run().fails_with("out of range");
}

#[test]
fn a_bad_load_is_named_and_changes_nothing() {
    let dir = tempdir().unwrap();
    let load = |input: String| shardroot(["load", "--create", "--shards=8"]).dir(&dir).input(input);
    shardroot(["put", "--create", "--shards=8", "--shard=1", "k", "own"]).dir(&dir).run().success();
    for (last, cause) in [
        (entry(1, "k", 1), "--overwrite"),
        (entry(8, "k", 1), "line 2"),
        (entry(1, "a", 2), "given before"),
        (r#"{"shard":1,"key":"z","val"#.into(), "line 2"),
        (r#"{"shard":1,"key":7}"#.into(), "expected a string at column 18"),
    ] {
        load(entry(1, "a", 1) + &last).run().fails_with(cause);
    }
    load(String::new()).run().fails_with("is empty");
    assert_eq!(column(shardroot(["dump"]).dir(&dir), "value"), ["own"]);
    load(entry(1, "k", 1)).args(["--overwrite"]).run().success();
    assert_eq!(column(shardroot(["dump"]).dir(&dir), "value"), ["k"]);
}

#[test]
fn apply_can_stop_with_nothing_applied_after_a_failure() {
    let put = |key: &str| {
        format!("{}\n", json!({"ops": [{"op": "put", "shard": 1, "key": key, "value": ""}]}))
    };
    let conflict = r#"{"if":[{"shard":1,"key":"a","absent":true}],"ops":[]}"#;
    for failing in [conflict, "not a request"] {
        let dir = tempdir().unwrap();
        let node = Node::start(&dir, &["--shards=8"]);
        let input = format!("{}{failing}\n{}", put("a"), put("b").repeat(100));
        let ran = node.call(["apply", "--stop-on-error"]).input(input).run();
        assert_eq!(ran.fails_with("stopped at result 2").lines().len(), 2);
        assert_eq!(column(node.call(["dump"]), "key"), ["a"]);
    }
}
