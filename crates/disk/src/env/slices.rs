//! Lets the threads that a commit crosses take a core from other work as soon as they wake.
//!
//! Linux lets a running thread finish its slice, of about 3 ms, unless the waking one has asked for a
//! shorter slice. A commit wakes a dozen threads, and could wait that long at each behind a read or
//! a merge. A slice is not a share: no thread gets more of the processor by this, so none can be
//! starved, and it needs no privilege. Kernels before 6.12 ignore it.

use std::time::Duration;

/// The shortest that Linux allows.
const SHORT: Duration = Duration::from_micros(100);

/// How soon a thread needs a core when it wakes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Commits wait for it.
    Prompt,
    /// As any other thread.
    Usual,
}

impl Urgency {
    /// Makes it the calling thread's, and that of any that this starts. The policy and the nice
    /// value stay as the operator chose them.
    #[expect(unsafe_code, reason = "only the system call has it")]
    pub fn apply(self) {
        let size = size_of::<libc::sched_attr>();
        // SAFETY: all zeros is a valid `sched_attr`, it has `size` bytes, and it outlives both calls.
        unsafe {
            let mut attributes: libc::sched_attr = std::mem::zeroed();
            if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
                && attributes.sched_policy == libc::SCHED_OTHER as u32
            {
                let slice = if self == Self::Prompt { SHORT } else { Duration::ZERO };
                attributes.sched_runtime = slice.as_nanos() as u64;
                libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
            }
        }
    }
}
