//! Commits, one at a time and on streams.
//!
//! Each is forwarded to the store, so its root is not returned by the callback. The reply has a
//! [`Label`](crate::net::Label), and the connection returns the root once it has written that reply.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::{Stream, TryStreamExt};
use shardroot_groups::CATALOGUE;
use shardroot_store::{
    Bytes, Cause, Charge, Commit, CommitError, Outcome, Passage, Recipient, Store, Unbound, Use,
};
use shardroot_wire::{Malformed, ReceivedBatch, commit_status, pb, trailers};
use tokio::sync::oneshot;
use tokio::task::yield_now;
use tokio::time::timeout;
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use super::commit_clock::{CommitClock, Groups};
use super::identities::{Reached, mark_identity, receipt_moves};
use super::outbox::{Outbox, Replies};
use super::queue;
use super::{Service, stopped};
use crate::net::{Arrival, Carried, Who};
use crate::pool::Posted;
use crate::runtimes::{Arrivals, seldom};
use crate::shares::{Pass, Share, Usher};

/// How long a lone commit waits for its turn. A short stall of the store must refuse nothing.
const LONGEST_LINE: Duration = Duration::from_secs(1);
/// How long a lone commit whose turn has come waits for room before it is turned away.
const PATIENCE: Duration = Duration::from_millis(100);

/// A stream that has taken this many bytes lets the thread's other work run, and polls the sockets.
/// Otherwise one with a backlog would keep other streams, replies and Raft waiting for all of it.
const TURN_BYTES: usize = 128 << 10;

/// Commits that were taken together. It holds their room until the last is answered.
struct Taken {
    service: Arc<Service>,
    clock: CommitClock,
    _room: Charge,
    posted: Posted,
    pass: Pass,
}

impl Drop for Taken {
    fn drop(&mut self) {
        self.clock.stop(&self.service.metrics);
    }
}

/// The commits of one message on a stream.
struct Message {
    outbox: Arc<Outbox>,
    /// The position of the first.
    first: u64,
    taken: Taken,
    /// Which of them are *unknown* if their group has left.
    follow: Vec<AtomicBool>,
}

impl Recipient for Message {
    fn take(&self, position: u64, mut outcome: Outcome) {
        if let Err(CommitError::Refused(Cause::Overloaded, why)) = &mut outcome
            && self.sheds(position)
        {
            *why = over_share("this group", PATIENCE);
        }
        if self.follow[(position - self.first) as usize].load(Relaxed) {
            outcome = outcome.map_err(unknown_if_moved);
        }
        self.outbox.push(position, outcome);
    }

    fn passed(&self, position: u64, batch: &Passage) {
        self.taken.clock.passed((position - self.first) as usize, batch);
    }

    fn sheds(&self, position: u64) -> bool {
        self.taken.pass.refuses((position - self.first) as usize)
    }

    fn flush(&self) {
        self.outbox.flush();
    }
}

/// A caller may have the catalogue return its root, for observers, but may change nothing there.
fn check_meant(partition: Option<u32>, commit: &Commit) -> Result<(), CommitError> {
    if partition == Some(CATALOGUE) && !(commit.ops.is_empty() && commit.letters.is_empty()) {
        return Err(CommitError::Invalid("the catalogue takes only empty commits".into()));
    }
    Ok(())
}

impl Service {
    pub(super) async fn commit(
        self: &Arc<Self>,
        request: pb::CommitRequest,
        who: &Who,
        share: &Share,
    ) -> Result<(pb::Receipt, Carried), Status> {
        let commit = request.commit.ok_or(Malformed("a request needs a commit"));
        let commit = commit.and_then(|commit| commit.attempt(request.fence));
        let mut commit = commit.map_err(|malformed| commit_status(&invalid(malformed)))?;
        if !who.rest().admits(|| commit.is_keyed()) {
            return Err(maybe_old());
        }
        who.commits(&commit).map_err(Status::permission_denied)?;
        let (mut delivery, mut hold_back) = (None, PATIENCE);
        let header = request.header.unwrap_or_default();
        check_meant(header.partition, &commit).map_err(|error| commit_status(&error))?;
        let outcome = match self.for_commits(&header).await {
            Ok(store) => {
                delivery = Some(store.delivery());
                mark_identity(&mut commit, who, Reached::by(&store));
                self.submit(&store, (commit, header.seen_seq), (who, share), &mut hold_back).await
            }
            Err(status) if status.code() == Code::Unavailable => {
                Err(not_run(&commit, Cause::NotLeader, status.message()))
            }
            // The caller means another store, so the code tells it not to retry here.
            Err(status) => return Err(marked(status, &not_run(&commit, Cause::Unreachable, ""))),
        };
        self.metrics.count_commit(&outcome);
        let receipt = outcome.map_err(|error| self.redirect(status_after(&error, hold_back)))?;
        let delivery = delivery.expect("a store has saved it");
        let carried = Carried { delivery, root_seq: receipt.root_seq };
        Ok((receipt.into(), carried))
    }

