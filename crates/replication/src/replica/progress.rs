//! Heartbeats show that a node runs. This judges whether its entries and its reads move.
//!
//! Slowness is never a fault here: bytes that arrive count as progress, and each remedy waits twice
//! as long as the last. So a slow link or disk cannot have a partition elect, or dial, for ever.

use std::time::Duration;

use shardroot_store::DiskHealth;

use super::Replica;
use crate::log::Position;
use crate::message::{Echo, Fitness, Verdict};
use crate::{NodeId, Output};

/// In election timeouts: how long entries may fail to reach a follower before the leader dials it
/// again, and to reach any before it gives way, and how long it then stays out of elections.
const REDIAL: u32 = 5;
const GIVE_WAY: u32 = 10;
const SIT_OUT: u32 = 6;
const MOST_DOUBLINGS: u32 = 6;

/// After this long, a leader that has given way is given the benefit of no more doubt than at first.
const FORGOTTEN: Duration = Duration::from_secs(3600);

/// How this node itself fares.
#[derive(Default)]
pub(super) struct Vitals {
    received: u64,
    /// Since when its term has been waiting for the disk.
    promising_since: Option<Duration>,
    /// How much of the log is on the disk, and since when more has been waiting.
    appending_since: Option<(u64, Duration)>,
    /// When it last gave way because its entries reached nobody, and how often it has.
    gave_way: Option<(Duration, u32)>,
    pub room: super::room::Room,
}

/// How a leader's entries fare with one follower.
#[derive(Default)]
pub(super) struct Flow {
    /// What came with its last echo.
    pub fitness: Option<Fitness>,
    pub wants_ages: bool,
    /// When it last took some in, or had none on their way.
    reached: Duration,
    /// The same, but entries that wait for its disk do not count.
    written: Duration,
    /// When it was last dialled again, and how often since it last acknowledged more.
    redialled: (Duration, u32),
}

impl Flow {
    /// It has acknowledged more, or has nothing to acknowledge.
    pub fn advance(&mut self, now: Duration) {
        (self.reached, self.written, self.redialled) = (now, now, Default::default());
    }
}

fn doubled(span: Duration, times: u32) -> Duration {
    span * (1 << times.min(MOST_DOUBLINGS))
}

impl Replica {
    /// Says how many bytes of large messages have come from peers, whole or not. Only a change counts.
    pub fn set_received(&mut self, bytes: u64) {
        self.vitals.received = bytes;
    }

    pub(super) fn fitness(&mut self) -> Fitness {
        Fitness {
            received: self.vitals.received,
            room: self.room_to_report(),
            overfull: self.log().overfull(),
            has_a_bad_disk: self.has_a_bad_disk(),
            lacks_only_memory: matches!(
                self.failing_work(),
                Some(DiskHealth::FailsFlushes | DiskHealth::FailsCheckpoints)
            ),
            tried: self.tried_round(),
            warmed: self.warmed_round(),
        }
    }

    /// What came with the last echo of a follower.
    pub(super) fn fitness_of(&self, id: NodeId) -> Option<&Fitness> {
        self.leader.as_ref()?.followers.get(&id)?.flow.fitness.as_ref()
    }

    /// Times the term and the log on their way to the disk, which may also wait for memory or room.
    pub(super) fn watch_for_hangs(&mut self) {
        let (persisted, last) = (self.raft.raft_log.persisted, self.raft.raft_log.last_index());
        let waiting = self.vitals.appending_since.filter(|&(index, _)| index == persisted);
        self.vitals.appending_since =
            (persisted < last).then(|| waiting.unwrap_or((persisted, self.now)));
        let since = self.vitals.promising_since.unwrap_or(self.now);
        let is_unwritten = self.promise.durable().term < self.raft.term;
        self.vitals.promising_since = is_unwritten.then_some(since);
    }

    pub(super) fn has_a_hung_promise(&self) -> bool {
        self.vitals.promising_since.is_some_and(|since| self.now >= since + DiskHealth::HUNG)
    }

