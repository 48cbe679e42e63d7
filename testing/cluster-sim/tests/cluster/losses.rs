//! An election that lacks saved commits is refused when a node that was not asked has them.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::Request;
use shardroot_sim::Survival;

use crate::{assert_stopped, await_commit, id, loaded};

/// Two voters, the leader first, and then a learner that is stopped.
fn with_a_learner(seed: u64) -> (Cluster, [usize; 3]) {
    let (mut cluster, nodes @ [.., third]) = loaded(seed);
    cluster.stop(third);
    cluster.wait_for("a demotion", |cluster| {
        cluster.status().is_some_and(|it| !it.changing && !it.members[third].voter)
    });
    await_commit(&mut cluster);
    (cluster, nodes)
}

/// All lose power, `follower` goes back to before `third` was promoted, and the leader is emptied.
/// A repair does that to a follower when its image is from before the promotion.
fn with_a_forgotten_promotion(seed: u64) -> (Cluster, [usize; 3]) {
    let (mut cluster, nodes @ [leader, follower, third]) = with_a_learner(seed);
    let old = cluster.nodes[follower].machine.disk().copy();
    cluster.start(third);
    assert_eq!(cluster.await_health(), leader);
    await_commit(&mut cluster);
    cluster.stop_clients();
    cluster.run_for(ms(100));
    nodes.into_iter().for_each(|node| cluster.power_loss(node, Survival::Everything));
    cluster.swap_disk(follower, old);
    cluster.empty_disk(leader);
    (cluster, nodes)
}

#[test]
fn a_voter_that_forgot_a_promotion_gives_way_to_the_node_that_has_the_commits() {
    for seed in 0..6 {
        let (mut cluster, nodes @ [.., third]) = with_a_forgotten_promotion(seed);
        nodes.into_iter().for_each(|node| cluster.start(node));
        cluster.wait_for("a leader", |cluster| cluster.leader().is_some());
        assert_eq!(cluster.leader(), Some(third), "seed {seed}");
        cluster.finish();
    }
}

#[test]
fn once_it_has_heard_of_lost_commits_it_waits_says_why_and_can_be_forced() {
    let (mut cluster, [emptied, follower, third]) = with_a_forgotten_promotion(6);
    [follower, third].into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(ms(1000));
    cluster.kill(third);
    cluster.start(emptied);
    cluster.add_client(ms(10));
    assert_stopped(&mut cluster);
    let why = cluster.nodes[follower].waiting();
    assert!(why.starts_with(&format!("node {}", id(third))), "{why}");
    assert!(why.contains("holds saved commits") && why.contains("force-recover"), "{why}");

    assert_eq!(cluster.request(follower, Request::ForceRecover), Ok(()));
    cluster.wait_for("a leader", |cluster| cluster.leader() == Some(follower));
}

#[test]
fn a_learner_with_entries_that_were_never_saved_does_not_hold_up_an_election() {
    let (mut cluster, nodes @ [leader, follower, third]) = with_a_learner(7);
    let last = |cluster: &Cluster, node: usize| cluster.nodes[node].status().unwrap().last_index;
    cluster.start(third);
    cluster.wait_for("the learner to be vouched for", |cluster| {
        cluster.nodes[third].waiting().contains("catching up")
    });
    cluster.network.isolate(follower);
    cluster.run_for(ms(400));
    assert!(last(&cluster, third) > last(&cluster, follower));
    nodes.into_iter().for_each(|node| cluster.power_loss(node, Survival::Everything));
    cluster.empty_disk(leader);
    cluster.network.heal();
    nodes.into_iter().for_each(|node| cluster.start(node));
    await_commit(&mut cluster);
    cluster.finish();
}
