//! An operator confirms an old disk by mistake, so it leads. The true members must lose nothing, and go on.

use shardroot_cluster_sim::{Arbiter, Cluster, ms};
use shardroot_replication::{Request, Role};
use shardroot_store::{Commit, Head};

use super::{DEAD, MEMBERS, Past, SPARE, VETERAN, assert_none_leads, grown, succeeded_with};

fn confirm(cluster: &mut Cluster, node: usize) {
    let is_taken = (0..100).any(|_| {
        cluster.run_for(ms(100));
        cluster.request(node, Request::Confirm).is_ok()
    });
    assert!(is_taken, "it does not ask to be confirmed: {}", cluster.nodes[node].waiting());
}

/// Gives the member that leads.
fn assert_members_go_on(cluster: &mut Cluster, head: Head) -> usize {
    cluster.wait_for("a member to lead", |it| it.leader().is_some_and(|node| node != 0));
    let leader = cluster.leader().unwrap();
    assert_eq!(cluster.nodes[leader].store().unwrap().head(), head);
    cluster.run_for(ms(10_000));
    assert!((1..3).all(|node| cluster.nodes[node].store().unwrap().head() == head));
    leader
}

/// Until then the three cannot be told from a partition that has lost its power and one disk.
#[test]
fn an_old_disk_among_former_members_stops_when_a_member_calls() {
    let (mut cluster, Past { disks: [_, old], .. }) = succeeded_with(7, Arbiter::Operator);
    cluster.stop_clients();
    for _ in 0..3 {
        let leader = cluster.await_health();
        assert_eq!(cluster.request(leader, Request::HandOver(None)), Ok(()));
    }
    MEMBERS.into_iter().for_each(|node| cluster.network.isolate(node));
    cluster.swap_disk(VETERAN, old);
    (0..3).for_each(|node| cluster.start(node));
    // Its term may be one that the real partition has had.
    cluster.history = Default::default();
    confirm(&mut cluster, VETERAN);
    cluster.wait_for("the old disk to lead", |it| {
        it.nodes[VETERAN].status().is_some_and(|it| it.role == Role::Leader)
    });
    // No member calls the other two, so together they could go on.
    cluster.kill(DEAD);
    cluster.network.heal();
    cluster.run_for(ms(300));
    assert_none_leads(&mut cluster, &[VETERAN, SPARE], 10_000);
}

/// Its one entry has a higher term than any of theirs, and they need its vote.
#[test]
fn one_that_has_led_does_not_outrank_members_that_start_after_it() {
    for (seed, first) in (0..12).flat_map(|seed| [(seed, 0..3), (seed, 0..2)]) {
        let (mut cluster, old) = grown(seed, Arbiter::Operator);
        cluster.stop_clients();
        cluster.run_for(ms(1000));
        let head = cluster.nodes[1].store().unwrap().head();
        (1..3).for_each(|node| cluster.kill(node));
        cluster.swap_disk(0, old);
        cluster.start(0);
        confirm(&mut cluster, 0);
        cluster.wait_for("it to lead", |it| it.leader() == Some(0));
        if seed < 8 {
            cluster.run_for(ms(1000));
        } else {
            // Nothing on its disk says yet that its entry was saved.
            cluster.kill(0);
        }
        if seed % 2 == 0 {
            cluster.stop(0);
        }
        first.for_each(|node| cluster.start(node));
        cluster.run_for(ms(500));
        assert!(cluster.request(0, crate::FORCE).is_err(), "seed {seed}");
        cluster.wait_for("it to open again", |it| it.nodes[0].status().is_some());
        let refusal = cluster.request(0, crate::FORCE).unwrap_err().to_string();
        let is_too_late = (1..3)
            .any(|it| refusal.contains(&format!("nothing to force: node {} ", crate::id(it))));
        assert!(refusal.contains("old disk") || is_too_late, "seed {seed}: {refusal}");
        cluster.start(2);

        let leader = assert_members_go_on(&mut cluster, head);
        // That one has won by the old disk's vote, and must not take it for the true one.
        cluster.kill(0);
        cluster.start(0);
        cluster.run_for(ms(10_000));
        assert_eq!(cluster.leader(), Some(leader), "seed {seed}");
        cluster.empty_disk(0);
        cluster.start(0);
        cluster.finish();
    }
}

