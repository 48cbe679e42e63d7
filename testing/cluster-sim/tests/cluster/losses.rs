//! A repair costs no copy of a commit, and an election that lacks saved commits is refused whenever
//! some node knows of them.

use shardroot_cluster_sim::{Arbiter, Cluster, ms};
use shardroot_replication::Request;
use shardroot_sim::Survival;
use shardroot_store::disk::Files;
use shardroot_store::format::Name;

use crate::{assert_stopped, await_commit, id, loaded, loaded_with};

/// Two voters, the leader first, and then a learner that is stopped.
fn with_a_learner(seed: u64, arbiter: Arbiter) -> (Cluster, [usize; 3]) {
    let (mut cluster, nodes @ [.., third]) = loaded_with(seed, arbiter);
    cluster.stop(third);
    cluster.wait_for("a demotion", |cluster| {
        cluster.status().is_some_and(|it| !it.changing && !it.members[third].voter)
    });
    await_commit(&mut cluster);
    (cluster, nodes)
}

/// All lose power, `follower` goes back to before `third` was promoted, and the leader is emptied.
fn with_a_forgotten_promotion(seed: u64) -> (Cluster, [usize; 3]) {
    let (mut cluster, nodes @ [leader, follower, third]) = with_a_learner(seed, Arbiter::Catalogue);
    let old = cluster.nodes[follower].machine.disk().copy();
    cluster.start(third);
    assert_eq!(cluster.await_health(), leader);
    await_commit(&mut cluster);
    cluster.stop_clients();
    cluster.run_for(ms(100));
    nodes.into_iter().for_each(|node| cluster.power_loss(node, Survival::Everything));
    cluster.swap_disk(follower, old);
    cluster.empty_disk(leader);
    (cluster, nodes)
}

#[test]
fn a_voter_that_forgot_a_promotion_gives_way_to_the_node_that_has_the_commits() {
    for seed in 0..6 {
        let (mut cluster, nodes @ [.., third]) = with_a_forgotten_promotion(seed);
        nodes.into_iter().for_each(|node| cluster.start(node));
        cluster.wait_for("a leader", |cluster| cluster.leader().is_some());
        assert_eq!(cluster.leader(), Some(third), "seed {seed}");
        cluster.finish();
    }
}

#[test]
fn once_it_has_heard_of_lost_commits_it_waits_says_why_and_can_be_forced() {
    let (mut cluster, [emptied, follower, third]) = with_a_forgotten_promotion(6);
    [follower, third].into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(ms(1000));
    cluster.kill(third);
    cluster.start(emptied);
    cluster.add_client(ms(10));
    assert_stopped(&mut cluster);
    let why = cluster.nodes[follower].waiting();
    assert!(why.starts_with(&format!("node {}", id(third))), "{why}");
    assert!(why.contains("holds saved commits") && why.contains("force-recover"), "{why}");

    assert_eq!(cluster.request(follower, crate::FORCE), Ok(()));
    cluster.wait_for("a leader", |cluster| cluster.leader() == Some(follower));
}

/// A catalogue's notes would bar them too. With none, only the learner's word does.
#[test]
fn two_old_disks_give_way_to_a_learner_that_has_the_commits() {
    for arbiter in Arbiter::BOTH {
        let (mut cluster, [first, second, third]) = with_a_learner(6, arbiter);
        let old = [first, second].map(|node| (node, cluster.nodes[node].machine.disk().copy()));
        cluster.start(third);
        cluster.await_health();
        await_commit(&mut cluster);
        old.into_iter().for_each(|(node, disk)| cluster.swap_disk(node, disk));
        [first, third].into_iter().for_each(|node| cluster.start(node));
        cluster.run_for(ms(2000));
        cluster.kill(third);
        cluster.start(second);
        assert_stopped(&mut cluster);
    }
}

#[test]
fn a_learner_with_entries_that_were_never_saved_does_not_hold_up_an_election() {
    let (mut cluster, nodes @ [leader, follower, third]) = with_a_learner(7, Arbiter::Catalogue);
    let last = |cluster: &Cluster, node: usize| cluster.nodes[node].status().unwrap().last_index;
    cluster.start(third);
    cluster.wait_for("the learner to be vouched for", |cluster| {
        cluster.nodes[third].waiting().contains("catching up")
    });
    cluster.network.isolate(follower);
    cluster.run_for(ms(400));
    assert!(last(&cluster, third) > last(&cluster, follower));
    nodes.into_iter().for_each(|node| cluster.power_loss(node, Survival::Everything));
    cluster.empty_disk(leader);
    cluster.network.heal();
    nodes.into_iter().for_each(|node| cluster.start(node));
    await_commit(&mut cluster);
    cluster.finish();
}

/// Asks for a repair of `node`, and says whether it begins within a second. If so, the node gives up
/// its copy, as a fetch does first on a disk with no room for two, and is killed.
fn dismantle(cluster: &mut Cluster, node: usize) -> bool {
    assert_eq!(cluster.request(node, Request::Repair(0)), Ok(()));
    let begins = cluster.run_until(ms(1000), |cluster| cluster.nodes[node].store().is_none());
    if begins {
        cluster.kill(node);
        let files = Files::new(cluster.nodes[node].machine.process().env().disk, 1);
        files.create_dir(Name::Dismantled.dir()).unwrap();
        files.publish(Name::Dismantled, &[]).unwrap();
    }
    begins
}

fn black_out(cluster: &mut Cluster) {
    (0..3).for_each(|node| cluster.power_loss(node, Survival::Everything));
    cluster.network.heal();
}

