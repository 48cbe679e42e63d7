//! The sides of forced recoveries, between which only an operator may choose.
//!
//! A higher era does not show that a log is the later one, and no map need name the nodes of every
//! side. So a command asks each node that it can learn of, and goes by their logs.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use shardroot_replication::era;
use shardroot_wire::pb::{ClusterMap, Description, Host, Placement};

use super::fleet::{self, Fleet, Report};
use super::succession::extent;
use crate::map;

/// Asks `seeds`, and every node that one which answers has in `partition`, now or formerly. Adds their
/// maps to `map`. Gives the placement, with all that have a seat in it among its hosts.
pub async fn search(
    fleet: &Fleet,
    seeds: &[String],
    map: &mut ClusterMap,
    partition: u32,
) -> Result<Placement> {
    let named = |map: &ClusterMap| {
        let placement = map::placement(map, partition).cloned().unwrap_or_default();
        placement.hosts.into_iter().map(|host| host.addr).chain(placement.former)
    };
    fleet.update(map, partition).await;
    let mut due = BTreeSet::from_iter(named(map).chain(seeds.iter().cloned()));
    let (mut asked, mut seated) = (BTreeSet::new(), Vec::new());
    while !due.is_empty() {
        let answers = join_all(due.iter().map(|addr| fleet.describe_with_map(addr))).await;
        asked.append(&mut due);
        for mut node in answers.into_iter().flatten() {
            let Some(copy) = node.map.take().filter(|it| it.cluster == map.cluster) else {
                continue;
            };
            due.extend(named(&copy));
            map::merge(map, copy.placements);
            if let Some(seat) = node.seat.take().filter(|seat| seat.partition == partition) {
                due.extend(members(&node).map(|host| host.addr.clone()));
                seated.push(seat);
            }
        }
        due.retain(|addr| !asked.contains(addr));
    }
    let name = map::name(partition);
    let mut placement = map::placement(map, partition)
        .with_context(|| format!("the cluster has no {}", name.trim_start_matches("the ")))?
        .clone();
    for seat in seated.into_iter().filter(|seat| seat.generation == placement.generation) {
        if placement.hosts.iter().all(|host| host.id != seat.id) {
            placement.hosts.push(Host { id: seat.id, addr: seat.addr, zone: seat.zone });
        }
    }
    Ok(placement)
}

/// The nodes of the partition, by the log of `node`.
pub fn members(node: &Description) -> impl Iterator<Item = &Host> {
    node.members.iter().flat_map(|member| &member.host)
}

/// The nodes that have a log, by the eras in which those end. The most complete of each come first.
pub struct Sides<'a>(Vec<Vec<&'a Description>>);

impl<'a> Sides<'a> {
    pub fn of(nodes: impl Iterator<Item = &'a Description>) -> Self {
        let mut nodes = Vec::from_iter(nodes.filter(|it| it.last_index > 0));
        nodes.sort_by_key(|node| std::cmp::Reverse((node.last_term, node.last_index)));
        let sides = nodes.chunk_by(|a, b| era(a.last_term) == era(b.last_term));
        Self(sides.map(<[_]>::to_vec).collect())
    }

    pub fn among(reports: &'a [Report]) -> Self {
        Self::of(reports.iter().flat_map(|report| &report.answer))
    }

    /// The node of each side that has the most.
    pub fn foremost(&self) -> impl Iterator<Item = &'a Description> {
        self.0.iter().map(|side| side[0])
    }

    pub fn nodes(&self) -> impl Iterator<Item = &'a Description> {
        self.0.iter().flatten().copied()
    }

    /// The side of the node to `keep`, or else one that has all that the others have saved. It is
    /// empty if no node has a log.
    pub fn choose(&self, partition: u32, keep: Option<&str>) -> Result<&[&'a Description]> {
        let (name, list) = (map::name(partition), self.list());
        if let Some(keep) = keep {
            let side = self.0.iter().find(|side| side.iter().any(|node| node.addr == keep));
            return side.map(Vec::as_slice).with_context(|| {
                format!("nothing was changed, since {keep} is not among the nodes that answer and hold {name}:{list}")
            });
        }
        let side = self.0.first().map_or(&[][..], Vec::as_slice);
        let is_disputed = map::are_disputed(self.nodes().map(|node| &node.sides[..]));
        let is_ended = |node| !is_disputed && was_given_up(node, side[0]);
        ensure!(
            self.nodes().all(|node| is_kept_by(node, side[0]) || is_ended(node)),
            "nothing was changed, since these nodes hold {name} from different forced recoveries, or \
             from none, one side on each line. They cannot prove which went on last:{list}\nChoose \
             the side to go on from, with `cluster force-recover --keep NODE`"
        );
        Ok(side)
    }

    /// What decides the loss if a partition goes on from the node `kept`: its last root, and each side's.
    pub fn facts(&self, kept: &Description) -> Vec<String> {
        let end = |node: &Description| format!("{:?}", node.last_head);
        self.foremost().map(end).chain([format!("from {}", end(kept))]).collect()
    }

    /// A line for each.
    pub fn list(&self) -> String {
        let describe = |node: &&Description| format!("{} {}", node.addr, extent(node));
        let sides = self.0.iter().map(|side| Vec::from_iter(side.iter().map(describe)).join(", "));
        fleet::list(&Vec::from_iter(sides))
    }
}

