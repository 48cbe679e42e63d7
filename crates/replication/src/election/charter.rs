//! The two bids that an operator asks for: one creates a partition, and one forces its recovery.
//!
//! Neither is judged by the voters in the log, so each brings a [`Charter`] that names its own.

use std::collections::BTreeSet;

use super::Ballot;
use crate::inquiry::Inquiry;
use crate::membership::{self, Guards, Membership, Seat, VOTERS};
use crate::node::epoch::is_forced;
use crate::node::{Charter, Node};
use crate::{Member, NodeId, Refusal};

/// Refuses `members` if this node could never create a partition of them.
pub(crate) fn check_founders(node: &Node, members: &[Member]) -> Result<(), Refusal> {
    let ids = || members.iter().map(|member| member.id);
    let counted = members.len() == 1 || members.len() == VOTERS;
    if !counted || !membership::are_distinct(ids()) || !ids().any(|id| id == node.me()) {
        let rule = "a partition has 1 or 3 members with distinct ids, this node among them";
        return Err(Refusal::Invalid(rule.into()));
    }
    if node.damage.is_stand_in() { Err(Refusal::AlreadyCreated) } else { Ok(()) }
}

/// The charter of a new partition, unless one of its `members` holds something.
pub(crate) fn founding(node: &Node, members: &[Member]) -> Result<Charter, Refusal> {
    debug_assert!(node.members.is_empty(), "only a log that names nobody founds a partition");
    for peer in members.iter().filter_map(|member| node.reachable(member.id)) {
        // A founder that is gone may have filled both, and named the members to neither.
        let is_twin = (peer.report.store, peer.report.last) == (node.store.info(), node.last());
        if !peer.report.blank {
            return Err(Refusal::AlreadyCreated);
        } else if peer.report.last.index > 0 && !is_twin {
            return Err(Refusal::Invalid(format!(
                "{} holds a store: create the partition there, or empty its directory",
                peer.member
            )));
        }
    }
    let founding =
        Membership::founding(members.to_vec(), node.last().index, node.config.process.level());
    let membership = Membership { catalogued: node.has_catalogue(), ..founding };
    Ok(Charter { membership, term: node.raft.term })
}

/// The charter of a recovery by the nodes that answer, once they have had the time to.
pub(crate) fn forced(
    node: &Node,
    inquiry: &Inquiry,
    guards: Guards,
) -> Result<Option<Charter>, Refusal> {
    if node.is_removed() || node.members.is_empty() || node.members.removed.contains(&node.me()) {
        let advice = "run this on a member that holds it, or restore a backup";
        return Err(Refusal::Invalid(format!("this node does not hold the partition: {advice}")));
    } else if node.now < node.started + node.config.timing.election
        || (node.has_catalogue() && inquiry.answer().is_none())
    {
        // Its peers, or the catalogue, have not had the time to answer.
        return Ok(None);
    }
    // This log may be too old to name the node that has the most.
    let answering = node.peers.iter().filter_map(|peer| node.reachable(peer.member.id));
    let best =
        answering.filter(|peer| !node.has_outgrown(peer)).max_by_key(|peer| peer.report.last);
    if let Some(peer) = best.filter(|peer| peer.report.last > node.last()) {
        let member = &peer.member;
        if is_forced(peer.report.last.term, node.last()) {
            return Err(Refusal::Invalid(format!(
                "{member} has had a forced recovery that this log lacks, and either may have gone on \
                 last, so nothing was changed. Stop the side that is not to go on, and run this \
                 again on the other"
            )));
        }
        return Err(Refusal::Invalid(format!(
            "{member} holds more of the log: run this there, or stop that node to go on without it"
        )));
    }
    if let Some(rival) = node.rivals().find_map(|rival| node.reachable(rival.member.id)) {
        return Err(Refusal::Invalid(format!(
            "{} has saved commits that this node lacks, though its log ends in an earlier \
                 term. One of the two has an old disk: stop that node, and run this again",
            rival.member
        )));
    }
    if guards.awaits_leases {
        check_leases(node, inquiry)?;
    }
    // A node with entries that this log lacks would vote, and never take an entry. So might a stand-in.
    let members = node.members.seats.iter().filter_map(|seat| node.reachable(seat.id()));
    let members = members.filter(|it| it.report.store.id == node.store.info().id);
    let others = members.filter(|it| !node.lacks(it.report.last)).map(|it| it.member.id);
    let survivors: BTreeSet<NodeId> = [node.me()].into_iter().chain(others).take(VOTERS).collect();
    Ok(Some(recovery(node, inquiry, &survivors, guards)))
}

/// Refuses unless the others need a lease, and can renew it only through this node or the catalogue.
fn check_leases(node: &Node, inquiry: &Inquiry) -> Result<(), Refusal> {
    let why = match inquiry.list() {
        None => inquiry.why_no_list(node),
        Some(list) if list.has_removed(node.me()) || node.members.seat(node.me()).is_none() => {
            "they may not count this node as a member".into()
        }
        Some(_) if !node.members.guards.leased => "they may run a release with no leases".into(),
        Some(_) => return Ok(()),
    };
    Err(Refusal::Unsafe(format!(
        "nothing would stop the missing nodes if they are only cut off, since {why}. Turn them \
         off, and name each with --off"
    )))
}

/// A recovery's charter anew, if some of its survivors cannot write.
///
/// Such a node would never take the recovery's entry. Only its vote shows it for sure, since
/// the recovery's term may be the first write that its disk fails.
pub(crate) fn without_unwritten(
    node: &Node,
    inquiry: &Inquiry,
    ballot: &Ballot,
    guards: Guards,
) -> Option<Charter> {
    let voters = node.members.charter()?.membership.voters();
    let (dropped, survivors): (BTreeSet<_>, _) =
        voters.partition(|&id| ballot.has_an_unwritten_vote_of(node, id));
    (!dropped.is_empty()).then(|| recovery(node, inquiry, &survivors, guards))
}

fn recovery(
    node: &Node,
    inquiry: &Inquiry,
    survivors: &BTreeSet<NodeId>,
    mut guards: Guards,
) -> Charter {
    tracing::warn!(?survivors, "forcing a recovery; commits that only others held are lost");
    // The catalogue may know of a recovery that no survivor does, and takes no list from before it.
    let (epoch, first) = node.draw_epoch(inquiry.list().map_or(0, |list| list.saved.term));
    let forced = with_own_seat(node).forced(survivors, first);
    guards.awaits_copy &= survivors.len() == 1 && forced.seats.len() > 1;
    Charter { membership: Membership { epoch, guards, ..forced }, term: first.term - 1 }
}

/// The membership, with this node in it. A replacement's log may end before the entry that says
/// whose place it takes. It then takes that of the member in its zone, or of the one with the least.
fn with_own_seat(node: &Node) -> Membership {
    let me = &node.config.me;
    let use_of = |Seat { member, .. }: &&Seat| {
        let is_neighbour = !me.zone.is_empty() && member.zone == me.zone;
        let last = node.reachable(member.id).map(|peer| peer.report.last);
        (member.address != me.address, !is_neighbour, last)
    };
    let old = node.members.seats.iter().filter(|seat| !seat.leaving).min_by_key(use_of);
    match old.filter(|_| node.members.seat(me.id).is_none()) {
        Some(old) => node.members.replacing(old.id(), me.clone()),
        None => node.members.clone(),
    }
}
