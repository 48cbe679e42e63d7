//! A partition that is its own witness, as the catalogue must be.
//!
//! A blank vote is [doubtful](crate::election::Doubt) because it may come from a machine that was replaced
//! and emptied, in an election among logs that are too old to know. So such a partition keeps a promise:
//! a former voter is removed, and may then be emptied, only once every other that has ever voted knows
//! of that, knows of its own demotion, or is off for good. With one disk lost at most, one of any two
//! logs then shows that the machine has left.

use super::followers::Followers;
use crate::membership::{Membership, Seat, VOTERS, Witness};
use crate::node::Node;

/// Whether the partition can begin to keep the promise: it has removed nobody, and needs it.
pub(super) fn may_begin(node: &Node) -> bool {
    let members = &node.members;
    members.witness.is_none()
        && node.config.process.is_own_witness()
        && (members.epoch, members.removed.len()) == (0, 0)
        && !members.is_joint()
}

/// Whether `seat` holds the entry that took its vote, or never had one.
fn knows_it_has_no_vote(node: &Node, followers: &Followers, seat: &Seat) -> bool {
    let holds =
        followers.counts(node, seat.id()) && node.matched(seat.id()) >= seat.demoted_at.index;
    !seat.votes() && (holds || seat.demoted_at.index == 0)
}

/// `next`, unless it removes a node too soon. One that may have an old log is noted in it.
pub(super) fn vet(node: &Node, followers: &Followers, next: Membership) -> Option<Membership> {
    let members = &node.members;
    let gone = members.seats.iter().find(|seat| next.seat(seat.id()).is_none());
    let (Some(witness), Some(gone)) = (&members.witness, gone.filter(|it| it.has_voted())) else {
        return Some(next);
    };
    let is_informed = |seat: &Seat| match seat.votes() {
        true => node.matched(seat.id()) >= members.index(),
        false => knows_it_has_no_vote(node, followers, seat) || witness.off.contains(&seat.id()),
    };
    let is_due = witness.unaccounted.is_none()
        && members.voters().count() == VOTERS
        && next.seats.iter().all(is_informed)
        && (is_informed(gone) || !followers.health(node, gone.id()).keeps_pace());
    let unaccounted = (!is_informed(gone)).then(|| gone.member.clone());
    let off = witness.off.iter().copied().filter(|&id| id != gone.id()).collect();
    is_due.then_some(Membership { witness: Some(Witness { unaccounted, off }), ..next })
}

/// The addresses that an operator must call off, before a node that has been replaced can be removed.
pub(super) fn awaited(node: &Node, followers: &Followers) -> Vec<String> {
    let members = &node.members;
    let Some(witness) = members.witness.as_ref().filter(|_| members.voters().count() == VOTERS)
    else {
        return Vec::new();
    };
    let mut leaving =
        members.seats.iter().filter(|seat| seat.leaving && !seat.votes() && seat.has_voted());
    // The first to leave needs no word of its own.
    let Some(_) = leaving.next() else { return Vec::new() };
    let is_silent = |seat: &&Seat| {
        !knows_it_has_no_vote(node, followers, seat)
            && !witness.off.contains(&seat.id())
            && node.reachable(seat.id()).is_none()
    };
    let others = leaving.filter(is_silent).map(|seat| &seat.member);
    witness.unaccounted.iter().chain(others).map(|member| member.address.clone()).collect()
}

/// The membership after an operator's word that the nodes at `addresses` never again run on their
/// directories, if that is news.
pub(super) fn with_off(members: &Membership, addresses: &[String]) -> Option<Membership> {
    let mut witness = members.witness.clone()?;
    witness.unaccounted.take_if(|member| addresses.contains(&member.address));
    let named =
        members.seats.iter().filter(|it| it.leaving && addresses.contains(&it.member.address));
    witness.off.extend(named.map(Seat::id));
    let witness = Some(witness);
    (witness != members.witness).then(|| Membership { witness, ..members.clone() })
}
