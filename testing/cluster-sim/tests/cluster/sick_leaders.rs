//! A sick leader gives way within 3 s, and no other does.

use std::time::Duration;

use rayon::prelude::*;
use shardroot_cluster_sim::{Cluster, Sickness, ms};
use shardroot_replication::{HomeZone, Input, Request};

use crate::{await_commit, id, loaded};

const LONG: Duration = Duration::from_secs(3600);

fn elections(cluster: &Cluster) -> u64 {
    cluster.counts["elections"]
}

fn sick_seeds() -> u64 {
    std::env::var("SICK_SEEDS").map_or(3, |it| it.parse().unwrap())
}

fn await_heir(cluster: &mut Cluster, leader: usize) -> Duration {
    cluster.wait_for("an heir", |it| it.leader().is_some_and(|it| it != leader))
}

#[test]
fn a_sick_leader_gives_way_within_3_s_and_once() {
    let seeds = sick_seeds();
    for sickness in Sickness::CURABLE {
        let give_way = |seed| {
            let (mut cluster, [leader, ..]) = loaded(seed);
            cluster.sicken(leader, sickness, LONG);
            let took = await_heir(&mut cluster, leader);
            cluster.run_for(ms(1000));
            await_commit(&mut cluster);
            assert_eq!(elections(&cluster), 2, "{sickness:?}, seed {seed}");
            took
        };
        let mut times: Vec<_> = (0..seeds).into_par_iter().map(give_way).collect();
        times.sort();
        let (median, longest) = (times[times.len() / 2], times[times.len() - 1]);
        println!("{sickness:?}: {median:?} at the median, {longest:?} at most");
        assert!(longest < ms(3000), "{sickness:?}: {times:?}");
    }
}

#[test]
fn followers_that_are_often_a_little_slow_do_not_excuse_its_pauses() {
    (0..3).into_par_iter().for_each(|seed| {
        let (mut cluster, [leader, followers @ ..]) = loaded(seed);
        followers.into_iter().for_each(|node| cluster.sicken(node, Sickness::Jitter, LONG));
        cluster.run_for(ms(2000));
        assert_eq!(elections(&cluster), 1, "seed {seed}");
        cluster.sicken(leader, Sickness::Pauses, LONG);
        let took = await_heir(&mut cluster, leader);
        assert!(took < ms(3000), "seed {seed}: {took:?}");
    });
}

#[test]
fn a_starved_leader_beside_a_crowded_follower_gives_way_to_the_other() {
    let cases = [Sickness::Starvation, Sickness::Crowding].map(|it| [(it, 0), (it, 1)]).concat();
    cases.into_par_iter().for_each(|(sickness, crowded)| {
        let (mut cluster, [leader, followers @ ..]) = loaded(crowded as u64);
        cluster.sicken(followers[crowded], Sickness::Crowding, LONG);
        cluster.sicken(leader, sickness, LONG);
        let took = await_heir(&mut cluster, leader);
        assert!(took < ms(3000), "{sickness:?}: {took:?}");
        cluster.run_for(ms(5000));
        assert_eq!((cluster.leader(), elections(&cluster)), (Some(followers[1 - crowded]), 2));
    });
}

#[test]
fn sick_followers_and_a_sickness_of_all_three_move_nobody() {
    let cases = Sickness::CURABLE.map(|it| [(it, 1..2), (it, 1..3), (it, 0..3)]).concat();
    cases.into_par_iter().for_each(|(sickness, places)| {
        let (mut cluster, nodes) = loaded(0);
        if sickness != Sickness::Seclusion || places.start > 0 {
            nodes[places.clone()].iter().for_each(|&node| cluster.sicken(node, sickness, LONG));
            cluster.run_for(ms(5000));
            assert_eq!(elections(&cluster), 1, "{sickness:?} of {places:?}");
        }
    });
}

#[test]
fn nor_does_a_leaders_own_load() {
    let (mut cluster, [leader, ..]) = loaded(0);
    cluster.sicken(leader, Sickness::Overload, LONG);
    cluster.run_for(ms(5000));
    assert_eq!(elections(&cluster), 1);
}

/// On one core, the network's work for a leader counts as another program's.
#[test]
fn nor_a_load_that_also_crowds_its_cores() {
    let (mut cluster, [leader, follower, _]) = loaded(0);
    cluster.sicken(leader, Sickness::Overload, LONG);
    (cluster.nodes[leader].cores.crowding, cluster.nodes[follower].cores.crowding) = (45, 10);
    cluster.run_for(ms(5000));
    assert_eq!(elections(&cluster), 1);
}

