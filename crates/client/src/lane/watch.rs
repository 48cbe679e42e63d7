//! When one stream looks for a rival, and when it is left.
//!
//! An idle stream stays open and has no timer. It ends when its [connection](crate::connections) is let go.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::time::{Instant, Sleep, sleep};
use tokio_util::sync::WaitForCancellationFutureOwned;

use super::TICK;
use crate::Result;
use crate::connections::Usage;
use crate::pace::SUSPECT_AFTER;
use crate::route::{Node, Route};
use crate::search::Want;

/// A stream to a second-choice replica is moved after this long.
const LEASE: Duration = Duration::from_secs(5);
/// After this long it looks for the nearest copy again, which may have been away.
const NEAREST_LEASE: Duration = Duration::from_secs(60);
/// After so long a pause, a silence may mean that only the connection is dead.
const DORMANT_AFTER: Duration = Duration::from_secs(25);
/// After so long a one, commits wait until the node has said that it still leads. One that was sent
/// to a silent partition could end only as unknown, also if its group has long since moved.
const DOUBTED_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Watch<'a> {
    route: &'a Arc<Route>,
    node: &'a Node,
    want: Want,
    /// See [`Traffic::CONFIRMS`](super::Traffic::CONFIRMS).
    confirms: bool,
    /// Nothing may be sent until this has said yes.
    confirmation: Option<BoxFuture<'a, bool>>,
    heard: Instant,
    ticked: Instant,
    /// For how much of the node's silence this side has stood still.
    stalled: Duration,
    idle: bool,
    /// Nothing has come since a long pause.
    was_dormant: bool,
    is_outdated: bool,
    /// When that was last asked.
    compared: Instant,
    /// Only a stream that may have a better node has one.
    lease: Option<Pin<Box<Sleep>>>,
    usage: Arc<Usage>,
    let_go: Pin<Box<WaitForCancellationFutureOwned>>,
    /// The search for a node that has succeeded this one, while it is silent.
    rival: Option<BoxFuture<'a, Result<Node>>>,
}

pub(super) enum Alarm {
    Confirmed,
    LeaseEnded,
    Rival(Result<Box<Node>>),
}

impl<'a> Watch<'a> {
    pub fn new(route: &'a Arc<Route>, node: &'a Node, want: Want, confirms: bool) -> Self {
        let (now, usage) = (Instant::now(), route.fleet.connections.usage(&node.addr));
        let lease = match want {
            Want::Nearest { .. } => Some(NEAREST_LEASE),
            want => (!want.prefers(&node.info)).then_some(LEASE),
        };
        Self {
            route,
            node,
            want,
            confirms,
            confirmation: None,
            heard: now,
            ticked: now,
            stalled: Duration::ZERO,
            idle: true,
            was_dormant: false,
            is_outdated: false,
            compared: now,
            lease: lease.map(|it| Box::pin(sleep(it))),
            let_go: Box::pin(usage.over.clone().cancelled_owned()),
            usage,
            rival: None,
        }
    }

    pub fn poll_alarm(&mut self, cx: &mut Context) -> Poll<Alarm> {
        if let Some(Poll::Ready(found)) = self.rival.as_mut().map(|it| it.as_mut().poll(cx)) {
            return Poll::Ready(Alarm::Rival(found.map(Box::new)));
        }
        if let Some(Poll::Ready(leads)) = self.confirmation.as_mut().map(|it| it.as_mut().poll(cx))
        {
            self.confirmation = None;
            if !leads {
                return Poll::Ready(Alarm::LeaseEnded);
            }
            self.note_answer(Instant::now());
            return Poll::Ready(Alarm::Confirmed);
        }
        let has_ended = self.lease.as_mut().is_some_and(|it| it.as_mut().poll(cx).is_ready())
            || self.idle && self.let_go.as_mut().poll(cx).is_ready();
        if has_ended { Poll::Ready(Alarm::LeaseEnded) } else { Poll::Pending }
    }

    /// Call this at least once in a [`TICK`] while requests wait.
    pub fn note_tick(&mut self) {
        let now = Instant::now();
        self.compare_certificates(now);
        self.usage.note_request();
        self.stalled += (now - std::mem::replace(&mut self.ticked, now)).saturating_sub(2 * TICK);
        let silence = (now - self.heard).saturating_sub(self.stalled);
        if self.rival.is_none() && silence >= SUSPECT_AFTER && silence >= self.route.suspect_after()
        {
            let Self { route, node, want, was_dormant, .. } = *self;
            self.rival = Some(Box::pin(async move {
                tokio::select! {
                    found = route.rival(node, want) => found,
                    found = route.reconnect(node, want), if was_dormant => found,
                }
            }));
        }
    }

    /// Whether the stream has the role of a replaced certificate, as of the last tick or idle spell.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    pub fn may_send(&self) -> bool {
        !self.is_outdated && self.confirmation.is_none()
    }

    /// How long the node has left its requests without any answer.
    pub fn silence(&self) -> Duration {
        self.heard.elapsed()
    }

    pub fn note_answer(&mut self, now: Instant) {
        if now - self.heard >= SUSPECT_AFTER {
            self.route.note_false_alarm(now - self.heard);
        }
        (self.rival, self.was_dormant) = (None, false);
        self.count_from(now);
    }

    /// The first after none. A node's silence counts only from when there was something to answer.
    pub fn note_request(&mut self, now: Instant) {
        self.was_dormant |= now - self.heard >= DORMANT_AFTER;
        if self.confirms && now - self.heard >= DOUBTED_AFTER && self.confirmation.is_none() {
            self.confirmation = Some(Box::pin(self.route.still_leads(self.node)));
        }
        self.idle = false;
        self.count_from(now);
        self.compare_certificates(now);
    }

    /// No request waits for an answer any more.
    pub fn note_idle(&mut self) {
        (self.idle, self.rival) = (true, None);
    }

    fn count_from(&mut self, now: Instant) {
        (self.heard, self.ticked, self.stalled) = (now, now, Duration::ZERO);
        self.usage.note_request();
    }

    fn compare_certificates(&mut self, now: Instant) {
        if now >= self.compared + TICK {
            self.compared = now;
            self.is_outdated = self.is_outdated || self.node.line.is_outdated();
        }
    }
}
