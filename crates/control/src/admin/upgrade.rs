//! Judges an upgrade from what the nodes say: which are still to come, and whether one may go back.

use anyhow::{Result, ensure};
use shardroot_store::Level;
use shardroot_wire::pb::{ClusterMap, Description, Host};

use super::fleet::Report;
use super::health::{Problem, Severity};
use super::number::Number;
use crate::map::{self, CATALOGUE};

fn answers(reports: &[Report]) -> impl Iterator<Item = &Description> + Clone {
    reports.iter().flat_map(|report| &report.answer)
}

/// What is left of an upgrade that has begun. `surveys` are those of the placements in `map`.
pub fn problems(map: &ClusterMap, surveys: &[Vec<Report>]) -> Vec<Problem> {
    let mut found = Vec::new();
    for (placement, reports) in map.placements.iter().zip(surveys) {
        let floors = answers(reports).map(|node| node.levels().floor);
        let is_upgraded = floors.fold(map.level(), Ord::max) == Level::HIGHEST;
        for Description { addr, release, .. } in
            answers(reports).filter(|it| is_upgraded && it.is_old())
        {
            found.push(Problem {
                severity: Severity::Degraded,
                partition: Number(placement.partition),
                message: format!(
                    "{addr} runs an earlier release ({release}), and is refused: upgrade it"
                ),
            });
        }
    }
    let nodes = map.placements.iter().zip(surveys);
    let nodes = nodes.flat_map(|(it, reports)| answers(reports).map(|node| (it.partition, node)));
    let (old, new): (Vec<_>, Vec<_>) = nodes.partition(|(_, node)| node.is_old());
    // The catalogue comes first in an upgrade, and last in the map.
    let next = old.iter().find(|it| it.0 == CATALOGUE).or(old.first());
    if let Some((partition, node)) =
        next.filter(|_| !new.is_empty() && map.level() < Level::HIGHEST)
    {
        let message = format!(
            "{} of {} nodes are still to be upgraded, such as {} from {}. New features wait, and \
             an upgraded catalogue begins no move",
            old.len(),
            old.len() + new.len(),
            node.addr,
            node.release
        );
        found.push(Problem { severity: Severity::Warning, partition: Number(*partition), message });
    }
    found
}

/// Refuses to let `node` go back to the last release, unless it can be filled again from a voter of
/// that release. The inner error may pass, as it does just after a drained leader has handed over.
pub fn check_way_back(
    partition: u32,
    node: &Host,
    reports: &[Report],
) -> Result<Result<(), String>> {
    let (name, addr) = (map::name(partition), &node.addr);
    let members = super::fleet::leader(reports).map_or(&[][..], |(_, leader)| &leader.members);
    let votes = |host: &Host| members.iter().any(|it| it.voter && it.host.as_ref() == Some(host));
    let others = reports.iter().filter(|it| it.host != *node && it.serves() && votes(&it.host));
    let others = Vec::from_iter(others.flat_map(|report| &report.answer));
    let is_final = answers(reports).any(|node| !node.levels().may_have_old_peers());
    if !is_final && others.len() < 2 {
        return Ok(Err(format!(
            "it lacks two other voters that serve, so {addr} must not be emptied"
        )));
    }
    ensure!(
        !is_final && others.iter().any(|node| node.is_old()),
        "{addr} cannot go back, since no other voter of {name} runs the earlier release. Going \
         back now takes a restore, from a backup that that release made"
    );
    Ok(Ok(()))
}

#[cfg(test)]
mod tests {
    use shardroot_wire::pb::{HostStatus, Placement, Role};

    use super::*;

    /// For each node: `o` is old, `n` new, `f` new with its floor saved, `l` an old learner and `-` down.
    fn crew(nodes: &str) -> Vec<Report> {
        let host = |at: usize| Host { id: at as u64, addr: format!("db{at}"), ..Host::default() };
        let members = nodes.chars().enumerate().map(|(at, kind)| HostStatus {
            host: Some(host(at)),
            voter: kind != 'l',
            ..HostStatus::default()
        });
        let members = Vec::from_iter(members);
        let report = |(at, kind)| {
            let node = Description {
                addr: host(at).addr,
                role: if at == 0 { Role::Leader } else { Role::Follower }.into(),
                members: members.clone(),
                highest_level: if "nf".contains(kind) { 6 } else { 5 },
                floor: if kind == 'f' { 6 } else { 5 },
                ..Description::default()
            };
            Report { host: host(at), answer: (kind != '-').then_some(node).ok_or("down".into()) }
        };
        nodes.chars().enumerate().map(report).collect()
    }

    #[test]
    fn a_node_goes_back_only_beside_two_voters_of_which_one_is_old() {
        let judge = |nodes| {
            let reports = crew(nodes);
            check_way_back(0, &reports[0].host, &reports)
        };
        for nodes in ["noo", "nno", "non"] {
            assert_eq!(judge(nodes).unwrap(), Ok(()), "{nodes}");
        }
        for nodes in ["nnn", "onn", "ffo", "ff-"] {
            assert!(judge(nodes).unwrap_err().to_string().contains("takes a restore"), "{nodes}");
        }
        // The last has no leader yet.
        for nodes in ["no-", "nol", "nnl", "-oo"] {
            assert!(judge(nodes).unwrap().unwrap_err().contains("must not be emptied"), "{nodes}");
        }
    }

    #[test]
    fn an_old_node_is_a_warning_until_its_partition_refuses_it() {
        let severities = |level, crews: [&str; 2]| {
            let placements = [0, 1].map(|partition| Placement { partition, ..<_>::default() });
            let map = ClusterMap { placements: placements.into(), level, ..<_>::default() };
            Vec::from_iter(problems(&map, &crews.map(crew)).iter().map(|it| it.severity))
        };
        assert_eq!(severities(5, ["ooo", "oo-"]), []);
        assert_eq!(severities(5, ["fff", "noo"]), [Severity::Warning]);
        assert_eq!(severities(5, ["ffo", "fff"]), [Severity::Degraded, Severity::Warning]);
        assert_eq!(severities(6, ["fff", "nno"]), [Severity::Degraded]);
        assert_eq!(severities(6, ["fff", "fff"]), []);
    }
}
