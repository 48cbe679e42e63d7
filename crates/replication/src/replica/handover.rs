//! Passing leadership on: on request, or because this node's disk is slow, damaged or broken.

use std::time::Duration;

use super::Replica;
use super::leader::Leader;
use crate::NodeId;
use crate::membership::Health;
use crate::message::{Body, Verdict};

/// A commit waits for the leader's disk even when both followers have it. A wait this long is slow.
const SLOW: Duration = Duration::from_millis(10);

/// The leader gives way when a run of slow waits has lasted this long, and has this many.
const SLOW_FOR: (Duration, u32) = (Duration::from_secs(1), 5);

/// Or when a single wait takes this long.
const STALLED: Duration = Duration::from_millis(500);

/// Or when commits have waited this long and the store has not even proposed them.
const STUCK: Duration = Duration::from_secs(2);

/// How long a node that gave way for being slow, stuck or full leads before it does so again. It
/// doubles each time, so that a load which makes any leader slow does not pass leadership round and round.
const PATIENCE: Duration = Duration::from_secs(10);

/// How long a healthy leader waits for the commits in flight before it hands over. One that changed
/// nothing is in no log, so the next leader could not give its answer. The wait ends with the last
/// of them, so its limit is only for a partition that has stalled.
pub(super) const LAST_ANSWERS: Duration = STALLED;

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

/// Compares a leader's disk with its followers'.
#[derive(Default)]
pub(super) struct DiskWatch {
    /// A commit was just refused for lack of space.
    pub full: bool,
    /// Another node would fare better: it has the room, or reads of this one's disk hang.
    is_unfit: bool,
    /// See [`Replica::set_syncs_quick`].
    are_syncs_quick: bool,
    /// The last commit index that was looked at.
    seen: u64,
    /// Since when that index has been committed without being durable here.
    behind: Option<Duration>,
    /// When the present run of slow waits began, and how many it has.
    slow: Option<(Duration, u32)>,
    /// Since when commits have waited, with nothing in flight and no sign of life from the store.
    pub stuck: Option<Duration>,
    /// When this node last gave way for being slow, and how often it has.
    gave_way: Option<(Duration, u32)>,
}

impl DiskWatch {
    pub fn reset(&mut self) {
        (self.behind, self.slow, self.stuck) = (None, None, None);
    }

    /// Says whether the leader should give way.
    fn observe(&mut self, now: Duration, committed: u64, durable: u64, idling: bool) -> bool {
        self.stuck = idling.then(|| self.stuck.unwrap_or(now));
        if let Some(since) = self.behind.take_if(|_| durable >= self.seen) {
            self.count_wait(since, now);
        }
        if self.behind.is_none() && committed > self.seen {
            self.seen = committed;
            self.behind = (committed > durable).then_some(now);
            if committed <= durable {
                self.count_wait(now, now);
            }
        }
        let patient =
            self.gave_way.is_some_and(|(at, times)| now < at + PATIENCE * (1 << times.min(6)));
        let slow = self
            .slow
            .is_some_and(|(start, waits)| now - start >= SLOW_FOR.0 && waits >= SLOW_FOR.1);
        let stuck = self.stuck.is_some_and(|since| now - since >= STUCK);
        let stalled = if self.are_syncs_quick { STUCK } else { STALLED };
        ((self.is_unfit || slow || stuck) && !patient)
            || self.behind.is_some_and(|since| now - since >= stalled)
    }

    /// A slow disk has a quick sync now and then, so that only shortens a run of slow ones.
    fn count_wait(&mut self, since: Duration, now: Duration) {
        let (start, waits) = self.slow.unwrap_or((since, 0));
        let waits =
            if now - since >= SLOW && !self.are_syncs_quick { waits + 1 } else { waits / 2 };
        self.slow = (waits > 0).then_some((start, waits));
    }

    fn give_way(&mut self, now: Duration) {
        self.gave_way = Some((now, self.gave_way.map_or(0, |(_, times)| times + 1)));
        self.reset();
    }
}

impl Replica {
    /// Says whether the disk has just been seen to sync quickly. A leader that is then slower than
    /// its followers is so because it has more to do, and an heir would fare no better.
    pub fn set_syncs_quick(&mut self, are_syncs_quick: bool) {
        self.disk_watch.are_syncs_quick = are_syncs_quick;
    }

