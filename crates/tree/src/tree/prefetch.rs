//! Overlaps the cache misses of reads.
//!
//! A read is a chain of them, and one alone takes ten times as long as each of several. So the
//! first steps are taken for a whole batch of reads at a time, and the steps into a table for all of
//! a shard's runs. The loops must be tight: a prefetch holds up the instructions behind it until its
//! address is translated, so only those that are close together overlap.

use std::sync::OnceLock;

use super::Tree;
use super::run::Run;
use crate::ShardId;
use crate::prefetch::{prefetch, prefetch_counts};
use crate::table::{TableMeta, key_hash};

/// A read prefetches for this many runs at a time.
pub(super) const TOGETHER: usize = 8;

/// Prefetches the shards of `reads`, and those of their keys that were written lately. Only a get
/// has a key. It waits for no lock.
pub fn prefetch_reads<'a>(
    trees: &[OnceLock<Box<Tree>>],
    reads: impl ExactSizeIterator<Item = (ShardId, Option<&'a [u8]>)> + Clone,
) {
    let slots = reads.clone().filter_map(|(shard, key)| Some((trees.get(shard as usize)?, key)));
    slots.clone().for_each(|(slot, _)| prefetch(slot));
    let trees = slots.filter_map(|(slot, key)| Some((&**slot.get()?, key)));
    trees.clone().for_each(|(tree, _)| prefetch(tree));
    trees.clone().filter(|(_, key)| key.is_none()).for_each(|(tree, _)| tree.pages.prefetch());
    let states = trees.filter_map(|(tree, key)| Some((tree.state.try_read()?, key)));
    for (state, _) in states.clone() {
        prefetch_counts(&state.tables.runs);
        prefetch_counts(&state.memtable);
        prefetch(&*state.memtable);
    }
    let mut memtables = Vec::with_capacity(reads.len());
    memtables.extend(states.map(|(state, key)| (state.memtable.clone(), key)));

    let mut locked = Vec::with_capacity(reads.len());
    locked.extend(
        memtables
            .iter()
            .filter_map(|(memtable, key)| Some((memtable.try_read()?, key.map(key_hash)))),
    );
    let indexes = locked.iter().filter_map(|(it, hash)| Some((&it.log, it.index()?, *hash)));
    indexes.clone().for_each(|(_, index, _)| prefetch(index));
    indexes.clone().for_each(|(log, index, hash)| index.prefetch(log, hash));
    let mut places = Vec::with_capacity(reads.len());
    places.extend(indexes.filter_map(|(log, index, hash)| Some((log, index.guess(hash?)?))));
    places.iter().for_each(|&(log, place)| log.prefetch_chunk(place));
    places.iter().for_each(|&(log, place)| log.prefetch(place));
}

/// The table of each of `runs` that speaks for `key`, if it has one, with its guides prefetched: the
/// directory's entry if the key has an `owner`, and otherwise the top block and a filter.
pub(super) fn prefetched_tables<'r>(
    runs: impl Iterator<Item = &'r Run> + Clone,
    key: &[u8],
    owner: Option<u64>,
) -> Vec<Option<&'r TableMeta>> {
    let middles = runs.clone().map(|run| &run.tables[run.tables.len() / 2]);
    middles.clone().for_each(prefetch);
    middles.for_each(TableMeta::prefetch_parts);
    let tables = Vec::from_iter(runs.map(|run| run.find(key)));
    let pins = tables.iter().flatten().map(|table| &table.pins);
    match owner {
        Some(owner) => pins.for_each(|pins| pins.prefetch_entry(owner)),
        None => {
            pins.clone().for_each(|pins| pins.prefetch_top());
            pins.for_each(|pins| pins.prefetch_guides());
        }
    }
    tables
}
