//! The disk of a running Linux system.

#![expect(clippy::disallowed_methods, reason = "this is where real files are opened")]

use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use rustix::fs::{Advice, FallocateFlags};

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

impl Disk for OsDisk {
    fn location(&self) -> &Path {
        &self.dir
    }

    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>> {
        let file = fs::OpenOptions::new()
            .read(true)
            .write(mode != Mode::Read)
            .create(matches!(mode, Mode::Create | Mode::CreatePrivate))
            .mode(if mode == Mode::CreatePrivate { 0o600 } else { 0o644 })
            .open(self.dir.join(path))?;
        Ok(Box::new(OsFile { file, sync_delay: self.sync_delay }))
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
        fs::read_dir(self.dir.join(path))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        Ok(fs::metadata(self.dir.join(path))?.len())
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
        self.file.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.file.write_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        std::thread::sleep(self.sync_delay);
        self.file.sync_data()
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(&self.file, flags, range.start, range.end - range.start)?)
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        Ok(rustix::fs::fallocate(&self.file, FallocateFlags::empty(), 0, size)?)
    }

    fn uncache(&self) {
        // Only a hint: nothing depends on it.
        let _ = rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed);
    }

    fn try_lock(&self, lock: Lock, range: Range<u64>) -> io::Result<bool> {
        let kind = match lock {
            Lock::None => libc::F_UNLCK,
            Lock::Shared => libc::F_RDLCK,
            Lock::Exclusive => libc::F_WRLCK,
        };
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

impl OsFile {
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
