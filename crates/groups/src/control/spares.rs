//! Decides which spare takes whose place.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::machines::Crew;
use super::{Duty, Node, Probed, Roster, Spare};

/// The share of partitions that may be rebuilt at once. One always may.
const REBUILT_PERCENT: usize = 2;

/// A spare's machine at one look.
#[derive(Default)]
pub(super) struct Found {
    answer: Option<Probed>,
    /// The most progress that it has shown on its duty.
    best: [u64; 2],
    /// For how long it has shown no more. One that is dead, or whose disk is too small, never does.
    stalled: Duration,
}

impl Found {
    /// The next look. The time since this one has `passed` only if it counts against a duty.
    pub fn next(&self, answer: Option<Probed>, passed: Option<Duration>) -> Self {
        let now = answer.as_ref().map_or([0; 2], |probed| probed.progress);
        let best = passed.map_or(now, |_| [0, 1].map(|at| now[at].max(self.best[at])));
        let stalled = passed.filter(|_| best == self.best).map(|passed| self.stalled + passed);
        Self { answer, best, stalled: stalled.unwrap_or_default() }
    }
}

/// What one look at the cluster showed.
pub(super) struct Look<'a> {
    pub crews: &'a BTreeMap<u32, Crew>,
    /// By address. It has each of the roster's.
    pub spares: &'a BTreeMap<String, Found>,
    pub standby_zones: &'a [String],
}

