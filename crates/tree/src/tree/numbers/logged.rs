//! The numbers in a shard's unflushed log.
//!
//! The log only keeps a bound. Its [`Layer`] is several times the size of small puts, so that is made
//! when an append first needs it, and a follower or a mere import never pays for one.

use parking_lot::RwLockWriteGuard;
use shardroot_types::numbers::Effect;

use super::layer::{Layer, effect_of};
use crate::Seq;
use crate::commit::{Number, number_ahead};
use crate::format::entry::LoggedOp;
use crate::table::{Step, Stop};
use crate::tree::log::{Log, Place};
use crate::tree::read::View;

/// The operations that are taken in while the log stays locked, and all that a quick read may take in.
const SLICE: usize = if cfg!(test) { 16 } else { 2048 };

/// What a log may have done to numbers. Each field stops at `Seq::MAX`, which no `seq` reaches.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bound {
    /// It has raised none above this.
    raised: Seq,
    /// The sum of its shifts.
    shifted: Seq,
    /// It has done nothing after this commit.
    pub last_seq: Seq,
}

/// The layer of the start of a log.
#[derive(Default)]
pub(crate) struct Logged {
    layer: Layer,
    next: Place,
    /// It has all of the commits up to this.
    through: Seq,
}

impl Bound {
    /// Takes in an operation of commit `seq`.
    #[inline]
    pub fn take(&mut self, op: LoggedOp<'_>, seq: Seq, is_pooled: bool) {
        let capped = |number: Number| number.try_into().unwrap_or(Seq::MAX);
        let (raised, shifted) = match (op, effect_of(op, is_pooled)) {
            (LoggedOp::Put { key, .. }, _) if let number @ 1.. = number_ahead(key, seq) => {
                (number, 0)
            }
            (_, Some(Effect::Raise(_, number))) => (capped(number), 0),
            (_, Some(Effect::Shift(_, by))) => (0, capped(by)),
            (_, Some(Effect::Drop(_))) => (0, 0),
            (_, None) => return,
        };
        self.extend(Bound { raised, shifted, last_seq: seq });
    }

    pub fn extend(&mut self, later: Bound) {
        self.raised = self.raised.max(later.raised);
        self.shifted = self.shifted.saturating_add(later.shifted);
        self.last_seq = self.last_seq.max(later.last_seq);
    }

    /// No number is higher, if none that was `flushed` is.
    pub(super) fn most(&self, flushed: Number) -> Number {
        flushed.max(self.raised.into()) + Number::from(self.shifted)
    }
}

impl Logged {
    pub fn memory(&self) -> usize {
        size_of::<Self>() + self.layer.memory()
    }

    /// Takes in a slice of `log`.
    fn catch_up(&mut self, log: &Log, is_pooled: bool) {
        let mut ops = log.ops(self.next);
        for logged in ops.by_ref().take(SLICE) {
            self.layer.take(logged.op, logged.moment.seq, is_pooled);
            self.next = logged.next;
        }
        self.through = ops.next().map_or(log.last_seq(), |logged| logged.moment.seq - 1);
    }
}

impl View<'_> {
    /// Gives `read` the layer of all that is in the log now. Appends wait for one slice at most.
    pub(super) fn logged_numbers<T>(&self, read: impl FnOnce(&Layer) -> T) -> Step<T> {
        let memtable = self.memtable.read();
        // A slice of a log keeps the bound of the whole.
        let wanted = memtable.log.numbers().last_seq.min(memtable.log.last_seq());
        match &memtable.numbers {
            Some(logged) if logged.through >= wanted => return Ok(read(&logged.layer)),
            None if wanted == 0 => return Ok(read(&Layer::default())),
            _ => drop(memtable),
        }
        let mut memtable = self.memtable.write();
        loop {
            let mut logged = memtable.numbers.take().unwrap_or_default();
            logged.catch_up(&memtable.log, self.forest.is_pooled);
            memtable.numbers = Some(logged);
            memtable.recharge(self.forest, self.reader.shard);
            match &memtable.numbers {
                Some(logged) if logged.through >= wanted => return Ok(read(&logged.layer)),
                _ if self.reader.access.is_quick() => return Err(Stop::NeedsDisk),
                _ => RwLockWriteGuard::bump(&mut memtable),
            }
        }
    }
}
