//! Forces the partitions that have no leader to go on in the new region.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use shardroot_replication::{ENOUGH_STANDBYS, LEASE_WAIT};
use shardroot_wire::pb::{ClusterMap, Description, ForceRecoverRequest, Head, Placement};
use tonic::Code;

use super::is_wholly_active;
use super::switch::Switch;
use crate::admin::fleet::{self, ACTING, ASKING, Fleet, Report};
use crate::admin::span::Span;
use crate::admin::succession::{extent, seq_of};
use crate::admin::{catalogue, census, create, sides};
use crate::map::{self, CATALOGUE};

/// How long voters that answer have to elect a leader, which loses nothing.
const ELECTING: Duration = Duration::from_secs(5);
/// How long a partition's nodes may refuse. At first they may still count on their leader.
const REFUSING: Duration = Duration::from_secs(20);

/// A log that ends at `head` has every commit that was returned before `until`.
pub(super) struct Complete {
    pub head: Head,
    pub until: SystemTime,
}

/// The nodes that have a log of their partition and are `there`, the most complete first.
/// There are none if even that one has yet to copy the entry that added it: it has only a log's start.
pub(super) fn holders(reports: &[Report], there: impl Fn(&str) -> bool) -> Vec<&Description> {
    let there = reports.iter().filter(|report| there(&report.host.zone));
    let holds = |node: &&Description| !node.members.is_empty() && !node.is_replaced;
    let mut holders = Vec::from_iter(there.flat_map(|report| &report.answer).filter(holds));
    holders.sort_by_key(|node| std::cmp::Reverse((node.last_term, node.last_index)));
    let is_member = |node: &&Description| sides::members(node).any(|host| host.addr == node.addr);
    if holders.first().is_some_and(is_member) { holders } else { Vec::new() }
}

/// Those in the region that is active in `map`.
fn heirs<'a>(map: &ClusterMap, reports: &'a [Report]) -> Vec<&'a Description> {
    holders(reports, |zone| !map.stands_by(zone))
}

/// Whether enough of the voters answer to elect a leader.
fn may_elect(reports: &[Report]) -> bool {
    let voters = holders(reports, |_| true).into_iter().take(1).flat_map(|it| &it.members);
    let answers = |host| reports.iter().any(|it| Some(&it.host) == host && it.answer.is_ok());
    voters.filter(|it| it.voter && answers(it.host.as_ref())).count() >= ENOUGH_STANDBYS
}

/// Why a partition with no leader cannot go on in the region that is active in `map`.
pub(super) fn objection(map: &ClusterMap, to: &str, reports: &[Report]) -> Option<String> {
    (heirs(map, reports).len() < ENOUGH_STANDBYS).then(|| {
        format!(
            "it has no leader, and under two nodes in {to} hold it. It needs `cluster force-recover` \
             or a restore"
        )
    })
}

