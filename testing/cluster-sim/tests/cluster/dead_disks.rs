//! A disk that dies while its partition is quiet neither stops it, nor passes for a sound one.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::{Refusal, Request};
use shardroot_sim::{Fault, Survival};
use shardroot_store::Commit;

use crate::flushes::quiet;
use crate::room::decide;
use crate::{id, votes};

/// Nothing but a write shows this.
fn fail_writes(cluster: &Cluster, node: usize, folder: &'static str) {
    cluster.nodes[node].process.set_hook(move |call| {
        if call.kind.changes_disk() && call.path.starts_with(folder) {
            Fault::Fail
        } else {
            Fault::None
        }
    });
}

fn put(cluster: &mut Cluster, key: &'static str) {
    assert!(cluster.run_until(ms(15_000), |it| it.leader().is_some()), "there is no leader");
    decide(cluster, &Commit::new().put(0, key, "v")).unwrap();
}

/// Gives `leader` a commit that may never be saved.
fn submit(cluster: &mut Cluster, leader: usize) {
    cluster.nodes[leader].store().unwrap().submit(Commit::new().put(0, "k", "v"), drop);
    cluster.run_for(ms(2000));
}

fn goes_on_with(cluster: &mut Cluster, key: &str) {
    put(cluster, "after");
    let store = cluster.nodes[cluster.leader().unwrap()].store().unwrap();
    assert!(store.get(0, key).unwrap().is_some());
}

fn drain(cluster: &mut Cluster, leader: usize, node: usize) -> Result<(), Refusal> {
    cluster.request(leader, Request::Reserve { node: id(node), token: 1 })?;
    cluster.request(leader, Request::CancelReservation(id(node)))
}

#[test]
fn an_idle_node_whose_file_system_has_stopped_loses_its_vote() {
    for seed in 0..4 {
        let (mut cluster, nodes) = quiet(seed);
        let dead = nodes[seed as usize % 2];
        cluster.run_for(ms(5000));
        cluster.nodes[dead].machine.disk().abort();
        cluster.run_for(ms(12_000));
        assert!(!votes(&cluster, dead));
        assert!(cluster.nodes[dead].waiting().contains("its disk takes no writes"));
        cluster.power_loss(dead, Survival::Nothing);
        cluster.start(dead);
        cluster.await_health();
    }
}

#[test]
fn a_restart_heals_even_if_its_election_is_the_first_to_meet_the_dead_disk() {
    for seed in 0..24 {
        let (mut cluster, mut nodes) = quiet(seed);
        nodes.rotate_left(seed as usize % 3);
        let (dead, restarted) = (nodes[0], nodes[1 + seed as usize % 2]);
        put(&mut cluster, "before");
        cluster.run_for(ms(5000));
        fail_writes(&cluster, dead, "");
        if seed < 12 {
            cluster.stop(restarted)
        } else {
            cluster.kill(restarted)
        }
        cluster.run_for(ms(seed / 6 % 2 * 8000));
        cluster.start(restarted);
        cluster.run_for(ms(5000));
        // A leader that has yet to write may be the one.
        if let Some(leader) = cluster.leader() {
            submit(&mut cluster, leader);
        }
        goes_on_with(&mut cluster, "before");
        cluster.nodes[dead].process.clear_hook();
        cluster.await_health();
    }
}

#[test]
fn its_vote_elects_nobody_who_lacks_what_it_saved() {
    let (mut cluster, [emptied, dead, behind]) = quiet(1);
    cluster.kill(behind);
    put(&mut cluster, "saved");
    cluster.nodes[dead].machine.disk().abort();
    cluster.run_for(ms(2000));
    cluster.kill(emptied);
    cluster.empty_disk(emptied);
    [emptied, behind].into_iter().for_each(|node| cluster.start(node));
    assert!(!cluster.run_until(ms(30_000), |it| it.leader().is_some()));
}

#[test]
fn its_vote_makes_no_quorum_with_one_trusted_node() {
    let (mut cluster, [leader, dead, sound]) = quiet(1);
    cluster.nodes[dead].machine.disk().abort();
    cluster.kill(leader);
    let has_won =
        |it: &Cluster| it.leader().is_some() || it.nodes[sound].waiting().contains("been elected");
    assert!(!cluster.run_until(ms(30_000), has_won));
}

