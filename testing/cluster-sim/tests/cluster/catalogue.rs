//! What waits for the catalogue and what does not, and what an operator does where there is none.

use shardroot_cluster_sim::{Arbiter, Catalogue, Cluster, ms};
use shardroot_replication::Request;
use shardroot_sim::Survival;

use crate::{assert_stopped, await_commit, id, loaded, votes};

fn catalogue(cluster: &mut Cluster) -> &mut Catalogue {
    cluster.catalogue.as_mut().unwrap()
}

fn is_listed(cluster: &Cluster, node: usize) -> bool {
    cluster.catalogue.iter().flat_map(|it| &it.list).any(|list| list.names(id(node)))
}

fn without_catalogue(seed: u64) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::with(seed, Arbiter::Operator);
    cluster.create();
    cluster.add_client(ms(10));
    await_commit(&mut cluster);
    let leader = cluster.await_health();
    (cluster, [0, 1, 2].map(|step| (leader + step) % 3))
}

fn lose_power(cluster: &mut Cluster, lost_disk: Option<usize>) {
    (0..3).for_each(|node| cluster.power_loss(node, Survival::Random));
    lost_disk.into_iter().for_each(|node| cluster.empty_disk(node));
    (0..3).for_each(|node| cluster.start(node));
}

/// Requires that `node` waits for `why`, and then confirms it, which must start no epoch.
fn confirm(cluster: &mut Cluster, node: usize, why: &str) {
    assert_stopped(cluster);
    let waiting = cluster.nodes[node].waiting();
    assert!(waiting.contains(why) && waiting.contains("cluster confirm"), "{waiting}");
    let info = cluster.nodes[node].store().unwrap().info();
    assert_eq!(cluster.request(node, Request::Confirm), Ok(()));
    await_commit(cluster);
    assert_eq!(cluster.nodes[node].store().unwrap().info(), info);
}

#[test]
fn commits_elections_and_demotions_go_on_without_it_and_promotions_wait() {
    let (mut cluster, [leader, ..]) = loaded(1);
    catalogue(&mut cluster).is_down = true;
    lose_power(&mut cluster, None);
    await_commit(&mut cluster);
    cluster.await_health();
    cluster.empty_disk(leader);
    cluster.run_for(ms(8000));
    cluster.start(leader);
    cluster.run_for(ms(10_000));
    await_commit(&mut cluster);
    assert!(!votes(&cluster, leader) && cluster.nodes[leader].status().unwrap().trusted);
    assert!(cluster.status().unwrap().unlisted.unwrap().contains("does not answer"));
    catalogue(&mut cluster).is_down = false;
    cluster.finish();
}

#[test]
fn a_blank_vote_waits_until_it_is_back() {
    let (mut cluster, [leader, other, _]) = loaded(2);
    catalogue(&mut cluster).is_down = true;
    lose_power(&mut cluster, Some(leader));
    assert_stopped(&mut cluster);
    assert!(cluster.nodes[other].waiting().contains("the catalogue does not answer"));
    (catalogue(&mut cluster).is_down, catalogue(&mut cluster).latency) = (false, ms(1500));
    cluster.finish();
}

#[test]
fn a_new_partition_is_listed_before_it_serves_and_needs_no_operator_until_then() {
    let mut cluster = Cluster::new(10);
    catalogue(&mut cluster).is_down = true;
    (0..3).for_each(|node| cluster.start(node));
    let refusal = cluster.request(0, Request::Create(cluster.members())).unwrap_err();
    assert!(refusal.to_string().contains("the catalogue does not answer"), "{refusal}");
    lose_power(&mut cluster, Some(0));
    catalogue(&mut cluster).is_down = false;
    cluster.finish();
}

#[test]
fn with_none_a_blank_vote_waits_to_be_confirmed_each_time() {
    let (mut cluster, _) = without_catalogue(3);
    lose_power(&mut cluster, None);
    for lost in 0..3 {
        cluster.await_health();
        lose_power(&mut cluster, Some(lost));
        cluster.run_for(ms(1000));
        let end = |&node: &usize| cluster.nodes[node].status().unwrap().last_index;
        let best = (0..3).max_by_key(end).unwrap();
        confirm(&mut cluster, best, "no catalogue");
    }
    cluster.finish();
}

#[test]
fn with_none_a_sole_voter_waits_to_be_confirmed_at_each_start() {
    let mut cluster = Cluster::with(4, Arbiter::Operator);
    cluster.create_alone();
    cluster.add_client(ms(10));
    assert!(cluster.enrol());
    await_commit(&mut cluster);
    for _ in 0..2 {
        cluster.power_loss(0, Survival::Random);
        cluster.start(0);
        confirm(&mut cluster, 0, "the only voter");
    }
    (1..3).for_each(|node| cluster.start(node));
    cluster.finish();
}

