//! A log that is old, or only half replayed, is not believed about who votes.

mod confirmed;

use shardroot_cluster_sim::{Arbiter, Cluster, ms};
use shardroot_replication::{Request, Role};
use shardroot_sim::SimDisk;
use shardroot_store::Commit;

use crate::{await_commit, id};

const VETERAN: usize = 0;
const DEAD: usize = 1;
const SPARE: usize = 2;
const MEMBERS: [usize; 2] = [3, 4];

/// What a partition went through before its first two machines were replaced.
struct Past {
    /// The last index at which all of the first three voted, and the last with `DEAD` as a learner.
    ends: [u64; 2],
    /// The disk of `VETERAN` at those two times.
    disks: [SimDisk; 2],
}

fn succeeded(seed: u64) -> (Cluster, Past) {
    succeeded_with(seed, Arbiter::Catalogue)
}

fn succeeded_with(seed: u64, arbiter: Arbiter) -> (Cluster, Past) {
    let mut cluster = Cluster::with(seed, arbiter);
    (cluster.options.history, cluster.message_bytes) = (Some(32 << 20), 2 << 10);
    cluster.create();
    cluster.add_client(ms(50));
    let mark = |cluster: &mut Cluster| {
        cluster.run_for(ms(1500));
        let node = &cluster.nodes[VETERAN];
        (node.status().unwrap().last_index, node.machine.disk().copy())
    };
    let three = mark(&mut cluster);
    cluster.kill(DEAD);
    cluster.run_for(cluster.timing.demotion + ms(1000));
    let two = mark(&mut cluster);
    assert_eq!([DEAD, SPARE].map(|old| cluster.replace(old)), MEMBERS);
    cluster.make_spare(SPARE);
    await_commit(&mut cluster);
    (cluster, Past { ends: [three.0, two.0], disks: [three.1, two.1] })
}

/// Has `VETERAN` replay to a little before `end`, and cuts the other members off there.
fn replay_to(cluster: &mut Cluster, end: u64) {
    cluster.empty_disk(VETERAN);
    cluster.start(VETERAN);
    let last = |it: &Cluster| it.nodes[VETERAN].status().map_or(0, |it| it.last_index);
    cluster.wait_for("a replay", |it| last(it) + 25 > end);
    cluster.network.starved.insert(VETERAN);
    MEMBERS.into_iter().for_each(|node| cluster.network.isolate(node));
    cluster.run_for(ms(100));
}

fn assert_none_leads(cluster: &mut Cluster, nodes: &[usize], millis: u64) {
    nodes.iter().for_each(|&node| cluster.start(node));
    let leads = |it: &Cluster, node: usize| {
        it.nodes[node].announced.as_ref().is_some_and(|it| it.role == Role::Leader)
    };
    let is_led = cluster.run_until(ms(millis), |it| nodes.iter().any(|&node| leads(it, node)));
    assert!(!is_led, "an old log has been elected");
}

#[test]
fn half_a_replay_does_not_lead_with_the_vote_of_a_spare() {
    let (mut cluster, past) = succeeded(1);
    replay_to(&mut cluster, past.ends[1]);
    assert_eq!(cluster.nodes[VETERAN].status().unwrap().members.len(), 3);
    cluster.kill(VETERAN);
    assert_none_leads(&mut cluster, &[VETERAN, DEAD, SPARE], 10_000);
    cluster.network.heal();
    cluster.finish();
}

#[test]
fn half_a_replay_does_not_elect_a_machine_that_was_replaced() {
    let (mut cluster, past) = succeeded(2);
    replay_to(&mut cluster, past.ends[0]);
    cluster.kill(VETERAN);
    assert_none_leads(&mut cluster, &[VETERAN, DEAD, SPARE], 10_000);
    cluster.network.heal();
    cluster.finish();
}

#[test]
fn half_a_replay_does_neither_though_an_operator_confirms_it() {
    for (seed, age) in [(1, 1), (2, 0)] {
        let (mut cluster, past) = succeeded_with(seed, Arbiter::Operator);
        replay_to(&mut cluster, past.ends[age]);
        cluster.kill(VETERAN);
        assert_none_leads(&mut cluster, &[VETERAN, DEAD, SPARE], 1000);
        for node in [VETERAN, DEAD] {
            assert!(
                cluster.request(node, Request::Confirm).is_err(),
                "an old log has been elected"
            );
        }
        cluster.network.heal();
        cluster.finish();
    }
}

