//! A disk that answers some reads with errors.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_sim::{CallKind, Fault, Survival};
use shardroot_store::Scan;
use shardroot_store::disk::{Files, Mode};
use shardroot_store::format::{Dir, Name};

use crate::{await_commit, loaded};

#[test]
fn two_nodes_that_could_not_read_their_stores_for_a_while_need_no_operator() {
    for has_lasted in [false, true] {
        let (mut cluster, [_, first, second]) = loaded(1);
        (0..3).for_each(|node| cluster.kill(node));
        cluster.start_unreadable(first);
        cluster.start_unreadable(second);
        (0..3).for_each(|node| cluster.start(node));
        cluster.run_for(ms(if has_lasted { 13_000 } else { 3000 }));
        let is_damaged = cluster.nodes[first].status().is_some_and(|it| it.damaged);
        assert_eq!((cluster.leader(), is_damaged), (None, has_lasted));
        cluster.nodes.iter().for_each(|node| node.process.clear_hook());
        await_commit(&mut cluster);
        cluster.finish();
    }
}

#[test]
fn a_copy_is_given_up_only_when_it_stays_unreadable() {
    for (lasts, is_replaced) in [(ms(5000), false), (ms(20_000), true)] {
        let (mut cluster, [_, node, _]) = loaded(2);
        cluster.run_for(ms(2000));
        cluster.start_unreadable(node);
        cluster.run_until(lasts, |it| it.counts.contains_key("images installed"));
        cluster.nodes[node].process.clear_hook();
        cluster.finish();
        assert_eq!(cluster.counts.contains_key("images installed"), is_replaced, "{lasts:?}");
    }
}

/// Has a reader on `node` meet a log that it cannot read, until the process's hook is cleared.
fn meet_read_error(cluster: &Cluster, node: usize) {
    let node = &cluster.nodes[node];
    let files = Files::new(node.process.env().disk, 1);
    let log = files.list(Dir::Logs).unwrap()[0];
    node.process.set_hook(move |call| match call.kind {
        CallKind::Read if call.name() == Some(log) => Fault::Fail,
        _ => Fault::None,
    });
    let error = files.open(log, Mode::Read).unwrap().read(0, 1).unwrap_err();
    node.store().unwrap().report_damage(&error);
}

/// With no client, and after the last flush, so that none takes the log away.
fn at_rest() -> (Cluster, usize) {
    let (mut cluster, _) = loaded(1);
    cluster.finish();
    cluster.run_for(ms(40_000));
    let leader = cluster.await_health();
    (cluster, (leader + 1) % 3)
}

fn meet_passing_error(cluster: &mut Cluster, nodes: &[usize]) {
    for &node in nodes {
        meet_read_error(cluster, node);
        cluster.nodes[node].process.clear_hook();
    }
    cluster.run_for(ms(1000));
    cluster.await_health();
}

#[test]
fn a_read_error_that_has_passed_on_all_copies_costs_none_its_history() {
    let (mut cluster, _) = at_rest();
    meet_passing_error(&mut cluster, &[0, 1, 2]);
    cluster.run_for(ms(15_000));
    assert_eq!(cluster.counts.get("images installed"), None);
}

#[test]
fn a_read_error_of_seconds_on_one_copy_does_not_cost_it_its_history() {
    let (mut cluster, follower) = at_rest();
    meet_read_error(&cluster, follower);
    cluster.run_for(ms(5000));
    cluster.nodes[follower].process.clear_hook();
    cluster.run_for(ms(15_000));
    cluster.await_health();
    assert_eq!(cluster.counts.get("images installed"), None);
}

#[test]
fn a_copy_that_waits_for_a_read_error_to_pass_still_counts() {
    let (mut cluster, follower) = at_rest();
    meet_read_error(&cluster, follower);
    cluster.run_for(ms(3000));
    let leader = cluster.leader().unwrap();
    cluster.kill(3 - leader - follower);
    cluster.add_client(ms(10));
    cluster.run_for(ms(20_000));
    await_commit(&mut cluster);
}

