//! The rules hold within small bounds, each is needed, and demoting a dead voter pays.

use shardroot_model::{Bounds, Partition, State, Step, Weakening, only};
use stateright::Model;

const THREADS: usize = 2;

fn bounds(campaigns: u8, restarts: u8, changes: u8) -> Bounds {
    Bounds { campaigns, restarts, changes, commit_below: 0, repairs: false, hangs: false }
}

fn with_repairs(bounds: Bounds) -> Bounds {
    Bounds { repairs: true, ..bounds }
}

fn with_hangs(bounds: Bounds) -> Bounds {
    Bounds { hangs: true, ..bounds }
}

#[test]
fn the_rules_hold() {
    for (voters, bounds) in [
        (3, bounds(2, 2, 0)),
        (3, bounds(1, 2, 1)),
        (2, bounds(1, 2, 1)),
        (3, Bounds { commit_below: 2, ..bounds(1, 2, 0) }),
        (3, with_repairs(Bounds { commit_below: 2, ..bounds(1, 2, 0) })),
        (2, with_repairs(bounds(1, 2, 1))),
        (3, with_hangs(bounds(2, 2, 0))),
        (2, with_hangs(bounds(2, 2, 0))),
    ] {
        let report = Partition::new(3, voters, bounds).explore(THREADS);
        assert_eq!(report.failure, None, "{voters} voters, {bounds:?}");
        assert!(report.saves && report.states > 10_000, "{report:?}");
    }
}

#[test]
fn the_rules_hold_while_one_voter_becomes_three() {
    for bounds in [bounds(2, 1, 1), bounds(1, 1, 2), Bounds { commit_below: 2, ..bounds(1, 1, 1) }]
    {
        let report = Partition::new(3, 1, bounds).explore(THREADS);
        assert_eq!(report.failure, None, "{bounds:?}");
        assert!(report.saves && report.states > 5_000, "{bounds:?}: {report:?}");
    }
}

#[test]
fn the_rules_hold_among_former_members_and_a_replay_needs_its_witness() {
    let partition = Partition::succeeded(bounds(1, 2, 0));
    let report = partition.clone().explore(THREADS);
    assert_eq!(report.failure, None);
    assert!(report.saves && report.states > 1_000, "{report:?}");
    for weakening in [Weakening::ReplayUnwitnessed, Weakening::OldDiskAmongFormerMembers] {
        let weakened = Partition { weakening: Some(weakening), ..partition.clone() };
        assert!(weakened.explore(THREADS).failure.is_some(), "{weakening:?} did no harm");
    }
}

#[test]
fn each_rule_is_needed() {
    for (weakening, voters, bounds) in [
        (Weakening::TrustTheDisk, 3, bounds(1, 1, 0)),
        (Weakening::CountUntrustedAcks, 3, bounds(1, 1, 0)),
        (Weakening::CountUntrustedVotes, 3, bounds(2, 1, 0)),
        (Weakening::TrustUnwrittenVotes, 3, with_hangs(bounds(2, 2, 0))),
        (Weakening::OneDiskRecordsATerm, 2, with_hangs(bounds(2, 2, 0))),
        (Weakening::VouchOnAMajority, 3, bounds(1, 1, 0)),
        (Weakening::TrustBeforeCatchingUp, 3, bounds(2, 1, 0)),
        (Weakening::VoteAgainInATerm, 3, bounds(2, 1, 0)),
        (Weakening::VoteInAnEarlierElection, 3, bounds(2, 2, 0)),
        (Weakening::NewVotersOnly, 3, bounds(1, 1, 1)),
        (Weakening::LearnersCampaign, 2, bounds(2, 2, 0)),
        (Weakening::LearnersAskTooMuch, 3, bounds(0, 0, 1)),
        (Weakening::SoleVotersAlwaysBid, 1, bounds(2, 1, 1)),
        (Weakening::RepairAtOnce, 3, with_repairs(bounds(1, 2, 0))),
        (Weakening::IgnoreWitnesses, 2, with_repairs(bounds(1, 2, 1))),
        (Weakening::TwoDisksLost, 3, bounds(2, 2, 0)),
        (Weakening::SoleVotersDiskLost, 1, bounds(1, 1, 1)),
    ] {
        let weakened =
            Partition { weakening: Some(weakening), ..Partition::new(3, voters, bounds) };
        assert!(weakened.explore(THREADS).failure.is_some(), "{weakening:?} did no harm");
    }
}

/// A search finds the harm of such a win only among tens of millions of states.
#[test]
fn an_unwritten_vote_does_not_count_while_voters_change() {
    let partition = Partition::new(3, 2, with_hangs(bounds(1, 0, 1)));
    let mut steps = Vec::new();
    partition.actions(&partition.start, &mut steps);
    let promotion = steps.into_iter().find(|it| matches!(it, Step::Propose { .. })).unwrap();
    let wins = |vote| {
        let steps = [
            promotion.clone(),
            Step::Append { reign: 0, node: 2, len: 2 },
            Step::Campaign { node: 2 },
            Step::Vote { reign: 1, node: 0 },
            vote,
        ];
        let take = |state: State, step| partition.next_state(&state, step).unwrap();
        let state = steps.into_iter().fold(partition.start.clone(), take);
        partition.next_state(&state, Step::Win { reign: 1 }).is_some()
    };
    assert!(wins(Step::Vote { reign: 1, node: 1 }));
    assert!(!wins(Step::VoteUnwritten { reign: 1, node: 1 }));
}

/// Node 0 leads, and node 2 has long been away. Says whether anything can be saved again, with
/// that node demoted and with it kept, after `restarted` nodes restart and `gone` never returns.
fn heals(restarted: &[usize], gone: usize) -> [bool; 2] {
    [2, 3].map(|voters| {
        let mut partition =
            Partition::new(3, voters, Bounds { commit_below: 2, ..bounds(1, 0, 0) });
        let restart =
            |state: State, &node| partition.next_state(&state, Step::Restart { node }).unwrap();
        partition.start = restarted.iter().fold(partition.start.clone(), restart);
        partition.down = only(gone);
        let report = partition.explore(THREADS);
        assert_eq!(report.failure, None);
        report.saves
    })
}

#[test]
fn demoting_a_dead_voter_lets_the_others_restart() {
    assert_eq!(heals(&[1], 2), [true, false]);
    assert_eq!(heals(&[0], 2), [true, false]);
    assert_eq!(heals(&[0, 1], 2), [true, false]);
}

#[test]
fn demoting_costs_only_when_the_absent_voter_never_restarted() {
    assert_eq!(heals(&[], 1), [false, true]);
    assert_eq!(heals(&[2], 1), [false, false]);
}
