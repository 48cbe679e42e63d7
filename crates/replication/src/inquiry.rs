//! Talking to the catalogue: a leader keeps its list true, and a node in [doubt](crate::election::Doubt) reads it.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::membership::{Health, Membership, Seat};
use crate::node::Node;
use crate::node::lease::Leases;
use crate::process::CatalogueId;
use crate::{Listing, NodeId, Output, Question, VoterList};

/// How long after an answer a node asks again, while it waits for something.
const RETRY: Duration = Duration::from_millis(500);

/// How often a leader repeats a list that was taken. It may not have heard that the catalogue has lost it.
const REFRESH: Duration = Duration::from_secs(10);

/// The same, under short leases.
const SHORT_REFRESH: Duration = Duration::from_secs(2);

/// One question, asked again and again.
#[derive(Default)]
pub(crate) struct Inquiry {
    /// Only the answer to the last asking counts.
    ticket: u64,
    is_open: bool,
    asked: Duration,
    due: Duration,
    /// On a leader: its latest list, and the catalogue that it was made for.
    offer: Option<VoterList>,
    catalogue: Option<CatalogueId>,
    /// The nodes that a list which that catalogue took has named, and every offer since.
    listed: BTreeSet<NodeId>,
    /// Since when that leader has wanted to take a member off its list.
    shrinking: Option<Duration>,
    answer: Option<Listing>,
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

    pub fn answer(&self) -> Option<&Listing> {
        self.answer.as_ref()
    }

    /// On a leader: whether the present catalogue has its latest list.
    pub fn is_listed(&self, node: &Node) -> bool {
        let Self { offer, catalogue, .. } = self;
        offer.is_some()
            && self.list() == offer.as_ref()
            && *catalogue == node.config.process.catalogue()
    }

    /// On a leader: whether the catalogue knows of every removal.
    pub fn are_removals_listed(&self, node: &Node) -> bool {
        self.is_listed(node) && self.list().is_some_and(|it| it.removed == node.members.removed)
    }

    /// Whether the catalogue's last answer was that no lease is long.
    pub fn are_leases_short(&self) -> bool {
        self.list().is_some_and(|list| list.leases != Leases::MayBeLong)
    }

    /// On a leader: the list that the catalogue holds in place of its own.
    pub fn outranked_by(&self) -> Option<&VoterList> {
        self.list().filter(|&list| self.offer.as_ref().is_some_and(|offer| offer != list))
    }

    /// Whether the catalogue gave the last answer, if there has been one.
    pub fn is_catalogue_up(&self) -> Option<bool> {
        self.answer.as_ref().map(|answer| matches!(answer, Listing::Listed(_)))
    }

    /// Reads the list, on a node that does not lead.
    pub fn read_if_due(&mut self, node: &mut Node) {
        if self.offer.is_some() {
            self.end();
        }
        self.ask_if_due(node);
    }

    /// Offers the list of a relief by this node, and says whether the catalogue has it. It names every
    /// member but the standbys, since the node may try another learner next.
    pub fn list_relief(&mut self, node: &mut Node) -> bool {
        let catalogue = node.config.process.catalogue();
        let is_current = self.offer.as_ref().is_some_and(|offer| offer.saved == node.last());
        if !is_current || self.catalogue != catalogue {
            let mut voters =
                Vec::from_iter(node.members.near_seats().map(|seat| seat.member.clone()));
            voters.sort_by_key(|voter| voter.id != node.me());
            self.end();
            (self.offer, self.catalogue) =
                (Some(VoterList::of_relief(node.last(), voters, &node.members)), catalogue);
        }
        self.ask_if_due(node);
        self.is_listed(node)
    }

    pub fn ask_if_due(&mut self, node: &mut Node) {
        if !self.is_open && (node.now >= self.due || node.was_paused_since(self.asked)) {
            (self.is_open, self.asked) = (true, node.now);
            self.met.clear();
            let (offer, ticket) = (self.offer.clone(), self.ticket);
            let question = Question {
                offer,
                has_slept: node.leads() && node.has_only_slept(),
                incarnation: node.incarnation,
                ticket,
            };
            node.outbox.push(Output::AskCatalogue(question));
        }
    }

    /// Takes the catalogue's answer, and says whether that was to the last asking.
    pub fn receive(&mut self, node: &mut Node, ticket: u64, listing: Listing) -> bool {
        if ticket != self.ticket {
            return false;
        }
        let is_news = self.answer.as_ref() != Some(&listing);
        (self.answer, self.is_open) = (Some(listing), false);
        let refresh = if node.members.takes_short_leases() { SHORT_REFRESH } else { REFRESH };
        self.due = node.now + if self.is_listed(node) { refresh } else { RETRY };
        if self.is_listed(node) {
            node.renew_lease(self.asked);
            if node.members.guards.leased {
                // The catalogue gives no earlier history another lease.
                node.config.process.note_sides(node.side().fenced().into());
            }
        }
        if let Some(list) = self.list().filter(|_| !node.leads()) {
            for voter in list.voters.iter().filter(|it| is_news && !node.members.votes(it.id)) {
                node.peers.canvass(voter, &*node.env.random);
            }
            std::mem::take(&mut self.met).into_iter().for_each(|id| self.read_list_after(node, id));
        }
        true
    }

