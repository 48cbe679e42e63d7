//! Reads every saved byte of a store, and names each file that is wrong.
//!
//! The global root attests the shards' roots, those attest their logs, and the manifest's hashes
//! attest the tables. The records after the manifest were checked to make the snapshot.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::path::PathBuf;

use futures_channel::oneshot;

use super::history::{self, Stretch};
use super::tail;
use crate::catalog::LogFile;
use crate::disk::Files;
use crate::env::Pool;
use crate::error::Flaw;
use crate::format::{Label, Name};
use crate::layout::Layout;
use crate::log::check_gap;
use crate::observer::{Observer, Snapshot, Status, look_again};
use crate::tree::{TableMeta, verify_table};
use crate::{Error, Result, ShardId};

/// The fewest reads to keep in flight, however few cores there are.
const DEPTH: usize = 8;

/// What [`verify`] found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The root that was checked.
    pub status: Status,
    /// Files read.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// One entry for each damaged file, by path. Empty if the store is sound.
    pub damage: Vec<Damage>,
}

/// A file whose saved bytes are wrong, missing or unreadable.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Damage {
    /// The file, relative to the store.
    pub file: PathBuf,
    /// The shard that it belongs to, if it belongs to one.
    pub shard: Option<ShardId>,
    /// What is wrong with it.
    pub detail: Flaw,
}

/// One file to check.
enum Task {
    Table(ShardId, Box<TableMeta>),
    Log(ShardId, LogFile),
    Segment(Name),
}

#[derive(Default)]
pub(super) struct Finding {
    pub damage: Vec<Damage>,
    pub stretch: Option<Stretch>,
}

impl From<Damage> for Error {
    fn from(Damage { file, shard, detail }: Damage) -> Self {
        Error::Damaged { file, shard, detail }
    }
}

impl TryFrom<Error> for Damage {
    type Error = Error;

    /// Gives back an error that says nothing of the store's bytes, such as a lack of permission.
    fn try_from(error: Error) -> Result<Self> {
        match error {
            Error::Damaged { file, shard, detail } => Ok(Self { file, shard, detail }),
            other => Err(other),
        }
    }
}

/// Checks every table, shard log and retained commit record, several at once. `progress` hears of
/// each file's size once it is done; they add up to about [`bytes_to_verify`].
pub fn verify(
    snapshot: &Snapshot,
    progress: impl Fn(u64) + Send + Sync + 'static,
) -> Result<Report> {
    let mut damage = tail::check(snapshot)?;
    let gap = || check_gap(snapshot.files(), Layout::newest_generation(snapshot.files())?);
    damage.extend(damage_in(look_again(snapshot.files(), gap))?);
    damage.extend(damage_in(Label::read(snapshot.files()).map(drop))?);
    for error in snapshot.manifest().check_twins(snapshot.files()) {
        damage.push(error.try_into()?);
    }
    let mut tasks = all_tasks(snapshot)?;
    // Largest first, so that no long file is left to run alone at the end.
    tasks.sort_by_key(|task| Reverse(task.size()));
    let (files, bytes) = (tasks.len(), tasks.iter().map(Task::size).sum());

    let (sender, receiver) = oneshot::channel();
    let (env, shared) = (snapshot.env(), snapshot.in_background()?);
    let work = move |at: usize| tasks[at].run(&shared).inspect(|_| progress(tasks[at].size()));
    env.fan_out(Pool::Background, env.scheduler.cores().max(DEPTH), files, work, |found| {
        drop(sender.send(found))
    });
    let found =
        env.wait(receiver).ok_or_else(|| Error::Unavailable("the check was cut short".into()))?;

    let mut stretches = Vec::new();
    for finding in found {
        let finding = finding?;
        damage.extend(finding.damage);
        stretches.extend(finding.stretch);
    }
    damage.extend(history::check_joins(snapshot, stretches)?);
    damage.extend(damage_in(snapshot.hash_tree().map(drop))?);
    damage.sort_by(|a, b| a.file.cmp(&b.file));
    damage.dedup_by(|a, b| a.file == b.file);
    snapshot.checked(Ok(Report { status: snapshot.status(), files: files as u64, bytes, damage }))
}

/// Checks, on this thread, the files that observers read and that the root `in_force` does not need.
/// There are some while a checkpoint has passed the last returned root. The node can do without them.
pub fn verify_kept(observer: &Observer, in_force: &Snapshot) -> Result<Vec<Damage>> {
    let Some(generation) = in_force.manifest().kept else { return Ok(Vec::new()) };
    let found = observer.snapshot().and_then(|kept| {
        let mut damage = Vec::new();
        if kept.manifest().generation != generation {
            return Ok(damage);
        }
        for error in kept.manifest().check_twins(kept.files()) {
            damage.push(error.try_into()?);
        }
        let shared: HashSet<Name> = all_tasks(in_force)?.iter().map(Task::name).collect();
        let kept = kept.in_background()?;
        for task in all_tasks(&kept)?.iter().filter(|task| !shared.contains(&task.name())) {
            damage.extend(task.run(&kept)?.damage);
        }
        kept.checked(Ok(damage))
    });
    match found {
        // The node may give that root up at any time.
        Err(Error::Unavailable(_)) => Ok(Vec::new()),
        found => found.or_else(|error| Ok(vec![error.try_into()?])),
    }
}

