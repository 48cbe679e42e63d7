//! A copy that cannot flush its logs keeps to its memory, and holds the partition up no more than it must.

use shardroot_cluster_sim::{Cluster, SHARDS, ms};
use shardroot_replication::{Input, Request};
use shardroot_sim::{CallKind, Fault};
use shardroot_store::DiskHealth::{FailsCheckpoints, FailsFlushes, Sound};
use shardroot_store::format::Name;
use shardroot_store::{Cause, Commit, CommitError, Outcome, ShardId};

use crate::room::decide;
use crate::{await_commit, id, loaded, votes};

fn fail_flushes(cluster: &Cluster, node: usize) {
    cluster.nodes[node].process.set_hook(|call| match call.kind {
        CallKind::Write if call.path.starts_with("tables") => Fault::Fail,
        _ => Fault::None,
    });
}

fn put(cluster: &mut Cluster, shard: ShardId, number: u32) -> Outcome {
    cluster.run_for(ms(5));
    decide(cluster, &Commit::new().put(shard, number.to_string(), vec![7; 1000]))
}

fn assert_within_budget(cluster: &Cluster, node: usize) {
    let logs = cluster.nodes[node].store().unwrap().storage_stats().log_memory;
    assert!(logs < cluster.options.memory, "{logs} bytes of log");
}

/// A healthy partition with no load, with its leader first.
pub fn quiet(seed: u64) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::created(seed);
    let leader = cluster.await_health();
    (cluster, [leader, (leader + 1) % 3, (leader + 2) % 3])
}

#[test]
fn a_leader_whose_flushes_fail_gives_way_before_it_refuses_anything() {
    for seed in 0..4 {
        let (mut cluster, [failing, ..]) = quiet(seed);
        fail_flushes(&cluster, failing);
        (0..1000).for_each(|number| _ = put(&mut cluster, number % SHARDS, number).unwrap());
        assert_ne!(cluster.leader(), Some(failing));
    }
}

#[test]
fn a_follower_whose_flushes_fail_falls_behind_and_catches_up_once_they_work() {
    let (mut cluster, [_, failing, _]) = loaded(1);
    fail_flushes(&cluster, failing);
    cluster.run_for(ms(20_000));
    assert_within_budget(&cluster, failing);
    assert_eq!(cluster.status().unwrap().members[failing].healthy, Some(false));
    await_commit(&mut cluster);
    cluster.nodes[failing].process.clear_hook();
    cluster.finish();
}

#[test]
fn beside_a_dead_node_it_stops_commits_and_no_reads_until_that_is_back() {
    for seed in 0..4 {
        let (mut cluster, [sound, failing, down]) = loaded(seed);
        cluster.kill(down);
        fail_flushes(&cluster, failing);
        cluster.run_for(ms(20_000));
        for _ in 0..20 {
            cluster.run_for(ms(1000));
            assert!([sound, failing].iter().any(|&it| cluster.ask(it, Input::Read).is_ok()));
        }
        assert_within_budget(&cluster, failing);
        cluster.start(down);
        await_commit(&mut cluster);
        cluster.nodes[failing].process.clear_hook();
        cluster.finish();
    }
}

#[test]
fn only_the_node_whose_flushes_or_checkpoints_fail_can_be_drained() {
    for (seed, work) in (0..4).zip([FailsFlushes, FailsCheckpoints].repeat(2)) {
        let (mut cluster, [leader, follower, other]) = quiet(seed);
        let failing = if seed < 2 { follower } else { leader };
        cluster.nodes[failing].process.set_hook(move |call| {
            let dir = if work == FailsFlushes { "tables" } else { "manifests" };
            let fails = call.kind == CallKind::Write && call.path.starts_with(dir);
            if fails { Fault::Fail } else { Fault::None }
        });
        let health = |it: &Cluster| it.nodes[failing].store().unwrap().disk_health();
        // Far less than would fill its logs.
        (0..40).for_each(|number| _ = put(&mut cluster, 1, number).unwrap());
        cluster.run_for(ms(2000));
        assert_eq!(health(&cluster), work);
        let reserve = |it: &mut Cluster, node| {
            let leader = it.await_health();
            it.request(leader, Request::Reserve { node: id(node), token: 1 })?;
            it.request(leader, Request::CancelReservation(id(node)))
        };
        let why = reserve(&mut cluster, other).unwrap_err().to_string();
        assert!(why.contains(&format!("({failing}) is damaged, or its disk fails")), "{why}");
        assert_eq!(reserve(&mut cluster, failing), Ok(()));
        cluster.nodes[failing].process.clear_hook();
        cluster.wait_for("the next try", |it| health(it) == Sound);
        assert_eq!(reserve(&mut cluster, other), Ok(()));
    }
}

