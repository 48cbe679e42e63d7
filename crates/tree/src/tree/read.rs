//! A tree at one instant, and point reads of it.

use std::sync::Arc;

use parking_lot::{RwLock, RwLockReadGuard};

use super::memtable::{Memtable, indexed};
use super::prefetch::prefetched_tables;
use super::{Forest, TableSet};
use crate::table::{Moment, Reader, Record, Sought, Step, key_hash};
use crate::{Seq, Versioned};

/// A tree at one instant. A flush or a merge after that changes nothing here.
pub(super) struct View<'a> {
    pub forest: &'a Forest,
    pub reader: Reader<'a>,
    pub tables: TableSet,
    pub flushed: Seq,
    pub memtable: Arc<RwLock<Memtable>>,
}

impl View<'_> {
    pub fn indexed(&self, at: Seq) -> Step<RwLockReadGuard<'_, Memtable>> {
        indexed(&self.memtable, self.forest, (self.reader.shard, self.reader.access), at)
    }

    pub fn get(&self, key: &[u8], at: Seq) -> Step<Option<Versioned>> {
        let (hash, mut below) = (key_hash(key), Moment::default());
        let memtable = self.indexed(at)?;
        if let Some(index) = memtable.index() {
            let log = &memtable.log;
            below = Moment::of(index.floors.below(key, at));
            if let Some(place) = index.find(log, key, hash, at) {
                let (moment, Record { seq: version, value }) = log.record(place);
                let is_live = moment >= below && !index.deletes.hides(key, moment, at);
                let value = value.filter(|_| is_live);
                return Ok(value.map(|value| Versioned { value: log.keep(place, value), version }));
            }
            below = below.max(index.deletes.below(key, at));
        }
        drop(memtable);

        below = below.max(Moment::of(self.tables.expiry.below(key)));
        let sought = Sought::new(key, hash);
        let tables = prefetched_tables(self.tables.runs(), key);
        tables.iter().for_each(|table| sought.prefetch_filter(table));
        let mut tables = tables.into_iter().peekable();
        while let Some(table) = tables.next() {
            if table.horizon <= below.seq {
                continue;
            }
            let probe = self.reader.probe(table, &sought, tables.peek().is_none())?;
            if let Some((version, value)) = probe.record {
                let value = value.filter(|_| Moment::of(version) >= below);
                return Ok(value.map(|value| Versioned { value, version }));
            }
            below = below.max(probe.below);
        }
        Ok(None)
    }
}
