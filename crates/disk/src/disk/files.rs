//! A store's files by name: whole reads and writes, errors that name the file, and a bounded
//! cache of descriptors for reading.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use quick_cache::UnitWeighter;
use quick_cache::sync::{Cache, DefaultLifecycle, GuardResult};

use super::allowance::Allowance;
use super::calls::CallWatch;
use super::relief::Relief;
use super::{Copier, Disk, File, Lock, Mode, Overwrite, Space, Watch, Way};
use crate::names::{Dir, Extent, Name};
use crate::ring::Kit;
use crate::{Error, Result, watermark};

const STEP: usize = super::STEP_BYTES as usize;
const ZEROS: [u8; super::PAGE as usize] = [0; _];

type Readers = Cache<(Name, Way), Arc<Handle>, UnitWeighter, foldhash::fast::FixedState>;

/// The files of one store.
pub struct Files {
    disk: Arc<dyn Disk>,
    pub(super) readers: Readers,
    /// How often it has been told to drop some of those.
    pub(super) forgotten: AtomicU64,
    /// Reads that are suspended on a ring.
    pub(super) fetching: AtomicU64,
    pub(super) allowance: Allowance,
    pub(super) kits: parking_lot::Mutex<Vec<Kit>>,
    pub(super) relief: Arc<Relief>,
    /// The calls that read the disk.
    pub reads: Arc<CallWatch>,
    /// The calls that change or sync the disk.
    pub writes: Arc<CallWatch>,
    /// The writer's lock owns it, so that it ends when the store is closed.
    watch: OnceLock<Weak<dyn Watch>>,
    disturbance: OnceLock<Error>,
    /// Held while foreign writes are checked, so that no caller passes before the verdict.
    checking: parking_lot::Mutex<()>,
    /// Set if the writer uses the second watermark.
    pub(crate) has_second_watermark: AtomicBool,
    /// Held while the watermark's length changes.
    pub noting: parking_lot::Mutex<()>,
}

/// An open file that knows its name.
pub struct Handle {
    name: Name,
    /// Only a writer's lock has one. It comes first, so that it ends before the lock does.
    watch: Option<Arc<dyn Watch>>,
    file: Box<dyn File>,
    relief: Arc<Relief>,
    reads: Arc<CallWatch>,
    writes: Arc<CallWatch>,
}

fn dir_error(dir: Dir) -> impl FnOnce(io::Error) -> Error {
    move |source| Error::Io { file: Path::new(".").join(dir.path()), source: source.into() }
}

impl Files {
    /// Keeps at most `descriptors` files open for reading.
    pub fn new(disk: Arc<dyn Disk>, descriptors: usize) -> Self {
        let hasher = foldhash::fast::FixedState::default();
        let readers = Cache::with(
            descriptors,
            descriptors as u64,
            UnitWeighter,
            hasher,
            DefaultLifecycle::default(),
        );
        let (relief, reads, writes, watch, disturbance, noting, forgotten, fetching, kits) =
            Default::default();
        Self {
            disk,
            readers,
            forgotten,
            fetching,
            allowance: Allowance::beside(descriptors as u64),
            kits,
            relief,
            reads,
            writes,
            watch,
            disturbance,
            checking: Default::default(),
            has_second_watermark: false.into(),
            noting,
        }
    }

    /// The disk underneath.
    pub fn disk(&self) -> &Arc<dyn Disk> {
        &self.disk
    }

    /// Opens a file that should be there, or be made: a missing one is [`Error::Damaged`].
    pub fn open(&self, name: Name, mode: Mode) -> Result<Handle> {
        self.try_open(name, mode)?.ok_or_else(|| name.damaged("it is missing"))
    }

    /// Opens a file, or gives `None` if it is missing.
    pub fn try_open(&self, name: Name, mode: Mode) -> Result<Option<Handle>> {
        let open = || self.disk.open(&name.path(), mode);
        let file = self.relief.retry(name, || match mode {
            Mode::Read | Mode::Write => self.look_up(name, open),
            Mode::Create | Mode::CreatePrivate => name.if_present(self.writes.during(open)),
        })?;
        Ok(file.map(|file| self.handle(name, file)))
    }

