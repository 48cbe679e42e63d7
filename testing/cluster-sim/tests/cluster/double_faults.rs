//! Two faults that leave a voter which has not restarted, or two disks that an operator answers for.

use shardroot_cluster_sim::{Arbiter, Catalogue, Cluster, ms};
use shardroot_replication::{Input, Request};
use shardroot_sim::Survival;
use shardroot_store::env::Pool;

use crate::{assert_stopped, await_commit, loaded, votes};

type Fault = fn(&mut Cluster, usize);

/// One follower has been away for long enough to lose its vote. Gives the leader, the other voter and that one.
fn with_two_voters(seed: u64, fault: Fault) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::created(seed);
    cluster.add_client(ms(100));
    let leader = cluster.await_health();
    let nodes = [0, 1, 2].map(|step| (leader + step) % 3);
    fault(&mut cluster, nodes[2]);
    cluster.run_for(ms(8000));
    assert!(!votes(&cluster, nodes[2]));
    (cluster, nodes)
}

fn bring_back(cluster: &mut Cluster, node: usize) {
    cluster.resume(node);
    cluster.start(node);
}

fn set_catalogue_down(cluster: &mut Cluster, is_down: bool) {
    cluster.catalogue.as_mut().unwrap().is_down = is_down;
}

#[test]
fn a_learner_takes_the_place_of_either_voter_within_3_s_and_in_the_same_epoch() {
    let faults: [Fault; 3] = [Cluster::pause, Cluster::kill, Cluster::empty_disk];
    for (seed, fault) in (0..6).zip(faults.into_iter().cycle()) {
        let (mut cluster, nodes @ [.., learner]) = with_two_voters(seed, fault);
        let (lost, survivor) = (nodes[seed as usize % 2], nodes[1 - seed as usize % 2]);
        let info = cluster.nodes[survivor].store().unwrap().info();
        cluster.kill(lost);
        bring_back(&mut cluster, learner);
        let took = cluster.wait_for("a relief", |it| votes(it, learner));
        assert!(took < ms(3000), "seed {seed}: {took:?}");
        await_commit(&mut cluster);
        assert_eq!(cluster.nodes[survivor].store().unwrap().info(), info);
        cluster.start(lost);
        cluster.finish();
    }
}

#[test]
fn and_that_of_one_whose_disk_hangs() {
    let (mut cluster, [_, hung, learner]) = with_two_voters(0, Cluster::kill);
    cluster.nodes[hung].process.pause();
    cluster.start(learner);
    cluster.run_for(ms(1000));
    await_commit(&mut cluster);
    assert!(!votes(&cluster, hung));
    cluster.nodes[hung].process.resume();
    cluster.finish();
}

#[test]
fn but_not_for_a_voter_that_has_restarted() {
    let (mut cluster, [leader, other, learner]) = with_two_voters(0, Cluster::pause);
    [leader, other].into_iter().for_each(|node| cluster.kill(node));
    [leader, learner].into_iter().for_each(|node| bring_back(&mut cluster, node));
    assert_stopped(&mut cluster);
    cluster.start(other);
    cluster.finish();
}

#[test]
fn nor_while_the_catalogue_is_down() {
    let (mut cluster, [_, other, learner]) = with_two_voters(0, Cluster::pause);
    set_catalogue_down(&mut cluster, true);
    cluster.kill(other);
    cluster.resume(learner);
    assert_stopped(&mut cluster);
    set_catalogue_down(&mut cluster, false);
    await_commit(&mut cluster);
}

/// The relieved node has only been paused, and may still lead. Nothing but the catalogue tells it.
#[test]
fn a_disk_that_goes_back_to_before_a_relief_does_not_go_on_with_the_relieved() {
    for seed in 0..4 {
        let (mut cluster, nodes @ [.., learner]) = with_two_voters(seed, Cluster::kill);
        let (relieved, survivor) = (nodes[seed as usize % 2], nodes[1 - seed as usize % 2]);
        cluster.pause(relieved);
        cluster.network.isolate(relieved);
        cluster.run_for(ms(50));
        let old = cluster.nodes[survivor].machine.disk().copy();
        cluster.start(learner);
        await_commit(&mut cluster);
        cluster.kill(learner);
        cluster.swap_disk(survivor, old);
        cluster.start(survivor);
        cluster.network.rejoin(relieved);
        cluster.resume(relieved);
        if seed >= 2 {
            cluster.network.cuts.extend([relieved, survivor].map(|it| (it, Catalogue::PLACE)));
        }
        assert_stopped(&mut cluster);
        assert!([relieved, survivor].iter().all(|&it| cluster.ask(it, Input::Read).is_err()));
        cluster.network.heal();
        cluster.start(learner);
        cluster.finish();
    }
}

#[test]
fn two_voters_that_are_cut_off_from_each_other_do_not_both_take_the_learner() {
    for seed in 0..4 {
        let (mut cluster, [leader, other, learner]) = with_two_voters(seed, Cluster::pause);
        cluster.network.cuts.extend([(leader, other), (other, leader)]);
        cluster.run_for(ms(3000));
        cluster.resume(learner);
        await_commit(&mut cluster);
        cluster.network.heal();
        cluster.finish();
    }
}

