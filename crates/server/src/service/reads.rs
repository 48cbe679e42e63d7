//! Reads. One that the cache can answer runs where it arrived, and any other on a blocking thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{FutureExt, TryStreamExt};
use prost::Message;
use shardroot_store::{Bytes, Read, Reads, Store, limits};
use shardroot_wire::{parse_all, pb, status_of};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use super::{Service, blocking};
use crate::net::outflow::{Outflow, SMALL_ANSWER, holding, no_room};
use crate::net::{Requests, frame};

/// The most reads that may wait for the disk at once.
pub(super) const COLD_THREADS: usize = 128;
/// The most of those for one stream.
const COLD_PER_STREAM: usize = 32;
/// How long a read waits for one of those threads before it is turned away.
const PATIENCE: Duration = Duration::from_secs(1);
/// The size at which a stream stops gathering queries for one barrier, or replies for one message.
const GATHER_BYTES: usize = 256 << 10;
/// Another task is worth waking for this many queries.
const SHARE_QUERIES: usize = 64;
const MOST_SHARES: usize = 8;
/// The most bytes of large answers that one stream's caller may leave unread.
const UNREAD_PER_STREAM: usize = 32 << 20;
/// How long a large answer waits while other streams' fill the node.
const ROOM_PATIENCE: Duration = Duration::from_secs(2);
/// The most entries in one request's scans. A tiny entry takes a hundred times its size in memory.
const SCAN_ENTRIES: usize = 1 << 20;

/// Where a stream's replies go.
#[derive(Clone)]
struct Outlet {
    sender: super::Sender<Bytes>,
    unread: Outflow,
}

impl Service {
    pub(super) async fn read(
        &self,
        header: Option<pb::Header>,
        reads: Vec<pb::Read>,
    ) -> Result<pb::ReadResponse, Status> {
        let (started, reads) = (Instant::now(), parse(reads)?);
        let store = self.for_reads(&header.unwrap_or_default()).await?;
        let answers = match self.read_cached(&store, &reads)? {
            Some(answers) => answers,
            None => self.read_cold(store, reads.into()).await?,
        };
        self.metrics.read_seconds.observe(started.elapsed().as_secs_f64());
        Ok(answers.into())
    }

    pub fn read_stream(
        self: &Arc<Self>,
        batches: Requests<pb::ReadBatch>,
    ) -> ReceiverStream<Result<Bytes, Status>> {
        let unread = Outflow::new(UNREAD_PER_STREAM);
        self.spawn_stream(async |service, sender| {
            service.answer_all(batches, &Outlet { sender, unread }).await
        })
    }

    async fn answer_all(
        self: Arc<Self>,
        mut batches: Requests<pb::ReadBatch>,
        outlet: &Outlet,
    ) -> Result<(), Status> {
        let cold = Arc::new(Semaphore::new(COLD_PER_STREAM));
        while let Some(mut batch) = batches.try_next().await? {
            let started = Instant::now();
            // Whatever came during the last barrier shares the next one.
            let mut bytes = batch.encoded_len();
            while bytes < GATHER_BYTES
                && let Some(Some(more)) = batches.try_next().now_or_never().transpose()?
            {
                bytes += more.encoded_len();
                self.serving(&batch.header.unwrap_or_default())?;
                batch.header = more.header;
                batch.queries.extend(more.queries);
            }
            let store = self.for_reads(&batch.header.unwrap_or_default()).await?;
            self.answer_in_shares(&store, batch.queries, outlet, &cold).await;
            self.metrics.read_seconds.observe(started.elapsed().as_secs_f64());
        }
        Ok(())
    }

    /// Spreads a long batch over several tasks, so that one stream is not held to one core.
    async fn answer_in_shares(
        self: &Arc<Self>,
        store: &Store,
        mut queries: Vec<pb::Query>,
        outlet: &Outlet,
        cold: &Arc<Semaphore>,
    ) {
        let share = SHARE_QUERIES.max(queries.len().div_ceil(MOST_SHARES));
        let mut others = JoinSet::new();
        while queries.len() > share {
            let queries = queries.split_off(queries.len() - share);
            let (service, store, outlet, cold) =
                (self.clone(), store.clone(), outlet.clone(), cold.clone());
            others
                .spawn(async move { service.answer_batch(&store, queries, &outlet, &cold).await });
        }
        self.answer_batch(store, queries, outlet, cold).await;
        others.join_all().await;
    }

    async fn answer_batch(
        self: &Arc<Self>,
        store: &Store,
        queries: Vec<pb::Query>,
        outlet: &Outlet,
        cold: &Arc<Semaphore>,
    ) {
        let (mut replies, mut bytes) = (Vec::with_capacity(queries.len()), 0);
        for pb::Query { tag, reads } in queries {
            let tried =
                parse(reads).and_then(|reads| Ok((self.read_cached(store, &reads)?, reads)));
            let (answer, reads) = match tried {
                Ok((Some(answers), reads)) => (reply(tag, Ok(answers)), reads),
                Err(status) => (reply(tag, Err(status)), Vec::new()),
                Ok((None, reads)) => {
                    let turn = cold.clone().acquire_owned().await;
                    let (service, store, outlet) = (self.clone(), store.clone(), outlet.clone());
                    let reads: Arc<[Read]> = reads.into();
                    tokio::spawn(async move {
                        let answer =
                            reply(tag, service.read_cold(store.clone(), reads.clone()).await);
                        service.send_alone(&store, reads, answer, &outlet).await;
                        drop(turn);
                    });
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
                    Some(_) => reply(tag, self.read_cold(store.clone(), reads.clone()).await),
                    None => reply(tag, Err(no_room())),
                };
            }
        }
        outlet.send(vec![answer], room).await;
    }

    fn read_cached(&self, store: &Store, reads: &[Read]) -> Result<Option<Reads>, Status> {
        self.metrics.reads.inc();
        store.read_cached(reads).map_err(status_of)
    }

    async fn read_cold(&self, store: Store, reads: Arc<[Read]>) -> Result<Reads, Status> {
        self.metrics.cold_reads.inc();
        let Ok(thread) = timeout(PATIENCE, self.cold_reads.clone().acquire_owned()).await else {
            return Err(Status::resource_exhausted("overloaded: the disk is behind on reads"));
        };
        blocking(move || (store.read(&reads), thread).0).await
    }
}

/// Parses reads, and shares the largest answer's size among their scans.
fn parse(reads: Vec<pb::Read>) -> Result<Vec<Read>, Status> {
    let mut reads: Vec<Read> = parse_all(reads)?;
    let scans = reads.iter().filter(|read| matches!(read, Read::Scan(_))).count();
    for read in &mut reads {
        if let Read::Scan(scan) = read {
            scan.max_bytes = scan.max_bytes.min(limits::COMMIT_BYTES / scans);
            scan.limit = scan.limit.min(SCAN_ENTRIES / scans);
        }
    }
    Ok(reads)
}

fn reply(tag: u64, answered: Result<Reads, Status>) -> pb::Reply {
    let result = match answered {
        Ok(answers) => pb::reply::Result::Response(answers.into()),
        Err(status) => pb::reply::Result::Failure(status.into()),
    };
    pb::Reply { tag, result: Some(result) }
}

impl Outlet {
    /// Sends `replies` as one message, which holds `room` until the caller has it.
    async fn send(&self, replies: Vec<pb::Reply>, room: impl Send + 'static) {
        if !replies.is_empty() {
            let message = holding(frame(&pb::AnswerBatch { replies }), room);
            self.sender.send(Ok(message)).await.ok();
        }
    }
}
