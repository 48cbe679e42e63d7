//! Creating, draining, replacing and forcing, and what a partition says when it waits.

use shardroot_cluster_sim::{Cluster, SHARDS, ms};
use shardroot_replication::{FIRST_GEAR, Input, Member, Message, Refusal, Request, Role, TOP_GEAR};
use shardroot_sim::Workload;
use shardroot_store::observer::Observer;
use shardroot_store::{Options, Store, image};

use crate::{assert_stopped, await_commit, id, loaded};

fn assert_says(text: impl ToString, parts: &[&str]) {
    let text = text.to_string();
    assert!(parts.iter().all(|part| text.contains(part)), "{text:?} lacks one of {parts:?}");
}

fn voters(cluster: &Cluster) -> usize {
    cluster.status().map_or(0, |status| status.members.iter().filter(|it| it.voter).count())
}

/// Starts a new node, and has the leader put it in the place of `old`.
fn replace(cluster: &mut Cluster, old: usize) -> usize {
    let new = cluster.add_node();
    cluster.start(new);
    cluster.wait_for("a leader", |cluster| cluster.leader().is_some());
    let request = Request::Replace { old: id(old), new: cluster.nodes[new].config.me.clone() };
    assert_eq!(cluster.request(cluster.leader().unwrap(), request), Ok(()));
    new
}

#[test]
fn a_partition_is_created_once_and_only_on_request() {
    let mut cluster = Cluster::new(1);
    let create = Request::Create(cluster.members());
    (0..2).for_each(|node| cluster.start(node));
    assert_says(cluster.request(0, create.clone()).unwrap_err(), &["start node 3"]);
    let two = Request::Create(cluster.members()[..2].to_vec());
    assert!(matches!(cluster.request(0, two), Err(Refusal::Invalid(_))));
    cluster.start(2);
    cluster.run_for(ms(5000));
    assert_says(cluster.nodes[0].waiting(), &["empty", "cluster init"]);

    cluster.create();
    assert_eq!(cluster.request(1, create.clone()), Err(Refusal::AlreadyCreated));
    // Not even with two disks emptied, and the third node silent at first.
    cluster.pause(2);
    (0..2).for_each(|node| cluster.empty_disk(node));
    (0..2).for_each(|node| cluster.start(node));
    assert!(matches!(cluster.request(0, create.clone()), Err(Refusal::Unavailable(_))));
    cluster.resume(2);
    assert_eq!(cluster.request(0, create), Err(Refusal::AlreadyCreated));
}

#[test]
fn two_creations_at_once_make_one_partition() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed);
        for node in 0..3 {
            cluster.start(node);
            cluster
                .deliver(node, Input::Request(Request::Create(cluster.members()), Box::new(drop)));
        }
        cluster.add_client(ms(10));
        await_commit(&mut cluster);
        cluster.finish();
    }
}

/// Nodes that have not started, of which the first has a restored store.
fn seeded() -> Cluster {
    let mut cluster = Cluster::new(2);
    let process = cluster.nodes[0].machine.process();
    let store =
        Store::open_in(process.env(), Options { create: true, ..cluster.options.clone() }).unwrap();
    let mut load = Workload::new(2, SHARDS);
    cluster.history.seed = (0..50).map(|_| load.puts()).collect();
    cluster.history.seed.iter().for_each(|commit| assert!(store.commit(commit.clone()).is_ok()));
    store.close().unwrap();
    image::start_epoch(&process.env()).unwrap();
    let restored = Observer::open_in(process.env(), Default::default()).unwrap().info();
    assert_ne!(cluster.options.identity.replace(restored), Some(restored));
    process.kill();
    cluster
}

#[test]
fn a_partition_is_created_on_two_copies_that_a_lost_founder_had_made() {
    let mut cluster = seeded();
    let [one, other] = [0, 1].map(|node| cluster.nodes[node].machine.process());
    let seed = Observer::open_in(one.env(), Default::default()).unwrap().snapshot().unwrap();
    image::copy(&image::Source::new(seed), &other.env(), &[]).unwrap();
    [one, other].into_iter().for_each(|process| process.kill());
    (0..3).for_each(|node| cluster.start(node));
    cluster.run_for(ms(10));
    assert_eq!(cluster.request(0, Request::Create(cluster.members())), Ok(()));
    cluster.add_client(ms(10));
    await_commit(&mut cluster);
    cluster.finish();
}

