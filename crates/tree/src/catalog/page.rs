//! The written shards among 64 that follow one another.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};

use super::ShardState;
use crate::ShardId;

/// Shards in a page.
pub(super) const PAGE_SHARDS: u32 = u64::BITS;

/// It is stored as a map. In memory, a shard's place is counted and not searched for, since each
/// step of a search would miss the cache, for each part of each batch.
#[derive(Clone, Default, Deserialize)]
#[serde(from = "BTreeMap<ShardId, ShardState>")]
pub struct ShardPage {
    /// A bit for each shard in `states`.
    written: u64,
    /// In order.
    states: Vec<(ShardId, ShardState)>,
}

impl ShardPage {
    /// The state of `shard`, if it was ever written.
    pub fn get(&self, shard: ShardId) -> Option<&ShardState> {
        (self.written & bit(shard) != 0).then(|| &self.states[self.place(shard)].1)
    }

    /// The state of `shard`, which counts as written from now on.
    pub fn get_or_insert(&mut self, shard: ShardId) -> &mut ShardState {
        let place = self.place(shard);
        if self.written & bit(shard) == 0 {
            self.written |= bit(shard);
            self.states.insert(place, (shard, ShardState::default()));
        }
        &mut self.states[place].1
    }

    /// The shards that were written, in order.
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, &ShardState)> {
        self.states.iter().map(|(shard, state)| (*shard, state))
    }

    fn place(&self, shard: ShardId) -> usize {
        (self.written & (bit(shard) - 1)).count_ones() as usize
    }
}

fn bit(shard: ShardId) -> u64 {
    1 << (shard % PAGE_SHARDS)
}

impl From<BTreeMap<ShardId, ShardState>> for ShardPage {
    fn from(states: BTreeMap<ShardId, ShardState>) -> Self {
        let mut page = Self { written: 0, states: Vec::with_capacity(states.len()) };
        states.into_iter().for_each(|(shard, state)| *page.get_or_insert(shard) = state);
        page
    }
}

impl Serialize for ShardPage {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}
