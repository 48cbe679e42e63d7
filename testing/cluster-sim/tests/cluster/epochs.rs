//! A forced recovery may give lost `seq`s to new commits. Nothing may mix the two histories.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::{Input, Request, Role, era};
use shardroot_sim::Survival;
use shardroot_store::disk::Files;
use shardroot_store::format::Dir;
use shardroot_store::observer::{Cursor, Observer, Stale};
use shardroot_store::{Commit, Head, Store};

use crate::id;

/// A partition with no clients, whose history the checker would rightly call broken.
fn quiet(seed: u64, history: Option<u64>) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::new(seed);
    cluster.options.history = history;
    cluster.create();
    let leader = cluster.await_health();
    put(&mut cluster, leader, 5, "kept");
    (cluster, [leader, (leader + 1) % 3, (leader + 2) % 3])
}

fn store(cluster: &Cluster, node: usize) -> Store {
    cluster.nodes[node].store().unwrap().clone()
}

fn put(cluster: &mut Cluster, node: usize, commits: u64, value: &str) {
    let goal = store(cluster, node).head().seq + commits;
    for _ in 0..commits {
        store(cluster, node).submit(Commit::new().put(0, "k", value.repeat(200)), drop);
        cluster.run_for(ms(10));
    }
    cluster.wait_for("the commits", |it| store(it, node).head().seq == goal);
    cluster.run_for(ms(300));
}

fn epoch(cluster: &Cluster, node: usize) -> u64 {
    store(cluster, node).info().epoch
}

fn observer(cluster: &Cluster, node: usize) -> Observer {
    let env = cluster.nodes[node].machine.process().read_only_env();
    Observer::open_in(env, Default::default()).unwrap()
}

/// Saves commits that `survivor` misses, and forces it on while it is still cut off.
fn force_alone(cluster: &mut Cluster, leader: usize, survivor: usize) {
    cluster.network.isolate(survivor);
    put(cluster, leader, 5, "lost");
    cluster.run_for(ms(1500));
    assert_eq!(cluster.request(survivor, crate::FORCE), Ok(()));
}

/// Restarts `node`, so that it has no old entries in memory.
fn restart_leader(cluster: &mut Cluster, node: usize) {
    cluster.stop(node);
    cluster.start(node);
    cluster.wait_for("a leader", |it| it.leader() == Some(node));
}

#[test]
fn whoever_holds_a_position_from_before_is_refused() {
    let (mut cluster, [leader, follower, survivor]) = quiet(1, None);
    let (old, before) = (epoch(&cluster, survivor), observer(&cluster, survivor));
    let mut feed = before.feed(Cursor::after(0), &[]).unwrap();
    let reader = store(&cluster, survivor).in_epoch(old);
    force_alone(&mut cluster, leader, survivor);
    let behind = observer(&cluster, follower);
    let lost = behind.feed(Cursor::at(behind.info(), 10), &[]).unwrap().cursor();

    // Before any commit or checkpoint of the new epoch, and after.
    let after = observer(&cluster, survivor);
    for commits in [0, 20] {
        let new = epoch(&cluster, survivor);
        assert!(new > old);
        assert_eq!([after.info().epoch, after.snapshot().unwrap().info().epoch], [new; 2]);
        assert_eq!(before.poll().unwrap().stale, Some(Stale::Replaced));
        let errors = [feed.next(1).err(), after.feed(lost, &[]).err(), reader.get(0, "k").err()];
        for error in errors.map(|error| error.unwrap().to_string()) {
            assert!(error.contains("forced recovery"), "{error}");
        }
        put(&mut cluster, survivor, 20 - commits, "new");
    }
    assert_eq!((before.poll().unwrap().head.seq, after.poll().unwrap().stale), (5, None));
}

