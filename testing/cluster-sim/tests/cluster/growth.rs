//! A lone node grows to three.

use std::time::Duration;

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::{Replica, Request};
use shardroot_sim::{CallKind, Fault, Survival};
use shardroot_store::Commit;

use crate::await_commit;

/// A lone node under load. The other two are not running.
fn alone(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    cluster.create_alone();
    cluster.watch();
    (0..3).for_each(|_| cluster.add_client(ms(10)));
    cluster.run_for(ms(300 + seed * 37 % 100));
    cluster
}

fn voters(cluster: &Cluster) -> usize {
    cluster.status().map_or(0, |it| it.members.iter().filter(|member| member.voter).count())
}

#[test]
fn commits_hardly_pause_and_the_first_node_can_then_be_lost() {
    for seed in 0..10 {
        let mut cluster = alone(seed);
        let start = cluster.world.now();
        (1..3).for_each(|node| cluster.start(node));
        assert!(cluster.enrol());
        cluster.await_health();
        cluster.wait_for("the last step", |it| it.status().is_some_and(|it| !it.changing));
        assert!(cluster.history.longest_gap(start, cluster.world.now()) < ms(150), "seed {seed}");
        assert_eq!(cluster.counts["images installed"], 2);
        cluster.empty_disk(0);
        await_commit(&mut cluster);
        cluster.start(0);
        cluster.finish();
    }
}

#[test]
fn an_idle_store_grows_whether_it_is_empty_or_a_crash_hid_its_last_root() {
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed);
        cluster.create_alone();
        if seed > 0 {
            cluster.add_client(ms(10));
            cluster.run_for(ms(200));
            cluster.stop_clients();
            cluster.power_loss(0, Survival::Random);
        }
        (0..3).for_each(|node| cluster.start(node));
        assert!(cluster.enrol());
        cluster.commit_nothing();
        cluster.finish();
    }
}

/// It has had nothing to write, so it looks caught up.
#[test]
fn a_new_node_whose_disk_has_hung_while_idle_is_not_promoted() {
    for seed in 0..4 {
        let mut cluster = alone(seed);
        let (hung, late) = [(1, 2), (2, 1)][seed as usize % 2];
        cluster.start(hung);
        assert!(cluster.enrol());
        cluster.run_for(ms(3000));
        cluster.stop_clients();
        cluster.run_for(ms(3000));
        cluster.nodes[hung].process.pause();
        cluster.start(late);
        cluster.run_for(ms(20_000));
        cluster.add_client(ms(10));
        await_commit(&mut cluster);
        cluster.nodes[hung].process.resume();
        cluster.finish();
    }
}

#[test]
fn a_quiet_node_grows_however_slow_the_new_ones_are() {
    let mut cluster = alone(0);
    cluster.stop_clients();
    cluster.network.lags.extend([(1, ms(3500)), (2, ms(6000))]);
    (1..3).for_each(|node| cluster.start(node));
    assert!(cluster.enrol());
    cluster.wait_for("three voters", |it| voters(it) == 3);
}

#[test]
fn one_new_node_does_not_vote_without_the_other_and_restarts_need_neither() {
    let mut cluster = alone(1);
    cluster.start(1);
    assert!(cluster.enrol());
    cluster.run_for(ms(8000));
    assert_eq!(cluster.status().unwrap().members[1].healthy, Some(true));
    assert_eq!(voters(&cluster), 1);
    (0..2).for_each(|node| cluster.power_loss(node, Survival::Random));
    cluster.start(0);
    await_commit(&mut cluster);
    (1..3).for_each(|node| cluster.start(node));
    cluster.finish();
}

#[test]
fn a_growth_can_be_given_up_and_begun_again_until_a_second_node_votes() {
    let mut cluster = alone(2);
    cluster.start(1);
    assert!(cluster.enrol());
    cluster.run_for(ms(1000));
    assert_eq!(cluster.request(0, Request::AbandonGrowth), Ok(()));
    assert_eq!(cluster.member_nodes(), [0]);
    await_commit(&mut cluster);

    let used = cluster.request(0, Request::Grow(cluster.members()[1..].into()));
    assert!(used.unwrap_err().to_string().contains("never used"));
    let new = [(); 2].map(|()| cluster.add_node());
    new.into_iter().for_each(|node| cluster.start(node));
    let new = new.map(|node| cluster.nodes[node].config.me.clone());
    assert_eq!(cluster.request(0, Request::Grow(new.into())), Ok(()));
    let leader = cluster.await_health();
    let late = cluster.request(leader, Request::AbandonGrowth);
    assert!(late.unwrap_err().to_string().contains("has voted"));
    cluster.finish();
}

#[test]
fn a_first_node_that_is_filled_again_does_not_lead_from_where_it_voted_alone() {
    let mut cluster = Cluster::new(3);
    cluster.options.history = Some(64 << 20);
    cluster.create_alone();
    assert!(cluster.enrol());
    cluster.wait_for("a leader", |cluster| cluster.leader().is_some());
    // An entry that names one voter, and then more than one message holds.
    assert_eq!(cluster.request(0, Request::Reserve { node: 2, token: 0 }), Ok(()));
    for key in ["a", "b"] {
        cluster.nodes[0].store().unwrap().submit(Commit::new().put(0, key, vec![7; 1 << 20]), drop);
        cluster.run_for(ms(200));
    }
    (1..3).for_each(|node| cluster.start(node));
    cluster.await_health();
    cluster.run_for(ms(500));
    cluster.empty_disk(0);
    cluster.wait_for("another leader", |cluster| cluster.leader().is_some());
    cluster.start(0);
    let is_sole = |cluster: &Cluster| {
        let members = cluster.nodes[0].status().map(|it| it.members).unwrap_or_default();
        members.iter().filter(|member| member.voter).count() == 1
    };
    cluster.wait_for("the start of the log", is_sole);
    cluster.network.isolate(0);
    for _ in 0..2 {
        cluster.run_for(ms(2000));
        assert!(is_sole(&cluster) && cluster.nodes[0].waiting().contains("only the start"));
        cluster.kill(0);
        cluster.start(0);
    }
    cluster.network.rejoin(0);
    cluster.await_health();
}

#[test]
fn a_sole_voter_leads_again_wherever_a_power_cut_strikes_its_election() {
    let mut cluster = alone(4);
    assert!(cluster.enrol());
    for step in 0..100 {
        cluster.wait_for("its bid", |it| it.nodes[0].status().is_some_and(|it| it.trusted));
        cluster.run_for(Duration::from_micros(step * 20));
        cluster.power_loss(0, Survival::Random);
        cluster.start(0);
    }
    await_commit(&mut cluster);
}

#[test]
fn a_store_that_fails_as_it_becomes_a_replica_still_closes() {
    let mut cluster = Cluster::new(0);
    cluster.create_alone();
    let (node, members) = (&cluster.nodes[0], cluster.members());
    let store = node.store().unwrap().clone();
    Replica::enrol(&store, members[0].clone(), &members[1..]).unwrap();
    node.process
        .set_hook(|call| if call.kind == CallKind::Sync { Fault::Fail } else { Fault::None });
    store.commit(Commit::new().put(0, "fails", "")).unwrap_err();
    assert!(store.become_replica(drop).is_err());
    // A store whose failure is behind it queues commits again.
    node.process.clear_hook();
    cluster.run_for(ms(3000));
    let (answer, answered) = std::sync::mpsc::channel();
    store.submit(Commit::new().put(0, "waits", ""), move |it| answer.send(it).unwrap());
    drop(store.close());
    assert!(answered.try_recv().is_ok(), "the queued commit has no answer");
}
