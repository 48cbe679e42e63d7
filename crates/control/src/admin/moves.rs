//! Decides where ranges are served: by a move, or after a restore or a recovery.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use shardroot_groups::records::Stage;
use shardroot_wire::pb::{ClusterMap, MoveRequest, MoveStage, MoveState, ReconcileRequest, Ruling};

use super::consent::Consent;
use super::desk::Counts;
use super::fleet::{Fleet, Patience};
use super::pool::Pool;
use crate::map::CATALOGUE;

const POLL: Duration = Duration::from_millis(50);

/// A move's pause is saved just after its take, unless the target's leader changed.
const PAUSE_POLLS: u32 = 10;

#[derive(Serialize)]
pub struct Line {
    positions: String,
    from: u32,
    to: u32,
    #[serde(flatten)]
    end: End,
}

#[derive(Serialize)]
#[serde(untagged)]
enum End {
    Taken { tenure: u64, bytes: u64, pause_ms: Option<f64> },
    Cancelled { cancelled: bool },
    Needless { already_there: bool },
}

/// Starts or cancels a move, unless that has been done, and waits for its end.
pub async fn follow(
    fleet: &Fleet,
    map: &ClusterMap,
    request: MoveRequest,
    patience: Patience,
) -> Result<Line> {
    let (positions, to) = (&request.positions, request.to);
    let mut pool = Pool::new(fleet, map, to, patience)?;
    let mut ask = async |id| {
        let request = &MoveRequest { id, ..request.clone() };
        pool.call(async |mut node| node.r#move(request.clone()).await).await
    };

    let mut state = ask(None).await?;
    let MoveState { mut id, mut from, mut shards, .. } = state;
    let (bar, mut polls) = (fleet.bar("moving", Counts::Items(0)), 0);
    let line = |from, end| Ok(Line { positions: positions.clone(), from, to, end });
    let mut progressed = fleet.stopwatch();
    loop {
        let (doing, done) = match state.stage() {
            MoveStage::None if request.cancel => {
                bail!("{positions} is not moving to partition {to}: see `shardroot ranges`")
            }
            MoveStage::None => return line(to, End::Needless { already_there: true }),
            MoveStage::Cancelled if request.cancel => {
                return line(from, End::Cancelled { cancelled: true });
            }
            // A move that has given way to this one may still seal the range, which ends its tenure.
            MoveStage::Cancelled if state.reason == Stage::OUTDATED => {
                state = ask(None).await?;
                MoveState { id, from, shards, .. } = state;

                continue;
            }
            MoveStage::Cancelled => bail!("the move was cancelled: {}", state.reason),
            MoveStage::Taken if state.pause_micros.is_some() || polls >= PAUSE_POLLS => {
                let pause_ms = state.pause_micros.map(|micros| micros as f64 / 1000.0);
                return line(
                    from,
                    End::Taken { tenure: state.tenure, bytes: state.bytes, pause_ms },
                );
            }
            MoveStage::Copying => ("copied", state.shards_done),
            MoveStage::Checking => ("to check", shards + state.shards_done),
            MoveStage::Following | MoveStage::Taken => ("to take over", 2 * shards),
        };
        polls += u32::from(state.stage() == MoveStage::Taken);
        bar.set(done.into(), 2 * u64::from(shards));
        bar.say(format!("{} {doing}", ByteSize(state.bytes)));
        fleet.sleep(POLL).await;
        let last = std::mem::replace(&mut state, ask(Some(id)).await?);
        if state != last {
            progressed = fleet.stopwatch();
        }
        ensure!(
            progressed.elapsed() < patience.timeout.0,
            "the move has made no progress, and goes on when it can: see `cluster status`, then run \
             this again, or add --cancel"
        );
    }
}

/// Has all copies reconciled. Positions with none start empty only with `consent`.
pub async fn reconcile(
    fleet: &Fleet,
    map: &ClusterMap,
    consent: &Consent,
    patience: Patience,
) -> Result<Vec<Ruling>> {
    let _spinner = fleet.bar("reconciling", Counts::Nothing);
    let mut pool = Pool::new(fleet, map, CATALOGUE, patience)?;
    let mut reconcile = async |accept_data_loss| {
        let request = ReconcileRequest { accept_data_loss };
        pool.call(async |mut node| node.reconcile(request).await).await.map(|it| it.rulings)
    };
    let mut rulings = reconcile(consent.is_to_any()).await?;
    if !lost(&rulings).is_empty() && consent.lacking(&lost(&rulings)).is_none() {
        rulings.retain(|ruling| ruling.partition.is_some());
        rulings.extend(reconcile(true).await?);
    }
    Ok(rulings)
}

/// The positions of which no copy is left.
pub fn lost(rulings: &[Ruling]) -> Vec<String> {
    rulings.iter().filter(|it| it.partition.is_none()).map(|it| it.positions.clone()).collect()
}
