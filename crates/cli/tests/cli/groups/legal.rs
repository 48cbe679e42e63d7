//! Legal holds, and where they meet other features.

use serde_json::{Value, json};

use super::Pool;
use crate::support::eventually;

const HOLD: &str = "--group=g --name=case-114";

impl Pool {
    /// The values that `group` has preserved, in order.
    fn preserved(&self, group: &str) -> Vec<Value> {
        let lines = self.call(&format!("dump --group={group} --preserved")).run().success().lines();
        lines.into_iter().map(|it| it["value"].clone()).collect()
    }
}

#[test]
fn users_and_feeds_notice_no_hold_and_no_value_is_lost_until_the_last_is_removed() {
    let pool = Pool::start(3);
    let first = pool.last("put --group=g --lane=c/9 k first")["seq"].clone();
    let feeds = ["--group=g", "--groups"].map(|which| {
        let feed = pool.call(&format!("watch {which} --timeout=90s")).spawn();
        feed.line();
        feed
    });
    let next_ops = |at: usize| {
        std::iter::repeat_with(|| feeds[at].line()).find(|it| it.get("ops").is_some()).unwrap()
    };
    let set = pool.last(&format!("legal-hold set {HOLD}"));
    assert_eq!(set, json!({"group": "g", "name": "case-114", "seq": set["seq"]}));
    assert_eq!(pool.last(&format!("legal-hold set {HOLD} --no-wait")), set);
    pool.last("legal-hold set --group=g --name=other --no-wait");

    let op = |op, value| json!({"op": op, "lane": "c/9", "key": "k", "value": value});
    let results = pool.apply(&[
        json!({"group": "g", "if": [{"lane": "c/9", "key": "k", "version": first}], "ops": [op("put", "second")]}),
        json!({"group": "g", "if": [{"lane": "c/9", "key": "k", "version": first}], "ops": [op("put", "never")]}),
        json!({"group": "g", "ops": [{"op": "delete", "lane": "c/9", "key": "k"}]}),
        json!({"group": "g", "ops": [{"op": "put", "key": "t", "value": "timed", "expire_after": "1s"}]}),
    ]);
    assert_eq!(results[1]["error"], "conflict");
    for at in 0..2 {
        let changes = [(); 4].map(|()| next_ops(at));
        let kinds = changes.iter().flat_map(|it| it["ops"].as_array().unwrap()).map(|it| &it["op"]);
        assert_eq!(Vec::from_iter(kinds), ["put", "delete", "put", "delete"]);
        assert_eq!(
            changes.map(|it| it.to_string().contains("expired")),
            [false, false, false, true]
        );
    }
    pool.apply(&[
        json!({"group": "g", "ops": [op("put", "swept")]}),
        json!({"group": "g", "ops": [{"op": "delete_range", "lane": "c/9", "start": "", "end": null}]}),
    ]);
    for at in 0..2 {
        let kinds = [(); 2].map(|()| next_ops(at)["ops"][0]["op"].clone());
        assert_eq!(kinds, ["put", "delete_range"]);
    }
    assert_eq!(pool.call("dump --group=g").run().success().lines().len(), 1);
    assert_eq!(
        pool.call("dump --group=g --lane=c/9 --preserved").run().success().lines()[0],
        json!({"lane": "c/9", "key": "k", "value": "first", "version": first, "ended": results[0]["seq"]})
    );

    pool.call("erase --group=g").run().fails_with("legal hold");
    let compacted =
        pool.call("compact --group=g").run().fails_with("holds preserve what was deleted");
    assert_eq!(compacted.last()["held_by"], json!(["legal_hold: case-114", "legal_hold: other"]));
    let purge = pool.call("compact --group=g --purge").run().fails_with("No history was ended");
    assert_eq!(purge.last()["held_by"], json!(["legal_hold: case-114", "legal_hold: other"]));
    pool.last(&format!("cluster move --group=g --to={} --linger=0", 1 - pool.home_of("g")));
    pool.call("legal-hold remove --group=g --name=others").run().fails_with("has no hold");
    pool.last("legal-hold remove --group=g --name=other");
    assert_eq!(pool.preserved("g"), ["first", "second", "timed", "swept"]);
    let listed = pool.call("legal-hold list").run().success().lines();
    let [listed] = &listed[..] else { panic!("{listed:?}") };
    assert!(
        listed["seq"] == set["seq"] && listed["preserved_bytes"].as_u64() > Some(16),
        "{listed}"
    );

    assert_eq!(pool.last(&format!("legal-hold remove {HOLD}")), set);
    pool.call("dump --group=g --preserved").run().fails_with("has no legal hold");
    let after = pool.last("put --group=g after v");
    assert!((0..2).all(|at| next_ops(at)["seq"] == after["seq"]));
    pool.last(&format!("legal-hold set {HOLD} --no-wait"));
    assert_eq!(pool.preserved("g").len(), 0);
    pool.call("legal-hold set --group=g --name=").run().fails_with("1 to 128 bytes");
}

