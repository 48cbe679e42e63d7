//! Writes small pieces into many files for the price of a few system calls.
//!
//! A copy into a mapping costs a fraction of a `pwrite`, but no writer may make one itself. A page
//! fault that waits for the disk holds its process's memory lock, and so stops the threads that must
//! go on voting. And one that fails raises a signal. So a *helper* process has the mappings.
//!
//! The helper only saves time. Whatever goes wrong with it, it is ended first, and the caller then
//! writes the same bytes in the plain way, which gives the error if there is one. It writes only
//! while a caller waits for it, or else its writer has died: then it is killed, and the next writer
//! [waits](outwait_helpers) for that. It runs only under load. See
//! journal/commits/helper-process.md.

mod helper;
mod orders;
mod process;

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::fs::{Mode, OFlags, openat};
use rustix::io::{Errno, retry_on_intr};

pub use self::helper::HELPER_NAME;
pub use self::orders::WINDOW;
use self::orders::{MOST_BYTES, MOST_FILES, Order, SLOTS};
use self::process::Process;
use super::claim::Claim;
use super::watch::Disturbance;
use super::{Handle, PAGE};

/// A helper is started once it has been asked for this many times.
const ASKS_TO_START: u32 = 8;
/// A helper that has had no work for between one and two of these is ended.
const IDLE: Duration = Duration::from_secs(1);
/// The pause after a helper that could not be started, or that failed in its first `IDLE`.
const SETBACK: Duration = Duration::from_secs(10);

// It gains nothing, and costs a busy copy about 10 µs a commit. Turn it on in a program that must
// start no process, as under a seccomp filter that kills for it: journal/commits/helper-process.md.
static IS_FORBIDDEN: LazyLock<bool> = LazyLock::new(|| {
    std::env::var_os("SHARDROOT_NO_HELPER").is_some_and(|it| it == "1" || it == "true")
});

/// Bytes for a place that a file already has, within one [`WINDOW`] of it.
pub struct Overwrite<'a> {
    /// Files that are written at the same time should have different ones, and low.
    pub key: u32,
    /// The file.
    pub file: &'a Arc<Handle>,
    /// Where the bytes go.
    pub offset: u64,
    /// The bytes.
    pub bytes: &'a [u8],
    /// The last byte before them that is known not to be zero. A copy faults in a file that was cut
    /// before its page, but not in one that was cut within it, where this byte has become zero.
    pub witness: u64,
}

/// One store's way to its helper.
pub struct Copier {
    claim: Arc<Claim>,
    disturbance: Arc<Disturbance>,
    /// Held for the whole of a copy.
    state: Mutex<State>,
    changed: Condvar,
    has_helper: AtomicBool,
    released: Mutex<Vec<(u32, Weak<Handle>)>>,
}

/// Once it is dropped the helper soon lets go of a file, whose space a mapping would keep in use.
pub struct Lease {
    copier: Arc<Copier>,
    slot: u32,
    file: Weak<Handle>,
}

#[derive(Default)]
struct State {
    helper: Option<Helper>,
    asks: u32,
    was_used: bool,
    is_closed: bool,
    /// Why the last helper failed, until that is told.
    failure: Option<io::Error>,
}

struct Helper {
    process: Process,
    /// The file and the window in each slot. The weak handle keeps its address from another file.
    slots: Box<[(Weak<Handle>, u32)]>,
    message: Vec<u8>,
}

impl Copier {
    pub(super) fn new(claim: Arc<Claim>, disturbance: Arc<Disturbance>) -> Option<Arc<Self>> {
        let (state, changed, has_helper, released) = Default::default();
        (claim.file_system.has_sound_mappings() && !*IS_FORBIDDEN)
            .then(|| Arc::new(Self { claim, disturbance, state, changed, has_helper, released }))
    }

    /// Whether there is a helper. Asking often starts one. It gives why the last one failed, once.
    pub fn ask(self: &Arc<Self>) -> io::Result<bool> {
        if self.has_helper.load(Ordering::Relaxed) {
            return Ok(true);
        }
        let mut state = self.state.lock();
        state.asks = state.asks.saturating_add(1);
        if state.asks == ASKS_TO_START {
            let this = self.clone();
            let keeper = std::thread::Builder::new().name("helper-keeper".into());
            keeper.spawn(move || this.keep_helper()).inspect_err(|_| state.asks = 0).ok();
        }
        state.failure.take().map_or(Ok(false), Err)
    }

    /// Lives for as long as one helper does.
    fn keep_helper(&self) {
        let started = Process::start(self.claim.dir());
        let (mut state, mut has_lasted) = (self.state.lock(), false);
        match started {
            Ok(_) if state.is_closed => return,
            Ok(process) => {
                let slots = vec![Default::default(); SLOTS as usize].into();
                state.helper = Some(Helper { process, slots, message: Vec::new() });
                self.has_helper.store(true, Ordering::Relaxed);
            }
            Err(error) => state.failure = Some(error),
        }
        while self.changed.wait_while_for(&mut state, |it| it.helper.is_some(), IDLE).timed_out() {
            has_lasted = true;
            if !std::mem::take(&mut state.was_used) {
                // It has no order to carry out, so nothing need wait for its end.
                let helper = self.take_helper(&mut state);
                MutexGuard::unlocked(&mut state, || drop(helper));
            }
        }
        if !has_lasted {
            self.changed.wait_while_for(&mut state, |state| !state.is_closed, SETBACK);
        }
        state.asks = 0;
    }

