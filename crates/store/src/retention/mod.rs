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

pub(crate) use expirer::Expirer;
pub(crate) use notices::{Basis, LoadNotice, Notices};
pub use shardroot_tree::retention::*;

use crate::shared::Part;
use crate::{Result, Store};

impl Store {
    /// The retention rules, by pattern. It may read the disk.
    pub fn retention(&self) -> Result<Vec<Retention>> {
        let core = self.core.enter().ok_or_else(crate::Error::closed)?;
        Ok(core.tree(RULES_SHARD).expiry(&core.forest, self.head().seq)?.rules())
    }
}
