//! What outlives one opening of a replica, and not its process.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_store::{Error, Result};

use crate::log::Position;

/// The bits of an incarnation that all the starts in one process share.
const NAME_BITS: u64 = !0 << 44;

/// A file counts as damaged once it has been unreadable for this long.
const LASTING: Duration = Duration::from_secs(10);

/// A process, which may open its replica many times. Give each opening a clone.
#[derive(Clone, Debug)]
pub struct Process {
    name: u64,
    has_led: Arc<AtomicBool>,
    /// The term and the end of the log, when a trusted replica last closed to fetch an image.
    left: Arc<Mutex<Option<(u64, Position)>>>,
    /// Since when every opening has met a file that it could not read.
    unreadable_since: Arc<Mutex<Option<Duration>>>,
}

impl Process {
    /// A process that has just begun, with a `random` name.
    pub fn new(random: u64) -> Self {
        let (has_led, left, unreadable_since) = Default::default();
        Self { name: name_in(random), has_led, left, unreadable_since }
    }

    /// A new incarnation.
    pub(crate) fn incarnation(&self, random: u64) -> u64 {
        self.name | random & !NAME_BITS
    }

    /// Whether an earlier opening has led, and so has given any peers the time to call.
    pub(crate) fn has_led(&self) -> bool {
        self.has_led.load(Ordering::Relaxed)
    }

    pub(crate) fn set_has_led(&self, has_led: bool) {
        self.has_led.store(has_led, Ordering::Relaxed);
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