    async fn submit(
        self: &Arc<Self>,
        store: &Store,
        (mut commit, seen_seq): (Commit, u64),
        (who, share): (&Who, &Share),
        hold_back: &mut Duration,
    ) -> Outcome {
        let cost = queue::cost(commit.bytes(), 1, commit.ops.len() + commit.conditions.len());
        let group = commit.group.as_ref().map(|group| &group.name[..]);
        let turn =
            share.try_join(cost, store.memory().limit(Use::Commits), group).map_err(|wait| {
                *hold_back = wait;
                let who = group.map_or("this connection", |_| "this connection or this group");
                not_run(&commit, Cause::Overloaded, &over_share(who, wait))
            })?;
        let (at, turn) = (Instant::now(), timeout(LONGEST_LINE, turn.come()).await);
        let taking = async { timeout(PATIENCE, self.take(store, turn?.into(), who, at)).await };
        let Ok(taken) = taking.await else {
            return Err(not_run(&commit, Cause::Overloaded, "the node's queue is full: slow down"));
        };
        taken.posted.note(&commit);
        let mut groups = Groups::default();
        groups.add(&commit, 0);
        taken.clock.groups.get_or_init(|| groups);
        let follows = receipt_moves(&commit);
        self.deeds
            .placer(store, &*self.replica)
            .place(&mut commit, seen_seq)
            .map_err(unknown_if_moved)?;
        let (reply, outcome) = oneshot::channel();
        store.forward_timed(commit, move |outcome, passage| {
            reply.send(outcome).ok();
            taken.clock.passed(0, passage);
            drop(taken);
        });
        let lost = |_| Err(CommitError::Unknown(Cause::Closed, "the store has closed".into()));
        let outcome = outcome.await.unwrap_or_else(lost);
        if follows { outcome.map_err(unknown_if_moved) } else { outcome }
    }

    /// What reads `batches`, which the caller must run, and their replies.
    ///
    /// A commit that names its group's tenure asks about that tenure alone, so it is *refused* as moved
    /// whatever became of it elsewhere. The project's clients follow a group only on that answer.
    pub fn commit_stream<S: Stream<Item = Result<Bytes, Status>>>(
        self: &Arc<Self>,
        batches: (S, Arrival),
        stream: Unbound,
        who: Who,
        share: Share,
    ) -> (impl Future<Output = ()> + use<S>, Replies) {
        let (outbox, replies) = Outbox::new(self.clone());
        let service = self.clone();
        let pump = async move {
            let cut_short = async {
                tokio::select! {
                    biased;
                    () = outbox.halted() => Status::unavailable("a commit is undecided: resend"),
                    () = service.stopping.cancelled() => stopped(),
                }
            };
            let end = tokio::select! {
                biased;
                why = seldom(cut_short) => Err(why),
                end = service.pump(batches, stream, &who, &share, &outbox) => end,
            };
            outbox.end(end.map_err(|status| service.redirect(status)));
        };
        (pump, replies)
    }

