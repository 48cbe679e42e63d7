//! What all partitions share: the first addresses, the connections, and what is known.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use shardroot_wire::pb::{self, store_client::StoreClient};
use shardroot_wire::{Line, Names};
use tokio::runtime::Handle;
use tokio::time::Instant;
use tonic::transport::Channel;

use crate::budget::{Budget, Why};
use crate::connections::Connections;
use crate::feed_lines::FeedLines;
use crate::known::{Kin, Known};
use crate::members::Followed;
use crate::pace::{Pace, within};
use crate::turnstile::Turnstile;
use crate::unnamed::Unnamed;
use crate::{Config, Error, Result};

pub(crate) type Rpc = StoreClient<Channel>;

pub(crate) fn rpc(channel: Channel) -> Rpc {
    StoreClient::new(channel).max_decoding_message_size(usize::MAX)
}

/// A node that takes longer than this to say what it is counts as down.
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_secs(2);

/// So many seeds are asked in the caller's order.
const FIRST_SEEDS: usize = 3;

pub(crate) struct Fleet {
    /// The caller's addresses. One whose name stands for several machines is a seed for each.
    pub seeds: Vec<String>,
    pub names: Names,
    pub config: Config,
    pub runtime: Handle,
    pub known: Arc<Known>,
    pub unnamed: Arc<Unnamed>,
    pub feed_lines: FeedLines,
    pub snapshots: Turnstile,
    /// See [`Client::take_over`](crate::Client::take_over).
    pub task: OnceLock<u64>,
    pub followed: Followed,
    pub budget: Arc<Budget>,
    pub pace: Pace,
    pub connections: Arc<Connections>,
    /// The seeds in the order of asking. Of a long list, neighbours often fail together.
    shuffled: Vec<String>,
    /// When the map was last asked for.
    map_asked: Mutex<Option<Instant>>,
    /// The addresses whose last answer to `Locate` was a lasting error.
    refusing: Mutex<HashSet<String>>,
    /// Those whose last `Locate` took over half of its usual time. Their links may be long.
    slow: Mutex<HashSet<String>>,
}

/// What answered at an address.
#[expect(clippy::large_enum_variant, reason = "nearly all are ours")]
pub(crate) enum Located {
    Ours(pb::NodeInfo),
    /// A node of another cluster or store. This says which.
    Stranger(String),
}

impl Fleet {
    pub fn new(seeds: Vec<String>, config: Config, runtime: Handle) -> Arc<Self> {
        Self::knowing(seeds, config, runtime, Default::default())
    }

    /// The same cluster, with connections of its own.
    pub fn fork(&self) -> Arc<Self> {
        let shared = (self.known.clone(), self.unnamed.clone());
        Self::knowing(self.seeds.clone(), self.config.clone(), self.runtime.clone(), shared)
    }

    /// The same for a forked child, which has a runtime and TLS files of its own.
    pub fn inherit(&self, config: Config, runtime: Handle) -> Arc<Self> {
        let copied = (self.known.inherit().into(), self.unnamed.inherit().into());
        Self::knowing(self.seeds.clone(), config, runtime, copied)
    }

    fn knowing(
        seeds: Vec<String>,
        config: Config,
        runtime: Handle,
        (known, unnamed): (Arc<Known>, Arc<Unnamed>),
    ) -> Arc<Self> {
        let (feed_lines, task, followed, map_asked, refusing, slow) = Default::default();
        let connections = Arc::default();
        runtime.spawn(Connections::sweep(Arc::downgrade(&connections)));
        let (mut shuffled, order) = (seeds.clone(), RandomState::new());
        shuffled[FIRST_SEEDS.min(seeds.len())..].sort_by_cached_key(|it| order.hash_one(it));
        Arc::new(Self {
            seeds,
            shuffled,
            budget: Budget::new(runtime.clone()),
            pace: Pace::default(),
            names: Names::default(),
            config,
            runtime,
            known,
            unnamed,
            feed_lines,
            snapshots: Turnstile::new(),
            task,
            followed,
            connections,
            map_asked,
            refusing,
            slow,
        })
    }

    /// Addresses that lead into the cluster, and so to any partition.
    pub fn entrances(&self) -> Vec<String> {
        [self.given(), self.known.recent()].concat()
    }

    /// Those of them that the caller gave.
    pub fn given(&self) -> Vec<String> {
        [self.shuffled.clone(), self.seeds_aliases()].concat()
    }

    /// One for each machine behind a seed that has been found to stand for several.
    pub fn seeds_aliases(&self) -> Vec<String> {
        self.seeds.iter().flat_map(|seed| self.names.aliases(seed)).collect()
    }

    /// Whether `addr` is a seed, or an alias of one.
    pub fn is_given(&self, addr: &str) -> bool {
        self.seeds.iter().any(|seed| seed == Names::name_in(addr))
    }

