//! Has the followers warm up before a planned stop gives them more to do. Only time depends on it.

use std::time::Duration;

use shardroot_store::WarmUp;

use super::Replica;
use super::requests::{Progress, done_if};
use crate::NodeId;

/// After this long, a stop goes ahead with followers that are still cold.
pub(super) const LONGEST_WARM_UP: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Warmth {
    /// The term and the round in which a leader last asked for a warm-up.
    asked: (u64, u64),
    /// On a leader, the node that is to stop.
    leaving: NodeId,
    /// On a follower, its store's work.
    work: Option<WarmUp>,
}

impl Replica {
    pub(super) fn warm_followers(&mut self, leaving: NodeId, round: u64) -> Progress {
        self.must_lead()?;
        if round > self.warm_up_round() {
            self.warmth = Warmth { asked: (self.raft.term, round), leaving, work: None };
        }
        // The work itself may put one a little behind, which is no reason to stop waiting for it.
        let is_awaited = |id| id != leaving && self.is_following(id) && !self.is_damaged(id);
        done_if(self.membership.voters().all(|id| !is_awaited(id) || self.has_warmed_up(id)))
    }

    /// What a heartbeat to `id` asks for.
    pub(super) fn warm_up_for(&self, id: NodeId) -> u64 {
        if id == self.warmth.leaving { 0 } else { self.warm_up_round() }
    }

    pub(super) fn has_warmed_up(&self, id: NodeId) -> bool {
        self.fitness_of(id).map_or(0, |it| it.warmed) >= self.warm_up_round()
    }

    /// Warms the store up, unless it has done so for `round` of this term.
    pub(super) fn warm_up(&mut self, round: u64) {
        if round > self.warm_up_round() {
            self.warmth.asked = (self.raft.term, round);
            self.warmth.work = Some(self.store.warm_up());
        }
    }

    /// The round of this term's last warm-up, or 0.
    fn warm_up_round(&self) -> u64 {
        if self.warmth.asked.0 == self.raft.term { self.warmth.asked.1 } else { 0 }
    }

    /// The same once it has ended.
    pub(super) fn warmed_round(&self) -> u64 {
        if self.warmth.work.as_ref().is_some_and(WarmUp::is_done) {
            self.warm_up_round()
        } else {
            0
        }
    }
}
