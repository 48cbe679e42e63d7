//! What this node does for an operator.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shardroot_control::regions;
use shardroot_groups::letters_gone;
use shardroot_replication::{self as replication, MemberStatus, Refusal};
use shardroot_store::{DiskHealth, Level, Options, Store};
use shardroot_wire::pb::cluster_server::Cluster;
use shardroot_wire::pb::{self, ClusterMap, Description, Done, Seat};
use shardroot_wire::{Malformed, status_of};
use tonic::{Request, Response, Status};

use super::driver::{host, member};
use super::{Shared, blocking, catalogue, founding, lone, lone_listing, map, relay, restore, seat};
use crate::net::Who;

/// How long a node that has just taken its seat may take to open its store.
const OPENING: Duration = Duration::from_secs(30);

type Answer<T = Done> = Result<Response<T>, Status>;

pub struct Service(pub Arc<Shared>);

impl Service {
    async fn request(&self, request: replication::Request) -> Answer {
        self.0.inbox()?.request(request).await.map_err(refusal_status)?;
        Ok(Response::new(Done {}))
    }

    /// Takes the seat of the node that a partition starts from, and waits for its store.
    async fn found(
        shared: Arc<Shared>,
        seat: Seat,
        pb::CreateRequest { map, shards, expected, pooled, .. }: pb::CreateRequest,
    ) -> Result<(), Status> {
        let (shared, map) = (&shared, map.unwrap_or_default());
        let (env, own) = (shared.env.clone(), &shared.options);
        let options = Options { create: true, shards: own.shards.or(shards), ..own.clone() };
        if shards.is_some() && shards != options.shards {
            return Err(Status::failed_precondition(format!(
                "{} was started with another --shards: leave that flag out",
                seat.addr
            )));
        }
        let prepare = async |seat: &mut Seat| {
            // A store gets its identity here and nowhere else, so a lost one is never made again.
            let recreated = seat.generation > 0;
            let found = blocking(move || {
                founding::first_store(&env, options, expected, (recreated, pooled))
            });
            seat::found_on(shared, seat, found.await.map_err(status_of)?).await?;
            shared.absorb_map(map).await.map(drop)
        };
        let founding = shared.founding.write().await;
        shared.take_seat(seat, prepare).await?;
        drop(founding);
        let _ = shared.lone_listing.is_new.set(());
        let mut views = shared.view.subscribe();
        let _ = tokio::time::timeout(OPENING, views.wait_for(|view| view.store.is_some())).await;
        Ok(())
    }
}

#[tonic::async_trait]
impl Cluster for Service {
    type RelayStream = relay::Descriptions;

    async fn describe(&self, request: Request<pb::DescribeRequest>) -> Answer<Description> {
        let mut description = describe(&self.0).await;
        if request.get_ref().with_map && description.seat.is_some() {
            description.map = Some(Arc::unwrap_or_clone(self.0.load_map().await));
        }
        let store = self.0.view.borrow().store.clone().filter(|it| it.info().is_pooled());
        if let Some(store) = store.filter(|_| request.get_ref().with_letters) {
            let read = move || letters_gone(|scan| Ok(store.scan(scan)?.entries));
            description.letters_gone = blocking(read).await.map_err(status_of)?;
        }
        if request.get_ref().with_lists {
            description.unlisted_partitions = catalogue::unlisted(&self.0).await?;
        }
        Ok(Response::new(description))
    }

    async fn relay(&self, request: Request<pb::RelayRequest>) -> Answer<relay::Descriptions> {
        relay::describe(&self.0, &request.get_ref().partitions).await.map(Response::new)
    }

    async fn share_map(&self, request: Request<ClusterMap>) -> Answer {
        seat::check_cluster(self.0.seat()?, request.get_ref().cluster.as_ref())?;
        self.0.absorb_map(request.into_inner()).await?;
        Ok(Response::new(Done {}))
    }

    async fn create(&self, request: Request<pb::CreateRequest>) -> Answer {
        let request = request.into_inner();
        let (map, partition) = (request.map.clone().unwrap_or_default(), request.partition);
        let pb::Placement { generation, birth, hosts, .. } = map::placement(&map, partition)
            .ok_or(Malformed("the map lacks the partition"))?
            .clone();
        let ids: BTreeSet<u64> = hosts.iter().map(|host| host.id).filter(|&id| id != 0).collect();
        if ids.len() != hosts.len() || ![1, 3].contains(&ids.len()) {
            return Err(Malformed("a partition has 1 or 3 nodes, with distinct ids above 0").into());
        }
        let me = hosts.iter().find(|host| host.addr == self.0.addr()).cloned();
        let pb::Host { id, addr, zone } = me.ok_or(Malformed("the placement lacks this node"))?;
        let (cluster, lone) = (map.cluster.clone(), hosts.len() == 1);
        let seat =
            Seat { cluster, partition, generation, birth, id, addr, zone, lone, ..Seat::default() };
        if !self.0.seat.initialized() {
            let head = shardroot_wire::parse_head(describe(&self.0).await.last_head.as_ref()).ok();
            restore::note_restart(&self.0, &seat, head, &request).await?;
        }
        // A caller that hangs up must not leave a store with no seat.
        to_its_end(Self::found(self.0.clone(), seat, request)).await?;
        if lone {
            return Ok(Response::new(Done {}));
        }
        self.request(replication::Request::Create(hosts.into_iter().map(member).collect())).await
    }

