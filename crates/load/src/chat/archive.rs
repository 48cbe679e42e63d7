//! Conversations that are imported and deleted in bulk.
//!
//! Their steps go in rounds of four. Three steps import a block of messages each, and the fourth
//! deletes the last two blocks: key by key in one round, and as a range in the next. So a page of
//! the latest messages has to pass over long stretches of deleted keys.

use std::ops::Range;

use shardroot_store::Op;

use super::author::{Author, Choice};
use super::script::Script;

/// The messages that one step imports.
const BLOCK: u32 = 100;
const ROUND: u32 = 4;
/// Entries in a page from deep in an archive, as an export asks for them.
pub(super) const EXPORT_PAGE: usize = 500;

/// The ids of the messages that these steps would import.
pub(super) fn ids(steps: Range<u32>) -> Range<u32> {
    steps.start * BLOCK..steps.end * BLOCK
}

/// One of the messages that `step` imports or deletes.
pub(super) fn sample(step: u32) -> u32 {
    let block = if step % ROUND == ROUND - 1 { step - 1 } else { step };
    block * BLOCK + step % BLOCK
}

/// The step that imported message `id`, if it is there once `steps` commits have applied.
pub(super) fn importer(id: u32, steps: u32) -> Option<u32> {
    let step = id / BLOCK;
    let purge = step - step % ROUND + ROUND - 1;
    let is_purged = !step.is_multiple_of(ROUND) && purge < steps;
    (step < steps && step != purge && !is_purged).then_some(step)
}

impl Script {
    pub(super) fn archive(&self, author: Author, step: u32, ops: &mut Vec<Op>) {
        let (shard, key) = (author.home, |id| author.message(id));
        if step % ROUND < ROUND - 1 {
            let value = |id| self.text(author.rng(id, Choice::Text)).into();
            let put = |id| Op::Put { shard, key: key(id), value: value(id) };
            return ops.extend(ids(step..step + 1).map(put));
        }
        let purged = ids(step - 2..step);
        if (step / ROUND).is_multiple_of(2) {
            ops.extend(purged.map(|id| Op::Delete { shard, key: key(id) }));
        } else {
            let (start, end) = (key(purged.start), Some(key(purged.end)));
            ops.push(Op::DeleteRange { shard, start, end, before_seq: None });
        }
    }
}
