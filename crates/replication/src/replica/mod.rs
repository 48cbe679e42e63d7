//! One replica: its parts, and the order in which they act.
//!
//! The Raft library matches logs, paces entries, counts acknowledgements and judges votes. All
//! timers are in the parts, and so is everything that decides whom Raft gets to hear. No part sees
//! the [`Replica`]: each is lent the [`Node`], and whichever other parts a call needs.

mod growth;
mod mail;
mod requests;
mod roles;

use std::time::Duration;

use shardroot_store::env::Env;
use shardroot_store::{Event, Options, Result, Store};

use crate::ages::Ages;
use crate::driver::News;
use crate::election::doubt::has_a_suspect_voter;
use crate::election::{Doubt, Election};
use crate::follower::Follower;
use crate::inquiry::Inquiry;
use crate::leader::{Attendance, DiskWatch, Examination, Leader};
use crate::log::Position;
use crate::message::Body;
use crate::node::{Inbox, Node, Opened, open_store};
use crate::probes::Probes;
use crate::promise::{Claim, Promise};
use crate::reads::{Ask, Freshness, Reads};
use crate::requests::Requests;
use crate::sides::Sides;
use crate::standing::Standing;
use crate::{
    Config, Cores, Input, Internal, NodeId, Output, Packets, Reply, Status, fetchers, log,
};

/// One copy of a partition.
///
/// Give it every [`Input`] that is waiting, [`poll`](Self::poll) it, carry out what that returns,
/// and sleep until the next input or for [`wait`](Self::wait). None of these touches the disk.
pub struct Replica {
    node: Node,

    // The parts of the protocol.
    election: Election,
    /// Set exactly while Raft leads.
    leader: Option<Leader>,
    follower: Follower,
    inquiry: Inquiry,
    reads: Reads,
    ages: Ages,
    requests: Requests,
    disk_watch: DiskWatch,
    probes: Probes,
    examination: Examination,

    // The driver's side.
    announced: Option<Status>,
    wake_at: Duration,
}

impl Replica {
    /// Opens the store, and starts untrusted unless it has only been away to fetch an image. An
    /// empty directory gets a blank store, which waits to be filled and never starts a partition by
    /// itself. So does one whose store cannot be opened without a peer's help: see
    /// [`is_stand_in`](Self::is_stand_in).
    ///
    /// `post` is called from any thread, and must queue its input for [`handle`](Self::handle).
    /// The copies of a partition share one [`Options::identity`].
    pub fn open(
        env: Env,
        options: Options,
        config: Config,
        post: impl Fn(Input) + Send + Sync + 'static,
    ) -> Result<Self> {
        let claim = Claim::check(&env, &config)?;
        Self::start(env.clone(), config.clone(), post, |inbox| {
            Ok((open_store(&env, options, &config, inbox)?, claim.take()?))
        })
    }

    /// Starts on the store and the promise that `open` gives.
    fn start(
        env: Env,
        config: Config,
        post: impl Fn(Input) + Send + Sync + 'static,
        open: impl FnOnce(&Inbox) -> Result<(Opened, Promise)>,
    ) -> Result<Self> {
        let incarnation = config.process.incarnation((env.random)());
        let inbox = Inbox::new(incarnation, post);
        let (opened, promise) = open(&inbox)?;
        let node = Node::new(env, config, incarnation, inbox, opened, promise)?;
        let mut election = Election::default();
        election.campaign_after(&node, Duration::ZERO);
        Ok(Self {
            election,
            leader: None,
            follower: Follower::default(),
            inquiry: Inquiry::default(),
            reads: Reads::default(),
            ages: Ages::default(),
            requests: Requests::default(),
            disk_watch: DiskWatch::default(),
            probes: Probes::default(),
            examination: Examination::default(),
            announced: None,
            wake_at: node.now,
            node,
        })
    }

    /// The store. It takes commits only while this replica leads, and a read of it is linearizable
    /// only after an [`Input::Read`].
    pub fn store(&self) -> &Store {
        &self.node.store
    }

    /// Whether [`store`](Self::store) is only a blank stand-in for one that cannot be opened. It
    /// must then be shown to nobody.
    pub fn is_stand_in(&self) -> bool {
        self.node.damage.stand_in.is_some()
    }

