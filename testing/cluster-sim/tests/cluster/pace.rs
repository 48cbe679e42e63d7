//! How soon a partition recovers, and what does not slow it, in simulated time.

use std::time::Duration;

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::{Input, Request, Traffic};
use shardroot_store::Commit;

use crate::{await_commit, id, loaded};

/// The longest pause in commits during the two seconds after `fault`.
fn pause_after(cluster: &mut Cluster, fault: impl FnOnce(&mut Cluster)) -> Duration {
    let start = cluster.world.now();
    fault(cluster);
    cluster.run_for(ms(2000));
    cluster.history.longest_gap(start, cluster.world.now())
}

fn elections(cluster: &Cluster) -> u64 {
    cluster.counts["elections"]
}

#[test]
fn commits_resume_within_a_second_of_losing_the_leader() {
    let faults: [fn(&mut Cluster, usize); 3] =
        [Cluster::kill, Cluster::pause, |cluster, node| cluster.network.isolate(node)];
    for (seed, fault) in (0..18).zip(faults.into_iter().cycle()) {
        let (mut cluster, [leader, ..]) = loaded(seed);
        let pause = pause_after(&mut cluster, |cluster| fault(cluster, leader));
        assert!(pause < ms(1000), "seed {seed}: {pause:?}");
    }
}

#[test]
fn under_load_the_commit_index_travels_only_with_entries() {
    let (mut cluster, _) = loaded(0);
    cluster.run_for(ms(500));
    let before = cluster.network.tape.len();
    cluster.run_for(ms(1000));
    let sent = cluster.network.tape[before..].iter().map(|(_, message)| message);
    let appends = Vec::from_iter(sent.filter(|message| message.traffic() == Traffic::Entries));
    assert!(appends.len() > 100);
    assert!(appends.iter().all(|message| !message.batches.is_empty()));
}

#[test]
fn a_partition_can_lose_any_node_from_the_instant_that_it_says_it_is_whole() {
    for seed in 0..8 {
        let (mut cluster, [leader, follower, returning]) = loaded(seed);
        cluster.kill(returning);
        cluster.run_for(ms(6000));
        cluster.start(returning);
        let all_vote = |it: &Cluster| it.status().unwrap().members.iter().all(|it| it.voter);
        let is_whole = |it: &Cluster| all_vote(it) && !it.status().unwrap().changing;
        // The entry that begins the promotion has left. The one that ends it is lost for a while.
        cluster.wait_for("a promotion", all_vote);
        cluster.network.starved.extend([follower, returning]);
        cluster.run_until(ms(50), is_whole);
        cluster.network.starved.clear();
        cluster.wait_for("three voters", is_whole);
        let lost = [leader, follower][seed as usize % 2];
        let pause = pause_after(&mut cluster, |cluster| cluster.kill(lost));
        assert!(pause < ms(1000), "seed {seed}: {pause:?}");
    }
}

#[test]
fn a_rolling_restart_pauses_for_under_50_ms_and_refuses_nothing() {
    (0..12).for_each(restart_each_node_twice);
}

fn restart_each_node_twice(seed: u64) {
    let (mut cluster, _) = loaded(seed);
    let start = cluster.world.now();
    for node in [0, 1, 2, 0, 1, 2] {
        let leader = cluster.await_health();
        assert_eq!(cluster.request(leader, Request::Drain(id(node))), Ok(()));
        cluster.run_for(ms(50));
        assert_ne!(cluster.leader(), Some(node));
        cluster.stop(node);
        cluster.run_for(ms(200));
        cluster.start(node);
    }
    let pause = cluster.history.longest_gap(start, cluster.world.now());
    assert!(pause < ms(50), "seed {seed}: {pause:?}");
    assert!(!cluster.counts.contains_key("refused"), "seed {seed}");
    cluster.finish();
}

