//! Runs the controller while this node leads the catalogue, and gives it the cluster's machines.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use shardroot_groups::control::{Controller, Machines, Member, Node, Overview, Probed};
use shardroot_groups::{CATALOGUE, Fault, Positions, Result};
use shardroot_store::{DiskHealth, Level, Seq};
use shardroot_wire::pb::{self, cluster_client::ClusterClient};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;
use tonic::{Response, Status};

use super::links::Links;
use crate::cluster::map;
use crate::service::Service;

/// How often a node looks whether it has come to lead.
const TICK: Duration = Duration::from_millis(200);
/// A node that takes longer has not answered.
const PATIENCE: Duration = Duration::from_secs(2);

/// What the controller shares with the operator's calls.
#[derive(Default)]
pub(super) struct Desk {
    /// The last round's, and when that began. `None` unless this node leads.
    pub overview: watch::Sender<Option<(Instant, Arc<Overview>)>>,
    /// Ends the pause between rounds.
    pub bell: Notify,
}

/// Runs for as long as the node does, if it is one of the catalogue's.
pub(crate) async fn control(service: Arc<Service>) {
    while service.replica.cluster_map().placements.is_empty() || service.standing().is_blank {
        sleep(5 * TICK).await;
    }
    let desk = &service.pooling.desk;
    while service.standing().partition == CATALOGUE {
        if let Some(term) = service.controls() {
            let deposed = async {
                while service.controls() == Some(term) {
                    sleep(TICK).await;
                }
            };
            tokio::select! {
                () = deposed => drop(desk.overview.send_replace(None)),
                () = rounds(&service) => {}
            }
        }
        sleep(TICK).await;
    }
}

async fn rounds(service: &Arc<Service>) {
    let (pool, desk, mut controller) =
        (service.pool(), &service.pooling.desk, Controller::default());
    loop {
        let (began, mut pause) = (Instant::now(), TICK);
        match controller.round(&pool).await {
            Ok(overview) => {
                for (what, result) in &overview.actions {
                    match result {
                        Ok(()) => tracing::info!("{what}"),
                        Err(fault) => tracing::warn!("{what} has to wait: {fault}"),
                    }
                }
                pause = overview.pause;
                desk.overview.send_replace(Some((began, Arc::new(overview))));
            }
            Err(Fault::Changed(_)) => {}
            Err(fault) => tracing::warn!("the controller waits: {fault}"),
        }
        timeout(pause, desk.bell.notified()).await.ok();
    }
}

impl Service {
    /// Its term, if it leads the catalogue.
    pub(super) fn controls(&self) -> Option<u64> {
        let standing = self.standing();
        ((standing.partition, standing.role) == (CATALOGUE, pb::Role::Leader))
            .then_some(standing.term)
    }

    /// Refuses a move `to` a partition that is being switched, or that has no standbys though a region
    /// stands by. A source drops its copy once all of the target's members have theirs, so the standby
    /// region would be left with none.
    pub(super) fn check_standbys(&self, to: u32) -> Result<(), Status> {
        let map = self.replica.cluster_map();
        let Some(pb::Regions { standby, .. }) = map.with_standby() else { return Ok(()) };
        let mut hosts = map::placement(&map, to).into_iter().flat_map(|it| &it.hosts);
        if !hosts.any(|host| map.stands_by(&host.zone)) {
            return Err(Status::failed_precondition(format!(
                "partition {to} has no standbys, so a takeover would lose the range: first run \
                 `cluster region add {standby}`"
            )));
        } else if self.standing().is_switching {
            return Err(Status::unavailable("no move begins during a switch of regions"));
        }
        Ok(())
    }

    /// Each spare's address, and whether it could be used now, if the controller runs here.
    pub(crate) fn spares(&self) -> Vec<(String, bool)> {
        let Some((_, view)) = &*self.pooling.desk.overview.borrow() else { return vec![] };
        view.roster.spares.keys().map(|addr| (addr.clone(), view.ready.contains(addr))).collect()
    }

