//! The last live keys under one prefix, side by side in one buffer.
//!
//! ```text
//! buffer = prefix  room  entry*      from the highest key down, so a new message goes into the room
//! entry  = version:u64  key_len:u16  value_len:u16  key  value      the key lacks the prefix
//! ```

use std::cmp::Ordering;

use crate::format::entry::LoggedOp;
use crate::prefetch::{CACHE_LINE, prefetch};
use crate::table::{Moment, Ranges};
use crate::{Bytes, Item, Page, Scan, Seq};

const HEADER: usize = 12;
/// The most bytes of entries in a page, and in an answer from one.
const MOST_BYTES: usize = 56 << 10;
/// A page is dropped after so many writes with no read. To make it again costs about as much.
const MOST_UNREAD: u8 = 64;
/// What a page takes outside its buffer: twice its own size in the table, and a node's share.
const OVERHEAD: usize = 2 * size_of::<Kept>() + 48;

/// Every live key under its prefix, from the highest down to its last entry.
pub(super) struct Kept {
    pub hash: u64,
    /// The last operation that it reflects. It has one version, so it serves no earlier read.
    changed: Moment,
    /// None of its entries has a lower version.
    oldest: Seq,
    buffer: Box<[u8]>,
    /// Where the entries start.
    start: u32,
    prefix_len: u8,
    /// How many entries it keeps when it runs out of room.
    wanted: u8,
    unread: u8,
    /// No live key lies below its last entry.
    is_whole: bool,
    /// Whether it has been read since the last sweep.
    pub is_used: bool,
}

/// An entry of a [`LentPage`].
#[derive(Clone, Copy)]
pub struct LentItem<'a> {
    /// What follows the page's prefix in its key.
    pub suffix: &'a [u8],
    /// Its value.
    pub value: &'a [u8],
    /// Its version.
    pub version: Seq,
}

/// The answer to a scan, where it lies.
pub struct LentPage<'a> {
    /// What each key starts with.
    pub prefix: &'a [u8],
    /// As [`Page::entries`].
    pub entries: Vec<LentItem<'a>>,
    /// What follows the prefix in [`Page::cursor`].
    pub cursor: Option<&'a [u8]>,
}

impl LentItem<'_> {
    fn size(self) -> usize {
        HEADER + self.suffix.len() + self.value.len()
    }

    fn write(self, out: &mut [u8]) {
        assert!(self.size() <= MOST_BYTES, "its lengths must fit their fields");
        let (header, rest) = out.split_at_mut(HEADER);
        header[..8].copy_from_slice(&self.version.to_le_bytes());
        header[8..10].copy_from_slice(&(self.suffix.len() as u16).to_le_bytes());
        header[10..].copy_from_slice(&(self.value.len() as u16).to_le_bytes());
        let (suffix, rest) = rest.split_at_mut(self.suffix.len());
        suffix.copy_from_slice(self.suffix);
        rest[..self.value.len()].copy_from_slice(self.value);
    }
}

impl LentPage<'_> {
    /// A copy, whose keys and values share one allocation.
    pub fn to_page(&self) -> Page {
        let size = |it: &LentItem| self.prefix.len() + it.suffix.len() + it.value.len();
        let mut bytes = Vec::with_capacity(self.entries.iter().map(size).sum());
        for part in self.entries.iter().flat_map(|it| [self.prefix, it.suffix, it.value]) {
            bytes.extend_from_slice(part);
        }
        let mut bytes = Bytes::from(bytes);
        let item = |it: &LentItem| Item {
            key: bytes.split_to(self.prefix.len() + it.suffix.len()),
            value: bytes.split_to(it.value.len()),
            version: it.version,
        };
        let cursor = self.cursor.map(|suffix| [self.prefix, suffix].concat().into());
        Page { entries: self.entries.iter().map(item).collect(), cursor }
    }
}

fn items(mut rest: &[u8]) -> impl Iterator<Item = LentItem<'_>> {
    std::iter::from_fn(move || {
        let (version, after) = rest.split_first_chunk()?;
        let (&[a, b, c, d], after) = after.split_first_chunk()?;
        let (suffix, after) = after.split_at(u16::from_le_bytes([a, b]).into());
        let value;
        (value, rest) = after.split_at(u16::from_le_bytes([c, d]).into());
        Some(LentItem { suffix, value, version: Seq::from_le_bytes(*version) })
    })
}

