//! A catalog's pages as release 0.5.0 reads them, for the backups of a partition that may have such a member.

use std::collections::BTreeMap;

use crate::catalog::{Catalog, Overview, ShardPage, ShardState};
use crate::format::serialize;
use crate::legacy::v4_tables;
use crate::tree::TableSet;

impl Catalog {
    /// Whether format 4 can say all that appends must go after.
    pub fn fits_format_4(&self) -> bool {
        self.written().all(|(_, state)| state.tables.numbers.in_format_4().is_some())
    }

    /// Its overview and its pages of shards in that format, if it [fits](Self::fits_format_4).
    pub fn pages_in_format_4(&self) -> Option<Vec<Vec<u8>>> {
        let shards =
            self.shards.iter().map(|page| page.as_deref().map_or(Some(Vec::new()), shards));
        std::iter::once(Some(overview(&self.overview))).chain(shards).collect()
    }
}

/// The fields that format 5 has added are its last.
fn overview(overview: &Overview) -> Vec<u8> {
    let (mut bytes, mut added) = (Vec::new(), Vec::new());
    serialize(overview, &mut bytes);
    serialize(&(&overview.landmarks, overview.elapsed), &mut added);
    bytes.strip_suffix(&added[..]).expect("no field has been added since").into()
}

fn shards(page: &ShardPage) -> Option<Vec<u8>> {
    let states = page.iter().map(|(shard, state)| {
        let ShardState { root, flushed_seq, flushed_root, tables, logs, .. } = state;
        let TableSet { runs, settled, expiry, numbers } = tables;
        let runs = Vec::from_iter(runs.iter().map(v4_tables::Run::from));
        let tables = (runs, settled, expiry, numbers.in_format_4()?);
        Some((shard, (root, flushed_seq, flushed_root, tables, logs)))
    });
    let mut bytes = Vec::new();
    serialize(&states.collect::<Option<BTreeMap<_, _>>>()?, &mut bytes);
    Some(bytes)
}
