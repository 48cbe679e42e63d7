//! One stream to a node, which is read to its end even if its lane leaves it.
//!
//! Dropping the answers does not cancel a call whose requests wait for flow control. The node would
//! stop taking requests once its answers went unread, and those that it had not taken would fill
//! their part of the connection's window for good. A few such calls block all others on it.

use std::task::{Context, Poll, ready};

use futures_util::TryFutureExt;
use futures_util::stream::{self, BoxStream, StreamExt};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::sync::PollSender;
use tonic::Response;

use super::Traffic;
use crate::route::{Node, Route};

pub(super) struct Call<T: Traffic> {
    sender: PollSender<T::Batch>,
    answers: BoxStream<'static, tonic::Result<T::Answers>>,
    runtime: Handle,
}

impl<T: Traffic> Call<T> {
    pub fn open(traffic: &T, route: &Route, node: &Node) -> Self {
        let (sender, batches) = mpsc::channel(2);
        let opening = traffic.open(route, node, ReceiverStream::new(batches));
        let answers = opening.map_ok(Response::into_inner).try_flatten_stream().fuse().boxed();
        Self { sender: PollSender::new(sender), answers, runtime: route.fleet.runtime.clone() }
    }

    /// Waits for room for a batch. A call that has failed has none, and its answers say why.
    pub fn poll_ready(&mut self, cx: &mut Context) -> Poll<()> {
        ready!(self.sender.poll_reserve(cx)).map_or(Poll::Pending, Poll::Ready)
    }

    /// Takes that room.
    pub fn send(&mut self, batch: T::Batch) {
        self.sender.send_item(batch).ok();
    }

    /// Sends no more. The node ends the call once all that was sent is answered.
    pub fn close(&mut self) {
        self.sender.abort_send();
        self.sender.close();
    }

    pub fn poll_next(&mut self, cx: &mut Context) -> Poll<Option<tonic::Result<T::Answers>>> {
        self.answers.poll_next_unpin(cx)
    }
}

impl<T: Traffic> Drop for Call<T> {
    fn drop(&mut self) {
        let mut answers = std::mem::replace(&mut self.answers, stream::empty().boxed());
        self.runtime.spawn(async move { while let Some(Ok(_)) = answers.next().await {} });
    }
}