#[test]
fn no_other_node_is_drained_beside_one_that_has_yet_to_try_a_flush() {
    let (mut cluster, [leader, failing, other]) = quiet(1);
    fail_flushes(&cluster, failing);
    let drain = cluster.request(leader, Request::Reserve { node: id(other), token: 1 });
    assert!(drain.is_err(), "the drain has passed");
}

#[test]
fn it_keeps_its_vote_so_the_later_loss_of_another_node_lasts_only_until_either_is_mended() {
    for seed in 0..4 {
        let (mut cluster, [leader, failing, other]) = loaded(seed);
        fail_flushes(&cluster, failing);
        cluster.run_for(ms(20_000));
        assert!(votes(&cluster, failing));
        let down = [other, leader][seed as usize % 2];
        cluster.kill(down);
        cluster.run_for(ms(10_000));
        // A new leader's first entry takes those before it into the logs, up to a whole window.
        if down == other {
            assert!(cluster.ask(leader, Input::Read).is_ok(), "seed {seed}");
            assert_within_budget(&cluster, failing);
        }
        match seed / 2 {
            0 => cluster.start(down),
            _ => cluster.nodes[failing].process.clear_hook(),
        }
        await_commit(&mut cluster);
    }
}

#[test]
fn but_it_gives_that_up_so_that_another_node_can_be_replaced() {
    let (mut cluster, [leader, failing, old]) = loaded(2);
    fail_flushes(&cluster, failing);
    cluster.run_for(ms(20_000));
    let new = cluster.add_node();
    let request = Request::Replace { old: id(old), new: cluster.nodes[new].config.me.clone() };
    assert_eq!(cluster.request(leader, request), Ok(()));
    cluster.start(new);
    cluster.wait_for("the swap", |it| votes(it, new) && !it.member_nodes().contains(&old));
}

#[test]
fn once_it_has_lost_its_vote_it_says_why_it_cannot_stand_in_for_another() {
    let (mut cluster, [leader, failing, _]) = loaded(1);
    fail_flushes(&cluster, failing);
    cluster.run_for(ms(20_000));
    cluster.network.isolate(failing);
    cluster.wait_for("a demotion", |it| !votes(it, failing));
    cluster.network.heal();
    cluster.run_for(ms(2000));
    cluster.kill(leader);
    cluster.run_for(ms(10_000));
    let why = cluster.nodes[failing].waiting();
    assert!(why.contains("its disk fails its flushes"), "{why}");
    cluster.start(leader);
    await_commit(&mut cluster);
}

#[test]
fn a_shard_is_refused_before_its_damaged_log_outgrows_a_follower_that_cannot_be_spared() {
    let (mut cluster, [_, damaged, down]) = quiet(1);
    put(&mut cluster, 1, 0).unwrap();
    cluster.run_for(ms(2000));
    cluster.stop(damaged);
    let disk = cluster.nodes[damaged].machine.disk();
    let log = disk.names().into_iter().find(|it| matches!(it, Name::Log { shard: 1, .. }));
    disk.flip_bit(log.unwrap().path(), 500, 0);
    cluster.expect_damage(damaged, 1);
    cluster.start(damaged);
    cluster.await_health();
    cluster.kill(down);
    cluster.run_for(ms(7000));

    let refusal = (1..1000).find_map(|number| put(&mut cluster, 1, number).err());
    let refusal = refusal.expect("a megabyte is four times the budget");
    assert!(matches!(refusal, CommitError::Refused(Cause::Damaged, _)), "{refusal}");
    assert_within_budget(&cluster, damaged);
    (0..1000).for_each(|number| _ = put(&mut cluster, 2, number).unwrap());

    cluster.start(down);
    cluster.wait_for("a repair", |it| it.counts.contains_key("images installed"));
    cluster.await_health();
    put(&mut cluster, 1, 0).unwrap();
}
