//! The door of the pipeline: limits, and a bounded queue.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use super::encoded::Encoded;
use super::resolve::keys_read;
use crate::core::Core;
use crate::format::Digest;
use crate::{Cause, Commit, CommitError, Identity, Outcome, limits};

/// The most commits that wait to be ordered.
const QUEUE_COMMITS: usize = 1 << 16;
/// What an operation costs in memory, beyond its key and value.
const OP_OVERHEAD: usize = 128;

/// What the commits of one [`Stream`](crate::Stream) share.
#[derive(Default)]
pub(crate) struct Lane {
    /// One of them ended unknown. It may yet be retried, so no later one may run before it.
    broken: AtomicBool,
    /// The first client that had an attempt refused, and whether another has had one since.
    refused: OnceLock<Bytes>,
    several_refused: AtomicBool,
}

/// Passes on an outcome, and says whether the commit's caller now has it.
type Callback = Box<dyn FnOnce(Outcome) -> bool + Send>;

/// The way back to a commit's caller.
pub(crate) struct Reply {
    pub id: Option<Identity>,
    /// Taken only of a commit that has an identity.
    pub digest: Digest,
    pub lane: Option<Arc<Lane>>,
    pub callback: Callback,
}

/// A commit that waits to be ordered. Its identity has moved to `reply`.
pub(crate) struct Pending {
    pub(super) body: Body,
    pub(super) reply: Reply,
    pub(super) weight: usize,
}

pub(super) enum Body {
    Encoded(Encoded),
    /// Its operations depend on its `seq` or on what it reads.
    Unresolved(Commit),
    /// It found the queue full, and stays only to learn whether an earlier attempt was saved.
    Overflowed,
}

/// An amount of commits.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub commits: usize,
    pub weight: usize,
}

#[derive(Default)]
pub(super) struct Queue {
    commits: VecDeque<Pending>,
    weight: usize,
}

impl Reply {
    /// Answers with an outcome that has no root.
    pub fn send(self, outcome: Outcome) {
        debug_assert!(outcome.is_err(), "a receipt may return its root");
        self.deliver(outcome);
    }

    /// Answers, and says whether the caller now has the outcome.
    pub(super) fn deliver(self, outcome: Outcome) -> bool {
        if let (Some(lane), Err(CommitError::Unknown(cause, _))) = (&self.lane, &outcome)
            && *cause != Cause::Forgotten
        {
            lane.broken.store(true, Ordering::SeqCst);
        }
        super::finish::as_callback(|| (self.callback)(outcome))
    }

    /// Answers an attempt that did not run. With an identity, an earlier attempt may have.
    pub fn turn_away(self, cause: Cause, message: &str) {
        let error = if self.id.is_some() { CommitError::Unknown } else { CommitError::Refused };
        self.send(Err(error(cause, message.into())));
    }

    /// Notes that this attempt is refused. A refusal is not on disk, so if the answer is lost in a
    /// restart, the commit is sent again and runs, unless a later one of its client was saved.
    /// Only an attempt with a fence can outlive its store like that.
    pub(super) fn note_refusal(&self) {
        if let (Some(lane), Some(id @ Identity { fence: Some(_), .. })) = (&self.lane, &self.id)
            && *lane.refused.get_or_init(|| Bytes::copy_from_slice(&id.client)) != id.client
        {
            lane.several_refused.store(true, Ordering::SeqCst);
        }
    }

    /// Whether a refused commit of another client could run behind this one. If so, this one must
    /// come again on a new stream, which its caller opens once it has heard of the refusal.
    pub(super) fn follows_refusal(&self) -> bool {
        let (Some(lane), Some(id)) = (&self.lane, &self.id) else { return false };
        let several = || lane.several_refused.load(Ordering::SeqCst);
        lane.refused.get().is_some_and(|client| *client != id.client || several())
    }

    pub(super) fn lane_is_broken(&self) -> bool {
        self.lane.as_ref().is_some_and(|lane| lane.broken.load(Ordering::SeqCst))
    }
}

impl Load {
    pub fn add(&mut self, pending: &Pending) {
        self.commits += 1;
        self.weight += pending.weight;
    }

    pub fn remove(&mut self, part: Load) {
        self.commits -= part.commits;
        self.weight -= part.weight;
    }

    pub fn is_below(self, most: Load) -> bool {
        self.commits < most.commits && self.weight < most.weight
    }
}

impl Queue {
    pub fn len(&self) -> usize {
        self.commits.len()
    }

    pub fn is_empty(&self) -> bool {
        self.commits.is_empty()
    }

    /// Takes commits until they reach `most`.
    pub fn take(&mut self, most: Load) -> Vec<Pending> {
        let mut taken = Load::default();
        for pending in &self.commits {
            if !taken.is_below(most) {
                break;
            }
            taken.add(pending);
        }
        self.weight -= taken.weight;
        self.commits.drain(..taken.commits).collect()
    }

    pub fn take_all(&mut self) -> Vec<Pending> {
        self.take(Load { commits: usize::MAX, weight: usize::MAX })
    }
}

pub(super) const OVERLOADED: &str = "the commit queue is full; slow down and send it again";

impl Core {
    pub fn admit(
        self: &Arc<Self>,
        mut commit: Commit,
        lane: Option<Arc<Lane>>,
        callback: Callback,
    ) {
        let valid = commit.validate(self.info.shards);
        let digest = commit.id.as_ref().map_or(Digest::UNKNOWN, |_| Digest::of(&commit));
        let reply = Reply { id: commit.id.take(), digest, lane, callback };
        if let Err(error) = valid {
            return reply.send(Err(error));
        }
        let weight =
            commit.bytes() + OP_OVERHEAD * (1 + commit.ops.len() + commit.conditions.len());
        let is_plain =
            keys_read(&commit).next().is_none() && commit.ops.iter().all(Encoded::is_early);
        let body = if is_plain {
            Body::Encoded(Encoded::new(&commit.ops))
        } else {
            Body::Unresolved(commit)
        };
        let mut pending = Pending { body, reply, weight };
        let most_weight = (self.options.memory as usize / 8).max(2 * limits::COMMIT_BYTES);

        let mut state = self.pipeline.state.lock();
        if self.is_closing() {
            drop(state);
            return pending.reply.turn_away(Cause::Closed, "the store is closed");
        }
        let queued = state.queued();
        if queued >= QUEUE_COMMITS
            || state.queue.weight + state.parked.weight + weight > most_weight
        {
            if pending.reply.id.is_none() || queued >= QUEUE_COMMITS / 2 * 3 {
                drop(state);
                return pending.reply.turn_away(Cause::Overloaded, OVERLOADED);
            }
            (pending.body, pending.weight) = (Body::Overflowed, 0);
        }
        state.queue.weight += pending.weight;
        state.queue.commits.push_back(pending);
        self.wake(state);
    }
}