    /// A new start of `id` may be that of a machine which was replaced and emptied since the list was read.
    pub fn read_list_after(&mut self, node: &Node, id: NodeId) {
        if node.leads() {
            return;
        }
        if node.members.votes(id) || self.list().is_some_and(|it| it.names(id)) {
            self.end();
        } else {
            self.met.insert(id);
        }
    }

    /// Keeps the catalogue's list in step with the membership, which is committed. Says whether
    /// `next` may be proposed.
    pub fn list_voters(
        &mut self,
        node: &mut Node,
        next: Option<&Membership>,
        health: impl Fn(&Node, NodeId) -> Health,
    ) -> bool {
        if !node.members.catalogued {
            return true;
        }
        let promotes = next.is_some_and(|next| next.voters().any(|id| !node.members.votes(id)));
        // A voter that answers makes room only for one that can take it without the catalogue.
        let is_demoted = |seat: &&Seat| seat.was_voter && !seat.voter && !node.members.is_joint();
        let mut demoted = next.iter().flat_map(|next| &next.seats).filter(is_demoted);
        let promotes = promotes || demoted.any(|seat| health(node, seat.id()) != Health::Away);
        if self.is_listed(node) {
            self.listed.extend(self.offer.iter().flat_map(|it| &it.voters).map(|it| it.id));
        }
        let last = self.offer.as_ref();
        // A growth lists both of its learners at once, so that it cannot be held at two voters.
        let may_vote = |seat: &&Seat| {
            let is_wanted = promotes || last.is_some_and(|last| last.names(seat.id()));
            seat.votes() || (is_wanted && !seat.leaving && health(node, seat.id()).keeps_pace())
        };
        let seats = node.members.seats.iter().filter(|it| !node.members.only_stands_by(it.id()));
        let voters = seats.filter(may_vote).map(|seat| &seat.member);
        let leases = node.members.leases();
        let comparable = last.filter(|last| {
            last.removed.len() == node.members.removed.len() && last.leases == leases
        });
        let is_current = comparable.is_some_and(|last| {
            voters.clone().map(|it| it.id).eq(last.voters.iter().map(|it| it.id))
        });
        let catalogue = node.config.process.catalogue();
        // A member stays listed while the catalogue is down, so that it can vote again without that.
        let only_shrinks =
            comparable.is_some_and(|last| voters.clone().all(|it| last.names(it.id)));
        self.shrinking = (only_shrinks && !is_current).then(|| self.shrinking.unwrap_or(node.now));
        let is_put_off = self
            .shrinking
            .is_some_and(|since| self.is_open || self.asked < since || !self.is_listed(node));
        if self.shrinking.is_some_and(|since| self.asked < since) {
            self.due = node.now;
        }
        if !(is_current || is_put_off) || self.catalogue != catalogue {
            let offer = VoterList {
                saved: node.committed(),
                serial: last.map_or(0, |last| last.serial + 1),
                voters: voters.cloned().collect(),
                removed: node.members.removed.clone(),
                lineage: node.members.lineage.clone(),
                leases,
            };
            assert_eq!(offer.saved.term, node.raft.term, "its first entry is saved");
            let mut listed = std::mem::take(&mut self.listed);
            listed.retain(|&id| offer.names(id) && self.catalogue == catalogue);
            self.end();
            (self.offer, self.catalogue, self.listed) = (Some(offer), catalogue, listed);
        }
        self.ask_if_due(node);
        let mut offered = self.offer.iter().flat_map(|offer| &offer.voters);
        !promotes || offered.all(|voter| self.listed.contains(&voter.id))
    }

    /// On a leader: why the catalogue is not known to have its list.
    pub fn unlisted(&self, node: &Node) -> Option<String> {
        let is_unlisted = node.leads() && node.has_catalogue() && !self.is_listed(node);
        is_unlisted.then(|| self.why_no_list(node))
    }

    pub fn why_no_list(&self, node: &Node) -> String {
        match &self.answer {
            _ if !node.has_catalogue() => "there is no catalogue of voters to ask".into(),
            None => "the catalogue has not answered yet".into(),
            Some(Listing::Unreachable(why)) => format!("the catalogue does not answer ({why})"),
            Some(_) => "the catalogue has no current list of this partition's voters".into(),
        }
    }
}