/// A conflict is in no log, so only the leader that judged it can answer it. Commits here take
/// many times as long as usual, but not so long that their clients hang up.
#[test]
fn a_handover_refuses_nothing_when_every_disk_is_slow() {
    for seed in 0..12 {
        let (mut cluster, _) = loaded(seed);
        (0..3).for_each(|node| cluster.slow_down(node, ms(10)));
        for _ in 0..6 {
            cluster.run_for(ms(500));
            let leader = cluster.await_health();
            assert_eq!(cluster.request(leader, Request::HandOver(None)), Ok(()));
        }
        cluster.run_for(ms(500));
        assert_eq!(elections(&cluster), 7, "seed {seed}");
        assert_eq!(cluster.counts.get("refused"), None, "seed {seed}");
        cluster.finish();
    }
}

#[test]
fn one_follower_in_trouble_slows_nothing() {
    let faults: [fn(&mut Cluster, usize); 4] = [
        Cluster::kill,
        Cluster::pause,
        |cluster, node| cluster.slow_down(node, ms(100)),
        |cluster, node| cluster.nodes[node].machine.disk().set_free(0),
    ];
    for (seed, fault) in (0..).zip(faults) {
        let (mut cluster, [_, follower, _]) = loaded(seed);
        let pause = pause_after(&mut cluster, |cluster| fault(cluster, follower));
        assert!(pause < ms(25), "fault {seed}: {pause:?}");
        assert_eq!(elections(&cluster), 1);
    }
}

#[test]
fn nothing_piles_up_for_a_paused_follower() {
    let (mut cluster, [_, follower, _]) = loaded(2);
    cluster.pause(follower);
    cluster.run_for(ms(1000));
    let sent = cluster.network.batch_bytes[&follower];
    cluster.run_for(ms(2000));
    assert_eq!(cluster.network.batch_bytes[&follower], sent);
    cluster.resume(follower);
    cluster.finish();
}

#[test]
fn a_follower_whose_disk_hangs_is_sent_a_bounded_number_of_bytes() {
    const MIB: u64 = 1 << 20;
    let mut cluster = Cluster::new(9);
    cluster.options.memory = 256 * MIB;
    cluster.create();
    let leader = cluster.await_health();
    let slow = (leader + 1) % 3;
    let head = |it: &Cluster, node: usize| it.nodes[node].store().unwrap().head();
    // Its jobs stop, and it goes on taking messages.
    cluster.nodes[slow].process.pause();
    for seq in 1..=14 {
        let commit = Commit::new().put(0, "key", vec![seq as u8; MIB as usize]);
        cluster.nodes[leader].store().unwrap().submit(commit, drop);
        cluster.wait_for("a commit", |it| head(it, leader).seq == seq);
    }
    cluster.run_for(ms(1000));
    assert_eq!(cluster.network.batch_bytes[&slow] / MIB, 8);
    cluster.nodes[slow].process.resume();
    cluster.wait_for("the rest", |it| head(it, slow) == head(it, leader));
}

#[test]
fn an_idle_leader_replays_history_at_its_rate() {
    let mut cluster = Cluster::new(9);
    (cluster.options.history, cluster.replay_rate) = (Some(1 << 30), 4 << 20);
    cluster.create();
    let leader = cluster.await_health();
    let behind = (leader + 1) % 3;
    cluster.stop(behind);
    for count in 1..=32 {
        let commit = Commit::new().put(0, "key", vec![0; 256 << 10]);
        cluster.nodes[leader].store().unwrap().submit(commit, drop);
        cluster.wait_for("a commit", |it| it.nodes[leader].store().unwrap().head().seq == count);
    }
    // A leader keeps recent entries in memory.
    (0..3).for_each(|node| cluster.stop(node));
    (0..3).for_each(|node| cluster.start(node));
    let has_all = |it: &Cluster| it.nodes[behind].status().unwrap().last_index > 32;
    let took = cluster.wait_for("the replay", has_all);
    assert!((ms(1500)..ms(4000)).contains(&took), "{took:?}");
}

#[test]
fn a_full_follower_does_not_spin_and_returns_by_itself() {
    let (mut cluster, [_, follower, _]) = loaded(3);
    let disk = cluster.nodes[follower].machine.disk();
    disk.remove("reserve");
    // Its own removals may free some space before it writes again.
    cluster.wait_for("a restart", |it| {
        disk.set_free(0);
        it.counts.contains_key("restarts after a disk error")
    });
    cluster.run_for(ms(5000));
    assert!((1..=5).contains(&cluster.counts["restarts after a disk error"]));
    disk.set_free(1 << 30);
    cluster.finish();
}

