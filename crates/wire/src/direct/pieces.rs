//! A call's unread data. Windows count only bytes, so small frames must cost no more than theirs.

use std::collections::VecDeque;

use prost::bytes::Bytes;

/// Frames with less data than this are joined.
pub const SMALL_FRAME: usize = 256;

/// A queue of data, which holds small frames joined.
#[derive(Default)]
pub struct Pieces {
    pieces: VecDeque<Bytes>,
    /// The small frames behind those.
    joined: Vec<u8>,
}

impl Pieces {
    /// Adds a frame's data.
    pub fn push(&mut self, data: Bytes) {
        if data.len() < SMALL_FRAME {
            return self.join(&data);
        }
        let joined = self.take_joined();
        self.pieces.extend(joined.into_iter().chain([data]));
    }

    pub(super) fn join(&mut self, data: &[u8]) {
        self.joined.extend_from_slice(data);
    }

    /// The oldest data, which is never empty.
    pub fn pop(&mut self) -> Option<Bytes> {
        self.pieces.pop_front().or_else(|| self.take_joined())
    }

    fn take_joined(&mut self) -> Option<Bytes> {
        (!self.joined.is_empty()).then(|| std::mem::take(&mut self.joined).into())
    }
}
