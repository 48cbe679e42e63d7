//! A node that answers and does no work is passed over, and one that is only slow is not.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::Request;
use shardroot_sim::{CallKind, Fault};
use shardroot_store::Commit;

use crate::{await_commit, id, loaded, votes};

fn stall(cluster: &Cluster, node: usize) -> String {
    cluster.nodes[node].status().and_then(|it| it.stall).unwrap_or_default()
}

#[test]
fn a_leader_whose_entries_reach_nobody_says_so_and_gives_way() {
    for seed in 0..6 {
        let (mut cluster, [leader, ..]) = loaded(seed);
        cluster.network.starved.extend((0..3).filter(|&node| node != leader));
        cluster.wait_for("a stall", |it| stall(it, leader).contains("take no entries"));
        cluster.wait_for("it to give way", |it| it.leader() != Some(leader));
        cluster.network.starved.clear();
        cluster.network.choked.insert(leader);
        await_commit(&mut cluster);
        let elections = cluster.counts["elections"];
        cluster.run_for(ms(15_000));
        assert_eq!(cluster.counts["elections"], elections, "seed {seed}");
        assert_eq!(cluster.counts["redials"], 2, "seed {seed}");
        cluster.finish();
    }
}

#[test]
fn a_follower_that_restarts_is_dialled_again_if_no_entry_reaches_it() {
    for seed in 0..4 {
        let (mut cluster, [_, follower, _]) = loaded(seed);
        cluster.kill(follower);
        cluster.network.starved.insert(follower);
        cluster.start(follower);
        assert!(cluster.run_until(ms(4000), |it| it.counts.contains_key("redials")), "seed {seed}");
        cluster.network.heal();
        cluster.finish();
    }
}

#[test]
fn probes_that_pass_do_not_hide_that_entries_do_not() {
    let (mut cluster, [leader, ..]) = loaded(6);
    cluster.network.choked.insert(leader);
    cluster.run_for(ms(100));
    await_commit(&mut cluster);
    assert_ne!(cluster.leader(), Some(leader));
}

#[test]
fn if_no_node_can_send_entries_elections_grow_rare() {
    let (mut cluster, _) = loaded(7);
    cluster.network.choked.extend(0..3);
    cluster.run_for(ms(120_000));
    assert!(cluster.counts["elections"] < 14, "{:?}", cluster.counts);
    cluster.network.heal();
    cluster.finish();
}

#[test]
fn a_slow_link_keeps_its_leader_and_carries_a_lost_entry_once_more() {
    let mut cluster = Cluster::created(8);
    let leader = cluster.await_health();
    let store = cluster.nodes[leader].store().unwrap().clone();
    // The entry takes 20 s, and its first copy is lost.
    cluster.network.rate = Some(50 << 10);
    cluster.network.choked.insert(leader);
    store.submit(Commit::new().put(0, "k", vec![7; 1 << 20]), drop);
    cluster.run_until(ms(100), |it| it.network.batch_bytes.values().any(|&it| it > 1 << 20));
    cluster.network.choked.clear();
    cluster.network.batch_bytes.clear();
    cluster.wait_for("the commit", |it| {
        assert_eq!(stall(it, leader), "");
        store.head().seq == 1
    });
    assert!(cluster.network.batch_bytes.values().all(|&bytes| bytes < 2 << 20));
    assert_eq!((cluster.counts["elections"], cluster.counts.get("redials")), (1, None));
    assert!((0..3).all(|node| votes(&cluster, node)));
}

#[test]
fn a_follower_whose_disk_hangs_says_so_and_is_demoted() {
    let (mut cluster, [leader, hung, _]) = loaded(9);
    // This stops the jobs of its store, and not its replica.
    cluster.nodes[hung].process.pause();
    cluster.wait_for("a stall", |it| stall(it, hung).contains("reads fail"));
    cluster.wait_for("a demotion", |it| !votes(it, hung));
    cluster.run_for(ms(5000));
    cluster.kill(leader);
    cluster.start(leader);
    await_commit(&mut cluster);
    cluster.nodes[hung].process.resume();
    cluster.finish();
}

