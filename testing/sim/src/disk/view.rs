//! A process's way to a simulated disk: the store's traits, with the hook before every call.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use shardroot_store::disk::{Disk, File, Lock, Mode, PageCache, Space};
use shardroot_store::format::Name;

use super::call::name_of;
use super::content::{Content, Luck};
use super::volume::{Volume, errno};
use super::{Call, CallKind, Fault, SimDisk};
use crate::Process;

pub(crate) struct View {
    process: Process,
    /// `None` for whichever disk the machine has at the time of each call.
    disk: Option<SimDisk>,
    writable: bool,
}

struct OpenFile {
    process: Process,
    disk: SimDisk,
    handle: u64,
    path: Arc<Path>,
    writable: bool,
    _held: Held,
}

/// Closes a handle once its file is dropped.
struct Held(SimDisk, u64);

/// Asks the hook about a call.
fn admit(
    process: &Process,
    disk: impl Fn() -> SimDisk,
    writable: bool,
    call: Call,
) -> io::Result<Fault> {
    let kind = call.kind;
    assert!(writable || !kind.changes_disk(), "{call} without the right to write");
    let fault = process.admit(call).ok_or(errno(libc::EIO))?;
    if matches!(kind, CallKind::Sync | CallKind::SyncDir) && fault == Fault::Lie {
        disk().volume().has_failed = true;
    } else if kind.changes_disk() {
        disk().volume().check_alive()?;
    }
    Ok(fault)
}

/// Runs `action` unless `fault` prevents it, and fails as `fault` says.
fn suffer<T>(fault: Fault, action: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    match fault {
        Fault::None | Fault::Short(_) | Fault::Lie => action(),
        Fault::FailAfter => action().and(Err(errno(libc::EIO))),
        Fault::Full => Err(errno(libc::ENOSPC)),
        Fault::Fail | Fault::Torn(_) | Fault::Kill => Err(errno(libc::EIO)),
    }
}

fn shortened(fault: Fault, len: usize) -> usize {
    match fault {
        Fault::Short(most) => len.min(most.max(1)),
        Fault::Torn(most) => len.min(most),
        _ => len,
    }
}

impl View {
    pub(crate) fn new(process: Process, disk: Option<SimDisk>, writable: bool) -> Self {
        Self { process, disk, writable }
    }

    fn call<T>(
        &self,
        kind: CallKind,
        path: &Path,
        action: impl FnOnce(&SimDisk) -> io::Result<T>,
    ) -> io::Result<T> {
        let call = Call { number: 0, kind, path: path.into(), range: 0..0 };
        let fault = admit(&self.process, || self.disk(), self.writable, call)?;
        suffer(fault, || action(&self.disk()))
    }

    fn disk(&self) -> SimDisk {
        self.disk.clone().unwrap_or(self.process.machine().disk())
    }
}

impl Disk for View {
    fn location(&self) -> &Path {
        Path::new("/simulated")
    }

    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>> {
        assert!(self.writable || mode == Mode::Read, "{path:?} opened without the right to write");
        let creates = matches!(mode, Mode::Create | Mode::CreatePrivate);
        self.call(if creates { CallKind::Create } else { CallKind::Open }, path, |disk| {
            let mut volume = disk.volume();
            let node = volume.find_or_create(path, mode)?;
            let handle = volume.open(node, self.process.id(), self.writable)?;
            Ok(Box::new(OpenFile {
                handle,
                _held: Held(disk.clone(), handle),
                process: self.process.clone(),
                disk: disk.clone(),
                path: path.into(),
                writable: mode != Mode::Read,
            }) as Box<dyn File>)
        })
    }

    fn open_resident(&self, path: &Path) -> Option<Box<dyn File>> {
        self.open(path, Mode::Read).ok()
    }

    /// None is left for the kernel's cache, so rings read as they do in a very large store.
    fn memory(&self) -> u64 {
        0
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.call(CallKind::CreateDir, path, |disk| disk.volume().create_dir(path))
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        self.call(CallKind::List, path, |disk| {
            let mut volume = disk.volume();
            let mut names: Vec<_> = volume.entries(volume.find(path)?)?.keys().cloned().collect();
            volume.rng.shuffle(&mut names);
            Ok(names)
        })
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        self.call(CallKind::Size, path, |disk| disk.size(path).ok_or(errno(libc::ENOENT)))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.call(CallKind::Rename, to, |disk| disk.volume().rename(from, to))
    }

    fn copy_permissions(&self, from: &Path, to: &Path) -> io::Result<()> {
        let disk = self.disk();
        let mut volume = disk.volume();
        let (from, to) = (volume.find(from)?, volume.find(to)?);
        volume.node(to).private = volume.node(from).private;
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.call(CallKind::Remove, path, |disk| disk.volume().remove(path))
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.call(CallKind::SyncDir, path, |disk| {
            let mut volume = disk.volume();
            if volume.has_failed { Ok(()) } else { volume.sync_dir(path) }
        })
    }

    fn check_alive(&self, _: &Path) -> io::Result<()> {
        self.disk().volume().check_alive()
    }

    fn looks_writable(&self, path: &Path) -> bool {
        self.check_alive(path).is_ok()
    }

    fn page_cache(&self) -> Option<PageCache> {
        self.disk().volume().page_cache
    }

    fn space(&self) -> io::Result<Space> {
        self.call(CallKind::Space, Path::new(""), |disk| {
            let volume = disk.volume();
            let (inodes, free_inodes) = (volume.inodes, volume.free_inodes());
            Ok(Space { total: volume.capacity, free: volume.free(), inodes, free_inodes })
        })
    }
}