/// The third node still looks healthy, and lacks the last commits.
#[test]
fn a_repair_drops_nothing_that_only_the_leader_also_holds() {
    for seed in 0..8 {
        let (mut cluster, nodes @ [leader, damaged, third]) = loaded(seed);
        cluster.network.starved.insert(third);
        await_commit(&mut cluster);
        let (start, is_dismantled) = (cluster.world.now(), dismantle(&mut cluster, damaged));
        let gap = cluster.history.longest_gap(start, cluster.world.now());
        black_out(&mut cluster);
        cluster.empty_disk(leader);
        nodes.into_iter().for_each(|node| cluster.start(node));
        cluster.finish();
        assert!(!is_dismantled && gap < ms(400), "seed {seed}: commits stopped for {gap:?}");
    }
}

/// Either could be spared, but not both, and the leader hears of them in the same round.
#[test]
fn two_damaged_followers_never_both_go_unfed() {
    for seed in 0..8 {
        let (mut cluster, [_, followers @ ..]) = loaded(seed);
        let start = cluster.world.now();
        for node in followers {
            cluster.slow_down(node, ms(2));
            assert_eq!(cluster.request(node, Request::Repair(0)), Ok(()));
        }
        cluster.wait_for("two repairs", |it| it.counts.get("images installed") == Some(&2));
        let gap = cluster.history.longest_gap(start, cluster.world.now());
        assert!(gap < ms(50), "seed {seed}: commits stopped for {gap:?}");
        cluster.finish();
    }
}

/// The leader proposes the absent node's demotion, and hears from it before that is an entry.
#[test]
fn no_repair_relies_on_a_voter_whose_demotion_is_on_its_way() {
    for (seed, has_written) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut cluster, [leader, damaged, absent]) = loaded(seed);
        cluster.stop_clients();
        cluster.run_for(ms(300));
        cluster.pause(absent);
        cluster.run_for(ms(1000));
        assert_eq!(cluster.request(damaged, Request::Repair(0)), Ok(()));
        cluster.run_for(cluster.timing.demotion - ms(1150));
        if has_written {
            // With no commit just before, the leader first proposes a trial of the disks.
            cluster.add_client(ms(20));
            cluster.run_for(ms(50 + 10 * seed));
        }
        // This stops the jobs of its store, and not its replica.
        cluster.nodes[leader].process.pause();
        cluster.run_for(ms(300));
        cluster.resume(absent);
        let is_in_repair = |cluster: &Cluster| cluster.nodes[damaged].store().is_none();
        let span = ms(if has_written { 100 } else { 5 });
        assert!(!cluster.run_until(span, is_in_repair), "seed {seed}: the repair did not wait");
        cluster.nodes[leader].process.resume();
        cluster.wait_for("a repair", is_in_repair);
        let status = cluster.nodes[leader].status().unwrap();
        assert!(status.members[absent].voter && !status.changing, "seed {seed}: {status:?}");
        cluster.finish();
    }
}

#[test]
fn a_disk_may_be_lost_during_a_repair() {
    for seed in 0..8 {
        let (mut cluster, nodes @ [leader, damaged, third]) = loaded(seed);
        cluster.slow_down(third, ms(10));
        assert!(dismantle(&mut cluster, damaged), "seed {seed}");
        black_out(&mut cluster);
        cluster.empty_disk([leader, third][seed as usize % 2]);
        nodes.into_iter().for_each(|node| cluster.start(node));
        cluster.finish();
    }
}

/// The leader's old log names two voters, and the other of them has no log left to contradict it.
#[test]
fn a_node_that_gave_up_its_log_does_not_help_an_old_disk_to_win() {
    let (mut cluster, [leader, follower, third]) = with_a_learner(8, Arbiter::Catalogue);
    let old = cluster.nodes[leader].machine.disk().copy();
    cluster.start(third);
    assert_eq!(cluster.await_health(), leader);
    await_commit(&mut cluster);
    assert!(dismantle(&mut cluster, follower));
    black_out(&mut cluster);
    cluster.swap_disk(leader, old);
    [leader, follower].into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(ms(3000));
    let why = cluster.nodes[leader].waiting();
    assert!(why.starts_with(&format!("node {}", id(follower))), "{why}");
    cluster.start(third);
    cluster.finish();
}

#[test]
fn two_disks_that_are_lost_during_a_repair_are_noticed() {
    let (mut cluster, nodes @ [leader, damaged, third]) = loaded(9);
    let old = cluster.nodes[third].machine.disk().copy();
    await_commit(&mut cluster);
    cluster.stop_clients();
    assert!(dismantle(&mut cluster, damaged));
    black_out(&mut cluster);
    cluster.empty_disk(leader);
    cluster.swap_disk(third, old);
    nodes.into_iter().for_each(|node| cluster.start(node));
    assert!(!cluster.run_until(ms(12_000), |cluster| cluster.leader().is_some()));
    let why = cluster.nodes[third].waiting();
    assert!(why.contains("knows of saved commits") && why.contains("force-recover"), "{why}");

    assert_eq!(cluster.request(third, crate::FORCE), Ok(()));
    cluster.wait_for("a leader", |cluster| cluster.leader() == Some(third));
}

/// Before the first commit is returned, an image holds no entry, and so names no members.
#[test]
fn a_node_whose_image_was_empty_is_no_empty_disk() {
    let mut cluster = Cluster::created(10);
    let leader = cluster.await_health();
    assert_eq!(cluster.request((leader + 1) % 3, Request::Repair(0)), Ok(()));
    cluster.wait_for("an image", |cluster| cluster.counts.contains_key("images installed"));
    black_out(&mut cluster);
    cluster.empty_disk(leader);
    (0..3).for_each(|node| cluster.start(node));
    cluster.finish();
}
