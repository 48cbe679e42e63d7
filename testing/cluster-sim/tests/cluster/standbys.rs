//! Standbys follow from afar, hold nothing up, and take their turn in a switch.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::{Request, Role};
use shardroot_store::Commit;

use crate::{FORCE, assert_stopped, await_commit, id, loaded, votes};

/// As [`loaded`], and its standbys.
fn in_two_regions(seed: u64) -> (Cluster, [usize; 3], [usize; 3]) {
    let (mut cluster, home) = loaded(seed);
    let west = cluster.add_standbys();
    (cluster, home, west)
}

fn last_index(cluster: &Cluster, node: usize) -> u64 {
    cluster.nodes[node].status().unwrap().last_index
}

fn epoch(cluster: &Cluster, node: usize) -> u64 {
    cluster.nodes[node].store().unwrap().info().epoch
}

#[test]
fn a_standby_is_sent_no_entry_that_is_not_saved() {
    let (mut cluster, [leader, one, other], west) = in_two_regions(1);
    cluster.network.starved.extend([one, other]);
    cluster.run_for(ms(400));
    let status = cluster.nodes[leader].status().unwrap();
    assert!(status.last_index > status.saved_index, "the leader has no such entry");
    assert_eq!(west.map(|node| last_index(&cluster, node)), [status.saved_index; 3]);
    cluster.network.starved.clear();
    cluster.finish();
}

#[test]
fn no_commit_waits_for_standbys_that_are_gone_full_or_slow() {
    let (mut cluster, [leader, follower, _], [gone, full, slow]) = in_two_regions(2);
    cluster.kill(gone);
    cluster.nodes[full].machine.disk().set_free(0);
    cluster.network.late.insert(slow);
    // Then the only other voter is all that a commit can wait for.
    cluster.kill(follower);
    for round in 0..20 {
        cluster.run_for(ms(1000));
        let (store, began) = (cluster.nodes[leader].store().unwrap().clone(), cluster.world.now());
        let (done, saved) = std::sync::mpsc::channel();
        store.submit(Commit::new().put(0, "own", "x"), move |it| done.send(it.is_ok()).unwrap());
        cluster.wait_for("the commit", |_| saved.try_recv() == Ok(true));
        assert!(cluster.world.now() - began < ms(40), "it crossed the link in round {round}");
    }
    assert!([gone, full, slow].iter().all(|&node| !votes(&cluster, node)));
}

#[test]
fn a_standby_takes_no_lost_voter_s_place() {
    let (mut cluster, [_, one, other], west) = in_two_regions(3);
    cluster.kill(one);
    cluster.wait_for("its demotion", |it| !votes(it, one));
    cluster.run_for(ms(15_000));
    cluster.kill(other);
    assert_stopped(&mut cluster);
    assert!(west.iter().all(|&node| cluster.nodes[node].status().unwrap().stands_by));
    [one, other].into_iter().for_each(|node| cluster.start(node));
    cluster.finish();
}

#[test]
fn a_restart_of_all_voters_needs_no_standby() {
    let (mut cluster, _, west) = in_two_regions(4);
    cluster.switch();
    cluster.await_health();
    (0..3).for_each(|node| cluster.kill(node));
    cluster.run_for(ms(3000));
    // An empty disk makes the election a doubtful one, which hears all whom the catalogue lists.
    cluster.empty_disk(west[0]);
    west.into_iter().for_each(|node| cluster.kill(node));
    west.into_iter().for_each(|node| cluster.start(node));
    await_commit(&mut cluster);
}

#[test]
fn a_switch_and_the_way_back_move_leadership_once_each_and_keep_the_epoch() {
    let (mut cluster, [leader, ..], west) = in_two_regions(5);
    let (first, term) = (epoch(&cluster, leader), cluster.status().unwrap().term);
    cluster.switch();
    assert!(west.contains(&cluster.await_health()));
    cluster.switch();
    let leader = cluster.await_health();
    assert!(!west.contains(&leader));
    assert_eq!((epoch(&cluster, leader), cluster.status().unwrap().term), (first, term + 2));
    cluster.finish();
}

#[test]
fn a_switch_waits_for_two_standbys_and_then_needs_no_third() {
    let (mut cluster, [_, follower, _], [one, other, _]) = in_two_regions(6);
    [one, other].into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(ms(1000));
    cluster.switch();
    cluster.kill(follower);
    cluster.wait_for("its demotion", |it| !votes(it, follower));
    cluster.start(follower);
    cluster.wait_for("its promotion", |it| votes(it, follower));
    cluster.start(one);
    cluster.wait_for("a leader there", |it| it.leader().is_some_and(|it| it >= 3));
    cluster.start(other);
    cluster.finish();
}

