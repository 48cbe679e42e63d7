//! Reads the commit log, and never writes.

use std::sync::Arc;

use bytes::Bytes;

use super::flipped_bit;
use crate::catalog::Overview;
use crate::disk::{Files, Handle, Mode};
use crate::format::batch::{Batch, Part};
use crate::format::record::{ALIGN, Header, Place, Position, Record};
use crate::format::{Dir, Extent, Name, entry, sectors};
use crate::install_marks::is_installing;
use crate::{Result, Seq};

/// Reads a store's records.
pub struct Reader {
    pub(crate) files: Arc<Files>,
    salt: u64,
    shards: u32,
    /// The segments as last listed, in order.
    listed: Vec<Name>,
    open: Option<Arc<Handle>>,
    /// A shortened segment is read as far as it goes, and is no error by itself.
    pub(crate) is_salvaging: bool,
    /// The records that it has mended, with their carried copies. The disk still has them wrong.
    pub(crate) mended: Vec<(Record, Bytes)>,
}

/// What lies past the last whole record.
#[derive(Clone, Debug, Default)]
pub struct Remains {
    /// The stretches of segments that a later record could have been written to.
    pub extents: Vec<Extent>,
    /// Some of that is not blank.
    pub written: bool,
    /// Records there that have at least a header. None of them was saved.
    pub records: u64,
}

impl Reader {
    /// A reader of the store that `overview` describes.
    pub fn new(files: Arc<Files>, overview: &Overview) -> Self {
        Self {
            files,
            salt: overview.salt,
            shards: overview.info.shards,
            listed: Vec::new(),
            open: None,
            is_salvaging: false,
            mended: Vec::new(),
        }
    }

    /// The record that follows `after`, with its carried copies, if a whole one does.
    pub fn next(&mut self, after: &Position) -> Result<Option<(Record, Bytes)>> {
        match self.successor(after.end, after.index, after.checksum)? {
            Some((place, header)) => self.body(place, header),
            None => Ok(None),
        }
    }

    /// The record that would follow `after` but for a flipped bit, given that no whole one does.
    pub fn next_mended(&mut self, after: &Position) -> Result<Option<(Record, Bytes)>> {
        for place in places_after(after.end) {
            let mut bytes = [0; Header::SIZE];
            self.segment(place.segment)?.read_some(&mut bytes, place.offset)?;
            if let Some(header) = flipped_bit::header(bytes, self.salt, place)
                && (header.index, header.previous) == (after.index + 1, after.checksum)
                && let Some((extent, body)) = self.raw_body(place, header)?
            {
                return flipped_bit::record(&self.files, header, extent, body, self.shards);
            }
        }
        Ok(None)
    }

    /// As [`next`](Self::next), and a record with one flipped bit counts as whole.
    pub fn next_or_mended(&mut self, after: &Position) -> Result<Option<(Record, Bytes)>> {
        if let Some(whole) = self.next(after)? {
            return Ok(Some(whole));
        }
        let mended = self.next_mended(after)?;
        self.mended.extend(mended.clone());
        Ok(mended)
    }

    /// The first record past `after` that reaches `seq`. Of those before it, only headers are read.
    pub fn skip_to(&mut self, after: &Position, seq: Seq) -> Result<Option<(Record, Bytes)>> {
        let mut next = self.successor(after.end, after.index, after.checksum)?;
        while let Some((place, header)) = next {
            if header.seq >= seq {
                return self.body(place, header);
            }
            let end = Place { offset: place.offset + header.record_size(), ..place };
            next = self.successor(end, header.index, header.body_checksum)?;
        }
        Ok(None)
    }

    /// As [`next`](Self::next), for a record that is known to be saved.
    pub fn next_saved(&mut self, after: &Position) -> Result<(Record, Bytes)> {
        let segment = self.segment(after.end.segment)?.name();
        self.next(after)?.ok_or_else(|| self.unreadable(segment, after))
    }

