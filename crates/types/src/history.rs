//! What names a store, and what a feed or a dump gives of it.

use serde::{Deserialize, Serialize};

use crate::{Bytes, Op, Seq, ShardId};

/// What identifies a store. Cursors and backups carry it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Info {
    /// Drawn when the store was made, and shared by its replicas and restores.
    pub id: u128,
    /// A restore or a forced recovery starts a new one, since it may give old `seq`s to new commits.
    pub epoch: u64,
    /// The shard count.
    pub shards: u32,
}

/// One commit, as it was applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Its `seq`.
    pub seq: Seq,
    /// The leader's wall time when its batch was made, in microseconds since 1970. While that clock is
    /// behind the date of an earlier commit, this stays at that date.
    pub wall_micros: u64,
    /// Its operations, in its own order. `add` and `append` have become puts.
    pub ops: Vec<Op>,
}

/// The keys that are in any of `shards` and begin with any of `prefixes`. An empty list allows all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Selection {
    /// The shards.
    pub shards: Vec<ShardId>,
    /// The prefixes. They may overlap.
    pub prefixes: Vec<Bytes>,
}
