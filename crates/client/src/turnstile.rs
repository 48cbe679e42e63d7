//! Bounds how many snapshots a client opens at once. Each has a connection, and so a descriptor.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

use crate::fleet::ASK_TIMEOUT;

const IN_ALL: usize = 128;
const IN_PARTITION: usize = 32;

pub(crate) struct Turnstile {
    all: Arc<Semaphore>,
    partitions: Mutex<HashMap<u32, Arc<Semaphore>>>,
}

/// Drop it with its snapshot.
pub(crate) type Turn = oneshot::Sender<()>;

impl Turnstile {
    pub fn new() -> Self {
        Self { all: Semaphore::new(IN_ALL).into(), partitions: Mutex::default() }
    }

    /// Runs `opening` in its turn. That turn lapses soon, so that a snapshot which is not read holds up
    /// no other for long, and a silent partition only its own.
    pub async fn open<T>(
        &self,
        partition: u32,
        opening: impl Future<Output = T>,
    ) -> (T, [Turn; 2]) {
        let new = || Semaphore::new(IN_PARTITION).into();
        let own = self.partitions.lock().entry(partition).or_insert_with(new).clone();
        let own = own.acquire_owned().await.expect("it is never closed");
        let shared = lapsing(self.all.clone().acquire_owned().await.expect("it is never closed"));
        (opening.await, [shared, lapsing(own)])
    }
}

fn lapsing(permit: OwnedSemaphorePermit) -> Turn {
    let (turn, dropped) = oneshot::channel();
    tokio::spawn(async move {
        timeout(ASK_TIMEOUT, dropped).await.ok();
        drop(permit);
    });
    turn
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures_util::future::join_all;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_snapshot_waits_for_others_but_not_long_for_unread_ones_or_a_silent_partition() {
        let (turnstile, began) = (Turnstile::new(), Instant::now());
        let open = |partition| turnstile.open(partition, ready(()));
        join_all((0..1000).map(async |_| drop(open(0).await))).await;
        assert_eq!(Instant::now(), began);

        let unread = join_all((0..=IN_PARTITION).map(|_| open(0))).await;
        assert_eq!(began.elapsed(), ASK_TIMEOUT);
        drop(unread);

        let silent = join_all((0..1000).map(|it| turnstile.open(1 + it % 4, pending::<()>())));
        tokio::select! {
            biased;
            _ = silent => unreachable!("they never open"),
            _ = async { tokio::time::sleep(ASK_TIMEOUT / 2).await; open(0).await } => {}
        }
        assert_eq!(began.elapsed(), 2 * ASK_TIMEOUT);
    }
}