    /// Makes a `call` on a file that may be missing, or have a bad inode.
    fn look_up<T>(&self, name: Name, call: impl Fn() -> io::Result<T>) -> Result<Option<T>> {
        match self.disk.inode_checked(name, call) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                Err(name.unreadable(&error))
            }
            result => name.if_present(result),
        }
    }

    pub(super) fn handle(&self, name: Name, file: Box<dyn File>) -> Handle {
        let (relief, reads, writes) =
            (self.relief.clone(), self.reads.clone(), self.writes.clone());
        Handle { name, watch: None, file, relief, reads, writes }
    }

    /// See [`Disk::claim`].
    pub fn claim(&self) -> Result<()> {
        self.disk.claim().map_err(|error| self.unless_unfit(error, |it| Name::Lock.failed(it)))
    }

    /// `failed`, unless `error` is the refusal of a directory that is unfit for a store.
    fn unless_unfit(&self, error: io::Error, failed: impl FnOnce(io::Error) -> Error) -> Error {
        match error.kind() {
            io::ErrorKind::InvalidInput => Error::Invalid(self.cannot_write(&error.to_string())),
            _ => failed(error),
        }
    }

    /// Makes this process the directory's one writer, until the handle is dropped.
    pub fn lock_writer(&self) -> Result<Handle> {
        self.claim()?;
        let name = || self.disk.lock_name().map_err(|error| Name::Lock.failed(error));
        let lock = self.open(name()?, Mode::CreatePrivate)?;
        // A writer whose `lock` was removed still holds the watermark, as no reader can.
        let is_ours = lock.try_lock(Lock::Exclusive, 0..1)? && watermark::read(self)?.is_none();
        // Another may just have found that file's inode bad.
        if !is_ours || name()? != lock.name {
            return Err(Error::Locked(self.disk.location().into()));
        }
        lock.change(|| self.disk.outwait_helpers())?;
        self.writes.during(|| self.disk.adopt()).map_err(dir_error(Dir::Top))?;
        self.forget_all();
        self.choose_watermark().map(|()| lock)
    }

    /// The same, but it [waits](Disk::lock_patience) for a holder that gives no sign of life.
    #[expect(clippy::disallowed_methods, reason = "only a real disk has any patience")]
    pub fn await_writer_lock(&self) -> Result<Handle> {
        const PAUSE: Duration = Duration::from_millis(10);
        let pulse = || watermark::read(self).ok().flatten().and_then(|mark| mark.as_of);
        let (mut left, mut first) = (self.disk.lock_patience(), None);
        loop {
            let locked = self.lock_writer();
            if left < PAUSE || !matches!(locked, Err(Error::Locked(_))) {
                return locked;
            }
            let now = pulse();
            if now > *first.get_or_insert(now) {
                return locked;
            }
            std::thread::sleep(PAUSE);
            left -= PAUSE;
        }
    }

    /// Watches the directory for as long as the writer's `lock` is held. See [`Disk::watch`].
    pub fn watch(&self, lock: &mut Handle) -> Result<()> {
        lock.watch = self.disk.watch().map_err(dir_error(Dir::Top))?;
        if let Some(watch) = &lock.watch {
            self.watch.get_or_init(|| Arc::downgrade(watch));
        }
        Ok(())
    }

    /// Fails if anything else has removed, moved or replaced the directory or a file in it.
    pub fn look_for_disturbance(&self) -> Result<()> {
        if let Some(watch) = self.watch.get().and_then(Weak::upgrade)
            && let Some(what) = watch.look()
        {
            self.disturbance.get_or_init(|| Error::Unavailable(self.cannot_write(what)));
        }
        self.check_undisturbed()
    }

    /// Has `check` judge each segment that something else may have written to, as of the last
    /// [look](Self::look_for_disturbance). It fails with what it has [noted](Self::disturbed).
    pub fn check_foreign_writes(&self, check: impl FnMut(Name) -> Result<()>) -> Result<()> {
        let _turn = self.checking.lock();
        std::iter::from_fn(|| self.watch.get()?.upgrade()?.take_written()).try_for_each(check)?;
        self.check_undisturbed()
    }

    /// See [`Watch::may_miss_writes`].
    pub fn may_miss_writes(&self) -> bool {
        self.watch.get().and_then(Weak::upgrade).is_some_and(|watch| watch.may_miss_writes())
    }

    /// Fails, and counts as a disturbance, if `file` has less than the `len` that it is known to
    /// have had. A write past its end would hide that behind a hole.
    pub fn check_not_shortened(&self, file: &Handle, len: u64) -> Result<()> {
        if len == 0 || file.size()? >= len {
            return Ok(());
        }
        Err(self.disturbed(file.name, "shortened"))
    }

    /// Notes a disturbance that the watch cannot see: `how` something else has changed a file.
    pub fn disturbed(&self, name: Name, how: &str) -> Error {
        let what = format!("{} was {how} while in use", name.path().display());
        self.disturbance.get_or_init(|| Error::Unavailable(self.cannot_write(&what))).clone()
    }

    /// Has `copier` write all of `overwrites`, and says true. Otherwise any part of them may have
    /// been written, and no more will be. Their files' next syncs cover them.
    pub fn overwrite<'a>(
        &self,
        copier: &Copier,
        overwrites: impl Iterator<Item = Overwrite<'a>>,
    ) -> bool {
        self.writes.during(|| copier.copy(overwrites))
    }

    /// What the last [look](Self::look_for_disturbance) found. It makes no system call.
    pub fn check_undisturbed(&self) -> Result<()> {
        self.disturbance.get().map_or(Ok(()), |error| Err(error.clone()))
    }

    fn cannot_write(&self, why: &str) -> String {
        format!("will not write to {}: {why}", self.disk.location().display())
    }

    /// A shared read-only handle, from the cache if it is there.
    pub fn reader(&self, name: Name) -> Result<Arc<Handle>> {
        let open = || self.open(name, Mode::Read).map(Arc::new);
        self.readers.get_or_insert_with(&(name, Way::Buffered), open)
    }

    /// As [`reader`](Self::reader), if that needs no wait for the device.
    pub fn resident_reader(&self, name: Name) -> Option<Arc<Handle>> {
        // The cache holds the name's place meanwhile, so that a `forget` is not undone.
        match self.readers.get_value_or_guard(&(name, Way::Buffered), Some(Duration::ZERO)) {
            GuardResult::Value(handle) => Some(handle),
            GuardResult::Guard(place) => {
                let file = self.disk.open_resident(&name.path())?;
                let handle = Arc::new(self.handle(name, file));
                place.insert(handle.clone()).ok().map(|()| handle)
            }
            GuardResult::Timeout => None,
        }
    }

    /// Keeps up to so many files open for reading from now on.
    pub fn keep_open(&self, descriptors: usize) {
        self.allowance.reset(descriptors as u64, |cached| self.readers.set_capacity(cached));
    }

    /// Drops a cached handle. An open handle keeps a removed file's space in use.
    pub fn forget(&self, name: Name) {
        self.forgotten.fetch_add(1, Ordering::SeqCst);
        self.readers.remove(&(name, Way::Buffered));
        self.readers.remove(&(name, Way::Direct));
    }

    /// Drops every cached handle.
    pub fn forget_all(&self) {
        self.forgotten.fetch_add(1, Ordering::SeqCst);
        self.readers.clear();
    }

    /// Reads all of `extent`.
    pub fn read(&self, extent: Extent) -> Result<Vec<u8>> {
        self.reader(extent.file)?.read(extent.offset, extent.len as usize)
    }

    /// Makes `name` hold `bytes`, and syncs it. Its directory entry is not yet durable.
    pub fn write_whole(&self, name: Name, bytes: &[u8]) -> Result<()> {
        let file = self.open(name, Mode::Create)?;
        file.write_in_steps(bytes, 0)?;
        file.set_size(bytes.len() as u64)?;
        file.sync()
    }

    /// Makes `name` hold `bytes` durably, in one step: a crash leaves the old file or the new.
    pub fn publish(&self, name: Name, bytes: &[u8]) -> Result<()> {
        let draft = Name::Draft(name.dir());
        self.write_whole(draft, bytes)?;
        self.rename(draft, name)?;
        self.sync_dir(name.dir())
    }

    /// The store's files in `dir`, sorted. Anything else there is left out, and a missing
    /// directory has none.
    pub fn list(&self, dir: Dir) -> Result<Vec<Name>> {
        let entries = match self.disk.list(dir.path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => entries.map_err(dir_error(dir))?,
        };
        let mut names: Vec<Name> =
            entries.iter().filter_map(|entry| Name::parse(dir, entry)).collect();
        names.sort_unstable();
        Ok(names)
    }

    /// A file's length, or `None` if it is missing.
    pub fn size(&self, name: Name) -> Result<Option<u64>> {
        self.look_up(name, || self.disk.size(&name.path()))
    }

    /// The bytes that the removal of a file would free, if it is there and can be removed.
    pub fn removable_size(&self, name: Name) -> Result<Option<u64>> {
        self.size(name).or_else(|error| if error.is_unreadable() { Ok(None) } else { Err(error) })
    }

    /// See [`Disk::note_written_here`].
    pub fn note_written_here(&self, name: Name) {
        self.disk.note_written_here(&name.path());
    }

    /// See [`Disk::unbook`].
    pub fn unbook(&self, name: Name) {
        self.writes.during(|| self.disk.unbook(&name.path()));
    }

    /// See [`Disk::rename`].
    pub fn rename(&self, from: Name, to: Name) -> Result<()> {
        self.writes
            .during(|| self.disk.rename(&from.path(), &to.path()))
            .map_err(|error| from.failed(error))?;
        self.forget(from);
        self.forget(to);
        Ok(())
    }

    /// See [`Disk::copy_permissions`].
    pub fn copy_permissions(&self, from: Name, to: Name) -> Result<()> {
        self.disk.copy_permissions(&from.path(), &to.path()).map_err(|error| to.failed(error))
    }

    /// Removes a file if it is there.
    pub fn remove(&self, name: Name) -> Result<()> {
        name.if_present(self.writes.during(|| self.disk.remove(&name.path())))?;
        self.forget(name);
        Ok(())
    }

    /// See [`Disk::create_dir`].
    pub fn create_dir(&self, dir: Dir) -> Result<()> {
        let made = self.writes.during(|| self.disk.create_dir(dir.path()));
        made.map_err(|error| self.unless_unfit(error, dir_error(dir)))
    }

    /// See [`Disk::sync_dir`].
    pub fn sync_dir(&self, dir: Dir) -> Result<()> {
        self.writes.during(|| self.disk.sync_dir_checked(dir.path())).map_err(dir_error(dir))
    }

    /// See [`Disk::space`].
    pub fn space(&self) -> Result<Space> {
        self.disk.space().map_err(dir_error(Dir::Top))
    }
}

