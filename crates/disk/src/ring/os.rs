//! A queue on a running Linux system: io_uring where that is allowed, and otherwise threads.

use std::os::fd::AsRawFd;
use std::time::Duration;

use io_uring::types::{Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, opcode};

use super::helpers::Helpers;
use super::queue::{Kind, Queue, Request};

/// The most requests that go to the kernel in one call. It has room for the results of twice as many.
const ENTRIES: u32 = 128;

pub(crate) struct OsQueue {
    is_bound: bool,
    /// It is asked for at the first read, so a store that fits its cache never has one.
    uring: Option<Option<Uring>>,
    helpers: Helpers,
}

struct Uring {
    ring: IoUring,
    /// By tag. The kernel writes to their buffers.
    requests: Vec<Option<Request>>,
    under_way: usize,
}

impl OsQueue {
    /// See [`Disk::queue`](crate::disk::Disk::queue).
    pub fn new(is_bound: bool) -> Self {
        Self { is_bound, uring: None, helpers: Helpers::default() }
    }
}

impl Queue for OsQueue {
    fn push(&mut self, tag: usize, mut request: Request) {
        if let Kind::Read(..) = request.0
            && let Some(uring) = self.uring.get_or_insert_with(|| Uring::new(self.is_bound))
        {
            let Err(refused) = uring.push(tag, request) else { return };
            request = refused;
        }
        self.helpers.push(tag, request);
    }

    fn reap(&mut self, mut patience: Duration, ended: &mut Vec<(usize, Request)>) {
        if let Some(Some(uring)) = &mut self.uring
            && uring.under_way > 0
        {
            uring.reap(std::mem::take(&mut patience), ended);
        }
        if self.helpers.under_way > 0 {
            self.helpers.reap(patience, ended);
        }
    }
}

impl Uring {
    /// `None` in many containers, and before Linux 5.11.
    fn new(is_bound: bool) -> Option<Self> {
        // From Linux 6.1, this wakes the thread once for a whole batch, and never interrupts it.
        let deferring = || IoUring::builder().setup_single_issuer().setup_defer_taskrun().clone();
        let best = is_bound.then(|| deferring().build(ENTRIES).ok()).flatten();
        let ring = best.or_else(|| IoUring::new(ENTRIES).ok())?;
        // A filter may allow the call that makes a ring, and forbid the one that uses it.
        let works = ring.params().is_feature_ext_arg() && ring.submit().is_ok();
        works.then_some(Self { ring, requests: Vec::new(), under_way: 0 })
    }

    #[expect(unsafe_code, reason = "the kernel gets a pointer that outlives the call")]
    fn push(&mut self, tag: usize, mut request: Request) -> Result<(), Request> {
        let Kind::Read(file, window) = &mut request.0 else { return Err(request) };
        let Some(fd) = file.file().descriptor() else { return Err(request) };
        let (offset, buffer) = (window.offset, window.buffer());
        let read = opcode::Read::new(Fd(fd.as_raw_fd()), buffer.as_mut_ptr(), buffer.len() as u32);
        if self.ring.submission().is_full() {
            self.ring.submit().ok();
        }
        // SAFETY: the request owns the file and the buffer, which stays where it is when the request
        // moves. It is kept until the kernel's result has been seen, or else for ever.
        if unsafe {
            self.ring.submission().push(&read.offset(offset).build().user_data(tag as u64))
        }
        .is_err()
        {
            return Err(request);
        }
        self.requests.resize_with(self.requests.len().max(tag + 1), || None);
        assert!(self.requests[tag].is_none(), "a tag has one request at a time");
        self.requests[tag] = Some(request);
        self.under_way += 1;
        Ok(())
    }

    fn reap(&mut self, patience: Duration, ended: &mut Vec<(usize, Request)>) {
        let limit = Timespec::from(patience);
        // After a timeout, a signal or a lack of memory, the rest is left for the next turn.
        let wait = SubmitArgs::new().timespec(&limit);
        self.ring.submitter().submit_with_args(self.under_way, &wait).ok();
        for result in self.ring.completion() {
            let tag = result.user_data() as usize;
            let mut request = self.requests[tag].take().expect("a request ends once");
            if let Kind::Read(_, window) = &mut request.0 {
                window.filled = result.result().try_into().unwrap_or(0);
            }
            self.under_way -= 1;
            ended.push((tag, request));
        }
    }
}

impl Drop for Uring {
    fn drop(&mut self) {
        self.requests.drain(..).flatten().for_each(std::mem::forget);
    }
}
