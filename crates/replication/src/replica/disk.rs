//! What a replica does about its disk, which only its store judges.
//!
//! A disk that has had nothing to write may be dead with no sign. So a drain has every voter try its
//! own. And a restart with no drain may be the first to find out, when the election that follows
//! already needs every voter. A replica whose disk is dead therefore stays open, only to vote. As with
//! a hung disk, that vote is *unwritten*: it counts only where the others' disks record the term.

use std::time::Duration;

use shardroot_store::{DiskHealth, Trial};

use super::Replica;
use crate::{NodeId, Output};

/// The wait before a replica that has failed is opened again.
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// What this node has heard from its store.
#[derive(Default)]
pub(super) struct Disk {
    health: DiskHealth,
    /// The term and the round in which a leader last asked for a trial.
    asked: (u64, u64),
    /// That trial, until it ends. After a failure, the one that says whether a restart is of use.
    trial: Option<Trial>,
    is_restarting: bool,
}

impl Replica {
    pub(super) fn heed_the_disk(&mut self) {
        // In this order, so that a trial that has ended is in the verdict.
        self.disk.trial.take_if(|trial| self.store.has_tried_disk(*trial));
        self.disk.health = self.store.disk_health();
    }

    /// Whether its disk hangs or fails, or some of its data is damaged.
    pub(super) fn has_a_bad_disk(&self) -> bool {
        self.disk.health.is_faulty() || self.damage.fails_reads()
    }

    pub(super) fn has_a_hung_read(&self) -> bool {
        self.disk.health == DiskHealth::HangsReads
    }

    /// Why it takes no entries, if its disk fails the work that would make room for them.
    pub(super) fn failing_work(&self) -> Option<DiskHealth> {
        Some(self.disk.health).filter(|it| it.is_faulty() && !it.hangs())
    }

    /// Tries the disk, unless it has done so for `round` of this term. A leader's followers then do too.
    pub(super) fn try_disk_for(&mut self, round: u64) {
        if round > self.trial_round() {
            (self.disk.asked, self.disk.trial) =
                ((self.raft.term, round), Some(self.store.try_disk()));
        }
    }

    /// The round of this term's last trial, or 0.
    pub(super) fn trial_round(&self) -> u64 {
        if self.disk.asked.0 == self.raft.term { self.disk.asked.1 } else { 0 }
    }

    /// The same once it has ended.
    pub(super) fn tried_round(&self) -> u64 {
        if self.disk.trial.is_none() { self.trial_round() } else { 0 }
    }

    /// Whether what this leader knows of the disk of `id` rests on a trial for `round`.
    pub(super) fn has_tried_disk(&self, id: NodeId, round: u64) -> bool {
        let tried = self.fitness_of(id).map_or(0, |it| it.tried);
        round <= if id == self.me() { self.tried_round() } else { tried }
    }

    /// Begins the wait of a replica that has failed.
    pub(super) fn await_the_disk(&mut self) {
        (self.trusted, self.disk.trial) = (false, Some(self.store.try_disk()));
    }

    /// Whether it has failed, and could not be opened again.
    pub(super) fn only_votes(&self) -> bool {
        self.failure.is_some() && self.disk.health == DiskHealth::Dead && !self.disk.is_restarting
    }

    /// All that a replica does after a failure.
    pub(super) fn restart_if_possible(&mut self) {
        self.heed_the_disk();
        if self.only_votes() {
            self.outbox.let_out(self.promise.durable().term);
        } else if let Some(reason) = self.failure.clone().filter(|_| self.disk.trial.is_none())
            && !std::mem::replace(&mut self.disk.is_restarting, true)
        {
            self.outbox.push(Output::Restart { reason, after: RESTART_DELAY });
        }
    }
}
