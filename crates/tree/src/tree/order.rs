//! A log's keys in order: a B-tree that has the place of each, and leaves the key itself in the log.
//!
//! Nearly all of its cost is cache misses. So keys are added many at a time, and each step is taken
//! for all of them before the next, which lets their misses overlap.

use super::log::{Log, Place};
use super::node::{Node, Spot};
use crate::format::entry::{put_bytes, take_bytes};
use crate::prefetch::prefetch;
use crate::table::{Direction, Span};

/// The most keys that are added together.
pub(super) const GROUP: usize = 32;

/// A node is split once it has this many slots.
const LEAF: usize = if cfg!(test) { GROUP } else { 64 };
const BRANCH: usize = if cfg!(test) { 4 } else { 32 };

/// The neighbour of the first and the last leaf.
const NO_LEAF: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct Order {
    /// Empty while there is only one leaf.
    root: Branch,
    /// The levels of branches, the root's included.
    height: usize,
    branches: Vec<Branch>,
    leaves: Vec<Leaf>,
    /// What the nodes take beyond their places in those lists.
    node_bytes: usize,
}

/// Each slot's id is a [`Place`].
struct Leaf {
    node: Node,
    lower: u32,
    higher: u32,
}

/// Each slot's id is a child's number, and where that child's fence is. A child has the keys from
/// its own fence up to the next one's.
#[derive(Default)]
struct Branch {
    node: Node,
    fences: Vec<u8>,
}

impl Branch {
    fn memory(&self) -> usize {
        self.node.memory() + self.fences.capacity()
    }

    fn prefetch(&self) {
        self.node.prefetch();
        // A search looks at one fence, so long ones are not worth fetching all.
        prefetch(&self.fences[..self.fences.len().min(512)]);
    }

    fn fence(&self, id: u64) -> &[u8] {
        take_bytes(&mut &self.fences[(id >> 32) as usize..]).expect("a fence is there")
    }

    /// The number of the child that `key` belongs in.
    fn child(&self, key: &[u8]) -> usize {
        let at = match self.node.find(key, |id| self.fence(id)) {
            Spot::At(at) => at,
            vacant => vacant.rank() - 1,
        };
        self.node.slots[at].id as u32 as usize
    }

    fn add(&mut self, fence: &[u8], child: usize) {
        let Spot::Vacant(vacancy) = self.node.find(fence, |id| self.fence(id)) else {
            unreachable!("two children have one fence");
        };
        self.node.insert(vacancy, (self.fences.len() as u64) << 32 | child as u64);
        put_bytes(&mut self.fences, fence);
    }

    fn halves(&self) -> [Branch; 2] {
        let (lower, upper) = self.node.slots.split_at(self.node.slots.len() / 2);
        [lower, upper].map(|slots| {
            let mut half = Branch::default();
            slots.iter().for_each(|slot| half.add(self.fence(slot.id), slot.id as u32 as usize));
            half
        })
    }
}

impl Order {
    pub fn memory(&self) -> usize {
        self.node_bytes
            + self.branches.capacity() * size_of::<Branch>()
            + self.leaves.capacity() * size_of::<Leaf>()
    }

    pub fn prefetch_root(&self) {
        self.root.prefetch();
    }

    /// Finds the leaf that each of `keys` belongs in, and prefetches it.
    fn find_leaves(&self, keys: &[&[u8]], found: &mut [usize]) {
        self.root.prefetch();
        for level in (0..self.height).rev() {
            for (key, at) in keys.iter().zip(&mut *found) {
                let is_root = level + 1 == self.height;
                *at = if is_root { &self.root } else { &self.branches[*at] }.child(key);
            }
            if level > 0 {
                found.iter().for_each(|&at| prefetch(&self.branches[at]));
                found.iter().for_each(|&at| self.branches[at].prefetch());
            }
        }
        found.iter().for_each(|&at| prefetch(&self.leaves[at]));
        found.iter().for_each(|&at| self.leaves[at].node.prefetch());
    }

    /// The leaf that `key` belongs in and its spot there, unless the order is empty.
    fn find(&self, log: &Log, key: &[u8]) -> Option<(&Leaf, Spot)> {
        self.leaves.first()?;
        let mut found = [0];
        self.find_leaves(&[key], &mut found);
        let leaf = &self.leaves[found[0]];
        let key_of = |id: u64| {
            log.prefetch(id.into());
            log.key(id.into())
        };
        Some((leaf, leaf.node.find(key, key_of)))
    }

