//! A manifest: a [`Catalog`] on disk.
//!
//! ```text
//! manifest = "shardroot"  version:u32  postcard(Manifest)  blake3 of all that
//! ```
//!
//! The catalog's pages lie in `.pages` files. A checkpoint writes only the pages that changed, and
//! its manifest points to the others where they already are.

mod lists;
mod page_file;
mod spent;
mod twins;
mod unsynced;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use lists::Directory;
pub use page_file::PageFile;
pub use twins::{either_twin, remove_twins};
pub(crate) use unsynced::Cohort;
pub use unsynced::{LogId, Unsynced};

use super::record::Position;
use super::{Name, VERSION, Versioned};
use crate::catalog::{Catalog, Clients, Overview, Pages, ShardPage, ShardState, TracePage, Traces};
use crate::disk::{Files, Handle};
use crate::tree::Voucher;
use crate::{Result, Root, ShardId, limits};

/// One generation of a store's checkpointed state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The format of its file.
    #[serde(skip)]
    pub version: u32,
    /// The format of all its pages. It is older only if an upgrade had no room to write them again.
    pub page_version: u32,
    /// Counts up with each manifest. The highest in the directory is the one in force.
    pub generation: u64,
    /// The writer closed the store with this manifest, and every root had been returned.
    pub closed: bool,
    /// As [`Header::vouched`](super::record::Header::vouched). It may lie past `overview`.
    pub vouched: u64,
    /// No table that it names has this id or a higher one.
    pub next_table: u64,
    /// The part of the catalog that is not in pages.
    pub overview: Overview,
    /// The older generation from which `overview.last_returned` can be read, if it is kept.
    pub kept: Option<u64>,
    /// The logs whose carried parts are not all synced.
    pub unsynced: Unsynced,
    /// Where each page of shards lies; `None` if it is empty.
    pub(crate) shard_pages: Vec<Option<PageRef>>,
    /// The same for clients.
    pub(crate) client_pages: Vec<Option<PageRef>>,
    /// The same for the traces of dropped clients, whose number of pages grows.
    pub(crate) trace_pages: Vec<Option<PageRef>>,
    /// For each page of shards, where its long lists of tables lie.
    pub(crate) directories: Vec<Option<lists::Directory>>,
    /// The sums of some shards' logs. None is needed.
    pub log_sums: BTreeMap<ShardId, u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PageRef {
    pub(crate) generation: u64,
    pub(crate) offset: u64,
    pub(crate) len: u64,
    pub(crate) hash: Root,
}

fn hash(bytes: &[u8]) -> Root {
    Root(blake3::hash(bytes).into())
}

impl PageRef {
    fn decode<T>(&self, bytes: &[u8], decode: impl Fn(&[u8]) -> Option<T>) -> Option<T> {
        (hash(bytes) == self.hash).then(|| decode(bytes)).flatten()
    }

    fn read_in<T>(&self, file: &Handle, decode: impl Fn(&[u8]) -> Option<T>) -> Result<T> {
        let Self { offset, len, .. } = *self;
        self.decode(&file.read(offset, len as usize)?, decode).ok_or_else(|| {
            file.name().damaged(format!("the page at byte {offset} has the wrong hash"))
        })
    }
}

impl Manifest {
    /// Describes `catalog` with no earlier pages, and gives the contents of its `.pages` file.
    pub fn first(catalog: &Catalog, generation: u64) -> (Manifest, PageFile) {
        Self::of(catalog, generation, None, BTreeSet::new())
    }

    /// Describes `catalog`, and gives the contents of the new generation's `.pages` file. Pages
    /// that are unchanged since `base` are shared with it, unless their files are `spent`.
    pub fn of(
        catalog: &Catalog,
        generation: u64,
        base: Option<(&Manifest, &Catalog)>,
        spent: BTreeSet<u64>,
    ) -> (Manifest, PageFile) {
        assert!(base.is_none_or(|(base, _)| base.page_version == VERSION), "pages have one format");
        let mut file = PageFile::new(generation, spent);
        let old_shards =
            base.map(|(manifest, catalog)| (&manifest.shard_pages[..], &catalog.shards));
        let old_clients =
            base.map(|(manifest, catalog)| (&manifest.client_pages[..], catalog.clients.pages()));
        let old_traces = base.map(Self::traces);
        let manifest = Manifest {
            version: VERSION,
            page_version: VERSION,
            generation,
            closed: false,
            vouched: catalog.overview.position.index,
            next_table: 0,
            overview: catalog.overview.clone(),
            kept: None,
            unsynced: Unsynced::default(),
            log_sums: BTreeMap::new(),
            shard_pages: file.add_changed(&catalog.shards, old_shards, |file, page| {
                file.add(&*lists::without_long(page))
            }),
            directories: lists::write(catalog, base, &mut file),
            client_pages: file.add_changed(catalog.clients.pages(), old_clients, PageFile::defer),
            trace_pages: file.add_changed(
                catalog.clients.traces.pages(),
                old_traces,
                PageFile::defer,
            ),
        };
        (manifest, file)
    }

    /// The last record that neither reads nor recovery need, nor any before it.
    pub fn synced(&self) -> Position {
        self.unsynced.since().unwrap_or(self.overview.position)
    }

    /// How much of a log file needs no copy. `catalog` is this manifest's.
    pub fn synced_len(&self, catalog: &Catalog, log @ (shard, first_seq): LogId) -> u64 {
        let whole = || catalog.shard(shard).log(first_seq).map_or(0, |log| log.len);
        self.unsynced.synced_len(log).unwrap_or_else(whole)
    }

    /// What it says of the logs of `shard`, which has that `state` in its catalog.
    pub fn voucher(&self, shard: ShardId, state: &ShardState) -> Option<Voucher> {
        Some(Voucher::new(state, *self.log_sums.get(&shard)?))
    }

