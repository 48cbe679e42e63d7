//! Ends the writer's line when a reader asks, which leaves a [landmark](crate::catalog::Landmarks).
//!
//! It costs no write: the next batch has the new line, and so would the first after a crash.

use super::Pipeline;
use super::state::Role;

/// How the line of the last commit that was ordered stands.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LineState {
    Open,
    /// The order stage is to start another before its next batch.
    Ending,
    Ended,
}

impl Pipeline {
    /// A reader sees the landmark once a later commit is saved. Until then it needs the writer's word.
    pub(super) fn tend_line(&self) {
        let saved = || self.shared.visible.load().seq;
        let is_asked = self.releaser.for_line_ends(|it| it.is_asked_to_end_line(saved()));
        let mut state = self.state.lock();
        if is_asked == Some(true) && state.line == LineState::Open {
            state.line = LineState::Ending;
        }
        // Only a writer that votes alone knows that no other has made a later commit.
        let decides =
            state.role == Role::Alone || (state.role != Role::Following && state.votes_alone);
        if decides && state.line != LineState::Open && state.has_saved_all_ordered() {
            let seq = saved();
            drop(state);
            self.releaser.for_line_ends(|it| it.end_line(seq));
        }
    }
}
