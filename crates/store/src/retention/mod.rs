//! Retention: rules by which the store itself deletes old keys of a kind.
//!
//! A rule is saved by a commit, in shard 0, so every copy and backup has it. Whichever copy takes
//! commits carries it out with further commits, of one operation for each shard that has something
//! due. No copy deletes anything on its own, so roots and feeds agree on what went.

mod expirer;
mod load_passes;
mod pass;
mod search;

pub(crate) use expirer::Expirer;
pub(crate) use pass::{Passes, Saved, gap};
pub(crate) use shardroot_tree::retention::*;