#[test]
fn a_leader_with_a_slow_full_or_failing_disk_gives_way() {
    let faults: [fn(&mut Cluster, usize); 3] = [
        |cluster, node| cluster.slow_down(node, ms(30)),
        // It stays under the floor of 1.1 MiB once its history, of half a MiB, has given way.
        |cluster, node| cluster.nodes[node].machine.disk().set_free(400 << 10),
        |cluster, node| {
            cluster.nodes[node].process.set_hook(|call| match call.kind.changes_disk() {
                true => shardroot_sim::Fault::Fail,
                false => shardroot_sim::Fault::None,
            });
        },
    ];
    for (seed, fault) in (0..).zip(faults) {
        let (mut cluster, [leader, ..]) = loaded(seed);
        fault(&mut cluster, leader);
        let took =
            cluster.wait_for("another leader", |it| it.leader().is_some_and(|it| it != leader));
        assert!(took < ms(if seed == 0 { 3000 } else { 100 }), "fault {seed}: {took:?}");
        await_commit(&mut cluster);
    }
}

/// Its delays are random, so a sync is quick now and then.
#[test]
fn a_leader_whose_disk_is_unevenly_slow_gives_way_as_soon() {
    for seed in 0..40 {
        let (mut cluster, [leader, ..]) = loaded(seed);
        cluster.slow_down(leader, ms(30));
        let has_heir = |it: &Cluster| it.leader().is_some_and(|it| it != leader);
        assert!(cluster.run_until(ms(3000), has_heir), "seed {seed}");
    }
}

/// Another program takes whatever the leader frees, so only a handover helps.
#[test]
fn a_leader_whose_disk_stays_under_its_floor_gives_way_within_100_ms() {
    for seed in 0..40 {
        let (mut cluster, [leader, ..]) = loaded(seed);
        let disk = cluster.nodes[leader].machine.disk();
        let took = cluster.wait_for("another leader", |it| {
            disk.set_free(800 << 10);
            it.leader().is_some_and(|it| it != leader)
        });
        assert!(took < ms(100), "seed {seed}: {took:?}");
        await_commit(&mut cluster);
    }
}

/// Its history may give way first, and lift it over the floor. It then need not hand over yet.
#[test]
fn a_leader_whose_disk_is_all_but_full_refuses_nothing_and_pauses_for_under_100_ms() {
    for seed in 0..4 {
        let (mut cluster, [leader, ..]) = loaded(seed);
        let start = cluster.world.now();
        let disk = cluster.nodes[leader].machine.disk();
        disk.set_free(800 << 10);
        let at_the_floor = disk.used() - (330 << 10);
        let has_given_way = |it: &Cluster| it.leader().is_some_and(|it| it != leader);
        let is_relieved = |it: &Cluster| has_given_way(it) || disk.used() < at_the_floor;
        let took = cluster.wait_for("room, or another leader", is_relieved);
        assert!(took < ms(100), "seed {seed}: {took:?}");
        cluster.wait_for("another leader", has_given_way);
        await_commit(&mut cluster);
        let pause = cluster.history.longest_gap(start, cluster.world.now());
        assert!(pause < ms(100), "seed {seed}: {pause:?}");
        assert_eq!(cluster.counts.get("refused"), None, "seed {seed}");
    }
}

