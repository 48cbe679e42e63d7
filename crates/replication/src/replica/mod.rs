//! One replica: its state, and the order in which it does things.
//!
//! The Raft library matches logs, paces entries, counts acknowledgements and judges votes. All
//! timers are here, and so is everything that decides whom Raft gets to hear.

mod ages;
mod allowance;
mod damage;
mod disk;
mod doubt;
mod election;
mod epoch;
mod feed;
mod fetchers;
mod follower;
mod gear;
mod growth;
mod handover;
mod inbox;
mod leader;
mod listing;
mod mail;
mod memory_disk;
mod outbox;
mod progress;
mod reads;
mod report;
mod requests;
mod reservation;
mod room;
mod rounds;
mod silence;
mod stand_in;
mod steps;
mod turn;
mod warmth;

use std::time::Duration;

use raft::Raft;
use shardroot_store::env::Env;
use shardroot_store::{Event, Options, ReplicaLog, Result, Store};

pub use self::feed::MESSAGE_BYTES;
pub use self::gear::{FIRST_GEAR, TOP_GEAR};

use self::ages::Ages;
use self::damage::Damage;
use self::disk::Disk;
use self::election::Election;
use self::follower::Follower;
use self::handover::DiskWatch;
use self::inbox::Inbox;
use self::leader::Leader;
use self::listing::Inquiry;
use self::outbox::Outbox;
use self::progress::Vitals;
use self::reads::Reads;
use self::requests::Pending;
use self::silence::Silence;
use self::stand_in::{Opened, open_store};
use self::steps::{new_raft, read_membership};
use self::warmth::Warmth;
use crate::driver::News;
use crate::log::{self, Log, Position};
use crate::membership::Membership;
use crate::peers::Peers;
use crate::promise::{Claim, Promise};
use crate::{Config, Input, Internal, NodeId, Output, Refusal, Status};

/// Stands for a vote that an earlier start may have cast.
const FORGOTTEN_VOTE: NodeId = NodeId::MAX;

/// One copy of a partition.
///
/// Give it every [`Input`] that is waiting, [`poll`](Self::poll) it, carry out what that returns,
/// and sleep until the next input or for [`wait`](Self::wait). None of these touches the disk.
pub struct Replica {
    // Fixed for this start.
    env: Env,
    config: Config,
    store: Store,
    /// Names this start.
    incarnation: u64,
    started: Duration,

    // The log, and what it says.
    raft: Raft<Log>,
    promise: Promise,
    /// The last membership in the log, and its index.
    membership: Membership,
    membership_index: u64,

    // How this node stands.
    /// Whether it has caught up since this start, and has not failed.
    trusted: bool,
    removed: bool,
    damage: Damage,
    disk: Disk,
    /// Why it has stopped.
    failure: Option<String>,

    // The parts of the protocol.
    peers: Peers,
    /// Set exactly while Raft leads.
    leader: Option<Leader>,
    follower: Follower,
    warmth: Warmth,
    silence: Silence,
    election: Election,
    inquiry: Inquiry,
    reads: Reads,
    ages: Ages,
    requests: Vec<Pending>,
    disk_watch: DiskWatch,
    vitals: Vitals,

    // The driver's side.
    inbox: Inbox,
    outbox: Outbox,
    announced: Option<Status>,
    now: Duration,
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
        let ((store, log, stand_in), promise) = open(&inbox)?;
        let saved_index = log.store.bounds().saved_index;
        let (membership_index, membership) = read_membership(&log)?;

        let mut raft = new_raft(config.me.id, log);
        raft.raft_log.commit_to(saved_index);
        raft.become_follower(
            promise.durable().term.max(raft.raft_log.last_term()),
            raft::INVALID_ID,
        );
        raft.vote = FORGOTTEN_VOTE;