#[test]
fn nor_a_moment_of_starvation() {
    let (mut cluster, [leader, ..]) = loaded(0);
    cluster.sicken(leader, Sickness::Starvation, ms(400));
    cluster.run_for(ms(3000));
    assert_eq!(elections(&cluster), 1);
}

#[test]
fn nor_two_bad_moments() {
    let (mut cluster, [leader, ..]) = loaded(0);
    for _ in 0..2 {
        cluster.stall_for(leader, ms(480));
        cluster.run_for(ms(600));
        cluster.stop_for(leader, ms(200));
        cluster.run_for(ms(300));
    }
    assert_eq!(elections(&cluster), 1);
}

#[test]
fn nor_a_caller_that_cannot_reach_a_leader_which_others_use() {
    let (mut cluster, [leader, follower, _]) = loaded(0);
    for _ in 0..20 {
        cluster.deliver(follower, Input::Complaint(leader.to_string(), 0));
        cluster.run_for(ms(250));
    }
    assert_eq!(elections(&cluster), 1);
}

/// Whether a leader stays whose commits fall to a trickle, while so many other callers complain.
fn outlasts(complainants: u64) -> bool {
    let (mut cluster, [leader, follower, _]) = loaded(0);
    cluster.stop_clients();
    cluster.add_client(ms(400));
    for _ in 0..12 {
        for caller in 0..complainants {
            cluster.deliver(follower, Input::Complaint(leader.to_string(), caller));
        }
        cluster.run_for(ms(250));
    }
    elections(&cluster) == 1
}

#[test]
fn nor_as_many_callers_as_still_commit_though_their_commits_have_become_fewer() {
    assert_eq!([1, 2].map(outlasts), [true, false]);
}

/// Gives the leader and its followers those `powers`, and the leader an overload for `span`.
fn overloaded(seed: u64, powers: [u32; 3], span: Duration) -> (Cluster, [usize; 3]) {
    let (mut cluster, nodes) = loaded(seed);
    std::iter::zip(nodes, powers).for_each(|(it, power)| cluster.nodes[it].cores.power = power);
    cluster.sicken(nodes[0], Sickness::Overload, span);
    (cluster, nodes)
}

#[test]
fn an_overloaded_leader_gives_way_to_the_quickest_cores_which_keep_the_lead() {
    (0..sick_seeds()).into_par_iter().for_each(|seed| {
        let (powers, at) = [([100, 200, 170], 1), ([100, 90, 170], 2)][seed as usize % 2];
        let (mut cluster, nodes) = overloaded(seed, powers, ms(3000));
        let took = await_heir(&mut cluster, nodes[0]);
        assert!(took < ms(3000), "seed {seed}: {took:?}");
        cluster.sicken(nodes[at], Sickness::Overload, ms(5000));
        cluster.run_for(ms(5100));
        assert_eq!((cluster.await_health(), elections(&cluster)), (nodes[at], 2), "seed {seed}");
    });
}

#[test]
fn also_while_a_follower_is_away_but_never_to_that_one() {
    [(200, 2), (100, 1)].into_par_iter().for_each(|(power, expected)| {
        let (mut cluster, [_, present, away]) = overloaded(0, [100, power, 400], LONG);
        cluster.run_for(ms(300));
        cluster.kill(away);
        cluster.run_for(ms(5000));
        await_commit(&mut cluster);
        assert_eq!(elections(&cluster), expected);
        assert_eq!(cluster.leader() == Some(present), expected == 2);
    });
}

#[test]
fn nor_back_to_one_that_was_sick() {
    let (mut cluster, nodes) = loaded(0);
    nodes.iter().for_each(|&it| cluster.nodes[it].cores.power = 100);
    cluster.nodes[nodes[0]].cores.power = 200;
    cluster.sicken(nodes[0], Sickness::Pauses, ms(2500));
    await_heir(&mut cluster, nodes[0]);
    cluster.run_for(ms(2500));
    let heir = cluster.await_health();
    cluster.sicken(heir, Sickness::Overload, LONG);
    cluster.run_for(ms(5000));
    assert_eq!(elections(&cluster), 2);
}