#[test]
fn every_replica_comes_to_the_new_epoch_and_keeps_it() {
    for (seed, history) in [(2, None), (3, Some(0))] {
        let (mut cluster, [leader, emptied, behind]) = quiet(seed, history);
        cluster.stop(behind);
        put(&mut cluster, leader, 100, "kept");
        cluster.empty_disk(emptied);
        cluster.run_for(ms(1500));
        let old = epoch(&cluster, leader);
        assert_eq!(cluster.request(leader, crate::FORCE), Ok(()));
        let new = epoch(&cluster, leader);
        assert_ne!(new, old);
        put(&mut cluster, leader, 100, "new");
        restart_leader(&mut cluster, leader);
        assert_eq!(epoch(&cluster, leader), new);

        [emptied, behind].into_iter().for_each(|node| cluster.start(node));
        let role = |it: &Cluster, node: usize| it.nodes[node].status().map(|it| it.role);
        cluster.wait_for("two followers", |it| {
            let mut serving = (0..3).filter(|&node| role(it, node) == Some(Role::Follower));
            assert!(serving.clone().all(|node| epoch(it, node) == new));
            serving.nth(1).is_some()
        });
        assert_eq!(cluster.counts.get("images installed"), history.and(Some(&2)));
        cluster.await_health();
        (0..3).for_each(|node| cluster.power_loss(node, Survival::Random));
        (0..3).for_each(|node| cluster.start(node));
        cluster.await_health();
        assert_eq!([0, 1, 2].map(|node| epoch(&cluster, node)), [new; 3]);
    }
}

#[test]
fn lost_commits_are_not_overwritten_once_history_has_passed_them() {
    let (mut cluster, [leader, follower, survivor]) = quiet(4, Some(0));
    force_alone(&mut cluster, leader, survivor);
    [leader, follower].into_iter().for_each(|node| cluster.stop(node));
    put(&mut cluster, survivor, 200, "new");
    restart_leader(&mut cluster, survivor);
    cluster.network.heal();
    cluster.start(follower);
    cluster.run_for(ms(3000));
    assert!(cluster.nodes[follower].waiting().contains("holds saved commits"));
    assert_eq!(store(&cluster, follower).head().seq, 10);
}

/// Every machine goes back to a snapshot, and later one has its own disk again. No era tells the two
/// histories apart, so only the terms of entries that the leader has dropped can.
#[test]
fn nor_are_those_that_were_lost_with_no_recovery() {
    let (mut cluster, nodes) = quiet(4, Some(0));
    let disk = |it: &Cluster, node: usize| it.nodes[node].machine.disk().copy();
    let snapshots = [0, 1, 2].map(|node| disk(&cluster, node));
    put(&mut cluster, nodes[0], 5, "lost");
    nodes.into_iter().for_each(|node| cluster.kill(node));
    let own = [0, 1, 2].map(|node| disk(&cluster, node));
    for node in nodes {
        cluster.swap_disk(node, snapshots[node].copy());
    }
    cluster.history = Default::default();
    nodes.into_iter().for_each(|node| cluster.start(node));
    let leader = cluster.await_health();
    put(&mut cluster, leader, 200, "new");
    // None keeps old entries in memory.
    nodes.into_iter().for_each(|node| cluster.stop(node));
    nodes.into_iter().for_each(|node| cluster.start(node));
    let follower = (cluster.await_health() + 1) % 3;

    cluster.swap_disk(follower, own[follower].copy());
    cluster.history = Default::default();
    cluster.start(follower);
    cluster.run_for(ms(3000));
    let last = cluster.nodes[follower].status().unwrap().last_head;
    assert_eq!(last.seq, 10, "its commits were overwritten");
    assert!(cluster.nodes[follower].waiting().contains("holds saved commits"));
}

#[test]
fn nodes_that_were_running_after_all_yield_and_never_lead_again() {
    for seed in 0..10 {
        let (mut cluster, [leader, follower, survivor]) = quiet(seed, None);
        force_alone(&mut cluster, leader, survivor);
        // Long enough for them to demote the survivor, so that they can restart without it.
        cluster.run_for(ms(6000));
        put(&mut cluster, survivor, 5, "new");
        let head = store(&cluster, survivor).head();
        cluster.network.heal();
        cluster.run_for(ms(1500));
        // They now know the survivor's term, and between them they are a majority of old.
        cluster.network.isolate(survivor);
        cluster.run_for(ms(3000));
        for node in [leader, follower] {
            assert_eq!(cluster.nodes[node].status().unwrap().role, Role::Recovering);
        }

        // Nor does a restart make them forget.
        [leader, follower].into_iter().for_each(|node| cluster.stop(node));
        [leader, follower].into_iter().for_each(|node| cluster.start(node));
        cluster.run_for(ms(3000));
        assert_eq!(cluster.leader(), Some(survivor));
        assert!(cluster.nodes[follower].waiting().contains("forced recovery"));
        cluster.network.heal();
        cluster.run_for(ms(3000));
        assert_eq!((cluster.leader(), store(&cluster, survivor).head()), (Some(survivor), head));
    }
}

