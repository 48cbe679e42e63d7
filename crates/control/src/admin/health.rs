//! Judges a partition from what its nodes say.

use std::collections::BTreeSet;

use serde::Serialize;
use shardroot_wire::pb::{Description, HostStatus, Placement, Role};

use super::fleet::{self, Report};
use super::number::Number;
use super::zones;
use crate::map::CATALOGUE;

/// A disk with less than this part of it free is a problem.
const LOW_DISK_PERCENT: u64 = 5;
/// So is one whose syncs take longer than a whole commit should.
const SLOW_SYNC_MS: u64 = 10;

/// How bad a problem is, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// The partition takes no commits, or its copies disagree.
    Critical,
    /// It has fewer good copies than it should.
    Degraded,
    /// It will need attention.
    Warning,
}

/// Something that an operator should look at.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Problem {
    pub severity: Severity,
    pub partition: Number,
    pub message: String,
}

/// Everything that is wrong with one partition.
pub fn problems(placement: &Placement, reports: &[Report]) -> Vec<Problem> {
    let leader = fleet::leader(reports).map(|(_, leader)| leader);
    let mut found = Vec::new();
    if leader.is_none() {
        let why =
            if placement.version == 0 { "it is planned, but not created" } else { "no leader" };
        found.push((Severity::Critical, why.to_owned()));
    }
    if let Some(why) = leader.map(|leader| &leader.bar_to_commits).filter(|why| !why.is_empty()) {
        found.push((Severity::Critical, why.clone()));
    }
    if leader.is_some_and(|leader| leader.changing) {
        found.push((Severity::Degraded, "its members are changing".to_owned()));
    }
    if let Some(why) = leader.map(|leader| &leader.unlisted).filter(|why| !why.is_empty()) {
        found.push((Severity::Warning, format!("no node can gain a vote for now: {why}")));
    }
    found.extend(leader.iter().flat_map(|it| &it.waits).map(|it| (Severity::Warning, it.clone())));
    found.extend(leader.and_then(awaited_word).map(|message| (Severity::Warning, message)));
    found.extend(disagreement(reports).map(|message| (Severity::Critical, message)));
    for report in reports {
        let mut members = leader.iter().flat_map(|leader| &leader.members);
        let member = members.find(|it| it.host.as_ref() == Some(&report.host));
        if !report.serves() {
            let severity = if leader.is_some() { Severity::Degraded } else { Severity::Critical };
            found.push((severity, report.to_string()));
        } else if let Some(node) = report.answer.as_ref().ok().filter(|it| !it.stall.is_empty()) {
            let leads = node.role() == Role::Leader;
            let severity = if leads { Severity::Critical } else { Severity::Degraded };
            found.push((severity, format!("{} has stalled: {}", report.host.addr, node.stall)));
        } else if let Some(why) = member.and_then(doubt) {
            found.push((Severity::Degraded, format!("{} {why}", report.host.addr)));
        }
        found.extend(report.answer.iter().flat_map(|it| disk_problems(it, reports.len() == 1)));
    }
    found.extend(zones::problems(reports));
    found.extend(backup_problems(reports));
    // No commit waits for the catalogue.
    let worst =
        if placement.partition == CATALOGUE { Severity::Degraded } else { Severity::Critical };
    let partition = Number(placement.partition);
    let problem =
        |(severity, message)| Problem { severity: worst.max(severity), partition, message };
    found.into_iter().map(problem).collect()
}

/// What the catalogue's `leader` needs of an operator, to remove a node that has been replaced.
pub fn awaited_word(leader: &Description) -> Option<String> {
    let off = Some(leader.awaited_off.join(",")).filter(|it| !it.is_empty())?;
    let addr_of = |it: &HostStatus| Some(it.host.as_ref()?.addr.clone());
    let old = leader.members.iter().find(|it| it.leaving).and_then(addr_of)?;
    let new = leader.members.iter().rfind(|it| !it.leaving).and_then(addr_of)?;
    Some(format!(
        "{old} has been replaced, and stays a member while {off} may come back with an old log. See \
         that it stays off until it is wiped, and then run `cluster replace {old} {new} --off {off}`"
    ))
}

/// A partition that the loss of one disk would end.
pub fn lack_of_backups(placement: &Placement, reports: &[Report]) -> Option<Problem> {
    let [Report { answer: Ok(node), .. }] = reports else { return None };
    (!node.is_backed_up && placement.partition != CATALOGUE).then(|| Problem {
        severity: Severity::Warning,
        partition: Number(placement.partition),
        message: format!(
            "{} has its only copy, and makes no backups: start it with --backup-to, or run \
             `cluster add-replicas`. If you back it up by hand, give --backups-by-hand here",
            node.addr
        ),
    })
}

/// Why the leader does not count on a node that says it is well.
fn doubt(member: &HostStatus) -> Option<&'static str> {
    match member {
        HostStatus { leaving: true, .. } => Some("is being replaced"),
        HostStatus { healthy: Some(false), .. } => Some("does not keep up with its leader"),
        HostStatus { voter: true, standby: true, .. } => {
            Some("is in the standby region, and votes until a node of the active one can")
        }
        HostStatus { voter: false, standby: false, .. } => Some("does not vote yet"),
        _ => None,
    }
}

