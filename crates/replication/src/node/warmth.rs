//! Has the followers warm up before a planned stop gives them more to do. Only time depends on it.

use shardroot_store::{Store, WarmUp};

use crate::NodeId;

#[derive(Default)]
pub(crate) struct Warmth {
    /// The term and the round in which a leader last asked for a warm-up.
    asked: (u64, u64),
    /// On a leader, the node that is to stop.
    leaving: NodeId,
    /// On a follower, its store's work.
    work: Option<WarmUp>,
}

impl Warmth {
    /// On a leader: asks all but `leaving` to warm up, unless it has done so for `round` of `term`.
    pub fn ask(&mut self, leaving: NodeId, term: u64, round: u64) {
        if round > self.round(term) {
            *self = Self { asked: (term, round), leaving, work: None };
        }
    }

    /// What a heartbeat to `id` asks for.
    pub fn round_for(&self, id: NodeId, term: u64) -> u64 {
        if id == self.leaving { 0 } else { self.round(term) }
    }

    /// Warms the store up, unless it has done so for `round` of `term`.
    pub fn warm_up(&mut self, store: &Store, term: u64, round: u64) {
        if round > self.round(term) {
            self.asked = (term, round);
            self.work = Some(store.warm_up());
        }
    }

    /// The round of the last warm-up in `term`, or 0.
    pub fn round(&self, term: u64) -> u64 {
        if self.asked.0 == term { self.asked.1 } else { 0 }
    }

    /// The same once it has ended.
    pub fn warmed_round(&self, term: u64) -> u64 {
        if self.work.as_ref().is_some_and(WarmUp::is_done) { self.round(term) } else { 0 }
    }
}
