//! What an operator may ask of a leader: to let a node stop, and to change the members.
//!
//! A drained node looks healthy until it is stopped, so a second drain would pass every check of
//! health. The first therefore reserves the partition. That is part of the membership, since a
//! drain of the leader ends with another node leading.

use super::Leader;
use super::handover::LAST_ANSWERS;
use super::witness;
use crate::membership::{Seat, VOTERS};
use crate::node::Node;
use crate::requests::{Errand, Progress, done_if};
use crate::{ENOUGH_STANDBYS, Member, NodeId, Refusal, Regions};

fn must_be_member(node: &Node, id: NodeId) -> Result<(), Refusal> {
    let stranger = || Refusal::Invalid(format!("node {id} is not a member of this partition"));
    node.members.seat(id).map(drop).ok_or_else(stranger)
}

impl Leader {
    pub fn warm_followers(&self, node: &mut Node, leaving: NodeId, round: u64) -> Progress {
        node.warmth.ask(leaving, node.raft.term, round);
        let followers = &self.followers;
        // The work itself may put one a little behind, which is no reason to stop waiting for it.
        let is_awaited =
            |id| id != leaving && followers.is_following(node, id) && !followers.is_damaged(id);
        done_if(
            node.members.voters().all(|id| !is_awaited(id) || followers.has_warmed_up(node, id)),
        )
    }

    pub fn prove_lead(&self, node: &Node, term: u64, round: u64) -> Progress {
        if term != node.raft.term {
            return Err(Refusal::NotLeader(None));
        }
        done_if(node.members.is_quorum(|id| self.followers.has_confirmed(node, id, round)))
    }

    pub fn pass_on(
        &mut self,
        node: &mut Node,
        to: Option<NodeId>,
        errand: &mut Errand,
    ) -> Progress {
        to.map_or(Ok(()), |to| must_be_member(node, to))?;
        if to == Some(node.me()) || !self.serving {
            return done_if(to == Some(node.me()));
        }
        let heir = to.or_else(|| self.followers.heir(node));
        let Some(heir) = heir.filter(|&heir| self.followers.can_inherit(node, heir)) else {
            let why = self.followers.unhealthy(node, node.me());
            return errand.refuse_soon(node, format!("no node can take over: {why}"));
        };
        errand.begun = true;
        self.hand_over(node, heir, LAST_ANSWERS, "an operator asked");
        done_if(false)
    }

    /// Done once commits can go on without `id`.
    pub fn spare(&self, node: &Node, id: NodeId, errand: &Errand) -> Progress {
        must_be_member(node, id)?;
        let objection = self.objection_to_stopping(node, id, errand.round);
        objection.map_or(done_if(true), |why| errand.refuse_soon(node, why))
    }

    /// Why `id` cannot be stopped, unless the other voters are healthy and have answered `round`.
    fn objection_to_stopping(&self, node: &Node, id: NodeId, round: u64) -> Option<String> {
        // A node that was stopped a moment ago still looks healthy.
        let heard = |voter| self.followers.has_confirmed(node, voter, round);
        let mut others = node.members.voters().filter(|&it| it != id);
        if !(self.can_change_members(node)
            && self.followers.can_spare(node, id)
            && others.all(heard))
        {
            return Some(format!(
                "commits would stop without node {id}: {}",
                self.followers.unhealthy(node, id)
            ));
        }
        let others = node.members.standby_seats().map(Seat::id).filter(|&it| it != id);
        let following = others.filter(|&it| self.followers.health(node, it).keeps_pace());
        if node.members.only_stands_by(id) && following.count() < ENOUGH_STANDBYS {
            return Some(format!("without node {id}, too few standbys would follow to take over"));
        }
        // Such a voter keeps up only until its logs are full.
        let is_bad = |it| {
            if it == node.me() { node.has_a_bad_disk() } else { self.followers.is_damaged(it) }
        };
        let is_needed = |it: &&Seat| node.members.votes(id) && it.votes() && it.id() != id;
        node.members.seats.iter().filter(is_needed).find_map(|seat| {
            let why = match seat.id() {
                it if is_bad(it) => "is damaged, or its disk fails",
                it if self.followers.is_the_only_full_voter(node, it) => "has a full disk",
                _ => return None,
            };
            Some(format!("commits could stop without node {id}: {} {why}", seat.member))
        })
    }