    /// Every address that was ever dialled, or is in the map.
    pub fn everyone(&self) -> HashSet<String> {
        let map = self.known.map();
        let mapped = map.partitions.iter().flat_map(|it| &it.members).map(|it| &it.addr);
        self.connections.addrs().into_iter().chain(mapped.cloned()).collect()
    }

    pub fn rpc(&self, addr: &str) -> Result<Rpc> {
        Ok(rpc(self.line(addr)?.channel))
    }

    /// The connection to `addr` that short calls share.
    pub fn line(&self, addr: &str) -> Result<Line> {
        self.connections.line(addr, || self.dial(addr))
    }

    /// Gives later calls to `addr` a new connection.
    pub fn redial(&self, addr: &str) {
        self.connections.let_go(addr);
    }

    /// A connection for one stream that its caller reads at its own pace. On a shared one, a few such
    /// would fill the window, and many would use up the calls.
    pub fn dial_for_stream(&self, addr: &str) -> Result<Line> {
        let _runtime = self.runtime.enter();
        Line::dial_for_stream(addr, self.config.tls.as_ref(), &self.names, self.config.timeout)
            .map_err(|error| Error::Invalid(error.to_string()))
    }

    fn dial(&self, addr: &str) -> Result<Line> {
        let _runtime = self.runtime.enter();
        Line::dial(addr, self.config.tls.as_ref(), &self.names)
            .map_err(|error| Error::Invalid(error.to_string()))
    }

    /// Asks `addr` what it is. A stranger counts as down.
    pub async fn locate(&self, addr: &str) -> Result<pb::NodeInfo> {
        match self.identify(addr, pb::LocateRequest::default()).await? {
            Located::Ours(info) => Ok(info),
            Located::Stranger(what) => Err(Error::Unavailable(what)),
        }
    }

    /// The same within the [`Budget`].
    pub async fn locate_for(&self, why: Why, addr: &str) -> Result<pb::NodeInfo> {
        self.budget.ask(addr, why, self.locate(addr)).await
    }

    /// Asks `addr` what it is, for a caller that has something to say of strangers, or that waits for news.
    pub async fn identify(&self, addr: &str, request: pb::LocateRequest) -> Result<Located> {
        let answer = Box::pin(self.ask_and_vet(addr, request)).await;
        self.budget.note(addr, answer.as_ref().err());
        answer
    }

    async fn ask_and_vet(&self, addr: &str, request: pb::LocateRequest) -> Result<Located> {
        self.names.await_first(addr).await;
        let (hold, asked) = (Duration::from_millis(request.hold_ms.into()), Instant::now());
        let answer =
            ask_within(self.patience(addr) + hold, addr, self.rpc(addr)?.locate(request)).await;
        match asked.elapsed() > hold + ASK_TIMEOUT / 2 {
            true => self.slow.lock().insert(addr.to_owned()),
            false => self.slow.lock().remove(addr),
        };
        if answer.is_ok() && hold.is_zero() {
            self.pace.note_trip(addr, asked.elapsed());
        }
        let answer = answer.and_then(|info| {
            shardroot_wire::check_version(info.version)?;
            Ok(info)
        });
        self.vet(addr, self.weigh(addr, answer)?).await
    }

    fn patience(&self, addr: &str) -> Duration {
        if self.slow.lock().contains(addr) { 2 * ASK_TIMEOUT } else { ASK_TIMEOUT }
    }

    /// An address may pass to another service, with errors of its own. So a lasting error counts
    /// as no answer, until every way into the cluster has given one.
    fn weigh<T>(&self, addr: &str, answer: Result<T>) -> Result<T> {
        let mut refusing = self.refusing.lock();
        let Some(error) = answer.as_ref().err().filter(|it| !matches!(it, Error::Unavailable(_)))
        else {
            refusing.remove(addr);
            return answer;
        };
        refusing.insert(addr.to_owned());
        let has_refused =
            |addr: &String| refusing.contains(addr) || !self.names.aliases(addr).is_empty();
        if self.entrances().iter().all(has_refused) {
            // A later request asks them all again.
            refusing.clear();
            return answer;
        }
        Err(Error::Unavailable(error.to_string()).at(addr))
    }

    /// Checks whose `info` is, which came from `addr`.
    pub async fn vet(&self, addr: &str, info: pb::NodeInfo) -> Result<Located> {
        shardroot_wire::check_version(info.version)?;
        let is_ours = match self.known.meet(&info) {
            Kin::Unsure => self.known.recognizes(&info, &self.ask_for_map(addr).await?),
            kin => kin == Kin::Ours,
        };
        let is_misdirected =
            !info.members.is_empty() && info.addr != addr && self.known.is_member(&addr.to_owned());
        if is_misdirected || !is_ours {
            // The name may lead elsewhere by now, and a connection that works never looks it up again.
            self.redial(addr);
        }
        if !is_ours {
            let pb::NodeInfo { store_id, epoch, detail, .. } = &info;
            if store_id.is_empty() {
                // With no nonce, one of ours looks the same until it has opened its store.
                return Err(Error::Unavailable(format!("{addr} has no store open: {detail}")));
            }
            return Ok(Located::Stranger(format!(
                "{addr} holds store {store_id} at epoch {epoch}, which this client was not using"
            )));
        }
        // A given address may be a tunnel, whatever its name.
        if is_misdirected && !self.is_given(addr) {
            check_name(addr, &info)?;
        }
        self.unnamed.note(&self.seeds, addr, &info);
        Ok(Located::Ours(info))
    }

