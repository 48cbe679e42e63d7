//! Streams of groups' keys at one root: a group's dump, and a feed's snapshot.
//!
//! A feed starts again if its snapshot is cut short, so slow consumers that ended each other's streams
//! would never finish. A stalled caller only loses its page, which is read again when it goes on.

use std::sync::Arc;

use prost::Message;
use shardroot_store::{Bytes, Memory};
use shardroot_wire::pb;
use tokio_stream::wrappers::ReceiverStream;
use tonic::transport::Channel;
use tonic::{Response, Result, Status, Streaming};

use super::parcel::{Parcel, left};
use super::relay::{is_damage, pass_on};
use super::{Sender, Service};

pub(crate) type Pieces = ReceiverStream<Result<Bytes>>;

/// A place among a snapshot's pages.
pub(crate) trait Pages: Clone + Send + Sync + 'static {
    type Chunk: Message + 'static;

    /// The next page's framed chunks, and the place behind it unless it is the last.
    fn read(self) -> shardroot_store::Result<(Bytes, Option<Self>)>;
}

impl Service {
    /// Sends the first chunk and the pages that were `opened`. If that met damage, it passes on what
    /// another copy gives to `ask`.
    pub(crate) async fn stream_pages<P: Pages, F>(
        self: &Arc<Self>,
        header: &pb::Header,
        opened: Result<(P::Chunk, P)>,
        ask: impl Fn(Channel, Option<pb::Header>) -> F,
    ) -> Result<Pieces>
    where
        F: Future<Output = Result<Response<Streaming<P::Chunk>>>>,
    {
        let (first, pages) = match opened {
            Err(damage) if is_damage(&damage) && self.may_relay(header) => {
                let store = self.for_reads(header).await?;
                let chunks = self.relay_on_channels(&store, damage, ask).await?;
                let memory = store.memory().clone();
                let pass = async move |_, sender| pass_on(chunks, &memory, &sender).await;
                return Ok(self.spawn_stream(pass));
            }
            opened => opened?,
        };
        let memory = self.serving(header)?.memory().clone();
        let is_replicated = self.replica.standing().members.len() > 1;
        Ok(self.spawn_stream(async move |service, sender| {
            Parcel::of(&first, &memory).send(&sender).await?;
            let mut rest = Some(pages);
            while let Some(pages) = rest {
                rest = match service.send_page(pages, &memory, &sender).await {
                    Err(damage) if is_damage(&damage) && is_replicated => {
                        let why = format!("{}; another copy will serve the next", damage.message());
                        return Err(Status::unavailable(why));
                    }
                    sent => sent?,
                };
            }
            Ok(())
        }))
    }

    async fn send_page<P: Pages>(
        &self,
        pages: P,
        memory: &Memory,
        sender: &Sender<Bytes>,
    ) -> Result<Option<P>> {
        let (mut sent, mut begun) = (0, None);
        loop {
            let page = pages.clone();
            let (parcel, rest) = self.build(memory, move || page.read()).await?;
            if begun.is_some_and(|begun| begun != parcel.hash_of(sent)) {
                return Err(Status::unavailable("this stream has lost its place: open it again"));
            }
            if parcel.offer(&mut sent, sender).await? {
                return Ok(rest);
            }
            begun = Some(parcel.hash_of(sent));
            drop((parcel, rest));
            drop(sender.reserve().await.map_err(left)?);
        }
    }
}