    /// Makes `pages` durable, and then this manifest. All that it counts as synced must be.
    pub fn publish(&self, files: &Files, pages: PageFile) -> Result<()> {
        if !pages.is_empty() {
            pages.write(files)?;
        }
        self.publish_alone(files)
    }

    /// As [`publish`](Self::publish), if it has no new page.
    pub fn publish_alone(&self, files: &Files) -> Result<()> {
        assert_eq!(self.version, VERSION, "only the current format is written");
        twins::publish(files, self.generation, &super::seal_versioned(self))
    }

    /// Reads the bytes of a manifest file.
    pub fn decode(bytes: &[u8], generation: u64) -> Result<Manifest> {
        let name = Name::Manifest(generation);
        let damaged = || name.damaged("it is not a whole manifest");
        let (version, manifest) = super::read_sealed::<Self>(name, bytes)?.ok_or_else(damaged)?;
        let page_version = version.min(manifest.page_version);
        let manifest = Manifest { version, page_version, ..manifest };
        let sound = manifest.generation == generation
            && (1..=limits::SHARDS).contains(&manifest.overview.info.shards);
        sound.then_some(manifest).ok_or_else(damaged)
    }

    /// Reads the catalog's pages. Those that `base` has too are shared with it, and not read.
    pub fn catalog(&self, files: &Files, base: Option<(&Manifest, &Catalog)>) -> Result<Catalog> {
        let base = base.filter(|(base, _)| base.page_version == self.page_version);
        let mut catalog = Catalog::new(self.overview.clone());
        if (self.shard_pages.len(), self.client_pages.len())
            != (catalog.shards.len(), catalog.clients.pages().len())
        {
            return Err(Name::Manifest(self.generation).damaged("it has the wrong number of pages"));
        }
        let alike = base.map(|(manifest, catalog)| (self.with_same_lists(manifest), catalog));
        let old_shards = alike.as_ref().map(|(places, catalog)| (&places[..], &catalog.shards));
        let old_clients =
            base.map(|(manifest, catalog)| (&manifest.client_pages[..], catalog.clients.pages()));
        catalog.shards = read_pages(files, self.page_version, &self.shard_pages, old_shards)?;
        lists::read(files, self, base, &mut catalog)?;
        let last = catalog.shards.last().and_then(|page| page.as_ref()?.iter().last());
        if last.is_some_and(|(shard, _)| shard >= self.overview.info.shards) {
            return Err(Name::Manifest(self.generation).damaged("its pages have too many shards"));
        }
        catalog.clients = Clients::from_pages(read_pages(
            files,
            self.page_version,
            &self.client_pages,
            old_clients,
        )?);
        base.into_iter().for_each(|(_, base)| catalog.clients.quarters = base.clients.quarters);
        let traces =
            read_pages(files, self.page_version, &self.trace_pages, base.map(Self::traces))?;
        catalog.clients.traces = Traces::from_pages(traces);
        catalog.drop_doubtful_loads(self.page_version);
        Ok(catalog)
    }

    /// Reads only the pages of shards, which lack their long lists of tables.
    pub fn shards_without_long_lists(&self, files: &Files) -> Result<Pages<ShardPage>> {
        read_pages(files, self.page_version, &self.shard_pages, None)
    }

    fn directory(&self, page: usize) -> Option<&lists::Directory> {
        self.directories.get(page)?.as_ref()
    }

    /// Those of `other`'s pages of shards whose long lists are the same here.
    fn with_same_lists(&self, other: &Manifest) -> Vec<Option<PageRef>> {
        let lists = |manifest: &Manifest, page| manifest.directory(page).map(|it| it.place.hash);
        let places = other.shard_pages.iter().enumerate();
        places
            .map(|(page, place)| place.filter(|_| lists(self, page) == lists(other, page)))
            .collect()
    }

    fn traces<'a>(
        (manifest, catalog): (&'a Manifest, &'a Catalog),
    ) -> (&'a [Option<PageRef>], &'a Pages<TracePage>) {
        (&manifest.trace_pages, catalog.clients.traces.pages())
    }

    /// The size of all its pages, which is the most that a checkpoint writes to each twin.
    pub fn page_bytes(&self) -> u64 {
        let lists = self.directories.iter().flatten().map(|directory| directory.bytes);
        self.pages().map(|page| page.len).chain(lists).sum()
    }

    /// The generations whose `.pages` files it needs.
    pub fn page_files(&self) -> BTreeSet<u64> {
        let lists = self.directories.iter().flatten().flat_map(|it| it.files.iter().copied());
        self.pages().map(|page| page.generation).chain(lists).collect()
    }

    fn pages(&self) -> impl Iterator<Item = &PageRef> {
        let pages = self.shard_pages.iter().chain(&self.client_pages).chain(&self.trace_pages);
        pages.flatten().chain(self.directories.iter().flatten().map(|it| &it.place))
    }
}

/// An earlier manifest's pages: where each lies, and what it holds.
type Base<'a, T> = Option<(&'a [Option<PageRef>], &'a Pages<T>)>;

fn read_pages<T: Versioned>(
    files: &Files,
    version: u32,
    places: &[Option<PageRef>],
    base: Base<T>,
) -> Result<Pages<T>> {
    let read = |(number, place): (usize, &Option<PageRef>)| {
        let Some(place) = place else { return Ok(None) };
        if let Some((old_places, old)) = base
            && old_places.get(number).copied().flatten().is_some_and(|old| old.hash == place.hash)
        {
            return Ok(old[number].clone());
        }
        Ok(Some(Arc::new(place.read(&place.open(files)?, |bytes| T::decode_as(version, bytes))?)))
    };
    places.iter().enumerate().map(read).collect()
}
