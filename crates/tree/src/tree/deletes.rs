//! The range deletes of a log, readable as of any `seq`.
//!
//! Most keys share a [stem](Stems) with few deletes or none, so each delete leads to the one before
//! it with the same stem, and a read looks only at those.
//!
//! For any other read, each aligned group of 16, 256 and 4,096 deletes is also kept as one union.
//! Any prefix of the list is then a few dozen unions at most, however many deletes there are and
//! however they overlap, and adding one never does more than join a group.

use std::iter::successors;
use std::ops::RangeInclusive;
use std::sync::Arc;

use crate::Seq;
use crate::table::{Moment, Ranges, Span, Stems};

const GROUP: usize = 16;
const LEVELS: usize = 4;

/// The range deletes in a shard's log.
#[derive(Default)]
pub struct Deletes {
    links: Vec<Link>,
    /// Single deletes, then ever larger groups.
    levels: [Vec<Arc<Ranges>>; LEVELS],
    /// The number of each stem's last delete.
    stems: Stems<u32>,
    last_seq: Seq,
    memory: usize,
}

/// A delete's `seq`, and the number of the one before it with the same stem.
struct Link {
    seq: Seq,
    earlier: Option<u32>,
    /// Whether it deletes all that those before it do, as each trim of a conversation does.
    is_widest: bool,
}

impl Deletes {
    /// The bytes that it holds.
    pub fn memory(&self) -> usize {
        self.memory + self.stems.memory()
    }

    /// Adds the range delete that was logged at `moment`.
    pub fn push(&mut self, moment: Moment, start: &[u8], end: Option<&[u8]>, before_seq: Seq) {
        let earlier = self.stems.add(start, end, self.links.len() as u32);
        let mut ranges = Ranges::one(start, end, moment, before_seq);
        let is_widest = earlier.map(|it| it as usize).is_none_or(|earlier| {
            self.links[earlier].is_widest && ranges.takes_in(&self.levels[0][earlier])
        });
        self.links.push(Link { seq: moment.seq, earlier, is_widest });
        self.last_seq = moment.seq;
        self.memory += start.len() + end.map_or(0, <[u8]>::len) + 128;
        for (depth, level) in self.levels.iter_mut().enumerate() {
            self.memory += ranges.memory();
            level.push(Arc::new(ranges));
            if depth + 1 == LEVELS || !level.len().is_multiple_of(GROUP) {
                break;
            }
            ranges = Ranges::union(&level[level.len() - GROUP..]);
        }
    }

    /// As of `at`, versions of `key` below this are deleted.
    pub fn below(&self, key: &[u8], at: Seq) -> Moment {
        self.highest(key, 0..=at)
    }

    /// Whether, as of `at`, the version of `key` that was written at `moment` is deleted.
    pub fn hides(&self, key: &[u8], moment: Moment, at: Seq) -> bool {
        moment.seq <= self.last_seq && moment < self.highest(key, moment.seq..=at)
    }

    /// Layers that together delete what was deleted of `span` as of `at`.
    pub fn touching(&self, span: &Span, at: Seq) -> Vec<Arc<Ranges>> {
        let mut touching = Vec::new();
        self.visit(self.stems.of_span(span), 0..=at, |layer| {
            touching.extend(layer.touches(span).then(|| layer.clone()));
        });
        touching
    }

    fn highest(&self, key: &[u8], seqs: RangeInclusive<Seq>) -> Moment {
        let mut below = Moment::default();
        self.visit(Some(self.stems.of(key)), seqs, |layer| below = below.max(layer.below(key)));
        below
    }

    /// Visits layers that have every delete in `seqs` of these `stems`, or of all if they are not
    /// known, and none that is later.
    fn visit(
        &self,
        stems: Option<impl Iterator<Item = u32>>,
        seqs: RangeInclusive<Seq>,
        mut visit: impl FnMut(&Arc<Ranges>),
    ) {
        let Some(stems) = stems else { return self.layers(*seqs.end()).for_each(visit) };
        let link = |number: u32| &self.links[number as usize];
        for last in stems {
            let numbers = successors(Some(last), |&number| {
                let Link { seq, earlier, is_widest } = link(number);
                earlier.filter(|_| !is_widest || seq > seqs.end())
            });
            let numbers = numbers.take_while(|&number| link(number).seq >= *seqs.start());
            if numbers.clone().nth(GROUP).is_some() {
                return self.layers(*seqs.end()).for_each(visit);
            }
            for number in numbers.filter(|&number| link(number).seq <= *seqs.end()) {
                visit(&self.levels[0][number as usize]);
            }
        }
    }

    /// Layers that together delete what was deleted as of `at`.
    fn layers(&self, at: Seq) -> impl Iterator<Item = &Arc<Ranges>> {
        let count = self.links.partition_point(|link| link.seq <= at);
        self.levels.iter().enumerate().flat_map(move |(depth, level)| {
            let groups = count / GROUP.pow(depth as u32);
            let first = if depth + 1 == LEVELS { 0 } else { groups - groups % GROUP };
            &level[first..groups]
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::{Config, RngSeed};

    use super::*;
    use crate::table::Edge;

    /// One stem is shared by many deletes, and the others by few.
    fn key(chat: u8, id: u8) -> Vec<u8> {
        format!("chat/{:02}/{id}", chat.saturating_sub(20)).into()
    }

    proptest! {
        #![proptest_config(Config { rng_seed: RngSeed::Fixed(1), ..Config::default() })]

        #[test]
        fn a_read_meets_every_delete_of_its_keys_and_no_later_one(
            ranges in prop::collection::vec((0..40u8, 0..10u8, 0..10u8, 0..30u8), 0..300),
            are_trims: bool,
            reads in prop::collection::vec((0..40u8, 0..10u8, 0..160u64, 0..160u64), 30),
        ) {
            let (mut deletes, mut all) = (Deletes::default(), Vec::new());
            for (op, (chat, from, to, width)) in (2..).zip(ranges) {
                let (from, to) = if are_trims { (from / 9, op as u8 / 32 + to / 5) } else { (from, to) };
                let (start, end) = (key(chat, from), key(chat + 9 * u8::from(width == 0), to));
                let moment = Moment { seq: u64::from(op / 2), op };
                let before_seq = if width == 1 { moment.seq / 2 } else { Seq::MAX };
                deletes.push(moment, &start, Some(&end), before_seq);
                all.push((start..end, moment.min(Moment::of(before_seq)), moment.seq));
            }
            for (chat, id, written, at) in reads {
                let (start, end) = (Edge::before(&key(chat, 0)), Edge::after(&key(chat + id % 2, 9)));
                let (key, written) = (key(chat, id), Moment::of(written));
                let hits = all.iter().filter(|(range, _, seq)| *seq <= at && range.contains(&key));
                let below = hits.map(|hit| hit.1).max().unwrap_or_default();
                prop_assert_eq!(deletes.below(&key, at), below);
                prop_assert_eq!(deletes.hides(&key, written, at), written < below);
                let layers = deletes.touching(&Span { start, end }, at);
                prop_assert_eq!(Ranges::union(&layers).below(&key), below);
            }
        }
    }
}
