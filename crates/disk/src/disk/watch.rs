//! Notices when anything but the store removes, moves or replaces one of its files.
//!
//! A store has too many files to look at, so the kernel reports changes to their directories. It
//! queues a report before the call that made the change returns. An empty queue after a record's
//! sync therefore proves that no change was complete before that sync ended.
//!
//! It also names the segments of the commit log that others write to. A report does not say who
//! wrote, so those that come during the store's own call on that file are discarded. A write that
//! hides there still shows when its program closes the file. A segment may be named for no reason.

#![expect(clippy::disallowed_methods, reason = "only the real disk has this watch")]

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CStr;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::fs::{Mode, OFlags, openat};
use rustix::io::Errno;

use super::census::Census;
use super::claim::{Claim, refusal};
use super::write_times::{self, WriteTimes};
use super::{Watch, power_loss};
use crate::names::{Dir, Name};

const WRITES: WatchFlags = WatchFlags::MODIFY.union(WatchFlags::CLOSE_WRITE);
const VET_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Disturbance {
    /// What was first noticed. From then on no commit is saved.
    first: OnceLock<String>,
    /// From this on nothing is written at all, since another writer may have the files.
    ///
    /// The loss of `lock` alone is not such a change: the watermark still keeps other writers out.
    /// The store may then make its last checkpoint, which shows observers the last returned root.
    grave: OnceLock<String>,
}

pub(super) struct OsWatch {
    claim: Arc<Claim>,
    /// A subdirectory can be swapped too, so each is reached through its own descriptor.
    subdirs: Vec<(Dir, OwnedFd)>,
    means: Means,
    location: PathBuf,
    /// When the file system was last held to the promises. A remount can make it unsafe.
    vetted: Mutex<Instant>,
    /// The paths that the store itself is removing or renaming. Held while the queue is read.
    own_changes: Mutex<Vec<PathBuf>>,
    /// Locked after `own_changes`.
    segments: Mutex<Segments>,
    pub disturbance: Arc<Disturbance>,
}

#[derive(Default)]
struct Segments {
    /// Those that the store itself is writing or closing.
    in_own_use: Vec<Name>,
    written_by_others: BTreeSet<Name>,
}

/// While it lasts, what happens to a segment's contents is taken for the store's own doing.
pub(super) struct OwnUse(Arc<OsWatch>, Name);

enum Means {
    Queue(Queue),
    /// A user may have only so many queues, and a lack of them must not keep a node from starting.
    Census {
        census: Mutex<Census>,
        write_times: Mutex<WriteTimes>,
        why: io::Error,
    },
}

struct Queue {
    inotify: OwnedFd,
    lock: (i32, Name),
    dirs: Vec<(i32, Dir)>,
    /// The newest that the store has opened. A write through a hard link shows only on the file itself.
    segments: Mutex<BTreeMap<Name, i32>>,
}

impl Disturbance {
    pub fn check(&self) -> io::Result<()> {
        self.grave.get().map_or(Ok(()), |what| Err(refusal(what.clone())))
    }

    fn note(&self, what: String) {
        self.first.get_or_init(|| what.clone());
        self.grave.get_or_init(|| what);
    }

    fn note_lost_lock(&self, what: String) {
        self.first.get_or_init(|| what);
    }
}

impl OsWatch {
    pub fn start(claim: Arc<Claim>, location: &Path, shuns_inotify: bool) -> io::Result<Self> {
        let mut subdirs = Vec::new();
        for &dir in &Dir::ALL[1..] {
            match openat(claim.dir(), dir.path(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) {
                // Recovery says whether anything in it is missed.
                Err(Errno::NOENT) => {}
                opened => subdirs.push((dir, opened?)),
            }
        }
        let dirs = || subdirs.iter().map(|(dir, _)| *dir).chain([Dir::Top]);
        let queue = if shuns_inotify {
            Err(Errno::MFILE.into())
        } else {
            Queue::open(location, claim.lock_name, dirs())
        };
        let means = match queue {
            Ok(queue) => Means::Queue(queue),
            Err(why) => {
                let census = Census::take(claim.dir(), dirs(), is_needed)?.into();
                Means::Census { census, write_times: Mutex::default(), why }
            }
        };
        let (own_changes, segments, disturbance) = Default::default();
        let (location, vetted) = (std::path::absolute(location)?, Instant::now().into());
        Ok(Self { claim, subdirs, means, location, vetted, own_changes, segments, disturbance })
    }

    /// The subdirectory that holds `path`, and the rest of the path.
    pub fn locate<'a>(&self, path: &'a Path) -> Option<(BorrowedFd<'_>, &'a Path)> {
        let mut subdirs = self.subdirs.iter();
        subdirs.find_map(|(dir, fd)| Some((fd.as_fd(), path.strip_prefix(dir.path()).ok()?)))
    }

