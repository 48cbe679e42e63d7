//! Rules most keys out of a set of ranges, with one look at memory.
//!
//! Every key in a range starts with what its two ends share, and most deleted ranges are narrow: one
//! conversation, or one queue. Searching the ranges themselves is a chain of cache misses.

use foldhash::fast::FixedState;
use hashbrown::HashSet;

use super::{Span, key_hash, shared_prefix};

/// Stems are cut to a multiple of `STEP` bytes, so that a key has few to try.
const STEP: usize = 8;
const LENGTHS: usize = 5;

/// The shared starts of some ranges.
#[derive(Default)]
pub(crate) struct Stems {
    /// Whether any stem is that many steps long.
    lengths: [bool; LENGTHS],
    hashes: HashSet<u32, FixedState>,
}

impl Stems {
    /// Adds the range from `start` up to `end`, or to the end of the shard.
    pub fn add(&mut self, start: &[u8], end: Option<&[u8]>) {
        let steps = (shared_prefix(start, end.unwrap_or_default()) / STEP).min(LENGTHS - 1);
        self.lengths[steps] = true;
        self.hashes.insert(key_hash(&start[..steps * STEP]) as u32);
    }

    /// False if no range holds `key`.
    pub fn may_hold(&self, key: &[u8]) -> bool {
        let has = |stem| self.hashes.contains(&(key_hash(stem) as u32));
        (0..LENGTHS).any(|steps| self.lengths[steps] && key.get(..steps * STEP).is_some_and(has))
    }

    /// False if no range overlaps `span`.
    pub fn may_touch(&self, span: &Span) -> bool {
        let shared = span.prefix();
        self.lengths.iter().skip(shared.len() / STEP + 1).any(|&used| used) || self.may_hold(shared)
    }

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
            stems.add(&keys[start], keys.get(end).map(Vec::as_slice));
            assert!(keys[start..end].iter().all(|key| stems.may_hold(key)));
            for (from, to) in pairs().filter(|&(from, to)| from < end && start < to) {
                assert!(stems.may_touch(&Span { start: edge(from), end: edge(to) }));
            }
        }
    }

    #[test]
    fn another_conversation_is_ruled_out() {
        let mut stems = Stems::default();
        stems.add(b"chat/0001/m/00", Some(b"chat/0001/m/50"));
        assert!(!stems.may_hold(b"chat/0020/m/10"));
        let (start, end) = (Edge::before(b"chat/0020/m/"), Edge::before(b"chat/0020/m0"));
        assert!(!stems.may_touch(&Span { start, end }));
    }
}
