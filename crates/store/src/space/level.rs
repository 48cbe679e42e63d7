//! One look at the disk, and everything that follows from it. Nothing here does I/O.
//!
//! Free space is measured against the *floor*. From the top down:
//!
//! | Free | What happens |
//! |---|---|
//! | under 2 floors | The disk is *low*. Reclaiming hurries, and commits slow down while it runs |
//! | under 1 floor | The disk is *short*. It is *full* once reclaiming has nothing more to give |
//! | 1/4 floor | Bookings stop here, except for one that may dig a full disk out |
//! | 1/8 floor | Puts stop here, whatever reclaiming may yet give |
//!
//! The last marks count the reserve as free, and lie so many quarters above a checkpoint's room:
//!
//! | Quarters | What stops here |
//! |---|---|
//! | 3 | Retention |
//! | 2 | Deletes. They count the room that is on its way back |
//! | 1 | Flushes and merges |
//! | 0 | A leader's entries |

use super::Room;
use crate::disk::Space;

/// The disk's free space, and the claims on it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Level {
    pub(super) space: Space,
    /// What the reserve's file holds.
    pub(super) reserved: Room,
    /// How much of that bookings may count on. None until the reserve has first had to give room.
    pub(super) on_call: Room,
    /// Promised to work that has yet to write it.
    pub(super) booked: Room,
    /// Written by work that is under way, which will give it back or make as much dead.
    pub(super) unfinished: Room,
    /// In files that the next checkpoint and its removals will free.
    pub(super) dead: Room,
    /// What the next checkpoint may write.
    pub(super) checkpoint: Room,
    /// What was above that, with the reserve, when reclaiming last had nothing more to give.
    pub(super) at_rest: Option<u64>,
    /// How many shards have been written. A delete may need a block for each.
    pub(super) shards: u64,
    /// The store's own tables and logs. The disk may hold much else.
    pub(super) data: Room,
}

/// What to do about a request for room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    Grant,
    /// Other work has the room, and will give it back.
    Wait,
    /// There is no such room, and none is on its way.
    Deny,
}

impl Level {
    /// Stands in when the disk gives no answer, so that the writes themselves will tell.
    pub(super) const UNKNOWN: Space =
        Space { total: 1 << 56, free: 1 << 56, inodes: 0, free_inodes: 0 };

    pub fn total(&self) -> Room {
        Room::total(self.space)
    }

    pub(super) fn free(&self) -> Room {
        Room::free(self.space)
    }

    /// The room that puts leave to flushes, merges, deletes and checkpoints.
    pub fn floor(&self) -> Room {
        let total = self.total();
        let bytes = (total.bytes / 16).min((total.bytes / 128).clamp(128 << 20, 2 << 30));
        Room { bytes, files: (total.files / 8).min(1 << 16) } + self.checkpoint
    }

    /// What the reserve should hold. A checkpoint must leave most of it, and deletes get half.
    pub(super) fn reserve(&self) -> Room {
        let wanted = 4 * self.checkpoint.bytes.max(Room::file(1).bytes * self.shards);
        let wanted = wanted.next_power_of_two().max(16 << 20);
        Room { bytes: wanted.min(self.space.total / 16), files: 1 }
    }

    /// The step between the last marks: a quarter of what a checkpoint leaves of the reserve. If less
    /// than that has come back, it is a quarter of what has, or deletes would be refused for good.
    fn quarter(&self) -> Room {
        let whole = self.reserve().bytes;
        let left = whole.saturating_sub(self.checkpoint.bytes).max(whole / 4);
        Room { bytes: left.min(self.at_rest.unwrap_or(left)) / 4, files: self.floor().files / 32 }
    }

    /// What a checkpoint would leave, with the reserve.
    pub(super) fn above_checkpoint(&self) -> Room {
        self.free() + self.reserved - self.checkpoint
    }

    /// Free space, less what it would take to make the reserve again.
    fn own(&self) -> Room {
        self.free() - (self.reserve() - self.reserved)
    }

    fn unbooked(&self) -> Room {
        self.own() - self.booked
    }

    /// What will be free when the work under way has ended, if that work adds nothing.
    fn settled(&self) -> Room {
        self.own() + self.dead
    }

    /// What is free above the floor.
    pub fn spare(&self) -> Room {
        self.unbooked() - self.floor()
    }

    pub fn is_low(&self) -> bool {
        !self.unbooked().covers(self.floor() * 2)
    }

    pub fn is_short(&self) -> bool {
        !self.unbooked().covers(self.floor())
    }

    /// Whether it would be short even with the dead files gone and nothing booked.
    pub fn stays_short(&self) -> bool {
        !self.settled().covers(self.floor())
    }

    /// Whether puts have gone so far under the floor that more would starve reclaiming.
    pub fn is_overdrawn(&self) -> bool {
        !(self.settled() + self.booked).covers(self.floor() * 3 / 4)
    }

    /// Whether it is so far under the floor that any garbage is worth a merge.
    pub fn is_desperate(&self) -> bool {
        !self.settled().covers(self.floor() / 2)
    }

    /// The room for each [`Purpose`](super::Purpose), if puts are not refused for another reason.
    pub(super) fn rooms(&self) -> [Room; 3] {
        let (quarter, above) = (self.quarter(), self.above_checkpoint());
        let counted = above.min(above + self.dead + self.unfinished - quarter * 3 / 2);
        [self.own() - self.put_limit(), counted - quarter * 3 / 2, counted - quarter / 2]
    }

