//! The damage that an open store knows of, whoever came across it.

mod rereads;

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use self::rereads::Rereads;
use super::{Part, Shared};
use crate::audit::{verify_file, verify_segment};
use crate::disk::Mode;
use crate::env::Pool;
use crate::event::Event;
use crate::format::{Dir, Name};
use crate::observer::{Observer, ObserverOptions};
use crate::{Error, Result, ShardId};

/// How often a list of suspects that cannot be read, or checked, is tried again.
const RETRY: Duration = Duration::from_secs(60);

/// How often suspects that could not be added to that list are tried again.
const NOTE_RETRY: Duration = Duration::from_secs(1);

/// Damage is shown after this long even if the disk has yet to take its note.
const NOTE_WAIT: Duration = Duration::from_secs(3);

/// A file, by its shard. The files that all share have none.
type Key = (Option<ShardId>, PathBuf);

struct Finding {
    error: Error,
    since: Duration,
}

#[derive(Default)]
pub(crate) struct KnownDamage {
    found: Mutex<BTreeMap<Key, Finding>>,
    /// Locked after `found`.
    rereads: Mutex<Rereads>,
    /// The paths in [`Name::Suspects`]. Held while that file changes, and locked before `found`.
    suspects: Mutex<BTreeSet<PathBuf>>,
    /// Paths for a job to add to that file, each with when it was found. They stay until that is
    /// durable. Any thread may find damage, and must not wait for the disk.
    unnoted: Mutex<BTreeMap<PathBuf, Duration>>,
    /// When adding them last failed.
    note_failed: Mutex<Option<Duration>>,
    /// That job has been started, and has not ended.
    is_noting: AtomicBool,
    /// The suspects of earlier runs that this one has yet to check.
    unchecked: Mutex<BTreeSet<Name>>,
}

impl Shared {
    /// Notes `error` if it is damage. Replication hears of it, since a peer can repair it. It also
    /// hears of a dead file system, which a store that has nothing to write would not notice.
    pub fn report(&self, error: &Error) {
        if matches!(error, Error::Io { source, .. } if self.env.disk.has_died_with(source)) {
            self.emit(Event::Failed(error.to_string()));
        }
        let &Error::Damaged { shard, ref file, .. } = error else { return };
        let (now, mut found) = (self.now(), self.damage.found.lock());
        let key = (shard, file.clone());
        let is_new = !found.contains_key(&key);
        if is_new {
            tracing::error!(%error, "found damage");
        }
        // A read error may pass, and must not take wrong bytes off the list then.
        if is_new || !error.is_unreadable() {
            found.insert(key, Finding { error: error.clone(), since: now });
        }
        drop(found);
        let is_lasting =
            !error.is_unreadable() || (is_new && self.damage.rereads.lock().begin(file, now));
        if is_lasting && is_in_images(file) {
            self.emit(Event::Damaged(shard));
        }
        if suspect(file).is_some() || file == Dir::Commits.path() {
            self.damage.unnoted.lock().entry(file.clone()).or_insert(now);
        }
    }

    /// One error for each damaged shard, and at most one for the files that they share.
    pub fn known_damage(&self) -> Vec<Error> {
        // Taken first, since a check lists what it finds before it takes the file off these.
        let unchecked = self.damage.unchecked.lock().clone();
        let found = self.damage.found.lock();
        let mut errors =
            Vec::from_iter(found.iter().map(|(key, it)| (key.clone(), it.error.clone())));
        drop(found);
        // A shared file may expire before any repair, which a lone store never gets.
        errors.retain(|((shard, file), _)| shard.is_some() || !self.is_gone(file));
        // The last of each shard's is kept, and wrong bytes say more than an error that may pass.
        errors.sort_by_key(|(_, error)| !error.is_unreadable());
        let found = errors.into_iter().map(|((shard, _), error)| (shard, error));
        let unchecked = unchecked.into_iter().filter(|file| !self.is_gone(&file.path()));
        let why = "an earlier run found damage there, and it is being checked again";
        let earlier = unchecked.map(|file| (file.shard(), file.damaged(why)));
        BTreeMap::from_iter(earlier.chain(found)).into_values().collect()
    }

    fn is_gone(&self, file: &Path) -> bool {
        self.env.disk.size(file).is_err_and(|error| error.kind() == NotFound)
    }

    /// Forgets the damage in these `files` of `shard`, and in those of its files that have gone.
    pub fn report_whole(&self, shard: ShardId, files: &[Name]) {
        let found = self.damage.found.lock();
        let mut ended = Vec::from_iter(found.keys().filter(|key| key.0 == Some(shard)).cloned());
        drop(found);
        ended.retain(|(_, file)| files.iter().any(|it| it.path() == *file) || self.is_gone(file));
        let mut found = self.damage.found.lock();
        let was_damaged = ended.iter().filter_map(|key| found.remove(key)).count() > 0;
        drop(found);
        if was_damaged && !self.is_closing() {
            // A list that stays costs the next open only a check.
            drop(self.clear_suspects());
        }
    }

    /// Adds the new suspects to their file, durably. If that fails, it is tried again.
    pub fn note_suspects(&self) -> Result<()> {
        self.add_suspects(&mut self.damage.suspects.lock())
    }

    /// The same for a reader that may wait for the disk. A write that hangs holds up only one.
    pub fn note_suspects_unless_busy(&self) {
        if self.is_note_due()
            && let Some(mut suspects) = self.damage.suspects.try_lock()
            // A close takes that lock before it lets go of the directory.
            && !self.is_closing()
        {
            drop(self.add_suspects(&mut suspects));
        }
    }