    /// The names, meanings and values of the controller's metrics, if it runs here.
    pub(crate) fn controller_gauges(&self) -> Vec<(&'static str, &'static str, f64)> {
        let Some((_, view)) = self.pooling.desk.overview.borrow().clone() else { return vec![] };
        let duties = view.roster.spares.values().filter(|spare| spare.duty.is_some());
        let counts = [
            ("braked", "1 if too many nodes are missing to act", view.is_braked.into()),
            ("missing_nodes", "Nodes that neither answer nor keep up", view.missing.len()),
            ("ready_spares", "Spares that could be used now", view.ready.len()),
            ("replacements", "Spares that are taking a node's place", duties.count()),
            ("moves", "Moves under way", view.moves.len()),
            ("retiring_partitions", "Partitions that are being retired", view.retiring.len()),
            ("held_partitions", "Partitions that wait to be reconciled", view.held.len()),
        ];
        let unowned = view.unowned.count() as f64 / Positions::all().count() as f64;
        let ratios = [
            ("unowned_ratio", "The share of positions that nobody serves", unowned),
            ("peak_load_ratio", "The busiest pooled partition over the mean", view.peaks[0]),
            ("peak_size_ratio", "The largest pooled partition over the mean", view.peaks[1]),
        ];
        counts
            .map(|(name, help, count)| (name, help, count as f64))
            .into_iter()
            .chain(ratios)
            .collect()
    }
}

impl Links {
    async fn ask_node<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        addr: &str,
        call: impl FnOnce(ClusterClient<Channel>) -> F,
    ) -> Result<T> {
        let answer = self.0.peers.call(addr, PATIENCE, |channel| call(ClusterClient::new(channel)));
        answer.await.map_err(|status| Fault::Unavailable(format!("{addr}: {}", status.message())))
    }

    async fn share(&self, addr: &str, map: pb::ClusterMap) -> Result<()> {
        self.ask_node(addr, |mut node| async move { node.share_map(map).await }).await.map(drop)
    }
}

impl Machines for Links {
    fn placements(&self) -> BTreeMap<u32, Vec<Node>> {
        let all = self.0.replica.cluster_map().placements.clone().into_iter();
        let live = all.filter(|placement| placement.version > 0 && placement.retired.is_none());
        live.map(|it| (it.partition, it.hosts.into_iter().map(node).collect())).collect()
    }

    fn standby_zones(&self) -> Vec<String> {
        self.0.replica.cluster_map().regions.clone().unwrap_or_default().zones
    }

    fn is_mixed(&self) -> bool {
        self.0.replica.cluster_map().level() < Level::HIGHEST
    }

    async fn probe(&self, addr: &str) -> Option<Probed> {
        let request = pb::DescribeRequest::default();
        let answer = self.ask_node(addr, |mut node| async move { node.describe(request).await });
        let found = answer.await.ok()?;
        let is_ours = match &found.seat {
            Some(seat) => seat.cluster.as_ref()?.nonce == self.0.standing().cluster,
            None => {
                let is_empty = found.head.is_none() && found.unreadable.is_empty();
                let cluster = self.0.replica.cluster_map().cluster.clone()?;
                is_empty && !found.restoring && found.cluster == cluster.name
            }
        };
        let member = |it: &pb::HostStatus| {
            let (node, is_healthy) = (node(it.host.clone()?), it.healthy());
            Some(Member {
                node,
                votes: it.voter && !found.changing,
                is_leaving: it.leaving,
                is_healthy,
            })
        };
        let members = found.members.iter().filter_map(member).collect();
        is_ours.then(|| Probed {
            seat: found.seat.as_ref().map(|seat| (seat.partition, seat.id)),
            is_old: found.is_old(),
            // A full disk needs room, which a spare of its size would lack too.
            has_a_bad_disk: ![String::new(), DiskHealth::Full.to_string()]
                .contains(&found.disk_fault),
            disk_bytes: found.disk_bytes,
            progress: [found.last_index, found.disk_bytes.saturating_sub(found.disk_free_bytes)],
            leads: (found.role() == pb::Role::Leader).then_some((found.term, members)),
        })
    }

    async fn replace(&self, leader: &str, old: u64, Node { id, addr, zone }: Node) -> Result<()> {
        let request =
            pb::ReplaceRequest { old, new: Some(pb::Host { id, addr, zone }), off: vec![] };
        self.ask_node(leader, |mut node| async move { node.replace(request).await }).await.map(drop)
    }

    async fn remove(&self, partition: u32, last: Seq) -> Result<()> {
        let map = self.0.replica.cluster_map();
        let Some(old) = map::placement(&map, partition) else { return Ok(()) };
        let placements = vec![map::retired(partition, old.generation + 1, last)];
        let news = pb::ClusterMap { cluster: map.cluster.clone(), placements, ..<_>::default() };
        // Its own nodes stop when they hear, so they come last. Gossip reaches any that is missed.
        for is_own in [false, true] {
            let placements =
                map.placements.iter().filter(|it| (it.partition == partition) == is_own);
            let hosts = Vec::from_iter(placements.flat_map(|placement| &placement.hosts));
            join_all(hosts.into_iter().map(|host| self.share(&host.addr, news.clone()))).await;
        }
        Ok(())
    }
}

fn node(pb::Host { id, addr, zone }: pb::Host) -> Node {
    Node { id, addr, zone }
}
