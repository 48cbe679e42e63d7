//! A vote that is not on its voter's disk may be forgotten, so some elections must not count it.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_store::Commit;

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
    // No promotion begins beside a disk that has already hung, so it hangs on that very entry.
    cluster.nodes[hung].process.resume();
    cluster.start(learner);
    cluster.wait_for("a promotion to begin", |it| votes(it, learner));
    cluster.nodes[hung].process.pause();
    cluster.run_for(ms(100));
    cluster.kill(leader);
    cluster.start(leader);
    assert_no_win(cluster, hung);
}

/// It never bids, so no term waits for its disk.
#[test]
fn a_node_whose_log_has_hung_says_so_while_it_leads_and_after() {
    let (mut cluster, [hung, follower, away]) = loaded(3);
    cluster.stop_clients();
    cluster.run_for(ms(1000));
    cluster.kill(away);
    let status = |it: &Cluster| it.nodes[hung].status().unwrap();
    let before = status(&cluster).last_index;
    cluster.slow_down(hung, ms(20));
    cluster.nodes[hung].store().unwrap().submit(Commit::new().put(0, "k", "v"), drop);
    cluster.wait_for("an entry", |it| status(it).last_index > before);
    cluster.nodes[hung].process.pause();
    let says_so = |why: Option<String>| why.is_some_and(|it| it.contains("a write to its disk"));
    cluster.wait_for("a stall", |it| says_so(status(it).stall));
    cluster.kill(follower);
    cluster.wait_for("a reason", |it| says_so(status(it).waiting));
}

/// For all that the others know, that entry is a saved commit which one of them has lost.
#[test]
fn an_entry_that_only_a_hung_disk_has_synced_is_waited_for() {
    let (mut cluster, [hung, sound @ ..]) = loaded(4);
    cluster.network.starved.extend(sound);
    cluster.run_for(ms(100));
    sound.into_iter().for_each(|node| cluster.kill(node));
    cluster.network.heal();
    cluster.run_for(ms(1500));
    cluster.nodes[hung].process.pause();
    sound.into_iter().for_each(|node| cluster.start(node));
    assert!(sound.iter().all(|&node| cluster.durable_end(node) < cluster.durable_end(hung)));
    assert_no_win(cluster, hung);
}