    /// From 0 to 1, as the disk goes from low to short.
    pub fn pressure(&self) -> f64 {
        let [bytes, files] = self.spare().shares_of(self.floor());
        (1.0 - bytes.min(files)).max(0.0)
    }

    /// The share of the store's bytes, and of its files, that the disk can afford as garbage.
    ///
    /// It is twice the spare room, since the average shard is halfway to its next merge. If all
    /// reach it together, the spare room falls as their garbage grows, and a third is left.
    pub fn affordable_garbage(&self) -> [f64; 2] {
        ((self.settled() - self.floor()) * 2).shares_of(self.data)
    }

    /// What history may take of its `cap`. It gives way over the last half floor, before puts do.
    pub fn affordable_history(&self, cap: u64) -> u64 {
        let [share, _] = ((self.settled() - self.floor()) * 2).shares_of(self.floor());
        if share >= 1.0 { cap } else { (cap as f64 * share) as u64 }
    }

    /// The bytes that readers' pins may hold of a full disk. A reader that has only outlived a checkpoint
    /// holds next to nothing, and to end its pin would make no room. It gives way long before deletes do.
    pub fn affordable_pins(&self) -> u64 {
        let [_, for_retention, _] = self.rooms();
        if for_retention.files == 0 { 0 } else { self.quarter().bytes.min(for_retention.bytes / 2) }
    }

    /// Whether a checkpoint should free `commit_log` bytes and the dead files without delay.
    pub fn needs_checkpoint(&self, commit_log: u64) -> bool {
        let gain = self.dead + Room { bytes: commit_log, files: 0 };
        !(self.spare() / 2 + self.floor() / 8).covers(gain)
            || (self.is_short() && self.has_dead_files())
    }

    pub fn has_dead_files(&self) -> bool {
        self.dead != Room::NONE
    }

    /// Whether work that has booked must wait, since dead files have yet to give up its room.
    pub fn awaits_removals(&self) -> bool {
        self.has_dead_files() && !self.leaves(Room::NONE, self.floor() / 8)
    }

    /// Whether the bookings and `need` would leave so much `room`. It may lie in a reserve that is on call.
    fn leaves(&self, need: Room, room: Room) -> bool {
        let taken = self.booked + need;
        let with_reserve = self.on_call != Room::NONE
            && (self.free() + self.on_call).covers(taken + self.checkpoint)
            && (self.free() + self.reserved).covers(taken + room);
        with_reserve || self.free().covers(taken + room)
    }

    /// Whether puts must stop at once.
    pub(super) fn is_at_put_limit(&self) -> bool {
        !self.own().covers(self.put_limit())
    }

    fn put_limit(&self) -> Room {
        self.floor() / 8 + self.checkpoint
    }

    /// Whether the reserve may have to give room before `need` is written. Puts stop before that.
    pub fn needs_reserve(&self, need: Room) -> bool {
        let slack = (self.reserve() / 2).min(self.floor() / 8) + self.checkpoint;
        self.reserved != Room::NONE && !self.free().covers(need + slack)
    }

    /// The bytes that the reserve must give for `need`, the work under way, a checkpoint, and what
    /// the file system takes for itself.
    pub(super) fn lack(&self, need: Room) -> u64 {
        (need + self.booked + self.checkpoint + self.reserve() / 32 - self.free()).bytes
    }

    /// The size that tables are held to, so that a merge of many runs fits under the floor.
    pub fn largest_table(&self) -> u64 {
        (self.floor().bytes / 32).max(512)
    }

    /// The size that a shard's log is held to, so that its flush fits there too.
    pub fn largest_log(&self) -> u64 {
        self.floor().bytes / 4
    }

    /// The most that any work may write. It leaves room for a checkpoint and for some commits.
    pub fn for_tables(&self) -> Room {
        self.free() - self.kept_from_tables()
    }

    /// Whether more has been written than [`for_tables`](Self::for_tables) allowed.
    pub fn has_too_many_tables(&self) -> bool {
        !self.free().covers(self.kept_from_tables())
    }

    fn kept_from_tables(&self) -> Room {
        self.checkpoint + (self.quarter() - self.reserved)
    }

    pub(super) fn answer(&self, need: Room) -> Answer {
        let (floor, is_alone) = (self.floor(), self.booked == Room::NONE);
        let leaves = |room| self.leaves(need, room);
        // On a low disk, bookings count against commits, so they are kept to a part of the floor.
        let is_modest = (floor / 2).covers(self.booked);
        if leaves(floor * 2) || (is_modest && leaves(floor / 4 + self.checkpoint)) {
            Answer::Grant
        } else if is_alone && !self.has_dead_files() {
            Answer::Deny
        } else {
            Answer::Wait
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_data_on_the_disk_counts_only_by_the_room_that_it_takes() {
        let space = Space { total: 1000 << 30, free: 12 << 30, ..Space::default() };
        let affordable = |bytes| {
            let data = Room { bytes, files: 1 };
            let reserved = Room::file(16 << 20);
            Level { space, reserved, data, ..Level::default() }.affordable_garbage()[0]
        };
        assert_eq!([affordable(10 << 30), affordable(800 << 30)], [2.0, 0.025]);
    }
}