    fn take_helper(&self, state: &mut State) -> Option<Helper> {
        self.has_helper.store(false, Ordering::Relaxed);
        self.released.lock().clear();
        self.changed.notify_all();
        state.helper.take()
    }

    /// See [`Files::overwrite`](super::Files::overwrite).
    pub(super) fn copy<'a>(&self, overwrites: impl Iterator<Item = Overwrite<'a>>) -> bool {
        let state = &mut *self.state.lock();
        let Some(helper) = state.helper.as_mut().filter(|_| self.disturbance.check().is_ok())
        else {
            return false;
        };
        state.was_used = true;
        let released = std::mem::take(&mut *self.released.lock());
        state.failure = helper.copy(overwrites, released).err();
        if state.failure.is_some() {
            drop(self.take_helper(state));
        }
        state.failure.is_none()
    }

    /// To be kept for as long as `file` is overwritten under `key`.
    pub fn lease(self: &Arc<Self>, key: u32, file: &Arc<Handle>) -> Lease {
        Lease { copier: self.clone(), slot: key % SLOTS, file: Arc::downgrade(file) }
    }

    /// Ends the helper for good.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        drop(self.take_helper(&mut state));
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if self.copier.has_helper.load(Ordering::Relaxed) {
            self.copier.released.lock().push((self.slot, std::mem::take(&mut self.file)));
        }
    }
}

impl Helper {
    fn copy<'a>(
        &mut self,
        overwrites: impl Iterator<Item = Overwrite<'a>>,
        released: Vec<(u32, Weak<Handle>)>,
    ) -> io::Result<()> {
        let mut files = Vec::new();
        for Overwrite { key, file, offset, bytes, witness } in overwrites {
            let (slot, window, at) = (key % SLOTS, (offset / WINDOW) as u32, offset % WINDOW);
            assert!(at + bytes.len() as u64 <= WINDOW, "an overwrite lies within one window");
            self.make_room(Order::size(0) + Order::size(bytes.len()), &mut files)?;
            let shown = &mut self.slots[slot as usize];
            if shown.0.as_ptr() != Arc::as_ptr(file) || shown.1 != window {
                *shown = (Arc::downgrade(file), window);
                files.push(file.descriptor().ok_or(io::ErrorKind::Unsupported)?);
                Order::Map { slot, window }.encode(&mut self.message);
            }
            let witness = (witness / PAGE == offset / PAGE).then_some((witness % WINDOW) as u16);
            Order::Copy { slot, at: at as u16, witness, bytes }.encode(&mut self.message);
        }
        self.make_room(Order::size(0), &mut files)?;
        Order::Answer.encode(&mut self.message);
        // These come last, since a file may be released between its part's placing and its copy.
        for (slot, file) in released {
            if self.slots[slot as usize].0.ptr_eq(&file) {
                self.slots[slot as usize].0 = Weak::new();
                self.make_room(Order::size(0), &mut files)?;
                Order::Unmap { slot }.encode(&mut self.message);
            }
        }
        self.send(&mut files)?;
        self.process.await_answer()
    }

    /// Makes room in the message for `len` bytes and one file.
    fn make_room(&mut self, len: usize, files: &mut Vec<BorrowedFd<'_>>) -> io::Result<()> {
        let has_room = self.message.len() + len <= MOST_BYTES && files.len() < MOST_FILES;
        if has_room { Ok(()) } else { self.send(files) }
    }

    fn send(&mut self, files: &mut Vec<BorrowedFd<'_>>) -> io::Result<()> {
        self.process.send(&self.message, files)?;
        self.message.clear();
        files.clear();
        Ok(())
    }
}

/// Returns once no helper of an earlier writer of `dir` is left. Only the owner can open `lock`, so
/// no reader can hold this up.
pub(super) fn outwait_helpers(dir: BorrowedFd<'_>) -> io::Result<()> {
    let file = open_lock(dir, OFlags::WRONLY)?;
    lock_byte(file.as_fd(), libc::F_WRLCK)?;
    // Closing is not enough, since a child of this process may have the descriptor.
    Ok(lock_byte(file.as_fd(), libc::F_UNLCK)?)
}

fn open_lock(dir: BorrowedFd<'_>, access: OFlags) -> Result<OwnedFd, Errno> {
    let open = |name| retry_on_intr(|| openat(dir, name, access | OFlags::CLOEXEC, Mode::empty()));
    match open(c"second-lock") {
        Err(Errno::NOENT) => open(c"lock"),
        second => second,
    }
}

/// Waits for the helpers' byte of `file`.
#[expect(unsafe_code, reason = "rustix has no open-file-description locks")]
fn lock_byte(file: BorrowedFd<'_>, kind: i32) -> Result<(), Errno> {
    let (l_type, l_whence, l_start) = (kind as i16, libc::SEEK_SET as i16, helper::LOCKED_BYTE);
    let lock = libc::flock { l_type, l_whence, l_start, l_len: 1, l_pid: 0 };
    // SAFETY: the descriptor is open, and the command takes a pointer to one `flock`.
    retry_on_intr(|| match unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLKW, &lock) } {
        -1 => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
        _ => Ok(()),
    })
}
