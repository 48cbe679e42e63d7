//! What a store tells the controller.

use serde::{Deserialize, Serialize};
use shardroot_types::Seq;

use crate::records::{Move, Retirement};
use crate::{Positions, Spread};

/// A store's sizes and load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Weights {
    /// Those that it serves.
    pub ranges: Vec<Weight>,
    /// Its commits since it was last asked.
    pub load: Spread,
    /// What commits may still fill.
    pub free_bytes: u64,
    /// The most shards that a new copy would get.
    pub most_shards: u32,
    /// Whether under an eighth of its shards are free.
    pub lacks_shards: bool,
    /// The move to it.
    pub incoming: Option<Move>,
    /// The positions of its other parts: sealed, left or stale ones.
    pub idle: Positions,
    /// Whether it waits to be reconciled.
    pub is_held: bool,
    /// How far its retirement has come, and since which `seq`.
    pub retirement: Option<(Retirement, Seq)>,
    /// History is no longer owed up to this.
    pub expired: Seq,
}

/// A range's size.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Weight {
    /// Its deed's.
    pub positions: Positions,
    /// The same.
    pub tenure: Seq,
    /// Its copy's.
    pub shards: u32,
    /// On disk. If it shares its copy, this is an estimate.
    pub bytes: u64,
    /// Where those lie, if it is large.
    pub spread: Option<Spread>,
    /// Whether its last move is long enough ago.
    pub is_rested: bool,
}
