//! Raises the cluster's [level](Level), once every partition has saved the floor for it.
//!
//! The leader of the first partition asks the others, and writes the level into the map. A floor
//! never falls, so each partition is asked only until it has said yes, and any of its nodes may
//! speak for it. Each leader saves the level when the map brings it.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use shardroot_store::{Level, Levels};
use shardroot_wire::pb::{ClusterMap, Description, Placement, Seat};
use tokio::time::timeout;

use super::{Shared, blocking, gossip, map, relay};

const PERIOD: Duration = Duration::from_secs(1);
/// How many nodes are told of the rise at once.
const TOLD_AT_ONCE: usize = 8;

/// The partitions that are known to have saved the highest floor, with their generations.
type Upgraded = HashSet<(u32, u64)>;

/// Does this node's part until the level is the highest, and then nothing.
pub async fn keep(shared: &Arc<Shared>, seat: &Seat) -> ! {
    let (mut upgraded, mut digests) = (Upgraded::new(), shared.map.digest.subscribe());
    while shared.map.load().level() < Level::HIGHEST {
        if is_judge(shared, seat) && are_all_upgraded(shared, seat, &mut upgraded).await {
            raise(shared, seat).await;
        }
        timeout(PERIOD, digests.changed()).await.ok();
    }
    while !raise_lone_store(shared).await {
        tokio::time::sleep(PERIOD).await;
    }
    std::future::pending().await
}

fn is_judge(shared: &Shared, seat: &Seat) -> bool {
    let is_first = map::live(&shared.map.load()).next().map(|it| it.partition);
    let view = shared.view.borrow();
    is_first == Some(seat.partition)
        && view.leads.is_some()
        && view.store.as_ref().is_some_and(|store| !store.levels().may_have_old_peers())
}

async fn are_all_upgraded(shared: &Arc<Shared>, seat: &Seat, upgraded: &mut Upgraded) -> bool {
    upgraded.insert((seat.partition, seat.generation));
    while let Some(placement) = next_in_doubt(&shared.map.load(), upgraded) {
        if !is_upgraded(shared, seat, &placement).await {
            return false;
        }
        upgraded.insert((placement.partition, placement.generation));
    }
    // A new partition takes commits once any node of this one has heard of it.
    let own = map::placement(&shared.map.load(), seat.partition).cloned();
    for host in own.iter().flat_map(|it| &it.hosts).filter(|host| host.id != seat.id) {
        gossip::exchange(shared, seat, &host.addr).await.ok();
    }
    next_in_doubt(&shared.map.load(), upgraded).is_none()
}

/// One that is only planned, and has never held anything, starts at the level that it finds.
fn next_in_doubt(map: &ClusterMap, upgraded: &Upgraded) -> Option<Placement> {
    let exists = |it: &&Placement| it.retired.is_none() && (it.version > 0 || it.generation > 0);
    let mut existing = map.placements.iter().filter(exists);
    existing.find(|it| !upgraded.contains(&(it.partition, it.generation))).cloned()
}

async fn is_upgraded(shared: &Arc<Shared>, seat: &Seat, placement: &Placement) -> bool {
    let meant = (&seat.cluster, placement.partition, placement.generation);
    let says_so = |node: Description| {
        let is_its = |it: &Seat| (&it.cluster, it.partition, it.generation) == meant;
        node.seat.as_ref().is_some_and(is_its) && !node.levels().may_have_old_peers()
    };
    let hosts = placement.hosts.iter();
    let calls: FuturesUnordered<_> =
        hosts.map(|host| relay::ask(shared.clone(), host.addr.clone())).collect();
    calls.any(|answer| std::future::ready(answer.is_some_and(says_so))).await
}

async fn raise(shared: &Arc<Shared>, seat: &Seat) {
    tracing::info!("every node is upgraded, so the cluster's level is now {}", Level::HIGHEST);
    let (cluster, level) = (seat.cluster.clone(), Level::HIGHEST.number());
    if let Err(status) = shared.absorb_map(ClusterMap { cluster, level, ..<_>::default() }).await {
        tracing::warn!("{}", status.message());
    }
    // Gossip reaches any that this misses.
    let hosts = shared.map.load().placements.clone().into_iter().flat_map(|it| it.hosts);
    let others = Vec::from_iter(hosts.filter(|host| host.id != seat.id).map(|host| host.addr));
    let tell = |addr: String| async move { drop(gossip::exchange(shared, seat, &addr).await) };
    stream::iter(others).for_each_concurrent(TOLD_AT_ONCE, tell).await;
}

/// Gives a lone store the map's level. It has no membership, so the map's file is where that is
/// saved. False if there is more to do later.
async fn raise_lone_store(shared: &Arc<Shared>) -> bool {
    // A growth copies the store's levels into its first membership.
    let _seating = shared.seating.lock().await;
    let Some(store) = shared.lone_store() else { return shared.inbox().is_ok() };
    let writer = shared.clone();
    let is_saved = blocking(move || writer.map.catch_up()).await.is_ok();
    if is_saved && !store.may_be_marked() {
        store.set_lone_level(shared.map.load().level());
    }
    store.levels() == Levels::HIGHEST
}
