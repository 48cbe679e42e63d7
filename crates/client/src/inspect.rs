//! Requests about a whole store or its nodes.

mod map;

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use futures_util::future::join_all;
use shardroot_types::Selection;
use shardroot_wire::{Malformed, parse_head, pb};
use tonic::Streaming;

use crate::fleet::{ASK_TIMEOUT, Located, ask, check_name};
use crate::route::Node;
use crate::search::Want;
use crate::{Bytes, Client, Cursor, Error, Head, Item, Result, Seq, ShardId};

/// How long to wait for a serving node before asking one that may be behind.
const SERVING_WAIT: Duration = Duration::from_millis(300);
/// An answer by date that comes within this is taken as it is.
const PROMPT: Duration = Duration::from_millis(250);

/// How a partition is doing.
#[derive(Clone, Debug, Default)]
pub struct PartitionStatus {
    /// The latest root that any of its nodes reports.
    pub head: Head,
    /// How many shards its store has.
    pub shards: u32,
    /// Its leader's fence, for [`Identity::born`](crate::Identity::born).
    pub fence: Option<u64>,
    /// Each of its nodes.
    pub nodes: Vec<NodeStatus>,
}

/// A partition, as its leader describes it.
#[derive(Clone, Debug)]
pub struct Leader {
    /// Where it answered.
    pub addr: String,
    /// A root that holds every commit saved before the call.
    pub head: Head,
    /// Where a feed of the later commits starts.
    pub cursor: Cursor,
    /// How many shards its store has.
    pub shards: u32,
    /// For [`Identity::born`](crate::Identity::born).
    pub fence: u64,
    /// No other node votes.
    pub(crate) lone: bool,
}

/// How a node is doing.
#[derive(Clone, Debug)]
pub struct NodeStatus {
    /// Its address.
    pub addr: String,
    /// Its part in the partition. A node that does not answer is down.
    pub role: pb::Role,
    /// Its root, if it has a store open.
    pub head: Option<Head>,
    /// Why it is down, recovering or waiting.
    pub detail: String,
    /// Its gauges and counters, if it has a store open.
    pub stats: Option<pb::Stats>,
}

/// Every entry at one root, by shard and key.
pub struct Dump {
    /// The root.
    pub head: Head,
    /// The shard and key that it ends with, if it is of everything, has no ages, and the node says.
    pub last_key: Option<(ShardId, Bytes)>,
    chunks: Streaming<pb::DumpChunk>,
    last: bool,
    shard: ShardId,
    entries: std::vec::IntoIter<pb::Entry>,
    /// In seconds, if they were asked for.
    ages: Option<std::vec::IntoIter<u64>>,
    age: Option<Duration>,
}

impl Client {
    /// Has each of the partition's nodes count its requests for `span`, which is at most a minute.
    /// Gives each one's address, and its counts or why it gave none. It needs the admin role.
    pub async fn top(&self, span: Duration) -> Result<Vec<(String, Result<pb::TopResponse>)>> {
        let (fleet, addrs) = (&self.route().fleet, self.members().await?);
        let millis = span.as_millis().try_into().unwrap_or(u32::MAX);
        let counts = join_all(addrs.iter().map(|addr| async move {
            check_name(addr, &fleet.locate(addr).await?)?;
            let (limit, mut rpc) = (span.saturating_add(ASK_TIMEOUT), fleet.rpc(addr)?);
            let answer = tokio::time::timeout(limit, rpc.top(pb::TopRequest { millis })).await;
            ask(addr, async { answer.map_err(|_| tonic::Status::unavailable("no answer"))? }).await
        }));
        let counts = counts.await;
        Ok(addrs.into_iter().zip(counts).collect())
    }

