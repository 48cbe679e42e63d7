//! Reads a store's directory as it is, also after a power loss, and changes nothing.
//!
//! This is the only code that decides what a directory holds. The node runs it and then repairs;
//! an observer runs it and shows what was returned. Sharing it is what keeps them in agreement.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use crate::catalog::{Catalog, LogFile};
use crate::disk::{Files, Mode};
use crate::error::Flaw;
use crate::format::entry::{put_varint, take_varint};
use crate::format::manifest::Manifest;
use crate::format::record::{Header, Placed, Position, Record};
use crate::format::{Dir, Extent, Name, sectors};
use crate::install_marks::is_installing;
use crate::log::{Found, MarkKey, Reader, Remains};
use crate::{Error, Head, Map, Result, Seq, ShardId};

/// A manifest, and the records after it that have been read so far.
pub struct Layout {
    /// The manifest that it started from.
    pub manifest: Manifest,
    /// That manifest's catalog.
    pub checkpointed: Catalog,
    /// The state at the last record that is known to be saved. It names the last returned root.
    pub catalog: Catalog,
    /// The catalog's roots after that one. A later record may say that one of them was returned.
    waiting: VecDeque<Head>,
    /// The records read after the catalog's, each with its carried copies.
    pub unreturned: VecDeque<(Record, Bytes)>,
    /// The records that [`read_to_end`](Self::read_to_end) read and that no later one vouches for.
    /// On a follower they can include returned ones, which the leader saved without this disk.
    pub(crate) unvouched: VecDeque<(Record, Bytes)>,
    /// The carried parts up to `catalog` that no checkpoint has synced.
    pub copies: Copies,
    /// Commit-log bytes between `checkpointed` and `catalog`.
    pub bytes_read: u64,
    /// The marks that [`read_to_end`](Self::read_to_end) found.
    pub(crate) marks: Found,
    /// Reads the commit log.
    pub reader: Reader,
}

/// Where the commit log has copies of parts that no checkpoint has synced in their shards' logs.
/// There can be millions, so each is kept as five varints.
#[derive(Clone, Default)]
pub struct Copies {
    shards: Map<ShardId, Vec<u8>>,
    segments: Vec<Name>,
}

/// One carried part.
#[derive(Clone, Copy, Debug)]
pub struct Copy {
    /// The `first_seq` of the log file that it belongs in.
    pub log: Seq,
    /// Its offset there.
    pub offset: u64,
    /// The copy.
    pub source: Extent,
}

impl Copies {
    /// Those that `manifest` has not synced, up to the saved record at `index`.
    pub fn read(reader: &mut Reader, manifest: &Manifest, index: u64) -> Result<Self> {
        let (mut copies, mut at) = (Self::default(), manifest.synced());
        while at.index < index {
            let (record, _) = reader.next_needed(&at)?;
            at = record.position();
            let is_covered = at.index <= manifest.overview.position.index;
            copies.add_some(&record, |part| {
                let synced_len = || manifest.unsynced.synced_len((part.shard, part.log));
                !is_covered || synced_len().is_some_and(|len| len < part.end())
            });
        }
        Ok(copies)
    }

    /// Notes the carried parts of the next record.
    pub fn add(&mut self, record: &Record) {
        self.add_some(record, |_| true);
    }

    fn add_some(&mut self, record: &Record, is_needed: impl Fn(&Placed) -> bool) {
        if self.segments.last() != Some(&record.extent.file) {
            self.segments.push(record.extent.file);
        }
        let segment = self.segments.len() as u64 - 1;
        for (part, source) in record.sources().filter(|(part, _)| part.carried && is_needed(part)) {
            self.push(part.shard, [part.log, part.offset, segment, source.offset, source.len]);
        }
    }

    /// Those that are not in segments below `first`. `None` if that is all of them.
    pub fn without(&self, first: u64) -> Option<Self> {
        let gone = self.segments.partition_point(|name| name.segment_number() < first);
        let mut rest = Self { segments: self.segments[gone..].to_vec(), ..Self::default() };
        for &shard in self.shards.keys().filter(|_| gone > 0) {
            for Copy { log, offset, source } in self.of(shard) {
                if let Ok(segment) = rest.segments.binary_search(&source.file) {
                    rest.push(shard, [log, offset, segment as u64, source.offset, source.len]);
                }
            }
        }
        (gone > 0).then_some(rest)
    }

    fn push(&mut self, shard: ShardId, [log, offset, segment, start, len]: [u64; 5]) {
        // The top bit is set in a stamped record, and would make the varint long.
        let numbers = [log, offset, segment, start.rotate_left(1), len];
        let packed = self.shards.entry(shard).or_default();
        numbers.into_iter().for_each(|number| put_varint(packed, number));
    }

