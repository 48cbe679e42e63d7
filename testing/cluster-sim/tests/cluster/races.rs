//! Ways to lose a commit that the rules exist to close, each told as a story.

use shardroot_cluster_sim::{Cluster, ms};
use shardroot_replication::{Input, Request, Traffic};
use shardroot_sim::{Call, CallKind, Fault};
use shardroot_store::Commit;

use crate::{assert_stopped, await_commit, id, loaded};

/// Saves commits on two nodes only, and gives one of them the disk that it had before.
fn lose_one_of_two_copies(cluster: &mut Cluster, forgetful: usize, behind: usize) {
    let old = cluster.nodes[forgetful].machine.disk().copy();
    cluster.network.isolate(behind);
    cluster.run_for(ms(200));
    await_commit(cluster);
    cluster.swap_disk(forgetful, old);
}

#[test]
fn an_old_disk_does_not_elect_a_node_that_is_behind() {
    for seed in 0..4 {
        let (mut cluster, [leader, forgetful, behind]) = loaded(seed);
        lose_one_of_two_copies(&mut cluster, forgetful, behind);
        // The only copy left is on a node that cannot be heard.
        cluster.pause(leader);
        cluster.network.heal();
        cluster.start(forgetful);
        assert_stopped(&mut cluster);
        cluster.resume(leader);
        cluster.finish();
    }
}

#[test]
fn an_old_disk_does_not_bring_back_a_deposed_leader() {
    let (mut cluster, [deposed, second, third]) = loaded(1);
    let old = [0, 1, 2].map(|node| cluster.nodes[node].machine.disk().copy());
    cluster.pause(deposed);
    cluster.network.isolate(deposed);
    await_commit(&mut cluster);
    cluster.run_for(ms(100));
    // The follower forgets that it elected a new leader, and meets only the old one.
    let successor = cluster.leader().unwrap();
    let forgetful = second + third - successor;
    cluster.swap_disk(forgetful, old[forgetful].clone());
    cluster.pause(successor);
    cluster.network.heal();
    cluster.network.isolate(successor);
    cluster.start(forgetful);
    cluster.resume(deposed);
    assert!(cluster.ask(deposed, Input::Read).is_err());
    assert_stopped(&mut cluster);
    cluster.network.heal();
    cluster.resume(successor);
    cluster.finish();
}

#[test]
fn a_node_does_not_vote_until_it_has_caught_up() {
    let (mut cluster, [leader, forgetful, behind]) = loaded(2);
    let old = cluster.nodes[forgetful].machine.disk().copy();
    // The third node answers heartbeats, so the leader can vouch. But no entry reaches it.
    cluster.network.starved.insert(behind);
    cluster.run_for(ms(200));
    cluster.swap_disk(forgetful, old);
    cluster.network.starved.insert(forgetful);
    cluster.start(forgetful);
    cluster.run_for(ms(400));
    assert!(cluster.ask(forgetful, Input::Read).is_err());
    cluster.pause(leader);
    cluster.network.heal();
    assert_stopped(&mut cluster);
    cluster.resume(leader);
    cluster.finish();
}

#[test]
fn what_an_earlier_start_was_told_does_not_make_a_node_trusted() {
    let (mut cluster, [_, forgetful, _]) = loaded(7);
    let old = cluster.nodes[forgetful].machine.disk().copy();
    cluster.run_for(ms(100));
    cluster.swap_disk(forgetful, old);
    cluster.start(forgetful);
    // The leader once vouched for it at a lower index. Only that word reaches it now.
    cluster.network.isolate(forgetful);
    cluster.replay(forgetful, 90);
    cluster.run_for(ms(100));
    assert!(!cluster.nodes[forgetful].status().unwrap().trusted);
    cluster.network.heal();
    cluster.finish();
}

