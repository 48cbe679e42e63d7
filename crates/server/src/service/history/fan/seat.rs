//! One feed's place at the fans.

use std::mem;

use parking_lot::Mutex;
use shardroot_store::observer::{Change, Sieve};
use shardroot_store::{Charge, Memory, Seq, Use};
use tokio::sync::Notify;
use tonic::Status;

use super::Behind;
use crate::pool::Form;
use crate::service::history::CHUNK_BYTES;

/// Until it is dismissed, it is dealt each change that its sieve keeps after the `seq` it came at, once.
/// It belongs to one fan at a time, or waits in the hall.
pub(in crate::service) struct Seat {
    pub sieve: Sieve,
    form: Form,
    tray: Mutex<Dealt>,
    woken: Notify,
    /// Until the live fan has it.
    behind: Mutex<Option<Behind>>,
}

/// What a seat has been dealt, and its feed has not taken.
#[derive(Default)]
pub(in crate::service) struct Dealt {
    pub cards: Vec<Card>,
    pub charge: Option<Charge>,
    /// Nothing else up to this `seq` is for it.
    pub through: Seq,
    /// Set if no more will come.
    pub end: Option<End>,
}

pub(in crate::service) struct Card {
    pub seq: Seq,
    pub line: u64,
    /// A `ChangeBatch` with one change, so that several join into one with all.
    pub encoded: Vec<u8>,
}

#[derive(Clone)]
pub(in crate::service) enum End {
    /// Its feed must read on for itself. If the fan met an error, that may not be in its shards.
    Alone,
    /// This node can serve no feed for now.
    Failed(Status),
}

/// Why a change is not on a tray.
pub(super) enum Refusal {
    /// The feed is not being read, or its changes are large. It must hold up no other.
    Dismissed,
    /// The watchers' share lacks so many bytes.
    NoRoom(u64),
}

impl Seat {
    pub(super) fn new((form, sieve): (Form, Sieve), after: Seq, behind: Behind) -> Self {
        let (tray, behind) = (Dealt { through: after, ..Dealt::default() }.into(), Some(behind));
        Self { sieve, form, tray, woken: Notify::new(), behind: behind.into() }
    }

    /// Waits for changes, a heartbeat's turn or its dismissal.
    pub async fn next(&self) -> Dealt {
        self.woken.notified().await;
        let mut tray = self.tray.lock();
        let empty = Dealt { through: tray.through, end: tray.end.clone(), ..Dealt::default() };
        mem::replace(&mut tray, empty)
    }

    /// Deals `change`, which is of `line`, unless it has had it. `credit` is spent before the share is asked.
    pub(super) fn deal(
        &self,
        (change, line): (&Change, u64),
        memory: &Memory,
        credit: &mut Charge,
    ) -> Result<(), Refusal> {
        let (seq, mut tray) = (change.seq, self.tray.lock());
        assert!(tray.end.is_none(), "a fan lets go of those that it dismisses");
        let Some(change) = (seq > tray.through).then(|| self.sieve.sift(change)).flatten() else {
            return Ok(());
        };
        let bytes: usize = change.ops.iter().flat_map(|op| op.lengths()).sum();
        let held = tray.charge.as_ref().map_or(0, Charge::bytes);
        if held as usize + bytes > CHUNK_BYTES {
            (tray.through, tray.end) = (seq - 1, Some(End::Alone));
            self.woken.notify_one();
            return Err(Refusal::Dismissed);
        }
        let encoded = prost::Message::encode_to_vec(&self.form.batch([change]));
        let cost = (encoded.len() + size_of::<Card>()) as u64;
        let spent = if cost <= credit.bytes() { cost } else { 0 };
        let room = match spent {
            0 => memory.try_charge(Use::Watchers, cost).ok_or(Refusal::NoRoom(cost))?,
            _ => memory.force(Use::Watchers, cost),
        };
        if spent > 0 {
            credit.resize(credit.bytes() - spent);
        }
        match &mut tray.charge {
            Some(charge) => charge.resize(held + cost),
            none => *none = Some(room),
        }
        tray.cards.push(Card { seq, line, encoded });
        tray.through = seq;
        Ok(())
    }

    /// Has its feed send what it has, which is all up to `dealt`.
    pub(super) fn wake(&self, dealt: Seq) {
        let mut tray = self.tray.lock();
        tray.through = tray.through.max(dealt);
        self.woken.notify_one();
    }

    pub(super) fn note_current(&self) {
        *self.behind.lock() = None;
    }

    pub(super) fn dismiss(&self, end: End) {
        self.tray.lock().end.get_or_insert(end);
        self.woken.notify_one();
    }
}
