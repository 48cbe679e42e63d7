//! Whether the survivor of a forced recovery gives way as it starts, to a history that has replaced it.
//!
//! Its word of that recovery would stop the other side until an operator chose one. If the recovery
//! has saved nothing there is nothing to choose, so the node exits before it has told anybody. That is
//! as if it had stayed off. If no node of the other side answers, it starts as usual.

use std::sync::Arc;

use futures_util::future::join_all;
use shardroot_replication::{Process, Replica, Sides, promised_era};
use shardroot_store::{Level, Result};
use shardroot_wire::pb::{Placement, Seat};
use tokio::sync::RwLock;

use super::{Shared, blocking, driver, gossip, map};

/// Whether the node has given way. It is locked while that is being decided.
#[derive(Default)]
pub(super) struct Concession(RwLock<bool>);

impl Concession {
    /// Whether the node may show others its map.
    pub async fn lets_it_speak(&self) -> bool {
        !*self.0.read().await
    }
}

/// Fails if the node in `seat` gives way. Call it before the node has sent anything.
pub(super) async fn check(shared: &Arc<Shared>, seat: &Seat) -> Result<(), String> {
    let mut has_given_way = shared.concession.0.write().await;
    let Some(sides) = sides_that_replaced(shared, seat).await else { return Ok(()) };
    // A store that cannot be opened shows nothing, and the node's usual start deals with it.
    *has_given_way = gives_way(shared, seat, sides).await.unwrap_or(false);
    match *has_given_way {
        true => Err(format!(
            "this node has been replaced, and {} has gone on without its forced recovery, which \
             saved no commit: save what you need of this directory, then empty it",
            map::name(seat.partition)
        )),
        false => Ok(()),
    }
}

/// What others know of the partition's histories, if this node may be a survivor, and a member of one
/// that has replaced it answers.
async fn sides_that_replaced(shared: &Arc<Shared>, seat: &Seat) -> Option<Sides> {
    let env = shared.env.clone();
    let era = blocking(move || promised_era(&env)).await.ok().filter(|&era| era > 0)?;
    let map = shared.load_map().await;
    let own = map::placement(&map, seat.partition)?;
    if map::sides_of([own]).survivor_of(era).is_some_and(|id| id != seat.id) {
        return None;
    }
    let members = own.hosts.iter().map(|host| host.addr.clone());
    let witnesses = gossip::witnesses(shared, seat).await.into_iter().take(gossip::WITNESSES);
    let mut heard = placements_at(shared, seat, members.chain(witnesses)).await;
    let rivals = heard.iter().filter(|it| map::sides_of([*it]).have_removed(seat.id));
    let hosts = Vec::from_iter(rivals.flat_map(|it| &it.hosts).map(|host| host.addr.clone()));
    let theirs = placements_at(shared, seat, hosts.into_iter()).await;
    let has_answered = theirs.iter().any(|it| map::sides_of([it]).have_removed(seat.id));
    heard.extend(theirs);
    has_answered.then(|| map::sides_of(&heard))
}

/// The partition's placements in the maps of those at `addrs` that soon answer. They are told nothing.
async fn placements_at(
    shared: &Shared,
    seat: &Seat,
    addrs: impl Iterator<Item = String>,
) -> Vec<Placement> {
    let addrs = std::collections::BTreeSet::from_iter(addrs.filter(|addr| *addr != seat.addr));
    let maps = join_all(addrs.iter().map(|addr| gossip::map_of(shared, seat, addr))).await;
    let placements = maps.into_iter().flatten().flat_map(|map| map.placements);
    placements
        .filter(|it| (it.partition, it.generation) == (seat.partition, seat.generation))
        .collect()
}

/// Opens the replica only to read its log. It is not driven, and has a process of its own.
async fn gives_way(shared: &Arc<Shared>, seat: &Seat, theirs: Sides) -> Result<bool> {
    let (map, env) = (shared.load_map().await, shared.env.clone());
    let process = Process::new((env.random)(), Level::LOWEST);
    process.note_sides(map::sides_of(map::placement(&map, seat.partition)));
    let (options, config) = driver::configure(shared, seat, &map, process);
    blocking(move || {
        let replica = Replica::open(env, options, config, drop)?;
        let gives_way = replica.may_give_way_to(&theirs);
        replica.close().map(|()| gives_way)
    })
    .await
}
