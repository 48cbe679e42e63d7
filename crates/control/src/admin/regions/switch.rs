//! Makes the standby region the active one.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use shardroot_wire::pb::{ClusterMap, Description, Placement, Regions};

use super::{announce, created, for_all, remind};
use crate::admin::census;
use crate::admin::desk::Counts;
use crate::admin::fleet::{self, Fleet, Patience, Report};
use crate::admin::succession::seq_of;
use crate::{map, regions};

pub struct Switch {
    pub to: String,
    pub patience: Patience,
}

/// How one partition has come to serve in the new region.
#[derive(Serialize)]
pub struct Switched {
    pub partition: u32,
    pub how: &'static str,
    pub seq: u64,
}

/// Gives the order, and waits until every partition has carried it out.
pub async fn switch(fleet: &Fleet, mut map: ClusterMap, args: &Switch) -> Result<Vec<Switched>> {
    let surveys = look(fleet, &mut map).await?;
    let known = map.with_standby().context("the cluster has no standby region")?.clone();
    let Regions { active, standby, .. } = &known;
    ensure!([active, standby].contains(&&args.to), "the regions are {active} and {standby}");
    let order = match *active == args.to {
        true => known,
        false => {
            let zones = regions::active_zones(&map).into_iter().map(Into::into).collect();
            Regions { active: known.standby, standby: known.active, zones, ..known }
        }
    };
    let objections = surveys.iter().filter_map(|(placement, reports)| {
        let why = objection(&map, &args.to, reports)?;
        Some(format!("{}: {why}", map::name(placement.partition)))
    });
    let objections = Vec::from_iter(objections);
    ensure!(objections.is_empty(), "nothing was changed:{}", fleet::list(&objections));

    announce(fleet, &mut map, order).await;
    let bar = fleet.bar("switching", Counts::Items(surveys.len() as u64));
    let swap = async |(placement, _): &(Placement, _)| {
        await_swaps(fleet, &map, placement, args).await.inspect(|_| bar.add(1, 0))
    };
    let switched = for_all(&surveys, swap).await;
    switched.context("the switch goes on by itself: run this again to wait, or switch back")
}

/// Surveys every partition, once `map` has what some of their nodes know.
async fn look(fleet: &Fleet, map: &mut ClusterMap) -> Result<Vec<(Placement, Vec<Report>)>> {
    let surveys = census::take(fleet, &created(map)).await?;
    let answering = surveys.iter().flatten().filter(|report| report.answer.is_ok());
    fleet.learn_from(answering.take(12).map(|report| &*report.host.addr), map).await;
    let placements = created(map);
    let surveys = match placements.len() == surveys.len() {
        true => surveys,
        false => census::take(fleet, &placements).await?,
    };
    Ok(placements.into_iter().zip(surveys).collect())
}

/// The nodes in the standby region that have a log of their partition, the most complete first.
pub(super) fn holders<'a>(map: &ClusterMap, reports: &'a [Report]) -> Vec<&'a Description> {
    let there = reports.iter().filter(|report| map.stands_by(&report.host.zone));
    let holds = |node: &&Description| !node.members.is_empty() && !node.is_replaced;
    let mut holders = Vec::from_iter(there.flat_map(|report| &report.answer).filter(holds));
    holders.sort_by_key(|node| std::cmp::Reverse((node.last_term, node.last_index)));
    holders
}

/// Why a partition cannot be swapped `to` a region.
fn objection(map: &ClusterMap, to: &str, reports: &[Report]) -> Option<String> {
    let is_ordered = map.regions.as_ref().is_some_and(|regions| regions.active == to);
    let Some((_, leader)) = fleet::leader(reports) else {
        return (!is_ordered).then(|| "it has no leader".into());
    };
    if leader.region == to || (leader.region.is_empty() && is_ordered) {
        return None;
    }
    let standbys = Vec::from_iter(leader.members.iter().filter(|it| it.standby && !it.leaving));
    if standbys.is_empty() {
        return Some(format!("it has no nodes in {to}: see `cluster region add`"));
    }
    let late = standbys.iter().find(|member| !member.healthy() && !member.voter)?;
    let addr = &late.host.as_ref()?.addr;
    (!is_ordered).then(|| format!("{addr} does not keep up: bring it back, or replace it"))
}

async fn await_swaps(
    fleet: &Fleet,
    map: &ClusterMap,
    placement: &Placement,
    args: &Switch,
) -> Result<Switched> {
    let check = async |reports: &[Report]| {
        let Some((leader, node)) = fleet::leader(reports) else {
            return Ok(Err("it has no leader".to_owned()));
        };
        let runs = |host| reports.iter().any(|it| Some(&it.host) == host && it.answer.is_ok());
        let mut active = node.members.iter().filter(|member| !member.standby && !member.leaving);
        let is_done = ["", &args.to].contains(&&*node.region)
            && !node.changing
            && active.clone().any(|member| member.host.as_ref() == Some(leader))
            && active.all(|member| member.voter || !runs(member.host.as_ref()));
        if !is_done {
            remind(fleet, map, leader).await?;
            return Ok(Err(format!("not all of its nodes in {} vote", args.to)));
        }
        Ok(Ok(Switched { partition: placement.partition, how: "swapped", seq: seq_of(node) }))
    };
    fleet.until(placement, args.patience, check).await
}
