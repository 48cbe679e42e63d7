//! Two operators cannot restart one partition's nodes at once.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::{Refusal, Request};
use shardroot_store::Commit;

use crate::flushes::quiet;
use crate::room::decide;
use crate::{id, loaded};

fn reserve(cluster: &mut Cluster, node: usize, token: u64) -> Result<(), Refusal> {
    let leader = cluster.await_health();
    cluster.request(leader, Request::Reserve { node: id(node), token })
}

fn assert_held_by(cluster: &mut Cluster, holder: usize) {
    for node in 0..3 {
        let why = reserve(cluster, node, 99).unwrap_err().to_string();
        assert!(why.contains(&format!("node {} ({holder}) has been drained", id(holder))), "{why}");
    }
}

#[test]
fn a_reservation_outlives_its_leader_and_ends_when_its_node_is_back() {
    let (mut cluster, [leader, other, _]) = loaded(1);
    assert_eq!(reserve(&mut cluster, leader, 1), Ok(()));
    assert_eq!(cluster.request(leader, Request::Drain(id(leader))), Ok(()));
    assert_held_by(&mut cluster, leader);
    assert_eq!(reserve(&mut cluster, leader, 1), Ok(()));
    for node in [other, leader] {
        assert_held_by(&mut cluster, leader);
        cluster.stop(node);
        cluster.start(node);
    }
    assert_eq!(reserve(&mut cluster, other, 2), Ok(()));
    cluster.finish();
}

#[test]
fn a_reservation_can_be_cancelled_and_runs_out() {
    let mut cluster = Cluster::created(2);
    assert_eq!(reserve(&mut cluster, 1, 1), Ok(()));
    let leader = cluster.await_health();
    assert_eq!(cluster.request(leader, Request::CancelReservation(id(2))), Ok(()));
    assert_held_by(&mut cluster, 1);
    assert_eq!(cluster.request(leader, Request::CancelReservation(id(1))), Ok(()));
    assert_eq!(reserve(&mut cluster, 2, 2), Ok(()));
    cluster.run_for(ms(590_000));
    assert_held_by(&mut cluster, 2);
    cluster.run_for(ms(10_000));
    assert_eq!(reserve(&mut cluster, 0, 3), Ok(()));
}

#[test]
fn a_repair_does_not_pass_for_the_restart() {
    let (mut cluster, [_, drained, _]) = loaded(3);
    assert_eq!(reserve(&mut cluster, drained, 1), Ok(()));
    assert_eq!(cluster.request(drained, Request::Repair(0)), Ok(()));
    cluster.wait_for("a repair", |it| it.counts.contains_key("images installed"));
    cluster.run_for(ms(3000));
    assert_held_by(&mut cluster, drained);
}

/// It has had nothing to write, so it looks healthy.
#[test]
fn no_node_is_drained_beside_one_whose_disk_has_hung_while_idle() {
    for seed in 0..4 {
        let (mut cluster, [leader, hung, other]) = crate::loaded(seed);
        cluster.stop_clients();
        cluster.run_for(ms(3000));
        cluster.nodes[hung].process.pause();
        let node = id([leader, other][seed as usize % 2]);
        let refusal = cluster.request(leader, Request::Reserve { node, token: 1 }).unwrap_err();
        assert!(matches!(refusal, Refusal::Unsafe(_)), "seed {seed}: {refusal}");
        // The refusal has left no reservation, and a disk that is only slow gets its time.
        cluster.nodes[hung].process.resume();
        cluster.await_health();
        cluster.network.lags.insert(hung, ms(3000));
        assert_eq!(cluster.request(leader, Request::Reserve { node, token: 2 }), Ok(()));
        assert_eq!(cluster.request(leader, Request::Drain(node)), Ok(()), "seed {seed}");
    }
}

#[test]
fn a_warm_up_ends_once_the_followers_that_stay_have_indexed_their_logs() {
    let (mut cluster, [leader, staying, leaving]) = quiet(1);
    let commit = (0..100).fold(Commit::new(), |it, key| it.put(1, key.to_string(), "v"));
    decide(&mut cluster, &commit).unwrap();
    cluster.run_for(ms(500));
    let memory =
        |it: &Cluster, node: usize| it.nodes[node].store().unwrap().storage_stats().log_memory;
    let cold = memory(&cluster, leaving);
    assert_eq!(memory(&cluster, staying), cold);
    assert_eq!(cluster.request(leader, Request::WarmUp(id(leaving))), Ok(()));
    assert!(memory(&cluster, staying) > cold && memory(&cluster, leaving) == cold);
    cluster.kill(staying);
    assert_eq!(cluster.request(leader, Request::WarmUp(id(leader))), Ok(()));
    assert!(memory(&cluster, leaving) > cold);
}
