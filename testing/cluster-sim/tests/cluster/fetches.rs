//! A fetch ends, however large the image is and however fast the source writes.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::Request;
use shardroot_store::{Commit, Info};

#[test]
fn an_image_may_be_larger_than_any_message() {
    const SHARDS: u32 = 800;
    let mut cluster = Cluster::new(1);
    cluster.options.identity = cluster.options.identity.map(|it| Info { shards: SHARDS, ..it });
    (cluster.options.history, cluster.options.memory) = (Some(0), 64 << 20);
    (cluster.fetching.request_bytes, cluster.replay_rate) = (1 << 20, 1);
    cluster.network.line_bytes = 5 << 20;
    cluster.create();
    cluster.kill(2);
    cluster.run_for(ms(7000));
    let leader = cluster.leader().unwrap();
    // An image names each table's first key and its last.
    let keys = (0..SHARDS).fold(Commit::new(), |it, shard| it.put(shard, vec![7; 4096], "v"));
    cluster.nodes[leader].store().unwrap().submit(keys, drop);
    cluster.run_for(ms(1000));
    for node in 0..2 {
        cluster.nodes[node].store().unwrap().compact(None).unwrap();
        cluster.stop(node);
        cluster.start(node);
        cluster.wait_for("a leader", |it| it.leader().is_some());
    }
    cluster.commit_nothing();
    cluster.empty_disk(2);
    cluster.start(2);
    cluster.await_health();
    assert_eq!(cluster.counts["images installed"], 1);
}

/// How many an empty node installs until it has caught up, on disks of `capacity`. The source keeps all
/// that it takes in its logs, and next to no history.
fn images_under_load(capacity: u64) -> u64 {
    let mut cluster = Cluster::new(2);
    cluster.nodes.iter().for_each(|node| node.machine.disk().set_capacity(capacity));
    (cluster.options.history, cluster.options.memory) = (Some(0), 32 << 20);
    (cluster.fetching.rate, cluster.replay_rate) = (512 << 10, 1 << 20);
    cluster.fetching.request_bytes = 256 << 10;
    cluster.create();
    cluster.empty_disk(2);
    let mut rng = cluster.world.rng();
    let installs = |it: &Cluster| it.counts.get("images installed").copied().unwrap_or(0);
    for tick in 0..1500u32 {
        if let Some(leader) = cluster.leader() {
            let mut value = vec![0; 200 << 10];
            rng.fill(&mut value);
            let commit = Commit::new().put(tick % 6, "k", value);
            cluster.nodes[leader].store().unwrap().submit(commit, drop);
        }
        cluster.run_for(ms(100));
        if tick >= 100 {
            cluster.start(2);
        }
        if cluster.nodes[2].status().is_some_and(|it| it.trusted) {
            return installs(&cluster);
        }
    }
    panic!("it has installed {} images, and is still behind", installs(&cluster));
}

/// A tenth of the disk is less than what is written during the first fetch.
#[test]
fn a_fetch_gains_on_logs_that_grow_faster_than_its_rate() {
    assert!(images_under_load(256 << 20) > 1, "it had nothing to gain on");
}

#[test]
fn a_follower_goes_on_from_its_first_image_though_there_is_no_history() {
    assert_eq!(images_under_load(16 << 30), 1);
}

/// A live follower is sent for an image, and the other follower dies meanwhile.
fn lose_a_follower_during_a_fetch(seed: u64) -> (Cluster, usize) {
    let mut cluster = Cluster::new(seed);
    (cluster.options.history, cluster.fetching.request_bytes) = (Some(0), 256 << 10);
    cluster.create();
    let leader = cluster.await_health();
    let (behind, dead) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.network.starved.insert(behind);
    for key in 0..40 {
        let commit = Commit::new().put(0, key.to_string(), vec![7; 400 << 10]);
        cluster.nodes[leader].store().unwrap().submit(commit, drop);
        cluster.run_for(ms(50));
    }
    cluster.network.heal();
    cluster.wait_for("a fetch", |it| it.nodes[behind].status().is_none());
    assert!(cluster.status().unwrap().members.iter().all(|it| it.voter));
    cluster.kill(dead);
    (cluster, behind)
}