#[test]
fn an_entry_that_it_could_not_sync_bars_no_candidate() {
    for seed in 0..4 {
        let (mut cluster, [dead, followers @ ..]) = quiet(seed);
        put(&mut cluster, "before");
        cluster.run_for(ms(5000));
        followers.into_iter().for_each(|node| cluster.kill(node));
        fail_writes(&cluster, dead, "");
        submit(&mut cluster, dead);
        followers.into_iter().for_each(|node| cluster.start(node));
        goes_on_with(&mut cluster, "before");
        cluster.nodes[dead].process.clear_hook();
        cluster.await_health();
    }
}

#[test]
fn an_entry_that_it_synced_counts_though_it_never_heard_that_it_was_saved() {
    let (mut cluster, [dead, followers @ ..]) = quiet(1);
    put(&mut cluster, "before");
    cluster.run_for(ms(5000));
    followers.into_iter().for_each(|node| cluster.kill(node));
    submit(&mut cluster, dead);
    assert!(followers.iter().all(|&node| cluster.durable_end(node) < cluster.durable_end(dead)));
    cluster.nodes[dead].machine.disk().abort();
    cluster.wait_for("its failure", |it| it.nodes[dead].waiting().contains("takes no writes"));
    followers.into_iter().for_each(|node| cluster.start(node));
    assert!(!cluster.run_until(ms(30_000), |it| it.leader().is_some()));
    let why = cluster.request(followers[0], crate::FORCE).unwrap_err().to_string();
    assert!(why.contains("stop that node"), "{why}");
    cluster.power_loss(dead, Survival::Nothing);
    cluster.start(dead);
    cluster.await_health();
    goes_on_with(&mut cluster, "k");
}

#[test]
fn a_forced_recovery_goes_on_without_it() {
    for seed in 0..9 {
        let (mut cluster, mut nodes) = quiet(seed);
        nodes.rotate_left(seed as usize % 3);
        let [survivor, missing, dead] = nodes;
        put(&mut cluster, "before");
        cluster.run_for(ms(5000));
        [missing, survivor].into_iter().for_each(|node| cluster.kill(node));
        match seed / 3 {
            0 => cluster.nodes[dead].machine.disk().abort(),
            // The recovery's own election is the first to meet these failures, or this hang.
            1 => fail_writes(&cluster, dead, ""),
            _ => cluster.nodes[dead].process.pause(),
        }
        cluster.start(survivor);
        cluster.run_for(ms(5000));
        assert_eq!(cluster.request(survivor, crate::FORCE), Ok(()));
        goes_on_with(&mut cluster, "before");
        cluster.start(missing);
        cluster.wait_for("the missing node's vote", |it| votes(it, missing));
        cluster.power_loss(dead, Survival::Nothing);
        cluster.start(dead);
        cluster.await_health();
    }
}

#[test]
fn a_drain_tries_every_folder_of_every_other_voter() {
    for (seed, folder) in (0..).zip(["logs", "tables", "manifests"].repeat(2)) {
        let (mut cluster, [leader, follower, drained]) = quiet(seed);
        let failing = if seed < 3 { follower } else { leader };
        cluster.run_for(ms(5000));
        assert_eq!(drain(&mut cluster, leader, drained), Ok(()));
        cluster.run_for(ms(5000));
        fail_writes(&cluster, failing, folder);
        let why = drain(&mut cluster, leader, drained).unwrap_err().to_string();
        assert!(why.contains(&format!("({failing}) is damaged, or its disk fails")), "{why}");
    }
}

#[test]
fn only_the_node_whose_disk_is_full_can_be_drained() {
    let (mut cluster, [leader, full, other]) = quiet(1);
    // Another program also takes the reserve, and whatever the node then frees.
    for _ in 0..10 {
        cluster.nodes[full].machine.disk().set_free(0);
        cluster.run_for(ms(500));
    }
    let why = drain(&mut cluster, leader, other).unwrap_err().to_string();
    assert!(why.contains(&format!("({full}) has a full disk")), "{why}");
    assert_eq!(drain(&mut cluster, leader, full), Ok(()));
}
