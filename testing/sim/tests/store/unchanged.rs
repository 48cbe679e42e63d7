//! A commit that was answered and changed nothing does not run when it is sent again.

use shardroot_sim::{CallKind, Fault, Survival};
use shardroot_store::{Cause, Commit, CommitError, Expect, limits};

use crate::node::{MINUTE, Node};
use crate::roomy_options;

/// A conflict until there is a title.
fn claim(client: &str) -> Commit {
    let claim = Commit::new().when(1, "title", Expect::Present).put(1, "title", "claimed");
    claim.id(client.to_owned(), 1)
}

fn title() -> Commit {
    Commit::new().put(1, "title", "new")
}

fn with_conflict() -> Node {
    let node = Node::new(roomy_options(4, 1 << 20));
    assert!(matches!(node.store.commit(claim("bob")), Err(CommitError::Conflict(_))));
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
        assert_eq!(node.store.commit(same.clone()), Ok(receipt));
        assert!(matches!(node.store.commit(claim.clone()), Err(CommitError::Conflict(_))));
        node.store.commit(Commit::new().id("bob", 2)).unwrap();
        node.store.commit(Commit::new().put(1, "title", "new")).unwrap();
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
    for refused in [title(), title().id("bob", 2)] {
        let mut node = with_conflict();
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
    assert!(matches!(node.store.commit(one_more.clone()), Err(CommitError::Invalid(_))));
    node.store.commit(Commit::new().remove_retention("0/")).unwrap();
    crash(&mut node);
    assert_superseded(&node, one_more);
}

#[test]
fn a_repeat_does_not_run_after_a_close_that_wrote_anyway() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    node.store.commit(Commit::new().put(2, "other", "key")).unwrap();
    node.world.run_for(MINUTE);
    assert!(matches!(node.store.commit(claim("bob")), Err(CommitError::Conflict(_))));
    node.store.close().unwrap();
    node.reopen();
    node.store.commit(title()).unwrap();
    assert_superseded(&node, claim("bob"));
}

#[test]
fn a_conflict_whose_caller_never_heard_of_it_is_judged_again_if_a_client_named_it() {
    let mut named = claim("0123456789abcdef01234567");
    named.id.as_mut().unwrap().since = Some(0);
    let mut node = Node::new(roomy_options(4, 1 << 20));
    node.store.forward(named.clone(), drop);
    node.store.commit(Commit::new().put(2, "other", "key")).unwrap();
    crash(&mut node);
    assert!(matches!(node.store.commit(named.clone()), Err(CommitError::Conflict(_))));
    node.store.commit(title()).unwrap();
    crash(&mut node);
    assert_superseded(&node, named);
}

#[test]
#[should_panic(expected = "the repeat ran")]
fn a_repeat_does_not_run_if_the_restart_came_before_any_other_commit() {
    let mut node = with_conflict();
    crash(&mut node);
    node.store.commit(title()).unwrap();
    assert_superseded(&node, claim("bob"));
}

#[test]
#[should_panic(expected = "the repeat ran")]
fn a_repeat_does_not_run_after_a_close_that_had_nothing_to_write() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    node.store.close().unwrap();
    node.reopen();
    assert!(matches!(node.store.commit(claim("bob")), Err(CommitError::Conflict(_))));
    node.store.close().unwrap();
    node.reopen();
    node.store.commit(title()).unwrap();
    assert_superseded(&node, claim("bob"));
}

#[test]
fn a_stand_in_lasts_from_the_first_change_that_is_ordered_behind_it() {
    let named = |commit: Commit, number| {
        let mut commit = commit.id("py-0123456789abcdef01234567", number);
        commit.id.as_mut().unwrap().since = Some(0);
        commit
    };
    let mut node = Node::new(roomy_options(4, 1 << 20));
    node.store.forward(named(Commit::new(), 2), drop);
    node.store.commit(title()).unwrap();
    crash(&mut node);
    assert_superseded(&node, named(Commit::new().put(1, "title", "old"), 1));
}

/// No client waits for the answer to these before it sends a commit of another name.
#[test]
fn a_failed_rule_or_append_is_listed_by_the_first_change_that_is_ordered_behind_it() {
    let rule = |commit: Commit, number| commit.set_retention(format!("{number}/"), 1000 * MINUTE);
    let last = "m/99999999999999999999";
    for first in [rule(Commit::new(), limits::RULES), Commit::new().append(1, "m/", "")] {
        let mut first = first.id("0123456789abcdef01234567", 1);
        first.id.as_mut().unwrap().since = Some(0);
        let mut node = Node::new(roomy_options(4, 1 << 20));
        node.store.commit((0..limits::RULES).fold(Commit::new(), rule).put(1, last, "")).unwrap();
        node.store.forward(first.clone(), drop);
        node.store.commit(Commit::new().remove_retention("0/").delete(1, last)).unwrap();
        crash(&mut node);
        assert_superseded(&node, first);
    }
}
