//! A put waits for room that is on its way back, and only for that.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardroot_sim::Rig;
use shardroot_store::{Cause, Commit, CommitError, Expect, Options, Outcome, Store};

const DISK: u64 = 32 << 20;
const SECOND: Duration = Duration::from_secs(1);

fn opened() -> Rig {
    let mut rig = Rig::new(1, Options { shards: Some(4), memory: 8 << 20, ..Options::creating() });
    rig.disk().set_capacity(DISK);
    rig.open().unwrap();
    rig
}

fn put(rig: &Rig, at: u32) -> Commit {
    let mut value = vec![0; 4000];
    rig.world.rng().fill(&mut value);
    Commit::new().put(at % 4, format!("k{at:05}"), value)
}

fn is_refused(outcome: &Outcome) -> bool {
    matches!(outcome, Err(CommitError::Refused(Cause::DiskFull, _)))
}

/// Sends all of `commits` at once on one stream, and gives their outcomes.
fn send(rig: &Rig, commits: Vec<Commit>) -> Vec<Outcome> {
    let (stream, outcomes) = (rig.store().stream(), Arc::new(Mutex::new(Vec::new())));
    let count = commits.len();
    for commit in commits {
        let outcomes = outcomes.clone();
        stream.submit(commit, move |outcome| outcomes.lock().unwrap().push(outcome));
    }
    for _ in 0..6000 {
        if outcomes.lock().unwrap().len() < count {
            rig.world.run_for(SECOND / 100);
        }
    }
    let outcomes = std::mem::take(&mut *outcomes.lock().unwrap());
    assert_eq!(outcomes.len(), count, "some commits wait for ever");
    outcomes
}

#[test]
fn rewrites_of_half_a_disk_are_all_saved_in_order_however_many_are_in_flight() {
    let rig = opened();
    for round in 0..6 {
        // A condition on a key that has been flushed parks its commit, and all behind it.
        let rewrite = |at| match round % 2 == 1 && at % 500 == 0 {
            true => put(&rig, at).when(at % 4, format!("k{at:05}"), Expect::Present),
            false => put(&rig, at),
        };
        let before = rig.store().head().seq;
        for (outcome, seq) in send(&rig, (0..4000).map(rewrite).collect()).into_iter().zip(1..) {
            assert_eq!(outcome.map(|receipt| receipt.seq), Ok(before + seq), "round {round}");
        }
    }
}

#[test]
fn a_disk_that_data_has_filled_refuses_puts_at_once() {
    let rig = opened();
    assert!(send(&rig, (0..9000).map(|at| put(&rig, at)).collect()).iter().any(is_refused));
    rig.settle();
    (9000..).find(|&at| is_refused(&rig.store().commit(put(&rig, at))));
    rig.settle();
    let began = rig.world.now();
    assert!(is_refused(&rig.store().commit(put(&rig, 0))));
    assert!(rig.world.now() < began + SECOND / 10);
}

#[test]
fn puts_wait_for_a_followers_next_report_and_only_once_if_none_comes() {
    let replica = |capacity| {
        let rig = Rig::new(1, Options { shards: Some(4), ..Options::creating() });
        rig.disk().set_capacity(capacity);
        (Store::open_replica(rig.process.env(), rig.options.clone(), drop).unwrap(), rig)
    };
    let [((store, log), rig), ((_store, follower), _rig)] = [16 << 30, DISK].map(replica);
    log.lead(1);
    let outcomes = Arc::new(Mutex::new(Vec::new()));
    let pass = |time: Duration| {
        for _ in 0..time.as_millis() / 50 {
            rig.world.run_for(SECOND / 20);
            log.commit(u64::MAX);
            log.confirm(u64::MAX);
        }
        std::mem::take(&mut *outcomes.lock().unwrap())
    };
    // The follower has room for one of these, and not for two.
    let send = |time| {
        let outcomes = outcomes.clone();
        let put = Commit::new().put(0, "key", vec![0; 8 << 20]);
        store.submit(put, move |outcome| outcomes.lock().unwrap().push(outcome));
        pass(time)
    };
    let report = || {
        let mut room = follower.headroom();
        room.index = log.bounds().last_index;
        log.heed_room(vec![room], 1);
    };
    report();
    assert!(matches!(send(SECOND)[..], [Ok(_)]));
    assert!(send(3 * SECOND).is_empty() && !log.has_work());
    report();
    assert!(matches!(pass(SECOND)[..], [Ok(_)]));
    assert!(matches!(&send(7 * SECOND)[..], [outcome] if is_refused(outcome)));
    assert!(matches!(&send(SECOND / 5)[..], [outcome] if is_refused(outcome)));
}
