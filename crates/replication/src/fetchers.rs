//! What a replica makes of a peer that is fetching its image.
//!
//! That peer's store is closed, so it answers no message, perhaps for hours. It is not gone, though,
//! and it can be called back: a fetch that is refused keeps its progress, and opens the store.
//! Nor can it be forced to recover, so its requests stand for the echoes that renew a lease.

use std::time::Duration;

use crate::node::Node;
use crate::{NodeId, Refusal};

/// How long after its last request a peer counts as fetching.
const FETCH_PAUSE: Duration = Duration::from_secs(10);

/// A peer that asks for part of an image.
#[derive(Clone, Debug)]
pub struct Fetcher {
    /// Its name.
    pub address: String,
    /// The highest term that it had seen when it closed its store, or 0 if it does not say.
    pub term: u64,
    /// A time before its last request on this connection was answered. It asks again only once it has
    /// that answer, so its store was closed after this, however long a request is delayed.
    pub answered: Duration,
    /// The index of its image's last record.
    pub index: u64,
}

/// Answers [`Input::Fetching`](crate::Input::Fetching).
pub(crate) fn admit(node: &mut Node, fetcher: &Fetcher, has_leader: bool) -> Result<(), Refusal> {
    let seat = node.members.seats.iter().find(|seat| seat.member.address == fetcher.address);
    let Some(id) = seat.map(|seat| seat.id()) else { return Ok(()) };
    if let Some(peer) = node.peers.get_mut(id) {
        peer.fetched = Some(node.now);
        let has_no_later_term = (1..=node.raft.term).contains(&fetcher.term);
        peer.closed = peer.closed.max(has_no_later_term.then_some(fetcher.answered));
    }
    if node.leads() {
        node.log().keep_for_follower(id, fetcher.index);
    }
    if has_leader && !node.leads() && node.is_lease_ending() {
        return Err(Refusal::Unavailable("its leader's lease needs this node's requests".into()));
    }
    if !has_leader && lacks_only_the_vote_of(node, id) {
        return Err(Refusal::Unavailable("the partition needs this node's vote first".into()));
    }
    Ok(())
}

pub(crate) fn is_fetching(node: &Node, id: NodeId) -> bool {
    let fetched = node.peers.get(id).and_then(|peer| peer.fetched);
    fetched.is_some_and(|at| node.now < at + FETCH_PAUSE)
}

/// Whether the others need `id` to choose a leader, and could then commit without it.
fn lacks_only_the_vote_of(node: &Node, id: NodeId) -> bool {
    let is_ready =
        |voter| voter == node.me() || node.reachable(voter).is_some_and(|peer| !peer.report.blank);
    !node.has_trusted_quorum()
        && node.members.votes(id)
        && node.members.voters().all(|voter| voter == id || is_ready(voter))
        && node.members.is_quorum(|voter| voter != id)
}
