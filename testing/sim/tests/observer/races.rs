//! The node goes on, fails and restarts between an observer's system calls, and the other way
//! round.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_sim::{CARRY_LIMITS, Fault, Model, Survival, Verdict};
use shardroot_store::observer::{Cursor, Feed, Observed, Observer, Snapshot};
use shardroot_store::{Answer, Commit, Error, Head, Reads};

use crate::stage::{SECOND, SHARDS, Seat, Stage, everything, fresh, keeping_history, tiny};

type Shared = Arc<Mutex<Stage>>;
type Disturbance = fn(&mut Stage);

/// What the node does while the observer stands still.
const DISTURBANCES: [(&str, Disturbance); 5] = [
    ("compacts", |stage| _ = stage.churn()),
    ("commits, and time passes", |stage| {
        stage.save(2);
        stage.world.run_for(SECOND + SECOND / 10);
    }),
    ("is killed", |stage| {
        stage.burst(5);
        stage.kill();
    }),
    ("restarts with less proof than it had", |stage| {
        stage.kill();
        stage.recover();
    }),
    ("closes, opens and compacts", |stage| {
        stage.close().unwrap();
        stage.recover();
        stage.churn();
    }),
];

/// A store with no history keeps no root that has a deleted value.
fn unless_given_up<T>(
    stage: &Shared,
    seat: &Seat,
    read: impl FnOnce(&Observer) -> Result<T, Error>,
) -> Option<T> {
    let root = seat.observer.poll().unwrap().head;
    let (read, stage) = (read(&seat.observer), stage.lock());
    let is_given_up =
        matches!(&read, Err(Error::Unavailable(why)) if why.contains("no longer kept"));
    let has_cause =
        stage.options.history == Some(0) && stage.ledger().may_have_deleted_after(root.seq);
    (!(is_given_up && has_cause)).then(|| read.unwrap())
}

/// Reads every shard with no lock on the stage, since the observer's hook takes it.
fn read_all(stage: &Shared, seat: &mut Seat) {
    let found = seat.observer.read(&everything()).unwrap();
    judge_all(stage, seat, found);
}

fn judge_all(stage: &Shared, seat: &mut Seat, found: Observed<Vec<Answer>>) {
    let stage = stage.lock();
    stage.judge(&mut seat.last, found.status);
    stage.note(everything(), Reads { head: found.status.head, answers: found.value });
}

/// Brings the node back to health, and requires the observer to follow it there.
fn finish(stage: &mut Stage, seat: &mut Seat) {
    seat.process.clear_hook();
    stage.process.clear_hook();
    stage.process.resume();
    if !stage.is_up() {
        stage.kill();
        stage.recover();
    }
    stage.drain();
    stage.world.run_for(5 * SECOND);
    stage.reconnect();
    let head = stage.save(1);
    stage.world.run_for(SECOND / 4);
    assert_eq!(stage.read_all(seat), fresh(head));
    stage.audit();
}

#[test]
fn an_observer_may_be_paused_before_any_of_its_calls() {
    for (at, (what, disturb)) in DISTURBANCES.into_iter().enumerate() {
        for pause_at in 0.. {
            println!("before call {pause_at}, the node {what}");
            let mut stage = Stage::new(pause_at, tiny(CARRY_LIMITS[(at + pause_at as usize) % 3]));
            stage.churn();
            stage.save(3);
            // Long enough that showing the root before the last as fresh would be a lie.
            stage.world.run_for(SECOND + SECOND / 10);
            let process = stage.machine.process();
            let stage = Arc::new(Mutex::new(stage));
            let paused = Arc::new(AtomicBool::new(false));
            let (weak, was_paused) = (Arc::downgrade(&stage), paused.clone());
            process.set_hook(move |call| {
                if call.number == pause_at {
                    was_paused.store(true, Ordering::Relaxed);
                    disturb(&mut weak.upgrade().unwrap().lock());
                }
                Fault::None
            });

            let mut seat = Seat::open(process);
            let status = seat.observer.poll().unwrap();
            stage.lock().judge(&mut seat.last, status);
            read_all(&stage, &mut seat);
            for commits in [2, 1] {
                if stage.lock().is_up() {
                    stage.lock().save(commits);
                    stage.lock().world.run_for(SECOND + SECOND / 10);
                }
                let status = seat.observer.poll().unwrap();
                stage.lock().judge(&mut seat.last, status);
                read_all(&stage, &mut seat);
            }
            let snapshot = seat.observer.snapshot().unwrap();
            finish(&mut stage.lock(), &mut seat);
            stage.lock().check_snapshot(&snapshot);
            if !paused.load(Ordering::Relaxed) {
                assert!(pause_at > 50);
                break;
            }
        }
    }
}

/// This catches each manifest half-written, renamed but unsynced, and being removed.
#[test]
fn an_observer_may_look_before_any_of_the_nodes_calls() {
    for carry_limit in CARRY_LIMITS {
        let mut stage = Stage::new(1, tiny(carry_limit));
        let (mut seat, newcomer) = (stage.seat(), stage.machine.process());
        let seen = Arc::new(Mutex::new(Vec::new()));
        let (observer, sightings) = (seat.observer.clone(), seen.clone());
        let look = move |_: &_| {
            let observers = [observer.clone(), Seat::open(newcomer.clone()).observer];
            sightings.lock().push(observers.map(|observer| observer.read(&everything()).unwrap()));
            Fault::None
        };
        stage.process.set_hook(look.clone());
        stage.churn();
        stage.churn();
        stage.save(3);
        stage.kill();
        stage.process.set_hook(look);
        stage.recover();
        stage.save(2);
        stage.close().unwrap();

        assert!(seen.lock().len() > 200);
        for [old, new] in seen.lock().drain(..) {
            let mut newcomers_last = Head::default();
            for (found, last) in [(old, &mut seat.last), (new, &mut newcomers_last)] {
                // Judged afterwards, so only the root and its contents.
                stage.judge_root(last, found.status.head);
                stage.note(everything(), Reads { head: found.status.head, answers: found.value });
            }
        }
        finish(&mut stage, &mut seat);
    }
}