    /// Where the log would end after a power loss, or its commits, if the rest has hung on its way
    /// to the disk, or the disk is dead. No leader has counted this node's copy of that rest.
    pub(super) fn end_before_a_hang(&self) -> Option<Position> {
        if !self.only_votes() {
            self.vitals.appending_since.filter(|&(_, it)| self.now >= it + DiskHealth::HUNG)?;
        }
        self.position(self.raft.raft_log.persisted.max(self.raft.raft_log.committed))
    }

    /// This node was not running, which says nothing about its followers.
    pub(super) fn forgive_stall(&mut self) {
        let followers = self.leader.iter_mut().flat_map(|leader| leader.followers.values_mut());
        followers.for_each(|tracked| tracked.flow.reached = self.now);
    }

    /// Takes note of an echo from `id`, and dials it again if entries have stopped reaching it.
    pub(super) fn watch_flow(&mut self, id: NodeId, echo: &Echo, fitness: Fitness) {
        let (now, patience) = (self.now, REDIAL * self.config.timing.election);
        let is_awaited = self.awaits_word_from(id);
        let is_writing = echo.last.index > self.matched(id) && !self.lacks(echo.last);
        let Some(tracked) = self.tracked(id) else { return };
        let (flow, received) = (&mut tracked.flow, Some(fitness.received));
        let before = flow.fitness.replace(fitness).map(|it| it.received);
        if tracked.verdict != Verdict::Follow || !is_awaited {
            flow.advance(now);
        } else if is_writing {
            flow.reached = now;
        } else if received != before {
            (flow.reached, flow.written) = (now, now);
        }
        let (redialled, times) = flow.redialled;
        if now >= flow.reached.max(redialled) + doubled(patience, times) {
            flow.redialled = (now, times + 1);
            self.outbox.push(Output::Redial(id));
        }
    }

    /// Whether `id` has long held entries, or been sent them, and acknowledged none.
    pub(super) fn is_stuck(&self, id: NodeId) -> bool {
        let tracked = self.leader.as_ref().and_then(|leader| leader.followers.get(&id));
        let following = tracked.filter(|tracked| tracked.verdict == Verdict::Follow);
        following.is_some_and(|it| self.now >= it.flow.written + 2 * self.config.timing.demotion)
    }

    /// Whether `id` answers, and yet no entry has reached it for `span`.
    fn is_unreached(&self, id: NodeId, span: Duration) -> bool {
        let tracked = self.leader.as_ref().and_then(|leader| leader.followers.get(&id));
        // Only an echo tells a slow link from a dead one.
        let following =
            tracked.filter(|it| it.verdict == Verdict::Follow && it.flow.fitness.is_some());
        following.is_some_and(|tracked| self.now >= tracked.flow.reached + span)
            && self.reachable(id).is_some_and(|peer| peer.trusted)
    }

    /// Whether this node leads, and no quorum takes its entries.
    pub(super) fn are_commits_stalled(&self) -> bool {
        let span = REDIAL * self.config.timing.election;
        let takes = |id| {
            let answers = self.reachable(id).is_some();
            id == self.me() || (answers && !self.is_stuck(id) && !self.is_unreached(id, span))
        };
        let is_failing = |id| self.is_stuck(id) || self.is_unreached(id, span);
        self.membership.voters().any(is_failing) && !self.membership.is_quorum(takes)
    }

    /// Stands down if its entries reach none of the other voters, and those can go on without it.
    pub(super) fn give_way_if_unheard(&mut self) {
        let lately = self.vitals.gave_way.filter(|&(at, _)| self.now < at + FORGOTTEN);
        let times = lately.map_or(0, |(_, times)| times + 1);
        let span = doubled(GIVE_WAY * self.config.timing.election, times);
        if self.leader.is_some() && self.membership.is_quorum(|id| self.is_unreached(id, span)) {
            tracing::warn!(term = self.raft.term, "entries reach no follower; standing down");
            self.vitals.gave_way = Some((self.now, times));
            self.name_an_heir();
            self.stand_down(self.raft.term);
        }
    }

    /// Whether it has just given way. Its log is the longest, so it would win again.
    pub(super) fn is_sitting_out(&self) -> bool {
        let span = SIT_OUT * self.config.timing.election;
        self.vitals.gave_way.is_some_and(|(at, _)| self.now < at + span)
    }
}