/// The nodes of `side` that a recovery may be forced on, in turn. The first is the one to explain the
/// loss by. Unless `any` loss is accepted, the others have exactly its commits.
pub fn candidates<'a>(side: &[&'a Description], any: bool) -> Vec<&'a Description> {
    let mut nodes = side.to_vec();
    // If all refuse, their reasons are the answer.
    if nodes.iter().any(|node| !node.is_replaced) {
        nodes.retain(|node| !node.is_replaced);
    }
    let first = nodes.first().map(|node| &node.last_head);
    nodes.retain(|node| any || Some(&node.last_head) == first);
    nodes
}

/// Whether the side of `best` has all that `node` has saved.
fn is_kept_by(node: &Description, best: &Description) -> bool {
    [era(node.last_term), node.kept_in_era].contains(&era(best.last_term))
        || (node.last_head.is_some() && node.last_head == best.last_head)
}

/// Whether `node` has had no recovery, and has returned to one that runs with a second voter. Only a
/// vote or a leader takes a node past an era's first term.
fn was_given_up(node: &Description, best: &Description) -> bool {
    era(node.last_term) == 0
        && [node.term, node.term.saturating_sub(1)].map(era) == [era(best.last_term); 2]
        && best.members.iter().filter(|it| it.voter).count() > 1
}

#[cfg(test)]
mod tests {
    use shardroot_wire::pb::{Head, HostStatus};

    use super::*;

    const HIGH: u64 = u64::MAX;
    const LOW: u64 = u64::MAX / 2;

    fn ending_in(terms: &[u64]) -> Vec<Description> {
        let node = |(at, &last_term)| Description {
            addr: format!("n{at}"),
            last_term,
            last_index: 1,
            ..<_>::default()
        };
        terms.iter().enumerate().map(node).collect()
    }

    fn choice(nodes: &[Description], keep: Option<&str>) -> Result<Vec<String>> {
        let sides = Sides::of(nodes.iter());
        Ok(sides.choose(0, keep)?.iter().map(|node| node.addr.clone()).collect())
    }

    #[test]
    fn it_does_not_choose_between_two_recoveries() {
        assert_eq!(choice(&ending_in(&[HIGH - 1, HIGH]), None).unwrap(), ["n1", "n0"]);
        let refusal = choice(&ending_in(&[HIGH, LOW, LOW - 1, 1]), None).unwrap_err().to_string();
        assert!(refusal.contains("n0 at seq 0\n"), "{refusal}");
        assert!(refusal.contains("n1 at seq 0, n2 at seq 0\n"), "{refusal}");
    }

    #[test]
    fn a_side_is_listed_at_the_seq_that_it_knows_to_be_saved() {
        let mut nodes = ending_in(&[HIGH]);
        [nodes[0].head, nodes[0].last_head] =
            [1, 6].map(|seq| Some(Head { seq, ..<_>::default() }));
        let list = Sides::of(nodes.iter()).list();
        assert!(list.contains("n0 at seq 1 (") && list.contains("up to seq 6"), "{list}");
    }

    #[test]
    fn the_node_to_keep_stands_for_its_side() {
        let nodes = ending_in(&[HIGH, LOW, LOW - 1]);
        assert_eq!(choice(&nodes, Some("n2")).unwrap(), ["n1", "n2"]);
        assert!(choice(&nodes, Some("n3")).is_err());
    }

    #[test]
    fn a_loss_is_explained_by_a_node_that_can_be_forced_and_no_greater_one_follows() {
        let mut nodes = ending_in(&[4, 3, 2, 1]);
        for (node, seq) in nodes.iter_mut().zip([9, 6, 6, 1]) {
            (node.last_head, node.is_replaced) = (Some(Head { seq, ..Head::default() }), seq == 9);
        }
        let side = Vec::from_iter(&nodes);
        assert_eq!(candidates(&side, false), side[1..3]);
        assert_eq!(candidates(&side, true), side[1..]);
        assert_eq!(candidates(&side[..1], false), side[..1]);
    }

    #[test]
    fn a_log_that_a_dispute_has_stopped_was_not_given_up() {
        let mut nodes = ending_in(&[LOW, 2]);
        nodes[0].members = vec![HostStatus { voter: true, ..<_>::default() }; 2];
        nodes[1].term = LOW + 1;
        assert_eq!(
            era(LOW + 1),
            era(LOW) + 1,
            "a dispute leaves every node at the next era's dawn"
        );
        assert!(choice(&nodes, None).is_err());
    }

    #[test]
    fn a_log_with_no_recovery_is_passed_over_only_if_it_was_kept_or_given_up() {
        let passes = |edit: &dyn Fn(&mut [Description])| {
            let mut nodes = ending_in(&[HIGH, 2]);
            edit(&mut nodes);
            choice(&nodes, None).is_ok()
        };
        let voters = vec![HostStatus { voter: true, ..<_>::default() }; 2];
        assert!(!passes(&|_| {}));
        assert!(!passes(&|it| it[1].term = HIGH));
        assert!(!passes(&|it| it[0].members = voters.clone()));
        assert!(passes(&|it| (it[0].members, it[1].term) = (voters.clone(), HIGH)));
        assert!(passes(&|it| it[1].kept_in_era = era(HIGH)));
        assert!(passes(&|it| it.iter_mut().for_each(|it| it.last_head = Some(Head::default()))));
    }
}
