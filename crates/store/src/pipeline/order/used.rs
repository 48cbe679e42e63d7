//! Numbers that were used by commits that changed nothing.
//!
//! Such a commit may write nothing, so its verdict is only in memory. The next record says that the
//! number is used. A restart before that would let a repeat run, so until then its caller is told
//! [*unknown*](crate::pipeline::outcome).
//!
//! On a quiet store no record may come, so a caller that asks again is given one with no commits.
//! Backups copy only batches that have commits, so the next of those lists the number too.
//!
//! An identity with `born` needs neither, since a restart moves the fence. It is listed only if
//! its `born` is a group's, which no sender moves to a later fence.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;

use super::{Decided, FAILED_KEPT, Sequencer};
use crate::catalog::{Clients, Handover};
use crate::format::Digest;
use crate::format::batch::ClientCommits;
use crate::pipeline::Pipeline;
use crate::{Identity, Scope, Seq};

/// So many clients can wait for a record. Pruning spares them, and must still free enough.
const MOST_OWED: usize = FAILED_KEPT / 2;
/// What a record needs at most for one listing, beside the name.
const LISTING_BYTES: u64 = 16;

/// The clients whose last numbers are in no saved record.
#[derive(Default)]
pub(super) struct Used {
    /// With whether the commit had a `since` that proves anything.
    owed: BTreeMap<Bytes, bool>,
    /// Those of them that have asked again in this round.
    asked: BTreeSet<Bytes>,
    /// What each unsaved batch lists. It is owed again if the batch is rolled back.
    listed: VecDeque<(u64, Bytes, bool)>,
    /// Each unsaved batch that takes over clients, and their copy. Their numbers are not known yet.
    arriving: Vec<(u64, u32)>,
}

/// A commit with no `born` that was refused, or may yet be by a rollback. Its caller has no proof of
/// that before another commit is saved. So a retry is judged again until then, or a store's only
/// writer would never get an answer.
pub(super) struct Open {
    /// The last `seq` before the draft that judged it.
    pub seq: Seq,
    pub digest: Digest,
    pub transient: bool,
}

impl Used {
    pub fn owe(&mut self, name: &Bytes, transient: bool) {
        if self.owed.len() < MOST_OWED {
            *self.owed.entry(name.clone()).or_insert(true) &= transient;
        }
    }

    pub fn is_owed(&self, name: &[u8]) -> bool {
        self.owed.contains_key(name)
    }

    /// Notes that only a record of `name`'s last number can end its caller's retries.
    pub fn ask(&mut self, name: &[u8]) {
        self.asked.extend(self.owed.get_key_value(name).map(|it| it.0.clone()));
    }

    pub fn is_asked(&self) -> bool {
        !self.asked.is_empty()
    }

    pub fn last_arrival(&self, id: &Identity) -> Option<u64> {
        let copy = id.scope?.copy;
        self.arriving.iter().rfind(|it| it.1 == copy).map(|&(batch, _)| batch)
    }

    pub fn forget_saved(&mut self, saved_index: u64) {
        self.arriving.retain(|&(batch, _)| batch > saved_index);
        while self.listed.pop_front_if(|listed| listed.0 <= saved_index).is_some() {}
    }

    /// Takes back what the batches after `index` have listed.
    pub fn rewind(&mut self, index: u64) {
        self.arriving.retain(|&(batch, _)| batch <= index);
        while let Some((_, name, transient)) = self.listed.pop_back_if(|listed| listed.0 > index) {
            self.owed.entry(name).or_insert(transient);
        }
    }
}

impl Sequencer {
    /// Whether `id` has a `since` that proves anything.
    pub(super) fn is_transient(&self, id: &Identity) -> bool {
        id.since.is_some_and(|since| since <= self.seq)
    }

    /// Has the next record list the last number of `id`'s client, unless a commit of its own will.
    pub(super) fn note_used(&mut self, id: &Identity) {
        let transient = self.is_transient(id);
        if let Some(last) = self.clients.get(&id.client).filter(|it| it.saved_by.is_none()) {
            self.used.owe(&last.name, transient);
        }
    }

    /// Whether this is the retry of a refused commit that is still [`Open`].
    pub(super) fn is_open(&self, id: &Identity, digest: Digest) -> bool {
        let last = || self.clients.get(&id.client);
        let refused = || last().filter(|it| it.number == id.number && it.saved_by.is_none());
        let open = || refused().and_then(|it| it.open.as_ref());
        id.born.is_none()
            && self.draft.is_empty()
            && open().is_some_and(|it| (it.seq, it.digest) == (self.seq, digest))
    }

    /// Notes that `id` is only looked up, so that what it is told lasts.
    pub(super) fn note_retry(&mut self, id: &Identity, is_recorded: impl FnOnce() -> bool) {
        if id.born.is_none() {
            if !is_recorded() {
                self.note_used(id);
            }
        } else if let Some(last) = self.clients.get_mut(&id.client) {
            last.open.take_if(|_| last.number == id.number);
        }
    }

    /// Puts `piece` in the draft. What was decided here of its clients must not hide what it says.
    pub(super) fn take_over(&mut self, piece: Handover) {
        self.clients.retain(|name, _| Scope::split(name).0 != Some(piece.copy()));
        self.used.arriving.push((self.index + 1, piece.copy()));
        self.draft.handovers.push(piece);
    }

    /// What the next batch should say of those, as far as `pay` finds room for its bytes.
    pub(super) fn list_used(&mut self, mut pay: impl FnMut(u64) -> bool) -> Vec<ClientCommits> {
        let Self { used: Used { owed, asked, listed, .. }, clients, index, .. } = self;
        asked.clear();
        let is_paid = |name: &Bytes, _: &mut bool| pay(name.len() as u64 + LISTING_BYTES);
        let list = |(name, transient): (Bytes, bool)| {
            // A client may have used a later number since, which then stands for both.
            let last = clients.get_mut(&name)?;
            last.last_batch = *index + 1;
            listed.push_back((*index + 1, name.clone(), transient));
            last.saved_by.is_none().then(|| ClientCommits::used(name, last.number, transient))
        };
        owed.extract_if(.., is_paid).filter_map(list).collect()
    }

    /// The same for a batch with no commits, and only of those that have asked. They stay owed.
    pub(super) fn list_asked(&mut self, mut pay: impl FnMut(u64) -> bool) -> Vec<ClientCommits> {
        let Self { used: Used { owed, asked, .. }, clients, index, .. } = self;
        let list = |name: Bytes| {
            let last = clients.get_mut(&name).filter(|it| it.saved_by.is_none())?;
            let transient = *owed.get(&name)?;
            pay(name.len() as u64 + LISTING_BYTES).then(|| {
                // Its refusal is about to be final.
                (last.last_batch, last.open) = (*index + 1, None);
                ClientCommits::used(name, last.number, transient)
            })
        };
        std::mem::take(asked).into_iter().filter_map(list).collect()
    }

    /// Owes again what an earlier run or leader has listed after the last commit.
    pub(super) fn inherit_used(&mut self, saved: &Clients) {
        for (name, client) in saved.listed_after(self.seq) {
            let last = Decided { name: name.clone(), number: client.highest, ..Decided::default() };
            self.clients.insert(name.clone(), last);
            self.used.owe(name, client.transient);
        }
    }
}

impl Pipeline {
    /// Leaves the numbers that no record has to the last checkpoint of a lone store.
    pub fn keep_used(&self) {
        let used = self.sequencer.lock().list_used(|_| true);
        self.shared.ledger.lock().add_used(used);
    }
}
