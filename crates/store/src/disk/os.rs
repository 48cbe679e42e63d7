//! The disk of a running Linux system.

#![expect(clippy::disallowed_methods, reason = "this is where real files are opened")]

use std::io::IoSliceMut;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, io};

use rustix::fs::{Advice, CWD, FallocateFlags, OFlags, ResolveFlags, fallocate, openat2};
use rustix::io::{Errno, ReadWriteFlags, pread, preadv2, pwrite, retry_on_intr};

use super::{Disk, File, Lock, Mode, Space};

/// A directory on a real file system. Each call looks the path up again, so an observer notices
/// when the directory is swapped.
pub struct OsDisk {
    dir: PathBuf,
    sync_delay: Duration,
}

struct OsFile {
    file: fs::File,
    sync_delay: Duration,
    has_locked: AtomicBool,
}

impl OsDisk {
    /// The directory `dir`, which need not exist yet.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self { dir: dir.into(), sync_delay: Duration::ZERO }
    }

    /// Makes every sync take this much longer, so that a test rig can stand in for a slower disk.
    pub fn with_sync_delay(self, sync_delay: Duration) -> Self {
        Self { sync_delay, ..self }
    }
}

/// Opens a file so that reading it does not change its access time, which would be a write. Only
/// the file's owner may ask for that.
fn open_untouched(options: &mut fs::OpenOptions, path: &Path, flags: i32) -> io::Result<fs::File> {
    match options.custom_flags(flags | libc::O_NOATIME).open(path) {
        Err(error) if error.raw_os_error() == Some(libc::EPERM) => {
            options.custom_flags(flags).open(path)
        }
        opened => opened,
    }
}

impl Disk for OsDisk {
    fn location(&self) -> &Path {
        &self.dir
    }

    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>> {
        let mut options = fs::OpenOptions::new();
        options
            .read(true)
            .write(mode != Mode::Read)
            .create(matches!(mode, Mode::Create | Mode::CreatePrivate))
            .mode(if mode == Mode::CreatePrivate { 0o600 } else { 0o644 });
        let file = open_untouched(&mut options, &self.dir.join(path), 0)?;
        Ok(Box::new(OsFile::new(file, self.sync_delay)))
    }

    fn open_resident(&self, path: &Path) -> Option<Box<dyn File>> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
        let no_mode = rustix::fs::Mode::empty();
        let file = openat2(CWD, self.dir.join(path), flags, no_mode, ResolveFlags::CACHED).ok()?;
        Some(Box::new(OsFile::new(file.into(), self.sync_delay)))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        let dir = std::path::absolute(self.dir.join(path))?;
        let missing = dir.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(&dir)?;
        if path.as_os_str().is_empty() {
            for parent in dir.ancestors().skip(1).take(missing.max(1)) {
                fs::File::open(parent)?.sync_all()?;
            }
        }
        Ok(())
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        let dir = open_untouched(
            fs::OpenOptions::new().read(true),
            &self.dir.join(path),
            libc::O_DIRECTORY,
        )?;
        let names = rustix::fs::Dir::new(dir)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        names.filter(|name| !matches!(name.as_deref(), Ok("." | ".."))).collect()
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        Ok(fs::metadata(self.dir.join(path))?.len())
    }

    fn unbook(&self, path: &Path) {
        /// More than a file's last block and the list of its pieces take.
        const SLACK: u64 = 64 << 10;
        if let Ok(stat) = fs::metadata(self.dir.join(path))
            && stat.blocks() * 512 > stat.len() + SLACK
        {
            // Only a hint: nothing depends on it.
            let _ = self.open(path, Mode::Write).and_then(|file| file.set_size(stat.len()));
        }
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(self.dir.join(from), self.dir.join(to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(self.dir.join(path))
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        std::thread::sleep(self.sync_delay);
        fs::File::open(self.dir.join(path))?.sync_all()
    }

    fn space(&self) -> io::Result<Space> {
        let stat = rustix::fs::statvfs(&self.dir)?;
        Ok(Space { total: stat.f_blocks * stat.f_frsize, free: stat.f_bavail * stat.f_frsize })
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

    fn prefetch(&self, range: Range<u64>) {
        if let Some(len) = NonZeroU64::new(range.end - range.start) {
            // Only a hint: nothing depends on it.
            let _ = rustix::fs::fadvise(&self.file, range.start, Some(len), Advice::WillNeed);
        }
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        Ok(retry_on_intr(|| pwrite(&self.file, bytes, offset))?)
    }

    fn sync(&self) -> io::Result<()> {
        std::thread::sleep(self.sync_delay);
        self.file.sync_data()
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
        Ok(self.file.metadata()?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match retry_on_intr(|| fallocate(&self.file, flags, range.start, range.end - range.start)) {
            Err(Errno::OPNOTSUPP) => self.write_zeros(range.start..range.end.min(self.size()?)),
            punched => Ok(punched?),
        }
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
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
        self.has_locked.store(true, Ordering::Relaxed);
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
    /// Closing is not enough: a child process shares the locks until it calls `exec`, if it ever does.
    fn drop(&mut self) {
        if *self.has_locked.get_mut() {
            let _ = self.try_lock(Lock::None, 0..i64::MAX as u64);
        }
    }
}

impl OsFile {
    fn new(file: fs::File, sync_delay: Duration) -> Self {
        Self { file, sync_delay, has_locked: AtomicBool::new(false) }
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
}