/// Checks one shard's tables and logs, on this thread. `progress` hears of each file's size.
pub fn verify_shard(
    snapshot: &Snapshot,
    shard: ShardId,
    progress: &mut dyn FnMut(u64),
) -> Result<Vec<Damage>> {
    let mut damage = Vec::new();
    for task in shard_tasks(snapshot, shard) {
        damage.extend(task.run(snapshot)?.damage);
        progress(task.size());
    }
    Ok(damage)
}

/// One shard's tables and logs, each with its size.
pub fn files_of(snapshot: &Snapshot, shard: ShardId) -> Vec<(Name, u64)> {
    shard_tasks(snapshot, shard).map(|task| (task.name(), task.size())).collect()
}

/// Checks one table or log, on this thread. One that the snapshot does not have is not damaged.
pub fn verify_file(snapshot: &Snapshot, file: Name) -> Result<Option<Damage>> {
    let mut tasks = file.shard().into_iter().flat_map(|shard| shard_tasks(snapshot, shard));
    let found =
        tasks.find(|task| task.name() == file).map(|task| task.run(snapshot)).transpose()?;
    Ok(found.and_then(|mut found| found.damage.pop()))
}

/// Checks one segment, and that the next goes on from it. One that has left history is not damaged.
pub(crate) fn verify_segment(snapshot: &Snapshot, segment: Name) -> Result<Vec<Damage>> {
    let (mut damage, mut stretches) = (Vec::new(), Vec::new());
    for name in history::segments(snapshot)?.into_iter().skip_while(|&it| it != segment).take(2) {
        let found = Task::Segment(name).run(snapshot)?;
        damage.extend(found.damage);
        stretches.extend(found.stretch);
    }
    damage.extend(history::check_joins(snapshot, stretches)?);
    Ok(damage)
}

/// How much [`verify`] would read now.
pub fn bytes_to_verify(snapshot: &Snapshot) -> Result<u64> {
    Ok(all_tasks(snapshot)?.iter().map(Task::size).sum())
}

fn all_tasks(snapshot: &Snapshot) -> Result<Vec<Task>> {
    let shards = snapshot.catalog().written().flat_map(|(shard, _)| shard_tasks(snapshot, shard));
    Ok(shards.chain(history::segments(snapshot)?.into_iter().map(Task::Segment)).collect())
}

fn shard_tasks(snapshot: &Snapshot, shard: ShardId) -> impl Iterator<Item = Task> {
    let state = snapshot.catalog().shard(shard);
    let tables = state.tables.tables().map(move |table| Task::Table(shard, table.clone().into()));
    tables.chain(state.logs.iter().map(move |&log| Task::Log(shard, log)))
}

/// Sorts a check's failure into damage, or a reason why there can be no verdict.
pub(super) fn damage_in(checked: Result<()>) -> Result<Option<Damage>> {
    checked.err().map(Damage::try_from).transpose()
}

impl Task {
    fn name(&self) -> Name {
        match self {
            Task::Table(shard, table) => table.name(*shard),
            Task::Log(shard, log) => log.extent(*shard).file,
            Task::Segment(name) => *name,
        }
    }

    fn size(&self) -> u64 {
        match self {
            Task::Table(_, table) => table.size,
            Task::Log(_, log) => log.len,
            Task::Segment(name) => name.segment_size(),
        }
    }

    fn run(&self, snapshot: &Snapshot) -> Result<Finding> {
        let files = snapshot.files();
        let found = look_again(files, || match self {
            Task::Table(shard, table) => {
                verify_table(&Files::new(files.disk().clone(), 2), *shard, table)
                    .map(|()| Finding::default())
            }
            Task::Log(shard, log) => snapshot.read_log(*shard, log).map(|_| Finding::default()),
            Task::Segment(name) => history::check_segment(snapshot, *name),
        });
        found.or_else(|error| {
            let error = match snapshot.checked(Ok(error))? {
                // A bad sector is damage too, and must not end the search for more.
                Error::Io { source, .. }
                    if source.raw_os_error() == Some(libc::EIO)
                        && !files.disk().has_shut_down() =>
                {
                    self.name().unreadable(&source)
                }
                error => error,
            };
            Ok(Finding { damage: vec![error.try_into()?], stretch: None })
        })
    }
}
