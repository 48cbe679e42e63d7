//! A commit that was answered and changed nothing does not run when it is sent again.

use std::sync::mpsc;

use shardroot_sim::{CallKind, Fault, Survival};
use shardroot_store::{Cause, Commit, CommitError, Expect, Identity, Outcome, limits};

use crate::node::{MINUTE, Node};
use crate::roomy_options;

/// The forms that the Rust client and Python's of 0.3.0 make, and another.
const NAMES: [&str; 3] = ["507f1f77bcf86cd799439011", "py-507f1f77bcf86cd799439011", "bob"];
/// So many clients with conflicts can wait for a record.
const MANY: u32 = 1 << 15;

fn dated(mut commit: Commit) -> Commit {
    commit.id.as_mut().unwrap().since = Some(0);
    commit
}

fn born(node: &Node, mut commit: Commit) -> Commit {
    commit.id.as_mut().unwrap().born = Some(node.store.fence());
    commit
}

/// A conflict until there is a title.
fn claim(client: &str) -> Commit {
    let claim = Commit::new().when(1, "title", Expect::Present).put(1, "title", "claimed");
    claim.id(client.to_owned(), 1)
}

fn title() -> Commit {
    Commit::new().put(1, "title", "new")
}

/// With no `born`, a verdict that no record has is given only in words.
fn assert_unrecorded(outcome: Outcome, verdict: &str) {
    let Err(CommitError::Unknown(Cause::Forgotten, why)) = &outcome else { panic!("{outcome:?}") };
    assert!(why.contains(&format!("applied nothing ({verdict}")), "{why}");
}

fn with_conflict() -> Node {
    let node = Node::new(roomy_options(4, 1 << 20));
    assert_unrecorded(node.store.commit(claim("bob")), "conflict");
    node
}

fn crash(node: &mut Node) {
    node.machine.power_loss(Survival::Nothing);
    node.reopen();
}

fn assert_superseded(node: &Node, commit: Commit) {
    let outcome = node.store.commit(commit);
    let is_refused = matches!(outcome, Err(CommitError::Refused(Cause::Superseded, _)));
    assert!(is_refused, "the repeat ran: {outcome:?}");
}

#[test]
fn a_repeat_does_not_replace_a_later_value_after_a_restart() {
    for crashes in [false, true] {
        let mut node = Node::new(roomy_options(4, 1 << 20));
        let saved = Commit::new().put(1, "title", "old").id("ann", 1);
        let receipt = node.store.commit(saved.clone()).unwrap();
        let same = Commit { skip_unchanged: true, ..saved.clone().id("ann", 2) };
        let claim = Commit::new().when(1, "title", Expect::Value("new".into()));
        let claim = claim.put(1, "title", "bob's").id("bob", 1);
        assert_unrecorded(node.store.commit(same.clone()), "unchanged");
        assert_unrecorded(node.store.commit(claim.clone()), "conflict");
        node.store.commit(Commit::new().id("bob", 2)).unwrap();
        node.store.commit(Commit::new().put(1, "title", "new")).unwrap();
        assert_eq!(node.store.commit(same.clone()), Ok(receipt));
        assert!(matches!(node.store.commit(claim.clone()), Err(CommitError::Conflict(_))));
        match crashes {
            true => node.machine.power_loss(Survival::Nothing),
            false => node.store.close().unwrap(),
        }
        node.reopen();

        assert_superseded(&node, same);
        assert_superseded(&node, claim.clone());
        assert_eq!(node.store.commit(saved), Ok(receipt));
        assert_eq!(node.store.commit(claim.id("bob", 3)).unwrap().seq, 3);
    }
}

#[test]
fn a_repeat_does_not_run_behind_a_change_that_was_ordered_before_its_answer() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    node.store.submit(claim("bob"), |it| assert!(matches!(it, Err(CommitError::Conflict(_)))));
    node.store.commit(title()).unwrap();
    crash(&mut node);
    assert_superseded(&node, claim("bob"));
}

#[test]
fn a_used_number_outlasts_a_batch_that_is_refused() {
    for is_own in [false, true] {
        let mut node = with_conflict();
        let refused = if is_own { born(&node, title().id("bob", 2)) } else { title() };
        node.process.set_hook(|call| match (call.kind, call.name().and_then(|it| it.shard())) {
            (CallKind::Write, Some(_)) => Fault::Fail,
            _ => Fault::None,
        });
        assert!(matches!(node.store.commit(refused), Err(CommitError::Refused(..))));
        node.process.clear_hook();
        node.store.commit(title()).unwrap();
        crash(&mut node);
        assert_superseded(&node, claim("bob"));
    }
}

