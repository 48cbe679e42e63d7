//! What outlives one opening of a replica, and not its process.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use shardroot_store::{Error, Level, Result};

use crate::log::Position;
use crate::{Milestone, Regions, Sides};

/// The bits of an incarnation that all the starts in one process share.
const NAME_BITS: u64 = !0 << 44;

/// A file counts as damaged once it has been unreadable for this long.
const LASTING: Duration = Duration::from_secs(10);

/// A catalogue's generation and era. A new one of either has no lists.
pub(crate) type CatalogueId = (u64, u64);

/// Where a partition's leader should be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HomeZone {
    /// The zone. Leadership moves only to a node that has been told the same.
    pub zone: String,
    /// How long a leader elsewhere waits before each try.
    pub after: Duration,
}

/// A process, which may open its replica many times. Give each opening a clone.
#[derive(Clone, Debug)]
pub struct Process {
    name: u64,
    /// What it tells its peers that it can speak.
    pub(crate) highest: Level,
    /// Its cluster's level, as far as it knows.
    level: Arc<AtomicU32>,
    is_sole: Arc<AtomicBool>,
    is_own_witness: Arc<AtomicBool>,
    catalogue: Arc<Mutex<Option<CatalogueId>>>,
    era: Arc<AtomicU64>,
    sides: Arc<Mutex<Sides>>,
    /// When its [lease](crate::node::lease) ends.
    lease: Arc<Mutex<Duration>>,
    /// The term and the end of the log, when a trusted replica last closed to fetch an image.
    left: Arc<Mutex<Option<(u64, Position)>>>,
    milestone: Arc<Mutex<Option<Milestone>>>,
    home_zone: Arc<Mutex<Option<HomeZone>>>,
    regions: Arc<Mutex<Regions>>,
    /// Since when every opening has met a file that it could not read.
    unreadable_since: Arc<Mutex<Option<Duration>>>,
}

impl Process {
    /// A process that has just begun, with a `random` name, in a cluster that has reached `level`.
    pub fn new(random: u64, level: Level) -> Self {
        Self {
            name: name_in(random),
            highest: Level::HIGHEST,
            level: Arc::new(level.number().into()),
            is_sole: Arc::default(),
            is_own_witness: Arc::default(),
            catalogue: Arc::default(),
            era: Arc::default(),
            sides: Arc::default(),
            lease: Arc::default(),
            left: Arc::default(),
            milestone: Arc::default(),
            home_zone: Arc::default(),
            regions: Arc::default(),
            unreadable_since: Arc::default(),
        }
    }

    /// Tells its replica that the cluster has reached `level`.
    pub fn note_level(&self, level: Level) {
        self.level.fetch_max(level.number(), Ordering::Relaxed);
    }

    pub(crate) fn level(&self) -> Level {
        Level::nearest(self.level.load(Ordering::Relaxed))
    }

    /// A new incarnation.
    pub(crate) fn incarnation(&self, random: u64) -> u64 {
        self.name | random & !NAME_BITS
    }

    /// Tells its replica that the cluster has a catalogue of this `generation` and [`era`](crate::era),
    /// on other nodes.
    pub fn note_catalogue(&self, generation: u64, era: u64) {
        let mut known = self.catalogue.lock();
        *known = Some((generation, era)).max(*known);
    }

    /// Tells its replica that its partition is the catalogue, and has nobody else to ask who votes.
    pub fn note_own_witness(&self) {
        self.is_own_witness.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_own_witness(&self) -> bool {
        self.is_own_witness.load(Ordering::Relaxed)
    }

    /// The latest catalogue that it knows of.
    pub(crate) fn catalogue(&self) -> Option<CatalogueId> {
        *self.catalogue.lock()
    }

    /// Tells its replica that a leader of its partition has served in this [era](crate::era).
    pub fn note_era(&self, era: u64) {
        self.era.fetch_max(era, Ordering::Relaxed);
    }

    /// Tells its replica of histories that its partition has had. It stops if they end or dispute its own.
    pub fn note_sides(&self, news: Sides) {
        let mut sides = self.sides.lock();
        sides.merge(news);
        self.note_era(sides.open_era());
    }

    /// All that it has heard of those, its own log's among them.
    pub fn sides(&self) -> Sides {
        self.sides.lock().clone()
    }

    pub(crate) fn era(&self) -> u64 {
        self.era.load(Ordering::Relaxed)
    }

    /// Tells its replica of a commit without which it must not lead.
    pub fn require(&self, milestone: Milestone) {
        *self.milestone.lock() = Some(milestone);
    }

    pub(crate) fn milestone(&self) -> MutexGuard<'_, Option<Milestone>> {
        self.milestone.lock()
    }

    /// Tells its replica where the partition's leader should be, if that matters.
    pub fn note_home_zone(&self, home_zone: Option<HomeZone>) {
        *self.home_zone.lock() = home_zone;
    }

    pub(crate) fn home_zone(&self) -> MutexGuard<'_, Option<HomeZone>> {
        self.home_zone.lock()
    }

    /// Tells its replica which region is to be active, unless it knows of a later `order`.
    pub fn note_regions(&self, order: Regions) {
        let mut known = self.regions.lock();
        if order.serial > known.serial {
            *known = order;
        }
    }

    pub(crate) fn regions(&self) -> MutexGuard<'_, Regions> {
        self.regions.lock()
    }

    pub(crate) fn lease(&self) -> Duration {
        *self.lease.lock()
    }

    pub(crate) fn drop_lease(&self) {
        *self.lease.lock() = Duration::ZERO;
    }

    pub(crate) fn extend_lease(&self, until: Duration) {
        let mut lease = self.lease.lock();
        *lease = until.max(*lease);
    }

    /// Whether it has served as the only voter, and has proposed no other since.
    pub(crate) fn is_sole(&self) -> bool {
        self.is_sole.load(Ordering::Relaxed)
    }

    pub(crate) fn set_sole(&self, is_sole: bool) {
        self.is_sole.store(is_sole, Ordering::Relaxed);
    }

    /// Fails an opening that has met `damage`, to be tried again, if that is a read error which may
    /// yet pass. What is damaged gets written over, and may be the only copy of something.
    pub(crate) fn wait_out(&self, damage: &Error, now: Duration) -> Result<()> {
        if damage.is_unreadable()
            && now < *self.unreadable_since.lock().get_or_insert(now) + LASTING
        {
            return Err(Error::Unavailable(format!("it waits for its disk: {damage}")));
        }
        Ok(())
    }

    /// Notes that an opening could read the store.
    pub(crate) fn note_readable(&self) {
        self.unreadable_since.lock().take();
    }

    /// Notes all that a trusted replica has promised and acknowledged, as it closes.
    pub(crate) fn leave_trust(&self, term: u64, last: Position) {
        *self.left.lock() = Some((term, last));
    }

    /// Whether a replica that opens with `term` and `last` has forgotten none of that, and so is
    /// as trusted as it was. Only the next opening can claim it.
    pub(crate) fn claim_trust(&self, term: u64, last: Position) -> bool {
        self.left.lock().take().is_some_and(|left| left.0 <= term && left.1 <= last)
    }
}

/// What an incarnation says about its process.
pub(crate) fn name_in(incarnation: u64) -> u64 {
    incarnation & NAME_BITS
}
