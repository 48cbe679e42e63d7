//! The messages of a stream of reads that wait for its connection.
//!
//! A crowd's streams are cold by their next request, so a reply costs the lines of memory that it
//! touches. A general channel touches several times as many, and wakes a desk for each reply.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::Stream;
use parking_lot::{Mutex, MutexGuard};
use shardroot_store::Bytes;
use tokio::sync::Notify;
use tonic::Status;

use crate::runtimes::Sleeper;

/// The most messages. The stream's allowance limits their bytes.
const MOST: usize = 64;

/// Dropping it ends the stream, behind what waits.
pub(super) struct ReplyQueue(Arc<Shared>);

/// The response stream.
pub(crate) struct Queued(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    /// It has room again, or takes no more.
    changed: Notify,
}

#[derive(Default)]
struct State {
    messages: VecDeque<Bytes>,
    /// Set once it takes no more.
    end: Option<Result<(), Status>>,
    reader: Option<Sleeper>,
}

impl ReplyQueue {
    pub fn new() -> (Self, Queued) {
        let shared = Arc::<Shared>::default();
        (Self(shared.clone()), Queued(shared))
    }

    /// Gives `message` back if the queue is full, and drops it if the stream has ended.
    pub fn try_send(&self, message: Bytes) -> Result<(), Bytes> {
        let mut state = self.0.state.lock();
        if state.end.is_some() {
            return Ok(());
        } else if state.messages.len() >= MOST {
            return Err(message);
        }
        state.messages.push_back(message);
        wake_reader(state);
        Ok(())
    }

    pub async fn send(&self, mut message: Bytes) {
        while let changed = self.0.changed.notified()
            && let Err(back) = self.try_send(message)
        {
            message = back;
            changed.await;
        }
    }

    /// Only the first end counts.
    pub fn end(&self, end: Result<(), Status>) {
        self.0.end(end);
    }

    pub fn is_closed(&self) -> bool {
        self.0.state.lock().end.is_some()
    }

    pub async fn closed(&self) {
        while let changed = self.0.changed.notified()
            && !self.is_closed()
        {
            changed.await;
        }
    }
}

impl Shared {
    fn end(&self, end: Result<(), Status>) {
        let mut state = self.state.lock();
        state.end.get_or_insert(end);
        wake_reader(state);
        self.changed.notify_waiters();
    }
}

fn wake_reader(mut state: MutexGuard<'_, State>) {
    let reader = state.reader.take();
    drop(state);
    reader.into_iter().for_each(Sleeper::wake);
}

impl Stream for Queued {
    type Item = Result<Bytes, Status>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let mut state = self.0.state.lock();
        if let Some(message) = state.messages.pop_front() {
            if state.messages.len() == MOST - 1 {
                drop(state);
                self.0.changed.notify_waiters();
            }
            return Poll::Ready(Some(Ok(message)));
        } else if let Some(end) = &mut state.end {
            return Poll::Ready(std::mem::replace(end, Ok(())).err().map(Err));
        }
        state.reader = Some(Sleeper::new(context));
        Poll::Pending
    }
}

impl Drop for ReplyQueue {
    fn drop(&mut self) {
        self.0.end(Ok(()));
    }
}

impl Drop for Queued {
    /// The messages give their room back now, though the stream's queries may be in line for long.
    fn drop(&mut self) {
        self.0.end(Ok(()));
        let _unsent = std::mem::take(&mut self.0.state.lock().messages);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, StreamExt};

    use super::*;

    fn full() -> (Arc<ReplyQueue>, Queued) {
        let (queue, queued) = ReplyQueue::new();
        (0..MOST).for_each(|_| queue.try_send("early".into()).unwrap());
        (Arc::new(queue), queued)
    }

    /// Tasks that have found no room.
    async fn blocked(queue: &Arc<ReplyQueue>) -> [tokio::task::JoinHandle<()>; 3] {
        let send =
            |queue: Arc<ReplyQueue>| tokio::spawn(async move { queue.send("late".into()).await });
        let tasks = [(); 3].map(|()| send(queue.clone()));
        tokio::task::yield_now().await;
        assert!(tasks.iter().all(|it| !it.is_finished()));
        tasks
    }

    #[tokio::test]
    async fn senders_wait_for_room_and_the_stream_ends_behind_the_last() {
        let (queue, queued) = full();
        blocked(&queue).await;
        drop(queue);
        assert_eq!(queued.map(Result::unwrap).count().await, MOST + 3);
    }

    #[tokio::test]
    async fn a_failure_comes_behind_what_waits_and_nothing_follows_it() {
        let (queue, queued) = full();
        queue.end(Err(Status::unavailable("first")));
        queue.end(Err(Status::unavailable("second")));
        queue.send("late".into()).now_or_never().unwrap();
        let last: Vec<_> = queued.skip(MOST).collect().await;
        assert!(matches!(&last[..], [Err(status)] if status.message() == "first"));
    }

    #[tokio::test]
    async fn a_caller_that_leaves_frees_all_that_waits() {
        let (queue, queued) = full();
        let tasks = blocked(&queue).await;
        drop(queued);
        futures_util::future::try_join_all(tasks).await.unwrap();
        queue.closed().await;
        assert!(queue.0.state.lock().messages.is_empty());
    }
}
