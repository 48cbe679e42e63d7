//! What a replacement is refused for, and what its new node is sent.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::{Member, Request};
use shardroot_store::Commit;

use crate::{await_commit, id, loaded, votes};

#[test]
fn a_second_replacement_shares_neither_an_address_nor_a_zone() {
    let mut cluster = Cluster::new(1);
    (0..3).for_each(|node| cluster.nodes[node].config.me.zone = format!("z{node}"));
    cluster.create();
    let (leader, _, _) = (cluster.await_health(), cluster.add_node(), cluster.add_node());
    let mut replace = |old: u64, id: u64, address: &str, zone: &str| {
        let new = Member { id, address: address.into(), zone: zone.into() };
        cluster.request(leader, Request::Replace { old, new }).map_err(|it| it.to_string())
    };
    assert_eq!(replace(id(0), 100, "3", "z0"), Ok(()));
    assert!(replace(id(1), 101, "3", "z1").unwrap_err().contains("already a member"));
    assert!(replace(100, 101, "4", "z1").unwrap_err().contains("both be in zone"));
    assert_eq!(replace(100, 101, "4", "z0"), Ok(()));
}

#[test]
fn a_node_that_replays_an_old_membership_leaves_its_machines_alone() {
    let mut cluster = Cluster::new(2);
    (cluster.options.history, cluster.message_bytes) = (Some(32 << 20), 2 << 10);
    cluster.create();
    cluster.add_client(ms(10));
    cluster.run_for(ms(1000));
    cluster.replace(2);
    cluster.make_spare(2);
    cluster.empty_disk(0);
    cluster.run_for(ms(2000));
    cluster.network.tape.clear();
    cluster.start(0);
    cluster.await_health();
    assert_eq!(cluster.counts.get("images installed"), None);
    assert!(cluster.network.tape.iter().all(|&(to, _)| to != 2));
}

#[test]
fn a_new_node_is_not_sent_what_was_purged() {
    let mut cluster = Cluster::created(3);
    let leader = cluster.await_health();
    for commit in [Commit::new().put(0, "k", "to be erased"), Commit::new().delete(0, "k")] {
        cluster.nodes[leader].store().unwrap().submit(commit, drop);
        cluster.run_for(ms(300));
    }
    assert!(cluster.nodes[leader].store().unwrap().purge(None).unwrap().held_by.is_empty());
    cluster.network.tape.clear();
    cluster.replace((leader + 1) % 3);
    let mut batches = cluster.network.tape.iter().flat_map(|(_, message)| &message.batches);
    assert!(!batches.any(|batch| batch.windows(12).any(|bytes| bytes == b"to be erased")));
}

#[test]
fn nor_what_was_compacted_away_though_history_has_it_and_all_have_restarted() {
    for restarts in [true, false] {
        let mut cluster = Cluster::new(4);
        cluster.options.history = Some(32 << 20);
        cluster.create();
        let leader = cluster.await_health();
        for commit in [Commit::new().put(0, "k", "to be erased"), Commit::new().delete(0, "k")] {
            cluster.nodes[leader].store().unwrap().submit(commit, drop);
            cluster.run_for(ms(300));
        }
        cluster.nodes[leader].store().unwrap().order_compaction(0..1).unwrap();
        cluster.run_for(ms(300));
        for node in 0..3 {
            cluster.nodes[node].store().unwrap().compact(Some(0)).unwrap();
            if restarts {
                cluster.kill(node);
                cluster.start(node);
            }
        }
        let leader = cluster.await_health();
        cluster.network.tape.clear();
        cluster.replace((leader + 1) % 3);
        let mut batches = cluster.network.tape.iter().flat_map(|(_, message)| &message.batches);
        assert!(!batches.any(|batch| batch.windows(12).any(|bytes| bytes == b"to be erased")));
    }
}