#[test]
fn one_of_two_voters_that_has_not_restarted_needs_nobody_s_word() {
    let (mut cluster, [_, second, dead]) = without_catalogue(5);
    cluster.kill(dead);
    cluster.run_for(ms(7000));
    cluster.empty_disk(second);
    cluster.run_for(ms(3000));
    cluster.start(second);
    await_commit(&mut cluster);
    cluster.start(dead);
    cluster.finish();
}

/// Its disk has all that the list vouches for, so only the listed nodes can tell that it is old.
#[test]
fn a_sole_voter_hears_from_every_node_that_it_had_listed() {
    let mut cluster = Cluster::new(6);
    catalogue(&mut cluster).latency = ms(900);
    cluster.create_alone();
    (1..3).for_each(|node| cluster.start(node));
    assert!(cluster.enrol());
    cluster.wait_for("a longer list", |it| is_listed(it, 1));
    let old = cluster.nodes[0].machine.disk().copy();
    cluster.await_health();
    cluster.add_client(ms(10));
    await_commit(&mut cluster);
    (1..3).for_each(|node| cluster.kill(node));
    cluster.swap_disk(0, old);
    cluster.start(0);
    assert_stopped(&mut cluster);
    assert!(cluster.nodes[0].waiting().contains("the catalogue lists node 2"));
    (1..3).for_each(|node| cluster.start(node));
    cluster.finish();
}

#[test]
fn a_sole_voter_goes_on_if_those_never_came_to_vote() {
    let mut cluster = Cluster::new(7);
    cluster.create_alone();
    cluster.add_client(ms(2));
    (1..3).for_each(|node| cluster.start(node));
    assert!(cluster.enrol());
    cluster.wait_for("a longer list", |it| is_listed(it, 1));
    lose_power(&mut cluster, None);
    cluster.finish();
}

#[test]
fn a_leader_that_has_not_heard_of_a_new_catalogue_still_keeps_its_list_true() {
    let (mut cluster, [leader, ..]) = without_catalogue(8);
    cluster.add_catalogue(&[leader]);
    cluster.wait_for("a list", |it| is_listed(it, leader));
    cluster.kill(leader);
    let new = cluster.replace(leader);
    assert!(is_listed(&cluster, new) && !is_listed(&cluster, leader));
}

#[test]
fn a_catalogue_that_has_lost_its_list_clears_nobody_until_a_leader_repeats_it() {
    let (mut cluster, _) = loaded(9);
    catalogue(&mut cluster).list = None;
    cluster.wait_for("a list", |it| is_listed(it, 0));
    catalogue(&mut cluster).list = None;
    lose_power(&mut cluster, Some(2));
    assert_stopped(&mut cluster);
    assert!(cluster.nodes[0].waiting().contains("no current list"));
    cluster.call_operator();
    cluster.finish();
    assert!(is_listed(&cluster, 0));
}

#[test]
fn a_recovery_outranks_a_listed_one_that_its_survivor_never_heard_of() {
    for seed in 0..6 {
        let mut cluster = Cluster::created(seed);
        for survivor in [0, 1] {
            (0..3).for_each(|node| cluster.kill(node));
            cluster.start(survivor);
            assert_eq!(cluster.request(survivor, crate::FORCE), Ok(()));
            cluster.wait_for("its list", |it| is_listed(it, survivor) && !is_listed(it, 2));
        }
        cluster.empty_disk(0);
        (0..3).for_each(|node| cluster.start(node));
        cluster.await_health();
    }
}

/// A node that holds the end of its own demotion has more of the log, and yet cannot be elected.
#[test]
fn the_voter_that_can_win_asks_to_be_confirmed_though_a_demoted_one_has_more() {
    let (mut cluster, [leader, voter, demoted]) = without_catalogue(7);
    let members_at = |it: &Cluster, node: usize| Some(it.nodes[node].status()?.membership_index);
    cluster.kill(demoted);
    cluster.wait_for("a demotion", |it| {
        !votes(it, demoted) && members_at(it, voter) == members_at(it, leader)
    });
    cluster.network.starved.insert(voter);
    cluster.start(demoted);
    cluster.run_for(ms(1500));
    assert!(Some(cluster.durable_end(demoted)) >= members_at(&cluster, leader));
    assert!(members_at(&cluster, demoted) > members_at(&cluster, voter));
    lose_power(&mut cluster, Some(leader));
    cluster.network.heal();
    confirm(&mut cluster, voter, "is empty or damaged");
    cluster.finish();
}

#[test]
fn a_leader_lists_its_voters_as_soon_as_it_hears_that_the_catalogue_was_recovered() {
    let (mut cluster, [leader, ..]) = loaded(12);
    // The next regular offer is then ten seconds away.
    for _ in 0..2 {
        cluster.wait_for("a list", |it| is_listed(it, leader));
        catalogue(&mut cluster).list = None;
    }
    cluster.nodes[leader].config.process.note_catalogue(0, 7);
    assert!(cluster.run_until(ms(500), |it| is_listed(it, leader)));
}
