//! A follower that is fed from history gains on its leader.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_store::Commit;

/// Two of these entries do not fit in one message, and the load is six times the replay's rate.
#[test]
fn a_replay_gains_on_bursts_of_large_entries() {
    let mut cluster = Cluster::new(1);
    (cluster.options.history, cluster.options.memory) = (Some(1 << 30), 32 << 20);
    cluster.replay_rate = 1 << 20;
    cluster.create();
    let leader = cluster.await_health();
    let behind = (leader + 1) % 3;
    let seq = |it: &Cluster, node: usize| it.nodes[node].store().unwrap().head().seq;
    let mut lags = Vec::new();
    cluster.pause(behind);
    for burst in 0..24 {
        if burst == 8 {
            cluster.resume(behind);
        }
        for _ in 0..5 {
            let (commit, next) =
                (Commit::new().put(0, "k", vec![0; 600 << 10]), seq(&cluster, leader) + 1);
            cluster.nodes[leader].store().unwrap().submit(commit, drop);
            cluster.wait_for("a commit", |it| seq(it, leader) == next);
        }
        cluster.run_for(ms(500));
        lags.push(seq(&cluster, leader) - seq(&cluster, behind));
    }
    assert!(lags[10] > 10 && lags[23] < lags[10], "{lags:?}");
}

/// At its rate the replay would take over ten seconds.
#[test]
fn a_replay_that_commits_wait_for_has_no_rate() {
    for is_leader_lost in [true, false] {
        let mut cluster = Cluster::new(1);
        (cluster.options.history, cluster.options.memory) = (Some(1 << 30), 32 << 20);
        cluster.replay_rate = 1 << 20;
        cluster.create();
        let leader = cluster.await_health();
        let [behind, other] = [1, 2].map(|it| (leader + it) % 3);
        let seq = |it: &Cluster, node: usize| it.nodes[node].store().unwrap().head().seq;
        cluster.pause(behind);
        for next in (seq(&cluster, leader) + 1..).take(30) {
            let commit = Commit::new().put(0, "k", vec![0; 600 << 10]);
            cluster.nodes[leader].store().unwrap().submit(commit, drop);
            cluster.wait_for("a commit", |it| seq(it, leader) == next);
        }
        let last = seq(&cluster, leader);
        cluster.resume(behind);
        cluster.kill(if is_leader_lost { leader } else { other });
        assert!(cluster.run_until(ms(3000), |it| seq(it, behind) == last));
    }
}