/// Its log does not name it yet, and is longer than that of the only member left.
#[test]
fn a_recovery_goes_on_from_a_replacement_that_is_half_way_through_its_replay() {
    for (seed, with_member) in (20..24).zip([true, false].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed);
        (cluster.options.history, cluster.message_bytes) = (Some(32 << 20), 2 << 10);
        for (node, zone) in cluster.nodes.iter_mut().zip(["a", "b", "c"]) {
            node.config.me.zone = zone.into();
        }
        cluster.create();
        let (old, behind) = (1, 2);
        cluster.kill(behind);
        cluster.add_client(ms(20));
        cluster.run_for(cluster.timing.demotion + ms(2000));
        cluster.stop_clients();

        let new = cluster.add_node();
        cluster.nodes[new].config.me.zone = "b".into();
        let request = Request::Replace { old: id(old), new: cluster.nodes[new].config.me.clone() };
        assert_eq!(cluster.request(cluster.leader().unwrap(), request), Ok(()));
        cluster.start(new);
        let head = |it: &Cluster, node: usize| it.nodes[node].store().map(|it| it.head());
        cluster.wait_for("a replay", |it| head(it, new).is_some_and(|it| it.seq > 20));
        [0, old].into_iter().for_each(|node| cluster.kill(node));
        if with_member {
            cluster.start(behind);
        }
        cluster.run_for(ms(3000));
        let status = cluster.nodes[new].status().unwrap();
        assert!(status.members.iter().all(|it| it.member.id != id(new)), "seed {seed}");

        let saved = head(&cluster, new).unwrap();
        assert_eq!(cluster.request(new, crate::FORCE), Ok(()), "seed {seed}");
        assert!(head(&cluster, new).unwrap().seq >= saved.seq);
        cluster.start(behind);
        cluster.wait_for("three members", |it| it.member_nodes() == [0, behind, new]);
        cluster.replace(0);
        assert_eq!(head(&cluster, behind), head(&cluster, new));
    }
}

/// Records that a new machine, which is not started, is to take the place of `old`.
pub(crate) fn begin_to_replace(cluster: &mut Cluster, old: usize) -> usize {
    let new = cluster.add_node();
    let request = Request::Replace { old: id(old), new: cluster.nodes[new].config.me.clone() };
    assert_eq!(cluster.request(cluster.leader().unwrap(), request), Ok(()));
    new
}

#[test]
fn a_healthy_node_does_not_leave_for_the_replacement_of_another() {
    let (mut cluster, [_, healthy, dead]) = loaded(30);
    let late = begin_to_replace(&mut cluster, healthy);
    cluster.kill(dead);
    cluster.run_for(cluster.timing.demotion * 2);
    let second = begin_to_replace(&mut cluster, dead);
    cluster.start(second);
    cluster.run_for(cluster.timing.demotion * 2);
    assert!(votes(&cluster, healthy) && votes(&cluster, second));
    cluster.start(late);
    cluster.wait_for("the first swap", |it| !it.member_nodes().contains(&healthy));
    cluster.finish();
}

#[test]
fn a_replacement_that_waits_for_the_catalogue_takes_no_vote_away() {
    let (mut cluster, [_, old, dead]) = loaded(31);
    cluster.catalogue.as_mut().unwrap().is_down = true;
    let new = begin_to_replace(&mut cluster, old);
    cluster.start(new);
    cluster.run_for(cluster.timing.demotion * 2);
    assert!(votes(&cluster, old) && !votes(&cluster, new));
    cluster.kill(dead);
    await_commit(&mut cluster);
    cluster.start(dead);
    cluster.catalogue.as_mut().unwrap().is_down = false;

    // Once the new node is listed, the swap needs the catalogue no more.
    cluster.wait_for("the demotion", |it| !votes(it, old));
    cluster.catalogue.as_mut().unwrap().is_down = true;
    cluster.wait_for("the promotion", |it| votes(it, new));
    cluster.catalogue.as_mut().unwrap().is_down = false;
    cluster.finish();
}
