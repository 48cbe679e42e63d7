//! The threads that answer reads from memory, so that those which drive replication never do.

use std::cell::Cell;
use std::thread;

use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

thread_local! {
    static IS_READ_THREAD: Cell<bool> = const { Cell::new(false) };
}

pub(super) struct ReadThreads {
    /// `None` only while this is dropped.
    runtime: Option<Runtime>,
    count: usize,
}

impl ReadThreads {
    /// Half the cores. The rest are for commits.
    pub fn start() -> Self {
        let count = thread::available_parallelism().map_or(1, |cores| cores.get() / 2).clamp(1, 16);
        let mut builder = Builder::new_multi_thread();
        builder
            .worker_threads(count)
            .thread_name("read")
            .on_thread_start(never_preempt)
            .enable_all();
        Self { runtime: Some(builder.build().expect("the system refuses to start threads")), count }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Starts `work` on one of them. Dropping the future cancels it.
    pub fn run<T, W>(&self, work: W) -> impl Future<Output = Result<T, Status>> + use<T, W>
    where
        T: Send + 'static,
        W: Future<Output = Result<T, Status>> + Send + 'static,
    {
        let runtime = self.runtime.as_ref().expect("it has not been dropped");
        let task = AbortOnDropHandle::new(runtime.spawn(work));
        async { task.await.map_err(|error| Status::internal(error.to_string()))? }
    }
}

impl Drop for ReadThreads {
    fn drop(&mut self) {
        // The last owner may be a task, even one of its own, and a task must not wait for threads.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Has this thread wait for a core when it wakes. Otherwise it would often take the core of the
/// network thread that woke it. It keeps its fair share, so other work cannot starve it.
fn never_preempt() {
    IS_READ_THREAD.set(true);
    set_policy(libc::SCHED_BATCH);
}

/// Runs `work`, which may start a thread that the rest of the node shares. That one, and any that it
/// starts in its turn, must not inherit a read thread's policy.
pub(super) fn starting_threads<T>(work: impl FnOnce() -> T) -> T {
    if !IS_READ_THREAD.get() {
        return work();
    }
    set_policy(libc::SCHED_OTHER);
    let done = work();
    set_policy(libc::SCHED_BATCH);
    done
}

#[expect(unsafe_code, reason = "only libc has it")]
fn set_policy(policy: libc::c_int) {
    // SAFETY: all zeros is a valid `sched_param`, and it outlives the call.
    unsafe { libc::sched_setscheduler(0, policy, &std::mem::zeroed()) };
}

#[cfg(test)]
mod tests {
    use procfs::FromRead;
    use procfs::process::Stat;

    use super::*;

    fn policy() -> libc::c_int {
        Stat::from_file("/proc/thread-self/stat").unwrap().policy.unwrap() as _
    }

    #[tokio::test]
    async fn a_read_thread_keeps_its_policy_to_itself() {
        let work =
            async { Ok([starting_threads(|| thread::spawn(policy)).join().unwrap(), policy()]) };
        let threads = ReadThreads::start();
        assert_eq!(threads.run(work).await.unwrap(), [libc::SCHED_OTHER, libc::SCHED_BATCH]);
    }
}