#[test]
fn a_voter_that_returns_is_taken_back_while_the_learner_catches_up() {
    let (mut cluster, [leader, other, learner]) = with_two_voters(0, Cluster::pause);
    cluster.kill(other);
    cluster.network.starved.insert(learner);
    cluster.resume(learner);
    cluster.wait_for("a relief", |it| it.nodes[leader].waiting().contains("to catch up"));
    cluster.start(other);
    await_commit(&mut cluster);
    cluster.network.heal();
    cluster.finish();
}

/// Each takes the other for a learner, and has heard of its term long before a vote is written.
#[test]
fn the_relieved_voter_does_not_end_each_bid_of_one_that_has_restarted() {
    let (mut cluster, [leader, relieved, learner]) = with_two_voters(0, Cluster::kill);
    cluster.pause(relieved);
    cluster.network.isolate(relieved);
    cluster.start(learner);
    cluster.wait_for("a relief", |it| votes(it, learner));
    cluster.kill(leader);
    cluster.network.heal();
    cluster.network.distance = ms(100);
    cluster.nodes[learner].process.set_job_delay(Pool::Wait, ms(1000));
    cluster.start(leader);
    cluster.resume(relieved);
    assert!(cluster.run_until(ms(15_000), |it| it.leader().is_some_and(|it| it != relieved)));
}

#[test]
fn either_voter_can_restart_beside_the_catalogue_or_once_that_is_seen_to_be_down() {
    for (seed, is_down) in (0..4).zip([false, false, true, true]) {
        let (mut cluster, nodes @ [.., learner]) = with_two_voters(seed, Cluster::kill);
        set_catalogue_down(&mut cluster, is_down);
        cluster.run_for(ms(if is_down { 13_000 } else { 0 }));
        cluster.kill(nodes[seed as usize % 2]);
        cluster.start(nodes[seed as usize % 2]);
        let floor = cluster.history.floor();
        assert!(cluster.run_until(ms(1500), |it| it.history.floor() > floor + 1), "seed {seed}");
        set_catalogue_down(&mut cluster, false);
        cluster.start(learner);
        cluster.finish();
    }
}

#[test]
fn a_member_that_was_away_while_the_catalogue_was_down_votes_again_without_it() {
    let (mut cluster, [leader, follower, _]) = loaded(0);
    set_catalogue_down(&mut cluster, true);
    cluster.kill(follower);
    cluster.wait_for("its demotion", |it| !votes(it, follower));
    cluster.run_for(ms(3000));
    cluster.start(follower);
    cluster.await_health();
    cluster.run_for(ms(100));
    cluster.kill(leader);
    await_commit(&mut cluster);
}

/// All lose power, and only two boot.
fn with_two_booted(seed: u64, arbiter: Arbiter) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::with(seed, arbiter);
    cluster.create();
    cluster.add_client(ms(20));
    await_commit(&mut cluster);
    let nodes = [0, 1, 2].map(|step| (seed as usize + step) % 3);
    nodes.into_iter().for_each(|node| cluster.power_loss(node, Survival::Random));
    nodes[..2].iter().for_each(|&node| cluster.start(node));
    cluster.run_for(ms(1000));
    (cluster, nodes)
}

fn confirm_disks(cluster: &mut Cluster, nodes: &[usize]) {
    for &node in nodes {
        cluster.deliver(node, Input::Request(Request::ConfirmDisks, Box::new(drop)));
    }
}

#[test]
fn two_that_have_restarted_go_on_with_no_loss_once_an_operator_answers_for_their_disks() {
    for (seed, arbiter) in (0..6).zip(Arbiter::BOTH.into_iter().cycle()) {
        let (mut cluster, [one, other, missing]) = with_two_booted(seed, arbiter);
        assert_stopped(&mut cluster);
        assert!(cluster.nodes[one].waiting().contains("`cluster confirm --all"));
        assert!(cluster.request(one, Request::Confirm).is_err());
        let info = cluster.nodes[one].store().unwrap().info();
        confirm_disks(&mut cluster, &[one, other]);
        await_commit(&mut cluster);
        assert_eq!(cluster.nodes[one].store().unwrap().info(), info);
        cluster.start(missing);
        cluster.finish();
    }
}

#[test]
fn that_word_covers_neither_an_empty_disk_nor_a_later_start() {
    let (mut cluster, [one, other, _]) = with_two_booted(0, Arbiter::Catalogue);
    cluster.pause(other);
    confirm_disks(&mut cluster, &[one]);
    cluster.run_for(ms(10));
    cluster.kill(other);
    cluster.start(other);
    assert_stopped(&mut cluster);
    cluster.empty_disk(other);
    cluster.start(other);
    cluster.run_for(ms(1000));
    assert!(cluster.request(one, Request::ConfirmDisks).is_err());
}
