//! A partition's index: the bound and the location of each of its data blocks.
//!
//! ```text
//! plain  = block of  bound -> location
//! packed = block of  bound -> location (shared:varint suffix_length:varint suffix length:varint)*
//! ```
//!
//! All the indexes of a store should fit in memory. So a packed one has an entry only for every
//! sixteenth data block. Each of the others lies after the one before, and shares the start of its bound.

use std::iter::successors;

use bytes::Bytes;

use super::block::{Block, Builder, shared_prefix};
use super::{Edge, Location};
use crate::format::entry::{put_bytes, put_varint, take_bytes, take_varint};

const GROUP: usize = 16;

#[derive(Clone, Default)]
pub(super) struct Index {
    block: Block,
    /// The data blocks that each entry but the last stands for.
    group: usize,
    len: usize,
}

/// A data block within its group.
struct Member<'a> {
    /// Its bound is so many bytes of the one before, and then the `suffix`.
    shared: usize,
    suffix: &'a [u8],
    location: Location,
    rest: &'a [u8],
}

impl<'a> Member<'a> {
    fn next(&self) -> Option<Self> {
        let mut rest = self.rest;
        let (shared, suffix) = (take_varint(&mut rest)? as usize, take_bytes(&mut rest)?);
        let location = Location { offset: self.location.end(), len: take_varint(&mut rest)? };
        Some(Self { shared, suffix, location, rest })
    }
}

impl Index {
    pub fn plain(block: Block) -> Self {
        Self { group: 1, len: block.len(), block }
    }

    pub fn packed(block: Block) -> Option<Self> {
        let last = block.len().checked_sub(1)?;
        let index = Self { block, group: GROUP, len: 0 };
        Some(Self { len: last * GROUP + index.members(last).count(), ..index })
    }

    /// The packed form of a `plain` one that was just built, if that is smaller.
    pub fn pack(plain: &[u8]) -> Option<Vec<u8>> {
        let (index, mut builder) =
            (Self::plain(Block::parse(Bytes::copy_from_slice(plain))?), Builder::default());
        let all = (0..index.len).map(|at| Some((index.key(at), index.location(at)?)));
        for group in all.collect::<Option<Vec<_>>>()?.chunks(GROUP) {
            builder.add(&group[0].0, |out| {
                group[0].1.encode(out);
                for ((before, earlier), (bound, location)) in group.iter().zip(&group[1..]) {
                    assert_eq!(earlier.end(), location.offset, "data blocks lie end to end");
                    let shared = shared_prefix(before, bound);
                    put_varint(out, shared as u64);
                    put_bytes(out, &bound[shared..]);
                    put_varint(out, location.len);
                }
            });
        }
        let mut packed = Vec::new();
        builder.finish(&mut packed);
        (packed.len() < plain.len()).then_some(packed)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn memory(&self) -> usize {
        size_of::<Self>() + self.block.bytes().len()
    }

    /// They end early if they are malformed. The first one's bound shares the block's prefix.
    fn members(&self, group: usize) -> impl Iterator<Item = Member<'_>> {
        let ((suffix, mut rest), shared) = (self.block.entry(group), self.block.prefix().len());
        let first =
            Location::decode(&mut rest).map(|location| Member { shared, suffix, location, rest });
        successors(first, Member::next).take(self.group)
    }

    /// Where data block number `at` is, unless its entry is malformed.
    pub fn location(&self, at: usize) -> Option<Location> {
        Some(self.members(at / self.group).nth(at % self.group)?.location)
    }

    /// The bound of data block number `at`.
    pub fn key(&self, at: usize) -> Vec<u8> {
        let mut key = Vec::with_capacity(128);
        key.extend_from_slice(self.block.prefix());
        for member in self.members(at / self.group).take(at % self.group + 1) {
            key.truncate(member.shared);
            key.extend_from_slice(member.suffix);
        }
        key
    }

    /// How many bounds are lower than `key`.
    pub fn rank(&self, key: &[u8]) -> usize {
        let Some(group) = self.block.rank(key).checked_sub(1) else { return 0 };
        // What `key` has in common with the last bound that was lower.
        let mut matched = shared_prefix(self.block.prefix(), key);
        let is_lower = |member: &Member<'_>| {
            if member.shared != matched {
                return member.shared > matched;
            }
            let rest = &key[matched..];
            matched += shared_prefix(member.suffix, rest);
            member.suffix < rest
        };
        group * self.group + self.members(group).take_while(is_lower).count()
    }

    /// How many bounds lie below `edge`.
    pub fn below(&self, edge: &Edge) -> usize {
        edge.key().map_or(self.len, |key| self.rank(key))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::forms::tests::any_key;
    use super::*;

    proptest! {
        #[test]
        fn both_forms_read_like_a_list(
            start in any_key(),
            ends in prop::collection::btree_set(any_key(), 1..70),
            others in prop::collection::vec(any_key(), 8),
        ) {
            let keys = Vec::from_iter(ends.iter().map(|end| [&start[..], end].concat()));
            let location = |at: usize| Location { offset: 1000 * (at * at) as u64, len: 1000 * (2 * at + 1) as u64 };
            let (mut builder, mut plain) = (Builder::default(), Vec::new());
            keys.iter().enumerate().for_each(|(at, key)| builder.add(key, |out| location(at).encode(out)));
            builder.finish(&mut plain);
            let parse = |bytes: Vec<u8>| Block::parse(bytes.into()).unwrap();
            let packed = Index::pack(&plain).map(|it| Index::packed(parse(it)).unwrap());
            prop_assert!(packed.is_some() || keys.len() < 3);
            for index in packed.into_iter().chain([Index::plain(parse(plain))]) {
                prop_assert_eq!(index.len(), keys.len());
                for (at, key) in keys.iter().enumerate() {
                    prop_assert_eq!((&index.key(at), index.location(at)), (key, Some(location(at))));
                    let near = others.iter().flat_map(|it| [[&key[..it.len().min(key.len())], it].concat(), key[..key.len().saturating_sub(it.len())].to_vec()]);
                    for sought in near.chain([key.clone(), [key, &b"\0"[..]].concat()]) {
                        prop_assert_eq!(index.rank(&sought), keys.partition_point(|it| *it < sought));
                    }
                }
            }
        }
    }
}
