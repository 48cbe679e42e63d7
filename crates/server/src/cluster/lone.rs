//! A partition of one node, which needs no replication, and its first step to three.
//!
//! A lone node serves its store directly. When it grows, that store stays open, and a replica
//! adopts it. From then on it is a replica at every start, also if the growth is given up.

use std::convert::Infallible;
use std::sync::Arc;

use shardroot_groups::notes::Note;
use shardroot_replication::{Replica, Request};
use shardroot_store::{Head, Level, Result, Store};
use shardroot_wire::pb::{self, ClusterMap, Placement, Role, Seat};
use shardroot_wire::{Malformed, status_of};
use tonic::Status;

use super::control::refusal_status;
use super::driver::member;
use super::{Shared, View, blocking, founding, gossip, lone_listing, map, notes, old_disk, seat};
use crate::Standing;
use crate::hang;

pub const STOPPING: &str = "it is stopping";

/// Serves the store until the node stops, or gives it, still open, once it is enrolled.
pub async fn run(shared: &Arc<Shared>, seat: &Seat) -> Result<Option<Store>> {
    check_map(seat, map::placement(&shared.map.load(), seat.partition))
        .map_err(|why| shared.give_up(why))?;
    let mut store = match shared.lone_store() {
        Some(store) => store,
        None => {
            let cleared = async {
                // A rerun of its command gives a new node leave only while the map has just the plan.
                lone_listing::await_leave(shared, seat).await?;
                gossip::make_known(shared, seat, host_of(seat)).await;
                check_map(seat, map::placement(&shared.map.load(), seat.partition))
            };
            let Some(cleared) = shared.until_stopped(cleared).await else { return Ok(None) };
            cleared.map_err(|why| shared.give_up(why))?;
            seat::settle_in(shared, seat).await;
            // It was made before the seat was taken.
            open(shared).await?
        }
    };
    loop {
        let lacked = match notes::find_lacked(shared, seat, &store).await {
            Some(note) => note,
            None => match serve(shared, seat, &store).await? {
                End::Enrolled => return Ok(Some(store)),
                End::Stopped => return Ok(None),
                End::Lacks(note) => note,
            },
        };
        if !old_disk::give_up(shared, seat, store, lacked).await? {
            return Ok(None);
        }
        store = open(shared).await?;
    }
}

/// Why a store is no longer served alone.
enum End {
    Enrolled,
    Stopped,
    Lacks(Note),
}

async fn open(shared: &Shared) -> Result<Store> {
    let (env, options) = (shared.env.clone(), shared.options.clone());
    let store = blocking(move || Store::open_in(env, options)).await?;
    store.set_lone_level(shared.map.load().level());
    Ok(store)
}

async fn serve(shared: &Arc<Shared>, seat: &Seat, store: &Store) -> Result<End> {
    let mut lacked = shared.notes.lacked.subscribe();
    let leader = Some(seat.addr.as_str().into());
    shared.view.send_replace(View {
        standing: Standing { role: Role::Leader, leader, ..shared.standing_by() },
        store: Some(store.clone()),
        inbox: None,
        leads: Some(vec![host_of(seat)]),
        ..View::default()
    });
    let served = async {
        tokio::select! {
            biased;
            () = shared.enrolled.wait() => Ok(End::Enrolled),
            outgrown = lone_listing::keep(shared, seat, true) => Err(outgrown),
            Ok(()) = lacked.changed() => Ok(End::Lacks(lacked.borrow().expect("none is withdrawn"))),
        }
    };
    match shared.until_stopped(served).await {
        Some(Ok(end)) => Ok(end),
        Some(Err(outgrown)) => close(shared, &outgrown).await.and(Err(shared.give_up(outgrown))),
        None => {
            close(shared, STOPPING).await?;
            note_stop(shared, store.head()).await;
            Ok(End::Stopped)
        }
    }
}

/// Notes that the partition's only copy has been closed in order, at `head`.
pub async fn note_stop(shared: &Shared, head: Head) {
    let env = shared.env.clone();
    if let Err(error) = blocking(move || founding::note_stop(&env, head)).await {
        tracing::warn!("a copy of this directory may pass for a crashed node's: {error}");
    }
}

/// Reports a read that hangs, for as long as no replica does.
pub async fn watch_reads(shared: &Shared) -> Infallible {
    loop {
        tokio::time::sleep(hang::POLL).await;
        shared.view.send_if_modified(|view| {
            let Some(store) = view.store.as_ref().filter(|_| view.is_alone()) else { return false };
            let stall = hang::stall_of(store);
            std::mem::replace(&mut view.standing.stall, stall) != view.standing.stall
        });
    }
}

