//! Carries a call to the leader of a partition.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use futures_util::future::{join_all, select_ok};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, TryFutureExt};
use parking_lot::Mutex;
use shardroot_groups::fleet::{Ask, Call, MANY_OPS, Reply};
use shardroot_groups::notes::may_pass_a_full_disk;
use shardroot_groups::records::Survey;
use shardroot_groups::{CATALOGUE, Fault, Fleet, Pool, Result, records};
use shardroot_replication::era;
use shardroot_store::observer::Origin;
use shardroot_wire::pb::peer_client::PeerClient;
use shardroot_wire::pb::{self, pool_client::PoolClient};
use shardroot_wire::trailers;
use tokio::time::{sleep, timeout};
use tokio_util::bytes::Bytes;
use tonic::Status;

use crate::cluster::{blocking, catalogue, map};
use crate::runtimes::chores;
use crate::service::Service;

/// After this long a node counts as hung, and the next is asked.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// After this long a read goes to the next node too.
const HEDGE_AFTER: Duration = Duration::from_millis(100);
/// A longer reply is decoded where it holds up no other chore.
const LONG_REPLY: usize = 1 << 20;

/// By partition, who answered last.
pub(super) type Leaders = Mutex<HashMap<u32, String>>;

pub(crate) struct Links(pub Arc<Service>);

impl Service {
    pub(crate) fn pool(self: &Arc<Self>) -> Pool<Links> {
        Pool(Links(self.clone()))
    }

    /// Those of the pooled `partitions` that answer `within` this time.
    pub(super) async fn surveys(
        self: &Arc<Self>,
        partitions: Vec<u32>,
        within: Duration,
    ) -> Vec<Survey> {
        let pool = self.pool();
        let asks =
            Vec::from_iter(partitions.into_iter().map(|it| timeout(within, pool.survey(it))));
        join_all(asks).await.into_iter().flatten().flatten().collect()
    }

    /// Refuses a node of another cluster, or one whose history may have been undone. A restore keeps the
    /// cluster's nonce, and its old machines may start at any time.
    pub(super) fn check_caller(&self, call: &pb::PoolCall) -> Result<(), Status> {
        let own = self.standing();
        let is_over = |pb::PoolCaller { partition, generation, era }| {
            map::is_over(&self.replica.cluster_map(), partition, (generation, era))
        };
        let why = if call.cluster == 0 || call.cluster != own.cluster {
            "this node is of another cluster"
        } else if call.header.as_ref().is_some_and(|it| it.generation < own.generation) {
            "the caller has yet to hear that this partition was created again"
        } else if call.caller.is_some_and(is_over) {
            "the caller's partition has gone on without it"
        } else {
            return Ok(());
        };
        Err(Status::failed_precondition(why))
    }
}

impl Links {
    async fn ask(
        &self,
        addr: &str,
        request: pb::PoolCall,
    ) -> Result<Result<(Origin, Reply)>, Status> {
        let call = |channel| async {
            PoolClient::new(channel).max_decoding_message_size(usize::MAX).call(request).await
        };
        let reply = self.0.peers.call(addr, CALL_TIMEOUT, call).await?.reply;
        decode(reply).await
    }

    /// The same of the catalogue's leader, by way of its follower at `addr`.
    async fn ask_through(
        &self,
        addr: &str,
        request: pb::PoolCall,
    ) -> Result<Result<(Origin, Reply)>, Status> {
        let within = catalogue::await_turn(true, CALL_TIMEOUT).await;
        let call = |channel| async {
            PeerClient::new(channel).max_decoding_message_size(usize::MAX).pass_on(request).await
        };
        let reply = self.0.peers.call(addr, within, call).await?.reply;
        decode(reply).await
    }
}

/// A mover gets each change whole, so its reply can take long enough to hold up other chores.
pub(super) async fn encode(answer: Result<(Origin, Reply)>) -> Bytes {
    let ops = match &answer {
        Ok((_, Reply::Changes { changes, .. })) => changes.iter().map(|it| it.ops.len()).sum(),
        _ => 0,
    };
    let encode = move || records::encode(&answer);
    if ops < MANY_OPS { encode() } else { blocking(encode).await }
}

async fn decode(reply: Bytes) -> Result<Result<(Origin, Reply)>, Status> {
    let is_long = reply.len() > LONG_REPLY;
    let decode = move || records::decode(&reply).map_err(shardroot_wire::status_of);
    if is_long { blocking(decode).await } else { decode() }
}

