//! What a client knows of one partition, and how a request reaches it.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_wire::{PROTOCOL_VERSION, pb};
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::Channel;

use crate::fleet::{self, Fleet, Rpc};
use crate::search::{Search, Want, serves};
use crate::spread::REPLICAS;
use crate::unnamed::Unnamed;
use crate::{Error, Result, Seq};

/// After this long without an answer, the client looks for a node to move to.
pub(crate) const SUSPECT_AFTER: Duration = Duration::from_millis(100);
/// How often the leader is asked who the members are.
const MEMBERS_POLL: Duration = Duration::from_secs(1);

/// A node that a search found.
#[derive(Clone)]
pub(crate) struct Node {
    /// The address that it answered at.
    pub addr: String,
    pub channel: Channel,
    pub info: pb::NodeInfo,
}

impl Node {
    pub fn rpc(&self) -> Rpc {
        fleet::rpc(self.channel.clone())
    }
}

pub(crate) struct Route {
    pub fleet: Arc<Fleet>,
    pub partition: u32,
    /// Set if the caller named no partition.
    pub unnamed: Option<Unnamed>,
    /// Its caller has waited for room, so it would rather wait than be refused under overload.
    pub is_loader: AtomicBool,
    /// Addresses worth asking, the likeliest leader first.
    known: Mutex<Vec<String>>,
    /// The leader's place among the members, or too high for one.
    leader: AtomicUsize,
    /// For each turn: the last search for its replica had to settle for another.
    absent: [AtomicBool; REPLICAS],
    /// The id and epoch of the store that first answered. Any other is an error.
    origin: OnceLock<(String, u64)>,
    /// The highest `seq` in any answer.
    seen: AtomicU64,
    /// What last went wrong, for the message of a request that runs out of time.
    trouble: Mutex<Option<(String, Instant)>>,
}

impl Route {
    pub fn new(fleet: Arc<Fleet>, named: Option<u32>) -> Arc<Self> {
        let (partition, unnamed) = (named.unwrap_or(0), named.is_none().then(Unnamed::default));
        let (is_loader, known, absent, origin, seen, trouble) = Default::default();
        let leader = usize::MAX.into();
        let route = Arc::new(Self {
            fleet,
            partition,
            unnamed,
            is_loader,
            known,
            leader,
            absent,
            origin,
            seen,
            trouble,
        });
        route.fleet.runtime.spawn(follow_members(Arc::downgrade(&route)));
        route
    }

    /// The partition, once it is sure to be the one that the caller means.
    pub fn meant(&self) -> Option<u32> {
        self.unnamed.as_ref().is_none_or(Unnamed::is_confirmed).then_some(self.partition)
    }

    pub fn seen(&self) -> Seq {
        self.seen.load(Ordering::Relaxed)
    }

    pub fn saw(&self, seq: Seq) {
        self.seen.fetch_max(seq, Ordering::Relaxed);
    }

    pub fn header(&self) -> Option<pb::Header> {
        let (store_id, epoch) = self.origin.get().cloned().unwrap_or_default();
        let (version, partition) = (PROTOCOL_VERSION, Some(self.partition));
        let (seen_seq, generation) = (self.seen(), self.fleet.generation(self.partition));
        Some(pb::Header {
            version,
            partition,
            store_id,
            epoch,
            seen_seq,
            generation,
            relayed: false,
        })
    }

    /// Whether a node is of this partition, and not of one that it has taken the place of.
    pub fn includes(&self, info: &pb::NodeInfo) -> bool {
        info.partition == self.partition && info.generation >= self.fleet.generation(self.partition)
    }

    /// Every address that may belong to the partition or know of it, the likeliest first.
    pub fn candidates(&self) -> Vec<String> {
        let known = self.known.lock().clone();
        [known, self.fleet.members(self.partition), self.fleet.entrances()].concat()
    }

    /// Remembers what a serving node says of its partition.
    pub fn learn(&self, Node { addr, info, .. }: &Node) -> Result<()> {
        let (id, epoch) = self.origin.get_or_init(|| (info.store_id.clone(), info.epoch));
        if (id, *epoch) != (&info.store_id, info.epoch) {
            return Err(Error::Failed(format!(
                "{addr} holds store {} at epoch {}, but this client was using {id} at epoch \
                 {epoch}: it was restored or replaced, or forced to recover; check the address, \
                 then make a new client",
                info.store_id, info.epoch
            )));
        }
        self.saw(info.head.as_ref().map_or(0, |head| head.seq));
        self.learn_members(addr, info);
        Ok(())
    }

