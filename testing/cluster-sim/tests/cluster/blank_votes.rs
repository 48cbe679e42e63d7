//! What an election with the vote of an empty disk needs, and what it leaves behind.

use shardroot_cluster_sim::{Cluster, ms};

use crate::{await_commit, loaded};

/// Its successor's commits are ones that it lacks, but they go on from its own.
#[test]
fn a_rightful_winner_is_still_trusted_after_it_was_deposed_unawares() {
    for seed in 0..6 {
        let (mut cluster, _) = loaded(seed);
        (0..3).for_each(|node| cluster.kill(node));
        cluster.empty_disk(2);
        (0..3).for_each(|node| cluster.start(node));
        let first = cluster.await_health();
        cluster.network.isolate(first);
        let heir = |it: &Cluster| it.leader().filter(|&node| node != first);
        cluster.wait_for("a successor", |it| heir(it).is_some());
        await_commit(&mut cluster);
        let heir = heir(&cluster).unwrap();
        cluster.kill(heir);
        cluster.run_for(ms(3000));
        cluster.network.heal();
        await_commit(&mut cluster);
        assert_eq!(cluster.counts.get("restarts after a disk error"), None, "seed {seed}");
        cluster.start(heir);
        cluster.finish();
    }
}