#[test]
fn what_an_earlier_start_asked_is_not_answered_to_a_later_one() {
    let (mut cluster, [leader, heir, reader]) = loaded(10);
    cluster.stop_clients();
    cluster.run_for(ms(2000));
    // The new leader cannot commit its first entry, so the ask waits there across the restart.
    cluster.network.starved.extend([leader, reader]);
    assert_eq!(cluster.request(leader, Request::HandOver(Some(id(heir)))), Ok(()));
    // It drops the asks of a node whose log it has yet to compare.
    cluster.run_for(ms(20));
    cluster.deliver(reader, Input::Read(Box::new(drop)));
    cluster.run_for(ms(200));
    cluster.kill(reader);
    cluster.start(reader);
    cluster.run_for(ms(50));
    cluster.network.heal();
    cluster.await_health();

    cluster.network.isolate(reader);
    let (answer, answered) = std::sync::mpsc::channel();
    cluster.deliver(reader, Input::Read(Box::new(move |ready| answer.send(ready).unwrap())));
    cluster.run_for(ms(10));
    cluster.replay(reader, 100);
    cluster.run_for(ms(1500));
    assert!(answered.try_recv().unwrap().is_err(), "a node that is cut off served a read");
}

#[test]
fn a_change_of_members_that_is_overwritten_is_undone() {
    let (mut cluster, [leader, follower, _]) = loaded(8);
    cluster.network.isolate(leader);
    let new = cluster.add_node();
    let replace = Request::Replace { old: id(follower), new: cluster.nodes[new].config.me.clone() };
    cluster.deliver(leader, Input::Request(replace, Box::new(drop)));
    cluster.run_for(ms(1500));
    assert_eq!(cluster.nodes[leader].status().unwrap().members.len(), 4);
    cluster.network.heal();
    cluster.finish();
    assert_eq!(cluster.nodes[leader].status().unwrap().members.len(), 3);
}

/// A partition whose first leader is cut off, with three entries that nobody else has.
fn with_a_stray_tail(seed: u64) -> (Cluster, usize) {
    let mut cluster = Cluster::created(seed);
    cluster.run_for(ms(50));
    let deposed = cluster.await_health();
    cluster.network.isolate(deposed);
    for _ in 0..3 {
        cluster.nodes[deposed].store().unwrap().submit(Commit::new().put(0, "lost", ""), drop);
        cluster.run_for(ms(300));
    }
    (cluster, deposed)
}

#[test]
fn entries_that_were_replaced_after_a_restart_do_not_come_back() {
    let (mut cluster, deposed) = with_a_stray_tail(9);
    let restart = |cluster: &mut Cluster| {
        cluster.kill(deposed);
        cluster.start(deposed);
        cluster.nodes[deposed].status().unwrap().last_index
    };
    let with_its_own = restart(&mut cluster);
    cluster.network.heal();
    cluster.await_health();
    let with_the_leaders = cluster.status().unwrap().last_index;
    assert!(with_the_leaders < with_its_own);
    assert_eq!(restart(&mut cluster), with_the_leaders);
    cluster.finish();
}

#[test]
fn entries_that_cannot_be_voided_are_not_saved_in_place_of_the_leaders() {
    for seed in 0..8 {
        let (mut cluster, deposed) = with_a_stray_tail(seed);
        let store = cluster.nodes[deposed].store().unwrap().clone();
        let voids = |call: &Call| call.kind == CallKind::Punch;
        cluster.nodes[deposed]
            .process
            .set_hook(move |call| if voids(call) { Fault::Fail } else { Fault::None });
        cluster.network.heal();
        cluster.wait_for("the failure", |it| it.counts.contains_key("restarts after a disk error"));
        cluster.run_for(ms(100));
        assert_eq!(store.head().seq, 0, "it saved a commit that the partition does not have");
        cluster.nodes[deposed].process.clear_hook();
        cluster.finish();
    }
}

#[test]
fn a_deposed_leader_gives_no_answers() {
    let (mut cluster, [deposed, ..]) = loaded(3);
    cluster.stop_clients();
    cluster.add_client(ms(10));
    cluster.pause(deposed);
    cluster.network.isolate(deposed);
    await_commit(&mut cluster);
    cluster.stop_clients();
    cluster.resume(deposed);
    let store = cluster.nodes[deposed].store().unwrap().clone();
    let (answer, answered) = std::sync::mpsc::channel();
    store.submit(Commit::new(), move |outcome| answer.send(outcome).unwrap());
    assert!(cluster.ask(deposed, Input::Read).is_err());
    assert!(answered.try_recv().unwrap().is_err(), "it saved an empty commit");
    assert!(!cluster.observe(deposed));
}