    /// Whether `id` could lead in this node's place.
    pub(super) fn can_inherit(&self, id: NodeId) -> bool {
        id != self.me()
            && self.membership.seat(id).is_some_and(|seat| seat.voter)
            && self.health(id) == Health::Good
    }

    /// The follower that is best placed to lead.
    pub(super) fn heir(&self) -> Option<NodeId> {
        let fitness = |&id: &NodeId| {
            let staying = self.membership.seat(id).is_some_and(|seat| !seat.leaving);
            (!self.is_damaged(id), staying, self.has_warmed_up(id), self.matched(id))
        };
        self.membership.voters().filter(|&id| self.can_inherit(id)).max_by_key(fitness)
    }

    /// Whether a follower could not serve all reads, or could not go on taking commits.
    pub(super) fn is_damaged(&self, id: NodeId) -> bool {
        let tracked = self.leader.as_ref().and_then(|leader| leader.followers.get(&id));
        tracked.is_some_and(|it| {
            it.damaged_since.is_some()
                || it.flow.fitness.as_ref().is_some_and(|it| it.has_a_bad_disk)
        })
    }

    /// Takes no more commits, and gives those in flight `grace` to be answered.
    pub(super) fn hand_over(&mut self, to: NodeId, grace: Duration, reason: &str) {
        if self.leader.as_ref().is_none_or(|leader| leader.handover.is_some()) {
            return;
        }
        tracing::info!(to, reason, "handing over");
        let (answer_by, until) = (self.now + grace, self.now + self.config.timing.election);
        if let Some(leader) = &mut self.leader {
            leader.handover = Some(Handover { to, answer_by, until, told: false });
        }
        self.wind_down();
    }

    pub(super) fn consider_handover(&mut self) {
        let is_full = std::mem::take(&mut self.disk_watch.full);
        self.disk_watch.is_unfit =
            self.has_a_hung_read() || (is_full && self.have_others_more_room());
        let log = &self.raft.raft_log;
        let idling = log.committed == log.last_index() && self.log().has_work();
        let slow = self.disk_watch.observe(self.now, log.committed, log.persisted, idling);
        let serving = self.leader.as_ref().is_some_and(|it| it.serving && it.handover.is_none());
        if serving
            && (slow || self.damage.fails_reads())
            && let Some(heir) = self.heir().filter(|&heir| !self.is_damaged(heir))
        {
            if slow {
                self.disk_watch.give_way(self.now);
            }
            let reason = if slow { "the disk is slow or full" } else { "a shard is damaged" };
            self.hand_over(heir, Duration::ZERO, reason);
        }
        self.wind_down();
        self.advance_handover();
    }

    fn wind_down(&mut self) {
        let Some(Leader { serving: true, handover: Some(handover), .. }) = &mut self.leader else {
            return;
        };
        handover.until = self.now + self.config.timing.election;
        if self.now >= handover.answer_by || self.log().wind_down() {
            self.stop_serving();
        }
    }

    fn advance_handover(&mut self) {
        let Some(leader) = self.leader.as_mut().filter(|leader| !leader.serving) else { return };
        if leader.handover.as_ref().is_some_and(|handover| self.now >= handover.until) {
            // The store leads once in a term: batches that it gave up must not pass for new ones.
            self.stand_down(self.raft.term);
            self.election.take_over = Some(self.raft.term);
            return self.campaign_if_due();
        }
        let Some(handover) = leader.handover.as_mut().filter(|handover| !handover.told) else {
            return;
        };
        let (to, last_index) = (handover.to, self.raft.raft_log.last_index());
        if self.raft.prs().get(to).is_some_and(|progress| progress.matched == last_index) {
            handover.told = true;
            // The heir must know what was returned, or its observers would be stale until a commit.
            self.send_beat(to);
            self.send(to, Body::TakeOver);
        }
    }

    /// A leader that is about to stop spares the partition the wait for an election.
    pub(super) fn name_an_heir(&mut self) {
        let Some(leader) = &self.leader else { return };
        let following = leader.followers.iter().filter(|(_, it)| it.verdict == Verdict::Follow);
        let voters = following.map(|(&id, _)| id).filter(|&id| self.membership.votes(id));
        if let Some(heir) = voters.max_by_key(|&id| self.matched(id)) {
            self.send(heir, Body::TakeOver);
        }
    }
}
