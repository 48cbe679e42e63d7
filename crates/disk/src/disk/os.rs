//! The disk of a running Linux system.

#![expect(clippy::disallowed_methods, reason = "this is where real files are opened")]

use std::io::IoSliceMut;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, OnceLock, Weak};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use parking_lot::{Mutex, RwLock};
use rustix::fs::{
    Access, Advice, AtFlags, CWD, FallocateFlags, OFlags, ResolveFlags, Stat, StatxFlags, accessat,
    fallocate, mkdirat, openat, openat2, renameat, statat, statx, unlinkat,
};
use rustix::io::{Errno, ReadWriteFlags, pread, preadv2, pwrite, retry_on_intr};

use super::adopt::{self, Entry};
use super::claim::Claim;
use super::copier::{self, Copier};
use super::file_system::{self, FileSystem};
use super::power_loss::{Doubt, check_outlives_power_loss};
use super::watch::{Disturbance, OsWatch, OwnUse, segment_at};
use super::{Disk, File, Lock, Mode, PAGE, PageCache, Space, Watch, forks, liveness, origin};
use crate::names::{Dir, Name};
use crate::ring::{OsQueue, Queue};

/// A directory on a real file system. Until it is [claimed](Disk::claim), each call looks the path
/// up again, so an observer notices when the directory is swapped.
pub struct OsDisk {
    dir: PathBuf,
    sync_delay: Duration,
    shuns_inotify: bool,
    memory: Option<u64>,
    claim: OnceLock<Arc<Claim>>,
    watch: RwLock<Weak<OsWatch>>,
    /// Held for each sync of the commit log, where the file system cannot overlap them.
    sync_turn: Arc<Mutex<()>>,
    /// Open, so that the kernel keeps its [mark](origin).
    marked: Mutex<Option<OwnedFd>>,
}

struct OsFile {
    file: fs::File,
    sync_delay: Duration,
    /// The process that may hold locks through it, or withholds it from children.
    locker: OnceLock<u32>,
    sync_turn: Option<Arc<Mutex<()>>>,
    disturbance: Option<Arc<Disturbance>>,
    doubt: Option<Arc<Doubt>>,
    /// If it is a watched segment, open for writing.
    segment: Option<(Weak<OsWatch>, Name)>,
    /// It comes after `file`, so that it lasts until that is closed.
    closing: Option<OwnUse>,
}

impl OsDisk {
    /// The directory `dir`, which need not exist yet.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        let (sync_delay, shuns_inotify, claim, watch, sync_turn, marked) = Default::default();
        let (dir, memory) = (dir.into(), None);
        Self { dir, sync_delay, shuns_inotify, memory, claim, watch, sync_turn, marked }
    }

    /// Makes every sync take this much longer, so that a test rig can stand in for a slower disk.
    pub fn with_sync_delay(self, sync_delay: Duration) -> Self {
        Self { sync_delay, ..self }
    }

    /// Says how much [memory](Disk::memory) there is, so that a test rig can stand in for a smaller
    /// machine.
    pub fn with_memory(self, bytes: u64) -> Self {
        Self { memory: Some(bytes), ..self }
    }

    /// Watches the directory as it would if its user had no inotify queue left. For tests.
    pub fn without_inotify(self) -> Self {
        Self { shuns_inotify: true, ..self }
    }

    fn current_watch(&self) -> Option<Arc<OsWatch>> {
        self.watch.read().upgrade()
    }

    /// Gives `call` the nearest directory that is held open, and the way from there to `path`.
    fn at<T>(&self, path: &Path, call: impl FnOnce(BorrowedFd<'_>, &Path) -> T) -> T {
        let Some(claim) = self.claim.get() else { return call(CWD, &self.dir.join(path)) };
        let watch = self.current_watch();
        let nearest = watch.as_ref().and_then(|watch| watch.locate(path));
        let (dir, rest) = nearest.unwrap_or((claim.dir(), path));
        call(dir, if rest.as_os_str().is_empty() { Path::new(".") } else { rest })
    }

    /// Fails if `path` may be another store's by now. One in a watched subdirectory, as all on a
    /// commit's way are, needs no system call.
    fn check_may_change(&self, path: &Path) -> io::Result<()> {
        if let Some(watch) = self.current_watch() {
            watch.disturbance.check()?;
            if watch.locate(path).is_some() {
                return Ok(());
            }
        }
        self.claim.get().map_or(Ok(()), |claim| claim.check())
    }

    /// Removes or renames `paths`.
    fn change(&self, paths: &[&Path], call: impl FnOnce() -> Result<(), Errno>) -> io::Result<()> {
        paths.iter().try_for_each(|path| self.check_may_change(path))?;
        Ok(match self.current_watch() {
            Some(watch) => watch.own_change(paths, call),
            None => call(),
        }?)
    }

    /// Opens a file so that reading it does not change its access time, which would be a write.
    /// Only the file's owner may ask for that.
    fn open_untouched(&self, path: &Path, flags: OFlags, mode: u32) -> io::Result<OwnedFd> {
        Ok(self.at(path, |dir, path| {
            let open = |flags| retry_on_intr(|| openat(dir, path, flags, mode.into()));
            match open(flags | OFlags::CLOEXEC | OFlags::NOATIME) {
                Err(Errno::PERM) => open(flags | OFlags::CLOEXEC),
                opened => opened,
            }
        })?)
    }

    fn open_dir(&self, path: &Path) -> io::Result<OwnedFd> {
        self.open_untouched(path, OFlags::RDONLY | OFlags::DIRECTORY, 0)
    }

    /// As it is now: some of that shows only after a sync.
    fn file_system(&self) -> FileSystem {
        self.open_dir(Path::new("")).and_then(|dir| FileSystem::of(dir.as_fd())).unwrap_or_default()
    }

    fn stat(&self, path: &Path) -> io::Result<Stat> {
        Ok(self.at(path, |dir, path| statat(dir, path, AtFlags::empty()))?)
    }
}

