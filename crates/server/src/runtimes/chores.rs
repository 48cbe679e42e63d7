//! The threads for what a node does by itself, and for the pool's calls from its peers.
//!
//! Such work grows with a commit, a range or the cluster. On the thread that drives replication it
//! would keep a leader from its heartbeats, and the next leader would take the same work up. See
//! journal/groups/chores.md.

use std::cell::Cell;
use std::panic::resume_unwind;
use std::sync::LazyLock;

use shardroot_store::env::{Urgency, cores};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

use super::is_desk;

thread_local!(static IS_OWN: Cell<bool> = const { Cell::new(false) });

/// The first node of a process starts it, since the system may refuse threads later.
pub(crate) fn runtime() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let start = || {
            Urgency::Usual.apply();
            IS_OWN.set(true);
        };
        Builder::new_multi_thread()
            .worker_threads((cores() / 8).clamp(1, 4))
            .thread_name("chores")
            .on_thread_start(start)
            .enable_all()
            .build()
            .expect("the system refuses to start threads")
    });
    RUNTIME.handle()
}

/// Whether this thread is one of them.
pub(crate) fn is_here() -> bool {
    IS_OWN.get()
}

/// Does `work` in a task of its own, for as long as this is awaited.
pub(crate) async fn run<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let done = AbortOnDropHandle::new(runtime().spawn(work)).await;
    done.unwrap_or_else(|error| resume_unwind(error.into_panic()))
}

/// Every step of the pool's work passes this, so each test of a pool checks where it runs.
#[track_caller]
pub(crate) fn assert_apart() {
    debug_assert!(
        is_here() || is_desk(),
        "the pool's work is on the thread that drives replication"
    );
}
