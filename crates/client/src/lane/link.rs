//! When a stream needs a connection of its own, because its link may be slow.
//!
//! A ping waits behind what has been sent, up to a stream's window, so on a slow link a large
//! request breaks the shared connection. And only closing a connection stops an upload.

use std::time::Duration;

use shardroot_wire::{Line, PING_TIMEOUT, STREAM_WINDOW};

use crate::route::{Node, Route};

/// What the slowest link is taken to carry in a second.
pub(crate) const SLOWEST_BYTES: usize = 16 << 10;
/// A ping gets this many times the silence in which the last stream broke.
const GROWTH: u32 = 4;

#[derive(Default)]
pub(super) struct Link {
    /// How long the last stream had been silent, if it broke.
    broke_after: Duration,
    /// An upload was left. On the shared connection it goes on, and more must not pile up there.
    has_left: bool,
    /// How many streams in a row were left because they seemed stuck.
    stuck: u32,
}

impl Link {
    /// Gives `node` a connection for a stream that starts with requests of `cost`, unless the shared
    /// one will do. It closes when the result is dropped.
    pub fn connect(
        &mut self,
        route: &Route,
        node: &mut Node,
        cost: usize,
    ) -> Option<impl Send + use<>> {
        let silence = std::mem::take(&mut self.broke_after);
        let upload = Duration::from_secs((cost.min(STREAM_WINDOW as usize) / SLOWEST_BYTES) as u64);
        let patience = match silence >= PING_TIMEOUT && !upload.is_zero() {
            true => (PING_TIMEOUT + upload).min(GROWTH * silence),
            false => self.has_left.then_some(PING_TIMEOUT)?,
        };
        let tls = route.fleet.config.tls.as_ref();
        let (line, guard) =
            Line::dial_patient(&node.addr, tls, &route.fleet.names, patience).ok()?;
        node.line = line;
        Some(guard)
    }

    pub fn note_break(&mut self, silence: Duration) {
        self.broke_after = silence;
    }

    pub fn note_answer(&mut self) {
        self.stuck = 0;
    }

    /// Whether to leave a stream on which a request has just run out of time, with `cost` left on it.
    /// A proxy can lose one stream and still answer pings. Each in a row gets twice as long.
    pub fn is_stuck(&mut self, cost: usize, silence: Duration, timeout: Duration) -> bool {
        let upload = Duration::from_secs((cost / SLOWEST_BYTES) as u64);
        let is_stuck = silence >= upload + timeout / 2 * (1 << self.stuck.min(16));
        self.stuck += u32::from(is_stuck);
        is_stuck
    }

    /// Whether to leave a stream whose oldest request, of `cost`, nobody wants any more. While
    /// answers come within the `timeout`, staying serves the requests behind it better.
    pub fn leaves(&mut self, cost: usize, silence: Duration, timeout: Duration) -> bool {
        let leaves = cost >= SLOWEST_BYTES && silence >= timeout.max(PING_TIMEOUT);
        self.has_left |= leaves;
        leaves
    }
}
