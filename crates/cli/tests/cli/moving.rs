//! Moving keys between stores: `dump` of a part, `load`, and `apply --stop-on-error`.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use serde_json::{Value, json};
use shardroot_store::{Commit, Options, Store, limits};
use tempfile::tempdir;

use crate::support::{Call, Node, Signal, eventually, shardroot, signal};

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

#[test]
fn a_load_fails_if_the_keys_would_not_all_have_moved() {
    let dirs = [(); 3].map(|()| tempdir().unwrap());
    let source = Node::start(&dirs[0], &["--shards=8"]);
    source.call(["load"]).input(entry(1, "a", 1) + &entry(2, "b", 1)).run().success();
    let load = |at: usize, shards| shardroot(["load", "--create", shards]).dir(&dirs[at]);
    eventually("observers see it", || {
        (shardroot(["dump"]).dir(&dirs[0]).run().lines().len() == 3).then_some(())
    });
    for dump in [source.call(["dump", "--ages"]), shardroot(["dump", "--ages"]).dir(&dirs[0])] {
        let whole = dump.run().success().stdout;
        for lines in 1..3 {
            let cut: String = whole.split_inclusive('\n').take(lines).collect();
            load(1, "--shards=8").input(cut.clone()).run().fails_with("lacks its last line");
            load(1, "--shards=8").input(cut + &whole).run().fails_with("lacks its last line");
        }
        source.call(["load"]).input(whole.clone()).run().fails_with("--same-store");
        load(2, "--shards=16").input(whole.clone()).run().fails_with("--other-shards");
        load(2, "--shards=16").args(["--other-shards"]).input(whole.clone()).run().success();
        load(1, "--shards=8").input(whole).run().success();
    }
    for other in [&["scan", "--shard=1"][..], &["get", "--shard=1", "a"], &["status"]] {
        let printed = source.call(other).run().success().stdout;
        load(1, "--shards=8").input(printed).run().fails_with("what `dump` printed");
    }
    let nothing = source.call(["dump", "--prefix=none"]).run().success().stdout;
    load(1, "--shards=8").input(nothing).run().success();
}

#[test]
fn a_dump_that_fails_says_so_to_its_reader() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let load = |at: usize| shardroot(["load", "--create", "--shards=8"]).dir(&dirs[at]);
    load(0).input(entry(1, "a", 0) + &entry(2, "b", 0)).run().success();
    shardroot(["compact", "--purge"]).dir(&dirs[0]).run().success();
    let tables = dirs[0].path().join("tables").read_dir().unwrap();
    std::fs::write(tables.map(|it| it.unwrap().path()).max().unwrap(), "damaged").unwrap();
    let cut = shardroot(["dump"]).dir(&dirs[0]).run().fails_with("damaged").stdout;
    load(1).input(cut).run().fails_with("the dump failed here");
}

#[test]
fn a_second_load_makes_an_equal_key_younger_and_never_older() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let node = Node::start(&dirs[0], &["--shards=8"]);
    let remote = |command: &[&str]| node.call(command);
    let local = |command: &[&str]| shardroot(command).dir(&dirs[1]);
    local(&["apply", "--create", "--shards=8"]).input("").run().success();
    for call in [&remote as &dyn Fn(&[&str]) -> Call, &local] {
        call(&["load"]).input(entry(1, "kept", 2) + &entry(1, "renewed", 20)).run().success();
        call(&["load"]).input(entry(1, "kept", 20) + &entry(1, "renewed", 2)).run().success();
        let ages = column(call(&["dump", "--ages"]), "age_s");
        assert!(ages.iter().all(|age| (DAY..3 * DAY).contains(&age.as_u64().unwrap())), "{ages:?}");
    }
}

#[test]
fn a_load_that_has_found_no_key_for_a_whole_chunk_still_notices_those_of_the_next() {
    let line = |key: usize, value: &str| {
        format!("{}\n", json!({"shard": 1, "key": format!("{key:03}"), "value": value, "age_s": 0}))
    };
    // The first 64 fill a chunk, and the others take three commits.
    let large = "x".repeat(1 << 20);
    let input = String::from_iter((0..74).map(|key| line(key, &large)));
    let load = |there: &str, flags: &[&str]| {
        let dir = tempdir().unwrap();
        let node = Node::start(&dir, &["--shards=8"]);
        node.call(["load"]).input(line(70, there)).run().success();
        let ran = node.call(["load"].iter().chain(flags)).input(input.clone()).run();
        (ran, node.call(["get", "--shard=1", "070"]).run().success().last()["value"].clone())
    };
    let last = load(&large, &[]).0.success().last();
    assert_eq!([&last["loaded"], &last["unchanged"]], [73, 1]);
    let (ran, value) = load("other", &[]);
    assert!(ran.stderr.contains("--overwrite") && value == "other", "{}", ran.stderr);
    let (ran, value) = load("other", &["--overwrite"]);
    assert!(ran.success().last()["loaded"] == 74 && value == large);
}

