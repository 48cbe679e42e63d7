//! A stream of reads. Those that need the disk step aside, and the rest are answered in batches.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join;
use futures_util::{FutureExt, TryStreamExt};
use prost::Message;
use shardroot_store::{Bytes, Read, Reads, Scan, Store};
use shardroot_wire::pb;
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, yield_now};
use tokio::time::timeout;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use super::Service;
use super::reads::parse;
use crate::net::outflow::{Outflow, SMALL_ANSWER, holding, no_room};
use crate::net::{Requests, frame};

/// The most of one stream's reads that may wait for the disk at once.
const COLD_PER_STREAM: usize = 32;
/// The bytes that those and the ones in line behind them may take. Only beyond this does a slow
/// disk hold up the stream's other reads.
const COLD_BACKLOG: usize = 4 << 20;
/// About what a query in that line takes, besides its reads.
const COLD_OVERHEAD: usize = 2 << 10;
/// The size at which a stream stops gathering queries for one barrier. Decoded, they take eight times that.
const BATCH_BYTES: usize = 64 << 10;
/// The size at which it stops gathering replies for one message.
const GATHER_BYTES: usize = 256 << 10;
/// Commits and replication share these threads, and get a turn after this many queries.
const TURN_QUERIES: usize = 32;
/// Another task is worth waking for this many queries.
const SHARE_QUERIES: usize = 64;
const MOST_SHARES: usize = 8;
/// The most bytes of large answers that one stream's caller may leave unread.
const UNREAD_PER_STREAM: usize = 32 << 20;
/// How long a large answer waits while other streams' fill the node.
const ROOM_PATIENCE: Duration = Duration::from_secs(2);

/// Where a stream's replies go, and what those on their way may hold.
struct Outlet {
    sender: super::Sender<Bytes>,
    unread: Outflow,
    backlog: Outflow,
    cold_turns: Semaphore,
}

/// Queries that `store` may answer: it shows all that was saved before they came.
struct Cleared {
    store: Store,
    queries: Vec<pb::Query>,
    since: Instant,
}

impl Service {
    pub fn read_stream(
        self: &Arc<Self>,
        batches: Requests<pb::ReadBatch>,
    ) -> ReceiverStream<Result<Bytes, Status>> {
        self.spawn_stream(async |service, sender| {
            service.answer_all(batches, &Arc::new(Outlet::new(sender))).await
        })
    }

    async fn answer_all(
        self: Arc<Self>,
        mut batches: Requests<pb::ReadBatch>,
        outlet: &Arc<Outlet>,
    ) -> Result<(), Status> {
        let mut next = self.next_batch(&mut batches).await;
        while let Some(Cleared { store, queries, since }) = next? {
            let answering = async {
                self.answer_in_shares(&store, queries, outlet).await;
                drop(store);
                self.metrics.read_seconds.observe(since.elapsed().as_secs_f64());
            };
            // A barrier is a wait for other nodes, so the next one starts meanwhile.
            (next, ()) = join(self.next_batch(&mut batches), answering).await;
        }
        Ok(())
    }

    /// Takes whatever has come, which shares one barrier.
    async fn next_batch(
        &self,
        batches: &mut Requests<pb::ReadBatch>,
    ) -> Result<Option<Cleared>, Status> {
        let Some(mut batch) = batches.try_next().await? else { return Ok(None) };
        let (since, mut bytes) = (Instant::now(), batch.encoded_len());
        while bytes < BATCH_BYTES
            && let Some(Some(more)) = batches.try_next().now_or_never().transpose()?
        {
            bytes += more.encoded_len();
            self.serving(&batch.header.unwrap_or_default())?;
            batch.header = more.header;
            batch.queries.extend(more.queries);
        }
        let store = self.for_reads(&batch.header.unwrap_or_default()).await?;
        Ok(Some(Cleared { store, queries: batch.queries, since }))
    }

    /// Spreads a long batch over several tasks, so that one stream is not held to one core.
    async fn answer_in_shares(
        self: &Arc<Self>,
        store: &Store,
        mut queries: Vec<pb::Query>,
        outlet: &Arc<Outlet>,
    ) {
        let share = SHARE_QUERIES.max(queries.len().div_ceil(MOST_SHARES));
        let mut others = JoinSet::new();
        while queries.len() > share {
            let queries = queries.split_off(queries.len() - share);
            let (service, store, outlet) = (self.clone(), store.clone(), outlet.clone());
            others.spawn(async move { service.answer_batch(&store, queries, &outlet).await });
        }
        self.answer_batch(store, queries, outlet).await;
        others.join_all().await;
    }