#[test]
fn but_not_for_a_small_gain_a_burst_or_a_crowded_heir() {
    let cases = [
        ([100, 150, 150], LONG, 0),
        ([0, 200, 200], LONG, 0),
        ([100, 200, 200], ms(1000), 0),
        ([100, 200, 100], LONG, 30),
    ];
    cases.into_par_iter().for_each(|(powers, span, crowding)| {
        let (mut cluster, [_, follower, _]) = overloaded(0, powers, span);
        cluster.nodes[follower].cores.crowding = crowding;
        cluster.run_for(ms(5000));
        assert_eq!(elections(&cluster), 1, "{powers:?} for {span:?}");
    });
}

/// Clients that reach no leader at all, say.
#[test]
fn a_trouble_that_follows_the_leader_moves_it_less_and_less_often() {
    let mut cluster = Cluster::created(0);
    for _ in 0..600 {
        if let Some(leader) = cluster.leader() {
            cluster.deliver((leader + 1) % 3, Input::Complaint(leader.to_string(), 0));
        }
        cluster.run_for(ms(500));
    }
    assert!((4..=19).contains(&elections(&cluster)), "{}", elections(&cluster));
}

#[test]
fn a_sound_partition_sends_few_probes_and_an_idle_one_none() {
    let (mut cluster, _) = loaded(0);
    cluster.stop_clients();
    let messages = |cluster: &mut Cluster| {
        let before = cluster.network.tape.len();
        cluster.run_for(ms(1000));
        cluster.network.tape.len() - before
    };
    cluster.run_for(ms(1200));
    // Ten heartbeats to each follower, as many probes, and their answers.
    assert!(messages(&mut cluster) <= 80);
    cluster.run_for(ms(2000));
    assert!(messages(&mut cluster) <= 40);
}

/// How many messages the nodes send in `span`.
fn messages_in(cluster: &mut Cluster, span: Duration) -> usize {
    cluster.network.tape.clear();
    cluster.run_for(span);
    cluster.network.tape.len()
}

#[test]
fn only_a_callers_read_is_a_use() {
    for place in 0..2 {
        let mut cluster = Cluster::created(0);
        let node = (cluster.await_health() + place) % 3;
        cluster.run_for(ms(4000));
        assert_eq!(cluster.ask(node, Input::OwnRead), Ok(()));
        cluster.run_for(ms(50));
        assert!(messages_in(&mut cluster, ms(1000)) <= 40);
        assert_eq!(cluster.ask(node, Input::Read), Ok(()));
        assert!(messages_in(&mut cluster, ms(1000)) > 70);
    }
}

/// A partition with a few commits a second, whose nodes have all had slow waits for 20 s.
fn light_and_crowded(seed: u64) -> (Cluster, usize) {
    let mut cluster = Cluster::created(seed);
    let leader = cluster.await_health();
    cluster.add_client(ms(400));
    (0..3).for_each(|node| cluster.sicken(node, Sickness::Jitter, LONG));
    cluster.run_for(ms(20_000));
    (cluster, leader)
}

#[test]
fn a_light_partition_on_crowded_machines_is_seldom_examined() {
    let (mut cluster, _) = light_and_crowded(0);
    // Examinations with no end would make over 600.
    let each_second = messages_in(&mut cluster, ms(40_000)) / 40;
    assert!(each_second < 300, "{each_second}");
    assert_eq!(elections(&cluster), 1);
}

/// Its followers' slow waits excuse some of its pauses, as they would under any load.
#[test]
fn but_its_sick_leader_still_gives_way() {
    for (sickness, limit) in [(Sickness::Starvation, ms(3000)), (Sickness::Pauses, ms(5000))] {
        (0..sick_seeds()).into_par_iter().for_each(|seed| {
            let (mut cluster, leader) = light_and_crowded(seed);
            cluster.sicken(leader, sickness, LONG);
            let took = await_heir(&mut cluster, leader);
            assert!(took < limit, "{sickness:?}, seed {seed}: {took:?}");
        });
    }
}

/// Its sickness is a mild one, which such a spell's waits were worse than.
#[test]
fn a_slow_spell_that_is_over_does_not_shield_a_sick_leader() {
    let cases = [1..2, 1..3, 0..3].map(|slow| [(slow.clone(), 0), (slow, 1)]).concat();
    cases.into_par_iter().for_each(|(slow, seed)| {
        let mut cluster = Cluster::created(seed);
        let leader = cluster.await_health();
        cluster.add_client(ms(400));
        let stutter = |cluster: &mut Cluster, nodes: &[usize], span| {
            nodes.iter().for_each(|&node| _ = cluster.stop_for(node, span));
            cluster.run_for(ms(205));
        };
        let nodes = Vec::from_iter(slow.clone().map(|place| (leader + place) % 3));
        (0..150).for_each(|_| stutter(&mut cluster, &nodes, ms(120)));
        cluster.run_for(ms(5000));
        assert_eq!(elections(&cluster), 1, "{slow:?}, seed {seed}");
        (0..50).for_each(|_| stutter(&mut cluster, &[leader], ms(60)));
        assert_eq!(elections(&cluster), 2, "{slow:?}, seed {seed}");
    });
}

