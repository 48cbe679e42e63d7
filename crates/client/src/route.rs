//! What a client knows of one partition, and how a request reaches it.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_wire::{Line, Malformed, PROTOCOL_VERSION, pb, trailers};
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status};

use crate::budget::Why;
use crate::crowd::Crowd;
use crate::fleet::{self, Fleet, Rpc};
use crate::known::Seen;
use crate::laggards::Laggards;
use crate::members;
use crate::pace::{FalseAlarms, SUSPECT_AFTER, WARIEST, attend, within};
use crate::search::{HOLD, Search, Want};
use crate::spread::REPLICAS;
use crate::succession::{Vigils, successor};
use crate::{Error, Result, Seq};

/// How long a leader has to say that it still leads. A successor or a new connection is found sooner.
const CONFIRMED_IN: Duration = Duration::from_secs(1);

/// A node that a search found.
#[derive(Clone)]
pub(crate) struct Node {
    /// The address that it answered at.
    pub addr: String,
    pub line: Line,
    pub info: pb::NodeInfo,
}

impl Node {
    /// The addresses of its partition's nodes.
    pub fn members(self) -> Vec<String> {
        if self.info.members.is_empty() { vec![self.addr] } else { self.info.members }
    }

    pub fn rpc(&self) -> Rpc {
        fleet::rpc(self.line.channel.clone())
    }
}

pub(crate) struct Route {
    pub fleet: Arc<Fleet>,
    pub partition: u32,
    itself: Weak<Self>,
    pub seen: Arc<Seen>,
    pub vigils: Vigils,
    pub crowd: Crowd,
    false_alarms: FalseAlarms,
    /// Held by the caller that [complains](Self::complain).
    pub complaining: tokio::sync::Mutex<()>,
    /// Its caller has waited for room, so it would rather wait than be refused under overload.
    pub is_loader: AtomicBool,
    /// The leader's place among the members, or too high for one.
    leader: AtomicUsize,
    has_copies: AtomicBool,
    pub laggards: Laggards,
    /// For each turn: the last search for its replica had to settle for another.
    absent: [AtomicBool; REPLICAS],
    /// The leader that last answered a single call, and when. Its line is left out, so that it may close.
    lead: Mutex<Option<(String, pb::NodeInfo, Instant)>>,
    /// What last went wrong, for the message of a request that runs out of time.
    trouble: Mutex<Option<(String, Instant)>>,
}

impl Route {
    pub fn new(fleet: Arc<Fleet>, partition: u32) -> Arc<Self> {
        let seen = fleet.known.seen(partition);
        Self::having_seen(fleet, partition, seen)
    }

    /// A route to the same partition, which takes whatever store and epoch that has now.
    pub fn anew(&self) -> Arc<Self> {
        let seen = Seen::default();
        seen.addrs.lock().clone_from(&self.seen.addrs.lock());
        Self::having_seen(self.fleet.clone(), self.partition, seen.into())
    }

    fn having_seen(fleet: Arc<Fleet>, partition: u32, seen: Arc<Seen>) -> Arc<Self> {
        let (vigils, crowd, is_loader, has_copies, absent, trouble) = Default::default();
        let leader = usize::MAX.into();
        let route = Arc::new_cyclic(|itself| Self {
            fleet,
            partition,
            itself: itself.clone(),
            seen,
            vigils,
            crowd,
            false_alarms: FalseAlarms::default(),
            complaining: Default::default(),
            is_loader,
            leader,
            has_copies,
            laggards: Laggards::default(),
            absent,
            lead: Mutex::new(None),
            trouble,
        });
        route.fleet.follow(&route.itself, false);
        route
    }

    /// The header of a call that may be answered by a stale copy, or only behind a barrier.
    pub fn header(&self) -> Option<pb::Header> {
        let is_stale = self.fleet.config.max_stale.is_some();
        self.header_at(if is_stale { self.seen.shown() } else { self.seen.seq() })
    }

    /// That of a commit, or of a question whether the leader has all that the client has heard of.
    pub fn leaders_header(&self) -> Option<pb::Header> {
        self.header_at(self.seen.seq())
    }

    fn header_at(&self, seen_seq: Seq) -> Option<pb::Header> {
        let (store_id, epoch) = self.seen.origin.get().cloned().unwrap_or_default();
        let (version, partition) = (PROTOCOL_VERSION, Some(self.partition));
        let generation = self.fleet.known.generation(self.partition);
        Some(pb::Header {
            version,
            partition,
            store_id,
            epoch,
            seen_seq,
            seen: *self.seen.waypoint.lock(),
            generation,
            relayed: false,
            group: None,
            max_stale_micros: (self.fleet.config.max_stale)
                .map(|most| self.fleet.known.glimpses.staleness(most))
                .map(|most| most.as_micros().try_into().unwrap_or(u64::MAX)),
        })
    }

