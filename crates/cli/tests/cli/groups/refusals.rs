//! Moves that must fail and say why, and leave their group in service.

use super::Pool;
use crate::support::{eventually, shardroot};

#[test]
fn a_sole_survivor_that_takes_no_commits_takes_no_range() {
    let pool = Pool::start(3);
    pool.last("put --group=a k v");
    let to = 1 - pool.home_of("a");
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
    eventually("it is reconciled", || pool.states().is_empty().then_some(()));
    pool.call(&format!("cluster move --group=a --to={to}")).run().fails_with("one copy");
    pool.last("put --group=a k w");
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