    async fn claim(&self, request: Request<pb::ClaimRequest>) -> Answer {
        Who::log_polled(&request);
        self.0
            .claims
            .lock()
            .ask(std::time::Instant::now(), request.into_inner())
            .map(|()| Response::new(Done {}))
    }

    async fn restore(&self, request: Request<pb::RestoreRequest>) -> Answer<pb::RestoreProgress> {
        Who::log_polled(&request);
        restore::ask(&self.0, request.into_inner()).await.map(Response::new)
    }

    async fn drain(&self, request: Request<pb::DrainRequest>) -> Answer {
        Who::log_polled(&request);
        let pb::DrainRequest { id, token, cancel } = request.into_inner();
        if cancel {
            return self.request(replication::Request::CancelReservation(id)).await;
        }
        self.request(replication::Request::Reserve { node: id, token }).await?;
        // It only saves time, so the drain goes on however it ends.
        self.request(replication::Request::WarmUp(id)).await.ok();
        self.request(replication::Request::Drain(id)).await
    }

    async fn replace(&self, request: Request<pb::ReplaceRequest>) -> Answer {
        Who::log_polled(&request);
        let pb::ReplaceRequest { old, new, off } = request.into_inner();
        if new.is_none() && !off.is_empty() {
            return self.request(replication::Request::CallOff(off)).await;
        }
        let new = member(new.ok_or(Malformed("a replacement needs a new node"))?);
        self.request(replication::Request::Replace { old, new }).await
    }

    async fn grow(&self, request: Request<pb::GrowRequest>) -> Answer {
        Who::log(&request);
        to_its_end(lone::grow(self.0.clone(), request.into_inner())).await
    }

    async fn add_standbys(&self, request: Request<pb::StandbysRequest>) -> Answer {
        Who::log_polled(&request);
        let pb::StandbysRequest { regions, new } = request.into_inner();
        let order = regions::for_replicas(&regions.ok_or(Malformed("standbys need a region"))?);
        let new = new.into_iter().map(member).collect();
        self.request(replication::Request::AddStandbys { new, order }).await
    }

    async fn abandon_growth(&self, _: Request<pb::AbandonGrowthRequest>) -> Answer {
        to_its_end(lone::abandon_growth(self.0.clone())).await
    }

    async fn force_recover(&self, request: Request<pb::ForceRecoverRequest>) -> Answer {
        if self.0.old_disk.accept() {
            return Ok(Response::new(Done {}));
        }
        let pb::ForceRecoverRequest { others_are_off, one_copy, keeps_its_side, takes_over } =
            *request.get_ref();
        if takes_over {
            return self.request(replication::Request::TakeOver { others_are_off }).await;
        }
        self.request(replication::Request::ForceRecover {
            others_are_off,
            one_copy,
            keeps_its_side,
        })
        .await
    }

    async fn confirm(&self, request: Request<pb::ConfirmRequest>) -> Answer {
        let seat = self.0.seat()?;
        seat::check(seat, &Seat { id: request.get_ref().id, ..seat.clone() })?;
        if lone_listing::confirm(&self.0, seat)? {
            return Ok(Response::new(Done {}));
        }
        match request.get_ref().without_the_missing {
            true => self.request(replication::Request::ConfirmDisks).await,
            false => self.request(replication::Request::Confirm).await,
        }
    }
}

/// Runs `work` whether or not its caller goes on waiting.
async fn to_its_end(work: impl Future<Output = Result<(), Status>> + Send + 'static) -> Answer {
    tokio::spawn(work).await.map_err(|error| Status::internal(error.to_string()))??;
    Ok(Response::new(Done {}))
}

pub(super) fn refusal_status(refusal: Refusal) -> Status {
    let message = refusal.to_string();
    match refusal {
        Refusal::NotLeader(_) | Refusal::Unavailable(_) => Status::unavailable(message),
        Refusal::Unsafe(_) => Status::failed_precondition(message),
        Refusal::Invalid(_) => Status::invalid_argument(message),
        Refusal::AlreadyCreated => Status::already_exists(message),
    }
}

