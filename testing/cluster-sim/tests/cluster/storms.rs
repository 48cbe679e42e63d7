//! The quick set of storms. The binary runs any number.

use std::collections::BTreeMap;

use rayon::prelude::*;
use shardroot_cluster_sim::{
    Arbiter, double_storm, growth_storm, hang_storm, member_storm, region_storm, sick_storm,
    stop_storm, storm, succession_storm, takeover_storm, traced_storm, upgrade_storm,
};

type Counts = BTreeMap<&'static str, u64>;

type Storm = fn(u64, Arbiter) -> Counts;

fn run_seeds(storm: Storm, seeds: u64) -> Vec<Counts> {
    run_with(Arbiter::Catalogue, storm, seeds)
}

fn run_with(arbiter: Arbiter, storm: Storm, seeds: u64) -> Vec<Counts> {
    let run = |seed| {
        std::panic::catch_unwind(|| storm(seed, arbiter))
            .unwrap_or_else(|_| panic!("seed {seed} failed"))
    };
    (0..seeds).into_par_iter().map(run).collect()
}

#[test]
fn every_promise_holds() {
    let runs = run_seeds(storm, 600);
    for what in [
        "images installed",
        "starts with a damaged store",
        "starts with a dismantled store",
        "restarts after a disk error",
        "nodes that learned of their removal",
        "resets of a live leader's connections",
    ] {
        assert!(
            runs.iter().filter(|counts| counts.contains_key(what)).count() > 10,
            "too few {what}"
        );
    }
}

#[test]
fn every_promise_holds_while_a_lone_node_grows() {
    let runs = run_seeds(growth_storm, 200);
    for what in ["lone stores enrolled", "growths begun again", "restarts after a disk error"] {
        let count = runs.iter().filter(|counts| counts.contains_key(what)).count();
        assert!(count > 10, "too few {what}");
    }
}

#[test]
fn every_promise_holds_among_former_members() {
    let runs = run_seeds(succession_storm, 60);
    for what in [
        "emptied spares",
        "replaced machines that were never wiped",
        "replays cut short",
        "replays stranded among former members",
        "old disks among former members",
    ] {
        let count = runs.iter().filter(|counts| counts.contains_key(what)).count();
        assert!(count > 5, "too few {what}");
    }
}

#[test]
fn every_promise_holds_while_disks_hang() {
    let runs = run_seeds(hang_storm, 100);
    for what in ["elections that waited out a hung disk", "votes forgotten with a hung disk"] {
        let count = runs.iter().filter(|counts| counts.contains_key(what)).count();
        assert!(count > 10, "too few {what}");
    }
}

#[test]
fn every_promise_holds_while_members_change() {
    let runs = run_seeds(member_storm, 60);
    for what in
        ["changes of members that are overwritten", "new nodes that caught up beside a slow voter"]
    {
        let count = runs.iter().filter(|counts| counts.contains_key(what)).count();
        assert!(count > 5, "too few {what}");
    }
}

#[test]
fn every_promise_holds_through_planned_stops() {
    let runs = run_seeds(stop_storm, 60);
    for what in
        ["warm-ups", "warm-ups cut short", "restarts after a drain", "stops with no handover"]
    {
        let count = runs.iter().filter(|counts| counts.contains_key(what)).count();
        assert!(count > 5, "too few {what}");
    }
}

#[test]
fn every_promise_holds_while_nodes_are_sick() {
    let runs = run_seeds(sick_storm, 40);
    for what in ["sick leaders that gave way", "changes of the leaders' zone"] {
        let count = runs.iter().filter(|counts| counts.contains_key(what)).count();
        assert!(count > 3, "too few {what}");
    }
}

#[test]
fn a_takeover_fences_the_old_region_and_keeps_what_its_survivor_had() {
    let runs = run_seeds(|seed, _| takeover_storm(seed), 200);
    for what in [
        "quick takeovers",
        "takeovers under long leases",
        "takeovers in the middle of a switch",
        "commits that were lost",
    ] {
        assert!(runs.iter().any(|counts| counts.contains_key(what)), "no storm had {what}");
    }
}

#[test]
fn every_promise_holds_in_two_regions() {
    let runs = run_seeds(|seed, _| region_storm(seed), 60);
    for what in ["blows in the middle of a switch", "regions cut off", "regions removed and added"]
    {
        let count = runs.iter().filter(|counts| counts.contains_key(what)).count();
        assert!(count > 10, "too few {what}");
    }
}

#[test]
fn every_promise_holds_through_double_faults() {
    let runs = run_seeds(double_storm, 60);
    for what in ["reliefs", "reliefs that a disk forgets", "quorums confirmed"] {
        let count = runs.iter().filter(|counts| counts.contains_key(what)).count();
        assert!(count > 3, "too few {what}");
    }
}

#[test]
fn every_promise_holds_in_a_partition_that_is_its_own_witness() {
    let storms: [(Storm, u64); 2] = [(storm, 30), (succession_storm, 20)];
    let runs =
        storms.into_iter().flat_map(|(storm, seeds)| run_with(Arbiter::Itself, storm, seeds));
    assert!(runs.filter(|counts| counts.contains_key("former nodes called off")).count() > 2);
}

#[test]
fn every_promise_holds_through_an_upgrade() {
    let runs = run_seeds(upgrade_storm, 150);
    for what in [
        "rises that are struck before they are saved",
        "nodes taken back",
        "last old voters upgraded beside a drain",
        "nodes that go back below the floor",
        "images installed",
    ] {
        let count = runs.iter().filter(|counts| counts.contains_key(what)).count();
        assert!(count > 5, "too few {what}");
    }
}

#[test]
fn every_promise_holds_with_no_catalogue_and_an_operator_who_confirms() {
    let storms: [(Storm, u64); 5] = [
        (storm, 150),
        (growth_storm, 100),
        (succession_storm, 30),
        (hang_storm, 30),
        (member_storm, 20),
    ];
    let runs =
        storms.into_iter().flat_map(|(storm, seeds)| run_with(Arbiter::Operator, storm, seeds));
    assert!(runs.filter(|counts| counts.contains_key("confirmations")).count() > 30);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        let [first, second] = [seed; 2].map(traced_storm);
        assert!(first.messages.len() > 100 && first.files.len() > 10, "seed {seed} did nothing");
        assert_eq!((first.counts, first.ended), (second.counts, second.ended), "seed {seed}");
        assert!(first.messages == second.messages, "seed {seed} sent other messages");
        assert!(first.files == second.files, "seed {seed} left other bytes on its disks");
    }
}
