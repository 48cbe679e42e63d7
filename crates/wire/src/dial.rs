//! Connections from a client or a peer to a node.

use std::io;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::ServerName;
use tonic::transport::{Channel, Endpoint};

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

/// How long [`dial`] gives a node to accept a connection.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const PING_AFTER: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(3);

/// A channel to `addr`, which is `HOST:PORT`. It connects on first use and after each failure, and
/// fails its calls once the node has been silent for four seconds. Call this within a runtime.
pub fn dial(addr: &str, tls: Option<&Tls>) -> io::Result<Channel> {
    channel(addr, tls, timed)
}

/// The same from one node to another, which then does not shrink its windows for a crowd of clients.
pub fn dial_peer(addr: &str, tls: Option<&Tls>) -> io::Result<Channel> {
    channel(addr, tls, |endpoint| timed(endpoint).initial_stream_window_size(PEER_STREAM_WINDOW))
}

/// The same with no time limits, for a caller that judges for itself how long is too long.
pub fn dial_untimed(addr: &str, tls: Option<&Tls>) -> io::Result<Channel> {
    channel(addr, tls, |endpoint| endpoint)
}

fn timed(endpoint: Endpoint) -> Endpoint {
    endpoint
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(PING_AFTER)
        .keep_alive_timeout(PING_TIMEOUT)
}

fn channel(addr: &str, tls: Option<&Tls>, adjust: fn(Endpoint) -> Endpoint) -> io::Result<Channel> {
    let invalid = || {
        let message = format!("\"{addr}\" is not an address: write HOST:PORT, as in 10.0.0.1:7400");
        io::Error::new(io::ErrorKind::InvalidInput, message)
    };
    let (host, port) = addr.rsplit_once(':').ok_or_else(invalid)?;
    port.parse::<u16>().map_err(|_| invalid())?;
    let name = ServerName::try_from(host.trim_matches(['[', ']'])).map_err(|_| invalid())?;
    let endpoint = Endpoint::from_shared(format!("http://{addr}"))
        .map_err(|_| invalid())?
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_BYTES);
    let endpoint = adjust(endpoint);
    let Some(tls) = tls.cloned() else { return Ok(endpoint.connect_lazy()) };

    let (addr, name) = (addr.to_owned(), name.to_owned());
    Ok(endpoint.connect_with_connector_lazy(tower::service_fn(move |_| {
        let (connector, addr, name) = (tls.connector(), addr.clone(), name.clone());
        async move {
            let socket = TcpStream::connect(addr).await?;
            socket.set_nodelay(true)?;
            connector.connect(name, socket).await.map(TokioIo::new)
        }
    })))
}
