//! The threads that answer reads from memory, so that those which drive replication never do.

use std::thread;

use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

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
#[expect(unsafe_code, reason = "only libc has it")]
fn never_preempt() {
    // SAFETY: all zeros is a valid `sched_param`, and it outlives the call.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
}
