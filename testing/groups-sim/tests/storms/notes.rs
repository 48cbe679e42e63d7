//! A lone store that is put back, with or without its memory, while its notes are lost, late and doubled,
//! and its catalogue is recovered. What it shows to other partitions in one epoch must be of one course.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use futures_util::FutureExt;
use rayon::prelude::*;
use shardroot_groups::fleet::{Call, Reply};
use shardroot_groups::notes::{Led, Notary, Note, Noting, Witness};
use shardroot_groups::{CATALOGUE, Fault, Result};
use shardroot_sim::{Machine, Process, SimDisk, Survival, World};
use shardroot_store::env::Env;
use shardroot_store::observer::Origin;
use shardroot_store::{Commit, Head, Options, Store, image};

use crate::partition::Partition;

/// Every root that one course of the store has had.
type Course = Vec<Head>;

struct Catalogue {
    partition: RefCell<Partition>,
    rng: RefCell<Rng>,
    /// Calls that may yet arrive.
    late: RefCell<Vec<Call>>,
}

impl Witness for Catalogue {
    async fn call(&self, call: Call) -> Result<(Origin, Reply)> {
        let (luck, lost) = (self.rng.borrow_mut().u8(..16), Fault::Unavailable("lost".into()));
        if luck < 3 {
            self.late.borrow_mut().push(call.clone());
        }
        let answer = (luck > 1).then(|| self.partition.borrow_mut().answer(call, None));
        match luck {
            // Its caller gives up.
            0 | 3 => std::future::pending().await,
            4 => Err(lost),
            _ => answer.unwrap_or(Err(lost)),
        }
    }
}

/// What a snapshot with memory holds beside the disk.
#[derive(Clone)]
struct Memory {
    /// What the run drew its line from.
    random: u64,
    notary: Notary,
    course: Course,
}

struct Trial {
    rng: Rng,
    machine: Machine,
    process: Process,
    store: Store,
    memory: Memory,
    catalogue: Catalogue,
    /// The catalogue that has its list of voters.
    listed_in: Option<Origin>,
    /// Each with whether its memory can be put back too.
    snapshots: Vec<(SimDisk, Memory, bool)>,
    /// By epoch, the longest course that it has shown.
    shown: BTreeMap<u64, Course>,
    /// Whether any commit is lost that the present epoch has not given up.
    has_lost: bool,
    tally: BTreeMap<&'static str, u64>,
}

fn open(process: &Process, random: u64) -> Store {
    let env = Env { random: Arc::new(move || random), ..process.env() };
    Store::open_in(env, Options { shards: Some(2), memory: 16 << 20, ..Options::creating() })
        .unwrap()
}

impl Trial {
    fn new(seed: u64) -> Self {
        let (world, mut rng) = (World::new(seed), Rng::with_seed(seed));
        let (machine, random) = (world.machine(), rng.u64(..));
        let (process, partition) =
            (machine.process(), Partition::new(&world, CATALOGUE, 2, 0).into());
        let catalogue = Catalogue { partition, rng: rng.fork().into(), late: <_>::default() };
        let (store, (listed_in, snapshots, shown, has_lost, tally)) =
            (open(&process, random), Default::default());
        let memory = Memory { random, notary: Notary::new(0), course: Vec::new() };
        Self {
            rng,
            machine,
            process,
            store,
            memory,
            catalogue,
            listed_in,
            snapshots,
            shown,
            has_lost,
            tally,
        }
    }

    fn count(&mut self, what: &'static str) {
        println!("{what}: epoch {}, seq {}", self.store.info().epoch, self.store.head().seq);
        *self.tally.entry(what).or_default() += 1;
    }

    fn commit(&mut self) {
        self.store.commit(Commit::new().put(0, "k", self.rng.u64(..).to_string())).unwrap();
        self.memory.course.push(self.store.head());
    }

    /// Gives the catalogue that has noted the last root.
    fn note(&mut self, rereads: bool) -> Option<Origin> {
        let (led, notary) =
            (Led { store: &self.store, generation: 0, is_sole: true }, &mut self.memory.notary);
        if rereads {
            notary.read(&self.catalogue).now_or_never()?.ok()?;
        }
        match notary.write(&self.catalogue, led, Note::of(led)).now_or_never()?.ok()? {
            Noting::Saved(catalogue, _) => return Some(catalogue),
            Noting::Old(note) => self.give_up(note, "stopped while it ran"),
        }
        None
    }

    fn show(&mut self) {
        if self.note(false).is_some() {
            let (epoch, now) = (self.store.info().epoch, &self.memory.course);
            let shown = self.shown.entry(epoch).or_default();
            assert!(now.starts_with(shown) || shown.starts_with(now), "it has shown two courses");
            shown.extend(now.iter().skip(shown.len()));
            self.count("shown");
        }
    }

