//! The operator's calls about groups, which any node of the cluster takes.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use shardroot_wire::pb::groups_client::GroupsClient;
use shardroot_wire::pb::{ClusterMap, FoundRequest};
use tonic::transport::Channel;
use tonic::{Code, Response, Status};

use super::fleet::{Fleet, Patience, before};
use crate::map::{self, CATALOGUE};

const RETRY: Duration = Duration::from_millis(100);
/// So many nodes are tried in turn.
const NODES: usize = 6;

/// Calls a few nodes of a cluster.
pub struct Pool {
    fleet: Fleet,
    /// The one that answered last is first.
    nodes: Vec<Channel>,
    patience: Duration,
}

impl Pool {
    /// Prefers the nodes of partition `near`.
    pub fn new(fleet: &Fleet, map: &ClusterMap, near: u32, patience: Patience) -> Result<Self> {
        check_catalogue(map)?;
        let placements = map::placement(map, near).into_iter().chain(&map.placements);
        let hosts = placements.flat_map(|placement| &placement.hosts).take(NODES);
        let nodes = hosts.map(|host| fleet.channel(&host.addr, true));
        Ok(Self {
            fleet: fleet.clone(),
            nodes: nodes.collect::<Result<_>>()?,
            patience: patience.timeout.0,
        })
    }

    /// Repeats a call until it succeeds or is refused, or patience runs out.
    pub async fn call<T, F: Future<Output = Result<Response<T>, Status>>>(
        &mut self,
        call: impl Fn(GroupsClient<Channel>) -> F,
    ) -> Result<T> {
        self.repeat(|channel| call(GroupsClient::new(channel))).await
    }

    /// The same for another service.
    pub async fn repeat<T, F: Future<Output = Result<Response<T>, Status>>>(
        &mut self,
        call: impl Fn(Channel) -> F,
    ) -> Result<T> {
        let began = self.fleet.stopwatch();
        loop {
            let why =
                match before(self.fleet.sleep(self.patience), call(self.nodes[0].clone())).await {
                    Some(Ok(response)) => return Ok(response.into_inner()),
                    Some(Err(status)) if is_final(&status) => bail!("{}", status.message()),
                    Some(Err(status)) => status.message().to_owned(),
                    None => "no answer".into(),
                };
            ensure!(began.elapsed() < self.patience, "{why}. It is safe to run this again");
            self.nodes.rotate_left(1);
            self.fleet.sleep(RETRY).await;
        }
    }
}

/// Gives the pooled partitions of `map` their first ranges, unless the pool has some.
pub async fn found(fleet: &Fleet, map: &ClusterMap, patience: Patience) -> Result<()> {
    let created = map::live(map).filter(|it| it.version > 0);
    let request = &FoundRequest { partitions: created.map(|it| it.partition).collect() };
    let mut pool = Pool::new(fleet, map, CATALOGUE, patience)?;
    pool.call(async |mut node| node.found(request.clone()).await).await.map(drop)
}

pub fn check_catalogue(map: &ClusterMap) -> Result<()> {
    let why = "groups need a catalogue, and this cluster has none: see `cluster add-catalogue`";
    ensure!(map::placement(map, CATALOGUE).is_some(), why);
    Ok(())
}

fn is_final(status: &Status) -> bool {
    use Code::{FailedPrecondition, InvalidArgument, PermissionDenied, Unimplemented};
    matches!(status.code(), FailedPrecondition | InvalidArgument | PermissionDenied | Unimplemented)
}