#[test]
fn a_learner_that_keeps_pace_a_second_behind_votes_again() {
    let mut cluster = Cluster::created(10);
    cluster.add_client(ms(60));
    let leader = cluster.await_health();
    let slow = (leader + 1) % 3;
    cluster.network.isolate(slow);
    cluster.wait_for("a demotion", |it| !votes(it, slow));
    cluster.network.heal();
    cluster.network.late.insert(slow);
    cluster.wait_for("a promotion", |it| votes(it, slow));
    assert_eq!(cluster.status().unwrap().members[slow].healthy, Some(false));
    cluster.run_for(ms(5000));
    cluster.kill(leader);
    await_commit(&mut cluster);
}

#[test]
fn a_live_node_is_replaced_while_another_is_dead() {
    let (mut cluster, [_, old, dead]) = loaded(11);
    cluster.kill(dead);
    cluster.wait_for("a demotion", |it| !votes(it, dead));
    let new = cluster.add_node();
    let member = cluster.nodes[new].config.me.clone();
    let request = Request::Replace { old: id(old), new: member };
    assert_eq!(cluster.request(cluster.leader().unwrap(), request), Ok(()));
    cluster.run_for(ms(8000));
    assert!(votes(&cluster, old));
    cluster.start(new);
    cluster.wait_for("the swap", |it| votes(it, new) && !it.member_nodes().contains(&old));
}

/// It must write before it closes its store, so it goes on answering as a trusted node.
#[test]
fn a_follower_whose_disk_hangs_is_demoted_though_it_was_sent_for_a_repair() {
    let (mut cluster, [_, hung, _]) = loaded(12);
    cluster.nodes[hung].process.pause();
    assert_eq!(cluster.request(hung, Request::Repair(0)), Ok(()));
    cluster.wait_for("a repair", |it| it.nodes[hung].waiting().contains("fetching an image"));
    cluster.wait_for("a demotion", |it| !votes(it, hung));
    cluster.nodes[hung].process.resume();
    cluster.finish();
}

/// Nothing is written, so nobody can tell, and the others then need its vote.
#[test]
fn a_restart_is_survived_beside_a_follower_whose_disk_has_hung_while_idle() {
    for seed in 0..12 {
        let (mut cluster, [leader, hung, other]) = loaded(seed);
        cluster.stop_clients();
        cluster.run_for(ms(3000));
        cluster.nodes[hung].process.pause();
        cluster.run_for(ms(20_000));
        assert!(votes(&cluster, hung));
        let restarted = [leader, other][seed as usize % 2];
        cluster.kill(restarted);
        cluster.run_for(ms(2000));
        cluster.start(restarted);
        cluster.add_client(ms(10));
        await_commit(&mut cluster);
        cluster.wait_for("a demotion", |it| it.leader().is_some() && !votes(it, hung));
        if seed % 3 == 0 {
            // It forgets the term that it has voted in.
            cluster.kill(hung);
            cluster.start(hung);
        }
        cluster.nodes[hung].process.resume();
        cluster.finish();
    }
}

/// Two voters stop when either does, and one that has had nothing to write may not be able to.
#[test]
fn no_voter_is_demoted_beside_one_whose_disk_has_hung() {
    for seed in 0..4 {
        let (mut cluster, [_, hung, away]) = loaded(seed);
        if seed % 2 == 0 {
            cluster.stop_clients();
            cluster.run_for(ms(3000));
        }
        cluster.nodes[hung].process.pause();
        cluster.kill(away);
        cluster.run_for(ms(7000 + seed / 2 * 20_000));
        cluster.start(away);
        cluster.add_client(ms(10));
        await_commit(&mut cluster);
        cluster.wait_for("a demotion", |it| it.leader().is_some() && !votes(it, hung));
        cluster.nodes[hung].process.resume();
        cluster.finish();
    }
}

