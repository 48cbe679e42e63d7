//! A log's keys in order, for a flush.
//!
//! The log has long left the processor's cache, and misses are most of a flush's cost. So it is
//! visited twice, many lines at a time: in its own order for the keys, and in theirs for the values.

use std::sync::Arc;

use bytes::Bytes;

use super::expiry::Expiry;
use super::log::{Log, Place};
use super::merged::Source;
use super::output::Ticker;
use crate::format::entry::LoggedOp;
use crate::table::{Edge, Moment, Ranges, Record, Step, shared_prefix};

/// Operations that are fetched together, and the most that is fetched of each.
const FETCH_OPS: usize = 32;
const FETCH_BYTES: usize = 512;

/// A log's puts and deletes in key order, the last of each key only.
pub(super) struct Sorted<'a> {
    log: &'a Log,
    slots: Vec<Slot>,
    at: usize,
    key: Option<&'a [u8]>,
}

struct Slot {
    /// The bytes after the prefix that all keys share. They settle nearly every comparison.
    digest: [u64; 3],
    place: Place,
    /// Of its key and value.
    len: u32,
}

fn digest(key: &[u8], shared: usize) -> [u64; 3] {
    let (rest, mut bytes) = (&key[shared..], [0; 24]);
    match rest.first_chunk() {
        Some(whole) => bytes = *whole,
        None => bytes[..rest.len()].copy_from_slice(rest),
    }
    std::array::from_fn(|at| u64::from_be_bytes(bytes.as_chunks().0[at]))
}

impl<'a> Sorted<'a> {
    /// Also gives all the log's range deletes, and brings `expiry` up to the log's end.
    pub fn of(log: &'a Log, expiry: &mut Expiry, ticker: &Ticker<'_>) -> (Self, Ranges) {
        let (mut slots, ranges) = gather(log, expiry, ticker);
        let key = |slot: &Slot| log.key(slot.place);
        slots.sort_unstable_by(|left, right| {
            ticker.tick();
            let by_key = left.digest.cmp(&right.digest).then_with(|| key(left).cmp(key(right)));
            by_key.then_with(|| right.place.cmp(&left.place))
        });
        slots.dedup_by(|older, newer| older.digest == newer.digest && key(older) == key(newer));
        let first = slots.first().map(key);
        (Self { log, slots, at: 0, key: first }, ranges)
    }

    /// Up to `count` of its keys, in the order that they were written.
    pub fn sample(&self, count: usize) -> Vec<&'a [u8]> {
        let picks = self.slots.iter().step_by(self.slots.len().div_ceil(count).max(1));
        let mut places = Vec::from_iter(picks.map(|slot| slot.place));
        places.sort_unstable();
        places.into_iter().map(|place| self.log.key(place)).collect()
    }
}

fn gather(log: &Log, expiry: &mut Expiry, ticker: &Ticker<'_>) -> (Vec<Slot>, Ranges) {
    let (mut slots, mut ranges) = (Vec::new(), Vec::new());
    // The slots before `stale` were made while the shared prefix seemed longer.
    let (mut shared, mut stale): (Option<&[u8]>, usize) = (None, 0);
    for logged in log.all_ops() {
        ticker.tick();
        let (key, value) = match logged.op {
            LoggedOp::Put { key, value, .. } => (key, value),
            LoggedOp::Delete { key } => (key, &[][..]),
            LoggedOp::DeleteRange { start, end, before_seq } => {
                ranges.push(Arc::new(Ranges::one(start, end, logged.moment, before_seq)));
                continue;
            }
            LoggedOp::Expire { .. } | LoggedOp::SetRetention { .. } | LoggedOp::Backdate { .. } => {
                expiry.apply(logged.op, logged.moment.seq);
                continue;
            }
        };
        let prefix = shared.get_or_insert(key);
        if !prefix.is_empty() && !key.starts_with(prefix) {
            (*prefix, stale) = (&key[..shared_prefix(prefix, key)], slots.len());
        }
        let len = (key.len() + value.len()) as u32;
        slots.push(Slot { digest: digest(key, prefix.len()), place: logged.place, len });
    }
    for slot in &mut slots[..stale] {
        slot.digest = digest(log.key(slot.place), shared.map_or(0, <[u8]>::len));
    }
    (slots, Ranges::union(&ranges))
}

impl Source for Sorted<'_> {
    fn key(&self) -> Option<&[u8]> {
        self.key
    }

    fn record(&self) -> Step<(Moment, Record<'_>)> {
        Ok(self.log.record(self.slots[self.at].place))
    }

    fn keep(&self, value: &[u8]) -> Bytes {
        self.log.keep(self.slots[self.at].place, value)
    }

    fn advance(&mut self) -> Step<()> {
        self.at += 1;
        if self.at.is_multiple_of(FETCH_OPS) {
            for slot in self.slots[self.at..].iter().take(FETCH_OPS) {
                self.log.touch(slot.place, FETCH_BYTES.min(slot.len as usize));
            }
        }
        self.key = self.slots.get(self.at).map(|slot| self.log.key(slot.place));
        Ok(())
    }

    fn skip_to(&mut self, edge: &Edge) -> Step<()> {
        while self.key.is_some_and(|key| edge.is_above(key)) {
            self.advance()?;
        }
        Ok(())
    }
}
