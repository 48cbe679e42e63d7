//! Checks the zones that an operator names against one another, and against the nodes' own word.
//!
//! The map's zones decide where copies go. A node that has `--zone` knows better than any file or
//! saved map, so no command gives it another.

use anyhow::{Result, bail};
use shardroot_wire::pb::{ClusterMap, Description, Host};

use super::fleet::{self, Report};
use super::health::Severity;
use super::topology::Machine;
use crate::regions::are_one_zone;

/// Refuses a name among `new` that is another spelling of a `known` zone, or of another new one.
pub fn check_spelling<'a>(
    known: impl IntoIterator<Item = &'a str>,
    new: impl IntoIterator<Item = &'a str>,
) -> Result<(), String> {
    let mut seen = std::collections::BTreeSet::from_iter(known);
    for zone in new {
        if !seen.contains(zone)
            && let Some(twin) = seen.iter().find(|it| are_one_zone(it, zone))
        {
            return Err(format!("\"{twin}\" and \"{zone}\" name one zone: spell it one way"));
        }
        seen.insert(zone);
    }
    Ok(())
}

/// The same for `machines` that are to join `map`.
pub fn check_joining(map: &ClusterMap, machines: &[Machine]) -> Result<()> {
    let known = map.placements.iter().flat_map(|it| &it.hosts).map(|host| &*host.zone);
    if let Err(why) = check_spelling(known, machines.iter().map(|it| &*it.zone)) {
        bail!("nothing was changed, since {why}");
    }
    Ok(())
}

/// Why `node` cannot be placed as `machine`.
pub(super) fn objection(machine: &Machine, node: &Description) -> Option<String> {
    (machine.has_zone() && !node.zone.is_empty() && node.zone != machine.zone).then(|| {
        format!(
            "it was started with --zone {}, so it cannot be placed in zone \"{}\"",
            node.zone, machine.zone
        )
    })
}

/// `machines`, each in the zone that its node names, if it names one.
pub(super) fn as_told(machines: &[Machine], nodes: &[Description]) -> Vec<Machine> {
    let place = |machine: &Machine| {
        let told = nodes.iter().find(|it| it.addr == machine.addr && !it.zone.is_empty());
        Machine { zone: told.map_or(&machine.zone, |it| &it.zone).clone(), ..machine.clone() }
    };
    machines.iter().map(place).collect()
}

/// Copies of one partition that share a zone, and nodes that are not where the map has them.
pub(super) fn problems(reports: &[Report]) -> Vec<(Severity, String)> {
    fn own(report: &Report) -> Option<&str> {
        report.answer.as_ref().ok().map(|it| &*it.zone).filter(|it| !it.is_empty())
    }
    fn place(report: &Report) -> Option<(&Host, &str)> {
        Some((&report.host, own(report).or(report.host.given_zone())?))
            .filter(|it| !it.1.is_empty())
    }
    let mut found = Vec::new();
    for report in reports {
        if let Some((own, mapped)) = own(report).zip(report.host.given_zone())
            && own != mapped
        {
            let addr = &report.host.addr;
            let message = format!(
                "{addr} has --zone {own}, but was placed in zone \"{mapped}\", whose spares would \
                 replace it: correct its flag, or replace it"
            );
            found.push((Severity::Warning, message));
        }
    }
    // A node that is being replaced shares its successor's zone, and only a leader knows of that.
    let members = fleet::leader(reports).map_or(&[][..], |(_, leader)| &leader.members);
    let stays =
        |host: &Host| members.iter().any(|it| !it.leaving && it.host.as_ref() == Some(host));
    let copies = Vec::from_iter(reports.iter().filter_map(place).filter(|it| stays(it.0)));
    for (at, (one, zone)) in copies.iter().enumerate() {
        if let Some((other, _)) = copies[..at].iter().find(|it| are_one_zone(it.1, zone)) {
            let message = format!(
                "{} and {} are both in zone \"{zone}\", and would be lost together: move one with \
                 `cluster replace OLD NEW --zone ZONE`",
                other.addr, one.addr
            );
            found.push((Severity::Degraded, message));
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use shardroot_wire::pb::{HostStatus, Role};

    use super::*;

    #[test]
    fn a_new_zone_is_no_other_spelling_of_a_known_one() {
        let check = |known: &[&'static str], new: &[&'static str]| {
            check_spelling(known.iter().copied(), new.iter().copied()).is_ok()
        };
        assert!(check(&["east"], &["east", "west"]));
        assert!(!check(&["east"], &["East"]) && !check(&[], &["east ", "east"]));
        assert!(check(&["east", "East"], &["east"]), "such a pool could never be mended");
    }

    /// Each node's zone in the map and by its own word. The first is being replaced, if there are four.
    fn judge(zones: &[(&str, &str)]) -> Vec<Severity> {
        let host =
            |at: usize| Host { id: at as u64, addr: format!("db{at}"), zone: zones[at].0.into() };
        let member = |at| HostStatus {
            host: Some(host(at)),
            leaving: at + 4 == zones.len(),
            ..<_>::default()
        };
        let report = |at: usize| {
            let (members, zone) = ((0..zones.len()).map(member).collect(), zones[at].1.into());
            let node = Description { role: Role::Leader.into(), members, zone, ..<_>::default() };
            Report { host: host(at), answer: Ok(node) }
        };
        problems(&Vec::from_iter((0..zones.len()).map(report))).iter().map(|it| it.0).collect()
    }

    #[test]
    fn copies_that_share_a_zone_by_any_word_are_degraded() {
        use Severity::{Degraded, Warning};
        assert_eq!(judge(&[("a", "a"), ("b", ""), ("db2", "c")]), []);
        assert_eq!(judge(&[("a", "a"), ("b", ""), ("c", ""), ("a", "a")]), []);
        assert_eq!(judge(&[("a", "b"), ("b", "a"), ("c", "")]), [Warning, Warning]);
        assert_eq!(judge(&[("a", ""), ("b", "a"), ("c", "")]), [Warning, Degraded]);
        assert_eq!(judge(&[("a", ""), ("A", ""), ("c", "")]), [Degraded]);
    }
}