fn disagreement(reports: &[Report]) -> Option<String> {
    let serving = reports.iter().filter(|it| it.serves()).flat_map(|it| &it.answer);
    let heads: Vec<_> = serving.filter_map(|it| Some((&it.addr, it.head.as_ref()?))).collect();
    heads.iter().find_map(|(one, head)| {
        let (other, _) = heads.iter().find(|(_, it)| it.seq == head.seq && it.root != head.root)?;
        Some(format!("{one} and {other} have different roots at seq {}", head.seq))
    })
}

/// Each fault once, since the nodes share their place.
fn backup_problems(reports: &[Report]) -> impl Iterator<Item = (Severity, String)> {
    let mut seen = BTreeSet::from([""]);
    let nodes = reports.iter().flat_map(|it| &it.answer);
    nodes.filter(move |it| seen.insert(&it.backup_fault)).map(|it| {
        (Severity::Warning, format!("{} has trouble with backups: {}", it.addr, it.backup_fault))
    })
}

fn disk_problems(node: &Description, is_only_copy: bool) -> Vec<(Severity, String)> {
    let addr = &node.addr;
    let damage = node.damage.iter().map(|it| (Severity::Degraded, format!("{addr}: {it}")));
    let low = (node.disk_free_bytes < node.disk_bytes / 100 * LOW_DISK_PERCENT).then(|| {
        let free = bytesize::ByteSize(node.disk_free_bytes);
        (Severity::Warning, format!("{addr} has only {free} of disk free"))
    });
    let sync_ms = node.sync_latency_micros / 1000;
    let slow = (sync_ms > SLOW_SYNC_MS).then(|| {
        (Severity::Warning, format!("{addr} has a slow disk: its latest syncs took {sync_ms} ms"))
    });
    let failing = (!node.disk_fault.is_empty()).then(|| {
        let severity = if is_only_copy { Severity::Critical } else { Severity::Degraded };
        (severity, format!("the disk of {addr} {}", node.disk_fault))
    });
    damage.chain(failing).chain(low).chain(slow).collect()
}

#[cfg(test)]
mod tests {
    use shardroot_wire::pb::{Head, Host};

    use super::*;

    fn node(addr: &str, role: Role, root: &'static str, disk_free_bytes: u64) -> Report {
        let description = Description {
            addr: addr.into(),
            role: role.into(),
            head: Some(Head { seq: 7, root: root.into() }),
            disk_bytes: 1000,
            disk_free_bytes,
            ..Description::default()
        };
        Report { host: Host { addr: addr.into(), ..Host::default() }, answer: Ok(description) }
    }

    #[test]
    fn a_partition_is_degraded_while_its_members_change() {
        let mut leader = node("a", Role::Leader, "x", 500);
        leader.answer.as_mut().unwrap().changing = true;
        let found = problems(&Placement::default(), &[leader]);
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.severity)), [Severity::Degraded]);
    }

    #[test]
    fn a_node_that_serves_and_has_stalled_is_a_problem() {
        let mut reports = [node("a", Role::Leader, "x", 500), node("b", Role::Follower, "x", 500)];
        reports.iter_mut().for_each(|it| it.answer.as_mut().unwrap().stall = "why".into());
        let found = problems(&Placement::default(), &reports).into_iter();
        assert!(found.map(|it| it.severity).eq([Severity::Critical, Severity::Degraded]));
    }

    #[test]
    fn a_fault_of_the_backups_is_named_once() {
        let mut reports = [node("a", Role::Leader, "x", 500), node("b", Role::Follower, "x", 500)];
        reports.iter_mut().for_each(|it| it.answer.as_mut().unwrap().backup_fault = "why".into());
        let found = problems(&Placement::default(), &reports);
        let messages = Vec::from_iter(found.iter().map(|it| &it.message));
        assert_eq!(messages, ["a has trouble with backups: why"]);
    }

    #[test]
    fn an_only_copy_needs_backups() {
        let lacks = |reports: &[Report]| lack_of_backups(&Placement::default(), reports).is_some();
        let mut reports = [node("a", Role::Leader, "x", 500), node("b", Role::Follower, "x", 500)];
        assert!(lacks(&reports[..1]) && !lacks(&reports));
        reports[0].answer.as_mut().unwrap().is_backed_up = true;
        assert!(!lacks(&reports[..1]));
    }

    #[test]
    fn only_a_slow_disk_is_named() {
        let mut reports = [node("a", Role::Leader, "x", 500), node("b", Role::Follower, "x", 500)];
        for (report, micros) in reports.iter_mut().zip([10_000, 200_000]) {
            report.answer.as_mut().unwrap().sync_latency_micros = micros;
        }
        let found = problems(&Placement::default(), &reports);
        let messages = Vec::from_iter(found.iter().map(|it| &it.message));
        assert_eq!(messages, ["b has a slow disk: its latest syncs took 200 ms"]);
    }

    #[test]
    fn copies_that_disagree_and_full_disks_are_problems() {
        let judge = |follower| {
            let reports = [node("a", Role::Leader, "x", 500), follower];
            let found = problems(&Placement::default(), &reports);
            found.into_iter().map(|problem| problem.severity).collect::<Vec<_>>()
        };
        assert_eq!(judge(node("b", Role::Follower, "x", 50)), []);
        assert_eq!(judge(node("b", Role::Follower, "x", 49)), [Severity::Warning]);
        assert_eq!(judge(node("b", Role::Follower, "y", 500)), [Severity::Critical]);
    }
}
