//! Moves that must fail and say why, and leave their group in service.

use serde_json::json;

use super::Pool;
use crate::support::{Cluster, Signal, eventually, shardroot};

/// Forces the partition `to` on with one node, and gives that one's address.
fn leave_one_survivor(pool: &Pool, to: usize) -> &str {
    let [kept, lost @ ..] =
        [0, 1, 2].map(|n| pool.cluster.nodes[3 * to + n]["addr"].as_str().unwrap());
    pool.kill(3 * to + 1);
    pool.kill(3 * to + 2);
    let force = format!(
        "cluster force-recover --partition={to} --addr={kept} --accept-data-loss --off={}",
        lost.join(",")
    );
    // It is refused for as long as the survivor knows of a leader.
    eventually("it recovers", || shardroot(force.split(' ')).run().status.success().then_some(()));
    let is_stale =
        || pool.call("ranges").run().success().lines().iter().any(|it| it["stale"] == true);
    eventually("it is reconciled", || (pool.states().is_empty() && !is_stale()).then_some(()));
    kept
}

#[test]
fn a_sole_survivor_that_takes_no_commits_takes_no_range() {
    let pool = Pool::start(3);
    pool.last("put --group=a k v");
    let to = 1 - pool.home_of("a");
    leave_one_survivor(&pool, to);
    pool.call(&format!("cluster move --group=a --to={to}")).run().fails_with("one copy");
    pool.last("put --group=a k w");
}

#[test]
fn nor_does_it_take_a_letter_or_a_rule() {
    let pool = Pool::start(3);
    // Clients give a rule to this group's partition, which in a pool of one is the only one to keep it.
    let to = pool.home_of("any");
    let sender = (0..).map(|n| format!("s{n}")).find(|it| pool.home_of(it) != to).unwrap();
    let kept = leave_one_survivor(&pool, to);
    let ops = [serde_json::json!({"op": "put", "key": "k", "value": "v"})];
    let send = [serde_json::json!({"group": "any", "ops": ops})];
    pool.apply(&[serde_json::json!({"group": sender, "ops": [], "send": send})]);
    let set = format!("retention set --addr={kept} --groups --keys=t/ --after=1h");
    shardroot(set.split(' ')).run().fails_with("one copy");
    assert!(pool.last("get --group=any k")["value"].is_null());
}

#[test]
fn a_group_that_is_moving_away_is_not_already_there() {
    let pool = Pool::start(1);
    for n in 0..8 {
        pool.last(&format!("put --group=a k{n} {}", "v".repeat(50_000)));
    }
    let home = pool.home_of("a");
    let [away, back] = [1 - home, home].map(|to| format!("cluster move --group=a --to={to}"));
    let _moving = pool.call(&format!("{away} --move-rate=1KB")).spawn();
    eventually("it begins", || pool.states().contains(&"incoming".into()).then_some(()));
    pool.call(&back).run().fails_with("is moving to partition");
    pool.last(&format!("{away} --cancel"));
    pool.last(&back);
    assert_eq!(pool.home_of("a"), home);
}

#[test]
fn a_move_is_booked_anew_if_another_has_changed_its_range() {
    let dir = tempfile::tempdir().unwrap();
    let pool = Pool { cluster: Cluster::start(&dir, 3, 1, &["--groups", "--shards=32"]), dir };
    pool.last("cluster auto --balance=off --move-rate=1KB");
    let put = |n: u32| json!({"op": "put", "key": n.to_string(), "value": "v".repeat(1000)});
    pool.apply(&[json!({"group": "a", "ops": Vec::from_iter((0..8).map(put))})]);
    let found = pool.last("locate --group=a");
    let [slow, other] = [1, 2].map(|it| (found["partition"].as_u64().unwrap() as usize + it) % 3);
    let mover = pool.call(&format!("cluster move --group=a --to={slow}")).spawn();
    eventually("it opens", || (pool.states() == ["incoming"]).then_some(()));

    // A silent target cannot tell of its move, so the next position may leave the range.
    pool.cluster.signal(slow, Signal::STOP);
    let next = u64::from_str_radix(found["position"].as_str().unwrap(), 16).unwrap() + 1;
    pool.last("cluster auto --move-rate=1MB");
    pool.last(&format!("cluster move --range={next:012x}-{next:012x} --to={other}"));
    pool.cluster.signal(slow, Signal::CONT);
    assert_eq!(mover.line()["to"], slow);
    assert_eq!(pool.home_of("a"), slow);
}
