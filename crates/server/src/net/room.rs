//! Who gets room for a message that is being received, and for how long.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use shardroot_wire::MAX_MESSAGE_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};
use tonic::Status;

/// Room for any messages, over all connections.
const MAIN_ROOM: usize = 3 * MAX_MESSAGE_BYTES;
/// More room for those of an ordinary batch's size, so that they never queue behind the largest.
const SIDE_ROOM: usize = 16 << 20;
pub(super) const ORDINARY: usize = 2 << 20;
/// How long a message may hold room while none of it comes.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(30);
/// While others wait, it may also fall only that far behind this many bytes a second.
const LEAST_RATE: f64 = (16 << 10) as f64;
/// A message that has held room for `PATIENCE`, and since come at fewer bytes a second, is slow.
const SLOW_RATE: f64 = (4 << 20) as f64;
/// How long to wait before asking again whether to give way.
pub(super) const PATIENCE: Duration = Duration::from_millis(250);

pub(super) struct Rooms {
    main: Arc<Room>,
    side: Arc<Room>,
}

struct Room {
    bytes: Arc<Semaphore>,
    waiters: Counter,
    /// One slow message may stay while others wait. Otherwise none would ever arrive over a network
    /// that is slow for all.
    slow_seat: Arc<Semaphore>,
    /// So may one whose answers are read slowly. The largest message fits beside both.
    reader_seat: Arc<Semaphore>,
}

/// How many of one connection's calls hold room.
pub(super) type Holders = Counter;

#[derive(Clone, Default)]
pub(super) struct Counter(Arc<AtomicUsize>);

/// Counts as one until it is dropped.
struct Counted(Counter);

/// One message's room.
pub(super) struct Held {
    room: Arc<Room>,
    bytes: OwnedSemaphorePermit,
    slow_seat: Option<OwnedSemaphorePermit>,
    reader_seat: Option<OwnedSemaphorePermit>,
    since: Instant,
    _holder: Counted,
}

/// When a message that has had room `since` then, and of which so much was `received`, counts as slow.
fn slow_from(since: Instant, received: usize) -> Instant {
    since + PATIENCE + Duration::from_secs_f64(received as f64 / SLOW_RATE)
}

impl Rooms {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { main: Room::new(MAIN_ROOM), side: Room::new(SIDE_ROOM) })
    }

    pub async fn reserve(&self, length: usize, holders: &Holders) -> Result<Held, Status> {
        let (room, bytes) = match self.main.bytes.clone().try_acquire_many_owned(length as u32) {
            Ok(bytes) => (&self.main, bytes),
            Err(_) if length <= ORDINARY => (&self.side, self.side.wait(length, holders).await?),
            Err(_) => (&self.main, self.main.wait(length, holders).await?),
        };
        let (room, since) = (room.clone(), Instant::now());
        Ok(Held { room, bytes, slow_seat: None, reader_seat: None, since, _holder: holders.add() })
    }
}

impl Room {
    fn new(bytes: usize) -> Arc<Self> {
        let [bytes, slow_seat, reader_seat] =
            [bytes, 1, 1].map(|permits| Arc::new(Semaphore::new(permits)));
        Arc::new(Self { bytes, waiters: Counter::default(), slow_seat, reader_seat })
    }

    /// Calls that wait can fill their connection's window. Another call on it that has room would
    /// then never finish and give that room back, so those that wait give way.
    async fn wait(&self, length: usize, holders: &Holders) -> Result<OwnedSemaphorePermit, Status> {
        let _waiter = self.waiters.add();
        let mut reserving = pin!(self.bytes.clone().acquire_many_owned(length as u32));
        loop {
            match timeout(PATIENCE, &mut reserving).await {
                Ok(bytes) => return Ok(bytes.expect("it is never closed")),
                Err(_) if holders.is_zero() => {}
                Err(_) => {
                    let why = "overloaded: too many large requests at once; send it again";
                    return Err(Status::unavailable(why));
                }
            }
        }
    }
}