/// One random event in the node's life.
fn weather(stage: &mut Stage) {
    let mut rng = stage.world.rng();
    if !stage.is_up() {
        stage.kill();
        if rng.bool() {
            stage.recover();
        }
        return;
    }
    match rng.u8(..20) {
        0 => stage.kill(),
        1 => {
            stage.drain();
            // With a disk that fails, a close may not be clean.
            drop(stage.close());
        }
        2 => {
            stage.process.pause();
            stage.world.run_for(Duration::from_millis(rng.u64(..1500)));
            stage.process.resume();
        }
        3 | 4 => stage.world.run_for(Duration::from_millis(rng.u64(..3000))),
        5 => {
            // A compaction starts with an empty commit. The judge must hear that root first.
            let ticket = stage.ledger().next_ticket();
            stage.send(Commit::new());
            stage.drain();
            let was_returned = matches!(stage.ledger().outcome(ticket), Some(Ok(_)));
            if was_returned {
                drop(stage.store().compact(None));
            }
        }
        6 | 7 => {
            let at = stage.process.calls() + rng.u64(..60);
            let fault = [Fault::Fail, Fault::Full, Fault::FailAfter, Fault::Torn(700), Fault::Kill]
                [rng.usize(..5)];
            stage.process.set_hook(move |call| {
                if call.number >= at && call.number < at + 3 && call.kind.changes_disk() {
                    fault
                } else {
                    Fault::None
                }
            });
        }
        8 => {
            stage.drain();
            stage.reconnect();
        }
        _ => stage.burst(rng.usize(1..12)),
    }
}

/// An observer with all that it may hold, and a model that only its feed writes to.
struct Reader {
    seat: Seat,
    snapshot: Option<Snapshot>,
    feed: Option<(Feed, Model)>,
}

impl Reader {
    fn new(stage: &Shared) -> Self {
        let (seat, rng) = {
            let stage = stage.lock();
            (stage.seat(), Mutex::new(stage.world.rng()))
        };
        let feed =
            seat.observer.feed(Cursor::after(0), &[]).ok().map(|feed| (feed, Model::new(SHARDS)));
        let stage: Weak<_> = Arc::downgrade(stage);
        seat.process.set_hook(move |_| {
            if rng.lock().u8(..40) == 0 {
                weather(&mut stage.upgrade().unwrap().lock());
            }
            Fault::None
        });
        Self { seat, snapshot: None, feed }
    }

    fn act(&mut self, stage: &Shared, choice: u8) {
        match choice {
            0 => {
                let Some(snapshot) = unless_given_up(stage, &self.seat, Observer::snapshot) else {
                    return;
                };
                stage.lock().judge(&mut self.seat.last, snapshot.status());
                self.snapshot = Some(snapshot);
            }
            1 => {
                let found =
                    self.snapshot.as_ref().map(|snapshot| snapshot.read(&everything()).unwrap());
                found.into_iter().for_each(|found| stage.lock().note(everything(), found));
            }
            2 => self.follow_feed(stage),
            3 => {
                let found = unless_given_up(stage, &self.seat, |it| it.read(&everything()));
                found.into_iter().for_each(|found| judge_all(stage, &mut self.seat, found));
            }
            _ => {
                let status = self.seat.observer.poll().unwrap();
                stage.lock().judge(&mut self.seat.last, status);
            }
        }
    }

    fn follow_feed(&mut self, stage: &Shared) {
        let Some((feed, model)) = &mut self.feed else { return };
        match feed.next(usize::MAX) {
            Err(Error::TooOld { oldest }) => {
                assert!(oldest > model.seq() && stage.lock().options.history == Some(0));
                self.feed = None;
            }
            changes => {
                for change in changes.unwrap() {
                    let commit = Commit { ops: change.ops, ..Commit::new() };
                    assert_eq!(model.apply(&commit), Verdict::Changed(change.seq));
                }
                stage.lock().judge_root(&mut Head::default(), model.head());
            }
        }
    }
}

/// `OBSERVER_SEEDS=FIRST..END` runs other seeds.
#[test]
fn observers_keep_their_promise_through_random_faults() {
    let seeds = std::env::var("OBSERVER_SEEDS").unwrap_or("0..60".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let options = [tiny, keeping_history][seed as usize % 2](CARRY_LIMITS[seed as usize % 3]);
        let stage = Arc::new(Mutex::new(Stage::new(seed, options)));
        let mut rng = stage.lock().world.rng();
        let mut reader = Reader::new(&stage);
        for _ in 0..150 {
            weather(&mut stage.lock());
            if rng.u8(..60) == 0 {
                stage.lock().power_loss(Survival::Random);
                reader = Reader::new(&stage);
            }
            reader.act(&stage, rng.u8(..5));
        }
        finish(&mut stage.lock(), &mut reader.seat);
    }
}
