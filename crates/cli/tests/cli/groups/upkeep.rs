//! Retention, erasure, observers and restores, by group.

mod saved;

use std::fs;
use std::io::Write;
use std::time::Instant;

use serde_json::{Value, json};

use super::Pool;
use crate::support::{Call, Signal, eventually, program, shardroot, signal};

/// A dump's entries as `LANE:KEY=VALUE`, in order.
fn listed(dump: Call) -> Vec<String> {
    let text = |line: &Value, field: &str| line[field].as_str().unwrap().to_owned();
    let entry = |it| format!("{}:{}={}", text(it, "lane"), text(it, "key"), text(it, "value"));
    let lines = dump.run().success().lines();
    let mut all = Vec::from_iter(lines[1..].iter().map(entry));
    all.sort();
    all
}

impl Pool {
    fn keys(&self, group: &str) -> Vec<String> {
        listed(self.call(&format!("dump --group={group}")))
    }

    fn fill(&self, group: &str) {
        let put = |lane, key| json!({"op": "put", "lane": lane, "key": key, "value": group});
        let ops = [put("", "m/1"), put("x", "m/2"), put("x", "t/1"), put("y", "name")];
        assert!(self.apply(&[json!({"group": group, "ops": ops})])[0]["seq"].is_u64());
    }

    fn move_away(&self, group: &str) -> usize {
        let to = usize::from(self.home_of(group) == 0);
        self.last(&format!("cluster move --group={group} --to={to}"));
        to
    }

    fn observe(&self, node: usize, words: &str) -> Call {
        shardroot(words.split(' ')).dir(self.cluster.nodes[node]["dir"].as_str().unwrap())
    }
}

#[test]
fn a_groups_rules_move_with_it_and_the_pools_hold_for_all() {
    let pool = Pool::start(1);
    pool.last("retention set --group=a --keys=m/ --after=1s");
    pool.last("retention set --group=a --keys=name --after=1d");
    pool.move_away("a");
    let rules = pool.call("retention list --group=a").run().success().lines();
    assert_eq!(
        rules,
        [json!({"keys": "m/", "after": "1s"}), json!({"keys": "name", "after": "1day"})]
    );
    assert!(pool.call("retention list --group=b").run().success().lines().is_empty());

    ["b", "a"].into_iter().for_each(|group| pool.fill(group));
    eventually("its messages expire", || (pool.keys("a") == ["x:t/1=a", "y:name=a"]).then_some(()));
    assert_eq!(pool.keys("b").len(), 4);

    pool.last("retention remove --group=a --keys=m/");
    pool.call("retention remove --group=a --keys=m/").run().fails_with("no rule");
    pool.fill("a");
    pool.last("retention set --groups --keys=t/ --after=3s");
    assert_eq!(pool.last("retention list --groups"), json!({"keys": "t/", "after": "3s"}));
    for group in ["a", "b"] {
        let rest = [":m/1", "x:m/2", "y:name"].map(|key| format!("{key}={group}"));
        eventually("the pool's rule is carried out", || (pool.keys(group) == rest).then_some(()));
    }
    pool.last("retention set --groups --keys=* --after=1s");
    eventually("all keys expire", || pool.keys("a").is_empty().then_some(()));
    let rules = pool.call("retention list --group=a").run().success().lines();
    let listed = rules.iter().map(|it| (it["keys"].as_str().unwrap(), it["groups"] == true));
    assert_eq!(Vec::from_iter(listed), [("name", false), ("*", true), ("t/", true)]);
    pool.call("retention set --groups --keys=*:m --after=1s").run().fails_with("leading `*`");
    pool.call("retention set --groups --keys=m --after=0s").run().fails_with("above zero");
}

#[test]
fn an_erasure_says_whether_it_found_any_key() {
    let pool = Pool::start(1);
    pool.last("put --group=acme --lane=l k v");
    for (name, found) in [("amce", false), ("acme", true), ("acme", false)] {
        let erased = pool.call(&format!("erase --group={name}")).run().success();
        assert_eq!(erased.lines()[0]["found"], found);
        assert_eq!(erased.stderr.contains("had no key"), !found, "{erased:?}");
    }
}

