//! The `Store` service's calls, each handed to the code that does its work.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::Empty;
use shardroot_wire::pb::{self, store_server};
use shardroot_wire::repeated;
use tonic::{Request, Response, Result, Status, Streaming};

use super::{Service, compact, stopped};
use crate::net::Who;

pub(super) struct Rpc(pub Arc<Service>);

#[tonic::async_trait]
impl store_server::Store for Rpc {
    type CommitStreamStream = Empty<Result<pb::OutcomeBatch>>;
    type ReadStreamStream = Empty<Result<pb::AnswerBatch>>;
    type ScanStreamStream = Empty<Result<pb::ScanResponse>>;
    type DumpStream = Empty<Result<pb::DumpChunk>>;
    type WatchStream = Empty<Result<pb::ChangeBatch>>;

    async fn commit(&self, _: Request<pb::CommitRequest>) -> Result<Response<pb::Receipt>> {
        Err(misrouted())
    }

    async fn commit_stream(
        &self,
        _: Request<Streaming<pb::CommitBatch>>,
    ) -> Result<Response<Self::CommitStreamStream>> {
        Err(misrouted())
    }

    async fn get(&self, _: Request<pb::GetRequest>) -> Result<Response<pb::GetResponse>> {
        Err(misrouted())
    }

    async fn scan(&self, _: Request<pb::ScanRequest>) -> Result<Response<pb::ScanResponse>> {
        Err(misrouted())
    }

    async fn scan_stream(
        &self,
        _: Request<pb::ScanRequest>,
    ) -> Result<Response<Self::ScanStreamStream>> {
        Err(misrouted())
    }

    async fn read(&self, _: Request<pb::ReadRequest>) -> Result<Response<pb::ReadResponse>> {
        Err(misrouted())
    }

    async fn read_stream(
        &self,
        _: Request<Streaming<pb::ReadBatch>>,
    ) -> Result<Response<Self::ReadStreamStream>> {
        Err(misrouted())
    }

    async fn dump(&self, _: Request<pb::DumpRequest>) -> Result<Response<Self::DumpStream>> {
        Err(misrouted())
    }

    async fn watch(&self, _: Request<pb::WatchRequest>) -> Result<Response<Self::WatchStream>> {
        Err(misrouted())
    }

    async fn prove(&self, request: Request<pb::ProveRequest>) -> Result<Response<pb::Proof>> {
        self.0.prove(request.into_inner()).await.map(Response::new)
    }

    async fn seq_at(
        &self,
        request: Request<pb::SeqAtRequest>,
    ) -> Result<Response<pb::SeqAtResponse>> {
        let pb::SeqAtRequest { header, time_micros, age_micros, from_history, time_ago_micros } =
            request.into_inner();
        let mut header = header.unwrap_or_default();
        if let Some(seq) = self.0.seq_of_group(&mut header, age_micros).await? {
            return Ok(Response::new(pb::SeqAtResponse { seq }));
        }
        if from_history {
            match self.0.seq_in_history(&header, time_micros).await {
                // A time that dates went back over has no right answer.
                Err(status) if status.code() == tonic::Code::InvalidArgument => return Err(status),
                Ok(seq) => return Ok(Response::new(pb::SeqAtResponse { seq })),
                Err(_) => {}
            }
        }
        let store = self.0.for_reads(&header).await?;
        let ago = time_ago_micros.map(Duration::from_micros);
        let seq = match age_micros {
            Some(age) => store.seq_older_than(Duration::from_micros(age)),
            None if from_history => store.seq_trusting_dates(time_micros, ago.unwrap_or_default()),
            None => store
                .seq_at_remote(time_micros, ago)
                .map_err(|error| Status::invalid_argument(error.to_string()))?,
        };
        Ok(Response::new(pb::SeqAtResponse { seq }))
    }

    async fn list_retention(
        &self,
        request: Request<pb::ListRetentionRequest>,
    ) -> Result<Response<pb::ListRetentionResponse>> {
        let pb::ListRetentionRequest { header, with_pool } = request.into_inner();
        let header = header.unwrap_or_default();
        let mut listed = pb::ListRetentionResponse::default();
        if with_pool && header.group.is_some() {
            listed.pool_rules =
                repeated(self.0.rules(pb::Header { group: None, ..header.clone() }).await?);
        }
        listed.rules = repeated(self.0.rules(header).await?);
        Ok(Response::new(listed))
    }

    async fn locate(&self, request: Request<pb::LocateRequest>) -> Result<Response<pb::NodeInfo>> {
        self.0.pass_complaint_on(&request);
        Ok(Response::new(self.0.locate(request.into_inner()).await))
    }

    async fn map(&self, _: Request<pb::MapRequest>) -> Result<Response<pb::PartitionMap>> {
        Ok(Response::new(self.0.replica.map()))
    }

    async fn status(&self, _: Request<pb::StatusRequest>) -> Result<Response<pb::StatusResponse>> {
        let stats = self.0.stats().await;
        Ok(Response::new(pb::StatusResponse { info: Some(self.0.info()), stats }))
    }

    async fn top(&self, request: Request<pb::TopRequest>) -> Result<Response<pb::TopResponse>> {
        let look = self.0.stopping.run_until_cancelled(self.0.top.look(request.into_inner()));
        look.await.ok_or_else(stopped)?.map(Response::new)
    }

    async fn order_compaction(
        &self,
        request: Request<pb::CompactRequest>,
    ) -> Result<Response<pb::CompactionOrder>> {
        let pb::CompactRequest { header, shard, .. } = logged(request, "order a compaction of");
        let store = self.0.for_commits(&header.unwrap_or_default()).await?;
        let is_logged = compact::order(&store, compact::shards(&store, shard)?).await?;
        Ok(Response::new(pb::CompactionOrder { is_logged }))
    }

    async fn check_purge(
        &self,
        request: Request<pb::CompactRequest>,
    ) -> Result<Response<pb::CompactResponse>> {
        let held_by = self.0.check_purge(request.into_inner()).await?;
        Ok(Response::new(pb::CompactResponse { held_by, ..<_>::default() }))
    }

    async fn compact(
        &self,
        request: Request<pb::CompactRequest>,
    ) -> Result<Response<pb::CompactResponse>> {
        let verb = if request.get_ref().purge { "purge" } else { "compact" };
        self.0.compact(logged(request, verb)).await.map(Response::new)
    }
}

fn logged(request: Request<pb::CompactRequest>, verb: &str) -> pb::CompactRequest {
    let (_, extensions, request) = request.into_parts();
    if let Some(who) = extensions.get::<Who>() {
        let shards = request.shard.map_or("all shards".into(), |shard| format!("shard {shard}"));
        who.asks(&format!("{verb} {shards}"));
    }
    request
}

/// `net` serves every stream, and single commits and reads, before a call gets here.
pub(crate) fn misrouted() -> Status {
    Status::internal("a stream was routed to the wrong handler")
}
