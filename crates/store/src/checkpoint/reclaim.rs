//! Removes what no manifest in use needs: old manifests, replaced files, and expired history.
//!
//! A reader pins a manifest with a shared lock on it. The node removes a manifest only under an
//! exclusive lock that it never waits for, and keeps each dead file for as long as a manifest that
//! may need it remains. A pin that holds too much is ended by removing its manifest regardless.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::core::Core;
use crate::disk::{Files, Lock, Mode};
use crate::format::manifest::Manifest;
use crate::format::record::{Place, Position};
use crate::format::{Dir, Name};
use crate::log::Reader;
use crate::{Error, Result};

const HOUR_MICROS: u64 = 3_600_000_000;

/// A file that the catalog no longer names.
pub(crate) struct Garbage {
    name: Name,
    pub size: u64,
    /// The first generation that does not need it.
    retired: u64,
    /// History needs it for as long as it has this record; 0 for never.
    history_index: u64,
}

/// A manifest that is still in the directory, or may be.
struct Retained {
    next_table: u64,
    first_segment: u64,
    page_files: BTreeSet<u64>,
}

/// What is kept beyond the live state.
#[derive(Clone, Copy, Default)]
pub(crate) struct Held {
    pub pins: usize,
    pub pinned_bytes: u64,
    pub history_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Reclaimer {
    /// The generation in force.
    current: u64,
    manifests: BTreeMap<u64, Retained>,
    page_files: BTreeSet<u64>,
    garbage: Vec<Garbage>,
    /// The first record of each segment that has been looked at.
    starts: BTreeMap<u64, Position>,
}

impl Garbage {
    pub fn new(name: Name, size: u64, history_index: u64) -> Self {
        Self { name, size, retired: 0, history_index }
    }
}

impl Reclaimer {
    /// Takes stock of the manifests at open. `orphans` are files that only older ones may need.
    pub fn open(files: &Files, current: &Manifest, orphans: Vec<Garbage>) -> Result<Self> {
        let mut reclaimer = Self::default();
        reclaimer.add_manifest(current);
        for name in files.list(Dir::Manifests)? {
            match name {
                Name::Pages(generation) => drop(reclaimer.page_files.insert(generation)),
                Name::Manifest(generation) if generation < current.generation => {
                    match Manifest::read(files, generation) {
                        Ok(manifest) => reclaimer.add_manifest(&manifest),
                        // No reader can be using it either.
                        Err(Error::Damaged { .. }) => files.remove(name)?,
                        Err(error) => return Err(error),
                    }
                }
                _ => {}
            }
        }
        reclaimer.published(current.generation, orphans);
        Ok(reclaimer)
    }

    pub fn add_manifest(&mut self, manifest: &Manifest) {
        let (next_table, first_segment) =
            (manifest.next_table, manifest.overview.position.end.segment);
        self.page_files.extend(manifest.page_files());
        self.manifests.insert(
            manifest.generation,
            Retained { next_table, first_segment, page_files: manifest.page_files() },
        );
    }

    /// `generation` is durable, and names none of `retired`.
    pub fn published(&mut self, generation: u64, retired: Vec<Garbage>) {
        self.current = generation;
        self.garbage
            .extend(retired.into_iter().map(|file| Garbage { retired: generation, ..file }));
    }

    fn is_pinned(&self, file: &Garbage) -> bool {
        // A reader needs its manifest's tables, and every later log.
        let mut earlier = self.manifests.range(..file.retired);
        earlier.any(|(_, manifest)| !matches!(file.name, Name::Table { id, .. } if id >= manifest.next_table))
    }

    /// The segment that the oldest manifest's records start in.
    fn first_needed_segment(&self) -> u64 {
        self.manifests.values().map(|manifest| manifest.first_segment).min().unwrap_or(0)
    }

    fn remove_manifests(&mut self, files: &Files, force_oldest: bool) -> Result<()> {
        let old: Vec<u64> =
            self.manifests.range(..self.current).map(|(&generation, _)| generation).collect();
        for (at, generation) in old.into_iter().enumerate() {
            let name = Name::Manifest(generation);
            let file = files.try_open(name, Mode::Write)?;
            let unpinned =
                file.as_ref().map_or(Ok(true), |file| file.try_lock(Lock::Exclusive, 0..1))?;
            if !unpinned && force_oldest && at == 0 {
                tracing::warn!(generation, "ended a reader's pin, which held too much space");
            } else if !unpinned {
                continue;
            }
            files.remove(name)?;
            self.manifests.remove(&generation);
        }
        let needed =
            |file: &u64| self.manifests.values().any(|manifest| manifest.page_files.contains(file));
        for generation in
            self.page_files.iter().copied().filter(|file| !needed(file)).collect::<Vec<_>>()
        {
            files.remove(Name::Pages(generation))?;
            self.page_files.remove(&generation);
        }
        Ok(())
    }