#[test]
fn small_values_are_loaded_over_large_ones() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &["--shards=8"]);
    let lines = |value: &str| {
        let line =
            |key| format!("{}\n", json!({"shard": 1, "key": format!("{key}"), "value": value}));
        (0..80).map(line).collect::<String>()
    };
    node.call(["load"]).input(lines(&"x".repeat(1 << 20))).run().success();
    let loaded = node.call(["load", "--overwrite"]).input(lines("small")).run().success().last();
    assert_eq!(loaded["loaded"], 80);
}

#[test]
fn a_dump_for_a_feed_s_consumer_has_the_versions_that_expiries_go_by() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &["--shards=8"]);
    ["b", "a"].into_iter().for_each(|key| drop(node.call(["put", "--shard=1", key, "v"]).run()));
    assert_eq!(column(node.call(["dump", "--cursor"]), "version"), [2, 1]);
}

#[test]
fn the_same_dump_loaded_again_later_changes_nothing() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let [source, target] = [0, 1].map(|at| Node::start(&dirs[at], &["--shards=8"]));
    source.call(["put", "--shard=1", "k", "v"]).run().success();
    source.call(["load"]).input(entry(2, "old", 90)).run().success();
    let dump = source.call(["dump", "--ages"]).run().success();
    let first = target.call(["load"]).input(dump.stdout.clone()).run().success().last();
    let ages = || column(target.call(["dump", "--ages"]), "age_s");
    let ages = || Vec::from_iter(ages().iter().map(|age| age.as_u64().unwrap()));
    let dumped = dump.lines()[1]["age_s"].as_u64().unwrap();
    let (began, before) = eventually("it has aged", || {
        Some((Instant::now(), ages())).filter(|(_, ages)| ages[0] > dumped)
    });
    let again = target.call(["load"]).input(dump.stdout).run().success().last();
    assert_eq!([&again["loaded"], &again["unchanged"]], [0, 2]);
    assert_eq!(again["root"], first["root"]);
    assert_eq!(column(target.call(["dump"]), "value"), ["v", "old"]);
    // A store counts an age to within a second, and a dump rounds that down.
    let (after, passed) = (ages(), began.elapsed().as_secs() + 2);
    assert!(before[1] > 90 * DAY, "{before:?}");
    for (before, after) in before.into_iter().zip(after) {
        assert!(
            (before..=before + passed).contains(&after),
            "{before} and {after} after {passed} s"
        );
    }
}

#[test]
#[should_panic(expected = "its keys were put again")]
fn a_second_load_of_a_dump_without_ages_changes_nothing() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let load = |at: usize| shardroot(["load", "--create", "--shards=8"]).dir(&dirs[at]);
    load(0).input(entry(1, "k", 1)).run().success();
    let dump = shardroot(["dump"]).dir(&dirs[0]).run().success().stdout;
    let [first, second] = [(); 2].map(|()| load(1).input(dump.clone()).run().success().last());
    assert_eq!(first["root"], second["root"], "its keys were put again");
}

/// Each load opens the store anew, so nothing that it goes by is only in memory.
#[test]
fn a_rerun_skips_only_versions_that_the_same_dump_has_made() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let source = Node::start(&dirs[0], &["--shards=8"]);
    let target =
        |command: &[&str]| shardroot(command).args(["--create", "--shards=8"]).dir(&dirs[1]);
    let is_put = |dump: &str| {
        let version =
            || shardroot(["get", "--shard=1", "k"]).dir(&dirs[1]).run().last()["version"].take();
        let before = version();
        target(&["load"]).input(dump).run().success();
        version() != before
    };
    target(&["apply"]).input("").run().success();
    let [earlier, later] = [(); 2].map(|()| {
        source.call(["put", "--shard=1", "k", "k"]).run().success();
        source.call(["dump", "--ages"]).run().success().stdout
    });
    assert_eq!(
        [&earlier, &earlier, &later, &later].map(|it| is_put(it)),
        [true, false, true, false]
    );

    let delete = r#"{"ops":[{"op":"delete","shard":1,"key":"k"}]}"#;
    target(&["apply"]).input(delete).run().success();
    assert!(is_put(&entry(1, "k", 20)));
    assert_eq!([&later, &later].map(|it| is_put(it)), [true, false]);
    let age = &column(shardroot(["dump", "--ages"]).dir(&dirs[1]), "age_s")[0];
    assert!(age.as_u64().unwrap() < DAY, "{age}");

    // Lines that name no dump may be the same bytes after the source has renewed them.
    let unnamed = later.lines().nth(1).unwrap();
    assert_eq!([unnamed, unnamed].map(is_put), [true, true]);
}

