//! The one judge of the store's disk. Replication, the server and operators all go by its word.
//!
//! It has three kinds of evidence: the store's own work that failed, calls that do not return, and
//! *trials*, which write a small file in each folder. An idle store writes nothing, so it only
//! *looks* at its disk, once a second. What it sees is never a verdict, only a reason for a trial.
//!
//! After a batch has failed, its shards start new files. So the folders and the commit log's end
//! are all that the next would need, and those are tried until they pass.
//!
//! The top folder keeps the file of a trial until one has passed and flushes work, so a restart
//! forgets no failure.

mod hangs;

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;

use self::hangs::Hangs;
use crate::disk::Files;
use crate::env::Pool;
use crate::format::{Dir, Name};
use crate::governor::Backlog;
use crate::shared::{Part, Shared};
use crate::{DiskHealth, Error, Event};

/// The time between looks, and between the trials of a disk that has failed one.
const PERIOD: Duration = Duration::from_secs(1);

/// A trial that was [asked for](crate::Store::try_disk).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trial(u64);

pub(crate) struct Health {
    shared: Arc<Shared>,
    hangs: Hangs,
    /// What the last look or trial found.
    found: AtomicCell<DiskHealth>,
    rounds: Mutex<Rounds>,
}

/// One round runs at a time: a look, and then a trial if there is a reason for one.
#[derive(Clone, Copy, Default)]
struct Rounds {
    is_running: bool,
    /// `None` before the first.
    ended: Option<Duration>,
    asked: Trial,
    answered: Trial,
    /// The last round's grounds for suspicion. The same grounds call for no second trial.
    suspicion: Suspicion,
    /// Of the last trial.
    verdict: DiskHealth,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Suspicion {
    failed_work: DiskHealth,
    fails_flushes: bool,
    closed_folder: Option<Dir>,
    is_detached: bool,
}

impl Part for Health {
    fn shared(&self) -> &Shared {
        &self.shared
    }
}

impl Health {
    pub fn new(shared: Arc<Shared>) -> Arc<Self> {
        let (hangs, found, rounds) = Default::default();
        Arc::new(Self { shared, hangs, found, rounds })
    }

    /// Starts a round, if one is due.
    pub fn tick(self: &Arc<Self>) {
        let now = self.shared.now();
        self.hangs.judge(&self.shared.files, now);
        let mut rounds = self.rounds.lock();
        let is_due =
            rounds.asked > rounds.answered || rounds.ended.is_none_or(|at| now >= at + PERIOD);
        if rounds.is_running || !is_due {
            return;
        }
        rounds.is_running = true;
        let (rounds, files, this) = (*rounds, self.shared.files.clone(), Arc::downgrade(self));
        // Commits try the device better than a read does.
        let sample = self
            .shared
            .is_idle()
            .then(|| Name::Manifest(self.shared.published().manifest.generation));
        // A look changes nothing, so a store may close while one hangs.
        self.shared.env.spawn(Pool::Wait, move || {
            let suspicion = look(&files, sample);
            drop(files);
            if let Some(this) = this.upgrade().and_then(|this| this.enter()) {
                this.end_round(rounds, suspicion);
            }
        });
    }

    /// The worst that is known. This waits for nothing.
    pub fn verdict(&self) -> DiskHealth {
        let (shared, now) = (&self.shared, self.shared.now());
        let hang = self.hangs.judge(&shared.files, now);
        self.found.load().max(shared.governor.failed_work(now)).max(hang)
    }

    pub fn ask_for_trial(self: &Arc<Self>) -> Trial {
        let mut rounds = self.rounds.lock();
        rounds.asked.0 += 1;
        let trial = rounds.asked;
        drop(rounds);
        self.tick();
        trial
    }

    pub fn has_ended(&self, trial: Trial) -> bool {
        self.rounds.lock().answered >= trial
    }

    fn end_round(self: &Arc<Self>, began: Rounds, suspicion: Suspicion) {
        let suspicion = Suspicion {
            failed_work: self.shared.governor.failed_work(self.shared.now()),
            fails_flushes: self.shared.governor.disk_fails(Backlog::Logs),
            ..suspicion
        };
        let (now, has_failed) = (self.shared.now(), self.shared.governor.ends_in_failure());
        let needs_trial = began.asked > began.answered
            || has_failed
            || began.suspicion.fails_flushes != suspicion.fails_flushes
            || began.verdict.is_faulty()
            || ![began.suspicion, Suspicion::default()].contains(&suspicion)
            || (began.ended.is_none() && self.shared.files.is_on_trial(Dir::Top));
        let (verdict, error) =
            needs_trial.then(|| try_folders(&self.shared.files, suspicion)).flatten().unzip();
        let verdict = verdict.unwrap_or_default();
        if has_failed && error.is_none() && self.shared.writer.lock().try_end().is_ok() {
            self.shared.governor.note_passed_trial(now);
        }
        match error {
            _ if verdict == began.verdict => {}
            Some(error) => {
                tracing::error!(%error, "the disk {verdict}");
                if verdict == DiskHealth::Dead {
                    self.shared.emit(Event::Failed(error.to_string()));
                }
            }
            None => {
                tracing::info!("the disk works again");
                self.shared.governor.note_failed_batch(None);
            }
        }
        let room =
            if self.shared.space.looks_full() { DiskHealth::Full } else { DiskHealth::Sound };
        self.found.store(verdict.max(room));
        let mut rounds = self.rounds.lock();
        let (ended, answered) = (Some(self.shared.now()), began.asked);
        *rounds = Rounds { is_running: false, ended, answered, suspicion, verdict, ..*rounds };
        drop(rounds);
        self.tick();
    }
}

fn look(files: &Files, sample: Option<Name>) -> Suspicion {
    files.reads.during(|| Suspicion {
        closed_folder: Dir::ALL.into_iter().find(|dir| !files.disk().looks_writable(dir.path())),
        is_detached: sample.is_some_and(|file| !files.disk().looks_attached(&file.path())),
        ..Suspicion::default()
    })
}

/// The worst failure of a trial of every folder.
fn try_folders(files: &Files, suspicion: Suspicion) -> Option<(DiskHealth, Error)> {
    // A disk that is full, and a directory that is no longer the store's, are told in other ways.
    let is_fault = |error: &Error| {
        error.is_disk_failure()
            && !matches!(error, Error::Io { source, .. }
                if matches!(source.kind(), ErrorKind::InvalidInput | ErrorKind::NotFound))
    };
    let failure = |dir| {
        let begun = files.begin_trial(dir);
        let ended = if dir == Dir::Top { Ok(()) } else { files.end_trial(dir) };
        Some((DiskHealth::without(dir), begun.and(ended).err().filter(is_fault)?))
    };
    let worst = Dir::ALL.into_iter().filter_map(failure).max_by_key(|(health, _)| *health);
    // A disk may take a trial's small file, and fail a table.
    if worst.is_none() && !suspicion.fails_flushes {
        // If it stays, it only costs the next open a trial.
        files.end_trial(Dir::Top).ok();
    }
    worst
}
