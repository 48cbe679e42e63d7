//! Shard roots, and the hash tree that makes one global root of them.
//!
//! Every hash is keyed BLAKE3, and the key names its domain and version. `docs/format.md` has the
//! same rules in prose, with a test vector.

use std::fmt;
use std::str::FromStr;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Seq, ShardId};

const OPS: [u8; 32] = domain("shardroot 1 ops");
const CHAIN: [u8; 32] = domain("shardroot 1 chain");
const NODE: [u8; 32] = domain("shardroot 1 node");
const GLOBAL: [u8; 32] = domain("shardroot 1 global");

const fn domain(name: &str) -> [u8; 32] {
    let mut key = [0; 32];
    key.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
    key
}

/// A 32-byte hash, shown as hex. The default, all zeros, is the root of a shard never written.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Root(pub [u8; 32]);

/// A global root, and the last `seq` that it covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The last commit in it.
    pub seq: Seq,
    /// The global root.
    pub root: Root,
}

impl Root {
    /// The shard root that follows this one when commit `seq` applies the encoded `ops`.
    pub fn advance(self, seq: Seq, ops: &[u8]) -> Root {
        let mut input = [0; 72];
        input[..32].copy_from_slice(&self.0);
        input[32..40].copy_from_slice(&seq.to_le_bytes());
        input[40..].copy_from_slice(&hash(&OPS, ops).0);
        hash(&CHAIN, &input)
    }

    /// The global root that `path` leads to, if this is the root of `shard` out of `shards`.
    /// `None` if the shard or the path's length does not fit that count.
    pub fn climb(self, shard: ShardId, shards: u32, path: &[Root]) -> Option<Root> {
        if shard >= shards || path.len() != shards.checked_next_power_of_two()?.ilog2() as usize {
            return None;
        }
        let top = path.iter().enumerate().fold(self, |node, (level, &sibling)| {
            if (shard >> level) & 1 == 0 { join(node, sibling) } else { join(sibling, node) }
        });
        Some(global(shards, top))
    }
}

fn hash(domain: &[u8; 32], input: &[u8]) -> Root {
    Root(blake3::keyed_hash(domain, input).into())
}

fn join(left: Root, right: Root) -> Root {
    hash(&NODE, [left.0, right.0].as_flattened())
}

fn global(shards: u32, top: Root) -> Root {
    hash(&GLOBAL, &[&shards.to_le_bytes()[..], &top.0].concat())
}

/// A complete binary tree over the shard roots, padded with empty ones to a power of two.
#[derive(Clone)]
pub struct HashTree {
    shards: u32,
    /// Node 1 is the top, and node `n` has children `2n` and `2n + 1`.
    nodes: Vec<Root>,
}

impl HashTree {
    /// The tree of a store in which no shard was written.
    pub fn new(shards: u32) -> Self {
        let mut first = shards.next_power_of_two() as usize;
        let mut nodes = vec![Root::default(); 2 * first];
        while first > 1 {
            let parent = join(nodes[first], nodes[first]);
            nodes[first / 2..first].fill(parent);
            first /= 2;
        }
        Self { shards, nodes }
    }

    /// Sets some shards' roots and rehashes the paths above them. In shard order, each node is
    /// hashed once.
    pub fn update(&mut self, roots: impl IntoIterator<Item = (ShardId, Root)>) {
        let mut dirty = Vec::new();
        for (shard, root) in roots {
            let leaf = self.leaf(shard);
            self.nodes[leaf] = root;
            dirty.push(leaf);
        }
        while dirty.first().is_some_and(|&node| node > 1) {
            dirty.iter_mut().for_each(|node| *node /= 2);
            dirty.dedup();
            for &node in &dirty {
                self.nodes[node] = join(self.nodes[2 * node], self.nodes[2 * node + 1]);
            }
        }
    }

    /// The shard count.
    pub fn shards(&self) -> u32 {
        self.shards
    }

    /// The global root.
    pub fn root(&self) -> Root {
        global(self.shards, self.nodes[1])
    }

