//! Gives each of an operator's requests to the part that can grant it, and waits for its effect.

use std::task::Poll;

use super::Replica;
use crate::election::charter::{self, Plan};
use crate::election::doubt::{Objection, has_a_suspect_voter, is_seen_blank};
use crate::leader::Leader;
use crate::membership::Guards;
use crate::node::Node;
use crate::requests::{Errand, Pending, Progress, done_if};
use crate::{Member, NodeId, Refusal, Reply, Request};

impl Replica {
    pub(super) fn request(&mut self, request: Request, reply: Reply<()>) {
        if self.node.failure.is_some() {
            return reply(Err(self.standing().unavailable()));
        }
        let round = self.leader.as_mut().map_or(0, Leader::next_round);
        let errand = Errand { asked: self.node.now, round, begun: false };
        self.requests.push(Pending { request, reply, errand });
    }

    pub(super) fn advance_requests(&mut self) {
        for mut pending in self.requests.take() {
            match self.advance_request(&pending.request, &mut pending.errand) {
                Ok(Poll::Pending) if !pending.is_late(self.node.now) => self.requests.push(pending),
                Ok(Poll::Pending) => (pending.reply)(Err(self.standing().unavailable())),
                result => (pending.reply)(result.map(drop)),
            }
        }
        if self.requests.is_empty() && self.node.members.has_an_operators_charter() {
            self.drop_charter();
        }
    }

    fn advance_request(&mut self, request: &Request, errand: &mut Errand) -> Progress {
        let members = &self.node.members;
        let is_seated = |new: &Member| members.seat(new.id).is_some();
        match request {
            Request::Create(members) => self.create(members, errand),
            &Request::ForceRecover { others_are_off, one_copy, keeps_its_side } => {
                let (awaits_leases, awaits_copy) = (!others_are_off, !one_copy);
                let guards = Guards { awaits_leases, awaits_copy, ..members.guards };
                self.force(Plan { guards, keeps_its_side, takes_over: false }, errand)
            }
            &Request::TakeOver { others_are_off } => {
                let guards =
                    Guards { awaits_leases: !others_are_off, awaits_copy: true, ..members.guards };
                self.force(Plan { guards, keeps_its_side: false, takes_over: true }, errand)
            }
            Request::Confirm => self.confirm(errand, false),
            Request::ConfirmDisks => self.confirm(errand, true),
            Request::HandOver(to) => self.pass_on(*to, errand),
            Request::Drain(id) => self.drain(*id, errand),
            Request::WindDown => done_if(self.leader.is_none() || self.node.log().wind_down()),
            Request::Repair(shard) => {
                self.node.damage.add(Some(*shard));
                done_if(true)
            }
            // Once such a change is in the log, any node can say when it is done.
            Request::Replace { old, new } if members.is_leaving(*old) && is_seated(new) => {
                done_if(self.node.are_members_committed())
            }
            Request::Grow(new) if !new.is_empty() && new.iter().all(is_seated) => {
                done_if(self.node.are_members_settled())
            }
            Request::AddStandbys { new, .. } if !new.is_empty() && new.iter().all(is_seated) => {
                done_if(self.node.are_members_committed())
            }
            Request::AddStandbys { new, order } => {
                self.ask_leader(|it, node| it.add_standbys(node, new, order))
            }
            Request::Replace { old, new } => {
                self.ask_leader(|it, node| it.replace(node, *old, new))
            }
            Request::CallOff(addresses) => self.ask_leader(|it, node| it.call_off(node, addresses)),
            Request::Grow(new) => self.ask_leader(|it, node| it.grow(node, new)),
            Request::AbandonGrowth => self.ask_leader(|it, node| it.abandon_growth(node)),
            Request::WarmUp(id) => {
                self.ask_leader(|it, node| it.warm_followers(node, *id, errand.round))
            }
            &Request::Reserve { node: id, token } => {
                self.ask_leader(|it, node| it.reserve(node, id, token, errand))
            }
            &Request::ProveLead(term) => {
                self.ask_leader(|it, node| it.prove_lead(node, term, errand.round))
            }
            Request::CancelReservation(id) => {
                self.ask_leader(|it, node| it.cancel_reservation(node, *id))
            }
        }
    }

    /// Refuses, unless this node leads.
    fn ask_leader(&mut self, ask: impl FnOnce(&mut Leader, &mut Node) -> Progress) -> Progress {
        match &mut self.leader {
            Some(leader) => ask(leader, &mut self.node),
            None => Err(Refusal::NotLeader(self.standing().leading_member())),
        }
    }

