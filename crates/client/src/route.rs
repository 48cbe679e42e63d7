//! What a client knows of one partition, and how a request reaches it.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_wire::{Line, Malformed, PROTOCOL_VERSION, pb, trailers};
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status};

use crate::crowd::Crowd;
use crate::fleet::{self, Fleet, Rpc};
use crate::known::Seen;
use crate::members;
use crate::search::{HOLD, Search, Want};
use crate::spread::REPLICAS;
use crate::succession::{Vigils, successor};
use crate::{Error, Result};

/// After this long without an answer, the client looks for a node to move to.
pub(crate) const SUSPECT_AFTER: Duration = Duration::from_millis(100);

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
    /// Held by the caller that [complains](Self::complain).
    pub complaining: tokio::sync::Mutex<()>,
    /// Its caller has waited for room, so it would rather wait than be refused under overload.
    pub is_loader: AtomicBool,
    /// The leader's place among the members, or too high for one.
    leader: AtomicUsize,
    has_copies: AtomicBool,
    /// The `seq` that a node last gave when it was asked for the members.
    pub last_head: AtomicU64,
    /// For each turn: the last search for its replica had to settle for another.
    absent: [AtomicBool; REPLICAS],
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
            complaining: Default::default(),
            is_loader,
            leader,
            has_copies,
            last_head: AtomicU64::new(0),
            absent,
            trouble,
        });
        route.fleet.follow(&route.itself, false);
        route
    }

    pub fn header(&self) -> Option<pb::Header> {
        let (store_id, epoch) = self.seen.origin.get().cloned().unwrap_or_default();
        let (version, partition) = (PROTOCOL_VERSION, Some(self.partition));
        let (seen_seq, generation) = (self.seen.seq(), self.fleet.known.generation(self.partition));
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

    /// Every address that may belong to the partition or know of it, the likeliest first.
    pub fn candidates(&self) -> Vec<String> {
        let addrs = self.seen.addrs.lock().clone();
        [addrs, self.fleet.known.mapped(self.partition), self.fleet.entrances()].concat()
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
        self.seen.saw(info.head.as_ref().map_or(0, |head| head.seq));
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
    }

    pub fn note_trouble(&self, trouble: String) {
        *self.trouble.lock() = Some((trouble, Instant::now()));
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
        let node = tokio::select! {
            biased;
            found = Search::new(self, want, is_named).run() => found?,
            // A search for a successor outlasts the requests that wanted it.
            never = self.complain(), if want == Want::LEADER => match never {},
        };
        if let Want::Replica { turn } = want {
            self.absent[turn % REPLICAS].store(!want.prefers(&node.info), Ordering::Relaxed);
        }
        Ok(node)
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
                found = successor(self, node.info.term) => found,
                never = self.complain() => match never {},
            };
        }
        let mut pause = SUSPECT_AFTER;
        loop {
            // On a slow link, the answer to this waits behind the one that is on its way.
            let received = node.line.received();
            let answer = timeout(2 * SUSPECT_AFTER, self.fleet.locate(&node.addr)).await;
            if !matches!(answer, Ok(Ok(_))) && node.line.received() == received {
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
                            self.note_trouble(format!("{}: {why}", node.addr));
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
                        sleep(SUSPECT_AFTER).await;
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
