//! One feed's place at the fan.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use shardroot_store::observer::{Change, Sieve};
use shardroot_store::{Charge, Memory, Seq, Use};
use tokio::sync::Notify;

use crate::pool::Form;
use crate::service::history::CHUNK_BYTES;

/// Until it is dismissed, it is dealt every change that its sieve keeps, after the `seq` it came at.
pub(in crate::service) struct Seat {
    pub sieve: Sieve,
    form: Form,
    /// The fan has dealt everything up to this.
    dealt: Arc<AtomicU64>,
    tray: Mutex<Tray>,
    woken: Notify,
}

#[derive(Default)]
struct Tray {
    /// Each is a `ChangeBatch` with one change, so they join into one with all.
    changes: Vec<(Seq, Vec<u8>)>,
    charge: Option<Charge>,
    is_dismissed: bool,
}

/// What a seat had been dealt.
pub(in crate::service) struct Dealt {
    pub changes: Vec<(Seq, Vec<u8>)>,
    pub charge: Option<Charge>,
    /// Nothing else up to this `seq` is for it.
    pub through: Seq,
    /// No more will come, so its feed must read for itself.
    pub is_last: bool,
}

impl Seat {
    pub(super) fn new((form, sieve): (Form, Sieve), dealt: Arc<AtomicU64>) -> Self {
        Self { sieve, form, dealt, tray: Mutex::default(), woken: Notify::new() }
    }

    /// Waits for changes, a heartbeat's turn or its dismissal.
    pub async fn next(&self) -> Dealt {
        self.woken.notified().await;
        // First, since the fan raises it only after it has filled the trays.
        let dealt = self.dealt.load(Ordering::Acquire);
        let mut tray = self.tray.lock();
        let (changes, is_last) = (mem::take(&mut tray.changes), tray.is_dismissed);
        let last = changes.last().map_or(0, |&(seq, _)| seq);
        let through = if is_last { last } else { last.max(dealt) };
        Dealt { changes, charge: tray.charge.take(), through, is_last }
    }

    /// A feed that is not being read, or whose changes are large, is dismissed. It holds up no other.
    pub(super) fn deal(&self, change: &Change, memory: &Memory) {
        let Some(change) = self.sieve.sift(change) else { return };
        let bytes: usize = change.ops.iter().flat_map(|op| op.lengths()).sum();
        let (seq, mut tray) = (change.seq, self.tray.lock());
        let held = tray.charge.as_ref().map_or(0, Charge::bytes);
        if tray.is_dismissed || held as usize + bytes > CHUNK_BYTES {
            tray.is_dismissed = true;
            return;
        }
        let encoded = prost::Message::encode_to_vec(&self.form.batch([change]));
        let cost = (encoded.len() + size_of::<(Seq, Vec<u8>)>()) as u64;
        let Some(room) = memory.try_charge(Use::Watchers, cost) else {
            tray.is_dismissed = true;
            return;
        };
        tray.charge.get_or_insert(room).resize(held + cost);
        tray.changes.push((seq, encoded));
    }

    pub(super) fn wake(&self) {
        self.woken.notify_one();
    }

    pub(super) fn dismiss(&self) {
        self.tray.lock().is_dismissed = true;
        self.wake();
    }
}
