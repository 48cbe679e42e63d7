//! How soon a lost leader is replaced, and that one which is not lost stays.

use std::time::Duration;

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::{Input, Request};
use shardroot_sim::Survival;

use crate::loaded;

/// The longest that it takes another node to serve after `fault`, over many seeds.
fn longest_failover(fault: fn(&mut Cluster, usize)) -> Duration {
    let failover = |seed| {
        let (mut cluster, [leader, ..]) = loaded(seed);
        fault(&mut cluster, leader);
        cluster.wait_for("another leader", |it| it.leader().is_some_and(|it| it != leader))
    };
    (0..60).map(failover).max().unwrap()
}

#[test]
fn a_leader_whose_process_dies_is_replaced_within_15_ms() {
    let took = longest_failover(Cluster::kill);
    assert!(took < ms(15), "{took:?}");
}

#[test]
fn and_over_links_so_slow_that_polls_cross_within_ten_crossings() {
    let took = longest_failover(|cluster, leader| {
        cluster.network.latency = ms(10);
        cluster.run_for(ms(50));
        cluster.kill(leader);
    });
    assert!(took < ms(100), "{took:?}");
}

#[test]
fn a_leader_that_falls_silent_is_replaced_within_270_ms() {
    let faults: [fn(&mut Cluster, usize); 2] =
        [Cluster::pause, |cluster, node| cluster.power_loss(node, Survival::Nothing)];
    for took in faults.map(longest_failover) {
        assert!(took < ms(270), "{took:?}");
    }
}

#[test]
fn a_leader_that_only_one_follower_has_lost_stays() {
    let (mut cluster, [leader, follower, _]) = loaded(0);
    let elections = cluster.counts["elections"];
    for _ in 0..100 {
        cluster.deliver(follower, Input::HungUp(leader.to_string()));
        cluster.run_for(ms(17));
    }
    cluster.network.cuts.insert((leader, follower));
    cluster.run_for(ms(3000));
    assert_eq!((cluster.leader(), cluster.counts["elections"]), (Some(leader), elections));
}

#[test]
fn followers_wait_longer_for_a_leader_that_has_been_late_and_then_forget() {
    let (mut cluster, [leader, ..]) = loaded(0);
    let outlasts_pause = |cluster: &mut Cluster, millis| {
        cluster.pause(leader);
        cluster.run_for(ms(millis));
        cluster.resume(leader);
        // Pauses that come closer are a sickness, for which it gives way by itself.
        cluster.run_for(ms(10_000));
        cluster.leader() == Some(leader)
    };
    assert!([200, 400, 450].into_iter().all(|millis| outlasts_pause(&mut cluster, millis)));
    cluster.stop_clients();
    cluster.run_for(ms(61_000));
    assert!(!outlasts_pause(&mut cluster, 300));
}

/// It may give way between them, but its followers depose it in none, and it does not win again.
#[test]
fn close_pauses_cost_at_most_a_handover() {
    let (mut cluster, [leader, ..]) = loaded(0);
    let before = cluster.counts["elections"];
    for millis in [200, 400, 450] {
        let elections = cluster.counts["elections"];
        cluster.pause(leader);
        cluster.run_for(ms(millis));
        assert_eq!(cluster.counts["elections"], elections, "in the pause of {millis} ms");
        cluster.resume(leader);
        cluster.run_for(ms(500));
    }
    cluster.run_for(ms(10_000));
    let has_given_way = cluster.leader().expect("one leads") != leader;
    assert_eq!(cluster.counts["elections"], before + u64::from(has_given_way));
}

#[test]
fn a_pause_of_all_three_brings_no_election() {
    for seed in 0..40 {
        let mut cluster = Cluster::created(seed);
        cluster.run_for(ms(500 + seed * 37 % 100));
        let elections = cluster.counts["elections"];
        (0..3).for_each(|node| cluster.pause(node));
        cluster.run_for(ms(150 + seed * 10));
        let leader =
            cluster.nodes.iter().position(|it| it.status().unwrap().members[0].lag.is_some());
        let leader = leader.unwrap();
        (0..3).filter(|&node| node != leader).for_each(|node| cluster.resume(node));
        cluster.run_for(ms(5));
        cluster.resume(leader);
        cluster.run_for(ms(1000));
        assert_eq!(cluster.counts["elections"], elections, "seed {seed}");
    }
}

#[test]
fn a_planned_handover_takes_under_15_ms() {
    let took = longest_failover(|cluster, leader| {
        cluster.deliver(leader, Input::Request(Request::HandOver(None), Box::new(drop)));
    });
    assert!(took < ms(15), "{took:?}");
}
