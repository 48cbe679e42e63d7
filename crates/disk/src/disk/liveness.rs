//! Asks whether a file system still takes changes.
//!
//! While ext4 aborts its journal, a sync can succeed for blocks that the file then loses. Reads and
//! further syncs may succeed too. Only a call that starts a transaction is sure to fail from the
//! moment of the abort. Removing an attribute that does not exist is such a call, and it changes
//! nothing, so the next sync has no more to write.

use std::os::fd::AsFd;
use std::{fs, io};

use rustix::fs::fremovexattr;
use rustix::io::{Errno, retry_on_intr};

const NEVER_SET: &str = "user.shardroot.never-set";

pub(super) fn check(file: impl AsFd) -> io::Result<()> {
    match retry_on_intr(|| fremovexattr(&file, NEVER_SET)) {
        Err(dead @ (Errno::ROFS | Errno::IO | Errno::UCLEAN | Errno::BADMSG)) => Err(dead.into()),
        // Any other answer is about the attribute, or about the right to ask.
        _ => Ok(()),
    }
}

/// [`File::sync_all`](fs::File::sync_all), which counts only if the file system is alive after it.
pub fn sync_all(file: &fs::File) -> io::Result<()> {
    file.sync_all().and_then(|()| check(file))
}
