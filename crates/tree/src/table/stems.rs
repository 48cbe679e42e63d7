//! Rules most keys out of a set of ranges, with one look at memory.
//!
//! Every key in a range starts with what its two ends share, and most deleted ranges are narrow: one
//! conversation, or one queue. Searching the ranges themselves is a chain of cache misses.

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use super::{Span, key_hash, shared_prefix};

/// Stems are cut to a multiple of `STEP` bytes, so that a key has few to try.
const STEP: usize = 8;
const LENGTHS: usize = 5;

/// The shared starts of some ranges, each with the `T` of its latest range.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stems<T = ()> {
    /// Whether any stem is that many steps long.
    lengths: [bool; LENGTHS],
    hashes: HashMap<u32, T, FixedState>,
}

impl<T: Copy> Stems<T> {
    /// Adds the range from `start` up to `end`, or to the end of the shard, and gives the `T` that
    /// its stem had before.
    pub fn add(&mut self, start: &[u8], end: Option<&[u8]>, value: T) -> Option<T> {
        let steps = (shared_prefix(start, end.unwrap_or_default()) / STEP).min(LENGTHS - 1);
        self.lengths[steps] = true;
        self.hashes.insert(key_hash(&start[..steps * STEP]) as u32, value)
    }

    /// The stems of all the ranges that hold `key`, and perhaps others.
    pub fn of(&self, key: &[u8]) -> impl Iterator<Item = T> + Clone {
        let lengths = (0..LENGTHS).filter(|&steps| self.lengths[steps]);
        let stems = lengths.map_while(|steps| key.get(..steps * STEP));
        stems.filter_map(|stem| self.hashes.get(&(key_hash(stem) as u32)).copied())
    }

    /// The same for the ranges that overlap `span`, unless it is too wide for that to be known.
    pub fn of_span(&self, span: &Span) -> Option<impl Iterator<Item = T> + Clone> {
        let shared = span.prefix();
        let mut longer = self.lengths.iter().skip(shared.len() / STEP + 1);
        longer.all(|&used| !used).then(|| self.of(shared))
    }

    /// False if no range holds `key`.
    pub fn may_hold(&self, key: &[u8]) -> bool {
        self.of(key).next().is_some()
    }

    /// False if no range overlaps `span`.
    pub fn may_touch(&self, span: &Span) -> bool {
        self.of_span(span).is_none_or(|mut stems| stems.next().is_some())
    }

    /// The bytes that it holds.
    pub fn memory(&self) -> usize {
        self.hashes.allocation_size()
    }
}

#[cfg(test)]
mod tests {
    use super::super::Edge;
    use super::*;

    /// Keys in order, which part from one another on both sides of each length of stem.
    fn keys() -> Vec<Vec<u8>> {
        let ends = [&b""[..], b"a", b"z", b"zzzzzzzzza", b"zzzzzzzzzb"];
        let starts = [0, 7, 8, 15, 16, 32, 41].map(|len| vec![b'm'; len]);
        let mut keys =
            Vec::from_iter(starts.iter().flat_map(|it| ends.map(|end| [it, end].concat())));
        keys.sort();
        keys
    }

    #[test]
    fn nothing_that_a_range_reaches_is_ruled_out() {
        let keys = keys();
        let edge = |at| keys.get(at).map_or(Edge::End, |key: &Vec<u8>| Edge::before(key));
        let pairs = || (0..=keys.len()).flat_map(|end| (0..end).map(move |start| (start, end)));
        for (start, end) in pairs() {
            let mut stems = Stems::default();
            stems.add(&keys[start], keys.get(end).map(Vec::as_slice), ());
            assert!(keys[start..end].iter().all(|key| stems.may_hold(key)));
            for (from, to) in pairs().filter(|&(from, to)| from < end && start < to) {
                assert!(stems.may_touch(&Span { start: edge(from), end: edge(to) }));
            }
        }
    }

    #[test]
    fn another_conversation_is_ruled_out() {
        let mut stems = Stems::default();
        stems.add(b"chat/0001/m/00", Some(b"chat/0001/m/50"), ());
        assert!(!stems.may_hold(b"chat/0020/m/10"));
        let (start, end) = (Edge::before(b"chat/0020/m/"), Edge::before(b"chat/0020/m0"));
        assert!(!stems.may_touch(&Span { start, end }));
    }
}
