//! Range deletes, as one step function from a key to the moment below which its versions are gone.
//!
//! A plain `delete_range` and one with `before_seq` differ only in the height of their step, and
//! any number of them combine by taking the higher.

use std::sync::Arc;

use bytes::Bytes;

use super::{Edge, Span, Stems};
use crate::Seq;
use crate::format::entry::{put_bytes, put_varint, take_bytes, take_varint};

/// An operation's place in a shard's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    /// Its commit.
    pub seq: Seq,
    /// Rises with the operations of one commit. In a table their order is settled, and this is 0.
    pub op: u32,
}

/// Each step lasts from its key to the next step. Neighbours differ, and it starts at zero.
#[derive(Clone, Debug, Default)]
pub struct Ranges {
    steps: Vec<(Bytes, Moment)>,
}

impl Moment {
    /// Before the first operation of `seq`.
    pub fn of(seq: Seq) -> Self {
        Self { seq, op: 0 }
    }
}

impl Ranges {
    /// The range delete that was logged at `moment`.
    pub fn one(start: &[u8], end: Option<&[u8]>, moment: Moment, before_seq: Seq) -> Self {
        let below = moment.min(Moment::of(before_seq));
        let mut ranges = Self { steps: Vec::with_capacity(2) };
        if end.is_none_or(|end| start < end) {
            ranges.push(Bytes::copy_from_slice(start), below);
            if let Some(end) = end {
                ranges.push(Bytes::copy_from_slice(end), Moment::default());
            }
        }
        ranges
    }

    /// Deletes what any of `all` deletes.
    pub fn union(all: &[Arc<Ranges>]) -> Self {
        match all {
            [] => Self::default(),
            [only] => Ranges::clone(only),
            _ => {
                let (left, right) = all.split_at(all.len() / 2);
                Self::union(left).or(&Self::union(right))
            }
        }
    }

    fn or(&self, other: &Self) -> Self {
        let mut sides = [self, other].map(|side| (side.steps.iter().peekable(), Moment::default()));
        let mut union = Self::default();
        while let Some(key) = sides.iter_mut().filter_map(|side| Some(&side.0.peek()?.0)).min() {
            let key = key.clone();
            for (steps, height) in &mut sides {
                if let Some(step) = steps.next_if(|step| step.0 == key) {
                    *height = step.1;
                }
            }
            union.push(key, sides[0].1.max(sides[1].1));
        }
        union
    }

    /// Sets the height from `key` on, which must not be below an earlier step's key.
    pub fn push(&mut self, key: Bytes, below: Moment) {
        self.steps.pop_if(|last| last.0 == key);
        if self.height(self.steps.len()) != below {
            self.steps.push((key, below));
        }
    }

    /// The height after the first `steps` steps.
    fn height(&self, steps: usize) -> Moment {
        steps.checked_sub(1).map(|last| self.steps[last].1).unwrap_or_default()
    }

    fn edge(&self, step: usize) -> Edge {
        self.steps.get(step).map_or(Edge::End, |step| Edge::Before(step.0.clone()))
    }

    fn steps_up_to(&self, key: &[u8]) -> usize {
        self.steps.partition_point(|step| &step.0[..] <= key)
    }

    /// Versions of `key` below this are deleted.
    pub fn below(&self, key: &[u8]) -> Moment {
        self.height(self.steps_up_to(key))
    }

    /// As [`below`](Self::below), with all the keys around `key` that have the same answer.
    pub fn piece(&self, key: &[u8]) -> (Moment, Span) {
        let steps = self.steps_up_to(key);
        let start = steps.checked_sub(1).map_or(Edge::START, |last| self.edge(last));
        (self.height(steps), Span { start, end: self.edge(steps) })
    }

    /// Whether it deletes any of `span`.
    pub fn touches(&self, span: &Span) -> bool {
        let steps = span.start.key().map_or(self.steps.len(), |key| self.steps_up_to(key));
        self.height(steps) != Moment::default()
            || self.steps.get(steps).is_some_and(|next| span.end.is_above(&next.0))
    }

    /// Whether each is one range with an end, and this deletes all that `other` does.
    pub fn takes_in(&self, other: &Self) -> bool {
        let ([from, to], [start, end]) = (&self.steps[..], &other.steps[..]) else { return false };
        from.0 <= start.0 && end.0 <= to.0 && from.1 >= start.1 && end.1 == Moment::default()
    }

    /// From the first key that it deletes to the last, if there are any.
    pub fn span(&self) -> Option<Span> {
        let last = self.steps.len().checked_sub(1)?;
        let open = self.steps[last].1 != Moment::default();
        Some(Span { start: self.edge(0), end: self.edge(last + usize::from(open)) })
    }

    /// The stems of the ranges that it deletes.
    pub(super) fn stems(&self) -> Stems {
        let mut stems = Stems::default();
        for (at, (start, below)) in self.steps.iter().enumerate() {
            if *below != Moment::default() {
                stems.add(start, self.steps.get(at + 1).map(|next| &next.0[..]), ());
            }
        }
        stems
    }

    /// The highest step.
    pub fn horizon(&self) -> Seq {
        self.steps.iter().map(|step| step.1.seq).max().unwrap_or(0)
    }

    /// Bytes of memory, not counting the keys.
    pub fn memory(&self) -> usize {
        size_of::<Self>() + self.steps.capacity() * size_of::<(Bytes, Moment)>()
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.steps.len() as u64);
        for (key, below) in &self.steps {
            put_bytes(out, key);
            put_varint(out, below.seq);
        }
    }

    /// Takes ranges off the front of `input`, which lies in `owner`.
    pub(super) fn decode(owner: &Bytes, input: &mut &[u8]) -> Option<Self> {
        let mut steps = Vec::new();
        for _ in 0..take_varint(input)? {
            steps.push((owner.slice_ref(take_bytes(input)?), Moment::of(take_varint(input)?)));
        }
        steps.shrink_to_fit();
        steps.is_sorted_by(|left, right| left.0 < right.0).then_some(Self { steps })
    }
}