/// The size of a buffer that has room for about four more of the usual messages.
fn buffer_len(prefix: usize, entries: usize) -> usize {
    (prefix + entries + (entries / 5).max(256)).next_multiple_of(128)
}

impl Kept {
    /// The `page` that a scan of all of `prefix` found as of `at`, unless it is of no use.
    pub fn of(scan: &Scan, hash: u64, page: &Page, at: Seq) -> Option<Self> {
        let (prefix, is_whole) = (&scan.start[..], page.cursor.is_none());
        let lent = page.entries.iter().map(|Item { key, value, version }| LentItem {
            suffix: &key[prefix.len()..],
            value,
            version: *version,
        });
        let len = lent.clone().map(LentItem::size).sum();
        if len > MOST_BYTES || !(scan.reverse || is_whole) {
            return None;
        }
        let mut buffer = vec![0; buffer_len(prefix.len(), len)].into_boxed_slice();
        buffer[..prefix.len()].copy_from_slice(prefix);
        let start = buffer.len() - len;
        let mut next = start;
        let mut put = |item: LentItem| {
            item.write(&mut buffer[next..]);
            next += item.size();
        };
        if scan.reverse {
            lent.for_each(&mut put)
        } else {
            lent.rev().for_each(&mut put)
        }
        Some(Self {
            hash,
            changed: Moment { seq: at, op: u32::MAX },
            oldest: page.entries.iter().map(|it| it.version).min().unwrap_or(at),
            buffer,
            start: start as u32,
            prefix_len: prefix.len().try_into().ok()?,
            wanted: scan.limit.checked_add(2)?.try_into().ok()?,
            unread: 0,
            is_whole,
            is_used: true,
        })
    }

    pub fn memory(&self) -> usize {
        self.buffer.len() + usize::from(self.prefix_len) + OVERHEAD
    }

    pub fn prefix(&self) -> &[u8] {
        &self.buffer[..self.prefix_len.into()]
    }

    fn entries(&self) -> &[u8] {
        &self.buffer[self.start as usize..]
    }

    /// Prefetches what a write of so many bytes will touch.
    pub fn prefetch_front(&self, len: usize) {
        let start = self.start as usize;
        prefetch(self.prefix());
        let end = self.buffer.len().min(start + CACHE_LINE);
        prefetch(&self.buffer[start.saturating_sub(len.min(8 * CACHE_LINE))..end]);
    }

