//! Whether a node with no seat is the member that a peer calls it.
//!
//! That peer may have been away while this machine was replaced, and an empty disk remembers nothing.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use shardroot_control::placing::has_left;
use shardroot_replication::Listing;
use shardroot_wire::pb::Seat;

use super::{Shared, catalogue, gossip, map};

/// What others than the caller say of a seat.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    /// A map or the catalogue shows that its node has left.
    Refused,
    /// The catalogue knows of no such thing.
    Granted,
    /// No catalogue answers, so only a caller that knows its members to be current can tell.
    Unknown,
}

/// Asks the peer at `from` and one more for their maps, and then the catalogue. It writes nothing.
pub async fn ask(shared: &Arc<Shared>, seat: &Seat, from: &str) -> Admission {
    let Some(mut map) = gossip::map_of(shared, seat, from).await else { return Admission::Unknown };
    let hosts = map::placement(&map, seat.partition).map(|it| it.hosts.clone()).unwrap_or_default();
    let others = hosts.iter().filter(|host| host.addr != from && host.addr != seat.addr);
    let maps: FuturesUnordered<_> =
        others.map(|it| gossip::map_of(shared, seat, &it.addr)).collect();
    if let Some(theirs) = maps.filter_map(std::future::ready).next().await {
        map::merge(&mut map, theirs.placements);
    }
    if has_left(&map, seat) {
        return Admission::Refused;
    }
    match catalogue::ask(shared, &map, seat, None).await {
        Listing::Listed(list) if list.has_removed(seat.id) => Admission::Refused,
        Listing::Listed(_) | Listing::Unlisted => Admission::Granted,
        Listing::Unreachable(_) => Admission::Unknown,
    }
}
