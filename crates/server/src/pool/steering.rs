//! The `Controller` service.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shardroot_groups::control::{Node, Overview, Roster, Settings, Spare};
use shardroot_groups::records::Move;
use shardroot_wire::pb::{self, controller_server::Controller};
use shardroot_wire::{Malformed, Target};
use tokio::time::timeout;
use tonic::{Request, Response, Result, Status};

use super::rpc::status;
use crate::cluster::map;
use crate::net::Who;
use crate::service::Service;

/// Two rounds take no longer, even if some nodes hang.
const ROUNDS: Duration = Duration::from_secs(30);

const NO_LEADER: &str = "the catalogue has no leader that answers";

pub(super) struct Steering(pub Arc<Service>);

#[tonic::async_trait]
impl Controller for Steering {
    async fn configure(
        &self,
        request: Request<pb::AutoSettings>,
    ) -> Result<Response<pb::AutoSettings>> {
        Who::log(&request);
        let new = request.into_inner();
        if [new.replace_after_micros, new.window_micros].iter().flatten().any(|it| *it < 1_000_000)
        {
            return Err(Malformed("--replace-after and --window are at least a second").into());
        }
        let rate =
            new.move_rate.map(|it| NonZeroU64::new(it).ok_or(Malformed("give a rate above 0")));
        let rate = rate.transpose()?;
        if new != pb::AutoSettings::default() {
            // Only the catalogue's leader is sure to know how many copies a change would have.
            self.0.controls().ok_or_else(|| Status::unavailable(NO_LEADER))?;
            let replica = &self.0.replica;
            if let Some(why) = replica.bar_to_commits().filter(|_| replica.awaits_copy()) {
                return Err(Status::failed_precondition(format!("in the catalogue, {why}")));
            }
        }
        let change = |Roster { settings: old, .. }: &mut Roster| {
            let span = |new: Option<u64>, old| new.map_or(old, Duration::from_micros);
            old.replaces = new.replace.unwrap_or(old.replaces);
            old.balances = new.balance.unwrap_or(old.balances);
            old.replace_after = span(new.replace_after_micros, old.replace_after);
            old.window = span(new.window_micros, old.window);
            old.pace.linger = span(new.linger_micros, old.pace.linger);
            old.pace.rate = rate.unwrap_or(old.pace.rate);
        };
        let roster = self.0.pool().amend(change).await.map_err(status)?;
        Ok(self.ring(settings(roster.settings)))
    }

    async fn change_spares(
        &self,
        request: Request<pb::SparesRequest>,
    ) -> Result<Response<pb::Done>> {
        Who::log(&request);
        let pb::SparesRequest { add, remove } = request.into_inner();
        add.iter().try_for_each(|host| Target::parse(&host.addr).map(drop))?;
        let change = |Roster { spares, .. }: &mut Roster| {
            spares.retain(|addr, _| !remove.contains(addr));
            for pb::Host { addr, zone, .. } in add {
                if spares.get(&addr).is_none_or(|spare| spare.duty.is_none()) {
                    spares.insert(addr, Spare { zone, duty: None });
                }
            }
        };
        self.0.pool().amend(change).await.map_err(status)?;
        Ok(self.ring(pb::Done {}))
    }

    async fn retire(&self, request: Request<pb::RetireRequest>) -> Result<Response<pb::Done>> {
        Who::log(&request);
        let (pb::RetireRequest { partition, cancel }, pool) = (request.into_inner(), self.0.pool());
        let map = self.0.replica.cluster_map();
        let refusal = match map::partitions(&map).iter().find(|it| it.partition == partition) {
            None => format!("the cluster has no partition {partition}"),
            Some(placement) if placement.retired.is_none() => {
                let done = if cancel {
                    pool.reinstate(partition).await
                } else {
                    pool.retire(partition).await
                };
                return done.map(|()| self.ring(pb::Done {})).map_err(status);
            }
            Some(_) if cancel => format!("partition {partition} has already been removed"),
            Some(_) => return Ok(Response::new(pb::Done {})),
        };
        Err(Status::failed_precondition(refusal))
    }

    async fn oversee(
        &self,
        request: Request<pb::OverseeRequest>,
    ) -> Result<Response<pb::Overview>> {
        let (desk, asked, fresh) = (&self.0.pooling.desk, Instant::now(), request.get_ref().fresh);
        let mut overviews = desk.overview.subscribe();
        if fresh {
            desk.bell.notify_one();
        }
        let is_new = |began: &Instant| !fresh || *began >= asked;
        let found = overviews.wait_for(|it| {
            self.0.controls().is_none() || it.as_ref().is_some_and(|it| is_new(&it.0))
        });
        let found = timeout(ROUNDS, found).await.ok().and_then(|found| found.ok()?.clone());
        let found = found.filter(|it| is_new(&it.0)).map(|it| Response::new(overview(&it.1)));
        found.ok_or_else(|| Status::unavailable(NO_LEADER))
    }
}

impl Steering {
    /// Answers, and has the controller look at once if it runs here.
    fn ring<T>(&self, answer: T) -> Response<T> {
        self.0.pooling.desk.bell.notify_one();
        Response::new(answer)
    }
}

fn settings(
    Settings { replaces, balances, replace_after, window, pace }: Settings,
) -> pb::AutoSettings {
    let micros = |span: Duration| Some(span.as_micros() as u64);
    pb::AutoSettings {
        replace: Some(replaces),
        balance: Some(balances),
        replace_after_micros: micros(replace_after),
        window_micros: micros(window),
        linger_micros: micros(pace.linger),
        move_rate: Some(pace.rate.get()),
    }
}

fn overview(view: &Overview) -> pb::Overview {
    let missing = |(partition, Node { id, addr, zone }, time): (u32, Node, Duration)| {
        let host = Some(pb::Host { id, addr, zone });
        pb::MissingNode { partition, host, micros: time.as_micros() as u64 }
    };
    let spare = |(addr, Spare { zone, duty }): (String, Spare)| {
        let state = match duty {
            Some(_) => "replacing",
            None if view.ready.contains(&addr) => "ready",
            None if view.outdated.contains(&addr) => "outdated",
            None => "missing",
        };
        pb::Spare { addr, zone, state: state.into(), replaces: duty.map(|duty| duty.old.addr) }
    };
    let summary = |booked: &Move| pb::MoveSummary {
        positions: booked.positions.to_string(),
        from: booked.source.partition,
        to: booked.target.partition,
        automatic: booked.is_automatic,
    };
    let retiring =
        |(&partition, &ranges): (&u32, &usize)| pb::Retiring { partition, ranges: ranges as u32 };
    pb::Overview {
        settings: Some(settings(view.roster.settings)),
        braked: view.is_braked,
        missing: view.missing.iter().cloned().map(missing).collect(),
        spares: view.roster.spares.clone().into_iter().map(spare).collect(),
        moves: view.moves.iter().map(summary).collect(),
        retiring: view.retiring.iter().map(retiring).collect(),
        held: view.held.clone(),
        unowned: view.unowned.to_string(),
        load_ratio: view.peaks[0],
        size_ratio: view.peaks[1],
        waits: view.waits.clone(),
    }
}
