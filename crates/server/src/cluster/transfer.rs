//! A connection on which a closed store fetches parts of a peer's image.

use futures_util::{StreamExt, stream};
use shardroot_replication::Member;
use shardroot_replication::life::{self, Opening};
use shardroot_store::Bytes;
use shardroot_wire::pb::peer_client::PeerClient;
use shardroot_wire::pb::{Chunk, FetchRequest, Seat};
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use super::{PEER_MESSAGE_BYTES, Shared};

pub struct Line {
    asks: mpsc::UnboundedSender<FetchRequest>,
    chunks: Streaming<Chunk>,
}

impl Line {
    /// Connects the node in `seat` to `peer`. Also gives the answer to the opening.
    pub(super) async fn open(
        shared: &Shared,
        seat: &Seat,
        peer: &Member,
        Opening { only_if_serving, pin, mended, paged }: Opening,
    ) -> Result<(Self, Bytes), Status> {
        let hello = Some(super::hello(seat, peer.id, &peer.address));
        let opening = FetchRequest { hello, only_if_serving, pin, mended, paged, ..<_>::default() };
        let (asks, mut asked) = mpsc::unbounded_channel();
        let outgoing =
            stream::iter([opening]).chain(stream::poll_fn(move |it| asked.poll_recv(it)));
        let channel = shared.dial(&peer.address)?;
        let mut client = PeerClient::new(channel).max_decoding_message_size(PEER_MESSAGE_BYTES);
        let mut line = Self { asks, chunks: client.fetch(outgoing).await?.into_inner() };
        line.next().await.map(|first| (line, first.data))
    }

    async fn next(&mut self) -> Result<Chunk, Status> {
        self.chunks.message().await?.ok_or_else(|| Status::unavailable("it stopped"))
    }
}

impl life::Line for Line {
    async fn ask(&mut self, parts: Bytes) -> Result<(Bytes, u32), String> {
        // If the stream broke, its other half has the reason.
        let _ = self.asks.send(FetchRequest { parts, ..<_>::default() });
        let chunk = self.next().await.map_err(|status| status.message().to_owned())?;
        Ok((chunk.data, chunk.gear))
    }
}
