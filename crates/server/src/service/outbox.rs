//! A commit stream's replies, on their way from the store's threads to the connection.
//!
//! The connection takes all that are waiting as one message, and is woken once a batch has given
//! all of its own.

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use futures_util::Stream;
use parking_lot::Mutex;
use shardroot_store::{Delivery, Outcome, Receipt};
use shardroot_wire::{is_undecided, pb, root_bytes};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::Service;
use crate::net::{Carried, Label};
use crate::runtimes::Sleeper;

/// A stream takes no more commits while this many replies wait for its caller to read them.
const UNREAD_LIMIT: usize = 16_384;

pub(super) struct Outbox {
    state: Mutex<State>,
    halt: CancellationToken,
    read: Notify,
    /// That of the store that the stream is bound to. It is set before the first commit is taken.
    pub delivery: OnceLock<Delivery>,
}

#[derive(Default)]
struct State {
    waiting: Vec<(u64, Outcome)>,
    /// How many commits the stream has taken, and how many of them have been answered.
    taken: u64,
    answered: u64,
    /// Set once it takes no more.
    end: Option<Result<(), Status>>,
    reader: Option<Sleeper>,
}

/// The response stream. It ends once every commit taken has been answered.
pub(crate) struct Replies {
    outbox: Arc<Outbox>,
    service: Arc<Service>,
    pub label: Label,
}

impl Outbox {
    pub fn new(service: Arc<Service>) -> (Arc<Self>, Replies) {
        let (state, halt, read, delivery, label) = Default::default();
        let outbox = Arc::new(Self { state, halt, read, delivery });
        (outbox.clone(), Replies { outbox, service, label })
    }

    /// Counts `commits` as taken, and gives the first one's position.
    pub fn expect(&self, commits: usize) -> u64 {
        let mut state = self.state.lock();
        state.taken += commits as u64;
        state.taken - commits as u64
    }

    pub fn push(&self, position: u64, outcome: Outcome) {
        if outcome.as_ref().is_err_and(is_undecided) {
            self.halt.cancel();
        }
        let mut state = self.state.lock();
        state.waiting.push((position, outcome));
        state.answered += 1;
    }

    /// Has the connection take what was pushed.
    pub fn flush(&self) {
        let reader = self.state.lock().reader.take();
        reader.into_iter().for_each(Sleeper::wake);
    }

    pub fn end(&self, end: Result<(), Status>) {
        self.state.lock().end = Some(end);
        self.flush();
    }

    /// Ends when the stream must take no more: a commit is undecided, or the caller is gone.
    pub async fn halted(&self) {
        self.halt.cancelled().await;
    }

    pub async fn wait_for_reader(&self) {
        while self.state.lock().waiting.len() >= UNREAD_LIMIT {
            self.read.notified().await;
        }
    }
}

impl Stream for Replies {
    type Item = Result<pb::OutcomeBatch, Status>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let mut state = self.outbox.state.lock();
        if state.waiting.is_empty() {
            if state.answered == state.taken
                && let Some(end) = &mut state.end
            {
                return Poll::Ready(std::mem::replace(end, Ok(())).err().map(Err));
            }
            state.reader = Some(Sleeper::new(context));
            return Poll::Pending;
        }
        let outcomes = std::mem::take(&mut state.waiting);
        drop(state);
        self.outbox.read.notify_one();
        let batch = self.pack(outcomes);
        let latest = batch.saved.iter().map(|group| group.root_seq).max();
        let carried = latest.zip(self.outbox.delivery.get().cloned());
        self.label.set(carried.map(|(root_seq, delivery)| Carried { delivery, root_seq }));
        Poll::Ready(Some(Ok(batch)))
    }
}

impl Replies {
    fn pack(&self, outcomes: Vec<(u64, Outcome)>) -> pb::OutcomeBatch {
        let reached = self.service.replica.store().as_ref().map(super::admit::reached);
        let mut batch = pb::OutcomeBatch { reached, ..<_>::default() };
        for (position, outcome) in outcomes {
            self.service.metrics.count_commit(&outcome);
            match outcome {
                Ok(receipt) => add_receipt(&mut batch.saved, position, receipt),
                Err(error) => batch.unsaved.push(pb::Unsaved::new(position, error)),
            }
        }
        batch
    }
}

impl Drop for Replies {
    fn drop(&mut self) {
        self.outbox.halt.cancel();
    }
}

fn add_receipt(groups: &mut Vec<pb::Saved>, position: u64, receipt: Receipt) {
    let Receipt { seq, root, root_seq, ahead } = receipt;
    let ahead = pb::Ahead::of(ahead);
    // A receipt that came with a move has another store's root, which may be at the same `seq`.
    let group = match groups.last_mut() {
        Some(group)
            if (group.root_seq, group.ahead) == (root_seq, ahead) && group.root == root.0[..] =>
        {
            group
        }
        _ => groups.push_mut(pb::Saved {
            root: root_bytes(root),
            root_seq,
            ahead,
            ..Default::default()
        }),
    };
    group.positions.push(position);
    group.seqs.push(seq);
}