#[test]
fn a_follower_that_lacks_entries_gives_no_answers() {
    let (mut cluster, [_, follower, _]) = loaded(4);
    cluster.network.starved.insert(follower);
    cluster.run_for(ms(100));
    assert!(cluster.ask(follower, Input::Read).is_err());
    assert!(!cluster.observe(follower));
    cluster.network.heal();
    cluster.finish();
}

#[test]
fn a_follower_acknowledges_only_what_is_durable() {
    let (mut cluster, [_, slow, dead]) = loaded(5);
    cluster.kill(dead);
    cluster.nodes[slow].process.pause();
    assert_stopped(&mut cluster);
    cluster.nodes[slow].process.resume();
    cluster.start(dead);
    cluster.finish();
}

#[test]
fn a_demoted_node_does_not_block_the_election_of_one_that_missed_its_demotion() {
    miss_a_change(1, |cluster, _, leaving| cluster.network.isolate(leaving));
}

#[test]
fn nor_does_one_that_was_swapped_out() {
    miss_a_change(2, |cluster, leader, leaving| {
        let new = cluster.add_node();
        cluster.start(new);
        let request =
            Request::Replace { old: id(leaving), new: cluster.nodes[new].config.me.clone() };
        cluster.deliver(leader, Input::Request(request, Box::new(drop)));
    });
}

/// `begin` is given the leader and the node that is to lose its vote, so many `steps` after the first.
fn miss_a_change(steps: u64, begin: impl FnOnce(&mut Cluster, usize, usize)) {
    let (mut cluster, [leader, follower, leaving]) = loaded(6);
    cluster.stop_clients();
    let old = cluster.nodes[leader].machine.disk().copy();
    cluster.run_for(ms(100));
    begin(&mut cluster, leader, leaving);
    // One voter has the joint step that begins the demotion, and misses the one that ends it.
    let step = |it: &Cluster, node: usize| it.nodes[node].status().unwrap().membership_index;
    cluster.wait_for("the joint step", |it| {
        let members = it.nodes[follower].status().unwrap().members;
        members.iter().any(|it| it.member.id == id(leaving) && !it.voter)
    });
    cluster.network.heal();
    cluster.network.starved.insert(follower);
    let joint = step(&cluster, follower);
    cluster.wait_for("the last step", |it| step(it, leaving) > joint);
    cluster.run_for(ms(20));
    assert_eq!([follower, leaving].map(|node| step(&cluster, node)), [joint, joint + steps]);
    cluster.swap_disk(leader, old);
    cluster.network.heal();
    cluster.start(leader);
    cluster.finish();
}

/// The leader has heard none of the follower's acknowledgements, so it goes back too far.
#[test]
fn a_message_that_begins_with_committed_entries_still_brings_its_new_ones() {
    let (mut cluster, [leader, follower, _]) = loaded(0);
    let last = |cluster: &Cluster, node: usize| cluster.nodes[node].status().unwrap().last_index;
    cluster.network.cuts.insert((follower, leader));
    await_commit(&mut cluster);
    cluster.network.starved.insert(follower);
    await_commit(&mut cluster);
    cluster.network.starved.clear();
    let before = cluster.network.tape.len();
    await_commit(&mut cluster);
    cluster.stop_clients();
    assert!(last(&cluster, follower) < last(&cluster, leader));

    // Its rejections get through, and nothing after them does.
    for (to, message) in cluster.network.tape.split_off(before) {
        if to == leader && message.traffic() == Traffic::Acks {
            cluster.deliver(leader, Input::Message(message));
        }
    }
    cluster.run_for(ms(10));
    assert_eq!(last(&cluster, follower), last(&cluster, leader));
    cluster.network.heal();
    cluster.finish();
}
