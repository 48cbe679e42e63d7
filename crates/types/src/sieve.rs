//! Which operations a feed keeps.

use std::ops::Bound;

use crate::retention::pattern;
use crate::{Bytes, Change, Op, Read, Result, Selection, ShardId, prefix_end};

/// A [`Selection`] in the form for testing operations. The default keeps all.
#[derive(Clone, Debug, Default)]
pub struct Sieve {
    /// Sorted. Empty for all.
    shards: Vec<ShardId>,
    /// Sorted, and none begins with another. Empty for all.
    prefixes: Vec<Bytes>,
}

/// The keys that an operation may change: one, or a range that may have no end.
pub struct Span<'a> {
    /// The lowest.
    pub first: &'a [u8],
    /// What all are below. It is included only for a single key.
    pub end: Bound<Bytes>,
}

impl<'a> Span<'a> {
    /// `None` for an operation that is about rules, and changes no key.
    pub fn of(op: &'a Op) -> Option<Self> {
        let range = |first, end: Option<Bytes>| Self {
            first,
            end: end.map_or(Bound::Unbounded, Bound::Excluded),
        };
        match op {
            Op::Put { key, .. } | Op::PutAt { key, .. } | Op::Delete { key, .. } => {
                Some(Self { first: key, end: Bound::Included(key.clone()) })
            }
            Op::DeleteRange { start, end, .. } => Some(range(start, end.clone())),
            Op::Expire { pattern, .. } => {
                let start = pattern::prefix(pattern);
                Some(range(start, prefix_end(start.to_vec())))
            }
            Op::SetRetention { .. } | Op::Backdate { .. } => None,
            Op::Add { .. } | Op::Append { .. } | Op::DeleteAfter { .. } | Op::PutWith { .. } => {
                unreachable!("these are logged as puts")
            }
        }
    }

    /// Whether `key`, which is above the first, is in it.
    pub fn reaches(&self, key: &[u8]) -> bool {
        match &self.end {
            Bound::Included(_) => false,
            Bound::Excluded(end) => key < end,
            Bound::Unbounded => true,
        }
    }
}

impl Sieve {
    /// Keeps all keys of `shards`, or of all shards if none is given.
    pub fn of_shards(shards: &[ShardId]) -> Self {
        Selection { shards: shards.to_vec(), prefixes: Vec::new() }.into()
    }

    /// The shards that it keeps, or none for all.
    pub fn shards(&self) -> &[ShardId] {
        &self.shards
    }

    /// The prefixes that it keeps, or none for all.
    pub fn prefixes(&self) -> &[Bytes] {
        &self.prefixes
    }

    /// Fails if it names a shard that a store of `count` lacks.
    pub fn check(&self, count: u32) -> Result<()> {
        self.shards
            .iter()
            .try_for_each(|&shard| Read::Get { shard, key: Bytes::new() }.validate(count))
    }

    /// Whether it keeps any key of `shard`.
    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.shards.is_empty() || self.shards.binary_search(&shard).is_ok()
    }

    /// `change` with only the operations that may change a selected key, unless it has none.
    pub fn sift(&self, change: &Change) -> Option<Change> {
        let ops = Vec::from_iter(change.ops.iter().filter(|op| self.keeps(op)).cloned());
        (!ops.is_empty()).then(|| Change { ops, ..*change })
    }

    fn keeps(&self, op: &Op) -> bool {
        let meets = |span: Span| {
            let (below, above) =
                self.prefixes.split_at(self.prefixes.partition_point(|it| it <= span.first));
            below.last().is_some_and(|it| span.first.starts_with(it))
                || above.first().is_some_and(|it| span.reaches(it))
        };
        self.has_shard(op.shard()) && (self.prefixes.is_empty() || Span::of(op).is_some_and(meets))
    }
}

impl From<Selection> for Sieve {
    fn from(Selection { mut shards, mut prefixes }: Selection) -> Self {
        shards.sort_unstable();
        shards.dedup();
        prefixes.sort_unstable();
        prefixes.dedup_by(|longer, shorter| longer.starts_with(shorter));
        Self { shards, prefixes }
    }
}
