//! The shard logs that a checkpoint has left for a later one to sync.
//!
//! Under heavy load most of a log's bytes are flushed to a table within a few checkpoints, and the
//! log then need never reach the disk. Until it is synced or flushed, its copies are what counts.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;
use crate::format::record::Position;
use crate::{Seq, ShardId};

/// A log file: its shard, and the `first_seq` in its name.
pub type LogId = (ShardId, Seq);

/// Logs with carried parts that were never synced, in the order of their turns.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unsynced {
    /// One for each checkpoint since the oldest that has a log left. No log is in two.
    pub(crate) cohorts: VecDeque<Cohort>,
}

/// The logs that one checkpoint found newly unsynced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cohort {
    /// Where the checkpoint before it ended. All their unsynced parts are in later records.
    pub(crate) since: Position,
    /// How much of each is synced.
    pub(crate) logs: BTreeMap<LogId, u64>,
}

impl Unsynced {
    /// Whether every log is synced.
    pub fn is_empty(&self) -> bool {
        self.cohorts.is_empty()
    }

    /// The last record before any unsynced part.
    pub fn since(&self) -> Option<Position> {
        self.cohorts.front().map(|cohort| cohort.since)
    }

    /// How much of `log` is synced, unless that is all of it.
    pub fn synced_len(&self, log: LogId) -> Option<u64> {
        self.cohorts.iter().find_map(|cohort| cohort.logs.get(&log).copied())
    }

    /// Moves on from the catalog `from` to `to`: drops the logs that were flushed in between, and
    /// adds those that gained carried parts.
    pub fn advance(&mut self, from: &Catalog, to: &Catalog) {
        for cohort in &mut self.cohorts {
            cohort.logs.retain(|&(shard, first_seq), _| to.shard(shard).log(first_seq).is_some());
        }
        let mut logs = BTreeMap::new();
        for (shard, state) in to.changed_since(from) {
            for log in &state.logs {
                let id = (shard, log.first_seq);
                let synced = from.shard(shard).log(log.first_seq).map_or(0, |old| old.len);
                if log.carried_end > synced && self.synced_len(id).is_none() {
                    logs.insert(id, synced);
                }
            }
        }
        self.cohorts.push_back(Cohort { since: *from.position(), logs });
    }

    /// Takes the logs to sync now, each with its synced length, so that the work is spread evenly
    /// over `turns` checkpoints and no log waits for more.
    pub fn take_due(&mut self, turns: usize) -> Vec<(LogId, u64)> {
        let share =
            self.cohorts.iter().map(|cohort| cohort.logs.len()).sum::<usize>().div_ceil(turns);
        let mut due = Vec::with_capacity(share);
        while let Some(mut cohort) = self.cohorts.pop_front() {
            let is_late = self.cohorts.len() + 1 >= turns;
            let count = if is_late { usize::MAX } else { share.saturating_sub(due.len()) };
            due.extend(std::iter::from_fn(|| cohort.logs.pop_first()).take(count));
            if !cohort.logs.is_empty() {
                self.cohorts.push_front(cohort);
                break;
            }
        }
        due
    }
}
