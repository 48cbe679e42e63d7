//! Counts what peers send before it makes a whole message, so that a slow link is seen to move.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

use http_body_util::BodyExt;
use hyper::Request;
use hyper::body::{Bytes, Frame};
use tonic::body::Body;
use tonic::server::NamedService;
use tower::Service;

/// Smaller frames are heartbeats and probes, which pass where entries may not.
const LARGE_FRAME: usize = 8 << 10;

/// A service, and the bytes in the large frames of its requests.
#[derive(Clone)]
pub struct Metered<S>(pub S, pub Arc<AtomicU64>);

impl<S: NamedService> NamedService for Metered<S> {
    const NAME: &'static str = S::NAME;
}

impl<S: Service<Request<Body>>> Service<Request<Body>> for Metered<S> {
    type Response = S::Response;
    type Error = S::Error;
    type Future = S::Future;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: Request<Body>) -> S::Future {
        let received = self.1.clone();
        let count = move |frame: Frame<Bytes>| {
            if let Some(data) = frame.data_ref().filter(|data| data.len() >= LARGE_FRAME) {
                received.fetch_add(data.len() as u64, Ordering::Relaxed);
            }
            frame
        };
        self.0.call(request.map(|body| Body::new(body.map_frame(count))))
    }
}
