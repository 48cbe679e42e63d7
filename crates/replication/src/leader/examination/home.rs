//! Bringing leadership back to its zone, once the node there has shown that it is sound.

use std::time::Duration;

use crate::NodeId;
use crate::node::Node;
use crate::probes::MOST_HARM;

/// How long the node is watched first.
const TRIAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Home {
    /// When the next trial begins.
    due: Option<Duration>,
    /// The totals of harm of the node on trial and of the other follower, as it began.
    before: Option<(Duration, Duration)>,
}

impl Home {
    /// The follower that should lead in this node's place, if its trial is due.
    pub fn on_trial(&mut self, node: &Node, followers: [NodeId; 2]) -> Option<NodeId> {
        let (members, home) = (&node.members, node.config.process.home_zone());
        // A drained node is about to be stopped.
        let home = home
            .as_ref()
            .filter(|it| it.zone != node.config.me.zone && members.reservation.is_none());
        let is_at_home = |&id: &NodeId| {
            let seat = members.seat(id).filter(|seat| !seat.leaving);
            seat.zip(home).is_some_and(|(seat, home)| seat.member.zone == home.zone)
        };
        let Some((heir, home)) = followers.into_iter().find(is_at_home).zip(home) else {
            *self = Self::default();
            return None;
        };
        (node.now >= *self.due.get_or_insert(node.now + home.after)).then_some(heir)
    }

    /// Whether a trial has just ended, in which the node did little more `harm` than the `other`.
    pub fn has_passed(&mut self, harm: Duration, other: Duration, now: Duration) -> bool {
        let Some(due) = self.due.filter(|&due| now >= due) else { return false };
        let (harm_then, other_then) = *self.before.get_or_insert((harm, other));
        if now < due + TRIAL {
            return false;
        }
        *self = Self::default();
        harm.saturating_sub(harm_then) < 2 * other.saturating_sub(other_then) + MOST_HARM / 2
    }
}
