//! Gives a follower that is behind its turn on a link that commits fill.
//!
//! Commits go as fast as the link takes them to one follower. One that is behind gets no more than
//! that, so it never gains, and its partition stays on two copies. So for a while the others get half.
//!
//! A slow or sick follower must still hold nothing up. So this needs entries queued on the way to
//! every follower that is up to date, and one behind that takes them nearly as fast as those do.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::{Marks, Tracked};
use crate::NodeId;
use crate::message::Echo;
use crate::node::Node;

/// The links are watched for this long before each turn.
const WATCH: Duration = Duration::from_secs(2);

const LONGEST_TURN: Duration = Duration::from_secs(10);

/// What a follower must take in, against the others, to need a turn and to gain by one.
const HELPED: Range<f64> = 0.66..1.5;

/// An echo that is later than this many heartbeats says nothing.
const MOST_UNANSWERED: usize = 32;

/// The present watch or turn.
#[derive(Default)]
pub(super) struct Turn {
    began: Duration,
    /// In a turn, the bytes a second that a follower which is up to date may be sent.
    rate: Option<u64>,
}

/// Watches the link to one follower.
#[derive(Default)]
pub(super) struct Gauge {
    /// The last entry that it had been sent at the last heartbeat.
    sent: u64,
    /// Each heartbeat's round, and that entry as of the one before. On a link with room, it arrives first.
    unanswered: VecDeque<(u64, u64)>,
    /// In this watch, how many more such entries came later than did not. `None` before the first echo.
    queued: Option<i32>,
    /// The bytes that it had received as the watch began.
    received: Option<u64>,
    /// It was seconds behind, and has not caught up since.
    is_behind: bool,
    /// It is a standby, whose link is another one. It neither gets a turn nor gives one.
    is_apart: bool,
}

impl Gauge {
    pub fn hear(&mut self, echo: &Echo) {
        while let Some((round, sent)) = self.unanswered.pop_front_if(|it| it.0 <= echo.round) {
            if round == echo.round {
                *self.queued.get_or_insert(0) += if echo.last.index < sent { 1 } else { -1 };
            }
        }
    }
}

/// The rate for a turn, if the watch that took `span` calls for one.
fn judge(followers: &BTreeMap<NodeId, Tracked>, span: Duration) -> Option<u64> {
    let following = followers.values().filter(|it| it.feed.is_open() && !it.gauge.is_apart);
    let intakes = following.filter(|it| it.gauge.queued.is_some()).filter_map(|it| {
        Some((&it.gauge, it.flow.fitness()?.received.checked_sub(it.gauge.received?)?))
    });
    let (behind, others): (Vec<_>, Vec<_>) = intakes.partition(|(gauge, _)| gauge.is_behind);
    let most = others.iter().map(|&(_, bytes)| bytes).max()? as f64;
    let is_full = |gauge: &Gauge| gauge.queued > Some(0);
    let is_due = others.iter().all(|it| is_full(it.0))
        && behind.iter().any(|&(_, bytes)| HELPED.contains(&(bytes as f64 / most)));
    is_due.then(|| (most / 2.0 / span.as_secs_f64()) as u64)
}

impl Turn {
    /// The most bytes a second for the follower that `gauge` is of, if it must leave room for another.
    pub fn rate_for(&self, gauge: &Gauge) -> Option<u64> {
        self.rate.filter(|_| !gauge.is_behind && !gauge.is_apart)
    }

    /// Runs as the heartbeat of `round` is sent.
    pub fn advance(
        &mut self,
        node: &Node,
        followers: &mut BTreeMap<NodeId, Tracked>,
        marks: Marks,
        round: u64,
    ) {
        let ([_, recent, .., old], mut is_awaited) = (marks, false);
        for (&id, tracked) in followers.iter_mut() {
            let Some(progress) = node.raft.prs().get(id) else { continue };
            let gauge = &mut tracked.gauge;
            gauge.unanswered.drain(..gauge.unanswered.len().saturating_sub(MOST_UNANSWERED));
            gauge.is_apart = node.members.only_stands_by(id);
            is_awaited |= gauge.is_behind && !gauge.is_apart && tracked.feed.is_open();
            gauge
                .unanswered
                .push_back((round, std::mem::replace(&mut gauge.sent, progress.next_idx - 1)));
            gauge.is_behind = progress.matched < if gauge.is_behind { recent } else { old };
        }
        let span = node.now - self.began;
        let rate = match self.rate {
            None if span >= WATCH => judge(followers, span),
            Some(_) if span >= LONGEST_TURN || !is_awaited => None,
            _ => return,
        };
        rate.inspect(|rate| {
            tracing::info!(rate, "commits leave a follower that is behind room on the link")
        });
        *self = Self { began: node.now, rate };
        for tracked in followers.values_mut() {
            let received = tracked.flow.fitness().map(|it| it.received);
            (tracked.gauge.queued, tracked.gauge.received) = (None, received);
        }
    }
}