async fn describe(shared: &Arc<Shared>) -> Description {
    let _settled =
        if shared.seat.initialized() { None } else { Some(shared.founding.read().await) };
    let status = match shared.inbox() {
        Ok(inbox) => inbox.status().await,
        Err(_) => None,
    };
    let (mut standing, store) = {
        let view = shared.view.borrow();
        (shared.explained(view.standing.clone()), view.store.clone())
    };
    standing.check_directory(store.as_ref());
    let seat = shared.seat.get().cloned();
    let (env, blank) = (shared.env.clone(), seat.is_none() && store.is_none());
    let named = seat.as_ref().and_then(|seat| Some(seat.cluster.as_ref()?.name.clone()));
    let cluster = named.or(shared.settings.cluster.clone());
    let detail = match cluster {
        Some(_) => standing.detail.as_deref().unwrap_or_default().into(),
        None => shared.blank_detail(),
    };
    let (space, restoring, found) = blocking(move || {
        // Asked first, so that a restore that ends meanwhile shows as one or the other.
        let restoring = if blank { founding::has_unfinished_restore(&env) } else { Ok(false) };
        let found = blank.then(|| restoring.clone().and_then(|_| founding::find(&env)));
        (env.disk.space().unwrap_or_default(), restoring.unwrap_or_default(), found)
    })
    .await;
    let (found, unreadable) = match found.transpose() {
        Ok(found) => (found.flatten(), None),
        Err(error) => (None, Some(error.to_string())),
    };
    let detail = (unreadable.as_ref()).map_or(detail, |why| {
        format!("it has no seat, and cannot read the store in its directory: {why}")
    });
    let (open, disk) = (store.clone(), store.as_ref().map(Store::disk_health).unwrap_or_default());
    let (mut damage, sync_latency) = blocking(move || {
        let damage = Vec::from_iter(open.iter().flat_map(Store::damage));
        (damage, open.map(|store| store.stats().sync_latency).unwrap_or_default())
    })
    .await;
    damage.extend(shared.damage_while_closed().into_iter().filter(|_| store.is_none()));
    let old_head = shared.old_disk.head();
    let head =
        store.as_ref().map(Store::head).or(found.as_ref().map(|it| it.returned)).or(old_head);
    let last_head = status.as_ref().map(|it| it.last_head).or(found.as_ref().map(|it| it.last));
    let unlisted = status
        .as_ref()
        .and_then(|it| it.unlisted.clone())
        .or_else(|| lone_listing::unlisted(shared))
        .unwrap_or_default();
    let awaited_off = status.as_ref().map(|it| it.awaited_off.clone()).unwrap_or_default();
    let region = status.as_ref().and_then(|it| it.region.clone()).unwrap_or_default();
    let kept_in_era = status.as_ref().map_or(0, |it| it.kept_in_era);
    let saved_head = status.as_ref().map(|it| it.saved_head.into());
    let taken_over_at = status.as_ref().and_then(|it| it.taken_over_at).map(Into::into);
    let is_replaced = status.as_ref().is_some_and(|it| it.is_replaced);
    let (last_index, last_term, members, changing) =
        status.map(|it| (it.last_index, it.last_term, it.members, it.changing)).unwrap_or_default();
    let levels = store.as_ref().map(Store::levels).unwrap_or_default();
    Description {
        highest_level: Level::HIGHEST.number(),
        floor: levels.floor.number(),
        level: levels.level.number(),
        cluster: cluster.unwrap_or_default(),
        addr: shared.addr().into(),
        seat,
        role: standing.role.into(),
        term: standing.term,
        era: replication::era(standing.term),
        shards: shared.options.shards,
        guards_recoveries: true,
        detail,
        head: head.map(Into::into),
        last_index,
        members: members.into_iter().map(host_status).collect(),
        damaged_shards: damage.iter().filter_map(|it| it.damaged_shard()).collect(),
        damage: damage.iter().map(ToString::to_string).collect(),
        disk_bytes: space.total,
        disk_free_bytes: space.free,
        release: env!("CARGO_PKG_VERSION").into(),
        map: None,
        changing,
        unlisted,
        awaited_off,
        letters_gone: found.as_ref().map(|it| it.letters_gone.clone()).unwrap_or_default(),
        is_backed_up: shared.backup_to.initialized(),
        seed: found.map(|it| it.seed),
        sync_latency_micros: sync_latency.as_micros() as u64,
        unreadable: unreadable.unwrap_or_default(),
        stall: standing.stall.as_deref().unwrap_or_default().into(),
        bar_to_commits: shared.bar_to_commits().unwrap_or_default().into(),
        is_old_disk: old_head.is_some(),
        last_term,
        kept_in_era,
        is_replaced,
        zone: shared.settings.zone.clone().unwrap_or_default(),
        is_off_duty: shared.is_off_duty(),
        region,
        saved_head,
        taken_over_at,
        unlisted_partitions: Vec::new(),
        lag_ms: standing.lag_ms(shared.staleness()),
        sides: shared.process.sides().encode(),
        restoring,
        fetched_bytes: standing.fetched_bytes,
        is_disk_full: disk == DiskHealth::Full,
        disk_fault: if disk == DiskHealth::Sound { String::new() } else { disk.to_string() },
        backup_fault: shared.backup_fault.lock().clone().unwrap_or_default(),
        waits: shared.waits.lasting(std::time::Instant::now()),
        last_head: head.and(last_head.or(head)).map(Into::into),
    }
}

pub(super) fn host_status(
    MemberStatus { member, voter, leaving, healthy, standby, .. }: MemberStatus,
) -> pb::HostStatus {
    pb::HostStatus { host: Some(host(member)), voter, leaving, healthy, standby }
}