/// The node that answers may have lost time, and a later leader goes by its own count.
#[test]
fn an_equal_key_is_put_again_however_young_it_seems() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &["--shards=8"]);
    node.call(["put", "--shard=1", "k", "k"]).run().success();
    node.call(["load"]).input(entry(1, "k", 1)).run().success();
    assert_eq!(column(node.call(["dump", "--cursor"]), "version"), [2]);
    assert!(column(node.call(["dump", "--ages"]), "age_s")[0].as_u64().unwrap() < DAY / 2);
}

#[test]
fn a_whole_dump_without_ages_that_was_cut_does_not_load() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let source = Node::start(&dirs[0], &["--shards=8"]);
    let load = || shardroot(["load", "--create", "--shards=8"]).dir(&dirs[1]);
    load().input(source.call(["dump"]).run().success().stdout).run().success();
    let entries = entry(1, "b", 0) + &entry(2, "a", 0) + &entry(2, "b", 0) + &entry(5, "gone", 0);
    source.call(["load"]).input(entries).run().success();
    let delete = r#"{"ops":[{"op":"delete","shard":5,"key":"gone"}]}"#;
    source.call(["apply"]).input(delete).run().success();
    eventually("observers see it", || {
        let lines = shardroot(["dump"]).dir(&dirs[0]).run().lines();
        (lines.len() == 4).then_some(())
    });
    for dump in [source.call(["dump"]), shardroot(["dump"]).dir(&dirs[0])] {
        let whole = dump.run().success().stdout;
        for lines in 1..4 {
            let cut: String = whole.split_inclusive('\n').take(lines).collect();
            load().input(cut.clone()).run().fails_with("lacks its last line");
            load().input(cut + &whole).run().fails_with("lacks its last line");
        }
        assert!(whole.ends_with("{\"shard\":2,\"key\":\"b\",\"value\":\"b\"}\n"), "{whole}");
        load().input(whole).run().success();
    }
}

#[test]
fn an_equal_key_without_an_age_counts_as_new() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &["--shards=8"]);
    let renew = |key: &str, load: &[&str]| {
        let days = || {
            column(node.call(["dump", "--ages", "--prefix", key]), "age_s")[0].as_u64().unwrap()
                / DAY
        };
        node.call(["load"]).input(entry(1, key, 20)).run().success();
        assert!(days() > 0, "{key}");
        let ageless = json!({"shard": 1, "key": key, "value": key}).to_string();
        let loaded = node.call(load).input(ageless).run().success().last();
        assert_eq!(days(), 0, "{key}");
        loaded
    };
    assert_eq!(renew("rerun", &["load"])["unchanged"], 1);
    renew("repeated", &["load", "--overwrite"]);
    node.call(["retention", "set", "--keys=*", "--after=30d"]).run().success();
    renew("under a rule", &["load"]);
}

/// Loads 128 keys again, of which `k1` is missing, and commits `ops` once the load has looked at all.
/// Gives what the load printed, and the keys' ages afterwards.
fn rerun_around(flags: &[&str], ops: Value) -> (Value, Vec<Value>) {
    let dir = tempdir().unwrap();
    // Each age takes a commit of its own, and the youngest come last.
    let line = |n: u64| {
        let age_s = (32 + n % 32) << (10 + n / 32);
        format!("{}\n", json!({"shard": 1, "key": format!("k{n}"), "value": "v", "age_s": age_s}))
    };
    let first: String = (0..128).filter(|&n| n != 1).map(line).collect();
    shardroot(["load", "--create", "--shards=8"]).dir(&dir).input(first).run().success();
    let node = Node::start(&dir, &["--fsync-delay=50ms"]);
    let seq = || node.call(["status"]).run().success().last()["seq"].as_u64().unwrap();
    let (before, mut rerun) = (seq(), node.call(["load"]).args(flags).spawn());
    rerun.stdin().write_all(String::from_iter((0..128).map(line)).as_bytes()).unwrap();
    eventually("it has looked, and begun to put", || (seq() > before).then_some(()));
    signal(rerun.pid(), Signal::STOP);
    node.call(["apply"]).input(json!({"ops": ops}).to_string()).run().success();
    signal(rerun.pid(), Signal::CONT);
    assert!(rerun.wait().success());
    (rerun.line(), column(node.call(["dump", "--ages"]), "age_s"))
}

#[test]
fn a_rerun_goes_on_when_a_key_that_it_has_found_goes_meanwhile() {
    let (printed, ages) = rerun_around(&[], json!([{"op": "delete", "shard": 1, "key": "k0"}]));
    assert_eq!((&printed["loaded"], ages.len()), (&json!(2), 128));
}

