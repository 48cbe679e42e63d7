//! A release's pool goes on with all that it had under way.
//!
//! `archive_pool.py` killed three partitions and their catalogue. The `mover` was half way to
//! partition 1, and three letters of the `sender` waited for the `receiver`, whose node was down.
//! A commit there had been saved, though its caller heard only *unknown*, with an `identity`.
//! The `cursor` is from before all commits, and `encrypted` has backups from before the letters.
//! From 0.5.0 on, the `mover` had imported and then `deleted` keys with numbers above the `seq`.
//! From 0.6.0 on, it had timers, an idempotency key, a hold and a preserved value. `0.6.0-regions` has a
//! group with the same, in a partition with standbys, and its `backups`.

use serde_json::{Value, json};
use shardroot_client::{Client, Commit, Config, Group, Identity};

use super::{Released, take_turn};
use crate::support::{Call, Running, eventually, shardroot};

const FIRST: &str = "127.0.1.77:7411";
const POOLS: [&str; 3] = ["0.4.0-pool", "0.5.0-pool", "0.6.0-pool"];

fn call(words: &str) -> Call {
    shardroot(words.split(' ')).args(["--addr", FIRST])
}

fn text(facts: &Value, name: &str) -> String {
    facts[name].as_str().unwrap().into()
}

#[test]
fn a_pool_goes_on_with_its_move_letters_cursor_and_unknown_commit() {
    let _turn = take_turn();
    POOLS.iter().for_each(|pool| assert_goes_on(&Released::unpack(pool), *pool >= "0.6.0"));
}

#[test]
fn a_pool_with_standbys_keeps_its_timers_key_and_hold_through_a_switch() {
    let (_turn, released) = (take_turn(), Released::unpack("0.6.0-regions"));
    let saved = shardroot(["dump", "--group", "acme", "--from"]).args([released.path("backups")]);
    let saved = saved.run().success().lines();
    assert!(saved.iter().any(|it| it["key"] == "lasting" && it["expire_after"].is_string()));
    assert!(saved.iter().any(|it| it["key"] == "edited" && it["value"] == "after"));

    let _nodes = serve(&released, 9);
    let switch = || call("cluster region switch --to west").run().status.success().then_some(());
    eventually("the west takes over", switch);
    assert_keeps_features("acme");
}

fn serve(released: &Released, count: u16) -> Vec<Running> {
    let serve = |n: u16| {
        let flags = format!("serve --cluster test --history 1GiB --listen 127.0.1.77:{}", 7411 + n);
        shardroot(flags.split(' ')).dir(released.path(n)).spawn()
    };
    let nodes = Vec::from_iter((0..count).map(serve));
    nodes.iter().for_each(|node| drop(node.line()));
    nodes
}

fn assert_keeps_features(group: &str) {
    let lines = |words: &str| call(&format!("{words} --group {group}")).run().success().lines();
    let value = |key: &str| lines(&format!("get {key}"))[0]["value"].clone();
    eventually("a timer runs out", || value("passing").is_null().then_some(()));
    let dump = lines("dump --without-letters");
    assert!(dump.iter().any(|it| it["key"] == "lasting" && it["expire_after"].is_string()));
    assert_eq!([value("lasting"), value("edited")], ["v", "after"]);

    let preserved = lines("dump --preserved");
    for (key, value) in [("edited", "before"), ("passing", "v")] {
        assert!(preserved.iter().any(|it| it["key"] == key && it["value"] == value), "{key}");
    }
    assert_eq!(lines("legal-hold list")[0]["name"], "case");

    let again = Commit::new().add(0, "keyed", 1).in_group(Group::new(group.to_owned()));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new([FIRST], Config::default()).unwrap();
        client.commit_keyed(again, "once".into()).await.0.unwrap()
    });
    assert_eq!(value("keyed"), "1");
}

fn assert_goes_on(released: &Released, has_features: bool) {
    let facts = &released.lines("facts.jsonl")[0];
    let [mover, receiver, cursor] = ["mover", "receiver", "cursor"].map(|it| text(facts, it));
    let source = shardroot(["dump", "--group", &mover, "--allow-stale"]).dir(released.path(0));
    assert!(source.run().lines().iter().any(|it| it["key"] == "0"), "it has yet to move");
    let _nodes = serve(released, 12);

    let last = |words: String| call(&words).run().success().last();
    let count = |key: &str| {
        let get = json!({"group": receiver, "get": {"key": key}}).to_string();
        call("apply").input(get).run().success().last()["value"].clone()
    };
    eventually("the move ends", || {
        (last(format!("locate --group {mover}"))["partition"] == 1).then_some(())
    });
    let moved = call(&format!("dump --group {mover}")).run().success().lines();
    assert_eq!(moved.iter().filter(|it| it["value"] == "v".repeat(100_000)).count(), 40);
    eventually("the letters arrive", || (count("letters") == "3").then_some(()));

    let id = &facts["identity"];
    let number = |name: &str| id[name].as_u64().unwrap();
    let (since, born) = (Some(number("since")), Some(number("born")));
    let id = Identity { since, born, ..Identity::new(text(id, "client"), number("number")) };
    let again = Commit { id: Some(id), ..Commit::new().add(0, "unknown", 1) };
    let receipt = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new([FIRST], Config::default()).unwrap();
        client.commit(again.in_group(Group::new(receiver.clone()))).await.unwrap()
    });
    assert_eq!(last(format!("get --group {receiver} unknown"))["version"], receipt.seq);
    assert_eq!([count("unknown"), count("letters")], ["1", "3"]);

    let feed = call(&format!("watch --groups --no-follow --from {cursor}")).run().success().lines();
    let is_late = |it: &Value| it["ops"][0]["value"].as_str().is_some_and(|it| it.len() == 100_000);
    let counts = |it: &Value| !has_features || it["group"] != *mover || is_late(it);
    let commits = |group: &str| feed.iter().filter(|it| it["group"] == group && counts(it)).count();
    assert_eq!([commits(&mover), commits(&receiver)], [40, 5]);
    assert_eq!(last("cluster auto".into())["balance"], false);

    for deleted in facts["deleted"].as_array().into_iter().flatten() {
        let deleted = deleted.as_str().unwrap();
        let op = json!({"op": "append", "prefix": deleted[..3], "value": ""});
        let saved = call("apply").input(json!({"group": mover, "ops": [op]}).to_string());
        let key = saved.run().success().last()["appended"][0].clone();
        assert!(key.as_str().unwrap() > deleted, "{key} after {deleted}");
    }
    if has_features {
        assert_keeps_features(&mover);
    }
}

#[test]
fn a_pools_encrypted_backups_give_a_group_and_a_store() {
    POOLS.iter().for_each(|pool| assert_decrypts(&Released::unpack(pool)));
}

fn assert_decrypts(released: &Released) {
    let with_key = |call: Call| call.args(["--backup-key"]).args([released.path("backup.key")]);
    let receiver = text(&released.lines("facts.jsonl")[0], "receiver");
    let dump =
        shardroot(["dump", "--group", &receiver, "--from"]).args([released.path("encrypted")]);
    let saved = with_key(dump).run().success().lines();
    assert!(saved.iter().filter_map(|it| it["key"].as_str()).eq(["first", "unknown"]));
    let restore = shardroot(["restore", "--from"]).args([released.path("encrypted/partition-2")]);
    with_key(restore).dir(released.path("restored")).run().success();
    shardroot(["verify"]).dir(released.path("restored")).run().success();
}
