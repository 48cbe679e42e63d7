//! Nodes that are only cut off stop before a forced recovery serves.

use std::sync::mpsc::channel;

use shardroot_cluster_sim::{Catalogue, Cluster, ms};
use shardroot_replication::{Fetcher, Input, LEASE_WAIT, Request, Role};
use shardroot_store::Commit;

use crate::replacements::begin_to_replace;
use crate::{assert_stopped, await_commit, loaded};

const WAIT_THEM_OUT: Request =
    Request::ForceRecover { others_are_off: false, one_copy: false, keeps_its_side: false };

fn leads(cluster: &Cluster, node: usize) -> bool {
    cluster.nodes[node].status().is_some_and(|it| it.role == Role::Leader)
}

/// Gives two nodes that reach only each other, and the third.
fn split(seed: u64) -> (Cluster, [usize; 2], usize) {
    let mut cluster = Cluster::created(seed);
    let leader = cluster.await_health();
    let (old, survivor) = ([leader, (leader + 1) % 3], (leader + 2) % 3);
    for node in old {
        cluster.network.cuts.extend([(node, survivor), (survivor, node), (node, Catalogue::PLACE)]);
    }
    cluster.run_for(ms(2000));
    (cluster, old, survivor)
}

#[test]
fn a_recovery_just_after_the_others_have_died_does_not_wait_for_their_votes() {
    let mut cluster = Cluster::created(1);
    cluster.run_for(ms(2000));
    let leader = cluster.await_health();
    [leader, (leader + 1) % 3].into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(ms(50));
    assert_eq!(cluster.request((leader + 2) % 3, WAIT_THEM_OUT), Ok(()));
}

#[test]
fn a_node_whose_leader_has_no_lease_does_not_blame_its_own_disk() {
    let mut cluster = Cluster::created(1);
    let away = (cluster.await_health() + 1) % 3;
    cluster.run_for(ms(2000));
    cluster.catalogue.as_mut().unwrap().is_down = true;
    cluster.kill(away);
    cluster.run_for(LEASE_WAIT + ms(5000));
    let stalls = Vec::from_iter(cluster.nodes.iter().filter_map(|it| it.status()?.stall));
    assert!(matches!(&stalls[..], [why] if why.contains("no leader confirms")), "{stalls:?}");
}

#[test]
fn a_recovery_serves_only_once_the_nodes_that_are_cut_off_have_stopped() {
    let (mut cluster, old, survivor) = split(1);
    assert_eq!(cluster.request(survivor, WAIT_THEM_OUT), Ok(()));
    // Neither an heir nor a restart gains any time.
    cluster.run_for(ms(20_000));
    assert_eq!(cluster.request(old[0], Request::HandOver(None)), Ok(()));
    cluster.kill(survivor);
    cluster.start(survivor);
    assert!(cluster.run_until(LEASE_WAIT * 2, |it| leads(it, survivor)));
    for node in old {
        assert!(!leads(&cluster, node));
        assert!(cluster.ask(node, Input::Read).is_err());
    }
    assert_eq!(cluster.ask(survivor, Input::Read), Ok(()));
}

#[test]
fn without_the_catalogue_a_recovery_needs_the_word_that_the_others_are_off() {
    let (mut cluster, _, survivor) = split(2);
    cluster.catalogue.as_mut().unwrap().is_down = true;
    let refusal = cluster.request(survivor, WAIT_THEM_OUT).unwrap_err();
    assert!(refusal.to_string().contains("--off"), "{refusal}");
    assert_eq!(cluster.request(survivor, crate::FORCE), Ok(()));
}

#[test]
fn that_word_also_ends_a_wait_that_has_begun() {
    let (mut cluster, old, survivor) = split(3);
    assert_eq!(cluster.request(survivor, WAIT_THEM_OUT), Ok(()));
    old.into_iter().for_each(|node| cluster.kill(node));
    assert_eq!(cluster.request(survivor, crate::FORCE), Ok(()));
    assert!(cluster.run_until(ms(2000), |it| leads(it, survivor)));
}

#[test]
fn commits_stop_only_once_a_member_and_the_catalogue_have_both_been_away_for_a_minute() {
    let (mut cluster, [leader, ..]) = loaded(4);
    cluster.catalogue.as_mut().unwrap().is_down = true;
    cluster.run_for(LEASE_WAIT);
    cluster.kill(leader);
    cluster.run_for(ms(60_000));
    await_commit(&mut cluster);
    cluster.run_for(ms(10_000));
    assert_stopped(&mut cluster);
    cluster.catalogue.as_mut().unwrap().is_down = false;
    await_commit(&mut cluster);
    cluster.start(leader);
    cluster.finish();
}

