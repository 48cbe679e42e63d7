//! The old manifests that are still in the directory, and the dead files that they keep.
//!
//! A reader pins a manifest with a shared lock on it. The node removes a manifest only under an
//! exclusive lock that it never waits for, and keeps each dead file for as long as a manifest that
//! may need it remains. A pin that holds too much is ended by removing its manifest regardless.

use std::collections::{BTreeMap, BTreeSet};

use super::history::Start;
use super::last_returned::OwnPin;
use crate::disk::{Files, Handle, Mode};
use crate::format::manifest::{Manifest, remove_twins};
use crate::format::record::Position;
use crate::format::{Dir, Name};
use crate::garbage::Garbage;
use crate::observer::pinned_through;
use crate::{Error, Result, Seq};

/// A manifest that is still in the directory, or may be.
pub(super) struct Kept {
    next_table: u64,
    /// See [`Manifest::synced`].
    synced: Position,
    /// The store holds it for a root that needs no record.
    is_bare: bool,
    page_files: BTreeSet<u64>,
    /// Its readers need no commit after this one.
    through: Seq,
}

#[derive(Default)]
pub(crate) struct Retained {
    /// The generation in force.
    pub(super) current: u64,
    pub(super) manifests: BTreeMap<u64, Kept>,
    pub(super) own_pin: OwnPin,
    page_files: BTreeSet<u64>,
    pub(super) garbage: Vec<Garbage>,
    /// Where history would start in each segment that has been looked at.
    pub(super) starts: BTreeMap<u64, Start>,
    /// What each ended segment [counts for](crate::log::Segments::weight).
    pub(super) sizes: BTreeMap<u64, u64>,
    /// A purge has ended the history in the segments below this one.
    pub(super) purged_below: u64,
    /// How many purges are running.
    pub(super) purges: usize,
}

impl Retained {
    /// Takes stock of the manifests at open. `orphans` are files that only older ones may need.
    pub fn open(files: &Files, current: &Manifest, mut orphans: Vec<Garbage>) -> Result<Self> {
        let mut reclaimer = Self::default();
        reclaimer.add_manifest(current);
        reclaimer.page_files.extend(pages_through(files, u64::MAX)?);
        for generation in
            Manifest::generations(files)?.into_iter().filter(|&it| it < current.generation)
        {
            match Manifest::read(files, generation) {
                Ok(manifest) => reclaimer.add_manifest(&manifest),
                // A reader may have read it, so it is taken to need all that it could.
                Err(error) if error.is_unreadable() => {
                    let kept = Kept {
                        next_table: current.next_table,
                        synced: Position::default(),
                        is_bare: false,
                        page_files: pages_through(files, generation)?,
                        through: Seq::MAX,
                    };
                    reclaimer.manifests.insert(generation, kept);
                }
                // No reader can be using it either.
                Err(Error::Damaged { .. }) => remove_twins(files, Name::Manifest(generation))?,
                Err(error) => return Err(error),
            }
        }
        orphans.iter_mut().for_each(|file| file.is_guess = matches!(file.name, Name::Log { .. }));
        reclaimer.published(current, orphans);
        Ok(reclaimer)
    }

    pub fn add_manifest(&mut self, manifest: &Manifest) {
        self.page_files.extend(manifest.page_files());
        self.manifests.insert(
            manifest.generation,
            Kept {
                next_table: manifest.next_table,
                synced: manifest.synced(),
                is_bare: false,
                page_files: manifest.page_files(),
                through: Seq::MAX,
            },
        );
    }

    /// `manifest` is durable, and names none of `retired`.
    pub fn published(&mut self, manifest: &Manifest, retired: Vec<Garbage>) {
        let generation = manifest.generation;
        self.own_pin.follow(manifest);
        self.current = generation;
        self.garbage
            .extend(retired.into_iter().map(|file| Garbage { retired: generation, ..file }));
    }

    pub(super) fn synced(&self, generation: u64) -> Option<Position> {
        self.manifests.get(&generation).map(|manifest| manifest.synced)
    }

    pub(super) fn is_pinned(&self, file: &Garbage) -> bool {
        let mut earlier = self.manifests.range(..file.retired);
        earlier.any(|(_, manifest)| self.needs(manifest, file.name))
    }

    /// Whether any manifest in the directory needs this segment.
    pub(super) fn is_segment_pinned(&self, segment: Name) -> bool {
        self.manifests.values().any(|manifest| self.needs(manifest, segment))
    }

    /// A reader needs its manifest's tables, and the logs from there to its root.
    fn needs(&self, manifest: &Kept, file: Name) -> bool {
        match file {
            Name::Table { id, .. } => id < manifest.next_table,
            Name::Log { first_seq, .. } => first_seq <= manifest.through,
            Name::Segment { number, .. } => {
                !manifest.is_bare
                    && number >= manifest.synced.end.segment
                    && self.starts.get(&number).is_none_or(|start| start.seq <= manifest.through)
            }
            _ => true,
        }
    }