    /// Asks each of the partition's nodes how it is doing. It needs no leader, but fails, with
    /// what each said, if none has a root to report.
    pub async fn status(&self) -> Result<PartitionStatus> {
        let addrs = self.members().await?;
        let answers = join_all(addrs.iter().map(|addr| async move {
            let fleet = &self.route().fleet;
            let status = ask(addr, fleet.rpc(addr)?.status(pb::StatusRequest {})).await?;
            match fleet.vet(addr, status.info.ok_or(Malformed("a status needs info"))?).await? {
                Located::Ours(info) => check_name(addr, &info).map(|()| (info, status.stats)),
                Located::Stranger(what) => Err(Error::Unavailable(what)),
            }
        }));
        let (mut status, mut term) = (PartitionStatus::default(), 0);
        for (answer, addr) in answers.await.into_iter().zip(addrs) {
            let (info, stats) = answer.unwrap_or_else(|error| {
                let (role, detail) = (pb::Role::Down.into(), error.to_string());
                (pb::NodeInfo { role, detail, ..Default::default() }, None)
            });
            let head = parse_head(info.head.as_ref()).ok();
            if let Some(head) = head.filter(|head| status.shards == 0 || head.seq > status.head.seq)
            {
                (status.head, status.shards) = (head, info.shards);
            }
            let role = info.role();
            if role == pb::Role::Leader && info.term >= term {
                (term, status.fence) = (info.term, Some(info.fence));
            }
            status.nodes.push(NodeStatus { addr, role, head, detail: info.detail, stats });
        }
        if status.nodes.iter().all(|node| node.head.is_none()) {
            let say = |it: &NodeStatus| format!("{} is {}: {}", it.addr, it.role.name(), it.detail);
            let nodes = Vec::from_iter(status.nodes.iter().map(say)).join("; ");
            return Err(Error::Unavailable(format!("no node has its store open ({nodes})")));
        }
        Ok(status)
    }

    /// Waits for a leader, and asks it about the partition.
    pub async fn leader(&self) -> Result<Leader> {
        self.leader_for(None).await.inspect(|leader| self.route().seen.saw(leader.head.seq))
    }

    /// The same for the client's own use, and on behalf of any `group`, as a certificate that is
    /// limited to groups must ask.
    pub(crate) async fn leader_for(&self, group: Option<crate::Group>) -> Result<Leader> {
        let (route, group) = (self.route(), &group.map(pb::Group::from));
        let call = |node: Node| async move {
            let header =
                pb::Header { group: group.clone(), ..route.leaders_header().unwrap_or_default() };
            let request = pb::ReadRequest { header: Some(header), reads: Vec::new() };
            let head = parse_head(node.rpc().read(request).await?.into_inner().head.as_ref())?;
            route.seen.overheard(head.seq);
            let cursor = self.cursor(head.seq).ok_or(Malformed("a store needs an id"))?;
            // Callers take its origin for other `seq`s.
            let cursor = Cursor { line: 0, ..cursor };
            let pb::NodeInfo { shards, fence, lone, .. } = node.info;
            Ok(Leader { addr: node.addr, head, cursor, shards, fence, lone })
        };
        self.retry(Want::LEADER, call).await
    }

    /// The store's shard count. It waits for a node that serves, since others may have no store.
    pub async fn shards(&self) -> Result<u32> {
        let count = |node: Node| std::future::ready(Ok(node.info.shards));
        self.retry(self.route().reader(0), count).await
    }

    /// The `seq` that the store had reached at a time, in microseconds since 1970.
    pub async fn seq_at(&self, time_micros: u64) -> Result<Seq> {
        self.seq_at_by(time_micros, SystemTime::now).await
    }

    /// The same for a time that is from another `clock` than the system's.
    pub async fn seq_at_by(&self, time_micros: u64, clock: impl Fn() -> SystemTime) -> Result<Seq> {
        self.route().in_time(self.find_date(time_micros, false, clock)).await
    }

    /// The same for the start of a feed: exact, if history reaches that far. Do not expire by it.
    pub async fn seq_in_history_at(&self, time_micros: u64) -> Result<Seq> {
        self.route().in_time(self.find_date(time_micros, true, SystemTime::now)).await
    }

    /// With the date's age, the node need not believe a clock that is ahead. It counts the age back
    /// from when it answers, so a slow answer may be late, and is asked for again. A delay that
    /// repeats is added to the age.
    async fn find_date(
        &self,
        time_micros: u64,
        from_history: bool,
        clock: impl Fn() -> SystemTime,
    ) -> Result<Seq> {
        let (mut allowed, mut earlier) = (Duration::ZERO, Duration::ZERO);
        loop {
            let request = || {
                let now = clock().duration_since(UNIX_EPOCH).unwrap_or_default() + allowed;
                let time_ago_micros = Some((now.as_micros() as u64).saturating_sub(time_micros));
                pb::SeqAtRequest { time_micros, time_ago_micros, from_history, ..<_>::default() }
            };
            let (seq, took) = self.find_seq(request).await?;
            if from_history || took <= allowed + PROMPT {
                return Ok(seq);
            }
            (allowed, earlier) = (allowed.max(earlier.min(took)), took);
        }
    }