#[test]
fn a_member_that_fetches_is_not_away_whichever_node_it_began_with() {
    for hands_over in [false, true] {
        let mut cluster = Cluster::new(7);
        (cluster.options.history, cluster.replay_rate) = (Some(0), 1);
        (cluster.fetching.rate, cluster.fetching.request_bytes) = (16 << 10, 16 << 10);
        cluster.create();
        cluster.await_health();
        cluster.empty_disk(2);
        cluster.run_for(ms(7000));
        let (leader, mut rng) = (cluster.leader().unwrap(), cluster.world.rng());
        for key in 0..40 {
            let mut value = vec![0; 200 << 10];
            rng.fill(&mut value);
            let commit = Commit::new().put(0, key.to_string(), value);
            cluster.nodes[leader].store().unwrap().submit(commit, drop);
            cluster.run_for(ms(50));
        }
        cluster.start(2);
        cluster.run_for(ms(5000));
        cluster.catalogue.as_mut().unwrap().is_down = true;
        if hands_over {
            assert_eq!(cluster.request(leader, Request::HandOver(None)), Ok(()));
            cluster.run_for(ms(1000));
        }
        let has_stopped = |it: &Cluster| !leads(it, 0) && !leads(it, 1);
        assert!(!cluster.run_until(LEASE_WAIT * 3, has_stopped), "hands over: {hands_over}");
        assert!(cluster.nodes[2].status().is_none(), "the fetch has ended");
        cluster.kill(2);
        assert!(cluster.run_until(LEASE_WAIT, has_stopped));
    }
}

#[test]
fn a_fetch_renews_no_lease_if_its_requests_are_old_or_of_a_later_term() {
    for (later, is_old, renews) in [(0, false, true), (0, true, false), (1 << 28, false, false)] {
        let (mut cluster, [leader, _], away) = split(8);
        let clock = cluster.nodes[leader].process.read_only_env().clock;
        let (term, began) = (cluster.status().unwrap().term + later, clock.monotonic());
        for _ in 0..LEASE_WAIT.as_secs() {
            let answered = if is_old { began } else { clock.monotonic() };
            let fetcher = Fetcher { address: away.to_string(), term, answered, index: 0 };
            cluster.deliver(leader, Input::Fetching(fetcher, Box::new(drop)));
            cluster.run_for(ms(1000));
        }
        assert_eq!(cluster.ask(leader, Input::Read).is_ok(), renews);
    }
}

#[test]
fn removing_a_node_that_is_cut_off_with_the_catalogue_renews_no_lease() {
    let (mut cluster, old, survivor) = split(5);
    let new = begin_to_replace(&mut cluster, survivor);
    cluster.network.cuts.extend([(new, survivor), (survivor, new), (new, Catalogue::PLACE)]);
    cluster.start(new);
    cluster.wait_for("the removal", |it| it.status().is_some_and(|it| it.members.len() == 3));
    assert_eq!(cluster.request(survivor, WAIT_THEM_OUT), Ok(()));
    assert!(cluster.run_until(LEASE_WAIT * 2, |it| leads(it, survivor)));
    assert!(old.iter().all(|&node| !leads(&cluster, node)));
}

#[test]
fn a_second_request_can_accept_one_copy() {
    for others_are_off in [false, true] {
        let (mut cluster, old, survivor) = split(6);
        old.into_iter().for_each(|node| cluster.kill(node));
        for (others_are_off, one_copy) in [(others_are_off, false), (true, true)] {
            let request = Request::ForceRecover { others_are_off, one_copy, keeps_its_side: false };
            assert_eq!(cluster.request(survivor, request), Ok(()));
        }
        assert!(cluster.run_until(ms(2000), |it| leads(it, survivor)));
        assert!(!cluster.nodes[survivor].status().unwrap().awaits_copy);
    }
}