    async fn answer_batch(
        self: &Arc<Self>,
        store: &Store,
        queries: Vec<pb::Query>,
        outlet: &Arc<Outlet>,
    ) {
        let (mut replies, mut bytes) = (Vec::with_capacity(queries.len()), 0);
        for (count, pb::Query { tag, reads }) in (1usize..).zip(queries) {
            if count.is_multiple_of(TURN_QUERIES) {
                yield_now().await;
            }
            let tried =
                parse(reads).and_then(|reads| Ok((self.read_cached(store, &reads)?, reads)));
            let (answer, reads) = match tried {
                Ok((Some(answers), reads)) => (reply(tag, Ok(answers)), reads),
                Err(status) => (reply(tag, Err(status)), Vec::new()),
                Ok((None, reads)) => {
                    self.answer_later(store, tag, reads, outlet).await;
                    continue;
                }
            };
            let size = answer.encoded_len();
            if size > SMALL_ANSWER {
                self.send_alone(store, reads.into(), answer, outlet).await;
                continue;
            }
            replies.push(answer);
            bytes += size;
            if bytes >= GATHER_BYTES {
                outlet.send(std::mem::take(&mut replies), ()).await;
                bytes = 0;
            }
        }
        outlet.send(replies, ()).await;
    }

    /// Leaves a query that needs the disk to a task of its own.
    async fn answer_later(
        self: &Arc<Self>,
        store: &Store,
        tag: u64,
        reads: Vec<Read>,
        outlet: &Arc<Outlet>,
    ) {
        let (reads, bytes) = detach(reads);
        let place = outlet.backlog.take(COLD_OVERHEAD + bytes).await;
        let (service, store, outlet) = (self.clone(), store.clone(), outlet.clone());
        tokio::spawn(async move {
            let _held = (place, outlet.cold_turns.acquire().await);
            if !outlet.sender.is_closed() {
                let answer = service.reply_cold(tag, &store, &reads).await;
                service.send_alone(&store, reads, answer, &outlet).await;
            }
        });
    }

    /// No node relays on a stream, so its queries may all be passed on.
    async fn reply_cold(&self, tag: u64, store: &Store, reads: &Arc<[Read]>) -> pb::Reply {
        reply(tag, self.read_cold(store.clone(), reads.clone(), &pb::Header::default()).await)
    }

    /// Sends one reply. A large one needs room, in its stream and in the node. Nothing waits for
    /// that with the answer in hand: it is dropped, and read again once there is room.
    async fn send_alone(
        &self,
        store: &Store,
        reads: Arc<[Read]>,
        mut answer: pb::Reply,
        outlet: &Outlet,
    ) {
        let (tag, mut room, mut room_for) = (answer.tag, None, SMALL_ANSWER);
        while let size = answer.encoded_len()
            && size > room_for
        {
            drop(room);
            room = outlet.unread.try_take(size).zip(self.streamed.try_take(size));
            room_for = size;
            if room.is_none() {
                drop(answer);
                let own = outlet.unread.take(size).await;
                let shared = timeout(ROOM_PATIENCE, self.streamed.take(size)).await;
                room = shared.ok().map(|shared| (own, shared));
                answer = match room {
                    Some(_) => self.reply_cold(tag, store, &reads).await,
                    None => reply(tag, Err(no_room())),
                };
            }
        }
        outlet.send(vec![answer], room).await;
    }
}

/// `reads` with keys of their own, which do not keep a whole message in memory; and their size.
fn detach(mut reads: Vec<Read>) -> (Arc<[Read]>, usize) {
    let mut bytes = size_of_val(&reads[..]);
    for read in &mut reads {
        let keys = match read {
            Read::Get { key, .. } => [Some(key), None],
            Read::Scan(Scan { start, end, .. }) => [Some(start), end.as_mut()],
        };
        for key in keys.into_iter().flatten() {
            *key = Bytes::copy_from_slice(key);
            bytes += key.len();
        }
    }
    (reads.into(), bytes)
}

fn reply(tag: u64, answered: Result<Reads, Status>) -> pb::Reply {
    let result = match answered {
        Ok(answers) => pb::reply::Result::Response(answers.into()),
        Err(status) => pb::reply::Result::Failure(status.into()),
    };
    pb::Reply { tag, result: Some(result) }
}

impl Outlet {
    fn new(sender: super::Sender<Bytes>) -> Self {
        let (unread, backlog) = (Outflow::new(UNREAD_PER_STREAM), Outflow::new(COLD_BACKLOG));
        Self { sender, unread, backlog, cold_turns: Semaphore::new(COLD_PER_STREAM) }
    }

    /// Sends `replies` as one message, which holds `room` until the caller has it.
    async fn send(&self, replies: Vec<pb::Reply>, room: impl Send + 'static) {
        if !replies.is_empty() {
            let message = holding(frame(&pb::AnswerBatch { replies }), room);
            self.sender.send(Ok(message)).await.ok();
        }
    }
}