#[test]
fn a_repeat_does_not_run_once_the_limit_that_made_it_invalid_allows_it() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    let rule = |commit: Commit, at| commit.set_retention(format!("{at}/"), MINUTE);
    node.store.commit((0..limits::RULES).fold(Commit::new(), rule)).unwrap();
    let one_more = rule(Commit::new(), limits::RULES).id("bob", 1);
    assert_unrecorded(node.store.commit(one_more.clone()), "invalid");
    node.store.commit(Commit::new().remove_retention("0/")).unwrap();
    crash(&mut node);
    assert_superseded(&node, one_more);
}

#[test]
fn a_repeat_does_not_run_after_a_close_that_wrote_anyway() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    node.store.commit(Commit::new().put(2, "other", "key")).unwrap();
    node.world.run_for(MINUTE);
    assert_unrecorded(node.store.commit(claim("bob")), "conflict");
    node.store.close().unwrap();
    node.reopen();
    node.store.commit(title()).unwrap();
    assert_superseded(&node, claim("bob"));
}

#[test]
fn a_conflict_is_listed_by_the_next_change_whatever_its_name() {
    for name in NAMES {
        let mut node = Node::new(roomy_options(4, 1 << 20));
        node.store.forward(dated(claim(name)), drop);
        node.store.commit(title()).unwrap();
        crash(&mut node);
        assert_superseded(&node, dated(claim(name)));
    }
}

#[test]
fn a_commit_of_conditions_alone_uses_up_its_identity_whatever_its_name() {
    for name in NAMES {
        let mut node = Node::new(roomy_options(4, 1 << 20));
        let check = |key| dated(Commit::new().when(1, key, Expect::Absent).id(name, 1));
        let first = node.store.commit(check("k")).unwrap();
        let other = node.store.commit(check("another"));
        assert!(matches!(other, Err(CommitError::Invalid(_))), "{name}: {other:?}");
        node.store.commit(title()).unwrap();
        assert_eq!(node.store.commit(check("k")), Ok(first));
        crash(&mut node);
        assert_superseded(&node, check("another"));
    }
}

#[test]
fn a_conflict_whose_caller_never_heard_of_it_is_judged_again_if_it_is_born_again() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    node.store.forward(born(&node, claim("bob")), drop);
    node.store.commit(Commit::new().put(2, "other", "key")).unwrap();
    crash(&mut node);
    let again = born(&node, claim("bob"));
    assert!(matches!(node.store.commit(again.clone()), Err(CommitError::Conflict(_))));
    node.store.commit(title()).unwrap();
    crash(&mut node);
    assert_superseded(&node, again);
}

#[test]
fn a_repeat_does_not_run_if_the_restart_came_before_any_other_commit() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    let claim = born(&node, claim("bob"));
    assert!(matches!(node.store.commit(claim.clone()), Err(CommitError::Conflict(_))));
    crash(&mut node);
    node.store.commit(title()).unwrap();
    assert_superseded(&node, claim);
}

#[test]
fn a_repeat_does_not_run_after_a_close_that_had_nothing_to_write() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    node.store.close().unwrap();
    node.reopen();
    let claim = born(&node, claim("bob"));
    assert!(matches!(node.store.commit(claim.clone()), Err(CommitError::Conflict(_))));
    node.store.close().unwrap();
    node.reopen();
    node.store.commit(title()).unwrap();
    assert_superseded(&node, claim);
}

#[test]
fn without_born_a_repeat_on_a_quiet_store_is_decided_for_good_at_the_same_root() {
    for born in [None, Some(Identity::FINDS_OUT)] {
        let mut node = with_conflict();
        let (head, mut repeat) = (node.store.head(), claim("bob"));
        repeat.id.as_mut().unwrap().born = born;
        assert_eq!(node.store.commit(repeat.clone()).unwrap_err().kind(), "conflict");
        node.world.run_for(MINUTE);
        node.process.set_hook(|call| {
            assert!(!matches!(call.kind, CallKind::Write | CallKind::Sync), "{call}");
            Fault::None
        });
        assert_eq!(node.store.commit(repeat).unwrap_err().kind(), "conflict");
        node.process.clear_hook();
        assert_unrecorded(node.store.commit(claim("ann")), "conflict");
        assert_eq!(node.store.commit(claim("ann")).unwrap_err().kind(), "conflict");
        crash(&mut node);
        assert_eq!(node.store.head(), head);
        node.store.commit(title()).unwrap();
        assert_superseded(&node, claim("bob"));
        assert_superseded(&node, claim("ann"));
    }
}

/// Bug 1280.
#[test]
#[should_panic(expected = "a commit that changed nothing has written")]
fn without_born_the_repeat_of_a_failed_add_writes_nothing() {
    let node = Node::new(roomy_options(4, 1 << 20));
    node.store.commit(title()).unwrap();
    let (records, failing) = (node.store.stats().records, Commit::new().add(1, "title", 1));
    assert_unrecorded(node.store.commit(failing.clone().id("bob", 1)), "conflict");
    assert_eq!(node.store.stats().records, records);
    assert_eq!(node.store.commit(failing.id("bob", 1)).unwrap_err().kind(), "conflict");
    assert!(node.store.stats().records == records, "a commit that changed nothing has written");
}

