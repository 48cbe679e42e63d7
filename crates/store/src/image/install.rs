//! Swaps a closed store for a staged one.
//!
//! Publishing `staging/install` is the one step that decides. Before it, the old store is untouched,
//! unless it was [dismantled](super::steps). After it, every open first runs [`finish_install`],
//! whose steps can all be repeated. Between any two of them an observer finds the old root or the
//! new one, with its files. What only the old store needed is left to the next open, which knows
//! about pins.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::describe::blobs_of;
use super::{Blob, Image};
use crate::catalog::Catalog;
use crate::disk::{Files, Handle, Mode};
use crate::env::Env;
use crate::format::manifest::Manifest;
use crate::format::record::Place;
use crate::format::{self, Dir, Name};
use crate::layout::Layout;
use crate::log::{create_segments, list_segments, mark_gap};
use crate::space::SpaceGuard;
use crate::{Error, Result, Root, ShardId};

/// A directory whose writer's lock is held.
pub(super) struct Destination {
    pub files: Arc<Files>,
    _lock: Handle,
}

/// The contents of `staging/install`: the manifest to be. From format 2 on, the format's
/// version follows it.
#[derive(Serialize, Deserialize)]
struct Decision {
    generation: u64,
    next_table: u64,
    closed: bool,
    catalog: Vec<Vec<u8>>,
}

impl Destination {
    /// Takes the lock, finishes any earlier install, and makes the directories that are missing.
    pub fn lock(env: &Env) -> Result<Self> {
        let files = Arc::new(Files::new(env.disk.clone(), 64));
        files.create_dir(Dir::Top)?;
        let lock = files.lock_writer()?;
        Dir::ALL[1..].iter().chain([&Dir::Staging]).try_for_each(|&dir| files.create_dir(dir))?;
        files.sync_dir(Dir::Top)?;
        match finish_install(&files) {
            // Nothing can carry it out. Some of the old store's logs may already have been replaced.
            Err(Error::Damaged { file, .. }) if file == Name::Install.path() => {
                files.rename(Name::Install, Name::Dismantled)?
            }
            finished => finished?,
        }
        Ok(Self { files, _lock: lock })
    }

    /// Makes `catalog` the store, with a new commit log. Each of its files is in place or staged.
    pub fn install(&self, mut catalog: Catalog, next_table: u64, closed: bool) -> Result<()> {
        let files = &self.files;
        SpaceGuard::new(files.clone())?.restore_reserve()?;
        // To the old store, the new log's segments are only more spares.
        let next_segment =
            || Ok::<_, Error>(highest(files, Dir::Commits, Name::segment_number)? + 1);
        // The gap is made by removing the last old one, which a bad inode would not allow.
        if let Some(last) = list_segments(files)?.pop()
            && files.removable_size(last)?.is_none()
        {
            create_segments(files, next_segment()?, u64::MAX)?;
        }
        let segment = next_segment()?;
        create_segments(files, segment, u64::MAX)?;
        catalog.overview.position.end = Place { segment, offset: 0 };

        let generation = 1 + highest(files, Dir::Manifests, |name| match name {
            Name::Manifest(generation) | Name::Pages(generation) => generation,
            Name::ManifestTwin(generation) | Name::PagesTwin(generation) => generation,
            _ => 0,
        })?;
        let decision =
            Decision { generation, next_table, closed, catalog: Image { catalog }.pages() };
        files.sync_dir(Dir::Staging)?;
        files.publish(Name::Install, &format::seal(&(decision, format::VERSION)))?;
        finish_install(files)
    }
}

