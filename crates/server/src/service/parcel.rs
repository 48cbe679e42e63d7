//! The messages of dumps and feeds, which are charged to the watchers' share until they have left.
//!
//! What HTTP/2 has been given cannot be taken back, so it gets a message a piece at a time. A caller
//! that stops reading may then keep its room for as long as nobody else wants it, and no longer.

use std::time::Duration;

use prost::Message;
use shardroot_store::{Bytes, Charge, Memory, Use};
use tokio::time::timeout;
use tonic::Status;

use super::Sender;
use super::rope::Rope;
use crate::net::frame;

const PIECE_BYTES: usize = 32 << 10;
/// A caller that takes no piece for this long has stalled.
const STALL: Duration = Duration::from_secs(1);
/// The same for a message that can be built again, so that its caller loses nothing.
const PAUSE: Duration = Duration::from_millis(50);

pub(super) fn left<E>(_: E) -> Status {
    Status::cancelled("the caller left")
}

/// A framed message, and its charge.
pub(super) struct Parcel {
    framed: Rope,
    memory: Memory,
    _charge: Charge,
}

impl Parcel {
    /// `charge` was an estimate, taken before the message was built.
    pub fn new(framed: impl Into<Rope>, memory: &Memory, mut charge: Charge) -> Self {
        let framed = framed.into();
        charge.resize(framed.len() as u64);
        Self { framed, memory: memory.clone(), _charge: charge }
    }

    /// For a message that is in memory already.
    pub fn of(message: &impl Message, memory: &Memory) -> Self {
        Self::new(frame(message), memory, memory.force(Use::Watchers, 0))
    }

    /// After an error the message may be cut short, so the stream must end.
    pub async fn send(self, sender: &Sender<Bytes>) -> Result<(), Status> {
        if self.send_from(&mut 0, STALL, sender).await? {
            return Ok(());
        }
        Err(Status::unavailable(
            "this stream was not being read while others waited for its memory: open it again",
        ))
    }

    /// Sends on from byte `sent`. False if the caller has paused while others want this room.
    pub async fn offer(&self, sent: &mut usize, sender: &Sender<Bytes>) -> Result<bool, Status> {
        self.send_from(sent, PAUSE, sender).await
    }

    /// The hash of its first `bytes`.
    pub fn hash_of(&self, mut bytes: usize) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        for piece in self.framed.after(0) {
            hasher.update(&piece[..bytes.min(piece.len())]);
            bytes = bytes.saturating_sub(piece.len());
        }
        hasher.finalize()
    }

    async fn send_from(
        &self,
        sent: &mut usize,
        patience: Duration,
        sender: &Sender<Bytes>,
    ) -> Result<bool, Status> {
        let pieces = self.framed.after(*sent).flat_map(|it| it.chunks(PIECE_BYTES));
        for piece in Vec::from_iter(pieces) {
            let place = loop {
                match timeout(patience, sender.reserve()).await {
                    Ok(place) => break place.map_err(left)?,
                    Err(_) if self.memory.is_wanted(Use::Watchers) => return Ok(false),
                    Err(_) => {}
                }
            };
            // A slice would keep the whole message.
            place.send(Ok(Bytes::copy_from_slice(piece)));
            *sent += piece.len();
        }
        Ok(true)
    }
}
