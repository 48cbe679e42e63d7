//! Asks a table for one key, or for what it has of one owner.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use xorf::{Filter, Xor8};

use super::block::Block;
use super::cache::Rank;
use super::directory::Directory;
use super::outline::Clue;
use super::parts::Part;
use super::{Access, Location, OwnerScan, Reader, Record, Sought, Span, Step, Stop, TableMeta};
use crate::Seq;

/// The `seq` that wrote a key, and its value unless that deleted it.
type Version = (Seq, Option<Bytes>);

/// A table with no more partitions is a flush, through which most gets of a counter pass.
const FEW_FILTERS: usize = 2;

/// What a table has for a scan of one owner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Listing {
    /// No key.
    Nothing,
    /// Perhaps keys.
    Keys,
    /// Perhaps keys. If so, older runs have no live key for the scan from the lowest of them on.
    LatestKeys,
}

impl Sought<'_> {
    /// Looks at what `table` has pinned of its filters, which brings that into the processor's cache.
    pub fn prefetch_filter(&self, table: &TableMeta) {
        let Some(top) = table.pins.top() else { return };
        let filter = table.pins.filter(top.partitions.rank(self.key));
        std::hint::black_box(filter.map(|filter| filter.contains(&self.hash)));
    }
}

impl Reader<'_> {
    /// False if `table` does not have the key. Most keys that get as far as the `last` table that could
    /// have them are in it. Those filters are most of all filters, so they count only if in memory.
    pub fn may_have(&self, table: &TableMeta, sought: &Sought<'_>, last: bool) -> Step<bool> {
        let mut is_unknown = false;
        let entry = |owner| match self.directory_if(table, !last)? {
            Some(directory) => Ok(directory.get(owner)),
            None => {
                is_unknown = true;
                Ok(None)
            }
        };
        let clue = sought.clue(table, entry)?;
        if is_unknown || clue != Clue::Filtered {
            return Ok(is_unknown || clue == Clue::Likely);
        }
        let top = self.top(table)?;
        let number = top.partitions.rank(sought.key);
        if let Some(pinned) = table.pins.filter(number) {
            return Ok(pinned.contains(&sought.hash));
        }
        let Some(partition) = self.partition(table, &top, number)? else { return Ok(false) };
        let filter: Option<Arc<Xor8>> = self.part_if(table, partition.strays(table), !last)?;
        if let Some(filter) = filter.as_ref().filter(|_| !last && self.access != Access::Once) {
            table.pins.offer_filter(number, filter, &self.cache.pins);
        }
        Ok(filter.is_none_or(|filter| filter.contains(&sought.hash)))
    }

    /// Now and then fetches what would have shown that the `last` table does not have the key.
    pub fn missed(&self, table: &TableMeta, sought: &Sought<'_>) -> Step<()> {
        if self.access == Access::Once || !sought.hash.is_multiple_of(8) {
            return Ok(());
        }
        // The answer is known already, so it does not matter if this would have to wait.
        match self.may_have(table, sought, false) {
            Ok(_) | Err(Stop::NeedsDisk) => Ok(()),
            Err(failed) => Err(failed),
        }
    }

    /// The key's version in `table`.
    pub fn find(&self, table: &TableMeta, sought: &Sought<'_>) -> Step<Option<Version>> {
        let (key, top) = (sought.key, self.top(table)?);
        let number = top.partitions.rank(key);
        let Some(partition) = self.partition(table, &top, number)? else { return Ok(None) };
        if let Some(copies) = partition.counters(table).filter(|_| !sought.has_id(table))
            && let Some(found) = self.find_in(table, &self.part(table, copies)?, key)?
        {
            return Ok(Some(found));
        }
        let index = self.index(table, &top, number, &partition)?;
        let Some(at) = self.data_location(table, &index, index.rank(key))? else { return Ok(None) };
        // A counter's neighbours are counters, which commits are about to read.
        let rank = if sought.has_id(table) { Rank::History } else { Rank::Data };
        self.find_in(table, &self.part_among(table, at, rank, || at.offset..at.end())?, key)
    }

    fn find_in(&self, table: &TableMeta, data: &Block, key: &[u8]) -> Step<Option<Version>> {
        let Some(payload) = data.find(key) else { return Ok(None) };
        let record = Record::decode(payload).ok_or_else(|| self.malformed(table))?;
        Ok(Some((record.seq, record.value.map(|value| detach(data.bytes(), value)))))
    }

    /// What `table` has for `scan`, which is of `span`.
    pub fn listing(&self, table: &TableMeta, scan: &OwnerScan, span: &Span) -> Step<Listing> {
        if !table.outline.as_ref().is_some_and(|it| scan.is_tracked(&table.bands, it.untracked)) {
            return Ok(Listing::Keys);
        }
        let entry = self.directory(table)?.and_then(|directory| directory.get(scan.hash));
        // A merge may move the table above runs that have other keys of the owner.
        let speaks_for_all = || table.span.start <= span.start && span.end <= table.span.end;
        Ok(match entry.filter(|it| it.is_unbanded() || !scan.ends_below(&table.bands)) {
            Some(entry) if entry.follows && speaks_for_all() => Listing::LatestKeys,
            Some(_) => Listing::Keys,
            None => Listing::Nothing,
        })
    }

    /// Pins the top block of `table`. If it `is_recent`, also its directory, and its filters if they are few.
    pub fn pin_guides(&self, table: &TableMeta, is_recent: bool) -> Step<()> {
        let top = self.top(table)?;
        if !is_recent {
            return Ok(());
        }
        self.directory(table)?;
        let count = Some(top.partitions.len()).filter(|&it| it <= FEW_FILTERS).unwrap_or(0);
        for number in (0..count).rev() {
            if let Some(partition) = self.partition(table, &top, number)? {
                let filter = self.part(table, partition.strays(table))?;
                table.pins.offer_filter(number, &filter, &self.cache.pins);
            }
        }
        Ok(())
    }

    /// `None` if the table lists no owner.
    pub(super) fn directory<'t>(&self, table: &'t TableMeta) -> Step<Option<Cow<'t, Directory>>> {
        self.directory_if(table, true)
    }

    /// Also `None` if it is not in memory and not `needed`.
    fn directory_if<'t>(
        &self,
        table: &'t TableMeta,
        needed: bool,
    ) -> Step<Option<Cow<'t, Directory>>> {
        if let Some(pinned) = table.pins.directory() {
            return Ok(Some(Cow::Borrowed(pinned)));
        }
        let location = table.outline.as_ref().map(|it| it.directory).filter(|it| it.len > 0);
        let Some(location) = location else { return Ok(None) };
        let directory = self.part_if(table, location, needed)?;
        if let Some(directory) = directory.as_ref().filter(|_| self.access != Access::Once) {
            table.pins.offer_directory(directory, &self.cache.pins);
        }
        Ok(directory.map(Cow::Owned))
    }

    fn part_if<P: Part>(&self, table: &TableMeta, at: Location, needed: bool) -> Step<Option<P>> {
        if needed { self.part(table, at).map(Some) } else { Ok(self.cache.get(table, at)) }
    }
}

/// `value` as bytes of its own, unless it is most of `block`: a caller that keeps a small value
/// should not keep a whole block with it.
fn detach(block: &Bytes, value: &[u8]) -> Bytes {
    if 2 * value.len() > block.len() {
        block.slice_ref(value)
    } else {
        Bytes::copy_from_slice(value)
    }
}
