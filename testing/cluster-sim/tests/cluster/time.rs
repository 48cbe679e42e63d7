//! The partition's clock gains no time, and loses next to none while any copy runs.

use rayon::prelude::*;
use shardroot_cluster_sim::{Arbiter, Cluster, ms, timed_storm};
use shardroot_replication::Request;
use shardroot_sim::Survival;
use shardroot_store::Commit;

use crate::id;

/// In microseconds: a few trips through the network.
const LITTLE: i128 = 20_000;

/// A partition that has been quiet for a minute, its leader and followers, and that one's lag.
fn quiet(seed: u64) -> (Cluster, [usize; 3], i128) {
    let mut cluster = Cluster::created(seed);
    cluster.start_clock();
    cluster.run_for(ms(60_000));
    let leader = cluster.await_health();
    let lag = cluster.lag(leader).unwrap();
    (cluster, [leader, (leader + 1) % 3, (leader + 2) % 3], lag)
}

fn commit(cluster: &mut Cluster) {
    let leader = cluster.await_health();
    cluster.nodes[leader].store().unwrap().submit(Commit::new().put(0, "k", "v"), drop);
    cluster.run_for(ms(500));
}

fn assert_all_near(cluster: &Cluster, lag: i128) {
    let lost = [0, 1, 2].map(|node| cluster.lag(node).unwrap() - lag);
    assert!(lost.iter().all(|it| (-9..LITTLE).contains(it)), "they have lost {lost:?} us");
}

#[test]
fn no_copy_gains_time_in_a_storm() {
    let runs: Vec<_> =
        (0..120).into_par_iter().map(|it| timed_storm(it, Arbiter::Catalogue)).collect();
    let lossy = runs.iter().filter(|it| it.contains_key("leaders that have lost time")).count();
    assert!(lossy > 5, "only {lossy} storms had a leader whose clock was behind");
}

#[test]
fn a_copy_that_has_lost_a_quiet_minute_gets_it_back_before_it_leads() {
    let faults: [fn(&mut Cluster, usize); 2] =
        [Cluster::empty_disk, |cluster, node| cluster.power_loss(node, Survival::Nothing)];
    for (seed, fault) in (1..).zip(faults) {
        let (mut cluster, [leader, other, _], lag) = quiet(seed);
        fault(&mut cluster, other);
        cluster.start(other);
        cluster.await_health();
        cluster.run_for(ms(3000));
        assert_eq!(cluster.request(leader, Request::HandOver(Some(id(other)))), Ok(()));
        commit(&mut cluster);
        assert_all_near(&cluster, lag);
    }
}

#[test]
fn so_does_one_that_is_elected_as_soon_as_it_starts() {
    let mut led = 0;
    for seed in 0..12 {
        let (mut cluster, [leader, other, _], lag) = quiet(seed);
        for node in [leader, other] {
            cluster.power_loss(node, Survival::Nothing);
            cluster.start(node);
        }
        cluster.wait_for("a leader", |it| it.leader().is_some());
        let next = cluster.leader().unwrap();
        led += usize::from([leader, other].contains(&next));
        cluster.nodes[next].store().unwrap().submit(Commit::new().put(0, "k", "v"), drop);
        commit(&mut cluster);
        assert_all_near(&cluster, lag);
    }
    assert!(led > 0, "it never led");
}

#[test]
fn a_follower_that_hears_of_the_last_commit_late_catches_up() {
    let (mut cluster, [leader, other, _], lag) = quiet(3);
    cluster.pause(other);
    cluster.nodes[leader].store().unwrap().submit(Commit::new().put(0, "k", "v"), drop);
    cluster.run_for(ms(400));
    cluster.resume(other);
    cluster.run_for(ms(400));
    assert_all_near(&cluster, lag);
}