#[test]
fn two_recoveries_from_one_log_are_two_epochs() {
    let (mut cluster, [leader, first, second]) = quiet(5, None);
    cluster.stop(leader);
    [first, second].into_iter().for_each(|node| cluster.network.isolate(node));
    cluster.run_for(ms(1500));
    for node in [first, second] {
        assert_eq!(cluster.request(node, crate::FORCE), Ok(()));
    }
    assert_ne!(epoch(&cluster, first), epoch(&cluster, second));
    let term = |node: usize| cluster.nodes[node].status().unwrap().term;
    assert_ne!(term(first), term(second));
}

/// It was told of commits, and of returned roots, that it never got.
#[test]
fn a_survivor_that_lagged_serves_reads_and_shows_only_what_its_own_epoch_returned() {
    let (mut cluster, [leader, follower, survivor]) = quiet(6, None);
    cluster.network.starved.insert(survivor);
    put(&mut cluster, leader, 5, "lost");
    [leader, follower].into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(ms(1500));
    assert_eq!(cluster.request(survivor, crate::FORCE), Ok(()));
    assert_eq!(cluster.ask(survivor, Input::Read), Ok(()));

    let shown = |cluster: &Cluster| observer(cluster, survivor).poll().unwrap().head.seq;
    put(&mut cluster, survivor, 1, "new");
    assert_eq!(shown(&cluster), 6);
    for _ in 0..10 {
        drop(store(&cluster, survivor).commit_async(Commit::new().put(0, "k", "unanswered")));
        cluster.run_for(ms(10));
    }
    cluster.run_for(ms(500));
    assert_eq!((store(&cluster, survivor).head().seq, shown(&cluster)), (16, 6));
}

/// An operator who forces at will, on any node, while the others may be running.
#[test]
fn whatever_is_forced_an_epoch_and_a_seq_name_one_root() {
    let runs = std::env::var("FORCED_RUNS").map_or(150, |runs| runs.parse().unwrap());
    let epochs: usize = (0..runs).into_par_iter().map(force_at_will).sum();
    assert!(epochs as u64 > 2 * runs, "only {epochs} epochs");
}

/// Gives how many epochs there were.
fn force_at_will(seed: u64) -> usize {
    let (mut cluster, _) = quiet(seed, Some(0).filter(|_| seed.is_multiple_of(2)));
    let mut rng = cluster.world.rng();
    let mut observers = [0, 1, 2].map(|node| observer(&cluster, node));
    let (mut roots, mut reigns) = (BTreeMap::new(), BTreeSet::new());
    for step in 0..150u64 {
        let node = rng.usize(..3);
        match rng.u8(..12) {
            0 => cluster.power_loss(node, Survival::Random),
            1 => cluster.network.isolate(node),
            2 => cluster.network.heal(),
            3 | 4 => cluster.deliver(node, Input::Request(crate::FORCE, Box::new(drop))),
            5 => observers[node] = observer(&cluster, node),
            _ => cluster.start(node),
        }
        for store in cluster.nodes.iter().filter_map(|node| node.store()) {
            store.submit(Commit::new().put(0, "k", rng.u64(..).to_string().repeat(99)), drop);
        }
        cluster.run_for(ms(rng.u64(..800) >> rng.u8(..8)));

        let stores = cluster.nodes.iter().filter_map(|node| node.store());
        let saved = stores.map(|store| (store.info().epoch, store.head()));
        let shown = observers.iter().map(|it| (it.info().epoch, it.poll().unwrap().head));
        for (epoch, Head { seq, root }) in saved.chain(shown) {
            let first = *roots.entry((epoch, seq)).or_insert(root);
            assert_eq!(first, root, "seed {seed}, step {step}: seq {seq} of epoch {epoch}");
        }
        // Otherwise two histories could each lead one term, and their entries pass for the same.
        for node in 0..3 {
            let leading = cluster.nodes[node].status().filter(|it| it.role == Role::Leader);
            reigns.extend(leading.map(|it| (it.term, epoch(&cluster, node))));
        }
        let is_in_order = reigns.iter().map(|(_, epoch)| epoch).is_sorted();
        assert!(is_in_order, "seed {seed}, step {step}: an old epoch leads on: {reigns:?}");
    }
    BTreeSet::from_iter(roots.keys().map(|(epoch, _)| epoch)).len()
}