    /// Runs the store's own removal or renaming of `paths`, and discards the reports of it.
    pub fn own_change<T>(&self, paths: &[&Path], change: impl FnOnce() -> T) -> T {
        self.own_changes.lock().extend(paths.iter().map(PathBuf::from));
        let result = change();
        let mut own_changes = self.own_changes.lock();
        if let Means::Queue(queue) = &self.means {
            self.read_queue(queue, &own_changes);
        }
        for path in paths {
            self.note_own(path, true);
            let at = own_changes.iter().position(|own| own == path).expect("it was added above");
            own_changes.swap_remove(at);
        }
        result
    }

    pub fn own_use(self: Arc<Self>, segment: Name) -> OwnUse {
        self.look_for_writes();
        self.segments.lock().in_own_use.push(segment);
        OwnUse(self, segment)
    }

    fn look_for_writes(&self) {
        let own_changes = self.own_changes.lock();
        match &self.means {
            Means::Queue(queue) => self.read_queue(queue, &own_changes),
            Means::Census { write_times, .. } => self.compare_times(write_times),
        }
    }

    fn compare_times(&self, write_times: &Mutex<WriteTimes>) {
        let written = write_times.lock().written(self.claim.dir());
        written.into_iter().for_each(|segment| self.note_written(segment));
    }

    fn note_written(&self, segment: Name) {
        let mut segments = self.segments.lock();
        if !segments.in_own_use.contains(&segment) {
            segments.written_by_others.insert(segment);
        }
    }

    /// Hears that the store has opened `segment` for writing.
    pub fn note_opened(&self, segment: Name) {
        match &self.means {
            Means::Queue(queue) => queue.watch_segment(&self.location, segment),
            Means::Census { write_times, .. } => {
                if write_times.lock().note(self.claim.dir(), segment) {
                    self.note_written(segment);
                }
            }
        }
    }

    /// Hears that the store may have made the file at `path`.
    pub fn note_made(&self, path: &Path) {
        self.note_own(path, false);
    }

    fn note_own(&self, path: &Path, replaces: bool) {
        let entry = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
        if let Means::Census { census, .. } = &self.means
            && Dir::ALL
                .iter()
                .any(|&dir| Some(dir.path()) == path.parent() && is_needed(dir, entry))
        {
            census.lock().note(self.claim.dir(), path, replaces);
        }
    }

    pub fn unmet_assumption(&self) -> Option<String> {
        let Means::Census { why, .. } = &self.means else { return None };
        Some(format!(
            "inotify is not available ({why}), so the store must look for removed files itself, \
             which slows commits: raise fs.inotify.max_user_instances"
        ))
    }

    fn vet_if_due(&self) {
        let vetted = self.vetted.try_lock().filter(|at| at.elapsed() >= VET_EVERY);
        let Some(mut vetted) = vetted else { return };
        *vetted = Instant::now();
        if let Err(unfit) = power_loss::vet(&self.location)
            && unfit.kind() == io::ErrorKind::InvalidInput
        {
            self.disturbance.note(unfit.to_string());
        }
    }

    fn note_lost(&self, path: &Path, is_removed: bool) {
        let what = format!("{} was removed, moved or replaced while in use", path.display());
        if path == self.claim.lock_name.path() && is_removed {
            self.disturbance.note_lost_lock(what);
        } else {
            self.disturbance.note(what);
        }
    }

    fn read_queue(&self, queue: &Queue, own_changes: &[PathBuf]) {
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut reports = inotify::Reader::new(&queue.inotify, &mut buffer);
        // The one error that this read can give says that the queue is empty.
        while let Ok(report) = reports.next() {
            if report.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                self.disturbance.note("more files were removed or moved than can be told".into());
            } else if let Some(path) = queue.path_of(report.wd(), report.file_name())
                && !own_changes.contains(&path)
            {
                let is_write =
                    report.events().intersects(ReadFlags::MODIFY | ReadFlags::CLOSE_WRITE);
                match segment_at(&path) {
                    // Only its directory tells of a segment's name.
                    Some(segment) if is_write || report.file_name().is_none() => {
                        self.note_written(segment)
                    }
                    None if is_write && path.starts_with(Dir::Commits.path()) => {}
                    _ => self.note_lost(&path, report.events().contains(ReadFlags::DELETE)),
                }
            }
        }
    }
}