    /// As [`failure`](Self::failure), for a call to `node`. If that was reached through a balancer,
    /// any other may have taken the call, so only a search can tell that the store is gone.
    pub fn failure_at(&self, node: &Node, status: Status) -> Error {
        let is_indirect = !node.info.members.is_empty() && node.addr != node.info.addr;
        let is_mismatch = status.code() == Code::FailedPrecondition;
        // No node gives this. Whatever did may garble all calls on its connection, and never close it.
        if status.code() == Code::Unknown && std::error::Error::source(&status).is_none() {
            self.fleet.redial(&node.addr);
        }
        match self.failure(status) {
            Error::Failed(why) if is_indirect && is_mismatch => {
                self.seen.addrs.lock().retain(|addr| *addr != node.addr);
                Error::Unavailable(why)
            }
            error => error,
        }
    }

    /// The error for the `status` of a call that had this route's header.
    pub fn failure(&self, status: Status) -> Error {
        let is_rollback = is_rollback(&status);
        let error = Error::from(status);
        if is_rollback {
            self.seen.note_rollback(error.clone());
        }
        error
    }

    /// Whether a node is of this partition, and not of one that it has taken the place of.
    pub fn includes(&self, info: &pb::NodeInfo) -> bool {
        info.partition == self.partition
            && info.generation >= self.fleet.known.generation(self.partition)
    }

    /// Every address that may belong to the partition, the likeliest leader first.
    pub fn members(&self) -> Vec<String> {
        let addrs = self.seen.addrs.lock().clone();
        [addrs, self.fleet.known.mapped(self.partition)].concat()
    }

    /// Those, and then the ones that may know of it.
    pub fn candidates(&self) -> Vec<String> {
        [self.members(), self.fleet.entrances()].concat()
    }

    /// Whether the partition has more than one node, by the latest word.
    pub fn has_copies(&self) -> bool {
        self.has_copies.load(Ordering::Relaxed)
    }

    /// Remembers what a serving node says of its partition.
    pub fn learn(&self, Node { addr, info, .. }: &Node) -> Result<()> {
        let (id, epoch) = self.seen.origin.get_or_init(|| (info.store_id.clone(), info.epoch));
        if (id, *epoch) != (&info.store_id, info.epoch) {
            return Err(replaced(format!(
                "{addr} holds store {} at epoch {}, but this client was using {id} at epoch {epoch}",
                info.store_id, info.epoch
            )));
        }
        self.seen.overheard(info.head.as_ref().map_or(0, |head| head.seq));
        self.learn_members(addr, info);
        self.fleet.follow(&self.itself, true);
        Ok(())
    }

    pub fn learn_members(&self, addr: &String, info: &pb::NodeInfo) {
        let leader = if info.role() == pb::Role::Leader { addr } else { &info.leader };
        let known = std::iter::once(leader).chain(&info.members).filter(|addr| !addr.is_empty());
        *self.seen.addrs.lock() = known.cloned().collect();
        let leader = if info.role() == pb::Role::Leader { &info.addr } else { &info.leader };
        let place = info.members.iter().position(|member| member == leader);
        self.leader.store(place.unwrap_or(usize::MAX), Ordering::Relaxed);
        self.has_copies.store(info.members.len() > 1, Ordering::Relaxed);
        if info.role() == pb::Role::Leader {
            // It asks for a millisecond for each of its connections.
            self.false_alarms.note_crowd(info.poll_ms);
        }
    }

    pub fn note_trouble(&self, trouble: String) {
        *self.trouble.lock() = Some((trouble, Instant::now()));
        *self.lead.lock() = None;
    }

    /// Notes that `node` could not take a request, for the reason `why`.
    pub fn note_refusal(&self, node: &Node, why: &str) {
        self.note_trouble(format!("{}: {why}", node.addr));
        if self.fleet.config.max_stale.is_some() {
            self.laggards.note_refusal(&node.info);
        }
    }

    pub fn timed_out(&self) -> Error {
        let (partition, timeout) = (self.partition, self.fleet.config.timeout);
        let last = match &*self.trouble.lock() {
            Some((trouble, at)) if at.elapsed() <= timeout.saturating_add(HOLD) => {
                format!(" (last: {trouble})")
            }
            _ => String::new(),
        };
        Error::Unavailable(format!(
            "partition {partition} gave no answer in {timeout:?}{last}: check its nodes' status, \
             the addresses and any certificates"
        ))
    }

    /// Searches, for as long as it takes. Unless the caller has named the partition, one of the
    /// given addresses must belong to it.
    pub async fn find(&self, want: Want, is_named: bool) -> Result<Node> {
        self.seen.check()?;
        // Boxed, since every call's future holds this one several times, and callers keep those on their stacks.
        let node = tokio::select! {
            biased;
            found = Box::pin(Search::new(self, want, is_named).run()) => found?,
            never = Box::pin(self.complain()), if want == Want::LEADER => match never {},
        };
        self.fleet.connections.usage(&node.addr).note_request();
        if let Want::Replica { turn } = want {
            self.absent[turn % REPLICAS].store(!want.prefers(&node.info), Ordering::Relaxed);
        }
        Ok(node)
    }