#[test]
fn a_copy_that_cannot_be_spared_is_sound_again_once_its_read_error_has_passed() {
    let (mut cluster, follower) = at_rest();
    let third = 3 - cluster.leader().unwrap() - follower;
    cluster.kill(third);
    meet_read_error(&cluster, follower);
    let is_damaged = |it: &Cluster| it.nodes[follower].status().unwrap().damaged;
    cluster.wait_for("the error to count as damage", is_damaged);
    cluster.nodes[follower].process.clear_hook();
    cluster.wait_for("the damage to end", |it| !is_damaged(it));
    cluster.start(third);
    cluster.await_health();
    cluster.run_for(ms(10_000));
    assert_eq!(cluster.counts.get("images installed"), None);
}

#[test]
fn a_leader_hands_over_as_soon_as_a_read_fails() {
    let (mut cluster, _) = at_rest();
    let leader = cluster.await_health();
    meet_read_error(&cluster, leader);
    cluster.run_for(ms(2000));
    assert!(cluster.leader().is_some_and(|now| now != leader));
}

#[test]
fn a_read_error_that_lasts_or_soon_returns_is_repaired() {
    let (mut cluster, follower) = at_rest();
    meet_read_error(&cluster, follower);
    cluster.wait_for("a repair", |it| it.counts.contains_key("images installed"));

    let (mut cluster, follower) = at_rest();
    (0..2).for_each(|_| meet_passing_error(&mut cluster, &[follower]));
    assert_eq!(cluster.counts["images installed"], 1);
}

#[test]
fn a_follower_waits_for_history_that_its_leader_cannot_read_but_not_for_ever() {
    for (outage, takes_image) in [(3000, false), (15_000, true)] {
        let mut cluster = Cluster::new(1);
        cluster.options.history = Some(1 << 30);
        cluster.create();
        cluster.add_client(ms(10));
        let leader = cluster.await_health();
        cluster.kill((leader + 1) % 3);
        cluster.run_for(ms(4000));
        for node in [leader, (leader + 2) % 3] {
            // A restart takes the entries out of its memory.
            cluster.kill(node);
            cluster.start(node);
            cluster.nodes[node].process.set_hook(|call| match (call.kind, call.name()) {
                (CallKind::Read, Some(Name::Segment { number: 1, .. })) => Fault::Fail,
                _ => Fault::None,
            });
        }
        cluster.start((leader + 1) % 3);
        cluster.run_for(ms(outage));
        cluster.nodes.iter().for_each(|node| node.process.clear_hook());
        cluster.await_health();
        assert_eq!(
            cluster.counts.contains_key("images installed"),
            takes_image,
            "after {outage} ms"
        );
    }
}

#[test]
fn a_read_error_that_passes_lets_no_image_replace_another_store() {
    let (mut cluster, node) = at_rest();
    let mut other = Cluster::created(2);
    other.add_client(ms(10));
    other.run_for(ms(50));
    other.finish();
    other.stop(node);
    cluster.swap_disk(node, other.nodes[node].machine.disk().clone());
    cluster.start(node);
    cluster.wait_for("a refusal", |it| it.nodes[node].why_closed.contains("another store"));
    cluster.wait_for("the next try", |it| it.nodes[node].store().is_some());
    cluster.nodes[node].process.set_hook(|call| match (call.kind, call.name()) {
        (CallKind::Read, Some(Name::Manifest(_) | Name::ManifestTwin(_))) => Fault::Fail,
        _ => Fault::None,
    });
    cluster.run_for(ms(5000));
    cluster.nodes[node].process.clear_hook();
    cluster.run_for(ms(15_000));
    assert_eq!(cluster.counts.get("images installed"), None);
}

/// Starts a follower again with a bad inode under the first of its files that `is_hit`.
fn with_bad_inode(is_compacted: bool, is_hit: fn(&Name) -> bool) -> (Cluster, usize) {
    let (mut cluster, node) = at_rest();
    if is_compacted {
        cluster.nodes[node].store().unwrap().compact(None).unwrap();
    }
    cluster.stop(node);
    let names = |node: usize| cluster.nodes[node].machine.disk().names();
    // Copies end their logs at their own times, and a repair needs only the names of its source's.
    let is_needed =
        |it: &Name| it.dir() != Dir::Logs || (0..3).all(|peer| names(peer).contains(it));
    let bad = names(node).into_iter().filter(is_needed).find(is_hit).unwrap();
    cluster.start_with_hook(node, move |call| match call.name() == Some(bad) {
        true => Fault::Fail,
        false => Fault::None,
    });
    (cluster, node)
}

