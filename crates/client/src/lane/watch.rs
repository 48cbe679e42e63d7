//! The timers of one stream: when to check deadlines, to look for a rival, and to leave.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, OptionFuture};
use tokio::time::{Instant, Sleep, sleep};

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
    period: Duration,
    tick: Pin<Box<Sleep>>,
    /// The search for a node that has succeeded this one, while it is silent.
    rival: Option<BoxFuture<'a, Result<Node>>>,
}

pub(super) enum Alarm {
    /// Check the deadlines, and call [`Watch::rearm`].
    Tick,
    LeaseEnded,
    Rival(Result<Box<Node>>),
}

impl<'a> Watch<'a> {
    pub fn new(route: &'a Arc<Route>, node: &'a Node, want: Want, period: Duration) -> Self {
        let (now, tick) = (Instant::now(), Box::pin(sleep(period)));
        let (opened, heard, idle, is_outdated) = (now, now, false, false);
        Self { route, node, want, opened, heard, idle, is_outdated, period, tick, rival: None }
    }

    pub async fn alarm(&mut self) -> Alarm {
        tokio::select! {
            Some(found) = OptionFuture::from(self.rival.as_mut()) => Alarm::Rival(found.map(Box::new)),
            () = &mut self.tick => {
                let misplaced = match self.want {
                    Want::Nearest { .. } => self.opened.elapsed() >= NEAREST_LEASE,
                    want => self.opened.elapsed() >= LEASE && !want.prefers(&self.node.info),
                };
                if self.idle || misplaced { Alarm::LeaseEnded } else { Alarm::Tick }
            }
        }
    }

    /// `idle` says that no request waits for an answer.
    pub fn rearm(&mut self, idle: bool) {
        self.idle = idle;
        self.is_outdated = self.is_outdated || self.node.line.is_outdated();
        if idle {
            self.rival = None;
        } else if self.heard.elapsed() >= SUSPECT_AFTER && self.rival.is_none() {
            self.rival = Some(Box::pin(self.route.rival(self.node, self.want)));
        }
        self.tick.set(sleep(if idle { LEASE } else { self.period }));
    }

    /// Whether the stream has the role of a replaced certificate, as of the last tick or idle spell.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    /// How long the node has left its requests without any answer.
    pub fn silence(&self) -> Duration {
        self.heard.elapsed()
    }

    pub fn note_answer(&mut self) {
        (self.heard, self.rival) = (Instant::now(), None);
    }

    /// A node's silence counts only from when there was something to answer.
    pub fn note_request(&mut self) {
        if self.idle {
            self.heard = Instant::now();
            self.rearm(false);
        }
    }
}
