//! A pool of partitions that hold groups.

mod callers;
mod copying;
mod legal;
mod letters;
mod limits;
mod refusals;
mod rust;
mod safety;
mod upkeep;

use std::io::Write;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::{TempDir, tempdir};

use crate::support::{Call, Cluster, Signal, eventually, program, shardroot};

struct Pool {
    cluster: Cluster,
    dir: TempDir,
}

impl Pool {
    fn start(replicas: u32) -> Self {
        let dir = tempdir().unwrap();
        Self { cluster: Cluster::start(&dir, 2, replicas, &["--groups", "--shards=32"]), dir }
    }

    fn call(&self, words: &str) -> Call {
        self.cluster.call(words.split(' '))
    }

    fn last(&self, words: &str) -> Value {
        self.call(words).run().success().last()
    }

    fn apply(&self, lines: &[Value]) -> Vec<Value> {
        let input: String = lines.iter().map(|line| format!("{line}\n")).collect();
        self.call("apply").input(input).run().lines()
    }

    /// Lets observers show all that `partition` has saved, by an empty commit, unless it is down.
    fn return_root(&self, partition: usize) {
        let apply = self.call(&format!("apply --partition={partition} --timeout=5s"));
        apply.input(r#"{"ops":[]}"#).run();
    }

    fn kill(&self, index: usize) {
        crate::support::kill(&self.cluster.nodes[index]);
    }

    /// Gives up what the lone node of `partition` finds that its disk lacks.
    fn accept_old_disk(&self, partition: usize) {
        let force = format!("cluster force-recover --partition={partition}");
        let asks = || self.call(&force).run().stderr.contains("old copy of its disk");
        eventually("it finds that its disk is old", || asks().then_some(()));
        self.last(&format!("{force} --accept-data-loss"));
    }

    fn home_of(&self, group: &str) -> usize {
        self.last(&format!("locate --group={group}"))["partition"].as_u64().unwrap() as usize
    }

    fn states(&self) -> Vec<Value> {
        let ranges = self.call("ranges").run().success().lines().into_iter();
        ranges.map(|it| it["state"].clone()).filter(|state| state != "owned").collect()
    }
}

#[test]
fn groups_and_lanes_have_keys_of_their_own_and_shards_have_no_numbers() {
    let pool = Pool::start(1);
    let results = pool.apply(&[
        json!({"group": "a", "ops": [{"op": "append", "lane": "b/0c", "prefix": "m/", "value": "hi"},
                                     {"op": "add", "key": "unread", "by": 2}]}),
        json!({"group": "a/0b", "ops": [{"op": "delete_range", "lane": "c", "start": "", "end": null}]}),
        json!({"group": "a", "reads": [{"scan": {"lane": "b/0c"}}, {"scan": {}}]}),
        json!({"group": "a/0b", "scan": {"lane": "c"}}),
        json!({"group": "a", "get": {"shard": 1, "key": "k"}}),
        json!({"group": "", "get": {"key": "k"}}),
        json!({"ops": [{"op": "put", "shard": 0, "key": "s/hold", "value": ""}]}),
        json!({"scan": {"shard": 1}}),
        json!({"group": "a", "ops": [{"op": "expire", "keys": "*:m:", "before_seq": 9}]}),
        json!({"group": "a", "ops": [{"op": "set_retention", "keys": "*:m:", "after": "1s"}]}),
    ]);
    let seq = results[0]["seq"].as_u64().unwrap();
    assert_eq!(results[0]["partition"], pool.home_of("a"));
    let entries =
        |key: String, value| json!({"entries": [{"key": key, "value": value, "version": seq}]});
    assert_eq!(
        results[2]["results"],
        json!([entries(format!("m/{seq:020}"), "hi"), entries("unread".into(), "2")])
    );
    assert_eq!(results[3]["entries"], json!([]));
    assert_eq!(Vec::from_iter(results[4..].iter().map(|it| &it["error"])), ["invalid"; 6]);
    for refused in ["dump", "watch --from=0", "put --shard=1 k v", "bench --duration=1s --rate=10"]
    {
        pool.call(refused).run().fails_with("holds groups");
    }

    let send = json!([{"group": "b", "ops": [{"op": "add", "lane": "l", "key": "n", "by": 1}]}]);
    let sent = pool
        .apply(&[json!({"ops": [], "send": send}), json!({"group": "a", "ops": [], "send": send})]);
    assert_eq!([&sent[0]["error"], &sent[1]["error"]], [&json!("invalid"), &Value::Null]);
    let get = [json!({"group": "b", "get": {"lane": "l", "key": "n"}})];
    eventually("the letter arrives", || (pool.apply(&get)[0]["value"] == "1").then_some(()));

    pool.last("put --group=a --lane=x k v");
    pool.last("put --group=a --lane=x l w");
    assert_eq!(pool.last("scan --group=a --lane=x --limit=1")["cursor"], "l");
    pool.last("delete --group=a --lane=x l");
    let dump = pool.call("dump --group=a").run().success();
    assert_eq!(
        pool.call("load --group=z").input(dump.stdout.clone()).run().success().last()["loaded"],
        3
    );
    assert_eq!(
        pool.call("load --group=z").input(dump.stdout.clone()).run().success().last()["unchanged"],
        3
    );
    assert_eq!(pool.last("get --group=z --lane=x k")["value"], "v");
    let cut = dump.stdout.lines().take(2).collect::<Vec<_>>().join("\n");
    pool.call("load --group=y").input(cut).run().fails_with("lacks its last line");
    assert_eq!(
        pool.last("bench --groups=20 --workload=customer --rate=300 --duration=1s")["errors"],
        0
    );
    let one = "bench --groups=20 --partition=1 --print-roots=1 --rate=300 --duration=1s";
    let lines = pool.call(one).run().success().lines();
    let roots: Vec<_> = lines.iter().filter(|line| line.get("root").is_some()).collect();
    assert!(!roots.is_empty() && roots.iter().all(|line| line["partition"] == 1), "{roots:?}");

    let before = pool.call("ranges").run().success().lines().len();
    pool.call("cluster move --group=a --to=7").run().fails_with("no partition 7");
    pool.call("cluster move --group= --to=1").run().fails_with("1 to 64 bytes");
    pool.call("cluster move --range=000000000000-ffffffffffff --to=1")
        .run()
        .fails_with("one range");
    pool.call("cluster move --group=a --to=1 --cancel").run().fails_with("is not moving");
    assert_eq!(pool.call("ranges").run().success().lines().len(), before);
}

#[test]
fn a_plain_cluster_refuses_groups() {
    let dir = tempdir().unwrap();
    let cluster = Cluster::start(&dir, 1, 1, &["--shards=8"]);
    cluster.call(["put", "--group=a", "k", "v"]).run().fails_with("holds no groups");
    cluster.call(["watch", "--groups"]).run().fails_with("holds no groups");
    cluster.call(["ranges"]).run().fails_with("--groups");
}

#[test]
fn a_group_keeps_its_order_versions_and_receipts_through_moves_and_a_failover() {
    let pool = Pool::start(3);
    let own = json!({"group": "g", "id": {"client": "api", "n": 1}, "ops": [{"op": "add", "key": "once", "by": 1}]});
    let (receipt, mut home) = (pool.apply(std::slice::from_ref(&own)).remove(0), pool.home_of("g"));
    let feeds = ["--groups", "--group=g --lane=chat --follower-reads"].map(|which| {
        let feed = pool.call(&format!("watch {which} --timeout=90s")).spawn();
        (which, feed.line()["cursor"].as_str().unwrap().to_owned(), feed)
    });
    let mut apply = pool.call("apply --group=g --lane=chat --timeout=90s").spawn();
    let (mut input, stop, mut seqs) = (apply.stdin(), AtomicBool::new(false), Vec::new());
    let sent = thread::scope(|scope| {
        let feeder = scope.spawn(|| {
            let lines = (0..).take_while(|_| !stop.load(Relaxed)).map(|index: u32| {
                thread::sleep(Duration::from_millis(1));
                json!({"ops": [{"op": "append", "prefix": "m/", "value": index.to_string()}]})
            });
            lines.inspect(|line| writeln!(input, "{line}").unwrap()).count()
        });
        let _stops = Stops(&stop);
        for round in 0..3 {
            home = 1 - home;
            let moving =
                pool.call(&format!("cluster move --group=g --to={home} --linger=0")).spawn();
            if round == 2 {
                let status = pool.last(&format!("status --partition={home}"));
                let nodes = status["nodes"].as_array().unwrap();
                let leader = &nodes.iter().find(|node| node["role"] == "leader").unwrap()["addr"];
                let index = pool.cluster.nodes.iter().position(|node| node["addr"] == *leader);
                pool.cluster.signal(index.unwrap(), Signal::KILL);
            }
            assert_eq!(moving.line()["to"], home);
            while let result = apply.line()
                && {
                    seqs.push(result["seq"].as_u64().unwrap_or_else(|| panic!("{result}")));
                    result["partition"] != home
                }
            {}
            if round == 0 {
                eventually("the source drops its copy", || pool.states().is_empty().then_some(()));
            }
        }
        stop.store(true, Relaxed);
        feeder.join().unwrap()
    });
    seqs.extend((seqs.len()..sent).map(|_| apply.line()["seq"].as_u64().unwrap()));

    let entry = |(index, seq): (usize, &u64)| json!({"key": format!("m/{seq:020}"), "value": index.to_string(), "version": seq});
    let saved = pool.last("scan --group=g --lane=chat --limit=1000000 --follower-reads");
    assert!(saved["entries"] == Value::from_iter(seqs.iter().enumerate().map(entry)));
    for (which, cursor, live) in feeds {
        let file = pool.dir.path().join("cursor");
        std::fs::write(&file, cursor).unwrap();
        let again = pool.call(&format!("watch {which} --no-follow --from=@{}", file.display()));
        let put = |it: Value| {
            let op = it.get("ops")?.get(0).filter(|op| op["lane"] == "chat" && it["group"] == "g");
            Some(
                json!({"key": op.unwrap()["key"], "value": op.unwrap()["value"], "version": it["seq"]}),
            )
        };
        let live = std::iter::repeat_with(|| live.line()).filter_map(put).take(sent);
        assert!(saved["entries"] == Value::from_iter(live));
        let again = again.run().success().lines().into_iter().filter_map(put);
        assert!(saved["entries"] == Value::from_iter(again));
        pool.call(&format!("watch --group=h --from=@{}", file.display()))
            .run()
            .fails_with("from a feed of");
    }
    let again = pool.apply(&[own]).remove(0);
    assert_eq!([&again["seq"], &again["root"]], [&receipt["seq"], &receipt["root"]]);
    assert_eq!(pool.last(&format!("cluster move --group=g --to={home}"))["already_there"], true);
}

/// Ends a thread that the test's own failure would otherwise wait for.
struct Stops<'a>(&'a AtomicBool);

