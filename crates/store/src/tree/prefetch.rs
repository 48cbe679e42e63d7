//! Overlaps the cache misses of reads.
//!
//! A read is a chain of them, and one alone takes ten times as long as each of several. So the
//! first steps are taken for a whole batch of reads at a time, and the steps into a table for all of
//! a shard's runs. The loops must be tight: a prefetch holds up the instructions behind it until its
//! address is translated, so only those that are close together overlap.

use std::sync::OnceLock;

use super::Tree;
use super::run::Run;
use crate::Read;
use crate::prefetch::{prefetch, prefetch_counts};
use crate::table::{TableMeta, key_hash};

/// Prefetches the shards of `reads`, and the keys of their gets that were written lately. It waits
/// for no lock.
pub(crate) fn prefetch_reads(trees: &[OnceLock<Box<Tree>>], reads: &[Read]) {
    let slots = reads.iter().filter_map(|read| Some((trees.get(read.shard() as usize)?, read)));
    slots.clone().for_each(|(slot, _)| prefetch(slot));
    let trees = slots.filter_map(|(slot, read)| Some((&**slot.get()?, read)));
    trees.clone().for_each(|(tree, _)| prefetch(tree));
    let states = trees.filter_map(|(tree, read)| Some((tree.state.try_read()?, read)));
    for (state, _) in states.clone() {
        prefetch_counts(&state.tables.runs);
        prefetch_counts(&state.memtable);
        prefetch(&*state.memtable);
    }
    let mut memtables = Vec::with_capacity(reads.len());
    memtables.extend(states.map(|(state, read)| (state.memtable.clone(), read)));

    let mut locked = Vec::with_capacity(reads.len());
    locked.extend(memtables.iter().filter_map(|(memtable, read)| {
        let hash = if let Read::Get { key, .. } = read { Some(key_hash(key)) } else { None };
        Some((memtable.try_read()?, hash))
    }));
    let indexes = locked.iter().filter_map(|(it, hash)| Some((&it.log, it.index()?, *hash)));
    indexes.clone().for_each(|(_, index, _)| prefetch(index));
    indexes.clone().for_each(|(log, index, hash)| index.prefetch(log, hash));
    let mut places = Vec::with_capacity(reads.len());
    places.extend(indexes.filter_map(|(log, index, hash)| Some((log, index.guess(hash?)?))));
    places.iter().for_each(|&(log, place)| log.prefetch_chunk(place));
    places.iter().for_each(|&(log, place)| log.prefetch(place));
}

/// The table of each of `runs` that speaks for `key`, if it has one, with its guides prefetched.
pub(super) fn prefetched_tables<'r>(runs: &'r [Run], key: &[u8]) -> Vec<&'r TableMeta> {
    let middles = runs.iter().map(|run| &run.tables[run.tables.len() / 2]);
    middles.clone().for_each(prefetch);
    middles.for_each(TableMeta::prefetch_parts);
    let mut tables = Vec::with_capacity(runs.len());
    tables.extend(runs.iter().filter_map(|run| run.find(key)));
    tables.iter().for_each(|table| table.pins.prefetch_top());
    tables.iter().for_each(|table| table.pins.prefetch_guides());
    tables
}
