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
        json!({"group": "g", "ops": [{"op": "delete_range", "lane": "c/9", "start": "", "end": null}]}),
        json!({"group": "g", "ops": [{"op": "expire", "keys": "t", "before_seq": 1_u64 << 40}]}),
    ]);
    assert_eq!(results[1]["error"], "conflict");
    for refused in &results[4..] {
        assert_eq!(refused["error"], "refused");
        assert!(refused["message"].as_str().unwrap().starts_with("held: "), "{refused}");
    }
    for at in 0..2 {
        let changes = [(); 4].map(|()| next_ops(at));
        let kinds = changes.iter().flat_map(|it| it["ops"].as_array().unwrap()).map(|it| &it["op"]);
        assert_eq!(Vec::from_iter(kinds), ["put", "delete", "put", "delete"]);
        assert_eq!(
            changes.map(|it| it.to_string().contains("expired")),
            [false, false, false, true]
        );
    }
    assert_eq!(pool.call("dump --group=g").run().success().lines().len(), 1);
    assert_eq!(
        pool.call("dump --group=g --lane=c/9 --preserved").run().success().lines()[0],
        json!({"lane": "c/9", "key": "k", "value": "first", "version": first, "ended": results[0]["seq"]})
    );

    pool.call("erase --group=g").run().fails_with("legal hold");
    let purge = pool.call("compact --group=g --purge").run().fails_with("No history was ended");
    assert_eq!(purge.last()["held_by"], json!(["legal_hold: case-114", "legal_hold: other"]));
    pool.last(&format!("cluster move --group=g --to={} --linger=0", 1 - pool.home_of("g")));
    pool.call("legal-hold remove --group=g --name=others").run().fails_with("has no hold");
    pool.last("legal-hold remove --group=g --name=other");
    assert_eq!(pool.preserved("g"), ["first", "second", "timed"]);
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
fn letters_and_loads_preserve_and_a_letter_that_the_hold_refuses_is_set_aside() {
    let pool = Pool::start(1);
    pool.last("put --group=g k first");
    let dump = pool.call("dump --group=g").run().success().stdout;
    pool.last(&format!("legal-hold set {HOLD} --no-wait"));
    let send = |op| json!({"group": "pal", "ops": [], "send": [{"group": "g", "ops": [op]}]});
    pool.apply(&[
        send(json!({"op": "put", "key": "k", "value": "second"})),
        send(json!({"op": "delete_range", "start": "", "end": null})),
    ]);
    let aside = eventually("the second letter is set aside", || {
        pool.last("scan --group=g --prefix=undelivered/")["entries"].get(0).cloned()
    });
    assert!(aside["value"].as_str().unwrap().contains("legal hold"), "{aside}");
    pool.call("load --group=g --overwrite").input(dump).run().success();
    assert_eq!(pool.preserved("g"), ["first", "second"]);

    // Its hold stands in the way of no other group's erasure.
    let erased = pool.call("erase --group=pal").run().success();
    assert!(!erased.stdout.contains("legal_hold"), "{erased:?}");
    let purge = pool.call(&format!("compact --purge --partition={}", pool.home_of("g"))).run();
    assert!(!purge.status.success() && purge.stdout.contains("legal_hold: "), "{purge:?}");
}