/// The follower has the entry, and the leader's store can propose more before it has written that.
#[test]
fn nor_beside_a_leader_that_has_yet_to_write_an_entry() {
    for seed in 0..16 {
        let (mut cluster, [leader, _, away]) = loaded(seed);
        cluster.stop_clients();
        cluster.run_for(ms(3000));
        cluster.kill(away);
        cluster.run_for(ms(4000));
        let before = cluster.durable_end(leader);
        cluster.slow_down(leader, ms(800));
        cluster.nodes[leader].store().unwrap().submit(Commit::new().put(0, "k", "v"), drop);
        cluster.wait_for("a demotion", |it| it.leader().is_some() && !votes(it, away));
        assert!(cluster.durable_end(leader) > before, "seed {seed}");
    }
}

#[test]
fn nor_is_one_that_is_being_replaced() {
    for (seed, is_away) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut cluster, [leader, hung, old]) = loaded(seed);
        cluster.stop_clients();
        let new = cluster.add_node();
        let request = Request::Replace { old: id(old), new: cluster.nodes[new].config.me.clone() };
        assert_eq!(cluster.request(leader, request), Ok(()));
        cluster.run_for(ms(3000));
        cluster.nodes[hung].process.pause();
        cluster.start(new);
        if is_away {
            // The disk passes one trial while the new node is away, and then hangs for good.
            cluster
                .wait_for("the new node", |it| it.nodes[new].status().is_some_and(|it| it.trusted));
            cluster.run_for(ms(200));
            cluster.kill(new);
            cluster.run_for(ms(600));
            cluster.nodes[hung].process.resume();
            cluster.run_for(ms(2000));
            cluster.nodes[hung].process.pause();
            cluster.start(new);
        }
        cluster.wait_for("a promotion", |it| votes(it, new));
        cluster.add_client(ms(10));
        await_commit(&mut cluster);
        cluster.nodes[hung].process.resume();
        cluster.finish();
    }
}

#[test]
fn a_repair_goes_ahead_beside_a_voter_that_keeps_pace_a_second_behind() {
    let (mut cluster, [_, slow, damaged]) = loaded(13);
    cluster.network.late.insert(slow);
    cluster.run_for(ms(2000));
    assert_eq!(cluster.status().unwrap().members[slow].healthy, Some(false));
    assert_eq!(cluster.request(damaged, Request::Repair(0)), Ok(()));
    cluster.wait_for("a repair", |it| it.counts.contains_key("images installed"));
    cluster.network.late.clear();
    cluster.finish();
}

/// Asks for the leader or the sound follower to be replaced. Gives the slow node, the old and the new.
fn replace_beside_a_slow_voter(seed: u64) -> (Cluster, [usize; 3]) {
    let (mut cluster, [leader, slow, follower]) = loaded(seed);
    let old = [follower, leader][seed as usize % 2];
    cluster.network.late.insert(slow);
    cluster.run_for(ms(2000));
    let new = cluster.add_node();
    let request = Request::Replace { old: id(old), new: cluster.nodes[new].config.me.clone() };
    assert_eq!(cluster.request(leader, request), Ok(()));
    cluster.start(new);
    (cluster, [slow, old, new])
}

#[test]
fn a_live_node_is_replaced_beside_a_voter_that_keeps_pace_a_second_behind() {
    let (mut cluster, [_, old, new]) = replace_beside_a_slow_voter(14);
    cluster.wait_for("the swap", |it| votes(it, new) && !it.member_nodes().contains(&old));
    cluster.network.late.clear();
    cluster.finish();
}

#[test]
fn it_is_once_the_load_pauses() {
    for seed in 0..2 {
        let (mut cluster, [_, old, new]) = replace_beside_a_slow_voter(seed);
        cluster.run_for(ms(2000));
        cluster.stop_clients();
        cluster.run_for(ms(2000));
        cluster.wait_for("the swap", |it| votes(it, new) && !it.member_nodes().contains(&old));
    }
}

