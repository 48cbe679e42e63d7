//! Python's client shuts out an unknown commit with an empty *stand-in* under a higher number.
//! It takes any later `seq` as proof that this is saved, and so it takes a refusal as `superseded`.

use std::sync::mpsc;

use shardroot_sim::{SimDisk, Survival};
use shardroot_store::{Cause, Commit, CommitError, Expect, Outcome, limits};

use crate::node::{MINUTE, Node};
use crate::roomy_options;

/// The store keeps so many verdicts, and so many clients with conflicts can wait for a record.
const MANY: u32 = 1 << 15;

fn of_python(commit: Commit, client: u32, number: u64) -> Commit {
    let mut commit = commit.id(format!("py-{client:024x}"), number);
    commit.id.as_mut().unwrap().since = Some(0);
    commit
}

fn stand_in(node: &Node, client: u32) -> Outcome {
    node.store.commit(of_python(Commit::new(), client, 2))
}

fn conflict(node: &Node, client: u32, number: u64) {
    let claim = Commit::new().when(1, "absent", Expect::Present).put(1, "absent", "");
    let outcome = node.store.commit(claim.id(format!("{client:027}"), number));
    assert!(matches!(outcome, Err(CommitError::Conflict(_))));
}

fn crash(node: &mut Node) {
    node.machine.power_loss(Survival::Nothing);
    node.reopen();
}

fn assert_shut_out(node: &Node, client: u32) {
    let outcome = node.store.commit(of_python(Commit::new().put(1, "title", "old"), client, 1));
    let is_refused = matches!(outcome, Err(CommitError::Refused(Cause::Superseded, _)));
    assert!(is_refused, "the unknown commit ran: {outcome:?}");
}

fn roomy() -> Node {
    Node::new(roomy_options(4, 1 << 20))
}

#[test]
fn a_stand_in_is_listed_however_many_conflicts_wait_for_a_record() {
    let mut node = roomy();
    (0..MANY).for_each(|client| conflict(&node, client, 1));
    stand_in(&node, 0).unwrap();
    node.store.commit(Commit::new().put(1, "title", "new")).unwrap();
    crash(&mut node);
    assert_shut_out(&node, 0);
}

#[test]
fn a_stand_in_that_cannot_wait_for_a_record_is_refused() {
    let mut node = roomy();
    let taken = (0..2 * MANY).take_while(|&client| stand_in(&node, client).is_ok()).count() as u32;
    node.store.commit(Commit::new().put(1, "title", "new")).unwrap();
    node.store.commit(of_python(Commit::new(), taken, 3)).unwrap();
    crash(&mut node);
    assert_shut_out(&node, taken - 1);
}

/// Runs `after` behind a stand-in, and then saves a delete that leaves no room for listings.
fn assert_listed_on_a_full_disk(after: impl FnOnce(&Node)) {
    const DISK: u64 = 16 << 20;
    let disk = SimDisk::new(1);
    disk.set_capacity(DISK);
    let mut node = Node::on(disk.clone(), roomy_options(4, 1 << 20), None);
    node.store.commit(Commit::new().put(1, "title", "new")).unwrap();
    disk.write("filler", &vec![1; (DISK - disk.used()) as usize]);
    (0..MANY / 2).for_each(|client| conflict(&node, client, 1));
    stand_in(&node, 0).unwrap();
    after(&node);
    node.store.commit(Commit::new().delete(1, "title")).unwrap();
    disk.set_capacity(64 * DISK);
    crash(&mut node);
    assert_shut_out(&node, 0);
}

#[test]
fn a_stand_in_is_listed_by_a_delete_that_takes_the_last_room() {
    assert_listed_on_a_full_disk(|_| {});
}

#[test]
fn a_later_conflict_of_its_client_does_not_make_a_stand_ins_listing_optional() {
    assert_listed_on_a_full_disk(|node| {
        let claim = Commit::new().when(1, "absent", Expect::Present).put(1, "absent", "");
        let outcome = node.store.commit(of_python(claim, 0, 3));
        assert!(matches!(outcome, Err(CommitError::Conflict(_))));
    });
}

#[test]
fn a_stand_in_is_not_called_superseded_until_a_record_lists_it() {
    let node = roomy();
    let first = stand_in(&node, 0).unwrap();
    (1..=MANY).for_each(|number| conflict(&node, 0, number.into()));
    assert_eq!(stand_in(&node, 0), Ok(first));
}

/// A client sends no change while its stand-in is refused, so it cannot end this by itself.
#[test]
#[should_panic(expected = "too many clients wait for a record")]
fn a_refused_stand_in_is_taken_later_though_no_other_client_changes_data() {
    let node = roomy();
    let next = (0..2 * MANY).take_while(|&client| stand_in(&node, client).is_ok()).count() as u32;
    node.world.run_for(10 * MINUTE);
    node.store.checkpoint().unwrap();
    node.store.commit(of_python(Commit::new(), next, 3)).unwrap();
}

/// No client waits for the answer to these, and they cannot count on a listing as a stand-in can.
#[test]
fn a_failed_rule_or_append_does_not_run_behind_a_later_commit_however_many_conflicts_wait() {
    let rule = |commit: Commit, number| commit.set_retention(format!("{number}/"), 1000 * MINUTE);
    let last = "m/99999999999999999999";
    for first in [rule(Commit::new(), limits::RULES), Commit::new().append(1, "m/", "")] {
        let mut node = roomy();
        node.store.commit((0..limits::RULES).fold(Commit::new(), rule).put(1, last, "")).unwrap();
        (0..MANY).for_each(|client| conflict(&node, client, 1));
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
