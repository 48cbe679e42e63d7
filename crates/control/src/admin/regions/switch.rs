//! Makes the standby region the active one.

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join;
use serde::Serialize;
use shardroot_replication::era;
use shardroot_wire::parse_root;
use shardroot_wire::pb::{ClusterMap, Description, Placement, Regions};

use super::takeover::{self, Complete};
use super::{WAY_ACROSS, created, for_all, is_wholly_active, remind};
use crate::admin::census;
use crate::admin::consent::Consent;
use crate::admin::desk::Counts;
use crate::admin::fleet::{self, Fleet, Patience, Report};
use crate::admin::off::Off;
use crate::admin::succession::seq_of;
use crate::{map, regions};

const PLANNED: &str = "it is planned, but not created: let its command end, or run that again";

pub struct Switch {
    pub to: String,
    pub consent: Consent,
    pub off: Off,
    pub patience: Patience,
}

/// How one partition has come to serve in the new region.
#[derive(Serialize)]
pub struct Switched {
    pub partition: u32,
    pub how: &'static str,
    /// Only a takeover records what it went on from, and none by release 0.6.0.
    pub seq: Option<u64>,
    #[serde(flatten)]
    forced: Option<Forced>,
}

/// What more is known of a takeover.
#[derive(Serialize)]
struct Forced {
    root: Option<String>,
    complete_until: Option<String>,
}

/// Gives the order, and waits until every partition has carried it out. It gives those that have, and
/// the failure of any others: what a takeover has kept must be told in any case.
pub async fn switch(
    fleet: &Fleet,
    mut map: ClusterMap,
    args: &Switch,
) -> Result<(Vec<Switched>, Result<()>)> {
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
    let mut ordered = map.clone();
    regions::give(&mut ordered, order, fleet.random());
    let is_new = ordered.regions != map.regions;
    let leaderless = |(_, reports): &&(Placement, Vec<Report>)| fleet::leader(reports).is_none();
    let is_forcible = |it: &&(_, Vec<_>)| takeover::objection(&ordered, &args.to, &it.1).is_none();
    let orphans = Vec::from_iter(surveys.iter().filter(leaderless).filter(is_forcible));
    let objection = |(_, reports): &(Placement, Vec<Report>)| match fleet::leader(reports) {
        // A takeover is no time to be choosy.
        Some((_, leader)) => {
            objection(&ordered, &args.to, (leader, reports), is_new, orphans.is_empty())
        }
        None => takeover::objection(&ordered, &args.to, reports),
    };
    let named = |placement: &Placement, why| format!("{}: {why}", map::name(placement.partition));
    if orphans.is_empty() {
        let objections = surveys.iter().filter_map(|it| Some(named(&it.0, objection(it)?)));
        // It would be created in the region that then stands by.
        let planned = map::live(&map).filter(|it| is_new && it.version == 0);
        let planned = planned.map(|it| named(it, PLANNED.into()));
        let objections = Vec::from_iter(objections.chain(planned));
        ensure!(objections.is_empty(), "nothing was changed:{}", fleet::list(&objections));
    } else {
        takeover::check(fleet, &ordered, &orphans, args).await?;
    }

    let bar = fleet.bar("switching", Counts::Items(surveys.len() as u64));
    let carry_out = async |survey: &(Placement, Vec<Report>)| {
        if let Some(why) = objection(survey) {
            bail!(named(&survey.0, why));
        }
        let (placement, complete) = match leaderless(&survey) {
            true => takeover::revive(fleet, &ordered, survey, args)
                .await
                .with_context(|| map::name(survey.0.partition))?,
            false => (survey.0.clone(), None),
        };
        let eras = survey.1.iter().flat_map(|it| &it.answer).map(|node| era(node.last_term));
        let before = (eras.max().unwrap_or(0), complete);
        let switched = await_end(fleet, &ordered, &placement, before, args).await?;
        bar.add(1, 0);
        Ok((placement, switched))
    };
    // Nodes that are gone must not hold the others up.
    let carry_out_all = for_all(&surveys, async |survey| Ok(carry_out(survey).await));
    let (ends, ()) = join(carry_out_all, fleet.spread(&ordered)).await;
    let (mut switched, mut failures, mut map) = (Vec::new(), Vec::new(), ordered.clone());
    for end in ends? {
        match end {
            Ok((placement, line)) => {
                map::merge(&mut map, [placement]);
                switched.push(line);
            }
            Err(why) => failures.push(format!("{why:#}")),
        }
    }
    if !orphans.is_empty() {
        fleet::before(fleet.silence(census::PATIENCE), fleet.spread(&map)).await;
    }
    let rest = match failures.is_empty() {
        true => Ok(()),
        false => Err(anyhow!(
            "the order stands, so run this again once these are mended:{}",
            fleet::list(&failures)
        )),
    };
    Ok((switched, rest))
}

