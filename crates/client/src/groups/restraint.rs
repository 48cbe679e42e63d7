//! Keeps a group's commits back for a moment once a node has refused one as overloaded.
//!
//! A refusal costs a node's network thread as much as a commit does. So a flood that went on would
//! keep the stream full, and the other groups on it waiting.

use std::time::Duration;

use shardroot_groups::Position;
use tokio::time::Instant;

/// About what the node's queue lasts, so that it does not run dry meanwhile.
const PAUSE: Duration = Duration::from_millis(5);
/// Few groups are over their shares at once, and each commit looks through them all.
const MOST: usize = 16;

pub(super) const OVER_SHARE: &str =
    "overloaded: its node is refusing this group's commits: slow down";

/// Positions, and until when each is kept back.
#[derive(Default)]
pub(super) struct Restraint(Vec<(Position, Instant)>);

impl Restraint {
    pub fn note_refusal(&mut self, position: Position, now: Instant) {
        self.0.retain(|&(other, _)| other != position);
        self.0.truncate(MOST - 1);
        self.0.push((position, now + PAUSE));
    }

    pub fn holds(&mut self, position: Position, now: Instant) -> bool {
        self.0.retain(|&(_, until)| now < until);
        self.0.iter().any(|&(held, _)| held == position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_refused_group_is_kept_back_and_only_for_a_moment() {
        let (mut restraint, now) = (Restraint::default(), Instant::now());
        restraint.note_refusal(Position(1), now);
        assert!(restraint.holds(Position(1), now) && !restraint.holds(Position(2), now));
        assert!(!restraint.holds(Position(1), now + PAUSE));
    }
}
