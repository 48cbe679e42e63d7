//! Serves one connection with h2 itself. hyper opens the window for whatever is read, so under it a
//! [body](super::inflow) could not join small frames and still push back.

use std::convert::Infallible;
use std::error::Error;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use h2::server::{Connection, SendResponse};
use h2::{Reason, SendStream};
use http_body_util::BodyExt;
use hyper::body::{Body, Buf};
use hyper::{Request, Response};
use shardroot_wire::direct;
use tokio::io::{AsyncRead, AsyncWrite};

use super::inflow::Inflow;
use super::outgoing::Chunk;
use super::paced::Heard;
use super::silence::{Awake, Rest, silence};
use crate::service::Single;

/// Runs `connection` to its end. Once `stop` completes, it takes no new calls.
pub(super) async fn serve<F, B>(
    mut connection: Connection<impl AsyncRead + AsyncWrite + Unpin, Chunk>,
    heard: &Heard,
    direct: Option<(&direct::Connection, &Rest)>,
    stop: impl Future,
    dispatch: impl Fn(Request<Inflow>) -> F,
) -> Result<(), Box<dyn Error + Send + Sync>>
where
    F: Future<Output = Result<Response<B>, Infallible>> + Send + 'static,
    B: Body<Data = Chunk, Error: Send> + Send + 'static,
{
    let pings = connection.ping_pong().expect("it is asked once");
    let (mut stop, mut silence) = (pin!(stop.fuse()), pin!(silence(pings, heard, direct)));
    let (mut pumps, mut calls) = (FuturesUnordered::new(), FuturesUnordered::new());
    let mut awake = Awake::new();
    poll_fn(|context| {
        awake.check()?;
        if stop.poll_unpin(context).is_ready() {
            connection.graceful_shutdown();
        }
        while let Poll::Ready(call) = connection.poll_accept(context)? {
            let Some((request, reply)) = call else { return Poll::Ready(Ok(())) };
            let (head, stream) = request.into_parts();
            let (body, pump) = Inflow::new(stream);
            pumps.push(pump);
            let is_single = Single::at(head.uri.path()).is_some();
            let response = dispatch(Request::from_parts(head, body));
            match is_single {
                // With a task each, they would cost a fifth more.
                true => calls.push(answer(response, reply)),
                false => drop(tokio::spawn(answer(Box::pin(response), reply))),
            }
        }
        while let Poll::Ready(Some(_)) = pumps.poll_next_unpin(context) {}
        while let Poll::Ready(Some(_)) = calls.poll_next_unpin(context) {}
        heard.small_frames.store(0, Relaxed);
        silence.poll_unpin(context).map(|()| Err("its caller answers no ping".into()))
    })
    .await
}

/// Sends one call's response. A caller's reset drops it at once.
async fn answer<B: Body<Data = Chunk>>(
    response: impl Future<Output = Result<Response<B>, Infallible>>,
    mut reply: SendResponse<Chunk>,
) -> Option<()> {
    let Ok(response) = tokio::select! {
        biased;
        response = response => response,
        _ = poll_fn(|context| reply.poll_reset(context)) => return None,
    };
    let (head, body) = response.into_parts();
    let is_empty = body.is_end_stream();
    let stream = reply.send_response(Response::from_parts(head, ()), is_empty).ok()?;
    if is_empty { Some(()) } else { send(body, stream).await }
}

async fn send(body: impl Body<Data = Chunk>, mut stream: SendStream<Chunk>) -> Option<()> {
    let mut body = pin!(body);
    loop {
        let frame = tokio::select! {
            biased;
            _ = poll_fn(|context| stream.poll_reset(context)) => return None,
            frame = body.frame() => frame,
        };
        let Some(frame) = frame else { return stream.send_data(Chunk::default(), true).ok() };
        let frame = frame.inspect_err(|_| stream.send_reset(Reason::INTERNAL_ERROR)).ok()?;
        let chunk = match frame.into_data() {
            Ok(chunk) => chunk,
            Err(frame) => {
                stream.reserve_capacity(0);
                return stream.send_trailers(frame.into_trailers().ok()?).ok();
            }
        };
        // Only a chunk in hand claims the window, or an idle call could hold up the others.
        if chunk.has_remaining() {
            stream.reserve_capacity(1);
            while stream.capacity() == 0 {
                poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
            }
        }
        let is_last = body.is_end_stream();
        stream.send_data(chunk, is_last).ok()?;
        if is_last {
            return Some(());
        }
    }
}
