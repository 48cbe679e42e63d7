//! A leader takes only the commits that a quorum's disks have room for.
//!
//! An entry that no quorum can write stops the partition, and cannot be dropped, since it may have
//! been saved. A follower that says nothing of its room is taken to have some.

use std::collections::BTreeSet;

use shardroot_store::{Headroom, ShardId};

use super::Followers;
use crate::NodeId;
use crate::node::Node;

/// Orders disks by the kinds of commit that they still take. Room for a few puts is worth no election.
fn rank(room: &Headroom) -> (bool, bool) {
    (room.has_room_to_spare(), room.takes_deletes())
}

impl Followers {
    /// What each other voter that can take entries has said of its room.
    fn voters_rooms(&self, node: &Node) -> Vec<Option<Headroom>> {
        let room_of = |id: NodeId| {
            let tracked = self.tracked.get(&id)?;
            let follows = tracked.feed.is_open() && !self.is_stuck(node, id);
            node.reachable(id).filter(|_| follows)?;
            Some(tracked.flow.fitness().map(|it| it.room))
        };
        node.members.voters().filter_map(room_of).collect()
    }

    /// Tells the store what the followers can take.
    pub fn heed_room(&self, node: &Node) {
        let rooms = self.voters_rooms(node);
        let reports: Vec<Headroom> = rooms.iter().flatten().copied().collect();
        // A quorum is this node and any one other, or in a swap any two.
        let others = 1 + usize::from(node.members.swapped_out().is_some());
        let needed = others.saturating_sub(rooms.len() - reports.len()).min(reports.len());
        node.log().heed_room(reports, needed);
        node.log().heed_overfull(self.overfull_shards(node));
    }

    /// The shards that a follower has no more memory for, while it cannot be spared for its repair.
    fn overfull_shards(&self, node: &Node) -> BTreeSet<ShardId> {
        let needed = self.tracked.iter().filter(|&(&id, tracked)| {
            tracked.feed.is_open() && node.reachable(id).is_some() && !self.can_spare(node, id)
        });
        let reports = needed.flat_map(|(_, tracked)| tracked.flow.fitness());
        reports.flat_map(|it| &it.overfull).copied().collect()
    }

    /// Whether puts are taken now, and would be refused if they needed `id`.
    pub fn is_the_only_full_voter(&self, node: &Node, id: NodeId) -> bool {
        let is_full = |&voter: &NodeId| match self.fitness_of(voter) {
            Some(fitness) => !fitness.room.takes_puts(),
            None => voter == node.me() && !node.log().headroom().takes_puts(),
        };
        node.members.voters().filter(is_full).eq([id])
    }

    /// Whether the other voters could take commits without this node that it refuses. If not, an
    /// election would gain nothing, and could use up the last room that any of them has.
    pub fn have_others_more_room(&self, node: &Node) -> bool {
        let own = rank(&node.log().headroom());
        let has_more = |room: &Option<Headroom>| {
            room.as_ref().is_none_or(|room| room.has_room_to_spare() || rank(room) > own)
        };
        self.voters_rooms(node).iter().filter(|room| has_more(room)).count() >= 2
    }
}
