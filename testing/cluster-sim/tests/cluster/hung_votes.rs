//! A vote that is not on its voter's disk may be forgotten, so some elections must not count it.

use shardroot_cluster_sim::{Cluster, ms};

use crate::{loaded, votes};

/// Requires that nobody takes office while the disk of `hung` hangs, and that all is well after.
fn assert_no_win(mut cluster: Cluster, hung: usize) {
    let has_won = |it: &Cluster, node: usize| it.nodes[node].waiting().contains("been elected");
    assert!(!cluster.run_until(ms(30_000), |it| (0..3).any(|node| has_won(it, node))));
    assert!(cluster.nodes[hung].waiting().contains("a write to its disk"));
    cluster.nodes[hung].process.resume();
    (0..3).for_each(|node| cluster.start(node));
    cluster.finish();
}

/// A quiet partition with its leader, a voter whose disk has hung, and a learner that is down.
fn two_voters(seed: u64) -> (Cluster, [usize; 3]) {
    let (mut cluster, [leader, hung, learner]) = loaded(seed);
    cluster.stop_clients();
    cluster.kill(learner);
    cluster.run_for(ms(8000));
    assert!(!votes(&cluster, learner));
    cluster.nodes[hung].process.pause();
    (cluster, [leader, hung, learner])
}

#[test]
fn it_makes_no_quorum_with_one_trusted_node() {
    let (mut cluster, [leader, hung, _]) = loaded(0);
    cluster.stop_clients();
    cluster.run_for(ms(3000));
    cluster.nodes[hung].process.pause();
    cluster.kill(leader);
    assert_no_win(cluster, hung);
}

#[test]
fn it_does_not_count_beside_only_one_that_is_written() {
    let (mut cluster, [leader, hung, _]) = two_voters(1);
    cluster.kill(leader);
    cluster.start(leader);
    assert_no_win(cluster, hung);
}

#[test]
fn it_does_not_count_while_voters_change() {
    let (mut cluster, [leader, hung, learner]) = two_voters(2);
    cluster.start(learner);
    cluster.wait_for("a promotion to begin", |it| votes(it, learner));
    cluster.run_for(ms(100));
    cluster.kill(leader);
    cluster.start(leader);
    assert_no_win(cluster, hung);
}
