//! Whether other programs have taken a leader's cores, and left a follower its own.
//!
//! The kernel says so, and no wait between the followers can excuse it: an heir with room needs only
//! the quicker of the other two. So it takes less proof than an [account](super::account) does.

use std::time::Duration;

use crate::NodeId;
use crate::probes::{MOST_HARM, Probes};

/// How much more of its cores than of that follower's, in percent.
const STARVED: u8 = 50;

/// So long with no break, which is several of the kernel's readings.
const LASTING: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Starvation {
    /// When it began, and the harm on each way by then.
    began: Option<(Duration, [Duration; 2])>,
}

/// Whether it is so at present.
pub(super) fn is_starved(probes: &Probes, followers: [NodeId; 2]) -> bool {
    probes.cores.is_busy && followers.iter().any(|&id| probes.has_more_room(id, STARVED))
}

impl Starvation {
    /// Whether it has lasted, and has done harm on both ways.
    pub fn is_proven(&mut self, probes: &Probes, followers: [NodeId; 2], now: Duration) -> bool {
        let began = self.began.take();
        let [Some(first), Some(second)] = followers.map(|id| probes.way(id)) else { return false };
        if !is_starved(probes, followers) {
            return false;
        }
        let ways = [first, second];
        let (since, before) =
            *self.began.insert(began.unwrap_or((now, ways.map(|it| it.harm.total))));
        // Only a late answer shows that a follower's word still holds.
        std::iter::zip(ways, before).all(|(way, harm)| {
            way.answered >= since + LASTING && way.harm.total >= harm + MOST_HARM
        })
    }
}