/// Their calls arrive while its first entry is on its way to the disk.
#[test]
fn one_that_has_only_just_won_gives_way_to_members_that_need_its_vote() {
    for seed in 0..4 {
        let (mut cluster, old) = grown(seed, Arbiter::Operator);
        cluster.stop_clients();
        cluster.run_for(ms(1000));
        let head = cluster.nodes[1].store().unwrap().head();
        (1..3).for_each(|node| cluster.kill(node));
        cluster.network.isolate(0);
        cluster.swap_disk(0, old);
        (0..3).for_each(|node| cluster.start(node));
        confirm(&mut cluster, 0);
        cluster.wait_for("it to win", |it| it.nodes[0].status().is_some_and(|it| it.trusted));
        cluster.nodes[0].process.pause();
        cluster.network.heal();
        cluster.run_for(ms(500));
        cluster.nodes[0].process.resume();
        assert_members_go_on(&mut cluster, head);
    }
}

/// Its entries have the same terms and indexes as theirs, and it has more of them or fewer.
#[test]
fn one_that_leads_in_the_members_own_term_is_told_apart() {
    for (seed, has_more) in (0..4).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (mut cluster, old) = grown(seed, Arbiter::Operator);
        let leader = cluster.await_health();
        assert_eq!(cluster.request(leader, Request::HandOver(None)), Ok(()));
        crate::await_commit(&mut cluster);
        let in_the_term = cluster.status().unwrap().last_index;
        if !has_more {
            cluster.run_for(ms(1000));
        }
        cluster.stop_clients();
        cluster.run_for(ms(3000));
        let (head, term) =
            (cluster.nodes[1].store().unwrap().head(), cluster.status().unwrap().term);
        (1..3).for_each(|node| cluster.kill(node));
        cluster.swap_disk(0, old);
        cluster.history = Default::default();
        cluster.start(0);
        confirm(&mut cluster, 0);
        cluster.wait_for("it to lead", |it| it.leader() == Some(0));
        assert_eq!(cluster.status().unwrap().term, term);
        let is_short = |it: &Cluster| match has_more {
            true => it.nodes[0].store().unwrap().head().seq < head.seq + 30,
            false => it.status().unwrap().last_index < in_the_term + 3,
        };
        while is_short(&cluster) {
            cluster.nodes[0].store().unwrap().submit(Commit::new().put(0, "k", "old disk"), drop);
            cluster.run_for(ms(50));
        }
        (1..3).for_each(|node| cluster.start(node));
        let says_so = |it: &Cluster| {
            let why = it.nodes[0].status().and_then(|status| status.waiting);
            why.is_some_and(|why| why.contains("this node holds saved commits"))
        };
        assert!(cluster.run_until(ms(10_000), says_so), "its log passes for theirs");
        assert_members_go_on(&mut cluster, head);
    }
}

#[test]
fn one_that_hears_them_too_late_stops_and_the_others_go_on() {
    for seed in 0..4 {
        let (mut cluster, old) = grown(seed, Arbiter::Operator);
        cluster.stop_clients();
        cluster.network.isolate(0);
        cluster.swap_disk(0, old);
        // Each start takes a higher term, so its term is not the one that gives way.
        for _ in 0..5 {
            cluster.kill(0);
            cluster.start(0);
            cluster.run_for(ms(2000));
            cluster.history = Default::default();
            confirm(&mut cluster, 0);
            cluster.run_for(ms(500));
        }
        cluster.network.heal();
        cluster.run_for(ms(300));
        assert_none_leads(&mut cluster, &[0], 5000);
        assert!(cluster.nodes[0].waiting().contains("holds saved commits"), "seed {seed}");
        cluster.commit_nothing();
    }
}
