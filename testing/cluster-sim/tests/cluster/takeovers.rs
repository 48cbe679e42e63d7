//! The short lease, and the takeover that counts on it.

use shardroot_cluster_sim::{Catalogue, Cluster, ms};
use shardroot_replication::{Input, LEASE_WAIT, Request, Role};
use shardroot_store::Commit;

const TAKE_OVER: Request = Request::TakeOver { others_are_off: false };

/// An idle partition that has had its standbys for long enough, its leader, and those.
fn settled(seed: u64) -> (Cluster, usize, [usize; 3]) {
    let mut cluster = Cluster::created(seed);
    let west = cluster.add_standbys();
    cluster.run_for(LEASE_WAIT + ms(3000));
    let leader = cluster.await_health();
    (cluster, leader, west)
}

fn any_leads(cluster: &Cluster, nodes: [usize; 3]) -> bool {
    nodes.iter().any(|&node| cluster.nodes[node].status().is_some_and(|it| it.role == Role::Leader))
}

fn lose_home(cluster: &mut Cluster) {
    cluster.cut_region(0);
    cluster.order(true, true);
    cluster.run_for(ms(2000));
}

#[test]
fn a_takeover_serves_within_seconds_and_only_once_home_has_stopped() {
    let (mut cluster, _, west) = settled(1);
    lose_home(&mut cluster);
    assert_eq!(cluster.request(west[0], TAKE_OVER), Ok(()));
    assert!(any_leads(&cluster, [0, 1, 2]), "its lease has not ended yet");
    assert!(cluster.run_until(ms(13_000), |it| any_leads(it, west)));
    assert!(!any_leads(&cluster, [0, 1, 2]));
    cluster.network.heal();
    cluster.run_for(ms(5000));
    assert_eq!(cluster.member_nodes(), west);
    assert!((0..3).all(|node| cluster.ask(node, Input::Read).is_err()));
}

#[test]
fn a_takeover_outwaits_the_leases_from_before_the_standbys() {
    let mut cluster = Cluster::created(2);
    let west = cluster.add_standbys();
    cluster.run_for(ms(5000));
    lose_home(&mut cluster);
    assert_eq!(cluster.request(west[0], TAKE_OVER), Ok(()));
    cluster.run_for(ms(20_000));
    assert!(any_leads(&cluster, [0, 1, 2]) && !any_leads(&cluster, west));
    assert!(cluster.run_until(LEASE_WAIT, |it| any_leads(it, west)));
    assert!(!any_leads(&cluster, [0, 1, 2]));
}

#[test]
fn a_takeover_needs_the_order_the_catalogue_and_two_nodes() {
    let (mut cluster, _, [one, two, three]) = settled(3);
    cluster.cut_region(0);
    let refusal = |cluster: &mut Cluster| {
        cluster.run_for(ms(3000));
        cluster.request(one, TAKE_OVER).unwrap_err().to_string()
    };
    assert!(refusal(&mut cluster).contains("not the one to be active"));
    cluster.order(true, true);
    cluster.catalogue.as_mut().unwrap().is_down = true;
    assert!(refusal(&mut cluster).contains("nothing would stop the missing nodes"));
    cluster.catalogue.as_mut().unwrap().is_down = false;
    [two, three].into_iter().for_each(|node| cluster.kill(node));
    assert!(refusal(&mut cluster).contains("no other node of its region"));
    cluster.start(two);
    cluster.run_for(ms(3000));
    assert_eq!(cluster.request(one, TAKE_OVER), Ok(()));
}

#[test]
fn standbys_that_were_dropped_unawares_cannot_take_over() {
    let (mut cluster, leader, west) = settled(4);
    cluster.cut_region(leader);
    cluster.network.cuts.retain(|cut| cut.1 != Catalogue::PLACE);
    cluster.order(false, false);
    cluster.await_health();
    cluster.run_for(ms(3000));
    lose_home(&mut cluster);
    assert!(cluster.request(west[0], TAKE_OVER).is_err());
}

