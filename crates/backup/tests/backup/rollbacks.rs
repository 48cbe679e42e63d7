//! Machines that are put back together with their memory, their clock and their random numbers.
//!
//! A simulation can do that: it runs the same past again, and then takes another course.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use shardroot_backup::{Error, Place, Scope, Target, Work, backup};
use shardroot_sim::{Machine, Process, Rng, Survival, World};
use shardroot_store::env::Env;
use shardroot_store::observer::{Observer, Snapshot};
use shardroot_store::{Commit, Store};
use tempfile::TempDir;

use crate::faulty::plain;
use crate::moments::Scene;
use crate::support::seeds;
use crate::unreadable::Located;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Commit(u8),
    Wait,
    Close,
    Crash,
    PowerLoss,
    Purge,
    Backup,
    /// Commits are in flight while the node is asked, and none comes after them.
    BusyBackup(u8),
    /// The node does not hear that it is asked.
    PausedBackup,
}

/// One course of a machine.
struct Course<'a> {
    world: World,
    machine: Machine,
    dir: &'a TempDir,
    running: Option<(Process, Store)>,
    opens: u64,
    /// The roots that it has had.
    roots: Arc<parking_lot::Mutex<BTreeSet<[u8; 32]>>>,
}

impl<'a> Course<'a> {
    fn new(seed: u64, dir: &'a TempDir) -> Self {
        let world = World::new(seed);
        let machine = world.machine();
        let mut course =
            Self { world, machine, dir, running: None, opens: 0, roots: Arc::default() };
        course.commit(0, 1);
        course.settle();
        course
    }

    fn store(&mut self) -> &Store {
        if self.running.is_none() {
            self.opens += 1;
            let (process, random) = (self.machine.process(), self.opens << 20);
            let store = Scene::open(Env { random: Arc::new(move || random), ..process.env() });
            self.running = Some((process, store));
        }
        &self.running.as_ref().unwrap().1
    }

    /// Sends commits, and waits for none.
    fn commit(&mut self, value: u8, count: u8) {
        for _ in 0..count {
            let roots = self.roots.clone();
            self.store().submit(Commit::new().put(0, "k", vec![value]), move |outcome| {
                roots.lock().extend(outcome.map(|receipt| receipt.root.0));
            });
            self.world.run_for(Duration::from_micros(200));
        }
    }

    fn settle(&mut self) {
        self.store().commit(Commit::new()).unwrap();
    }

    fn snapshot(&self) -> Snapshot {
        let env = self.machine.process().read_only_env();
        let disk = Arc::new(Located(env.disk.clone(), self.dir.path().into()));
        Observer::open_in(Env { disk, ..env }, Default::default()).unwrap().snapshot().unwrap()
    }

    /// Whether the backup was added to those in `place`. It must be only if it goes on from them.
    fn back_up(&self, snapshot: Snapshot, place: &Place) -> bool {
        let last = Target::last_left(place).unwrap().map(|it| it.find(place).unwrap().unwrap());
        match backup(snapshot, place, Scope::default(), &Work::default()) {
            Ok(_) | Err(Error::Gap { .. }) => {
                let goes_on = last.is_none_or(|it| self.roots.lock().contains(&it.head.root.0));
                assert!(goes_on, "it has joined {last:?}");
                true
            }
            Err(Error::Invalid(_)) => false,
            Err(error) => panic!("{error}"),
        }
    }

    /// False if that was a backup which was not added.
    fn take(&mut self, step: Step, place: &Place) -> bool {
        match step {
            Step::Commit(value) => {
                self.commit(value, 1);
                self.settle();
            }
            Step::Wait => self.world.run_for(Duration::from_millis(300)),
            Step::Close => self.running.take().into_iter().for_each(|it| it.1.close().unwrap()),
            Step::Crash | Step::PowerLoss => {
                // So that a reader of the dead node's files goes as far as a reader of the live one did.
                self.world.run_for(Duration::from_secs(10));
                self.running.take().into_iter().for_each(|it| it.0.kill());
                if step == Step::PowerLoss {
                    self.machine.power_loss(Survival::Random);
                }
            }
            Step::Purge => {
                self.settle();
                assert!(self.store().purge(None).unwrap().held_by.is_empty());
            }
            Step::Backup => return self.back_up(self.snapshot(), place),
            Step::BusyBackup(value) => {
                self.settle();
                let snapshot = self.snapshot();
                self.commit(value, 3);
                let is_added = self.back_up(snapshot, place);
                self.settle();
                return is_added;
            }
            Step::PausedBackup => {
                self.settle();
                let (snapshot, node) = (self.snapshot(), &self.running.as_ref().unwrap().0);
                node.pause();
                let is_added = self.back_up(snapshot, place);
                node.resume();
                return is_added;
            }
        }
        true
    }
}

fn steps(rng: &mut Rng, most: usize, pauses: bool) -> Vec<Step> {
    let count = rng.usize(..=most);
    let step = || match rng.u8(..17) {
        0..=5 => Step::Commit(rng.u8(..)),
        6 => Step::Wait,
        7 => Step::Close,
        8 => Step::Crash,
        9 => Step::PowerLoss,
        10 | 11 => Step::Purge,
        12 | 13 => Step::BusyBackup(rng.u8(..)),
        14 if pauses => Step::PausedBackup,
        _ => Step::Backup,
    };
    std::iter::repeat_with(step).take(count).collect()
}

#[test]
fn a_store_that_never_went_back_never_forks() {
    seeds(20, |seed| {
        let (dir, place) = (TempDir::new().unwrap(), plain(&Arc::new(InMemory::new())));
        let mut course = Course::new(seed, &dir);
        for step in steps(&mut Rng::with_seed(seed), 60, false) {
            assert!(course.take(step, &place), "{step:?}");
        }
    });
}

#[test]
fn one_that_went_back_never_joins_the_backups_of_its_lost_course() {
    seeds(100, |seed| {
        let (mut rng, dir) = (Rng::with_seed(seed), TempDir::new().unwrap());
        let [place, scratch] = [(); 2].map(|()| plain(&Arc::new(InMemory::new())));
        let past = steps(&mut rng, 6, true);
        let lost = [steps(&mut rng, 3, true), vec![Step::Commit(1)], steps(&mut rng, 3, true)];
        let mut first = Course::new(seed, &dir);
        for &step in past.iter().chain(lost.iter().flatten()).chain(&[Step::Backup]) {
            first.take(step, &place);
        }

        let mut second = Course::new(seed, &dir);
        past.iter().for_each(|&step| _ = second.take(step, &scratch));
        // The same restarts and requests at the same `seq`s leave it the same lines. No backup of
        // the place is tried while history could tell.
        let is_twin = rng.bool();
        let other = |&step| if let Step::Commit(it) = step { Step::Commit(!it) } else { step };
        let twin = lost.iter().flatten().map(other).chain([Step::Backup]).filter(|_| is_twin);
        let later = [steps(&mut rng, 4, true), vec![Step::Commit(2); rng.usize(..12)]];
        for step in twin.chain(later.into_iter().flatten()).chain([Step::Purge]) {
            second.take(step, &scratch);
        }
        second.take(Step::Backup, &place);
    });
}
