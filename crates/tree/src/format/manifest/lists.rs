//! Long lists of tables, which are stored apart from their shards' pages.
//!
//! Under load every page of shards changes between two checkpoints, and few shards' tables do. So
//! a page has a *directory* that says where each long list lies, and an unchanged list stays there.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::thread;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::twins::OpenPages;
use super::{Manifest, PageFile, PageRef};
use crate::catalog::{Catalog, ShardPage, ShardState};
use crate::disk::Files;
use crate::format::{Name, Versioned};
use crate::tree::TableSet;
use crate::{Result, ShardId};

/// A list of up to this many tables, loaded ranges and eights of numbers stays in its shard's page.
const SHORT: u64 = 8;

/// The most checkpoints that a changing page shares its lists for. Each keeps a file.
const LONGEST_SHARING: u64 = 24;

/// So many lists are read before they are decoded, by so many threads if they have so many bytes.
const AT_ONCE: usize = 512;
const THREADS: usize = 4;
const LEAST_SHARED: u64 = 256 << 10;

type Places = BTreeMap<ShardId, PageRef>;

/// What the manifest says of one page's long lists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub(crate) place: PageRef,
    /// The generations whose files have the lists.
    pub(crate) files: BTreeSet<u64>,
    /// The size of the lists.
    pub(crate) bytes: u64,
    /// What lies at `place`, once it has been written or read.
    #[serde(skip)]
    pub(crate) places: OnceLock<Arc<Places>>,
}

impl Directory {
    /// Where each list lies, if this was written or its catalog was read.
    pub(super) fn lists(&self) -> impl Iterator<Item = &PageRef> {
        self.places.get().into_iter().flat_map(|places| places.values())
    }

    fn avoids(&self, files: &BTreeSet<u64>) -> bool {
        self.files.is_disjoint(files) && !files.contains(&self.place.generation)
    }
}

fn is_long(state: &ShardState) -> bool {
    let TableSet { expiry, numbers, .. } = &state.tables;
    state.tables.count() + (expiry.loaded_ranges() + numbers.listed() / 8) as u64 > SHORT
}

/// `page` as it is stored.
pub(super) fn without_long(page: &ShardPage) -> Cow<'_, ShardPage> {
    let mut stored = Cow::Borrowed(page);
    for (shard, _) in page.iter().filter(|(_, state)| is_long(state)) {
        stored.to_mut().get_or_insert(shard).tables = TableSet::default();
    }
    stored
}

/// Where `base` has the list of `shard`, which is in page `number`, and what that list says.
fn stored<'a>(
    base: Option<(&'a Manifest, &'a Catalog)>,
    number: usize,
    shard: ShardId,
) -> Option<(PageRef, &'a TableSet)> {
    let (manifest, catalog) = base?;
    let places = manifest.directory(number)?.places.get()?;
    Some((*places.get(&shard)?, &catalog.shard(shard).tables))
}

/// Adds to `out` the lists and directories that `base` lacks, and gives each page's directory.
pub(super) fn write(
    catalog: &Catalog,
    base: Option<(&Manifest, &Catalog)>,
    file: &mut PageFile,
) -> Vec<Option<Directory>> {
    let generation = file.generation;
    // A file that is kept for a list also keeps its other pages. Those must not outgrow the lists.
    let sharing = base.map_or(1, |(manifest, _)| {
        let lists: u64 = manifest.directories.iter().flatten().map(|it| it.bytes).sum();
        (lists / (manifest.page_bytes() - lists).max(1)).clamp(1, LONGEST_SHARING)
    });
    let write = |(number, page): (usize, &Option<Arc<ShardPage>>)| {
        let page = page.as_ref()?;
        if let Some((manifest, old)) = base
            && old.shards[number].as_ref().is_some_and(|old| Arc::ptr_eq(old, page))
            && manifest.directory(number).is_none_or(|it| it.avoids(&file.spent))
        {
            return manifest.directory(number).cloned();
        }
        // Pages take turns to be written whole.
        let oldest = generation.saturating_sub((generation + number as u64) % sharing);
        let place = |(shard, state): (ShardId, &ShardState)| {
            let old = stored(base, number, shard);
            let is_shared =
                |at: &PageRef| at.generation >= oldest && !file.spent.contains(&at.generation);
            let same = old.filter(|(at, tables)| is_shared(at) && **tables == state.tables);
            (shard, same.map_or_else(|| file.add(&state.tables), |it| it.0))
        };
        let places: Places = page.iter().filter(|(_, state)| is_long(state)).map(place).collect();
        (!places.is_empty()).then(|| Directory {
            place: file.add(&places),
            files: places.values().map(|place| place.generation).collect(),
            bytes: places.values().map(|place| place.len).sum(),
            places: Arc::new(places).into(),
        })
    };
    catalog.shards.iter().enumerate().map(write).collect()
}

