//! The bound on memory. Nothing waits for room, so nothing that holds some can block another.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use shardroot_store::Bytes;

/// Only holders up to this size may use a room's last quarter, so large ones cannot shut them out.
const SMALL_BYTES: usize = 128 << 10;

pub struct Room {
    size: usize,
    used: AtomicUsize,
}

/// Part of a room, until it is dropped.
pub struct Held {
    room: Arc<Room>,
    bytes: usize,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Full {
    /// Others hold the room.
    #[error("its memory is full: slow down, or raise its --memory")]
    ForNow,
    /// It would not fit in an empty one.
    #[error(
        "it needs more memory than the gateway has: send or ask for less, or raise its --memory"
    )]
    ForGood,
}

/// Bytes that are counted as they are written, and until the last of them has been sent.
pub struct Buffer {
    bytes: Vec<u8>,
    held: Held,
}

impl Room {
    pub fn new(size: usize) -> Arc<Self> {
        Arc::new(Self { size, used: AtomicUsize::new(0) })
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// Whether it has no more room for a large holder.
    pub fn is_crowded(&self) -> bool {
        self.used() >= self.limit_for(usize::MAX)
    }

    /// How much of it may be in use, for a holder of so many `bytes` to grow.
    fn limit_for(&self, bytes: usize) -> usize {
        if bytes <= SMALL_BYTES { self.size } else { self.size / 4 * 3 }
    }

    pub fn take(self: &Arc<Self>, bytes: usize) -> Result<Held, Full> {
        let mut held = Held { room: self.clone(), bytes: 0 };
        held.grow(bytes).map(|()| held)
    }

    pub fn buffer(self: &Arc<Self>) -> Buffer {
        Buffer { bytes: Vec::new(), held: Held { room: self.clone(), bytes: 0 } }
    }
}

impl Held {
    pub fn grow(&mut self, more: usize) -> Result<(), Full> {
        let (used, total) = (&self.room.used, self.bytes + more);
        let limit = self.room.limit_for(total);
        if total > limit {
            return Err(Full::ForGood);
        }
        let fits = |used: usize| Some(used + more).filter(|&sum| sum <= limit);
        used.fetch_update(Relaxed, Relaxed, fits).or(Err(Full::ForNow))?;
        self.bytes = total;
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What is left for other holders of its size.
    pub fn left(&self) -> usize {
        self.room.limit_for(self.bytes).saturating_sub(self.room.used())
    }

    /// Keeps it for as long as `bytes`, which it is taken to cover.
    pub fn cover(self, bytes: Vec<u8>) -> Bytes {
        Bytes::from_owner(Buffer { bytes, held: self })
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.room.used.fetch_sub(self.bytes, Relaxed);
    }
}

impl Buffer {
    pub fn extend(&mut self, more: &[u8]) -> Result<(), Full> {
        let (length, capacity) = (self.bytes.len(), self.bytes.capacity());
        if length + more.len() > capacity {
            let wanted = (length + more.len()).max(capacity + capacity / 2).max(512);
            self.held.grow(wanted - capacity)?;
            self.bytes.reserve_exact(wanted - length);
        }
        self.bytes.extend_from_slice(more);
        Ok(())
    }

    /// Adds `line` as JSON, and the end of its line.
    pub fn push(&mut self, line: &impl serde::Serialize) -> Result<(), Full> {
        serde_json::to_writer(&mut *self, line)
            .map_err(|error| io::Error::from(error).downcast().expect("only room can lack"))?;
        self.extend(b"\n")
    }

    pub fn into_parts(self) -> (Vec<u8>, Held) {
        (self.bytes, self.held)
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl io::Write for Buffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.extend(bytes).map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_holders_leave_room_for_small_ones_and_all_give_it_back() {
        let room = Room::new(4 << 20);
        let large = room.take(3 << 20).unwrap();
        assert_eq!(room.take(SMALL_BYTES + 1).err(), Some(Full::ForNow));
        let small = Vec::from_iter(std::iter::from_fn(|| room.take(SMALL_BYTES).ok()));
        assert_eq!(small.len(), 8);
        drop((large, small));
        assert_eq!(room.buffer().push(&"x".repeat(3 << 20)), Err(Full::ForGood));
        assert_eq!(room.used(), 0);
    }
}
