//! Reads. One that the cache can answer runs where it arrived, and any other on a blocking thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{FutureExt, TryStreamExt};
use prost::Message;
use shardroot_store::{Read, Reads, Store, limits};
use shardroot_wire::{parse_all, pb, status_of};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use super::{Service, blocking};
use crate::net::Requests;

/// The most reads that may wait for the disk at once.
pub(super) const COLD_THREADS: usize = 128;
/// The most of those for one stream. It also bounds what a caller that stops reading can hold.
const COLD_PER_STREAM: usize = 32;
/// How long a read waits for one of those threads before it is turned away.
const PATIENCE: Duration = Duration::from_secs(1);
/// The size at which a stream stops gathering queries for one barrier, or replies for one message.
const GATHER_BYTES: usize = 256 << 10;

type Sender = super::Sender<pb::AnswerBatch>;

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
            None => self.read_cold(store, reads).await?,
        };
        self.metrics.read_seconds.observe(started.elapsed().as_secs_f64());
        Ok(answers.into())
    }

    pub fn read_stream(
        self: &Arc<Self>,
        batches: Requests<pb::ReadBatch>,
    ) -> ReceiverStream<Result<pb::AnswerBatch, Status>> {
        self.spawn_stream(async |service, sender| service.answer_all(batches, &sender).await)
    }

    async fn answer_all(
        self: Arc<Self>,
        mut batches: Requests<pb::ReadBatch>,
        sender: &Sender,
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
            self.answer_batch(&store, batch.queries, sender, &cold).await;
            self.metrics.read_seconds.observe(started.elapsed().as_secs_f64());
        }
        Ok(())
    }

    async fn answer_batch(
        self: &Arc<Self>,
        store: &Store,
        queries: Vec<pb::Query>,
        sender: &Sender,
        cold: &Arc<Semaphore>,
    ) {
        let (mut replies, mut bytes) = (Vec::with_capacity(queries.len()), 0);
        for pb::Query { tag, reads } in queries {
            let tried =
                parse(reads).and_then(|reads| Ok((self.read_cached(store, &reads)?, reads)));
            let answered = match tried {
                Ok((Some(answers), _)) => Ok(answers),
                Err(status) => Err(status),
                Ok((None, reads)) => {
                    let turn = cold.clone().acquire_owned().await;
                    let (service, store, sender) = (self.clone(), store.clone(), sender.clone());
                    tokio::spawn(async move {
                        send(&sender, vec![reply(tag, service.read_cold(store, reads).await)])
                            .await;
                        drop(turn);
                    });
                    continue;
                }
            };
            bytes += replies.push_mut(reply(tag, answered)).encoded_len();
            if bytes >= GATHER_BYTES {
                send(sender, std::mem::take(&mut replies)).await;
                bytes = 0;
            }
        }
        send(sender, replies).await;
    }

    fn read_cached(&self, store: &Store, reads: &[Read]) -> Result<Option<Reads>, Status> {
        self.metrics.reads.inc();
        store.read_cached(reads).map_err(status_of)
    }

    async fn read_cold(&self, store: Store, reads: Vec<Read>) -> Result<Reads, Status> {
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

async fn send(sender: &Sender, replies: Vec<pb::Reply>) {
    if !replies.is_empty() {
        sender.send(Ok(pb::AnswerBatch { replies })).await.ok();
    }
}