/// Refuses, unless the operator accepts what the `orphans` may lose, and the catalogue can fence them.
pub(super) async fn check(
    fleet: &Fleet,
    map: &ClusterMap,
    orphans: &[&(Placement, Vec<Report>)],
    args: &Switch,
) -> Result<()> {
    let (mut facts, mut lines) = (Vec::new(), Vec::new());
    for (placement, reports) in orphans {
        let (name, best) = (map::name(placement.partition), heirs(map, reports)[0]);
        // It has nothing in the other region to lose, as after an earlier run.
        if is_wholly_active(map, best) {
            continue;
        }
        let age = best.lag_ms.map(|lag| Span(Duration::from_secs(lag.div_ceil(1000))));
        let age = age.map(|age| format!(", and has every commit that is over {age} old"));
        let most = holders(reports, |_| true)[0];
        let more = (seq_of(most) > seq_of(best))
            .then(|| format!(". But {} runs, and is at seq {}", most.addr, seq_of(most)));
        facts.push(format!("{name} {:?} {}", best.last_head, more.is_some()));
        let hope = may_elect(reports).then(|| ". Its voters answer, and may yet elect one".into());
        let notes = String::from_iter([age, more, hope].into_iter().flatten());
        lines.push(format!("{name}: {} is {}{notes}", best.addr, extent(best)));
    }
    if let Some(flag) = args.consent.lacking(&facts).filter(|_| !facts.is_empty()) {
        bail!(
            "nothing was changed, since these have no leader:{}\nA takeover LOSES their later commits, \
             and clients may have been told of those. If the other region will be back soon, wait \
             for it. Otherwise run this again with {flag}",
            fleet::list(&lines)
        );
    }
    let lost = map.regions.as_ref().map_or("", |order| &order.standby);
    if args.off.is_given() && !args.off.names(lost) {
        let hosts = orphans.iter().flat_map(|(_, reports)| reports).map(|it| it.host.clone());
        args.off.check(fleet, &Vec::from_iter(hosts)).await?;
    }
    let catalogue = map::placement(map, CATALOGUE).context("a takeover needs a catalogue")?;
    let began = fleet.stopwatch();
    // A follower passes what it cannot answer on to its leader.
    let witness = loop {
        let reports = fleet.survey(catalogue, census::PATIENCE / 2).await;
        if let Some(report) = reports.into_iter().find(Report::serves) {
            break report.host;
        }
        ensure!(
            began.elapsed() < 2 * ELECTING,
            "nothing was changed, since no node of the catalogue has a leader, and only that can stop \
             the other region. If two of its nodes are gone, recover it first"
        );
        fleet.sleep(Duration::from_millis(200)).await;
    };
    // The nodes refuse likewise, but only after the order has been given.
    let unlisted = catalogue::unlisted(fleet, &witness).await.unwrap_or_default();
    ensure!(
        args.off.is_given() || orphans.iter().all(|it| !unlisted.contains(&it.0.partition)),
        "nothing was changed, since the catalogue has lost its lists, and cannot stop the nodes in \
         {lost} if they are only cut off. Turn them off, and run this again with --off {lost}"
    );
    Ok(())
}

/// Waits until a partition that had no leader has one, and gives its nodes. It forces that if it must.
/// Another command may be quicker, so only that leader can say what was kept.
pub(super) async fn revive(
    fleet: &Fleet,
    map: &ClusterMap,
    (placement, first): &(Placement, Vec<Report>),
    args: &Switch,
) -> Result<(Placement, Option<Complete>)> {
    let patience = args.patience;
    // A token accepts the loss that `check` explained, and its best heir may since have gone.
    let least = if args.consent.is_to_any() { 0 } else { seq_of(heirs(map, first)[0]) };
    // Each survey would wait for the others.
    let hosts = first.iter().filter(|it| it.answer.is_ok()).map(|it| it.host.clone()).collect();
    let live = Placement { hosts, ..placement.clone() };
    let (began, mut asked, mut complete) = (fleet.stopwatch(), fleet.wall(), None);
    let mut watch = async || loop {
        let reports = fleet.survey(&live, 2 * census::PATIENCE).await;
        let heirs = heirs(map, &reports);
        let has_crossed = heirs.first().is_some_and(|best| is_wholly_active(map, best));
        if fleet::leader(&reports).is_some() || has_crossed {
            return Ok(());
        }
        if !may_elect(&reports) || began.elapsed() > ELECTING {
            let refusals = match best_from(&heirs, least) {
                Ok(best) => {
                    complete = completeness(&best, asked);
                    force(fleet, map, &best, args.off.is_given()).await
                }
                Err(why) => Err(why),
            };
            match refusals {
                Err(why) if began.elapsed() > REFUSING => bail!("no node could take over:{why}"),
                Err(_) => {}
                Ok(()) => return Ok(()),
            }
        }
        fleet.sleep(Duration::from_millis(200)).await;
        asked = fleet.wall();
    };
    watch().await?;

    // `Fleet::until` would ask the old nodes too, if it began while a standby still named them.
    let waited = fleet.stopwatch();
    while waited.elapsed() < LEASE_WAIT
        && fleet::leader(&fleet.survey(&live, 2 * census::PATIENCE).await).is_none()
    {
        fleet.sleep(Duration::from_millis(200)).await;
    }
    Ok((create::settled(fleet, &live, patience, |_| true).await?, complete))
}

