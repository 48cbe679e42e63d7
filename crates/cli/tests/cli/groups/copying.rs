//! What a dump or a load of groups must not leave out, take in or ignore.

use serde_json::json;

use super::Pool;
use crate::support::{Signal, eventually, shardroot};

impl Pool {
    /// Backs up all that partition 0 has saved, and gives its directory and the backups'.
    fn back_up(&self) -> (&str, String) {
        let dir = self.cluster.nodes[0]["dir"].as_str().unwrap();
        let place = self.dir.path().join("saved").display().to_string();
        let seq = self.last("status --partition=0")["seq"].as_u64();
        let backup =
            || shardroot(["backup", "--durable", "--dir", dir, "--to", &place]).run().lines().pop();
        eventually("a backup has that", || backup().filter(|it| it["seq"].as_u64() >= seq));
        (dir, place)
    }
}

#[test]
fn every_dump_of_a_group_is_refused_while_its_letters_wait() {
    let pool = Pool::start(1);
    let group_in = |at| (0..).map(|n| format!("g{n}")).find(|it| pool.home_of(it) == at).unwrap();
    let (sender, receiver) = (group_in(0), group_in(1));
    let group = format!("--group={sender}");
    let refusals = |flags: &[&str]| {
        let (dir, place) = pool.back_up();
        let forms =
            [["--dir", dir, &group], ["--dir", dir, "--groups"], ["--from", &place, &group]];
        let dumps = forms.map(|it| shardroot(["dump"]).args(it));
        let dumps = dumps.into_iter().chain([pool.call("dump").args([&group])]);
        let failed = dumps.map(|dump| dump.args(flags).run()).filter(|it| !it.status.success());
        failed.map(|it| it.fails_with("letters on their way")).collect::<Vec<_>>().len()
    };
    pool.last(&format!("put {group} k v"));
    assert_eq!(refusals(&[]), 0);

    pool.kill(1);
    let send = json!([{"group": receiver, "ops": [{"op": "put", "key": "k", "value": "v"}]}]);
    assert!(pool.apply(&[json!({"group": sender, "ops": [], "send": send})])[0]["seq"].is_u64());
    assert_eq!([refusals(&[]), refusals(&["--without-letters"])], [4, 0]);
}

#[test]
fn a_load_renews_equal_keys_and_takes_no_other_groups() {
    let pool = Pool::start(1);
    let load = |line: serde_json::Value| pool.call("load --group=a").input(line.to_string()).run();
    pool.last("put --group=a k v");
    let again = load(json!({"group": "a", "key": "k", "value": "v"})).success().last();
    assert_eq!(again["unchanged"], 1);
    assert_eq!(pool.last("get --group=a k")["version"], again["seq"]);
    load(json!({"group": "b", "key": "l", "value": "v"})).fails_with("is of group \"b\"");
    let line = json!({"lane": "y", "key": "l", "value": "v"}).to_string();
    pool.call("load --group=a --lane=x").input(line).run().fails_with("of another lane");
}

#[test]
fn a_restored_directory_does_not_pass_for_one_with_no_groups() {
    let pool = Pool::start(1);
    pool.last("put --group=a k v");
    let restored = pool.dir.path().join("restored").display().to_string();
    shardroot(["restore", "--from", &pool.back_up().1, "--dir", &restored]).run().success();
    let dump = || shardroot(["dump", "--groups", "--dir", &restored]);
    dump().run().fails_with("--sealed");
    dump().args(["--sealed"]).run().success();
}

#[test]
fn no_lane_is_ignored() {
    let pool = Pool::start(1);
    for words in ["dump --groups", "watch --groups", "get --shard=1 k", "delete --shard=1 k"] {
        let refused = pool.call(words).args(["--lane=x"]).run();
        assert_eq!(refused.stderr, "error: --lane needs --group\n", "{words}");
    }
    let rule = json!({"op": "set_retention", "lane": "x", "keys": "*", "after": "1s"});
    assert_eq!(pool.apply(&[json!({"group": "a", "ops": [rule]})])[0]["error"], "invalid");
    assert!(pool.call("retention list --group=a").run().success().lines().is_empty());
}

