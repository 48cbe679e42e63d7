//! One stream to a node, which is read to its end even if its lane leaves it.
//!
//! Dropping the answers does not cancel a call whose requests wait for flow control. The node would
//! stop taking requests once its answers went unread, and those that it had not taken would fill
//! their part of the connection's window for good. A few such calls block all others on it.

use futures_util::TryFutureExt;
use futures_util::stream::{self, BoxStream, StreamExt};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Response;

use super::Traffic;
use crate::route::{Node, Route};

pub(super) struct Call<T: Traffic> {
    answers: BoxStream<'static, tonic::Result<T::Answers>>,
    runtime: Handle,
}

impl<T: Traffic> Call<T> {
    /// The node ends the call once the sender is dropped and all that was sent is answered.
    pub fn open(traffic: &T, route: &Route, node: &Node) -> (mpsc::Sender<T::Batch>, Self) {
        let (sender, batches) = mpsc::channel(2);
        let opening = traffic.open(route, node, ReceiverStream::new(batches));
        let answers = opening.map_ok(Response::into_inner).try_flatten_stream().fuse().boxed();
        (sender, Self { answers, runtime: route.fleet.runtime.clone() })
    }

    pub async fn next(&mut self) -> Option<tonic::Result<T::Answers>> {
        self.answers.next().await
    }
}

impl<T: Traffic> Drop for Call<T> {
    fn drop(&mut self) {
        let mut answers = std::mem::replace(&mut self.answers, stream::empty().boxed());
        self.runtime.spawn(async move { while let Some(Ok(_)) = answers.next().await {} });
    }
}
