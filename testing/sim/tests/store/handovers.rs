//! A retry that follows its range to another store applies once, and gets its first receipt.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rayon::prelude::*;
use shardroot_sim::{Fault, Survival};
use shardroot_store::catalog::Handover;
use shardroot_store::{Cause, Commit, CommitError, Expect, Identity, Receipt, Scope, Seq, Store};

use crate::moves::{assert_moved, lose_power, node};
use crate::node::Node;
use crate::{Context, roomy_options};

/// A copy's number, which also picks its shard, and its tenure.
type Route = (u32, Seq);

fn add(number: u64, (copy, tenure): Route) -> Commit {
    let scope = Some(Scope { copy, digest: number.to_le_bytes(), group: [0; 8] });
    let id = Some(Identity { scope, ..Identity::new("api", number) });
    Commit { id, ..Commit::new() }.add(copy % 3, "n", 1).under("deed", tenure)
}

fn renew(store: &Store) -> Seq {
    store.commit(Commit::new().put(0, "deed", "")).unwrap().seq
}

/// Nobody waits for the outcome, so its root is never returned.
fn take_unheard(node: &Node, commit: Commit, piece: Handover) {
    drop(node.store.take_over(commit, piece));
    node.world.run_for(Duration::from_millis(50));
}

/// A move up to its take. Numbers 1 and 2 were saved, and 3 met a conflict.
struct Move {
    source: Node,
    target: Node,
    receipts: [Receipt; 2],
    take: Commit,
    last_piece: Handover,
}

impl Move {
    fn sealed() -> Self {
        let (source, target) = (node(), node());
        let old = (1, renew(&source.store));
        let first = source.store.commit(add(1, old)).unwrap();
        let (seq, pieces) = source.store.hand_over(1, 2, 0);
        for piece in pieces {
            take_unheard(&target, Commit::new().put_at(0, "progress", "", seq), piece);
        }
        let second = source.store.commit(add(2, old)).unwrap();
        source.store.commit(add(3, old).when(1, "n", Expect::Absent)).unwrap_err();
        renew(&source.store);
        assert_moved(source.store.commit(add(4, old)));
        let [last_piece] = source.store.hand_over(1, 2, seq).1.try_into().unwrap();
        let take = Commit::new().put_at(2, "n", "2", second.seq).put(0, "deed", "");
        Self { source, target, receipts: [first, second], take, last_piece }
    }

    fn take(&self) {
        take_unheard(&self.target, self.take.clone(), self.last_piece.clone());
    }

    fn route(&self) -> Route {
        (2, self.receipts[1].seq + 1)
    }
}

fn assert_has_the_clients(store: &Store, route: Route, receipts: [Receipt; 2]) {
    store.commit(Commit::new()).unwrap();
    assert_eq!(
        [2, 1].map(|number| store.commit(add(number, route)).unwrap()),
        [receipts[1], receipts[0]]
    );
    let again = store.commit(add(3, route));
    assert!(matches!(again, Err(CommitError::Refused(Cause::Superseded, _))), "{again:?}");
    let mut other = add(9, route);
    other.id.as_mut().unwrap().number = 2;
    assert!(matches!(store.commit(other), Err(CommitError::Invalid(_))));
    store.commit(add(4, route)).unwrap();
    assert_eq!(store.get(2, "n").unwrap().unwrap().value, "3");
}

#[test]
fn receipts_and_used_numbers_follow_their_range_and_go_with_its_copy() {
    let mut moved = Move::sealed();
    moved.take();
    // The source's receipt must not pass for a root that the target returned.
    let early = moved.target.store.commit(add(2, moved.route()));
    assert_eq!(early, Ok(moved.receipts[1]));
    let conflict = add(3, moved.route());
    assert!(matches!(moved.target.store.commit(conflict), Err(CommitError::Conflict(_))));
    assert_eq!(moved.target.observer().poll().unwrap().head.seq, 0);
    // A restart leaves only the conflict's number.
    lose_power(&mut moved.target);
    assert_eq!(moved.target.store.commit(add(2, moved.route())), early);
    for checkpoints in [false, true, true] {
        assert_has_the_clients(&moved.target.store, moved.route(), moved.receipts);
        if checkpoints {
            moved.target.store.checkpoint().unwrap();
        }
        lose_power(&mut moved.target);
    }
    let plain = moved.target.store.commit(Commit::new().id("api", 1).put(1, "k", "")).unwrap();
    assert_ne!(plain, moved.receipts[0]);

    assert_eq!(moved.source.store.commit(add(1, (1, 1))), Ok(moved.receipts[0]));
    take_unheard(&moved.source, Commit::new().delete(1, "n"), Handover::forgetting(1));
    assert_moved(moved.source.store.commit(add(1, (1, 1))));
}

#[test]
fn a_retry_that_is_too_large_in_its_new_copy_gets_its_receipt() {
    let moved = Move::sealed();
    moved.take();
    let [saved, new] = [2, 4].map(|number| {
        let pad = |it: Commit, _| it.put(1, "k", vec![0; 1 << 20]);
        moved.target.store.commit((0..33).fold(add(number, moved.route()), pad))
    });
    assert_eq!(saved, Ok(moved.receipts[1]));
    assert!(matches!(new, Err(CommitError::Invalid(_))), "{new:?}");
}

