//! Who settles a doubtful election: a catalogue that may be slow or down, or an operator.

use std::time::Duration;

use shardroot_replication::{Input, Listing, Question, Request, Status, VoterList};
use shardroot_sim::Rng;

use crate::{Cluster, ms};

/// How long a node waits for the catalogue.
const TIMEOUT: Duration = ms(2000);

/// The kinds of partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arbiter {
    /// It has a catalogue, and heals with no operator.
    Catalogue,
    /// It has none, and needs an [operator](Cluster::call_operator).
    Operator,
    /// It is the catalogue, and needs one only for some elections, and to call former nodes off.
    Itself,
}

impl Arbiter {
    /// Those of a partition that takes callers' commits.
    pub const BOTH: [Self; 2] = [Self::Catalogue, Self::Operator];
}

/// A catalogue, as one linearizable register.
pub struct Catalogue {
    /// What it holds.
    pub list: Option<VoterList>,
    /// Whether it takes no question.
    pub is_down: bool,
    /// The longest that a question takes to reach it, and an answer to come back. Questions pass one
    /// another, and arrive after their senders have given up or died.
    pub latency: Duration,
    pub(crate) rng: Rng,
}

impl Catalogue {
    /// Its place in the [network](crate::Network::cuts).
    pub const PLACE: usize = usize::MAX;
    pub(crate) const USUAL_LATENCY: Duration = ms(2);

    pub(crate) fn new(seed: u64) -> Self {
        Self {
            list: None,
            is_down: false,
            latency: Self::USUAL_LATENCY,
            rng: Rng::with_seed(!seed),
        }
    }

    pub(crate) fn exchange(&mut self, offer: Option<VoterList>) -> Listing {
        let is_later = |offer: &VoterList| self.list.as_ref().is_none_or(|it| offer.outranks(it));
        self.list = offer.filter(is_later).or(self.list.take());
        self.list.clone().map_or(Listing::Unlisted, Listing::Listed)
    }
}

impl Cluster {
    /// As [`new`](Self::new), but with a catalogue only if that is the `arbiter`.
    pub fn with(seed: u64, arbiter: Arbiter) -> Self {
        let mut cluster = Self::new(seed);
        cluster.catalogue.take_if(|_| arbiter != Arbiter::Catalogue);
        cluster.is_catalogue = arbiter == Arbiter::Itself;
        cluster
    }

    pub(crate) fn ask_catalogue(&mut self, node: usize, mut question: Question) {
        let catalogue = self.catalogue.as_mut().expect("a node asks only a catalogue that exists");
        let [there, back] = [(); 2].map(|()| catalogue.latency.mul_f64(catalogue.rng.f64()));
        let is_lost = catalogue.is_down || self.network.cuts.contains(&(node, Catalogue::PLACE));
        let (offer, mut question) = (question.offer.take(), Some(question));
        if let Some(question) = question.take_if(|_| is_lost || there + back > TIMEOUT) {
            self.count("questions that the catalogue did not answer");
            let silence = question.answer(Listing::Unreachable("it is silent".into()));
            self.agenda.after(TIMEOUT, move |cluster| cluster.deliver(node, silence));
        }
        self.agenda.after(there, move |cluster| {
            let Some(catalogue) = cluster.catalogue.as_mut().filter(|_| !is_lost) else { return };
            let listing = catalogue.exchange(offer);
            if let Some(answer) = question.map(|question| question.answer(listing)) {
                cluster.agenda.after(back, move |cluster| cluster.deliver(node, answer));
            }
        });
    }

    /// Gives a cluster that had none a catalogue. Only `told` hear of it before their next start.
    pub fn add_catalogue(&mut self, told: &[usize]) {
        self.catalogue = Some(Catalogue::new(0));
        told.iter().for_each(|&node| self.nodes[node].config.process.note_catalogue(0, 0));
    }

    /// From now on, confirms each node that asks for it, if what that asserts is true.
    pub fn call_operator(&mut self) {
        for node in 0..self.nodes.len() {
            let asks = |it: &&Status| {
                it.waiting
                    .iter()
                    .any(|why| why.contains("cluster confirm") && !why.contains("--all"))
            };
            let Some(status) = self.nodes[node].announced.as_ref().filter(asks) else { continue };
            let voters = status.members.iter().filter(|it| it.voter);
            if voters.map(|it| it.member.id as usize - 1).chain([node]).all(|it| !self.is_stale(it))
            {
                self.count("confirmations");
                self.deliver(node, Input::Request(Request::Confirm, Box::new(drop)));
            }
        }
        if let Some((leader, status)) = self.leader().zip(self.status()) {
            for address in status.awaited_off {
                let former = address.parse().expect("an address is a place");
                self.count("former nodes called off");
                self.make_spare(former);
                self.deliver(
                    leader,
                    Input::Request(Request::CallOff(vec![address]), Box::new(drop)),
                );
            }
        }
        self.agenda.after(ms(500), Self::call_operator);
    }

    /// Whether `node` is on an old copy of its disk, or has been replaced and not emptied.
    fn is_stale(&self, node: usize) -> bool {
        let is_blank = self.nodes[node].announced.as_ref().is_some_and(|it| it.members.is_empty());
        !is_blank && (self.nodes[node].is_old_copy || !self.last_members.contains(&node))
    }
}
