//! Which shards a commit touches.

use rand::prelude::*;
use rand_distr::weighted::WeightedAliasIndex;
use shardroot_store::ShardId;

const ZIPF_EXPONENT: f64 = 0.99;

/// Draws shards by popularity.
pub(super) struct Shards {
    count: u32,
    weighted: WeightedAliasIndex<f64>,
}

impl Shards {
    pub fn even(count: u32) -> Self {
        Self::weighted(vec![1.0; count as usize])
    }

    /// Popular shards are scattered, so that they share no more of the hash tree than chance gives.
    pub fn zipf(count: u32) -> Self {
        let mut weights: Vec<_> =
            (1..=count).map(|rank| f64::from(rank).powf(-ZIPF_EXPONENT)).collect();
        weights.shuffle(&mut SmallRng::seed_from_u64(0));
        Self::weighted(weights)
    }

    fn weighted(weights: Vec<f64>) -> Self {
        let count = weights.len() as u32;
        Self { count, weighted: WeightedAliasIndex::new(weights).expect("a store has shards") }
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn draw(&self, rng: &mut SmallRng) -> ShardId {
        self.weighted.sample(rng) as ShardId
    }

    /// `first`, then others up to `wanted` distinct shards, as far as the store has that many.
    pub fn distinct(&self, first: ShardId, wanted: u32, rng: &mut SmallRng) -> Vec<ShardId> {
        let wanted = wanted.min(self.count) as usize;
        let mut shards = Vec::with_capacity(wanted);
        shards.push(first);
        if wanted > 8 {
            let others = rand::seq::index::sample(rng, self.count as usize - 1, wanted - 1);
            shards.extend(others.into_iter().map(|gap| (first + 1 + gap as u32) % self.count));
        }
        while shards.len() < wanted {
            let shard = self.draw(rng);
            if !shards.contains(&shard) {
                shards.push(shard);
            }
        }
        shards
    }
}
