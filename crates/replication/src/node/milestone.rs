//! A commit that the partition is known to have saved, by the word of someone outside it.
//!
//! An election takes the best of the disks that vote, and cannot tell if all of those are old. So a log that
//! ends before that commit does not bid, and stays as it is: a newer disk that returns then wins. One that
//! was elected all the same answers nobody, until a forced recovery has started another epoch.

use shardroot_store::Seq;

use super::Node;
use crate::log::Position;

/// A saved commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Milestone {
    /// Its store's epoch.
    pub epoch: u64,
    /// Its `seq`.
    pub seq: Seq,
    /// The line that it is in.
    pub line: u64,
    /// The term and the index of a saved entry that has it, or follows it.
    pub record: (u64, u64),
}

/// Why a partition waits that has saved `seq` and lacks it, and how to end that.
pub fn how_to_leave_old_disks(partition: u32, seq: Seq) -> String {
    let reached = if seq == Seq::MAX { String::new() } else { format!(", up to seq {seq}") };
    format!(
        "the cluster has noted saved commits{reached}, and this node lacks some, so it is on an old copy \
         of its disk. Start the partition's nodes on their newer \
         disks. If those are gone, `cluster force-recover --partition \
         {partition} --accept-data-loss` goes on without them, in a new epoch"
    )
}

impl Node {
    /// The milestone that a log of this epoch lacks, if it ends at `last`.
    pub fn milestone_beyond(&self, last: Position) -> Option<Milestone> {
        self.milestone_ahead().filter(|it| (last.term, last.index) < it.record)
    }

    /// The milestone that its store has not passed. It may yet, unless its whole log is saved.
    pub fn milestone_ahead(&self) -> Option<Milestone> {
        let mut held = self.config.process.milestone();
        // A busy leader asks at every turn, so what is passed is forgotten.
        held.take_if(|it| {
            it.epoch == self.log_epoch() && self.store.may_have_passed(it.seq, it.line)
        });
        held.filter(|it| it.epoch == self.log_epoch())
    }
}