impl Handle {
    /// The name that it was opened under.
    pub fn name(&self) -> Name {
        self.name
    }

    pub(crate) fn file(&self) -> &dyn File {
        &*self.file
    }

    /// Reads exactly `len` bytes: a file that ends sooner is [`Error::Damaged`].
    pub fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let end = offset.saturating_add(len as u64);
        let too_short = || self.name.damaged(format!("it ends before byte {end}"));
        // The length may come from a file, so a large one is checked before it is allocated.
        if end > i64::MAX as u64 || (len > 1 << 20 && end > self.size()?) {
            return Err(too_short());
        }
        let mut buffer = vec![0; len];
        if self.read_some(&mut buffer, offset)? < len { Err(too_short()) } else { Ok(buffer) }
    }

    /// Reads exactly `len` bytes, if that needs no wait for the device.
    pub fn read_resident(&self, offset: u64, len: usize) -> Option<Vec<u8>> {
        let mut buffer = vec![0; len];
        self.file.read_resident(&mut buffer, offset).then_some(buffer)
    }

    /// See [`File::prefetch`].
    pub fn prefetch(&self, range: Range<u64>) {
        self.reads.during(|| self.file.prefetch(range));
    }

    /// Reads the whole file.
    pub fn read_all(&self) -> Result<Vec<u8>> {
        self.read(0, self.size()? as usize)
    }

    /// Fills `buffer`, or as much of it as the file has, and says how much that was.
    pub fn read_some(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            let read = || self.file.read_checked(&mut buffer[filled..], offset + filled as u64);
            match self.reads.during(read) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    return Err(self.name.unreadable(&error));
                }
                Err(error) => return Err(self.name.failed(error)),
            }
        }
        Ok(filled)
    }

    /// Writes all of `bytes`.
    pub fn write(&self, bytes: &[u8], offset: u64) -> Result<()> {
        let mut written = 0;
        while written < bytes.len() {
            let write =
                || self.change(|| self.file.write_at(&bytes[written..], offset + written as u64));
            match self.relief.retry(self.name, write)? {
                0 => return Err(self.name.failed(io::ErrorKind::WriteZero.into())),
                count => written += count,
            }
        }
        Ok(())
    }

    /// Writes `bytes`, and has each whole step of them reach the device before the next. The sync
    /// that follows is then short, and so is a record's that queues behind it.
    pub fn write_in_steps(&self, bytes: &[u8], offset: u64) -> Result<()> {
        for (step, offset) in bytes.chunks(STEP).zip((offset..).step_by(STEP)) {
            self.write(step, offset)?;
            if step.len() == STEP {
                self.write_back(offset..offset + STEP as u64)?;
            }
        }
        Ok(())
    }

    /// See [`File::sync`].
    pub fn sync(&self) -> Result<()> {
        self.change(|| self.file.sync_checked())
    }

    /// See [`File::write_back`].
    pub fn write_back(&self, range: Range<u64>) -> Result<()> {
        self.change(|| self.file.write_back(range))
    }

    /// See [`File::size`].
    pub fn size(&self) -> Result<u64> {
        self.named(self.file.size())
    }

    /// See [`File::allocated`].
    pub fn allocated(&self) -> Result<u64> {
        self.named(self.file.allocated())
    }

    /// See [`File::set_size`].
    pub fn set_size(&self, size: u64) -> Result<()> {
        self.change(|| self.file.set_size(size))
    }

    /// Makes `range` read as zeros, from the cache and from the disk. It syncs the file.
    ///
    /// A hole needs no space, so that comes first. But btrfs skips the punch where the disk has a
    /// hole already, and goes on serving the pages that it failed to write there.
    pub fn blank(&self, range: Range<u64>) -> Result<()> {
        self.change(|| self.file.punch(range.clone()))?;
        self.sync()?;
        self.uncache();
        let (mut buffer, mut has_written) = (Vec::new(), false);
        for start in range.clone().step_by(STEP) {
            buffer.resize(STEP.min((range.end - start) as usize), 0);
            let len = self.read_some(&mut buffer, start)?;
            for (page, offset) in
                buffer[..len].chunks(ZEROS.len()).zip((start..).step_by(ZEROS.len()))
            {
                if page != &ZEROS[..page.len()] {
                    // A record's stamp goes first, or a short write would leave it looking garbled.
                    let stamp = page.len().saturating_sub(size_of::<u64>());
                    self.write(&ZEROS[stamp..page.len()], offset + stamp as u64)?;
                    self.write(&ZEROS[..page.len()], offset)?;
                    has_written = true;
                }
            }
        }
        if has_written { self.sync() } else { Ok(()) }
    }

    /// Gives the space of `range` back, where nothing will read it again.
    pub fn discard(&self, range: Range<u64>) -> Result<()> {
        self.change(|| self.file.punch(range))
    }

    /// See [`File::allocate`].
    pub fn allocate(&self, size: u64) -> Result<()> {
        self.change(|| self.file.allocate(size))
    }

    /// See [`File::book`].
    pub fn book(&self, size: u64) {
        self.writes.during(|| self.file.book(size));
    }

    /// See [`File::uncache`].
    pub fn uncache(&self) {
        self.file.uncache();
    }

    /// See [`File::bypass_cache`].
    pub fn bypass_cache(&self) {
        self.file.bypass_cache();
    }

    /// See [`File::uncache_range`].
    pub fn uncache_range(&self, range: Range<u64>) {
        self.file.uncache_range(range);
    }

    /// See [`File::keep_cached`].
    pub fn keep_cached(&self, range: Range<u64>) {
        self.file.keep_cached(range);
    }

    /// See [`File::try_lock`].
    pub fn try_lock(&self, lock: Lock, range: Range<u64>) -> Result<bool> {
        self.named(self.file.try_lock(lock, range))
    }

    /// See [`File::exclusive_lock_start`].
    pub fn exclusive_lock_start(&self, range: Range<u64>) -> Result<Option<u64>> {
        self.named(self.file.exclusive_lock_start(range))
    }

    pub(super) fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.file.descriptor()
    }

    fn change<T>(&self, call: impl FnOnce() -> io::Result<T>) -> Result<T> {
        self.named(self.writes.during(call))
    }

    fn named<T>(&self, result: io::Result<T>) -> Result<T> {
        result.map_err(|error| self.name.failed(error))
    }
}
