//! The `Groups` and `Pool` services.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::Empty;
use shardroot_groups::fleet::{Call, Reply};
use shardroot_groups::notes::{is_note, reads_notes};
use shardroot_groups::records::{self, Pace, Pass, Saved, Stage};
use shardroot_groups::{Fault, Fleet, Positions, Ruling, Verdict};
use shardroot_store::Level;
use shardroot_wire::pb::controller_server::ControllerServer;
use shardroot_wire::pb::feeds_server::FeedsServer;
use shardroot_wire::pb::groups_server::{Groups, GroupsServer};
use shardroot_wire::pb::pool_server::{Pool, PoolServer};
use shardroot_wire::pb::{self, MoveStage};
use shardroot_wire::{MAX_MESSAGE_BYTES, status_of};
use shardroot_wire::{edition_in, put_edition};
use tonic::service::RoutesBuilder;
use tonic::{Request, Response, Result, Status};

use super::steering::Steering;
use crate::cluster::releases;
use crate::net::Who;
use crate::service::{Service, misrouted};

/// The largest request about groups. None has keys.
const REQUEST_BYTES: usize = 256 << 10;

struct Rpc(Arc<Service>);

/// Holds a stream's request, which tonic does not see, to the same limit.
pub(super) fn check_size(request: &impl prost::Message) -> Result<()> {
    match request.encoded_len() {
        ..=REQUEST_BYTES => Ok(()),
        bytes => Err(Status::out_of_range(format!(
            "message too large: {bytes} bytes, and the limit is {REQUEST_BYTES}"
        ))),
    }
}

pub(crate) fn add_services(service: &Arc<Service>, routes: &mut RoutesBuilder) {
    let feeds = FeedsServer::new(super::feed::Rpc(service.clone()));
    routes
        .add_service(feeds.max_decoding_message_size(REQUEST_BYTES))
        .add_service(
            ControllerServer::new(Steering(service.clone()))
                .max_decoding_message_size(REQUEST_BYTES),
        )
        .add_service(
            GroupsServer::new(Rpc(service.clone())).max_decoding_message_size(REQUEST_BYTES),
        )
        .add_service(
            PoolServer::new(Rpc(service.clone())).max_decoding_message_size(MAX_MESSAGE_BYTES),
        );
}

#[tonic::async_trait]
impl Groups for Rpc {
    type DumpStream = Empty<Result<pb::GroupChunk>>;

    async fn routes(&self, request: Request<pb::RoutesRequest>) -> Result<Response<pb::RouteList>> {
        Ok(Response::new(match request.get_ref().lost.as_str() {
            "" => self.0.hints().await,
            lost => self.0.look_for(lost.parse().map_err(Status::invalid_argument)?).await,
        }))
    }

    async fn ranges(&self, request: Request<pb::RangesRequest>) -> Result<Response<pb::RangeList>> {
        // A range may hold one other tenant alone.
        let sizes = request.get_ref().sizes && !Who::of(&request).is_confined();
        self.0.ranges(pb::RangesRequest { sizes, ..request.into_inner() }).await.map(Response::new)
    }

    async fn dump(&self, _: Request<pb::GroupDumpRequest>) -> Result<Response<Self::DumpStream>> {
        Err(misrouted())
    }

    async fn list(&self, request: Request<pb::ListRequest>) -> Result<Response<pb::Names>> {
        self.0.list(request.into_inner()).await.map(Response::new)
    }

    async fn letters(
        &self,
        request: Request<pb::LettersRequest>,
    ) -> Result<Response<pb::LettersLeft>> {
        self.0.drain(request.into_inner()).await.map(Response::new)
    }

    async fn release(
        &self,
        request: Request<pb::ReleaseRequest>,
    ) -> Result<Response<pb::Released>> {
        self.0.release(request.into_inner()).await.map(Response::new)
    }

    async fn begin_load(
        &self,
        request: Request<pb::BeginLoadRequest>,
    ) -> Result<Response<pb::LoadBegun>> {
        self.0.begin_load(request.into_inner()).await.map(Response::new)
    }

    async fn take_back(
        &self,
        request: Request<pb::TakeBackRequest>,
    ) -> Result<Response<pb::TakenBack>> {
        self.0.take_back(request.into_inner()).await.map(Response::new)
    }

