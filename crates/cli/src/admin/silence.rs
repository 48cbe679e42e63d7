//! Decides when a node has been silent for too long.
//!
//! A command that calls a thousand nodes at once can spend seconds on its own side of their TLS
//! handshakes. By the clock alone it would then blame healthy nodes for its own queue.

use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::time::sleep;

/// Ends once `limit` has passed, and this process has had nothing to do for at least half of that.
/// A call that is still open then has waited that half for its node alone.
pub async fn lasts(limit: Duration) {
    let (started, busy_before) = (Instant::now(), busy());
    sleep(limit).await;
    let idle = || started.elapsed().saturating_sub(busy() - busy_before);
    while let Some(owed) = (limit / 2).checked_sub(idle()) {
        sleep(owed).await;
    }
}

/// How long the runtime's mean worker has been at work, or waiting for a core to do it on.
fn busy() -> Duration {
    let metrics = Handle::current().metrics();
    let workers = metrics.num_workers();
    (0..workers).map(|it| metrics.worker_total_busy_duration(it)).sum::<Duration>() / workers as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_millis(40);

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_call_that_waits_only_for_this_process_does_not_time_out() {
        let slow = async {
            for _ in 0..200 {
                std::thread::sleep(LIMIT / 20);
                tokio::spawn(async {}).await.unwrap();
            }
        };
        let answered = tokio::spawn(async {
            tokio::select! {
                () = slow => true,
                () = lasts(LIMIT) => false,
            }
        });
        assert!(answered.await.unwrap());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn silence_ends_and_never_early() {
        let started = Instant::now();
        lasts(LIMIT).await;
        assert!(started.elapsed() >= LIMIT);
    }
}
