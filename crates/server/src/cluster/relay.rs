//! Asks a few partitions' nodes how they are, so that an operator need not connect to each.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{BoxStream, FuturesUnordered};
use shardroot_wire::Malformed;
use shardroot_wire::pb::cluster_client::ClusterClient;
use shardroot_wire::pb::{DescribeRequest, Description};
use tonic::Status;

use super::Shared;

/// Each node that is asked costs a handshake on the threads that also carry commits.
const MOST_PARTITIONS: usize = 32;
const PATIENCE: Duration = Duration::from_secs(1);

pub type Descriptions = BoxStream<'static, Result<Description, Status>>;

/// The descriptions of those of the partitions' nodes that answer, as they come.
pub async fn describe(shared: &Arc<Shared>, partitions: &[u32]) -> Result<Descriptions, Status> {
    if partitions.len() > MOST_PARTITIONS {
        return Err(Malformed("a node asks at most 32 partitions at a time").into());
    }
    let map = shared.load_map().await;
    let asked = map.placements.iter().filter(|it| partitions.contains(&it.partition));
    let hosts = asked.flat_map(|it| it.hosts.clone());
    let calls: FuturesUnordered<_> = hosts.map(|host| ask(shared.clone(), host.addr)).collect();
    Ok(calls.filter_map(std::future::ready).map(Ok).boxed())
}

/// The description of the node at `addr`, if it soon gives it.
pub async fn ask(shared: Arc<Shared>, addr: String) -> Option<Description> {
    let call =
        |channel| async { ClusterClient::new(channel).describe(DescribeRequest::default()).await };
    shared.peers.call(&addr, PATIENCE, call).await.ok()
}
