//! The one account of the disk's bytes and inodes, which keeps the store's own work from filling it.
//!
//! Work that writes tables holds a [`Booking`] from before it starts. Commits book nothing: each is
//! priced against the [`Headroom`], and stops at a mark that [`Level`] describes. In case something
//! else fills the disk, a reserve file holds some room, and gives a write what it lacks. It
//! is made whole again before any commit may add data.

mod ballast;
mod headroom;
mod level;
mod reserve;
mod room;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

pub use headroom::Headroom;
pub(crate) use headroom::Purpose;
pub(crate) use level::Level;
pub(crate) use room::Room;

use self::ballast::Ballast;
use self::level::Answer;
use self::reserve::{Reserve, Taker};
use crate::catalog::Catalog;
use crate::disk::{Files, Space};
use crate::{Error, Result};

/// A try at the reserve may take all the room for a moment, so after a failure they are this far apart.
const TRY_GAP: Duration = Duration::from_secs(1);

pub(crate) struct SpaceGuard {
    files: Arc<Files>,
    reserve: Reserve,
    /// Only an open replica has one.
    ballast: Option<Ballast>,
    /// The claims as they are now, and the disk as it was last seen.
    level: Arc<Mutex<Level>>,
    /// Reclaiming has not made a short disk good, so puts need not wait for it.
    is_exhausted: AtomicBool,
    /// Work has had the last room since the disk was last above the floor. Puts must leave that room
    /// to it, and can wait for what it frees.
    is_digging: AtomicBool,
    /// The most that commits which were let in have yet to write.
    expected: Mutex<Room>,
    /// The disk shows room and denied it to the reserve, as under a quota. It then counts as full.
    is_capped: AtomicBool,
    /// When the reserve was last allowed a try, and whether that is still to be made.
    next_try: Mutex<(Duration, bool)>,
}

/// Room that is promised to one piece of work. What is left of it comes back when it is dropped.
pub(crate) struct Booking {
    level: Arc<Mutex<Level>>,
    room: Room,
    spent: Room,
}

/// Why there is no [`Booking`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NoRoom {
    /// Ask again when another booking ends, or after a checkpoint.
    Yet,
    /// Nothing that is under way will make room.
    AtAll,
}

impl From<NoRoom> for Error {
    fn from(_: NoRoom) -> Self {
        let advice = "the disk is too full to work in; delete data or free space";
        let source = io::Error::new(io::ErrorKind::StorageFull, advice);
        Error::Io { file: ".".into(), source: source.into() }
    }
}

impl Booking {
    /// Says that `room` has been written, so that the disk itself now counts it.
    pub fn spend(&mut self, room: Room) {
        let (spent, mut level) = (room.min(self.room), self.level.lock());
        (self.room, level.booked) = (self.room - spent, level.booked - spent);
        (self.spent, level.unfinished) = (self.spent + room, level.unfinished + room);
    }
}

impl Drop for Booking {
    fn drop(&mut self) {
        let mut level = self.level.lock();
        level.booked = level.booked - self.room;
        level.unfinished = level.unfinished - self.spent;
    }
}

impl SpaceGuard {
    pub fn new(files: Arc<Files>) -> Result<Self> {
        let reserve = Reserve::open(files.clone())?;
        let level = Arc::new(Mutex::new(Level { space: Level::UNKNOWN, ..Level::default() }));
        let (is_capped, next_try) = Default::default();
        Ok(Self {
            files,
            reserve,
            ballast: None,
            level,
            is_exhausted: true.into(),
            is_digging: false.into(),
            expected: Mutex::new(Room::NONE),
            is_capped,
            next_try,
        })
    }

    /// Makes a write to a log use the reserve rather than fail. The disk may fill between a delete's
    /// admission and its write.
    pub fn back_commits(self, replicated: bool) -> Result<Arc<Self>> {
        let ballast = if replicated { Ballast::open(self.files.clone())? } else { None };
        let this = Arc::new(Self { ballast, ..self });
        let weak = Arc::downgrade(&this);
        this.files.when_full(move || weak.upgrade().is_some_and(|it| it.relieve()));
        this.mend_ballast();
        Ok(this)
    }

    /// Frees some space for a write that has found none, and says whether it could.
    pub fn relieve(&self) -> bool {
        if self.reserve.size() == 0 {
            return self.ballast.as_ref().is_some_and(Ballast::shave);
        }
        // The disk may show room, as under a quota, so nothing says how much is lacking.
        self.reserve.draw(Taker::Commit, || match self.space() {
            Space { inodes: 1.., free_inodes: 0, .. } => u64::MAX,
            _ => self.reserve.size().div_ceil(2),
        });
        true
    }

    fn mend_ballast(&self) {
        let Some(ballast) = self.ballast.as_ref().filter(|_| !self.is_full()) else { return };
        if let Err(error) = ballast.mend(self.level().space.total) {
            tracing::warn!(%error, "the replica has no ballast");
        }
    }

