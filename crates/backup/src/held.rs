//! What a backup finds in its place already: the last backup, and its own earlier tries.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use rayon::prelude::*;
use shardroot_store::image::{Blob, BlobKind, Image};
use shardroot_store::{Root, ShardId};

use crate::error::unless_damaged;
use crate::pack::{self, Chunk, List, PackId, Stock, unless_refused};
use crate::record::{Contents, Record, Stored};
use crate::{Place, Result};

/// What is left of a shared pack is copied again once the pack is this many times as large, and so many
/// bytes more. Otherwise each backup would keep a pack of every earlier one for a few bytes.
const SPARSE: u64 = 16;
const SPARSE_BYTES: u64 = 256 << 10;

/// What a backup may use without copying it.
#[derive(Default)]
pub struct Held {
    /// The last backup's.
    pub blobs: BTreeMap<(ShardId, Root), Stored>,
    /// By hash.
    pub chunks: HashMap<Root, Chunk>,
    /// The hashes of the chunks that make a table, by the table's hash.
    tables: HashMap<Root, Vec<Root>>,
}

/// The lists of the packs that earlier tries wrote, so that each is read once. A damaged pack has none.
#[derive(Default)]
pub struct Unfinished(BTreeMap<PackId, Option<List>>);

impl Held {
    /// Adds what is left of a complete backup.
    pub fn add_backup(&mut self, stock: &Stock, record: &Record, contents: &Contents) {
        let chunks = record.description().chain(contents.chunks());
        self.chunks.extend(chunks.map(|it| (it.hash, *it)));
        self.blobs = contents.blobs.clone();
        let mut live = HashMap::<PackId, u64>::new();
        for chunk in self.chunks.values() {
            *live.entry(chunk.pack).or_default() += chunk.range().end - chunk.range().start;
        }
        let is_sparse =
            |pack| stock.0[&pack] > SPARSE * live.get(&pack).unwrap_or(&0) + SPARSE_BYTES;
        self.retain(|chunk| stock.holds(chunk) && !is_sparse(chunk.pack));
    }

    /// Forgets the chunks that are not `usable`, and the blobs that have any.
    pub fn retain(&mut self, usable: impl Fn(&Chunk) -> bool) {
        self.chunks.retain(|_, chunk| usable(chunk));
        self.blobs.retain(|_, blob| blob.chunks.iter().all(&usable));
    }

    /// The shared packs that have nothing but tables of `image`.
    pub fn wholly_live(
        &self,
        place: &Place,
        stock: &Stock,
        image: &Image,
    ) -> Result<BTreeSet<PackId>> {
        let tables = image.blobs().filter(|blob| blob.kind == BlobKind::Table);
        let chunks = tables.filter_map(|table| self.chunks_of(&table)).flatten();
        let live: HashSet<Chunk> = chunks.filter(Chunk::may_share).collect();
        let has_only_those = |pack: PackId| {
            let list = list_of(place, pack, stock.0[&pack], false)?;
            Ok(list.filter(|list| list.chunks.iter().all(|it| live.contains(it))).map(|_| pack))
        };
        let packs = BTreeSet::from_iter(live.iter().map(|chunk| chunk.pack));
        packs.into_par_iter().map(has_only_those).filter_map(Result::transpose).collect()
    }

    pub fn add_lists<'a>(&mut self, lists: impl Iterator<Item = &'a List>) {
        for list in lists {
            self.chunks.extend(list.chunks.iter().map(|it| (it.hash, *it)));
            self.tables.extend(list.tables.iter().cloned());
        }
    }

    /// The chunks of `blob`, if all are here. Then it need not be read.
    pub fn chunks_of(&self, blob: &Blob) -> Option<Vec<Chunk>> {
        match self.blobs.get(&(blob.shard, blob.id)) {
            Some(stored) => Some(stored.chunks.clone()),
            None if blob.kind == BlobKind::Log => None,
            None => {
                // A table of one chunk has that chunk's hash.
                let hashes =
                    self.tables.get(&blob.id).map_or(std::slice::from_ref(&blob.id), |it| it);
                hashes.iter().map(|hash| self.chunks.get(hash).copied()).collect()
            }
        }
    }
}

impl Unfinished {
    /// The lists of the packs that are `ours`. With `check`, a pack's chunks are read too.
    pub fn read(
        &mut self,
        place: &Place,
        stock: &Stock,
        ours: impl Fn(PackId) -> bool + Sync,
        check: bool,
    ) -> Result<impl Iterator<Item = &List>> {
        let is_wanted = |pack: &PackId| ours(*pack) && stock.0.contains_key(pack);
        self.0.retain(|pack, _| is_wanted(pack));
        let new =
            stock.0.par_iter().filter(|(pack, _)| is_wanted(pack) && !self.0.contains_key(pack));
        let lists = new.map(|(&pack, &len)| Ok((pack, list_of(place, pack, len, check)?)));
        self.0.extend(lists.collect::<Result<Vec<_>>>()?);
        Ok(self.0.values().flatten())
    }
}

/// `None` if the pack is damaged or refused. With `check`, its chunks are read too.
fn list_of(place: &Place, pack: PackId, len: u64, check: bool) -> Result<Option<List>> {
    let list = pack.read_list(place, len).and_then(|list| match check {
        true => pack::read(place, &list.chunks).map(|_| list),
        false => Ok(list),
    });
    Ok(unless_damaged(unless_refused(list))?.flatten())
}
