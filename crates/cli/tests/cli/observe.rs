//! `observe`, `watch`, `verify` and `prove`.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::support::{Node, Signal, eventually, shardroot, signal};

const COMMITS: &str = r#"
{"ops":[{"op":"put","shard":5,"key":"a","value":"1"},{"op":"delete","shard":1,"key":"b"},{"op":"put","shard":5,"key_base64":"/w==","value":""}]}
{"ops":[{"op":"add","shard":2,"key":"n","by":7}]}
{"ops":[{"op":"delete_range","shard":5,"start":"a","end":"b","before_seq":2},{"op":"delete_range","shard":2,"start":"x","end":null}]}
"#;

/// Makes a store of `COMMITS`, and gives the last receipt.
fn make_store(dir: &Path) -> Value {
    shardroot(["apply", "--create", "--shards=8"]).dir(dir).input(COMMITS).run().success().last()
}

fn seqs(lines: &[Value]) -> Vec<u64> {
    lines.iter().map(|line| line["seq"].as_u64().unwrap()).collect()
}

#[test]
fn observe_follows_a_node_through_a_pause_and_a_crash() {
    let dir = tempfile::tempdir().unwrap();
    shardroot(["observe"]).dir(&dir).run().fails_with("no store at");
    let receipt = make_store(dir.path());
    let line = shardroot(["observe"]).dir(&dir).run().success().last();
    assert_eq!(line, json!({ "seq": 3, "root": receipt["root"], "stale": false }));

    let follower = shardroot(["observe", "--follow"]).dir(&dir).spawn();
    let wait_for = |root: &Value, reason: Value| {
        let line = (0..1000)
            .map(|_| follower.line())
            .find(|line| line["root"] == *root && line["reason"] == reason);
        assert_eq!(line.expect("that status")["stale"], !reason.is_null());
    };
    let mut node = Node::start(&dir, &[]);
    let root = &node.call(["apply"]).input(COMMITS).run().success().last()["root"];
    wait_for(root, Value::Null);
    signal(node.process.pid(), Signal::STOP);
    wait_for(root, json!("silent"));
    signal(node.process.pid(), Signal::CONT);
    wait_for(root, Value::Null);
    node.process.stop(Signal::KILL);
    wait_for(root, json!("no_node"));
    shardroot(["dump"]).dir(&dir).run().fails_with("--allow-stale");
}

#[test]
fn watch_prints_commits_that_apply_takes_back() {
    let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let receipt = make_store(dir.path());
    let lines = shardroot(["watch", "--from=0", "--no-follow"]).dir(&dir).run().success().lines();
    assert_eq!(seqs(&lines), [1, 2, 3]);
    let first: Value = serde_json::from_str(COMMITS.trim().lines().next().unwrap()).unwrap();
    assert_eq!(lines[0]["ops"], first["ops"]);
    assert_eq!(lines[1]["ops"], json!([{ "op": "put", "shard": 2, "key": "n", "value": "7" }]));

    let requests: String =
        lines.iter().map(|line| format!("{}\n", json!({ "ops": line["ops"] }))).collect();
    let replayed =
        shardroot(["apply", "--create", "--shards=8"]).dir(&copy).input(requests).run().success();
    assert_eq!(replayed.last()["root"], receipt["root"]);
    let cursor = lines[0]["cursor"].as_str().unwrap();
    shardroot(["watch", "--from", cursor]).dir(&copy).run().fails_with("another store");
}