#[test]
fn and_on_a_quiet_partition_however_slow_that_voter_is() {
    for seed in 0..4 {
        let (mut cluster, [leader, slow, old]) = loaded(seed);
        cluster.stop_clients();
        cluster.run_for(ms(4000));
        let new = cluster.add_node();
        cluster.start(new);
        cluster.nodes[slow].process.pause();
        let request = Request::Replace { old: id(old), new: cluster.nodes[new].config.me.clone() };
        assert_eq!(cluster.request(leader, request), Ok(()));
        // Each of its writes takes 4 s.
        let is_swapped = (0..20).any(|_| {
            cluster.run_for(ms(4000));
            let status = |it: &Cluster| it.nodes[slow].status().unwrap();
            let last = status(&cluster).last_index;
            cluster.nodes[slow].process.resume();
            cluster.run_until(ms(50), |it| status(it).last_index > last);
            cluster.nodes[slow].process.pause();
            !cluster.member_nodes().contains(&old)
        });
        assert!(is_swapped && votes(&cluster, new), "seed {seed}");
    }
}

/// Each is slower than a voter that keeps pace, and the new node is the slower.
#[test]
fn and_however_slow_the_new_node_is_too() {
    for seed in 0..4 {
        let (mut cluster, [leader, slow, old]) = loaded(seed);
        cluster.stop_clients();
        cluster.run_for(ms(4000));
        let new = cluster.add_node();
        cluster.network.lags.insert(slow, ms(3500));
        let request = Request::Replace { old: id(old), new: cluster.nodes[new].config.me.clone() };
        assert_eq!(cluster.request(leader, request), Ok(()));
        // It catches up while the slow voter is behind, so before any trial.
        cluster.run_for(ms(1000));
        cluster.start(new);
        cluster.run_for(ms(2000));
        cluster.network.lags.insert(new, ms(4200 + seed * 1500));
        cluster.wait_for("the swap", |it| votes(it, new) && !it.member_nodes().contains(&old));
        cluster.network.heal();
        cluster.finish();
    }
}

/// Then it is one of two voters. Commits wait for it, and none is lost.
#[test]
fn a_disk_that_hangs_after_its_trial_stops_commits_until_it_works() {
    for seed in 0..4 {
        let (mut cluster, [leader, follower, away]) = loaded(seed);
        cluster.kill(away);
        cluster.wait_for("a demotion", |it| !votes(it, away));
        let hung = [leader, follower][seed as usize % 2];
        cluster.nodes[hung].process.pause();
        cluster.start(away);
        cluster.run_for(ms(1000));
        let seq = |it: &Cluster| it.nodes[leader].store().unwrap().head().seq;
        let before = seq(&cluster);
        cluster.run_for(ms(20_000));
        assert_eq!(seq(&cluster), before, "seed {seed}");
        cluster.nodes[hung].process.resume();
        await_commit(&mut cluster);
        cluster.finish();
    }
}

#[test]
fn the_slow_voter_or_the_old_node_can_be_lost_as_the_new_one_catches_up() {
    for (seed, is_later) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut cluster, [slow, old, new]) = replace_beside_a_slow_voter(seed);
        cluster.wait_for("the new node", |it| it.nodes[new].status().is_some_and(|it| it.trusted));
        if is_later {
            // If either loses its vote, the partition rests on the other just then.
            let has_lost =
                |it: &Cluster| it.leader().is_some() && !(votes(it, slow) && votes(it, old));
            cluster.run_until(ms(3000), has_lost);
        }
        cluster.kill(if seed < 4 { slow } else { old });
        cluster.run_for(ms(2000));
        await_commit(&mut cluster);
        cluster.wait_for("the swap", |it| votes(it, new) && !it.member_nodes().contains(&old));
    }
}

