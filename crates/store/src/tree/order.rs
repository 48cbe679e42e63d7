//! A sorted list of numbers that stand for keys: a B-tree of two levels.
//!
//! Looking a key up in the log costs two cache misses, so each number is kept with four bytes of
//! its key, taken from where the keys of its leaf start to differ. For the same reason the
//! fences between leaves have their digests side by side.

use crate::prefetch::prefetch;
use crate::table::{Direction, Edge, shared_prefix};

const LEAF: usize = 128;

#[derive(Default)]
pub(super) struct Order {
    leaves: Vec<Leaf>,
    /// What the fences after the first all start with.
    stem: Box<[u8]>,
    /// Each of those fences' digest, taken after the stem.
    fences: Vec<u64>,
    len: usize,
}

#[derive(Default)]
struct Leaf {
    /// Its keys are at or above this, and below the next leaf's.
    fence: Box<[u8]>,
    /// The length of the prefix that all keys between the two fences share.
    shared: usize,
    /// Each key's digest and number.
    slots: Vec<(u32, u32)>,
}

/// The first `N` bytes of `key` after `shared`, padded so that it sorts as the key does.
pub(super) fn digest<const N: usize>(key: &[u8], shared: usize) -> [u8; N] {
    let (rest, mut digest) = (&key[shared..], [0; N]);
    match rest.first_chunk() {
        Some(whole) => digest = *whole,
        None => digest[..rest.len()].copy_from_slice(rest),
    }
    digest
}

impl Leaf {
    fn digest(&self, key: &[u8]) -> u32 {
        u32::from_be_bytes(digest(key, self.shared))
    }

    /// How many of its keys are below `key`, which is between its fences.
    fn rank<'k>(&self, key: &[u8], key_of: impl Fn(u32) -> &'k [u8]) -> usize {
        prefetch(&self.slots[..]);
        let digest = self.digest(key);
        let end = self.slots.partition_point(|slot| slot.0 <= digest);
        let is_lower = |slot: &(u32, u32)| slot.0 < digest || key_of(slot.1) < key;
        // A new key is most often the last of those that look like it.
        match self.slots[..end].last() {
            Some(last) if !is_lower(last) => self.slots[..end].partition_point(is_lower),
            _ => end,
        }
    }
}

impl Order {
    pub fn len(&self) -> usize {
        self.len
    }

    /// An estimate that changes seldom.
    pub fn memory(&self) -> usize {
        let slots = match &self.leaves[..] {
            [only] => only.slots.capacity(),
            leaves => LEAF * leaves.len(),
        };
        slots * size_of::<(u32, u32)>() + 2 * size_of::<Leaf>() * self.leaves.len()
    }

    /// The leaf that `key` belongs in, and how many of its keys are lower.
    fn find<'k>(&self, key: &[u8], key_of: impl Fn(u32) -> &'k [u8]) -> (usize, usize) {
        let leaf = self.leaf_of(key);
        (leaf, self.leaves.get(leaf).map_or(0, |leaf| leaf.rank(key, key_of)))
    }

    fn leaf_of(&self, key: &[u8]) -> usize {
        if self.fences.is_empty() || !key.starts_with(&self.stem) {
            return if *key < *self.stem { 0 } else { self.fences.len() };
        }
        let digest = u64::from_be_bytes(digest(key, self.stem.len()));
        let lower = self.fences.partition_point(|&fence| fence < digest);
        let alike = self.fences[lower..].partition_point(|&fence| fence == digest);
        lower + self.leaves[1 + lower..][..alike].partition_point(|leaf| &*leaf.fence <= key)
    }

    /// Notes the fence of the new leaf `at`.
    fn add_fence(&mut self, at: usize) {
        let (first, last) = (&self.leaves[1].fence, &self.leaves[self.leaves.len() - 1].fence);
        let shared = shared_prefix(first, last);
        let digest = |leaf: &Leaf| u64::from_be_bytes(digest(&leaf.fence, shared));
        if self.fences.is_empty() || shared != self.stem.len() {
            self.stem = first[..shared].into();
            self.fences = self.leaves[1..].iter().map(digest).collect();
        } else {
            self.fences.insert(at - 1, digest(&self.leaves[at]));
        }
    }

    /// Adds the next number, whose key is new.
    pub fn push<'k>(&mut self, key_of: impl Fn(u32) -> &'k [u8]) {
        if self.leaves.is_empty() {
            self.leaves = vec![Leaf::default()];
        }
        let (id, key) = (self.len as u32, key_of(self.len as u32));
        let (at, rank) = self.find(key, &key_of);
        let leaf = &mut self.leaves[at];
        leaf.slots.insert(rank, (leaf.digest(key), id));
        self.len += 1;
        if leaf.slots.len() == LEAF {
            let slots = leaf.slots.split_off(LEAF / 2);
            let upper = Leaf { fence: key_of(slots[0].1).into(), shared: leaf.shared, slots };
            self.leaves.insert(at + 1, upper);
            self.add_fence(at + 1);
            (at..=at + 1).for_each(|at| self.narrow(at, &key_of));
        }
    }

    /// Takes a leaf's digests from further along its keys, now that its fences are closer.
    fn narrow<'k>(&mut self, at: usize, key_of: impl Fn(u32) -> &'k [u8]) {
        let [leaf, next, ..] = &mut self.leaves[at..] else { return };
        let shared = shared_prefix(&leaf.fence, &next.fence);
        if std::mem::replace(&mut leaf.shared, shared) != shared {
            for slot in &mut leaf.slots {
                slot.0 = u32::from_be_bytes(digest(key_of(slot.1), shared));
            }
        }
    }

    /// The numbers beyond `edge`, in `direction`.
    pub fn from<'k>(
        &self,
        edge: &Edge,
        direction: Direction,
        key_of: impl Fn(u32) -> &'k [u8],
    ) -> impl Iterator<Item = u32> {
        let end = || {
            (self.leaves.len().saturating_sub(1), self.leaves.last().map_or(0, |it| it.slots.len()))
        };
        let (mut leaf, below) = edge.key().map_or_else(end, |key| self.find(key, key_of));
        let mut at = direction.first(below);
        std::iter::from_fn(move || {
            while at >= self.leaves.get(leaf)?.slots.len() {
                leaf = direction.step(leaf);
                at = direction.start(self.leaves.get(leaf)?.slots.len());
            }
            let (_, id) = self.leaves[leaf].slots[at];
            at = direction.step(at);
            Some(id)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_come_out_in_order_from_any_edge_as_their_shared_start_shrinks() {
        let stems = ["conversation/7/messages/", "conversation/8/", "conversation/", "c", "d", ""];
        let numbers = || (0..700u32).map(|number| number * 263 % 700);
        let keys = stems.iter().flat_map(|stem| numbers().map(move |it| format!("{stem}{it:012}")));
        let (keys, mut order) = (Vec::from_iter(keys), Order::default());
        let key_of = |id: u32| keys[id as usize].as_bytes();
        for count in (350..=keys.len()).step_by(350) {
            (order.len()..count).for_each(|_| order.push(key_of));
            let mut sorted = Vec::from_iter(0..count as u32);
            sorted.sort_by_key(|&id| key_of(id));
            assert!(order.from(&Edge::START, Direction::Forward, key_of).eq(sorted.clone()));
            for edge in keys.iter().map(String::as_str).chain(stems) {
                let below = sorted.partition_point(|&id| key_of(id) < edge.as_bytes());
                let found =
                    order.from(&Edge::before(edge.as_bytes()), Direction::Reverse, key_of).next();
                assert_eq!(found, sorted[..below].last().copied(), "{edge}");
            }
        }
    }
}