impl Disk for OsDisk {
    fn location(&self) -> &Path {
        &self.dir
    }

    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>> {
        let (flags, permissions) = match mode {
            Mode::Read => (OFlags::RDONLY, 0),
            Mode::Write => (OFlags::RDWR, 0),
            Mode::Create => (OFlags::RDWR | OFlags::CREATE, 0o644),
            Mode::CreatePrivate => (OFlags::RDWR | OFlags::CREATE, 0o600),
        };
        if mode != Mode::Read {
            self.check_may_change(path)?;
        }
        // A writer holds its locks on these for as long as it runs.
        let is_withheld = flags.contains(OFlags::CREATE)
            && Name::parse(Dir::Top, path.to_str().unwrap_or_default()).is_some_and(|name| {
                matches!(
                    name,
                    Name::Lock
                        | Name::SecondLock
                        | Name::Watermark
                        | Name::SecondWatermark
                        | Name::Draft(_)
                )
            });
        let open = || self.open_untouched(path, flags, permissions);
        let file = if is_withheld { forks::open_withheld(open) } else { open() }?;
        let mut file = OsFile::new(file.into(), self.sync_delay);
        file.doubt = self.claim.get().and_then(|claim| claim.doubt.clone());
        if is_withheld {
            file.locker = std::process::id().into();
        }
        if let Some(watch) = self.current_watch() {
            if flags.contains(OFlags::CREATE) {
                watch.note_made(path);
            }
            file.disturbance = Some(watch.disturbance.clone());
            if let Some(segment) = segment_at(path).filter(|_| mode != Mode::Read) {
                watch.note_opened(segment);
                file.segment = Some((Arc::downgrade(&watch), segment));
            }
        }
        if mode == Mode::Write
            && self.claim.get().is_some_and(|claim| !claim.file_system.may_overlap_syncs())
            && path.starts_with(Dir::Commits.path())
        {
            file.sync_turn = Some(self.sync_turn.clone());
        }
        Ok(Box::new(file))
    }