#[test]
fn watch_resumes_filters_and_follows_from_a_directory_or_a_node() {
    let dir = tempfile::tempdir().unwrap();
    make_store(dir.path());
    let node = Node::start(&dir, &[]);
    for target in [["--dir", dir.path().to_str().unwrap()], ["--addr", &node.addr]] {
        let watch = |args: &[&str]| shardroot(["watch"]).args(target).args(args);
        let all = watch(&["--from=0", "--until=3"]).run().success().lines();
        assert_eq!(seqs(&all), [1, 2, 3]);
        let cursor = all[0]["cursor"].as_str().unwrap();
        assert_eq!(seqs(&watch(&["--from", cursor, "--until=2"]).run().success().lines()), [2]);
        let filtered = watch(&["--from=0", "--until=3", "--shard=1"]).run().success().lines();
        assert_eq!(
            (seqs(&filtered), &filtered[0]["ops"]),
            (vec![1], &json!([{ "op": "delete", "shard": 1, "key": "b" }]))
        );
        assert_eq!(
            seqs(&watch(&["--since=2001-01-01T00:00:00Z", "--until=1"]).run().success().lines()),
            [1]
        );
        watch(&["--from=0", "--shard=8"]).run().fails_with("shard 8");
        watch(&["--from=999"]).run().fails_with("the store is only at");
        watch(&["--from=999", "--no-follow"]).run().fails_with("the store is only at");
        watch(&["--from=soon"]).run().fails_with("neither a seq nor a cursor");

        let head = node.call(["apply"]).input(r#"{"ops":[]}"#).run().success().last()["seq"]
            .as_u64()
            .unwrap();
        let since = format!("--since={}", all[2]["time"].as_str().unwrap());
        assert!(watch(&[&since, "--until=3"]).run().success().lines().is_empty());
        let live = watch(&["--from", &head.to_string()]).spawn();
        node.call(["apply"]).input(COMMITS).run().success();
        assert_eq!(seqs(&[live.line(), live.line(), live.line()]), [head + 1, head + 2, head + 3]);
    }
}

#[test]
fn watch_says_too_old_beyond_history() {
    let dir = tempfile::tempdir().unwrap();
    let commit = format!(
        "{}\n",
        json!({ "ops": [{ "op": "put", "shard": 1, "key": "k", "value": "v".repeat(60_000) }] })
    );
    let node = Node::start(&dir, &["--history=0", "--carry-limit=64KiB"]);
    node.call(["apply", "--in-flight=1"]).input(commit.repeat(40)).run().success();
    let from_start = || shardroot(["watch", "--from=0", "--until=1"]).dir(&dir).run();
    eventually("history is let go", || Some(from_start()).filter(|ran| !ran.status.success()))
        .fails_with("too_old");
    node.call(["watch", "--from=0"]).run().fails_with("too_old");
}

#[test]
fn verify_names_each_damaged_shard_and_file() {
    let dir = tempfile::tempdir().unwrap();
    let receipt = make_store(dir.path());
    let sound = shardroot(["verify"]).dir(&dir).run().success().last();
    assert_eq!(
        (&sound["root"], &sound["stale"], &sound["damaged"]),
        (&receipt["root"], &json!(false), &json!(0))
    );

    let flip = |file: &str| {
        let mut bytes = fs::read(dir.path().join(file)).unwrap();
        bytes[17] ^= 1;
        fs::write(dir.path().join(file), bytes).unwrap();
    };
    let names = |folder: &str| {
        fs::read_dir(dir.path().join(folder))
            .unwrap()
            .map(|entry| entry.unwrap().file_name().into_string().unwrap())
    };
    let log = |shard: u32| {
        format!(
            "logs/{}",
            names("logs").find(|name| name.starts_with(&format!("{shard:05}"))).unwrap()
        )
    };
    let (flipped, removed) = (log(2), log(5));
    flip(&flipped);
    fs::remove_file(dir.path().join(&removed)).unwrap();
    let lines = shardroot(["verify"])
        .dir(&dir)
        .run()
        .fails_with("(shard 2)")
        .fails_with("(shard 5)")
        .lines();
    let named: Vec<_> =
        lines[..2].iter().map(|line| json!([line["shard"], line["file"]])).collect();
    assert_eq!(
        (named, &lines[2]["damaged"]),
        (vec![json!([2, flipped]), json!([5, removed])], &json!(2))
    );

    let manifest = format!(
        "manifests/{}",
        names("manifests").filter(|name| name.ends_with(".manifest")).max().unwrap()
    );
    flip(&manifest);
    assert_eq!(shardroot(["verify"]).dir(&dir).run().fails_with(&manifest).last()["damaged"], 3);
    flip(&format!("{manifest}-twin"));
    assert_eq!(
        shardroot(["verify"]).dir(&dir).run().fails_with(&manifest).last()["file"],
        manifest
    );
}

#[test]
fn a_proof_from_a_directory_or_a_node_is_checked_offline() {
    let dir = tempfile::tempdir().unwrap();
    let receipt = make_store(dir.path());
    let root = receipt["root"].as_str().unwrap();
    let check = |proof: &Value, args: &[&str]| {
        shardroot(["prove", "--check=-"]).args(args).input(format!("\u{feff}{proof:#}\r\n")).run()
    };
    let node = Node::start(&dir, &[]);
    for prove in [shardroot(["prove"]).dir(&dir), node.call(["prove"])] {
        let mut proof = prove.args(["--shard=5"]).run().success().last();
        assert_eq!(check(&proof, &["--root", root, "--shard=5"]).success().last()["valid"], true);
        check(&proof, &["--root", &"0".repeat(64)]).fails_with("is for root");
        check(&proof, &[]).fails_with("--root");
        check(&proof, &["--root", root, "--shard=4"]).fails_with("is for shard 5");
        proof["shard"] = json!(4);
        check(&proof, &["--root", root]).fails_with("the proof is false");
    }
    check(&json!({ "seq": 1 }), &["--root", root]).fails_with("is not one proof");
    shardroot(["prove", "--shard=8"]).dir(&dir).run().fails_with("shard 8");
}

#[test]
fn a_large_dump_is_in_order_and_ends_at_the_first_damage() {
    let dir = tempfile::tempdir().unwrap();
    let load = ["bench", "--create", "--shards=3", "--preload=20000", "--duration=1ms"];
    shardroot(load).dir(&dir).run().success();
    shardroot(["compact"]).dir(&dir).run().success();
    let whole = shardroot(["dump"]).dir(&dir).run().success().stdout;
    // A node reads each shard in one pass, and prints from one thread.
    let mut node = Node::start(&dir, &[]);
    let served = node.call(["dump"]).run().success().stdout;
    node.process.stop(Signal::TERM);
    assert!(whole.len() > 8 << 20 && whole.lines().skip(1).eq(served.lines().skip(1)));

    let tables = fs::read_dir(dir.path().join("tables")).unwrap().map(|it| it.unwrap().path());
    let table = tables.max_by_key(|table| table.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&table).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(&table, bytes).unwrap();
    let name = table.file_name().unwrap().to_str().unwrap();
    let part = shardroot(["dump"]).dir(&dir).run().fails_with(name).stdout;
    let (part, _) = part.split_once(r#"{"error":"incomplete""#).unwrap();
    assert!(part.len() > 1000 && part.ends_with('\n') && whole.starts_with(part));
}