    /// A `seq` whose commits are all at least `age` old. Expire by this: no clock that is wrong,
    /// this machine's included, makes it later.
    pub async fn seq_older_than(&self, age: Duration) -> Result<Seq> {
        let age_micros = Some(age.as_micros().try_into().unwrap_or(u64::MAX));
        Ok(self.find_seq(|| pb::SeqAtRequest { age_micros, ..<_>::default() }).await?.0)
    }

    /// The answer, and how long the attempt took that got it.
    async fn find_seq(&self, request: impl Fn() -> pb::SeqAtRequest) -> Result<(Seq, Duration)> {
        let (route, request) = (self.route(), &request);
        let call = |node: Node| async move {
            let sent = Instant::now();
            let request = pb::SeqAtRequest { header: route.header(), ..request() };
            let seq = node.rpc().seq_at(request).await?.into_inner().seq;
            route.seen.saw(seq);
            Ok((seq, sent.elapsed()))
        };
        self.retry(route.reader(0), call).await
    }

    /// The retention rules, by pattern. [`Commit::set_retention`](crate::Commit::set_retention) makes one.
    pub async fn retention(&self) -> Result<Vec<crate::Retention>> {
        let route = self.route();
        let call = |node: Node| async move {
            let request = pb::ListRetentionRequest { header: route.header(), with_pool: false };
            let rules = node.rpc().list_retention(request).await?.into_inner().rules;
            Ok(shardroot_wire::parse_all(rules)?)
        };
        self.retry(route.reader(0), call).await
    }

    /// Starts to list everything, at a root that holds every commit saved before this call.
    pub async fn dump(&self) -> Result<Dump> {
        self.start_dump(&Selection::default(), false).await
    }

    /// As [`dump`](Self::dump), for some of the keys, each with its [`age`](Dump::age).
    pub async fn dump_with_ages(&self, selection: &Selection) -> Result<Dump> {
        self.start_dump(selection, true).await
    }

    async fn start_dump(&self, selection: &Selection, ages: bool) -> Result<Dump> {
        let route = self.route();
        let call = |node: Node| async move {
            let Selection { shards, prefixes } = selection.clone();
            let request = pb::DumpRequest { header: route.header(), shards, prefixes, ages };
            let mut chunks = node.rpc().dump(request).await?.into_inner();
            let first = chunks.message().await?.unwrap_or_default();
            let head = parse_head(first.head.as_ref())?;
            let last_key = first.last_key.map(|key| (first.shard, key));
            route.seen.saw(head.seq);
            let (entries, ages) = (Default::default(), ages.then(Default::default));
            Ok(Dump { head, last_key, chunks, last: false, shard: 0, entries, ages, age: None })
        };
        route.stream(self.is_named, call).await
    }

    /// The partition's addresses, by a serving node's word if one answers promptly.
    pub(crate) async fn members(&self) -> Result<Vec<String>> {
        let route = self.route();
        let serving = route.find(Want::Replica { turn: 0 }, self.is_named);
        Ok(match tokio::time::timeout(SERVING_WAIT, serving).await {
            Ok(node) => node?.members(),
            Err(_) => self.retry(Want::Member, |node| async { Ok(node) }).await?.members(),
        })
    }
}

impl Dump {
    /// The least age of the last entry, if the dump has ages.
    pub fn age(&self) -> Option<Duration> {
        self.age
    }

    /// The next entry and its shard. After an error the dump is incomplete: start another.
    pub async fn next(&mut self) -> Result<Option<(ShardId, Item)>> {
        loop {
            if let Some(entry) = self.entries.next() {
                self.age = self.ages.as_mut().and_then(Iterator::next).map(Duration::from_secs);
                return Ok(Some((self.shard, entry.into())));
            }
            if self.last {
                return Ok(None);
            }
            let cut = |why: &str| {
                Error::Unavailable(format!("the dump is incomplete ({why}): start it again"))
            };
            let chunk = match self.chunks.message().await.map_err(Error::from) {
                Ok(chunk) => chunk.ok_or_else(|| cut("the node ended it"))?,
                Err(Error::Unavailable(why)) => return Err(cut(&why)),
                Err(error) => return Err(error),
            };
            if let Some(ages) = &mut self.ages {
                if chunk.ages.len() != chunk.entries.len() {
                    return Err(Error::Failed(
                        "the node cannot dump a part, or ages: upgrade it".into(),
                    ));
                }
                *ages = chunk.ages.into_iter();
            }
            self.last = chunk.last;
            (self.shard, self.entries) = (chunk.shard, chunk.entries.into_iter());
        }
    }
}
