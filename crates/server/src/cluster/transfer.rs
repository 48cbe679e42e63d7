//! A connection on which a closed store fetches parts of a peer's image.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use shardroot_replication::Member;
use shardroot_replication::life::{self, Opening};
use shardroot_store::{Bytes, Level};
use shardroot_wire::pb::peer_client::PeerClient;
use shardroot_wire::pb::{Chunk, FetchRequest, Seat};
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use super::{PEER_MESSAGE_BYTES, Shared, hello};
use crate::peers::Purpose;

/// A source is dead once none of its connections has brought a byte for this many seconds.
const SILENT_SECONDS: u32 = 4;

pub struct Line {
    fetched: Arc<AtomicU64>,
    asks: mpsc::UnboundedSender<FetchRequest>,
    chunks: Streaming<Chunk>,
}

impl Line {
    /// Connects the node in `seat` to `peer`. Also gives the answer to the opening.
    pub(super) async fn open(
        shared: &Shared,
        seat: &Seat,
        peer: &Member,
        Opening { only_if_serving, pin, mended, term }: Opening,
    ) -> Result<(Self, Bytes), Status> {
        // It can read the files of either release.
        let hello = Some(hello::to(seat, peer.id, &peer.address, Level::LOWEST));
        let opening = FetchRequest { hello, only_if_serving, pin, mended, term, ..<_>::default() };
        let (asks, mut asked) = mpsc::unbounded_channel();
        let outgoing =
            stream::iter([opening]).chain(stream::poll_fn(move |it| asked.poll_recv(it)));
        let fetched = shared.fetched.clone();
        let channel = shared.peers.open(&peer.address, Purpose::Image(fetched.clone())).await?;
        let mut client = PeerClient::new(channel).max_decoding_message_size(PEER_MESSAGE_BYTES);
        let chunks = unless_silent(&fetched, client.fetch(outgoing)).await?.into_inner();
        let mut line = Self { fetched, asks, chunks };
        line.next().await.map(|first| (line, first.data))
    }

    async fn next(&mut self) -> Result<Chunk, Status> {
        let chunk = unless_silent(&self.fetched, self.chunks.message()).await?;
        chunk.ok_or_else(|| Status::unavailable("it stopped"))
    }
}

/// Waits for `answer` for as long as `fetched` rises. On a slow link, one connection may starve for a while.
async fn unless_silent<T>(
    fetched: &AtomicU64,
    answer: impl Future<Output = Result<T, Status>>,
) -> Result<T, Status> {
    let silence = async {
        let mut seconds = 0;
        while seconds < SILENT_SECONDS {
            let before = fetched.load(Ordering::Relaxed);
            tokio::time::sleep(Duration::from_secs(1)).await;
            seconds = if fetched.load(Ordering::Relaxed) == before { seconds + 1 } else { 0 };
        }
    };
    tokio::select! {
        biased;
        answer = answer => answer,
        () = silence => Err(Status::unavailable("it does not answer")),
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
