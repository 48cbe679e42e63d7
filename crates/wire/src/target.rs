//! What every connection to a node has in common, whoever makes it.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::either::Either;
use tonic::codegen::http::HeaderValue;
use tonic::transport::Endpoint;

use crate::Tls;

/// Bytes that one call may have on the way to its reader.
pub const STREAM_WINDOW: u32 = 2 << 20;
/// The stream window by which a node knows a peer's connection before its first call.
pub const PEER_STREAM_WINDOW: u32 = STREAM_WINDOW + 1;
/// Bytes that all of a connection's calls may have on the way. It holds several stream windows, so
/// that a call that is being pushed back does not stop the others.
pub const CONNECTION_WINDOW: u32 = 8 * STREAM_WINDOW;
/// The largest HTTP/2 frame.
pub const FRAME_BYTES: u32 = 256 << 10;
/// The same between nodes. Only a whole frame shows that a slow link is moving.
pub const PEER_FRAME_BYTES: u32 = 16 << 10;
/// The most that a node takes in a call's headers.
pub const HEADER_LIST_BYTES: u32 = 16 << 10;

/// How long a node has to accept a connection, once its name has been looked up. The handshake of TLS
/// gets as long as a ping.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that has been silent for this long during a call is pinged.
pub const PING_AFTER: Duration = Duration::from_secs(1);
/// How long it has to answer.
pub const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// The same where a caller watches the bytes instead.
pub const BULK_PING_TIMEOUT: Duration = Duration::from_secs(300);

/// A node's address, which has the form `HOST:PORT`.
#[derive(Clone)]
pub struct Target {
    pub(crate) name: ServerName<'static>,
    endpoint: Endpoint,
}

impl Target {
    /// Checks `addr`, and looks nothing up.
    pub fn parse(addr: &str) -> io::Result<Self> {
        let invalid = || {
            let message =
                format!("\"{addr}\" is not an address: write HOST:PORT, as in 10.0.0.1:7400");
            io::Error::new(io::ErrorKind::InvalidInput, message)
        };
        let (host, port) = addr.rsplit_once(':').ok_or_else(invalid)?;
        port.parse::<u16>().map_err(|_| invalid())?;
        let name = ServerName::try_from(host.trim_matches(['[', ']'])).map_err(|_| invalid())?;
        let endpoint = Endpoint::from_shared(format!("http://{addr}"))
            .map_err(|_| invalid())?
            .user_agent(user_agent())
            .expect("it is plain text")
            .initial_stream_window_size(STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .max_frame_size(FRAME_BYTES);
        Ok(Self { name: name.to_owned(), endpoint })
    }

    /// The settings of HTTP/2, with no pings.
    pub fn endpoint(&self) -> Endpoint {
        self.endpoint.clone()
    }

    /// `socket` after the handshake of `tls`, if there is any, which has `limit`.
    pub async fn secure<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
        tls: Option<&Tls>,
        limit: Duration,
    ) -> io::Result<impl AsyncRead + AsyncWrite + Unpin + use<S>> {
        let Some(tls) = tls else { return Ok(Either::Right(socket)) };
        Ok(Either::Left(timeout(limit, tls.connect(self.name.clone(), socket)).await??))
    }
}

/// A node gives one process's connections one share. One of 0.5.0 also reads from this
/// whether to require `born`, and how to answer `moved`.
pub(crate) fn user_agent() -> HeaderValue {
    let text = format!("shardroot (pid {}) group-born", std::process::id());
    text.try_into().expect("it is plain text")
}

/// `endpoint` with pings, which end a connection whose node has not answered one in `patience`.
pub fn pinging(endpoint: Endpoint, patience: Duration) -> Endpoint {
    endpoint.http2_keep_alive_interval(PING_AFTER).keep_alive_timeout(patience)
}
