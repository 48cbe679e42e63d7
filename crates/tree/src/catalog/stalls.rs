//! The times at which commits had been made, and may not yet have been saved.
//!
//! A record cannot say when it was saved, since that comes after it is written. So each record
//! carries the latest [`Stamp`], and whoever takes an image adds the one for its last records.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::points::SECOND;
use crate::Seq;
use crate::format::batch::{Stamp, Summary};

/// Beyond this the two oldest become one. A time is judged by the first backup after it.
const MOST_STALLS: usize = 512;

/// When commits waited over a second for their stamps: for a disk or a majority, or because a node
/// was down that had not yet noted the stamp.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stalls {
    /// Oldest first.
    ended: Arc<Vec<Stall>>,
    /// The batches that no record has stamped, oldest first.
    waiting: VecDeque<Wait>,
    /// What this copy has seen. A follower's is later than its leader's, so it stands only until a
    /// record has that.
    seen: Stamp,
}

/// A batch that was made at time `since`, on top of the root at `after`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Wait {
    after: Seq,
    since: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Stall {
    first: Wait,
    until: u64,
}

impl Stalls {
    /// Takes in a stamp for this copy's last saved commit, and gives the earliest that it has seen.
    pub fn see(&mut self, stamp: Stamp) -> Stamp {
        let earlier = if self.seen.seq >= stamp.seq { self.seen.time } else { u64::MAX };
        self.seen = Stamp { time: stamp.time.min(earlier), ..stamp };
        self.seen
    }

    /// Takes in the next record.
    pub(super) fn follow(&mut self, summary: &Summary) {
        if summary.commits > 0 {
            self.waiting.push_back(Wait { after: summary.base_seq(), since: summary.time });
            self.settle(summary.saved);
        }
    }

    fn settle(&mut self, Stamp { seq, time }: Stamp) {
        // A later stamp holds for earlier commits too, whose own may be from a clock that was ahead.
        let outlasts = |stall: &Stall| (stall.first.since..stall.until).contains(&time);
        if self.ended.last().is_some_and(outlasts) {
            let all = Arc::make_mut(&mut self.ended).iter_mut();
            all.filter(|stall| outlasts(stall)).for_each(|stall| stall.until = time);
        }
        while let Some(first) = self.waiting.pop_front_if(|wait| wait.after < seq) {
            if time > first.since.saturating_add(SECOND) {
                self.push(Stall { first, until: time });
            }
        }
    }

    fn push(&mut self, stall: Stall) {
        let ended = Arc::make_mut(&mut self.ended);
        match ended.last_mut() {
            // The batches that piled up behind one are saved within moments of it.
            Some(last) if last.until / SECOND == stall.until / SECOND => last.absorb(stall),
            _ => ended.push(stall),
        }
        if ended.len() > MOST_STALLS {
            let second = ended.remove(1);
            ended[0].absorb(second);
        }
    }

    /// The last root up to `made` that is known to have been saved by `time`, to within a second.
    /// The commits up to `made` must be dated by then.
    pub fn saved_by(&self, time: u64, made: Seq) -> Seq {
        let mut all = self.clone();
        all.settle(self.seen);
        all.settle(Stamp { seq: Seq::MAX, time: u64::MAX });
        let open =
            all.ended.iter().filter(|stall| (stall.first.since..stall.until).contains(&time));
        open.map(|stall| stall.first.after).fold(made, Seq::min)
    }

    /// Whether a batch that was `made` then may still have been waiting at `time`, and not be listed.
    pub fn may_omit(made: u64, time: u64) -> bool {
        time < made.saturating_add(SECOND)
    }

    /// The root that the records have stamped, unless the batches after it are known to have been
    /// saved by `time`, or would be listed.
    pub fn in_doubt_after(&self, time: u64) -> Option<Seq> {
        let (first, last) = self.waiting.front().zip(self.waiting.back())?;
        let was_seen = self.seen.seq > last.after && self.seen.time <= time;
        (!was_seen && Self::may_omit(last.since, time)).then_some(first.after)
    }
}

impl Stall {
    fn absorb(&mut self, later: Self) {
        self.first.since = self.first.since.min(later.first.since);
        self.until = self.until.max(later.until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Head;

    /// One commit for each pair of the seconds at which it was made and saved.
    fn stalls(commits: &[(u64, u64)]) -> Stalls {
        let mut stalls = Stalls::default();
        for (seq, &(made, saved)) in (1..).zip(commits) {
            let (head, time) = (Head { seq, ..Head::default() }, made * SECOND);
            stalls.follow(&Summary {
                head,
                commits: 1,
                time,
                saved: stalls.seen,
                ..<_>::default()
            });
            stalls.see(Stamp { seq, time: saved * SECOND });
        }
        stalls
    }

    #[test]
    fn no_stall_is_forgotten_among_many() {
        let all = stalls(&Vec::from_iter((1..=2000).map(|seq| (10 * seq, 10 * seq + 4))));
        assert!(all.ended.len() <= MOST_STALLS);
        assert!((1..=2000).all(|seq| all.saved_by((10 * seq + 3) * SECOND, seq) < seq));
        assert!((1600..=2000).all(|seq| all.saved_by((10 * seq + 4) * SECOND, seq) == seq));
    }

    #[test]
    fn a_stamp_from_a_clock_that_was_ahead_leaves_no_doubt_about_later_times() {
        let all = stalls(&[(10, 9_000_000), (20, 20), (30, 30)]);
        let saved = [(15, 1), (25, 2), (35, 3)].map(|(at, made)| all.saved_by(at * SECOND, made));
        assert_eq!(saved, [0, 2, 3]);
    }
}