#[test]
fn the_lease_is_short_only_while_there_are_standbys() {
    let (mut cluster, leader, [standbys @ .., _]) = settled(5);
    let outlasts = |cluster: &mut Cluster, away: &[usize], span| {
        cluster.catalogue.as_mut().unwrap().is_down = true;
        away.iter().for_each(|&node| cluster.kill(node));
        cluster.run_for(span);
        let serves = cluster.leader().is_some();
        cluster.catalogue.as_mut().unwrap().is_down = false;
        away.iter().for_each(|&node| cluster.start(node));
        cluster.await_health();
        cluster.run_for(ms(3000));
        serves
    };
    assert!(outlasts(&mut cluster, &standbys, ms(9000)));
    assert!(!outlasts(&mut cluster, &standbys, ms(10_500)));
    let follower = (cluster.await_health() + 1) % 3;
    assert!(!outlasts(&mut cluster, &[follower], ms(10_500)));
    cluster.order(false, false);
    cluster.await_health();
    cluster.run_for(ms(3000));
    assert!(outlasts(&mut cluster, &[leader], ms(60_000)));
}

#[test]
fn one_standby_and_the_catalogue_stop_nothing_also_under_a_later_leader() {
    let (mut cluster, leader, [standby, ..]) = settled(6);
    cluster.catalogue.as_mut().unwrap().is_down = true;
    cluster.kill(standby);
    assert!(!cluster.run_until(ms(30_000), |it| it.leader() != Some(leader)));
    assert_eq!(cluster.request(leader, Request::HandOver(None)), Ok(()));
    cluster.run_for(ms(30_000));
    let heir = cluster.leader().expect("it has a lease");
    assert!(heir != leader && cluster.ask(heir, Input::Read).is_ok());
}

#[test]
fn so_one_standby_is_not_forced_on_alone_though_its_log_says_that_it_votes() {
    let force =
        Request::ForceRecover { others_are_off: false, one_copy: true, keeps_its_side: false };
    for has_missed_a_switch in [false, true] {
        let (mut cluster, leader, [standby, ..]) = settled(7);
        let alone = if has_missed_a_switch { (leader + 1) % 3 } else { standby };
        let others = Vec::from_iter((0..6).filter(|&node| node != alone));
        let cuts = others.iter().flat_map(|&node| [(alone, node), (node, alone)]);
        cluster.network.cuts.extend(cuts);
        if has_missed_a_switch {
            cluster.run_for(ms(10_000));
            cluster.order(true, true);
        }
        cluster.run_for(ms(20_000));
        let refusal = cluster.request(alone, force.clone()).unwrap_err().to_string();
        assert!(refusal.contains("go on without one standby"), "{refusal}");
    }
}

#[test]
fn two_standbys_that_take_over_stop_a_home_that_still_has_the_third() {
    let (mut cluster, _, [one, two, third]) = settled(8);
    lose_home(&mut cluster);
    cluster.network.cuts.retain(|cut| cut.0 != third && cut.1 != third);
    cluster.network.cuts.extend([one, two].into_iter().flat_map(|it| [(it, third), (third, it)]));
    assert_eq!(cluster.request(one, TAKE_OVER), Ok(()));
    assert!(cluster.run_until(ms(13_000), |it| any_leads(it, [one, two, two])));
    assert!(!any_leads(&cluster, [0, 1, 2]));
}

#[test]
fn standbys_that_are_being_replaced_take_over_and_all_know_from_which_commit() {
    let (mut cluster, leader, west) = settled(11);
    cluster.nodes[leader].store().unwrap().submit(Commit::new().put(0, "k", "v"), drop);
    for old in west {
        crate::replacements::begin_to_replace(&mut cluster, old);
    }
    cluster.run_for(ms(8000));
    let head = cluster.nodes[leader].store().unwrap().head();
    lose_home(&mut cluster);
    assert_eq!(cluster.request(west[0], TAKE_OVER), Ok(()));
    assert!(cluster.run_until(ms(13_000), |it| any_leads(it, west)));
    cluster.kill(west[1]);
    cluster.start(west[1]);
    cluster.run_for(ms(1000));
    for node in west {
        assert_eq!(cluster.nodes[node].status().unwrap().taken_over_at, Some(head));
    }
}