impl OpenFile {
    fn admit(&self, kind: CallKind, range: Range<u64>) -> io::Result<Fault> {
        let call = Call { number: 0, kind, path: self.path.clone(), range };
        admit(&self.process, || self.disk.clone(), self.writable, call)
    }

    fn with<T>(&self, action: impl FnOnce(&mut Volume, u64) -> io::Result<T>) -> io::Result<T> {
        let mut volume = self.disk.volume();
        let node = volume.opened(self.handle)?;
        action(&mut volume, node)
    }

    fn edit<T>(&self, edit: impl FnOnce(&mut Content) -> T) -> io::Result<T> {
        self.with(|volume, node| Ok(volume.edit(node, |content, _| edit(content))))
    }

    /// Sends sectors to the disk. Like Linux, it reports an earlier failure, and only this once.
    ///
    /// Linux means once to each open handle. Only the commit log may rely on that, so for any other
    /// file it is once in all.
    fn flush(&self, fault: Fault, succeed: impl FnOnce(&mut Content)) -> io::Result<()> {
        let percent = match fault {
            Fault::Fail | Fault::Full => Some(0),
            Fault::Torn(_) => Some(50),
            _ => None,
        };
        let for_all = matches!(name_of(&self.path), Some(Name::Segment { .. }));
        self.with(|volume, node| {
            volume.edit(node, |content, rng| match percent {
                Some(percent) => content.drop_unsynced(&mut Luck { rng, percent }),
                None => succeed(content),
            });
            let failed_earlier = volume.take_error(self.handle, percent.is_some(), for_all);
            suffer(if failed_earlier { Fault::Fail } else { fault }, || Ok(()))
        })
    }

    /// Calls `take` with how much of `range` there is room for.
    fn with_room<T>(
        &self,
        range: Range<u64>,
        take: impl FnOnce(&mut Content, u64) -> Option<T>,
    ) -> io::Result<T> {
        self.with(|volume, node| {
            let free = volume.free();
            let taken = volume.edit(node, |content, _| take(content, content.fits(range, free)));
            taken.ok_or(errno(libc::ENOSPC))
        })
    }
}

impl File for OpenFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let fault = self.admit(CallKind::Read, offset..offset + buffer.len() as u64)?;
        let len = shortened(fault, buffer.len());
        suffer(fault, || self.edit(|content| content.read(&mut buffer[..len], offset)))
    }

    /// The kernel has evicted a quarter of what is asked for.
    fn read_resident(&self, buffer: &mut [u8], offset: u64) -> bool {
        let is_resident = self.disk.volume().rng.u8(..4) > 0;
        is_resident && self.read_at(buffer, offset).is_ok_and(|len| len == buffer.len())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        let fault = self.admit(CallKind::Write, offset..offset + bytes.len() as u64)?;
        let len = shortened(fault, bytes.len()) as u64;
        suffer(if matches!(fault, Fault::Torn(_)) { Fault::FailAfter } else { fault }, || {
            self.with_room(offset..offset + len, |content, room| {
                content.write(&bytes[..room as usize], offset);
                (room > 0 || len == 0).then_some(room as usize)
            })
        })
    }

    fn sync(&self) -> io::Result<()> {
        match self.admit(CallKind::Sync, 0..0)? {
            Fault::Lie => Ok(()),
            fault => self.flush(fault, Content::sync),
        }
    }

    fn check_alive(&self) -> io::Result<()> {
        self.disk.volume().check_alive()
    }

    fn write_back(&self, range: Range<u64>) -> io::Result<()> {
        assert!(!range.is_empty(), "to the kernel, a length of 0 means the rest of the file");
        self.flush(self.admit(CallKind::WriteBack, range)?, |_| ())
    }

    fn size(&self) -> io::Result<u64> {
        suffer(self.admit(CallKind::Size, 0..0)?, || self.edit(|content| content.size()))
    }

    fn allocated(&self) -> io::Result<u64> {
        suffer(self.admit(CallKind::Size, 0..0)?, || self.edit(|content| content.space()))
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        let fault = self.admit(CallKind::SetSize, 0..size)?;
        suffer(fault, || self.edit(|content| content.set_size(size)))
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        assert!(!range.is_empty(), "the kernel refuses to punch {range:?}");
        let fault = self.admit(CallKind::Punch, range.clone())?;
        let punch = if fault == Fault::Lie { Content::punch_past_cache } else { Content::punch };
        suffer(fault, || self.edit(|content| punch(content, range)))
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        assert!(size > 0, "the kernel refuses to allocate nothing");
        suffer(self.admit(CallKind::Allocate, 0..size)?, || {
            // As on ext4, an allocation that runs out of space keeps what it got.
            self.with_room(0..size, |content, room| {
                content.allocate(0..room);
                (room == size).then_some(())
            })
        })
    }

    fn uncache(&self) {
        if !self.disk.volume().is_cache_pinned {
            // A dead process has nothing to evict.
            let _ = self.edit(Content::evict);
        }
    }

    fn try_lock(&self, lock: Lock, range: Range<u64>) -> io::Result<bool> {
        assert!(self.writable || lock != Lock::Exclusive, "an exclusive lock needs write access");
        suffer(self.admit(CallKind::Lock, range.clone())?, || {
            self.with(|volume, node| Ok(volume.node(node).locks.try_lock(self.handle, lock, range)))
        })
    }

    fn exclusive_lock_start(&self, range: Range<u64>) -> io::Result<Option<u64>> {
        suffer(self.admit(CallKind::QueryLock, range.clone())?, || {
            self.with(|volume, node| {
                Ok(volume.node(node).locks.blocker(self.handle, Lock::Shared, &range))
            })
        })
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.0.volume().close(self.1);
    }
}