#[test]
fn a_disk_error_where_a_range_has_left_refuses_none_of_its_commits() {
    let Move { source, .. } = Move::sealed();
    let once = std::sync::atomic::AtomicBool::new(true);
    source.process.set_hook(move |call| {
        let fails =
            call.kind.changes_disk() && once.swap(false, std::sync::atomic::Ordering::SeqCst);
        if fails { Fault::Fail } else { Fault::None }
    });
    drop(source.store.commit_async(Commit::new().put(1, "other", "")));
    let retry = source.store.commit(add(5, (1, 1)));
    assert!(matches!(retry, Err(CommitError::Unknown(..))), "{retry:?}");
}

#[test]
fn a_retry_right_behind_the_take_does_not_run() {
    let mut moved = Move::sealed();
    moved.last_piece.unsaved.clear();
    drop(moved.target.store.take_over(moved.take.clone(), moved.last_piece.clone()));
    let early = moved.target.store.commit(add(2, moved.route()));
    assert!(matches!(early, Err(CommitError::Unknown(Cause::Fenced, _))), "{early:?}");
    assert_has_the_clients(&moved.target.store, moved.route(), moved.receipts);
}

#[test]
fn a_crash_at_any_call_of_a_take_leaves_its_deed_only_with_its_clients() {
    let moved = Move::sealed();
    let (disk, disks) = (moved.target.machine.disk(), Arc::new(Mutex::new(Vec::new())));
    let film = disks.clone();
    moved.target.process.set_hook(move |call| {
        film.lock().extend(call.kind.changes_disk().then(|| disk.copy()));
        Fault::None
    });
    moved.take();
    moved.target.store.commit(Commit::new()).unwrap();
    moved.target.store.close().unwrap();
    let (route, receipts, disks) = (moved.route(), moved.receipts, disks.lock());
    let crashes = [None, Some(Survival::Nothing), Some(Survival::Random)];
    let is_taken = disks.par_iter().flat_map_iter(|disk| {
        crashes.map(|crash| {
            let node = Node::on(disk.copy(), roomy_options(3, 150), crash);
            let is_taken = node.store.get(0, "deed").unwrap().is_some();
            match is_taken {
                true => assert_has_the_clients(&node.store, route, receipts),
                false => assert_moved(node.store.commit(add(2, route))),
            }
            is_taken
        })
    });
    let is_taken: Vec<bool> = is_taken.collect();
    assert!(is_taken.contains(&true) && is_taken.contains(&false));
}

#[test]
fn no_plain_client_can_pass_for_a_scoped_one_and_no_scoped_one_lacks_a_tenure() {
    let node = node();
    let forged = Commit::new().id(Scope::name(1, b"api"), 1).put(1, "k", "");
    for commit in [forged, Commit { conditions: vec![], ..add(1, (1, 1)) }] {
        assert!(matches!(node.store.commit(commit), Err(CommitError::Invalid(_))));
    }
}

#[test]
fn random_retries_get_their_first_receipts_through_many_moves_and_power_losses() {
    (0..20).into_par_iter().for_each(|seed| {
        let _context = Context(format!("seed {seed}"));
        let (mut source, mut target, mut rng) = (node(), node(), fastrand::Rng::with_seed(seed));
        let (mut route, mut receipts) = ((1, renew(&source.store)), Vec::new());
        for to in 2..8 {
            let mut after = 0;
            for is_last in [false, false, true] {
                for _ in 0..rng.usize(1..12) {
                    let number = rng.usize(..=2 * receipts.len()).min(receipts.len());
                    let receipt = source.store.commit(add(number as u64, route)).unwrap();
                    receipts.extend((number == receipts.len()).then_some(receipt));
                    assert_eq!(receipt, receipts[number]);
                }
                if is_last {
                    renew(&source.store);
                }
                if rng.bool() {
                    lose_power(if rng.bool() { &mut source } else { &mut target });
                }
                let (seq, pieces) = source.store.hand_over(route.0, to, after);
                for piece in pieces {
                    take_unheard(&target, Commit::new().put_at(0, "progress", "", seq), piece);
                }
                after = seq;
            }
            take_unheard(&source, Commit::new().delete(0, "deed"), Handover::forgetting(route.0));
            route = (to, renew(&target.store));
            std::mem::swap(&mut source, &mut target);
        }
    });
}

#[test]
fn a_commit_that_was_passed_does_not_run_once_its_sender_is_confined() {
    let node = node();
    let route = (1, renew(&node.store));
    let saved = node.store.commit(add(6, route)).unwrap();
    for is_confined in [false, true] {
        let [old, new] = [5, 6].map(|number| {
            let mut commit = add(number, route);
            commit.id.as_mut().unwrap().is_confined = is_confined;
            node.store.commit(commit)
        });
        assert!(matches!(old, Err(CommitError::Refused(Cause::Superseded, _))), "{old:?}");
        assert_eq!(new.unwrap(), saved);
    }
}
