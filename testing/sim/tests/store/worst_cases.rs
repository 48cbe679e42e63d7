//! No request and no caller can stall the store, or make it hold more than it should.

use std::sync::{Arc, Barrier, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_sim::{CallKind, Fault, Rig};
use shardroot_store::env::{Env, Job, Pool, Scheduler};
use shardroot_store::format::Name;
use shardroot_store::{Bytes, Cause, Commit, CommitError, Error, Expect, Options, Store, limits};

use crate::{on_log, put_in, roomy_options};

/// The store of `rig`, on real threads.
fn threaded(rig: &Rig) -> Store {
    Store::open_in(Env::os_with(rig.process.env().disk), rig.options.clone()).unwrap()
}

/// If each `add` looked at each range, this would be 2.5 billion comparisons.
#[test]
fn the_most_range_deletes_and_adds_fit_in_one_commit() {
    let rig = Rig::opened(1, roomy_options(4, 0));
    let (store, half) = (rig.store(), limits::COMMIT_OPS / 2);
    let key = |at: usize| format!("{at:06}");
    store.commit((0..half).fold(Commit::new(), |it, at| it.put(0, key(at), "7"))).unwrap();
    let deletes = (0..half).fold(Commit::new(), |it, at| match at {
        ..10 => it.delete_range(0, key(2 * at), key(2 * at + 1)),
        _ => it.delete_range(0, key(half + at), key(half + at + 1)),
    });
    store.commit((0..half).fold(deletes, |it, at| it.add(0, key(at), 1))).unwrap();
    let count = |at| store.get(0, key(at)).unwrap().unwrap().value;
    assert_eq!([0, 1, 18, 20, half - 1].map(count), ["1", "8", "1", "8", "8"]);
}

#[test]
fn a_commit_cannot_read_one_large_value_without_end() {
    let rig = Rig::opened(1, roomy_options(4, 0));
    let (store, value) = (rig.store(), Bytes::from(vec![1; 1 << 20]));
    store.commit(Commit::new().put(0, "large", value)).unwrap();
    let reading =
        |times| (0..times).fold(put_in([1]), |it, _| it.when(0, "large", Expect::Present));
    store.commit(reading(limits::COMMIT_READ_BYTES >> 20)).unwrap();
    let outcome = store.commit(reading(limits::COMMIT_OPS));
    assert!(
        matches!(&outcome, Err(CommitError::Invalid(why)) if why.contains("values that it reads"))
    );
    assert_eq!(store.head().seq, 2);
}

#[test]
fn commits_behind_a_cold_read_count_against_the_queue() {
    let mut rig = Rig::opened(1, roomy_options(4, 0));
    rig.store().commit(put_in([0])).unwrap();
    rig.close().unwrap();
    rig.open().unwrap();
    rig.process.set_job_delay(Pool::Wait, Duration::from_secs(100_000));
    let (stream, (sender, answers)) = (rig.store().stream(), mpsc::channel());
    let large = Commit::new().put(1, "large", vec![1; limits::VALUE_BYTES]);
    let cold = put_in([0]).when(0, "key", Expect::Present);
    for commit in [cold].into_iter().chain(std::iter::repeat_n(large, 12)) {
        let sender = sender.clone();
        stream.submit(commit, move |outcome| _ = sender.send(outcome));
        rig.world.run_for(Duration::from_millis(10));
    }
    let is_refused = |outcome| matches!(outcome, Err(CommitError::Refused(Cause::Overloaded, _)));
    assert_eq!(Vec::from_iter(answers.try_iter().map(is_refused)), [true; 5]);
    assert_eq!(rig.store().stats().queued, 8);
    rig.kill();
}

/// These weigh far more in memory than in the log, so a crawl of them is soon past any budget.
#[test]
fn range_deletes_wait_for_a_slow_flush_and_then_go_on() {
    const BUDGET: u64 = 1 << 20;
    fn delete_from(store: Store, number: u32) {
        let range = |at| ["", "0"].map(|end| format!("{number}/{at}/{end}"));
        let ranges = (0..64).map(range);
        let commit = ranges.fold(Commit::new(), |it, [start, end]| it.delete_range(0, start, end));
        store.clone().submit(commit, move |outcome| {
            outcome.unwrap();
            (number < 100).then(|| delete_from(store, number + 1));
        });
    }
    let rig = Rig::opened(1, Options { memory: BUDGET, ..roomy_options(4, 0) });
    rig.store().commit(put_in([0])).unwrap();
    rig.store().compact(None).unwrap();
    let (store, timeline) = (rig.store().clone(), rig.world.timeline());
    let (sender, held) = mpsc::channel();
    let sender = Mutex::new(Some(sender));
    rig.process.set_hook(move |call| {
        let is_slow =
            call.kind == CallKind::Sync && matches!(call.name(), Some(Name::Table { .. }));
        let sender = sender.lock().take_if(|_| is_slow);
        if let Some(sender) = sender {
            timeline.run_for(Duration::from_secs(20));
            sender.send(store.storage_stats().log_memory).unwrap();
        }
        Fault::None
    });
    delete_from(rig.store().clone(), 1);
    assert!(rig.world.run_until(Duration::from_secs(60), || rig.store().head().seq == 101));
    let held = held.try_recv().unwrap();
    assert!((BUDGET * 3 / 4..=BUDGET).contains(&held), "{held}");
}

#[test]
fn a_callback_that_panics_or_waits_harms_no_other_commit() {
    let rig = Rig::new(1, roomy_options(4, 0));
    let (store, (sender, answers)) = (threaded(&rig), mpsc::channel());
    store.submit(put_in([0]), |_| std::panic::resume_unwind(Box::new("the caller's bug")));
    let inner = store.clone();
    store.submit(put_in([1]), move |_| {
        let waits = [inner.checkpoint(), inner.compact(None).map(drop), inner.close()];
        sender.send((inner.commit(put_in([2])), waits)).unwrap();
    });
    let (outcome, waits) = answers.recv_timeout(Duration::from_secs(60)).expect("an answer");
    assert!(matches!(outcome, Err(CommitError::Invalid(_))), "{outcome:?}");
    assert!(waits.iter().all(|wait| matches!(wait, Err(Error::Invalid(_)))), "{waits:?}");
    assert_eq!(store.commit(put_in([3])).unwrap().seq, 3);
}

/// A scheduler under which a waiting thread is overtaken: `meddle` runs before it goes on.
struct Overtaken {
    inner: Arc<dyn Scheduler>,
    meddle: Mutex<Box<dyn FnMut() + Send>>,
}

impl Scheduler for Overtaken {
    fn spawn(&self, pool: Pool, job: Job) {
        self.inner.spawn(pool, job);
    }

    fn spawn_after(&self, delay: Duration, pool: Pool, job: Job) {
        self.inner.spawn_after(delay, pool, job);
    }

    fn cores(&self) -> usize {
        self.inner.cores()
    }

    fn is_simulated(&self) -> bool {
        self.inner.is_simulated()
    }

    fn run_one(&self) -> bool {
        let ran = self.inner.run_one();
        self.meddle.try_lock().into_iter().for_each(|mut meddle| meddle());
        ran
    }
}

#[test]
fn a_compaction_that_outlives_its_store_leaves_the_next_writer_alone() {
    let mut rig = Rig::new(1, roomy_options(4, 1 << 20));
    let (env, options) = (rig.process.env(), rig.options.clone());
    let meddle = Mutex::new(Box::new(|| ()) as _);
    let scheduler = Arc::new(Overtaken { inner: env.scheduler.clone(), meddle });
    let slow = Env { scheduler: scheduler.clone(), ..env.clone() };
    let old = Store::open_in(slow, options.clone()).unwrap();
    old.commit(put_in([0])).unwrap();
    let mut closing = Some(old.clone());
    *scheduler.meddle.lock() = Box::new(move || {
        if let Some(old) = closing.take_if(|old| old.stats().checkpoints > 0) {
            old.close().unwrap();
            let new = Store::open_in(env.clone(), options.clone()).unwrap();
            new.commit(put_in([1])).unwrap();
            new.abandon();
        }
    });
    let compacted = old.compact(None);
    rig.kill();
    rig.open().unwrap();
    assert_eq!(rig.store().head().seq, 2);
    assert!(matches!(compacted, Err(Error::Unavailable(_))), "{compacted:?}");
}

/// A flush lets go of a log, and a checkpoint that began earlier then opens it again.
#[test]
fn a_flushed_log_is_not_kept_on_disk_by_an_open_handle() {
    let options = Options { descriptors: Some(16), ..roomy_options(4, 1 << 20) };
    let rig = Rig::new(1, options);
    let store = threaded(&rig);
    store.commit(put_in([0]).put(1, "large", vec![1; 1 << 19])).unwrap();
    let (gate, is_first) = (Arc::new(Barrier::new(2)), std::sync::Once::new());
    let held = gate.clone();
    rig.process.set_hook(move |call| {
        if on_log(call, CallKind::Sync) {
            is_first.call_once(|| (0..2).for_each(|_| _ = held.wait()));
        }
        Fault::None
    });
    std::thread::scope(|scope| {
        scope.spawn(|| store.checkpoint().unwrap());
        gate.wait();
        store.commit(Commit::new().delete(1, "large")).unwrap();
        scope.spawn(|| store.compact(Some(1)).unwrap());
        while store.storage_stats().flushes == 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
        gate.wait();
    });
    assert!(!rig.disk().names().iter().any(|name| matches!(name, Name::Log { shard: 1, .. })));
    assert_eq!(rig.disk().removed_but_open(), 0);
    store.close().unwrap();
}
