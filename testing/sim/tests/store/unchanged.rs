//! A commit that was answered and changed nothing does not run when it is sent again.

use shardroot_sim::Survival;
use shardroot_store::{Cause, Commit, CommitError, Expect};

use crate::node::Node;
use crate::roomy_options;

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

        for again in [same, claim.clone()] {
            let outcome = node.store.commit(again);
            assert!(
                matches!(outcome, Err(CommitError::Refused(Cause::Superseded, _))),
                "{outcome:?}"
            );
        }
        assert_eq!(node.store.commit(saved), Ok(receipt));
        assert_eq!(node.store.commit(claim.id("bob", 3)).unwrap().seq, 3);
    }
}

#[test]
#[should_panic(expected = "the repeat ran")]
fn a_repeat_does_not_run_if_the_restart_came_before_any_other_commit() {
    let mut node = Node::new(roomy_options(4, 1 << 20));
    let claim =
        Commit::new().when(1, "title", Expect::Present).put(1, "title", "bob's").id("bob", 1);
    assert!(matches!(node.store.commit(claim.clone()), Err(CommitError::Conflict(_))));
    node.store.close().unwrap();
    node.reopen();
    node.store.commit(Commit::new().put(1, "title", "new")).unwrap();
    assert!(node.store.commit(claim).is_err(), "the repeat ran");
}