/// Two nodes save commits that the third lacks, and crash before the follower hears that they did.
/// The third is forced on, and saves more. Gives the two, and then the survivor.
fn lose_a_tail(seed: u64) -> (Cluster, [usize; 3]) {
    let (mut cluster, [leader, follower, survivor]) = quiet(seed, None);
    cluster.kill(survivor);
    store(&cluster, leader).submit(Commit::new().put(0, "k", "lost"), drop);
    cluster.wait_for("the commit", |it| store(it, leader).head().seq == 6);
    [leader, follower].into_iter().for_each(|node| cluster.kill(node));
    cluster.start(survivor);
    assert_eq!(cluster.request(survivor, crate::FORCE), Ok(()));
    put(&mut cluster, survivor, 5, "new");
    (cluster, [leader, follower, survivor])
}

#[test]
fn a_lost_node_keeps_commits_that_it_never_knew_were_saved() {
    let (mut cluster, [leader, follower, _]) = lose_a_tail(7);
    for node in [follower, leader] {
        cluster.start(node);
        cluster.run_for(ms(3000));
        assert_eq!(cluster.nodes[node].status().unwrap().last_head.seq, 6);
        assert!(cluster.nodes[node].waiting().contains("holds saved commits"));
    }
}

#[test]
fn a_lost_node_that_was_replaced_does_not_ask_to_be_deleted() {
    let (mut cluster, [_, follower, survivor]) = lose_a_tail(8);
    let new = cluster.add_node();
    let replace = Request::Replace { old: id(follower), new: cluster.nodes[new].config.me.clone() };
    assert_eq!(cluster.request(survivor, replace), Ok(()));
    cluster.run_for(ms(1000));
    cluster.start(follower);
    cluster.run_for(ms(3000));
    assert_eq!(cluster.nodes[follower].status().unwrap().role, Role::Removed);
    let advice = cluster.nodes[follower].waiting();
    assert!(advice.contains("saved commits") && !advice.contains("delete"), "{advice}");
}

#[test]
fn a_removal_of_an_ended_epoch_removes_nobody() {
    let (mut cluster, [leader, follower, survivor]) = quiet(9, None);
    cluster.kill(survivor);
    let new = cluster.replace(survivor);
    put(&mut cluster, leader, 5, "lost");
    [leader, follower, new].into_iter().for_each(|node| cluster.stop(node));
    cluster.start(survivor);
    assert_eq!(cluster.request(survivor, crate::FORCE), Ok(()));
    cluster.start(leader);
    cluster.run_for(ms(3000));
    assert_eq!(cluster.leader(), Some(survivor));
    put(&mut cluster, survivor, 1, "new");
}

#[test]
fn a_store_that_does_not_open_is_replaced_only_if_it_was_of_this_epoch() {
    let (mut cluster, [emptied, lost, survivor]) = lose_a_tail(10);
    let damage = |cluster: &mut Cluster, node: usize| {
        let env = cluster.nodes[node].machine.process().read_only_env();
        for name in Files::new(env.disk, 1).list(Dir::Manifests).unwrap() {
            cluster.damage_file(node, name);
        }
    };
    cluster.empty_disk(emptied);
    cluster.start(emptied);
    damage(&mut cluster, lost);
    // The second start has heard of the new epoch before.
    for _ in 0..2 {
        cluster.start(lost);
        cluster.run_for(ms(5000));
        assert!(cluster.nodes[lost].waiting().contains("saved commits"));
        cluster.kill(lost);
    }
    cluster.replace(lost);
    cluster.stop(emptied);
    damage(&mut cluster, emptied);
    cluster.start(emptied);
    cluster.await_health();
    assert_eq!(store(&cluster, emptied).head(), store(&cluster, survivor).head());
}

#[test]
fn lost_nodes_whose_map_shows_the_recovery_elect_nobody() {
    let (mut cluster, [leader, follower, survivor]) = lose_a_tail(11);
    let recovered = era(cluster.nodes[survivor].status().unwrap().term);
    cluster.kill(survivor);
    for node in [leader, follower] {
        cluster.start(node);
        cluster.nodes[node].config.process.note_era(recovered);
    }
    cluster.run_for(ms(3000));
    assert_eq!(cluster.leader(), None);
    assert!(cluster.nodes[leader].waiting().contains("a forced recovery has begun"));
}
