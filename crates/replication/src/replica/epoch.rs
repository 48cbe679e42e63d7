//! Keeping apart the histories before and after a forced recovery.
//!
//! A forced recovery may give lost `seq`s to new commits, so its entry starts a new epoch. The lost
//! nodes may be running after all, and terms cannot tell the two sides apart, since each takes up
//! the other's. Epochs can: they only rise, and the later one wins.

use super::Replica;
use crate::message::{Body, Envelope};

impl Replica {
    /// The latest epoch that a forced recovery is known to have started, or 0.
    fn forced_epoch(&self) -> u64 {
        self.heard_epoch.max(self.membership.epoch)
    }

    /// The epoch that the store will be in once its whole log is saved.
    pub(super) fn log_epoch(&self) -> u64 {
        self.store.info().epoch.max(self.membership.epoch)
    }

    /// Random, so that two recoveries from one log differ.
    pub(super) fn draw_epoch(&self) -> u64 {
        self.log_epoch().max(self.heard_epoch) + 1 + ((self.env.random)() >> 24)
    }

    /// Whether a forced recovery went on without this log, which therefore must not lead.
    pub(super) fn is_left_behind(&self) -> bool {
        self.electorate().epoch < self.heard_epoch
    }

    /// Whether the store is in the latest epoch, so that clients may be told of it.
    pub(super) fn is_in_epoch(&self) -> bool {
        self.store.info().epoch >= self.forced_epoch()
    }

    /// Takes note of the sender's epoch, and says whether its message may be acted on.
    pub(super) fn hear_epoch(&mut self, envelope: &Envelope, body: &Body) -> bool {
        if envelope.epoch > self.forced_epoch() {
            self.heard_epoch = envelope.epoch;
            self.stand_down(self.raft.term);
        }
        let leads =
            matches!(body, Body::Beat(_) | Body::Append { .. } | Body::Answer(_) | Body::TakeOver);
        !leads || envelope.epoch >= self.forced_epoch()
    }
}
