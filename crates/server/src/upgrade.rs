//! Refuses what needs a higher [level](Level) than the cluster has reached, and says who is behind.
//!
//! [`Commit::level`] says what each feature needs.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use shardroot_store::{Commit, CommitError, Level, Store};
use shardroot_wire::pb::cluster_client::ClusterClient;
use shardroot_wire::pb::{DescribeRequest, Description, Placement, Role};
use tokio::time::sleep;

use crate::cluster::map;
use crate::service::Service;

/// How often a leader asks whether the node that it names is still behind.
const PERIOD: Duration = Duration::from_secs(2);
/// How often a node looks whether it leads.
const TICK: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(1);

/// What this node has last found to hold the level back.
#[derive(Default)]
pub(crate) struct Upgrade(Mutex<Option<Arc<str>>>);

/// An upgrade that has not ended.
pub(crate) struct Unfinished {
    pub level: Level,
    reason: Option<Arc<str>>,
}

impl Upgrade {
    /// The one that `store` is in, if any.
    pub fn unfinished(&self, store: &Store) -> Option<Unfinished> {
        let level = store.levels().level;
        (level < Level::HIGHEST).then(|| Unfinished { level, reason: self.0.lock().clone() })
    }
}

impl Unfinished {
    /// Refuses what `needs` more.
    pub fn allows(&self, needs: Level) -> Result<(), String> {
        let Self { level, reason } = self;
        let reason = reason.as_deref().unwrap_or("`cluster status` names any node that is behind");
        if needs > *level {
            return Err(format!(
                "this needs level {needs}, and the cluster is at {level}: {reason}"
            ));
        }
        Ok(())
    }

    /// Partitions rise at different moments, so another may have saved an earlier attempt of `commit`.
    /// With an identity it is therefore only marked, and a retry gets its receipt.
    pub fn check(&self, commit: &mut Commit) -> Result<(), CommitError> {
        match (self.allows(commit.level()), &mut commit.id) {
            (Err(why), Some(id)) => id.flaw = Some(why.into()),
            (allowed, _) => allowed.map_err(CommitError::Invalid)?,
        }
        Ok(())
    }
}

/// Has a leader keep track of one node that is behind, until the level has risen.
pub(crate) async fn watch(service: Arc<Service>) {
    // It starts at its own partition, so that leaders do not all ask the same nodes.
    let mut from = None;
    while service.replica.store().is_none_or(|store| store.levels().level < Level::HIGHEST) {
        let standing = service.standing();
        if standing.role != Role::Leader {
            sleep(TICK).await;
            continue;
        }
        let (map, first) = (service.replica.cluster_map(), from.unwrap_or(standing.partition));
        let mut placements =
            Vec::from_iter(map.placements.iter().filter(|it| it.retired.is_none()));
        placements.sort_by_key(|it| (it.partition < first, it.partition));
        let mut reason = "every node is upgraded, so retry in a few seconds".to_owned();
        for placement in placements {
            if let Some(found) = behind_in(&service, placement).await {
                (reason, from) = (found, Some(placement.partition));
                break;
            }
        }
        *service.deeds.upgrade.0.lock() = Some(reason.into());
        sleep(PERIOD).await;
    }
}

/// What keeps a partition from saving the highest floor, if anything does.
async fn behind_in(service: &Service, placement: &Placement) -> Option<String> {
    let describe = async |addr: &String| {
        let call = |channel| async {
            ClusterClient::new(channel).describe(DescribeRequest::default()).await
        };
        service.peers.call(addr, PATIENCE, call).await.ok()
    };
    let addrs = Vec::from_iter(placement.hosts.iter().map(|host| &host.addr));
    let nodes: Vec<Option<Description>> = join_all(addrs.iter().map(|it| describe(it))).await;
    if nodes.iter().flatten().any(|it| !it.levels().may_have_old_peers()) {
        return None;
    }
    let (name, mut nodes) = (map::name(placement.partition), addrs.iter().zip(&nodes));
    let old = nodes
        .clone()
        .find_map(|(addr, node)| Some((addr, node.as_ref().filter(|it| it.is_old())?)));
    let old =
        old.map(|(addr, node)| format!("upgrade {addr} of {name}, which runs {}", node.release));
    old.or_else(|| {
        let (addr, _) = nodes.find(|it| it.1.is_none())?;
        Some(format!("{addr} of {name} does not answer: start it on this release, or replace it"))
    })
}