    fn pass_on(&mut self, to: Option<NodeId>, errand: &mut Errand) -> Progress {
        if errand.begun && self.leader.is_none() {
            return done_if(self.known_leader().is_some());
        }
        self.ask_leader(|it, node| it.pass_on(node, to, errand))
    }

    fn drain(&mut self, id: NodeId, errand: &mut Errand) -> Progress {
        if !errand.begun && self.ask_leader(|it, node| it.spare(node, id, errand))?.is_pending() {
            return done_if(false);
        }
        if id == self.node.me() { self.pass_on(None, errand) } else { done_if(true) }
    }

    fn create(&mut self, members: &[Member], errand: &mut Errand) -> Progress {
        let node = &self.node;
        charter::check_founders(node, members)?;
        if !node.members.is_empty() {
            errand.begun |= node.members.forming;
            let trusted = |id| id == node.me() || node.peers.get(id).is_some_and(|it| it.trusted);
            let joined = self.standing().is_serving() && members.iter().all(|it| trusted(it.id));
            return if errand.begun { done_if(joined) } else { Err(Refusal::AlreadyCreated) };
        }
        let charter = charter::founding(node, members)?;
        if self.known_leader().is_some() {
            return Err(Refusal::AlreadyCreated);
        } else if node.members.charter().is_none() {
            self.adopt_charter(charter);
        }
        errand.begun = true;
        done_if(false)
    }

    fn force(&mut self, plan: Plan, errand: &mut Errand) -> Progress {
        let (node, inquiry, guards) = (&self.node, &self.inquiry, plan.guards);
        let is_waived = node.members.guards.awaits_copy && !guards.awaits_copy;
        if let Some(leader) = self.leader.as_mut().filter(|_| is_waived) {
            leader.accept_one_copy();
            if !node.members.guards.awaits_leases {
                errand.begun = true;
                return done_if(false);
            }
        }
        if let Some(leader) = self.leader.as_mut().filter(|_| node.members.guards.awaits_leases) {
            if !guards.awaits_leases {
                leader.end_wait_for_leases(node);
            }
            return done_if(true);
        }
        // With a member and the catalogue gone, only the word that they are off gives a leader its lease.
        let lacks_the_word =
            |leader: &Leader| !leader.is_serving() && !node.has_lease() && !guards.awaits_leases;
        // A survivor may know of a later era, from a recovery that was never finished.
        if errand.begun && !node.is_left_behind() {
            if !guards.awaits_leases {
                node.renew_lease(errand.asked);
            }
            if let Some(charter) =
                charter::without_unwritten(node, inquiry, self.election.ballot(), plan)
            {
                self.adopt_charter(charter?);
            }
            return done_if(self.standing().is_serving());
        } else if let Some(leader) = self.standing().leading_member()
            && self
                .leader
                .as_ref()
                .is_none_or(|it| it.missed(node).is_none() && !lacks_the_word(it))
        {
            return Err(Refusal::Invalid(format!(
                "nothing to force: {leader} leads the partition"
            )));
        } else if let Some(charter) = charter::forced(node, inquiry, plan, errand.asked)? {
            self.adopt_charter(charter);
            errand.begun = true;
        }
        done_if(false)
    }

    /// An operator's word holds for as long as this request waits. It overrules no evidence.
    fn confirm(&self, errand: &mut Errand, is_quorum_enough: bool) -> Progress {
        if self.known_leader().is_some() {
            return done_if(true);
        }
        let (node, standing) = (&self.node, self.standing());
        let is_there =
            |id| id == node.me() || node.reachable(id).is_some() || is_seen_blank(node, id);
        errand.begun |= !node.members.is_empty() && node.members.voters().all(is_there);
        errand.begun |= is_quorum_enough && node.has_a_quorum_of_disks();
        let objection = standing.doubt.objection(has_a_suspect_voter(node));
        if errand.begun && !matches!(objection, Some(Objection::Rival(_) | Objection::Outdated)) {
            if standing.doubt.is_doubtful(has_a_suspect_voter(node)) {
                // The operator speaks in the catalogue's place.
                node.renew_lease(errand.asked);
            }
            return done_if(false);
        }
        errand.refuse_soon(node, standing.unavailable().to_string())
    }
}