impl Switched {
    /// `complete` says nothing of a recovery that went on from another log.
    fn forced(partition: u32, leader: &Description, complete: Option<&Complete>) -> Self {
        let head = leader.taken_over_at.as_ref();
        let root = head.and_then(|it| parse_root(&it.root).ok()).map(|root| root.to_string());
        let until = complete.filter(|it| Some(&it.head) == head).map(|it| it.until);
        let complete_until = until.map(|it| humantime::format_rfc3339_millis(it).to_string());
        let forced = Some(Forced { root, complete_until });
        Self { partition, how: "forced", seq: head.map(|it| it.seq), forced }
    }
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

/// Why the partition of `leader` cannot be swapped `to` the active region of `map`. If that order
/// `is_new` and it `needs_all`, one late standby is why.
fn objection(
    map: &ClusterMap,
    to: &str,
    (leader, reports): (&Description, &[Report]),
    is_new: bool,
    needs_all: bool,
) -> Option<String> {
    if leader.region == to || is_wholly_active(map, leader) {
        return None;
    }
    let standbys = Vec::from_iter(leader.members.iter().filter(|it| it.standby && !it.leaving));
    if standbys.is_empty() {
        // Standbys can be added only in the region that stands by.
        let advice = if is_new && needs_all { "see `cluster region add`" } else { WAY_ACROSS };
        return Some(format!("it has no standbys in {to}, so it cannot go there: {advice}"));
    }
    // The leader takes a moment to miss one that has died.
    let is_down = |host| reports.iter().any(|it| Some(&it.host) == host && it.answer.is_err());
    let late =
        standbys.iter().find(|it| !it.voter && (!it.healthy() || is_down(it.host.as_ref())))?;
    let addr = &late.host.as_ref()?.addr;
    (needs_all && is_new).then(|| format!("{addr} does not keep up: bring it back, or replace it"))
}

/// Waits until a partition serves in the new region, and says by its leader's word how it got there.
/// It was in `first_era` as this command began.
async fn await_end(
    fleet: &Fleet,
    map: &ClusterMap,
    placement: &Placement,
    (first_era, complete): (u64, Option<Complete>),
    args: &Switch,
) -> Result<Switched> {
    let check = async |reports: &[Report]| {
        let Some((leader, node)) = fleet::leader(reports) else {
            return Ok(Err("it has no leader".to_owned()));
        };
        let (partition, has_crossed) = (placement.partition, is_wholly_active(map, node));
        // Its present `seq` may lie above those of commits that were lost.
        let forced = (era(node.term) > if has_crossed { 0 } else { first_era })
            .then(|| Switched::forced(partition, node, complete.as_ref()));
        let runs = |host| reports.iter().any(|it| Some(&it.host) == host && it.answer.is_ok());
        let mut active = node.members.iter().filter(|member| !member.standby && !member.leaving);
        let is_swapped = node.region == args.to
            && !node.changing
            && active.clone().any(|member| member.host.as_ref() == Some(leader))
            && active.all(|member| member.voter || !runs(member.host.as_ref()));
        if !has_crossed && !is_swapped {
            remind(fleet, map, leader).await?;
            return Ok(Err(format!("not all of its nodes in {} vote", args.to)));
        }
        let seq = Some(seq_of(node));
        Ok(Ok(forced.unwrap_or(Switched { partition, how: "swapped", seq, forced: None })))
    };
    fleet.until(placement, args.patience, check).await
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use shardroot_wire::pb::Head;

    use super::*;

    #[test]
    fn a_takeover_prints_only_what_its_partition_says_that_it_went_on_from() {
        let [kept, asked] = [3, 4].map(|seq| Head { seq, ..Head::default() });
        let leader = Description { taken_over_at: Some(kept.clone()), ..<_>::default() };
        let printed = |head| {
            let complete = Complete { head, until: SystemTime::UNIX_EPOCH };
            let line = Switched::forced(0, &leader, Some(&complete));
            (line.seq, line.forced.unwrap().complete_until.is_some())
        };
        assert_eq!([kept.clone(), asked].map(printed), [(Some(3), true), (Some(3), false)]);
    }
}
