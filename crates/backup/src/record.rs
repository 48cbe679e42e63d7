//! A backup's record, which names everything else, and the run of records in a place.
//!
//! ```text
//! record = seal("shardroot backup", version, postcard(Record, its landmark))  |  "pruned\n"
//! ```
//!
//! In an [encrypted](crate::key) place, the last field is a zero byte and then the same, encrypted.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardroot_store::catalog::Landmark;
use shardroot_store::format::{Label, VERSION, Versioned, is_readable, seal, unseal};
use shardroot_store::image::{Blob, BlobKind, Image};
use shardroot_store::{Head, Info, Root, Seq, ShardId};

use crate::encoding::serialized;
use crate::error::unless_damaged;
use crate::hardware::Hardware;
use crate::layout::RECORDS;
use crate::owner::Owner;
use crate::pack::{self, Chunk, Class, Needs, Packer, Stock};
use crate::{Error, Place, Result};

const MAGIC: &str = "shardroot backup";
/// No plain record begins with this, since none has the number 0.
const ENCRYPTED: &[u8] = &[0];
/// What is left of a pruned record. It keeps the number taken, and unlike a removal it is durable.
pub const PRUNED: &[u8] = b"pruned\n";
/// The version that a record [names](Record::is_of_level_six) in place of 5. It has the same shape.
const LEVEL_SIX: u32 = 6;
const _: () =
    assert!(VERSION < LEVEL_SIX, "the next format's number is 7, or it replaces this one");
/// Shards in a page of the index.
const PAGE_SHARDS: ShardId = 64;

/// One complete backup.
#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    /// The format of this record and of its image.
    #[serde(skip)]
    pub version: u32,
    /// Its store was at level 6. Release 0.6.0 would let the indexes of that go stale, so it must refuse it.
    #[serde(skip)]
    pub is_of_level_six: bool,
    pub number: u64,
    pub info: Info,
    pub head: Head,
    /// When it was made, in microseconds since 1970.
    pub time: u64,
    /// The store had no later root until this time. 0 if that is not known.
    pub current_at: u64,
    /// The number of the first backup in its line of history. It is 0 in format 1.
    pub line: u64,
    /// See [`Image::line`].
    pub writer_line: u64,
    /// Format 1 names none.
    pub owner: Option<Owner>,
    /// The size of the store's tables and logs.
    pub store_bytes: u64,
    /// The image's pages. `None` is an empty one.
    pub image: Vec<Option<Chunk>>,
    /// Pages of [`Stored`] blobs.
    pub index: Vec<Chunk>,
    /// The packs of all the above, and of the blobs.
    pub needs: Needs,
    pub history: Option<History>,
    /// Releases up to 0.2.0 wrote none.
    pub trailer: Option<Trailer>,
    /// That of a lone owner, from format 4 on.
    pub hardware: Option<Hardware>,
    /// From format 5 on, what a store that [votes alone](crate::descent) must show to go on from it,
    /// and whether this one was sure to keep that.
    #[serde(skip)]
    pub landmark: Option<(Landmark, bool)>,
}

/// The end of a [`Record`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Trailer {
    pub start: Start,
    /// If it begins a line: the root of the backup before it was current until this time, or 0.
    pub earlier_until: u64,
    /// See [`Record::last_full`].
    pub last_full: u64,
    /// The mark of its directory's last purge.
    pub purge: Option<u64>,
    /// See [`copy_of`](crate::line::copy_of).
    pub copy: u64,
    /// The bytes that unfinished full backups have copied, and since when that has been so.
    pub unfinished_full: (u64, u64),
}

/// How a line began. Its commits up to `seq` may come from another line, which had later ones, so
/// they say nothing of the store's root before `time`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Start {
    pub seq: Seq,
    pub time: u64,
}

/// Every batch from an earlier backup's root to this one's.
#[derive(Clone, Serialize, Deserialize)]
pub struct History {
    /// That backup, or `None` for the store before its first commit.
    pub base: Option<u64>,
    pub base_seq: Seq,
    /// Runs of batches, each with its last `seq`.
    pub runs: Vec<(Seq, Chunk)>,
}

/// Where one blob of the image lies.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stored {
    pub shard: ShardId,
    pub id: Root,
    pub is_log: bool,
    pub chunks: Vec<Chunk>,
}

/// What a record points to.
pub struct Contents {
    pub image: Image,
    pub blobs: BTreeMap<(ShardId, Root), Stored>,
}

/// The numbers in use in a place.
#[derive(Default)]
pub struct Numbers {
    pub kept: BTreeSet<u64>,
    pub pruned: BTreeSet<u64>,
}

pub fn name(number: u64) -> String {
    format!("{RECORDS}/{number:010}.backup")
}

fn site(number: u64, version: u32) -> String {
    format!("{}@{version}", name(number))
}

