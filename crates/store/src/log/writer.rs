//! Appends records to the commit log, and voids them.

mod overwrites;

use std::sync::Arc;

use bytes::Bytes;

use self::overwrites::Seen;
use super::Segments;
use crate::Result;
use crate::disk::{Files, Handle, Mode};
use crate::format::batch::Batch;
use crate::format::record::{ALIGN, Header, Place, Placed, Position, Record};
use crate::format::{Extent, Name, checksum};

/// How many syncs of the commit log may run at once.
pub(crate) const SYNC_LANES: usize = 4;

/// A segment that takes records, with a handle for each lane. They are opened before any of those
/// records is written, so each hears of a failure to write one.
pub(crate) struct OpenSegment(Vec<Handle>);

/// The end of the commit log. Syncing is the caller's, so that it can overlap the next append.
pub(crate) struct Writer {
    files: Arc<Files>,
    segments: Arc<Segments>,
    salt: u64,
    last: Position,
    /// The end of the last write that was tried, whether or not it worked.
    touched: Place,
    /// No record starts before this, since a manifest may already point here.
    floor: Place,
    /// Bytes of the uncarried parts that this run's records in the last segment name.
    uncarried: u64,
    open: Option<Arc<OpenSegment>>,
    buffer: Vec<u8>,
    seen: Seen,
}

impl OpenSegment {
    pub fn name(&self) -> Name {
        self.file().name()
    }

    /// One lane makes one sync at a time.
    pub fn sync(&self, lane: usize) -> Result<()> {
        self.0[lane].sync()
    }

    fn file(&self) -> &Handle {
        &self.0[0]
    }
}

impl Writer {
    /// The open has read the records after `synced`, up to the `last`.
    pub fn new(
        files: Arc<Files>,
        segments: Arc<Segments>,
        salt: u64,
        synced: Position,
        last: Position,
    ) -> Self {
        Self {
            seen: Seen::after(synced, &files, &segments),
            files,
            segments,
            salt,
            last,
            touched: last.end,
            // Not `last.end`: a replica may yet have to void records that it found at open.
            floor: Place::default(),
            uncarried: 0,
            open: None,
            buffer: Vec::new(),
        }
    }

    pub fn last(&self) -> Position {
        self.last
    }

    /// Writes the next record. Gives it, and the file to sync.
    pub fn append(
        &mut self,
        term: u64,
        vouched: u64,
        note: &Option<Bytes>,
        batch: &Batch,
        parts: &[Placed],
    ) -> Result<(Record, Arc<OpenSegment>)> {
        self.buffer.clear();
        self.buffer.shrink_to(4 << 20);
        self.buffer.resize(Header::SIZE, 0);
        let entries = batch.parts.iter().map(|part| batch.entries(part));
        Record::encode_body(note, &batch.summary, parts, entries, &mut self.buffer);
        let body = &self.buffer[Header::SIZE..];
        let header = Header {
            body_checksum: checksum(body),
            body_length: body.len() as u32,
            is_stamped: true,
            previous: self.last.checksum,
            index: self.last.index + 1,
            term,
            seq: batch.summary.head.seq,
            vouched,
        };
        let len = header.record_size();

        let place = self.place_for(len)?;
        let file = self.segment(place.segment)?;
        header.frame(self.salt, place, &mut self.buffer);
        self.files.check_not_shortened(file.file(), file.name().segment_size())?;
        self.touched = Place { offset: place.offset + len, ..place };
        file.file().write(&self.buffer, place.offset)?;

        let extent = Extent { file: file.name(), offset: place.offset, len };
        let record = Record {
            header,
            extent,
            note: note.clone(),
            summary: batch.summary.clone(),
            parts: parts.to_vec(),
            legacy: None,
        };
        self.last = record.position();
        self.uncarried += batch.data.len() as u64 - record.carried_bytes();
        Ok((record, file))
    }

    /// Uncarried parts expire with their segment, so they fill it too, though they lie elsewhere.
    fn place_for(&mut self, len: u64) -> Result<Place> {
        let mut place = self.last.end;
        let is_full = place.offset + len > self.segment(place.segment)?.name().segment_size()
            || self.uncarried >= self.segments.largest;
        if place.offset > 0 && is_full {
            place = Place { segment: place.segment + 1, offset: 0 };
            self.segments.ensure_successor(place.segment)?;
        }
        if place.offset == 0 {
            self.uncarried = 0;
        }
        Ok(place)
    }