    /// Looks at the disk.
    pub fn look(&self) -> Level {
        let mut space = self.space();
        let mut level = self.level.lock();
        level.space = space;
        level.reserved = Room { bytes: self.reserve.size(), files: self.reserve.size().min(1) };
        let for_work = level.reserved - Room { bytes: self.reserve.for_commits(), files: 1 };
        level.on_call = if self.reserve.is_spent() { for_work } else { Room::NONE };
        if self.is_capped.load(Ordering::Relaxed) {
            space.free = space.free.min(level.floor().bytes - 1);
            level.space = space;
        }
        let above = level.above_checkpoint().bytes;
        level.at_rest = level.at_rest.map(|before| before.max(above));
        if !level.is_short() {
            self.is_exhausted.store(false, Ordering::Relaxed);
            self.is_digging.store(false, Ordering::Relaxed);
        }
        *level
    }

    fn space(&self) -> Space {
        // Some file systems, such as ramfs, report no size.
        self.files.space().ok().filter(|it| it.total > 0).unwrap_or(Level::UNKNOWN)
    }

    /// Has the reserve give what commits lack of their `need`. Call it only just before their
    /// writes: another program may take whatever is free.
    pub fn make_way(&self, need: Room) -> Level {
        self.draw_if_needed(Taker::Commit, need, || self.look().lack(need))
    }

    /// The same for a checkpoint, or for the repairs of an open.
    pub fn make_way_for_checkpoint(&self) {
        self.draw_if_needed(Taker::Work, Room::NONE, || self.look().lack(Room::NONE));
    }

    /// Gives up the whole reserve if the disk is that full. An install takes no commits meanwhile.
    pub fn make_way_for_image(&self) -> Level {
        self.draw_if_needed(Taker::Commit, Room::NONE, || u64::MAX)
    }

    fn draw_if_needed(&self, taker: Taker, need: Room, wanted: impl FnOnce() -> u64) -> Level {
        let level = self.look();
        if !level.needs_reserve(need) {
            return level;
        }
        self.reserve.draw(taker, wanted);
        self.look()
    }

    /// Notes what admitted commits have yet to write. No new reserve takes that room from them.
    pub fn expect(&self, need: Room) {
        *self.expected.lock() = need;
    }

    /// As [`look`](Self::look), with the disk as it was last seen. It does no I/O.
    pub fn level(&self) -> Level {
        *self.level.lock()
    }

    /// Books `need`, going by the last [`look`](Self::look).
    pub fn book(&self, need: Room) -> Result<Booking, NoRoom> {
        let mut level = self.level.lock();
        let booking = match level.answer(need) {
            Answer::Grant => self.grant(&mut level, need),
            Answer::Wait => return Err(NoRoom::Yet),
            Answer::Deny => return Err(NoRoom::AtAll),
        };
        let counts_on_reserve = level.on_call != Room::NONE;
        drop(level);
        if counts_on_reserve {
            self.reserve.draw(Taker::Work, || self.look().lack(Room::NONE));
        }
        Ok(booking)
    }

    /// As [`book`](Self::book), for work that frees space and may need far less than `most`. On a
    /// full disk that nothing else can help, it gets all that there is, and must stay within
    /// [`Level::for_tables`].
    pub fn book_up_to(&self, most: Room) -> Result<Booking, NoRoom> {
        match self.book(most) {
            Err(NoRoom::AtAll) if self.level().is_short() => {}
            answer => return answer,
        }
        self.is_digging.store(true, Ordering::Relaxed);
        self.reserve.draw(Taker::Work, || self.look().lack(most));
        let room = self.look().for_tables();
        let is_worth_trying = room.covers(Room::file(1));
        is_worth_trying.then(|| self.grant(&mut self.level.lock(), room)).ok_or(NoRoom::AtAll)
    }

    fn grant(&self, level: &mut Level, room: Room) -> Booking {
        level.booked = level.booked + room;
        Booking { level: self.level.clone(), room, spent: Room::NONE }
    }

    /// Counts files that the next checkpoint, or the removals behind it, will free.
    pub fn add_dead(&self, room: Room) {
        let mut level = self.level.lock();
        level.dead = level.dead + room;
    }

    /// Takes back what [`add_dead`](Self::add_dead) counted.
    pub fn remove_dead(&self, room: Room) {
        let mut level = self.level.lock();
        debug_assert!(level.dead.covers(room), "only counted files are taken back");
        level.dead = level.dead - room;
    }

    /// Keeps room for a checkpoint of a `catalog` whose pages take `page_bytes`, or a quarter more.
    pub fn keep_for_checkpoint(&self, catalog: &Catalog, page_bytes: u64) {
        let (shards, mut level) = (catalog.written().count() as u64, self.level.lock());
        let each_twin = Room::file(page_bytes + page_bytes / 4) + Room::file(1);
        level.checkpoint = each_twin + each_twin;
        level.shards = shards;
    }

    /// Says how much the store's tables and logs take.
    pub fn note_data(&self, data: Room) {
        self.level.lock().data = data;
    }