    fn learn_members(&self, addr: &String, info: &pb::NodeInfo) {
        let leader = if info.role() == pb::Role::Leader { addr } else { &info.leader };
        let known = std::iter::once(leader).chain(&info.members).filter(|addr| !addr.is_empty());
        *self.known.lock() = known.cloned().collect();
        let leader = if info.role() == pb::Role::Leader { &info.addr } else { &info.leader };
        let place = info.members.iter().position(|member| member == leader);
        self.leader.store(place.unwrap_or(usize::MAX), Ordering::Relaxed);
        self.fleet.note_members(&info.members);
    }

    /// Asks the known nodes who the members are, until the leader has answered.
    async fn refresh_members(&self) {
        let known = self.known.lock().clone();
        if known.first().is_some_and(|first| known.iter().all(|addr| addr == first)) {
            // A lone node is never replaced.
            return;
        }
        let mut asked = HashSet::new();
        for addr in self.candidates().iter().filter(|&addr| asked.insert(addr)) {
            let Some(info) = self.fleet.locate(addr).await.ok().filter(serves) else { continue };
            if let Some(unnamed) = &self.unnamed {
                // While the given nodes are still there to ask. A request gets any error.
                unnamed.check(&self.fleet, addr, &info).await.ok();
            }
            let is_ours = self.origin.get().is_none_or(|(id, _)| *id == info.store_id);
            if !(is_ours && self.includes(&info)) {
                // Any live partition leads back to this one.
                return self.fleet.note_members(&info.members);
            }
            self.learn_members(addr, &info);
            if info.role() == pb::Role::Leader {
                return;
            }
        }
    }

    pub fn note_trouble(&self, trouble: String) {
        *self.trouble.lock() = Some((trouble, Instant::now()));
    }

    pub fn timed_out(&self) -> Error {
        let (partition, timeout) = (self.partition, self.fleet.config.timeout);
        let last = match &*self.trouble.lock() {
            Some((trouble, at)) if at.elapsed() <= timeout => format!(" (last: {trouble})"),
            _ => String::new(),
        };
        Error::Unavailable(format!(
            "partition {partition} gave no answer in {timeout:?}{last}: check its nodes' status"
        ))
    }

    /// Searches, for as long as it takes.
    pub async fn find(&self, want: Want) -> Result<Node> {
        let node = Search::new(self, want).run().await?;
        if let Want::Replica { turn } = want {
            self.absent[turn % REPLICAS].store(!want.prefers(&node.info), Ordering::Relaxed);
        }
        Ok(node)
    }

    /// Finds the node to move to while `node` is silent. Being slow is not enough: a leader must
    /// have been succeeded, and a replica must have stopped answering at all.
    pub async fn rival(&self, node: &Node, want: Want) -> Result<Node> {
        if node.info.members.len() <= 1 {
            // There is no other. If it is dead, its connection will fail.
            return std::future::pending().await;
        }
        if let Want::Leader { .. } = want {
            return self.find(Want::Leader { min_term: node.info.term + 1 }).await;
        }
        while let Ok(Ok(_)) = timeout(2 * SUSPECT_AFTER, self.fleet.locate(&node.addr)).await {
            sleep(SUSPECT_AFTER).await;
        }
        self.find(want).await
    }

    /// Runs a request that is safe to repeat, until a node answers it or time runs out.
    pub async fn retry<T, F>(&self, want: Want, mut call: impl FnMut(Node) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let attempts = async {
            let mut node = self.find(want).await?;
            let mut pause = Backoff::default();
            loop {
                node = tokio::select! {
                    result = call(node.clone()) => match result {
                        Err(Error::Unavailable(why)) => {
                            self.note_trouble(format!("{}: {why}", node.addr));
                            pause.wait().await;
                            self.find(want).await?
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
        if self.fleet.config.follower_reads { Want::Replica { turn } } else { Want::LEADER }
    }
}

/// Follows a partition's membership for as long as its client lives. Otherwise a client that is
/// idle, or whose leader stays up, would know only retired nodes by the time that it needs another.
async fn follow_members(route: Weak<Route>) {
    loop {
        sleep(MEMBERS_POLL).await;
        let Some(route) = route.upgrade() else { return };
        route.refresh_members().await;
    }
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