#[test]
fn a_failing_leader_that_names_the_wrong_heir_costs_no_timeout() {
    let (mut cluster, [leader, heir, other]) = loaded(2);
    // The leader comes to think that `heir` holds more, and then only `other` gets its entries.
    cluster.network.cuts.insert((other, leader));
    cluster.run_for(ms(30));
    cluster.network.starved.insert(heir);
    cluster.nodes[leader].process.set_hook(|call| match call.kind.changes_disk() {
        true => shardroot_sim::Fault::Fail,
        false => shardroot_sim::Fault::None,
    });
    let last_index = |it: &Cluster, node: usize| it.nodes[node].status().unwrap().last_index;
    cluster.wait_for("a longer log", |it| last_index(it, other) > last_index(it, heir));
    cluster.wait_for("the heir's bid", |it| it.leader().is_none());
    cluster.network.starved.clear();
    let took = cluster.wait_for("the other to lead", |it| it.leader() == Some(other));
    assert!(took < ms(100), "{took:?}");
}

#[test]
fn a_leader_whose_store_hangs_gives_way() {
    let (mut cluster, [leader, ..]) = loaded(3);
    cluster.stop_clients();
    cluster.run_for(ms(100));
    // Its jobs stop, and its heartbeats go on.
    cluster.nodes[leader].process.pause();
    (0..6).for_each(|_| cluster.add_client(ms(10)));
    let took = cluster.wait_for("another leader", |it| it.leader().is_some_and(|it| it != leader));
    assert!(took < ms(3500), "{took:?}");
    await_commit(&mut cluster);
    cluster.nodes[leader].process.resume();
    cluster.finish();
}

#[test]
fn a_handover_that_fails_ends_in_a_new_term() {
    let (mut cluster, [leader, heir, _]) = loaded(8);
    let term = cluster.status().unwrap().term;
    cluster.pause(heir);
    let request = Input::Request(Request::HandOver(Some(id(heir))), Box::new(drop));
    let pause = pause_after(&mut cluster, |cluster| cluster.deliver(leader, request));
    assert!(pause < ms(1000), "{pause:?}");
    assert!(cluster.status().unwrap().term > term);
    cluster.resume(heir);
    cluster.finish();
}

#[test]
fn stalls_of_the_whole_machine_cause_no_election() {
    let (mut cluster, _) = loaded(4);
    for stall in [150, 300, 350, 400, 450, 500, 550, 700, 1500, 3000] {
        (0..3).for_each(|node| cluster.pause(node));
        cluster.run_for(ms(stall));
        for node in [1, 2, 0] {
            cluster.resume(node);
            cluster.run_for(ms(40));
        }
        cluster.run_for(ms(300));
    }
    assert_eq!(elections(&cluster), 1);
    cluster.finish();
}

#[test]
fn a_node_that_was_cut_off_does_not_depose_the_leader() {
    let (mut cluster, [_, follower, _]) = loaded(5);
    cluster.network.isolate(follower);
    cluster.run_for(ms(3000));
    cluster.network.heal();
    cluster.finish();
    assert_eq!(elections(&cluster), 1);
}

#[test]
fn observers_are_fresh_on_healthy_replicas_and_stale_on_others() {
    let (mut cluster, [leader, follower, other]) = loaded(6);
    let all_fresh = |cluster: &mut Cluster| {
        for _ in 0..100 {
            cluster.run_for(ms(13));
            assert!((0..3).all(|node| cluster.observe(node)));
        }
    };
    all_fresh(&mut cluster);
    assert_eq!(cluster.request(leader, Request::HandOver(Some(id(other)))), Ok(()));
    all_fresh(&mut cluster);
    cluster.stop_clients();
    assert_eq!(cluster.request(other, Request::HandOver(Some(id(leader)))), Ok(()));
    all_fresh(&mut cluster);

    cluster.network.isolate(leader);
    cluster.run_for(ms(1000));
    assert_eq!([leader, follower].map(|node| cluster.observe(node)), [false, true]);
    cluster.pause(follower);
    cluster.run_for(ms(1000));
    assert!(!cluster.observe(follower));
}

#[test]
fn an_idle_partition_writes_nothing() {
    let (mut cluster, _) = loaded(7);
    cluster.finish();
    cluster.check_rest();
    for node in 0..3 {
        let process = cluster.nodes[node].process.clone();
        let ((), calls) = process.trace(|| {
            cluster.commit_nothing();
            cluster.run_for(ms(30_000));
        });
        assert_eq!(calls.iter().find(|call| call.kind.changes_disk()), None);
    }
}