#[test]
fn an_old_disk_of_one_of_two_voters_does_not_recruit_a_spare() {
    let (mut cluster, Past { disks: [_, old], .. }) = succeeded(3);
    MEMBERS.into_iter().for_each(|node| cluster.network.isolate(node));
    cluster.swap_disk(VETERAN, old);
    assert_none_leads(&mut cluster, &[VETERAN, SPARE], 20_000);
    let why = cluster.nodes[VETERAN].waiting();
    assert!(why.contains("the catalogue knows of") && why.contains("force-recover"), "{why}");
    cluster.network.heal();
    cluster.finish();
}

/// That learner has voted, so with the other voter's its disk would be the second to be lost.
#[test]
fn nor_does_a_second_spare_confirm_it() {
    let (mut cluster, Past { disks: [_, old], .. }) = succeeded(10);
    cluster.make_spare(DEAD);
    MEMBERS.into_iter().for_each(|node| cluster.network.isolate(node));
    cluster.swap_disk(VETERAN, old);
    assert_none_leads(&mut cluster, &[VETERAN, DEAD, SPARE], 20_000);
    assert!(cluster.nodes[VETERAN].waiting().contains("the catalogue knows of"));
    cluster.network.heal();
    cluster.finish();
}

#[test]
fn a_win_by_a_blank_vote_waits_until_the_members_could_have_called() {
    let (mut cluster, Past { disks: [old, _], .. }) = succeeded(4);
    cluster.start(DEAD);
    cluster.run_for(ms(5000));
    MEMBERS.into_iter().for_each(|node| cluster.network.isolate(node));
    cluster.swap_disk(VETERAN, old);
    assert_none_leads(&mut cluster, &[VETERAN, DEAD, SPARE], 2500);
    cluster.network.heal();
    cluster.finish();
}

#[test]
fn an_old_disk_among_former_members_never_leads() {
    for (arbiter, age) in Arbiter::BOTH.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let (mut cluster, past) = succeeded_with(9, arbiter);
        cluster.stop_clients();
        MEMBERS.into_iter().for_each(|node| cluster.kill(node));
        cluster.swap_disk(VETERAN, past.disks[age].copy());
        assert_none_leads(&mut cluster, &[VETERAN, DEAD, SPARE], 10_000);
        MEMBERS.into_iter().for_each(|node| cluster.start(node));
        cluster.finish();
    }
}

/// It has never restarted, so it is still trusted.
#[test]
fn nor_does_a_member_that_was_replaced_while_it_was_cut_off() {
    for arbiter in Arbiter::BOTH {
        let mut cluster = Cluster::with(4, arbiter);
        cluster.create();
        cluster.add_client(ms(50));
        let old = cluster.nodes[VETERAN].machine.disk().copy();
        await_commit(&mut cluster);
        cluster.network.isolate(DEAD);
        assert_eq!([DEAD, SPARE].map(|old| cluster.replace(old)), MEMBERS);
        cluster.make_spare(SPARE);
        await_commit(&mut cluster);
        MEMBERS.into_iter().for_each(|node| cluster.kill(node));
        cluster.swap_disk(VETERAN, old);
        cluster.network.heal();
        assert_none_leads(&mut cluster, &[VETERAN, DEAD, SPARE], 10_000);
        MEMBERS.into_iter().for_each(|node| cluster.start(node));
        cluster.finish();
    }
}

/// A partition that has grown, and its first node's disk from when that voted alone.
fn grown(seed: u64, arbiter: Arbiter) -> (Cluster, SimDisk) {
    let mut cluster = Cluster::with(seed, arbiter);
    cluster.create_alone();
    cluster.add_client(ms(20));
    assert!(cluster.enrol());
    await_commit(&mut cluster);
    let old = cluster.nodes[0].machine.disk().copy();
    (1..3).for_each(|node| cluster.start(node));
    cluster.await_health();
    await_commit(&mut cluster);
    (cluster, old)
}

