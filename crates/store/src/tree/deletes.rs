//! The range deletes of a log, readable as of any `seq`.
//!
//! Each aligned group of 16, 256 and 4,096 deletes is also kept as one union. Any prefix of the
//! list is then a few dozen unions at most, however many deletes there are and however they
//! overlap, and adding one never does more than join a group.

use std::sync::Arc;

use crate::Seq;
use crate::table::{Moment, Ranges, Span, Stems};

const GROUP: usize = 16;
const LEVELS: usize = 4;

#[derive(Default)]
pub(crate) struct Deletes {
    seqs: Vec<Seq>,
    /// Single deletes, then ever larger groups.
    levels: Vec<Vec<Arc<Ranges>>>,
    stems: Stems,
    memory: usize,
}

impl Deletes {
    pub fn memory(&self) -> usize {
        self.memory + self.stems.memory()
    }

    /// Adds the range delete that was logged at `moment`.
    pub fn push(&mut self, moment: Moment, start: &[u8], end: Option<&[u8]>, before_seq: Seq) {
        self.seqs.push(moment.seq);
        self.stems.add(start, end);
        self.levels.resize_with(LEVELS, Vec::new);
        self.memory += start.len() + end.map_or(0, <[u8]>::len) + 128;
        let mut ranges = Ranges::one(start, end, moment, before_seq);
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
        if !self.stems.may_hold(key) {
            return Moment::default();
        }
        self.layers(at).map(|layer| layer.below(key)).max().unwrap_or_default()
    }

    /// Those of the [`layers`](Self::layers) that delete any of `span`.
    pub fn touching(&self, span: &Span, at: Seq) -> Vec<Arc<Ranges>> {
        if !self.stems.may_touch(span) {
            return Vec::new();
        }
        self.layers(at).filter(|layer| layer.touches(span)).cloned().collect()
    }

    /// Layers that together delete what was deleted as of `at`.
    pub fn layers(&self, at: Seq) -> impl Iterator<Item = &Arc<Ranges>> {
        let count = self.seqs.partition_point(|&seq| seq <= at);
        self.levels.iter().enumerate().flat_map(move |(depth, level)| {
            let groups = count / GROUP.pow(depth as u32);
            let first = if depth + 1 == LEVELS { 0 } else { groups - groups % GROUP };
            &level[first..groups]
        })
    }
}