#[test]
fn an_append_uses_no_deleted_number_after_a_move() {
    let pool = Pool::start(1);
    let key = |number: u64| format!("m/{number:020}");
    pool.last(&format!("put --group=a {} v", key(5000)));
    pool.last(&format!("delete --group=a {}", key(5000)));
    pool.last(&format!("cluster move --group=a --to={}", 1 - pool.home_of("a")));
    let append = json!({"group": "a", "ops": [{"op": "append", "prefix": "m/", "value": ""}]});
    let appended = &pool.apply(&[append])[0]["appended"][0];
    assert!(appended.as_str() > Some(&key(5000)), "{appended}");
}

#[test]
fn nor_in_a_shard_with_very_many_prefixes_and_no_seq_follows_their_numbers() {
    let pool = Pool::start(1);
    for (count, is_flushed) in [(5000, false), (9000, true)] {
        let put = |at| json!({"op": "put", "key": format!("{at}/{count:020}"), "value": ""});
        pool.apply(&[json!({"group": "a", "ops": Vec::from_iter((0..200).map(put))})]);
        pool.last(&format!("delete --group=a 0/{count:020}"));
        if is_flushed {
            pool.last("compact --group=a");
        }
        let append = json!({"group": "a", "ops": [{"op": "append", "prefix": "0/", "value": ""}]});
        for (receipt, number) in pool.apply(&vec![append; 3]).iter().zip(count + 1..) {
            let seq = receipt["seq"].as_u64().unwrap();
            assert!(seq < 5000 && receipt["appended"][0] == format!("0/{number:020}"), "{receipt}");
        }
    }
}

#[test]
fn an_observer_does_not_show_the_root_of_a_letter_s_delivery() {
    let pool = Pool::start(1);
    let send = json!([{"group": "b", "ops": [{"op": "put", "key": "k", "value": "v"}]}]);
    let receipt = &pool.apply(&[json!({"group": "a", "ops": [], "send": send})])[0];
    let home = pool.home_of("b");
    let returned = if home == pool.home_of("a") { &receipt["root_seq"] } else { &json!(0) };
    eventually("it arrives", || (pool.last("get --group=b k")["value"] == "v").then_some(()));
    eventually("the observer is stale", || {
        let dir = pool.cluster.nodes[home]["dir"].as_str().unwrap();
        let seen = shardroot(["observe"]).dir(dir).run().last();
        assert!(seen["seq"] == *returned || seen["seq"] == 0, "{seen}");
        (seen["stale"] == true).then_some(())
    });
}

#[test]
fn a_load_refuses_a_field_that_no_dump_has() {
    let pool = Pool::start(1);
    let load = |more: serde_json::Value| {
        let mut line = json!({"key": "k", "value": "v"});
        line.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        pool.call("load --group=a").input(line.to_string()).run()
    };
    for field in ["Lane", "Group", "expires_after", "age"] {
        load(json!({field: "1s"})).fails_with(&format!("unknown field `{field}`"));
    }
    load(json!({"lane": null})).fails_with("null");
    assert_eq!(pool.last("get --group=a k")["value"], json!(null));
    load(json!({"version": 3, "tenure": 1, "age_s": null, "expire_after": null})).success();

    let plain = shardroot(["load", "--create"]).dir(pool.dir.path().join("plain"));
    let timed = json!({"shard": 0, "key": "k", "value": "v", "expire_after": "1h"});
    plain.input(timed.to_string()).run().fails_with("only a group has");
}

#[test]
fn a_load_gives_a_key_only_its_earliest_timer() {
    let pool = Pool::start(1);
    let timer = |n| json!({"key": "k", "expire_after": format!("{}s", 300_000 - n)});
    let lines = (0..100_001).map(timer).chain([json!({"key": "k", "value": "v"})]);
    let input: String = lines.map(|line| format!("{line}\n")).collect();
    assert_eq!(pool.call("load --group=a").input(input).run().success().last()["timers"], 1);
    let dump = pool.call("dump --group=a").run().success().lines();
    let left = dump[1]["expire_after"].as_str().unwrap().trim_end_matches("ms");
    assert!((199_000_000..=200_000_000).contains(&left.parse::<u64>().unwrap()), "{dump:?}");
    assert_eq!(dump[2]["value"], "v");
}