    /// The last place that was added for `key`.
    pub fn get(&self, log: &Log, key: &[u8]) -> Option<Place> {
        let (leaf, Spot::At(at)) = self.find(log, key)? else { return None };
        Some(leaf.node.slots[at].id.into())
    }

    /// Adds up to a [`GROUP`] of puts and deletes, in the log's order. `replaced` hears of each
    /// whose key had a place already: the new place, then the old.
    pub fn add(&mut self, log: &Log, places: &[Place], mut replaced: impl FnMut(Place, Place)) {
        if self.leaves.is_empty() {
            self.leaves = vec![Leaf { node: Node::default(), lower: NO_LEAF, higher: NO_LEAF }];
        }
        let (mut keys, mut found) = ([&[][..]; GROUP], [0; GROUP]);
        let (keys, found) = (&mut keys[..places.len()], &mut found[..places.len()]);
        keys.iter_mut().zip(places).for_each(|(key, &place)| *key = log.key(place));
        self.find_leaves(keys, found);
        let mut guesses = [(0, 0); GROUP];
        for ((key, &at), guess) in keys.iter().zip(&*found).zip(&mut guesses) {
            let node = &self.leaves[at].node;
            *guess = (node.nearest(key), node.slots.len());
        }
        let neighbours = found.iter().zip(guesses).filter_map(|(&at, (nearest, _))| {
            Some(Place::from(self.leaves[at].node.slots.get(nearest)?.id))
        });
        neighbours.clone().for_each(|place| log.prefetch_chunk(place));
        neighbours.for_each(|place| log.prefetch_key(place));
        for (((key, &at), &place), (nearest, len)) in
            keys.iter().zip(&*found).zip(places).zip(guesses)
        {
            let node = &mut self.leaves[at].node;
            // An earlier key of the group may have gone into the same leaf.
            let nearest = if node.slots.len() == len { nearest } else { node.nearest(key) };
            match node.find_from(nearest, key, |id| log.key(id.into())) {
                Spot::At(at) => {
                    replaced(place, node.slots[at].id.into());
                    node.slots[at].id = place.into();
                }
                Spot::Vacant(vacancy) => {
                    self.node_bytes -= node.memory();
                    node.insert(vacancy, place.into());
                    self.node_bytes += node.memory();
                }
            }
        }
        // Only now, since a split changes which leaf a key belongs in.
        found.iter().for_each(|&at| self.split_if_full(log, at));
    }

    fn split_if_full(&mut self, log: &Log, at: usize) {
        let (new, leaf) = (self.leaves.len(), &mut self.leaves[at]);
        if leaf.node.slots.len() < LEAF {
            return;
        }
        self.node_bytes -= leaf.node.memory();
        let node = leaf.node.split(LEAF);
        self.node_bytes += leaf.node.memory() + node.memory();
        // The shortest key that is above all of the lower half.
        let fence = &log.key(node.slots[0].id.into())[..=node.slots[0].shared()];
        let higher = std::mem::replace(&mut leaf.higher, new as u32);
        if let Some(higher) = self.leaves.get_mut(higher as usize) {
            higher.lower = new as u32;
        }
        self.leaves.push(Leaf { node, lower: at as u32, higher });
        self.adopt(0, fence, new);
    }

    /// Gives a new `child` to a branch, which is `level` levels above the lowest.
    fn adopt(&mut self, level: usize, fence: &[u8], child: usize) {
        if self.height == 0 {
            self.root.add(b"", 0);
            (self.height, self.node_bytes) = (1, self.node_bytes + self.root.memory());
        }
        let descend = |at: Option<usize>, _| {
            Some(at.map_or(&self.root, |at| &self.branches[at]).child(fence))
        };
        let (at, new) = ((level + 1..self.height).fold(None, descend), self.branches.len());
        let branch = at.map_or(&mut self.root, |at| &mut self.branches[at]);
        self.node_bytes -= branch.memory();
        branch.add(fence, child);
        if branch.node.slots.len() < BRANCH {
            self.node_bytes += branch.memory();
            return;
        }
        let [lower, upper] = branch.halves();
        let fence = upper.fence(upper.node.slots[0].id).to_vec();
        self.node_bytes += lower.memory() + upper.memory();
        *branch = lower;
        self.branches.push(upper);
        if at.is_none() {
            self.branches.push(std::mem::take(&mut self.root));
            self.root.add(b"", new + 1);
            (self.height, self.node_bytes) =
                (self.height + 1, self.node_bytes + self.root.memory());
        }
        self.adopt(level + 1, &fence, new);
    }

