//! The rules hold within small bounds, each is needed, and demoting a dead voter pays.

use shardroot_model::{Bounds, Partition, Relief, State, Step, Voters, Weakening, only};
use stateright::Model;

const THREADS: usize = 2;

fn bounds(campaigns: u8, restarts: u8, changes: u8) -> Bounds {
    let (repairs, hangs, catalogue, reliefs, confirms, own_witness) = Default::default();
    Bounds {
        campaigns,
        restarts,
        changes,
        commit_below: 0,
        repairs,
        hangs,
        catalogue,
        reliefs,
        confirms,
        own_witness,
    }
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

fn with_reliefs(bounds: Bounds) -> Bounds {
    Bounds { reliefs: true, ..with_catalogue(bounds) }
}

#[test]
fn the_rules_hold_through_reliefs_and_each_of_theirs_is_needed() {
    let partition = Partition::new(3, 2, with_reliefs(bounds(2, 1, 0)));
    let report = partition.clone().explore(THREADS);
    assert_eq!(report.failure, None);
    assert!(report.saves && report.states > 100_000, "{report:?}");
    let mut unannounced = Partition::new(3, 2, with_reliefs(bounds(2, 1, 0)));
    unannounced.start = State::healthy(3, Voters::settled(0b011));
    let changing = Partition::new(3, 2, with_reliefs(bounds(1, 1, 1)));
    let with_terms = Partition::new(3, 2, with_reliefs(bounds(3, 1, 0)));
    for (weakening, partition) in [
        (Weakening::RelieveUntrusted, &partition),
        (Weakening::RelieveUnannounced, &unannounced),
        (Weakening::RelieveUnlisted, &partition),
        (Weakening::RivalReliefs, &partition),
        (Weakening::SuddenReliefs, &changing),
        (Weakening::VouchUnwarily, &partition),
        (Weakening::ElectUnwarily, &partition),
        (Weakening::AnyTermWillDo, &with_terms),
        (Weakening::FeedTheRelieved, &partition),
    ] {
        let weakened = Partition { weakening: Some(weakening), ..partition.clone() };
        assert!(weakened.explore(THREADS).failure.is_some(), "{weakening:?} did no harm");
    }
}

#[test]
fn a_relief_heals_the_loss_of_either_voter_unless_the_other_has_restarted() {
    let heals = |restarted: &[usize], gone| {
        let mut partition = Partition::new(3, 2, with_reliefs(bounds(1, 0, 0)));
        assert_eq!(partition.start.saved.voters().relief, Relief::Allowed);
        restarted.iter().for_each(|&node| partition.start.restart(node));
        partition.down = only(gone);
        partition.explore(THREADS).saves
    };
    assert_eq!(
        [heals(&[], 0), heals(&[], 1), heals(&[2], 1), heals(&[0], 1)],
        [true, true, true, false]
    );
}

#[test]
fn a_quorum_may_elect_if_an_operator_truly_says_that_its_disks_are_not_old() {
    let confirms = |bounds| Bounds { confirms: true, ..bounds };
    let mut partition = Partition::new(3, 3, confirms(bounds(1, 2, 0)));
    assert_eq!(partition.clone().explore(THREADS).failure, None);
    let weakened = Partition {
        weakening: Some(Weakening::ConfirmOldDisks),
        ..Partition::new(3, 3, confirms(bounds(2, 1, 0)))
    };
    assert!(weakened.explore(THREADS).failure.is_some());
    (0..3).for_each(|node| partition.start.restart(node));
    partition.down = only(2);
    assert!(partition.explore(THREADS).saves);
}

/// Each of `replaced` has had its place taken by a new node, in turn, and all that stayed have the
/// whole log. One that was `told` has its own demotion, and any other its log from before that.
fn after_replacements(replaced: &[usize], told: &[usize], emptied: &[usize]) -> Partition {
    let bounds = Bounds { own_witness: true, ..bounds(1, 1, 0) };
    let mut partition = Partition::new(3 + replaced.len(), 3, bounds);
    let state = &mut partition.start;
    for (&old, new) in replaced.iter().zip(3..) {
        let stay = state.saved.voters().all() & !only(old);
        for incoming in [stay, stay | only(new)] {
            let steps = [Voters { incoming, ..state.saved.voters() }, Voters::settled(incoming)];
            let knows = incoming | if told.contains(&old) { state.saved.voters().all() } else { 0 };
            state.saved.extend(steps);
            for node in (0..state.nodes.len()).filter(|&node| knows & only(node) != 0) {
                state.nodes[node].log = state.saved.clone();
            }
        }
        state.nodes[old].trusted = false;
        partition.former |= only(old);
    }
    emptied.iter().for_each(|&node| state.nodes[node] = Default::default());
    (state.reigns[0].log, state.reigns[0].committed) = (state.saved.clone(), state.saved.end());
    partition
}

/// So a removal waits while the one before it is unaccounted for.
#[test]
fn three_voters_are_their_own_witness_while_only_the_last_to_leave_may_have_an_old_log() {
    let holds = |partition: Partition| partition.explore(THREADS).failure.is_none();
    assert!(holds(after_replacements(&[], &[], &[])));
    for emptied in [&[][..], &[1]] {
        assert!(holds(after_replacements(&[1], &[], emptied)));
    }
    for emptied in [&[][..], &[1], &[2], &[1, 2]] {
        assert!(holds(after_replacements(&[1, 2], &[1], emptied)), "{emptied:?}");
    }
    let unaccounted = after_replacements(&[1, 2], &[], &[2]);
    assert!(holds(Partition { down: only(1), ..unaccounted.clone() }));
    assert!(!holds(unaccounted));
}