#[test]
fn a_group_is_not_loaded_back_under_a_rule_that_has_come_since() {
    for whose in ["--group=a", "--groups"] {
        let pool = Pool::start(1);
        let home = pool.home_of("a");
        if home != 0 {
            pool.last("cluster move --group=a --to=0");
        }
        pool.last(&format!("retention set {whose} --keys=m/ --after=30d"));
        pool.last("put --group=a m/1 hi");
        let (dir, place) = pool.back_up();
        let offline = [["--dir", dir], ["--from", &place]].map(|it| shardroot(["dump"]).args(it));
        let dumps = offline.into_iter().chain([pool.call("dump")]);
        let dumps = Vec::from_iter(dumps.map(|it| it.args(["--group=a"]).run().success().stdout));
        let load = |dump: &String, flags| pool.call(flags).input(dump.clone()).run();
        // Neither deletes any of its keys sooner.
        pool.last(&format!("retention set {whose} --keys=typing/ --after=1h"));
        pool.last(&format!("retention set {whose} --keys=m --after=3650d"));
        dumps.iter().for_each(|dump| drop(load(dump, "load --group=a").success()));

        pool.last(&format!("retention set {whose} --keys=m/ --after=30m"));
        for dump in &dumps {
            pool.last("delete --group=a m/1");
            load(dump, "load --group=a").fails_with("sooner than when the dump was made");
            assert_eq!(pool.last("get --group=a m/1")["value"], "hi");
            load(dump, "load --group=a --accept-new-rules").success();
            load(dump, "load --group=b").success();
        }
    }
}

#[test]
fn a_lone_directory_with_no_node_cannot_show_that_it_has_its_letters() {
    let pool = Pool::start(1);
    pool.last("put --group=a k v");
    let home = pool.home_of("a");
    let node = &pool.cluster.nodes[home];
    pool.cluster.signal(home, Signal::TERM);
    let dump = || shardroot(["dump", "--group=a", "--dir", node["dir"].as_str().unwrap()]);
    eventually("it has closed", || dump().run().stderr.contains("no node runs here").then_some(()));
    let all = ["dump", "--groups", "--sealed", "--within=10m", "--dir"];
    shardroot(all).args([node["dir"].as_str().unwrap()]).run().fails_with("no node runs here");
    assert_eq!(dump().args(["--without-letters"]).run().success().last()["value"], "v");
}

#[test]
fn a_dump_with_ages_is_loaded_over_the_same_keys_when_they_are_younger() {
    let pool = Pool::start(1);
    pool.last("put --group=a k v");
    let line = json!({"key": "k", "value": "v", "age_s": 3600}).to_string();
    assert_eq!(pool.call("load --group=a").input(line).run().success().last()["unchanged"], 1);
}

impl Pool {
    /// The keys of group `a` that have timers, each with the nearest number of hours that are left.
    fn hours_left(&self) -> Vec<(String, u64)> {
        let timer = |line: serde_json::Value| {
            let left: u64 = line["expire_after"].as_str()?.trim_end_matches("ms").parse().unwrap();
            Some((line["key"].as_str()?.into(), (left + 1_800_000) / 3_600_000))
        };
        self.call("dump --group=a").run().success().lines().into_iter().filter_map(timer).collect()
    }
}

/// Bug 1901.
#[test]
fn an_overwritten_key_has_no_timer_of_another_life() {
    let pool = Pool::start(1);
    for key in ["lasting v", "equal v", "timed v --expire-after=9h", "dead v --expire-after=5h"] {
        pool.last(&format!("put --group=a {key}"));
    }
    pool.apply(&[json!({"group": "a", "ops": [{"op": "delete_range", "prefix": "de"}]})]);
    let dump = pool.call("dump --group=a").run().success().stdout;
    for key in ["lasting later", "equal v", "timed later"] {
        pool.last(&format!("put --group=a {key} --expire-after=1h"));
    }
    pool.last("put --group=a dead later");
    for _ in 0..2 {
        pool.call("load --group=a --overwrite").input(dump.clone()).run().success();
        assert_eq!(pool.hours_left(), [("timed".into(), 9)]);
    }
    for (key, value) in [("lasting", "v"), ("equal", "v"), ("timed", "v"), ("dead", "later")] {
        assert_eq!(pool.last(&format!("get --group=a {key}"))["value"], value);
    }
}