/// The store cannot tell this from a first attempt, which is why that was answered *unknown*.
#[test]
fn without_born_such_a_repeat_runs_once() {
    let mut node = with_conflict();
    crash(&mut node);
    node.store.commit(title()).unwrap();
    let receipt = node.store.commit(claim("bob")).unwrap();
    assert_eq!((receipt.seq, node.store.commit(claim("bob"))), (2, Ok(receipt)));
}

#[test]
fn a_saved_commit_keeps_its_receipt_under_any_fence() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    let (saved, other) = (born(&node, title().id("ann", 1)), born(&node, claim("ann")));
    let receipt = node.store.commit(saved.clone()).unwrap();
    crash(&mut node);
    assert_eq!(node.store.commit(saved), Ok(receipt));
    assert!(matches!(node.store.commit(other), Err(CommitError::Invalid(_))));
}

#[test]
fn a_refusal_for_its_fence_also_stops_an_attempt_that_is_still_on_its_way() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    let first = born(&node, title().id("ann", 1));
    crash(&mut node);
    let delayed = born(&node, first.clone());
    assert_superseded(&node, first);
    assert_superseded(&node, delayed);
}

#[test]
fn any_number_of_commits_are_shut_out_with_no_write_and_for_good() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    let lost = Vec::from_iter((0..3 * MANY).map(|at| born(&node, title().id(at.to_string(), 1))));
    node.world.run_for(MINUTE);
    node.process.set_hook(|call| {
        assert!(!matches!(call.kind, CallKind::Write | CallKind::Sync), "{call}");
        Fault::None
    });
    for commit in &lost {
        let id = commit.id.clone().map(|id| Identity { born: id.born.map(|it| !it), ..id });
        assert_superseded(&node, Commit { id, ..Commit::new() });
    }
    let assert_shut_out =
        |node: &Node| lost.iter().step_by(997).for_each(|it| assert_superseded(node, it.clone()));
    assert_shut_out(&node);
    node.process.clear_hook();
    crash(&mut node);
    assert_shut_out(&node);
}

/// No client waits for the answer to these before it sends a commit of another name.
#[test]
fn a_failed_rule_or_append_is_listed_by_the_first_change_that_is_ordered_behind_it() {
    let rule = |commit: Commit, number| commit.set_retention(format!("{number}/"), 1000 * MINUTE);
    let last = "m/99999999999999999999";
    for first in [rule(Commit::new(), limits::RULES), Commit::new().append(1, "m/", "")] {
        let first = dated(first.id(NAMES[0], 1));
        let mut node = Node::new(roomy_options(4, 1 << 20));
        node.store.commit((0..limits::RULES).fold(Commit::new(), rule).put(1, last, "")).unwrap();
        node.store.forward(first.clone(), drop);
        node.store.commit(Commit::new().remove_retention("0/").delete(1, last)).unwrap();
        crash(&mut node);
        assert_superseded(&node, first);
    }
}

/// No client waits for the answer to these, and their listing may be left out.
#[test]
fn a_failed_rule_or_append_does_not_run_behind_a_later_commit_however_many_conflicts_wait() {
    let rule = |commit: Commit, number| commit.set_retention(format!("{number}/"), 1000 * MINUTE);
    let last = "m/99999999999999999999";
    for first in [rule(Commit::new(), limits::RULES), Commit::new().append(1, "m/", "")] {
        let mut node = Node::new(roomy_options(4, 1 << 20));
        node.store.commit((0..limits::RULES).fold(Commit::new(), rule).put(1, last, "")).unwrap();
        for client in 0..MANY {
            let outcome = node.store.commit(claim(&format!("{client:027}")));
            assert_unrecorded(outcome, "conflict");
        }
        let second = Commit::new().remove_retention("0/").delete(1, last);
        let send_both = |node: &Node| {
            let (stream, (done, outcomes)) = (node.store.stream(), mpsc::channel());
            for mut commit in [first.clone().id("ann", 1), second.clone().id("bob", 1)] {
                commit.id.as_mut().unwrap().fence = Some(node.store.fence());
                let done = done.clone();
                stream.submit(commit, move |outcome| drop(done.send(outcome)));
            }
            node.world.run_for(MINUTE);
            Vec::from_iter(outcomes.try_iter())
        };
        send_both(&node);
        crash(&mut node);
        let outcomes = send_both(&node);
        assert!(outcomes.len() == 2 && node.store.head().seq < 3, "it ran: {outcomes:?}");
        // Its caller has heard of the failure by the time that it opens a new stream.
        assert_eq!(node.store.commit(second.id("bob", 1)).unwrap().seq, 2);
    }
}
