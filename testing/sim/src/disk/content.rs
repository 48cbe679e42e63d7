//! One file's bytes: what reads see, what the medium holds, and the changes between the two.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use rangemap::RangeSet;

/// The unit that reaches the medium whole or not at all.
const SECTOR: u64 = 512;
/// The unit of space.
const BLOCK: u64 = 4096;

type Sector = [u8; SECTOR as usize];
const ZEROS: Sector = [0; SECTOR as usize];

/// A sparse file. Bytes past `size` are zero.
#[derive(Clone, Default)]
struct Image {
    sectors: BTreeMap<u64, Arc<Sector>>,
    size: u64,
}

#[derive(Clone)]
enum Change {
    Sector(u64, Arc<Sector>),
    Zero(Range<u64>),
    Grow(u64),
    Cut(u64),
}

/// Decides, one at a time, which unsynced changes reach the medium.
pub(super) struct Luck<'a> {
    pub rng: &'a mut Rng,
    pub percent: u8,
}

#[derive(Clone, Default)]
pub(super) struct Content {
    cache: Image,
    medium: Image,
    unsynced: Vec<Change>,
    /// The cache may hold sectors that are neither on the medium nor on their way.
    has_dropped: bool,
    /// The bytes that take space, in whole blocks.
    allocated: RangeSet<u64>,
}

impl Luck<'_> {
    pub fn keeps(&mut self) -> bool {
        self.percent == 100 || self.rng.u8(..100) < self.percent
    }
}

impl Image {
    fn apply(&mut self, change: &Change) {
        match change {
            Change::Sector(index, sector) => drop(self.sectors.insert(*index, sector.clone())),
            Change::Zero(range) => {
                self.sectors.extract_if(range.clone(), |_, _| true).for_each(drop)
            }
            Change::Grow(size) => self.size = self.size.max(*size),
            Change::Cut(size) => self.cut(*size),
        }
    }

    fn apply_some(&mut self, change: &Change, luck: &mut Luck) {
        match change {
            Change::Zero(range) => {
                self.sectors.extract_if(range.clone(), |_, _| luck.keeps()).for_each(drop);
            }
            _ if luck.keeps() => self.apply(change),
            // A long append can stop at any sector.
            Change::Grow(size) if *size > self.size && luck.keeps() => {
                self.apply(&Change::Grow(luck.rng.u64(self.size..*size) / SECTOR * SECTOR));
            }
            _ => {}
        }
    }

    fn cut(&mut self, size: u64) {
        self.size = self.size.min(size);
        self.sectors.split_off(&size.div_ceil(SECTOR));
        if let Some(last) = self.sectors.get_mut(&(size / SECTOR)) {
            Arc::make_mut(last)[(size % SECTOR) as usize..].fill(0);
        }
    }
}

/// The part of sector `index` that lies in `range`, as offsets into the sector and the range.
fn overlap(index: u64, range: &Range<u64>) -> (Range<usize>, Range<usize>) {
    let base = index * SECTOR;
    let (start, end) = (range.start.max(base), range.end.min(base + SECTOR));
    let from = |origin: u64| (start - origin) as usize..(end - origin) as usize;
    (from(base), from(range.start))
}

fn sectors(range: &Range<u64>) -> Range<u64> {
    range.start / SECTOR..range.end.div_ceil(SECTOR)
}

fn blocks(range: &Range<u64>) -> Range<u64> {
    range.start / BLOCK * BLOCK..range.end.next_multiple_of(BLOCK)
}

impl Content {
    pub fn size(&self) -> u64 {
        self.cache.size
    }

    pub fn space(&self) -> u64 {
        self.allocated.iter().map(|range| range.end - range.start).sum()
    }

    pub fn is_synced(&self) -> bool {
        self.unsynced.is_empty()
    }

    pub fn read(&self, buffer: &mut [u8], offset: u64) -> usize {
        let len = self.size().saturating_sub(offset).min(buffer.len() as u64);
        let range = offset..offset + len;
        buffer[..len as usize].fill(0);
        for (&index, sector) in self.cache.sectors.range(sectors(&range)) {
            let (inside, outside) = overlap(index, &range);
            buffer[outside].copy_from_slice(&sector[inside]);
        }
        len as usize
    }