    /// Submits a stream's commits in order. It pushes back by not reading.
    async fn pump(
        self: &Arc<Self>,
        (batches, arrival): (impl Stream<Item = Result<Bytes, Status>>, Arrival),
        unbound: Unbound,
        who: &Who,
        share: &Share,
        outbox: &Arc<Outbox>,
    ) -> Result<(), Status> {
        // A stream stays with the store and the fence that it began under. It holds the store only
        // while it has a message, since it may be idle for long after that has closed.
        let (mut batches, mut first_fence) = (pin!(batches), None);
        let (mut usher, mut arrivals, mut turn) =
            (Usher::new(share.clone()), Arrivals::default(), 0);
        while let Some(message) = batches.try_next().await? {
            let (bytes, mut batch) = (message.len(), ReceivedBatch::split(message)?);
            if !who.rest().admits(|| batch.has_key()) {
                return Err(maybe_old());
            }
            let store = self.for_commits(batch.head.header.get_or_insert_default()).await;
            let unknown = CommitError::Unknown(Cause::Unreachable, String::new());
            let store = store.map_err(|status| marked(status, &unknown))?;
            let first_fence = *first_fence.get_or_insert(store.fence());
            let delivery = outbox.delivery.get_or_init(|| store.delivery());
            if store.fence() != first_fence || !delivery.is_of(&store) {
                return Err(Status::unavailable("the leader has changed: resend"));
            }
            let fence = batch.head.fence.unwrap_or(first_fence);
            let seen_seq = batch.head.header.as_ref().map_or(0, |header| header.seen_seq);
            let meant = batch.head.header.as_ref().and_then(|header| header.partition);
            let (count, parts) = (batch.count(), batch.parts);
            let (at, cost) = (Instant::now(), queue::cost(bytes, count, parts - count));
            arrivals.note(at);
            let room = store.memory().limit(Use::Commits);
            let pass = match store.info().is_pooled() {
                true => usher.admit((cost, room), batch.senders(), batch.head.waits).await,
                false => share.join(cost, room).come().await.into(),
            };
            let taken = self.take(&store, pass, who, at).await;
            arrival.end();

            let (first, placer) = (outbox.expect(count), self.deeds.placer(&store, &*self.replica));
            let follow = (0..count).map(|_| false.into()).collect();
            let recipient = Arc::new(Message { outbox: outbox.clone(), first, taken, follow });
            let (who, own, pause) = (who.clone(), recipient.clone(), share.pause_after(cost));
            let (mut groups, reached) = (Groups::default(), Reached::by(&store));
            unbound.bind(&store).forward(
                first..first + count as u64,
                recipient,
                move |position, commit| {
                    let index = (position - first) as usize;
                    let taken = batch.take(index, fence, commit);
                    groups.add(commit, count - 1 - index);
                    if index + 1 == count {
                        own.taken.clock.groups.get_or_init(|| std::mem::take(&mut groups));
                    }
                    let taken = taken.map_err(invalid);
                    let taken =
                        taken.and_then(|()| who.commits(commit).map_err(CommitError::Invalid));
                    own.taken.posted.note(commit);
                    mark_identity(commit, &who, reached);
                    if receipt_moves(commit)
                        && commit.group.as_ref().is_some_and(|it| it.tenure == 0)
                    {
                        own.follow[index].store(true, Relaxed);
                    }
                    let taken = taken.and_then(|()| check_meant(meant, commit));
                    let taken = taken.and_then(|()| placer.place(commit, seen_seq));
                    let answer = |error| {
                        own.take(position, Err(error));
                        own.flush();
                    };
                    taken.map_err(answer).is_ok()
                },
            );
            if let Some(pause) = pause {
                pause.await;
            }
            outbox.wait_for_reader().await;
            turn += bytes;
            if turn >= TURN_BYTES {
                turn = 0;
                yield_now().await;
            }
        }
        Ok(())
    }

    async fn take(self: &Arc<Self>, store: &Store, pass: Pass, who: &Who, at: Instant) -> Taken {
        let room = store.memory().charge(Use::Commits, pass.cost()).await;
        let clock = CommitClock::new(who, at);
        Taken { _room: room, posted: Posted::new(self), pass, service: self.clone(), clock }
    }
}

fn maybe_old() -> Status {
    let why = "a commit with an idempotency key has come after a long silence: connect anew";
    commit_status(&CommitError::Unknown(Cause::Unreachable, why.into()))
}

fn over_share(who: &str, wait: Duration) -> String {
    format!("{who} is over its share of the node: slow down, and retry in {} ms", wait.as_millis())
}

/// Only the store can tell whether an earlier attempt under an identity was applied.
fn not_run(commit: &Commit, cause: Cause, why: &str) -> CommitError {
    let error = if commit.id.is_some() { CommitError::Unknown } else { CommitError::Refused };
    error(cause, why.into())
}

/// A store that a group has left cannot tell what was saved elsewhere.
fn unknown_if_moved(error: CommitError) -> CommitError {
    match error {
        CommitError::Refused(Cause::Moved, why) => CommitError::Unknown(Cause::Moved, why),
        error => error,
    }
}

/// The status for `error`. An overload's says when to retry, in the way that gRPC's libraries obey.
fn status_after(error: &CommitError, hold_back: Duration) -> Status {
    use CommitError::{Refused, Unknown};
    let mut status = commit_status(error);
    if let Refused(Cause::Overloaded, _) | Unknown(Cause::Overloaded, _) = error {
        status.metadata_mut().insert(trailers::PUSHBACK, (hold_back.as_millis() as u64).into());
    }
    status
}

/// Says that the node itself has turned an attempt away, which a status alone does not.
fn marked(mut status: Status, verdict: &CommitError) -> Status {
    status.metadata_mut().insert(trailers::ERROR, MetadataValue::from_static(verdict.kind()));
    status
}

fn invalid(malformed: Malformed) -> CommitError {
    CommitError::Invalid(malformed.to_string())
}
