//! Talking to the catalogue: a leader keeps its list true, and a node in [doubt](super::doubt) reads it.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Replica;
use crate::membership::{Membership, Seat};
use crate::{Listing, NodeId, Output, Question, VoterList};

/// How long after an answer a node asks again, while it waits for something.
const RETRY: Duration = Duration::from_millis(500);
/// How often a leader repeats a list that was taken. A catalogue that is recovered has none.
const REFRESH: Duration = Duration::from_secs(10);

/// One question, asked again and again.
#[derive(Default)]
pub(super) struct Inquiry {
    /// Only the answer to the last asking counts.
    ticket: u64,
    is_open: bool,
    due: Duration,
    /// On a leader: its latest list, and the generation of the catalogue that it was made for.
    offer: Option<VoterList>,
    catalogue: Option<u64>,
    pub answer: Option<Listing>,
    /// The peers whose present start was met after the last asking.
    met: BTreeSet<NodeId>,
}

impl Inquiry {
    /// Forgets the question, and any answer that has come or will.
    pub fn end(&mut self) {
        if self.is_open || self.answer.is_some() {
            *self = Self { ticket: self.ticket + 1, ..Self::default() };
        }
    }

    pub fn list(&self) -> Option<&VoterList> {
        match &self.answer {
            Some(Listing::Listed(list)) => Some(list),
            _ => None,
        }
    }
}

impl Replica {
    pub(super) fn has_catalogue(&self) -> bool {
        self.membership.catalogued || self.config.process.catalogue().is_some()
    }

    pub(super) fn is_listed(&self) -> bool {
        let Inquiry { offer, catalogue, .. } = &self.inquiry;
        offer.is_some()
            && self.inquiry.list() == offer.as_ref()
            && *catalogue == self.config.process.catalogue()
    }

    /// Reads the list for as long as this node, which does not lead, has a use for it.
    pub(super) fn read_list_if_needed(&mut self) {
        let is_needed = self.known_leader().is_none()
            && self.has_catalogue()
            && (self.is_doubtful(self.has_a_blank_voter()) || self.is_asked_to_force());
        if is_needed { self.ask_if_due() } else { self.inquiry.end() }
    }

    fn ask_if_due(&mut self) {
        let inquiry = &mut self.inquiry;
        if !inquiry.is_open && self.now >= inquiry.due {
            inquiry.is_open = true;
            inquiry.met.clear();
            let (offer, ticket) = (inquiry.offer.clone(), inquiry.ticket);
            let question = Question { offer, incarnation: self.incarnation, ticket };
            self.outbox.push(Output::AskCatalogue(question));
        }
    }

    pub(super) fn receive_listing(&mut self, ticket: u64, listing: Listing) {
        let inquiry = &mut self.inquiry;
        if ticket != inquiry.ticket {
            return;
        }
        let is_news = inquiry.answer.as_ref() != Some(&listing);
        let was_down = matches!(inquiry.answer, Some(Listing::Unreachable(_)));
        (inquiry.answer, inquiry.is_open) = (Some(listing), false);
        self.inquiry.due = self.now + if self.is_listed() { REFRESH } else { RETRY };
        let Some(list) = self.inquiry.list() else { return };
        if let Some(leader) = &mut self.leader {
            // A trial from before a long wait says nothing of the voters' disks now.
            leader.trial.take_if(|_| was_down);
            // One that is outranked could never promote a node. This may be all that it hears of a forced recovery.
            if self.inquiry.offer.as_ref() != Some(list) {
                self.stand_down(list.saved.term.max(self.raft.term));
            }
            return;
        }
        for voter in list.voters.iter().filter(|it| is_news && !self.membership.votes(it.id)) {
            self.peers.canvass(voter, &*self.env.random);
        }
        std::mem::take(&mut self.inquiry.met).into_iter().for_each(|id| self.read_list_after(id));
    }

    /// A new start of `id` may be that of a machine which was replaced and emptied since the list was read.
    pub(super) fn read_list_after(&mut self, id: NodeId) {
        if self.leader.is_some() {
            return;
        }
        if self.membership.votes(id) || self.inquiry.list().is_some_and(|it| it.names(id)) {
            self.inquiry.end();
        } else {
            self.inquiry.met.insert(id);
        }
    }

    /// Keeps the catalogue's list in step with the membership, which is committed. Says whether
    /// `next` may be proposed.
    pub(super) fn list_voters(&mut self, next: Option<&Membership>) -> bool {
        if !self.membership.catalogued {
            return true;
        }
        let promotes = next.is_some_and(|next| next.voters().any(|id| !self.membership.votes(id)));
        let last = self.inquiry.offer.as_ref();
        // A growth lists both of its learners at once, so that it cannot be held at two voters.
        let may_vote = |seat: &&Seat| {
            let is_wanted = promotes || last.is_some_and(|last| last.names(seat.id()));
            seat.votes() || (is_wanted && !seat.leaving && self.health(seat.id()).keeps_pace())
        };
        let voters = self.membership.seats.iter().filter(may_vote).map(|seat| &seat.member);
        let is_current = last.is_some_and(|last| {
            last.removed.len() == self.membership.removed.len()
                && voters.clone().map(|it| it.id).eq(last.voters.iter().map(|it| it.id))
        });
        let catalogue = self.config.process.catalogue();
        if !is_current || self.inquiry.catalogue != catalogue {
            let offer = VoterList {
                saved: self.committed(),
                serial: last.map_or(0, |last| last.serial + 1),
                voters: voters.cloned().collect(),
                removed: self.membership.removed.clone(),
            };
            assert_eq!(offer.saved.term, self.raft.term, "its first entry is saved");
            self.inquiry.end();
            (self.inquiry.offer, self.inquiry.catalogue) = (Some(offer), catalogue);
        }
        self.ask_if_due();
        !promotes || self.is_listed()
    }

    /// On a leader: why the catalogue is not known to have its list.
    pub(super) fn unlisted(&self) -> Option<String> {
        let is_unlisted = self.leader.is_some() && self.has_catalogue() && !self.is_listed();
        is_unlisted.then(|| self.why_no_list())
    }

    pub(super) fn why_no_list(&self) -> String {
        match &self.inquiry.answer {
            _ if !self.has_catalogue() => "there is no catalogue of voters to ask".into(),
            None => "the catalogue has not answered yet".into(),
            Some(Listing::Unreachable(why)) => format!("the catalogue does not answer ({why})"),
            Some(_) => "the catalogue has no current list of this partition's voters".into(),
        }
    }
}