    /// Durably blanks everything written after `last`. After an error, call it again: it repeats
    /// every step, since a second sync alone would prove nothing.
    pub fn void_after(&mut self, mut last: Position) -> Result<()> {
        last.end = last.end.max(self.floor);
        if self.has_passed(&last) {
            // Its other lanes have yet to hear of the error that is being dealt with.
            self.open = None;
            self.files.clone().voiding(|| self.blank(last.end, self.touched.segment))?;
        }
        (self.last, self.touched) = (last, last.end);
        Ok(())
    }

    /// Writes and syncs a blank block where the next record would go. It has a handle of its own,
    /// since an error that a lane's handle reported here would be lost to that lane.
    pub fn try_end(&mut self) -> Result<()> {
        self.files.look_for_disturbance()?;
        let mut place = self.touched;
        if place.offset + ALIGN > self.segment(place.segment)?.name().segment_size() {
            place = Place { segment: place.segment + 1, offset: 0 };
        }
        let name = self.segment(place.segment)?.name();
        let file = self.files.open(name, Mode::Write)?;
        self.files.check_not_shortened(&file, name.segment_size())?;
        let tried = file.write(&[0; ALIGN as usize], place.offset).and_then(|()| file.sync());
        // Or the next record's sync would report this error.
        tried.inspect_err(|_| self.open = None)
    }

    /// Whether a record may have been written after `last`.
    pub fn has_passed(&self, last: &Position) -> bool {
        self.touched > last.end.max(self.floor)
    }

    /// If the last thing written is the record at `saved_index`, makes the next one start a new
    /// segment, and gives that place.
    pub fn end_segment(&mut self, saved_index: u64) -> Result<Option<Place>> {
        let end = self.last.end;
        if self.last.index != saved_index || self.touched != end || end.offset == 0 {
            return Ok(None);
        }
        let next = Place { segment: end.segment + 1, offset: 0 };
        self.segments.ensure_successor(next.segment)?;
        self.segments.discard_from(end);
        (self.last.end, self.touched, self.floor, self.open) = (next, next, next, None);
        Ok(Some(next))
    }

    /// Blanks all that follows the last record, what is left in reused segments included.
    ///
    /// A record after `saved_index` may be waiting for its sync, and an error is reported only to
    /// the first sync of a handle. So that record's segment is left as it is.
    pub fn blank_spares(&mut self, saved_index: u64) -> Result<()> {
        let next = Place { segment: self.last.end.segment + 1, offset: 0 };
        let from = if self.last.index > saved_index { next } else { self.last.end };
        let through = self.segments.all().last().map_or(0, |name| name.segment_number());
        self.blank(from, through).inspect_err(|_| self.open = None)
    }

    fn blank(&mut self, from: Place, through: u64) -> Result<()> {
        for number in from.segment..=through {
            let segment = self.segment(number)?;
            let file = segment.file();
            let range = if number == from.segment { from.offset } else { 0 }..file.size()?;
            if !range.is_empty() {
                file.blank(range)?;
            }
        }
        Ok(())
    }

    fn segment(&mut self, number: u64) -> Result<Arc<OpenSegment>> {
        if let Some(open) = self.open.as_ref().filter(|open| open.name().segment_number() == number)
        {
            return Ok(open.clone());
        }
        let name =
            self.segments.name(number).expect("a segment is made before its predecessor is used");
        let lanes = (0..SYNC_LANES).map(|_| self.files.open(name, Mode::Write));
        Ok(self.open.insert(Arc::new(OpenSegment(lanes.collect::<Result<_>>()?))).clone())
    }
}

/// Writes `records` with their copies where they already lie, and syncs them.
pub(crate) fn write_again<'a>(
    files: &Files,
    salt: u64,
    records: impl IntoIterator<Item = &'a (Record, Bytes)>,
) -> Result<()> {
    for run in Vec::from_iter(records).chunk_by(|a, b| a.0.extent.file == b.0.extent.file) {
        let file = files.open(run[0].0.extent.file, Mode::Write)?;
        for (record, copies) in run {
            file.write(&record.encode(salt, copies), record.extent.offset)?;
        }
        file.sync()?;
    }
    Ok(())
}
