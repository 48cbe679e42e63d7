//! A sorted list of numbers that stand for keys: a B-tree of two levels, at about 5 bytes a key.

use crate::table::{Direction, Edge};

const LEAF: usize = 256;

#[derive(Default)]
pub(super) struct Order {
    /// None is empty.
    leaves: Vec<Vec<u32>>,
    len: usize,
}

impl Order {
    pub fn len(&self) -> usize {
        self.len
    }

    /// An estimate that changes seldom.
    pub fn memory(&self) -> usize {
        match &self.leaves[..] {
            [only] => size_of::<u32>() * only.capacity(),
            leaves => size_of::<[u32; LEAF]>() * leaves.len(),
        }
    }

    /// The leaf where the keys that are `lower` end, and how many of them it has.
    fn find(&self, lower: impl Fn(&u32) -> bool) -> (usize, usize) {
        let leaf = self.leaves.get(1..).unwrap_or_default().partition_point(|leaf| lower(&leaf[0]));
        (leaf, self.leaves.get(leaf).map_or(0, |leaf| leaf.partition_point(&lower)))
    }

    /// Adds the next number, whose key is new.
    pub fn push<'k>(&mut self, key_of: impl Fn(u32) -> &'k [u8]) {
        let id = self.len as u32;
        let key = key_of(id);
        let (leaf, at) = self.find(|&other| key_of(other) < key);
        if self.leaves.is_empty() {
            self.leaves.push(Vec::new());
        }
        self.leaves[leaf].insert(at, id);
        if self.leaves[leaf].len() == LEAF {
            let upper = self.leaves[leaf].split_off(LEAF / 2);
            self.leaves.insert(leaf + 1, upper);
        }
        self.len += 1;
    }

    /// The numbers beyond `edge`, in `direction`.
    pub fn from<'k>(
        &self,
        edge: &Edge,
        direction: Direction,
        key_of: impl Fn(u32) -> &'k [u8],
    ) -> impl Iterator<Item = u32> {
        let (mut leaf, below) = self.find(|&id| edge.is_above(key_of(id)));
        let mut at = direction.first(below);
        std::iter::from_fn(move || {
            while at >= self.leaves.get(leaf)?.len() {
                leaf = direction.step(leaf);
                at = direction.start(self.leaves.get(leaf)?.len());
            }
            let id = self.leaves[leaf][at];
            at = direction.step(at);
            Some(id)
        })
    }
}
