//! Brings a closed store up to a peer's, by fetching only what it lacks.
//!
//! The peer pins one root and goes on committing. What has been staged survives a failure or a
//! restart and is used by the next try, whichever peer and root that has.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::vec;

use futures_util::future::try_join_all;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shardroot_replication::{FIRST_GEAR, TOP_GEAR};
use shardroot_store::ShardId;
use shardroot_store::image::{Image, Request, Staging};
use shardroot_wire::pb::peer_client::PeerClient;
use shardroot_wire::pb::{Chunk, FetchRequest, Host, Seat};
use shardroot_wire::status_of;
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use super::pace::Pace;
use super::{PEER_MESSAGE_BYTES, Shared, blocking, map};

/// The size of one request.
const CHUNK_BYTES: u64 = 512 << 10;
/// The most connections. Networks limit each one, and a distant one idles between its requests.
const LINES: usize = 8;
/// How many neighbouring requests a connection takes at a time.
const RUN: usize = 16;
/// How many chunks are written at once. One may hold a hundred small files, each with its own sync.
const WRITERS: usize = 32;
/// How long a source may take over one chunk. Its connection's pings do not notice a hung disk.
const PATIENCE: Duration = Duration::from_secs(60);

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
    let (first, Chunk { data, pin, .. }) = Line::open(shared, addr, opening.clone()).await?;
    let image = Image::decode(&data).map_err(status_of)?;
    let (env, seq, repaired) = (shared.env.clone(), image.head().seq, damaged.clone());
    let staging =
        blocking(move || Staging::begin(&env, image, &damaged)).await.map_err(status_of)?;
    let staging = Arc::new(staging);
    let requests = staging.requests(CHUNK_BYTES);
    let total: u64 = requests.iter().map(Request::bytes).sum();
    tracing::info!("fetching {total} bytes from {addr}, to reach seq {seq}");

    let joining = FetchRequest { pin, ..opening };
    let more =
        (1..LINES.min(requests.len() / RUN)).map(|_| Line::open(shared, addr, joining.clone()));
    let lines = try_join_all(more).await?.into_iter().map(|(line, _)| line).chain([first]);
    let pace = Pace::new(shared.settings.fetch_rate);
    let errands = Mutex::new(Errands { requests: requests.into_iter(), pace, gear: FIRST_GEAR });
    let answers = stream::select_all(lines.map(|line| line.carry(&errands).boxed()));
    let show = |done| {
        let detail = format!("it is fetching from {addr}: {} of {} MiB", done >> 20, total >> 20);
        // Nobody needs waking for this.
        shared.view.send_if_modified(|view| view.standing.detail.replace(detail.into()).is_none());
    };
    stage(&staging, answers, show).await?;
    let staging = Arc::into_inner(staging).expect("every write has ended");
    blocking(move || staging.install()).await.map_err(status_of)?;
    shared.damage.lock().retain(|shard, _| !repaired.contains(shard));
    tracing::info!("installed seq {seq} from {addr} in {:.1?}", started.elapsed());
    Ok(())
}

/// Writes each answer, and reports the bytes done so far.
async fn stage(
    staging: &Arc<Staging>,
    mut answers: impl Stream<Item = Result<(Request, Chunk), Status>> + Unpin,
    show: impl Fn(u64),
) -> Result<(), Status> {
    let mut writes = tokio::task::JoinSet::new();
    let mut done = 0;
    let staged = async {
        while let Some((request, chunk)) = answers.try_next().await? {
            done += request.bytes();
            show(done);
            let staging = staging.clone();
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

/// What is still to be asked for, and how fast.
struct Errands {
    requests: vec::IntoIter<Request>,
    pace: Pace,
    /// The last that the source named.
    gear: u32,
}

impl Errands {
    /// Books `request`, and says how long to wait before sending it.
    fn book(&mut self, request: &Request) -> Duration {
        let gear = self.gear.clamp(FIRST_GEAR, TOP_GEAR);
        self.pace.book(request.bytes() * u64::from(TOP_GEAR) / u64::from(gear))
    }
}

/// One connection to the source.
struct Line {
    asks: mpsc::UnboundedSender<FetchRequest>,
    chunks: Streaming<Chunk>,
}

impl Line {
    /// Also gives the answer to `opening`.
    async fn open(
        shared: &Shared,
        addr: &str,
        opening: FetchRequest,
    ) -> Result<(Self, Chunk), Status> {
        let (asks, mut asked) = mpsc::unbounded_channel();
        let outgoing =
            stream::iter([opening]).chain(stream::poll_fn(move |it| asked.poll_recv(it)));
        let mut client =
            PeerClient::new(shared.dial(addr)?).max_decoding_message_size(PEER_MESSAGE_BYTES);
        let chunks = patiently(client.fetch(outgoing)).await?.into_inner();
        let mut line = Self { asks, chunks };
        line.next().await.map(|first| (line, first))
    }

    /// Takes a run of requests whenever it is free, and gives each with its answer.
    fn carry(
        self,
        errands: &Mutex<Errands>,
    ) -> impl Stream<Item = Result<(Request, Chunk), Status>> {
        let runs =
            std::iter::repeat_with(|| Vec::from_iter(errands.lock().requests.by_ref().take(RUN)));
        let requests = runs.take_while(|run| !run.is_empty()).flatten();
        stream::try_unfold((self, requests), move |(mut line, mut requests)| async move {
            let Some(request) = requests.next() else { return Ok(None) };
            let wait = errands.lock().book(&request);
            tokio::time::sleep(wait).await;
            // If the stream broke, its other half has the reason.
            let _ =
                line.asks.send(FetchRequest { parts: request.encode().into(), ..<_>::default() });
            let chunk = line.next().await?;
            errands.lock().gear = chunk.gear;
            Ok(Some(((request, chunk), (line, requests))))
        })
    }

    async fn next(&mut self) -> Result<Chunk, Status> {
        patiently(self.chunks.message()).await?.ok_or_else(|| Status::unavailable("it stopped"))
    }
}

async fn patiently<T>(call: impl Future<Output = Result<T, Status>>) -> Result<T, Status> {
    tokio::time::timeout(PATIENCE, call).await.map_err(|_| Status::unavailable("it stalled"))?
}
