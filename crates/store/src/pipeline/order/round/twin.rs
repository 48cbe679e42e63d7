//! Retries that come from the other kind of sender than their first attempt.
//!
//! A name that is confined to a group has a [twin](Identity::twin) that is not, and whose numbers
//! count in the whole range. Most of those were used in other groups. So that twin stops a confined
//! commit only if it may have been an attempt of that very one.

use super::Round;
use crate::Identity;
use crate::format::Digest;
use crate::pipeline::admit::Reply;
use crate::pipeline::finish::Verdict;

/// The twin has had this number judged, and only a record will tell for which commit.
pub(super) struct Unrecorded;

impl Round<'_> {
    /// The twin that has a say in the commit with `digest` under `id`.
    pub(super) fn twin_of(
        &mut self,
        id: &Identity,
        digest: Digest,
    ) -> Result<Option<Identity>, Unrecorded> {
        let twin = id.twin();
        let Some(shared) = twin.as_ref().filter(|_| id.is_confined) else { return Ok(twin) };
        let ledger = self.pipeline.shared.ledger.lock();
        if ledger.may_have_judged(shared, digest) {
            return Ok(twin);
        }
        let judged = self.sequencer.clients.get(&shared.client).map(|it| it.number);
        if judged >= Some(id.number) && ledger.highest(&shared.client) < Some(id.number) {
            self.sequencer.note_used(shared);
            self.sequencer.used.ask(&shared.client);
            return Err(Unrecorded);
        }
        Ok(None)
    }

    /// The verdict on `id`, if it or its `twin` must not run.
    pub(super) fn recognize_either(
        &mut self,
        id: &Identity,
        twin: Option<&Identity>,
        reply: &Reply,
    ) -> Option<Verdict> {
        if let Some(verdict) = self.recognize(id, reply.digest) {
            return Some(verdict);
        }
        let verdict = self.recognize(twin?, reply.digest)?;
        // The twin's verdict may be only in memory, and its number alone stops nothing.
        if id.is_confined && matches!(verdict, Verdict::Retry) {
            self.decide(id, reply, &verdict);
        }
        Some(verdict)
    }
}
