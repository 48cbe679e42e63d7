//! The sides of forced recoveries, between which only an operator may choose.
//!
//! A higher era does not show that a log is the later one. Its recovery may have been given up, while
//! the other nodes went on: journal/limits.md.

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use shardroot_server::cluster::{era, map};
use shardroot_wire::pb::{Description, Placement};

use super::fleet::{self, ASKING, Fleet, Report};
use super::succession::seq_of;

/// The nodes that have a log, the most complete first.
pub fn holders(reports: &[Report]) -> Vec<&Description> {
    let mut nodes: Vec<_> =
        reports.iter().flat_map(|it| &it.answer).filter(|it| it.last_index > 0).collect();
    nodes.sort_by_key(|node| std::cmp::Reverse((node.last_term, node.last_index)));
    nodes
}

/// As [`check_one_recovery`], with the nodes that a recovery has replaced and that still run without it.
pub async fn check_sides(
    fleet: &Fleet,
    placement: &Placement,
    holders: &[&Description],
) -> Result<()> {
    let Some(best) = holders.first() else { return Ok(()) };
    let place = |node: &Description| {
        node.seat.as_ref().map(|it| (it.cluster.clone(), it.partition, it.generation))
    };
    let former = join_all(placement.former.iter().map(|addr| fleet.describe(addr, ASKING))).await;
    let outcasts = former.iter().flatten().filter(|node| {
        place(node) == place(best)
            && node.last_index > 0
            && era(node.last_term) < era(best.last_term)
            && holders.iter().all(|it| it.addr != node.addr)
    });
    let all = Vec::from_iter(holders.iter().copied().chain(outcasts));
    check_one_recovery(&map::name(placement.partition), &all)
}

/// Refuses `holders` if to go on from the first could drop commits that another has saved since that
/// one's recovery.
fn check_one_recovery(name: &str, holders: &[&Description]) -> Result<()> {
    let describe = |node: &&Description| format!("{} at seq {}", node.addr, seq_of(node));
    let sides = holders.chunk_by(|a, b| era(a.last_term) == era(b.last_term));
    let sides = Vec::from_iter(sides.map(|it| Vec::from_iter(it.iter().map(describe)).join(", ")));
    ensure!(
        holders.iter().all(|node| is_kept_by(node, holders[0]) || was_given_up(node, holders[0])),
        "nothing was changed, since these nodes hold {name} from different forced recoveries, or \
         from none, one side on each line. They cannot prove which went on last:{}\nStop the nodes \
         of all but the side to go on from, and run this again",
        fleet::list(&sides)
    );
    Ok(())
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
        && era(node.term.saturating_sub(1)) == era(best.last_term)
        && best.members.iter().filter(|it| it.voter).count() > 1
}

#[cfg(test)]
mod tests {
    use shardroot_wire::pb::{Head, HostStatus};

    use super::*;

    const HIGH: u64 = u64::MAX;
    const LOW: u64 = u64::MAX / 2;

    fn ending_in(terms: &[u64]) -> Vec<Description> {
        let node =
            |(at, &last_term)| Description { addr: format!("n{at}"), last_term, ..<_>::default() };
        terms.iter().enumerate().map(node).collect()
    }

    fn check(nodes: &[Description]) -> Result<()> {
        check_one_recovery("partition 0", &Vec::from_iter(nodes))
    }

    #[test]
    fn it_does_not_choose_between_two_recoveries() {
        check(&ending_in(&[HIGH, HIGH - 1])).unwrap();
        let refusal = check(&ending_in(&[HIGH, LOW, LOW - 1, 1])).unwrap_err().to_string();
        assert!(refusal.contains("n0 at seq 0\n"), "{refusal}");
        assert!(refusal.contains("n1 at seq 0, n2 at seq 0\n"), "{refusal}");
    }

    #[test]
    fn a_log_with_no_recovery_is_passed_over_only_if_it_was_kept_or_given_up() {
        let passes = |edit: &dyn Fn(&mut [Description])| {
            let mut nodes = ending_in(&[HIGH, 2]);
            edit(&mut nodes);
            check(&nodes).is_ok()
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