    /// How much of `range`, from its start, can be given space out of `free` bytes.
    pub fn fits(&self, range: Range<u64>, free: u64) -> u64 {
        let mut free = free / BLOCK * BLOCK;
        for gap in self.allocated.gaps(&blocks(&range)) {
            if gap.end - gap.start > free {
                return (gap.start + free).saturating_sub(range.start);
            }
            free -= gap.end - gap.start;
        }
        range.end - range.start
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) {
        let range = offset..offset + bytes.len() as u64;
        self.overwrite(bytes, offset);
        self.allocate(range);
    }

    fn overwrite(&mut self, bytes: &[u8], offset: u64) {
        let range = offset..offset + bytes.len() as u64;
        for index in sectors(&range).filter(|_| !bytes.is_empty()) {
            let (inside, outside) = overlap(index, &range);
            let mut sector = self.cache.sectors.get(&index).map_or(ZEROS, |sector| **sector);
            sector[inside].copy_from_slice(&bytes[outside]);
            if sector != ZEROS {
                self.change(Change::Sector(index, Arc::new(sector)));
            } else if let Some(Change::Zero(run)) = self.unsynced.last_mut()
                && run.end == index
            {
                run.end += 1;
                self.cache.sectors.remove(&index);
            } else {
                self.change(Change::Zero(index..index + 1));
            }
        }
    }

    pub fn allocate(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.allocated.insert(blocks(&range));
            self.set_size(range.end.max(self.size()));
        }
    }

    pub fn set_size(&mut self, size: u64) {
        if size > self.size() {
            self.change(Change::Grow(size));
        } else if size < self.size() {
            self.change(Change::Cut(size));
            self.allocated.remove(size.next_multiple_of(BLOCK)..u64::MAX);
        }
    }

    pub fn punch(&mut self, range: Range<u64>) {
        let end = range.end.min(self.size());
        if range.start >= end {
            return;
        }
        let first = range.start.next_multiple_of(SECTOR).min(end);
        let last = (end / SECTOR * SECTOR).max(first);
        self.overwrite(&ZEROS[..(first - range.start) as usize], range.start);
        self.change(Change::Zero(first / SECTOR..last / SECTOR));
        self.overwrite(&ZEROS[..(end - last) as usize], last);
        let freed = range.start.next_multiple_of(BLOCK)..range.end / BLOCK * BLOCK;
        if !freed.is_empty() {
            self.allocated.remove(freed);
        }
    }

    /// Punches only on the way to the medium.
    pub fn punch_past_cache(&mut self, range: Range<u64>) {
        let cache = self.cache.clone();
        self.punch(range);
        (self.cache, self.has_dropped) = (cache, true);
    }

    fn change(&mut self, change: Change) {
        self.cache.apply(&change);
        self.unsynced.push(change);
    }

    pub fn sync(&mut self) {
        self.unsynced.drain(..).for_each(|change| self.medium.apply(&change));
    }

    /// As Linux after a failed write-back: unlucky sectors are marked clean and stay cached, so no
    /// later sync writes them. Changes of length stay on their way.
    pub fn drop_unsynced(&mut self, luck: &mut Luck) {
        self.has_dropped = true;
        self.unsynced
            .retain(|change| matches!(change, Change::Grow(_) | Change::Cut(_)) || luck.keeps());
    }

    /// Forgets cached sectors that were dropped.
    pub fn evict(&mut self) {
        if std::mem::take(&mut self.has_dropped) {
            self.cache = self.medium.clone();
            self.unsynced.iter().for_each(|change| self.cache.apply(change));
        }
    }

    pub fn power_loss(&mut self, luck: &mut Luck) {
        if self.is_synced() {
            return self.evict();
        }
        self.unsynced.drain(..).for_each(|change| self.medium.apply_some(&change, luck));
        self.medium.cut(self.medium.size);
        (self.cache, self.has_dropped) = (self.medium.clone(), false);
        self.allocated.remove(self.size().next_multiple_of(BLOCK)..u64::MAX);
        for index in self.cache.sectors.keys() {
            self.allocated.insert(blocks(&(index * SECTOR..(index + 1) * SECTOR)));
        }
    }

    /// Flips a bit on the medium and in the cache alike.
    pub fn flip(&mut self, offset: u64, bit: u8) {
        for image in [&mut self.cache, &mut self.medium] {
            if offset < image.size {
                let sector = image.sectors.entry(offset / SECTOR).or_insert(Arc::new(ZEROS));
                Arc::make_mut(sector)[(offset % SECTOR) as usize] ^= 1 << bit;
            }
        }
    }
}