/// Carries out an install that was decided, if there is one. The caller holds the writer's lock.
pub(crate) fn finish_install(files: &Files) -> Result<()> {
    let Some(file) = files.try_open(Name::Install, Mode::Read)? else { return Ok(()) };
    let damaged = || Name::Install.damaged("it is not whole");
    let bytes = file.read_all()?;
    let (decision, version): (Decision, u32) = format::unseal(&bytes)
        .or_else(|| Some((format::unseal(&bytes)?, 1)))
        .ok_or_else(damaged)?;
    let catalog = Image::from_pages(version, &decision.catalog).ok_or_else(damaged)?.catalog;
    // The decision may be visible, and yet not durable.
    files.sync_dir(Dir::Staging)?;

    // A crash can bring back a decision that was carried out long ago.
    if Manifest::generations(files)?.pop() < Some(decision.generation) {
        let staged = files.list(Dir::Staging)?;
        for blob in blobs_of(&catalog) {
            if staged.binary_search(&staged_name(&blob)).is_ok() {
                files.rename(staged_name(&blob), blob.file)?;
            }
        }
        files.sync_dir(Dir::Logs)?;
        files.sync_dir(Dir::Tables)?;
        let (mut manifest, pages) = Manifest::first(&catalog, decision.generation);
        (manifest.next_table, manifest.closed) = (decision.next_table, decision.closed);
        manifest.publish(files, pages)?;
    }
    files.sync_dir(Dir::Manifests)?;

    // A gap tells readers that the old log does not lead here. Its last segment was never used.
    let first = catalog.position().end.segment;
    let segments = files.list(Dir::Commits)?;
    let mut last_old = segments.into_iter().filter(|name| name.segment_number() + 1 == first);
    last_old.try_for_each(|name| mark_gap(files, first - 1).and_then(|()| files.remove(name)))?;
    files.sync_dir(Dir::Commits)?;
    // The decision goes last, since nothing else would take the mark off a store that is whole.
    let mut leftovers = files.list(Dir::Staging)?.into_iter().filter(|&name| name != Name::Install);
    leftovers.try_for_each(|name| files.remove(name))?;
    files.sync_dir(Dir::Staging)?;
    files.remove(Name::Install)?;
    files.sync_dir(Dir::Staging)
}

/// Ends a restore: makes the closed store in `env` an unreplicated one, in a new epoch, with no
/// history. Cursors and clients of the store that it was copied from are then refused.
pub fn start_epoch(env: &Env) -> Result<()> {
    start_epoch_at(env, 0)
}

/// The same, for a store whose partition's clock is known to have reached that `time` since.
pub fn start_epoch_at(env: &Env, time: u64) -> Result<()> {
    // Random, so that two restores of one backup differ. Any JSON parser keeps 53 bits, and one
    // is left for forced recoveries, which raise it.
    start_in(env, time, || (env.random)() >> 12)
}

/// As [`start_epoch`], for a store that is to fill blank replicas of the epoch `lost`. They take
/// only a later one.
pub fn start_epoch_after(env: &Env, lost: u64) -> Result<()> {
    start_in(env, 0, || epoch_after(env, lost))
}

pub(super) fn epoch_after(env: &Env, epoch: u64) -> u64 {
    epoch.saturating_add(1 + ((env.random)() >> 32))
}

fn start_in(env: &Env, time: u64, epoch: impl FnOnce() -> u64) -> Result<()> {
    let destination = Destination::lock(env)?;
    let mut layout = Layout::open(&destination.files)?;
    layout.read_to_end()?;
    if layout.last().index != layout.manifest.overview.position.index {
        return Err(Error::Invalid("the store was not closed: open it, and close it".into()));
    }
    let files = &destination.files;
    files.list(Dir::Staging)?.into_iter().try_for_each(|stale| files.remove(stale))?;
    let next_table = next_table(files, Some(&layout))?;
    let mut catalog = layout.catalog;
    let overview = &mut catalog.overview;
    overview.info.epoch = epoch();
    (overview.replicated, overview.note, overview.position.term) = (false, None, 0);
    overview.terms.clear();
    if overview.elapsed > 0 {
        overview.elapsed += time.saturating_sub(overview.clock(&overview.ages));
    }
    // This is a new store, and its first root is the one that it was made at.
    overview.last_returned = None;
    destination.install(catalog, next_table, true)
}

/// A table id that the directory has never used.
pub(super) fn next_table(files: &Files, own: Option<&Layout>) -> Result<u64> {
    let id = |name| if let Name::Table { id, .. } = name { id } else { 0 };
    Ok(own.map_or(0, |own| own.manifest.next_table).max(highest(files, Dir::Tables, id)? + 1))
}

/// The name of `blob` while it waits to be installed.
pub(super) fn staged_name(blob: &Blob) -> Name {
    staged_as(blob.shard, blob.id)
}

pub(super) fn staged_as(shard: ShardId, id: Root) -> Name {
    Name::Staged(shard, key_of(id))
}

pub(super) fn key_of(id: Root) -> u64 {
    u64::from_le_bytes(id.0.as_chunks().0[0])
}

fn highest(files: &Files, dir: Dir, number: impl Fn(Name) -> u64) -> Result<u64> {
    Ok(files.list(dir)?.into_iter().map(number).max().unwrap_or(0))
}
