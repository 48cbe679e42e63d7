//! The rules hold within small bounds, each is needed, and demoting a dead voter pays.

use shardroot_model::{Bounds, Partition, State, Step, Voters, Weakening, only};
use stateright::Model;

const THREADS: usize = 2;

fn bounds(campaigns: u8, restarts: u8, changes: u8) -> Bounds {
    let (repairs, hangs, catalogue) = Default::default();
    Bounds { campaigns, restarts, changes, commit_below: 0, repairs, hangs, catalogue }
}

fn with_catalogue(bounds: Bounds) -> Bounds {
    Bounds { catalogue: true, ..bounds }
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
fn the_rules_hold_through_a_swap_and_its_old_node_must_stop_bidding() {
    let mut partition = Partition::new(4, 3, bounds(1, 1, 1));
    let voters = Voters { incoming: 0b1011, ..Voters::settled(0b0111) };
    partition.start =
        partition.next_state(&partition.start, Step::Propose { reign: 0, voters }).unwrap();
    let report = partition.clone().explore(THREADS);
    assert_eq!(report.failure, None);
    assert!(report.saves && report.states > 10_000, "{report:?}");
    partition.weakening = Some(Weakening::SwappedVotersCampaign);
    assert!(partition.explore(THREADS).failure.is_some());
}

#[test]
fn the_rules_hold_among_former_members_and_a_replay_needs_its_witness() {
    let partition = Partition::succeeded(bounds(1, 2, 0));
    let report = partition.clone().explore(THREADS);
    assert_eq!(report.failure, None);
    assert!(report.saves && report.states > 1_000, "{report:?}");
    for weakening in [Weakening::ReplayUnwitnessed, Weakening::BlankVotesAskNobody] {
        let weakened = Partition { weakening: Some(weakening), ..partition.clone() };
        assert!(weakened.explore(THREADS).failure.is_some(), "{weakening:?} did no harm");
    }
}

#[test]
fn the_rules_hold_with_a_catalogue_and_no_operator() {
    for partition in [
        Partition::new(3, 1, with_catalogue(bounds(1, 1, 1))),
        Partition::new(3, 3, with_catalogue(bounds(1, 2, 0))),
        Partition::succeeded(with_catalogue(bounds(1, 2, 0))),
    ] {
        let report = partition.explore(THREADS);
        assert_eq!(report.failure, None);
        assert!(report.saves && report.states > 10_000, "{report:?}");
    }
}

#[test]
fn a_member_that_was_replaced_while_it_was_paused_must_ask_too() {
    let mut partition = Partition::succeeded(with_catalogue(bounds(1, 1, 0)));
    partition.start.nodes[1].trusted = true;
    assert_eq!(partition.clone().explore(THREADS).failure, None);
    partition.weakening = Some(Weakening::TrustedCandidatesAskNobody);
    assert!(partition.explore(THREADS).failure.is_some());
}

/// A search from the start finds these only among ten million states or more.
#[test]
fn a_list_must_be_fenced_and_keep_a_voter_until_its_demotion_is_saved() {
    let promote = |reign, outgoing, incoming, len| {
        let save = |voters, len| {
            let append = Step::Append { reign, node: 1, len };
            [Step::Propose { reign, voters }, append, Step::Commit { reign }]
        };
        let list = [Step::Offer { reign, voters: incoming }, Step::List { reign }];
        let joint = Voters { incoming, ..Voters::settled(outgoing) };
        [&list[..], &save(joint, len), &save(Voters::settled(incoming), len + 1)].concat()
    };
    let lead_again = vec![
        Step::Offer { reign: 0, voters: 0b001 },
        Step::Campaign { node: 0 },
        Step::Win { reign: 1 },
        Step::Commit { reign: 1 },
    ];
    let demote = vec![Step::Propose {
        reign: 0,
        voters: Voters { incoming: 0b101, ..Voters::settled(0b111) },
    }];
    for (weakening, bounds, steps) in [
        (Weakening::UnfencedLists, bounds(2, 1, 1), [lead_again, promote(1, 0b001, 0b011, 3)]),
        (
            Weakening::UnlistEarly,
            bounds(1, 1, 3),
            [[promote(0, 0b001, 0b011, 2), promote(0, 0b011, 0b111, 4)].concat(), demote],
        ),
    ] {
        let mut partition = Partition::new(3, 1, with_catalogue(bounds));
        let take = |state: State, step| partition.next_state(&state, step).unwrap();
        partition.start = steps.concat().into_iter().fold(partition.start.clone(), take);
        partition.down = !partition.start.listed.0;
        assert_eq!(partition.clone().explore(THREADS).failure, None);
        partition.weakening = Some(weakening);
        assert!(partition.explore(THREADS).failure.is_some(), "{weakening:?} did no harm");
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
        (Weakening::PromoteUnlisted, 1, with_catalogue(bounds(1, 1, 1))),
        (Weakening::AnyAnswerWillDo, 1, with_catalogue(bounds(1, 1, 1))),
        (Weakening::SoleVotersAskNobody, 1, bounds(1, 1, 1)),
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
