//! A commit that the partition is known to have saved, by the word of someone outside it.
//!
//! An election takes the best of the disks that vote, and cannot tell if all of those are old. So a leader
//! whose store lacks that commit answers nobody, until a forced recovery has started another epoch.

use shardroot_store::Seq;

use super::Node;

/// A saved commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Milestone {
    /// Its store's epoch.
    pub epoch: u64,
    /// Its `seq`.
    pub seq: Seq,
    /// The line that it is in.
    pub line: u64,
}

/// Why a partition waits that has saved `seq` and lacks it, and how to end that.
pub fn how_to_leave_old_disks(partition: u32, seq: Seq) -> String {
    let reached = if seq == Seq::MAX { String::new() } else { format!(", up to seq {seq}") };
    format!(
        "the catalogue has noted saved commits{reached}, and this node lacks some, so it is on an old copy \
         of its disk. Stop all of the partition's nodes, and then start them on the newer \
         ones. If those are gone, `cluster force-recover --partition \
         {partition} --accept-data-loss` goes on without them, in a new epoch"
    )
}

impl Node {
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
