//! One client's receipts, in the order of their numbers.
//!
//! Every snapshot of the catalog has them, and a client may have megabytes. So all but the latest
//! lie in chunks that snapshots share.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use crate::Receipt;
use crate::format::Digest;

const CHUNK: usize = 1024;

/// A commit's number, its receipt and its digest.
pub type Entry = (u64, Receipt, Digest);

/// It is stored as a plain list.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "Vec<Entry>")]
pub struct Receipts {
    chunks: Vec<Arc<[Entry]>>,
    /// How many at the start of the first chunk were dropped.
    dropped: usize,
    latest: VecDeque<Entry>,
}

impl Receipts {
    pub fn len(&self) -> usize {
        self.chunks.len() * CHUNK - self.dropped + self.latest.len()
    }

    pub fn get(&self, at: usize) -> Option<&Entry> {
        let at = at + self.dropped;
        let chunked = self.chunks.get(at / CHUNK).map(|chunk| &chunk[at % CHUNK]);
        chunked.or_else(|| self.latest.get(at - self.chunks.len() * CHUNK))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Entry> {
        (0..self.len()).map(|at| self.get(at).expect("it has that many"))
    }

    /// How many come before the first of which `is_before` is false.
    pub fn partition_point(&self, is_before: impl Fn(&Entry) -> bool) -> usize {
        let whole = self.chunks.partition_point(|chunk| is_before(&chunk[CHUNK - 1]));
        let part = match self.chunks.get(whole) {
            Some(chunk) => chunk.partition_point(is_before),
            None => self.latest.partition_point(is_before),
        };
        (whole * CHUNK + part).saturating_sub(self.dropped)
    }

    pub fn push(&mut self, entry: Entry) {
        if self.latest.len() == CHUNK {
            self.chunks.push(self.latest.drain(..).collect());
        }
        // Many clients never have a second.
        self.latest.reserve_exact(usize::from(self.latest.capacity() == 0));
        self.latest.push_back(entry);
    }

    /// Drops the first `count`.
    pub fn drop_oldest(&mut self, count: usize) {
        let chunks = ((self.dropped + count) / CHUNK).min(self.chunks.len());
        self.chunks.drain(..chunks);
        self.dropped = self.dropped + count - chunks * CHUNK;
        if self.chunks.is_empty() {
            self.latest.drain(..std::mem::take(&mut self.dropped));
        }
        if self.latest.capacity() > 8 * self.len().max(1) {
            self.latest.shrink_to(2 * self.len());
        }
    }
}

impl From<Vec<Entry>> for Receipts {
    fn from(entries: Vec<Entry>) -> Self {
        let (chunks, latest) = entries.as_chunks::<CHUNK>();
        let chunks = chunks.iter().map(|chunk| chunk[..].into()).collect();
        Self { chunks, dropped: 0, latest: latest.to_vec().into() }
    }
}

impl Serialize for Receipts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Root;

    fn entry(number: u64) -> Entry {
        (
            number,
            Receipt { seq: number, root: Root::default(), root_seq: number, ahead: <_>::default() },
            Digest::UNKNOWN,
        )
    }

    #[test]
    fn it_acts_as_a_plain_list_and_is_stored_as_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut receipts, mut plain, mut numbers) = (Receipts::default(), Vec::new(), 0..);
        for _ in 0..300 {
            let mut count = || [0, 1, CHUNK - 1, CHUNK, rng.usize(..3 * CHUNK)][rng.usize(..5)];
            for number in numbers.by_ref().take(count()) {
                receipts.push(entry(number));
                plain.push(entry(number));
            }
            let dropped = count().min(plain.len());
            receipts.drop_oldest(dropped);
            plain.drain(..dropped);
            assert_eq!(receipts.get(plain.len()), None);
            for below in [0, rng.u64(..=numbers.start), numbers.start] {
                let is_before = |entry: &Entry| entry.0 < below;
                assert_eq!(receipts.partition_point(is_before), plain.partition_point(is_before));
            }
            let stored = postcard::to_stdvec(&receipts).unwrap();
            assert_eq!(stored, postcard::to_stdvec(&plain).unwrap());
            if rng.u8(..8) == 0 {
                receipts = postcard::from_bytes(&stored).unwrap();
            }
        }
    }

    #[test]
    fn a_snapshot_shares_all_but_the_latest() {
        let mut receipts = Receipts::default();
        (0..100_000).for_each(|number| receipts.push(entry(number)));
        let snapshot = receipts.clone();
        let copied = receipts.iter().zip(snapshot.iter()).filter(|&(a, b)| !std::ptr::eq(a, b));
        assert!(copied.count() <= CHUNK);
    }
}
