//! The helper's own side. It is the writer's program, started again, and never gets to `main`.
//!
//! It has one answer to anything unusual, which is to exit. Nothing here may allocate, since the
//! program's allocator has yet to be set up.

#![expect(unsafe_code, reason = "it maps files, and runs before `main`")]

use std::ffi::{CStr, c_int};
use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::io::{Errno, Result, retry_on_intr};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous, munmap};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendFlags, recvmsg, send,
};
use rustix::process::{Signal, chdir, set_parent_process_death_signal};

use super::orders::{MOST_BYTES, MOST_FILES, Order, SLOTS, WINDOW};
use crate::prefetch::prefetch_bytes;

/// A process that starts with this in its environment is a helper.
pub(super) const MARK: &CStr = c"SHARDROOT_IS_HELPER";
/// What `ps` calls a helper.
pub const HELPER_NAME: &str = "shardroot-copy";
/// A helper shares a lock on this byte of the store's `lock` file for as long as it lives.
pub(super) const LOCKED_BYTE: i64 = 1;

static HAS_RUN: AtomicBool = AtomicBool::new(false);

/// The number puts it before the program's other constructors.
#[used]
#[unsafe(link_section = ".init_array.00101")]
static BEFORE_MAIN: extern "C" fn() = before_main;

/// The address of the code that makes a helper, if this process ran it as it started.
pub(super) fn entry() -> Option<usize> {
    HAS_RUN.load(Ordering::Relaxed).then_some(BEFORE_MAIN as usize)
}

extern "C" fn before_main() {
    HAS_RUN.store(true, Ordering::Relaxed);
    // SAFETY: the name ends with a zero. A helper's descriptors 0 and 1 stay open until it exits.
    unsafe {
        if !libc::getenv(MARK.as_ptr()).is_null() {
            // A program that was given rights of its own takes no orders from its caller.
            let served = libc::getauxval(libc::AT_SECURE) == 0
                && serve(BorrowedFd::borrow_raw(0), BorrowedFd::borrow_raw(1)).is_ok();
            libc::_exit(c_int::from(!served));
        }
    }
}

/// Carries out the orders from `writer` until it hangs up. `dir` is the store's directory.
fn serve(writer: BorrowedFd<'_>, dir: BorrowedFd<'_>) -> Result<()> {
    stand_apart()?;
    let _lock = hold_lock(dir)?;
    let windows = Windows::reserve()?;
    let mut buffer = [0; MOST_BYTES];
    let answer = || retry_on_intr(|| send(writer, &[0], SendFlags::NOSIGNAL));
    answer()?;
    loop {
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
        let mut attached = RecvAncillaryBuffer::new(&mut room);
        let got = retry_on_intr(|| {
            recvmsg(writer, &mut [IoSliceMut::new(&mut buffer)], &mut attached, RecvFlags::empty())
        })?;
        if got.bytes == 0 || got.flags.intersects(ReturnFlags::TRUNC | ReturnFlags::CTRUNC) {
            return Ok(());
        }
        let mut files = attached
            .drain()
            .flat_map(|attachment| match attachment {
                RecvAncillaryMessage::ScmRights(files) => Some(files),
                _ => None,
            })
            .flatten();
        let orders = || Order::all_in(&buffer[..got.bytes]);
        for order in orders() {
            if let Order::Copy { slot, at, bytes, .. } = order {
                prefetch_bytes(windows.place(slot, at), bytes.len().min(256));
            }
        }
        for order in orders() {
            match order {
                Order::Map { slot, window } => {
                    windows.map(slot, files.next().ok_or(Errno::BADF)?.as_fd(), window)?;
                }
                Order::Copy { slot, at, witness, bytes } => {
                    windows.copy(slot, at, witness, bytes)?
                }
                Order::Unmap { slot } => windows.unmap(slot)?,
                Order::Answer => _ = answer()?,
            }
        }
    }
}

/// Ties the helper's life to the writer's alone, and lets go of all else that it has inherited.
fn stand_apart() -> Result<()> {
    extern "C" fn exit(_: c_int) {
        // SAFETY: it may be called in a handler.
        unsafe { libc::_exit(1) }
    }
    // A writer that is dead by now has sent no order, and its socket says that it has gone.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let mut name = [0; 16];
    name[..HELPER_NAME.len()].copy_from_slice(HELPER_NAME.as_bytes());
    // SAFETY: the set is filled before it is read, the name ends with a zero, and nothing else in
    // this process owns a descriptor.
    unsafe {
        // What a terminal or a service manager sends to all is for the writer, which may go on.
        let mut blocked = MaybeUninit::uninit();
        libc::sigfillset(blocked.as_mut_ptr());
        libc::sigdelset(blocked.as_mut_ptr(), libc::SIGBUS);
        libc::sigprocmask(libc::SIG_SETMASK, blocked.as_ptr(), null_mut());
        libc::signal(libc::SIGBUS, exit as *const () as libc::sighandler_t);
        libc::prctl(libc::PR_SET_NAME, name.as_ptr());
        libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0);
    }
    chdir(c"/")
}

/// The lock ends only as the process does, when it can no longer write.
fn hold_lock(dir: BorrowedFd<'_>) -> Result<OwnedFd> {
    let file = super::open_lock(dir, rustix::fs::OFlags::RDONLY)?;
    super::lock_byte(file.as_fd(), libc::F_RDLCK).map(|()| file)
}

/// The addresses of all the slots, side by side so that they share page tables. They stay free,
/// since nothing else in this process maps anything.
struct Windows(*mut u8);

impl Windows {
    fn reserve() -> Result<Self> {
        let len = SLOTS as usize * WINDOW as usize;
        // SAFETY: the kernel chooses addresses that are free.
        unsafe {
            let start = mmap_anonymous(null_mut(), len, ProtFlags::empty(), MapFlags::PRIVATE)?;
            // To cut each window out of a larger mapping would cost half as much again.
            munmap(start, len).map(|()| Self(start.cast()))
        }
    }

    fn place(&self, slot: u32, at: u16) -> *mut u8 {
        assert!(slot < SLOTS);
        self.0.wrapping_add(slot as usize * WINDOW as usize + usize::from(at))
    }

    fn map(&self, slot: u32, file: BorrowedFd<'_>, window: u32) -> Result<()> {
        let (start, len) = (self.place(slot, 0).cast(), WINDOW as usize);
        let (rights, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
        // SAFETY: the slot lies within what was reserved, and no reference points there.
        unsafe {
            mmap(start, len, rights, flags, file, u64::from(window) * WINDOW)?;
            // A page that has left the cache comes back alone.
            madvise(start, len, Advice::Random)
        }
    }

    fn unmap(&self, slot: u32) -> Result<()> {
        // SAFETY: as in `map`.
        unsafe { munmap(self.place(slot, 0).cast(), WINDOW as usize) }
    }

    fn copy(&self, slot: u32, at: u16, witness: Option<u16>, bytes: &[u8]) -> Result<()> {
        assert!(usize::from(at) + bytes.len() <= WINDOW as usize);
        // SAFETY: both places lie within the slot. If the file cannot back them, a signal ends us.
        unsafe {
            self.place(slot, at).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
            // It comes second, or a new page would take one fault to be read and one to be written.
            let is_cut = witness.is_some_and(|at| self.place(slot, at).read_volatile() == 0);
            if is_cut { Err(Errno::IO) } else { Ok(()) }
        }
    }
}