#[test]
fn a_restored_store_seeds_a_partition() {
    let mut cluster = seeded();
    (0..3).for_each(|node| cluster.start(node));
    cluster.run_for(ms(10));
    let elsewhere = cluster.request(1, Request::Create(cluster.members()));
    assert_says(elsewhere.unwrap_err(), &["node 1", "holds a store"]);
    cluster.create();
    cluster.add_client(ms(10));
    cluster.run_for(ms(500));
    cluster.finish();
    assert_eq!(cluster.counts["images installed"], 2);
}

#[test]
fn strangers_are_refused_by_name() {
    let (mut cluster, [_, node, other]) = loaded(3);
    [node, other].into_iter().for_each(|node| cluster.stop(node));
    let own = cluster.nodes[node].machine.disk();
    cluster.swap_disk(node, cluster.nodes[other].machine.disk().copy());
    let names = [format!("belongs to node {}", id(other)), format!("this is node {}", id(node))];
    assert_says(cluster.try_start(node).unwrap_err(), &[&names[0], &names[1]]);

    cluster.swap_disk(node, own.clone());
    cluster.nodes[node].config.cluster = "other".into();
    assert_says(cluster.try_start(node).unwrap_err(), &["cluster \"sim\"", "cluster \"other\""]);

    cluster.empty_disk(node);
    cluster.start(node);
    assert_stopped(&mut cluster);
    assert_says(cluster.nodes[node].waiting(), &["refuses node", "cluster \"sim\""]);
    assert_eq!(cluster.nodes[node].status().unwrap().last_index, 0);

    cluster.swap_disk(node, own);
    cluster.nodes[node].config.cluster = "sim".into();
    [node, other].into_iter().for_each(|node| cluster.start(node));
    cluster.finish();
}

#[test]
fn messages_that_cannot_be_read_do_no_harm() {
    let mut cluster = Cluster::new(4);
    cluster.start(0);
    cluster.deliver(0, Input::Message(Message { head: vec![9, 0].into(), batches: Vec::new() }));
    cluster.run_for(ms(1));
    assert_says(cluster.nodes[0].waiting(), &["protocol version 9"]);
    cluster.create();
    let mut rng = cluster.world.rng();
    for length in 0..2000 {
        let head: Vec<u8> =
            [1, 0].into_iter().chain((0..length % 80).map(|_| rng.u8(..6))).collect();
        cluster.deliver(
            length % 3,
            Input::Message(Message { head: head.into(), batches: Vec::new() }),
        );
    }
    cluster.finish();
    assert_eq!(cluster.counts["elections"], 1);
}

#[test]
fn drain_refuses_when_commits_would_stop() {
    let (mut cluster, [leader, follower, dead]) = loaded(5);
    let misdirected = cluster.request(follower, Request::Drain(id(dead)));
    assert_eq!(misdirected, Err(Refusal::NotLeader(Some(cluster.members()[leader].clone()))));
    assert!(matches!(cluster.request(leader, Request::Drain(9)), Err(Refusal::Invalid(_))));
    cluster.kill(dead);
    for wait in [0, 6000] {
        cluster.run_for(ms(wait));
        for node in [leader, follower] {
            let Err(Refusal::Unsafe(why)) = cluster.request(leader, Request::Drain(id(node)))
            else {
                panic!("node {node} was drained");
            };
            assert_says(why, &[&format!("node {} ({dead}) does not answer", id(dead))]);
        }
        assert_eq!(cluster.request(leader, Request::Drain(id(dead))), Ok(()));
    }
}

#[test]
fn any_member_is_replaced_under_load_and_stays_removed() {
    for (victim, dead) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut cluster, nodes) = loaded(6);
        let old = nodes[victim];
        if dead {
            cluster.kill(old);
            cluster.run_for(ms(1000));
        }
        let start = cluster.world.now();
        let new = replace(&mut cluster, old);
        cluster.wait_for("the swap", |it| {
            it.member_nodes().len() == 3 && it.member_nodes().contains(&new)
        });
        let leader = cluster.await_health();
        assert!(cluster.history.longest_gap(start, cluster.world.now()) < ms(50));

        cluster.start(old);
        cluster.wait_for("the news", |it| it.nodes[old].status().unwrap().role == Role::Removed);
        let back = Request::Replace { old: id(new), new: cluster.nodes[old].config.me.clone() };
        assert_says(cluster.request(leader, back).unwrap_err(), &["has been used"]);
        cluster.finish();
    }
}