        let now = env.clock.monotonic();
        let mut replica = Self {
            env,
            config,
            store,
            incarnation,
            started: now,
            raft,
            promise,
            membership,
            membership_index,
            trusted: false,
            removed: false,
            damage: Damage::new(stand_in),
            failure: None,
            peers: Peers::default(),
            disk: Disk::default(),
            leader: None,
            follower: Follower::default(),
            warmth: Warmth::default(),
            silence: Silence::default(),
            election: Election::default(),
            inquiry: Inquiry::default(),
            reads: Reads::default(),
            ages: Ages::default(),
            requests: Vec::new(),
            disk_watch: DiskWatch::default(),
            vitals: Vitals::default(),
            inbox,
            outbox: Outbox::default(),
            announced: None,
            now,
            wake_at: now,
        };
        replica.trusted |= replica.config.process.claim_trust(replica.raft.term, replica.last());
        replica.seat_voters();
        replica.campaign_after(Duration::ZERO);
        Ok(replica)
    }

    /// The store. It takes commits only while this replica leads, and a read of it is linearizable
    /// only after an [`Input::Read`].
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Takes one input.
    pub fn handle(&mut self, input: Input) {
        self.read_clock();
        match input {
            Input::Read(reply) => self.read(reply),
            Input::Request(request, reply) => self.request(request, reply),
            Input::Fetching(address, reply) => reply(self.admit_fetch(&address)),
            Input::Message(message) if self.only_votes() => self.receive(message),
            _ if self.failure.is_some() => {}
            Input::Message(message) => self.receive(message),
            Input::HungUp(address) => self.peer_hung_up(&address),
            Input::Unseated(id) => self.peers.note_unseated(id, self.now),
            Input::Internal(internal) if internal.incarnation != self.incarnation => {}
            Input::Internal(Internal { news, .. }) => match news {
                News::Events => self.act_on(self.inbox.take_events()),
                News::Promised(Ok(pledge)) => self.promise.written(pledge),
                News::Promised(Err(error)) => self.fail(error.to_string()),
                News::Listing { ticket, listing } => self.receive_listing(ticket, listing),
                News::History { follower, term, range, entries } => {
                    self.send_history(follower, term, range, entries);
                }
            },
        }
    }

    /// Acts on the inputs so far and on the time, and says what to do.
    pub fn poll(&mut self) -> Vec<Output> {
        self.read_clock();
        self.retry_own_store();
        if self.failure.is_none() {
            self.follow_the_disk();
            self.heed_the_disk();
            self.watch_for_hangs();
            self.advance_requests();
            self.campaign_if_due();
            self.advance_reads();
            if self.leader.is_some() {
                self.lead();
            } else {
                self.follow();
                self.read_list_if_needed();
            }
            self.greet_the_silent();
            self.log().commit(self.raft.raft_log.committed);
            self.release_messages();
        } else {
            self.restart_if_possible();
        }
        self.announce();
        self.wake_at = self.next_wake();
        self.outbox.take()
    }

    /// How long the driver may wait for an input before it polls again.
    pub fn wait(&self) -> Duration {
        self.wake_at.saturating_sub(self.env.clock.monotonic())
    }

    fn next_wake(&self) -> Duration {
        let due = self.leader.as_ref().map_or(self.election.due, |it| it.rounds.next_beat);
        // A follower is woken by heartbeats. It looks up as soon as one is late, so that it can
        // tell its own stall from the leader's silence.
        let quarters = if self.known_leader().is_some() { 5 } else { 4 };
        let latest = self.next_feed().unwrap_or(self.now + self.heartbeat() * quarters / 4);
        // A timer that is due but cannot fire is waiting for an input.
        if due <= self.now { latest } else { latest.min(due) }
    }

    /// Fails what is waiting, and closes the store. It blocks.
    pub fn close(mut self) -> Result<()> {
        if self.trusted && self.failure.is_none() && self.is_dismissed() {
            self.config.process.leave_trust(self.raft.term, self.last());
        }
        self.refuse_everything("the node is closing");
        self.store.close()
    }

    fn me(&self) -> NodeId {
        self.config.me.id
    }

    fn heartbeat(&self) -> Duration {
        self.config.timing.heartbeat
    }

    fn log(&self) -> &ReplicaLog {
        &self.raft.store().store
    }

    fn last(&self) -> Position {
        Position { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }

    fn committed(&self) -> Position {
        let (index, term) = self.raft.raft_log.commit_info();
        Position { term, index }
    }

    /// The entry at `index`, if the log knows its term.
    fn position(&self, index: u64) -> Option<Position> {
        let term = raft::Storage::term(self.raft.store(), index).ok()?;
        Some(Position { term, index })
    }

    fn read_clock(&mut self) {
        self.now = self.env.clock.monotonic();
        // This node was not running, so it is not its peers that were silent. Hear them first.
        if self.now > self.wake_at + self.heartbeat() {
            self.wake_at = self.now;
            let grace = self.now + 2 * self.heartbeat();
            self.election.due = self.election.due.max(grace);
            if let Some(leader) = &mut self.leader {
                leader.rounds.wait_until(grace);
            }
            self.silence.note_stall(self.now);
            self.disk_watch.reset();
            self.forgive_stall();
        }
    }

    fn act_on(&mut self, events: Vec<Event>) {
        let mut proposed = Vec::new();
        let mut failure = None;
        self.disk_watch.stuck = None;
        for event in events {
            match event {
                Event::Proposed(entry) => proposed.push(log::to_raft(entry)),
                Event::Confirm(ticket) => self.confirm_for_store(ticket),
                Event::Damaged(shard) => self.damage.add(shard),
                Event::Unreadable(shards) => self.damage.unreadable = shards,
                Event::Full => self.disk_watch.full = true,
                Event::Failed(reason) => failure = Some(reason),
                // The log's bounds say the same, and cannot be out of date.
                Event::Durable { .. } | Event::Saved { .. } => {}
            }
        }
        self.take_proposed(proposed);
        if let Some(reason) = failure {
            self.fail(reason);
        }
    }

    fn follow_the_disk(&mut self) {
        let bounds = self.log().bounds();
        let durable = bounds.durable_index.min(self.raft.raft_log.last_index());
        if let Some(Position { term, index }) = self.position(durable) {
            self.raft.on_persist_entries(index, term);
        }
        self.raft.mut_store().trim(bounds);
        if let Some(leader) = &mut self.leader {
            leader.gearbox.saved(bounds.saved_index, self.now);
        }
    }

    /// Stops for good. What the disk now holds is unknown, so only a new start can go on.
    fn fail(&mut self, reason: String) {
        if self.failure.replace(reason.clone()).is_some() {
            return;
        }
        tracing::error!(%reason, "the replica has stopped");
        self.name_an_heir();
        self.release_messages();
        self.stand_down(self.raft.term);
        self.refuse_everything(&reason);
        self.await_the_disk();
    }

    fn refuse_everything(&mut self, reason: &str) {
        let refusal = Refusal::Unavailable(reason.into());
        self.reads.refuse_all(&refusal);
        self.requests.drain(..).for_each(|pending| (pending.reply)(Err(refusal.clone())));
    }
}