#[test]
fn any_one_node_can_be_lost_at_any_step_of_a_replacement() {
    for (seed, step) in (0..8).flat_map(|seed| (0..5).map(move |step| (seed, step))) {
        let (mut cluster, [leader, other, old]) = loaded(seed);
        let new = cluster.add_node();
        let request = Request::Replace { old: id(old), new: cluster.nodes[new].config.me.clone() };
        assert_eq!(cluster.request(leader, request), Ok(()));
        cluster.start(new);
        cluster.wait_for("the change", |it| !votes(it, old));
        // The step is in the leader's log, or has reached the old node.
        let watched = if seed < 4 { leader } else { old };
        let index = |it: &Cluster| it.nodes[watched].status().unwrap().membership_index;
        for _ in 0..step {
            let before = index(&cluster);
            cluster.run_until(ms(1000), |it| index(it) > before);
        }
        cluster.kill([leader, other, old, new][seed as usize % 4]);
        cluster.run_for(ms(2000));
        await_commit(&mut cluster);
    }
}

/// Its log is the longest, but the end of that is only in its memory.
#[test]
fn a_leader_whose_disk_hangs_on_an_entry_that_reached_nobody_lets_the_others_elect() {
    for seed in 0..6 {
        let (mut cluster, [hung, sound @ ..]) = loaded(seed);
        cluster.stop_clients();
        cluster.run_for(ms(1000));
        sound.into_iter().for_each(|node| cluster.kill(node));
        let last = |it: &Cluster| it.nodes[hung].status().unwrap().last_index;
        let (before, process) = (last(&cluster), cluster.nodes[hung].process.clone());
        // Its jobs stop before the entry is synced.
        process.clone().set_hook(move |call| {
            assert_ne!(call.kind, CallKind::Sync);
            if call.kind.changes_disk() {
                process.pause();
            }
            Fault::None
        });
        let store = cluster.nodes[hung].store().unwrap().clone();
        store.submit(Commit::new().put(0, "unsaved", "v"), drop);
        cluster.wait_for("an entry", |it| last(it) > before);
        cluster.run_for(ms(2000));
        sound.into_iter().for_each(|node| cluster.start(node));
        cluster.add_client(ms(10));
        await_commit(&mut cluster);
        assert_ne!(cluster.leader(), Some(hung), "seed {seed}");
        cluster.kill(hung);
        cluster.start(hung);
        cluster.finish();
    }
}

/// Replaces a follower while the leader's links are never idle, for a minute. Gives the old node.
fn replace_on_full_links() -> (Cluster, usize) {
    let mut cluster = Cluster::created(15);
    let leader = cluster.await_health();
    let (store, old) = (cluster.nodes[leader].store().unwrap().clone(), (leader + 1) % 3);
    cluster.network.rate = Some(100 << 10);
    let mut sent = 0;
    let mut load = |cluster: &mut Cluster, seconds| {
        for _ in 0..seconds * 20 {
            while sent < store.head().seq + 4 {
                store.submit(Commit::new().put(0, "k", vec![7; 10 << 10]), drop);
                sent += 1;
            }
            cluster.run_for(ms(50));
        }
    };
    load(&mut cluster, 10);
    let new = cluster.add_node();
    let request = Request::Replace { old: id(old), new: cluster.nodes[new].config.me.clone() };
    assert_eq!(cluster.request(leader, request), Ok(()));
    cluster.start(new);
    load(&mut cluster, 60);
    (cluster, old)
}

#[test]
fn a_node_is_replaced_while_commits_fill_the_links() {
    let (cluster, old) = replace_on_full_links();
    assert!(!cluster.member_nodes().contains(&old), "the swap has not come");
}

#[test]
fn it_is_once_they_pause() {
    let (mut cluster, old) = replace_on_full_links();
    cluster.wait_for("the swap", |it| !it.member_nodes().contains(&old));
}
