//! The two bids that an operator asks for: one creates a partition, and one forces its recovery.
//!
//! Neither is judged by the voters in the log, so each brings a [`Charter`] that names its own.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Ballot;
use crate::inquiry::Inquiry;
use crate::membership::{self, Guards, Membership, Relief, Seat, VOTERS};
use crate::node::epoch::era;
use crate::node::{Charter, Node};
use crate::peers::Peer;
use crate::{ENOUGH_STANDBYS, Member, NodeId, Refusal, VoterList};

/// What an operator asks of a recovery.
#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub guards: Guards,
    /// It goes on from this node's history, though a node of another answers.
    pub keeps_its_side: bool,
    /// It goes on without the region that is no longer to be active.
    pub takes_over: bool,
}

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
    Ok(Charter { membership, term: node.raft.term, relieved: None })
}

/// The charter of a recovery by the nodes that have answered since it was `asked` for, once they have
/// had the time to.
pub(crate) fn forced(
    node: &Node,
    inquiry: &Inquiry,
    plan: Plan,
    asked: Duration,
) -> Result<Option<Charter>, Refusal> {
    let Plan { guards, keeps_its_side, takes_over } = plan;
    if node.is_removed_by_its_side() || node.members.is_empty() {
        let advice = "run this on a member that holds it, or restore a backup";
        return Err(Refusal::Invalid(format!("this node does not hold the partition: {advice}")));
    } else if node.now < node.started + node.config.timing.election
        || (node.has_catalogue() && inquiry.answer().is_none())
    {
        // Its peers, or the catalogue, have not had the time to answer.
        return Ok(None);
    }
    let ordered = ordered(node, plan);
    if takes_over && (ordered.standbys.is_none() || ordered.is_standby(node.me())) {
        let why = "its log has no second region, or this node's is not the one to be active";
        return Err(Refusal::Invalid(why.into()));
    }
    let answering = || node.peers.iter().filter_map(|peer| node.reachable(peer.member.id));
    let (own, sides) = (era(node.last().term), node.config.process.sides());
    let era_of = |peer: &Peer| era(peer.report.last.term);
    let is_unended = |peer: &&Peer| match era_of(peer) {
        theirs if theirs < own => sides.has(theirs) && node.lacks(peer.report.last),
        theirs => theirs > own,
    };
    if let Some(Peer { member, .. }) = answering().find(is_unended).filter(|_| !keeps_its_side) {
        return Err(Refusal::Invalid(format!(
            "{member} is parted from this node by a forced recovery, and either may have gone on \
             last, so nothing was changed. Run this again with --keep, and the one to go on from"
        )));
    }
    // This log may be too old to name the node that has the most.
    let fellows = answering().filter(|peer| era_of(peer) == own && !node.has_outgrown(peer));
    let best = fellows.max_by_key(|peer| peer.report.last);
    if let Some(Peer { member, .. }) = best.filter(|peer| peer.report.last > node.last()) {
        let remedy = if takes_over { "run `cluster force-recover`" } else { "run this there" };
        return Err(Refusal::Invalid(format!(
            "{member} holds more of the log: {remedy}, or stop that node to go on without it"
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
    let mut seats = Vec::from_iter(node.members.seats.iter().map(Seat::id));
    seats.retain(|&id| !takes_over || !ordered.is_standby(id));
    if guards.awaits_leases && may_be_dispensable(node, inquiry) {
        // The echoes of a node that was removed are missed by nobody.
        seats.retain(|&id| inquiry.list().is_none_or(|list| !list.has_removed(id)));
    }
    seats.sort_by_key(|&id| node.members.is_standby(id));
    let members = seats.into_iter().filter_map(|id| node.reachable(id));
    let members = members.filter(|it| it.report.store.id == node.store.info().id);
    let others = members.filter(|it| !node.lacks(it.report.last)).map(|it| it.member.id);
    let survivors: BTreeSet<NodeId> = [node.me()].into_iter().chain(others).take(VOTERS).collect();
    // The election needs every survivor, and one may have died just now.
    if survivors
        .iter()
        .filter(|&&id| id != node.me())
        .filter_map(|&id| node.reachable(id))
        .any(|peer| peer.heard < Some(asked))
    {
        return Ok(None);
    }
    if takes_over && survivors.len() < ENOUGH_STANDBYS {
        return Err(Refusal::Invalid("no other node of its region can go on with it".into()));
    }
    recovery(node, inquiry, &survivors, plan).map(Some)
}

/// Whether a leader may renew its lease without this node. This log may be from before a switch.
fn may_be_dispensable(node: &Node, inquiry: &Inquiry) -> bool {
    let may_have_standbys = node.members.standbys.is_some()
        || node.config.process.regions().standby.is_some()
        || inquiry.are_leases_short();
    let may_vote = inquiry.list().is_some_and(|list| list.names(node.me()));
    may_have_standbys && (!may_vote || node.members.only_stands_by(node.me()))
}

/// The membership that a recovery starts from. In a takeover, its standbys are those who must go.
fn ordered(node: &Node, plan: Plan) -> Membership {
    let members = with_own_seat(node);
    let order = node.config.process.regions();
    members.as_ordered(&order).filter(|_| plan.takes_over).unwrap_or(members)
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
    Err(unfenced(&why))
}

fn unfenced(why: &str) -> Refusal {
    Refusal::Unsafe(format!(
        "nothing would stop the missing nodes if they are only cut off, since {why}. Turn them \
         off, and name each with --off"
    ))
}

/// A recovery's charter anew, if some of its survivors cannot write.
///
/// Such a node would never take the recovery's entry. Only its vote shows it for sure, since
/// the recovery's term may be the first write that its disk fails.
pub(crate) fn without_unwritten(
    node: &Node,
    inquiry: &Inquiry,
    ballot: &Ballot,
    plan: Plan,
) -> Option<Result<Charter, Refusal>> {
    let voters = node.members.charter()?.membership.voters();
    let (dropped, survivors): (BTreeSet<_>, _) =
        voters.partition(|&id| ballot.has_an_unwritten_vote_of(node, id));
    (!dropped.is_empty()).then(|| recovery(node, inquiry, &survivors, plan))
}

fn recovery(
    node: &Node,
    inquiry: &Inquiry,
    survivors: &BTreeSet<NodeId>,
    plan: Plan,
) -> Result<Charter, Refusal> {
    if plan.guards.awaits_leases && survivors.len() == 1 && may_be_dispensable(node, inquiry) {
        return Err(unfenced(
            "they may go on without one standby, and no second member can go on with this node",
        ));
    }
    tracing::warn!(?survivors, "forcing a recovery; commits that only others held are lost");
    // The catalogue may know of a recovery that no survivor does, and takes no list from before it.
    let (epoch, first, lineage) = node.draw_recovery(inquiry.list().map_or(0, VoterList::term));
    let forced = ordered(node, plan).forced(survivors, first);
    // The order may have changed since the survivors were chosen.
    let is_apart = plan.takes_over && survivors.iter().all(|&id| !forced.is_standby(id));
    let forced = if is_apart { forced.without_standbys() } else { forced };
    let mut guards = plan.guards;
    guards.awaits_listing |= forced.guards.awaits_listing;
    let forced =
        Membership { short_leases: guards.awaits_leases && inquiry.are_leases_short(), ..forced };
    guards.awaits_copy &= survivors.len() == 1 && forced.seats.len() > 1;
    let lineage = Some(lineage);
    let forced = Membership { taken_over_at: is_apart.then(|| node.saved_head()), ..forced };
    let membership =
        Membership { epoch, guards, lineage, relief: Relief::Barred, witness: None, ..forced };
    Ok(Charter { membership, term: first.term - 1, relieved: None })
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