/// Puts the long lists back into the pages of `catalog`. Those that `base` has are not read.
pub(super) fn read(
    files: &Files,
    manifest: &Manifest,
    base: Option<(&Manifest, &Catalog)>,
    catalog: &mut Catalog,
) -> Result<()> {
    let mut unread = Vec::new();
    for number in 0..catalog.shards.len() {
        let Some(directory) = manifest.directory(number) else { continue };
        let old = base.and_then(|(old, _)| old.directory(number));
        let same = old.filter(|old| old.place.hash == directory.place.hash);
        let places = match same.and_then(|old| old.places.get()) {
            Some(places) => places.clone(),
            None => {
                let decode = |bytes: &[u8]| Places::decode_as(manifest.page_version, bytes);
                Arc::new(directory.place.read(&directory.place.open(files)?, decode)?)
            }
        };
        for (&shard, &place) in directory.places.get_or_init(|| places).iter() {
            let Some(state) = catalog.shards[number].as_ref().and_then(|page| page.get(shard))
            else {
                return Err(Name::Manifest(manifest.generation).damaged("a list has no shard"));
            };
            match stored(base, number, shard).filter(|(old, _)| old.hash == place.hash) {
                Some((_, tables)) if state.tables == *tables => {}
                Some((_, tables)) => set_tables(catalog, number, shard, tables.clone()),
                None => unread.push((place, number, shard)),
            }
        }
    }

    let decode = |bytes: &[u8]| TableSet::decode_as(manifest.page_version, bytes);
    unread.sort_by_key(|(place, ..)| (place.generation, place.offset));
    for lists in unread.chunk_by(|left, right| left.0.generation == right.0.generation) {
        let file = lists[0].0.open(files)?;
        // A cold disk gets all the requests at once.
        lists
            .iter()
            .for_each(|(at, ..)| file.prefetch(at.offset..at.offset.saturating_add(at.len)));
        for lists in lists.chunks(AT_ONCE) {
            let places = Vec::from_iter(lists.iter().map(|it| it.0));
            for (tables, &(_, number, shard)) in
                read_all(&file, &places, decode)?.into_iter().zip(lists)
            {
                set_tables(catalog, number, shard, tables);
            }
        }
    }
    Ok(())
}

/// The lists at `places`. Those of a large store are most of its open, so threads share them out.
fn read_all(
    file: &OpenPages<'_>,
    places: &[PageRef],
    decode: impl Fn(&[u8]) -> Option<TableSet> + Sync,
) -> Result<Vec<TableSet>> {
    let bytes: u64 = places.iter().fold(0, |sum, place| place.len.saturating_add(sum));
    let mut decoded = vec![None; places.len()];
    if bytes >= LEAST_SHARED {
        let stored = Vec::from_iter(places.iter().map(|place| file.unchecked(place)));
        let left = Mutex::new(places.iter().zip(&stored).zip(&mut decoded));
        let work = || {
            for ((place, bytes), tables) in std::iter::from_fn(|| left.lock().next()) {
                *tables = bytes.as_ref().and_then(|bytes| place.decode(bytes, &decode));
            }
        };
        thread::scope(|scope| {
            // The system may refuse any of them.
            (1..THREADS).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, work)));
            work();
        });
    }
    let or_read = |(tables, place): (Option<_>, &PageRef)| {
        tables.map_or_else(|| place.read(file, &decode), Ok)
    };
    decoded.into_iter().zip(places).map(or_read).collect()
}

fn set_tables(catalog: &mut Catalog, number: usize, shard: ShardId, tables: TableSet) {
    let page = catalog.shards[number].as_mut().expect("it has the shard");
    Arc::make_mut(page).get_or_insert(shard).tables = tables;
}
