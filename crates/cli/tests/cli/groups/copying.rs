//! What a dump or a load of groups must not leave out, take in or ignore.

use serde_json::json;

use super::Pool;
use crate::support::{eventually, shardroot};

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
