//! A mark that says that the running kernel saw a file written.
//!
//! Clones of a running machine share its boot id, and a volume that moves between them keeps its
//! files' times. Only what was put in memory after they parted tells them apart. A file's write hint
//! is such a thing: it is never stored, and so is lost with the mount, or when the kernel forgets the
//! inode. The hint that is used here asks nothing of the device.

#![expect(unsafe_code, reason = "rustix has no write hints")]

use std::ffi::c_int;
use std::os::fd::{AsRawFd, BorrowedFd};

const F_GET_RW_HINT: c_int = 1035;
const F_SET_RW_HINT: c_int = 1036;
/// A file that has been given no hint has 0.
const RWH_WRITE_LIFE_NONE: u64 = 1;

/// If this fails, the file is not marked.
pub(super) fn mark(file: BorrowedFd<'_>) {
    hint(file, F_SET_RW_HINT, RWH_WRITE_LIFE_NONE);
}

pub(super) fn is_marked(file: BorrowedFd<'_>) -> bool {
    hint(file, F_GET_RW_HINT, 0) == RWH_WRITE_LIFE_NONE
}

fn hint(file: BorrowedFd<'_>, command: c_int, mut hint: u64) -> u64 {
    // SAFETY: the descriptor is open, and both commands take a pointer to a `u64`.
    unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut hint) };
    hint
}
