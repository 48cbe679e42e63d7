//! A dead file, on its way from the ledger through a checkpoint to the reclaimer.

use crate::format::Name;
use crate::space::{Room, SpaceGuard};

/// A file that the catalog no longer names.
pub(crate) struct Garbage {
    pub name: Name,
    pub size: u64,
    /// It never reached the disk, and need not if it goes soon.
    pub is_only_cached: bool,
    /// The first generation that does not need it.
    pub retired: u64,
    /// History needs it for as long as it has this record; 0 for never.
    pub history_index: u64,
    /// The open found it, and it is not yet known which records and readers need it.
    pub is_guess: bool,
    /// What the account of space expects back from it. Nothing while a reader or history holds it.
    pub counted: Room,
}

impl Garbage {
    pub fn new(name: Name, size: u64, history_index: u64) -> Self {
        Self {
            name,
            size,
            is_only_cached: false,
            retired: 0,
            history_index,
            is_guess: false,
            counted: Room::NONE,
        }
    }

    /// Counts its room as on its way back, and says whether that is new.
    pub fn count(&mut self, space: &SpaceGuard) -> bool {
        let is_new = self.counted == Room::NONE;
        if is_new {
            self.counted = Room::file(self.size);
            space.add_dead(self.counted);
        }
        is_new
    }

    /// Stops counting on its room: it is back, or nobody should wait for it.
    pub fn uncount(&mut self, space: &SpaceGuard) {
        space.remove_dead(std::mem::take(&mut self.counted));
    }
}