/// Bugs 1938 and 1967.
#[test]
fn an_overwritten_key_keeps_the_very_timer_that_was_dumped_with_it() {
    let pool = Pool::start(1);
    for key in ["edited", "renewed", "same"] {
        pool.last(&format!("put --group=a {key} v --expire-after=5h"));
    }
    let mut lines = pool.call("dump --group=a").run().success().lines();
    // As if four hours had passed since.
    lines[1..4].iter_mut().for_each(|timer| timer["expire_after"] = json!("9h"));
    let dump: String = lines.iter().map(|line| format!("{line}\n")).collect();
    pool.apply(&[json!({"group": "a", "ops": [{"op": "delete", "key": "renewed"}]})]);
    pool.last("put --group=a renewed v --expire-after=1h");
    pool.last("put --group=a edited w");
    for _ in 0..2 {
        pool.call("load --group=a --overwrite").input(dump.clone()).run().success();
        let left = [("edited".into(), 5), ("same".into(), 5), ("renewed".into(), 9)];
        assert_eq!(pool.hours_left(), left);
        assert_eq!(pool.last("get --group=a edited")["value"], "v");
    }
}

/// Bug 1954.
#[test]
fn an_overwritten_equal_value_gets_the_dumps_timer() {
    let pool = Pool::start(1);
    for key in ["renewed", "same"] {
        pool.last(&format!("put --group=a {key} v --expire-after=5h"));
    }
    let mut lines = pool.call("dump --group=a").run().success().lines();
    // As if it were of another history, in which both had later lives.
    lines[1..3].iter_mut().for_each(|timer| timer["expire_after"] = json!("9h"));
    lines[1..3].iter_mut().for_each(|timer| timer["timer"] = json!("1954"));
    let dump: String = lines.iter().map(|line| format!("{line}\n")).collect();
    pool.apply(&[json!({"group": "a", "ops": [{"op": "delete", "key": "renewed"}]})]);
    pool.last("put --group=a renewed v --expire-after=1h");
    for _ in 0..2 {
        pool.call("load --group=a --overwrite").input(dump.clone()).run().success();
        let mut left = pool.hours_left();
        left.sort();
        assert_eq!(left, [("renewed".into(), 9), ("same".into(), 9)]);
    }
}

/// Bug 1858.
#[test]
fn no_later_load_of_a_dump_brings_back_a_key_that_has_expired() {
    let pool = Pool::start(1);
    pool.last("put --group=old brief v --expire-after=1h");
    pool.last("put --group=old long v --expire-after=9h");
    pool.last("put --group=old stays v");
    let lines = pool.call("dump --group=old").run().success().lines();
    let load = |group: &str, left: &str| {
        let mut lines = lines.clone();
        lines[1]["expire_after"] = json!(left);
        let dump: String = lines.iter().map(|line| format!("{line}\n")).collect();
        pool.call("load").args(["--group", group]).input(dump).run().success().last()
    };
    let is_gone = || pool.last("get --group=a brief")["value"].is_null().then_some(());
    load("a", "2s");
    eventually("it expires", is_gone);
    for step in
        ["locate --group=a", &format!("cluster move --group=a --to={}", 1 - pool.home_of("a"))]
    {
        pool.last(step);
        assert_eq!(load("a", "2s")["loaded"], 0);
        assert_eq!(pool.hours_left(), [("long".into(), 9)]);
    }
    pool.last("erase --group=a");
    assert_eq!(load("a", "2s")["loaded"], 2);
    assert!(is_gone().is_some());
    // A dump of the same root at another moment is another dump.
    assert_eq!(load("a", "1h")["loaded"], 1);
    assert_eq!(pool.hours_left(), [("brief".into(), 1), ("long".into(), 9)]);
}
