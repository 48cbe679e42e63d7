//! The quick set of storms. The binary runs any number.

use rayon::prelude::*;
use shardroot_cluster_sim::{growth_storm, storm, succession_storm, traced_storm};

#[test]
fn every_promise_holds() {
    let run = |seed| {
        std::panic::catch_unwind(|| storm(seed)).unwrap_or_else(|_| panic!("seed {seed} failed"))
    };
    let runs: Vec<_> = (0..600).into_par_iter().map(run).collect();
    for what in [
        "images installed",
        "starts with a damaged store",
        "starts with a dismantled store",
        "restarts after a disk error",
        "nodes that learned of their removal",
    ] {
        assert!(
            runs.iter().filter(|counts| counts.contains_key(what)).count() > 10,
            "too few {what}"
        );
    }
}

#[test]
fn every_promise_holds_while_a_lone_node_grows() {
    let run = |seed| {
        let counts = std::panic::catch_unwind(|| growth_storm(seed));
        counts.unwrap_or_else(|_| panic!("seed {seed} failed"))
    };
    let runs: Vec<_> = (0..200).into_par_iter().map(run).collect();
    for what in ["lone stores enrolled", "growths begun again", "restarts after a disk error"] {
        let count = runs.iter().filter(|counts| counts.contains_key(what)).count();
        assert!(count > 10, "too few {what}");
    }
}

#[test]
fn every_promise_holds_among_former_members() {
    let run = |seed| {
        let counts = std::panic::catch_unwind(|| succession_storm(seed));
        counts.unwrap_or_else(|_| panic!("seed {seed} failed"))
    };
    let runs: Vec<_> = (0..60).into_par_iter().map(run).collect();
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
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        let [first, second] = [seed; 2].map(traced_storm);
        assert!(first.messages.len() > 100 && first.files.len() > 10, "seed {seed} did nothing");
        assert_eq!((first.counts, first.ended), (second.counts, second.ended), "seed {seed}");
        assert!(first.messages == second.messages, "seed {seed} sent other messages");
        assert!(first.files == second.files, "seed {seed} left other bytes on its disks");
    }
}