    /// The same for a lane. If a leader has only just [given the way](Self::note_lead) for its
    /// requests, that is not asked again.
    pub async fn find_for_lane(&self, want: Want, is_named: bool) -> Result<Node> {
        let lead = self.lead.lock().take_if(|_| want == Want::LEADER && is_named);
        match lead.filter(|it| it.2.elapsed() < SUSPECT_AFTER && self.includes(&it.1)) {
            Some((addr, info, _)) => Ok(Node { line: self.fleet.line(&addr)?, addr, info }),
            None => self.find(want, is_named).await,
        }
    }

    /// Notes that `node` has answered a call which a lane's requests wait for.
    pub fn note_lead(&self, Node { addr, info, .. }: Node) {
        // Another address may be a balancer's, whose next connection leads elsewhere.
        if info.role() == pb::Role::Leader && info.addr == addr {
            *self.lead.lock() = Some((addr, info, Instant::now()));
        }
    }

    /// Whether `node` answers, and leads as it did. This also learns the store's `seq`, which is the
    /// `since` of new commits.
    pub async fn still_leads(&self, node: &Node) -> bool {
        let fleet = &self.fleet;
        let limit = CONFIRMED_IN.max(self.false_alarms.wait(WARIEST)) + 2 * fleet.pace.round_trip();
        let limit = limit.min(fleet.config.timeout / 4);
        let Some(Ok(info)) = within(limit, fleet.locate(&node.addr)).await else { return false };
        (info.role(), info.term, info.fence) == (pb::Role::Leader, node.info.term, node.info.fence)
            && self.includes(&info)
            && self.learn(&Node { info, ..node.clone() }).is_ok()
    }

    /// Finds a node on a new connection, if the old one to `node` is dead. A firewall may drop one
    /// that has long been idle, and tell neither side.
    pub async fn reconnect(&self, node: &Node, want: Want) -> Result<Node> {
        // By then a leader that is dead has a successor.
        let received = node.line.received();
        attend(WARIEST + self.fleet.pace.round_trip()).await;
        // An answer counts only on this line, and another call may have had it replaced.
        let is_mute = self.is_mute(node).await;
        if node.line.received() != received {
            return std::future::pending().await;
        } else if is_mute {
            self.fleet.connections.give_up(&node.addr);
        }
        self.find(want, true).await
    }

    /// After so long without an answer, the client looks for a [rival](Self::rival).
    pub fn suspect_after(&self) -> Duration {
        self.fleet.pace.suspect_after().max(self.false_alarms.wait(WARIEST))
    }

    /// Notes that a node has answered after a `silence` of [`SUSPECT_AFTER`] or more.
    pub fn note_false_alarm(&self, silence: Duration) {
        self.false_alarms.note(silence);
        self.fleet.pace.false_alarms.note(silence);
    }

    /// Finds the node to move to while `node` is silent. Being slow is not enough: a leader must
    /// have been succeeded, and a replica must have stopped sending anything at all.
    pub async fn rival(self: &Arc<Self>, node: &Node, want: Want) -> Result<Node> {
        // While there is no other, a dead node's connection will fail.
        while !self.has_copies() && self.fleet.known.mapped(self.partition).len() < 2 {
            sleep(members::POLL).await;
        }
        if let Want::Leader { .. } = want {
            return tokio::select! {
                found = successor(self, node) => found,
                never = Box::pin(self.complain()) => match never {},
            };
        }
        let mut pause = SUSPECT_AFTER;
        loop {
            if self.is_mute(node).await {
                let found = self.find(want, true).await?;
                if found.addr != node.addr {
                    return Ok(found);
                }
            }
            // A replica that is only overloaded must not be asked ever more.
            sleep(pause).await;
            pause = (2 * pause).min(members::POLL);
        }
    }

    /// Asks `node` a question, and says whether nothing at all has come from it since.
    async fn is_mute(&self, node: &Node) -> bool {
        // On a slow link, the answer waits behind the one that is on its way.
        let (fleet, received) = (&self.fleet, node.line.received());
        let limit = 2 * SUSPECT_AFTER.max(fleet.pace.round_trip());
        let answer = within(limit, Box::pin(fleet.locate_for(Why::Again, &node.addr))).await;
        !matches!(answer, Some(Ok(_))) && node.line.received() == received
    }

    /// Runs a request that is safe to repeat, until a node answers it or time runs out.
    pub async fn retry<T, F>(
        self: &Arc<Self>,
        want: Want,
        is_named: bool,
        call: impl FnMut(Node) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.retry_on(want, |want| self.find(want, is_named), Ok, call).await
    }

