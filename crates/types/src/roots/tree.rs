//! The hash tree over all shard roots.

use super::{NODE, Root, global, join, lanes};
use crate::ShardId;
use crate::prefetch::prefetch;

/// A complete binary tree over the shard roots, padded with empty ones to a power of two.
#[derive(Clone)]
pub struct HashTree {
    shards: u32,
    /// Node 1 is the top, and node `n` has children `2n` and `2n + 1`.
    nodes: Vec<[u8; 32]>,
}

impl HashTree {
    /// The tree of a store in which no shard was written.
    pub fn new(shards: u32) -> Self {
        let mut first = shards.next_power_of_two() as usize;
        let mut nodes = vec![Root::default().0; 2 * first];
        while first > 1 {
            let parent = join(Root(nodes[first]), Root(nodes[first]));
            nodes[first / 2..first].fill(parent.0);
            first /= 2;
        }
        Self { shards, nodes }
    }

    /// Sets some shards' roots and rehashes the paths above them. In shard order, each node is
    /// hashed once.
    pub fn update(&mut self, roots: impl IntoIterator<Item = (ShardId, Root)>) {
        let roots = roots.into_iter();
        let mut dirty = Vec::with_capacity(roots.size_hint().0);
        for (shard, root) in roots {
            let leaf = self.leaf(shard);
            self.nodes[leaf] = root.0;
            dirty.push(leaf);
        }
        while dirty.first().is_some_and(|&node| node > 1) {
            dirty.iter_mut().for_each(|node| *node /= 2);
            dirty.dedup();
            let (pairs, _) = self.nodes.as_chunks::<2>();
            let children: Vec<_> = dirty.iter().map(|&node| pairs[node].as_flattened()).collect();
            for (&node, hash) in dirty.iter().zip(lanes::hash_all(&NODE, &children)) {
                self.nodes[node] = hash.0;
            }
        }
    }

    /// The shard count.
    pub fn shards(&self) -> u32 {
        self.shards
    }

    /// The global root.
    pub fn root(&self) -> Root {
        global(self.shards, Root(self.nodes[1]))
    }

    /// One shard's root.
    pub fn shard_root(&self, shard: ShardId) -> Root {
        Root(self.nodes[self.leaf(shard)])
    }

    /// The roots of shards that are about to be [updated](Self::update). It prefetches the nodes
    /// above them, which have mostly left the cache since they were last used.
    pub fn shard_roots(&self, shards: impl Iterator<Item = ShardId> + Clone) -> Vec<Root> {
        let mut last = 0;
        for leaf in shards.clone().map(|shard| self.leaf(shard)) {
            let path =
                (0..leaf.ilog2()).take_while(|level| leaf >> level >> 1 != last >> level >> 1);
            path.for_each(|level| prefetch(&self.nodes.as_chunks::<2>().0[leaf >> level >> 1]));
            last = leaf;
        }
        shards.map(|shard| self.shard_root(shard)).collect()
    }

    /// The siblings on the way up from `shard`, lowest first. [`Root::climb`] checks them.
    pub fn path(&self, shard: ShardId) -> Vec<Root> {
        let leaf = self.leaf(shard);
        (0..leaf.ilog2()).map(|level| Root(self.nodes[(leaf >> level) ^ 1])).collect()
    }

    fn leaf(&self, shard: ShardId) -> usize {
        self.nodes.len() / 2 + shard as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shards_path_leads_to_the_root_after_an_update() {
        for shards in [1, 2, 3, 16, 17, 100, 4096] {
            let mut tree = HashTree::new(shards);
            for stride in [1, 3, 61] {
                let next = |shard: ShardId| Root::default().advance(shard.into(), &[stride as u8]);
                tree.update((0..shards).step_by(stride).map(|shard| (shard, next(shard))));
                assert_eq!(tree.shard_root(0), next(0));
                for shard in 0..shards {
                    let root = tree.shard_root(shard).climb(shard, shards, &tree.path(shard));
                    assert_eq!(root, Some(tree.root()), "{shards} shards, one in {stride}");
                }
            }
        }
    }
}