/// Closes the store, if the node serves one alone.
pub async fn close(shared: &Shared, why: &str) -> Result<()> {
    let Some(store) = shared.lone_store() else { return Ok(()) };
    shared.show_closed(why.into());
    blocking(move || store.close()).await
}

/// Refuses to serve a lone store once the map shows that its partition has grown.
pub fn check_map(seat: &Seat, held: Option<&Placement>) -> Result<(), String> {
    if held.is_some_and(|held| held.generation == seat.generation && held.hosts.len() > 1) {
        return Err(outgrown(seat));
    }
    Ok(())
}

pub fn outgrown(seat: &Seat) -> String {
    format!(
        "partition {0} has grown, or begun to, since this directory was its only copy, so it must \
         not serve. If `cluster status` shows that another node leads, empty it. Otherwise keep it: \
         start on the newer directory, or remove this one's `member` file and give it to `cluster \
         add-partition --recreate {0}`",
        seat.partition
    )
}

/// Gives this node two learners. It must run to its end, whether or not the caller waits.
pub async fn grow(shared: Arc<Shared>, request: pb::GrowRequest) -> Result<(), Status> {
    let pb::GrowRequest { cluster, lone, new } = request;
    let pb::Host { id, addr, zone } = lone.ok_or(Malformed("a growth names the lone node"))?;
    let new: Vec<_> = new.into_iter().map(member).collect();
    // A rerun that saw a node in no cluster would draw another cluster for it.
    let founding = shared.founding.write().await;
    let seating = shared.seating.lock().await;
    let store = unenrolled_store(&shared);
    if let Some(store) = store.as_ref().filter(|_| !shared.seat.initialized()) {
        let (cluster, listen) = (cluster.clone(), shared.settings.advertise.clone());
        let mut seat = Seat { cluster, id, addr, zone, listen, lone: true, ..Seat::default() };
        seat::found_on(&shared, &mut seat, (store.info(), store.info().epoch)).await?;
        found_cluster(&shared, seat).await?;
    }
    drop(founding);
    let seat = shared.seat()?;
    seat::check(seat, &Seat { cluster, id, ..seat.clone() })?;
    let Some(store) = store else {
        drop(seating);
        return shared.inbox()?.request(Request::Grow(new)).await.map_err(refusal_status);
    };
    // Its replica may restart before it has listed itself.
    lone_listing::check(&shared, seat, true).await?;
    seat::outdate_copies(&shared, seat).await.map_err(status_of)?;
    let me = member(host_of(seat));
    blocking(move || Replica::enrol(&store, me, &new)).await.map_err(status_of)?;
    let _ = shared.enrolled.set(());
    // A rerun that waits for `seating` must then find the new members.
    let _ = shared.view.subscribe().wait_for(|view| !view.is_alone()).await;
    Ok(())
}

/// Gives a growth up, also one that is still enrolling or has failed to. It must run to its end.
pub async fn abandon_growth(shared: Arc<Shared>) -> Result<(), Status> {
    let seating = shared.seating.lock().await;
    let Some(store) = unenrolled_store(&shared) else {
        drop(seating);
        return shared.inbox()?.request(Request::AbandonGrowth).await.map_err(refusal_status);
    };
    if store.may_be_marked() {
        let me = member(host_of(shared.seat()?));
        blocking(move || Replica::enrol_alone(&store, me)).await.map_err(status_of)?;
        let _ = shared.enrolled.set(());
    }
    Ok(())
}

/// The caller holds `seating`, so no enrolment is under way.
fn unenrolled_store(shared: &Shared) -> Option<Store> {
    shared.lone_store().filter(|_| !shared.enrolled.initialized())
}

/// Makes a node that is in no cluster partition 0 of a new one. That is what its clients call it.
async fn found_cluster(shared: &Arc<Shared>, seat: Seat) -> Result<(), Status> {
    seat::check_sound(&seat)?;
    let placement = Placement { version: 1, hosts: vec![host_of(&seat)], ..Placement::default() };
    let (cluster, level) = (seat.cluster.clone(), Level::HIGHEST.number());
    let map = ClusterMap { cluster, placements: vec![placement], level, regions: None };
    shared.absorb_map(map).await?;
    shared.record_seat(seat).await
}

pub fn host_of(seat: &Seat) -> pb::Host {
    pb::Host { id: seat.id, addr: seat.addr.clone(), zone: seat.zone.clone() }
}
