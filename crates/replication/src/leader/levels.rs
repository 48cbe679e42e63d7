//! When a leader raises its partition's [`Levels`].
//!
//! A member may turn old again just after the leader has looked. That costs no right answer, since
//! a node whose log has the new floor neither hears such a peer nor sends it an entry.

use shardroot_store::{Level, Levels};

use super::followers::Followers;
use crate::node::Node;

/// The levels that the next membership should have.
pub(super) fn due(node: &Node, followers: &Followers) -> Levels {
    let (held, process) = (node.members.levels, &node.config.process);
    let others = || node.members.seats.iter().map(|seat| seat.id()).filter(|&id| id != node.me());
    let highest_of = |id| node.peers.get(id).and_then(|peer| peer.highest);
    if held == Levels::HIGHEST {
        return held;
    }
    if others().any(|id| highest_of(id).is_some_and(|highest| highest < Level::HIGHEST)) {
        return held.max(Levels::at(process.level().min(held.floor)));
    }
    // A drained node may be on its way back to the last release.
    let is_upgraded = node.members.reservation.is_none()
        && others().all(|id| followers.health(node, id).keeps_pace());
    let floor = if is_upgraded { process.highest } else { held.floor };
    // Once the cluster's level has risen, a member that is away can come back only upgraded.
    Levels { floor: floor.max(process.level()), level: held.level.max(process.level()) }
}
