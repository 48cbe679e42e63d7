//! How a leader judges its followers. Nothing here changes any state.

use std::time::Duration;

use super::Followers;
use super::flow::{GIVE_WAY, REDIAL, doubled};
use crate::NodeId;
use crate::membership::{Health, VOTERS};
use crate::message::Fitness;
use crate::node::Node;

/// A standby is caught up if it has what was committed this many heartbeats ago.
const STANDBY_BEATS: usize = 10;

impl Followers {
    /// What came with the last echo of a follower.
    pub(super) fn fitness_of(&self, id: NodeId) -> Option<&Fitness> {
        self.tracked.get(&id)?.flow.fitness()
    }

    /// Whether `id` is a follower that is trusted, is sent entries, and has just answered.
    pub fn is_following(&self, node: &Node, id: NodeId) -> bool {
        let tracked = self.tracked.get(&id);
        node.peers.get(id).is_some_and(|peer| peer.trusted)
            && tracked.is_some_and(|it| {
                it.feed.is_open() && node.now < it.useful + node.config.timing.election
            })
    }

    pub fn health(&self, node: &Node, id: NodeId) -> Health {
        let Some(tracked) = self.tracked.get(&id) else { return Health::Good };
        let timing = &node.config.timing;
        let is_following = self.is_following(node, id);
        let [_, recent, .., old] = self.marks;
        let recent =
            if node.members.only_stands_by(id) { self.marks[STANDBY_BEATS] } else { recent };
        // One that only lacks the memory for entries still votes, confirms reads and vouches. To
        // demote it would gain nothing, unless another node waits for its place.
        let is_of_use = tracked.flow.fitness().is_some_and(|it| it.lacks_only_memory)
            && node.members.near_seats().count() <= VOTERS
            && !node.members.only_stands_by(id);
        if node.now >= tracked.useful + timing.demotion || (self.is_stuck(node, id) && !is_of_use) {
            Health::Away
        } else if is_following && node.matched(id) >= recent {
            Health::Good
        } else if is_following && node.matched(id) >= old {
            Health::Slow
        } else {
            Health::Poor
        }
    }

    pub fn can_spare(&self, node: &Node, id: NodeId) -> bool {
        node.members.can_spare(id, &|id| self.health(node, id))
    }

    /// Names the members other than `except` that are not healthy voters.
    pub fn unhealthy(&self, node: &Node, except: NodeId) -> String {
        let seats = node.members.near_seats().filter(|seat| seat.id() != except);
        let faults: Vec<String> = seats
            .filter(|seat| !seat.voter || self.health(node, seat.id()) != Health::Good)
            .map(|seat| match seat.id() == node.me() || node.reachable(seat.id()).is_some() {
                true => format!("{} is still catching up", seat.member),
                false => format!("{} does not answer", seat.member),
            })
            .collect();
        if faults.is_empty() { "it has no other copy".into() } else { faults.join(", and ") }
    }

    /// Whether a follower could not serve all reads, or could not go on taking commits.
    pub fn is_damaged(&self, id: NodeId) -> bool {
        let tracked = self.tracked.get(&id);
        tracked.is_some_and(|it| {
            it.damaged_since.is_some() || it.flow.fitness().is_some_and(|it| it.has_a_bad_disk)
        })
    }

    /// Whether `id` has long held entries, or been sent them, and acknowledged none.
    pub fn is_stuck(&self, node: &Node, id: NodeId) -> bool {
        self.tracked.get(&id).is_some_and(|it| it.feed.is_open() && it.flow.is_stuck(node))
    }

    /// Whether `id` answers, and yet no entry has reached it for `span`.
    fn is_unreached(&self, node: &Node, id: NodeId, span: Duration) -> bool {
        let following = self.tracked.get(&id).filter(|it| it.feed.is_open());
        following.is_some_and(|it| it.flow.is_unreached(node.now, span))
            && node.reachable(id).is_some_and(|peer| peer.trusted)
    }

    /// Whether no quorum takes this node's entries.
    pub fn are_commits_stalled(&self, node: &Node) -> bool {
        let span = REDIAL * node.config.timing.election;
        let takes = |id| {
            let answers = node.reachable(id).is_some();
            id == node.me()
                || (answers && !self.is_stuck(node, id) && !self.is_unreached(node, id, span))
        };
        let is_failing = |id| self.is_stuck(node, id) || self.is_unreached(node, id, span);
        node.members.voters().any(is_failing) && !node.members.is_quorum(takes)
    }

    /// Whether its entries reach none of the other voters, and those can go on without it. It has
    /// lately given way for that so many `times`.
    pub fn are_out_of_reach(&self, node: &Node, times: u32) -> bool {
        let span = doubled(GIVE_WAY * node.config.timing.election, times);
        node.members.is_quorum(|id| self.is_unreached(node, id, span))
    }

    /// Whether what this leader knows of the disk of `id` rests on a trial for `round`.
    pub fn has_tried_disk(&self, node: &Node, id: NodeId, round: u64) -> bool {
        let tried = self.fitness_of(id).map_or(0, |it| it.tried);
        round <= if id == node.me() { node.disk.tried_round(node.raft.term) } else { tried }
    }

    pub fn has_warmed_up(&self, node: &Node, id: NodeId) -> bool {
        self.fitness_of(id).map_or(0, |it| it.warmed) >= node.warmth.round(node.raft.term)
    }

    /// Whether `id` could lead in this node's place.
    pub fn can_inherit(&self, node: &Node, id: NodeId) -> bool {
        id != node.me()
            && node.members.seat(id).is_some_and(|seat| seat.voter)
            && self.health(node, id) == Health::Good
    }

    /// The follower that is best placed to lead.
    pub fn heir(&self, node: &Node) -> Option<NodeId> {
        let fitness = |&id: &NodeId| {
            let staying = node.members.seat(id).is_some_and(|seat| !seat.leaving)
                && !node.members.is_standby(id);
            (!self.is_damaged(id), staying, self.has_warmed_up(node, id), node.matched(id))
        };
        node.members.voters().filter(|&id| self.can_inherit(node, id)).max_by_key(fitness)
    }

    /// The voter that is fed, and holds the most.
    pub fn furthest(&self, node: &Node) -> Option<NodeId> {
        let following = self.tracked.iter().filter(|(_, it)| it.feed.is_open());
        let voters = following.map(|(&id, _)| id).filter(|&id| node.members.may_lead(id));
        voters.max_by_key(|&id| node.matched(id))
    }
}
