use clap::ValueEnum;
use serde_json::{Value, json};
use shardroot_load::Workload;
use tempfile::tempdir;

use crate::support::{Node, eventually, shardroot};

fn total(lines: &[Value], field: &str) -> u64 {
    lines.iter().map(|line| line[field].as_u64().unwrap()).sum()
}

#[test]
fn every_workload_gets_right_answers_from_the_library_and_a_node() {
    let dir = tempdir().unwrap();
    let node = Node::start(dir.path().join("served"), &["--shards=16"]);
    let local = || shardroot(["bench", "--create", "--shards=16"]).dir(dir.path().join("local"));
    for workload in Workload::value_variants() {
        let workload = workload.to_possible_value().unwrap().get_name().to_owned();
        for bench in [local(), node.call(["bench"])] {
            let flags = "--duration=100ms --rate=1000 --preload=300 --conversations=200 --workload";
            let last = bench
                .args(flags.split(' '))
                .args([&workload, "--connections=3"])
                .run()
                .success()
                .last();
            assert!(last["wrong"] == 0 && last["errors"] == 0, "{workload}: {last}");
            assert!(last["commits"] != 0 || last["reads"] != 0, "{workload}: {last}");
        }
    }
}

#[test]
fn the_seconds_and_the_histogram_add_up_to_what_the_store_saved() {
    let dir = tempdir().unwrap();
    let bench =
        shardroot("bench --create --shards=16 --peak --in-flight=8 --duration=1.2".split(' '));
    let mut seconds = bench.dir(&dir).run().success().lines();
    let last = seconds.pop().unwrap();
    for field in ["commits_per_s", "p50_ms", "p99_ms", "p999_ms", "read_p99_ms"] {
        assert!(last[field].is_f64(), "{field}: {last}");
    }
    let saved = shardroot(["status"]).dir(&dir).run().success().last()["seq"].as_u64().unwrap();
    let buckets = last["commit_waits"].as_array().unwrap();
    let counted = buckets.iter().map(|bucket| bucket[1].as_u64().unwrap()).sum();
    assert_eq!([total(&seconds, "commits"), total(&[last], "commits"), counted], [saved; 3]);
}

#[test]
fn a_trace_is_replayed_in_order_at_its_times() {
    let dir = tempdir().unwrap();
    let (trace, store) = (dir.path().join("trace.jsonl"), dir.path().join("store"));
    let line = |n: u32| {
        let put = json!({"op": "put", "shard": 1, "key": "k", "value": n.to_string()});
        let (commit, get) =
            (json!({"at_us": n * 10_000, "ops": [put]}), json!({"get": {"shard": 1, "key": "k"}}));
        format!("{commit}\n{get}\n")
    };
    let good: String = (0..=100).map(line).collect();
    let bench =
        || shardroot(["bench", "--create", "--speed=2", "--trace"]).args([&trace]).dir(&store);

    std::fs::write(&trace, format!("{good}{{\"ops\":1}}")).unwrap();
    bench().run().fails_with("line 203");
    std::fs::write(&trace, good).unwrap();
    let last = bench().run().success().last();
    assert_eq!(["commits", "reads", "wrong", "errors"].map(|field| &last[field]), [101, 101, 0, 0]);
    assert!(last["seconds"].as_f64() >= Some(0.5), "{last}");
    let found = shardroot(["get", "--shard=1", "k"]).dir(&store).run().success().last();
    assert_eq!([&found["value"], &found["version"]], [&json!("100"), &json!(101)]);
}

#[test]
fn top_names_the_hot_shard_and_the_busy_caller() {
    let dir = tempdir().unwrap();
    let node = Node::start(dir.path(), &["--shards=16"]);
    let _load = node.call(["bench", "--workload=hot", "--rate=500", "--duration=10m"]).spawn();
    let top = eventually("a count of the load", || {
        let top = node.call(["top", "--for=500ms", "--rows=1"]).run().success().last();
        (top["total"]["commits_per_s"].as_u64() > Some(200)).then_some(top)
    });
    let commits = |row: &Value| row["commits_per_s"].as_u64().unwrap();
    assert!(commits(&top["callers"][0]) * 10 > commits(&top["total"]) * 9, "{top}");
    assert!(commits(&top["shards"][0]) * 2 > commits(&top["total"]), "{top}");
    node.call(["top", "--for=2m"]).run().fails_with("60 s");
}