    async fn change_hold(
        &self,
        request: Request<pb::ChangeHoldRequest>,
    ) -> Result<Response<pb::Done>> {
        let pb::ChangeHoldRequest { group, name, remove, .. } = request.get_ref();
        let group = group.as_ref().map_or(&[][..], |it| &it.name);
        Who::of(&request).changes_hold(group, name, *remove);
        self.0.change_hold(request.into_inner()).await.map(|()| Response::new(pb::Done {}))
    }

    async fn holds(&self, request: Request<pb::HoldsRequest>) -> Result<Response<pb::HoldList>> {
        let group = request.get_ref().group.as_ref().map(|it| &it.name[..]);
        Who::of(&request).lists_holds(group);
        self.0.holds(request.into_inner()).await.map(Response::new)
    }

    async fn preserved(
        &self,
        request: Request<pb::PreservedRequest>,
    ) -> Result<Response<pb::PreservedPage>> {
        let group = request.get_ref().group.as_ref().map(|it| (&it.name, &[][..]));
        Who::of(&request).dumps("dump preserved values", group);
        self.0.preserved(request.into_inner()).await.map(Response::new)
    }

    async fn found(&self, request: Request<pb::FoundRequest>) -> Result<Response<pb::Done>> {
        Who::log(&request);
        let pool = self.0.pool();
        let known = pool.0.partitions();
        if let Some(unknown) = request.get_ref().partitions.iter().find(|it| !known.contains(it)) {
            return Err(Status::unavailable(format!(
                "this node has yet to hear of partition {unknown}"
            )));
        }
        pool.found().await.map(|()| Response::new(pb::Done {})).map_err(status)
    }

    async fn r#move(&self, request: Request<pb::MoveRequest>) -> Result<Response<pb::MoveState>> {
        if request.get_ref().id.is_none() || request.get_ref().cancel {
            Who::log(&request);
        }
        let pb::MoveRequest { positions, to, id, cancel, rate, linger_micros } =
            request.into_inner();
        let positions: Positions = positions.parse().map_err(Status::invalid_argument)?;
        let pool = self.0.pool();
        let partitions = pool.0.partitions();
        if partitions.is_empty() {
            return Err(Status::unavailable("this node has no map of the cluster yet"));
        }
        if !partitions.contains(&to) {
            return Err(Status::failed_precondition(format!("the cluster has no partition {to}")));
        }
        let booked = match (id, cancel) {
            (Some(_), _) => None,
            (None, true) => {
                pool.cancel(&positions, to, "an operator cancelled it").await.map_err(status)?
            }
            (None, false) => {
                self.0.check_standbys(to)?;
                let usual = pool.settings().await.map_err(status)?.pace;
                let linger = linger_micros.map_or(usual.linger, Duration::from_micros);
                let pace = Pace { rate: NonZeroU64::new(rate).unwrap_or(usual.rate), linger };
                let booked = pool.start(&positions, to, pace).await.map_err(status)?;
                let Pace { rate: most, linger: least } = booked.as_ref().map_or(pace, |it| it.pace);
                if (linger_micros.is_some() && least < linger) || (1..most.get()).contains(&rate) {
                    return Err(Status::failed_precondition(format!(
                        "that move is under way already, at up to {most} bytes a second and with a \
                         linger of {least:?}: --cancel it first, or leave out --linger and --move-rate"
                    )));
                }
                booked
            }
        };
        let mut state = pb::MoveState::default();
        if let Some(booked) = &booked {
            (state.from, state.shards) = (booked.source.partition, booked.from.shards);
        }
        if let Some(id) = id.or(booked.map(|booked| booked.id)) {
            state =
                describe(pool.stage(to, id).await.map_err(status)?, pb::MoveState { id, ..state });
        }
        Ok(Response::new(state))
    }

    async fn retain(&self, request: Request<pb::SetRetention>) -> Result<Response<pb::Done>> {
        let pb::SetRetention { pattern, after_micros } = request.get_ref();
        let after = after_micros.map(Duration::from_micros);
        Who::of(&request).changes_rule("every group", pattern, after);
        // Every partition gets the rule, but this may be the only one.
        if let Some(why) = self.0.replica.bar_to_commits().filter(|_| self.0.replica.awaits_copy())
        {
            return Err(status(Fault::Refused(why.into())));
        }
        let (pool, meant) = (self.0.pool(), edition_in(request.metadata()));
        let Some(edition) = pool.retain_in(meant, pattern, after).await.map_err(status)? else {
            return Ok(Response::new(pb::Done {}));
        };
        let mut changed = Status::aborted("the pool's rules have another edition: name that one");
        put_edition(changed.metadata_mut(), edition);
        Err(changed)
    }

    async fn reconcile(
        &self,
        request: Request<pb::ReconcileRequest>,
    ) -> Result<Response<pb::Rulings>> {
        Who::log(&request);
        let rulings = self.0.pool().reconcile_all(request.get_ref().accept_data_loss).await;
        let rulings =
            rulings.map_err(status)?.into_iter().map(|Ruling { positions, owner, verdict }| {
                let verdict = match verdict {
                    Verdict::Kept => "kept",
                    Verdict::Revived => "revived",
                    Verdict::Lost => "lost",
                    Verdict::Emptied => "emptied",
                };
                let (positions, (partition, tenure)) = (positions.to_string(), owner.unzip());
                pb::Ruling {
                    positions,
                    verdict: verdict.into(),
                    partition,
                    tenure: tenure.unwrap_or(0),
                }
            });
        Ok(Response::new(pb::Rulings { rulings: rulings.collect() }))
    }
}

