//! Places between keys, and the runs of keys between two of them.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::shared_prefix;

/// A place between keys. Seeking to one means the same in both directions.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Edge {
    /// Just below this key.
    Before(Bytes),
    /// Above every key.
    End,
}

/// The keys between two edges.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The lower edge.
    pub start: Edge,
    /// The upper edge.
    pub end: Edge,
}

/// The way that a cursor moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// To higher keys.
    Forward,
    /// To lower keys.
    Reverse,
}

impl Edge {
    /// Below every key. It points into real memory, since `memcmp` is many times slower with a
    /// dangling pointer, even for no bytes.
    pub const START: Edge = Edge::Before(Bytes::from_static(b"\0".split_at(0).0));

    /// The edge just below `key`.
    pub fn before(key: &[u8]) -> Self {
        Edge::Before(Bytes::copy_from_slice(key))
    }

    /// The edge just above `key`.
    pub fn after(key: &[u8]) -> Self {
        Edge::Before([key, &[0]].concat().into())
    }

    /// Just above the keys that start with `prefix`.
    pub fn after_prefix(prefix: Vec<u8>) -> Self {
        crate::prefix_end(prefix).map_or(Edge::End, Edge::Before)
    }

    /// The lowest key above this edge.
    pub fn key(&self) -> Option<&Bytes> {
        match self {
            Edge::Before(key) => Some(key),
            Edge::End => None,
        }
    }

    /// Whether `key` lies below this edge.
    pub fn is_above(&self, key: &[u8]) -> bool {
        self.key().is_none_or(|edge| key < &edge[..])
    }
}

impl Span {
    /// Every key.
    pub const ALL: Span = Span { start: Edge::START, end: Edge::End };

    /// Whether no key can lie in it.
    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    /// Whether `key` lies in it.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.end.is_above(key) && !self.start.is_above(key)
    }

    /// Whether each span starts below the other's end.
    pub fn overlaps(&self, other: &Span) -> bool {
        self.start < other.end && other.start < self.end
    }

    /// What all its keys start with.
    pub fn prefix(&self) -> &[u8] {
        let (Some(start), Some(end)) = (self.start.key(), self.end.key()) else { return &[] };
        let shared = shared_prefix(start, end);
        // The range of a prefix ends at that prefix with its last byte raised, once any
        // bytes that cannot be raised are cut off.
        let raised = start.get(shared).and_then(|byte| byte.checked_add(1));
        if raised.is_none_or(|byte| end[shared..] != [byte]) {
            return &start[..shared];
        }
        let highest = start[shared + 1..].iter().take_while(|&&byte| byte == u8::MAX).count();
        &start[..shared + 1 + highest]
    }

    /// The keys that are in both.
    pub fn within(&self, other: &Span) -> Span {
        Span {
            start: (&self.start).max(&other.start).clone(),
            end: (&self.end).min(&other.end).clone(),
        }
    }
}

impl Direction {
    /// The other way.
    pub fn opposite(self) -> Self {
        if self == Direction::Forward { Direction::Reverse } else { Direction::Forward }
    }

    /// `Less` if a cursor meets `left` first.
    pub fn order<T: Ord + ?Sized>(self, left: &T, right: &T) -> Ordering {
        match self {
            Direction::Forward => left.cmp(right),
            Direction::Reverse => right.cmp(left),
        }
    }

    /// Where a cursor enters `span`.
    pub fn entry(self, span: &Span) -> &Edge {
        match self {
            Direction::Forward => &span.start,
            Direction::Reverse => &span.end,
        }
    }

    /// Where a cursor leaves `span`.
    pub fn exit(self, span: &Span) -> &Edge {
        match self {
            Direction::Forward => &span.end,
            Direction::Reverse => &span.start,
        }
    }

    /// Whether a cursor at `key` has yet to cross `edge`.
    pub fn is_short_of(self, key: &[u8], edge: &Edge) -> bool {
        edge.is_above(key) == (self == Direction::Forward)
    }

    /// The edge that a cursor crosses as it leaves `key`.
    pub fn past(self, key: &[u8]) -> Edge {
        match self {
            Direction::Forward => Edge::after(key),
            Direction::Reverse => Edge::before(key),
        }
    }

    /// What is left of `span` for a cursor that has reached `edge`.
    pub fn rest(self, span: &Span, edge: &Edge) -> Span {
        span.within(&match self {
            Direction::Forward => Span { start: edge.clone(), end: Edge::End },
            Direction::Reverse => Span { start: Edge::START, end: edge.clone() },
        })
    }

    /// The first position to visit, given how many lie below the edge. Like [`step`](Self::step),
    /// it leaves either end of a list for a position that is too high.
    pub fn first(self, below: usize) -> usize {
        below.wrapping_sub(usize::from(self == Direction::Reverse))
    }

    /// The first position to visit in a list of `len`.
    pub fn start(self, len: usize) -> usize {
        self.first(if self == Direction::Forward { 0 } else { len })
    }

    /// The position to visit after `at`.
    pub fn step(self, at: usize) -> usize {
        match self {
            Direction::Forward => at.wrapping_add(1),
            Direction::Reverse => at.wrapping_sub(1),
        }
    }
}
