//! An operator's requests. Each is looked at again on every poll, until it is done or too late.

use std::collections::BTreeSet;
use std::task::Poll;
use std::time::Duration;

use super::Replica;
use super::handover::LAST_ANSWERS;
use super::warmth::LONGEST_WARM_UP;
use crate::membership::{self, Health, Membership, Seat, VOTERS};
use crate::{Member, NodeId, Refusal, Reply, Request};

/// How long a request may take.
const TIME_LIMIT: Duration = Duration::from_secs(10);

pub(super) struct Pending {
    request: Request,
    pub reply: Reply<()>,
    asked: Duration,
    /// On a leader, the first round of heartbeats after that.
    round: u64,
    /// It has been acted on, and waits for the effect.
    begun: bool,
}

pub(super) type Progress = Result<Poll<()>, Refusal>;

pub(super) fn done_if(done: bool) -> Progress {
    Ok(if done { Poll::Ready(()) } else { Poll::Pending })
}

impl Replica {
    pub(super) fn request(&mut self, request: Request, reply: Reply<()>) {
        if self.failure.is_some() {
            return reply(Err(self.unavailable()));
        }
        let round = self.next_round();
        self.requests.push(Pending { request, reply, asked: self.now, round, begun: false });
    }

    pub(super) fn advance_requests(&mut self) {
        for mut pending in std::mem::take(&mut self.requests) {
            let begun = &mut pending.begun;
            let progress = match &pending.request {
                Request::Create(members) => self.create(members, begun),
                Request::HandOver(to) => self.pass_on(*to, pending.asked, begun),
                Request::WindDown => done_if(self.leader.is_none() || self.log().wind_down()),
                Request::WarmUp(id) => self.warm_followers(*id, pending.round),
                Request::Drain(id) => self.drain(*id, pending.asked, pending.round, begun),
                &Request::Reserve { node, token } => {
                    self.reserve(node, token, pending.asked, pending.round, begun)
                }
                Request::CancelReservation(node) => self.cancel_reservation(*node),
                Request::Replace { old, new } => self.replace(*old, new),
                Request::Grow(new) => self.grow(new),
                Request::AbandonGrowth => self.abandon_growth(),
                Request::ForceRecover => self.force(begun),
                Request::Confirm => self.confirm(pending.asked, begun),
                Request::Repair(shard) => {
                    self.damage.add(Some(*shard));
                    done_if(true)
                }
            };
            let is_warm_up = matches!(pending.request, Request::WarmUp(_));
            let limit = if is_warm_up { LONGEST_WARM_UP } else { TIME_LIMIT };
            match progress {
                Ok(Poll::Pending) if self.now < pending.asked + limit => {
                    self.requests.push(pending)
                }
                Ok(Poll::Pending) => (pending.reply)(Err(self.unavailable())),
                result => (pending.reply)(result.map(drop)),
            }
        }
        if self.requests.is_empty() {
            self.drop_charter();
        }
    }

    /// Whether an operator answers for this log's voters. One who is creating the partition does.
    pub(super) fn is_confirmed(&self) -> bool {
        let mut begun = self.requests.iter().filter(|pending| pending.begun);
        begun.any(|pending| matches!(pending.request, Request::Confirm | Request::Create(_)))
    }

    pub(super) fn is_asked_to_force(&self) -> bool {
        self.requests.iter().any(|pending| matches!(pending.request, Request::ForceRecover))
    }

    fn adopt_charter(&mut self, charter: Membership, term: u64) {
        self.stand_down(term);
        (self.election.charter, self.election.charter_term) = (Some(charter), term);
        self.seat_voters();
        self.election.due = self.now;
    }

    pub(super) fn drop_charter(&mut self) {
        if self.election.charter.take().is_some() {
            if self.raft.leader_id == raft::INVALID_ID {
                self.stand_down(self.raft.term);
            }
            self.seat_voters();
        }
    }