    fn open_resident(&self, path: &Path) -> Option<Box<dyn File>> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
        let no_mode = rustix::fs::Mode::empty();
        let file =
            self.at(path, |dir, path| openat2(dir, path, flags, no_mode, ResolveFlags::CACHED));
        Some(Box::new(OsFile::new(file.ok()?.into(), self.sync_delay)))
    }

    fn queue(&self, is_bound: bool) -> Box<dyn Queue> {
        Box::new(OsQueue::new(is_bound))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        if self.claim.get().is_some() {
            if path.as_os_str().is_empty() {
                return Ok(());
            }
            self.check_may_change(path)?;
            return match self.at(path, |dir, path| mkdirat(dir, path, 0o777.into())) {
                Err(Errno::EXIST) => Ok(()),
                made => Ok(made?),
            };
        }
        let dir = std::path::absolute(self.dir.join(path))?;
        let missing = dir.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        check_outlives_power_loss(&dir)?;
        fs::create_dir_all(&dir)?;
        if path.as_os_str().is_empty() {
            for parent in dir.ancestors().skip(1).take(missing.max(1)) {
                fs::File::open(parent)?.sync_all()?;
            }
            // Not of a parent, which may be a read-only tree that the directory is mounted on.
            liveness::check(fs::File::open(&dir)?)?;
        }
        Ok(())
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        let names = rustix::fs::Dir::new(self.open_dir(path)?)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        names.filter(|name| !matches!(name.as_deref(), Ok("." | ".."))).collect()
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        Ok(self.stat(path)?.st_size as u64)
    }

    fn note_written_here(&self, path: &Path) {
        let file = self.open_untouched(path, OFlags::RDONLY, 0).ok();
        *self.marked.lock() = file.inspect(|file| origin::mark(file.as_fd()));
    }

    fn unchanged_for(&self, path: &Path) -> Duration {
        let file = self.open_untouched(path, OFlags::RDONLY, 0).ok();
        if !file.as_ref().is_some_and(|file| origin::is_marked(file.as_fd())) {
            return Duration::ZERO;
        }
        // A writer may go on with the file that it found.
        if self.claim.get().is_some() {
            *self.marked.lock() = file;
        }
        let since = |it: Stat| {
            let changed = Duration::new(it.st_ctime.try_into().ok()?, it.st_ctime_nsec as u32);
            (UNIX_EPOCH + changed).elapsed().ok()
        };
        self.stat(path).ok().and_then(since).unwrap_or_default()
    }

    fn unbook(&self, path: &Path) {
        /// More than a file's last block and the list of its pieces take.
        const SLACK: i64 = 64 << 10;
        if let Ok(stat) = self.stat(path)
            && stat.st_blocks * 512 > stat.st_size + SLACK
        {
            // Only a hint: nothing depends on it.
            let _ =
                self.open(path, Mode::Write).and_then(|file| file.set_size(stat.st_size as u64));
        }
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.change(&[from, to], || {
            if let Some(claim) = self.claim.get().filter(|_| to.starts_with(Dir::Manifests.path()))
            {
                // Without it, the next open only syncs more than it needs to.
                _ = adopt::stamp(claim.dir(), from);
            }
            self.at(from, |from_dir, from| self.at(to, |dir, to| renameat(from_dir, from, dir, to)))
        })
    }

    fn copy_permissions(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.check_may_change(to)?;
        let mode = rustix::fs::Mode::from_raw_mode(self.stat(from)?.st_mode);
        Ok(self.at(to, |dir, to| rustix::fs::chmodat(dir, to, mode, AtFlags::empty()))?)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.change(&[path], || self.at(path, |dir, path| unlinkat(dir, path, AtFlags::empty())))
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        std::thread::sleep(self.sync_delay);
        fs::File::from(self.open_dir(path)?).sync_all()
    }

    fn check_alive(&self, path: &Path) -> io::Result<()> {
        liveness::check(self.open_dir(path)?)
    }

    fn looks_writable(&self, path: &Path) -> bool {
        let is_top = path.as_os_str().is_empty();
        self.at(path, |dir, path| {
            accessat(dir, path, Access::WRITE_OK, AtFlags::EACCESS).is_ok()
                && !(is_top && file_system::has_stopped(dir))
        })
    }

    fn looks_attached(&self, path: &Path) -> bool {
        #[repr(align(4096))]
        struct Page([u8; PAGE as usize]);
        let read = |file| Ok(pread(file, &mut Page([0; _]).0, 0)?);
        let read = self.open_untouched(path, OFlags::RDONLY | OFlags::DIRECT, 0).and_then(read);
        // The file may have gone meanwhile, and a file system need not have direct reads.
        !read.is_err_and(|error| !matches!(error.raw_os_error(), Some(libc::ENOENT | libc::EINVAL)))
    }

    fn space(&self) -> io::Result<Space> {
        let stat = match self.claim.get() {
            Some(claim) => rustix::fs::fstatvfs(claim.dir())?,
            None => rustix::fs::statvfs(&self.dir)?,
        };
        Ok(Space {
            total: stat.f_blocks * stat.f_frsize,
            free: stat.f_bavail * stat.f_frsize,
            inodes: stat.f_files,
            free_inodes: stat.f_favail,
        })
    }

    fn page_cache(&self) -> Option<PageCache> {
        PageCache::now()
    }

    fn memory(&self) -> u64 {
        self.memory.unwrap_or_else(crate::env::memory_limit)
    }

    fn may_have_journal(&self) -> bool {
        self.claim.get().is_none_or(|claim| claim.file_system.may_have_journal())
    }

    fn claim(&self) -> io::Result<()> {
        if let Some(claim) = self.claim.get() {
            return claim.check();
        }
        let claim = Arc::new(Claim::take(&self.dir, <dyn Disk>::lock_name(self)?)?);
        self.claim.get_or_init(|| claim);
        Ok(())
    }

    fn watch(&self) -> io::Result<Option<Arc<dyn Watch>>> {
        let Some(claim) = self.claim.get() else { return Ok(None) };
        let watch = Arc::new(OsWatch::start(claim.clone(), &self.dir, self.shuns_inotify)?);
        *self.watch.write() = Arc::downgrade(&watch);
        Ok(Some(watch))
    }

    fn copier(&self) -> Option<Arc<Copier>> {
        Copier::new(self.claim.get()?.clone(), self.current_watch()?.disturbance.clone())
    }

    fn lock_patience(&self) -> Duration {
        Duration::from_secs(3)
    }

    fn outwait_helpers(&self) -> io::Result<()> {
        self.claim.get().map_or(Ok(()), |claim| copier::outwait_helpers(claim.dir()))
    }

    fn adopt(&self) -> io::Result<()> {
        let Some(claim) = self.claim.get() else { return Ok(()) };
        let list = |dir: Dir| match self.list(dir.path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            names => Ok(Vec::from_iter(names?.iter().map(|name| Entry::new(dir, name)))),
        };
        adopt::adopt(claim.dir(), list)
    }

    fn unmet_assumptions(&self) -> Vec<String> {
        let mut unmet = self.file_system().unmet_assumptions();
        unmet.extend(self.current_watch().and_then(|watch| watch.unmet_assumption()));
        unmet
    }
}