impl Drop for OwnUse {
    fn drop(&mut self) {
        let Self(watch, segment) = self;
        watch.look_for_writes();
        let in_own_use = &mut watch.segments.lock().in_own_use;
        let at = in_own_use.iter().position(|it| it == segment).expect("`own_use` added it");
        in_own_use.swap_remove(at);
    }
}

impl Watch for OsWatch {
    fn look(&self) -> Option<&str> {
        self.vet_if_due();
        if let Err(lost) = self.claim.check() {
            // With no queue, the loss of the other files may show only later.
            if matches!(self.means, Means::Queue(_)) && self.claim.is_in_place() {
                self.disturbance.note_lost_lock(lost.to_string());
            } else {
                self.disturbance.note(lost.to_string());
            }
        }
        let own_changes = self.own_changes.lock();
        match &self.means {
            Means::Queue(queue) => self.read_queue(queue, &own_changes),
            Means::Census { census, write_times, .. } => {
                self.compare_times(write_times);
                let lost = census.lock().lost(self.claim.dir(), &own_changes);
                lost.iter().for_each(|path| self.note_lost(path, false));
            }
        }
        self.disturbance.first.get().map(String::as_str)
    }

    fn take_written(&self) -> Option<Name> {
        self.segments.lock().written_by_others.pop_first()
    }

    fn may_miss_writes(&self) -> bool {
        matches!(self.means, Means::Census { .. })
    }
}

impl Queue {
    fn open(location: &Path, lock: Name, dirs: impl Iterator<Item = Dir>) -> io::Result<Self> {
        let inotify = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
        let watch = |path: &Path, what| inotify::add_watch(&inotify, location.join(path), what);
        // `cp` overwrites files in place. No store writes to its lock, so that gives a copy away.
        let lock = (watch(&lock.path(), WatchFlags::MODIFY)?, lock);
        let changes = WatchFlags::DELETE | WatchFlags::MOVE;
        let wanted = |dir| if dir == Dir::Commits { changes | WRITES } else { changes };
        let dirs = dirs.map(|dir| Ok((watch(dir.path(), wanted(dir))?, dir)));
        Ok(Self {
            dirs: dirs.collect::<io::Result<_>>()?,
            lock,
            segments: Mutex::default(),
            inotify,
        })
    }

    /// If that fails, its directory still reports the writes under its own name.
    fn watch_segment(&self, location: &Path, segment: Name) {
        let Ok(number) = inotify::add_watch(&self.inotify, location.join(segment.path()), WRITES)
        else {
            return;
        };
        let mut segments = self.segments.lock();
        // A reused file keeps its number.
        segments.retain(|_, other| *other != number);
        segments.insert(segment, number);
        if segments.len() > write_times::MOST {
            segments
                .pop_first()
                .inspect(|oldest| _ = inotify::remove_watch(&self.inotify, oldest.1));
        }
    }

    /// What a report is about, unless the store can do without that.
    fn path_of(&self, watched: i32, entry: Option<&CStr>) -> Option<PathBuf> {
        let Some(&(_, dir)) = self.dirs.iter().find(|(number, _)| *number == watched) else {
            let segment = self.segments.lock().iter().find(|it| *it.1 == watched).map(|it| *it.0);
            return segment.or((watched == self.lock.0).then_some(self.lock.1)).map(Name::path);
        };
        let Some(entry) = entry else { return Some(dir.path().into()) };
        let entry = entry.to_str().ok()?;
        is_needed(dir, entry).then(|| dir.path().join(entry))
    }
}

/// The segment of the commit log at `path`, if that is one.
pub(super) fn segment_at(path: &Path) -> Option<Name> {
    let entry = path.strip_prefix(Dir::Commits.path()).ok()?.to_str()?;
    Name::parse(Dir::Commits, entry).filter(|name| matches!(name, Name::Segment { .. }))
}

/// Whether the store cannot do without `entry` of `dir`.
fn is_needed(dir: Dir, entry: &str) -> bool {
    Name::parse(dir, entry).is_some_and(|name| {
        !matches!(name, Name::Reserve | Name::Suspects | Name::Clock | Name::Runs | Name::Gap(_))
    }) || Dir::ALL.iter().any(|subdir| subdir.path() == dir.path().join(entry))
}
