//! What checkpoints and reclaiming do to the disk while commits never stop.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_sim::{Call, CallKind, Fault, Rig, Survival};
use shardroot_store::env::{Job, Pool, Scheduler};
use shardroot_store::format::Name;
use shardroot_store::observer::Observer;
use shardroot_store::{Cause, Commit, CommitError, Options, Store};

use crate::{on_commit_log, on_log, roomy_options, strike_once};

const SEGMENT: u64 = 64 << 10;
const HISTORY: u64 = 32 * SEGMENT;

/// A store that has filled its history, and the timed calls of its next 20 s of load.
fn under_load() -> (Rig, Vec<(Duration, Call)>) {
    let options = Options {
        memory: 1 << 20,
        checkpoint_bytes: 16 * SEGMENT,
        segment_bytes: SEGMENT,
        history: Some(HISTORY),
        descriptors: Some(4096),
        idle_checkpoint: Duration::from_secs(2),
        ..roomy_options(64, 1 << 20)
    };
    let rig = Rig::opened(1, options);
    let commit = |number: u32| {
        let put = Commit::new().put(number * 7 % 64, number.to_string(), vec![b'x'; 3000]);
        rig.store().commit(put).unwrap();
        rig.world.run_for(Duration::from_millis(10));
    };
    (0..2000).for_each(commit);
    let (calls, timeline) = (Arc::new(Mutex::new(Vec::new())), rig.world.timeline());
    let seen = calls.clone();
    rig.process.set_hook(move |call| {
        seen.lock().push((timeline.now(), call.clone()));
        Fault::None
    });
    (2000..4000).for_each(commit);
    let calls = calls.lock().clone();
    (rig, calls)
}

#[test]
fn a_log_that_is_flushed_during_a_checkpoint_is_not_written_again() {
    let (_, calls) = under_load();
    let count = |is: fn(&Call) -> bool| calls.iter().filter(|(_, call)| is(call)).count();
    assert!(count(|call| on_log(call, CallKind::Remove)) > 100, "logs were flushed");
    assert_eq!(count(|call| on_log(call, CallKind::Write)), 2000);
}

#[test]
fn dead_files_go_a_few_at_a_time() {
    let (_, calls) = under_load();
    let mut removals: BTreeMap<u128, usize> = BTreeMap::new();
    // A log that never left the cache has no blocks to discard, and is meant to go at once.
    let mut is_cached = BTreeMap::new();
    for (at, call) in &calls {
        if on_log(call, CallKind::Write) {
            is_cached.entry(call.name()).or_insert(true);
        } else if on_log(call, CallKind::WriteBack) || on_log(call, CallKind::Sync) {
            is_cached.insert(call.name(), false);
        } else if on_log(call, CallKind::Remove) && is_cached.get(&call.name()) != Some(&true) {
            *removals.entry(at.as_millis() / 50).or_default() += 1;
        }
    }
    assert!(removals.values().sum::<usize>() > 100, "{removals:?}");
    assert!(removals.values().all(|&count| count <= 6), "{removals:?}");
}

#[test]
fn a_full_history_keeps_its_size_by_reusing_each_segment() {
    let (rig, calls) = under_load();
    let count = |kind| calls.iter().filter(|(_, call)| on_commit_log(call, kind)).count();
    assert!(count(CallKind::Rename) > 100, "segments were filled");
    assert_eq!(count(CallKind::Remove), 0);

    let bytes: u64 = rig.disk().names().into_iter().map(Name::segment_size).sum();
    // Beyond history: the one in use, two spares, and one that waits to be reused.
    assert!((HISTORY..=HISTORY + 4 * SEGMENT).contains(&bytes), "{bytes}");
}

#[test]
fn history_expires_in_small_steps_whatever_the_commits_size() {
    const CAP: u64 = 8 << 20;
    for (value_bytes, carry_limit) in [(60_000, 1 << 20), (250_000, 0)] {
        let (history, segment_bytes) = (Some(CAP), Options::default().segment_bytes);
        let options =
            Options { memory: 1 << 20, history, segment_bytes, ..roomy_options(4, carry_limit) };
        let rig = Rig::opened(1, options);
        for round in 0..12 {
            for _ in 0..(3 << 20) / value_bytes {
                let put = Commit::new().put(0, "key", vec![b'x'; value_bytes as usize]);
                rig.store().commit(put).unwrap();
                rig.world.run_for(Duration::from_millis(10));
            }
            rig.settle();
            let observer = Observer::open_in(rig.process.read_only_env(), <_>::default()).unwrap();
            let kept = (rig.store().head().seq - observer.history_start().unwrap()) * value_bytes;
            let least = if round < 2 { 0 } else { CAP / 2 };
            assert!((least..=CAP / 2 * 3).contains(&kept), "{value_bytes}, round {round}: {kept}");
        }
    }
}