#[tonic::async_trait]
impl Pool for Rpc {
    async fn call(&self, request: Request<pb::PoolCall>) -> Result<Response<pb::PoolReply>> {
        releases::check(request.get_ref().highest, Level::LOWEST)?;
        self.0.check_caller(request.get_ref())?;
        let pb::PoolCall { header, call, caller, highest, .. } = request.into_inner();
        let call: Call = records::decode(&call).map_err(status_of)?;
        // Machines that have gone back to snapshots run the last release, and only their note stops them.
        if let Some(store) = self.0.replica.store().filter(|_| !reads_notes(&call.ask)) {
            releases::check(highest, store.levels().level)?;
        }
        let witness = caller.map(|it| it.partition).filter(|_| call.ask.is_delivery());
        let is_note = is_note(&call.ask);
        let answer = self.0.answer_call(&header.unwrap_or_default(), call).await?;
        match answer {
            Ok((_, Reply::Commit(seq))) if is_note => self.0.replica.took_note(seq),
            Ok((_, Reply::Commits(ref all))) if is_note && let [Ok(seq)] = all[..] => {
                self.0.replica.took_note(seq);
            }
            _ if is_note => {}
            // A sender keeps its letter for a while, so one whose disk is full may go without the note.
            _ => {
                _ = self.0.replica.await_note(witness, false).await.map_err(Status::unavailable)?
            }
        }
        Ok(Response::new(pb::PoolReply { reply: super::links::encode(answer).await }))
    }
}

fn describe(stage: Option<Saved<Stage>>, mut state: pb::MoveState) -> pb::MoveState {
    let lost =
        Saved { value: Stage::Cancelled("its target was recovered meanwhile".into()), version: 0 };
    let Saved { value, version } = stage.unwrap_or(lost);
    let stage = match value {
        Stage::Copying(progress) => {
            let (stage, place) = match progress.pass {
                Pass::Copy(place) => (MoveStage::Copying, place),
                Pass::Check(place) => (MoveStage::Checking, place),
                Pass::Follow => (MoveStage::Following, <_>::default()),
            };
            (state.bytes, state.shards_done, state.step) = (progress.bytes, place.shard, version);
            stage
        }
        Stage::Taken(taken) => {
            let (tenure, pause) = taken.report.unwrap_or((version, None));
            (state.bytes, state.tenure) = (taken.bytes, tenure);
            state.pause_micros = pause.map(|pause| pause.as_micros() as u64);
            MoveStage::Taken
        }
        Stage::Cancelled(reason) => {
            state.reason = reason;
            MoveStage::Cancelled
        }
    };
    pb::MoveState { stage: stage.into(), ..state }
}

pub(super) fn status(fault: Fault) -> Status {
    match fault {
        Fault::Unavailable(_) | Fault::Changed(_) => Status::unavailable(fault.to_string()),
        Fault::Refused(_) | Fault::Plain(_) => Status::failed_precondition(fault.to_string()),
    }
}