    /// A shard's copies, in log order.
    pub fn of(&self, shard: ShardId) -> impl Iterator<Item = Copy> {
        let mut packed = self.shards.get(&shard).map_or(&[][..], Vec::as_slice);
        std::iter::from_fn(move || {
            let mut next = || take_varint(&mut packed);
            let (log, offset, file) = (next()?, next()?, self.segments[next()? as usize]);
            Some(Copy {
                log,
                offset,
                source: Extent { file, offset: next()?.rotate_right(1), len: next()? },
            })
        })
    }

    /// Where to read a shard's `logs`, in order: from the copies where there are any,
    /// since the log files may have lost those bytes, and otherwise from the files.
    pub fn extents(&self, shard: ShardId, logs: &[LogFile]) -> Vec<Extent> {
        let mut extents = Vec::new();
        for log in logs {
            let file = log.extent(shard).file;
            let mut offset = 0;
            for copy in self.of(shard).filter(|copy| copy.log == log.first_seq) {
                extents.extend((copy.offset > offset).then(|| Extent {
                    file,
                    offset,
                    len: copy.offset - offset,
                }));
                extents.push(copy.source);
                offset = copy.offset + copy.source.len;
            }
            extents.extend((log.len > offset).then(|| Extent {
                file,
                offset,
                len: log.len - offset,
            }));
        }
        extents
    }
}

impl Layout {
    /// The generation in force.
    pub fn newest_generation(files: &Files) -> Result<u64> {
        if let Some(generation) = Manifest::generations(files)?.pop() {
            return Ok(generation);
        }
        // A store that was only half made has no shard files and no records, and holds nothing.
        let is_bare = files.list(Dir::Logs)?.is_empty() && files.list(Dir::Tables)?.is_empty();
        if (is_bare && !has_records(files)?) || is_installing(files)? {
            return Err(Error::NoStore(files.disk().location().into()));
        }
        Err(Error::Damaged {
            file: Dir::Manifests.path().into(),
            shard: None,
            detail: "it has no manifest".into(),
        })
    }

    /// Starts from the newest manifest, with no later record read. Under a live node, an error may
    /// only mean that a newer manifest has replaced it.
    pub fn open(files: &Arc<Files>) -> Result<Layout> {
        Self::open_at(files, Self::newest_manifest(files)?)
    }

    /// The manifest in force.
    pub fn newest_manifest(files: &Files) -> Result<Manifest> {
        Manifest::read(files, Self::newest_generation(files)?)
    }

    /// As [`open`](Self::open), once that has been read.
    pub(crate) fn open_at(files: &Arc<Files>, manifest: Manifest) -> Result<Layout> {
        let catalog = manifest.catalog(files, None)?;
        let index = catalog.position().index;
        let mut layout = Self::at(files, manifest, catalog);
        layout.copies = Copies::read(&mut layout.reader, &layout.manifest, index)
            .map_err(|error| layout.with_way_out(error))?;
        Ok(layout)
    }

    /// Starts from `manifest` and its catalog, with no record read. So it lacks the copies that
    /// the manifest itself relies on, and serves only to find the end of the log.
    pub fn at(files: &Arc<Files>, manifest: Manifest, catalog: Catalog) -> Layout {
        Layout {
            reader: Reader::new(files.clone(), &manifest.overview),
            manifest,
            checkpointed: catalog.clone(),
            waiting: VecDeque::from([catalog.position().head]),
            catalog,
            unreturned: VecDeque::new(),
            unvouched: VecDeque::new(),
            copies: Copies::default(),
            bytes_read: 0,
            marks: Found::new(),
        }
    }

    /// The last record read. After [`read_to_end`](Self::read_to_end), a reopen reports its root.
    pub fn last(&self) -> Position {
        self.unreturned.back().map_or(*self.catalog.position(), |(record, _)| record.position())
    }

    /// Reads the next record into `unreturned`, if there is a whole one, and says whether there was.
    pub fn read_next(&mut self) -> Result<bool> {
        let next = self.reader.next(&self.last())?;
        Ok(next.map(|next| self.unreturned.push_back(next)).is_some())
    }

    /// Moves the records that have been read into the catalog, up to the one at `saved_index` and
    /// the root that ends at `returned`.
    pub(crate) fn absorb(&mut self, saved_index: u64, returned: Seq) {
        while let Some((record, _)) = self.unreturned.pop_front_if(|(record, _)| {
            record.header.index <= saved_index || record.summary.base_seq() < returned
        }) {
            self.catalog.apply(&record);
            self.waiting.push_back(self.catalog.position().head);
            self.copies.add(&record);
            self.bytes_read += record.extent.len;
        }
        while let Some(head) = self.waiting.pop_front_if(|head| head.seq <= returned) {
            if head.seq == returned {
                self.catalog.overview.note_returned(head);
            }
        }
    }

