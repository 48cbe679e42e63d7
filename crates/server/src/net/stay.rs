//! The room of a stream's message of reads, from when it has come until it is answered.
//!
//! It is answered only as fast as its caller reads, and others must not wait for that. So a slow
//! caller's message moves to a share that nobody waits for. If that is full, it gives way to those who wait.

use std::pin::pin;
use std::sync::Arc;

use parking_lot::Mutex;
use shardroot_store::{Charge, Memory, Use};
use tokio::time::timeout;
use tonic::Status;

use super::room::{Held, PATIENCE};

/// A message gives way only once its caller has been found behind so often, [`PATIENCE`] apart.
const LAPSES: u32 = 4;

/// The room in which a stream's latest message was received. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Stay(Arc<Mutex<Option<Held>>>);

impl Stay {
    pub(super) fn begin(&self, held: Held) {
        *self.0.lock() = Some(held);
    }

    /// Keeps room for the message while it is `answered`, unless it must give way.
    ///
    /// `behind` gives the node's account while the caller has answers to read.
    pub async fn during<F: Future>(
        &self,
        answered: F,
        behind: impl Fn() -> Option<Memory>,
    ) -> Result<F::Output, Status> {
        let (mut answered, mut lapses) = (pin!(answered), 0);
        let Some(mut held) = self.0.lock().take() else { return Ok(answered.await) };
        let _charge = loop {
            if let Ok(answered) = timeout(PATIENCE, &mut answered).await {
                return Ok(answered);
            }
            let Some(memory) = behind() else { continue };
            if let Some(charge) = within_share(&memory, held.bytes() as u64) {
                break charge;
            }
            lapses += 1;
            if lapses >= LAPSES {
                held.may_stay_unanswered()?;
            }
        };
        drop(held);
        Ok(answered.await)
    }
}

/// Not even one message may pass this share, since the room that it leaves is filled again.
fn within_share(memory: &Memory, bytes: u64) -> Option<Charge> {
    (bytes <= memory.limit(Use::Batches)).then(|| memory.try_charge(Use::Batches, bytes))?
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use shardroot_wire::MAX_MESSAGE_BYTES;
    use tokio::task::JoinHandle;
    use tokio::time::sleep;

    use super::super::room::{Holders, Rooms};
    use super::*;

    async fn reserve(rooms: &Rooms) -> Held {
        rooms.reserve(MAX_MESSAGE_BYTES, &Holders::default()).await.unwrap()
    }

    /// Fills `rooms` with messages that are never answered, and lets those be judged.
    async fn fill(rooms: &Rooms, behind: Option<Memory>) -> Vec<JoinHandle<Result<(), Status>>> {
        let mut streams = Vec::new();
        for _ in 0..3 {
            let (stay, behind) = (Stay::default(), behind.clone());
            stay.begin(reserve(rooms).await);
            streams
                .push(tokio::spawn(async move { stay.during(pending(), || behind.clone()).await }));
        }
        sleep(100 * PATIENCE).await;
        assert!(!streams.iter().any(JoinHandle::is_finished), "nobody waits");
        streams
    }

    #[tokio::test(start_paused = true)]
    async fn slow_readers_move_to_their_share_and_go_on() {
        let (rooms, memory) = (Rooms::new(), Memory::new(2 << 30));
        let streams = fill(&rooms, Some(memory.clone())).await;
        assert_eq!(memory.held(Use::Batches), 3 * MAX_MESSAGE_BYTES as u64);
        timeout(PATIENCE, reserve(&rooms)).await.unwrap();
        assert!(!streams.iter().any(JoinHandle::is_finished));
    }

    #[tokio::test(start_paused = true)]
    async fn beyond_that_share_all_but_one_give_way() {
        let rooms = Rooms::new();
        let streams = fill(&rooms, Some(Memory::new(64 << 20))).await;
        let both = async { (reserve(&rooms).await, reserve(&rooms).await) };
        let _both = timeout(3 * PATIENCE, both).await.unwrap();
        timeout(100 * PATIENCE, reserve(&rooms)).await.err().expect("one may stay");
        assert_eq!(streams.iter().filter(|it| it.is_finished()).count(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_message_that_waits_for_the_node_keeps_its_room() {
        let rooms = Rooms::new();
        let _streams = fill(&rooms, None).await;
        assert!(timeout(100 * PATIENCE, reserve(&rooms)).await.is_err());
    }
}
