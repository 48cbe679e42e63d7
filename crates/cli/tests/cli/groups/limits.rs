//! Whatever a group may hold, every tool takes.

use std::collections::BTreeMap;
use std::thread;

use serde_json::{Value, json};
use shardroot_store::limits::{COMMIT_OPS, GROUP_BYTES, GROUP_KEY_BYTES, LANE_BYTES, VALUE_BYTES};
use tempfile::tempdir;

use super::Pool;
use crate::support::{Cluster, eventually};

fn commit(pool: &Pool, group: &str, ops: impl IntoIterator<Item = Value>, send: &[Value]) {
    let commit = json!({"group": group, "ops": Vec::from_iter(ops), "send": send});
    pool.call("apply --timeout=2m").input(format!("{commit}\n")).run().success();
}

/// It waits for the group's letters.
fn dumped(pool: &Pool, group: &str) -> String {
    let dump = || Some(pool.call(&format!("dump --group={group}")).run());
    let ran = eventually("they arrive", || dump().filter(|it| !it.stderr.contains("letters")));
    ran.success().stdout
}

/// By lane and key.
fn values(dump: &str) -> BTreeMap<String, Value> {
    let lines = dump.lines().skip(1).map(|it| serde_json::from_str::<Value>(it).unwrap());
    lines.map(|mut it| (format!("{}{}", it["lane"], it["key"]), it["value"].take())).collect()
}

/// Nearly each byte of it is stored as three.
fn longest(bytes: usize, number: usize) -> String {
    format!("{number:Z>bytes$}")
}

fn put(lane: &str, key: &str, value: &str) -> Value {
    json!({"op": "put", "lane": lane, "key": key, "value": value})
}

#[test]
fn a_group_at_every_limit_moves_is_copied_and_erased_and_lets_its_partition_retire() {
    let dir = tempdir().unwrap();
    let cluster = Cluster::start(&dir, 2, 1, &["--groups", "--shards=1024"]);
    let (pool, [group, twin]) = (Pool { cluster, dir }, [0, 1].map(|it| longest(GROUP_BYTES, it)));
    pool.last("cluster auto --balance=off --linger=0");
    let (home, key) = (pool.home_of(&group), |number| longest(GROUP_KEY_BYTES, number));
    let fill = |round: usize| {
        let lane = |number| longest(LANE_BYTES, 10_000 * round + number);
        let largest = round.to_string().repeat(VALUE_BYTES);
        let sizes = [VALUE_BYTES, VALUE_BYTES, VALUE_BYTES, VALUE_BYTES - (17 << 10)];
        commit(
            &pool,
            &group,
            (0..4).map(|it| put(&lane(it), &key(it), &largest[..sizes[it]])),
            &[],
        );
        commit(&pool, &group, (0..COMMIT_OPS).map(|it| put("", &format!("{round}/{it}"), "")), &[]);
        commit(
            &pool,
            &group,
            (0..2000).flat_map(|it| ["", &key(9)].map(|key| put(&lane(it), key, ""))),
            &[],
        );
        let rule = json!({"op": "set_retention", "keys": key(round), "after": "1000d"});
        let letter = [put(&lane(0), &key(8), &largest[..(1 << 20) - (5 << 10)])];
        commit(&pool, &group, [rule], &[json!({"group": group, "ops": letter})]);
    };
    fill(1);

    // A move of one group splits its range. The second half comes while it copies the first.
    let order = format!("cluster move --group={group} --to={} --move-rate=4MB", 1 - home);
    thread::scope(|scope| {
        let order = pool.call(&order);
        let mover = scope.spawn(|| order.run().success());
        eventually("it begins", || {
            (mover.is_finished() || !pool.states().is_empty()).then_some(())
        });
        fill(2);
    });
    assert_eq!(pool.home_of(&group), 1 - home);
    let dump = dumped(&pool, &group);
    let all = values(&dump);
    assert_eq!(all.len(), 2 * (4 + COMMIT_OPS + 4000 + 1));

    pool.last(&format!("cluster retire --partition={}", 1 - home));
    for count in ["loaded", "unchanged"] {
        let load = pool.call(&format!("load --group={twin} --timeout=2m")).input(dump.clone());
        assert_eq!(load.run().success().last()[count], all.len());
    }
    let is_empty = || pool.call("ranges").run().lines().iter().all(|it| it["partition"] == home);
    eventually("it is emptied", || (pool.home_of(&group) == home && is_empty()).then_some(()));
    assert_eq!(
        pool.call(&format!("retention list --group={group}")).run().success().lines().len(),
        2
    );
    for name in [&group, &twin] {
        assert!(values(&dumped(&pool, name)) == all);
        pool.last(&format!("erase --group={name}"));
        assert!(values(&dumped(&pool, name)).is_empty());
    }
    let purge = || pool.call(&format!("compact --purge --group={group}")).run().status.success();
    eventually("the moves' history has gone", || purge().then_some(()));
}

#[test]
fn a_groups_rules_stay_within_their_limit_through_a_move() {
    let pool = Pool::start(1);
    let change = |numbers: std::ops::Range<u32>, after: Option<&str>| {
        let rule = |n| json!({"op": "set_retention", "keys": format!("k{n}/"), "after": after});
        let commit = json!({"group": "a", "ops": Vec::from_iter(numbers.map(rule))});
        pool.apply(&[commit])[0]["error"].as_str().unwrap_or("saved").to_owned()
    };
    let day = Some("1d");
    assert_eq!(
        [change(0..4096, day), change(0..2, Some("2d")), change(9000..9001, None)],
        ["saved"; 3]
    );
    pool.last(&format!("cluster move --group=a --to={}", 1 - pool.home_of("a")));
    assert_eq!(change(4096..4097, day), "invalid");
    assert_eq!([change(0..1, None), change(4096..4097, day)], ["saved"; 2]);
}