#[test]
fn a_replacement_that_never_comes_can_be_replaced() {
    let (mut cluster, [leader, old, _]) = loaded(7);
    let never = cluster.add_node();
    let new: Member = cluster.nodes[never].config.me.clone();
    assert_eq!(cluster.request(leader, Request::Replace { old: id(old), new }), Ok(()));
    cluster.run_for(ms(6000));
    assert_eq!(voters(&cluster), 3, "a live voter stays until its replacement is ready");
    let new = replace(&mut cluster, never);
    cluster.finish();
    assert!(cluster.member_nodes().contains(&new) && !cluster.member_nodes().contains(&old));
}

#[test]
fn with_one_machine_long_dead_the_others_can_restart() {
    let (mut cluster, [leader, follower, dead]) = loaded(8);
    cluster.kill(dead);
    cluster.wait_for("a demotion", |cluster| voters(cluster) == 2);
    cluster.run_for(ms(100));
    for restarted in [vec![follower], vec![leader], vec![leader, follower]] {
        restarted
            .iter()
            .for_each(|&node| cluster.power_loss(node, shardroot_sim::Survival::Random));
        restarted.iter().for_each(|&node| cluster.start(node));
        await_commit(&mut cluster);
    }
    cluster.start(dead);
    cluster.finish();
}

#[test]
fn with_a_needed_voter_gone_it_waits_says_why_and_can_be_forced() {
    let (mut cluster, [leader, follower, gone]) = loaded(9);
    assert_says(cluster.request(follower, crate::FORCE).unwrap_err(), &["nothing to force"]);
    cluster.kill(follower);
    cluster.run_for(ms(200));
    cluster.kill(gone);
    cluster.start(follower);
    assert_stopped(&mut cluster);
    for node in [leader, follower] {
        let missing = format!("waiting for node {}", id(gone));
        assert_says(cluster.nodes[node].waiting(), &[&missing, "force-recover", "may lose"]);
        assert!(cluster.ask(node, Input::Read).is_err());
    }
    let wrong_node = cluster.request(follower, crate::FORCE);
    assert_says(wrong_node.unwrap_err(), &[&format!("node {}", id(leader)), "more of the log"]);
    assert_eq!(cluster.request(leader, crate::FORCE), Ok(()));
    await_commit(&mut cluster);
    replace(&mut cluster, gone);
    cluster.finish();
}

#[test]
fn with_most_disks_empty_it_waits_says_why_and_can_be_forced() {
    let (mut cluster, [leader, second, third]) = loaded(10);
    for node in [second, third] {
        cluster.empty_disk(node);
        cluster.start(node);
    }
    assert_stopped(&mut cluster);
    assert_says(cluster.nodes[leader].waiting(), &["are empty", "force-recover"]);
    assert_says(cluster.request(second, crate::FORCE).unwrap_err(), &["does not hold"]);
    assert_eq!(cluster.request(leader, crate::FORCE), Ok(()));
    cluster.finish();
}

#[test]
fn a_node_with_commits_that_a_forced_recovery_lost_is_not_overwritten() {
    let (mut cluster, [leader, follower, survivor]) = loaded(11);
    cluster.network.isolate(survivor);
    cluster.run_for(ms(300));
    cluster.stop_clients();
    cluster.run_for(ms(300));
    let lost = cluster.nodes[follower].store().unwrap().head();
    [leader, follower].into_iter().for_each(|node| cluster.stop(node));
    cluster.network.heal();
    cluster.run_for(ms(1500));
    assert_eq!(cluster.request(survivor, crate::FORCE), Ok(()));

    cluster.start(follower);
    cluster.run_for(ms(2000));
    assert_says(cluster.nodes[follower].waiting(), &["holds saved commits", "empty its directory"]);
    assert_eq!(cluster.nodes[follower].store().unwrap().head(), lost);
    assert!(cluster.ask(follower, Input::Read).is_err());
    for node in [leader, follower] {
        cluster.empty_disk(node);
        cluster.start(node);
    }
    assert_eq!(cluster.await_health(), survivor);
}

#[test]
fn a_node_that_ran_through_a_forced_recovery_shows_nothing_that_was_lost() {
    let (mut cluster, [leader, follower, survivor]) = loaded(14);
    cluster.network.isolate(survivor);
    cluster.run_for(ms(300));
    cluster.stop_clients();
    cluster.kill(leader);
    cluster.run_for(ms(1500));
    assert_eq!(cluster.request(survivor, crate::FORCE), Ok(()));
    cluster.network.heal();
    cluster.run_for(ms(1000));
    assert!(cluster.nodes[follower].status().unwrap().trusted);
    assert!(cluster.ask(follower, Input::Read).is_err());
}

