//! A connection that ends once the other side's certificate would no longer pass a handshake.
//!
//! It is checked as it is used, so an idle one costs nothing, and can do nothing either.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};

use super::set::expiries;
use super::{Set, Tls};

const CHECK_AFTER: Duration = Duration::from_millis(500);

/// A TLS stream that fails when either side's certificate expires, or its peer's is no longer trusted.
pub struct Trusted<S> {
    stream: S,
    tls: Tls,
    /// The last set to have verified `chain`.
    set: Arc<Set>,
    chain: Vec<CertificateDer<'static>>,
    /// What the peer was dialed by, unless it is the caller.
    name: Option<ServerName<'static>>,
    /// When the first of `chain` expires, as a Unix time.
    expires: i64,
    /// The same for what this side presented. Most gRPC libraries look only in the handshake.
    own_expires: i64,
    checked_at: Instant,
}

impl<S: Unpin> Trusted<S> {
    pub(super) fn new(
        stream: S,
        tls: Tls,
        set: Arc<Set>,
        chain: Vec<CertificateDer<'static>>,
        name: Option<ServerName<'static>>,
    ) -> Self {
        let now = UnixTime::now();
        let doubted = set.lost_issuer(now).map(|end| doubted_after(end, now.as_secs() as i64));
        let own_expires = doubted.into_iter().fold(set.first_end(), i64::min);
        let expires = expiries(&chain).min().unwrap_or(0);
        Self { stream, tls, set, chain, name, expires, own_expires, checked_at: Instant::now() }
    }

    /// The peer's certificate, then its intermediates.
    pub fn chain(&self) -> &[CertificateDer<'static>] {
        &self.chain
    }

    /// The stream itself, for anything but reading and writing.
    pub fn get_mut(&mut self) -> &mut S {
        &mut self.stream
    }

    /// The stream, if the peer is still trusted. Once it is not, every use fails.
    fn checked(&mut self) -> io::Result<Pin<&mut S>> {
        if self.checked_at.elapsed() >= CHECK_AFTER {
            let (set, now) = (self.tls.current(), UnixTime::now());
            if now.as_secs() as i64 > self.own_expires {
                return Err(io::Error::other("this side's certificate has expired"));
            }
            if !Arc::ptr_eq(&set, &self.set) || now.as_secs() as i64 > self.expires {
                set.verify(&self.chain, self.name.as_ref(), now).map_err(io::Error::other)?;
            }
            (self.set, self.checked_at) = (set, Instant::now());
        }
        Ok(Pin::new(&mut self.stream))
    }
}

/// When a connection that is made `now` must end, for a listed issuer of its own that `expires`.
///
/// The peer may look only in a handshake. If it has taken the chain although that issuer is out of
/// date, it has another way to a root, or its clock is behind. So it is asked ever more seldom.
fn doubted_after(expires: i64, now: i64) -> i64 {
    if expires >= now { expires } else { now + (now - expires) / 4 }
}

impl<S: AsyncRead + Unpin> AsyncRead for Trusted<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.checked()?.poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Trusted<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.checked()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.checked()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_whose_clock_is_behind_judges_the_chain_soon_after_it_expires_by_that_clock() {
        const EXPIRES: i64 = 1_800_000_000;
        let handshakes = || {
            (1..).scan(EXPIRES - 1000, |now, count: u32| {
                *now = doubted_after(EXPIRES, *now) + 1;
                Some((count, *now - EXPIRES))
            })
        };
        for behind in [0, 3, 60, 3600] {
            let (_, late) = handshakes().find(|&(_, late)| late > behind).unwrap();
            assert!(late <= behind + behind / 4 + 1, "{late} s for {behind}");
        }
        let (in_a_year, _) = handshakes().find(|&(_, late)| late > 365 * 86_400).unwrap();
        assert!(in_a_year < 100, "a spare certificate costs {in_a_year} connections");
    }
}
