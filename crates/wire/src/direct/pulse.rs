//! When a client pings its node, and gives it up. It sends no ping while it waits for nothing.

use std::time::Duration;

use tokio::time::Instant;

use crate::PING_AFTER;

pub struct Pulse {
    patience: Duration,
    /// When the node was last heard, or was first asked for something after a rest.
    since: Instant,
    /// Something was asked since it was last heard. That counts even if the asker has gone: calls
    /// that each give up soon must still find a dead connection.
    has_asked: bool,
    /// How long a ping has waited. It counts beats, since the node is not to blame while this side
    /// stands still.
    pinged: Option<Duration>,
    /// The driver's timer runs.
    pub is_timed: bool,
}

pub enum Beat {
    Rest,
    Wait(Instant),
    Ping(Instant),
    GiveUp,
}

impl Pulse {
    pub fn new(patience: Duration) -> Self {
        Self { patience, since: Instant::now(), has_asked: false, pinged: None, is_timed: false }
    }

    /// `was_due` says that earlier calls still wait for answers.
    pub fn note_request(&mut self, was_due: bool) {
        if !(std::mem::replace(&mut self.has_asked, true) || was_due) {
            self.since = Instant::now();
        }
    }

    /// On a plain connection only a pong `answers_ping`. One whose pings wait behind an upload has to
    /// be closed, since nothing else stops a gRPC message that is half sent.
    pub fn note_heard(&mut self, answers_ping: bool) {
        (self.since, self.has_asked) = (Instant::now(), false);
        self.pinged.take_if(|_| answers_ping);
    }

    /// When to beat first, unless nothing is awaited.
    pub fn start(&mut self, is_due: bool) -> Option<Instant> {
        self.is_timed = is_due || self.has_asked;
        self.is_timed.then(|| self.since + PING_AFTER)
    }

    pub fn beat(&mut self, is_due: bool) -> Beat {
        let now = Instant::now();
        if let Some(waited) = &mut self.pinged {
            *waited += PING_AFTER;
            return if *waited < self.patience {
                Beat::Wait(now + PING_AFTER)
            } else {
                Beat::GiveUp
            };
        }
        match self.start(is_due) {
            None => Beat::Rest,
            Some(at) if at > now => Beat::Wait(at),
            Some(_) => {
                self.pinged = Some(Duration::ZERO);
                Beat::Ping(now + PING_AFTER)
            }
        }
    }
}
