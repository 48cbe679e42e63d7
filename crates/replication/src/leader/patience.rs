//! How long a node that has given way leads before it does so again.
//!
//! That doubles each time, so that a trouble which any leader would have, and which is taken for one
//! node's, does not pass leadership round and round.

use std::time::Duration;

const FIRST: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: u32 = 6;

/// For this many times as long, leadership is not moved to the node for the sake of its zone.
const CONVALESCENCE: u32 = 30;

/// After this long, it is as if the node had never given way.
const FORGOTTEN: Duration = Duration::from_secs(6 * 3600);

#[derive(Default)]
pub(super) struct Patience {
    /// When it last gave way, and how often it had before.
    gave_way: Option<(Duration, u32)>,
    is_ended: bool,
}

impl Patience {
    pub fn give_way(&mut self, now: Duration) {
        let lately = self.gave_way.filter(|&(at, _)| now < at + FORGOTTEN);
        let times = lately.map_or(0, |(_, times)| times + u32::from(!self.is_ended));
        *self = Self { gave_way: Some((now, times.min(MOST_DOUBLINGS))), is_ended: false };
    }

    /// The last handover came to nothing, and does not count.
    pub fn end(&mut self) {
        self.is_ended = true;
    }

    pub fn lasts(&self, now: Duration) -> bool {
        !self.is_ended && self.is_within(FIRST, now)
    }

    pub fn is_convalescent(&self, now: Duration) -> bool {
        self.is_within(CONVALESCENCE * FIRST, now)
    }

    fn is_within(&self, span: Duration, now: Duration) -> bool {
        self.gave_way.is_some_and(|(at, times)| now < at + span * (1 << times))
    }
}