#[test]
fn a_table_with_a_bad_inode_is_repaired() {
    let (mut cluster, node) = with_bad_inode(true, |it| it.dir() == Dir::Tables);
    let store = cluster.nodes[node].store().unwrap();
    assert!((0..store.info().shards).any(|shard| store.scan(Scan::all(shard)).is_err()));
    cluster.wait_for("a repair", |it| it.counts.contains_key("images installed"));
    cluster.finish();
}

#[test]
fn a_log_with_a_bad_inode_is_repaired_once_the_peers_have_flushed_theirs() {
    // Copies flush at different moments, so only a shard's first log has the same name on all.
    let (mut cluster, node) =
        with_bad_inode(false, |it| matches!(it, Name::Log { first_seq: ..10, .. }));
    cluster.wait_for("advice", |it| it.nodes[node].why_closed.contains("`compact`"));
    for peer in [(node + 1) % 3, (node + 2) % 3] {
        cluster.nodes[peer].store().unwrap().compact(None).unwrap();
    }
    cluster.wait_for("a repair", |it| it.counts.contains_key("images installed"));
    cluster.finish();
}

#[test]
fn a_log_with_a_bad_inode_is_repaired_at_once_if_no_peer_has_its_name() {
    let (mut cluster, node) = at_rest();
    cluster.stop(node);
    let names = |it: &Cluster, node: usize| it.nodes[node].machine.disk().names();
    let bad = names(&cluster, node).into_iter().find(|it| it.dir() == Dir::Logs).unwrap();
    for peer in [(node + 1) % 3, (node + 2) % 3] {
        cluster.nodes[peer].store().unwrap().compact(None).unwrap();
        cluster.wait_for("the peer's log to go", |it| !names(it, peer).contains(&bad));
    }
    cluster.start_with_hook(node, move |call| match call.name() == Some(bad) {
        true => Fault::Fail,
        false => Fault::None,
    });
    cluster.wait_for("a repair", |it| it.counts.contains_key("images installed"));
    cluster.finish();
}

#[test]
fn a_manifest_with_a_bad_inode_is_read_from_its_twin() {
    let (mut cluster, node) = with_bad_inode(false, |it| matches!(it, Name::Manifest(_)));
    cluster.add_client(ms(10));
    cluster.run_for(ms(5000));
    cluster.nodes[node].store().unwrap().checkpoint().unwrap();
    cluster.await_health();
    cluster.finish();
}

#[test]
fn a_segment_with_a_bad_inode_is_repaired() {
    let (mut cluster, node) = at_rest();
    cluster.stop(node);
    let last =
        cluster.nodes[node].machine.disk().names().into_iter().max_by_key(|it| it.segment_number());
    cluster.start_with_hook(
        node,
        move |call| if call.name() == last { Fault::Fail } else { Fault::None },
    );
    cluster.wait_for("a repair", |it| it.counts.contains_key("images installed"));
    cluster.finish();
}

/// Nothing is written, so no write can fail. An error on a file system that lives may pass.
#[test]
fn a_leader_whose_read_meets_a_dead_file_system_gives_way() {
    for is_dead in [false, true] {
        let (mut cluster, _) = at_rest();
        let leader = cluster.await_health();
        let node = &cluster.nodes[leader];
        let files = Files::new(node.process.env().disk, 1);
        if is_dead {
            node.process.set_hook(|_| Fault::Lie);
            files.open(Name::Replica, Mode::Write).unwrap().sync().unwrap_err();
        }
        node.process.set_hook(|_| Fault::Fail);
        let error = files.open(Name::Replica, Mode::Read).map(drop).unwrap_err();
        node.process.clear_hook();
        node.store().unwrap().report_damage(&error);
        let is_replaced = |it: &Cluster| it.leader().is_some_and(|other| other != leader);
        assert_eq!(cluster.run_until(ms(400), is_replaced), is_dead);
        cluster.power_loss(leader, Survival::Random);
        cluster.start(leader);
        cluster.finish();
    }
}
