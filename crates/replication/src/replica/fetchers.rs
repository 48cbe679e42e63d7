//! What a replica makes of a peer that is fetching its image.
//!
//! That peer's store is closed, so it answers no message, perhaps for hours. It is not gone, though,
//! and it can be called back: a fetch that is refused keeps its progress, and opens the store.

use std::time::Duration;

use super::Replica;
use crate::{NodeId, Refusal};

/// How long after its last request a peer counts as fetching.
const FETCH_PAUSE: Duration = Duration::from_secs(10);

impl Replica {
    /// Answers [`Input::Fetching`](crate::Input::Fetching).
    pub(super) fn admit_fetch(&mut self, address: &str) -> Result<u32, Refusal> {
        let seat = self.membership.seats.iter().find(|seat| seat.member.address == address);
        let Some(id) = seat.map(|seat| seat.id()) else { return Ok(self.gear()) };
        if let Some(peer) = self.peers.get_mut(id) {
            peer.fetched = Some(self.now);
        }
        if self.lacks_only_the_vote_of(id) {
            return Err(Refusal::Unavailable("the partition needs this node's vote first".into()));
        }
        Ok(self.gear())
    }

    pub(super) fn is_fetching(&self, id: NodeId) -> bool {
        let fetched = self.peers.get(id).and_then(|peer| peer.fetched);
        fetched.is_some_and(|at| self.now < at + FETCH_PAUSE)
    }

    /// Whether the others need `id` to choose a leader, and could then commit without it.
    fn lacks_only_the_vote_of(&self, id: NodeId) -> bool {
        let is_ready = |voter| {
            voter == self.me() || self.reachable(voter).is_some_and(|peer| !peer.report.blank)
        };
        self.known_leader().is_none()
            && !self.has_trusted_quorum()
            && self.membership.votes(id)
            && self.membership.voters().all(|voter| voter == id || is_ready(voter))
            && self.membership.is_quorum(|voter| voter != id)
    }
}