impl Fleet for Links {
    /// Every commit of the rules is conditional or the same each time, so any may be sent twice.
    async fn call(&self, partition: u32, call: Call) -> Result<(Origin, Reply)> {
        chores::assert_apart();
        let (service, standing) = (&self.0, self.0.standing());
        let name = map::name(partition);
        if (standing.partition, standing.role) == (partition, pb::Role::Leader) {
            let header = pb::Header { partition: Some(partition), ..<_>::default() };
            let answer = service.answer_call(&header, call).await;
            return answer.map_err(|it| Fault::Unavailable(format!("{name}: {}", it.message())))?;
        }
        let map = service.replica.cluster_map();
        let Some(placement) = map::placement(&map, partition) else {
            let way_out = match partition {
                CATALOGUE => ": unless the cluster is being created, run `cluster add-catalogue`",
                _ => "",
            };
            return Err(Fault::Unavailable(format!("{name} is not in the map{way_out}")));
        };
        if placement.retired.is_some() {
            return Err(Fault::Plain(partition));
        }
        if call.ask.writes() {
            let also_at = call.ask.is_delivery().then_some(partition);
            let insists = also_at.is_some() && may_pass_a_full_disk(&call.ask);
            if !service.replica.await_note(also_at, insists).await.map_err(Fault::Unavailable)? {
                let why = "the disk is full; delete data or free space, and commits resume";
                return Err(Fault::Refused(format!("{name}: {why}")));
            }
        }
        let (generation, leaders) = (placement.generation, &service.pooling.leaders);
        let header = Some(pb::Header { partition: Some(partition), generation, ..<_>::default() });
        let caller = Some(pb::PoolCaller {
            partition: standing.partition,
            generation: standing.generation,
            era: era(standing.term),
        });
        let request = pb::PoolCall {
            header,
            cluster: standing.cluster,
            call: records::encode(&call),
            highest: shardroot_store::Level::HIGHEST.number(),
            caller,
        };

        // The standby region may be one that was lost, and each of its nodes would cost a timeout.
        let (far, near): (Vec<_>, Vec<_>) =
            placement.hosts.iter().partition(|host| map.stands_by(&host.zone));
        let mut rest = Vec::from_iter(near.iter().chain(&far).map(|host| host.addr.as_str()));
        let last = leaders.lock().get(&partition).cloned();
        let mut likeliest = last.filter(|addr| far.iter().all(|host| host.addr != *addr));
        // A follower of the catalogue that has named its leader, and may reach that if this node cannot.
        let (mut why, mut guide) = (String::new(), None);
        // A follower only refuses such a call, and its caller may not wait for a silent node's timeout.
        let is_hedged = matches!(call.ask, Ask::Read(_) | Ask::Listings(_));
        let (mut asking, mut unheard, mut is_led) = (FuturesUnordered::new(), Vec::new(), false);
        loop {
            if !(rest.is_empty() || is_led) {
                let place = rest.iter().position(|it| Some(*it) == likeliest.as_deref());
                let addr = rest.remove(place.unwrap_or(0));
                let direct = self.ask(addr, request.clone()).map_ok(move |it| (addr, it)).boxed();
                let detour = guide.take().map(|guide| {
                    self.ask_through(guide, request.clone()).map_ok(move |it| (guide, it)).boxed()
                });
                let either = select_ok(detour.into_iter().chain([direct]));
                asking.push(either.map(move |it| (addr, it.map(|it| it.0))));
                unheard.push(addr);
            }
            let may_widen = is_hedged && !(rest.is_empty() || is_led);
            let heard = tokio::select! {
                biased;
                heard = asking.next() => heard,
                () = sleep(HEDGE_AFTER), if may_widen => continue,
            };
            match heard {
                Some((_, Ok((addr, answer)))) => {
                    leaders.lock().insert(partition, addr.into());
                    return answer;
                }
                Some((addr, Err(status))) => {
                    let leader = status.metadata().get(trailers::LEADER);
                    likeliest = leader.and_then(|it| it.to_str().ok()).map(Into::into);
                    if partition == CATALOGUE && likeliest.is_some() {
                        guide = Some(addr);
                    }
                    unheard.retain(|it| *it != addr);
                    // It may only be slow. A detour would be more work for it, and a complaint.
                    is_led = likeliest.as_deref().is_some_and(|it| unheard.contains(&it));
                    why = format!("{addr}: {}", status.message());
                }
                None => break,
            }
        }
        Err(Fault::Unavailable(format!("{name} has no leader that answers ({why})")))
    }

    fn partitions(&self) -> Vec<u32> {
        // One that is being recreated exists, though it cannot answer yet.
        let exists = |it: &&pb::Placement| it.version > 0 || it.generation > 0;
        map::live(&self.0.replica.cluster_map()).filter(exists).map(|it| it.partition).collect()
    }

    fn generation(&self) -> u64 {
        map::live(&self.0.replica.cluster_map()).map(|it| it.generation).max().unwrap_or(0)
    }

    fn backed_up_seq(&self) -> u64 {
        self.0.replica.cluster_map().placements.iter().map(|it| it.backed_up_seq).max().unwrap_or(0)
    }

    fn level(&self) -> shardroot_store::Level {
        self.0.replica.cluster_map().level()
    }

    fn awaits_copy(&self, partition: u32) -> bool {
        self.0.standing().partition == partition && self.0.replica.awaits_copy()
    }

    fn now(&self) -> Duration {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        START.elapsed()
    }

    async fn sleep(&self, span: Duration) {
        if !span.is_zero() {
            sleep(span).await;
        }
    }

    async fn aside<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        blocking(work).await
    }

    fn random(&self) -> u64 {
        RandomState::new().hash_one(self.now())
    }
}