impl Look<'_> {
    pub fn is_standby(&self, node: &Node) -> bool {
        self.standby_zones.contains(&node.zone)
    }

    /// Whether so many `nodes` are missing that the cause is likely one, and will pass. Each region has
    /// its own brakes, or a lost standby one would hold up the repairs of the other.
    pub fn calls_for_brakes(&self, nodes: &[Node], in_standby: bool) -> bool {
        let is_there = |node: &&Node| self.is_standby(node) == in_standby;
        let missing = self.crews.values().flat_map(|crew| &crew.missing).map(|it| &it.0);
        let missing = missing.filter(is_there).count();
        missing > 2 && 20 * missing > nodes.iter().filter(is_there).count()
    }

    /// Whether a spare runs an earlier release. It could copy no upgraded node, and the last old
    /// one of a partition may be the one that is missing.
    pub fn is_outdated(&self, addr: &str) -> bool {
        self.spares[addr].answer.as_ref().is_some_and(|it| it.is_old)
    }

    /// The size of a spare's disk, if it is blank and upgraded, and no partition has its address.
    pub fn ready(&self, addr: &str) -> Option<u64> {
        let Some(Probed { seat: None, is_old: false, disk_bytes, .. }) = self.spares[addr].answer
        else {
            return None;
        };
        let mut members = self.crews.values().flat_map(|crew| &crew.members);
        members.all(|member| member.node.addr != addr).then_some(disk_bytes)
    }

    /// Strikes the spares that have been used up or have stalled on duty, and frees those not needed.
    pub fn review(&self, roster: &mut Roster) {
        let patience = roster.settings.replace_after;
        roster.spares.retain(|addr, Spare { duty, .. }| {
            let Found { answer, stalled, .. } = &self.spares[addr];
            let seat = answer.as_ref().and_then(|probed| probed.seat);
            let Some(Duty { partition, old, id }) = &*duty else { return seat.is_none() };
            let crew = self.crews.get(partition);
            let new = crew.and_then(|crew| crew.member(*id));
            let is_unasked =
                answer.is_some() && new.is_none() && crew.is_some_and(|it| it.leader.is_some());
            let is_stuck = *stalled >= patience && !is_unasked;
            // A sole voter may promote nobody until two are ready, and the other may need a spare too.
            let voters = crew.iter().flat_map(|it| &it.members).filter(|it| it.votes).count();
            let may_not_vote = voters == 1 || self.is_standby(old);
            let is_done = new.is_some_and(|it| it.votes || (it.is_healthy && may_not_vote));
            if is_stuck || is_done || seat.is_some_and(|it| it.1 != *id) {
                return false;
            }
            let is_wanted = |crew: &Crew| {
                crew.leader.is_none() || crew.member(old.id).is_some_and(|it| !it.is_leaving)
            };
            if new.is_none() && !crew.is_some_and(is_wanted) {
                *duty = None;
            }
            true
        });
    }

    /// Gives spares to the nodes that have been missing longest.
    pub fn assign(&self, roster: &mut Roster, mut draw: impl FnMut() -> u64) {
        let mut due = Vec::new();
        for (&partition, crew) in self.crews.iter().filter(|it| it.1.members.len() >= 3) {
            let Some((_, disk_bytes)) = crew.leader else { continue };
            let stays = |node: &Node| crew.member(node.id).is_some_and(|it| !it.is_leaving);
            for (node, time) in crew.missing.iter().filter(|it| stays(&it.0)) {
                if *time >= roster.settings.replace_after {
                    due.push((Reverse(*time), partition, node, disk_bytes));
                }
            }
        }
        due.sort_by_key(|it| (it.0, it.1));
        let most = (self.crews.len() * REBUILT_PERCENT / 100).max(1);
        for (_, partition, old, wanted) in due {
            let is_near = |duty: &&Duty| self.is_standby(&duty.old) == self.is_standby(old);
            let duties =
                || roster.spares.values().filter_map(|it| it.duty.as_ref()).filter(is_near);
            if duties().count() >= most || duties().any(|duty| duty.partition == partition) {
                continue;
            }
            let free = roster.spares.iter_mut().filter(|it| it.1.duty.is_none());
            let others = || {
                self.crews[&partition].members.iter().filter(|it| it.node != *old && !it.is_leaving)
            };
            // A node that was given no zone has its address for one.
            let near = free.filter(|(_, spare)| match old.zone == old.addr {
                true => {
                    others().all(|it| it.node.zone != spare.zone)
                        && !self.standby_zones.contains(&spare.zone)
                }
                false => spare.zone == old.zone,
            });
            let ready = near.filter_map(|(addr, spare)| Some((self.ready(addr)?, spare)));
            // The smallest disk that is as large as the leader's, or else the largest.
            if let Some((_, spare)) = ready.min_by_key(|it| (wanted.saturating_sub(it.0), it.0)) {
                spare.duty = Some(Duty { partition, old: old.clone(), id: draw().max(1) });
            }
        }
    }

    /// The replacements that their partitions have yet to begin: the leader, the old node and the new.
    pub fn requests<'r>(&'r self, roster: &'r Roster) -> Vec<(&'r str, &'r Node, Node)> {
        let request = |(addr, Spare { zone, duty }): (&String, &'r Spare)| {
            let Duty { partition, old, id } = duty.as_ref()?;
            let crew = self.crews.get(partition).filter(|crew| crew.member(*id).is_none())?;
            let new = Node { id: *id, addr: addr.clone(), zone: zone.clone() };
            let leader = crew.leader.as_ref()?.0.as_str();
            self.spares[addr].answer.is_some().then_some((leader, old, new))
        };
        roster.spares.iter().filter_map(request).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::super::Member;
    use super::*;

    #[test]
    fn a_growth_that_lost_both_new_nodes_gets_a_second_spare_once_the_first_has_caught_up() {
        let node = |id: u64| Node { id, addr: id.to_string(), zone: "z".into() };
        let second_is_used = |has_caught_up| {
            let member = |(id, is_healthy)| Member {
                node: node(id),
                votes: id == 1,
                is_leaving: false,
                is_healthy,
            };
            let crew = Crew {
                leader: Some((node(1).addr, 0)),
                members: [(1, true), (4, has_caught_up), (3, false)].map(member).into(),
                missing: vec![(node(3), Duration::MAX)],
                ..Crew::default()
            };
            let (mut roster, mut spares) = (Roster::default(), BTreeMap::new());
            for (id, duty) in [(4, Some(Duty { partition: 0, old: node(2), id: 4 })), (5, None)] {
                let (Node { addr, zone, .. }, seat) = (node(id), duty.as_ref().map(|_| (0, id)));
                let answer = Some(Probed { seat, ..Probed::default() });
                spares.insert(addr.clone(), Found { answer, ..Found::default() });
                roster.spares.insert(addr, Spare { zone, duty });
            }
            let look = Look { crews: &[(0, crew)].into(), spares: &spares, standby_zones: &[] };
            look.review(&mut roster);
            look.assign(&mut roster, || 5);
            roster.spares["5"].duty.is_some()
        };
        assert_eq!([false, true].map(second_is_used), [false, true]);
    }
}
