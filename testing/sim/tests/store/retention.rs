//! Retention that the store carries out. The shared workload has its operations too, so the model
//! test, the sweeps and the storms cover their floors. These cover the store's own commits.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rayon::prelude::*;
use shardroot_sim::{Fault, Model, Survival, tiny_options};
use shardroot_store::observer::Cursor;
use shardroot_store::{Commit, CommitError, Op, Options, Retention, Scan};

use super::node::{MINUTE, Node, YEAR};
use super::{Context, roomy_options};

const SHARDS: u32 = 3;
const MESSAGES: &str = "c/*/m/";
const SECOND: Duration = Duration::from_secs(1);

impl Node {
    /// A new store, whose messages expire `after`.
    fn retaining(options: Options, after: Duration) -> Self {
        let node = Self::new(options);
        node.store.commit(Commit::new().set_retention(MESSAGES, after)).unwrap();
        node
    }

    /// In each shard, a message and a member for each of so many conversations.
    fn chat(&self, conversations: u32) {
        let mut rng = self.world.rng();
        for conversation in 0..conversations {
            let text: Vec<u8> = (0..400).map(|_| rng.u8(..)).collect();
            let commit = (0..SHARDS).fold(Commit::new(), |commit, shard| {
                let commit = commit.append(shard, format!("c/{conversation}/m/"), text.clone());
                commit.put(shard, format!("c/{conversation}/members/ann"), "")
            });
            self.store.commit(commit).unwrap();
        }
    }

    /// How many messages and how many other keys it has in each shard, which must be alike.
    fn counts(&self) -> (usize, usize) {
        let count = |shard| {
            let all = self.store.scan(Scan::all(shard)).unwrap().entries;
            let messages = all.iter().filter(|item| !item.value.is_empty()).count();
            (messages, all.len() - messages)
        };
        assert!((1..SHARDS).all(|shard| count(shard) == count(0)));
        count(0)
    }

    fn writes_within(&self, time: Duration) -> bool {
        let ((), calls) = self.process.trace(|| self.world.run_for(time));
        calls.iter().any(|call| call.kind.changes_disk())
    }
}

fn roomy() -> Options {
    Options { history: Some(1 << 30), ..roomy_options(SHARDS, 1 << 20) }
}

#[test]
fn keys_of_the_kind_go_at_their_age_whatever_the_clock_says() {
    for (at_commit, later) in [(0, 0), (0, YEAR), (-YEAR, 0), (YEAR, 0)] {
        let node = Node::retaining(roomy(), 10 * MINUTE);
        node.machine.jump_wall_clock(at_commit);
        node.chat(20);
        node.machine.jump_wall_clock(later - at_commit);
        node.world.run_for(5 * MINUTE);
        node.chat(7);
        node.world.run_for(5 * MINUTE - SECOND);
        assert_eq!(node.counts(), (27, 20));
        node.world.run_for(MINUTE / 2);
        assert_eq!(node.counts(), (7, 20));
        node.world.run_for(5 * MINUTE);
        assert_eq!(node.counts(), (0, 20));
    }
}

#[test]
fn the_feed_replays_to_the_same_root_and_keys() {
    let node = Node::retaining(roomy(), 5 * SECOND);
    node.store.commit(Commit::new().set_retention("c/3/", 2 * SECOND)).unwrap();
    for _ in 0..10 {
        node.chat(5);
        node.world.run_for(SECOND);
    }
    node.store.commit(Commit::new()).unwrap();
    let mut feed = node.observer().feed(Cursor::after(0), &[]).unwrap();
    let (mut model, mut ops) = (Model::new(SHARDS), Vec::new());
    while model.seq() < node.store.head().seq {
        for change in feed.next(1 << 20).unwrap() {
            model.apply(&Commit { ops: change.ops.clone(), ..Commit::new() });
            ops.extend(change.ops);
        }
    }
    assert!(ops.iter().any(|op| matches!(op, Op::Expire { .. })));
    assert!(ops.iter().any(|op| matches!(op, Op::DeleteRange { .. })));
    assert_eq!(model.head(), node.store.head());
    assert_eq!(model.retention(), node.store.retention().unwrap());
    assert_eq!(model.scan(&Scan::all(1)), node.store.scan(Scan::all(1)).unwrap());
}

#[test]
fn with_nothing_due_it_writes_nothing() {
    let node = Node::retaining(roomy(), 2 * MINUTE);
    node.store.commit(Commit::new().set_retention("none/*/such/", SECOND)).unwrap();
    node.chat(3);
    node.world.run_for(MINUTE / 2);
    assert!(!node.writes_within(MINUTE));
    assert!(node.writes_within(MINUTE));
    assert_eq!(node.counts(), (0, 3));
    assert!(!node.writes_within(10 * MINUTE));
}

#[test]
fn observers_see_an_expiry_only_once_a_commit_returns_it() {
    let node = Node::retaining(roomy(), SECOND);
    node.chat(3);
    let returned = node.store.head();
    node.world.run_for(MINUTE);
    assert!(node.store.head().seq > returned.seq);
    let shown = || node.observer().snapshot().unwrap().status();
    assert_eq!((shown().head, shown().stale.is_some()), (returned, true));
    assert_eq!(node.store.commit(Commit::new()).unwrap().root, shown().head.root);
}

