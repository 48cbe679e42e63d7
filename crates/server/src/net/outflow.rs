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
/// How long a stream's large answer waits while other callers' fill the share.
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

fn no_room() -> Status {
    Status::resource_exhausted(
        "overloaded: too many large answers are on their way; read fewer at once",
    )
}

/// What must be free for a large answer. One that is larger than the share cannot ask for all of
/// it, since there are nearly always some small ones on their way.
fn deposit(memory: &Memory, bytes: usize) -> u64 {
    (bytes as u64).min(memory.limit(Use::Readers) / 2)
}

fn try_charge_large(memory: &Memory, bytes: usize) -> Option<Charge> {
    let mut charge = memory.try_charge(Use::Readers, deposit(memory, bytes))?;
    charge.resize(bytes as u64);
    Some(charge)
}

impl Allowance {
    pub fn new(size: usize) -> Self {
        Self { left: Arc::new(Semaphore::new(size)), size }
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
    pub fn try_take_small(&self, memory: &Memory, bytes: usize) -> Option<Room> {
        let own = self.left.clone().try_acquire_many_owned(bytes.min(self.size) as u32).ok()?;
        Some((own, memory.try_charge(Use::Readers, bytes as u64)?))
    }

    pub fn try_take_large(&self, memory: &Memory, bytes: usize) -> Option<Room> {
        let own = self.left.clone().try_acquire_many_owned(bytes.min(self.size) as u32).ok()?;
        Some((own, try_charge_large(memory, bytes)?))
    }

    pub async fn take_large(&self, memory: &Memory, bytes: usize) -> Result<Room, Status> {
        let own = self.take(bytes).await;
        let charging = memory.charge(Use::Readers, deposit(memory, bytes));
        let mut charge = timeout(PATIENCE, charging).await.map_err(|_| no_room())?;
        charge.resize(bytes as u64);
        Ok((own, charge))
    }

    async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let own = self.left.clone().acquire_many_owned(bytes.min(self.size) as u32).await;
        own.expect("it is never closed")
    }
}

/// A single call's `answer`, or an error if there is no room for it.
pub(crate) fn charged(answer: Bytes, memory: &Memory) -> Result<Bytes, Status> {
    let charge = match answer.len() {
        small @ ..=SMALL_ANSWER => memory.force(Use::Readers, small as u64),
        large => try_charge_large(memory, large).ok_or_else(no_room)?,
    };
    Ok(holding(answer, charge))
}