#[test]
fn a_partition_with_no_catalogue_regains_its_copies_after_it_has_accepted_one() {
    let mut cluster = Cluster::new(7);
    cluster.catalogue = None;
    cluster.create();
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    cluster.run_for(ms(2000));
    for one_copy in [false, true] {
        let request =
            Request::ForceRecover { others_are_off: true, one_copy, keeps_its_side: false };
        assert_eq!(cluster.request(0, request), Ok(()));
        cluster.wait_for("a leader", |it| leads(it, 0));
    }
    [1, 2].into_iter().for_each(|node| cluster.make_spare(node));
    [1, 2].into_iter().for_each(|node| cluster.start(node));
    cluster.await_health();
}

#[test]
fn a_survivor_that_was_paused_and_called_off_saves_nothing_as_it_wakes() {
    let (mut cluster, others, survivor) = split(9);
    others.into_iter().for_each(|node| cluster.kill(node));
    assert_eq!(cluster.request(survivor, crate::FORCE), Ok(()));
    cluster.run_for(ms(1000));
    let (store, (done, saved)) = (cluster.nodes[survivor].store().unwrap().clone(), channel());
    cluster.pause(survivor);
    cluster.run_for(ms(5000));
    cluster.network.cuts.insert((survivor, Catalogue::PLACE));
    store.submit(Commit::new().put(0, "late", "v"), move |it| _ = done.send(it.is_ok()));
    cluster.resume(survivor);
    cluster.run_for(ms(5000));
    assert_ne!(saved.try_recv(), Ok(true));
    assert!(cluster.ask(survivor, Input::Read).is_err());
    cluster.network.heal();
    assert!(cluster.run_until(ms(5000), |it| leads(it, survivor)), "nobody went on without it");
}

#[test]
fn two_voters_that_wake_together_give_each_other_no_lease_but_one_that_ran_does() {
    for are_both_paused in [true, false] {
        let (mut cluster, old, _) = split(10);
        let paused = &old[..1 + usize::from(are_both_paused)];
        // Tidings are then on their way as both stop.
        cluster.network.distance = ms(100);
        cluster.run_for(ms(1000));
        paused.iter().for_each(|&node| cluster.pause(node));
        cluster.run_for(ms(2000));
        cluster.network.distance = ms(0);
        paused.iter().for_each(|&node| cluster.resume(node));
        cluster.run_for(ms(5000));
        assert_eq!(old.iter().any(|&node| leads(&cluster, node)), !are_both_paused);
    }
}

/// Bug 1894, where the catalogue can be reached.
#[test]
fn members_that_all_slept_give_the_catalogue_a_moment_to_say_that_they_were_called_off() {
    let (mut other, lost, survivor) = split(12);
    lost.into_iter().for_each(|node| other.kill(node));
    assert_eq!(other.request(survivor, crate::FORCE), Ok(()));
    other.run_for(ms(1000));
    let recovered = other.catalogue.as_ref().unwrap().list.clone();

    for (seed, is_called_off) in (0..12).map(|it| (it, it % 2 == 0)) {
        let mut cluster = Cluster::created(seed);
        let leader = cluster.await_health();
        cluster.run_for(ms(2000));
        let (store, (done, saved)) = (cluster.nodes[leader].store().unwrap().clone(), channel());
        (0..3).for_each(|node| cluster.pause(node));
        cluster.run_for(ms(5000));
        let (elections, catalogue) =
            (cluster.counts["elections"], cluster.catalogue.as_mut().unwrap());
        (catalogue.latency, catalogue.is_down) = (ms(300), !is_called_off);
        if is_called_off {
            catalogue.list = recovered.clone();
        }
        store.submit(Commit::new().put(0, "late", "v"), move |it| _ = done.send(it.is_ok()));
        (0..3).for_each(|node| cluster.resume(node));
        cluster.run_for(ms(2500));
        assert_eq!(saved.try_recv() == Ok(true), !is_called_off, "seed {seed}");
        cluster.run_for(ms(10_000));
        assert_eq!((0..3).any(|node| leads(&cluster, node)), !is_called_off, "seed {seed}");
        assert!(is_called_off || cluster.counts["elections"] == elections, "seed {seed}");
    }
}

#[test]
fn a_leader_that_can_get_no_lease_can_be_forced_on() {
    let (mut cluster, old, away) = split(11);
    cluster.kill(away);
    cluster.run_for(LEASE_WAIT);
    assert!(!old.iter().any(|&node| leads(&cluster, node)));
    assert!(old.iter().any(|&node| cluster.request(node, crate::FORCE).is_ok()));
    assert!(old.iter().any(|&node| leads(&cluster, node)));
}