    /// One shard's root.
    pub fn shard_root(&self, shard: ShardId) -> Root {
        self.nodes[self.leaf(shard)]
    }

    /// The siblings on the way up from `shard`, lowest first. [`Root::climb`] checks them.
    pub fn path(&self, shard: ShardId) -> Vec<Root> {
        let leaf = self.leaf(shard);
        (0..leaf.ilog2()).map(|level| self.nodes[(leaf >> level) ^ 1]).collect()
    }

    /// The `height` levels under node `top`, as a tree of their own.
    fn under(&self, top: usize, height: u32) -> HashTree {
        let levels = (0..=height).flat_map(|level| &self.nodes[top << level..(top + 1) << level]);
        let nodes = [&Root::default()].into_iter().chain(levels).copied().collect();
        HashTree { shards: 1 << height, nodes }
    }

    fn leaf(&self, shard: ShardId) -> usize {
        self.nodes.len() / 2 + shard as usize
    }
}

/// A [`HashTree`] cut below its top, so that several cores can each rehash a branch.
pub(crate) struct SplitTree {
    shards: u32,
    /// Each has `1 << height` leaves, numbered from 0.
    branches: Vec<Mutex<HashTree>>,
    height: u32,
    /// Its leaves are the branches' tops.
    crown: Mutex<HashTree>,
}

impl SplitTree {
    const MOST_BRANCHES: usize = 16;

    pub fn new(whole: &HashTree) -> Self {
        let leaves = whole.nodes.len() / 2;
        let count = leaves.min(Self::MOST_BRANCHES);
        let height = (leaves / count).ilog2();
        let branches = (count..2 * count).map(|top| whole.under(top, height).into()).collect();
        Self { shards: whole.shards, branches, height, crown: whole.under(1, count.ilog2()).into() }
    }

    /// Shards with the same number here are on one branch.
    pub fn branch_of(&self, shard: ShardId) -> u32 {
        shard >> self.height
    }

    /// Gives some shards of one branch, in order, the roots that `next` makes of their present ones.
    pub fn advance<T>(
        &self,
        changes: &[T],
        shard: impl Fn(&T) -> ShardId,
        next: impl Fn(&T, Root) -> Root,
    ) -> Vec<Root> {
        let Some(number) = changes.first().map(|it| self.branch_of(shard(it))) else {
            return Vec::new();
        };
        let leaf = |change: &T| shard(change) - (number << self.height);
        let mut branch = self.branches[number as usize].lock();
        let roots: Vec<_> =
            changes.iter().map(|it| next(it, branch.shard_root(leaf(it)))).collect();
        branch.update(changes.iter().map(leaf).zip(roots.iter().copied()));
        roots
    }

    /// The global root. No branch may be advancing.
    pub fn root(&self) -> Root {
        let mut crown = self.crown.lock();
        let tops = (0..).zip(self.branches.iter().map(|branch| branch.lock().nodes[1]));
        let moved: Vec<_> = tops.filter(|&(at, top)| crown.shard_root(at) != top).collect();
        crown.update(moved);
        global(self.shards, crown.nodes[1])
    }
}

impl fmt::Display for Root {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Root {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Root {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Root)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_split_tree_has_the_whole_ones_root() {
        for shards in [1, 2, 3, 16, 17, 100, 4096] {
            let mut whole = HashTree::new(shards);
            whole.update([(shards / 2, Root([7; 32]))]);
            let split = SplitTree::new(&whole);
            let next = |&shard: &ShardId, root: Root| root.advance(shard.into(), b"ops");
            for stride in [1, 3, 61] {
                let dirty: Vec<ShardId> = (0..shards).step_by(stride).collect();
                for branch in dirty.chunk_by(|&a, &b| split.branch_of(a) == split.branch_of(b)) {
                    split.advance(branch, |&shard| shard, next);
                }
                for shard in dirty {
                    whole.update([(shard, next(&shard, whole.shard_root(shard)))]);
                }
                assert_eq!(split.root(), whole.root(), "{shards} shards, one in {stride}");
            }
        }
    }
}