    /// Reads every record, absorbs those that the log proves were saved, and checks that what
    /// follows the last is a torn tail and not damage.
    pub fn read_to_end(&mut self) -> Result<Remains> {
        self.read_rest().map_err(|error| self.with_way_out(error))
    }

    fn read_rest(&mut self) -> Result<Remains> {
        let mut key = None;
        loop {
            // First, since a live node writes a mark after its record.
            if key.replace(self.mark_key()) != key {
                self.marks = self.mark_key().read_all(&self.reader.files)?;
            }
            while let Some(next) = self.reader.next_or_mended(&self.last())? {
                self.take_in(next);
            }
            if key != Some(self.mark_key()) {
                continue;
            }
            match self.check_end() {
                // After a voiding that failed, the cache may show a blank over a whole record, and
                // drop it at any time. So what looks like damage may be a record that has just appeared.
                Err(damage @ Error::Damaged { .. }) => match self.reader.next(&self.last()) {
                    Ok(Some(next)) => self.take_in(next),
                    _ => return Err(damage),
                },
                checked => return checked,
            }
        }
    }

    fn check_end(&mut self) -> Result<Remains> {
        let remains = self.reader.check_end(&self.last(), self.manifest.vouched)?;
        if remains.written && self.manifest.version >= sectors::SINCE {
            self.reader.check_not_garbled(&self.last())?;
        } else if remains.written && !self.manifest.overview.replicated {
            self.reader.check_none_begun(&self.last())?;
        }
        self.check_marks().map(|()| remains)
    }

    /// That of the epoch of the last record that has been read.
    pub(crate) fn mark_key(&self) -> MarkKey {
        let epochs = self.unreturned.iter().map(|(record, _)| record.epoch());
        let epoch = epochs.fold(self.catalog.overview.info.epoch, u64::max);
        MarkKey::of(&self.manifest.overview).in_epoch(epoch)
    }

    fn check_marks(&mut self) -> Result<()> {
        let (last, key) = (self.last(), self.mark_key());
        let is_ahead = |seq: &Seq| *seq > last.head.seq;
        for &(name, _) in self.marks.iter().filter(|(_, seq)| seq.as_ref().is_some_and(is_ahead)) {
            // A live node may have taken it back, and then its record.
            if let Some(seq) = key.read(&self.reader.files, name)?.filter(is_ahead) {
                return self.reader.lost_end(&last, name, seq);
            }
        }
        Ok(())
    }

    /// Names the override in an `error` of reading the commit log, if no peer can repair it.
    fn with_way_out(&self, mut error: Error) -> Error {
        if let Error::Damaged { detail: Flaw::Corrupt(detail) | Flaw::Unreadable(detail), .. } =
            &mut error
            && !self.manifest.overview.replicated
        {
            detail.push_str(" (`shardroot salvage` says what can be kept)");
        }
        error
    }

    fn take_in(&mut self, next: (Record, Bytes)) {
        let (vouched, returned_seq) = (next.0.header.vouched, next.0.summary.returned_seq);
        self.unvouched.retain(|(record, _)| record.header.index > vouched);
        self.unvouched.push_back(next.clone());
        self.unreturned.push_back(next);
        self.absorb(vouched, returned_seq);
    }

    /// The last record that is known to have been synced and saved.
    pub fn vouched(&self) -> u64 {
        let by_records = self.unreturned.iter().map(|(record, _)| record.header.vouched);
        by_records.fold(self.manifest.vouched, u64::max)
    }

    /// After [`read_to_end`](Self::read_to_end): whether the last writer that changed the store
    /// closed it, with every root returned.
    pub fn closed_cleanly(&self) -> bool {
        self.manifest.closed && self.last().index == self.manifest.overview.position.index
    }

    /// Where to read a shard's log, as of `catalog`.
    pub fn extents(&self, shard: ShardId) -> Vec<Extent> {
        self.copies.extents(shard, &self.catalog.shard(shard).logs)
    }
}

/// Whether anything was written to the commit log. It needs no manifest to tell.
fn has_records(files: &Files) -> Result<bool> {
    for name in files.list(Dir::Commits)? {
        let mut start = [0; Header::SIZE];
        files.try_open(name, Mode::Read)?.map(|file| file.read_some(&mut start, 0)).transpose()?;
        if start != [0; Header::SIZE] {
            return Ok(true);
        }
    }
    Ok(false)
}