    fn create(&mut self, members: &[Member], begun: &mut bool) -> Progress {
        let ids = || members.iter().map(|member| member.id);
        let counted = members.len() == 1 || members.len() == VOTERS;
        if !counted || !membership::are_distinct(ids()) || !ids().any(|id| id == self.me()) {
            let rule = "a partition has 1 or 3 members with distinct ids, this node among them";
            return Err(Refusal::Invalid(rule.into()));
        } else if self.is_stand_in() {
            return Err(Refusal::AlreadyCreated);
        }
        if !self.membership.is_empty() {
            *begun |= self.membership.forming;
            let trusted = |id| self.peers.get(id).is_some_and(|peer| peer.trusted);
            let joined = self.is_serving() && ids().all(|id| id == self.me() || trusted(id));
            return if *begun { done_if(joined) } else { Err(Refusal::AlreadyCreated) };
        }
        for peer in ids().filter_map(|id| self.reachable(id)) {
            // A founder that is gone may have filled both, and named the members to neither.
            let is_twin = (peer.report.store, peer.report.last) == (self.store.info(), self.last());
            if !peer.report.blank {
                return Err(Refusal::AlreadyCreated);
            } else if peer.report.last.index > 0 && !is_twin {
                return Err(Refusal::Invalid(format!(
                    "{} holds a store: create the partition there, or empty its directory",
                    peer.member
                )));
            }
        }
        if self.known_leader().is_some() {
            return Err(Refusal::AlreadyCreated);
        } else if self.election.charter.is_none() {
            let charter = Membership::founding(members.to_vec(), self.last().index);
            let catalogued = self.has_catalogue();
            self.adopt_charter(Membership { catalogued, ..charter }, self.raft.term);
        }
        *begun = true;
        done_if(false)
    }

    fn is_serving(&self) -> bool {
        self.leader.as_ref().map_or(self.trusted && self.known_leader().is_some(), |it| it.serving)
    }

    pub(super) fn must_lead(&self) -> Result<(), Refusal> {
        self.leader.as_ref().map(drop).ok_or_else(|| Refusal::NotLeader(self.leading_member()))
    }

    pub(super) fn must_be_member(&self, id: NodeId) -> Result<(), Refusal> {
        let stranger = || Refusal::Invalid(format!("node {id} is not a member of this partition"));
        self.membership.seat(id).map(drop).ok_or_else(stranger)
    }

    fn pass_on(&mut self, to: Option<NodeId>, asked: Duration, begun: &mut bool) -> Progress {
        if *begun && self.leader.is_none() {
            return done_if(self.known_leader().is_some());
        }
        self.must_lead()?;
        to.map_or(Ok(()), |to| self.must_be_member(to))?;
        if to == Some(self.me()) || !self.is_serving() {
            return done_if(to == Some(self.me()));
        }
        let Some(heir) = to.or_else(|| self.heir()).filter(|&heir| self.can_inherit(heir)) else {
            return self.refuse_soon(
                asked,
                format!("no node can take over: {}", self.unhealthy(self.me())),
            );
        };
        *begun = true;
        self.hand_over(heir, LAST_ANSWERS, "an operator asked");
        done_if(false)
    }

    fn drain(&mut self, id: NodeId, asked: Duration, round: u64, begun: &mut bool) -> Progress {
        if !*begun {
            self.must_lead()?;
            self.must_be_member(id)?;
            if let Some(why) = self.objection_to_stopping(id, round) {
                return self.refuse_soon(asked, why);
            }
        }
        if id == self.me() { self.pass_on(None, asked, begun) } else { done_if(true) }
    }

    /// Why `id` cannot be stopped, unless the other voters are healthy and have answered `round`.
    pub(super) fn objection_to_stopping(&self, id: NodeId, round: u64) -> Option<String> {
        // A node that was stopped a moment ago still looks healthy.
        let heard = |voter| self.has_confirmed(voter, round);
        let mut others = self.membership.voters().filter(|&it| it != id);
        if !(self.can_change_members() && self.can_spare(id) && others.all(heard)) {
            return Some(format!("commits would stop without node {id}: {}", self.unhealthy(id)));
        }
        // Such a voter keeps up only until its logs are full.
        let is_bad = |it| if it == self.me() { self.has_a_bad_disk() } else { self.is_damaged(it) };
        let is_needed = |it: &&Seat| self.membership.votes(id) && it.votes() && it.id() != id;
        self.membership.seats.iter().filter(is_needed).find_map(|seat| {
            let why = match seat.id() {
                it if is_bad(it) => "is damaged, or its disk fails",
                it if self.is_the_only_full_voter(it) => "has a full disk",
                _ => return None,
            };
            Some(format!("commits could stop without node {id}: {} {why}", seat.member))
        })
    }

    /// Refuses, once the members have had the time to show that they are healthy.
    pub(super) fn refuse_soon(&self, asked: Duration, why: String) -> Progress {
        let waited = self.now >= asked + self.config.timing.election;
        if waited { Err(Refusal::Unsafe(why)) } else { done_if(false) }
    }

    /// Names the members other than `except` that are not healthy voters.
    pub(super) fn unhealthy(&self, except: NodeId) -> String {
        let seats = self.membership.seats.iter().filter(|seat| seat.id() != except);
        let faults: Vec<String> = seats
            .filter(|seat| !seat.voter || self.health(seat.id()) != Health::Good)
            .map(|seat| match seat.id() == self.me() || self.reachable(seat.id()).is_some() {
                true => format!("{} is still catching up", seat.member),
                false => format!("{} does not answer", seat.member),
            })
            .collect();
        if faults.is_empty() { "it has no other copy".into() } else { faults.join(", and ") }
    }

