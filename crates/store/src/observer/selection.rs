//! The part of a store that a dump takes.

use crate::{Bytes, Result, Scan, ShardId};

use super::Snapshot;

/// The keys that are in any of `shards` and begin with any of `prefixes`. An empty list allows all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Selection {
    /// The shards.
    pub shards: Vec<ShardId>,
    /// The prefixes. They may overlap.
    pub prefixes: Vec<Bytes>,
}

impl Snapshot {
    /// Scans that give each of the selected keys once, by shard and key.
    pub fn select(&self, selection: &Selection) -> Result<Vec<Scan>> {
        let Selection { mut shards, mut prefixes } = selection.clone();
        shards.iter().try_for_each(|&shard| super::get(shard, b"").validate(self.info().shards))?;
        shards.sort_unstable();
        prefixes.extend(prefixes.is_empty().then(Bytes::new));
        prefixes.sort_unstable();
        prefixes.dedup_by(|longer, shorter| longer.starts_with(shorter));
        let mut chosen = self.written_shards();
        chosen.retain(|shard| shards.is_empty() || shards.binary_search(shard).is_ok());
        let scans = |shard| prefixes.iter().map(move |prefix| Scan::prefix(shard, prefix.clone()));
        Ok(chosen.into_iter().flat_map(scans).collect())
    }
}