    /// Whether a crash would forget some damage, and a moment's wait should change that.
    pub fn is_noting_damage(&self) -> bool {
        let (now, failed) = (self.now(), *self.damage.note_failed.lock());
        let is_awaited = |&found: &Duration| failed < Some(found) && now < found + NOTE_WAIT;
        self.damage.unnoted.lock().values().min().is_some_and(is_awaited)
    }

    fn is_note_due(&self) -> bool {
        let failed = *self.damage.note_failed.lock();
        !self.damage.unnoted.lock().is_empty()
            && failed.is_none_or(|at| self.now() >= at + NOTE_RETRY)
    }

    fn add_suspects(&self, suspects: &mut BTreeSet<PathBuf>) -> Result<()> {
        let mut new = Vec::from_iter(self.damage.unnoted.lock().keys().cloned());
        new.retain(|file| !suspects.contains(file));
        if !new.is_empty() {
            let written = self.append_suspects(&new);
            *self.damage.note_failed.lock() = written.is_err().then(|| self.now());
            written?;
        }
        suspects.extend(new);
        self.damage.unnoted.lock().retain(|file, _| !suspects.contains(file));
        Ok(())
    }

    fn append_suspects(&self, new: &[PathBuf]) -> Result<()> {
        let list = self.files.open(Name::Suspects, Mode::Create)?;
        let end = list.size()?;
        // A write that failed may have left half a line.
        let mut lines = String::from(if end > 0 { "\n" } else { "" });
        lines.extend(new.iter().map(|file| format!("{}\n", file.display())));
        list.write(lines.as_bytes(), end)?;
        list.sync()?;
        self.files.sync_dir(Dir::Top)
    }

    /// Removes the list of suspects, unless some such file is damaged or still to be checked.
    fn clear_suspects(&self) -> Result<()> {
        let mut suspects = self.damage.suspects.lock();
        let is_listed = |(_, file): &Key| suspects.contains(file);
        let is_checked = self.damage.unchecked.lock().is_empty();
        if is_checked && !suspects.is_empty() && !self.damage.found.lock().keys().any(is_listed) {
            self.files.remove(Name::Suspects)?;
            suspects.clear();
        }
        Ok(())
    }
}

/// An image replaces none of the small files at the top.
fn is_in_images(file: &Path) -> bool {
    Dir::ALL[1..].iter().any(|dir| file.starts_with(dir.path()))
}

/// The file at `path`, if it is of a kind that an open does not read by itself.
fn suspect(path: &Path) -> Option<Name> {
    let entry = path.file_name()?.to_str()?;
    let dirs = [Dir::Logs, Dir::Tables, Dir::Commits];
    dirs.into_iter().find_map(|dir| Name::parse(dir, entry).filter(|name| name.path() == path))
}

impl Part for Shared {
    fn shared(&self) -> &Shared {
        self
    }
}

impl Shared {
    /// Has the files in which an earlier run found damage checked again, so that a restart does not
    /// pass for a repair.
    pub fn recheck_suspects(self: &Arc<Self>) {
        let read = self.files.try_open(Name::Suspects, Mode::Read);
        let list = match read.and_then(|list| list.map(|it| it.read_all()).transpose()) {
            Ok(Some(list)) => list,
            Ok(None) => return,
            Err(_) => return self.spawn_after(RETRY, Pool::Background, |it| it.recheck_suspects()),
        };
        let paths: BTreeSet<_> =
            String::from_utf8_lossy(&list).lines().map(PathBuf::from).collect();
        self.damage.suspects.lock().extend(paths.iter().cloned());
        let mut files: BTreeSet<Name> = paths.iter().filter_map(|path| suspect(path)).collect();
        // A search that misses a record cannot say which segment should have had it.
        if paths.contains(Dir::Commits.path()) {
            files.extend(self.segments.all());
        }
        *self.damage.unchecked.lock() = files;
        self.spawn(Pool::Background, |it| it.recheck_until_done());
    }

    /// Has new suspects made durable.
    pub fn sync_suspects_if_due(self: &Arc<Self>) {
        if self.is_note_due() && !self.damage.is_noting.swap(true, Ordering::SeqCst) {
            self.spawn(Pool::Wait, |it| {
                drop(it.note_suspects());
                it.damage.is_noting.store(false, Ordering::SeqCst);
            });
        }
    }

    fn recheck_until_done(self: &Arc<Self>) {
        if let Err(error) = self.recheck() {
            tracing::warn!(%error, "could not check the files that were found damaged before");
            self.spawn_after(RETRY, Pool::Background, |it| it.recheck_until_done());
        }
    }

    fn recheck(&self) -> Result<()> {
        let files = self.damage.unchecked.lock().clone();
        let observer = Observer::open_in(self.env.clone(), ObserverOptions { memory: 1 << 20 })?;
        let snapshot = observer.files_in_force()?;
        for file in files {
            if self.is_closing() {
                return Ok(());
            }
            let found = match file {
                Name::Segment { .. } => verify_segment(&snapshot, file)?,
                _ => Vec::from_iter(verify_file(&snapshot, file)?),
            };
            found.into_iter().for_each(|damage| self.report(&damage.into()));
            self.damage.unchecked.lock().remove(&file);
        }
        self.clear_suspects()
    }
}
