//! Commits, one at a time and on streams.
//!
//! Each is forwarded to the store, so its root is not returned by the callback. The reply has a
//! [`Label`], and the connection returns the root once it has written that reply.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::TryStreamExt;
use shardroot_store::{
    Bytes, Cause, Charge, Commit, CommitError, Outcome, Receipt, Recipient, Store, Stream, Use,
};
use shardroot_wire::{Malformed, ReceivedBatch, commit_status, pb, trailers};
use tokio::sync::oneshot;
use tokio::task::yield_now;
use tokio::time::timeout;
use tonic::metadata::MetadataValue;
use tonic::{Code, Response, Status};

use super::outbox::{Outbox, Replies};
use super::queue;
use super::{Service, stopped};
use crate::net::{Carried, Label, Requests};

/// How long a lone commit waits for room before it is turned away.
const PATIENCE: Duration = Duration::from_millis(100);

/// A stream that has taken this many bytes lets the thread's other work run, and polls the sockets.
/// Otherwise one with a backlog would keep other streams, replies and Raft waiting for all of it.
const TURN_BYTES: usize = 128 << 10;

/// Commits that were taken together. It holds their room until the last is answered.
struct Taken {
    service: Arc<Service>,
    at: Instant,
    _room: Charge,
}

impl Drop for Taken {
    fn drop(&mut self) {
        self.service.metrics.commit_seconds.observe(self.at.elapsed().as_secs_f64());
    }
}

/// The commits of one message on a stream.
struct Message {
    outbox: Arc<Outbox>,
    _taken: Taken,
}

impl Recipient for Message {
    fn take(&self, position: u64, outcome: Outcome) {
        self.outbox.push(position, outcome);
    }

    fn flush(&self) {
        self.outbox.flush();
    }
}

impl Service {
    pub(super) async fn commit(
        self: &Arc<Self>,
        request: pb::CommitRequest,
    ) -> Result<Response<pb::Receipt>, Status> {
        let commit = request.commit.ok_or(Malformed("a request needs a commit"));
        let commit = commit.and_then(|commit| commit.attempt(request.fence));
        let commit = commit.map_err(|malformed| commit_status(&invalid(malformed)))?;
        let label = Label::default();
        let outcome = match self.for_commits(&request.header.unwrap_or_default()).await {
            Ok(store) => {
                self.submit(&store, commit).await.inspect(|&Receipt { root_seq, .. }| {
                    label.set(Some(Carried { delivery: store.delivery(), root_seq }));
                })
            }
            Err(status) if status.code() == Code::Unavailable => {
                Err(not_run(&commit, Cause::NotLeader, status.message()))
            }
            // The caller means another store, so the code tells it not to retry here.
            Err(status) => return Err(marked(status, &not_run(&commit, Cause::Unreachable, ""))),
        };
        self.metrics.count_commit(&outcome);
        let receipt = outcome.map_err(|error| self.redirect(commit_status(&error)))?;
        let mut response = Response::new(receipt.into());
        response.extensions_mut().insert(label);
        Ok(response)
    }

    async fn submit(self: &Arc<Self>, store: &Store, mut commit: Commit) -> Outcome {
        let cost = queue::cost(commit.bytes(), 1, commit.ops.len() + commit.conditions.len());
        let Ok(taken) = timeout(PATIENCE, self.take(store, cost)).await else {
            return Err(not_run(&commit, Cause::Overloaded, "the node's queue is full: slow down"));
        };
        self.deeds.placer(store).place(&mut commit)?;
        let (reply, outcome) = oneshot::channel();
        store.forward(commit, move |outcome| {
            reply.send(outcome).ok();
            drop(taken);
        });
        let lost = |_| Err(CommitError::Unknown(Cause::Closed, "the store has closed".into()));
        outcome.await.unwrap_or_else(lost)
    }

    pub fn commit_stream(self: &Arc<Self>, batches: Requests<Bytes>) -> Replies {
        let (outbox, replies) = Outbox::new(self.clone());
        let service = self.clone();
        tokio::spawn(async move {
            let end = tokio::select! {
                biased;
                () = outbox.halted() => Err(Status::unavailable("a commit is undecided: resend")),
                () = service.stopping.cancelled() => Err(stopped()),
                end = service.pump(batches, &outbox) => end,
            };
            outbox.end(end.map_err(|status| service.redirect(status)));
        });
        replies
    }

    /// Submits a stream's commits in order. It pushes back by not reading.
    async fn pump(
        self: &Arc<Self>,
        mut batches: Requests<Bytes>,
        outbox: &Arc<Outbox>,
    ) -> Result<(), Status> {
        // A stream stays with the store and the fence that it began under.
        let mut bound: Option<(Stream, u64)> = None;
        let mut turn = 0;
        while let Some(message) = batches.try_next().await? {
            let (bytes, mut batch) = (message.len(), ReceivedBatch::split(message)?);
            let store = self.for_commits(batch.head.header.get_or_insert_default()).await;
            let unknown = CommitError::Unknown(Cause::Unreachable, String::new());
            let store = store.map_err(|status| marked(status, &unknown))?;
            let (stream, first_fence) = bound.get_or_insert_with(|| bind(&store));
            if store.fence() != *first_fence {
                return Err(Status::unavailable("the leader has changed: resend"));
            }
            outbox.delivery.get_or_init(|| store.delivery());
            let fence = batch.head.fence.unwrap_or(*first_fence);
            let (count, parts) = (batch.count(), batch.parts);
            let taken = self.take(&store, queue::cost(bytes, count, parts - count)).await;

            let (first, placer) = (outbox.expect(count), self.deeds.placer(&store));
            let recipient = Arc::new(Message { outbox: outbox.clone(), _taken: taken });
            stream.forward(first..first + count as u64, recipient, move |position, commit| {
                let taken = batch.take((position - first) as usize, fence, commit);
                let taken = taken.map_err(invalid).and_then(|()| placer.place(commit));
                let answer = |error| {
                    outbox.push(position, Err(error));
                    outbox.flush();
                };
                taken.map_err(answer).is_ok()
            });
            outbox.wait_for_reader().await;
            turn += bytes;
            if turn >= TURN_BYTES {
                turn = 0;
                yield_now().await;
            }
        }
        Ok(())
    }

    async fn take(self: &Arc<Self>, store: &Store, cost: u64) -> Taken {
        let at = Instant::now();
        Taken { _room: store.memory().charge(Use::Commits, cost).await, service: self.clone(), at }
    }
}

fn bind(store: &Store) -> (Stream, u64) {
    (store.stream(), store.fence())
}

/// Only the store can tell whether an earlier attempt under an identity was applied.
fn not_run(commit: &Commit, cause: Cause, why: &str) -> CommitError {
    let error = if commit.id.is_some() { CommitError::Unknown } else { CommitError::Refused };
    error(cause, why.into())
}

/// Says that the node itself has turned an attempt away, which a status alone does not.
fn marked(mut status: Status, verdict: &CommitError) -> Status {
    status.metadata_mut().insert(trailers::ERROR, MetadataValue::from_static(verdict.kind()));
    status
}

fn invalid(malformed: Malformed) -> CommitError {
    CommitError::Invalid(malformed.to_string())
}
