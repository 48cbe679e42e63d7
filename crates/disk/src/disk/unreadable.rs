//! Tells bytes that the disk cannot give from a disk that is failing for a while.
//!
//! A bad sector does not heal, and btrfs reports every flipped bit as one, so that is damage. But
//! damage makes a replica give up its copy, which a passing fault must not.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use super::{Disk, File, Mode, STEP_BYTES};
use crate::names::{Dir, Name};

/// A read is repeated this often, unless that takes long: a drive may spend seconds on each try.
const TRIES: usize = 32;
const PATIENCE: Duration = Duration::from_secs(2);

impl dyn File + '_ {
    /// [`read_at`](File::read_at). If that keeps failing while the file answers other calls, the error
    /// is [`InvalidData`](io::ErrorKind::InvalidData).
    pub fn read_checked(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        // A dead ext4 still gives an open file's size.
        let works = || self.size().is_ok() && !shows_shutdown(self.check_alive());
        insist(|| self.read_at(buffer, offset), works)
    }
}

impl dyn Disk + '_ {
    /// Makes a `call` that needs the inode of file `name`. If that keeps failing while its directory
    /// works, and a store can do without that file though it cannot even remove it, the error is
    /// [`InvalidData`](io::ErrorKind::InvalidData).
    pub(super) fn inode_checked<T>(
        &self,
        name: Name,
        call: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        let dir = name.dir().path();
        let works = || self.size(dir).and_then(|_| self.check_alive(dir)).is_ok();
        let can_be_spared = name.shard().is_some()
            || name.dir() == Dir::Manifests
            || matches!(name, Name::Reserve | Name::Ballast | Name::Clock | Name::Runs)
            || matches!(name, Name::Lock | Name::Watermark | Name::Segment { .. });
        insist(call, || can_be_spared && works())
    }

    /// The file that the writer locks. One with a bad inode can be neither opened nor replaced.
    pub(super) fn lock_name(&self) -> io::Result<Name> {
        let size = |name: Name| self.inode_checked(name, || self.size(&name.path()));
        match size(Name::SecondLock) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            found => return found.map(|_| Name::SecondLock),
        }
        let is_bad = size(Name::Lock).is_err_and(|it| it.kind() == io::ErrorKind::InvalidData);
        Ok(if is_bad { Name::SecondLock } else { Name::Lock })
    }

    /// Whether `error` is that of a file system which has shut down.
    pub fn has_died_with(&self, error: &io::Error) -> bool {
        is_of_the_medium(error) && self.check_alive(Path::new("")).is_err()
    }

    /// Whether the file system has shut down, so that a read's failure says nothing of its file.
    pub fn has_shut_down(&self) -> bool {
        shows_shutdown(self.check_alive(Path::new("")))
    }

    /// Whether the file at `path` can all be read at the first try, or has gone.
    pub fn is_readable(&self, path: &Path) -> bool {
        let file = match self.open(path, Mode::Read) {
            Ok(file) => file,
            Err(error) => return error.kind() == io::ErrorKind::NotFound,
        };
        let (mut buffer, mut offset) = (vec![0; STEP_BYTES as usize], 0);
        loop {
            match file.read_at(&mut buffer, offset) {
                Ok(0) => return true,
                Ok(count) => offset += count as u64,
                Err(_) => return false,
            }
        }
    }
}

/// Repeats `call` while the medium fails it and the rest `works`.
#[expect(clippy::disallowed_methods, reason = "only a real drive is slow to fail")]
fn insist<T>(mut call: impl FnMut() -> io::Result<T>, works: impl Fn() -> bool) -> io::Result<T> {
    let (mut tries, mut first_failure) = (0, None::<Instant>);
    loop {
        let error = match call() {
            Err(error) if is_of_the_medium(&error) && works() => error,
            done => return done,
        };
        tries += 1;
        if tries == TRIES || first_failure.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
            return Err(io::Error::new(io::ErrorKind::InvalidData, error));
        }
    }
}

/// A read-only file system does not count: observers may be given one, and must find its damage.
fn shows_shutdown(checked: io::Result<()>) -> bool {
    checked.is_err_and(|error| error.raw_os_error() == Some(libc::EIO))
}

fn is_of_the_medium(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN))
}
