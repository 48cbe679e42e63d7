//! An operator confirms an old disk by mistake, so it leads. The true members must still lose nothing.

use shardroot_cluster_sim::{Arbiter, Cluster, ms};
use shardroot_replication::{Request, Role};
use shardroot_store::Head;

use super::{DEAD, MEMBERS, Past, SPARE, VETERAN, assert_none_leads, grown, succeeded_with};

fn confirm(cluster: &mut Cluster, node: usize) {
    let is_taken = (0..100).any(|_| {
        cluster.run_for(ms(100));
        cluster.request(node, Request::Confirm).is_ok()
    });
    assert!(is_taken, "it does not ask to be confirmed: {}", cluster.nodes[node].waiting());
}

fn assert_members_keep(cluster: &mut Cluster, head: Head) {
    cluster.run_for(ms(10_000));
    assert!((1..3).all(|node| cluster.nodes[node].store().unwrap().head() == head));
}

/// Until then the three cannot be told from a partition that has lost its power and one disk.
#[test]
fn an_old_disk_among_former_members_stops_when_a_member_calls() {
    let (mut cluster, Past { disks: [_, old], .. }) = succeeded_with(7, Arbiter::Operator);
    cluster.stop_clients();
    for _ in 0..3 {
        let leader = cluster.await_health();
        assert_eq!(cluster.request(leader, Request::HandOver(None)), Ok(()));
    }
    MEMBERS.into_iter().for_each(|node| cluster.network.isolate(node));
    cluster.swap_disk(VETERAN, old);
    (0..3).for_each(|node| cluster.start(node));
    // Its term may be one that the real partition has had.
    cluster.history = Default::default();
    confirm(&mut cluster, VETERAN);
    cluster.wait_for("the old disk to lead", |it| {
        it.nodes[VETERAN].status().is_some_and(|it| it.role == Role::Leader)
    });
    // No member calls the other two, so together they could go on.
    cluster.kill(DEAD);
    cluster.network.heal();
    cluster.run_for(ms(300));
    assert_none_leads(&mut cluster, &[VETERAN, SPARE], 10_000);
}

/// Its one entry has a higher term than any of theirs, and they need its vote.
#[test]
fn one_that_has_led_overwrites_no_member_that_starts_after_it() {
    for seed in 0..12 {
        let (mut cluster, old) = grown(seed, Arbiter::Operator);
        cluster.stop_clients();
        cluster.run_for(ms(1000));
        let head = cluster.nodes[1].store().unwrap().head();
        (1..3).for_each(|node| cluster.kill(node));
        cluster.swap_disk(0, old);
        cluster.start(0);
        confirm(&mut cluster, 0);
        cluster.wait_for("it to lead", |it| it.leader() == Some(0));
        if seed < 8 {
            cluster.run_for(ms(1000));
        } else {
            // Nothing on its disk says yet that its entry was saved.
            cluster.kill(0);
        }
        if seed % 2 == 0 {
            cluster.stop(0);
        }
        (0..3).for_each(|node| cluster.start(node));
        assert_members_keep(&mut cluster, head);
    }
}

/// Their calls arrive while its first entry is on its way to the disk.
#[test]
fn one_that_has_only_just_won_overwrites_no_member() {
    for seed in 0..4 {
        let (mut cluster, old) = grown(seed, Arbiter::Operator);
        cluster.stop_clients();
        cluster.run_for(ms(1000));
        let head = cluster.nodes[1].store().unwrap().head();
        (1..3).for_each(|node| cluster.kill(node));
        cluster.network.isolate(0);
        cluster.swap_disk(0, old);
        (0..3).for_each(|node| cluster.start(node));
        confirm(&mut cluster, 0);
        cluster.wait_for("it to win", |it| it.nodes[0].status().is_some_and(|it| it.trusted));
        cluster.nodes[0].process.pause();
        cluster.network.heal();
        cluster.run_for(ms(500));
        cluster.nodes[0].process.resume();
        assert_members_keep(&mut cluster, head);
    }
}
