//! A leader takes only the commits that a quorum's disks have room for.
//!
//! An entry that no quorum can write stops the partition, and cannot be dropped, since it may have
//! been saved. A follower that says nothing of its room is taken to have some.

use std::collections::BTreeSet;
use std::time::Duration;

use shardroot_store::{Headroom, ShardId};

use super::Replica;
use crate::NodeId;
use crate::message::Verdict;

/// This node's own room, and when it was measured.
#[derive(Default)]
pub(super) struct Room(Option<(Duration, Headroom)>);

/// Orders disks by the kinds of commit that they still take.
fn rank(room: &Headroom) -> (bool, bool) {
    (room.takes_puts(), room.takes_deletes())
}

impl Replica {
    /// Reads make echoes far more often than a disk needs measuring.
    pub(super) fn room_to_report(&mut self) -> Headroom {
        let recent = self.vitals.room.0.filter(|&(at, _)| self.now < at + self.heartbeat() / 2);
        let measured = recent.unwrap_or_else(|| (self.now, self.log().headroom()));
        self.vitals.room.0 = Some(measured);
        measured.1
    }

    /// What each other voter that can take entries has said of its room.
    fn voters_rooms(&self) -> Vec<Option<Headroom>> {
        let room_of = |id: NodeId| {
            let tracked = self.leader.as_ref()?.followers.get(&id)?;
            let follows = tracked.verdict == Verdict::Follow && !self.is_stuck(id);
            self.reachable(id).filter(|_| follows)?;
            Some(tracked.flow.fitness.as_ref().map(|it| it.room))
        };
        self.membership.voters().filter_map(room_of).collect()
    }

    /// Tells the store what the followers can take.
    pub(super) fn heed_room(&self) {
        let rooms = self.voters_rooms();
        let reports: Vec<Headroom> = rooms.iter().flatten().copied().collect();
        // With at most three voters, a quorum is this node and one other.
        let needed = usize::from(!reports.is_empty() && reports.len() == rooms.len());
        self.log().heed_room(reports, needed);
        self.log().heed_overfull(self.overfull_shards());
    }

    /// The shards that a follower has no more memory for, while it cannot be spared for its repair.
    fn overfull_shards(&self) -> BTreeSet<ShardId> {
        let followers = self.leader.iter().flat_map(|leader| &leader.followers);
        let needed = followers.filter(|&(&id, tracked)| {
            tracked.verdict == Verdict::Follow
                && self.reachable(id).is_some()
                && !self.can_spare(id)
        });
        let reports = needed.flat_map(|(_, tracked)| &tracked.flow.fitness);
        reports.flat_map(|it| &it.overfull).copied().collect()
    }

    /// Whether puts are taken now, and would be refused if they needed `id`.
    pub(super) fn is_the_only_full_voter(&self, id: NodeId) -> bool {
        let is_full = |&voter: &NodeId| match self.fitness_of(voter) {
            Some(fitness) => !fitness.room.takes_puts(),
            None => voter == self.me() && !self.log().headroom().takes_puts(),
        };
        self.membership.voters().filter(is_full).eq([id])
    }

    /// Whether the other voters could take commits without this node that it refuses. If not, an
    /// election would gain nothing, and could use up the last room that any of them has.
    pub(super) fn have_others_more_room(&self) -> bool {
        let own = rank(&self.log().headroom());
        let has_more = |room: &Option<Headroom>| {
            room.as_ref().is_none_or(|room| room.takes_puts() || rank(room) > own)
        };
        self.voters_rooms().iter().filter(|room| has_more(room)).count() >= 2
    }
}