pub fn number_of(object: &str) -> Option<u64> {
    let number = object.strip_prefix(RECORDS)?.strip_prefix('/')?.strip_suffix(".backup")?;
    number.parse().ok().filter(|&number| number < pack::FULL && name(number) == object)
}

impl Numbers {
    pub fn list(place: &Place) -> Result<Self> {
        let listed = place.list(RECORDS)?.into_iter();
        let sizes: BTreeMap<u64, u64> =
            listed.filter_map(|(name, size)| Some((number_of(&name)?, size))).collect();
        let mut numbers = Self::default();
        // Backups are pruned oldest first, and never the newest. So a record that looks pruned
        // anywhere else is damaged, and a gap after a kept one is a record that has gone missing.
        for (&number, &size) in &sizes {
            if numbers.kept.is_empty() && size == PRUNED.len() as u64 {
                numbers.pruned.insert(number);
            } else {
                let next = numbers.kept.last().map_or(number, |last| last + 1);
                numbers.kept.extend((next..number).take(1000).chain([number]));
            }
        }
        if numbers.kept.is_empty() {
            numbers.kept.extend(numbers.pruned.pop_last());
        }
        Ok(numbers)
    }

    /// The newest backup's number, or 0 if there is none.
    pub fn newest(&self) -> u64 {
        self.kept.last().copied().unwrap_or(0)
    }

    /// The highest [`Record::last_full`] that any prune of `place` may have gone by. Only a record with
    /// a trailer knows of those before it, and one that cannot be read may have had any up to its own.
    pub fn last_full(&self, place: &Place) -> u64 {
        let mut highest = 0;
        for &number in self.kept.iter().rev() {
            match Record::read(place, number) {
                Ok(record) if record.trailer.is_some() => return highest.max(record.last_full()),
                Ok(record) => highest = highest.max(record.last_full()),
                Err(_) => return highest.max(pack::FULL + number),
            }
        }
        highest.max(self.kept.first().map_or(0, |oldest| pack::FULL + oldest.saturating_sub(1)))
    }

    /// An error if `place`, which these are of, has no backup.
    pub fn expect_some(&self, place: &Place) -> Result<()> {
        self.kept.first().map(drop).ok_or_else(|| {
            Error::Invalid(format!(
                "no complete backup in {place}: check the place, or make one. If it is a node's \
                 --backup-to, add /partition-N"
            ))
        })
    }
}

/// Runs `look` again if it saw damage while a prune ran, since what that removes looks like damage.
pub fn between_prunes<T>(
    place: &Place,
    mut look: impl FnMut(&Numbers) -> Result<(T, bool)>,
) -> Result<T> {
    loop {
        let numbers = Numbers::list(place)?;
        let (found, saw_damage) = look(&numbers)?;
        if !saw_damage || Numbers::list(place)?.kept.first() == numbers.kept.first() {
            return Ok(found);
        }
    }
}

impl Record {
    pub fn read(place: &Place, number: u64) -> Result<Self> {
        let bytes = place.get(&name(number))?;
        let damaged = || Error::damaged(name(number), "it is not a whole record");
        let unsealed: Option<(&str, u32, &[u8])> = unseal(&bytes);
        let (_, named, body) =
            unsealed.filter(|&(magic, ..)| magic == MAGIC).ok_or_else(damaged)?;
        let is_of_level_six = named == LEVEL_SIX;
        let version = if is_of_level_six { 5 } else { named };
        if !is_readable(version) {
            let file = name(number).into();
            return Err(shardroot_store::Error::Version { file, found: version }.into());
        }
        let body = match (body.strip_prefix(ENCRYPTED), place.is_encrypted()) {
            (Some(_), false) => return Err(place.mismatch()),
            (encrypted, _) => bytes.slice_ref(encrypted.unwrap_or(body)),
        };
        let body = place.decrypt(&site(number, named), body)?.ok_or_else(damaged)?;
        let record = Self::take_as(version, &body).and_then(|(record, rest)| {
            // Format 4 has something else there, which is no longer used.
            let landmark = if version < 5 { None } else { postcard::from_bytes(rest).ok()? };
            Some(Self { version, is_of_level_six, landmark, ..record })
        });
        record.filter(|record: &Self| record.number == number).ok_or_else(damaged)
    }

    pub fn encode(&self, place: &Place) -> Result<Bytes> {
        assert!(self.version >= 4, "an earlier format has another shape");
        let named = if self.is_of_level_six { LEVEL_SIX } else { self.version };
        let mut body = if place.is_encrypted() { ENCRYPTED.to_vec() } else { Vec::new() };
        place.encrypt(&site(self.number, named), &serialized(&(self, self.landmark)), &mut body)?;
        Ok(seal(&(MAGIC, named, body)).into())
    }

