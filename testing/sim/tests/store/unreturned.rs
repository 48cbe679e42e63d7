//! Roots that are saved and that no caller has had: after a crash, an expiry or a caller's timeout.

mod kept;
mod storms;

use std::time::Duration;

use shardroot_sim::{Rig, Survival};
use shardroot_store::format::Name;
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Options, Scan, Store};

use crate::node::{MINUTE, Node};
use crate::roomy_options;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn commits_that_nobody_waits_for_are_all_saved_and_take_no_more_memory_than_others() {
    let most_memory = |is_awaited: bool| {
        let node = Node::new(Options { memory: 16 << 20, ..roomy_options(8, 1 << 20) });
        let mut most = 0;
        for at in 0..7000 {
            let put = Commit::new().put(at % 8, "key", vec![7; 20_000]);
            match is_awaited {
                true => node.store.submit(put, drop),
                false => drop(node.store.commit_async(put)),
            }
            node.world.run_for(SECOND / 100);
            most = most.max(node.store.storage_stats().log_memory);
        }
        assert_eq!(node.store.commit(Commit::new().put(0, "key", "small")).unwrap().seq, 7001);
        most
    };
    // A log waits about a second for a caller, in which 2 MB come.
    let (awaited, dropped) = (most_memory(true), most_memory(false));
    println!("{dropped} bytes, against {awaited}");
    assert!(dropped < (awaited + (3 << 20)).min(16 << 20));
}

#[test]
fn the_last_commit_before_a_crash_expires_with_no_commit_after_it() {
    let node = Node::new(roomy_options(3, 1 << 20));
    node.store.commit(Commit::new().set_retention("m/", MINUTE)).unwrap();
    node.store.commit(Commit::new().put(2, "m/last", "")).unwrap();
    let options = roomy_options(3, 1 << 20);
    let node = Node::on(node.machine.disk().copy(), options, Some(Survival::Nothing));
    node.world.run_for(MINUTE - SECOND);
    assert!(node.store.get(2, "m/last").unwrap().is_some());
    node.world.run_for(5 * SECOND);
    assert_eq!(node.store.get(2, "m/last").unwrap(), None);
}

#[test]
fn a_manifest_gives_no_age_to_a_seq_past_its_root() {
    let node = Node::new(roomy_options(3, 1 << 20));
    let returned = node.store.commit(Commit::new().put(0, "returned", "")).unwrap().seq;
    drop(node.store.commit_async(Commit::new().put(0, "only saved", "")));
    node.world.run_for(SECOND * 9 / 10);
    node.store.checkpoint().unwrap();
    assert_eq!(node.store.seq_older_than(SECOND / 2), returned + 1);
    let snapshot = node.observer().snapshot().unwrap();
    assert_eq!(snapshot.catalog().overview.ages.seq_older_than(SECOND / 2), returned);
}

#[test]
fn an_observer_is_stale_within_a_second_of_a_commit_whose_caller_has_gone() {
    let node = Node::new(roomy_options(3, 1 << 20));
    let first = node.store.commit(Commit::new().put(0, "key", "first")).unwrap();
    node.world.run_for(MINUTE);
    let status = || node.observer().snapshot().unwrap().status();
    assert_eq!(status().stale, None);
    drop(node.store.commit_async(Commit::new().put(0, "key", "second")));
    assert!(node.world.run_until(SECOND, || node.store.head().seq > first.seq));
    node.world.run_for(SECOND + SECOND / 1000);
    assert_eq!((status().head.seq, status().stale.is_some()), (first.seq, true));

    node.store.commit(Commit::new()).unwrap();
    assert_eq!((status().head, status().stale), (node.store.head(), None));
}

#[test]
fn a_leader_tells_followers_of_no_last_root_while_a_later_one_waits() {
    let rig = Rig::new(2, roomy_options(4, 0));
    let (store, log) = Store::open_replica(rig.process.env(), rig.options.clone(), drop).unwrap();
    log.lead(1);
    store.forward(Commit::new().put(0, "key", ""), drop);
    rig.world.run_for(SECOND);
    assert_eq!(log.last_returned(), Some(0));
    log.commit(1);
    rig.world.run_for(SECOND / 5);
    assert_eq!(log.last_returned(), None);
    store.delivery().returned(1);
    assert_eq!(log.last_returned(), Some(1));
}

#[test]
fn history_expires_after_a_crash_with_no_commit_after_it() {
    let options = Options { history_age: Some(MINUTE), ..roomy_options(3, 1 << 20) };
    let options = Options { history: Some(1 << 30), ..options };
    let node = Node::new(options.clone());
    node.store.commit(Commit::new().put(0, "key", "a secret")).unwrap();
    node.store.commit(Commit::new().put(0, "key", "replaced")).unwrap();
    for at in 0..20 {
        node.store.commit(Commit::new().put(1, format!("{at}"), vec![at; 300_000])).unwrap();
    }
    let node = Node::on(node.machine.disk().copy(), options, Some(Survival::Nothing));
    let disk = node.machine.disk();
    let has_secret = || {
        let segments = disk.names().into_iter().filter(|it| matches!(it, Name::Segment { .. }));
        segments
            .flat_map(|it| disk.read(it.path()))
            .any(|it| it.windows(8).any(|it| it == b"a secret"))
    };
    assert!(has_secret());
    node.world.run_for(3 * MINUTE);
    assert!(!has_secret());
    // Its log is first read now, from its own file and from the last segment.
    let all = node.store.scan(Scan { max_bytes: usize::MAX, ..Scan::all(1) }).unwrap();
    assert_eq!(all.entries.len(), 20);
}

#[test]
fn history_expires_in_the_segment_of_a_root_that_is_not_returned() {
    let options = Options { history_age: Some(MINUTE), ..roomy_options(3, 0) };
    let options = Options { history: Some(1 << 30), ..options };
    let node = Node::new(options.clone());
    (0..3).for_each(|_| _ = node.store.commit(Commit::new().put(0, "key", "")).unwrap());
    let node = Node::on(node.machine.disk().copy(), options, Some(Survival::Nothing));
    node.world.run_for(3 * MINUTE);
    assert!(node.observer().history_start().unwrap() > 0, "history outlasts its age");
}

#[test]
fn a_nodes_own_snapshot_has_the_ages_that_no_checkpoint_has() {
    let mut node = Node::new(roomy_options(2, 1 << 20));
    let seq = node.store.commit(Commit::new().put(1, "key", "")).unwrap().seq;
    node.machine.power_loss(Survival::Nothing);
    node.reopen();
    node.world.run_for(MINUTE);
    let snapshot = Observer::of_saved(&node.store, Default::default()).unwrap().snapshot().unwrap();
    let age = snapshot.ages().unwrap().of(seq);
    assert!((MINUTE - SECOND..MINUTE + SECOND).contains(&age), "{age:?}");
}
