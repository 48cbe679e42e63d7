//! A leader's changes of members: one at a time, and each only once its voters are ready for it.

use std::time::Duration;

use super::followers::Followers;
use super::witness;
use crate::NodeId;
use crate::membership::{Health, Membership, Reservation};
use crate::node::Node;
use crate::process::name_in;

/// How long a leader honours a reservation whose node has not restarted.
const LIFETIME: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Changes {
    /// A membership was proposed, and has not yet come back as an entry.
    is_proposing: bool,
    /// When one last was.
    proposed_at: Duration,
    /// The store has been told that the partition has no other member.
    has_no_peers: bool,
    /// What was committed when a step to two voters first fell due, unless it is for one that is away.
    trial: Option<u64>,
    /// The membership's reservation, and when this leader first saw it.
    reserved: Option<(Reservation, Duration)>,
}

/// What the next change needs.
pub(super) enum Next {
    /// There is none, or its voters are not ready.
    Nothing,
    /// It takes this node's vote away.
    Handover,
    Proposal(Box<Membership>),
}

fn incarnation_of(node: &Node, id: NodeId) -> Option<u64> {
    if id == node.me() { Some(node.incarnation) } else { node.peers.get(id)?.incarnation }
}

impl Changes {
    pub fn is_proposing(&self) -> bool {
        self.is_proposing
    }

    pub fn proposed_at(&self) -> Duration {
        self.proposed_at
    }

    /// Whether the last membership is committed.
    pub fn is_idle(&self, node: &Node) -> bool {
        !self.is_proposing && node.are_members_committed()
    }

    pub fn propose(&mut self, node: &Node, membership: &Membership) {
        debug_assert!(self.is_idle(node), "members change one step at a time");
        debug_assert!(membership.votes(node.me()), "a leader hands over before it loses its vote");
        tracing::info!(?membership, "changing members");
        node.config.process.set_sole(membership.voters().eq([node.me()]));
        (self.is_proposing, self.proposed_at) = (true, node.now);
        self.note_peers(node, false);
        node.log().propose_note(membership.encode());
    }

    /// The proposal has come back as an entry, or never will.
    pub fn end_proposal(&mut self) {
        self.is_proposing = false;
    }

    /// Tells the store whether an entry can reach anyone else.
    pub fn note_peers(&mut self, node: &Node, has_no_peers: bool) {
        if std::mem::replace(&mut self.has_no_peers, has_no_peers) != has_no_peers {
            node.log().set_has_no_peers(has_no_peers);
        }
    }

    /// Works toward the next change of members, and gives it once its voters are ready for it.
    pub fn prepare(&mut self, node: &Node, followers: &Followers) -> Next {
        let position = node.position(node.members.index()).unwrap_or(node.last());
        let (members, health) = (&node.members, |id| followers.health(node, id));
        let next = members.seal(node.committed()).or_else(|| members.swap(health));
        let obey = || members.obeying(&node.config.process.regions(), health);
        let next = next.or_else(|| members.standbys.is_some().then(obey)?);
        let next = next.or_else(|| members.swap_standby(node.me(), health));
        let next = next.or_else(|| witness::vet(node, followers, members.next(position, health)?));
        let Some(next) = next else {
            self.drop_trial_if_passed(node, followers);
            self.end_reservation_if_due(node, followers);
            let is_misplaced = members.is_led_from_afar(node.me()) && !self.is_proposing;
            return if is_misplaced { Next::Handover } else { Next::Nothing };
        };
        if !next.seat(node.me()).is_some_and(|seat| seat.voter) {
            return Next::Handover;
        } else if let Some(mark) = self.mark_to_pass(node, followers, &next)
            && next.seats.iter().any(|seat| seat.voter && node.matched(seat.id()) <= mark)
        {
            if node.raft.raft_log.committed <= mark {
                // The same members again, so that there is something to write.
                self.propose(node, &node.members.clone());
            }
        } else {
            return Next::Proposal(next.into());
        }
        Next::Nothing
    }

    /// If `next` begins a swap, or a step to or from two voters: an index that each, this node too,
    /// must first have written past. One that has had nothing to write looks caught up even if its
    /// disk has hung.
    fn mark_to_pass(
        &mut self,
        node: &Node,
        followers: &Followers,
        next: &Membership,
    ) -> Option<u64> {
        let demoted = next.seats.iter().find(|seat| seat.was_voter && !seat.voter);
        // No relief can follow a promotion that the other voter has missed.
        let is_risky = node.votes_alone() || node.members.is_wary();
        if node.members.is_joint() || (demoted.is_none() && !(is_risky && next.is_joint())) {
            return None;
        }
        let is_away = demoted.is_some_and(|seat| followers.health(node, seat.id()) == Health::Away);
        let committed = node.raft.raft_log.committed;
        // Commits do not wait for a slow voter while the demoted one answers, so a mark that moved
        // might never be passed.
        Some(if is_away { followers.recent_mark() } else { *self.trial.get_or_insert(committed) })
    }

    pub fn drop_trial(&mut self) {
        self.trial = None;
    }

    /// A trial that ended while something else held its step up says nothing of later. It has
    /// not ended while a learner is still writing its entry, since the next would go the same way.
    fn drop_trial_if_passed(&mut self, node: &Node, followers: &Followers) {
        let is_at_work = |id| followers.is_following(node, id) && !followers.is_stuck(node, id);
        let staying = node.members.near_seats().filter(|seat| !seat.leaving);
        let tried = staying.filter(|seat| seat.voter || is_at_work(seat.id()));
        let least = tried.map(|seat| node.matched(seat.id())).min();
        self.trial.take_if(|mark| least > Some(*mark));
    }

    /// Reserves the partition until the present start of `id` has ended.
    pub fn reserve(&mut self, node: &Node, id: NodeId, token: u64) {
        let reservation =
            Some(Reservation { node: id, token, incarnation: incarnation_of(node, id) });
        self.propose(node, &Membership { reservation, ..node.members.clone() });
    }

    pub fn end_reservation(&mut self, node: &Node) {
        self.propose(node, &Membership { reservation: None, ..node.members.clone() });
    }

    /// Ends the reservation once its node is back or gone, or its time is up.
    fn end_reservation_if_due(&mut self, node: &Node, followers: &Followers) {
        self.reserved.take_if(|(seen, _)| Some(*seen) != node.members.reservation);
        let Some(held) = node.members.reservation else { return };
        let (_, since) = *self.reserved.get_or_insert((held, node.now));
        // A repair or a disk error makes a new start too, and the operator has yet to stop the node.
        let is_back = followers.health(node, held.node) == Health::Good
            && incarnation_of(node, held.node).map(name_in) != held.incarnation.map(name_in);
        if is_back || node.members.seat(held.node).is_none() || node.now >= since + LIFETIME {
            self.end_reservation(node);
        }
    }
}