impl File for OsFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        Ok(retry_on_intr(|| pread(&self.file, &mut *buffer, offset))?)
    }

    fn read_resident(&self, buffer: &mut [u8], offset: u64) -> bool {
        let whole = Ok(buffer.len());
        preadv2(&self.file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) == whole
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.file.as_fd())
    }

    fn prefetch(&self, range: Range<u64>) {
        if let Some(len) = NonZeroU64::new(range.end - range.start) {
            // Only a hint: nothing depends on it.
            let _ = rustix::fs::fadvise(&self.file, range.start, Some(len), Advice::WillNeed);
        }
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.check_may_change()?;
        self.doubt.iter().try_for_each(|doubt| doubt.settle())?;
        let _own = self.own_use();
        Ok(retry_on_intr(|| pwrite(&self.file, bytes, offset))?)
    }

    fn sync(&self) -> io::Result<()> {
        std::thread::sleep(self.sync_delay);
        let _turn = self.sync_turn.as_ref().map(|turn| turn.lock());
        self.file.sync_data()
    }

    fn check_alive(&self) -> io::Result<()> {
        liveness::check(&self.file)
    }

    #[expect(unsafe_code, reason = "rustix has no sync_file_range")]
    fn write_back(&self, range: Range<u64>) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        let (start, len) = (range.start as i64, (range.end - range.start) as i64);
        // SAFETY: the descriptor is open, and the call takes no pointer.
        match unsafe { libc::sync_file_range(self.file.as_raw_fd(), start, len, flags) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    fn size(&self) -> io::Result<u64> {
        // Asking for the times too would make the next write store a new one.
        Ok(statx(&self.file, "", AtFlags::EMPTY_PATH, StatxFlags::SIZE)?.stx_size)
    }

    fn allocated(&self) -> io::Result<u64> {
        Ok(statx(&self.file, "", AtFlags::EMPTY_PATH, StatxFlags::BLOCKS)?.stx_blocks * 512)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.check_may_change()?;
        self.file.set_len(size)
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        self.check_may_change()?;
        let _own = self.own_use();
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match retry_on_intr(|| fallocate(&self.file, flags, range.start, range.end - range.start)) {
            Err(Errno::OPNOTSUPP) => self.write_zeros(range.start..range.end.min(self.size()?)),
            punched => Ok(punched?),
        }
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.check_may_change()?;
        match retry_on_intr(|| fallocate(&self.file, FallocateFlags::empty(), 0, size)) {
            Err(Errno::OPNOTSUPP) => self.write_zeros(self.size()?..size),
            allocated => Ok(allocated?),
        }
    }

    fn book(&self, size: u64) {
        // Only a hint: nothing depends on it.
        let _ = fallocate(&self.file, FallocateFlags::KEEP_SIZE, 0, size);
    }

    fn uncache(&self) {
        // Only a hint: nothing depends on it.
        let _ = rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed);
    }

    fn bypass_cache(&self) {
        // Only a hint: nothing depends on it.
        let _ = rustix::fs::fcntl_setfl(&self.file, OFlags::DIRECT);
    }

    fn uncache_range(&self, range: Range<u64>) {
        if let Some(len) = NonZeroU64::new(range.end - range.start) {
            // Only a hint: nothing depends on it.
            let _ = rustix::fs::fadvise(&self.file, range.start, Some(len), Advice::DontNeed);
        }
    }

    /// Linux counts a read as a use of a page, but not a write. Sending pages to `/dev/null` reads
    /// them without a copy.
    fn keep_cached(&self, mut range: Range<u64>) {
        static NULL: LazyLock<io::Result<fs::File>> =
            LazyLock::new(|| fs::OpenOptions::new().write(true).open("/dev/null"));
        if let Ok(null) = &*NULL {
            let len = range.end.saturating_sub(range.start) as usize;
            // Only a hint: nothing depends on it.
            let _ = rustix::fs::sendfile(null, &self.file, Some(&mut range.start), len);
        }
    }

    fn try_lock(&self, lock: Lock, range: Range<u64>) -> io::Result<bool> {
        let kind = match lock {
            Lock::None => libc::F_UNLCK,
            Lock::Shared => libc::F_RDLCK,
            Lock::Exclusive => libc::F_WRLCK,
        };
        self.locker.get_or_init(std::process::id);
        if lock == Lock::Exclusive {
            forks::withhold(self.file.as_raw_fd());
        }
        match self.lock_call(libc::F_OFD_SETLK, kind, range) {
            Ok(_) => Ok(true),
            Err(error) if matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EACCES)) => {
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    fn exclusive_lock_start(&self, range: Range<u64>) -> io::Result<Option<u64>> {
        // Asking about a shared lock reports only exclusive ones, so no reader can pose as the node.
        let found = self.lock_call(libc::F_OFD_GETLK, libc::F_RDLCK, range)?;
        Ok((i32::from(found.l_type) != libc::F_UNLCK).then_some(found.l_start as u64))
    }
}

