//! The part of a store that a dump takes.

use crate::{Bytes, Item, Result, Scan, ShardId};
pub use shardroot_types::Selection;

use super::{Sieve, Snapshot};

/// Scans that give each of a selection's keys once, by shard and key. It ends after an error.
///
/// There may be thousands of prefixes for each of thousands of shards, and nearly all such pairs have
/// no key. So it reads the snapshot to go from one that has any to the next.
pub struct Selected {
    snapshot: Snapshot,
    /// Those that are left, last first.
    shards: Vec<ShardId>,
    /// Sorted. None begins with another.
    prefixes: Vec<Bytes>,
    /// The first that is left for the next shard.
    at: usize,
}

impl Snapshot {
    /// The scans of a selection.
    pub fn select(&self, selection: &Selection) -> Result<Selected> {
        let sieve = Sieve::from(selection.clone());
        sieve.check(self.info().shards)?;
        let mut prefixes = sieve.prefixes().to_vec();
        prefixes.extend(prefixes.is_empty().then(Bytes::new));
        let mut chosen = self.written_shards();
        chosen.retain(|&shard| sieve.has_shard(shard));
        chosen.reverse();
        Ok(Selected { snapshot: self.clone(), shards: chosen, prefixes, at: 0 })
    }

    /// The key that a dump of `selection` ends with, and its shard.
    pub fn last_key(&self, selection: &Selection) -> Result<Option<(ShardId, Bytes)>> {
        let Selected { shards, prefixes, .. } = self.select(selection)?;
        for shard in shards {
            let (snapshot, prefixes) = (self.clone(), prefixes.clone());
            let ranges = Selected { snapshot, shards: vec![shard], prefixes, at: 0 };
            for range in Vec::from_iter(ranges).into_iter().rev() {
                if let Some(item) = self.items(Scan { reverse: true, limit: 1, ..range? }).next() {
                    return Ok(Some((shard, item?.key)));
                }
            }
        }
        Ok(None)
    }
}

impl Selected {
    /// How many shards it has yet to finish.
    pub fn shards_left(&self) -> usize {
        self.shards.len()
    }

    /// The next prefix that has a key in `shard`. A last one may have none, as a look would save nothing.
    fn next_in(&mut self, shard: ShardId) -> Result<Option<Bytes>> {
        while self.at + 1 < self.prefixes.len() {
            let start = self.prefixes[self.at].clone();
            let first = self.snapshot.scan(Scan { start, ..Scan::all(shard) }.limit(1))?;
            let Some(Item { key, .. }) = first.entries.first() else { return Ok(None) };
            self.at = self.prefixes.partition_point(|it| it < key && !key.starts_with(it));
            if self.prefixes.get(self.at).is_some_and(|prefix| key.starts_with(prefix)) {
                break;
            }
        }
        self.at += 1;
        Ok(self.prefixes.get(self.at - 1).cloned())
    }
}

impl Iterator for Selected {
    type Item = Result<Scan>;

    fn next(&mut self) -> Option<Result<Scan>> {
        loop {
            let shard = *self.shards.last()?;
            match self.next_in(shard) {
                Ok(Some(prefix)) => return Some(Ok(Scan::prefix(shard, prefix))),
                Ok(None) => (_, self.at) = (self.shards.pop(), 0),
                Err(error) => {
                    self.shards.clear();
                    return Some(Err(error));
                }
            }
        }
    }
}