/// Those of `heirs` that have as much as the first, unless that is short of the `least` seq to keep.
fn best_from<'a>(heirs: &[&'a Description], least: u64) -> Result<Vec<&'a Description>, String> {
    let Some(best) = heirs.first().filter(|best| seq_of(best) >= least) else {
        return Err(format!(
            " none that answers now is at seq {least}. Run this again to see what would be lost"
        ));
    };
    let mut equals =
        Vec::from_iter(heirs.iter().copied().filter(|it| it.last_head == best.last_head));
    equals.sort_by_key(|node| !node.disk_fault.is_empty());
    Ok(equals)
}

/// Of `heirs` that have the same last commit, and were described at the time `asked` or later.
fn completeness(heirs: &[&Description], asked: SystemTime) -> Option<Complete> {
    // The lag is rounded down.
    let lag = Duration::from_millis(heirs.iter().filter_map(|it| it.lag_ms).min()? + 1);
    Some(Complete { head: heirs.first()?.last_head.clone()?, until: asked.checked_sub(lag)? })
}

/// Asks each of `heirs` in turn, until one has agreed or may have.
async fn force(
    fleet: &Fleet,
    map: &ClusterMap,
    heirs: &[&Description],
    others_are_off: bool,
) -> Result<(), String> {
    let request = ForceRecoverRequest { takes_over: true, others_are_off, ..<_>::default() };
    let mut refusals = Vec::new();
    for heir in heirs {
        fleet.share(&heir.addr, map).await.ok();
        let answer = fleet
            .call(&heir.addr, ACTING, |mut node| async move { node.force_recover(request).await })
            .await;
        let Err(status) = answer else {
            let name = map::name(heir.seat.as_ref().map_or(0, |seat| seat.partition));
            let (addr, extent) = (&heir.addr, extent(heir));
            tracing::warn!("{name}: {addr}, {extent}, takes over once the old nodes have stopped");
            return Ok(());
        };
        refusals.push(format!("{}: {}", heir.addr, status.message()));
        // One that has answered, and has no new entry, has dropped the request.
        let is_out = async || {
            fleet
                .describe(&heir.addr, ASKING)
                .await
                .is_ok_and(|it| it.last_index <= heir.last_index)
        };
        if status.code() == Code::Unavailable && !is_out().await {
            break;
        }
    }
    Err(fleet::list(&refusals))
}

#[cfg(test)]
mod tests {
    use shardroot_wire::pb::{Host, HostStatus};

    use super::*;

    #[test]
    fn standbys_that_have_yet_to_copy_their_own_addition_do_not_take_over() {
        let host = |addr: &str| Host { addr: addr.into(), ..Host::default() };
        let objection_if = |members: &[&str]| {
            let member = |addr: &&str| HostStatus { host: Some(host(addr)), ..<_>::default() };
            let reports = ["w1", "w2"].map(|addr| {
                let members = members.iter().map(member).collect();
                let node = Description { addr: addr.into(), members, ..<_>::default() };
                Report { host: host(addr), answer: Ok(node) }
            });
            objection(&ClusterMap::default(), "west", &reports)
        };
        assert!(objection_if(&["db1"]).is_some());
        assert_eq!(objection_if(&["db1", "w1", "w2"]), None);
    }

    #[test]
    fn no_heir_takes_over_from_below_the_seq_that_the_operator_accepted() {
        let [best, second, third] = [100, 90, 90].map(|seq| {
            let head = Some(Head { seq, ..Head::default() });
            Description { last_head: head.clone(), head, ..Description::default() }
        });
        assert_eq!(best_from(&[&best, &second, &third], 100), Ok(vec![&best]));
        assert!(best_from(&[&second, &third], 100).unwrap_err().contains("seq 100"));
        assert_eq!(best_from(&[&second, &third], 0), Ok(vec![&second, &third]));
        let sick = Description { disk_fault: "takes no writes".into(), ..second };
        assert_eq!(best_from(&[&sick, &third], 0), Ok(vec![&third, &sick]));
    }
}
