//! Brings a closed store up to a peer's, by fetching only what it lacks.
//!
//! The peer pins one root and goes on committing. What has been staged survives a failure or a
//! restart and is used by the next try, whichever peer and root that has.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use shardroot_store::ShardId;
use shardroot_store::image::{Image, Request, Source, Staging};
use shardroot_store::observer::Observer;
use shardroot_wire::pb::peer_client::PeerClient;
use shardroot_wire::pb::{Chunk, FetchRequest, Host, Seat};
use shardroot_wire::status_of;
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use super::pace::Pace;
use super::{PEER_MESSAGE_BYTES, Shared, blocking, map};

/// The size of one request.
const CHUNK_BYTES: u64 = 1 << 20;
/// How many chunks a source reads at once, and how many a fetcher writes at once.
const READERS: usize = 2;
const WRITERS: usize = 8;
/// How long a source may take over one chunk. Its connection's pings do not notice a hung disk.
const PATIENCE: Duration = Duration::from_secs(60);

/// Pins this node's store, and gives its image and then the answer to each of `requests`.
pub async fn serve(
    shared: &Arc<Shared>,
    only_if_serving: bool,
    requests: Streaming<FetchRequest>,
) -> Result<impl Stream<Item = Result<Chunk, Status>> + use<>, Status> {
    let inbox = shared.inbox()?;
    if only_if_serving && shared.view.borrow().serving().is_none() {
        return Err(Status::unavailable("it is recovering too"));
    }
    let env = shared.env.clone();
    let (source, image) = blocking(move || {
        let snapshot = Observer::open_in(env, Default::default())?.snapshot()?;
        let source = Source::new(snapshot.in_turns()?);
        let image = source.image().encode();
        Ok((Arc::new(source), image))
    })
    .await
    .map_err(status_of)?;
    let read = move |request: FetchRequest| {
        let (source, inbox) = (source.clone(), inbox.clone());
        async move {
            let read = blocking(move || source.read(&Request::decode(&request.parts)?)).await;
            if let Err(shardroot_store::Error::Damaged { shard: Some(shard), .. }) = read {
                inbox.repair(shard);
            }
            read.map_err(status_of)
        }
    };
    let data = stream::iter([Ok(image)]).chain(requests.map_ok(read).try_buffered(READERS));
    Ok(data.map_ok(|data| Chunk { data: data.into() }))
}

/// Installs the image of `from`, or failing that of any peer that serves. The error says what
/// went wrong with each.
pub async fn fetch(
    shared: &Arc<Shared>,
    seat: &Seat,
    from: Option<Host>,
    damaged: &[ShardId],
) -> Result<(), String> {
    let map = shared.load_map().await;
    let others = map::placement(&map, seat.partition).into_iter().flat_map(|it| &it.hosts);
    let chosen = |host: &Host| from.as_ref().is_some_and(|from| from.id == host.id);
    let others = others.filter(|host| host.id != seat.id && !chosen(host));
    let mut failures = Vec::new();
    for host in from.iter().chain(others).collect::<Vec<_>>() {
        let hello = Some(super::hello(seat, host.id, &host.addr));
        let opening = FetchRequest { hello, only_if_serving: !chosen(host), ..<_>::default() };
        match fetch_from(shared, &host.addr, opening, damaged.to_vec()).await {
            Ok(()) => return Ok(()),
            Err(status) => failures.push(format!("{} ({})", host.addr, status.message())),
        }
    }
    Err(format!("cannot fetch from a peer: tried [{}]", failures.join(", ")))
}

async fn fetch_from(
    shared: &Arc<Shared>,
    addr: &str,
    opening: FetchRequest,
    damaged: Vec<ShardId>,
) -> Result<(), Status> {
    let started = Instant::now();
    let (asks, mut asked) = mpsc::channel(1);
    let outgoing = stream::iter([opening]).chain(stream::poll_fn(move |it| asked.poll_recv(it)));
    let mut client =
        PeerClient::new(shared.dial(addr)?).max_decoding_message_size(PEER_MESSAGE_BYTES);
    let mut chunks = patiently(client.fetch(outgoing)).await?.into_inner();
    let image = Image::decode(&next(&mut chunks).await?.data).map_err(status_of)?;
    let (env, seq, repaired) = (shared.env.clone(), image.head().seq, damaged.clone());
    let staging =
        blocking(move || Staging::begin(&env, image, &damaged)).await.map_err(status_of)?;
    let staging = Arc::new(staging);
    let requests = staging.requests(CHUNK_BYTES);
    let total: u64 = requests.iter().map(Request::bytes).sum();
    tracing::info!("fetching {total} bytes from {addr}, to reach seq {seq}");

    let ask = async {
        let mut pace = Pace::new(shared.settings.fetch_rate);
        for request in &requests {
            tokio::time::sleep(pace.book(request.bytes())).await;
            let parts = request.encode().into();
            // If the stream broke, the other half has the reason.
            let _ = asks.send(FetchRequest { parts, ..<_>::default() }).await;
        }
        Ok(())
    };
    let show = |done| {
        let detail = format!("it is fetching from {addr}: {} of {} MiB", done >> 20, total >> 20);
        // Nobody needs waking for this.
        shared.view.send_if_modified(|view| view.standing.detail.replace(detail.into()).is_none());
    };
    tokio::try_join!(ask, stage(&staging, &requests, chunks, show))?;
    let staging = Arc::into_inner(staging).expect("every write has ended");
    blocking(move || staging.install()).await.map_err(status_of)?;
    shared.damage.lock().retain(|shard, _| !repaired.contains(shard));
    tracing::info!("installed seq {seq} from {addr} in {:.1?}", started.elapsed());
    Ok(())
}

/// Writes the answer to each of `requests`, and reports the bytes done so far.
async fn stage(
    staging: &Arc<Staging>,
    requests: &[Request],
    mut chunks: Streaming<Chunk>,
    show: impl Fn(u64),
) -> Result<(), Status> {
    let mut writes = tokio::task::JoinSet::new();
    let mut done = 0;
    let staged = async {
        for request in requests {
            show(done);
            done += request.bytes();
            let (staging, request, chunk) =
                (staging.clone(), request.clone(), next(&mut chunks).await?);
            writes.spawn_blocking(move || staging.put(&request, &chunk.data).map_err(status_of));
            if writes.len() == WRITERS {
                writes.join_next().await.expect("there are some").expect("a writer's panic")?;
            }
        }
        Ok(())
    }
    .await;
    // Also after a failure, since a write that is still running holds the directory's lock.
    writes.join_all().await.into_iter().chain([staged]).collect()
}

async fn next(chunks: &mut Streaming<Chunk>) -> Result<Chunk, Status> {
    patiently(chunks.message()).await?.ok_or_else(|| Status::unavailable("it stopped"))
}

async fn patiently<T>(call: impl Future<Output = Result<T, Status>>) -> Result<T, Status> {
    tokio::time::timeout(PATIENCE, call).await.map_err(|_| Status::unavailable("it stalled"))?
}