impl Drop for OsFile {
    /// Closing is not enough: a child process may share the locks until it calls `exec`. Nor may
    /// that child end them.
    fn drop(&mut self) {
        if let Some(&locker) = self.locker.get() {
            if locker == std::process::id() {
                let _ = self.try_lock(Lock::None, 0..i64::MAX as u64);
            }
            forks::forget(self.file.as_raw_fd());
        }
        self.closing = self.own_use();
    }
}

impl OsFile {
    fn new(file: fs::File, sync_delay: Duration) -> Self {
        let (locker, sync_turn, disturbance, doubt, segment, closing) = Default::default();
        Self { file, sync_delay, locker, sync_turn, disturbance, doubt, segment, closing }
    }

    fn own_use(&self) -> Option<OwnUse> {
        let (watch, segment) = self.segment.as_ref()?;
        Some(watch.upgrade()?.own_use(*segment))
    }

    fn check_may_change(&self) -> io::Result<()> {
        self.disturbance.as_ref().map_or(Ok(()), |disturbance| disturbance.check())
    }

    /// Stands in for `fallocate`, which a file system need not have.
    fn write_zeros(&self, range: Range<u64>) -> io::Result<()> {
        let zeros = vec![0; 1 << 20];
        range.clone().step_by(zeros.len()).try_for_each(|offset| {
            let len = (range.end - offset).min(zeros.len() as u64);
            self.file.write_all_at(&zeros[..len as usize], offset)
        })
    }

