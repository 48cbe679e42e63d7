//! Heartbeats show that a node runs. This judges whether a leader's entries reach it.
//!
//! Slowness is never a fault here: bytes that arrive count as progress, and each remedy waits twice
//! as long as the last. So a slow link or disk cannot have a partition elect, or dial, for ever.

use std::time::Duration;

use super::feed::Feed;
use crate::message::{Echo, Fitness};
use crate::node::Node;
use crate::{NodeId, Output};

/// In election timeouts: how long entries may fail to reach a follower before the leader dials it
/// again, and to reach any before it gives way.
pub(super) const REDIAL: u32 = 5;
pub(super) const GIVE_WAY: u32 = 10;
const MOST_DOUBLINGS: u32 = 6;
/// How many round trips TCP may need to deliver a frame, once a full queue drops its packets.
const RECOVERY_TRIPS: u32 = 8;

/// How a leader's entries fare with one follower.
#[derive(Default)]
pub(super) struct Flow {
    /// What came with its last echo.
    fitness: Option<Fitness>,
    /// When it last took some in, or had none on their way.
    reached: Duration,
    /// The same, but entries that wait for its disk do not count.
    written: Duration,
    /// When it was last dialled again, and how often since it last acknowledged more.
    redialled: (Duration, u32),
    /// When it last echoed.
    echoed: Option<Duration>,
    /// A round that is being timed, and since when.
    timed: Option<(u64, Duration)>,
    /// The last two times. One long one is an outage, and two are a queue.
    trips: [Duration; 2],
    /// The longest such queue since it last acknowledged more. TCP's timers remember it as long.
    queue: Duration,
    /// It has echoed a round of this time. An echo that was held up says nothing of later.
    known_at: Duration,
}

pub(super) fn doubled(span: Duration, times: u32) -> Duration {
    span * (1 << times.min(MOST_DOUBLINGS))
}

impl Flow {
    pub fn fitness(&self) -> Option<&Fitness> {
        self.fitness.as_ref()
    }

    /// It has acknowledged more, or has nothing to acknowledge.
    pub fn advance(&mut self, now: Duration) {
        (self.reached, self.written, self.redialled) = (now, now, Default::default());
        self.queue = Duration::ZERO;
    }

    /// This node was not running, which says nothing about its follower.
    pub fn forgive_stall(&mut self, now: Duration) {
        self.reached = now;
    }

    /// Times the way from the last round that was `sent` to its echo.
    pub fn time_trip(&mut self, now: Duration, sent: u64, echo: &Echo) {
        if let Some((_, since)) = self.timed.take_if(|(round, _)| echo.round >= *round) {
            (self.trips, self.known_at) = ([now - since, self.trips[0]], since);
            self.queue = self.queue.max(self.trips[0].min(self.trips[1]));
        }
        if echo.round < sent {
            self.timed.get_or_insert((sent, now));
        } else {
            (self.trips, self.known_at) = (Default::default(), now);
        }
    }

    /// Takes note of an echo from `id`, and dials it again if entries have stopped reaching it.
    pub fn watch(
        &mut self,
        node: &mut Node,
        id: NodeId,
        feed: &Feed,
        echo: &Echo,
        fitness: Fitness,
    ) {
        let (now, patience) = (node.now, REDIAL * node.config.timing.election);
        let is_awaited = feed.awaits_word(node);
        let is_writing = feed.is_being_written(node, echo);
        let received = Some(fitness.received);
        let before = self.fitness.replace(fitness).map(|it| it.received);
        let was_silent = self.echoed.replace(now).is_some_and(|last| now >= last + patience);
        if !feed.is_open() || !is_awaited {
            self.advance(now);
            // Whatever stopped the heartbeats may have broken the idle link in silence.
            if was_silent {
                node.outbox.push(Output::Redial(id));
            }
        } else if is_writing {
            self.reached = now;
        } else if received != before {
            (self.reached, self.written) = (now, now);
        }
        let (redialled, times) = self.redialled;
        let queued = RECOVERY_TRIPS * self.queue;
        if self.known_at >= self.reached.max(redialled) + doubled(patience, times) + queued {
            self.redialled = (now, times + 1);
            node.outbox.push(Output::Redial(id));
        }
    }

    /// Whether it has long held entries, or been sent them, and acknowledged none.
    pub fn is_stuck(&self, node: &Node) -> bool {
        node.now >= self.written + 2 * node.config.timing.demotion
    }

    /// Whether no entry has reached it for `span`. Only an echo tells a slow link from a dead one.
    pub fn is_unreached(&self, now: Duration, span: Duration) -> bool {
        self.fitness.is_some() && now >= self.reached + span
    }
}