    fn replace(&mut self, old: NodeId, new: &Member) -> Progress {
        let membership = &self.membership;
        let leaving =
            membership.removed.contains(&old) || membership.seat(old).is_some_and(|it| it.leaving);
        if leaving && membership.seat(new.id).is_some() {
            return done_if(self.membership_index <= self.raft.raft_log.committed);
        }
        self.must_lead()?;
        self.must_be_member(old)?;
        if leaving {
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
        if self.can_change_members() && !membership.is_joint() {
            self.propose_members(&membership.replacing(old, new.clone()));
        }
        done_if(false)
    }

    fn force(&mut self, begun: &mut bool) -> Progress {
        // A survivor may know of a later era, from a recovery that was never finished.
        if *begun && !self.is_left_behind() {
            self.drop_survivors_that_cannot_write();
            return done_if(self.is_serving());
        } else if let Some(leader) = self.leading_member() {
            return Err(Refusal::Invalid(format!(
                "nothing to force: {leader} leads the partition"
            )));
        } else if self.removed
            || self.membership.is_empty()
            || self.membership.removed.contains(&self.me())
        {
            let advice = "run this on a member that holds it, or restore a backup";
            return Err(Refusal::Invalid(format!(
                "this node does not hold the partition: {advice}"
            )));
        } else if self.now < self.started + self.config.timing.election
            || (self.has_catalogue() && self.inquiry.answer.is_none())
        {
            // Its peers, or the catalogue, have not had the time to answer.
            return done_if(false);
        }
        // This log may be too old to name the node that has the most.
        let answering = self.peers.iter().filter_map(|peer| self.reachable(peer.member.id));
        let best = answering.max_by_key(|peer| peer.report.last);
        if let Some(peer) = best.filter(|peer| peer.report.last > self.last()) {
            let member = &peer.member;
            return Err(Refusal::Invalid(format!(
                "{member} holds more of the log: run this there, or stop that node to go on without it"
            )));
        }
        if let Some(rival) = self.rivals().find_map(|rival| self.reachable(rival.member.id)) {
            return Err(Refusal::Invalid(format!(
                "{} has saved commits that this node lacks, though its log ends in an earlier \
                 term. One of the two has an old disk: stop that node, and run this again",
                rival.member
            )));
        }
        // A node with commits that this log lacks would vote, and never take an entry.
        let members = self.membership.seats.iter().filter_map(|seat| self.reachable(seat.id()));
        let others = members.filter(|it| !self.lacks(it.report.committed)).map(|it| it.member.id);
        let survivors: BTreeSet<NodeId> =
            [self.me()].into_iter().chain(others).take(VOTERS).collect();
        self.begin_recovery(&survivors);
        *begun = true;
        done_if(false)
    }

    fn begin_recovery(&mut self, survivors: &BTreeSet<NodeId>) {
        tracing::warn!(?survivors, "forcing a recovery; commits that only others held are lost");
        let (epoch, first) = self.draw_epoch();
        let forced = self.with_own_seat().forced(survivors, first);
        self.adopt_charter(Membership { epoch, ..forced }, first.term - 1);
    }

    /// Such a node would never take the recovery's entry. Only its vote shows it for sure, since
    /// the recovery's term may be the first write that its disk fails.
    fn drop_survivors_that_cannot_write(&mut self) {
        let voters = self.election.charter.iter().flat_map(Membership::voters);
        let (dropped, survivors): (BTreeSet<_>, _) =
            voters.partition(|&id| self.has_an_unwritten_vote_of(id));
        if !dropped.is_empty() {
            self.begin_recovery(&survivors);
        }
    }

    /// The membership, with this node in it. A replacement's log may end before the entry that says
    /// whose place it takes. It then takes that of the member in its zone, or of the one with the least.
    fn with_own_seat(&self) -> Membership {
        let me = &self.config.me;
        let use_of = |Seat { member, .. }: &&Seat| {
            let is_neighbour = !me.zone.is_empty() && member.zone == me.zone;
            let last = self.reachable(member.id).map(|peer| peer.report.last);
            (member.address != me.address, !is_neighbour, last)
        };
        let old = self.membership.seats.iter().filter(|seat| !seat.leaving).min_by_key(use_of);
        match old.filter(|_| self.membership.seat(me.id).is_none()) {
            Some(old) => self.membership.replacing(old.id(), me.clone()),
            None => self.membership.clone(),
        }
    }
}
