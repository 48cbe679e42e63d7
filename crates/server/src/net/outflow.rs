//! Charges answers to the memory account, until their callers have them.
//!
//! A thousand gets of an 8 MiB value cost their caller a few kilobytes, and it need not read them.
//! So a large answer must fit in the readers' share. A small one is charged whether or not it fits,
//! and callers that stop reading therefore cannot block it.

use std::sync::Arc;
use std::time::Duration;

use hyper::body::Bytes;
use shardroot_store::{Charge, Memory, Use};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tonic::Status;

pub(crate) const SMALL_ANSWER: usize = 64 << 10;
/// How long a large answer waits while other callers' fill the share.
const PATIENCE: Duration = Duration::from_secs(2);
/// While the share is full, a stream has one part in this many of its allowance.
const SQUEEZE: usize = 32;

/// What one stream may hold, so that it cannot take the whole share.
pub(crate) struct Allowance {
    left: Arc<Semaphore>,
    size: usize,
}

/// Bytes that count against a stream's allowance and the readers' share, until this is dropped.
pub(crate) type Room = (OwnedSemaphorePermit, Charge);

struct Held<A, R> {
    answer: A,
    _room: R,
}

impl<A: AsRef<[u8]>, R> AsRef<[u8]> for Held<A, R> {
    fn as_ref(&self) -> &[u8] {
        self.answer.as_ref()
    }
}

/// Makes `answer` hold `room` until the connection lets go of its last byte.
pub(crate) fn holding(
    answer: impl AsRef<[u8]> + Send + 'static,
    room: impl Send + 'static,
) -> Bytes {
    Bytes::from_owner(Held { answer, _room: room })
}

pub(crate) fn no_room() -> Status {
    Status::resource_exhausted(
        "overloaded: too many large answers are on their way; read fewer at once",
    )
}

/// Makes `room` that was taken by an estimate fit an answer of so many `bytes`.
pub(crate) fn fit((own, charge): &mut Room, bytes: usize) {
    drop(own.split(own.num_permits().saturating_sub(bytes)));
    charge.resize(bytes as u64);
}

impl Allowance {
    pub fn new(size: usize) -> Self {
        Self { left: Arc::new(Semaphore::new(size)), size }
    }

    /// Whether any of it is taken.
    pub fn is_used(&self) -> bool {
        self.left.available_permits() < self.size
    }

    /// Frees those that wait for the caller of a stream that has ended, so that they drop what they hold.
    pub fn waive(&self) {
        self.left.add_permits(self.size);
    }

    /// Waits only for this stream's own caller.
    pub async fn take_small(&self, memory: &Memory, bytes: usize) -> Room {
        match memory.try_charge(Use::Readers, bytes as u64) {
            Some(charge) => (self.take(bytes).await, charge),
            None => {
                let charge = memory.force(Use::Readers, bytes as u64);
                (self.take(bytes * SQUEEZE).await, charge)
            }
        }
    }

    /// `None` if the stream or the share is full.
    pub fn try_take(&self, memory: &Memory, bytes: usize) -> Option<Room> {
        let own = self.left.clone().try_acquire_many_owned(bytes.min(self.size) as u32).ok()?;
        Some((own, memory.try_charge(Use::Readers, bytes as u64)?))
    }

    pub async fn take_large(&self, memory: &Memory, bytes: usize) -> Result<Room, Status> {
        let own = self.take(bytes).await;
        let charging = memory.charge(Use::Readers, bytes as u64);
        Ok((own, timeout(PATIENCE, charging).await.map_err(|_| no_room())?))
    }

    async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let own = self.left.clone().acquire_many_owned(bytes.min(self.size) as u32).await;
        own.expect("it is never closed")
    }
}