#[test]
fn a_leader_that_has_missed_an_order_does_not_undo_it() {
    let (mut cluster, _, west) = in_two_regions(7);
    let serial = u64::MAX / 2;
    let (active, standby) = ("west".into(), Some("home".into()));
    let order = shardroot_replication::Regions { serial, active, standby };
    cluster.nodes[..3].iter().for_each(|it| it.config.process.note_regions(order.clone()));
    cluster.wait_for("the switch", |it| west.iter().all(|&node| votes(it, node)));
    cluster.run_for(ms(10_000));
    assert!(west.iter().all(|&node| votes(&cluster, node)));
}

#[test]
fn a_standby_s_replacement_stands_by_and_a_dead_standby_holds_up_no_voter_s() {
    let (mut cluster, [_, follower, _], [old, dead, _]) = in_two_regions(8);
    let new = cluster.replace(old);
    assert!(cluster.nodes[new].status().unwrap().stands_by && !votes(&cluster, new));
    cluster.kill(dead);
    cluster.run_for(ms(6000));
    let new = crate::replacements::begin_to_replace(&mut cluster, follower);
    cluster.start(new);
    cluster.wait_for("the swap", |it| votes(it, new) && !it.member_nodes().contains(&follower));
    cluster.start(dead);
    cluster.finish();
}

#[test]
fn a_drain_needs_only_the_other_two_of_its_own_region() {
    let (mut cluster, [leader, follower, _], [dead, standby, _]) = in_two_regions(9);
    cluster.kill(dead);
    cluster.run_for(ms(1000));
    assert_eq!(cluster.request(leader, Request::Drain(id(follower))), Ok(()));
    let refusal = cluster.request(leader, Request::Drain(id(standby))).unwrap_err();
    assert!(refusal.to_string().contains("too few standbys"), "{refusal}");
    cluster.start(dead);
    cluster.await_health();
    cluster.kill(follower);
    cluster.wait_for("its demotion", |it| !votes(it, follower));
    assert_eq!(cluster.request(leader, Request::Drain(id(standby))), Ok(()));
}

#[test]
fn a_standby_that_survives_a_forced_recovery_votes_until_it_can_be_swapped_out() {
    let (mut cluster, [survivor, one, other], west) = in_two_regions(10);
    cluster.stop_clients();
    cluster.run_for(ms(1000));
    [one, other].into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(ms(3000));
    assert_eq!(cluster.request(survivor, FORCE), Ok(()));
    assert_eq!(west.iter().filter(|&&node| votes(&cluster, node)).count(), 2);
    for node in [one, other] {
        cluster.make_spare(node);
        cluster.start(node);
    }
    assert!(!west.contains(&cluster.await_health()));
}

#[test]
fn standbys_that_are_dropped_learn_of_it_and_need_not_answer() {
    let (mut cluster, _, [dead, one, _]) = in_two_regions(11);
    cluster.kill(dead);
    cluster.order(false, false);
    cluster.await_health();
    cluster.wait_for("the news", |it| it.nodes[one].status().unwrap().role == Role::Removed);
    assert_eq!(cluster.status().unwrap().region, None);
    cluster.finish();
}

#[test]
fn a_standby_stays_until_its_successor_keeps_pace_or_two_others_outlive_it() {
    let mut cluster = Cluster::created(12);
    let [old, dying, _] = cluster.add_standbys();
    let new = [old, dying].map(|it| crate::replacements::begin_to_replace(&mut cluster, it));
    cluster.network.west.extend(new);
    cluster.run_for(ms(10_000));
    [old, dying].into_iter().for_each(|node| cluster.network.isolate(node));
    cluster.run_for(ms(8000));
    cluster.network.heal();
    cluster.wait_for("a leader", |it| it.leader().is_some());
    assert!([old, dying].iter().all(|node| cluster.member_nodes().contains(node)));
    cluster.kill(dying);
    cluster.start(new[1]);
    cluster.wait_for("the dead one's removal", |it| {
        it.leader().is_some() && !it.member_nodes().contains(&dying)
    });
    cluster.start(new[0]);
    cluster.wait_for("the other's", |it| !it.member_nodes().contains(&old));
    cluster.finish();
}
