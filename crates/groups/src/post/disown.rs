//! Takes an erased group's name from the letters that it keeps.
//!
//! Those must stay until their receivers cannot lose them. So they go to an outbox that has only a hash
//! of the name, the oldest first, and there a courier treats them like any others. They keep their ids
//! and their marks, so a receiver cannot tell.

use shardroot_types::{Commit, Expect, Page, Result, Scan};

use super::{Arrival, Delivered, Envelope, Filed, Letters, Outbox, id_of};
use crate::records::{self, Saved};

/// The most letters, and about the most bytes, that one commit takes.
const STEP: (usize, usize) = (1024, 1 << 20);

impl<S: Fn(Scan) -> Result<Page>> Letters<S> {
    /// The next commit that does so for `outbox`, and whether it is the last. Their shard is
    /// [compacted when they go](Self::condemn). Letters that have yet to arrive stay where they are.
    pub fn disown(&self, outbox: &Outbox) -> Result<Option<(Commit, bool)>> {
        let (copy, heir) = (self.copy, outbox.disowned());
        let Some(Saved { value: record, version }) =
            self.delivered(outbox)?.filter(|_| heir != *outbox)
        else {
            return Ok(None);
        };
        let (shard, end) = (copy.first_shard, Some(outbox.after(copy, record.last.id).start));
        let kept = Scan { end, limit: STEP.0, max_bytes: STEP.1, ..outbox.after(copy, 0) };
        let Page { entries, cursor } = (self.scan)(kept)?;

        let mut commit = Commit::new().when(shard, outbox.record(copy), Expect::Version(version));
        let entry = |filed| self.item(outbox.entry(copy, filed));
        let is_filed = entry(Filed::Waiting)?.or(entry(Filed::Kept)?).is_some();
        let mut last = None;
        for letter in entries {
            let (id, Envelope { course, is_named, .. }) =
                (id_of(&letter), Envelope::decode(&letter.value)?);
            // Its receiver may go back to a mark that only the sender's name finds.
            if is_named {
                return Ok(None);
            }
            commit = commit.put(shard, heir.letter(copy, id), letter.value);
            last = Some((course, Arrival { id, seq: record.last.seq }));
        }
        if let Some((course, last)) = last {
            let record = Delivered { course, first: last, last, erased: Some(last.id), ..record };
            commit = commit.put(shard, heir.record(copy), records::encode(&record));
            commit.ops.push(outbox.release(copy, last.id));
            commit.ops.extend(is_filed.then(|| heir.file(copy, Filed::Kept)));
        }
        if cursor.is_none() && is_filed {
            commit = commit.delete(shard, outbox.entry(copy, Filed::Kept));
        }
        Ok(Some(match cursor {
            Some(_) => (commit, false),
            None => (commit.delete(shard, outbox.record(copy)), true),
        }))
    }
}
