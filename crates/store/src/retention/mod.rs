//! Retention: rules by which the store itself deletes old keys of a kind.
//!
//! A rule is saved by a commit, in shard 0, so every copy and backup has it. Whichever copy takes
//! commits carries it out with further commits, of one operation for each shard that has something
//! due. No copy deletes anything on its own, so roots and feeds agree on what went.

mod expirer;
mod load_passes;
mod notices;
mod pass;
mod search;
mod sweep;

pub(crate) use expirer::Expirer;
pub(crate) use notices::{Basis, LoadNotice, Notices};
pub use shardroot_tree::retention::*;
pub use sweep::Sweep;

use crate::shared::{Part, Shared};
use crate::tree::Expiry;
use crate::{Error, Result, Seq, Store};

impl Shared {
    /// The rules and loads as of `at` or later. If their log is damaged, it gives the saved rules, and
    /// the keys of loads that are not flushed count as newer than they are.
    pub fn rules_at(&self, at: Seq) -> Result<Expiry> {
        match self.tree(RULES_SHARD).expiry(&self.forest, at) {
            Err(damage @ Error::Damaged { .. }) => {
                self.report(&damage);
                self.ledger.lock().rules().ok_or(damage)
            }
            read => read,
        }
    }
}

impl Store {
    /// The retention rules, by pattern. It may read the disk.
    pub fn retention(&self) -> Result<Vec<Retention>> {
        let core = self.core.enter().ok_or_else(Error::closed)?;
        Ok(core.rules_at(self.head().seq)?.rules())
    }
}