    /// Takes over a segment that history has left behind, and that a reader still needs.
    pub(super) fn keep_for_readers(&mut self, segment: Name) {
        self.garbage.push(Garbage {
            retired: self.current,
            ..Garbage::new(segment, segment.segment_size(), 0)
        });
    }

    /// Gives the size of the old manifests that stay, and of the pages that only they need.
    pub(super) fn remove_manifests(
        &mut self,
        files: &Files,
        force_oldest: bool,
        is_own_bare: bool,
    ) -> Result<u64> {
        let mut kept_bytes = 0;
        let old: Vec<u64> =
            self.manifests.range(..self.current).map(|(&generation, _)| generation).collect();
        for (at, generation) in old.into_iter().enumerate() {
            let name = Name::Manifest(generation);
            if self.own_pin.held() == Some(generation) {
                // A reader that came while it was in force may be at a later root.
                let kept = self.manifests.get_mut(&generation).expect("it was listed");
                kept.is_bare = is_own_bare
                    && (kept.is_bare || lock_twins(files, name)?.1 <= Some(kept.synced.head.seq));
                kept_bytes += size_of_twins(files, name)?;
                continue;
            }
            let (_locked, pinned) = lock_twins(files, name)?;
            if let Some(through) = pinned {
                if !(force_oldest && at == 0) {
                    // New readers can still come to a manifest that the one in force names.
                    let through = if self.own_pin.names(generation) { Seq::MAX } else { through };
                    self.manifests
                        .entry(generation)
                        .and_modify(|kept| kept.through = kept.through.min(through));
                    kept_bytes += size_of_twins(files, name)?;
                    continue;
                }
                tracing::warn!(generation, "ended a reader's pin, which held too much space");
            }
            remove_twins(files, name)?;
            // A crash must not bring it back without its files, to stand in for a lost successor.
            files.sync_dir(Dir::Manifests)?;
            self.manifests.remove(&generation);
        }
        let needed =
            |file: &u64| self.manifests.values().any(|manifest| manifest.page_files.contains(file));
        for generation in
            self.page_files.iter().copied().filter(|file| !needed(file)).collect::<Vec<_>>()
        {
            remove_twins(files, Name::Pages(generation))?;
            self.page_files.remove(&generation);
        }
        for &generation in self.page_files.difference(&self.manifests[&self.current].page_files) {
            kept_bytes += size_of_twins(files, Name::Pages(generation))?;
        }
        Ok(kept_bytes)
    }

    /// Gives up the files that neither a reader nor history needs.
    pub(super) fn take_dead(&mut self, files: &Files, first_index: u64) -> Result<Vec<Garbage>> {
        let was_history = |file: &Garbage| (1..first_index).contains(&file.history_index);
        if self.garbage.iter().any(|file| was_history(file) && !self.is_pinned(file)) {
            // A crash must not bring back a segment without the shard logs that it names.
            files.sync_dir(Dir::Commits)?;
        }
        let garbage = std::mem::take(&mut self.garbage).into_iter();
        let (dead, kept): (Vec<_>, _) =
            garbage.partition(|file| !self.is_pinned(file) && file.history_index < first_index);
        self.garbage = kept;
        for file in &dead {
            self.starts.remove(&file.name.segment_number());
        }
        Ok(dead)
    }
}

/// Locks a manifest's twins if no reader has them, or else says how far the readers' pins reach.
fn lock_twins(files: &Files, name: Name) -> Result<(Vec<Handle>, Option<Seq>)> {
    let (mut locked, mut pinned) = (Vec::new(), None);
    for twin in name.twins() {
        let file = match files.try_open(twin, Mode::Write) {
            Err(error) if error.is_unreadable() => None,
            file => file?,
        };
        pinned = pinned.max(file.as_ref().map(pinned_through).transpose()?.flatten());
        locked.extend(file);
    }
    Ok((locked, pinned))
}

fn size_of_twins(files: &Files, name: Name) -> Result<u64> {
    name.twins().into_iter().map(|twin| Ok(files.removable_size(twin)?.unwrap_or(0))).sum()
}

/// The files of pages that the manifest of `generation` could name.
fn pages_through(files: &Files, generation: u64) -> Result<BTreeSet<u64>> {
    let earlier = |name| match name {
        Name::Pages(number) | Name::PagesTwin(number) if number <= generation => Some(number),
        _ => None,
    };
    Ok(files.list(Dir::Manifests)?.into_iter().filter_map(earlier).collect())
}