impl Held {
    pub fn bytes(&self) -> usize {
        self.bytes.num_permits()
    }

    /// Judges a whole message whose caller is slow to read its answers.
    pub fn may_stay_unanswered(&mut self) -> Result<(), Status> {
        self.slow_seat = None;
        if self.room.waiters.is_zero() || self.reader_seat.is_some() {
            return Ok(());
        }
        let why = "overloaded: the answers were read too slowly while others waited; ask again";
        let seat = self.room.reader_seat.clone().try_acquire_owned();
        self.reader_seat = Some(seat.map_err(|_| Status::unavailable(why))?);
        Ok(())
    }

    /// Waits for `more` of a message that lacks `remaining` bytes, unless it must give up its room.
    pub async fn await_more<F: Future>(
        &mut self,
        remaining: usize,
        more: F,
    ) -> Result<F::Output, Status> {
        let received = self.bytes().saturating_sub(remaining);
        let mut due = slow_from(self.since, received);
        let (mut more, asked) = (pin!(more), Instant::now());
        loop {
            if let Ok(more) = timeout_at(due, &mut more).await {
                return Ok(more);
            }
            self.may_stay(received, asked)?;
            due = Instant::now() + PATIENCE;
        }
    }

    /// Judges a slow message, of which `received` bytes have come, and none since `heard`.
    fn may_stay(&mut self, received: usize, heard: Instant) -> Result<(), Status> {
        if heard.elapsed() >= ARRIVAL_TIMEOUT {
            return Err(Status::unavailable("the request stopped arriving: send it again"));
        }
        if self.room.waiters.is_zero() {
            return Ok(());
        }
        if self.slow_seat.is_none() {
            self.slow_seat = self.room.slow_seat.clone().try_acquire_owned().ok();
        }
        let allowed = ARRIVAL_TIMEOUT + Duration::from_secs_f64(received as f64 / LEAST_RATE);
        if self.slow_seat.is_none() || self.since.elapsed() >= allowed {
            let why = "overloaded: the request came too slowly while others waited; send it again";
            return Err(Status::unavailable(why));
        }
        Ok(())
    }
}

impl Counter {
    fn add(&self) -> Counted {
        self.0.fetch_add(1, Relaxed);
        Counted(self.clone())
    }

    fn is_zero(&self) -> bool {
        self.0.load(Relaxed) == 0
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn a_slow_message_keeps_its_room_while_it_comes_and_no_other_waits() {
        let rooms = Rooms::new();
        let reserve = async || rooms.reserve(MAX_MESSAGE_BYTES, &Holders::default()).await.unwrap();
        let mut held = [reserve().await, reserve().await, reserve().await];
        let slow = &mut held[0];
        slow.since -= ARRIVAL_TIMEOUT;
        slow.await_more(MAX_MESSAGE_BYTES, sleep(PATIENCE)).await.unwrap();
        assert!(slow.may_stay(0, slow.since).unwrap_err().message().contains("stopped arriving"));

        let mut waiting = pin!(reserve());
        assert!(waiting.as_mut().now_or_never().is_none());
        assert!(slow.may_stay(0, Instant::now()).unwrap_err().message().contains("too slowly"));
    }

    #[tokio::test]
    async fn one_slow_message_may_take_as_long_as_it_needs_while_others_wait() {
        let rooms = Rooms::new();
        let reserve = async || rooms.reserve(MAX_MESSAGE_BYTES, &Holders::default()).await.unwrap();
        let mut held = [reserve().await, reserve().await, reserve().await];
        let mut waiting = pin!(reserve());
        assert!(waiting.as_mut().now_or_never().is_none());
        let mut stays = Vec::new();
        for slow in &mut held {
            slow.since -= ARRIVAL_TIMEOUT;
            stays.push(slow.await_more(MAX_MESSAGE_BYTES / 2, sleep(PATIENCE)).await.is_ok());
        }
        assert_eq!(stays, [true, false, false]);
    }
}