    /// The same for one that the store's state rests on, which is mended if it can be.
    pub fn next_needed(&mut self, after: &Position) -> Result<(Record, Bytes)> {
        let segment = self.segment(after.end.segment)?.name();
        self.next_or_mended(after)?.ok_or_else(|| self.unreadable(segment, after))
    }

    /// The first record in history that `reached` accepts, or `None` if there is none. `reached`
    /// must be false up to some record and true from there on. If history starts later than the
    /// caller hoped, the record's header shows that. An install leaves no history.
    pub fn find(&mut self, reached: impl Fn(&Header) -> bool) -> Result<Option<(Record, Bytes)>> {
        if is_installing(&self.files)? {
            return Ok(None);
        }
        self.relist()?;
        let numbers: Vec<u64> =
            unbroken_end(&self.listed).iter().map(|name| name.segment_number()).collect();
        let (mut low, mut high) = (0, numbers.len());
        while high - low > 1 {
            let middle = (low + high) / 2;
            match self.header(Place { segment: numbers[middle], offset: 0 })? {
                Some(header) if !reached(&header) => low = middle,
                _ => high = middle,
            }
        }
        for &segment in numbers.iter().skip(low).take(2) {
            let mut place = Place { segment, offset: 0 };
            while let Some(header) = self.header(place)? {
                if reached(&header) {
                    return self.body(place, header);
                }
                place.offset += header.record_size();
            }
        }
        Ok(None)
    }

    /// The record at `place`, if a whole one starts there.
    pub fn at(&mut self, place: Place) -> Result<Option<(Record, Bytes)>> {
        self.header(place)?.map_or(Ok(None), |header| self.body(place, header))
    }

    /// The header at `place`, if there is one.
    pub fn header(&mut self, place: Place) -> Result<Option<Header>> {
        let mut bytes = [0; Header::SIZE];
        let len = self.segment(place.segment)?.read_some(&mut bytes, place.offset)?;
        Ok(Header::decode(&bytes[..len], self.salt, place))
    }

    /// Decides whether the log really ends at `last`, given that no whole record follows it.
    ///
    /// It does not if the manifest (`vouched`) or any later record says that more was saved. That
    /// is damage, and an error. So is a [garbled](Self::check_not_garbled) record.
    pub fn check_end(&mut self, last: &Position, vouched: u64) -> Result<Remains> {
        let here = self.segment(last.end.segment)?.name();
        let mut remains = Remains::default();
        let mut vouched = vouched;
        self.relist()?;
        let spare = self.listed.last().map_or(0, |name| name.segment_number());
        for segment in last.end.segment..=spare.max(last.end.segment + 1) {
            let file = self.segment(segment)?;
            let start = if segment == last.end.segment { last.end.offset } else { 0 };
            let end = if segment == spare { start } else { file.size()? };
            for chunk_start in (start..end).step_by(1 << 20) {
                let chunk = file.read(chunk_start, (end - chunk_start).min(1 << 20) as usize)?;
                for (block, offset) in
                    chunk.chunks(ALIGN as usize).zip((chunk_start..).step_by(ALIGN as usize))
                {
                    remains.written |= block != &[0; ALIGN as usize][..block.len()];
                    if let Some(header) =
                        Header::decode(block, self.salt, Place { segment, offset })
                    {
                        remains.records += 1;
                        vouched = vouched.max(header.vouched);
                    }
                }
            }
            if start < end {
                remains.extents.push(Extent { file: file.name(), offset: start, len: end - start });
            }
        }
        if vouched > last.index { Err(self.unreadable(here, last)) } else { Ok(remains) }
    }

