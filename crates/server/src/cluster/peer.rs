//! What this node does for the others of its cluster.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::BoxStream;
use shardroot_replication::Input;
use shardroot_store::Level;
use shardroot_wire::pb::peer_server::Peer;
use shardroot_wire::pb::{self, Chunk, Envelope, FetchRequest};
use tonic::{Request, Response, Status, Streaming};

use super::{Shared, catalogue, gossip, hello, link, seat, source};

type Answers<T> = BoxStream<'static, Result<T, Status>>;

pub struct Service(pub Arc<Shared>);

impl Service {
    /// Ends `answers` when the node stops, which would otherwise wait for the caller to hang up.
    fn while_running<T: 'static>(&self, answers: Answers<T>) -> Response<Answers<T>> {
        let shared = self.0.clone();
        Response::new(answers.take_until(async move { *shared.closed.wait().await }).boxed())
    }
}

#[tonic::async_trait]
impl Peer for Service {
    type LinkStream = Answers<Envelope>;
    type FetchStream = Answers<Chunk>;

    async fn link(
        &self,
        request: Request<Streaming<Envelope>>,
    ) -> Result<Response<Answers<Envelope>>, Status> {
        let mut envelopes = request.into_inner();
        let hello = envelopes.message().await?.and_then(|it| it.hello);
        let vouches = hello.as_ref().is_some_and(|hello| hello.vouches);
        let floor = self.0.view.borrow().levels.floor;
        if let Some(Err(stranger)) = hello.as_ref().map(|it| hello::check_release(it, floor))
            && let Ok(inbox) = self.0.inbox()
        {
            inbox.post(Input::Stranger(stranger));
        }
        let (from, seat) = hello::parse(hello, floor)?;
        self.0.join(&from, seat, vouches).await?;
        Ok(self.while_running(link::accept(self.0.clone(), from, envelopes).map(Ok).boxed()))
    }

    async fn fetch(
        &self,
        request: Request<Streaming<FetchRequest>>,
    ) -> Result<Response<Answers<Chunk>>, Status> {
        let mut requests = request.into_inner();
        let opening = requests.message().await?.unwrap_or_default();
        // The last release reads this one's files, but not a membership above its own level.
        const _: () = assert!(shardroot_store::format::VERSION == 5, "refuse it any later format");
        let floor = self.0.view.borrow().levels.floor;
        let (_, meant) = hello::parse(opening.hello.clone(), floor)?;
        seat::check(self.0.seat()?, &meant)?;
        let chunks = source::serve(&self.0, &opening, requests).await?;
        Ok(self.while_running(chunks.boxed()))
    }

    async fn exchange_voters(
        &self,
        request: Request<pb::VotersRequest>,
    ) -> Result<Response<pb::Voters>, Status> {
        let request = request.into_inner();
        super::releases::check(request.highest, Level::LOWEST)?;
        catalogue::answer(&self.0, request).await.map(Response::new)
    }

    async fn pass_on(
        &self,
        request: Request<pb::PoolCall>,
    ) -> Result<Response<pb::PoolReply>, Status> {
        catalogue::pass_on(&self.0, request.into_inner()).await.map(Response::new)
    }

    async fn gossip(
        &self,
        request: Request<pb::GossipRequest>,
    ) -> Result<Response<pb::GossipResponse>, Status> {
        gossip::answer(&self.0, request.into_inner()).await.map(Response::new)
    }
}
