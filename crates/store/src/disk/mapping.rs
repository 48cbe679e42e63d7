//! Writes to many files with one system call, through shared mappings.
//!
//! The process never touches a mapping itself, since a page that cannot be read or given space
//! would kill it with `SIGBUS`. It has the kernel make the copy, which just stops at such a page.

#![expect(unsafe_code, reason = "mappings have no safe interface")]

use std::any::Any;
use std::ffi::c_void;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering};

use libc::iovec;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use super::{MappedWrite, Mapping, PAGE};

/// Linux gives a process 65,530 mappings by default, and its allocator and threads need some too.
const MOST_MAPPINGS: usize = 32_768;
/// The most pieces that one system call takes.
const MOST_PIECES: usize = libc::UIO_MAXIOV as usize;

/// Those of all the stores in this process.
static MAPPINGS: AtomicUsize = AtomicUsize::new(0);

pub(super) struct OsMapping {
    /// A number, because nothing here may read or write through it.
    address: usize,
    range: Range<u64>,
}

impl OsMapping {
    pub fn new(file: BorrowedFd<'_>, range: Range<u64>) -> Option<Self> {
        let has_room = MAPPINGS.load(Ordering::Relaxed) < MOST_MAPPINGS;
        if !has_room || rustix::param::page_size() as u64 != PAGE {
            return None;
        }
        let len = (range.end - range.start) as usize;
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let address = unsafe {
            mmap(ptr::null_mut(), len, ProtFlags::WRITE, MapFlags::SHARED, file, range.start)
        };
        let address = address.ok()? as usize;
        MAPPINGS.fetch_add(1, Ordering::Relaxed);
        Some(Self { address, range })
    }

    fn target_of(write: &MappedWrite<'_>) -> iovec {
        let mapping: &dyn Any = write.mapping;
        let Self { address, range } = mapping.downcast_ref().expect("this disk made the mapping");
        let end = write.offset + write.bytes.len() as u64;
        assert!(range.start <= write.offset && end <= range.end, "a write lies in its mapping");
        let start = address + (write.offset - range.start) as usize;
        iovec { iov_base: start as *mut c_void, iov_len: write.bytes.len() }
    }
}

impl Mapping for OsMapping {}

impl Drop for OsMapping {
    fn drop(&mut self) {
        let len = (self.range.end - self.range.start) as usize;
        // SAFETY: the range is this value's own mapping, and nothing refers to it.
        let unmapped = unsafe { munmap(self.address as *mut c_void, len) };
        unmapped.expect("a whole mapping can always be removed");
        MAPPINGS.fetch_sub(1, Ordering::Relaxed);
    }
}

/// See [`Disk::write_mapped`](super::Disk::write_mapped).
pub(super) fn write(writes: &[MappedWrite<'_>]) -> usize {
    let writes = &writes[..writes.len().min(MOST_PIECES)];
    let targets: Vec<_> = writes.iter().map(OsMapping::target_of).collect();
    // The kernel looks up the pages of each source afresh, so neighbours are joined.
    let mut sources: Vec<iovec> = Vec::new();
    for Range { start, end } in writes.iter().map(|write| write.bytes.as_ptr_range()) {
        let len = end.addr() - start.addr();
        match sources.last_mut() {
            Some(last) if last.iov_base.addr() + last.iov_len == start.addr() => {
                last.iov_len += len
            }
            _ => sources.push(iovec { iov_base: start.cast_mut().cast(), iov_len: len }),
        }
    }
    let this = rustix::process::getpid().as_raw_pid();
    let (to, from) = (targets.as_ptr(), sources.as_ptr());
    // SAFETY: it reads borrowed slices, and writes inside live mappings that no reference covers.
    let copied = unsafe {
        libc::process_vm_readv(this, to, targets.len() as _, from, sources.len() as _, 0)
    };
    let mut left = usize::try_from(copied).unwrap_or(0);
    let is_whole = |to: &&iovec| left.checked_sub(to.iov_len).map(|rest| left = rest).is_some();
    targets.iter().take_while(is_whole).count()
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_page_that_cannot_be_had_ends_the_writes_and_raises_no_signal() {
        let files = [(); 3].map(|()| tempfile::tempfile().unwrap());
        let mappings = files.each_ref().map(|file| {
            file.set_len(2 * PAGE).unwrap();
            OsMapping::new(file.as_fd(), PAGE..2 * PAGE).unwrap()
        });
        let bytes = b"abcdef";
        let writes = [0, 1, 2].map(|at| MappedWrite {
            mapping: &mappings[at],
            offset: PAGE + 7,
            bytes: &bytes[2 * at..][..2],
        });
        assert_eq!(write(&writes), 3);
        for (file, expected) in files.iter().zip(bytes.chunks(2)) {
            let mut found = [0; 2];
            file.read_exact_at(&mut found, PAGE + 7).unwrap();
            assert_eq!(found, expected);
        }
        files[1].set_len(0).unwrap();
        assert_eq!([write(&writes), write(&writes[1..]), write(&writes[2..])], [1, 0, 1]);
    }
}
