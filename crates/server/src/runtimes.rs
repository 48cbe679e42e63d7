//! The threads that serve the network.
//!
//! Tokio wakes an idle worker for each task that a busy one makes ready, and a connection's state
//! then moves between cores. So a second worker adds a third to their CPU, and streams do not
//! need it: their messages grow with the load. Single calls and crowds of connections do, and get
//! threads of their own, where they cannot hold up replication. See journal/four-cores.md.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{io, thread};

use shardroot_store::env::Urgency;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

/// A connection moves away once it has made so many single calls.
const MANY_CALLS: usize = 256;
/// So does one that finds this many open.
const MANY_CONNECTIONS: usize = 32;

/// A runtime sized for a node, whose store does its work on threads of its own. It takes half of
/// the cores, but only one of fewer than eight.
pub fn runtime() -> io::Result<Runtime> {
    build("network", if half_the_cores() < 4 { 1 } else { half_the_cores() })
}

/// A runtime for a process that only calls nodes. It takes half of the cores.
pub fn callers_runtime() -> io::Result<Runtime> {
    build("network", half_the_cores())
}

fn half_the_cores() -> usize {
    (thread::available_parallelism().map_or(1, usize::from) / 2).clamp(1, 16)
}

fn build(name: &str, workers: usize) -> io::Result<Runtime> {
    thread_local!(static PROMPT: () = Urgency::Prompt.apply());
    Builder::new_multi_thread()
        .worker_threads(workers)
        .thread_name(name)
        // Only workers park. The threads for blocking calls must not inherit from them.
        .on_thread_start(|| Urgency::Usual.apply())
        .on_thread_unpark(|| PROMPT.with(|()| ()))
        .enable_all()
        .build()
}

/// Where connections move to, unless the current runtime has as many threads. A node asks as it
/// starts, since the system may refuse threads later.
pub(crate) fn relief() -> Option<Handle> {
    static RELIEF: OnceLock<io::Result<Runtime>> = OnceLock::new();
    let is_worth = Handle::current().metrics().num_workers() < half_the_cores();
    let relief =
        is_worth.then(|| RELIEF.get_or_init(|| build("network-calls", half_the_cores())))?;
    Some(relief.as_ref().ok()?.handle().clone())
}

/// Decides where one connection is served. Its open calls stay where they began.
#[derive(Default)]
pub(crate) struct Roaming {
    single_calls: AtomicUsize,
    must_move: Notify,
}

impl Roaming {
    /// For a connection that finds so many `open`.
    pub fn new(open: usize) -> Self {
        let roaming = Self::default();
        if open >= MANY_CONNECTIONS {
            roaming.must_move.notify_one();
        }
        roaming
    }

    pub fn note_single_call(&self) {
        if self.single_calls.fetch_add(1, Relaxed) + 1 == MANY_CALLS {
            self.must_move.notify_one();
        }
    }

    /// Runs `connection` here until it must move, and then on `relief`.
    pub async fn run<F>(&self, relief: Option<&Handle>, mut connection: F) -> F::Output
    where
        F: Future<Output: Send> + Send + Unpin + 'static,
    {
        let Some(relief) = relief else { return connection.await };
        tokio::select! {
            biased;
            () = self.must_move.notified() => {}
            end = &mut connection => return end,
        }
        AbortOnDropHandle::new(relief.spawn(connection)).await.expect("a connection's panic")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn a_connection_moves_after_many_single_calls_or_in_a_crowd() {
        let [home, relief] = ["home", "relief"].map(|name| build(name, 1).unwrap());
        let place_after = |open, calls| {
            let (roaming, relief) = (Arc::new(Roaming::new(open)), relief.handle().clone());
            let caller = roaming.clone();
            let connection = async move {
                (0..calls).for_each(|_| caller.note_single_call());
                tokio::task::yield_now().await;
                tokio::spawn(async { thread::current().name().unwrap().to_owned() }).await.unwrap()
            };
            let served =
                home.spawn(async move { roaming.run(Some(&relief), Box::pin(connection)).await });
            home.block_on(served).unwrap()
        };
        assert_eq!(place_after(MANY_CONNECTIONS - 1, MANY_CALLS - 1), "home");
        assert_eq!(place_after(0, MANY_CALLS), "relief");
        assert_eq!(place_after(MANY_CONNECTIONS, 0), "relief");
    }
}
