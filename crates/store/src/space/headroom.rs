//! What a disk can still take of each kind of commit. A follower reports this to its leader.

use serde::{Deserialize, Serialize};

use super::Room;

/// What a commit needs room for. On a disk that fills, they stop in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// It adds data.
    Put,
    /// Retention's. In a pool, whose rules delete as callers do, an idempotency key's.
    Expiry,
    /// A caller's that adds no data.
    Delete,
}

/// The room that one copy of a store had left for commits, at some point in its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headroom {
    /// The entries up to this one had been written, so they need none of it.
    pub index: u64,
    /// By [`Purpose`].
    pub(super) rooms: [Room; 3],
    /// It is short of room, and flushes, merges or checkpoints may be about to give some back.
    pub(crate) is_reclaiming: bool,
}

impl Headroom {
    /// Whether it has room for a small commit that adds data.
    pub fn takes_puts(&self) -> bool {
        self.room(Purpose::Put).covers(Room::file(1))
    }

    /// Whether that room is more than equal disks differ by, through the timing of their flushes.
    pub fn has_room_to_spare(&self) -> bool {
        self.room(Purpose::Put).covers(Room::file(1 << 20))
    }

    /// Whether it has room for a small commit that only deletes.
    pub fn takes_deletes(&self) -> bool {
        self.room(Purpose::Delete).covers(Room::file(1))
    }

    pub(crate) fn room(&self, purpose: Purpose) -> Room {
        self.rooms[purpose as usize]
    }
}
