//! Makes a backup: copies what the place lacks, then writes the record.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use rayon::prelude::*;
use shardroot_store::image::{Blob, BlobKind, Piece, Source};
use shardroot_store::observer::{Observer, Snapshot};
use shardroot_store::{Head, Root, ShardId};

use crate::line::{self, Owner};
use crate::pack::{self, Chunk, Class, Needs, PackId, Packer, Stock};
use crate::record::{self, Contents, History, Numbers, Record, Stored};
use crate::work::Meter;
use crate::{Error, Place, Result, Work, history};

/// The largest chunk of a table or a log.
const CHUNK_BYTES: u64 = 16 << 20;
/// Reads from the store are this small, so that a rate limit is smooth.
const READ_BYTES: u64 = 1 << 20;

/// What a backup copies.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scope {
    /// Copies everything anew, and relies on no earlier backup.
    pub full: bool,
    /// Leaves out the commits since the last backup, so only the backup's own root can be restored.
    pub skip_history: bool,
    /// Goes on though the place's backups are of another copy of the store, or of another history.
    /// From then on a restore gives this one, and the other is refused.
    pub take_over: bool,
}

/// A backup that is complete and durable.
#[derive(Clone, Copy, Debug)]
pub struct Made {
    /// Its number in the place.
    pub number: u64,
    /// Its root.
    pub head: Head,
    /// Bytes written to the place. 0 if the newest backup was of this root already.
    pub bytes_copied: u64,
    /// Every root from here to `head` can be restored.
    pub from_seq: u64,
}

/// What a backup may use without copying it.
#[derive(Default)]
struct Held {
    blobs: BTreeMap<(ShardId, Root), Stored>,
    chunks: Vec<Chunk>,
}

struct Copier<'a> {
    source: &'a Source,
    packer: &'a Packer<'a>,
    meter: &'a Meter<'a>,
    held: &'a BTreeMap<(ShardId, Root), Stored>,
}

/// Backs up the root of `snapshot`. If it is interrupted, the next one reuses what it copied.
///
/// If the commits since the last backup are wanted and gone, the backup is made all the same, and
/// the result is [`Error::Gap`].
pub fn backup(snapshot: Snapshot, place: &Place, scope: Scope, work: &Work) -> Result<Made> {
    let (owner, current_at) = (Owner::of(&snapshot)?, current_at(&snapshot)?);
    let snapshot = snapshot.in_background()?;
    let source = Source::new(snapshot.clone());
    let (image, numbers) = (source.image(), Numbers::list(place)?);
    let number = numbers.newest() + 1;
    let last = newest_readable(place, &numbers)?;
    let stock = Stock::list(place)?;
    // A prune may take any backup but the newest, at any time.
    let parent = match last.as_ref().filter(|last| last.number == numbers.newest()) {
        Some(record) => unless_damaged(record.contents(place, &stock))?.map(|it| (record, it)),
        None => None,
    };
    let line = match &last {
        Some(last) => {
            let image = parent.as_ref().map(|(_, contents)| &contents.image);
            line::continued(place, (last, image), (&snapshot, &owner), scope.take_over)?
        }
        None => None,
    };
    // Another line has tables to share, but its history leads elsewhere.
    let base = parent.as_ref().map(|&(record, _)| record).filter(|_| line.is_some());
    let is_repeat = |base: &&Record| {
        let same_owner = base.owner == Some(owner) || !scope.take_over;
        base.head == image.head() && base.label() == owner.label && same_owner && !scope.full
    };
    if let Some(same) = base.filter(is_repeat)
        && unless_damaged(stock.meets(&same.needs))?.is_some()
    {
        place.sync_records()?;
        return Ok(Made::of(same, &numbers, 0));
    }

    work.run_in_background(|meter| {
        let mut held = Held::default();
        if !scope.full {
            parent.iter().for_each(|(record, contents)| held.add_backup(&stock, record, contents));
        }
        held.add_unfinished(place, &stock, number, scope)?;
        let packer = Packer::new(place, &snapshot, number, held.chunks);
        let copier = Copier { source: &source, packer: &packer, meter, held: &held.blobs };
        let lacking = image.blobs().filter(|blob| copier.holds(blob).is_none());
        meter.expect(lacking.map(|blob| blob.len).sum());
        // History first, since the node drops it as it ages.
        let base = base.map(|record| (record.number, record.head.seq));
        let history = (!scope.skip_history).then(|| history::copy(&snapshot, base, &packer, meter));
        let history = history.transpose()?;
        let (stored, store_bytes) = copier.blobs()?;
        let mut record = Record {
            version: shardroot_store::format::VERSION,
            number,
            info: image.info(),
            head: image.head(),
            time: record::micros(SystemTime::now()),
            current_at,
            line: line.unwrap_or(number),
            owner: Some(owner),
            store_bytes,
            image: record::store_image(&packer, image)?,
            index: record::store_index(&packer, &stored)?,
            needs: Needs::default(),
            history: history.clone().and_then(Result::ok),
        };
        let blob_chunks = stored.iter().flat_map(|blob| &blob.chunks);
        record.needs = record.description().chain(blob_chunks).collect();
        let copied = packer.finish()? + publish(place, &record)?;
        let made = Made::of(&record, &numbers, copied);
        let after = last.as_ref().filter(|_| line.is_some()).map(|last| last.head.seq);
        match (after.filter(|&after| after < made.head.seq), history) {
            (Some(after), Some(Err(why))) => Err(Error::Gap { made: made.into(), after, why }),
            _ => Ok(made),
        }
    })
}