impl Drop for Stops<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn a_slow_move_outlives_its_command_and_can_be_cancelled_and_requests_need_no_catalogue() {
    let pool = Pool::start(1);
    pool.call("put --group=g k").input(vec![b'v'; 100_000]).run().success();
    let away = 1 - pool.home_of("g");
    let mut moving =
        pool.call(&format!("cluster move --group=g --to={away} --move-rate=1KB")).spawn();
    eventually("it copies", || (pool.states() == ["incoming"]).then_some(()));
    moving.stop(Signal::KILL);
    assert_eq!(
        pool.last(&format!("cluster move --group=g --to={away} --cancel"))["cancelled"],
        true
    );
    assert_eq!((pool.states(), pool.home_of("g")), (vec![], 1 - away));
    assert_eq!(pool.last(&format!("cluster move --group=g --to={away}"))["to"], away);

    let purge = pool.call(&format!("compact --purge --partition={}", 1 - away)).run();
    assert!(!purge.status.success() && purge.stdout.contains("move: "), "{purge:?}");

    pool.cluster.catalogue.iter().for_each(|node| {
        crate::support::signal(node["pid"].as_u64().unwrap() as u32, Signal::KILL)
    });
    for node in &pool.cluster.nodes {
        let addr = node["addr"].as_str().unwrap();
        let saved = shardroot(["put", "--addr", addr, "--group=g", "k", "w"]).run().success();
        assert_eq!(saved.last()["partition"], away);
    }
}