    pub fn reserve(
        &mut self,
        node: &mut Node,
        id: NodeId,
        token: u64,
        errand: &mut Errand,
    ) -> Progress {
        must_be_member(node, id)?;
        let Errand { asked, round, begun: is_on_trial } = *errand;
        let held = node.members.reservation;
        let mut others = node.members.seats.iter().filter(|it| it.votes() && it.id() != id);
        let is_proven = |it| {
            node.matched(it) >= node.members.index()
                && self.followers.has_tried_disk(node, it, round)
        };
        let unproven = others.find(|it| !is_proven(it.id()));
        let is_writing = unproven.is_some() || !self.can_change_members(node);
        if held.is_some_and(|held| (held.node, held.token) == (id, token)) {
            return done_if(node.are_members_settled());
        } else if is_on_trial && is_writing && node.now < asked + node.config.timing.demotion {
            return done_if(false);
        } else if let Some(why) = self.objection_to_stopping(node, id, round) {
            return errand.refuse_soon(node, why);
        } else if let Some(seat) = held.and_then(|held| node.members.seat(held.node)) {
            let way_out = "restart it, or end that with `cluster drain --cancel`";
            let why = format!("{} has been drained, and has not restarted: {way_out}", seat.member);
            return errand.refuse_soon(node, why);
        } else if !is_on_trial {
            // A voter that has had nothing to write looks healthy even if its disk has failed.
            errand.begun = true;
            node.disk.try_for(&node.store, node.raft.term, round);
            self.changes.propose(node, &node.members.clone());
        } else if let Some(seat) = unproven {
            let why = format!("commits would stop without node {id}: {} is slow", seat.member);
            return Err(Refusal::Unsafe(why));
        } else if node.are_members_settled() {
            self.changes.reserve(node, id, token);
        }
        done_if(false)
    }

    pub fn cancel_reservation(&mut self, node: &Node, id: NodeId) -> Progress {
        let is_held = node.members.reservation.is_some_and(|held| held.node == id);
        if is_held && self.can_change_members(node) && node.are_members_settled() {
            self.changes.end_reservation(node);
        }
        done_if(!is_held && node.are_members_settled())
    }

    pub fn replace(&mut self, node: &Node, old: NodeId, new: &Member) -> Progress {
        let membership = &node.members;
        must_be_member(node, old)?;
        if membership.is_leaving(old) {
            let advice = "to swap its replacement, replace that node";
            return Err(Refusal::Invalid(format!(
                "node {old} is already being replaced; {advice}"
            )));
        } else if new.id == 0
            || membership.seat(new.id).is_some()
            || membership.removed.contains(&new.id)
        {
            return Err(Refusal::Invalid(format!(
                "the id of {new} has been used; give it a new one"
            )));
        } else if membership.seats.len() < VOTERS {
            return Err(Refusal::Invalid(
                "a partition of one copy is replaced by a restore".into(),
            ));
        }
        let others = || membership.seats.iter().filter(|seat| seat.id() != old);
        if let Some(twin) = others().find(|seat| seat.member.address == new.address) {
            return Err(Refusal::Invalid(format!("{} is already a member", twin.member)));
        }
        let shares_zone = |seat: &&Seat| !seat.leaving && seat.member.zone == new.zone;
        if let Some(neighbour) = others().find(shares_zone).filter(|_| !new.zone.is_empty()) {
            return Err(Refusal::Invalid(format!(
                "{} and {} would both be in zone \"{}\": a partition needs three zones",
                neighbour.member.address, new.address, new.zone
            )));
        }
        if self.can_change_members(node) && !membership.is_joint() {
            self.changes.propose(node, &membership.replacing(old, new.clone()));
        }
        done_if(false)
    }

    pub fn call_off(&mut self, node: &Node, addresses: &[String]) -> Progress {
        let Some(next) = witness::with_off(&node.members, addresses) else {
            return done_if(node.are_members_committed());
        };
        if self.can_change_members(node) && !node.members.is_joint() {
            self.changes.propose(node, &next);
        }
        done_if(false)
    }

    pub fn grow(&mut self, node: &Node, new: &[Member]) -> Progress {
        let grown = node.members.growing(new).map_err(Refusal::Invalid)?;
        if self.can_change_members(node) {
            self.changes.propose(node, &grown);
        }
        done_if(false)
    }

    pub fn add_standbys(&mut self, node: &Node, new: &[Member], order: &Regions) -> Progress {
        let members = &node.members;
        if !members.guards.leased {
            let why = "standbys need a catalogue";
            return Err(Refusal::Unavailable(why.into()));
        } else if order.standby.is_none() || *order != *node.config.process.regions() {
            return Err(Refusal::Invalid("another command has changed the regions".into()));
        }
        let next = members.with_standbys(new, order).map_err(Refusal::Invalid)?;
        if self.can_change_members(node) && !members.is_joint() {
            self.changes.propose(node, &next);
        }
        done_if(false)
    }

    pub fn abandon_growth(&mut self, node: &Node) -> Progress {
        if !node.members.is_growing() {
            let late = "more than one of its nodes has voted: use `cluster replace` to swap one";
            return Err(Refusal::Invalid(late.into()));
        } else if !self.can_change_members(node) {
            return done_if(false);
        } else if node.members.seats.len() > 1 {
            self.changes.propose(node, &node.members.without_learners());
        }
        done_if(node.members.seats.len() == 1)
    }
}
