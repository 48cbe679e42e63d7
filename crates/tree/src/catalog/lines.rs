//! Which run of a writer made each recent stretch of commits.
//!
//! Each open of a lone store, and each term of a leader, draws a random *line* and writes it in its
//! records. So does a writer that has voided a record. A line thus only grows, and two copies whose
//! commit `seq` is in one line agree up to `seq`.
//!
//! A line is also its run's first fence.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Head, Seq};

/// How many lines are remembered: one every eight minutes for a year, in 1.5 MB with their landmarks.
pub(super) const KEPT: usize = 1 << 16;

/// The lines that a store has followed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lines {
    /// The root from which its first line went on. Formats 1 and 2 had none, which counts as line 0.
    origin: Option<Head>,
    /// Each recent line, after the last `seq` before it. Oldest first.
    recent: Arc<Vec<(Seq, u64)>>,
}

/// How a store stands to an earlier root of itself or of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lineage {
    /// It passed through that root.
    Follows,
    /// It took another course.
    Parted,
    /// The root is from before all the lines that it remembers.
    Unknown,
}

impl Lines {
    /// The line of a new run. The upper half is left to the lone runs of release 0.5.0.
    pub fn draw(random: u64) -> u64 {
        random >> 1
    }

    /// Whether it remembers a line that `is_wanted`.
    pub fn has(&self, is_wanted: impl Fn(u64) -> bool) -> bool {
        self.recent.iter().any(|&(_, line)| is_wanted(line))
    }

    /// Notes that the commits after `last` are in `line`.
    pub fn advance(&mut self, last: Head, line: u64) {
        if self.recent.last().map_or(0, |last| last.1) != line {
            self.origin.get_or_insert(last);
            let recent = Arc::make_mut(&mut self.recent);
            recent.drain(..recent.len().saturating_sub(KEPT - 1));
            recent.push((last.seq, line));
        }
    }

    /// The last `seq` that a release before 0.4.0 may have made. It has no limit until a line begins.
    pub fn last_unlined(&self) -> Seq {
        self.origin.map_or(Seq::MAX, |origin| origin.seq)
    }

    /// The line of commit `seq`, which the store has reached. It is 0 if there was none, or it is
    /// forgotten.
    pub fn of(&self, seq: Seq) -> u64 {
        self.recent.iter().rfind(|&&(before, _)| before < seq).map_or(0, |&(_, line)| line)
    }

    /// Whether it may have followed `line` as far as `seq`, which it has reached. That may be in an
    /// earlier line. Line 0 says nothing.
    pub fn may_have_passed(&self, seq: Seq, line: u64) -> bool {
        match self.recent.iter().rposition(|&(_, own)| own == line) {
            Some(at) => self.recent.get(at + 1).is_none_or(|&(end, _)| seq <= end),
            None => line == 0 || (self.recent.len() == KEPT && self.of(seq) == 0),
        }
    }

    /// How the store stands to `earlier`, a root with a lower `seq` whose last commit is in `line`.
    pub fn lineage(&self, earlier: Head, line: u64) -> Lineage {
        let follows = match (self.of(earlier.seq), self.origin) {
            _ if earlier.seq == 0 => true,
            (0, Some(origin)) if earlier.seq == origin.seq => earlier == origin,
            (0, Some(origin)) if earlier.seq > origin.seq => return Lineage::Unknown,
            (0, _) if line == 0 => return Lineage::Unknown,
            (own, _) => own == line,
        };
        if follows { Lineage::Follows } else { Lineage::Parted }
    }
}

#[cfg(test)]
mod tests {
    use super::Lineage::{Follows, Parted, Unknown};
    use super::*;
    use crate::Root;

    fn at(seq: Seq) -> Head {
        Head { seq, root: Root::default() }
    }

    #[test]
    fn a_root_from_before_lines_is_known_only_where_the_first_line_began() {
        let mut lines = Lines::default();
        lines.advance(at(5), 0);
        assert_eq!([0, 7].map(|line| lines.lineage(at(5), line)), [Unknown, Parted]);
        lines.advance(at(10), 7);
        let old = [0, 9, 10, 11].map(|seq| lines.lineage(at(seq), 0));
        assert_eq!(old, [Follows, Unknown, Follows, Parted]);
        assert_eq!(lines.lineage(Head { root: Root([1; 32]), ..at(10) }, 0), Parted);
        assert_eq!([9, 11].map(|seq| lines.lineage(at(seq), 7)), [Parted, Follows]);
    }

    #[test]
    fn a_forgotten_line_is_neither_confirmed_nor_denied() {
        let mut lines = Lines::default();
        (0..=KEPT as u64).for_each(|run| lines.advance(at(2 * run), run + 1));
        assert_eq!([1, 9].map(|line| lines.lineage(at(2), line)), [Unknown; 2]);
        assert_eq!([3, 4, 5].map(|seq| lines.lineage(at(seq), 2)), [Follows, Follows, Parted]);
    }
}
