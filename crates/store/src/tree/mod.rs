//! One shard's keys: its recent log in memory, over its tables on disk.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::disk::Files;
use crate::format::Extent;
use crate::format::entry::{self, LoggedOp};
use crate::{Item, Page, Result, Root, Scan, Seq, ShardId, Versioned};

/// What the manifest says of one table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableMeta {
    /// The number in its file's name.
    pub id: u64,
    /// The file's length.
    pub size: u64,
    /// Plain BLAKE3 of the file.
    pub hash: Root,
}

/// A shard's tables. A clone is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSet(Vec<TableMeta>);

impl TableSet {
    /// Every table.
    pub fn tables(&self) -> impl Iterator<Item = &TableMeta> {
        self.0.iter()
    }
}

/// What all of a store's shards share.
pub struct Forest {
    files: Arc<Files>,
}

impl Forest {
    /// Keeps recent writes and cached blocks within `memory` bytes.
    pub fn new(files: Arc<Files>, _memory: u64) -> Arc<Self> {
        Arc::new(Self { files })
    }
}

/// How far a read may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// It must not wait for the disk.
    Memory,
    /// It may.
    Disk,
}

/// How a read ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup<T> {
    /// The answer.
    Found(T),
    /// Ask again with [`Reach::Disk`].
    NeedsDisk,
    /// The tables now cover more than the `seq` asked for. Ask again at a later one.
    Gone,
}

/// One shard's keys.
pub struct Tree {
    shard: ShardId,
    flushed_seq: Seq,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    cold: Vec<Extent>,
    log: Vec<u8>,
    indexed: usize,
    keys: BTreeMap<Bytes, Vec<(Seq, Option<Bytes>)>>,
}

impl Tree {
    /// A shard whose `tables` hold everything up to `flushed_seq`, and `cold_log` the rest.
    pub fn new(shard: ShardId, _tables: TableSet, flushed_seq: Seq, cold_log: Vec<Extent>) -> Self {
        Self { shard, flushed_seq, state: Mutex::new(State { cold: cold_log, ..State::default() }) }
    }

    /// Adds whole log entries, with rising `seq`.
    pub fn append(&self, _forest: &Forest, entries: &[u8]) {
        self.state.lock().log.extend_from_slice(entries);
    }

    /// Forgets appended entries above `last_seq`.
    pub fn truncate(&self, _forest: &Forest, last_seq: Seq) {
        let mut state = self.state.lock();
        let kept = entry::entries(&state.log).take_while(|entry| entry.seq <= last_seq);
        let kept = kept.map(|entry| entry.size()).sum();
        state.log.truncate(kept);
        state.keys.clear();
        state.indexed = 0;
    }

    /// Says that the same cold bytes now lie elsewhere.
    pub fn relocate(&self, cold_log: Vec<Extent>) {
        let mut state = self.state.lock();
        if !state.cold.is_empty() {
            state.cold = cold_log;
        }
    }

    /// The value of `key` as of `at`.
    pub fn get(
        &self,
        forest: &Forest,
        key: &[u8],
        at: Seq,
        reach: Reach,
    ) -> Result<Lookup<Option<Versioned>>> {
        self.read(forest, reach, |state| visible(state.keys.get(key)?, at))
    }

    /// A page of `scan` as of `at`.
    pub fn scan(
        &self,
        forest: &Forest,
        scan: &Scan,
        at: Seq,
        reach: Reach,
    ) -> Result<Lookup<Page>> {
        self.read(forest, reach, |state| {
            let mut page = Page::default();
            if scan.end.as_ref().is_some_and(|end| *end <= scan.start) {
                return page;
            }
            let end = scan.end.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
            let mut keys = state.keys.range::<Bytes, _>((Bound::Included(&scan.start), end));
            let mut bytes = 0;
            while let Some((key, all)) = if scan.reverse { keys.next_back() } else { keys.next() } {
                let Some(Versioned { value, version }) = visible(all, at) else { continue };
                if page.entries.len() == scan.limit || bytes > scan.max_bytes {
                    page.cursor = Some(key.clone());
                    break;
                }
                bytes += key.len() + value.len();
                page.entries.push(Item { key: key.clone(), value, version });
            }
            page
        })
    }

    fn read<T>(
        &self,
        forest: &Forest,
        reach: Reach,
        read: impl Fn(&State) -> T,
    ) -> Result<Lookup<T>> {
        let state = &mut *self.state.lock();
        if !state.cold.is_empty() {
            if reach == Reach::Memory {
                return Ok(Lookup::NeedsDisk);
            }
            let (mut log, mut after) = (Vec::new(), self.flushed_seq);
            for &extent in &state.cold {
                let bytes = forest.files.read(extent)?;
                after = entry::check(&bytes, self.shard, after).map_err(|at| {
                    let at = extent.offset + at as u64;
                    extent.file.damaged(format!("bad entry of shard {} at byte {at}", self.shard))
                })?;
                log.extend(bytes);
            }
            state.log.splice(..0, log);
            state.cold.clear();
        }
        for entry in entry::entries(&state.log[state.indexed..]) {
            for op in entry.decoded() {
                let own = Bytes::copy_from_slice;
                let (key, value) = match op {
                    LoggedOp::Put { key, value } => (key, Some(own(value))),
                    LoggedOp::Delete { key } => (key, None),
                    LoggedOp::DeleteRange { start, end, before_seq } => {
                        for (key, all) in state.keys.range_mut(own(start)..) {
                            if end.is_some_and(|end| &key[..] >= end) {
                                break;
                            }
                            if all.last().is_some_and(|(seq, _)| *seq < before_seq) {
                                all.push((entry.seq, None));
                            }
                        }
                        continue;
                    }
                };
                state.keys.entry(own(key)).or_default().push((entry.seq, value));
            }
        }
        state.indexed = state.log.len();
        Ok(Lookup::Found(read(state)))
    }
}

fn visible(all: &[(Seq, Option<Bytes>)], at: Seq) -> Option<Versioned> {
    let (version, value) = all.iter().rfind(|(seq, _)| *seq <= at)?;
    Some(Versioned { value: value.clone()?, version: *version })
}
