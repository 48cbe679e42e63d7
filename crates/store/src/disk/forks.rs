//! Keeps a forked child from holding a writer's locks.
//!
//! Those locks last while any process has the descriptor. A child that never calls `exec` would so
//! keep the directory locked after its parent was killed, and have observers take the node for live.

#![expect(unsafe_code, reason = "rustix has no fork handlers")]

use std::cell::Cell;
use std::collections::BTreeSet;
use std::os::fd::RawFd;
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

type Descriptors = MutexGuard<'static, BTreeSet<RawFd>>;

/// Not `parking_lot`'s, whose unlocking may need a lock that another thread had at the fork.
static WITHHELD: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());

thread_local! {
    /// Held across a fork, so that the child's list agrees with its descriptors.
    static FORKING: Cell<Option<Descriptors>> = const { Cell::new(None) };
}

/// From now on a child gets a descriptor that can do nothing in place of `file`.
pub(super) fn withhold(file: RawFd) {
    static INSTALL: Once = Once::new();
    // SAFETY: the handlers do not unwind, and the child's makes only calls that are safe after a fork.
    INSTALL.call_once(|| unsafe {
        libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child));
    });
    withheld().insert(file);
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