    /// Whether this node is the survivor of a recovery that has saved no caller's commit, and `theirs`
    /// have gone on without it. It must then stay off, or stop them for nothing.
    pub fn may_give_way_to(&self, theirs: &Sides) -> bool {
        let (node, known) = (&self.node, self.node.config.process.sides());
        let own = node.side().era;
        node.members.guards.awaits_copy
            && node.members.voters().eq([node.me()])
            && known.survivor_of(own) == Some(node.me())
            && theirs.have_passed_over(own, &known)
    }

    /// How current that store is, from now on.
    pub fn freshness(&self) -> Freshness {
        self.reads.freshness.clone()
    }

    /// How it stands, as of the last input or poll.
    pub fn status(&self) -> Status {
        self.standing().status()
    }

    /// Whether a blank node may take the seat that this one calls it by, with no catalogue's word.
    pub fn vouches_for_members(&self) -> bool {
        let is_current = match self.leader {
            Some(_) => self.node.has_trusted_quorum(),
            None => self.node.trusted && self.known_leader().is_some(),
        };
        is_current || self.doubt().is_ruled_out()
    }

    /// Says how many bytes of large messages have come from peers, whole or not. Only a change counts.
    pub fn set_received(&mut self, bytes: u64) {
        self.follower.set_received(bytes);
    }

    /// Says whether the disk has just been seen to sync quickly. A leader that is then slower than
    /// its followers is so because it has more to do, and an heir would fare no better.
    pub fn set_syncs_quick(&mut self, are_syncs_quick: bool) {
        self.disk_watch.set_syncs_quick(are_syncs_quick);
        self.examination.are_syncs_quick = are_syncs_quick;
    }

    /// Says how to count the callers that commit here. While enough do, others' complaints move no leader.
    pub fn count_callers_by(&mut self, attendance: Attendance) {
        self.examination.attendance = Some(attendance);
    }

    /// Whether the leader is being examined or may have to be, so that the next two calls are of use.
    pub fn is_examining(&self) -> bool {
        match self.leader {
            Some(_) => self.examination.watches_cores(self.node.now),
            None => self.probes.due().is_some(),
        }
    }

    /// Says what the process has had of its cores, up to the inputs that come next.
    pub fn set_cores(&mut self, cores: Cores) {
        self.probes.cores = cores;
    }

    /// Says what `peer` has been sent in the last [`PACKETS_SPELL`](crate::PACKETS_SPELL).
    pub fn note_packets(&mut self, peer: NodeId, packets: Packets) {
        // Outside an examination the followers count no losses to set against the leader's.
        if self.leader.is_none() || self.examination.is_under_way(self.node.now) {
            self.probes.note_packets(peer, packets);
        }
    }

    /// Takes one input.
    pub fn handle(&mut self, input: Input) {
        self.read_clock();
        match input {
            Input::Read(reply) => {
                self.read(reply);
                self.reads.note_caller();
            }
            Input::OwnRead(reply) => self.read(reply),
            Input::Request(request, reply) => self.request(request, reply),
            Input::Fetching(fetcher, reply) => {
                let has_leader = self.known_leader().is_some();
                let admitted = fetchers::admit(&mut self.node, &fetcher, has_leader);
                reply(admitted.map(|()| self.standing().gear()));
            }
            Input::Message(message) if self.node.only_votes() => self.receive(message),
            _ if self.node.failure.is_some() => {}
            Input::Message(message) => self.receive(message),
            Input::HungUp(address) => self.peer_hung_up(&address),
            Input::Complaint(address, caller) => self.pass_complaint_on(&address, caller),
            Input::Unseated(id) => self.node.peers.note_unseated(id, self.node.now),
            Input::Stranger(stranger) => self.node.peers.refuse(stranger, self.node.now),
            Input::Internal(internal) if internal.incarnation != self.node.incarnation => {}
            Input::Internal(Internal { news, .. }) => match news {
                News::Events => self.act_on(self.node.inbox.take_events()),
                News::Promised(Ok(pledge)) => self.node.promise.written(pledge),
                News::Promised(Err(error)) => self.fail(error.to_string()),
                News::Listing { ticket, listing } => self.receive_listing(ticket, listing),
                News::History { follower, term, range, entries } => {
                    // A leader's log only grows, so what was read in this term still stands.
                    if let Some(leader) = &mut self.leader
                        && term == self.node.raft.term
                    {
                        leader.send_history(&mut self.node, follower, range.start, entries);
                    }
                }
            },
        }
    }

