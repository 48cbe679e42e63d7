//! What a replica does about its disk, which only its store judges.
//!
//! A disk that has had nothing to write may be dead with no sign. So a drain has every voter try its
//! own. And a restart with no drain may be the first to find out, when the election that follows
//! already needs every voter. A replica whose disk is dead therefore stays open, only to vote. As with
//! a hung disk, that vote is *unwritten*: it counts only where the others' disks record the term.

use std::time::Duration;

use raft::Raft;
use shardroot_store::{DiskHealth, Store, Trial};

use crate::log::Log;

/// What this node has heard from its store, and how long it has waited for it.
#[derive(Default)]
pub(crate) struct Disk {
    health: DiskHealth,
    /// The term and the round in which a leader last asked for a trial.
    asked: (u64, u64),
    /// That trial, until it ends. After a failure, the one that says whether a restart is of use.
    trial: Option<Trial>,
    is_restarting: bool,
    /// Since when its term has been waiting for the disk.
    promising_since: Option<Duration>,
    /// How much of the log is on the disk, and since when more has been waiting.
    appending_since: Option<(u64, Duration)>,
}

impl Disk {
    pub fn heed(&mut self, store: &Store) {
        // In this order, so that a trial that has ended is in the verdict.
        self.trial.take_if(|trial| store.has_tried_disk(*trial));
        self.health = store.disk_health();
    }

    pub(super) fn is_faulty(&self) -> bool {
        self.health.is_faulty()
    }

    /// Whether a restart would be of no use, and none has begun.
    pub(super) fn is_dead(&self) -> bool {
        self.health == DiskHealth::Dead && !self.is_restarting
    }

    pub fn has_a_hung_read(&self) -> bool {
        self.health == DiskHealth::HangsReads
    }

    /// Why it takes no entries, if its disk fails the work that would make room for them.
    pub fn failing_work(&self) -> Option<DiskHealth> {
        Some(self.health).filter(|it| it.is_faulty() && !it.hangs())
    }

    /// Times the term and the log on their way to the disk, which may also wait for memory or room.
    pub fn watch_for_hangs(&mut self, raft: &Raft<Log>, durable_term: u64, now: Duration) {
        let (persisted, last) = (raft.raft_log.persisted, raft.raft_log.last_index());
        let waiting = self.appending_since.filter(|&(index, _)| index == persisted);
        self.appending_since = (persisted < last).then(|| waiting.unwrap_or((persisted, now)));
        let since = self.promising_since.unwrap_or(now);
        let is_unwritten = durable_term < raft.term;
        self.promising_since = is_unwritten.then_some(since);
    }

    pub fn has_a_hung_promise(&self, now: Duration) -> bool {
        self.promising_since.is_some_and(|since| now >= since + DiskHealth::HUNG)
    }

    pub(super) fn has_a_hung_log(&self, now: Duration) -> bool {
        self.appending_since.is_some_and(|(_, since)| now >= since + DiskHealth::HUNG)
    }

    /// Tries the disk, unless it has done so for `round` of `term`. A leader's followers then do too.
    pub fn try_for(&mut self, store: &Store, term: u64, round: u64) {
        if round > self.trial_round(term) {
            (self.asked, self.trial) = ((term, round), Some(store.try_disk()));
        }
    }

    /// The round of the last trial in `term`, or 0.
    pub fn trial_round(&self, term: u64) -> u64 {
        if self.asked.0 == term { self.asked.1 } else { 0 }
    }

    /// The same once it has ended.
    pub fn tried_round(&self, term: u64) -> u64 {
        if self.trial.is_none() { self.trial_round(term) } else { 0 }
    }

    /// Begins the wait of a replica that has failed.
    pub fn try_after_failure(&mut self, store: &Store) {
        self.trial = Some(store.try_disk());
    }

    /// Says yes once, when that wait is over.
    pub fn begin_restart(&mut self) -> bool {
        self.trial.is_none() && !std::mem::replace(&mut self.is_restarting, true)
    }
}
