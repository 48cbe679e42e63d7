//! Passing leadership on: on request, or because this node is sick or in the wrong zone.

use std::time::Duration;

use super::Leader;
use super::disk_watch::{DiskWatch, STALLED};
use super::examination::{Examination, Verdict};
use crate::NodeId;
use crate::message::Body;
use crate::node::Node;
use crate::probes::Probes;

/// How long a healthy leader waits for the commits in flight before it hands over. One that changed
/// nothing is in no log, so the next leader could not give its answer. The wait ends with the last
/// of them, so its limit is only for a partition that has stalled.
pub(super) const LAST_ANSWERS: Duration = STALLED;

/// The same wait for a sick leader, whose callers are better off sending their commits again.
const SICK_ANSWERS: Duration = Duration::from_millis(50);

pub(super) struct Handover {
    to: NodeId,
    /// Commits still in flight then are answered *unknown*.
    answer_by: Duration,
    /// The leader bids for a new term if nobody has taken over by then. The wait for answers
    /// does not count.
    until: Duration,
    /// The heir has been told.
    told: bool,
}

impl Leader {
    /// Takes no more commits, and gives those in flight `grace` to be answered.
    pub(super) fn hand_over(&mut self, node: &mut Node, to: NodeId, grace: Duration, reason: &str) {
        if self.handover.is_some() {
            return;
        }
        tracing::info!(to, reason, "handing over");
        let (answer_by, until) = (node.now + grace, node.now + node.config.timing.election);
        self.handover = Some(Handover { to, answer_by, until, told: false });
        self.followers.hurry();
        self.wind_down(node);
    }

    pub(super) fn consider_handover(&mut self, node: &mut Node, disk_watch: &mut DiskWatch) {
        let slow = disk_watch.judge(node, &self.followers);
        if self.serving
            && self.handover.is_none()
            && (slow || node.damage.fails_reads())
            && let Some(heir) =
                self.followers.heir(node).filter(|&heir| !self.followers.is_damaged(heir))
        {
            if slow {
                disk_watch.give_way(node.now);
            }
            let reason =
                if slow { "the disk has stopped or is full" } else { "a shard is damaged" };
            self.hand_over(node, heir, Duration::ZERO, reason);
        }
        self.wind_down(node);
        self.tell_the_heir(node);
    }

    /// Hands over if its callers would fare better under a follower.
    pub fn examine(&mut self, node: &mut Node, examination: &mut Examination, probes: &mut Probes) {
        if !self.serving || self.handover.is_some() {
            return probes.stop();
        }
        let next_beat = self.rounds.next_beat();
        let verdict = examination.judge(node, &self.followers, probes, self.uses, next_beat);
        let Some(Verdict { heir, reason, is_sick }) = verdict else { return };
        let is_fit =
            |&id: &NodeId| self.followers.can_inherit(node, id) && !self.followers.is_damaged(id);
        let stays = |&id: &NodeId| node.members.seat(id).is_some_and(|seat| !seat.leaving);
        let roomier = examination.roomier(probes).filter(is_fit).filter(stays);
        if let Some(heir) = heir.or(roomier).or_else(|| self.followers.heir(node)).filter(is_fit) {
            if is_sick {
                examination.give_way(node.now);
            }
            self.hand_over(node, heir, if is_sick { SICK_ANSWERS } else { LAST_ANSWERS }, reason);
        }
    }

    fn wind_down(&mut self, node: &mut Node) {
        let Some(handover) = self.handover.as_mut().filter(|_| self.serving) else { return };
        handover.until = node.now + node.config.timing.election;
        if node.now >= handover.answer_by || node.log().wind_down() {
            self.stop_serving(node);
        }
    }

    /// Whether it has stopped serving for an heir that has not taken over in time.
    pub fn has_handover_failed(&self, now: Duration) -> bool {
        !self.serving && self.handover.as_ref().is_some_and(|handover| now >= handover.until)
    }

    fn tell_the_heir(&mut self, node: &mut Node) {
        if self.serving || self.has_handover_failed(node.now) {
            return;
        }
        let Some(handover) = self.handover.as_mut().filter(|it| !it.told) else { return };
        if node.matched(handover.to) == node.raft.raft_log.last_index() {
            handover.told = true;
            // The heir must know what was returned, or its observers would be stale until a commit.
            self.followers.send_beat(node, handover.to, self.rounds.sent());
            node.send(handover.to, Body::TakeOver);
        }
    }

    /// A leader that is about to stop spares the partition the wait for an election.
    pub fn name_an_heir(&self, node: &mut Node) {
        if let Some(heir) = self.followers.furthest(node) {
            node.send(heir, Body::TakeOver);
        }
    }
}