    fn remove_garbage(&mut self, files: &Files, first_index: u64) -> Result<()> {
        let was_history = |file: &Garbage| (1..first_index).contains(&file.history_index);
        if self.garbage.iter().any(|file| was_history(file) && !self.is_pinned(file)) {
            // A crash must not bring back a segment without the shard logs that it names.
            files.sync_dir(Dir::Commits)?;
        }
        let mut at = 0;
        while let Some(file) = self.garbage.get(at) {
            if self.is_pinned(file) || file.history_index >= first_index {
                at += 1;
            } else {
                files.remove(file.name)?;
                self.garbage.swap_remove(at);
            }
        }
        Ok(())
    }

    /// The first record of a segment that the manifest in force covers the start of.
    fn start_of(&mut self, reader: &mut Reader, segment: u64) -> Result<Option<Position>> {
        if !self.starts.contains_key(&segment)
            && let Some((record, _)) = reader.at(Place { segment, offset: 0 })?
        {
            self.starts.insert(segment, record.position());
        }
        Ok(self.starts.get(&segment).copied())
    }
}

impl Core {
    pub(super) fn reclaim(self: &Arc<Self>) {
        if let Err(error) = self.try_reclaim() {
            tracing::warn!(%error, "could not reclaim space, and will try again");
        }
    }

    fn try_reclaim(&self) -> Result<()> {
        let mut reclaimer = self.checkpointer.reclaimer.lock();
        let published = self.checkpointer.published();
        let current = published.manifest.overview.position;
        let has_history = self
            .segments
            .all()
            .first()
            .is_some_and(|name| name.segment_number() < current.end.segment);
        if reclaimer.manifests.len() == 1
            && reclaimer.garbage.is_empty()
            && reclaimer.page_files.len() <= 1
            && !has_history
        {
            self.counters.hold(Held::default());
            return Ok(());
        }
        let total = self.files.space()?.total;
        let full = self.space.is_full();
        let history_cap = if full { 0 } else { self.options.history.unwrap_or(total / 50) };
        let mut reader = Reader::new(self.files.clone(), &published.manifest.overview);
        let mut force = false;
        loop {
            reclaimer.remove_manifests(&self.files, force)?;
            let (first_index, mut held) =
                self.expire_history(&mut reclaimer, &mut reader, &current, history_cap)?;
            reclaimer.remove_garbage(&self.files, first_index)?;
            held.pins = reclaimer.manifests.range(..reclaimer.current).count();
            held.pinned_bytes += reclaimer
                .garbage
                .iter()
                .filter(|file| reclaimer.is_pinned(file))
                .map(|file| file.size)
                .sum::<u64>();
            self.counters.hold(held);
            force = held.pins > 0
                && held.pinned_bytes
                    > if full { 0 } else { self.options.pin_cap.unwrap_or(total / 10) };
            if !force {
                return Ok(());
            }
        }
    }

    /// Drops the oldest segments while history is too large or too old. Gives the first index that
    /// it still has.
    fn expire_history(
        &self,
        reclaimer: &mut Reclaimer,
        reader: &mut Reader,
        current: &Position,
        cap: u64,
    ) -> Result<(u64, Held)> {
        // Until recovery's trees have been relocated, they read copies in these segments.
        let needed = if self.checkpointer.relocations.lock().is_some() {
            0
        } else {
            reclaimer.first_needed_segment()
        };
        let covered: Vec<Name> = self
            .segments
            .all()
            .into_iter()
            .filter(|name| name.segment_number() < current.end.segment)
            .collect();
        let mut segment_bytes: u64 = covered.iter().map(|name| name.segment_size()).sum();
        let oldest_time = match self.options.history {
            Some(_) => 0,
            None => self.env.clock.wall_micros().saturating_sub(HOUR_MICROS),
        };
        let mut held = Held::default();
        for name in covered {
            let number = name.segment_number();
            let first_index = self.first_index.load(Ordering::SeqCst);
            let logs = reclaimer.garbage.iter().filter(|file| file.history_index >= first_index);
            held.history_bytes = segment_bytes + logs.map(|file| file.size).sum::<u64>();
            // If the next segment's start cannot be read, this one is no use as history anyway.
            let next = reclaimer.start_of(reader, number + 1).or_else(|error| match error {
                Error::Damaged { .. } => Ok(None),
                error => Err(error),
            })?;
            // An expiry that failed half way is finished, since its shard logs are about to go.
            let is_current = |next: Position| next.time >= oldest_time && next.index > first_index;
            if held.history_bytes <= cap && next.is_none_or(is_current) {
                break;
            }
            if number >= needed {
                held.pinned_bytes = segment_bytes.saturating_sub(cap);
                break;
            }
            self.first_index.fetch_max(next.map_or(0, |next| next.index), Ordering::SeqCst);
            self.segments.expire_oldest(cap > 0 && !self.is_closing())?;
            reclaimer.starts.remove(&number);
            segment_bytes -= name.segment_size();
            held.history_bytes = 0;
        }
        Ok((self.first_index.load(Ordering::SeqCst), held))
    }
}