    /// Acts on the inputs so far and on the time, and says what to do.
    pub fn poll(&mut self) -> Vec<Output> {
        self.read_clock();
        self.retry_own_store();
        if let Some(reason) = self.node.failure.clone() {
            self.restart_if_possible(reason);
        } else {
            self.yield_to_era(self.node.config.process.era());
            if self.serves_without_lease() && !self.node.is_waking() {
                tracing::warn!("its lease has ended; standing down");
                self.stand_down(self.node.raft.term);
            }
            if self
                .leader
                .as_ref()
                .is_some_and(|it| it.is_serving() && it.missed(&self.node).is_some())
            {
                tracing::error!("its disk is an old one; it serves no more");
                // The next leader may not know yet.
                self.lead_anew();
            }
            self.follow_the_disk();
            self.advance_requests();
            self.campaign_if_due();
            self.advance_reads();
            if self.leader.is_some() {
                self.lead();
            } else {
                self.follow();
                let leader = self.known_leader();
                self.probes.follow(&mut self.node, leader);
                if !self.relieve_if_due() {
                    self.read_list_if_needed();
                }
            }
            self.greet_the_silent();
            if !self.serves_without_lease() {
                self.node.log().commit(self.node.raft.raft_log.committed);
            }
            self.release_messages();
        }
        assert_eq!(self.leader.is_some(), self.node.leads(), "Raft and the replica lead together");
        self.leader.iter().for_each(|leader| leader.check(&self.node));
        self.announce();
        self.wake_at = self.next_wake();
        self.node.outbox.take()
    }

    /// How long the driver may wait for an input before it polls again.
    pub fn wait(&self) -> Duration {
        self.wake_at.saturating_sub(self.node.env.clock.monotonic())
    }

    /// Fails what is waiting, and closes the store. It blocks.
    pub fn close(mut self) -> Result<()> {
        if self.node.trusted && self.node.failure.is_none() && self.follower.is_dismissed() {
            self.node.config.process.leave_trust(self.node.raft.term, self.node.last());
        }
        self.refuse_everything("the node is closing");
        self.node.store.close()
    }

    fn serves_without_lease(&self) -> bool {
        self.leader.as_ref().is_some_and(Leader::is_serving) && !self.node.has_lease()
    }

    fn known_leader(&self) -> Option<NodeId> {
        self.follower.known_leader(&self.node)
    }

