//! Two syncs of the commit log at once, on real threads, with the first held back at its door.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Barrier};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_sim::{CallKind, Fault, Rig, Survival};
use shardroot_store::env::{Clock, Env};
use shardroot_store::{CommitError, Outcome, Store};

use crate::{on_commit_log, put_in, roomy_options};

/// Enough commits for a batch of their own while the disk is busy.
const SECOND_BATCH: usize = 64;
/// Time for a wrong answer to go out. A slow machine can only hide one.
const CHANCE: Duration = Duration::from_millis(200);

thread_local! {
    static MADE_SECOND_SYNC: Cell<bool> = const { Cell::new(false) };
}

/// A sync is timed, so its thread comes here after the disk has answered and before it tells.
/// Time stands still until then, or on a busy machine it would cut the second batch early.
struct AfterSecondSync {
    clock: Arc<dyn Clock>,
    stopped_at: Mutex<Option<Duration>>,
    tell: Box<dyn Fn() + Send + Sync>,
}

impl Clock for AfterSecondSync {
    fn monotonic(&self) -> Duration {
        if MADE_SECOND_SYNC.take() {
            self.stopped_at.lock().take();
            (self.tell)();
        }
        self.stopped_at.lock().unwrap_or_else(|| self.clock.monotonic())
    }

    fn wall_micros(&self) -> u64 {
        self.clock.wall_micros()
    }
}

struct Race {
    rig: Rig,
    store: Store,
    answers: Receiver<Outcome>,
    /// Meeting here lets the first sync reach the disk.
    door: Arc<Barrier>,
}

/// Returns once the disk has answered the second sync, whose thread then stalls for `stall`.
fn race(first: Fault, second: Fault, stall: Duration) -> Race {
    let options = roomy_options(9, 1 << 20);
    let rig = Rig::new(1, options.clone());
    let (door, (step, steps)) = (Arc::new(Barrier::new(2)), channel());
    let mut env = Env::os_with(rig.process.env().disk);
    let second_step = step.clone();
    let tell_and_stall = move || {
        second_step.send(()).unwrap();
        std::thread::sleep(stall);
    };
    let (stopped_at, tell) = (Some(env.clock.monotonic()).into(), Box::new(tell_and_stall));
    env.clock = Arc::new(AfterSecondSync { clock: env.clock, stopped_at, tell });
    let store = Store::open_in(env, options).unwrap();

    let (syncs, held) = (AtomicUsize::new(0), door.clone());
    rig.process.set_hook(move |call| {
        let number =
            on_commit_log(call, CallKind::Sync).then(|| syncs.fetch_add(1, Ordering::SeqCst));
        match number {
            Some(0) => {
                step.send(()).unwrap();
                held.wait();
                first
            }
            Some(1) => {
                MADE_SECOND_SYNC.set(true);
                second
            }
            _ => Fault::None,
        }
    });

    let (stream, (answer, answers)) = (store.stream(), channel());
    for (shard, commits) in [(0, 1), (1, SECOND_BATCH)] {
        for answer in vec![answer.clone(); commits] {
            stream.submit(put_in([shard]), move |outcome| answer.send(outcome).unwrap());
        }
        steps.recv_timeout(Duration::from_secs(60)).expect("a sync for each batch");
    }
    Race { rig, store, answers, door }
}

impl Race {
    fn all_are_refused_for_good(self) {
        self.door.wait();
        for outcome in self.answers.iter().take(1 + SECOND_BATCH) {
            assert!(matches!(outcome, Err(CommitError::Refused(..))), "{outcome:?}");
        }
        let saved = self.store.commit(put_in([0, 1])).expect("no lane has an old error to report");
        assert_eq!(saved.seq, 1);

        let crashed = self.rig.fork();
        crashed.disk().power_loss(Survival::Nothing);
        let store = Store::open_in(crashed.process.env(), crashed.options.clone()).unwrap();
        assert_eq!(store.head().root, saved.root);
    }
}

#[test]
fn a_record_is_not_believed_over_an_error_that_a_later_sync_took() {
    // The second sync drops the first record's sectors too, and is slow to say that it failed.
    race(Fault::None, Fault::Fail, CHANCE).all_are_refused_for_good();
}

#[test]
fn a_sync_does_not_count_before_an_earlier_one_has_ended() {
    let race = race(Fault::Fail, Fault::None, Duration::ZERO);
    let early = race.answers.recv_timeout(CHANCE);
    assert!(early.is_err(), "{early:?}");
    race.all_are_refused_for_good();
}
