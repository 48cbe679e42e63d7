//! Keeps the copies of the map alike.
//!
//! A command that changes membership hands the new map to every node that it can reach. Gossip is
//! for those that it could not: now and then each node compares digests with one other, drawn at
//! random. So a node makes and takes about one short call per period, in a fleet of any size.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use shardroot_control::placing::{self, bear_witness, check_generation, correction};
use shardroot_control::{generations, regions, stamps};
use shardroot_replication::era;

use shardroot_store::Level;
use shardroot_wire::pb::peer_client::PeerClient;
use shardroot_wire::pb::{self, ClusterMap, Placement, Seat};
use shardroot_wire::{PROTOCOL_VERSION, check_version};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::Status;

use super::{Shared, blocking, catalogue, lone, map, seat};

/// The mean time between a node's calls.
const PERIOD: Duration = Duration::from_secs(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How many nodes one that returns asks for news at a time, and how long it waits for them.
pub const WITNESSES: usize = 3;
const WITNESS_TIMEOUT: Duration = Duration::from_secs(1);

/// Fetches the news that a node missed, before it serves: it may have been superseded meanwhile.
/// Only other partitions' nodes can tell it. One that is dead must not delay every start in the
/// fleet, so it goes on once all but one have answered.
pub async fn check_in(shared: &Arc<Shared>, seat: &Seat) -> Result<(), String> {
    let addrs = witnesses(shared, seat).await;
    join_all(addrs.iter().take(WITNESSES).map(|addr| shared.peers.look_up(addr))).await;
    let calls = addrs.iter().map(|addr| exchange(shared, seat, addr));
    timeout(WITNESS_TIMEOUT, successes(calls, WITNESSES - 1)).await.ok();
    let verdict = check_generation(seat, map::placement(&*shared.load_map().await, seat.partition));
    // A node that is only taking its seat has no commits to tell of.
    if verdict.is_err() && shared.seat.initialized() {
        tell_rival(shared, seat).await;
    }
    verdict
}

/// The other partitions' nodes, in a random order.
pub async fn witnesses(shared: &Arc<Shared>, seat: &Seat) -> Vec<String> {
    let others = shared.load_map().await.placements.clone().into_iter();
    let hosts = others.filter(|it| it.partition != seat.partition).flat_map(|it| it.hosts);
    let mut addrs: Vec<String> = hosts.map(|host| host.addr).collect();
    addrs.sort_by_cached_key(|_| (shared.env.random)());
    addrs
}

/// Waits until a node that has lost its map is given one, and then [checks in](check_in). The lost
/// one may have said that it was superseded. If so, it is in no other node's map, and none calls it.
pub async fn regain_map(shared: &Arc<Shared>, seat: &Seat) -> Result<(), String> {
    if !shared.map.was_lost {
        return Ok(());
    }
    let mut digests = shared.map.digest.subscribe();
    while shared.map.is_lost() {
        let why = "both copies of its map are damaged, so it waits for another node to call. If the \
                   cluster has no other, remove `map` and `map.spare`, and start it again";
        tracing::warn!("{why}");
        shared.show_closed(why.into());
        digests.changed().await.ok();
    }
    check_in(shared, seat).await
}

/// Fetches the map from the peer at `from`, which has called this node as `seat`. A leader calls a
/// new member as it writes it into the map, and a copy without it would hide it from a recovery.
pub async fn fetch_naming(shared: &Arc<Shared>, seat: &Seat, from: &str) -> Result<(), Status> {
    exchange(shared, seat, from).await?;
    let mut until = None;
    while map::host(&*shared.load_map().await, seat).is_none()
        && Instant::now() < *until.get_or_insert(Instant::now() + WITNESS_TIMEOUT)
    {
        sleep(WITNESS_TIMEOUT / 20).await;
        exchange(shared, seat, from).await?;
    }
    Ok(())
}

/// The map of the node at `addr`, if it soon gives it. This writes nothing.
pub async fn map_of(shared: &Shared, seat: &Seat, addr: &str) -> Option<ClusterMap> {
    shared.peers.look_up(addr).await;
    timeout(WITNESS_TIMEOUT, call(shared, addr, seat, 0, <_>::default())).await.ok()?.ok()?
}

/// How many microseconds the clock of the node at `addr` is ahead at least, if it soon says.
pub async fn clock_lead(shared: &Shared, addr: &str) -> Option<i64> {
    let digest = *shared.map.digest.borrow();
    let asked = ask(shared, addr, shared.seat.get()?, digest, <_>::default());
    let theirs = timeout(WITNESS_TIMEOUT, asked).await.ok()?.ok()?.time_micros?;
    theirs.checked_signed_diff(shared.env.clock.wall_micros())
}

/// Runs `calls`, a few at a time, until `enough` of them have succeeded, or all have ended.
async fn successes<F>(calls: impl Iterator<Item = F>, enough: usize) -> usize
where
    F: Future<Output = Result<(), Status>>,
{
    let ended = stream::iter(Vec::from_iter(calls)).buffer_unordered(WITNESSES);
    ended.filter(|result| std::future::ready(result.is_ok())).take(enough).count().await
}

/// Puts off the exit of a node whose generation a rival has outranked, until a node of that one knows
/// of it. No other map may, and the rival would serve without its commits. The dispute bars requests
/// meanwhile, so this ends as soon as that does.
async fn tell_rival(shared: &Arc<Shared>, seat: &Seat) {
    let rival = || {
        let held = map::placement(&shared.map.load(), seat.partition).cloned();
        held.filter(|held| {
            generations::rivals(held).any(|it| [seat.birth, seat.generation].contains(&it))
        })
    };
    let tell = async {
        while let Some(rival) = rival() {
            let calls = rival.hosts.iter().map(|host| exchange(shared, seat, &host.addr));
            if join_all(calls).await.iter().any(Result::is_ok) {
                return;
            }
            tracing::warn!(
                "it serves nothing, and exits once it has told another recreation of itself"
            );
            if let Some(addr) = pick(shared, seat).await {
                exchange_or_log(shared, seat, &addr).await;
            }
            sleep(PERIOD / 2).await;
        }
    };
    let mut digests = shared.map.digest.subscribe();
    let is_settled = async { while rival().is_some() && digests.changed().await.is_ok() {} };
    tokio::select! {
        () = tell => {}
        () = is_settled => {}
        _ = shared.stopping.wait() => {}
    }
}

/// Compares maps for as long as the node runs, starting within a second.
pub async fn run(shared: &Arc<Shared>, seat: &Seat) -> ! {
    let mut next = Instant::now() + shared.draw(Duration::from_secs(1));
    loop {
        sleep_until(next).await;
        next = Instant::now() + PERIOD / 2 + shared.draw(PERIOD);
        let writer = shared.clone();
        if let Err(error) = blocking(move || writer.map.catch_up()).await {
            tracing::warn!("cannot write the map: {error}");
        }
        if let Some(addr) = pick(shared, seat).await {
            exchange_or_log(shared, seat, &addr).await;
        }
    }
}

/// Any other node. The partition's own are among them even if the map was lost. After a forced
/// recovery so are those that have left it, which may know of no node that could tell them.
async fn pick(shared: &Arc<Shared>, seat: &Seat) -> Option<String> {
    let map = shared.load_map().await;
    let recovered = map::placement(&map, seat.partition).filter(|own| own.era > 0);
    let mut addrs = recovered.map(|own| own.former.clone()).unwrap_or_default();
    addrs.extend(map.placements.iter().flat_map(|it| &it.hosts).map(|host| host.addr.clone()));
    addrs.extend_from_slice(&shared.view.borrow().standing.members);
    addrs.retain(|addr| *addr != seat.addr);
    let index = (shared.env.random)().checked_rem(addrs.len() as u64)?;
    Some(addrs.swap_remove(index as usize))
}

/// Keeps this partition's placement true while this node leads it, and adds to it the histories that
/// its replica has met. It ends, with the reason, only when the map shows that this directory must
/// never serve again.
pub async fn publish(shared: &Arc<Shared>, seat: &Seat) -> String {
    let (mut views, mut digests) = (shared.view.subscribe(), shared.map.digest.subscribe());
    loop {
        let map = shared.load_map().await;
        let held = map::placement(&map, seat.partition);
        if let Err(superseded) = check_generation(seat, held) {
            tell_rival(shared, seat).await;
            return superseded;
        }
        if shared.lone_store().is_some()
            && let Err(outgrown) = lone::check_map(seat, held)
        {
            return outgrown;
        }
        let (leading, era) = {
            let view = views.borrow_and_update();
            (view.leads.clone(), era(view.standing.term))
        };
        if let Some(abandoned) = held.and_then(|it| stamps::why_abandoned(seat, era, it)) {
            return abandoned;
        }
        let sides = shared.process.sides();
        if let Some(placement) = placing::news(&map, seat, (era, leading), sides) {
            announce(shared, seat, placement).await;
        }
        tokio::select! {
            _ = views.changed() => {}
            _ = digests.changed() => {}
            // Not all news of the sides changes the view.
            () = sleep(WITNESS_TIMEOUT), if era > 0 => {}
        }
    }
}

/// Waits until a node of partition 0 knows that the new partition of `host` alone exists. If that
/// saved commits first, and lost its disk, a rerun of its command would find only the plan.
pub async fn make_known(shared: &Arc<Shared>, seat: &Seat, host: pb::Host) {
    let is_new = |held: &&Placement| (held.generation, held.version) == (0, 0);
    for tries in 0u64.. {
        let map = shared.load_map().await;
        let plan =
            map::placement(&map, seat.partition).filter(is_new).filter(|it| it.partition > 0);
        let Some((plan, first)) = plan.zip(map::live(&map).next()) else { return };
        if tries > 0 {
            shared.show_closed("it is new, and waits to tell a node of partition 0 so".into());
            sleep(WITNESS_TIMEOUT / 4).await;
        }
        let placements =
            Vec::from_iter(correction(seat, 0, vec![host.clone()], Some(plan.clone())));
        let news = &ClusterMap { placements, level: map.level, ..ClusterMap::default() };
        // It counts once it comes back, as it does from a node that could not write it.
        let tell = async |addr: &str| {
            call(shared, addr, seat, 0, news.clone()).await.ok();
            exchange(shared, seat, addr).await
        };
        successes(first.hosts.iter().map(|host| tell(&host.addr)), 1).await;
    }
}

/// Adds `news` to the map of the node in `seat`. Only the whole map says whose witness that node is.
fn take_in(
    file: &map::MapFile,
    news: ClusterMap,
    seat: Option<&Seat>,
) -> std::io::Result<ClusterMap> {
    let mut merged = file.absorb(news)?;
    seat.inspect(|seat| bear_witness(&mut merged, seat));
    file.absorb(merged)
}

/// Calls on the witnesses of a new partition, until its commits need wait for them no longer.
pub async fn seek_witness(shared: &Arc<Shared>, seat: &Seat) -> ! {
    while shared.is_unwitnessed() {
        sleep(WITNESS_TIMEOUT / 4).await;
        if shared.view.borrow().leads.is_some() {
            let map = shared.load_map().await;
            let hosts = map::witnesses(&map, seat.partition).flat_map(|it| &it.hosts);
            successes(hosts.map(|host| exchange(shared, seat, &host.addr)), 1).await;
        }
    }
    std::future::pending().await
}

async fn announce(shared: &Arc<Shared>, seat: &Seat, placement: Placement) {
    let mut others = placement.hosts.clone();
    // Its command may have died. One that finds only the plan would create it again on empty disks.
    if placement.version == 1 && seat.partition != 0 {
        let map = shared.load_map().await;
        others.extend(map::live(&map).take(1).flat_map(|first| first.hosts.clone()));
    }
    others.retain(|it| it.id != seat.id);
    let news =
        ClusterMap { cluster: seat.cluster.clone(), placements: vec![placement], ..<_>::default() };
    if let Err(status) = shared.absorb_map(news).await {
        tracing::warn!("cannot record the partition's nodes: {}", status.message());
    }
    let calls = others.iter().map(|host| exchange_or_log(shared, seat, &host.addr));
    join_all(calls).await;
}

async fn exchange_or_log(shared: &Arc<Shared>, seat: &Seat, addr: &str) {
    if let Err(status) = exchange(shared, seat, addr).await {
        tracing::debug!("cannot compare maps with {addr}: {}", status.message());
    }
}

/// Leaves this node and the one at `addr` with the merge of their maps.
pub async fn exchange(shared: &Arc<Shared>, seat: &Seat, addr: &str) -> Result<(), Status> {
    let digest = *shared.map.digest.borrow();
    let Some(theirs) = call(shared, addr, seat, digest, <_>::default()).await? else {
        return Ok(());
    };
    let their_digest = map::digest(&theirs);
    let merged = shared.absorb_map(ClusterMap { cluster: seat.cluster.clone(), ..theirs }).await?;
    if map::digest(&merged) != their_digest {
        call(shared, addr, seat, map::digest(&merged), merged).await?;
    }
    Ok(())
}

/// Gives a node news, and brings back its map unless that has `digest`.
async fn call(
    shared: &Shared,
    addr: &str,
    seat: &Seat,
    digest: u64,
    news: ClusterMap,
) -> Result<Option<ClusterMap>, Status> {
    Ok(ask(shared, addr, seat, digest, news).await?.map)
}

async fn ask(
    shared: &Shared,
    addr: &str,
    seat: &Seat,
    digest: u64,
    news: ClusterMap,
) -> Result<pb::GossipResponse, Status> {
    let (level, placements, regions) = (news.level().number(), news.placements, news.regions);
    let cluster = seat.cluster.clone();
    let request = pb::GossipRequest {
        version: PROTOCOL_VERSION,
        cluster,
        digest,
        placements,
        level,
        regions,
        highest: Level::HIGHEST.number(),
    };
    let call = |channel| async { PeerClient::new(channel).gossip(request).await };
    shared.peers.call(addr, CALL_TIMEOUT, call).await
}

/// The other side of [`exchange`].
pub async fn answer(
    shared: &Arc<Shared>,
    request: pb::GossipRequest,
) -> Result<pb::GossipResponse, Status> {
    let pb::GossipRequest { version, cluster, digest, placements, level, regions, highest } =
        request;
    check_version(version)?;
    seat::check_cluster(shared.seat()?, cluster.as_ref())?;
    if !shared.concession.lets_it_speak().await {
        return Err(Status::unavailable("this node has been replaced, and is stopping"));
    }
    if !placements.is_empty() {
        super::releases::check_news((level, highest), shared.map.load().level())?;
        shared.absorb_map(ClusterMap { cluster, placements, level, regions }).await?;
    }
    let differs = *shared.map.digest.borrow() != digest;
    let map = differs.then(|| ClusterMap::clone(&shared.map.load()));
    Ok(pb::GossipResponse { map, time_micros: Some(shared.env.clock.wall_micros()) })
}

impl Shared {
    /// Whether its partition is new, and no node outside it is known to have heard of it.
    pub(super) fn is_unwitnessed(&self) -> bool {
        let Some(seat) = self.seat.get().filter(|_| !self.witnessed.initialized()) else {
            return false;
        };
        let waits =
            map::placement(&self.map.load(), seat.partition).is_some_and(|it| it.unwitnessed);
        if !waits {
            let _ = self.witnessed.set(());
        }
        waits
    }

    /// Tells the replica of the level, of any catalogue and of any forced recovery that the map shows.
    pub(super) fn brief_replica(&self) {
        let map = self.map.load();
        let Some(seat) = self.seat.get().filter(|seat| seat.cluster == map.cluster) else { return };
        self.process.note_level(map.level());
        if seat.partition == map::CATALOGUE {
            self.process.note_own_witness();
        }
        if let Some(catalogue) = catalogue::find(&map, seat) {
            self.process.note_catalogue(catalogue.generation, catalogue.era);
        }
        if let Some(order) = &map.regions {
            self.process.note_regions(regions::for_replicas(order));
        }
        let lead_in = self.settings.lead_in.as_deref();
        self.process.note_home_zone(super::zones::home(&map, seat.partition, lead_in));
        let own = map::placement(&map, seat.partition);
        if let Some(own) = own.filter(|own| own.generation == seat.generation) {
            self.process.note_sides(map::sides_of([own]));
            self.process.note_era(stamps::open_era(own));
        }
    }

    pub(super) async fn load_map(self: &Arc<Self>) -> Arc<ClusterMap> {
        let shared = self.clone();
        blocking(move || shared.map.load()).await
    }

    pub(super) async fn absorb_map(
        self: &Arc<Self>,
        map: ClusterMap,
    ) -> Result<ClusterMap, Status> {
        let shared = self.clone();
        let merged = blocking(move || take_in(&shared.map, map, shared.seat.get())).await;
        self.brief_replica();
        merged.map_err(|error| Status::internal(format!("cannot write the map: {error}")))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures_util::FutureExt;
    use futures_util::stream::BoxStream;
    use shardroot_store::Store;
    use shardroot_wire::pb::peer_server::{Peer, PeerServer};
    use tonic::service::RoutesBuilder;
    use tonic::{Request, Response, Streaming};

    use super::super::{Member, Settings};
    use super::*;
    use crate::{Config, Listener, Replica, Standing};

    type Answers<T> = Result<Response<BoxStream<'static, Result<T, Status>>>, Status>;

    /// A leader that writes a new member into its map only after that has fetched it.
    #[derive(Clone)]
    struct Late(Seat, Arc<AtomicUsize>, String);

    #[tonic::async_trait]
    impl Peer for Late {
        type LinkStream = BoxStream<'static, Result<pb::Envelope, Status>>;
        type FetchStream = BoxStream<'static, Result<pb::Chunk, Status>>;

        async fn pass_on(
            &self,
            _: Request<pb::PoolCall>,
        ) -> Result<Response<pb::PoolReply>, Status> {
            Err(Status::unimplemented(""))
        }

        async fn link(&self, _: Request<Streaming<pb::Envelope>>) -> Answers<pb::Envelope> {
            unreachable!("it is only asked for its map")
        }

        async fn fetch(&self, _: Request<Streaming<pb::FetchRequest>>) -> Answers<pb::Chunk> {
            unreachable!("it is only asked for its map")
        }

        async fn exchange_voters(
            &self,
            _: Request<pb::VotersRequest>,
        ) -> Result<Response<pb::Voters>, Status> {
            unreachable!("it is only asked for its map")
        }

        async fn gossip(
            &self,
            _: Request<pb::GossipRequest>,
        ) -> Result<Response<pb::GossipResponse>, Status> {
            // The first call asks whether the member has left, and the second fetches.
            let is_written = self.1.fetch_add(1, Ordering::Relaxed) >= 2;
            let Seat { id, addr, cluster, .. } = self.0.clone();
            let hosts = Vec::from_iter(is_written.then(|| pb::Host { id, addr, ..<_>::default() }));
            let placement = Placement { version: 1 + hosts.len() as u64, hosts, ..<_>::default() };
            let map = Some(ClusterMap { cluster, placements: vec![placement], ..<_>::default() });
            Ok(Response::new(pb::GossipResponse { map, time_micros: None }))
        }
    }

    #[tonic::async_trait]
    impl Replica for Late {
        fn store(&self) -> Option<Store> {
            None
        }

        fn standing(&self) -> Standing {
            Standing { addr: self.2.as_str().into(), ..Standing::default() }
        }

        async fn read_barrier(&self) -> Result<(), String> {
            unreachable!("it is only asked for its map")
        }

        fn add_services(&self, routes: &mut RoutesBuilder) {
            routes.add_service(PeerServer::new(self.clone()));
        }
    }

    fn blank(dir: &std::path::Path, addr: &str) -> Arc<Shared> {
        let cluster = Some("c".into());
        let settings =
            Settings { cluster, advertise: addr.into(), fetch_rate: 1, ..Settings::default() };
        Member::open(shardroot_store::env::Env::os(dir), Default::default(), settings).unwrap().0
    }

    /// A [`Late`] that runs, and the count of its calls.
    async fn late(seat: &Seat) -> (crate::Node, Arc<AtomicUsize>) {
        let config = Config { listen: "127.0.0.1:0".parse().unwrap(), ..Config::default() };
        let (listener, calls) = (Listener::bind(config).await.unwrap(), Arc::default());
        let late = Late(seat.clone(), Arc::clone(&calls), listener.addr().to_string());
        (listener.serve(Arc::new(late)), calls)
    }

    #[tokio::test]
    async fn a_node_takes_its_seat_with_a_map_that_names_it() {
        let (dir, addr) = (tempfile::tempdir().unwrap(), "127.0.0.1:1".to_owned());
        let shared = blank(dir.path(), &addr);
        let cluster = Some(pb::ClusterId { name: "c".into(), nonce: 1 });
        let seat = Seat { cluster, addr, id: 1, ..Seat::default() };
        let leader = late(&seat).await.0;

        shared.join(&leader.addr().to_string(), seat.clone(), true).await.unwrap();
        assert!(map::host(&*shared.load_map().await, &seat).is_some());
    }

    #[tokio::test]
    async fn a_recreation_that_is_outranked_exits_only_once_the_other_knows_of_it() {
        let (dir, cluster) = (tempfile::tempdir().unwrap(), Some(pb::ClusterId::default()));
        let shared = blank(dir.path(), "127.0.0.1:1");
        let seat = Seat { cluster: cluster.clone(), generation: 5, ..Seat::default() };
        let (other, calls) = late(&seat).await;
        let hosts = vec![pb::Host { addr: other.addr().to_string(), ..<_>::default() }];
        let own = Placement { generation: 5, version: 1, succeeds: vec![0], ..<_>::default() };
        let placements = vec![Placement { generation: 9, hosts, ..own.clone() }, own];
        shared
            .absorb_map(ClusterMap { cluster, placements, level: 5, regions: None })
            .await
            .unwrap();

        assert!(publish(&shared, &seat).await.contains("created again"));
        assert_eq!(
            calls.load(Ordering::Relaxed),
            2,
            "one call fetches its map, and one gives it ours"
        );
    }

    #[test]
    fn a_silent_witness_is_awaited_only_while_too_few_have_answered() {
        let heard = |answers: [Option<bool>; 3]| {
            let call = async |answer: Option<bool>| match answer {
                Some(is_up) => is_up.then_some(()).ok_or_else(|| Status::unavailable("refused")),
                None => std::future::pending().await,
            };
            successes(answers.into_iter().map(call), 2).now_or_never()
        };
        assert_eq!(heard([None, Some(true), Some(true)]), Some(2));
        assert_eq!(heard([None, Some(false), Some(true)]), None);
        assert_eq!(heard([Some(false), Some(false), Some(true)]), Some(1));
    }

    #[test]
    fn a_witness_vouches_for_a_partition_that_announces_only_itself() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Arc::new(shardroot_store::disk::OsDisk::new(dir.path()));
        let (file, seat) = (map::MapFile::open(disk).unwrap(), Seat::default());
        let hear = |partition| {
            let new =
                Placement { partition, version: 1, unwitnessed: true, ..Placement::default() };
            take_in(
                &file,
                ClusterMap { cluster: None, placements: vec![new], ..<_>::default() },
                Some(&seat),
            )
            .unwrap()
        };
        hear(0);
        assert!(hear(1).placements.iter().map(|it| it.unwitnessed).eq([true, false]));
    }
}
