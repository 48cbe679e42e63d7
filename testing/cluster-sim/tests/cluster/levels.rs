//! The floor and the level, in a partition whose nodes are upgraded one at a time.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::{Request, Role};
use shardroot_store::{Level, Levels};

use crate::{FORCE, await_commit, id};

/// A busy partition of the last release, in which all but one follower have been upgraded. Gives the
/// leader, the other follower, and that one.
fn all_but_one(seed: u64) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::new(seed);
    cluster.begin_on_last_release();
    cluster.create();
    cluster.add_client(ms(10));
    for node in 0..2 {
        cluster.upgrade(node);
        cluster.await_health();
    }
    let leader = cluster.await_health();
    assert_eq!(cluster.request(leader, Request::HandOver(Some(id(0)))), Ok(()));
    assert_eq!(cluster.await_health(), 0);
    (cluster, [0, 1, 2])
}

fn saved(cluster: &Cluster, node: usize) -> Option<Levels> {
    cluster.nodes[node].store().map(|store| store.levels())
}

fn await_rise(cluster: &mut Cluster) {
    cluster.wait_for("the rise", |it| (0..3).all(|node| saved(it, node) == Some(Levels::HIGHEST)));
}

#[test]
fn a_new_partition_starts_at_the_highest_levels() {
    let cluster = Cluster::created(0);
    assert!((0..3).all(|node| saved(&cluster, node) == Some(Levels::HIGHEST)));
}

#[test]
fn the_floor_waits_for_an_old_member_even_once_that_is_a_learner() {
    let (mut cluster, [leader, other, old]) = all_but_one(0);
    cluster.run_for(ms(3000));
    cluster.kill(old);
    cluster.wait_for("its demotion", |it| !crate::votes(it, old));
    cluster.run_for(ms(1000));
    // Both start again, so whichever leads has never met it.
    for node in [leader, other] {
        cluster.upgrade(node);
        await_commit(&mut cluster);
    }
    cluster.run_for(ms(20_000));
    await_commit(&mut cluster);
    assert_eq!(cluster.upgrade.saved, Levels::LOWEST);
    cluster.upgrade(old);
    await_rise(&mut cluster);
    cluster.finish();
}

#[test]
fn a_node_that_goes_back_as_the_floor_rises_is_refused_by_name() {
    for seed in 0..10 {
        let (mut cluster, [leader, other, old]) = all_but_one(seed);
        cluster.upgrade(old);
        cluster.wait_for("the proposal", |it| {
            it.nodes[leader].status().is_some_and(|it| it.levels.floor == Level::HIGHEST)
        });
        assert_eq!(cluster.upgrade.saved, Levels::LOWEST);
        cluster.upgrade.has_strayed = true;
        cluster.take_back(other);
        cluster.start(other);
        cluster.run_for(ms(8000));
        await_commit(&mut cluster);
        assert_eq!(cluster.nodes[other].status().map(|it| it.last_index), Some(0));
        cluster.kill(old);
        cluster.wait_for("its name", |it| it.nodes[leader].waiting().contains("earlier release"));
        cluster.start(old);
        cluster.upgrade(other);
        await_rise(&mut cluster);
        cluster.finish();
    }
}

#[test]
fn a_later_leader_sends_nothing_to_an_old_start_that_it_met_below_the_floor() {
    let (mut cluster, [leader, other, heir]) = all_but_one(0);
    assert_eq!(cluster.request(leader, Request::Reserve { node: id(other), token: 1 }), Ok(()));
    cluster.upgrade(heir);
    cluster.await_health();
    cluster.run_for(ms(3000));
    assert_eq!(cluster.upgrade.saved, Levels::LOWEST, "a drain holds the floor down");

    // Only the heir hears that it has started again, on the last release.
    cluster.network.cuts.extend([(leader, other), (other, leader)]);
    cluster.upgrade.has_strayed = true;
    let disk = cluster.nodes[other].machine.disk().copy();
    cluster.take_back(other);
    cluster.swap_disk(other, disk);
    cluster.start(other);
    cluster.run_for(ms(100));
    assert_eq!(cluster.request(leader, Request::CancelReservation(id(other))), Ok(()));
    cluster.wait_for("the floor", |it| !it.upgrade.saved.may_have_old_peers());
    assert_eq!(cluster.request(leader, Request::HandOver(Some(id(heir)))), Ok(()));
    cluster.network.heal();
    cluster.run_for(ms(3000));
    await_commit(&mut cluster);
    assert_eq!(saved(&cluster, other), Some(Levels::LOWEST));
    cluster.upgrade(other);
    await_rise(&mut cluster);
    cluster.finish();
}

#[test]
fn a_forced_recovery_keeps_the_levels_of_its_log() {
    let (mut cluster, [_, _, old]) = all_but_one(0);
    cluster.upgrade(old);
    await_rise(&mut cluster);
    cluster.stop_clients();
    cluster.run_for(ms(1000));
    (0..3).for_each(|node| cluster.kill(node));
    cluster.start(old);
    assert_eq!(saved(&cluster, old), Some(Levels::HIGHEST));
    cluster.run_for(ms(1000));
    assert_eq!(cluster.request(old, FORCE), Ok(()));
    assert_eq!(
        cluster.status().map(|it| (it.role, it.levels)),
        Some((Role::Leader, Levels::HIGHEST))
    );
}
