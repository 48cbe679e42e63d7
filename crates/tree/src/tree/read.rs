//! A tree at one instant, and point reads of it.

use std::sync::Arc;

use parking_lot::{RwLock, RwLockReadGuard};

use super::logged::Logged;
use super::memtable::{Memtable, indexed};
use super::prefetch::{TOGETHER, prefetched_tables};
use super::{Forest, Run, TableSet};
use crate::prefetch::prefetch;
use crate::table::{Moment, Reader, Routes, Sought, Step, key_hash};
use crate::{Seq, Versioned};

/// So many runs get a [`Summary`].
const MANY: usize = if cfg!(test) { 2 } else { 8 };

/// A tree at one instant. A flush or a merge after that changes nothing here.
pub(super) struct View<'a> {
    pub forest: &'a Forest,
    pub reader: Reader<'a>,
    pub tables: TableSet,
    pub summary: Option<Arc<Summary>>,
    pub flushed: Seq,
    pub memtable: Arc<RwLock<Memtable>>,
}

/// What a get would otherwise ask of each of many runs.
pub(super) struct Summary {
    routes: Routes,
    /// No run's range deletes hide a version from this one on.
    deletes_below: Seq,
}

impl Summary {
    /// `None` if the runs are too few to need one.
    pub fn of(tables: &TableSet) -> Option<Arc<Self>> {
        let runs = Some(tables.runs()).filter(|runs| runs.len() >= MANY)?;
        let routes = Routes::new(tables.forms(), &Vec::from_iter(runs.iter().map(Run::sketch)));
        Some(Arc::new(Self { routes, deletes_below: runs.iter().map(Run::deletes_below).max()? }))
    }
}

impl View<'_> {
    pub fn indexed(&self, at: Seq) -> Step<RwLockReadGuard<'_, Memtable>> {
        indexed(&self.memtable, self.forest, (self.reader.shard, self.reader.access), at)
    }

    pub fn get(&self, key: &[u8], at: Seq) -> Step<Option<Versioned>> {
        Ok(self.find(key, at, self.tables.runs())?.map(|(found, _)| found))
    }

    /// The value of `key` in the log and the newest `runs`, and its run unless it is in the log.
    pub fn find(
        &self,
        key: &[u8],
        at: Seq,
        runs: &[Run],
    ) -> Step<Option<(Versioned, Option<Seq>)>> {
        let (hash, memtable) = (key_hash(key), self.listed(at)?);
        let mut below = match memtable.look_up(key, hash, at) {
            Logged::Live(place, value, version) => {
                let value = memtable.log.keep(place, value);
                return Ok(Some((Versioned { value, version }, None)));
            }
            Logged::Deleted => return Ok(None),
            Logged::Older(below) => below,
        };
        drop(memtable);

        below = below.max(Moment::of(self.tables.expiry.below(key)));
        let routes = self.summary.as_ref().map(|it| &it.routes);
        let sought =
            Sought::new(key, hash, routes.map_or_else(|| self.tables.forms(), |it| it.forms));
        let routed = routes.and_then(|it| it.runs(&sought)).unwrap_or(u64::MAX);
        let is_routed = |at: usize| at >= Routes::RUNS || routed >> at & 1 == 1;
        debug_assert!(
            runs.iter().enumerate().all(|(at, run)| is_routed(at) || !run.may_have(&sought))
        );
        let mut likely = Vec::with_capacity(runs.len());
        likely.extend(runs.iter().enumerate().filter(|it| is_routed(it.0)).map(|it| it.1));
        likely.iter().for_each(|&run| prefetch(run));
        for run in &likely {
            run.sieve().map_or_else(|| run.prefetch(), |sieve| sieve.prefetch(hash));
        }
        likely.retain(|run| run.may_have(&sought));
        for some in likely.chunks(TOGETHER) {
            let owner = sought.owner().filter(|_| some.iter().any(|run| run.has_stretches()));
            let tables = prefetched_tables(some.iter().copied(), key, owner);
            if owner.is_none() {
                tables.iter().flatten().for_each(|table| sought.prefetch_filter(table));
            }
            for (run, table) in some.iter().zip(tables) {
                let Some(table) = table.filter(|it| it.horizon > below.seq) else { continue };
                let is_last = likely.last().is_some_and(|last| last.seq == run.seq);
                if (run.sieve().is_none() && !self.reader.may_have(table, &sought, is_last)?)
                    || self.is_deleted(key, table.horizon - 1, run)?
                {
                    continue;
                }
                if let Some((version, value)) = self.reader.find(table, &sought)? {
                    let is_live =
                        Moment::of(version) >= below && !self.is_deleted(key, version, run)?;
                    return Ok(value
                        .filter(|_| is_live)
                        .map(|value| (Versioned { value, version }, Some(run.seq))));
                }
                if is_last && run.sieve().is_none() {
                    self.reader.missed(table, &sought)?;
                }
            }
        }
        Ok(None)
    }

    /// Whether a range delete in a run above `run` hides that `version` of `key`.
    fn is_deleted(&self, key: &[u8], version: Seq, run: &Run) -> Step<bool> {
        if self.summary.as_ref().is_some_and(|it| version >= it.deletes_below) {
            return Ok(false);
        }
        let newer = self.tables.runs().iter().take_while(|newer| newer.seq > run.seq);
        for table in newer.filter(|it| it.may_delete(key, version)).filter_map(|it| it.find(key)) {
            if self.reader.deletes(table, key, version)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
