//! Times the commits that came together, from their arrival to the last answer.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardroot_store::{Commit, Passage, limits};

use crate::monitor::{Culprit, Metrics};
use crate::net::Who;

/// `turn` is the wait for the caller's share and for memory. `queue` is all else before the batch:
/// decoding, reads from the disk, and the time that the store holds commits back.
pub(crate) const STAGES: [&str; 7] = {
    let [order, write, record, sync, agree] = Passage::STAGES;
    ["turn", "queue", order, write, record, sync, agree]
};

pub(super) struct CommitClock {
    caller: Who,
    came: Instant,
    turn: Duration,
    pub groups: OnceLock<Groups>,
    /// The last batch that had any of the commits, and the index of one of those.
    last: Mutex<(Passage, usize)>,
}

/// The name of each commit's group, behind its length. These are copies, so that the message can go.
#[derive(Default)]
pub(super) struct Groups {
    names: Vec<u8>,
    commits: usize,
}

impl Groups {
    /// Adds the next of a message's commits, which is followed by so many `more`.
    pub fn add(&mut self, commit: &Commit, more: usize) {
        if let Some(group) = &commit.group {
            let name = &group.name[..group.name.len().min(limits::GROUP_BYTES)];
            if self.names.is_empty() {
                self.names.reserve(self.commits + (1 + more) * (2 + name.len()));
                self.names.resize(self.commits, 0);
            }
            self.names.push(name.len() as u8);
            self.names.extend_from_slice(name);
        } else if !self.names.is_empty() {
            self.names.push(0);
        }
        self.commits += 1;
    }

    fn of(&self, index: usize) -> Option<&[u8]> {
        let mut rest = &self.names[..];
        let mut names = std::iter::from_fn(|| {
            let len = *rest.split_off_first()?;
            rest.split_off(..usize::from(len))
        });
        names.nth(index).filter(|name| !name.is_empty())
    }
}

impl CommitClock {
    /// For commits that `came` then, and whose turn has just come.
    pub fn new(caller: &Who, came: Instant) -> Self {
        let (groups, last) = Default::default();
        Self { caller: caller.clone(), came, turn: came.elapsed(), groups, last }
    }

    pub fn passed(&self, index: usize, passage: &Passage) {
        *self.last.lock() = (*passage, index);
    }

    /// All are answered.
    pub fn stop(&mut self, metrics: &Metrics) {
        let (total, (Passage(batch), index)) = (self.came.elapsed(), *self.last.get_mut());
        metrics.commit_seconds.observe(total);
        let queue = total.saturating_sub(self.turn + batch.iter().sum::<Duration>());
        let [order, write, record, sync, agree] = batch;
        metrics.commit_stages.note([self.turn, queue, order, write, record, sync, agree], || {
            let (groups, caller) = (self.groups.get(), &self.caller);
            let count = groups.map_or(0, |it| it.commits);
            Culprit { caller, group: groups.and_then(|it| it.of(index)), count }
        });
    }
}

#[cfg(test)]
mod tests {
    use shardroot_store::Group;

    use super::*;

    #[test]
    fn each_commit_keeps_its_own_group() {
        let names = [None, Some("a"), None, Some("bc")];
        let mut groups = Groups::default();
        for name in names {
            let group = name.map(|name| Group::new(name).into());
            groups.add(&Commit { group, ..Commit::new() }, 0);
        }
        assert_eq!([0, 1, 2, 3].map(|at| groups.of(at)), names.map(|it| it.map(str::as_bytes)));
    }
}
