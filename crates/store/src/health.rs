//! The one judge of the store's disk. Replication, the server and operators all go by its word.
//!
//! It has three kinds of evidence: the store's own work that failed, calls that do not return, and
//! *trials*, which write a small file in each folder. An idle store writes nothing, so it only
//! *looks* at its disk, once a second. What it sees is never a verdict, only a reason for a trial.
//!
//! The top folder keeps the file of a trial until one has passed, so a restart forgets no failure.

mod hangs;

use std::fmt;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;

use self::hangs::Hangs;
use crate::core::Core;
use crate::disk::Files;
use crate::env::Pool;
use crate::format::{Dir, Name};
use crate::shared::Part;
use crate::{Error, Event, Store};

/// The time between looks, and between the trials of a disk that has failed one.
const PERIOD: Duration = Duration::from_secs(1);

/// The worst that is known of a store's disk. Worse states come later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskHealth {
    /// Nothing is known against it.
    #[default]
    Sound,
    /// It has no room for commits that add data.
    Full,
    /// A write has not returned for [`HUNG`](Self::HUNG).
    HangsWrites,
    /// It fails checkpoints, so commits will stop sooner or later.
    FailsCheckpoints,
    /// The same for flushes.
    FailsFlushes,
    /// It has failed a commit lately, or the last one, or would fail one.
    FailsCommits,
    /// A read has not returned for [`HUNG`](Self::HUNG).
    HangsReads,
    /// The store's own folder takes no writes, so it could not even be opened again.
    Dead,
}

impl DiskHealth {
    /// A call to the disk has hung when it takes this long.
    pub const HUNG: Duration = Duration::from_secs(5);

    /// Whether the disk fails or hangs. One that is only full does neither.
    pub fn is_faulty(self) -> bool {
        self > Self::Full
    }

    /// Whether some call to it does not return.
    pub fn hangs(self) -> bool {
        matches!(self, Self::HangsReads | Self::HangsWrites)
    }

    /// What it means that `dir` takes no new file.
    fn without(dir: Dir) -> Self {
        match dir {
            Dir::Top => Self::Dead,
            Dir::Commits | Dir::Logs => Self::FailsCommits,
            Dir::Tables | Dir::Staging => Self::FailsFlushes,
            Dir::Manifests => Self::FailsCheckpoints,
        }
    }
}

/// It follows "the disk".
impl fmt::Display for DiskHealth {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Sound => "is sound",
            Self::Full => "is full",
            Self::HangsWrites => "has not finished a write for seconds",
            Self::FailsCheckpoints => "fails its checkpoints",
            Self::FailsFlushes => "fails its flushes",
            Self::FailsCommits => "fails its commits",
            Self::HangsReads => "has not finished a read for seconds",
            Self::Dead => "takes no writes",
        })
    }
}

/// A trial that was [asked for](Store::try_disk).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trial(u64);

#[derive(Default)]
pub(crate) struct Health {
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
    closed_folder: Option<Dir>,
    is_detached: bool,
}

impl Core {
    /// Starts a round, if one is due.
    pub(crate) fn watch_disk(self: &Arc<Self>) {
        let now = self.now();
        self.health.hangs.judge(&self.files, now);
        let mut rounds = self.health.rounds.lock();
        let is_due =
            rounds.asked > rounds.answered || rounds.ended.is_none_or(|at| now >= at + PERIOD);
        if rounds.is_running || !is_due {
            return;
        }
        rounds.is_running = true;
        let (rounds, files, core) = (*rounds, self.files.clone(), Arc::downgrade(self));
        // Commits try the device better than a read does.
        let sample = self.is_idle().then(|| Name::Manifest(self.published().manifest.generation));
        // A look changes nothing, so a store may close while one hangs.
        self.env.spawn(Pool::Wait, move || {
            let suspicion = look(&files, sample);
            drop(files);
            if let Some(core) = core.upgrade().and_then(|core| core.enter()) {
                core.end_round(rounds, suspicion);
            }
        });
    }

    fn end_round(self: &Arc<Self>, began: Rounds, suspicion: Suspicion) {
        let suspicion =
            Suspicion { failed_work: self.governor.failed_work(self.now()), ..suspicion };
        let needs_trial = began.asked > began.answered
            || began.verdict.is_faulty()
            || ![began.suspicion, Suspicion::default()].contains(&suspicion)
            || (began.ended.is_none() && self.files.is_on_trial(Dir::Top));
        let (verdict, error) = needs_trial.then(|| try_folders(&self.files)).flatten().unzip();
        let verdict = verdict.unwrap_or_default();
        match error {
            _ if verdict == began.verdict => {}
            Some(error) => {
                tracing::error!(%error, "the disk {verdict}");
                if verdict == DiskHealth::Dead {
                    self.emit(Event::Failed(error.to_string()));
                }
            }
            None => {
                tracing::info!("the disk works again");
                self.governor.note_failed_batch(None);
            }
        }
        let room = if self.space.looks_full() { DiskHealth::Full } else { DiskHealth::Sound };
        self.health.found.store(verdict.max(room));
        let mut rounds = self.health.rounds.lock();
        let (ended, answered) = (Some(self.now()), began.asked);
        *rounds = Rounds { is_running: false, ended, answered, suspicion, verdict, ..*rounds };
        drop(rounds);
        self.watch_disk();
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
fn try_folders(files: &Files) -> Option<(DiskHealth, Error)> {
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
    if worst.is_none() {
        // If it stays, it only costs the next open a trial.
        files.end_trial(Dir::Top).ok();
    }
    worst
}

impl Store {
    /// How its disk fares. This waits for nothing.
    pub fn disk_health(&self) -> DiskHealth {
        let (core, now) = (&self.core, self.core.now());
        let hang = core.health.hangs.judge(&core.files, now);
        core.health.found.load().max(core.governor.failed_work(now)).max(hang)
    }

    /// Its files, for tests of which calls it watches for hangs.
    #[doc(hidden)]
    pub fn files(&self) -> &Files {
        &self.core.files
    }

    /// Starts to write, sync and remove a small file in each of its folders. A disk that has had
    /// nothing to write may fail that, though it looks sound.
    pub fn try_disk(&self) -> Trial {
        let mut rounds = self.core.health.rounds.lock();
        rounds.asked.0 += 1;
        let trial = rounds.asked;
        drop(rounds);
        self.core.watch_disk();
        trial
    }

    /// Whether `trial` has ended, so that [`disk_health`](Self::disk_health) goes by it or a later one.
    pub fn has_tried_disk(&self, trial: Trial) -> bool {
        self.core.health.rounds.lock().answered >= trial
    }
}