    /// The same for the start of a long read, which gets a connection of its own.
    pub async fn stream<T, F>(
        self: &Arc<Self>,
        is_named: bool,
        call: impl FnMut(Node) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let apart = |node: Node| Ok(Node { line: self.fleet.dial_for_stream(&node.addr)?, ..node });
        self.retry_on(self.reader(0), |want| self.find(want, is_named), apart, call).await
    }

    /// The same for a feed's request, of which there may be thousands, on the line that `connect` gives.
    pub async fn retry_in_crowd<T, F>(
        self: &Arc<Self>,
        is_named: bool,
        connect: impl Fn(Node) -> Result<Node>,
        call: impl FnMut(Node) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.retry_on(self.reader(0), |want| self.find_in_crowd(want, is_named), connect, call)
            .await
    }

    async fn retry_on<T, F, N: Future<Output = Result<Node>>>(
        self: &Arc<Self>,
        mut want: Want,
        find: impl Fn(Want) -> N,
        connect: impl Fn(Node) -> Result<Node>,
        mut call: impl FnMut(Node) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let attempts = async {
            let mut node = find(want).await?;
            let (mut pause, mut damaged) = (Backoff::default(), 0);
            loop {
                node = connect(node)?;
                node = tokio::select! {
                    result = call(node.clone()) => match result.map_err(|it| it.into_error(self, &node)) {
                        Err(Error::Unavailable(why)) => {
                            self.note_refusal(&node, &why);
                            pause.wait().await;
                            // A copy that lags still says that it follows.
                            want = want.next();
                            find(want).await?
                        }
                        // Nodes pass only some calls on to a sound copy.
                        Err(error) if error.is_damage()
                            && matches!(want, Want::Replica { .. })
                            && damaged + 1 < node.info.members.len() =>
                        {
                            (damaged, want) = (damaged + 1, want.next());
                            find(want).await?
                        }
                        result => return result,
                    },
                    rival = async {
                        attend(self.suspect_after()).await;
                        self.rival(&node, want).await
                    } => rival?,
                };
            }
        };
        self.in_time(attempts).await
    }

    /// Gives `attempts` the client's timeout.
    pub async fn in_time<T>(&self, attempts: impl Future<Output = Result<T>>) -> Result<T> {
        timeout(self.fleet.config.timeout, attempts).await.map_err(|_| self.timed_out())?
    }

    /// The turn for which [`reader`](Self::reader) means the leader, as far as is known.
    pub fn leaders_turn(&self) -> usize {
        self.leader.load(Ordering::Relaxed)
    }

    /// The turns for which [`reader`](Self::reader) last led to a stand-in.
    pub fn absent(&self) -> [bool; REPLICAS] {
        self.absent.each_ref().map(|absent| absent.load(Ordering::Relaxed))
    }

    /// Where a read that needs no leader goes.
    pub fn reader(&self, turn: usize) -> Want {
        match self.fleet.config.max_stale {
            Some(max_stale) => Want::Nearest { max_stale },
            None if self.spreads_reads() => Want::Replica { turn },
            None => Want::LEADER,
        }
    }

    /// Whether each replica has a lane of reads.
    pub fn spreads_reads(&self) -> bool {
        self.fleet.config.follower_reads && self.fleet.config.max_stale.is_none()
    }
}

fn is_rollback(status: &Status) -> bool {
    status.metadata().get(trailers::CAUSE).is_some_and(|cause| cause == trailers::ROLLED_BACK)
}

/// How one attempt failed. A node's status has more to say to its route than an [`Error`] keeps.
pub(crate) enum Failure {
    Status(Status),
    Other(Error),
}

impl Failure {
    fn into_error(self, route: &Route, node: &Node) -> Error {
        match self {
            Self::Status(status) => route.failure_at(node, status),
            Self::Other(error) => error,
        }
    }
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        Self::Status(status)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl From<Malformed> for Failure {
    fn from(malformed: Malformed) -> Self {
        Self::Other(malformed.into())
    }
}

/// The error for a partition whose node holds `what`, and not the store that the client was using.
pub(crate) fn replaced(what: String) -> Error {
    Error::Failed(format!(
        "{what}: it was restored or replaced, or forced to recover; check the address, then make \
         a new client"
    ))
}

/// Pauses between failures in a row: none after the first, then 1 ms doubling to 128 ms.
#[derive(Default)]
pub(crate) struct Backoff {
    failures: u32,
}

impl Backoff {
    pub async fn wait(&mut self) {
        self.failures = (self.failures + 1).min(9);
        if let Some(doublings) = self.failures.checked_sub(2) {
            sleep(Duration::from_millis(1 << doublings)).await;
        }
    }
}