#[test]
fn an_old_disk_of_a_sole_voter_hears_its_peers_before_it_leads() {
    for seed in 0..4 {
        let (mut cluster, old) = grown(seed, Arbiter::Catalogue);
        cluster.network.isolate(0);
        cluster.swap_disk(0, old);
        assert_none_leads(&mut cluster, &[0], 2500);
        cluster.network.heal();
        cluster.finish();
    }
}

#[test]
fn an_old_disk_of_a_sole_voter_never_leads() {
    for (seed, arbiter) in (9..13).flat_map(|seed| Arbiter::BOTH.map(|it| (seed, it))) {
        let (mut cluster, old) = grown(seed, arbiter);
        cluster.stop_clients();
        cluster.network.isolate(0);
        cluster.swap_disk(0, old);
        assert_none_leads(&mut cluster, &[0], 10_000);
        // Now the others will need its vote.
        (0..3).for_each(|node| cluster.kill(node));
        cluster.network.heal();
        assert_none_leads(&mut cluster, &[0], 10_000);
        if arbiter == Arbiter::Operator {
            assert_none_leads(&mut cluster, &[0, 1], 1000);
        }
        let refusal = cluster.request(0, Request::Confirm).unwrap_err().to_string();
        assert!(refusal.contains("may be an old one"), "seed {seed}: {refusal}");
        (1..3).for_each(|node| cluster.start(node));
        cluster.finish();
    }
}

#[test]
fn an_old_disk_that_names_no_learner_waits_too() {
    let mut cluster = Cluster::new(8);
    cluster.create_alone();
    assert!(cluster.enrol());
    cluster.wait_for("a leader", |it| it.leader().is_some());
    assert_eq!(cluster.request(0, Request::AbandonGrowth), Ok(()));
    let old = cluster.nodes[0].machine.disk().copy();
    let new = [(); 2].map(|()| cluster.add_node());
    new.into_iter().for_each(|node| cluster.start(node));
    let new = new.map(|node| cluster.nodes[node].config.me.clone());
    assert_eq!(cluster.request(0, Request::Grow(new.into())), Ok(()));
    cluster.add_client(ms(20));
    cluster.await_health();
    await_commit(&mut cluster);
    cluster.network.isolate(0);
    cluster.swap_disk(0, old);
    assert_none_leads(&mut cluster, &[0], 2500);
    cluster.network.heal();
    cluster.finish();
}

/// The true partition's term is the later one, and the member with its last commits is down.
#[test]
fn such_a_disk_casts_no_trusted_vote_for_a_member_that_lags() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed);
        cluster.create_alone();
        cluster.add_client(ms(20));
        assert!(cluster.enrol());
        await_commit(&mut cluster);
        let old = cluster.nodes[0].machine.disk().copy();
        for _ in 0..8 {
            cluster.kill(0);
            cluster.start(0);
            await_commit(&mut cluster);
        }
        (1..3).for_each(|node| cluster.start(node));
        cluster.await_health();
        await_commit(&mut cluster);
        cluster.network.isolate(1);
        await_commit(&mut cluster);
        cluster.stop_clients();
        let head = cluster.nodes[0].store().unwrap().head();
        cluster.kill(2);
        cluster.swap_disk(0, old);
        assert_none_leads(&mut cluster, &[0], 5000);
        cluster.network.heal();
        cluster.run_for(ms(10_000));
        assert_eq!(cluster.nodes[1].status().unwrap().leader, None, "seed {seed}");
        cluster.start(2);
        cluster.wait_for("the member that has it all", |it| it.leader() == Some(2));
        assert_eq!(cluster.nodes[2].store().unwrap().head(), head, "seed {seed}");
    }
}

