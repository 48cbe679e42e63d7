//! One machine's wrong date does not spread to what the others saved, and its delay does not either.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::Request;
use shardroot_store::Commit;

use crate::{id, loaded};

const DAY: i64 = 86_400_000_000;

#[test]
fn a_leader_with_a_wrong_clock_does_not_redate_what_others_saved() {
    let (mut cluster, [leader, wrong, _]) = loaded(1);
    cluster.run_for(ms(3000));
    cluster.nodes[wrong].machine.jump_wall_clock(-365 * DAY);
    assert_eq!(cluster.request(leader, Request::HandOver(Some(id(wrong)))), Ok(()));
    cluster.run_for(ms(200));
    assert_eq!(cluster.request(wrong, Request::HandOver(Some(id(leader)))), Ok(()));
    cluster.run_for(ms(3000));
    let month_ago = cluster.nodes[leader].machine.wall_micros() - 30 * DAY as u64;
    let found = [0, 1, 2].map(|node| cluster.nodes[node].store().unwrap().seq_at(month_ago));
    assert_eq!(found, [0; 3], "the partition is seven seconds old");
}

#[test]
fn a_node_that_saves_commits_late_takes_their_ages_from_its_leader() {
    let faults: [fn(&mut Cluster, usize); 2] =
        [Cluster::empty_disk, |cluster, node| cluster.network.isolate(node)];
    for (seed, fault) in (2..).zip(faults) {
        let mut cluster = Cluster::created(seed);
        let leader = cluster.await_health();
        let late = (leader + 1) % 3;
        cluster.run_for(ms(2000));
        fault(&mut cluster, late);
        cluster.nodes[leader].store().unwrap().submit(Commit::new().put(0, "k", "v"), drop);
        cluster.run_for(ms(60_000));
        cluster.network.heal();
        cluster.start(late);
        cluster.await_health();
        cluster.run_for(ms(2000));
        let store = cluster.nodes[late].store().unwrap();
        assert_eq!(
            [50_000, 70_000].map(|age| store.seq_older_than(ms(age))),
            [1, 0],
            "seed {seed}"
        );
        assert_eq!(cluster.counts.get("images installed"), None);
    }
}

#[test]
fn a_node_that_leads_before_it_was_sent_the_ages_takes_them_from_a_follower() {
    let mut led = 0;
    for seed in 0..12 {
        let mut cluster = Cluster::created(seed);
        let leader = cluster.await_health();
        let late = (leader + 1) % 3;
        cluster.nodes[leader].store().unwrap().submit(Commit::new().put(0, "k", "v"), drop);
        cluster.run_for(ms(60_000));
        cluster.empty_disk(late);
        cluster.start(late);
        cluster.await_health();
        cluster.kill(leader);
        cluster.run_for(ms(5000));
        led += usize::from(cluster.leader() == Some(late));
        let store = cluster.nodes[late].store().unwrap();
        let seqs = [50_000, 70_000].map(|age| store.seq_older_than(ms(age)));
        assert_eq!(seqs, [1, 0], "seed {seed}");
    }
    assert!(led > 0, "it never led");
}