#[test]
fn no_expiry_follows_the_removal_of_its_rule() {
    let start = || {
        let node = Node::retaining(roomy(), SECOND);
        node.chat(2);
        (node.store.head(), node)
    };
    let (head, probe) = start();
    assert!(probe.world.run_until(MINUTE, || probe.store.head() != head));
    // The removal is sent at many instants in the last 20 ms before the expiry would be saved.
    let (mut kept, mut gone) = (0, 0);
    for micros in (0..20_000).step_by(40) {
        let (_, node) = start();
        node.world.run_for(probe.world.now() - node.world.now() - Duration::from_micros(micros));
        let removal = node.store.commit(Commit::new().remove_retention(MESSAGES)).unwrap();
        *(if removal.seq == head.seq + 1 { &mut kept } else { &mut gone }) += 1;
        node.world.run_for(5 * SECOND);
        assert_eq!(node.store.head().seq, removal.seq, "at {micros} µs");
    }
    assert!(kept > 0 && gone > 0, "{kept} before the expiry and {gone} after");
}

#[test]
fn expired_keys_give_their_space_back_unasked() {
    let node = Node::retaining(tiny_options(SHARDS, 1 << 20), MINUTE);
    node.chat(600);
    node.world.run_for(MINUTE / 2);
    let bytes = || {
        let snapshot = node.observer().snapshot().unwrap();
        snapshot.catalog().written().map(|(_, shard)| shard.tables.bytes()).sum::<u64>()
    };
    let before = bytes();
    node.world.run_for(MINUTE);
    node.store.commit(Commit::new()).unwrap();
    node.world.run_for(MINUTE);
    assert!(before > 600_000 && bytes() < before / 10, "from {before} to {}", bytes());
    assert_eq!(node.counts(), (0, 600));
}

#[test]
fn loaded_keys_go_at_their_own_age_also_after_a_crash() {
    let node = Node::retaining(roomy(), 10 * MINUTE);
    node.chat(2);
    for minutes in [30, 8, 4] {
        let mut load = Commit::new();
        for of_shard in 0..SHARDS {
            let [first, last] = ["c/", "c0"].map(Into::into);
            load = load.op(Op::Backdate { of_shard, first, last, age: minutes * MINUTE });
            load = load.put(of_shard, format!("c/7/members/{minutes}"), "");
            for number in 0..300 {
                load = load.put(of_shard, format!("c/7/m/{minutes}-{number}"), "text");
            }
        }
        node.store.commit(load).unwrap();
    }
    let edit = (0..SHARDS).fold(Commit::new(), |edit, shard| edit.put(shard, "c/7/m/8-0", "new"));
    node.store.commit(edit).unwrap();
    node.world.run_for(2 * MINUTE - SECOND);
    assert_eq!(node.counts(), (602, 5));
    node.world.run_for(MINUTE / 4);
    assert_eq!(node.counts(), (303, 5));

    node.store.commit(Commit::new()).unwrap();
    node.store.compact(None).unwrap();
    let node = Node::on(node.machine.disk().copy(), roomy(), Some(Survival::Nothing));
    node.world.run_for(3 * MINUTE + MINUTE / 2);
    assert_eq!(node.counts(), (303, 5));
    node.world.run_for(MINUTE);
    assert_eq!(node.counts(), (3, 5));
}

#[test]
fn a_mistaken_rule_is_invalid() {
    let node = Node::retaining(roomy(), MINUTE);
    for (pattern, after) in [("", MINUTE), ("c*/", MINUTE), ("c/", Duration::ZERO)] {
        let outcome = node.store.commit(Commit::new().set_retention(pattern, after));
        assert!(matches!(outcome, Err(CommitError::Invalid(_))), "{outcome:?}");
    }
}

/// A node with 40 messages in each shard that are about to expire, and 5 that are much younger.
fn about_to_expire() -> Node {
    let node = Node::retaining(tiny_options(SHARDS, 150), 10 * SECOND);
    node.chat(40);
    node.world.run_for(9 * SECOND);
    node.chat(5);
    node
}

/// Lets the keys expire, and compacts them away. It carries on after errors.
fn expire_and_compact(node: &Node) {
    node.world.run_for(3 * SECOND);
    node.store.commit(Commit::new()).ok();
    node.store.compact(None).ok();
}

/// The rule must still be there, must not have taken the young keys, and must finish its work.
fn must_go_on(node: &Node) {
    let rule = Retention { pattern: MESSAGES.into(), after: 10 * SECOND };
    assert_eq!(node.store.retention().unwrap(), [rule]);
    assert!(matches!(node.counts(), (5..=45, 40)), "{:?}", node.counts());
    node.store.commit(Commit::new()).ok();
    node.world.run_for(15 * SECOND);
    assert_eq!(node.counts(), (0, 40));
}

#[test]
fn crash_at_every_call_of_an_expiry() {
    let (node, disks) = (about_to_expire(), Arc::new(Mutex::new(Vec::new())));
    let (film, machine) = (disks.clone(), node.machine.clone());
    node.process.set_hook(move |call| {
        film.lock().extend(call.kind.changes_disk().then(|| machine.disk().copy()));
        Fault::None
    });
    expire_and_compact(&node);
    node.process.clear_hook();
    assert_eq!(node.counts(), (5, 40));
    disks.lock().par_iter().enumerate().for_each(|(at, disk)| {
        for crash in [None, Some(Survival::Nothing), Some(Survival::Random)] {
            let _context = Context(format!("crash {crash:?} before change {at}"));
            must_go_on(&Node::on(disk.copy(), tiny_options(SHARDS, 150), crash));
        }
    });
}

#[test]
fn fail_every_call_of_an_expiry() {
    let node = about_to_expire();
    let ((), calls) = node.process.trace(|| expire_and_compact(&node));
    calls.par_iter().filter(|call| call.kind.changes_disk()).for_each(|target| {
        let _context = Context(format!("an error at {target}"));
        let (node, number) = (about_to_expire(), target.number);
        let has_struck =
            super::strike_once(&node.process, Fault::Fail, move |it| it.number == number);
        expire_and_compact(&node);
        assert!(has_struck());
        must_go_on(&node);
    });
}
