//! Which run of a writer made each recent stretch of commits.
//!
//! Each open of a lone store, and each term of a leader, draws a random *line* and writes it in its
//! records. A line only grows, so two copies whose commit `seq` is in one line agree up to `seq`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Seq;

/// How many lines are remembered.
const KEPT: usize = 1024;

/// Each recent line, after the last `seq` before it. Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lines(Arc<Vec<(Seq, u64)>>);

impl Lines {
    /// Notes that the commits after `seq` are in `line`. Formats 1 and 2 had none, which is 0.
    pub(super) fn advance(&mut self, seq: Seq, line: u64) {
        if self.0.last().map_or(0, |last| last.1) != line {
            let lines = Arc::make_mut(&mut self.0);
            lines.drain(..lines.len().saturating_sub(KEPT - 1));
            lines.push((seq, line));
        }
    }
}