/// A time until which the store had no later root than that of `snapshot`, or 0 if none is known.
fn current_at(snapshot: &Snapshot) -> Result<u64> {
    let now = SystemTime::now();
    let status = Observer::open_in(snapshot.env().clone(), Default::default())?.poll()?;
    let is_current = status.stale.is_none() && status.head == snapshot.head();
    // An observer may lag by a second.
    Ok(if is_current { record::micros(now - Duration::from_secs(1)) } else { 0 })
}

impl Made {
    fn of(record: &Record, numbers: &Numbers, bytes_copied: u64) -> Self {
        let from_seq = record.first_seq(&numbers.kept);
        Self { number: record.number, head: record.head, bytes_copied, from_seq }
    }
}

fn newest_readable(place: &Place, numbers: &Numbers) -> Result<Option<Record>> {
    let mut records = numbers.kept.iter().rev().map(|&number| Record::read(place, number));
    records.find_map(|record| unless_damaged(record).transpose()).transpose()
}

/// Damage in the place only means that less can be reused.
fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    if let Err(Error::Damaged { object, detail }) = &result {
        tracing::warn!("{object} is damaged ({detail}), so this backup does not rely on it");
        return Ok(None);
    }
    result.map(Some)
}

/// Gives the record's length.
fn publish(place: &Place, record: &Record) -> Result<u64> {
    let (bytes, stock) = (record.encode(), Stock::list(place)?);
    // Asking first covers a number that was taken so long ago that a prune has freed it again.
    if Numbers::list(place)?.newest() < record.number {
        // In hours, a volume can be unmounted, or a bucket's own rules can expire packs.
        stock.meets(&record.needs)?;
        stock.meets(&record.history.iter().flat_map(History::chunks).collect())?;
        if place.put_new(&record::name(record.number), bytes.clone())? {
            return Ok(bytes.len() as u64);
        }
    }
    Err(Error::Invalid(format!("another backup to {place} finished first: run this one again")))
}

impl Held {
    /// Adds what is left of a complete backup.
    fn add_backup(&mut self, stock: &Stock, record: &Record, contents: &Contents) {
        let chunks = record.description().chain(contents.chunks());
        self.chunks.extend(chunks.filter(|chunk| stock.holds(chunk)));
        self.blobs = contents.blobs.clone();
        self.blobs.retain(|_, blob| blob.chunks.iter().all(|chunk| stock.holds(chunk)));
    }