#[test]
fn a_node_that_only_fetched_what_it_lacked_is_still_trusted() {
    let (mut cluster, _) = lose_a_follower_during_a_fetch(3);
    cluster.wait_for("an image", |it| it.counts.contains_key("images installed"));
    cluster.commit_nothing();
}

#[test]
fn so_is_one_that_was_repaired_while_the_other_follower_died() {
    for seed in 0..8 {
        let (mut cluster, [_, repaired, dead]) = crate::loaded(seed);
        if seed % 2 == 0 {
            cluster.stop_clients();
        }
        assert_eq!(cluster.request(repaired, Request::Repair(0)), Ok(()));
        cluster.wait_for("a fetch", |it| it.nodes[repaired].status().is_none());
        cluster.kill(dead);
        cluster.wait_for("an image", |it| it.counts.contains_key("images installed"));
        cluster.add_client(ms(10));
        crate::await_commit(&mut cluster);
        cluster.start(dead);
        cluster.finish();
    }
}

/// It hands over first, so its log ends in an entry with no commit, which an image may lack.
#[test]
fn and_the_repaired_leader_of_a_quiet_partition() {
    for seed in 0..8 {
        let (mut cluster, [repaired, ..]) = crate::loaded(seed);
        cluster.stop_clients();
        cluster.run_for(ms(3000));
        assert_eq!(cluster.request(repaired, Request::Repair(0)), Ok(()));
        cluster.wait_for("a fetch", |it| it.nodes[repaired].status().is_none());
        let dead = 3 - repaired - cluster.leader().unwrap();
        cluster.kill(dead);
        cluster.wait_for("an image", |it| it.counts.contains_key("images installed"));
        cluster.add_client(ms(10));
        crate::await_commit(&mut cluster);
        cluster.start(dead);
        cluster.finish();
    }
}

/// Kills the third node during the fetch, and requires that the other two go on.
fn go_on_after_a_repair(mut cluster: Cluster, repaired: usize) {
    cluster.wait_for("a fetch", |it| it.nodes[repaired].status().is_none());
    let last = cluster.status().unwrap().last_index;
    cluster.kill(3 - repaired - cluster.leader().unwrap());
    cluster.wait_for("an image", |it| it.counts.contains_key("images installed"));
    cluster.run_for(ms(10_000));
    let status = cluster.nodes[repaired].status().unwrap();
    assert!(status.trusted || status.last_index >= last, "a short image has cost it its trust");
    cluster.commit_nothing();
}

#[test]
fn and_one_that_was_repaired_after_a_commit_that_was_never_returned() {
    let (mut cluster, [old, second, third]) = crate::loaded(0);
    cluster.stop_clients();
    cluster.network.cuts.extend([(second, old), (third, old)]);
    cluster.nodes[old].store().unwrap().submit(Commit::new().put(0, "k", "v"), drop);
    cluster.run_for(ms(100));
    cluster.kill(old);
    cluster.network.heal();
    cluster.wait_for("a leader", |it| it.leader().is_some());
    cluster.start(old);
    let repaired = 3 - old - cluster.await_health();
    cluster.run_for(ms(10_000));
    assert_eq!(cluster.request(repaired, Request::Repair(0)), Ok(()));
    go_on_after_a_repair(cluster, repaired);
}

/// The repair is overdue, and must still wait for a checkpoint after the promotion.
#[test]
fn and_one_whose_repair_had_waited_for_a_third_voter() {
    for seed in 0..4 {
        let (mut cluster, [_, repaired, third]) = crate::loaded(seed);
        cluster.stop_clients();
        cluster.kill(third);
        cluster.wait_for("a demotion", |it| !crate::votes(it, third));
        assert_eq!(cluster.request(repaired, Request::Repair(0)), Ok(()));
        cluster.run_for(ms(6000));
        cluster.start(third);
        go_on_after_a_repair(cluster, repaired);
    }
}

#[test]
fn one_whose_process_ended_meanwhile_is_not() {
    let (mut cluster, behind) = lose_a_follower_during_a_fetch(4);
    cluster.kill(behind);
    cluster.start(behind);
    cluster.run_for(ms(10_000));
    assert!(!cluster.nodes[behind].status().unwrap().trusted && cluster.leader().is_none());
}
