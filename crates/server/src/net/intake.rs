//! A bound on the memory of half-received messages.
//!
//! gRPC gathers a whole message before the service sees it, so a thousand callers could make a node
//! hold a thousand 32 MiB commits that it has not yet agreed to take. Here a large message is read
//! past its length prefix only once there is room for all of it. Until then, flow control keeps it
//! with its sender.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Bytes, Frame, Incoming};
use shardroot_store::limits;
use shardroot_wire::{MAX_MESSAGE_BYTES, Malformed};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};
use tonic::{Status, body::Body};

/// Room for the messages being received, over all connections.
const ROOM: usize = 3 * MAX_MESSAGE_BYTES;
/// A message up to this size needs no room, so it never waits behind a large one.
const SMALL: usize = 16 << 10;
/// How long a message may hold room before it is whole.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a message waits for room while others on its connection have some.
const PATIENCE: Duration = Duration::from_millis(250);
/// A message starts with a flag byte and its length.
pub(super) const PREFIX: usize = 5;

pub(super) struct Intake(Arc<Semaphore>);

/// How many of one connection's calls hold room.
pub(super) type Holders = Arc<AtomicUsize>;

/// One message's room.
struct Held {
    _room: OwnedSemaphorePermit,
    deadline: Instant,
    holders: Holders,
}

impl Drop for Held {
    fn drop(&mut self) {
        self.holders.fetch_sub(1, Relaxed);
    }
}

/// One call's request body.
pub(super) struct Meter {
    body: Incoming,
    room: Arc<Semaphore>,
    holders: Holders,
    /// Received, and not yet passed on.
    unread: Bytes,
    /// What has arrived of the next prefix.
    prefix: Vec<u8>,
    /// What is left to pass on of the current message.
    remaining: usize,
    held: Option<Held>,
}

impl Intake {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(ROOM)))
    }

    pub fn meter(&self, body: Incoming, holders: &Holders) -> Meter {
        let (unread, prefix, remaining, held) = Default::default();
        Meter {
            body,
            room: self.0.clone(),
            holders: holders.clone(),
            unread,
            prefix,
            remaining,
            held,
        }
    }
}

impl Meter {
    /// The body of a call with one request, which holds its room until the body has ended.
    pub fn into_body(self) -> Body {
        Body::new(StreamBody::new(stream::try_unfold(self, async |mut meter| {
            Ok::<_, Status>(meter.next().await?.map(|data| (Frame::data(data), meter)))
        })))
    }

    /// A stream's next message. It holds its room until the one after is asked for.
    pub async fn message(&mut self) -> Result<Option<Bytes>, Status> {
        self.held = None;
        let mut gathered = Vec::new();
        while let Some(piece) = self.next().await? {
            let whole = self.remaining == 0 && self.prefix.is_empty();
            if whole && gathered.is_empty() {
                return Ok(Some(piece.slice(PREFIX..)));
            }
            gathered.reserve_exact(piece.len() + self.remaining);
            gathered.extend_from_slice(&piece);
            if whole {
                return Ok(Some(Bytes::from(gathered).slice(PREFIX..)));
            }
        }
        if gathered.is_empty() { Ok(None) } else { Err(Malformed("it was cut short").into()) }
    }

    /// The next bytes to pass on. They never reach past the end of a message.
    async fn next(&mut self) -> Result<Option<Bytes>, Status> {
        while self.unread.is_empty() {
            let frame = match self.held {
                Some(Held { deadline, .. }) => timeout_at(deadline, self.body.frame()).await,
                None => Ok(self.body.frame().await),
            };
            let late = |_| Status::unavailable("the request stopped arriving: send it again");
            let Some(frame) = frame.map_err(late)? else { return Ok(None) };
            let frame = frame.map_err(|error| Status::from_error(error.into()))?;
            self.unread = frame.into_data().unwrap_or_default();
        }
        let mut passed = 0;
        if self.remaining == 0 {
            passed = self.unread.len().min(PREFIX - self.prefix.len());
            self.prefix.extend(&self.unread[..passed]);
            if let [flag, a, b, c, d] = self.prefix[..] {
                if flag != 0 {
                    return Err(Malformed("its compression flag is set: send it plain").into());
                }
                self.prefix.clear();
                self.start(u32::from_be_bytes([a, b, c, d]) as usize).await?;
            }
        }
        let payload = self.remaining.min(self.unread.len() - passed);
        self.remaining -= payload;
        Ok(Some(self.unread.split_to(passed + payload)))
    }

    async fn start(&mut self, length: usize) -> Result<(), Status> {
        if length > MAX_MESSAGE_BYTES {
            return Err(Status::invalid_argument(format!(
                "message too large: {length} bytes, and a commit's limit is {}",
                limits::COMMIT_BYTES
            )));
        }
        self.remaining = length;
        if length > SMALL {
            // Waiting for room while holding some could leave every caller waiting.
            self.held = None;
            let room = Self::reserve(self.room.clone(), length, &self.holders).await?;
            self.holders.fetch_add(1, Relaxed);
            let deadline = Instant::now() + ARRIVAL_TIMEOUT;
            self.held = Some(Held { _room: room, deadline, holders: self.holders.clone() });
        }
        Ok(())
    }

    /// Calls that wait can fill their connection's window. Another call on it that has room would
    /// then never finish and give that room back, so those that wait give way.
    async fn reserve(
        room: Arc<Semaphore>,
        length: usize,
        holders: &Holders,
    ) -> Result<OwnedSemaphorePermit, Status> {
        let mut reserving = pin!(room.acquire_many_owned(length as u32));
        loop {
            match timeout(PATIENCE, &mut reserving).await {
                Ok(room) => return Ok(room.expect("it is never closed")),
                Err(_) if holders.load(Relaxed) == 0 => {}
                Err(_) => {
                    let why = "overloaded: too many large requests at once; send it again";
                    return Err(Status::unavailable(why));
                }
            }
        }
    }
}