    /// How its line began. Without a trailer, one that `follows_another` may have begun just then.
    pub fn start(&self, follows_another: bool) -> Start {
        match self.trailer {
            Some(trailer) => trailer.start,
            None if follows_another || self.line > 1 => {
                Start { seq: self.head.seq, time: self.time }
            }
            None => Start::default(),
        }
    }

    /// No full backup that names its packs for this number, or a lower one, can still finish.
    pub fn last_full(&self) -> u64 {
        let in_use = self.needs.0.keys().map(|pack| pack.backup).filter(|&it| it > pack::FULL);
        in_use.chain(self.trailer.map(|trailer| trailer.last_full)).max().unwrap_or(0)
    }

    /// Whether it is in the line of `other`, so that a `seq` means the same commit in both.
    pub fn continues(&self, other: &Record) -> bool {
        (self.info, self.line) == (other.info, other.line)
    }

    /// The partition that it is of, if that is known.
    pub fn label(&self) -> Option<Label> {
        self.owner.and_then(|owner| owner.label)
    }

    /// Its history, unless the backup that it starts from is pruned.
    pub fn usable_history(&self, kept: &BTreeSet<u64>) -> Option<&History> {
        let history = self.history.as_ref();
        history.filter(|history| history.base.is_none_or(|base| kept.contains(&base)))
    }

    /// Every root from here to its own can be restored.
    pub fn first_seq(&self, kept: &BTreeSet<u64>) -> Seq {
        self.usable_history(kept).map_or(self.head.seq, |history| history.base_seq)
    }

    /// The chunks of its image and index.
    pub fn description(&self) -> impl Iterator<Item = &Chunk> {
        self.image.iter().flatten().chain(&self.index)
    }

    /// Reads its image and index, and checks that they fit it and each other.
    pub fn contents(&self, place: &Place, stock: &Stock) -> Result<Contents> {
        stock.meets(&self.description().collect())?;
        let chunks: Vec<Chunk> = self.description().copied().collect();
        let mut read = pack::read(place, &chunks)?.into_iter();
        let pages =
            self.image.iter().map(|page| page.and_then(|_| read.next()).unwrap_or_default());
        let image = Image::from_pages(self.version, &pages.collect::<Vec<_>>());
        let index: Option<Vec<Vec<Stored>>> =
            read.map(|page| postcard::from_bytes(&page).ok()).collect();
        let contents = image.zip(index).map(|(image, index)| {
            let blobs = index.into_iter().flatten().map(|blob| ((blob.shard, blob.id), blob));
            Contents { image, blobs: blobs.collect() }
        });
        let fitting = contents.filter(|Contents { image, blobs }| {
            let stored = |blob: Blob| blobs.get(&(blob.shard, blob.id)).map(Stored::len);
            image.head() == self.head && image.blobs().all(|blob| stored(blob) == Some(blob.len))
        });
        fitting.ok_or_else(|| Error::damaged(name(self.number), "it does not fit its packs"))
    }
}

impl History {
    /// The history of nothing, from `base` or else from the store's start.
    pub fn after(base: Option<&Record>) -> Self {
        let base_seq = base.map_or(0, |base| base.head.seq);
        Self { base: base.map(|base| base.number), base_seq, runs: Vec::new() }
    }

    /// The `seq` that it leads to.
    pub fn end(&self) -> Seq {
        self.runs.last().map_or(self.base_seq, |&(seq, _)| seq)
    }

    pub fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.runs.iter().map(|(_, chunk)| chunk)
    }
}

impl Stored {
    pub fn new(blob: &Blob, chunks: Vec<Chunk>) -> Self {
        Self { shard: blob.shard, id: blob.id, is_log: blob.kind == BlobKind::Log, chunks }
    }

    fn len(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.len).sum()
    }
}

impl Contents {
    /// The chunks of every blob.
    pub fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.blobs.values().flat_map(|blob| &blob.chunks)
    }
}

/// Stores an image's pages. Those that have not changed are found in the place already.
pub fn store_image(packer: &Packer, pages: &[Vec<u8>]) -> Result<Vec<Option<Chunk>>> {
    let store = |page: &Vec<u8>| (!page.is_empty()).then(|| packer.add(Class::Recent, page));
    pages.iter().map(|page| store(page).transpose()).collect()
}

/// Stores the index of `blobs`, which are in shard order.
pub fn store_index(packer: &Packer, blobs: &[Stored]) -> Result<Vec<Chunk>> {
    let pages = blobs.chunk_by(|one, next| one.shard / PAGE_SHARDS == next.shard / PAGE_SHARDS);
    pages.map(|page| packer.add(Class::Recent, &serialized(page))).collect()
}

pub fn newest_readable(place: &Place, numbers: &Numbers) -> Result<Option<Record>> {
    let mut records = numbers.kept.iter().rev().map(|&number| Record::read(place, number));
    records.find_map(|record| unless_damaged(record).transpose()).transpose()
}