    #[expect(unsafe_code, reason = "rustix has no open-file-description locks")]
    fn lock_call(&self, command: i32, kind: i32, range: Range<u64>) -> io::Result<libc::flock> {
        assert!(!range.is_empty(), "to the kernel, a length of 0 means the whole file");
        let mut lock = libc::flock {
            l_type: kind as i16,
            l_whence: libc::SEEK_SET as i16,
            l_start: range.start as i64,
            l_len: (range.end - range.start) as i64,
            l_pid: 0,
        };
        // SAFETY: the descriptor is open, and both commands take a pointer to one `flock`.
        match unsafe { libc::fcntl(self.file.as_raw_fd(), command, &raw mut lock) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(lock),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_with_its_handle_even_if_a_child_has_the_descriptor() {
        let path = tempfile::NamedTempFile::new().unwrap();
        let open = || OsFile::new(path.reopen().unwrap(), Duration::ZERO);
        let (first, second) = (open(), open());
        // `dup` shares the open file description, as `fork` does.
        let _inherited = first.file.try_clone().unwrap();
        assert!(first.try_lock(Lock::Exclusive, 0..1).unwrap());
        assert!(!second.try_lock(Lock::Exclusive, 0..1).unwrap());
        drop(first);
        assert!(second.try_lock(Lock::Exclusive, 0..1).unwrap());
    }

    #[test]
    #[expect(unsafe_code, reason = "the standard library cannot fork without exec")]
    fn a_child_that_drops_a_pin_leaves_it_to_its_parent() {
        let _turn = forks::tests::turn_to_fork();
        let path = tempfile::NamedTempFile::new().unwrap();
        let open = || OsFile::new(path.reopen().unwrap(), Duration::ZERO);
        let (pin, node) = (open(), open());
        assert!(pin.try_lock(Lock::Shared, 0..1).unwrap());
        // As in any process that has had a writer. It keeps the list from being locked at the fork.
        assert!(node.try_lock(Lock::Exclusive, 1..2).unwrap());
        // SAFETY: the child makes only calls that are safe after a fork, and never returns.
        let child = unsafe {
            match libc::fork() {
                -1 => panic!("{}", io::Error::last_os_error()),
                0 => {
                    drop(pin);
                    libc::_exit(0)
                }
                child => libc::waitpid(child, &mut 0, 0),
            }
        };
        assert!(child > 0);
        assert!(!node.try_lock(Lock::Exclusive, 0..1).unwrap(), "the pin has ended");
    }

    #[test]
    #[expect(unsafe_code, reason = "the standard library cannot fork without exec")]
    fn a_lock_ends_with_a_killed_process_even_if_it_has_forked() {
        let _turn = forks::tests::turn_to_fork();
        let path = tempfile::NamedTempFile::new().unwrap();
        let open = || OsFile::new(path.reopen().unwrap(), Duration::ZERO);
        let (mut first, second) = (open(), open());
        assert!(first.try_lock(Lock::Exclusive, 0..1).unwrap());
        let mut status = 0;
        // SAFETY: the child makes only calls that are safe after a fork, and never returns.
        let child = unsafe {
            match libc::fork() {
                -1 => panic!("{}", io::Error::last_os_error()),
                0 => libc::_exit(libc::raise(libc::SIGSTOP)),
                child => libc::waitpid(child, &raw mut status, libc::WUNTRACED),
            }
        };
        assert!(child > 0);
        assert!(!second.try_lock(Lock::Exclusive, 0..1).unwrap());
        // A killed process closes its descriptors, and unlocks nothing.
        forks::forget(first.file.as_raw_fd());
        first.locker.take();
        drop(first);
        let is_free = second.try_lock(Lock::Exclusive, 0..1).unwrap();
        // SAFETY: the child is this test's own, and has not been waited for.
        unsafe { (libc::kill(child, libc::SIGKILL), libc::waitpid(child, &raw mut status, 0)) };
        assert!(is_free, "the child keeps the lock");
    }
}
