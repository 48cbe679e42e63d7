//! Empties a partition, or keeps it after all.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use shardroot_wire::pb::{ClusterMap, Overview, RetireRequest};

use super::controller::Controller;
use super::desk::Counts;
use super::fleet::{Fleet, Patience};
use crate::map;

pub struct Retirement {
    pub partition: u32,
    pub cancel: bool,
    pub patience: Patience,
}

const POLL: Duration = Duration::from_millis(200);

/// Gives the state that the partition is then in.
pub async fn retire(
    fleet: &Fleet,
    mut map: ClusterMap,
    &Retirement { partition, cancel, patience }: &Retirement,
) -> Result<&'static str> {
    let mut controller = Controller::new(fleet, &map, patience)?;
    controller
        .call(async |mut node| node.retire(RetireRequest { partition, cancel }).await)
        .await?;
    if cancel {
        return Ok("kept");
    }
    let (bar, mut progressed) = (fleet.bar("moving ranges", Counts::Items(0)), fleet.stopwatch());
    let (mut view, mut most) = (controller.overview(true).await?, 0);
    loop {
        let is_moving = view.moves.iter().any(|it| [it.from, it.to].contains(&partition));
        match view.retiring.iter().find(|it| it.partition == partition) {
            Some(left) if left.ranges == 0 && !is_moving => return Ok("emptied"),
            Some(left) => {
                most = most.max(left.ranges);
                bar.set((most - left.ranges).into(), most.into());
            }
            None => fleet.update(&mut map, map::CATALOGUE).await,
        }
        if map::placement(&map, partition).is_some_and(|it| it.retired.is_some()) {
            return Ok("removed");
        } else if is_moving {
            progressed = fleet.stopwatch();
        }
        ensure!(
            progressed.elapsed() < patience.timeout.0,
            "no range is leaving partition {partition}, and that goes on when it can. It needs another \
             with all its nodes, room, a free shard and the speed to keep up with callers, and a \
             damaged range cannot leave{}{}: see `cluster status`, or add --cancel",
            silent_copies(&view),
            String::from_iter(view.waits.iter().map(|it| format!(". For now, {it}")))
        );
        fleet.sleep(POLL).await;
        view = controller.overview(false).await?;
    }
}

fn silent_copies(view: &Overview) -> String {
    let lacking = view.missing.iter().map(|it| it.partition).filter(|it| *it != map::CATALOGUE);
    let names = BTreeSet::from_iter(lacking).into_iter().map(|it| format!("partition {it}"));
    let names = Vec::from_iter(names).join(", ");
    if names.is_empty() {
        return names;
    }
    format!(
        ". Nor can one with a copy in a partition that is down, and nodes are missing in {names}"
    )
}
