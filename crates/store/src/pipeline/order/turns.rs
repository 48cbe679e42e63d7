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

pub(crate) struct Turns<T> {
    waiting: VecDeque<T>,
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

    pub(super) fn push(&mut self, job: T) {
        self.waiting.push_back(job);
    }

    /// The jobs that may start `now`.
    pub(super) fn start(&mut self, now: Duration) -> Vec<(Turn, T)> {
        self.taken.retain(|&(_, began)| now < began + LONGEST);
        let count = self.waiting.len().min(AT_ONCE - self.taken.len());
        let give = |job| {
            self.given += 1;
            self.taken.push((Turn(self.given), now));
            (Turn(self.given), job)
        };
        self.waiting.drain(..count).map(give).collect()
    }

    pub(super) fn end(&mut self, turn: Turn) {
        self.taken.retain(|it| it.0 != turn);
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
        (0..3 * AT_ONCE).for_each(|job| turns.push(job));
        let jobs = |started: &[(Turn, usize)]| Vec::from_iter(started.iter().map(|it| it.1));
        let first = turns.start(Duration::ZERO);
        assert_eq!(jobs(&first), Vec::from_iter(0..AT_ONCE));
        assert!(turns.wants_timer() && !turns.wants_timer());

        turns.end(first[3].0);
        assert_eq!(jobs(&turns.start(LONGEST / 2)), [AT_ONCE]);
        assert_eq!(jobs(&turns.start(LONGEST)), Vec::from_iter(AT_ONCE + 1..2 * AT_ONCE));
        turns.end(first[0].0);
        assert!(turns.start(LONGEST).is_empty(), "that job had lost its turn already");
        turns.note_timer();
        assert!(turns.wants_timer());
    }
}