/// Writes 400 KB a second to one log for five seconds, which brings on no checkpoint.
fn grow_a_log(rig: &Rig) {
    for number in 0..500 {
        rig.commit(Commit::new().put(1, number.to_string(), vec![b'x'; 4000])).unwrap().unwrap();
        rig.world.run_for(Duration::from_millis(10));
    }
}

fn growing_options() -> Options {
    let idle_checkpoint = Duration::from_secs(2);
    Options { idle_checkpoint, descriptors: Some(4096), ..roomy_options(4, 1 << 20) }
}

#[test]
fn a_growing_log_is_sent_to_the_disk_once_and_ahead_of_its_sync() {
    let rig = Rig::opened(1, growing_options());
    let sent = Arc::new(Mutex::new(0));
    let seen = sent.clone();
    rig.process.set_hook(move |call| {
        assert!(!on_log(call, CallKind::Sync));
        if on_log(call, CallKind::WriteBack) {
            assert_eq!(std::mem::replace(&mut *seen.lock(), call.range.end), call.range.start);
        }
        Fault::None
    });
    grow_a_log(&rig);
    let waiting = 2_000_000u64.saturating_sub(*sent.lock());
    assert!(waiting < 128 << 10, "{waiting}");
    rig.process.set_hook(|_| Fault::None);
}

#[test]
fn a_log_that_could_not_be_sent_early_is_written_again() {
    let mut rig = Rig::opened(1, growing_options());
    let struck = strike_once(&rig.process, Fault::Fail, |call| on_log(call, CallKind::WriteBack));
    grow_a_log(&rig);
    assert!(struck());
    rig.store().checkpoint().unwrap();
    rig.power_loss(Survival::Nothing);
    rig.recover();
    assert_eq!(rig.store().head().seq, 500);
}

#[test]
fn while_checkpoints_fail_commits_stop_at_a_bound_on_replay_and_then_resume() {
    const BOUND: u64 = 1 << 20;
    let options = Options { checkpoint_bytes: BOUND, ..roomy_options(4, 1 << 20) };
    let rig = Rig::opened(1, options);
    rig.process.set_hook(|call| match (call.kind, call.name()) {
        (CallKind::Write, Some(Name::Pages(_))) => Fault::Fail,
        _ => Fault::None,
    });
    let put = |key: u32| rig.store().commit(Commit::new().put(0, key.to_string(), vec![0; 50_000]));
    let refusal = (0..200).find_map(|key| put(key).err());
    assert!(matches!(refusal, Some(CommitError::Refused(Cause::Overloaded, _))), "{refusal:?}");
    let replay = rig.store().stats().replay_bytes;
    assert!((3 * BOUND..4 * BOUND).contains(&replay), "{replay}");
    rig.store().commit(Commit::new().delete(0, "0")).unwrap();

    rig.process.set_hook(|_| Fault::None);
    rig.world.run_for(Duration::from_secs(31));
    put(0).unwrap();
}

/// Notes the bytes of tables that were written before each rest.
struct Resting(Arc<dyn Scheduler>, Arc<Mutex<Vec<u64>>>);

impl Scheduler for Resting {
    fn spawn(&self, pool: Pool, job: Job) {
        self.0.spawn(pool, job);
    }

    fn spawn_after(&self, delay: Duration, pool: Pool, job: Job) {
        self.0.spawn_after(delay, pool, job);
    }

    fn cores(&self) -> usize {
        1
    }

    fn rest(&self, _: Duration) {
        self.1.lock().push(0);
    }

    fn run_one(&self) -> bool {
        self.0.run_one()
    }
}

#[test]
fn while_commits_go_on_a_large_flush_is_written_in_slices_with_rests_between() {
    let options = Options { shards: Some(4), memory: 32 << 20, ..Options::creating() };
    let (rig, slices) = (Rig::new(1, options.clone()), Arc::new(Mutex::new(vec![0])));
    let mut env = rig.process.env();
    env.scheduler = Arc::new(Resting(env.scheduler, slices.clone()));
    let store = Store::open_in(env, options).unwrap();
    let written = slices.clone();
    rig.process.set_hook(move |call| {
        if let (CallKind::Write, Some(Name::Table { .. })) = (call.kind, call.name()) {
            *written.lock().last_mut().unwrap() += call.range.end - call.range.start;
        }
        Fault::None
    });
    let mut rng = rig.world.rng();
    for key in 0..300 {
        let value = Vec::from_iter(std::iter::repeat_with(|| rng.u8(..)).take(16_000));
        store.commit(Commit::new().put(0, key.to_string(), value)).unwrap();
        rig.world.run_for(Duration::from_millis(10));
    }
    let slices = slices.lock();
    assert!(slices.iter().sum::<u64>() > 3 << 20, "the log was flushed: {slices:?}");
    assert!(slices.iter().all(|&bytes| bytes <= 512 << 10), "{slices:?}");
}