    /// Asks `addr`, which is ours, for its map. It gives all that is then known.
    pub async fn fetch_map(&self, addr: &str) -> Result<Arc<pb::PartitionMap>> {
        *self.map_asked.lock() = Some(Instant::now());
        Ok(self.known.merge(self.ask_for_map(addr).await?))
    }

    /// The same if the client has no map. Its one node may die next, and leave it no other address.
    pub async fn fetch_first_map(&self, addr: &str) {
        if self.known.map().partitions.is_empty() {
            let _turn = within(ASK_TIMEOUT, self.connections.map_turn(addr).lock_owned()).await;
            if self.known.map().partitions.is_empty() && self.map_is_older_than(ASK_TIMEOUT) {
                self.fetch_map(addr).await.ok();
            }
        }
    }

    /// The same for a node that has answered with `info`, unless its map has been taken in and
    /// `will_do`. Searches for all partitions may ask at once, and one answer does for them all.
    pub async fn catch_up_with(
        &self,
        addr: &str,
        info: &pb::NodeInfo,
        will_do: impl Fn() -> bool,
    ) -> Result<()> {
        if info.map_digest == 0 {
            return self.fetch_map(addr).await.map(drop);
        }
        let _turn = self.connections.map_turn(addr).lock_owned().await;
        if !(self.known.has_merged(info) && will_do()) {
            self.fetch_map(addr).await?;
            self.known.note_merged(info);
        }
        Ok(())
    }

    async fn ask_for_map(&self, addr: &str) -> Result<pb::PartitionMap> {
        ask_within(self.patience(addr), addr, self.rpc(addr)?.map(pb::MapRequest {})).await
    }

    /// Whether the map was not asked for within `span`.
    pub fn map_is_older_than(&self, span: Duration) -> bool {
        self.map_asked.lock().is_none_or(|asked| asked.elapsed() > span)
    }

    /// What each seed says that it is, as the answers come. So many are asked `at_once`.
    pub fn ask_seeds(&self, at_once: usize) -> BoxStream<'_, (String, Result<pb::NodeInfo>)> {
        let ask = move |addr: String| async move {
            let answer = self.locate(&addr).await;
            (addr, answer)
        };
        self.spread_seeds(at_once).map(ask).buffer_unordered(at_once).boxed()
    }

    /// An address for each machine that the seeds stand for. So many are looked up `at_once`.
    pub fn spread_seeds(&self, at_once: usize) -> BoxStream<'_, String> {
        let spread =
            move |seed: String| async move { stream::iter(self.names.spread(&seed).await) };
        stream::iter(self.shuffled.clone()).map(spread).buffer_unordered(at_once).flatten().boxed()
    }

    /// The first seed to answer. Each is asked once.
    pub async fn any_seed(&self) -> Result<String> {
        let (mut answers, mut reasons) = (self.ask_seeds(3), Vec::new());
        while let Some((addr, answer)) = answers.next().await {
            match answer.map(|_| addr) {
                Err(Error::Unavailable(why)) => reasons.push(why),
                answer => return answer,
            }
        }
        let tls = match self.config.tls {
            Some(_) => "uses TLS with the same authority",
            None => "does not need TLS (--tls-ca, --tls-cert, --tls-key)",
        };
        Err(Error::Unavailable(format!(
            "no node answered ({}): check the address, and that the node runs and {tls}",
            reasons.join("; ")
        )))
    }
}

/// Fails unless `info` is from the member whose name is `addr`.
pub(crate) fn check_name(addr: &str, info: &pb::NodeInfo) -> Result<()> {
    if info.members.is_empty() || info.addr == addr {
        return Ok(());
    }
    Err(Error::Unavailable(format!("{addr} leads to the node {}", info.addr)))
}

/// Waits for a call that any live node answers at once.
pub(crate) async fn ask<T>(
    addr: &str,
    call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
) -> Result<T> {
    ask_within(ASK_TIMEOUT, addr, call).await
}

async fn ask_within<T>(
    limit: Duration,
    addr: &str,
    call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
) -> Result<T> {
    match within(limit, Box::pin(call)).await {
        Some(Ok(response)) => Ok(response.into_inner()),
        Some(Err(status)) => Err(Error::from(status).at(addr)),
        None => Err(Error::Unavailable(format!("no answer in {limit:?}")).at(addr)),
    }
}
