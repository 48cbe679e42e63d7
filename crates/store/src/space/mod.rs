//! The one account of the disk's bytes and inodes, which keeps the store's own work from filling it.
//!
//! Work that writes tables holds a [`Booking`] from before it starts. Commits book nothing: they
//! stop at the marks that [`Level`] describes, the last of which leaves a checkpoint its room. In
//! case something else takes that too, a reserve file holds some more, and is given up. It is made
//! again before any commit may add data.

mod level;
mod reserve;
mod room;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

pub(crate) use level::Level;
pub(crate) use room::Room;

use self::level::Answer;
use self::reserve::Reserve;
use crate::disk::Files;
use crate::{Error, Result};

pub(crate) struct SpaceGuard {
    files: Arc<Files>,
    reserve: Reserve,
    /// The claims as they are now, and the disk as it was last seen.
    level: Arc<Mutex<Level>>,
    /// Reclaiming has not made a short disk good, so puts need not wait for it.
    is_exhausted: AtomicBool,
}

/// Room that is promised to one piece of work. What is left of it comes back when it is dropped.
pub(crate) struct Booking {
    level: Arc<Mutex<Level>>,
    room: Room,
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
    }
}

impl Drop for Booking {
    fn drop(&mut self) {
        self.spend(self.room);
    }
}

impl SpaceGuard {
    pub fn new(files: Arc<Files>) -> Result<Self> {
        let reserve = Reserve::open(files.clone())?;
        let level = Arc::new(Mutex::new(Level { space: Level::UNKNOWN, ..Level::default() }));
        Ok(Self { files, reserve, level, is_exhausted: true.into() })
    }

    /// Makes a write to a log use the reserve rather than fail. The disk may fill between a delete's
    /// admission and its write.
    pub fn back_commits(self) -> Arc<Self> {
        let this = Arc::new(self);
        let weak = Arc::downgrade(&this);
        this.files.when_full(move || weak.upgrade().iter().for_each(|it| it.give_up_reserve()));
        this
    }

    /// Looks at the disk. It gives up the reserve if that is needed.
    pub fn look(&self) -> Level {
        let mut level = self.measure();
        if level.has_reserve && level.needs_reserve() {
            self.give_up_reserve();
            level = self.measure();
        }
        if !level.is_short() {
            self.is_exhausted.store(false, Ordering::Relaxed);
        }
        level
    }

    fn measure(&self) -> Level {
        let has_reserve = self.reserve.exists();
        // Some file systems, such as ramfs, report no size.
        let space = self.files.space().ok().filter(|it| it.total > 0).unwrap_or(Level::UNKNOWN);
        let mut level = self.level.lock();
        (level.space, level.has_reserve) = (space, has_reserve);
        *level
    }

    /// As [`look`](Self::look), with the disk as it was last seen. It does no I/O.
    pub fn level(&self) -> Level {
        *self.level.lock()
    }

    /// Books `need`, going by the last [`look`](Self::look).
    pub fn book(&self, need: Room) -> Result<Booking, NoRoom> {
        let mut level = self.level.lock();
        match level.answer(need) {
            Answer::Grant => Ok(self.grant(&mut level, need)),
            Answer::Wait => Err(NoRoom::Yet),
            Answer::Deny => Err(NoRoom::AtAll),
        }
    }

    /// As [`book`](Self::book), for work that frees space and may need far less than `most`. On a
    /// full disk that nothing else can help, it gets all that there is, and must stay within
    /// [`Level::for_tables`].
    pub fn book_up_to(&self, most: Room) -> Result<Booking, NoRoom> {
        match self.book(most) {
            Err(NoRoom::AtAll) if self.level().is_short() => {}
            answer => return answer,
        }
        self.note_exhausted();
        if self.reserve.exists() {
            self.give_up_reserve();
        }
        let room = self.look().for_tables();
        let is_worth_trying = room.covers(Room::file(1));
        is_worth_trying.then(|| self.grant(&mut self.level.lock(), room)).ok_or(NoRoom::AtAll)
    }

    fn grant(&self, level: &mut Level, room: Room) -> Booking {
        level.booked = level.booked + room;
        Booking { level: self.level.clone(), room }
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

    /// Keeps room for a checkpoint of a catalog whose pages take `page_bytes`, or twice that.
    pub fn keep_for_checkpoint(&self, page_bytes: u64) {
        self.level.lock().checkpoint = Room::file(2 * page_bytes) + Room::file(1);
    }

    /// Says how much the store's tables and logs take.
    pub fn note_data(&self, data: Room) {
        self.level.lock().data = data;
    }

    /// Says that reclaiming cannot lift the disk above the floor. It holds until the disk is.
    pub fn note_exhausted(&self) {
        self.is_exhausted.store(true, Ordering::Relaxed);
    }

    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted.load(Ordering::Relaxed)
    }

    /// Whether a commit may add data. If so, the reserve is in place, unless the disk cannot make one.
    pub fn has_room(&self) -> bool {
        self.mend_reserve();
        !self.is_full()
    }

    /// Whether puts are refused. It gives up the reserve if that is needed.
    pub fn is_full(&self) -> bool {
        let level = self.look();
        let is_spent = self.is_exhausted() || level.is_overdrawn();
        (level.is_short() && is_spent) || level.is_at_put_limit()
    }

    /// Fails if not even a delete or a leader's entry may be written: the rest is a checkpoint's.
    pub fn check_last_room(&self) -> Result<()> {
        let level = self.look();
        if level.free().covers(level.checkpoint) { Ok(()) } else { Err(NoRoom::AtAll.into()) }
    }

    pub fn give_up_reserve(&self) {
        self.reserve.give_up();
    }

    /// Like [`restore_reserve`](Self::restore_reserve), for callers that go on without one.
    pub fn mend_reserve(&self) {
        self.restore_reserve()
            .unwrap_or_else(|error| tracing::warn!(%error, "the store has no reserve"));
    }

    /// Makes the reserve, if it is missing and puts would be let in.
    pub fn restore_reserve(&self) -> Result<()> {
        if self.reserve.exists() || self.is_full() {
            return Ok(());
        }
        let size = Level { space: self.files.space()?, ..Level::default() }.reserve().bytes;
        self.reserve.make(size)
    }
}
