//! How a destination asks for an image's bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, Result, Root, ShardId, format};

/// A run of bytes in a [`Blob`](super::Blob).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The blob's shard.
    pub shard: ShardId,
    /// The blob's id.
    pub blob: Root,
    /// The first byte.
    pub offset: u64,
    /// How many bytes.
    pub len: u64,
}

/// Pieces whose bytes travel together, end to end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request(pub Vec<Piece>);

impl Request {
    /// Cuts and gathers `pieces` into requests of `max_bytes` each, and one for the rest.
    pub(super) fn gather(pieces: impl IntoIterator<Item = Piece>, max_bytes: u64) -> Vec<Request> {
        let mut requests: Vec<Request> = Vec::new();
        let mut room = 0;
        for mut piece in pieces {
            while piece.len > 0 {
                if room == 0 {
                    requests.push(Request::default());
                    room = max_bytes.max(1);
                }
                let len = piece.len.min(room);
                requests.last_mut().expect("one was just made").0.push(Piece { len, ..piece });
                (piece.offset, piece.len, room) = (piece.offset + len, piece.len - len, room - len);
            }
        }
        requests
    }

    /// How many bytes it asks for.
    pub fn bytes(&self) -> u64 {
        self.0.iter().fold(0, |sum, piece| sum.saturating_add(piece.len))
    }

    /// Cuts its `answer` into each piece's bytes.
    pub fn split(self, mut answer: Bytes) -> Result<Vec<(Piece, Bytes)>> {
        let (got, asked) = (answer.len() as u64, self.bytes());
        if got != asked {
            return Err(Error::Invalid(format!("{got} bytes came for a request of {asked}")));
        }
        Ok(self.0.into_iter().map(|piece| (piece, answer.split_to(piece.len as usize))).collect())
    }

    /// The request as one message.
    pub fn encode(&self) -> Vec<u8> {
        format::seal(self)
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        format::unseal(bytes).ok_or_else(|| Error::Invalid("the image request is damaged".into()))
    }
}

impl Piece {
    /// The error for a piece that the image does not have.
    pub(super) fn unknown(&self) -> Error {
        let Piece { shard, blob, offset, len } = self;
        Error::Invalid(format!(
            "the image has no {len} bytes at {offset} in blob {blob} of shard {shard}"
        ))
    }
}
