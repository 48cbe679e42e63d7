//! The timers of one stream: when to look for a rival, and to leave.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::time::{Instant, Sleep, sleep};

use super::TICK;
use crate::Result;
use crate::route::{Node, Route, SUSPECT_AFTER};
use crate::search::Want;

/// An idle stream is closed after this long, and one to a second-choice replica is moved.
const LEASE: Duration = Duration::from_secs(5);

/// After this long it looks for the nearest copy again, which may have been away.
const NEAREST_LEASE: Duration = Duration::from_secs(60);

pub(super) struct Watch<'a> {
    route: &'a Arc<Route>,
    node: &'a Node,
    want: Want,
    opened: Instant,
    heard: Instant,
    idle: bool,
    is_outdated: bool,
    /// When that was last asked.
    compared: Instant,
    /// No request moves it. It fires about once in a lease, and only then is it set again.
    lease: Pin<Box<Sleep>>,
    /// The search for a node that has succeeded this one, while it is silent.
    rival: Option<BoxFuture<'a, Result<Node>>>,
}

pub(super) enum Alarm {
    LeaseEnded,
    Rival(Result<Box<Node>>),
}

impl<'a> Watch<'a> {
    pub fn new(route: &'a Arc<Route>, node: &'a Node, want: Want) -> Self {
        let (now, lease) = (Instant::now(), Box::pin(sleep(LEASE)));
        let (opened, heard, idle, is_outdated) = (now, now, true, false);
        let (compared, rival) = (now, None);
        Self { route, node, want, opened, heard, idle, is_outdated, compared, lease, rival }
    }

    pub fn poll_alarm(&mut self, cx: &mut Context) -> Poll<Alarm> {
        if let Some(Poll::Ready(found)) = self.rival.as_mut().map(|it| it.as_mut().poll(cx)) {
            return Poll::Ready(Alarm::Rival(found.map(Box::new)));
        }
        while self.lease.as_mut().poll(cx).is_ready() {
            let now = Instant::now();
            let misplaced = match self.want {
                Want::Nearest { .. } => now >= self.opened + NEAREST_LEASE,
                want => !want.prefers(&self.node.info),
            };
            let end = if self.idle { self.heard } else { now } + LEASE;
            if misplaced || end <= now {
                return Poll::Ready(Alarm::LeaseEnded);
            }
            self.lease.as_mut().reset(end);
        }
        Poll::Pending
    }

    /// Call this at least once in a [`TICK`] while requests wait.
    pub fn note_tick(&mut self) {
        let now = Instant::now();
        self.compare_certificates(now);
        if now >= self.heard + SUSPECT_AFTER && self.rival.is_none() {
            self.rival = Some(Box::pin(self.route.rival(self.node, self.want)));
        }
    }

    /// Whether the stream has the role of a replaced certificate, as of the last tick or idle spell.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    /// How long the node has left its requests without any answer.
    pub fn silence(&self) -> Duration {
        self.heard.elapsed()
    }

    pub fn note_answer(&mut self, now: Instant) {
        (self.heard, self.rival) = (now, None);
    }

    /// The first after none. A node's silence counts only from when there was something to answer.
    pub fn note_request(&mut self, now: Instant) {
        (self.heard, self.idle) = (now, false);
        self.compare_certificates(now);
    }

    /// No request waits for an answer any more.
    pub fn note_idle(&mut self) {
        (self.idle, self.rival) = (true, None);
    }

    fn compare_certificates(&mut self, now: Instant) {
        if now >= self.compared + TICK {
            self.compared = now;
            self.is_outdated = self.is_outdated || self.node.line.is_outdated();
        }
    }
}
