//! Releases returned roots to observers, and tells them how recent that word is.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::{Mutex, MutexGuard};

use crate::format::batch::Stamp;
use crate::ledger::{Ledger, RETURN_TIME};
use crate::shared::Shared;
use crate::watermark::Watermark;
use crate::{Result, Seq};

/// A write to a socket takes microseconds. One that has taken this long was interrupted, and its
/// caller may have had the root for as long.
const OVERDUE: Duration = Duration::from_millis(1);

pub(crate) struct Releaser {
    shared: Arc<Shared>,
    /// `None` once the store is closed.
    watermark: Mutex<Option<Watermark>>,
    /// The highest root that has been [delivered](crate::Delivery). The watermark follows it.
    delivered: AtomicU64,
    /// When each write that may deliver a root began.
    sending: Mutex<Vec<Duration>>,
    /// The ledger's, for the next record and the watermark.
    stamp: AtomicCell<Stamp>,
}

/// Held while commits are returned, so that no time is published between a reply and the raising
/// of the watermark.
pub(crate) struct Releasing<'a> {
    shared: &'a Shared,
    watermark: MutexGuard<'a, Option<Watermark>>,
}

impl Releasing<'_> {
    /// Lets observers show the root at `seq`, which was returned.
    pub fn release(&self, seq: Seq) {
        let returned = self.shared.ledger.lock().release(seq);
        if self.shared.returned.load(Ordering::SeqCst) < returned {
            match self.watermark.as_ref().map_or(Ok(()), |watermark| watermark.raise(returned)) {
                Ok(()) => self.shared.returned.store(returned, Ordering::SeqCst),
                Err(error) => tracing::warn!(%error, "observers will go stale"),
            }
        }
    }
}

impl Releaser {
    pub fn new(shared: Arc<Shared>, watermark: Watermark) -> Self {
        let watermark = Mutex::new(Some(watermark));
        let (delivered, sending, stamp) = Default::default();
        let releaser = Self { shared, watermark, delivered, sending, stamp };
        releaser.stamp_saved(&mut releaser.shared.ledger.lock(), Duration::ZERO);
        releaser
    }

    /// Notes that all which `ledger` has was saved at least so long `ago`.
    pub fn stamp_saved(&self, ledger: &mut Ledger, ago: Duration) {
        let seq = ledger.saved().head.seq;
        let time = self.shared.env.clock.wall_micros().saturating_sub(ago.as_micros() as u64);
        self.stamp.store(ledger.catalog.overview.stalls.see(Stamp { seq, time }));
    }

    /// When the last saved commit was saved.
    pub fn stamp(&self) -> Stamp {
        self.stamp.load()
    }

    /// Tells observers that, since no record or manifest may say it yet.
    pub fn publish_stamp(&self) {
        let Stamp { seq, time } = self.stamp();
        if let Some(Err(error)) = self.watermark.lock().as_mut().map(|it| it.stamp(seq, time)) {
            tracing::warn!(%error, "a backup may not learn when the last commits were saved");
        }
    }

    /// Uses the watermark to hear or answer a reader that wants a line to end.
    pub fn for_line_ends<T>(&self, step: impl FnOnce(&mut Watermark) -> Result<T>) -> Option<T> {
        let done = step(self.watermark.lock().as_mut()?);
        done.inspect_err(|error| tracing::warn!(%error, "a backup may get no landmark")).ok()
    }

    pub fn hold(&self) -> Releasing<'_> {
        Releasing { shared: &self.shared, watermark: self.watermark.lock() }
    }

    /// Observers then see no live node.
    pub fn close(&self) {
        self.watermark.lock().take();
    }

    /// Moves to `epoch`, and says whether that is later. Observers hear first: the node serves
    /// feeds through one.
    pub fn enter_epoch(&self, epoch: u64) -> bool {
        let is_later = epoch > self.shared.epoch.load(Ordering::SeqCst);
        if is_later {
            // Observers that cannot be told must not take this node's word any more.
            let mut watermark = self.watermark.lock();
            if watermark.as_mut().is_some_and(|watermark| watermark.raise_epoch(epoch).is_err()) {
                *watermark = None;
            }
            self.shared.epoch.store(epoch, Ordering::SeqCst);
        }
        is_later
    }

    /// Notes the start of a write that may deliver roots, and gives its time.
    pub fn begin_sending(&self) -> Duration {
        let began = self.shared.now();
        self.sending.lock().push(began);
        began
    }

    pub fn end_sending(&self, began: Duration) {
        let mut sending = self.sending.lock();
        let mine = sending.iter().position(|&other| other == began);
        sending.swap_remove(mine.expect("it was entered when it began"));
    }

    /// Notes that a caller was sent the root at `seq`. Says whether that is the highest so far.
    pub fn note_delivered(&self, seq: Seq) -> bool {
        self.delivered.fetch_max(seq, Ordering::SeqCst) < seq
    }

    /// Tells observers that all that was returned before `as_of` is released, unless a root that
    /// this run inherited may have been returned without its knowing. They lag the node for as long
    /// as a saved root is not returned, so they get no time after that wait began.
    pub fn publish_time(&self, as_of: Duration) {
        let releasing = self.hold();
        let Some(watermark) = &*releasing.watermark else { return };
        let as_of = self.release_delivered(&releasing).map_or(as_of, |began| began.min(as_of));
        let as_of = self.waiting_since().map_or(as_of, |since| since.min(as_of));
        if self.knows_returned()
            && let Err(error) = watermark.publish_time(as_of)
        {
            tracing::warn!(%error, "observers will go stale");
        }
    }

    /// The last root that any caller has, if this store can tell and no later one has waited long.
    pub fn last_returned(&self) -> Option<Seq> {
        // Held while callers are answered, so no root is returned and not yet counted.
        let releasing = self.hold();
        let oldest = self.release_delivered(&releasing);
        let now = self.shared.now();
        let is_overdue = oldest.is_some_and(|began| began + OVERDUE < now)
            || self.waiting_since().is_some_and(|since| since + RETURN_TIME < now);
        (!is_overdue && self.knows_returned()).then(|| self.shared.returned.load(Ordering::SeqCst))
    }

    /// Releases every root that has been delivered, and gives the start of the oldest write that
    /// may have delivered another.
    fn release_delivered(&self, releasing: &Releasing<'_>) -> Option<Duration> {
        // In this order: a write reports its root before it ends.
        let oldest = self.sending.lock().iter().copied().min();
        let highest = self.delivered.load(Ordering::SeqCst);
        if highest > self.shared.returned.load(Ordering::SeqCst) {
            releasing.release(highest);
        }
        oldest
    }

    fn waiting_since(&self) -> Option<Duration> {
        self.shared.ledger.lock().waiting_since()
    }

    /// Whether the watermark is at the last root that anyone has returned.
    fn knows_returned(&self) -> bool {
        let ledger = self.shared.ledger.lock();
        ledger.knows_returned() && ledger.returned() == self.shared.returned.load(Ordering::SeqCst)
    }
}