    /// Fails if all sectors of a record were written after `last`, given that none is whole there.
    /// Such a record is not torn, and may have been saved. It takes all free space to be blank or stamped.
    pub fn check_not_garbled(&mut self, last: &Position) -> Result<()> {
        for place in places_after(last.end) {
            let len = match self.header(place)? {
                Some(it) if (it.index, it.previous) == (last.index + 1, last.checksum) => {
                    it.record_size()
                }
                // It lies behind a torn one.
                Some(_) => continue,
                None => ALIGN,
            };
            let file = self.segment(place.segment)?;
            if place.offset + len <= file.size()?
                && !sectors::has_unwritten(&file.read(place.offset, len as usize)?, place)
            {
                let (index, offset) = (last.index + 1, place.offset);
                return Err(file.name().damaged(format!(
                    "record {index} at byte {offset} is garbled, and may have been saved"
                )));
            }
        }
        Ok(())
    }

    /// Fails if a record was begun after `last`, given that none is whole there. It is for a log
    /// with no stamps, in which nothing tells a torn record from a garbled one.
    pub fn check_none_begun(&mut self, last: &Position) -> Result<()> {
        let index = last.index + 1;
        for place in places_after(last.end) {
            let (file, mut bytes) = (self.segment(place.segment)?, [0; Header::SIZE]);
            file.read_some(&mut bytes, place.offset)?;
            if Header::may_follow(&bytes, last) {
                let offset = place.offset;
                return Err(file.name().damaged(format!(
                    "record {index} at byte {offset}, which an earlier release wrote, is torn or \
                     garbled, and may have been saved. If that release was only killed, the record is \
                     torn: start that release once, which drops it, and stop it in order"
                )));
            }
        }
        Ok(())
    }

    /// The error for a log that ends at `last`, though `mark` says that `seq` was saved.
    pub(crate) fn lost_end(&mut self, last: &Position, mark: Name, seq: Seq) -> Result<()> {
        let (end, mark) = (last.head.seq, mark.path());
        Err(self.segment(last.end.segment)?.name().damaged(format!(
            "it ends at seq {end}, and {} says that seq {seq} was saved",
            mark.display()
        )))
    }

    /// Lists the segments again, and closes the one that is open.
    pub fn relist(&mut self) -> Result<()> {
        self.open = None;
        self.listed = list_segments(&self.files)?;
        Ok(())
    }

    /// Closes the segment that is open, so that the next read finds it by its path.
    pub fn close(&mut self) {
        self.open = None;
    }

    /// The header that follows record `index`, which ends at `end` and has this `checksum`.
    fn successor(
        &mut self,
        end: Place,
        index: u64,
        checksum: u32,
    ) -> Result<Option<(Place, Header)>> {
        for place in places_after(end) {
            if let Some(header) = self.header(place)?
                && (header.index, header.previous) == (index + 1, checksum)
            {
                return Ok(Some((place, header)));
            }
        }
        Ok(None)
    }

    fn unreadable(&self, segment: Name, after: &Position) -> crate::Error {
        let (index, offset, next) = (after.index + 1, after.end.offset, after.end.segment + 1);
        let or_next =
            self.name(next).map(|name| format!(" or the start of {}", name.path().display()));
        segment.damaged(format!(
            "saved record {index} is not at byte {offset}{}",
            or_next.unwrap_or_default()
        ))
    }

    fn body(&mut self, place: Place, header: Header) -> Result<Option<(Record, Bytes)>> {
        let body = self.raw_body(place, header)?;
        Ok(body
            .and_then(|(extent, body)| Record::decode(header, extent, &body.into(), self.shards)))
    }

    /// The whole record's extent, and its body as it lies there.
    fn raw_body(&mut self, place: Place, header: Header) -> Result<Option<(Extent, Vec<u8>)>> {
        let file = self.segment(place.segment)?;
        let extent = Extent { file: file.name(), offset: place.offset, len: header.record_size() };
        let body = header.body_in(extent);
        let end = sectors::file_offset(body.offset + body.len);
        // Only a record too large for its segment makes the file grow, and that may be torn.
        if end > file.name().segment_size() && end > file.size()? {
            return Ok(None);
        }
        Ok(Some((extent, sectors::read_with(body, |it| file.read(it.offset, it.len as usize))?)))
    }