#[test]
fn a_long_scan_of_a_group_has_one_root_while_it_is_written() {
    let pool = Pool::start(1);
    let put = |at| json!({"op": "put", "lane": "l", "key": format!("k{at:02}"), "value": "v".repeat(100 << 10)});
    let ends = ["a", "z"].map(|key| json!({"op": "add", "lane": "l", "key": key, "by": 1}));
    let both_ends = json!({"group": "g", "ops": ends});
    pool.apply(&[
        json!({"group": "g", "ops": Vec::from_iter((0..40).map(put))}),
        both_ends.clone(),
    ]);
    let mut writer = pool.call("apply --in-flight=1").spawn();
    let mut input = writer.stdin();
    std::thread::spawn(move || while writeln!(input, "{both_ends}").is_ok() {});
    writer.line();
    for _ in 0..5 {
        let found = pool.apply(&[json!({"group": "g", "scan": {"lane": "l", "limit": 100}})]);
        let entries = found[0]["entries"].as_array().unwrap();
        assert_eq!((entries.len(), &entries[41]["key"]), (42, &json!("z")));
        assert_eq!(entries[0]["value"], entries[41]["value"]);
    }
}

#[test]
fn an_erasure_takes_one_group_and_a_purge_reaches_where_it_was() {
    let pool = Pool::start(1);
    let files_with =
        |text| program("grep").args(["-rla", text]).args([pool.dir.path()]).run().stdout;
    ["a", "a0"].into_iter().for_each(|group| pool.fill(group));
    pool.last("put --group=a k q7Xw2Kp9Zr4");
    pool.last(&format!("cluster move --group=a --to={} --linger=0", 1 - pool.home_of("a")));
    pool.last("erase --group=a");
    assert_eq!((pool.keys("a").len(), pool.keys("a0").len()), (0, 4));
    assert_ne!(files_with("q7Xw2Kp9Zr4"), "");
    eventually("the old copy is dropped", || pool.states().is_empty().then_some(()));
    eventually("the source lets go of its mover's history", || {
        let purge = pool.call("compact --group=a --purge").run();
        let lines = purge.lines();
        let holders = Vec::from_iter(lines.iter().flat_map(|it| it["held_by"].as_array().unwrap()));
        assert!(holders.iter().all(|it| it.as_str().unwrap().starts_with("history:")), "{lines:?}");
        assert_eq!(purge.status.success(), holders.is_empty(), "{}", purge.stderr);
        holders.is_empty().then_some(())
    });
    assert_eq!(files_with("q7Xw2Kp9Zr4"), "");
}

#[test]
fn an_observer_shows_only_what_its_store_serves_unless_asked() {
    let pool = Pool::start(1);
    pool.fill("a");
    pool.last("retention set --group=a --keys=name --after=1d");
    let to = pool.move_away("a");
    pool.last("put --group=a --lane=y name new");
    for node in [0, 1] {
        let seq = pool.last(&format!("status --partition={node}"))["seq"].as_u64();
        let seen = || {
            pool.return_root(node);
            pool.observe(node, "observe").run().last()["seq"].as_u64()
        };
        eventually("the observer is there", || (seen() >= seq).then_some(()));
    }
    pool.observe(1 - to, "get --group=a --lane=y name").run().fails_with("does not serve");
    let [old, new] = [1 - to, to].map(|node| {
        pool.observe(node, "get --group=a --lane=y name --sealed").run().success().last()
    });
    assert_eq!([&old["value"], &new["value"]], ["a", "new"]);
    assert!(old["tenure"].as_u64() < new["tenure"].as_u64());
    let page = pool.observe(to, "scan --group=a --lane=x --limit=1").run().success().last();
    assert_eq!([&page["entries"][0]["key"], &page["cursor"]], ["m/2", "t/1"]);

    assert_eq!(listed(pool.observe(to, "dump --group=a --allow-stale")), pool.keys("a"));
    assert_eq!(listed(pool.observe(to, "dump --groups --allow-stale")), pool.keys("a"));
    assert!(listed(pool.observe(1 - to, "dump --groups --allow-stale")).is_empty());
    assert_eq!(listed(pool.observe(1 - to, "dump --groups --sealed --allow-stale")).len(), 4);
    pool.observe(to, "put --group=a k v").run().fails_with("cannot be used with");
}