fn load_then_empty_a_disk(cluster: &mut Cluster) {
    restart_with_an_empty_disk(cluster);
    await_commit(cluster);
}

fn restart_with_an_empty_disk(cluster: &mut Cluster) {
    cluster.create();
    cluster.add_client(ms(4));
    cluster.run_for(ms(2000));
    // The leader keeps recent entries in memory, so only a restarted one needs an image.
    (0..3).for_each(|node| cluster.stop(node));
    cluster.empty_disk(2);
    (0..3).for_each(|node| cluster.start(node));
}

#[test]
fn an_empty_node_is_rebuilt_from_an_image_while_commits_go_on() {
    let mut cluster = Cluster::new(12);
    cluster.options.history = Some(256 << 10);
    load_then_empty_a_disk(&mut cluster);
    let start = cluster.world.now();
    cluster.await_health();
    assert!(cluster.history.longest_gap(start, cluster.world.now()) < ms(25));
    cluster.finish();
    assert_eq!(cluster.counts["images installed"], 1);
}

#[test]
fn a_node_may_fetch_quickly_only_while_commits_are_quick() {
    let mut cluster = Cluster::new(12);
    cluster.options.history = Some(256 << 10);
    restart_with_an_empty_disk(&mut cluster);
    cluster.wait_for("a fetch", |cluster| cluster.nodes[2].store().is_none());
    cluster.pause(2);
    let gear_after = |cluster: &mut Cluster, span| {
        cluster.run_for(ms(span));
        cluster.status().unwrap().gear
    };
    assert_eq!(gear_after(&mut cluster, 2000), TOP_GEAR);
    let quick = std::mem::replace(&mut cluster.network.latency, ms(30));
    // A heartbeat with no batch shifts up, so one instant shows nothing.
    assert!(cluster.run_until(ms(500), |cluster| cluster.status().unwrap().gear == FIRST_GEAR));
    let mut gears: Vec<u32> = (0..100).map(|_| gear_after(&mut cluster, 100)).collect();
    gears.sort_unstable();
    assert!(gears[50] == FIRST_GEAR && gears[99] < 2 * FIRST_GEAR, "{gears:?}");
    cluster.network.latency = quick;
    assert_eq!(gear_after(&mut cluster, 2000), TOP_GEAR);
    cluster.resume(2);
    cluster.finish();
}

#[test]
fn an_empty_node_replays_a_short_log_and_takes_an_image_for_a_long_one() {
    for (replay_rate, images) in [(32 << 20, None), (1 << 10, Some(&1))] {
        let mut cluster = Cluster::new(12);
        (cluster.options.history, cluster.replay_rate) = (Some(1 << 30), replay_rate);
        load_then_empty_a_disk(&mut cluster);
        cluster.await_health();
        cluster.finish();
        assert_eq!(cluster.counts.get("images installed"), images);
    }
}

#[test]
fn damaged_nodes_are_repaired_one_at_a_time() {
    for seed in 0..20 {
        let (mut cluster, nodes) = loaded(seed);
        let start = cluster.world.now();
        for node in nodes {
            assert_eq!(cluster.request(node, Request::Repair(0)), Ok(()));
        }
        cluster.wait_for("three repairs", |it| it.counts.get("images installed") == Some(&3));
        assert!(cluster.history.longest_gap(start, cluster.world.now()) < ms(50), "seed {seed}");
        cluster.finish();
    }
}

#[test]
fn a_damaged_replica_file_costs_no_more_than_an_old_disk() {
    let (mut cluster, [leader, ..]) = loaded(15);
    cluster.stop(leader);
    let disk = cluster.nodes[leader].machine.disk();
    [0, 4096].into_iter().for_each(|slot| disk.flip_bit("replica", slot, 0));
    cluster.start(leader);
    cluster.finish();
}

#[test]
fn a_partition_of_one_leads_itself_after_each_restart() {
    let mut cluster = Cluster::new(16);
    cluster.start(0);
    assert_eq!(cluster.request(0, Request::Create(cluster.members()[..1].to_vec())), Ok(()));
    cluster.add_client(ms(10));
    for _ in 0..3 {
        await_commit(&mut cluster);
        assert_eq!(cluster.ask(0, Input::Read), Ok(()));
        assert_says(cluster.request(0, Request::Drain(1)).unwrap_err(), &["no other copy"]);
        cluster.power_loss(0, shardroot_sim::Survival::Random);
        cluster.start(0);
    }
    cluster.stop_clients();
    cluster.history.check();
}