/// A recovery was forced on node 0, which had missed `missed` commits. Node 1 has them, and has come
/// back. Node 3 has taken the place of node 2.
fn forced_once(seed: u64, missed: usize) -> Cluster {
    let mut cluster = Cluster::created(seed);
    cluster.stop(0);
    cluster.wait_for("a leader", |it| it.leader().is_some());
    for _ in 0..missed {
        let store = cluster.nodes[cluster.leader().unwrap()].store().unwrap();
        store.submit(Commit::new().put(0, "k", "given up"), drop);
        cluster.run_for(ms(10));
    }
    cluster.run_for(ms(300));
    (1..3).for_each(|node| cluster.kill(node));
    cluster.start(0);
    assert_eq!(cluster.request(0, crate::FORCE), Ok(()));
    let new = cluster.add_node();
    cluster.start(new);
    let new = cluster.nodes[new].config.me.clone();
    assert_eq!(cluster.request(0, Request::Replace { old: id(2), new }), Ok(()));
    cluster.start(1);
    cluster.run_for(ms(8000));
    assert!(cluster.nodes[1].waiting().contains("holds saved commits"));
    assert_eq!(cluster.status().unwrap().members.iter().filter(|it| it.voter).count(), 2);
    cluster
}

#[test]
fn a_second_recovery_does_not_go_on_from_the_node_that_the_first_left_behind() {
    let mut cluster = forced_once(5, 100);
    cluster.kill(0);
    cluster.run_for(ms(3000));
    let refusal = cluster.request(1, crate::FORCE).unwrap_err().to_string();
    assert!(refusal.starts_with(&format!("node {} ", id(3))), "{refusal}");
    assert_eq!(cluster.request(3, crate::FORCE), Ok(()));
}

#[test]
fn nor_does_it_count_on_that_node() {
    let mut cluster = forced_once(6, 1);
    cluster.kill(3);
    cluster.run_for(ms(3000));
    assert_eq!(cluster.request(0, crate::FORCE), Ok(()));
    cluster.commit_nothing();
}

#[test]
fn a_recovery_heeds_a_rival_that_answers_though_another_has_gone() {
    let (mut cluster, Past { disks: [_, old], .. }) = succeeded_with(11, Arbiter::Operator);
    cluster.stop_clients();
    MEMBERS.into_iter().for_each(|node| cluster.kill(node));
    cluster.swap_disk(VETERAN, old);
    (0..3).for_each(|node| cluster.start(node));
    cluster.history = Default::default();
    assert_eq!(cluster.request(VETERAN, Request::Confirm), Ok(()));
    // That was wrong, and its log comes to end in a later term than theirs.
    for _ in 0..5 {
        let leader = cluster.await_health();
        assert_eq!(cluster.request(leader, Request::HandOver(None)), Ok(()));
    }
    cluster.await_health();
    (0..3).for_each(|node| cluster.kill(node));
    [VETERAN, MEMBERS[0], MEMBERS[1]].into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(ms(1000));
    cluster.kill(MEMBERS[0]);
    cluster.run_for(ms(1000));
    let refusal = cluster.request(VETERAN, crate::FORCE).unwrap_err().to_string();
    assert!(refusal.contains("has saved commits that this node lacks"), "{refusal}");
}

/// The image ends at the last commit, and so names the three voters from before the recovery.
#[test]
fn a_survivor_is_not_taken_for_an_old_disk_beside_its_own_image() {
    for seed in 0..4 {
        let mut cluster = Cluster::with(seed, Arbiter::Operator);
        cluster.create_alone();
        cluster.add_client(ms(20));
        // A lone store's commits reach a peer only in an image.
        cluster.run_for(ms(500));
        assert!(cluster.enrol());
        (1..3).for_each(|node| cluster.start(node));
        cluster.await_health();
        await_commit(&mut cluster);
        cluster.stop_clients();
        cluster.run_for(ms(1000));
        (1..3).for_each(|node| cluster.kill(node));
        cluster.run_for(ms(3000));
        assert_eq!(cluster.request(0, crate::FORCE), Ok(()));
        let new = cluster.add_node();
        cluster.start(new);
        let request = Request::Replace { old: id(1), new: cluster.nodes[new].config.me.clone() };
        assert_eq!(cluster.request(0, request), Ok(()));
        cluster.wait_for("a second voter", |it| crate::votes(it, new));
        assert!(cluster.counts["images installed"] > 2);
    }
}