#[test]
fn one_group_is_restored_from_its_clusters_encrypted_backups() {
    let pool = Pool::start(1);
    let [all, key] = ["backups", "key"].map(|it| pool.dir.path().join(it).display().to_string());
    fs::write(&key, "ab".repeat(32)).unwrap();
    let back_up = || {
        for node in [0, 1] {
            let words = format!("backup --durable --to={all}/partition-{node} --backup-key={key}");
            let seq = pool.last(&format!("status --partition={node}"))["seq"].as_u64();
            let made = || pool.observe(node, &words).run().lines().pop()?["seq"].as_u64();
            eventually("a backup has that", || (made() >= seq).then_some(()));
        }
    };
    ["a", "b"].into_iter().for_each(|group| pool.fill(group));
    back_up();
    pool.move_away("a");
    pool.last("put --group=a --lane=y name later");
    back_up();
    let saved = pool.keys("a");
    pool.last("put --group=a mistake v");

    let dump = |flags: &str| shardroot(format!("dump --from={all} --group=a{flags}").split(' '));
    dump("").run().fails_with("is encrypted");
    let found = dump(&format!(" --backup-key={key}")).run().success().stdout;
    pool.last("erase --group=a");
    pool.call("load --group=a").input(found).run().success();
    assert_eq!((pool.keys("a"), pool.keys("b").len()), (saved, 4));
}

#[test]
fn a_directory_that_a_group_has_left_is_dumped_only_with_dumps_from_after_that() {
    let pool = Pool::start(1);
    let from = pool.home_of("a");
    pool.last("cluster auto --balance=off --linger=0s");
    pool.last("put --group=a k v");
    pool.last(&format!("cluster move --group=a --to={}", 1 - from));
    eventually("its old copy goes", || pool.states().is_empty().then_some(()));
    let dump = |flags: &str| {
        eventually("the directory is fresh", || {
            pool.return_root(from);
            let ran = pool.observe(from, &format!("dump --groups{flags}")).run();
            Some(ran).filter(|it| !it.stderr.contains("is stale"))
        })
    };
    for flags in ["", " --sealed", " --sealed --within=1h"] {
        dump(flags).fails_with("groups left this directory");
    }
    eventually("time passes", || dump(" --within=1s").status.success().then_some(()));
}

#[test]
fn the_time_that_a_dump_takes_does_not_age_a_departure() {
    let pool = Pool::start(1);
    let (from, began) = (pool.home_of("a"), Instant::now());
    pool.last(&format!("cluster move --group=a --to={}", 1 - from));
    let (mut slow, flags) = eventually("a dump is paused before it has read", || {
        let within = began.elapsed().as_secs() + 2;
        let flags = format!("dump --groups --within={within}s");
        let dump = pool.observe(from, &flags).spawn();
        let shows = |file, word| {
            fs::read_to_string(format!("/proc/{}/{file}", dump.pid())).unwrap().contains(word)
        };
        let is_asleep = eventually("it waits for the directory, or ends", || {
            let is_asleep = shows("wchan", "nanosleep");
            (is_asleep || shows("status", "zombie")).then_some(is_asleep)
        });
        is_asleep.then(|| signal(dump.pid(), Signal::STOP))?;
        (began.elapsed().as_secs() < within).then_some((dump, flags))
    });
    eventually("that much time has passed", || {
        pool.return_root(from);
        pool.observe(from, &flags).run().status.success().then_some(())
    });
    signal(slow.pid(), Signal::CONT);
    assert!(!slow.wait().success());
}

#[test]
fn an_emptied_groups_dump_outranks_its_sealed_copy_which_can_still_be_loaded() {
    let pool = Pool::start(1);
    let from = pool.home_of("a");
    pool.last("put --group=a k v");
    pool.last(&format!("cluster move --group=a --to={}", 1 - from));
    pool.last("delete --group=a k");
    let [old, new] = [(from, 2), (1 - from, 1)].map(|(at, lines)| {
        eventually("the directory shows that", || {
            pool.return_root(at);
            let ran = pool.observe(at, "dump --group=a --sealed").run();
            Some(ran).filter(|it| it.status.success() && it.lines().len() == lines)
        })
    });
    let [before, after] = [&old, &new].map(|it| it.lines()[0]["tenures"][0]["tenure"].as_u64());
    assert!(before.is_some() && before < after, "{before:?} {after:?}");
    assert_eq!(pool.call("load --group=b").input(old.stdout).run().success().last()["loaded"], 1);
}
