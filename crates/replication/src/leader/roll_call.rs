//! What a leader of a forced recovery asks before it answers again, if it was suspended.
//!
//! It was silent, so an operator may have taken it for dead and forced another recovery. Its own voters
//! would not know, and a sole one has none. Its other members would, and a hello brings their news.

use std::time::Duration;

use crate::node::Node;
use crate::{NodeId, era};

/// In election timeouts: how long it waits for members that may be dead.
const PATIENCE: u32 = 4;

#[derive(Default)]
pub(crate) struct RollCall {
    /// When it gives up on those that have not answered.
    ends: Duration,
}

impl RollCall {
    /// The node has not run for the `stall` until now.
    pub fn begin_if_due(&mut self, node: &mut Node, stall: Duration) {
        let election = node.config.timing.election;
        if era(node.raft.term) > 0 && stall > election {
            self.ends = node.now + PATIENCE * election;
            for seat in &node.members.seats {
                node.peers.canvass(&seat.member, &*node.env.random);
            }
        }
    }

    /// Whether it still waits for a hello that `id` has sent since then.
    pub fn awaits(&self, node: &Node, id: NodeId) -> bool {
        node.now < self.ends
            && id != node.me()
            && node.peers.get(id).is_some_and(|peer| peer.bar.is_none())
    }

    pub fn is_over(&self, node: &Node) -> bool {
        !node.members.seats.iter().any(|seat| self.awaits(node, seat.id()))
    }
}