    /// The answer to `scan` as of `at`, if it has all of that. The scan starts at the prefix, and
    /// ends before the key with the suffix `end`, if any.
    pub fn lend(&mut self, scan: &Scan, end: Option<&[u8]>, at: Seq) -> Option<LentPage<'_>> {
        if self.changed.seq > at || !(scan.reverse || self.is_whole) {
            return None;
        }
        (self.unread, self.is_used) = (0, true);
        prefetch(self.entries());
        let within = items(self.entries()).filter(|it| end.is_none_or(|end| it.suffix < end));
        let mut entries = Vec::with_capacity(usize::from(self.wanted));
        if scan.reverse {
            entries.extend(within.take(scan.limit.saturating_add(1)));
        } else {
            entries.extend(within);
            entries.reverse();
        }
        let cursor = entries.get(scan.limit).map(|it| it.suffix);
        entries.truncate(scan.limit);
        let bytes: usize = entries.iter().map(|it| self.prefix().len() + it.size()).sum();
        // Where bytes end a page is left to the scan.
        let is_right =
            (cursor.is_some() || self.is_whole) && bytes <= scan.max_bytes.min(MOST_BYTES);
        is_right.then(|| LentPage { prefix: self.prefix(), entries, cursor })
    }

    /// Takes in the operation that was logged at `moment`. False if the page must be dropped, which
    /// is always right. So only the usual operations are followed, and none of their rules is here.
    pub fn apply(&mut self, op: LoggedOp<'_>, moment: Moment) -> bool {
        if moment <= self.changed {
            return true;
        }
        let (key, value) = match op {
            LoggedOp::Put { key, value, version: None } => (key, Some(value)),
            LoggedOp::Delete { key } => (key, None),
            LoggedOp::DeleteRange { before_seq, .. } | LoggedOp::Expire { before_seq, .. }
                if before_seq <= self.oldest =>
            {
                return true;
            }
            LoggedOp::DeleteRange { start, end, before_seq }
                if start.starts_with(self.prefix()) =>
            {
                self.changed = moment;
                self.remove_hidden(&Ranges::one(start, end, moment, before_seq));
                return true;
            }
            LoggedOp::SetRetention { .. } | LoggedOp::Backdate { .. } => return true,
            LoggedOp::Put { .. } | LoggedOp::DeleteRange { .. } | LoggedOp::Expire { .. } => {
                return false;
            }
        };
        let Some(suffix) = key.strip_prefix(self.prefix()) else { return true };
        (self.changed, self.unread) = (moment, self.unread + 1);
        let item = value.map(|value| LentItem { suffix, value, version: moment.seq });
        self.unread < MOST_UNREAD && self.write(suffix, item)
    }

    fn write(&mut self, suffix: &[u8], item: Option<LentItem<'_>>) -> bool {
        let len = item.map_or(0, LentItem::size);
        let room = self.start as usize - usize::from(self.prefix_len);
        if len > room.min(MOST_BYTES - self.entries().len()) && !self.make_room(len) {
            return false;
        }
        let (mut above, mut replaced) = (0, None);
        for old in items(self.entries()) {
            match old.suffix.cmp(suffix) {
                Ordering::Greater => above += old.size(),
                order => {
                    replaced = Some(if order.is_eq() { old.size() } else { 0 });
                    break;
                }
            }
        }
        // Below the last entry, keys that it does not know may lie between.
        let Some(replaced) = replaced.or(self.is_whole.then_some(0)) else { return true };
        let (old, new) = (self.start as usize, self.start as usize + replaced - len);
        self.buffer.copy_within(old..old + above, new);
        item.inspect(|item| item.write(&mut self.buffer[new + above..]));
        self.start = new as u32;
        true
    }

    /// Forgets the entries that no scan wants, and leaves room for `len` bytes.
    fn make_room(&mut self, len: usize) -> bool {
        prefetch(self.entries());
        let wanted = items(self.entries()).take(self.wanted.into());
        let (kept, oldest) = wanted.fold((0, self.changed.seq), |(kept, oldest), item| {
            (kept + item.size(), oldest.min(item.version))
        });
        if kept + len > MOST_BYTES {
            return false;
        }
        (self.oldest, self.is_whole) = (oldest, self.is_whole && kept == self.entries().len());
        let (from, size) = (self.start as usize, buffer_len(self.prefix().len(), kept + len));
        // Sizes wander as messages come and go, so only a large change is worth a new buffer.
        let least = size - (size - self.prefix().len() - kept - len) / 2;
        if (least..size + size / 4).contains(&self.buffer.len()) {
            let to = self.buffer.len() - kept;
            self.buffer.copy_within(from..from + kept, to);
        } else {
            let mut buffer = Vec::with_capacity(size);
            buffer.extend_from_slice(self.prefix());
            buffer.resize(size - kept, 0);
            buffer.extend_from_slice(&self.entries()[..kept]);
            self.buffer = buffer.into();
        }
        self.start = (self.buffer.len() - kept) as u32;
        true
    }

    /// Every entry was written before `ranges` was, so its commit alone decides.
    fn remove_hidden(&mut self, ranges: &Ranges) {
        let (mut key, mut live) =
            (self.prefix().to_vec(), Vec::with_capacity(self.entries().len()));
        let mut rest = self.entries();
        for item in items(rest) {
            key.truncate(self.prefix_len.into());
            key.extend_from_slice(item.suffix);
            let bytes = rest.split_off(..item.size()).expect("the item came from there");
            if Moment::of(item.version) >= ranges.below(&key) {
                live.extend_from_slice(bytes);
            }
        }
        let start = self.buffer.len() - live.len();
        self.buffer[start..].copy_from_slice(&live);
        self.start = start as u32;
    }
}