    fn name(&self, number: u64) -> Option<Name> {
        self.listed
            .binary_search_by_key(&number, |name| name.segment_number())
            .ok()
            .map(|at| self.listed[at])
    }

    fn segment(&mut self, number: u64) -> Result<Arc<Handle>> {
        if let Some(open) = self.open.as_ref().filter(|open| open.name().segment_number() == number)
        {
            return Ok(open.clone());
        }
        if self.name(number).is_none() {
            self.relist()?;
        }
        let name = self.name(number).ok_or_else(|| missing(number))?;
        let file = self.files.open(name, Mode::Read)?;
        if file.size()? < name.segment_size() && !self.is_salvaging {
            return Err(name.damaged("it is shorter than it was made"));
        }
        Ok(self.open.insert(Arc::new(file)).clone())
    }
}

/// The error for a segment that should be there. Nothing records the rest of its name.
pub(super) fn missing(number: u64) -> crate::Error {
    let file = Dir::Commits.path().join(format!("{number:010}-*.commits"));
    crate::Error::Damaged { file, shard: None, detail: "it is missing".into() }
}

/// Where the record after the one that ends at `end` may start.
fn places_after(end: Place) -> [Place; 2] {
    [end, Place { segment: end.segment + 1, offset: 0 }]
}

/// A listing can miss a segment that is made while it runs, and have a later one. The next listing
/// then has both, so a gap is real only if two in a row end their last one at the same segment.
pub(crate) fn list_segments(files: &Files) -> Result<Vec<Name>> {
    let mut last_start = None;
    loop {
        let mut listed = files.list(Dir::Commits)?;
        listed.retain(|name| name.segment_number() > 0);
        let start = unbroken_end(&listed).first().copied();
        if start == listed.first().copied() || start == last_start {
            return Ok(listed);
        }
        last_start = start;
    }
}

/// The segments that hold history, and the spares after them.
///
/// There are none while an image is installed. Its manifest comes before the gap that sets the old
/// log apart, and that log may end in records that were never saved.
pub(crate) fn history_segments(files: &Files) -> Result<Vec<Name>> {
    if is_installing(files)? {
        return Ok(Vec::new());
    }
    Ok(unbroken_end(&list_segments(files)?).to_vec())
}

/// The segments after the last gap.
pub(super) fn unbroken_end(segments: &[Name]) -> &[Name] {
    let gap = segments
        .windows(2)
        .rposition(|pair| pair[0].segment_number() + 1 != pair[1].segment_number());
    &segments[gap.map_or(0, |at| at + 1)..]
}

/// Puts a record's batch together again from its `copies` and the shard logs, and checks it.
pub fn batch_of(files: &Files, record: &Record, mut copies: &[u8]) -> Result<Batch> {
    let mut data = Vec::with_capacity(copies.len());
    let mut parts = Vec::with_capacity(record.parts.len());
    for (part, source) in record.sources() {
        let start = data.len();
        if part.carried {
            data.extend_from_slice(
                copies.split_off(..part.len as usize).expect("decode checked the lengths"),
            );
        } else {
            let read =
                files.open(source.file, Mode::Read)?.read(source.offset, part.len as usize)?;
            if data.is_empty() { data = read } else { data.extend(read) }
        }
        let last_seq = entry::check(&data[start..], part.shard, record.summary.base_seq());
        if !last_seq.is_ok_and(|seq| seq <= record.header.seq) {
            let at = sectors::file_offset(source.offset);
            return Err(source.file.damaged(format!("the entries at byte {at} fail their checks")));
        }
        parts.push(Part { shard: part.shard, range: start..data.len() });
    }
    Ok(Batch { summary: record.summary.clone(), parts, data: data.into() })
}
