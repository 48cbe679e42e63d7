//! Lets only a few jobs of cold reads run at once, the oldest first.
//!
//! After a restart tens of thousands of commits want such reads. Begun all together, those take every
//! descriptor that the rings may have, and all reads then go the slow way:
//! journal/bugs/1601-cold-reads-fall-off-the-rings.md.

use std::collections::VecDeque;
use std::time::Duration;

const AT_ONCE: usize = 16;

/// A job that takes longer loses its turn and runs on, so reads that hang hold up no others for long.
pub(super) const LONGEST: Duration = Duration::from_millis(100);

/// A job that has waited so long for its turn shows a backlog, and not just a slow moment of the disk.
const OVERDUE: Duration = Duration::from_millis(20);

pub(crate) struct Turns<T> {
    /// Each with when it came.
    waiting: VecDeque<(T, Duration)>,
    /// Each with when it began.
    taken: Vec<(Turn, Duration)>,
    given: u64,
    /// Whether a timer will have [`start`](Self::start) called.
    is_watched: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Turn(u64);

impl<T> Turns<T> {
    pub fn new() -> Self {
        Self { waiting: VecDeque::new(), taken: Vec::new(), given: 0, is_watched: false }
    }

    pub(super) fn push(&mut self, job: T, now: Duration) {
        self.waiting.push_back((job, now));
    }

    /// The jobs that may start `now`.
    pub(super) fn start(&mut self, now: Duration) -> Vec<(Turn, T)> {
        self.taken.retain(|&(_, began)| now < began + LONGEST);
        let count = self.waiting.len().min(AT_ONCE - self.taken.len());
        let give = |(job, _)| {
            self.given += 1;
            self.taken.push((Turn(self.given), now));
            (Turn(self.given), job)
        };
        self.waiting.drain(..count).map(give).collect()
    }

    /// Says whether the jobs are getting through a backlog. Those that hang get through none.
    pub(super) fn end(&mut self, turn: Turn, now: Duration) -> bool {
        let was_in_turn = self.taken.extract_if(.., |it| it.0 == turn).count() > 0;
        was_in_turn && self.waiting.front().is_some_and(|&(_, came)| now >= came + OVERDUE)
    }

    /// Whether the caller must set a timer, since jobs wait and none is set.
    pub(super) fn wants_timer(&mut self) -> bool {
        !self.waiting.is_empty() && !std::mem::replace(&mut self.is_watched, true)
    }

    pub(super) fn note_timer(&mut self) {
        self.is_watched = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_start_in_order_as_others_end_or_hang() {
        let mut turns = Turns::new();
        (0..3 * AT_ONCE).for_each(|job| turns.push(job, Duration::ZERO));
        let jobs = |started: &[(Turn, usize)]| Vec::from_iter(started.iter().map(|it| it.1));
        let first = turns.start(Duration::ZERO);
        assert_eq!(jobs(&first), Vec::from_iter(0..AT_ONCE));
        assert!(turns.wants_timer() && !turns.wants_timer());

        assert!(!turns.end(first[3].0, OVERDUE / 2), "none has waited long");
        assert_eq!(jobs(&turns.start(LONGEST / 2)), [AT_ONCE]);
        assert_eq!(jobs(&turns.start(LONGEST)), Vec::from_iter(AT_ONCE + 1..2 * AT_ONCE));
        assert!(!turns.end(first[0].0, LONGEST), "it hung");
        assert!(turns.start(LONGEST).is_empty(), "that job had lost its turn already");
        turns.note_timer();
        assert!(turns.wants_timer());
    }

    #[test]
    fn a_job_that_ends_while_others_are_overdue_shows_a_backlog() {
        let mut turns = Turns::new();
        (0..=AT_ONCE).for_each(|job| turns.push(job, Duration::ZERO));
        let first = turns.start(Duration::ZERO);
        assert!(turns.end(first[0].0, OVERDUE));
        turns.start(OVERDUE);
        assert!(!turns.end(first[1].0, OVERDUE), "none waits now");
    }
}
