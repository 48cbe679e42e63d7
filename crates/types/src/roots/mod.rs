//! Shard roots, and the hash tree that makes one global root of them.
//!
//! Every hash is keyed BLAKE3, and the key names its domain and version. `docs/reference/format.md`
//! has the same rules in prose, with a test vector.

mod lanes;
mod tree;

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Seq, ShardId};

pub use tree::HashTree;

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
        hash(&CHAIN, &link(self, seq, hash(&OPS, ops)))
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

/// Does [`Root::advance`] to each of `roots`, for each `seq` and operations in its log.
pub fn advance_all<'a>(
    roots: &mut [Root],
    logs: impl IntoIterator<Item = impl Iterator<Item = (Seq, &'a [u8])>>,
) {
    let (mut seqs, mut ops) =
        (Vec::with_capacity(2 * roots.len()), Vec::with_capacity(2 * roots.len()));
    // Each root, and the entries that it has yet to take in.
    let mut chains = Vec::with_capacity(roots.len());
    for (root, log) in roots.iter_mut().zip(logs) {
        let first = seqs.len();
        for (seq, encoded) in log {
            seqs.push(seq);
            ops.push(encoded);
        }
        chains.extend((seqs.len() > first).then_some((root, first..seqs.len())));
    }
    let digests = lanes::hash_all(&OPS, &ops);
    // A chain's links come one after another, so each round hashes the next link of every chain.
    let mut links = Vec::with_capacity(chains.len());
    while chains.len() >= lanes::FEWEST {
        links.clear();
        links.extend(
            chains.iter().map(|(root, at)| link(**root, seqs[at.start], digests[at.start])),
        );
        for ((root, entries), next) in chains.iter_mut().zip(lanes::hash_all(&CHAIN, &links)) {
            (**root, entries.start) = (next, entries.start + 1);
        }
        chains.retain(|(_, entries)| !entries.is_empty());
    }
    for (root, entries) in chains {
        *root = entries.fold(*root, |root, at| hash(&CHAIN, &link(root, seqs[at], digests[at])));
    }
}

/// What is hashed to make a shard's next root.
fn link(previous: Root, seq: Seq, ops_digest: Root) -> [u8; 72] {
    let mut input = [0; 72];
    input[..32].copy_from_slice(&previous.0);
    input[32..40].copy_from_slice(&seq.to_le_bytes());
    input[40..].copy_from_slice(&ops_digest.0);
    input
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
    fn chains_that_advance_together_end_where_each_would_alone() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in [0, 1, 2, 17, 100] {
            let mut entry = |seq| (seq, (0..rng.usize(..1500)).map(|at| at as u8).collect());
            let logs: Vec<Vec<(Seq, Vec<u8>)>> =
                (0..count).map(|at| (0..(at + 3) * 7 % 23).map(&mut entry).collect()).collect();
            let mut roots: Vec<_> = (0..count).map(|at| Root([at as u8; 32])).collect();
            let alone = |(&root, log): (&Root, &Vec<(Seq, Vec<u8>)>)| {
                log.iter().fold(root, |root, (seq, ops)| root.advance(*seq, ops))
            };
            let expected: Vec<_> = roots.iter().zip(&logs).map(alone).collect();
            let entries = logs.iter().map(|log| log.iter().map(|(seq, ops)| (*seq, &ops[..])));
            advance_all(&mut roots, entries);
            assert_eq!(roots, expected);
        }
    }
}
