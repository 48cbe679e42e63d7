//! Keeps two operators from restarting one partition's nodes at once.
//!
//! A drained node looks healthy until it is stopped, so a second drain would pass every check of
//! health. The first therefore reserves the partition. That is part of the membership, since a
//! drain of the leader ends with another node leading.

use std::time::Duration;

use super::Replica;
use super::requests::{Progress, done_if};
use crate::membership::{Health, Membership, Reservation};
use crate::process::name_in;
use crate::{NodeId, Refusal};

/// How long a leader honours a reservation whose node has not restarted.
const LIFETIME: Duration = Duration::from_secs(600);

impl Replica {
    pub(super) fn reserve(
        &mut self,
        node: NodeId,
        token: u64,
        asked: Duration,
        round: u64,
        is_on_trial: &mut bool,
    ) -> Progress {
        self.must_lead()?;
        self.must_be_member(node)?;
        let held = self.membership.reservation;
        let mut others = self.membership.seats.iter().filter(|it| it.votes() && it.id() != node);
        let is_proven =
            |id| self.matched(id) >= self.membership_index && self.has_tried_disk(id, round);
        let unproven = others.find(|it| !is_proven(it.id()));
        let is_writing = unproven.is_some() || !self.can_change_members();
        if held.is_some_and(|held| (held.node, held.token) == (node, token)) {
            return done_if(self.are_members_settled());
        } else if *is_on_trial && is_writing && self.now < asked + self.config.timing.demotion {
            return done_if(false);
        } else if let Some(why) = self.objection_to_stopping(node, round) {
            return self.refuse_soon(asked, why);
        } else if let Some(seat) = held.and_then(|held| self.membership.seat(held.node)) {
            let way_out = "restart it, or end that with `cluster drain --cancel`";
            let why = format!("{} has been drained, and has not restarted: {way_out}", seat.member);
            return self.refuse_soon(asked, why);
        } else if !*is_on_trial {
            // A voter that has had nothing to write looks healthy even if its disk has failed.
            *is_on_trial = true;
            self.try_disk_for(round);
            self.propose_members(&self.membership.clone());
        } else if let Some(seat) = unproven {
            let why = format!("commits would stop without node {node}: {} is slow", seat.member);
            return Err(Refusal::Unsafe(why));
        } else if self.are_members_settled() {
            let incarnation = self.incarnation_of(node);
            self.propose_reservation(Some(Reservation { node, token, incarnation }));
        }
        done_if(false)
    }

    pub(super) fn cancel_reservation(&mut self, node: NodeId) -> Progress {
        self.must_lead()?;
        let is_held = self.membership.reservation.is_some_and(|held| held.node == node);
        if is_held && self.can_change_members() && self.are_members_settled() {
            self.propose_reservation(None);
        }
        done_if(!is_held && self.are_members_settled())
    }

    /// Ends the reservation once its node is back or gone, or its time is up. The leader must be
    /// free to propose a membership.
    pub(super) fn end_reservation_if_due(&mut self) {
        let Some(leader) = &mut self.leader else { return };
        leader.reserved.take_if(|(seen, _)| Some(*seen) != self.membership.reservation);
        let Some(held) = self.membership.reservation else { return };
        let (_, since) = *leader.reserved.get_or_insert((held, self.now));
        // A repair or a disk error makes a new start too, and the operator has yet to stop the node.
        let is_back = self.health(held.node) == Health::Good
            && self.incarnation_of(held.node).map(name_in) != held.incarnation.map(name_in);
        if is_back || self.membership.seat(held.node).is_none() || self.now >= since + LIFETIME {
            self.propose_reservation(None);
        }
    }

    fn incarnation_of(&self, node: NodeId) -> Option<u64> {
        if node == self.me() { Some(self.incarnation) } else { self.peers.get(node)?.incarnation }
    }

    fn propose_reservation(&mut self, reservation: Option<Reservation>) {
        self.propose_members(&Membership { reservation, ..self.membership.clone() });
    }
}
