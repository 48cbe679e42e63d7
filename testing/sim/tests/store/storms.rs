//! A quick, fixed set of the seeded runs. The `storm` binary runs as many as you like.

use rayon::prelude::*;
use shardroot_sim::{Tally, born_storm, ring_storm, storm};

use crate::Context;

#[test]
fn a_thousand_storms_break_no_promise() {
    let run = |seed| {
        let _context = Context(format!("storm --replay {seed}"));
        storm(seed, false)
    };
    let tally = (0..1000).into_par_iter().map(run).reduce(Tally::default, Tally::merged);
    let must_happen = [
        "saved",
        "conflict",
        "refused",
        "unknown",
        "retries",
        "reads",
        "failed opens",
        "failed syncs",
        "crashes inside a job",
        "logs removed",
        "tables removed",
        "commit-log files removed",
    ];
    for what in must_happen {
        assert!(tally.counts.get(what) > Some(&100), "too few {what}: {tally:?}");
    }
}

#[test]
fn a_commit_with_born_can_be_repeated_whatever_its_answer_was() {
    let run = |seed| {
        let _context = Context(format!("storm --replay {seed}"));
        born_storm(seed, false)
    };
    let tally = (0..300).into_par_iter().map(run).reduce(Tally::default, Tally::merged);
    assert!(tally.counts["unsaved commits repeated under a later fence"] > 100, "{tally:?}");
}

#[test]
fn reads_that_are_suspended_while_the_store_goes_on_are_right() {
    let run = |seed| {
        let _context = Context(format!("storm --replay {seed}"));
        ring_storm(seed, false)
    };
    let tally = (0..300).into_par_iter().map(run).reduce(Tally::default, Tally::merged);
    for what in ["resumed reads", "resumed reads that gave up", "compactions under reads"] {
        assert!(tally.counts.get(what) > Some(&20), "too few {what}: {tally:?}");
    }
}

#[test]
fn a_seed_replays_call_for_call() {
    for seed in 0..25 {
        assert_eq!(storm(seed, false), storm(seed, false), "seed {seed}");
    }
}
