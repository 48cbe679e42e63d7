//! Numbers that were used by commits that changed nothing.
//!
//! Such a commit may write nothing, so its answer is only in memory. Its repeat can end otherwise
//! only after a change, and a change has a record. So that record says that the number is used.
//!
//! Python's client takes any `seq` after its *stand-in* as proof that a record lists it. So a stand-in
//! is either refused, or listed by the next record whatever else is left out.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::{FAILED_KEPT, Sequencer};
use crate::Identity;
use crate::format::batch::ClientCommits;
use crate::pipeline::Pipeline;

/// So many clients can wait for a record. Pruning spares them, and must still free enough.
const MOST_OWED: usize = FAILED_KEPT / 2;
/// Only stand-ins go beyond that, and up to this.
const MOST_WITH_STAND_INS: usize = MOST_OWED / 2 * 3;
/// What a record needs at most for one listing, beside the name.
const LISTING_BYTES: u64 = 16;

/// The clients whose last numbers are in no saved record.
#[derive(Default)]
pub(super) struct Used {
    owed: BTreeMap<Bytes, Debt>,
    /// Those of this round that are owed only once their answers are due. The project's clients
    /// repeat a commit only if its answer was lost, and it is then better judged again than refused.
    deferred: Vec<(Bytes, Debt)>,
    /// What each unsaved batch stands for. It is owed again if the batch is rolled back.
    listed: VecDeque<(u64, Bytes, Debt)>,
}

#[derive(Clone, Copy)]
struct Debt {
    /// The commit had a `since` that proves anything.
    transient: bool,
    is_stand_in: bool,
    /// It waits until this batch is saved.
    after: u64,
}

impl Debt {
    /// The one debt of a client that also has an `earlier` one. A stand-in's is never put off.
    fn with(self, earlier: Option<&Debt>) -> Self {
        match earlier {
            Some(&it) if it.is_stand_in => Self { transient: it.transient && self.transient, ..it },
            _ => self,
        }
    }
}

impl Used {
    pub fn is_owed(&self, name: &[u8]) -> bool {
        self.owed.contains_key(name)
    }

    pub fn takes_stand_ins(&self) -> bool {
        self.len() < MOST_WITH_STAND_INS
    }

    fn len(&self) -> usize {
        self.owed.len() + self.deferred.len()
    }

    fn owe(&mut self, name: Bytes, debt: Debt) {
        let debt = debt.with(self.owed.get(&name));
        self.owed.insert(name, debt);
    }

    /// Ends a round whose answers wait for the batch `index`.
    pub fn end_round(&mut self, index: u64, saved_index: u64) {
        for (name, debt) in std::mem::take(&mut self.deferred) {
            self.owe(name, Debt { after: index, ..debt });
        }
        while self.listed.pop_front_if(|listed| listed.0 <= saved_index).is_some() {}
    }

    /// Takes back what the batches after `index` have listed.
    pub fn rewind(&mut self, index: u64) {
        while let Some((_, name, debt)) = self.listed.pop_back_if(|listed| listed.0 > index) {
            let debt = self.owed.get(&name).map_or(debt, |later| later.with(Some(&debt)));
            self.owed.insert(name, debt);
        }
    }
}

impl Sequencer {
    /// Notes that the commit `id`, which was just decided, changed nothing. The project's clients
    /// foresee that only of one that `reads` keys. Behind any other they send on without waiting.
    pub(super) fn note_used(&mut self, id: &Identity, is_stand_in: bool, reads: bool) {
        if self.used.len() >= MOST_OWED && !is_stand_in {
            return;
        }
        let name = self.clients[&id.client].name.clone();
        let transient = id.since.is_some_and(|since| since <= self.seq);
        let debt = Debt { transient, is_stand_in, after: 0 };
        match id.is_made_by_a_client() && !is_stand_in && reads {
            true => self.used.deferred.push((name, debt)),
            false => self.used.owe(name, debt),
        }
    }

    /// What the next batch should say of those, as far as `pay` finds room for its bytes. It is told
    /// when it must.
    pub(super) fn list_used(
        &mut self,
        saved_index: u64,
        mut pay: impl FnMut(u64, bool) -> bool,
    ) -> Vec<ClientCommits> {
        let Self { used: Used { owed, listed, .. }, clients, index, .. } = self;
        let is_due = |name: &Bytes, debt: &mut Debt| {
            debt.after <= saved_index && pay(name.len() as u64 + LISTING_BYTES, debt.is_stand_in)
        };
        let list = |(name, debt): (Bytes, Debt)| {
            // A client may have used a later number since, which then stands for both.
            let last = clients.get_mut(&name)?;
            last.last_batch = *index + 1;
            listed.push_back((*index + 1, name.clone(), debt));
            last.saved_by.is_none().then(|| ClientCommits::used(name, last.number, debt.transient))
        };
        owed.extract_if(.., is_due).filter_map(list).collect()
    }
}

impl Pipeline {
    /// Leaves the numbers that no record has to the last checkpoint of a lone store.
    pub fn keep_used(&self) {
        let used = self.sequencer.lock().list_used(u64::MAX, |_, _| true);
        self.shared.ledger.lock().add_used(used);
    }
}