    /// The places of the keys in `span`, in `direction`, and then perhaps of some beyond it.
    pub fn within(
        &self,
        log: &Log,
        span: &Span,
        direction: Direction,
    ) -> impl Iterator<Item = Place> + use<'_> {
        let start = match direction.entry(span).key() {
            Some(key) => self.find(log, key).map(|(leaf, spot)| (leaf, spot.rank())),
            None => self.last_leaf().map(|leaf| (leaf, leaf.node.slots.len())),
        };
        let mut next = start.map(|(leaf, below)| (leaf, direction.first(below)));
        let prefix = span.prefix().len();
        std::iter::from_fn(move || {
            let (mut leaf, mut at) = next.take()?;
            while at >= leaf.node.slots.len() {
                let beyond = if direction == Direction::Forward { leaf.higher } else { leaf.lower };
                leaf = self.leaves.get(beyond as usize)?;
                at = direction.start(leaf.node.slots.len());
            }
            // Two neighbours that differ within the span's prefix are not both in the span.
            let then = direction.step(at);
            let leaves_span =
                leaf.node.slots.get(at.max(then)).is_some_and(|it| it.shared() < prefix);
            next = (!leaves_span).then_some((leaf, then));
            Some(leaf.node.slots[at].id.into())
        })
    }

    fn last_leaf(&self) -> Option<&Leaf> {
        let last = |branch: &Branch| branch.node.slots.last().map_or(0, |it| it.id as u32 as usize);
        self.leaves.get((1..self.height).fold(last(&self.root), |at, _| last(&self.branches[at])))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::format::entry::{self, LoggedOp};
    use crate::table::Edge;

    /// Keys that are often equal, or start alike, or are prefixes of one another.
    fn key(rng: &mut fastrand::Rng) -> Vec<u8> {
        let stems: [&[u8]; 4] = [b"", b"\0", b"conversation/", &[b'c'; 300]];
        let tail = Vec::from_iter((0..rng.usize(..7)).map(|_| [0, 1, b'c', 255][rng.usize(..4)]));
        [stems[rng.usize(..4)], &tail].concat()
    }

    #[test]
    fn it_finds_and_walks_keys_as_a_map_does() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut log, mut order, mut map) = (Log::default(), Order::default(), BTreeMap::new());
        for seq in 1..600 {
            let (mut bytes, keys) = (Vec::new(), rng.usize(1..=GROUP));
            entry::begin(&mut bytes, seq);
            (0..keys).for_each(|_| LoggedOp::Delete { key: &key(&mut rng) }.encode(&mut bytes));
            entry::finish(&mut bytes, 0);
            log.append(&bytes, false);
            let places = Vec::from_iter(log.ops(log.seek(seq - 1)).map(|logged| logged.place));
            let insert = |&place| Some((place, map.insert(log.key(place).to_vec(), place)?));
            let (expected, mut replaced) =
                (Vec::from_iter(places.iter().filter_map(insert)), vec![]);
            order.add(&log, &places, |new, old| replaced.push((new, old)));
            assert_eq!(replaced, expected);

            let (start, end) = (key(&mut rng), key(&mut rng));
            assert_eq!(order.get(&log, &start), map.get(&start).copied());
            for end in [Edge::before(&end), Edge::after_prefix(start.clone()), Edge::End] {
                let span = Span { start: Edge::before(&start), end };
                let inside = || map.values().copied().filter(|&it| span.contains(log.key(it)));
                let walk = |direction| {
                    order
                        .within(&log, &span, direction)
                        .take_while(|&it| span.contains(log.key(it)))
                };
                assert!(walk(Direction::Forward).eq(inside()));
                assert!(walk(Direction::Reverse).eq(inside().rev()));
            }
        }
        assert!(order.height > 3);
        let branches = order.branches.iter().chain([&order.root]).map(Branch::memory);
        let leaves = order.leaves.iter().map(|leaf| leaf.node.memory());
        assert_eq!(order.node_bytes, branches.chain(leaves).sum());
    }
}
