//! Has the reads that come together ask for one barrier, since each ask crosses to Raft's thread and back.
//!
//! A barrier covers what was saved before it was asked for. So a read may join one only until then.

use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;

type Ask = BoxFuture<'static, Result<(), String>>;

/// The barrier that has not been asked for yet, if any.
#[derive(Default)]
pub(super) struct Barriers(Arc<Mutex<Option<WeakShared<Ask>>>>);

impl Barriers {
    /// Waits for that one, or with none for `ask`. The thread's other tasks run first, and may join.
    pub fn join<F>(&self, ask: F) -> impl Future<Output = Result<(), String>> + use<F>
    where
        F: Future<Output = Result<(), String>> + Send + 'static,
    {
        let mut open = self.0.lock();
        let barrier = open.as_ref().and_then(WeakShared::upgrade).unwrap_or_else(|| {
            let slot = self.0.clone();
            let barrier = async move {
                *slot.lock() = None;
                ask.await
            };
            let barrier = barrier.boxed().shared();
            *open = barrier.downgrade();
            barrier
        });
        tokio::task::yield_now().then(|()| barrier)
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_read_joins_a_barrier_only_until_that_is_asked_for() {
        let (barriers, named) = (Barriers::default(), |name: &str| Err(name.to_owned()));
        let ((asks, asked), (answers, answer)) = (oneshot::channel(), oneshot::channel());
        let first = barriers.join(async move {
            asks.send(()).unwrap();
            answer.await.unwrap()
        });
        let early = barriers.join(ready(named("early")));
        tokio::spawn(first).abort();
        let early = tokio::spawn(early);
        asked.await.unwrap();
        assert_eq!(barriers.join(ready(named("late"))).await, named("late"));
        answers.send(named("first")).unwrap();
        assert_eq!(early.await.unwrap(), named("first"));
    }
}
