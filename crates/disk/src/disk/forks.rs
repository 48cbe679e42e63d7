//! Keeps a forked child from holding a writer's locks.
//!
//! Those locks last while any process has the descriptor. A child that never calls `exec` would so
//! keep the directory locked after its parent was killed, and have observers take the node for live.

#![expect(unsafe_code, reason = "rustix has no fork handlers")]

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

type Descriptors = MutexGuard<'static, BTreeSet<RawFd>>;

/// Not `parking_lot`'s, whose unlocking may need a lock that another thread had at the fork.
static WITHHELD: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());

/// How many forks there have been. It changes only while that list is locked.
static FORKS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// Held across a fork, so that the child's list agrees with its descriptors.
    static FORKING: Cell<Option<Descriptors>> = const { Cell::new(None) };
}

/// From now on a child gets a descriptor that can do nothing in place of `file`.
pub(super) fn withhold(file: RawFd) {
    install();
    withheld().insert(file);
}

/// Opens a file that no child has, and withholds it. A child that came between the open and that
/// would share the locks that are taken later, so the file is then opened again.
pub(super) fn open_withheld(open: impl Fn() -> io::Result<OwnedFd>) -> io::Result<OwnedFd> {
    install();
    loop {
        let forks = FORKS.load(Ordering::SeqCst);
        let (file, mut files) = (open()?, withheld());
        if FORKS.load(Ordering::SeqCst) == forks {
            files.insert(file.as_raw_fd());
            return Ok(file);
        }
    }
}

fn install() {
    static INSTALL: Once = Once::new();
    // SAFETY: the handlers do not unwind, and the child's makes only calls that are safe after a fork.
    INSTALL.call_once(|| unsafe {
        libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child));
    });
}

/// Must come before `file` is closed.
pub(super) fn forget(file: RawFd) {
    withheld().remove(&file);
}

fn withheld() -> Descriptors {
    WITHHELD.lock().unwrap_or_else(PoisonError::into_inner)
}

extern "C" fn before() {
    let _ = FORKING.try_with(|held| held.set(Some(withheld())));
}

extern "C" fn in_parent() {
    FORKS.fetch_add(1, Ordering::SeqCst);
    drop(FORKING.try_with(Cell::take));
}

extern "C" fn in_child() {
    let Ok(Some(files)) = FORKING.try_with(Cell::take) else { return };
    // SAFETY: each number stays in use, so whatever owns it may still close it.
    unsafe {
        let inert = libc::open(c"/".as_ptr(), libc::O_PATH | libc::O_CLOEXEC);
        if inert >= 0 {
            files.iter().for_each(|&file| _ = libc::dup3(inert, file, libc::O_CLOEXEC));
            libc::close(inert);
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::io::Seek;

    use super::*;

    /// Each test that forks holds this. Its child has every descriptor that is not withheld just
    /// then, and so would keep another test's lock.
    pub(in crate::disk) fn turn_to_fork() -> MutexGuard<'static, ()> {
        static TURN: Mutex<()> = Mutex::new(());
        TURN.lock().unwrap_or_else(PoisonError::into_inner)
    }

    #[test]
    fn a_child_that_comes_during_an_open_does_not_share_the_file() {
        let _turn = turn_to_fork();
        let (path, child) = (tempfile::NamedTempFile::new().unwrap(), Cell::new(None));
        let opened = open_withheld(|| {
            let mut file = path.reopen()?;
            if child.get().is_none() {
                // SAFETY: the child makes only calls that are safe after a fork, and never returns.
                unsafe {
                    match libc::fork() {
                        -1 => return Err(io::Error::last_os_error()),
                        0 => libc::_exit(libc::lseek(file.as_raw_fd(), 7, libc::SEEK_SET) as i32),
                        id => child.set(Some(libc::waitpid(id, &mut 0, 0))),
                    }
                }
                assert_eq!(file.stream_position()?, 7, "an offset is shared as locks are");
            }
            Ok(file.into())
        });
        let mut file = std::fs::File::from(opened.unwrap());
        forget(file.as_raw_fd());
        assert_eq!(file.stream_position().unwrap(), 0);
    }
}