#[test]
fn letters_and_loads_preserve() {
    let pool = Pool::start(1);
    pool.last("put --group=g k first");
    let dump = pool.call("dump --group=g").run().success().stdout;
    pool.last(&format!("legal-hold set {HOLD} --no-wait"));
    let send = |op| json!({"group": "pal", "ops": [], "send": [{"group": "g", "ops": [op]}]});
    pool.apply(&[
        send(json!({"op": "put", "key": "k", "value": "second"})),
        send(json!({"op": "delete_range", "start": "", "end": null})),
    ]);
    eventually("both letters have come", || (pool.preserved("g").len() == 2).then_some(()));
    assert_eq!(pool.last("scan --group=g")["entries"], json!([]));
    pool.last("put --group=g k third");
    pool.call("load --group=g --overwrite").input(dump).run().success();
    assert_eq!(pool.preserved("g"), ["first", "second", "third"]);

    // Its hold stands in the way of no other group's erasure.
    let erased = pool.call("erase --group=pal").run().success();
    assert!(!erased.stdout.contains("legal_hold"), "{erased:?}");
    let whole = pool.call(&format!("compact --partition={}", pool.home_of("g"))).run().success();
    assert!(whole.stdout.contains("legal_hold: "), "{whole:?}");
    let purge = pool.call(&format!("compact --purge --partition={}", pool.home_of("g"))).run();
    assert!(!purge.status.success() && purge.stdout.contains("legal_hold: "), "{purge:?}");
}

#[test]
fn a_group_with_no_key_is_held_only_on_purpose() {
    let pool = Pool::start(1);
    pool.last("put --group=G k v");
    pool.call(&format!("legal-hold set {HOLD}")).run().fails_with("has no key");
    assert!(pool.call("legal-hold list").run().success().lines().is_empty());
    pool.last(&format!("legal-hold set {HOLD} --even-if-empty"));
    pool.last("legal-hold set --group=g --name=other");
}

#[test]
fn holds_of_one_range_can_be_set_side_by_side() {
    let pool = Pool::start(1);
    pool.last("put --group=g k v");
    let set = |name| pool.call(&format!("legal-hold set --group=g --name={name}")).spawn();
    assert!([0, 1, 2, 3, 4, 5, 6, 7].map(set).iter_mut().all(|it| it.wait().success()));
    assert_eq!(pool.call("legal-hold list").run().success().lines().len(), 8);
}

#[test]
fn a_load_replaces_more_than_one_commit_can_preserve() {
    let pool = Pool::start(1);
    let put_all = |value: &str| {
        let put = |key: u8| json!({"op": "put", "key": key.to_string(), "value": value});
        pool.apply(&Vec::from_iter((0..40).map(|key| json!({"group": "g", "ops": [put(key)]}))));
    };
    put_all("small");
    let dump = pool.call("dump --group=g").run().success().stdout;
    put_all(&"x".repeat(1 << 20));
    pool.last(&format!("legal-hold set {HOLD} --no-wait"));
    let sweep = |prefix| json!({"op": "delete_range", "prefix": prefix});
    let failed = &pool.apply(&[json!({"group": "g", "ops": [sweep("x"), sweep("")]})])[0];
    assert!(failed["error"] == "conflict" && failed["key"] == "", "{failed}");
    assert_eq!(
        pool.call("load --group=g --overwrite").input(dump).run().success().last()["loaded"],
        40
    );
    assert_eq!(pool.preserved("g").len(), 40);
}