#[test]
fn a_load_does_not_age_a_key_that_was_written_meanwhile() {
    let put = |key| json!({"op": "put", "shard": 1, "key": key, "value": "v"});
    for flags in [&["--overwrite"][..], &[]] {
        let (_, ages) = rerun_around(flags, json!([put("k0"), put("k1")]));
        let is_young = Vec::from_iter(ages.iter().map(|age| age.as_u64().unwrap() < 3600));
        assert_eq!(is_young, [vec![true; 2], vec![false; 126]].concat());
    }
}

/// The key must come and go between a load's look, its commit and its next look, so this tries often.
#[test]
fn a_load_that_overwrites_passes_a_key_that_comes_and_goes() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &["--shards=8"]);
    let mut client = node.call(["apply", "--in-flight=1"]).spawn();
    let (mut stdin, key) = (client.stdin(), json!({"shard": 1, "key": "k0"}));
    let mut ops = [key.clone(), key];
    (ops[0]["op"], ops[0]["value"], ops[1]["op"]) = ("put".into(), "held".into(), "delete".into());
    let steps = String::from_iter(ops.map(|op| format!("{}\n", json!({"ops": [op]}))));
    let churn = std::thread::spawn(move || while stdin.write_all(steps.as_bytes()).is_ok() {});
    client.line();
    let keys = String::from_iter((0..20).map(|n| entry(1, &format!("k{n}"), 1)));
    (0..60)
        .for_each(|_| drop(node.call(["load", "--overwrite"]).input(keys.clone()).run().success()));
    client.stop(Signal::KILL);
    churn.join().unwrap();
}

/// Passes connections on to `to`, and shows `see` what a caller has sent before the node gets it.
fn tap(to: String, see: impl Fn(&[u8]) + Send + Sync + 'static) -> String {
    let (listener, see) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(see));
    let addr = listener.local_addr().unwrap().to_string();
    let relay = move |mut caller: TcpStream| {
        let (mut node, see) = (TcpStream::connect(&to)?, see.clone());
        let (mut from, mut back) = (node.try_clone()?, caller.try_clone()?);
        std::thread::spawn(move || std::io::copy(&mut from, &mut back));
        std::thread::spawn(move || {
            let mut buffer = [0; 1 << 16];
            while let Ok(count @ 1..) = caller.read(&mut buffer) {
                see(&buffer[..count]);
                node.write_all(&buffer[..count])?;
            }
            node.shutdown(Shutdown::Both)
        });
        Ok(())
    };
    std::thread::spawn(move || listener.incoming().for_each(|it| drop(it.and_then(&relay))));
    addr
}

#[test]
fn a_load_that_overwrites_passes_a_key_that_is_absent_at_each_look_and_present_at_each_commit() {
    let dir = tempdir().unwrap();
    let node = Node::start(&dir, &["--shards=8"]);
    let (direct, commits) = (node.addr.clone(), Arc::new(AtomicUsize::new(0)));
    let counted = commits.clone();
    let addr = tap(node.addr.clone(), move |sent| {
        let has = |word: &str| sent.windows(word.len()).any(|it| it == word.as_bytes());
        let op = if has("the dump's") {
            counted.fetch_add(1, Relaxed);
            json!({"op": "put", "shard": 1, "key": "fickle", "value": "held"})
        } else if has("fickle") {
            json!({"op": "delete", "shard": 1, "key": "fickle"})
        } else {
            return;
        };
        shardroot(["apply", "--addr", &direct]).input(json!({"ops": [op]}).to_string()).run();
    });
    let fickle = json!({"shard": 1, "key": "fickle", "value": "the dump's", "age_s": DAY});
    let input = format!("{fickle}\n") + &entry(2, "steady", 1);
    shardroot(["load", "--overwrite", "--addr", &addr]).input(input).run().success();
    assert!(commits.load(Relaxed) >= 3, "it conflicts with the other key, and then alone");
    assert_eq!(column(node.call(["dump"]), "value"), ["the dump's", "steady"]);
}

/// A condition reads the value that it replaces, and a commit may read only so much.
#[test]
fn a_load_of_small_values_over_large_ones_takes_several_commits() {
    let dir = tempdir().unwrap();
    let keys = || (0..9).map(|n| format!("k{n}"));
    let store =
        Store::open(dir.path(), Options { shards: Some(8), ..Options::creating() }).unwrap();
    for key in keys() {
        store.commit(Commit::new().put(1, key, vec![0; limits::VALUE_BYTES])).unwrap();
    }
    store.close().unwrap();
    let input = String::from_iter(keys().map(|key| entry(1, &key, 0)));
    shardroot(["load", "--overwrite"]).dir(&dir).input(input).run().success();
    let store = Store::open(dir.path(), Options::default()).unwrap();
    let versions = Vec::from_iter(keys().map(|key| store.get(1, key).unwrap().unwrap().version));
    assert_eq!(versions, [vec![10; 8], vec![11]].concat());
}