    fn doubt(&self) -> Doubt<'_> {
        self.election.doubt(&self.node, &self.inquiry, self.requests.word())
    }

    fn standing(&self) -> Standing<'_> {
        let Self { node, leader, follower, reads, inquiry, .. } = self;
        Standing { node, leader: leader.as_ref(), follower, reads, inquiry, doubt: self.doubt() }
    }

    fn announce(&mut self) {
        if !self.announced.as_ref().is_some_and(|last| self.standing().is_as(last)) {
            let status = self.status();
            self.node.outbox.push(Output::Changed(status.clone().into()));
            self.announced = Some(status);
        }
    }

    fn next_wake(&self) -> Duration {
        let (node, leader) = (&self.node, self.leader.as_ref());
        let due = leader.map_or(self.election.due(), |it| it.rounds().next_due());
        let next_feed = leader.and_then(|it| it.followers().next_feed(node.now));
        // A follower is woken by heartbeats. It looks up as soon as one is late, so that it can
        // tell its own stall from the leader's silence.
        let quarters = if self.known_leader().is_some() { 5 } else { 4 };
        let latest = next_feed.unwrap_or(node.now + node.heartbeat() * quarters / 4);
        let latest =
            self.probes.due().filter(|&it| it > node.now).map_or(latest, |it| it.min(latest));
        // A timer that is due but cannot fire is waiting for an input.
        if due <= node.now { latest } else { latest.min(due) }
    }

    fn read_clock(&mut self) {
        let (now, heartbeat) = (self.node.env.clock.monotonic(), self.node.heartbeat());
        self.node.now = now;
        // This node was not running, so it is not its peers that were silent. Hear them first.
        if now > self.wake_at + heartbeat {
            let stall = now - std::mem::replace(&mut self.wake_at, now);
            let grace = now + 2 * heartbeat;
            self.node.drop_lease_after(stall);
            self.election.wait_until(grace);
            self.leader.iter_mut().for_each(|it| it.forgive_stall(&mut self.node, stall, grace));
            self.follower.forgive_stall(now);
            self.examination.forgive_stall();
            self.disk_watch.reset();
        }
    }

    fn act_on(&mut self, events: Vec<Event>) {
        let mut proposed = Vec::new();
        let mut failure = None;
        self.disk_watch.hear_store();
        for event in events {
            match event {
                Event::Proposed(entry) => proposed.push(log::to_raft(entry)),
                Event::Confirm(ticket) => {
                    self.leader.iter_mut().for_each(|leader| leader.confirm_for_store(ticket));
                }
                Event::Damaged(shard) => self.node.damage.add(shard),
                Event::Unreadable(shards) => self.node.damage.unreadable = shards,
                Event::Full => self.disk_watch.note_full(),
                Event::Failed(reason) => failure = Some(reason),
                // The log's bounds say the same, and cannot be out of date.
                Event::Durable { .. } | Event::Saved { .. } => {}
            }
        }
        match &mut self.leader {
            Some(leader) => leader.take_proposed(&mut self.node, proposed),
            None => assert!(proposed.is_empty(), "only a leader proposes"),
        }
        if let Some(reason) = failure {
            self.fail(reason);
        }
    }

    fn follow_the_disk(&mut self) {
        let node = &mut self.node;
        let bounds = node.log().bounds();
        let durable = bounds.durable_index.min(node.raft.raft_log.last_index());
        if let Some(Position { term, index }) = node.position(durable) {
            node.raft.on_persist_entries(index, term);
        }
        node.raft.mut_store().trim(bounds);
        if let Some(leader) = &mut self.leader {
            leader.note_saved(bounds.saved_index, node.now);
        }
        node.disk.heed(&node.store);
        node.disk.watch_for_hangs(&node.raft, node.promise.durable().term, node.now);
    }

    fn read(&mut self, reply: Reply<()>) {
        if !self.node.trusted || self.node.is_removed() || self.node.failure.is_some() {
            return reply(Err(self.standing().unavailable()));
        }
        self.reads.add(&self.node, reply);
    }

    fn advance_reads(&mut self) {
        if !self.standing().has_a_role() {
            self.reads.excuse(self.node.now);
        }
        if let Some(id) = self.known_leader()
            && let Some(ticket) = self.reads.ask_if_due(&self.node, id)
        {
            let (ask, is_own) = (Ask { node: id, ticket, urgent: true }, self.reads.are_own());
            match &mut self.leader {
                Some(leader) => leader.receive_reads(&mut self.node, &mut self.reads, ask, is_own),
                None => self.node.send(id, Body::Ask { ticket, is_own }),
            }
        }
        self.finish_reads();
    }

    fn finish_reads(&mut self) {
        self.reads.serve(&self.node, &mut self.ages);
        while let Some(reply) = self.reads.pop_late(self.node.now) {
            reply(Err(self.standing().unavailable()));
        }
    }

    fn lead(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.renew_lease(&mut self.node, &mut self.inquiry);
            leader.start_serving(&mut self.node, &mut self.inquiry);
            leader.advance_rounds(&mut self.node, &mut self.reads);
        }
        self.finish_reads();
        if let Some(leader) = &mut self.leader {
            leader.examine(&mut self.node, &mut self.examination, &mut self.probes);
            leader.advance(&mut self.node, &mut self.inquiry, &mut self.disk_watch);
        }
        self.give_way_if_due();
    }

    fn follow(&mut self) {
        let Some(leader) = self.known_leader() else { return };
        if let Some(append) = self.follower.admit_early(&self.node) {
            self.take_entries(leader, append);
        }
        if let Err(reason) = self.follower.follow(&mut self.node, leader) {
            self.fail(reason.into());
        }
        self.follower.acknowledge(&mut self.node, leader);
    }

    /// Reads the list for as long as this node, which does not lead, has a use for it.
    fn read_list_if_needed(&mut self) {
        let is_needed = self.known_leader().is_none()
            && self.node.has_catalogue()
            && (self.doubt().is_doubtful(has_a_suspect_voter(&self.node))
                || self.requests.is_asked_to_force());
        if is_needed { self.inquiry.read_if_due(&mut self.node) } else { self.inquiry.end() }
    }

    fn release_messages(&mut self) {
        let may_promise = self.leader.as_ref().is_none_or(|it| it.may_promise(&self.node));
        self.node.release_messages(may_promise);
    }
}