    fn give_up(&mut self, note: Note, why: &'static str) {
        // A late note may be of an epoch that a lost disk had begun.
        let is_later = note.epoch > self.store.info().epoch;
        assert!(self.has_lost || is_later, "a sound store was taken for an old one");
        self.store.close().unwrap();
        image::start_epoch_after(&self.process.env(), note.epoch.max(self.store.info().epoch))
            .unwrap();
        self.count(why);
        self.has_lost = false;
        self.reopen(false);
    }

    fn reopen(&mut self, has_memory: bool) {
        self.process.kill();
        self.machine.power_loss(Survival::Nothing);
        if !has_memory {
            self.memory.random = self.rng.u64(..);
        }
        self.process = self.machine.process();
        self.store = open(&self.process, self.memory.random);
    }

    fn restart(&mut self) {
        self.reopen(false);
        self.memory.notary = Notary::new(0);
        let read = || Notary::new(0).read(&self.catalogue).now_or_never()?.ok();
        let note = std::iter::repeat_with(read).flatten().next().unwrap();
        let led = Led { store: &self.store, generation: 0, is_sole: true };
        let is_listed = self.listed_in == Some(self.catalogue.partition.borrow().site().origin);
        if !is_listed && self.has_lost {
            // With no list it waits for an operator, who confirms no old disk.
            let epoch =
                self.shown.keys().copied().chain(note.map(|it| it.epoch)).max().unwrap_or(0);
            self.give_up(Note { epoch, ..Note::of(led) }, "unlisted");
        } else if let Some(note) = note.filter(|it| it.outdates_at_start(led)) {
            self.give_up(note, "stopped at its start");
        } else {
            let shown = self.shown.range(self.store.info().epoch..).next_back();
            let has_all = |(epoch, shown): (&u64, &Course)| {
                *epoch == self.store.info().epoch && self.memory.course.starts_with(shown)
            };
            assert!(shown.is_none_or(has_all), "it serves without what it has shown");
            let what = if self.has_lost { "lost only what none had seen" } else { "restarted" };
            self.count(what);
        }
    }

    fn put_back(&mut self) {
        let Some((disk, memory, has_memory)) = self.rng.choice(&self.snapshots) else { return };
        self.process.kill();
        self.machine.swap_disk(disk.copy());
        (self.memory, self.has_lost) = (memory.clone(), true);
        if *has_memory && self.rng.bool() {
            self.reopen(true);
            self.count("put back with its memory");
        } else {
            println!("put back");
            self.restart();
        }
    }

    fn run(mut self, is_catalogue_put_back: bool) -> BTreeMap<&'static str, u64> {
        for _ in 0..300 {
            match self.rng.u8(..100) {
                0..35 => self.commit(),
                35..60 => self.show(),
                60..68 => {
                    if let Some(catalogue) = self.note(true) {
                        self.listed_in = Some(catalogue);
                        self.count("listed");
                    }
                }
                68..78 => {
                    let late = self.catalogue.late.get_mut();
                    let call =
                        (!late.is_empty()).then(|| late.swap_remove(self.rng.usize(..late.len())));
                    call.map(|call| self.catalogue.partition.get_mut().answer(call, None));
                }
                78..86 => {
                    self.snapshots.drain(..self.snapshots.len().saturating_sub(1));
                    self.snapshots.push((self.machine.disk().copy(), self.memory.clone(), true));
                }
                86..91 => self.put_back(),
                91..95 => self.restart(),
                95..98 => self.catalogue.partition.get_mut().back_up(),
                _ if is_catalogue_put_back => {
                    let catalogue = self.catalogue.partition.get_mut();
                    catalogue.go_back_to(catalogue.backup.0.copy());
                    self.put_back();
                }
                _ => {
                    // A machine that has its memory does not start, and so misses no list.
                    self.snapshots.iter_mut().for_each(|it| it.2 = false);
                    if self.has_lost {
                        self.restart();
                    }
                    self.catalogue.partition.get_mut().restore();
                    self.count("catalogue recovered");
                }
            }
        }
        self.process.kill();
        self.tally
    }
}

#[test]
fn a_lone_store_loses_what_it_has_shown_only_by_starting_an_epoch() {
    let tallies: Vec<_> =
        crate::seeds(48).into_par_iter().map(|it| Trial::new(it).run(false)).collect();
    let stops = ["stopped at its start", "stopped while it ran", "unlisted"];
    crate::expect(
        tallies,
        &[&stops[..], &["shown", "restarted", "lost only what none had seen"]].concat(),
    );
}

/// This is where the promise ends, and it shows that the checks above can fail.
#[test]
#[should_panic(expected = "has shown")]
fn no_note_helps_if_every_disk_of_the_catalogue_goes_back_with_it() {
    (0..48).for_each(|seed| drop(Trial::new(seed).run(true)));
}