#[test]
fn a_lone_node_on_an_old_disk_takes_no_commit_for_a_group_that_has_left() {
    let pool = Pool::start(1);
    pool.last("put --group=g k old");
    let (home, old) = (pool.home_of("g"), pool.dir.path().join("old"));
    let [source, target] = [home, 1 - home].map(|it| &pool.cluster.nodes[it]);
    let dir = source["dir"].as_str().unwrap();
    pool.cluster.signal(home, Signal::STOP);
    program("cp").args(["-a", dir]).args([&old]).run().success();
    pool.cluster.signal(home, Signal::CONT);
    pool.last(&format!("cluster move --group=g --to={}", 1 - home));
    pool.kill(home);
    eventually("its directory goes", || std::fs::remove_dir_all(dir).ok());
    std::fs::rename(old, dir).unwrap();

    pool.cluster.signal(1 - home, Signal::STOP);
    let _source = pool.cluster.restart(home);
    pool.accept_old_disk(home);
    let at = |node: &Value, words: &str| {
        shardroot(words.split(' ')).args(["--group=g", "--addr", node["addr"].as_str().unwrap()])
    };
    let early = at(source, "put k lost --timeout=4s").run();
    pool.cluster.signal(1 - home, Signal::CONT);
    early.fails_with("no partition served");
    assert_eq!(at(source, "put k new").run().success().last()["partition"], 1 - home);
    assert_eq!(at(target, "get k").run().success().last()["value"], "new");
    eventually("the old copy is left", || (pool.states() == ["left"]).then_some(()));
}