/// Each node has a pause of up to 150 ms and a stall of up to 300, each every 5 s on average, and loses
/// one packet in a hundred. `NOISE_MINUTES` lengthens it.
#[test]
fn noise_that_all_share_moves_nobody() {
    let minutes = std::env::var("NOISE_MINUTES").map_or(1, |it| it.parse().unwrap());
    (0..2).into_par_iter().for_each(|seed| {
        let mut cluster = Cluster::created(seed);
        cluster.add_client(ms(100));
        let mut rng = cluster.world.rng();
        (0..3).for_each(|node| _ = cluster.network.lossy.insert(node, 1));
        for tenth in 0..minutes * 600 {
            for node in 0..3 {
                let mut span = |most: f64| ms(5).mul_f64((most / 5.0).powf(rng.f64()));
                let (pause, stall) = (span(150.0), span(300.0));
                match rng.u8(..50) {
                    0 => _ = cluster.stop_for(node, pause),
                    1 => _ = cluster.stall_for(node, stall),
                    _ => {}
                }
            }
            cluster.run_for(ms(100));
            cluster.network.tape.clear();
            assert_eq!(elections(&cluster), 1, "seed {seed}, after {} s", tenth / 10);
        }
    });
}

fn draw_to(cluster: &Cluster, nodes: &[usize], home: usize) {
    let home = HomeZone { zone: cluster.nodes[home].config.me.zone.clone(), after: ms(1000) };
    nodes
        .iter()
        .for_each(|&it| cluster.nodes[it].config.process.note_home_zone(Some(home.clone())));
}

#[test]
fn leadership_goes_to_its_zone_once_the_node_there_agrees() {
    let (mut cluster, [leader, home, _]) = loaded(0);
    draw_to(&cluster, &[leader], home);
    cluster.run_for(ms(5000));
    assert_eq!(elections(&cluster), 1);
    draw_to(&cluster, &[0, 1, 2], home);
    await_heir(&mut cluster, leader);
    cluster.run_for(ms(5000));
    assert_eq!((cluster.leader(), elections(&cluster)), (Some(home), 2));
    assert_eq!(cluster.counts.get("refused"), None);
}

#[test]
fn but_not_to_a_node_that_is_sick_or_drained() {
    for sickness in [Sickness::Pauses, Sickness::Starvation, Sickness::Stalls, Sickness::Loss] {
        let (mut cluster, [_, home, _]) = loaded(0);
        draw_to(&cluster, &[0, 1, 2], home);
        cluster.sicken(home, sickness, LONG);
        cluster.run_for(ms(5000));
        assert_eq!(elections(&cluster), 1, "{sickness:?}");
    }
    let (mut cluster, [leader, home, _]) = loaded(0);
    draw_to(&cluster, &[0, 1, 2], home);
    assert_eq!(cluster.request(leader, Request::Reserve { node: id(home), token: 1 }), Ok(()));
    cluster.run_for(ms(5000));
    assert_eq!(elections(&cluster), 1);
}

/// No trial shows that clients cannot reach a follower.
#[test]
fn nor_for_five_minutes_to_one_that_was_sick_as_a_leader() {
    let mut cluster = Cluster::created(0);
    let home = cluster.await_health();
    draw_to(&cluster, &[0, 1, 2], home);
    cluster.sicken(home, Sickness::Seclusion, ms(3000));
    await_heir(&mut cluster, home);
    assert!(!cluster.run_until(ms(295_000), |it| it.leader() == Some(home)));
    cluster.wait_for("its return", |it| it.leader() == Some(home));
}

#[test]
fn a_leader_that_takes_no_connection_gives_way_to_its_callers_complaints() {
    let mut cluster = Cluster::created(0);
    let leader = cluster.await_health();
    cluster.network.walled.insert(leader);
    for _ in 0..20 {
        cluster.deliver((leader + 1) % 3, Input::Complaint(leader.to_string(), 0));
        cluster.run_for(ms(250));
    }
    assert!(cluster.leader().is_some_and(|it| it != leader));
}