    /// Adds what earlier tries at backup `number` copied. A full backup checks it first.
    fn add_unfinished(
        &mut self,
        place: &Place,
        stock: &Stock,
        number: u64,
        scope: Scope,
    ) -> Result<()> {
        let chunks_of = |(pack, &len): (&PackId, &u64)| {
            let chunks = pack.read_list(place, len)?;
            if scope.full {
                pack::read(place, &chunks)?;
            }
            Ok(chunks)
        };
        let packs = stock.0.par_iter().filter(|(pack, _)| pack.backup == number);
        let lists = packs.map(|pack| unless_damaged(chunks_of(pack)));
        self.chunks.extend(lists.collect::<Result<Vec<_>>>()?.into_iter().flatten().flatten());
        Ok(())
    }
}

impl Copier<'_> {
    /// Stores every blob. Gives where they lie, and their size.
    fn blobs(&self) -> Result<(Vec<Stored>, u64)> {
        let blobs: Vec<Blob> = self.source.image().blobs().collect();
        let stored = blobs.par_iter().map(|blob| self.blob(blob)).collect::<Result<_>>()?;
        Ok((stored, blobs.iter().map(|blob| blob.len).sum()))
    }

    fn holds(&self, blob: &Blob) -> Option<&Stored> {
        self.held.get(&(blob.shard, blob.id))
    }

    /// Each blob is checked as it is read, so damage in the store never enters a backup.
    fn blob(&self, blob: &Blob) -> Result<Stored> {
        let chunks = match (self.holds(blob), blob.kind) {
            (Some(stored), _) => stored.chunks.clone(),
            (None, BlobKind::Table) => self.table(blob)?,
            (None, BlobKind::Log) => self.log(blob)?,
        };
        Ok(Stored::new(blob, chunks))
    }

    fn table(&self, blob: &Blob) -> Result<Vec<Chunk>> {
        // Even chunks, so that a large table has no small tail in a shared pack.
        let step = blob.len.div_ceil(blob.len.div_ceil(CHUNK_BYTES).max(1)).max(1);
        let (mut chunks, mut hasher) = (Vec::new(), blake3::Hasher::new());
        for offset in (0..blob.len).step_by(step as usize) {
            let bytes = self.read(blob, offset, step.min(blob.len - offset))?;
            if step < blob.len {
                hasher.update(&bytes);
            }
            chunks.push(self.packer.add(Class::Table, &bytes)?);
        }
        let hash = if let [only] = chunks[..] { only.hash } else { Root(hasher.finalize().into()) };
        if hash != blob.id {
            return Err(blob.file.damaged("it has the wrong hash").into());
        }
        Ok(chunks)
    }

    /// A log grows, so the last backup often has its start.
    fn log(&self, blob: &Blob) -> Result<Vec<Chunk>> {
        let bytes = self.source.read_log(blob.shard)?;
        self.meter.count(blob.len);
        let of_shard = self.held.range((blob.shard, Root([0; 32]))..=(blob.shard, Root([255; 32])));
        let earlier = of_shard.filter(|(_, held)| held.is_log).flat_map(|(_, held)| &held.chunks);
        let (mut chunks, mut rest) = (Vec::new(), &bytes[..]);
        for chunk in earlier {
            match rest.split_at_checked(chunk.len as usize) {
                Some((start, after)) if pack::hash(start) == chunk.hash => rest = after,
                _ => break,
            }
            chunks.push(*chunk);
        }
        for new in rest.chunks(CHUNK_BYTES as usize) {
            chunks.push(self.packer.add(Class::Recent, new)?);
        }
        Ok(chunks)
    }

    fn read(&self, blob: &Blob, start: u64, len: u64) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(len as usize);
        for offset in (start..start + len).step_by(READ_BYTES as usize) {
            let len = READ_BYTES.min(start + len - offset);
            let piece = Piece { shard: blob.shard, blob: blob.id, offset, len };
            self.source.read_piece(&piece, &mut bytes)?;
            self.meter.count(len);
        }
        Ok(bytes)
    }
}