#[test]
fn a_restored_partition_serves_only_what_a_reconcile_gives_it() {
    let pool = Pool::start(1);
    let pool = &pool;
    let on = |partition| {
        (0..).map(|it| format!("g{it}")).filter(move |it| pool.home_of(it) == partition)
    };
    let ([stays, leaves], arrives) =
        ([0, 1].map(|nth| on(1).nth(nth).unwrap()), on(0).next().unwrap());
    let put =
        |group: &str, value| pool.last(&format!("put --group={group} k {value}"))["seq"].as_u64();
    [&stays, &leaves, &arrives].into_iter().for_each(|group| _ = put(group, "old"));
    let (dir, backups) =
        (Path::new(pool.cluster.nodes[1]["dir"].as_str().unwrap()), pool.dir.path().join("b"));
    eventually("a backup has that", || {
        let made = shardroot(["backup", "--durable", "--to"])
            .args([&backups])
            .dir(dir)
            .run()
            .success()
            .last();
        (made["seq"] == pool.last("status --partition=1")["seq"]).then_some(())
    });
    pool.last(&format!("cluster move --group={leaves} --to=0"));
    pool.last(&format!("cluster move --group={arrives} --to=1"));
    let lost = [&stays, &leaves, &arrives].map(|group| put(group, "new"));
    let cursor = pool.last("watch --groups --snapshot --no-follow")["cursor"].clone();

    let recreate = |flags: &str| {
        let node = format!("r0={}", pool.cluster.nodes[1]["addr"].as_str().unwrap());
        pool.last(&format!("cluster add-partition --recreate=1 --accept-data-loss {node}{flags}"));
    };
    pool.kill(1);
    eventually("its directory goes", || std::fs::remove_dir_all(dir).ok());
    shardroot(["restore", "--from"]).args([&backups]).dir(dir).run().success();
    let mut node = pool.cluster.restart(1);
    recreate("");
    let get = |group: &str| pool.last(&format!("get --group={group} k"))["value"].clone();
    eventually("all is reconciled", || {
        pool.call("cluster reconcile").run().success().lines().is_empty().then_some(())
    });
    assert_eq!(
        [&stays, &leaves, &arrives].map(|it| (get(it), pool.home_of(it))),
        [(json!("old"), 1), (json!("new"), 0), (json!("old"), 0)]
    );
    let resumed =
        pool.call(&format!("watch --groups --no-follow --from={}", cursor.as_str().unwrap()));
    let mut lines = resumed.run().success().lines();
    lines.retain(|it| it.get("cursor").is_none());
    assert!(lines[0]["reset"].is_array());
    let fed = |group: &String| {
        Vec::from_iter(lines.iter().filter(|it| it["group"] == *group).map(|it| &it["value"]))
    };
    assert_eq!([&stays, &leaves, &arrives].map(fed), [vec!["old"], vec![], vec!["old"]]);
    assert!(put(&stays, "newer") > lost[0] && put(&arrives, "newer") > lost[2]);

    node.stop(Signal::KILL);
    std::fs::remove_dir_all(dir).and_then(|()| std::fs::create_dir(dir)).unwrap();
    let _node = pool.cluster.restart(1);
    recreate(" --groups");
    let consent = pool.call("cluster reconcile").run().consent();
    pool.call("cluster reconcile --accept-data-loss=00000000").run().fails_with("not the loss");
    pool.call(&format!("get --group={stays} k --timeout=1s"))
        .run()
        .fails_with("no partition served");
    assert_eq!(pool.last(&format!("cluster reconcile {consent}"))["verdict"], "emptied");
    assert_eq!([get(&stays), get(&leaves)], [json!(null), json!("new")]);
}

#[test]
fn the_catalogue_takes_only_an_empty_commit_which_lets_it_be_backed_up() {
    let pool = Pool::start(1);
    let [dir, addr] = ["dir", "addr"].map(|it| pool.cluster.catalogue[0][it].as_str().unwrap());
    let call =
        |words: &str| shardroot(words.split(' ')).args(["--partition=catalogue", "--addr", addr]);
    call("put --shard=0 k v").run().fails_with("only empty commits");
    eventually("it is backed up", || {
        call("apply").input(r#"{"ops":[]}"#).run().success();
        let backup = shardroot(["backup", "--to"]).args([pool.dir.path().join("b")]).dir(dir).run();
        (backup.status.success() && backup.last()["seq"] != 0).then_some(())
    });
}

#[test]
fn top_adds_up_all_partitions_and_names_the_busiest() {
    let pool = Pool::start(1);
    let _load =
        pool.call("bench --workload=standard --groups=20 --rate=500 --duration=10m").spawn();
    let top = eventually("a count on both", || {
        let top = pool.last("top --all --for=500ms --rows=20");
        (top["partitions"].as_array()?.len() == 2).then_some(top)
    });
    let home = |row: &Value| pool.home_of(row["name"].as_str().unwrap());
    let homes = Vec::from_iter(top["groups"].as_array().unwrap().iter().map(home));
    assert!(homes.contains(&0) && homes.contains(&1), "{top}");
}
