//! Commits that keep their order through failures.

use std::sync::{Arc, Weak};

use crate::pipeline::{Callback, Lane, Recipient};
use crate::store::outcome;
use crate::{Commit, Outcome, Store};

/// Commits that apply in the order that they are made, or not at all.
///
/// Once one ends *unknown*, no later one runs, so that it can be retried in its place. Retry on a
/// new stream.
#[derive(Clone)]
pub struct Stream {
    store: Store,
    lane: Arc<Lane>,
}

/// A [`Stream`] that has yet to be given its store.
#[derive(Default)]
pub struct Unbound(Arc<Lane>);

/// Ends a [`Stream`] from outside. It does not keep that alive.
pub struct Breaker(Weak<Lane>);

impl Store {
    /// A new [`Stream`].
    pub fn stream(&self) -> Stream {
        Unbound::default().bind(self)
    }
}

impl Unbound {
    /// Makes it a stream of `store`. That keeps the store's memory and files, so one that may be idle
    /// can be dropped, and bound to the same store again. Its order holds throughout.
    pub fn bind(&self, store: &Store) -> Stream {
        Stream { store: store.clone(), lane: self.0.clone() }
    }

    /// What ends the stream, also before it is bound.
    pub fn breaker(&self) -> Breaker {
        Breaker(Arc::downgrade(&self.0))
    }
}

impl Breaker {
    /// From now on no commit of the stream is ordered, even if it is queued.
    pub fn trip(self) {
        self.0.upgrade().inspect(|lane| lane.end());
    }

    /// Whether the stream has gone, and all of its commits are answered.
    pub fn is_spent(&self) -> bool {
        self.0.strong_count() == 0
    }
}

impl Stream {
    /// As [`Store::submit`]. The callbacks of commits that do not run may come out of order.
    pub fn submit(&self, commit: Commit, done: impl FnOnce(Outcome) + Send + 'static) {
        self.store.submit_on(commit, Some(self.lane.clone()), true, |outcome, _| done(outcome));
    }

    /// As [`Store::forward`], for commits that came together and can share a batch. For each tag,
    /// `write` puts a commit over what is left of the last, or says that it has none. The outcome goes
    /// to `recipient`, with that tag.
    pub fn forward(
        &self,
        tags: impl IntoIterator<Item = u64>,
        recipient: Arc<dyn Recipient>,
        mut write: impl FnMut(u64, &mut Commit) -> bool,
    ) {
        let (pipeline, tags) = (&self.store.core.pipeline, tags.into_iter());
        let (mut commit, mut prepared) = (Commit::new(), Vec::with_capacity(tags.size_hint().0));
        for tag in tags {
            if write(tag, &mut commit) {
                let callback = Callback::Forward(recipient.clone(), tag);
                prepared.extend(pipeline.prepare(&mut commit, Some(self.lane.clone()), callback));
            }
        }
        drop((commit, write));
        pipeline.admit(prepared);
    }

    /// As [`Store::commit_async`].
    pub fn commit_async(&self, commit: Commit) -> impl Future<Output = Outcome> + use<> {
        outcome(self.store.send(commit, Some(self.lane.clone())))
    }
}
