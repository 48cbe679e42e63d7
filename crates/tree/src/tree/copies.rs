//! Small copies that share their allocations.

use bytes::{Bytes, BytesMut};

/// A caller that keeps one copy keeps at most this much with it.
const CHUNK: usize = 1024;

#[derive(Default)]
pub(super) struct Copies(BytesMut);

impl Copies {
    pub fn of(&mut self, bytes: &[u8]) -> Bytes {
        if bytes.len() > CHUNK / 2 {
            return Bytes::copy_from_slice(bytes);
        }
        if bytes.len() > self.0.capacity() {
            self.0 = BytesMut::with_capacity(CHUNK);
        }
        self.0.extend_from_slice(bytes);
        self.0.split().freeze()
    }
}
