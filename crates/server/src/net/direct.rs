//! Serves [direct](shardroot_wire::direct) calls. Each is dispatched as the gRPC call of its path, so
//! nothing above here knows how a call came.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, ready};

use hyper::body::Body as _;
use hyper::{HeaderMap, Request, Response};
use shardroot_wire::direct::{Opened, Outgoing, Witness};
use shardroot_wire::{Batch, EncodedBatch, QueryBatch, Task};
use tonic::Status;
use tonic::body::Body;

use super::inflow::Inflow;
use super::outgoing::Label;

/// Starts a task that answers a call. One of any other path is reset.
pub(super) fn serve<F>(opened: Opened, dispatch: impl FnOnce(Request<Inflow>) -> F)
where
    F: Future<Output = Result<Response<Body>, Infallible>> + Send + 'static,
{
    let Opened { path, headers, incoming, mut outgoing } = opened;
    let Some(path) = [EncodedBatch::PATH, QueryBatch::PATH].into_iter().find(|it| *it == path)
    else {
        return;
    };
    let awaits_word = Task::of(&headers).is_some();
    let mut request = Request::new(Inflow::Direct(incoming));
    (*request.uri_mut(), *request.headers_mut()) = (hyper::Uri::from_static(path), headers);
    let response = Box::pin(dispatch(request));
    tokio::spawn(async move {
        let Ok(mut response) = response.await;
        if response.headers().contains_key(Status::GRPC_STATUS) {
            return outgoing.end(response.headers());
        }
        if awaits_word {
            outgoing.acknowledge();
        }
        let label = response.extensions_mut().remove::<Label>();
        let body = response.into_body();
        send(body, label, &mut outgoing).await;
    });
}

/// Takes each message only once the last has left. A reset drops `body` at once.
async fn send(body: Body, label: Option<Label>, outgoing: &mut Outgoing) -> Option<()> {
    let mut body = pin!(body);
    loop {
        let next = poll_fn(|context| match ready!(outgoing.poll_ready(context)) {
            Ok(()) => body.as_mut().poll_frame(context),
            Err(_) => Poll::Ready(None),
        });
        match next.await?.ok()?.into_data() {
            Ok(message) => {
                let carried = label.as_ref().and_then(Label::take);
                outgoing.send(message, carried.map(|it| Box::new(it) as Box<dyn Witness>));
            }
            Err(trailers) => {
                outgoing.end(trailers.trailers_ref().unwrap_or(&HeaderMap::new()));
                return Some(());
            }
        }
    }
}