    /// Says that reclaiming cannot lift the disk above the floor. It holds until the disk is.
    pub fn note_exhausted(&self) {
        self.is_exhausted.store(true, Ordering::Relaxed);
    }

    /// Says that no room is on its way back: the store has just opened, or all commits are returned
    /// and reclaiming has done what it can for them.
    pub fn note_rest(&self) {
        let mut level = self.level.lock();
        level.at_rest = Some(level.above_checkpoint().bytes);
    }

    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted.load(Ordering::Relaxed)
    }

    /// What commits may take, now that the entries up to `index` are written.
    pub fn headroom(&self, index: u64) -> Headroom {
        let level = self.look();
        let mut rooms = level.rooms();
        if self.refuses_puts(level) {
            rooms[Purpose::Put as usize] = Room::NONE;
        }
        let is_hopeless = self.is_exhausted()
            || self.is_capped.load(Ordering::Relaxed)
            || level.data == Room::NONE;
        Headroom { index, rooms, is_reclaiming: level.is_short() && !is_hopeless }
    }

    /// Whether puts are refused.
    pub fn is_full(&self) -> bool {
        self.refuses_puts(self.look())
    }

    /// The same, but it leaves no trace, so it starts no reclaiming in an idle store.
    pub fn looks_full(&self) -> bool {
        let space = self.space();
        self.refuses_puts(Level { space, ..self.level() })
    }

    fn refuses_puts(&self, level: Level) -> bool {
        self.is_capped.load(Ordering::Relaxed) || self.shows_full(level)
    }

    fn shows_full(&self, level: Level) -> bool {
        let is_spent =
            self.is_exhausted() || self.is_digging.load(Ordering::Relaxed) || level.is_overdrawn();
        (level.is_short() && is_spent) || level.is_at_put_limit()
    }

    /// Makes way for a leader's entry of `bytes`. It fails if the rest is a checkpoint's.
    pub fn take_last_room(&self, bytes: u64) -> Result<()> {
        let level = self.make_way(Room::file(2 * bytes));
        if level.free().covers(level.checkpoint) { Ok(()) } else { Err(NoRoom::AtAll.into()) }
    }

    /// Frees all of the reserve but the part that is for commits, after a failure for lack of room.
    pub fn give_up_reserve(&self) {
        self.reserve.draw(Taker::Work, || u64::MAX);
    }

    /// Lets time pass for [`mend_reserve`](Self::mend_reserve). Says whether puts wait for that.
    pub fn tick(&self, now: Duration) -> bool {
        let mut next_try = self.next_try.lock();
        let is_due = now >= next_try.0 + TRY_GAP;
        if is_due {
            *next_try = (now, true);
        }
        is_due && self.is_capped.load(Ordering::Relaxed)
    }

    /// As [`grow_reserve`](Self::grow_reserve), but commits wait for this. So while the disk has
    /// plenty of room, one that is only too small is left to a checkpoint.
    pub fn mend_reserve(&self) {
        if self.reserve.is_spent()
            || self.is_capped.load(Ordering::Relaxed)
            || self.level().is_low()
        {
            self.grow_reserve();
        }
    }

    /// Makes the reserve, if it is missing or too small and the disk shows room for puts. The disk
    /// must also give a margin, or it counts as full from now on.
    pub fn grow_reserve(&self) {
        let is_due = match self.is_capped.load(Ordering::Relaxed) {
            true => std::mem::take(&mut self.next_try.lock().1),
            false => self.reserve.size() < self.level().reserve().bytes,
        };
        if !is_due {
            return;
        }
        match self.make_reserve(|level| level.reserve().bytes.min(level.floor().bytes / 8)) {
            Ok(()) => {
                self.is_capped.store(false, Ordering::Relaxed);
                self.mend_ballast();
            }
            Err(error) => {
                // Under a quota no look shows what work lacks.
                if error.is_disk_full() && self.reserve.is_spent() {
                    self.give_up_reserve();
                }
                if !self.is_capped.swap(error.is_disk_full(), Ordering::Relaxed) {
                    tracing::warn!(%error, "the store has no reserve");
                }
            }
        }
    }

    /// Gives a new directory its reserve, if puts would be let in.
    pub fn restore_reserve(&self) -> Result<()> {
        self.make_reserve(|_| 0)
    }

    fn make_reserve(&self, margin: impl Fn(&Level) -> u64) -> Result<()> {
        let mut level = self.look();
        if self.is_capped.load(Ordering::Relaxed) {
            level.space = self.space();
        }
        let size = level.reserve().bytes;
        let expected = *self.expected.lock();
        let is_spoken_for = expected != Room::NONE && level.free().bytes < size + expected.bytes;
        if self.reserve.size() >= size || self.shows_full(level) || is_spoken_for {
            return Ok(());
        }
        self.reserve.make(size, margin(&level))
    }
}

/// The share of garbage that is worth rewriting a shard of an idle store for.
pub(crate) const GARBAGE_WHEN_IDLE: f64 = 0.2;
