//! Python's client shuts out an unknown commit with an empty *stand-in* under a higher number.
//! It takes any later `seq` as proof that this is saved, and so it takes a refusal as `superseded`.

use shardroot_sim::{SimDisk, Survival};
use shardroot_store::{Cause, Commit, CommitError, Expect, Outcome};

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
