//! The HTTP port for monitoring: `/metrics`, `/livez`, `/readyz` and `/settledz`.

mod histogram;
mod metrics;
mod stages;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;

pub(crate) use metrics::Metrics;
pub(crate) use stages::{Culprit, SLOW, Stages};

use crate::net;
use crate::service::Service;

const MAX_CONNECTIONS: usize = 16;
/// Each connection is for one request, and gets this long.
const TIMEOUT: Duration = Duration::from_secs(5);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const TEXT: &str = "text/plain; charset=utf-8";

/// Serves until the future is dropped.
pub(crate) async fn serve(listener: TcpListener, service: Arc<Service>) {
    let mut connections = JoinSet::new();
    loop {
        if connections.len() >= MAX_CONNECTIONS {
            connections.join_next().await;
        }
        let (socket, _) = net::next(&listener).await;
        let service = service.clone();
        let respond = service_fn(move |request| {
            let service = service.clone();
            async move { Ok::<_, Infallible>(respond(&service, request.uri().path()).await) }
        });
        let mut http = http1::Builder::new();
        let connection = http.keep_alive(false).serve_connection(TokioIo::new(socket), respond);
        connections.spawn(timeout(TIMEOUT, connection));
    }
}

async fn respond(service: &Arc<Service>, path: &str) -> Response<String> {
    let (status, kind, body) = match path {
        "/metrics" => {
            let service = service.clone();
            let page = crate::runtimes::chores::run(async move { metrics::render(&service).await });
            (StatusCode::OK, OPEN_METRICS, page.await)
        }
        "/livez" => (StatusCode::OK, TEXT, "ok\n".into()),
        "/settledz" if service.replica.is_off_duty() => (StatusCode::OK, TEXT, "off duty\n".into()),
        "/readyz" | "/settledz" => match service.ready().await {
            Ok(()) => (StatusCode::OK, TEXT, "ok\n".into()),
            Err(why) => (StatusCode::SERVICE_UNAVAILABLE, TEXT, format!("{}\n", why.message())),
        },
        _ => (StatusCode::NOT_FOUND, TEXT, "try /metrics, /livez, /readyz or /settledz\n".into()),
    };
    let response = Response::builder().status(status).header(CONTENT_TYPE, kind);
    response.body(body).expect("the header is valid")
}
