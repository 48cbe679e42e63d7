//! A log's keys in order, for a flush.
//!
//! The log has long left the processor's cache, and misses are most of a flush's cost. So it is
//! visited twice, many lines at a time: in its own order for the keys, and in theirs for the values.

use std::cmp::Reverse;
use std::sync::Arc;

use bytes::Bytes;

use super::expiry::Expiry;
use super::log::{Log, Place};
use super::merged::Source;
use super::output::Ticker;
use crate::format::entry::LoggedOp;
use crate::prefix_end;
use crate::table::{Edge, Moment, Ranges, Record, Step, shared_prefix};

/// Operations that are fetched together, and the most that is fetched of each.
const FETCH_OPS: usize = 32;
const FETCH_BYTES: usize = 512;

/// A slot holds this many words of its key.
const WORDS: usize = 3;

/// A log's puts and deletes in key order, the last of each key only.
pub(super) struct Sorted<'a> {
    log: &'a Log,
    slots: Vec<Slot>,
    at: usize,
    key: Option<&'a [u8]>,
}

struct Slot {
    /// Some bytes of the key, at first those after the prefix that all keys share.
    digest: [u64; WORDS],
    place: Place,
    /// Of its key and value, but no more than is fetched.
    len: u16,
    key_len: u32,
    is_replaced: bool,
}

/// The bytes of `key` from `start` on, and zeros past its end.
fn digest(key: &[u8], start: usize) -> [u64; WORDS] {
    let (rest, mut bytes) = (key.get(start..).unwrap_or_default(), [0; 8 * WORDS]);
    match rest.first_chunk() {
        Some(whole) => bytes = *whole,
        None => bytes[..rest.len()].copy_from_slice(rest),
    }
    std::array::from_fn(|at| u64::from_be_bytes(bytes.as_chunks().0[at]))
}

/// Puts `slots` in order by one word of their keys, and those that tie by the next. A comparison of
/// words takes no branch, and a key is fetched once for each digest, not once for each comparison.
fn sort(log: &Log, slots: &mut [Slot], shared: usize, ticker: &Ticker<'_>) {
    // Each has slots whose keys are alike for so many words after the `shared` bytes.
    let mut ties = vec![(slots, 0)];
    while let Some((slots, words)) = ties.pop() {
        let (alike, word) = (shared + 8 * words, words % WORDS);
        if slots.iter().all(|slot| slot.key_len as usize <= alike) {
            // These keys differ at most in the zeros that they end with.
            slots.sort_unstable_by_key(|slot| (ticker.tick(), slot.key_len, Reverse(slot.place)));
            for versions in slots.chunk_by_mut(|left, right| left.key_len == right.key_len) {
                versions[1..].iter_mut().for_each(|older| older.is_replaced = true);
            }
            continue;
        }
        if word == 0 && words > 0 {
            for slots in slots.chunks_mut(FETCH_OPS) {
                slots.iter().for_each(|slot| log.prefetch_key(slot.place));
                for slot in slots {
                    ticker.tick();
                    slot.digest = digest(log.key(slot.place), alike);
                }
            }
        }
        slots.sort_unstable_by(|left, right| {
            ticker.tick();
            left.digest[word].cmp(&right.digest[word])
        });
        let groups = slots.chunk_by_mut(|left, right| left.digest[word] == right.digest[word]);
        ties.extend(groups.filter(|group| group.len() > 1).map(|group| (group, words + 1)));
    }
}

impl<'a> Sorted<'a> {
    /// Also gives all the log's range deletes, and brings `expiry` up to the log's end.
    pub fn of(log: &'a Log, expiry: &mut Expiry, ticker: &Ticker<'_>) -> (Self, Ranges) {
        let (mut slots, shared, ranges) = gather(log, expiry, ticker);
        sort(log, &mut slots, shared, ticker);
        slots.retain(|slot| !slot.is_replaced);
        let first = slots.first().map(|slot| log.key(slot.place));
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

/// Also gives how many bytes all the keys share.
fn gather(log: &Log, expiry: &mut Expiry, ticker: &Ticker<'_>) -> (Vec<Slot>, usize, Ranges) {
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
            LoggedOp::Expire { pattern, before_seq } if !expiry.keeps_floor_for(pattern) => {
                let (end, below) =
                    (prefix_end(pattern.to_vec()), before_seq.min(logged.moment.seq));
                ranges.push(Arc::new(Ranges::one(pattern, end.as_deref(), logged.moment, below)));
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
        slots.push(Slot {
            digest: digest(key, prefix.len()),
            place: logged.place,
            len: (key.len() + value.len()).min(FETCH_BYTES) as u16,
            key_len: key.len() as u32,
            is_replaced: false,
        });
    }
    let shared = shared.map_or(0, <[u8]>::len);
    for slot in &mut slots[..stale] {
        slot.digest = digest(log.key(slot.place), shared);
    }
    (slots, shared, Ranges::union(&ranges))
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
                self.log.touch(slot.place, slot.len.into());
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::format::entry;

    #[test]
    fn keys_come_in_order_with_their_last_versions_however_alike_they_are() {
        let mut rng = fastrand::Rng::with_seed(1);
        for shared in [0, 3, 40] {
            let (mut log, mut last) = (Log::default(), BTreeMap::new());
            for seq in 1..4000 {
                // Many end in zeros, and part at the edge of a word or a digest.
                let mut key = vec![b'k'; shared];
                key.extend(vec![rng.u8(..2); [0, 6, 22, 46, 300][rng.usize(..5)]]);
                key.extend(Vec::from_iter(
                    (0..rng.usize(..5)).map(|_| [0, 1, 255][rng.usize(..3)]),
                ));
                let mut bytes = Vec::new();
                entry::begin(&mut bytes, seq);
                LoggedOp::Delete { key: &key }.encode(&mut bytes);
                entry::finish(&mut bytes, 0);
                log.append(&bytes, false);
                last.insert(key, seq);
            }
            let (sorted, _) = Sorted::of(&log, &mut Expiry::default(), &Ticker::new(&|| ()));
            let found =
                sorted.slots.iter().map(|it| (log.key(it.place).to_vec(), log.seq(it.place)));
            assert!(found.eq(last));
        }
    }
}
