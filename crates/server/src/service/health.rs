//! The standard gRPC health service: a node is serving when it can answer reads.

use std::sync::Arc;
use std::time::Duration;

use shardroot_wire::pb;
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Request, Response, Result, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse, health_server};

use super::Service;

const WATCH_EVERY: Duration = Duration::from_millis(250);

pub(super) struct Health(pub Arc<Service>);

async fn judge(service: &Service, name: &str) -> HealthCheckResponse {
    let status = match name {
        "" | pb::store_server::SERVICE_NAME => match service.ready().await {
            Ok(()) => ServingStatus::Serving,
            Err(_) => ServingStatus::NotServing,
        },
        _ => ServingStatus::ServiceUnknown,
    };
    HealthCheckResponse { status: status.into() }
}

#[tonic::async_trait]
impl health_server::Health for Health {
    type WatchStream = ReceiverStream<Result<HealthCheckResponse>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>> {
        let health = judge(&self.0, &request.get_ref().service).await;
        if health.status() == ServingStatus::ServiceUnknown {
            return Err(Status::not_found("no such service: ask for \"\" or shardroot.v1.Store"));
        }
        Ok(Response::new(health))
    }

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>> {
        let name = request.into_inner().service;
        Ok(Response::new(self.0.spawn_stream(async move |service, sender| {
            let mut last = None;
            loop {
                let health = judge(&service, &name).await;
                if last.replace(health) != Some(health) {
                    sender.send(Ok(health)).await.ok();
                }
                tokio::time::sleep(WATCH_EVERY).await;
            }
        })))
    }
}
