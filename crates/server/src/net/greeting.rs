//! What a caller sends before it waits for anything: HTTP/2's preface, and its own settings.
//!
//! HTTP/2 would wait for these for ever, since its pings start only after them. And a connection's
//! windows are fixed before its first call, so only the greeting can say that it is a peer's.

use std::io::{self, ErrorKind};

use shardroot_wire::{PEER_STREAM_WINDOW, direct};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use super::paced::{Heard, Paced};

pub(super) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub(super) const FRAME_HEADER: usize = 9;
/// The largest frame that a caller may send before it has our settings.
const LARGEST_FRAME: usize = 16 << 10;
/// A setting is a two-byte identifier and a four-byte value.
const SETTING: usize = 6;
const INITIAL_WINDOW_SIZE: [u8; 2] = [0, 4];

pub(super) struct Greeting(Vec<u8>);

impl Greeting {
    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let not_http2 = || io::Error::new(ErrorKind::InvalidData, "it does not speak HTTP/2");
        let mut greeting = Self(Vec::new());
        if greeting.extend(stream, PREFACE.len()).await? != PREFACE {
            return Err(not_http2());
        }
        let header = greeting.extend(stream, FRAME_HEADER).await?;
        let length = u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize;
        if length > LARGEST_FRAME {
            return Err(not_http2());
        }
        greeting.extend(stream, length).await?;
        Ok(greeting)
    }

    /// Whether it came from a node's [`Peers`](crate::Peers). Anyone can say so: it grants no access.
    pub fn is_a_peers(&self) -> bool {
        self.settings()
            .any(|it| it[..2] == INITIAL_WINDOW_SIZE && it[2..] == PEER_STREAM_WINDOW.to_be_bytes())
    }

    /// Whether it asks for [direct](shardroot_wire::direct) calls.
    pub fn asks_for_direct_calls(&self) -> bool {
        self.settings().any(|it| it == direct::SETTING)
    }

    fn settings(&self) -> impl Iterator<Item = &[u8]> {
        self.0[PREFACE.len() + FRAME_HEADER..].chunks_exact(SETTING)
    }

    /// `stream` as it was before the greeting was read from it, and [`Paced`].
    pub fn put_back<S: AsyncRead + AsyncWrite>(
        self,
        stream: S,
        heard: &Heard,
    ) -> impl AsyncRead + AsyncWrite + Unpin {
        let (reader, writer) = tokio::io::split(stream);
        tokio::io::join(Paced::new(self.0.into(), reader, heard), writer)
    }

    async fn extend(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        count: usize,
    ) -> io::Result<&[u8]> {
        let start = self.0.len();
        self.0.resize(start + count, 0);
        stream.read_exact(&mut self.0[start..]).await?;
        Ok(&self.0[start..])
    }
}
